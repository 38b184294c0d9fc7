//! Carrying out what [`protocol::recovery`] decides, for one bucket.

use layout::Tier;
use protocol::{CatchUp, Heard, Need, Passed, Repair, ReplicaSet, Round};

use crate::place::Placement;
use crate::register::{Committed, advance, raise_one, read};
use crate::restore::restore;
use crate::rounds::{Interest, settle};
use crate::space::Earmark;
use crate::step::{Fault, Step};
pub use crate::swap::quarantine;

/// How often one step acts on a bucket before it leaves the rest to the next.
const MOVES_MAX: usize = 8;

/// What came of catching up in one bucket.
pub enum Progress {
    Passed(Passed),
    /// Its values take this many bytes, which is more than the caller allowed.
    TooLarge(u64),
    /// See [`Need::Wait`].
    Waits,
}

/// Passes a bucket on its slots alone, if it can.
/// `heard` is from [`Slots::heard`](crate::Slots::heard), of slots that the step has read.
pub fn pass_by_slots(step: &Step, catch_up: &CatchUp, heard: &Heard) -> Option<Passed> {
    match catch_up.need(&step.partition().membership, heard, ReplicaSet::EMPTY, &mut None) {
        Ok(Need::Nothing(passed)) => Some(passed),
        _ => None,
    }
}

/// Does whatever the target of `catch_up` needs in the step's bucket. The step may have [recalled](Step::recall) its slots.
pub async fn catch_up(
    step: &Step,
    catch_up: &CatchUp,
    tier: Tier,
    bytes_max: u64,
) -> Result<Progress, Fault> {
    let target = catch_up.target();
    step.insist_on(target.into());
    step.ask(step.willing().minus(step.heard().sound() | step.unread()));
    step.hear(ReplicaSet::ALL).await;
    let (mut has_heard_twice, mut goal) = (false, None);
    for _ in 0..MOVES_MAX {
        let acted =
            match catch_up.need(&step.partition().membership, &step.heard(), step.skipped(), &mut goal)? {
                Need::Nothing(passed) => return Ok(Progress::Passed(passed)),
                Need::Raise(rank) => raise_one(step, target, rank, tier, bytes_max).await,
                Need::Commit(seq) => match Box::pin(settle(step, seq, Interest::Mender)).await {
                    Err(Fault::NoSpace { replica, lease, demand })
                        if replica != target && lease.is_full(demand) =>
                    {
                        step.skip(replica.into());
                        Ok(None)
                    }
                    settled => settled.map(|_| None),
                },
                Need::Quarantine(_) if Box::pin(restore(step)).await? => Ok(None),
                // A quarantine cannot be undone, and a copy that was on its way may have made it needless.
                Need::Quarantine(_) if !has_heard_twice => {
                    has_heard_twice = true;
                    step.ask(step.heard().sound());
                    Ok(None)
                }
                Need::Quarantine(replica) => quarantine(step, replica).await.map(|()| None),
                Need::Wait if Box::pin(repair(step)).await? => Ok(None),
                Need::Wait => return Ok(Progress::Waits),
            };
        match acted {
            Ok(Some(bytes)) => return Ok(Progress::TooLarge(bytes)),
            // The step now knows more, so the protocol decides again.
            Ok(None) | Err(Fault::Damaged | Fault::Raced) => step.hear(ReplicaSet::ALL).await,
            Err(fault) => return Err(fault),
        }
    }
    Err(Fault::Raced)
}

/// The latest state, if the sound replicas are a quorum. It fails unless every value of that state can be read.
async fn whole_state(step: &Step) -> Result<Option<Committed>, Fault> {
    if !step.group().is_quorum(step.heard().sound()) {
        return Ok(None);
    }
    let latest = read(step).await?;
    let (holder, record) = step.record_at(latest.rank(), true).await?;
    step.fetch(holder, &record.header.state.entries, None).await.map(|()| Some(latest))
}

/// Mends the replicas that the step has found damaged. Returns false, and changes nothing, if there are none, or
/// if the others do not have what it takes.
pub async fn repair(step: &Step) -> Result<bool, Fault> {
    // Reading the others may find more damage, and there are only so many replicas.
    loop {
        if restore(step).await? {
            return Ok(true);
        }
        let damaged = step.heard().damaged();
        if damaged.is_empty() {
            return Ok(false);
        }
        let whole = Box::pin(whole_state(step)).await;
        let has_found_more = step.heard().damaged() != damaged;
        if !has_found_more {
            let Some(latest) = whole? else { return Ok(false) };
            return outvote(step, latest).await.map(|()| true);
        }
    }
}

/// Sets room aside on the damaged replicas, and makes sure that those which lag have it too, short of the reserve for
/// deletes. Otherwise a repair would repeat its write for ever, or fill that reserve for good.
async fn earmark_repair(step: &Step, latest: Committed) -> Result<Vec<Earmark>, Fault> {
    let (_, record) = step.record_at(latest.rank(), true).await?;
    let state = &record.header.state;
    let lagging = step.heard().short_of(state.rank.seq) & step.group().active();
    let mut earmarks = Vec::new();
    for replica in (lagging | step.heard().damaged()).iter() {
        if lagging.contains(replica) {
            step.record(replica, false).await?;
        }
        let lease = &step.route(replica)?.lease;
        let placement = Placement::on(step, replica);
        let demand = placement.demand(state, placement.raise_tier(state, Tier::Repair)?);
        let earmark =
            lease.earmark(demand).ok_or_else(|| Fault::NoSpace { replica, lease: lease.clone(), demand })?;
        earmarks.extend((!lagging.contains(replica)).then_some(earmark));
    }
    Ok(earmarks)
}

/// Quarantines the damaged replicas, commits a write without them, and gives them that state.
///
/// On a replica that is up to date, that write frees as much as it takes. So it may use the reserve for deletes.
async fn outvote(step: &Step, latest: Committed) -> Result<(), Fault> {
    let damaged = step.heard().damaged();
    for replica in damaged.minus(step.heard().quarantined()).iter() {
        quarantine(step, replica).await?;
    }
    let _room = earmark_repair(step, latest).await?;
    let repair = Repair::begin(&step.heard());
    let (_, state) = advance(step, latest, Tier::Delete, |_| ()).await?;
    let vote = repair.outvoted(state.vote(Round::FIRST), &step.heard()).ok_or(Fault::Raced)?.replacement();
    for replica in damaged.iter() {
        step.replace(replica, &state, vote.round, Tier::Repair, &[]).await?;
    }
    Ok(())
}
