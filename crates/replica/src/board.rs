//! What anyone may do in a box's scratch space: read the map, claim and revoke leases, and run grace.

use std::cell::RefCell;
use std::time::Duration;

use fabric::wire::{LEASE_SLOT_BYTES, lease_address};
use fabric::{Broken, ConnectError, Flush, Host, Link, Pass};
use futures::future::try_join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use layout::{Epoch, Map, Notice, SERVER_SLOTS_START, Scratch, Shown};
use serde::de::DeserializeOwned;

use crate::context::{STEP_ROUND_TRIPS, Timing};

/// However slow a box is, the dead hold up grace on it for no more than this many times the usual.
const GRACE_STRETCH_MAX: f64 = 4.0;

/// One slot of a lease table. A key of zero is a free slot.
#[derive(Clone, Copy, Debug)]
pub struct Holder {
    pub pass: Pass,
    pub acknowledged: Epoch,
}

pub async fn epoch(link: &Link) -> Result<Epoch, Broken> {
    link.read(Scratch::of(link.greeting()).epoch, 8, Flush::No).word().await.map(Epoch)
}

pub async fn shown(link: &Link) -> Result<Shown, Broken> {
    link.read(Scratch::of(link.greeting()).shown, 8, Flush::No).word().await.map(Shown::from_word)
}

/// All that a node must know before it takes an epoch that it has seen. The last is [`Scratch::dispute`].
pub(crate) async fn news(link: &Link) -> Result<(Shown, Notice, u64), Broken> {
    let scratch = Scratch::of(link.greeting());
    let bytes = link.read(scratch.notice, (scratch.dispute + 8 - scratch.notice) as usize, Flush::No).await?;
    let word = |at: u64| layout::words(&bytes).nth((at - scratch.notice) as usize / 8).ok_or(Broken::Closed);
    Ok((Shown::from_word(word(scratch.shown)?), Notice(word(scratch.notice)?), word(scratch.dispute)?))
}

/// A second connection under the same pass, to the same run of the same box.
pub async fn open_reader(host: &dyn Host, address: &str, link: &Link, pass: Pass) -> Result<Link, Broken> {
    let reader = host.connect(address).await.ok().filter(|reader| reader.greeting() == link.greeting());
    let reader = reader.ok_or(Broken::Closed)?;
    reader.present(pass);
    reader.watch(Scratch::of(link.greeting()).epoch);
    Ok(reader)
}

/// The map that a box shows, if that gives it an active replica. One that was drained may still show its last map.
pub async fn map_served_at(host: &dyn Host, address: &str) -> Option<(Link, Map)> {
    let link = host.connect(address).await.ok()?;
    let map = fetch_map(&link).await.ok()??;
    map.is_serving(map.find(address)?, link.greeting().boot).then_some((link, map))
}

/// See [`Scratch::map_ahead`].
pub async fn ask_for_map_above(link: &Link, plea: u64) -> Result<(), Broken> {
    let mut old = 0;
    while old < plea {
        match link.cas(Scratch::of(link.greeting()).map_ahead, old, plea, Flush::No).word().await? {
            found if found == old => break,
            found => old = found,
        }
    }
    Ok(())
}

/// Revokes the leases in these slots and all after them, but for the caller's `own`.
pub async fn revoke_from(link: &Link, first_slot: u32, own: Option<u32>) -> Result<(), Broken> {
    let passes = holders(link).await?.into_iter().map(|holder| holder.pass);
    revoke(link, passes.filter(|it| it.key != 0 && it.slot >= first_slot && Some(it.slot) != own)).await
}

/// Reads what [`layout::seal`] made.
pub async fn read_sealed<T: DeserializeOwned>(
    link: &Link,
    address: u64,
    room_bytes: u64,
    flush: Flush,
) -> Result<Option<T>, Broken> {
    let mut bytes = link.read(address, room_bytes.min(4096) as usize, flush).await?;
    let length = layout::words(&bytes).next().unwrap_or(0);
    if length > bytes.len() as u64 && length <= room_bytes {
        bytes = link.read(address, length as usize, flush).await?;
    }
    Ok(layout::unseal(&bytes))
}

/// The map that a box shows. `None` if the box is closed, or the map was replaced while it was read.
pub async fn fetch_map(link: &Link) -> Result<Option<Map>, Broken> {
    let shown = shown(link).await?;
    if !shown.is_open() {
        return Ok(None);
    }
    Ok(read_map(link, shown.copy).await?.filter(|map| map.version >= shown.version))
}

/// The newest map on a box, shown or not. A leader writes a map here only once a majority holds it, and on every
/// box that it reaches before it shows it on any.
pub async fn fetch_staged_map(link: &Link) -> Result<Option<Map>, Broken> {
    let maps: [_; 2] = futures::try_join!(read_map(link, false), read_map(link, true))?.into();
    Ok(maps.into_iter().flatten().max_by_key(|map| map.version))
}

async fn read_map(link: &Link, copy: bool) -> Result<Option<Map>, Broken> {
    let scratch = Scratch::of(link.greeting());
    read_sealed(link, scratch.map(copy), scratch.map_room_bytes, Flush::No).await
}

/// The map, from whichever box shows one first.
///
/// The error is a rejection only if every box rejects us. Callers give up on that, and whoever listens on a dead
/// box's port can send one.
pub async fn discover(
    host: &(dyn Host + 'static),
    addresses: &[String],
    limit: Duration,
) -> Result<Map, ConnectError> {
    let unreachable = |address: &str, reason: &str| ConnectError::Unreachable {
        address: address.into(),
        reason: reason.into(),
    };
    let last_error = RefCell::new(unreachable(&addresses.join(", "), "no answer; is the pool running?"));
    let ask = async |(turn, address): (u32, &String)| {
        // One box is enough, so the others are asked only if it is slow.
        host.sleep(limit / 4 * turn / addresses.len() as u32 / 4).await;
        loop {
            let error = match host.connect(address).await {
                Ok(link) => match fetch_map(&link).await {
                    Ok(Some(map)) => return Some(map),
                    _ => unreachable(
                        address,
                        "it is not open; start a mender and read its log, or run `ppool init` if the pool is new",
                    ),
                },
                Err(error) => error,
            };
            let rejected = matches!(error, ConnectError::Rejected { .. });
            // A rejection says what to do, so no later silence replaces it.
            if !matches!(*last_error.borrow(), ConnectError::Rejected { .. }) {
                last_error.replace(error);
            }
            if rejected {
                return None;
            }
            host.sleep(limit / 20).await;
        }
    };
    let start = (host.random() % addresses.len().max(1) as u64) as usize;
    let asking: FuturesUnordered<_> =
        (0..).zip(addresses[start..].iter().chain(&addresses[..start])).map(|it| ask(it)).collect();
    let outcome = host.timeout(limit, asking.filter_map(std::future::ready).next()).await;
    match (outcome, last_error.borrow().clone()) {
        (Some(Some(map)), _) => Ok(map),
        // Time ran out, so some box has not rejected us, and may yet show the map.
        (None, ConnectError::Rejected { address, reason }) => Err(unreachable(&address, &reason)),
        (_, error) => Err(error),
    }
}

pub async fn holders(link: &Link) -> Result<Vec<Holder>, Broken> {
    let length = u64::from(link.greeting().lease_slots) * LEASE_SLOT_BYTES;
    let words: Vec<u64> =
        layout::words(&link.read(lease_address(0), length as usize, Flush::No).await?).collect();
    let holder = |(slot, &[key, epoch]): (u32, &[u64; 2])| Holder {
        pass: Pass { slot, key },
        acknowledged: Epoch(epoch),
    };
    Ok((0..).zip(words.as_chunks().0).map(holder).collect())
}

/// Replaces `old` in its slot with a new key, and presents that from now on.
pub async fn replace(host: &dyn Host, link: &Link, old: Pass) -> Result<Option<Pass>, Broken> {
    let pass = Pass { slot: old.slot, key: host.random().max(1) };
    let found = link.cas(lease_address(old.slot), old.key, pass.key, Flush::No).word().await?;
    Ok((found == old.key).then_some(pass).inspect(|&pass| link.present(pass)))
}

/// Who wants a lease.
#[derive(Clone, Copy, Debug)]
pub enum Tenant {
    /// A gateway's thread, or a program with the library.
    Application,
    /// A mender's worker, or an operator's command.
    Staff,
}

impl Tenant {
    /// The last slots of a large table are kept for the staff, so that a pool with too many servers can still be looked after.
    pub fn slots(self, link: &Link) -> std::ops::Range<u32> {
        let all = link.greeting().lease_slots;
        match self {
            Tenant::Application => SERVER_SLOTS_START..all - all / 1024 * 64,
            Tenant::Staff => SERVER_SLOTS_START..all,
        }
    }
}

/// Claims a free slot for the staff, if there is one.
pub async fn claim(host: &dyn Host, link: &Link) -> Result<Option<Pass>, Broken> {
    claim_as(Tenant::Staff, host, link).await
}

pub(crate) async fn claim_as(tenant: Tenant, host: &dyn Host, link: &Link) -> Result<Option<Pass>, Broken> {
    let pick = |count: usize| (host.random() % count as u64) as usize;
    // Guessing first spares a thousand reconnecting servers from each reading the whole table.
    let mut free: Vec<u32> = tenant.slots(link).collect();
    for attempt in 0..8 {
        if attempt == 3 {
            let table = holders(link).await?;
            free.retain(|&slot| table[slot as usize].pass.key == 0);
        }
        if free.is_empty() {
            break;
        }
        if let Some(pass) = replace(host, link, Pass { slot: free[pick(free.len())], key: 0 }).await? {
            return Ok(Some(pass));
        }
    }
    Ok(None)
}

/// Takes meta's or the mender's slot from whoever has it, unless somebody else is doing the same.
pub async fn seize(host: &dyn Host, link: &Link, slot: u32) -> Result<Option<Pass>, Broken> {
    let key = link.read(lease_address(slot), 8, Flush::No).word().await?;
    replace(host, link, Pass { slot, key }).await
}

/// Always safe: each holder claims again. Once this has returned, and no sooner, their late verbs are refused.
pub async fn revoke(link: &Link, passes: impl IntoIterator<Item = Pass>) -> Result<(), Broken> {
    let clear = |pass: Pass| link.cas(lease_address(pass.slot), pass.key, 0, Flush::No);
    try_join_all(passes.into_iter().map(clear)).await.map(drop)
}

/// What [`Scratch::sweep_wanted`] says once the reserves are running out.
pub const SWEEP_NEEDED: u64 = 2;

/// Asks the box's meta to sweep soon.
pub fn ask_for_sweep(link: &Link) {
    link.cas(Scratch::of(link.greeting()).sweep_wanted, 0, 1, Flush::No);
}

/// The same, but if no meta does, another will stand in.
pub fn insist_on_sweep(link: &Link) {
    link.write(Scratch::of(link.greeting()).sweep_wanted, &SWEEP_NEEDED.to_le_bytes(), Flush::No);
}

/// Raises the epoch, and returns the new one. Servers then look at the map that the box shows.
pub async fn raise_epoch(link: &Link) -> Result<Epoch, Broken> {
    let address = Scratch::of(link.greeting()).epoch;
    let mut old = epoch(link).await?.0;
    loop {
        match link.cas(address, old, old + 1, Flush::No).word().await? {
            found if found == old => return Ok(Epoch(old + 1)),
            found => old = found,
        }
    }
}

/// When this returns, every step that was using the box when it was called has ended, or can no longer
/// reach the box. `patience` decides only how many healthy servers must claim again.
///
/// Behind a queue steps take longer, and so it waits longer. To revoke all leases then would put their writes in doubt, and
/// make the queue longer still.
pub async fn grace(host: &(dyn Host + 'static), link: &Link, patience: Duration) -> Result<(), Broken> {
    // A quick call and the step that takes over from it share one era.
    let longer_from = Timing::default().step_limit / (2 * STEP_ROUND_TRIPS);
    let stretch =
        |round_trip: Duration| round_trip.div_duration_f64(longer_from).clamp(1.0, GRACE_STRETCH_MAX);
    grace_for(host, link, |round_trip| patience.mul_f64(stretch(round_trip))).await
}

/// The same, for a caller that cannot wait for longer than its `patience`.
pub async fn hasty_grace(host: &(dyn Host + 'static), link: &Link, patience: Duration) -> Result<(), Broken> {
    grace_for(host, link, |_| patience).await
}

/// `patience` is given the mean round trip so far.
async fn grace_for(
    host: &(dyn Host + 'static),
    link: &Link,
    patience: impl Fn(Duration) -> Duration,
) -> Result<(), Broken> {
    let epoch = raise_epoch(link).await?;
    let began = host.now();
    let (mut looks, mut round_trips) = (0, Duration::ZERO);
    // Whoever claims a slot later begins with this epoch, though it takes a moment to say so.
    let mut late = holders(link).await?.split_off(SERVER_SLOTS_START as usize);
    loop {
        late.retain(|holder| holder.pass.key != 0 && holder.acknowledged < epoch);
        let waited = host.now() - began;
        (looks, round_trips) = (looks + 1, round_trips + link.last_reply().1);
        if late.is_empty() || waited >= patience(round_trips / looks) {
            if !late.is_empty() {
                tracing::info!(leases = late.len(), "revoking leases that did not acknowledge the epoch");
            }
            return revoke(link, late.iter().map(|holder| holder.pass)).await;
        }
        host.sleep((waited / 4).clamp(Duration::from_millis(1), Duration::from_millis(50))).await;
        late = still_holding(link, &late).await?;
    }
}

/// Those of the `earlier` holders that have kept their slots, as they are now.
async fn still_holding(link: &Link, earlier: &[Holder]) -> Result<Vec<Holder>, Broken> {
    let read = |it: &Holder| link.read(lease_address(it.pass.slot), LEASE_SLOT_BYTES as usize, Flush::No);
    let slots = try_join_all(earlier.iter().map(read)).await?;
    let now = earlier.iter().zip(slots).filter_map(|(&Holder { pass, .. }, slot)| {
        let mut words = layout::words(&slot);
        let (key, acknowledged) = (words.next()?, Epoch(words.next()?));
        (key == pass.key).then_some(Holder { pass, acknowledged })
    });
    Ok(now.collect())
}
