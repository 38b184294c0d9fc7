//! Formatting running boxes anew, in place of a pool that an upgrade has **abandoned**. Menders may run meanwhile, and any
//! number of such commands may be killed or paused at any point.
//!
//! 1. **Hold.** Take one agreed lease slot on every box, revoke all other leases, and only then read the box. So whoever held
//!    it before can write no more, and a newcomer does the same to this command.
//! 2. **Erase.** Close each box, and put an [`Erasure`] in the place of its label. Its nameplate now names the new pool, so a
//!    mender that comes back leaves it alone. One that was quicker may have undone that, so hold the boxes and look again.
//! 3. **Format** under the same leases, which no mender takes away.
//! 4. **Label one box.** From then on nobody erases anything, and [`finish_init`] labels the others.
//!
//! Nodes tell another pool by its boxes' new boots, but these boxes do not restart. So the first map's version is above any
//! that the abandoned pool has had. That makes each of its nodes fetch the map, and see that it is another pool's.

use std::rc::Rc;

use fabric::{BoxEntry, Broken, Flush, Host, Link};
use futures::future::{join_all, try_join_all};
use layout::{BoxId, Label, MAPS_LEAP, Map, MapVersion, Nameplate, PoolId, SERVER_SLOTS_START, Scratch};
use replica::board;
use serde::{Deserialize, Serialize};

use super::common::{Error, PATIENCE, visit};
use super::finish_init::finish_init;
use super::init::{first_map, geometry_for, keys_of, write_all_but_labels};
use crate::boxes::session::{Identity, Session};
use crate::setback::Setback;

const SLOT: u32 = SERVER_SLOTS_START;
/// A mender that runs ends some attempts, but has no majority after the first.
const ATTEMPTS_MAX: u32 = 20;
/// A label begins with a box's id, which is never so high.
const SIGN: &[u8; 7] = b"\xfferased";
const ANOTHER_POOL: &str = "the boxes hold another pool by now; see whether another upgrade runs";

/// Tells the next command to go on.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Erasure {
    abandoned: PoolId,
    /// Above any of that pool's.
    first_version: MapVersion,
    /// What its index was first sized for.
    keys: u64,
}

/// Erases the pool of the `abandoned` map, and formats its boxes as `init` would. A mender then opens them.
pub async fn renew(
    host: Rc<dyn Host>,
    boxes: &[BoxEntry],
    witnesses: &[BoxEntry],
    abandoned: &Map,
) -> Result<(), Error> {
    let first_version = MapVersion(abandoned.version.0 + MAPS_LEAP);
    let erasure = Erasure { abandoned: abandoned.pool(), first_version, keys: keys_of(&abandoned.geometry) };
    carry_out(&*host, boxes, witnesses, erasure).await
}

/// Finishes a [`renew`] that was cut short, if there was one. Only then does it need every box.
pub async fn finish_renewal(
    host: Rc<dyn Host>,
    boxes: &[BoxEntry],
    witnesses: &[BoxEntry],
) -> Result<(), Error> {
    let look = async |entry: &BoxEntry| {
        let link = host.connect(&entry.address).await.ok()?;
        let read = async { futures::try_join!(Identity::read(&link), erasure_on(&link)) };
        host.unless_silent(&link, PATIENCE, visit(&*host, &link, read)).await?.ok()
    };
    let found = Vec::from_iter(join_all(boxes.iter().map(look)).await.into_iter().flatten());
    let Some(erasure) = found.iter().find_map(|(_, erasure)| *erasure) else { return Ok(()) };
    if found.iter().any(|(identity, _)| has_other_label(identity, erasure)) {
        label_the_rest(&*host, boxes).await
    } else {
        carry_out(&*host, boxes, witnesses, erasure).await
    }
}

async fn erasure_on(link: &Link) -> Result<Option<Erasure>, Broken> {
    let place = Label::place(link.greeting().region_bytes);
    let read =
        |address| board::read_sealed::<([u8; 7], Erasure)>(link, address, place.room_bytes, Flush::Yes);
    let copies = try_join_all(place.addresses.map(read)).await?;
    Ok(copies.into_iter().flatten().find(|(sign, _)| sign == SIGN).map(|(_, erasure)| erasure))
}

fn has_other_label(found: &Identity, erasure: Erasure) -> bool {
    found.label.as_ref().is_ok_and(|label| label.map.pool() != erasure.abandoned)
}

async fn carry_out(
    host: &(dyn Host + 'static),
    boxes: &[BoxEntry],
    witnesses: &[BoxEntry],
    erasure: Erasure,
) -> Result<(), Error> {
    let entries = || boxes.iter().chain(witnesses);
    let mut plan = None;
    for _ in 0..ATTEMPTS_MAX {
        let Ok(held) = try_join_all(entries().map(|entry| hold(host, &entry.address))).await else {
            try_join_all(entries().map(|entry| host.connect(&entry.address))).await?;
            host.sleep(host.jitter(PATIENCE / 20)).await;
            continue;
        };
        let members = &held[..boxes.len()];
        let is_abandoned =
            members.iter().any(|(it, found)| it.found.label.is_ok() || *found == Some(erasure));
        if !is_abandoned || held.iter().any(|(session, _)| has_other_label(&session.found, erasure)) {
            return Err(Error::Refused(ANOTHER_POOL.into()));
        }
        let greetings = Vec::from_iter(held.iter().map(|(session, _)| session.link.greeting()));
        let map = match plan.take().filter(|(_, of)| *of == greetings) {
            Some((map, _)) => map,
            None => {
                let geometry = geometry_for(host, &greetings[..boxes.len()], Some(erasure.keys));
                first_map(host, boxes, witnesses, greetings.clone(), geometry, erasure.first_version)?
            }
        };
        let ids = || map.addresses().map(|(box_id, _)| box_id);
        let is_erased = |(box_id, (session, found)): (BoxId, &(Session, _))| {
            let Identity { label, nameplate, shown, .. } = &session.found;
            label.is_err()
                && *found == Some(erasure)
                && *nameplate == Some(unformatted(&map, box_id))
                && !shown.is_open()
        };
        let are_erased = ids().zip(&held).all(is_erased);
        let sessions = Vec::from_iter(held.into_iter().map(|(session, _)| session));
        if are_erased {
            try_join_all(sessions.iter().map(Session::clear_scratch)).await?;
            write_all_but_labels(&map, &sessions).await?;
            label_first(host, &map, &sessions[0]).await?;
            return label_the_rest(host, boxes).await;
        }
        // One that fails has met a mender, or another command.
        let _ = try_join_all(ids().zip(&sessions).map(|(box_id, it)| erase(it, erasure, &map, box_id))).await;
        plan = Some((map, greetings));
    }
    Err(Error::Refused(
        "a box hangs, or something keeps taking the boxes over; stop that, and try again".into(),
    ))
}

async fn hold(host: &(dyn Host + 'static), address: &str) -> Result<(Session, Option<Erasure>), Setback> {
    let link = host.connect(address).await?;
    let take = async {
        let pass = board::seize(host, &link, SLOT).await?.ok_or(Setback::Changed("its slot was taken"))?;
        board::revoke_from(&link, 0, Some(SLOT)).await?;
        Ok::<_, Setback>((pass, Identity::read(&link).await?, erasure_on(&link).await?))
    };
    let taken = host.unless_silent(&link, PATIENCE, take).await;
    let (pass, found, erasure) = taken.ok_or(Setback::Changed("it does not answer"))??;
    Ok((Session::new(address, link, pass, found), erasure))
}

/// The new pool's nameplate, but not yet the one by which [`finish_init`] knows a box that lacks only its label.
fn unformatted(map: &Map, box_id: BoxId) -> Nameplate {
    Nameplate::of(map, box_id, Default::default(), None)
}

async fn erase(session: &Session, erasure: Erasure, map: &Map, box_id: BoxId) -> Result<(), Setback> {
    let (link, sealed) = (&session.link, layout::seal(&(SIGN, erasure)));
    link.write(Scratch::of(link.greeting()).shown, &[0; 8], Flush::No).await?;
    for address in Label::place(link.greeting().region_bytes).addresses {
        link.write(address, &sealed, Flush::Yes).await?;
    }
    session.write_nameplate(&unformatted(map, box_id)).await
}

/// Only the mender's slot may write a label. A later command revokes that too, or has ended the `held` session before.
async fn label_first(host: &(dyn Host + 'static), map: &Map, held: &Session) -> Result<(), Error> {
    let attempt = async || {
        let session = Session::open(host, &held.address).await?;
        if session.found.label.is_err() {
            held.confirm().await?;
            session.write_label(BoxId(0), map.term, map).await?;
        }
        Ok(())
    };
    despite_menders(host, attempt).await
}

async fn label_the_rest(host: &(dyn Host + 'static), boxes: &[BoxEntry]) -> Result<(), Error> {
    let addresses = Vec::from_iter(boxes.iter().map(|entry| entry.address.clone()));
    despite_menders(host, async || finish_init(host, &addresses).await.map(drop)).await
}

/// A mender that cannot be elected takes the boxes' sessions several times a second.
async fn despite_menders(
    host: &(dyn Host + 'static),
    attempt: impl AsyncFn() -> Result<(), Error>,
) -> Result<(), Error> {
    for _ in 1..ATTEMPTS_MAX {
        if attempt().await.is_ok() {
            return Ok(());
        }
        host.sleep(host.jitter(PATIENCE / 20)).await;
    }
    attempt().await
}
