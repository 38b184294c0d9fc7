//! Carrying out what [`protocol::growth`] decides: [`freeze`] a parent, [`bear`] its child, and [`shed`] what has moved.
//! Each takes one step. Whoever needs an unborn child runs them, and the mender runs them for all the others.
//!
//! The child gets copies of the values, or a sweep could miss them on their way. A large bucket goes in several
//! rounds, so that even a full pool has room for each.

use std::rc::Rc;

use layout::{Bucket, Entry, Fingerprint, Role, State, Summary, Tier, WriteId};
use protocol::clock::Stamp;
use protocol::{Frozen, Rank, Taken, View};

use crate::agreement::secure::secure_read;
use crate::agreement::write::{advance, look, plan, reach};
use crate::node::lease::Lease;
use crate::step::{Blobs, Fault, Step};

/// Calls wait for a split, so a round moves as much as there is sure to be room for, up to this.
const ROUND_BYTES_MAX: u64 = 1 << 20;

/// How far one split has come.
pub struct Split {
    /// A large round has run out of time.
    is_slow: bool,
    /// Some child of this doubling is known to have a committed state. Until then, a round moves no keys.
    pub(crate) is_announced: bool,
    child: Bucket,
    /// The level that adds the child.
    level: u8,
    /// The last state of the child that is known to be committed, and its keys.
    taken: Option<(Taken, Vec<Fingerprint>)>,
}

/// The keys that move in one round, with their values.
pub struct Load {
    frozen: Frozen,
    entries: Vec<Entry>,
    blobs: Blobs,
    stamp: Option<Stamp>,
    is_last: bool,
    is_slow: bool,
    /// The parent has keys that move, in this round or another.
    pub needs_shedding: bool,
}

impl Load {
    pub fn bytes(&self) -> u64 {
        self.entries.iter().map(|entry| entry.blob_bytes() as u64).sum()
    }
}

impl Split {
    pub fn new(child: Bucket, level: u8) -> Split {
        Split { is_slow: false, is_announced: true, child, level, taken: None }
    }

    pub fn is_born(&self) -> bool {
        self.taken.as_ref().is_some_and(|(taken, _)| taken.is_born())
    }

    fn moves(&self, step: &Step, entry: &Entry) -> bool {
        step.geometry().index_of(self.level, entry) == self.child.index
    }

    fn has_moved(&self, step: &Step, entry: &Entry) -> bool {
        let has_it = |(taken, keys): &(Taken, Vec<_>)| taken.is_born() || keys.contains(&entry.fingerprint);
        self.moves(step, entry) && self.taken.as_ref().is_some_and(has_it)
    }
}

impl Step {
    /// Fails unless a key may be looked up in this state of the step's bucket.
    #[inline]
    pub fn require_born(&self, summary: &Summary) -> Result<(), Fault> {
        if self.is_unborn(summary.rank(), summary.unborn) { Err(Fault::Unborn) } else { Ok(()) }
    }
}

/// The tier for giving a child `bytes` that its parent then drops. One value can be too large for the reserve for deletes
/// of a small box.
pub(crate) fn tier_for_move(step: &Step, bytes: u64, tier: Tier) -> Tier {
    let reserve_bytes = |lease: &Lease| Tier::Delete.reserve_bytes(&lease.plan.geometry, lease.plan.segments);
    let outgrows_reserve = step.era().leases().any(|lease| 2 * bytes > reserve_bytes(lease));
    if tier == Tier::Delete && outgrows_reserve { Tier::Settle } else { tier }
}

/// A quarter of the smallest reserve for deletes, from which a full pool must pay for several splits at once.
fn spare_bytes(step: &Step) -> usize {
    let reserve_bytes =
        |lease: &Rc<Lease>| Tier::Delete.reserve_bytes(&lease.plan.geometry, lease.plan.segments);
    (step.era().leases().map(reserve_bytes).min().unwrap_or(0) / 4).min(ROUND_BYTES_MAX) as usize
}

pub async fn freeze(step: &Step, split: &Split) -> Result<Load, Fault> {
    step.hear_all().await;
    step.heed_notes(Default::default()).await?;
    let at_rest = step.heard().top().filter(|&top| Frozen::shown_by(&step.heard(), top).is_some());
    let state = match at_rest {
        Some(rank) => step.record_at(rank, true).await?.1.header.state.clone(),
        None => Box::pin(reach(step, Rank { view: step.group().generation().first_view(), seq: 0 })).await?,
    };
    let frozen = Frozen::shown_by(&step.heard(), state.rank).ok_or(Fault::Raced)?;
    secure_read(step, state.rank).await?;
    let is_slow = split.is_slow || step.is_hauling();
    if !split.is_announced {
        let (entries, blobs, stamp) = Default::default();
        return Ok(Load { frozen, entries, blobs, stamp, is_last: false, is_slow, needs_shedding: false });
    }
    let needs_shedding = state.entries.iter().any(|entry| split.moves(step, entry));

    let mut entries = Vec::new();
    let mut is_last = true;
    let mut bytes = 0;
    let round_bytes = (2 * step.geometry().part_bytes()).max(if is_slow { 0 } else { spare_bytes(step) });
    // A value moves together with its intent, which keeps it from expiring.
    let is_due = |entry: &&Entry| split.moves(step, entry) && !split.has_moved(step, entry);
    let mut due = Vec::from_iter(state.entries.iter().filter(is_due).copied());
    due.sort_by_cached_key(|it| {
        state.entries.iter().position(|first| first.key_fingerprint() == it.key_fingerprint())
    });
    for parts in due.chunk_by(|one, next| one.key_fingerprint() == next.key_fingerprint()) {
        bytes += parts.iter().map(Entry::blob_bytes).sum::<usize>();
        if bytes > round_bytes && !entries.is_empty() {
            is_last = false;
            break;
        }
        entries.extend_from_slice(parts);
    }
    step.fetch(step.source_of(state.rank), &entries, None).await?;
    Ok(Load {
        frozen,
        entries,
        blobs: step.blobs.take(),
        stamp: state.stamp,
        is_last,
        is_slow,
        needs_shedding,
    })
}

/// Adds `load` to the child, unless somebody else has borne it. Returns how far the split has then come.
pub async fn bear(step: &Step, split: &Split, load: &Load, tier: Tier) -> Result<Split, Fault> {
    look(step).await?;
    let (_, latest) = step.holder(step.heard().latest()?)?;
    let state = if step.require_born(&latest).is_ok() {
        Box::pin(reach(step, latest.rank())).await?
    } else {
        let mut plan = plan(step, View::default())?;
        plan.write = load.frozen.bear(plan.write);
        step.blobs.replace(load.blobs.clone());
        let add_load = |state: &mut State| {
            let is_new = |entry: &&Entry| state.parts(entry.fingerprint).next().is_none();
            state.entries = load.entries.iter().filter(is_new).chain(&state.entries).copied().collect();
            state.stamp = state.stamp.max(step.context().clock.now().heed(load.stamp));
            state.unborn = !load.is_last;
        };
        advance(step, plan, tier_for_move(step, load.bytes(), tier), add_load).await?
    };
    Ok(Split { is_slow: load.is_slow, ..taken_in(step, split, &state).await? })
}

/// How far a split has come in this state of its child, which must be committed.
async fn taken_in(step: &Step, split: &Split, state: &State) -> Result<Split, Fault> {
    let is_unborn = step.is_unborn(state.rank, state.unborn);
    let taken = Taken::shown_by(&step.heard(), state.rank, is_unborn).ok_or(Fault::Raced)?;
    secure_read(step, state.rank).await?;
    let keys = state.entries.iter().map(|entry| entry.fingerprint).collect();
    Ok(Split { taken: Some((taken, keys)), is_announced: true, ..*split })
}

/// Drops from the parent what its child has taken. If it `renews`, it also copies the first value that stays. That only
/// saves time, so it may use no reserve.
pub async fn shed(step: &Step, split: &Split, renews: bool, tier: Tier) -> Result<(), Fault> {
    look(step).await?;
    let (holder, record) = step.record_at(step.heard().latest()?, true).await?;
    let base = &record.header.state;
    let mut kept = Vec::from_iter(base.entries.iter().filter(|it| !split.has_moved(step, it)).copied());
    if kept.len() == base.entries.len() {
        return Ok(());
    }
    step.ask_children().await;
    // An intent or a decision names its transaction by its write, which must therefore stay.
    if let Some(first) = kept.first_mut().filter(|first| renews && first.role == Role::Value) {
        // Only a new blob goes in the new record. Left where it is, it would cost each get another round trip.
        step.fetch(holder, &[*first], None).await?;
        let blob = step.blob(first).expect("it has been fetched");
        first.write = WriteId(step.context().host.random());
        first.checksum = first.checksum_of(step.geometry(), &blob.value);
        step.blobs.replace([(*first, blob)].into());
    }
    let plan = plan(step, View::default())?;
    if plan.write.base != base.rank {
        return Err(Fault::Raced);
    }
    let tier = if renews { Tier::Put } else { tier.max(Tier::Delete) };
    advance(step, plan, tier, |state| state.entries = kept.into()).await.map(drop)
}
