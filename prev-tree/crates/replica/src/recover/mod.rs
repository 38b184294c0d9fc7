//! Carrying out what [`protocol::recovery`] decides, for one bucket.

pub(crate) mod refill;

use layout::Tier;
use protocol::{CatchUp, Heard, Need, Notes, Passed, Rank, Repair, Replica, ReplicaSet, Stuck, Vote};

pub use self::refill::{refill_notes, take_notes};
use crate::agreement::write::{Plan, advance, reach};
use crate::agreement::{commit_note, twin};
use crate::space::Earmark;
pub use crate::step::note_word::erase_given_up as erase_given_up_notes;
use crate::step::note_word::read_beside_damage;
use crate::step::place::Placement;
use crate::step::restore::restore;
pub use crate::step::swap::quarantine;
use crate::step::{Fault, Step};

/// How often one step acts on a bucket before it leaves the rest to the next.
const ROUNDS_MAX: usize = 8;

/// What came of catching up in one bucket.
pub enum Progress {
    Passed(Passed),
    /// Its values take this many bytes, which is more than the caller allowed.
    TooLarge(u64),
    /// See [`Need::Wait`].
    Waits,
}

/// What its slots say of one bucket.
pub enum Finding {
    Passed(Passed),
    /// It needs a step for the notes, which copies no record.
    MayLackNote,
    /// It needs a step of its own.
    Lags,
}

/// Passes a bucket on its slots alone, if it can.
/// `heard` is from [`Slots::heard`](crate::Slots::heard), of slots that the step has [surveyed](Step::survey).
pub fn pass_by_slots(step: &Step, catch_up: &CatchUp, heard: &Heard, notes: &Notes) -> Finding {
    let target = catch_up.target();
    // Only a move has its notes read with its slots.
    let may_inherit = match target {
        Replica::Incoming => heard.heirs_note(target, notes).is_some(),
        _ => heard.is_ahead_of_another(target),
    };
    let are_in_order = heard.behind_its_note(notes).is_none();
    match catch_up.need(&step.partition().membership, heard) {
        Ok(Need::Nothing(_)) if are_in_order && may_inherit => Finding::MayLackNote,
        Ok(Need::Nothing(passed)) if are_in_order => Finding::Passed(passed),
        _ => Finding::Lags,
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
    step.ask(step.willing().minus(step.heard().sound()));
    step.hear(ReplicaSet::ALL).await;
    let mut has_heard_twice = false;
    for _ in 0..ROUNDS_MAX {
        quarantine_if_behind_note(step).await?;
        let acted = match catch_up.need(&step.partition().membership, &step.heard())? {
            Need::Nothing(passed) => {
                if target == Replica::Incoming || step.judge(|heard| heard.is_ahead_of_another(target)) {
                    commit_note::read(step, step.judge(Heard::sound)).await?;
                    commit_note::hand_down(step, target).await?;
                }
                return Ok(Progress::Passed(passed));
            }
            Need::Raise(vote) => match raise(step, target, vote, tier, bytes_max).await {
                Err(Fault::Damaged) if matches!(has_other_start(step, target, vote.rank).await, Ok(true)) => {
                    let passed = catch_up.keep_own_start(&step.heard());
                    return Ok(if target == Replica::Incoming {
                        Progress::Waits
                    } else {
                        Progress::Passed(passed)
                    });
                }
                raised => raised,
            },
            Need::Commit => {
                let first = Rank { view: step.group().generation().first_view(), seq: 0 };
                Box::pin(reach(step, first)).await.map(|_| None)
            }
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
            Ok(None) | Err(Fault::Damaged | Fault::Raced) => step.hear(step.asked()).await,
            Err(fault) => return Err(fault),
        }
    }
    Err(Fault::Raced)
}

/// A slot that is [behind its note](Heard::behind_its_note) counts as damage. So its bucket waits for the replica that is
/// out, or for a salvage.
pub async fn quarantine_if_behind_note(step: &Step) -> Result<(), Fault> {
    let sound = step.judge(Heard::sound).without(Replica::Incoming);
    if sound.len() != 2 {
        return Ok(());
    }
    commit_note::read(step, sound).await?;
    read_beside_damage(step).await?;
    let behind = || step.heard().behind_its_note(&commit_note::seen(step));
    if behind().is_some() {
        // The state may be behind a flipped bit.
        Box::pin(restore(step)).await?;
        // The slots may only have been read too early, and so may any that is still on its way.
        step.hear(sound).await;
        step.ask(sound);
        step.hear(sound).await;
        (step.reachable() & step.judge(Heard::sound)).includes(sound).then_some(()).ok_or(Fault::Silent)?;
    }
    match behind() {
        Some(replica) => quarantine(step, replica).await,
        None => Ok(()),
    }
}

/// Whether `replica` is the second follower or its heir, and that follower holds another start of the view that the state
/// at `rank` begins. See [`twin`].
async fn has_other_start(step: &Step, replica: Replica, rank: Rank) -> Result<bool, Fault> {
    let [_, second] = step.group().followers(rank.view);
    let lags_in_view =
        step.summary(second).is_some_and(|held| held.rank().view == rank.view && held.rank() < rank);
    if !lags_in_view || !step.group().at(second).contains(replica) {
        return Ok(false);
    }
    let (_, record) = step.record_at(rank, true).await?;
    Ok(twin::is_second_start(step, &record.header.state))
}

/// Gives a replica that lags a committed state: `vote` is from [`Vote::raised_to`].
/// If that state's values take more than `bytes_max`, it only returns their size.
pub(crate) async fn raise(
    step: &Step,
    replica: Replica,
    vote: Vote,
    tier: Tier,
    bytes_max: u64,
) -> Result<Option<u64>, Fault> {
    let head = step.slot(replica).head;
    step.ask_record(replica, false);
    let (holder, record) = step.record_at(vote.rank, true).await?;
    if has_other_start(step, replica, vote.rank).await? {
        return Err(Fault::Damaged);
    }
    let state = &record.header.state;
    let bytes = state.entries.iter().map(|entry| entry.blob_bytes() as u64).sum();
    if bytes > bytes_max {
        return Ok(Some(bytes));
    }
    if step.summary(replica).is_some() {
        step.record(replica, false).await?;
    }
    step.prepare(replica, state, holder).await?;
    step.write_ahead(replica, state, tier).await?;
    if step.slot(replica).head != head {
        return Err(Fault::Raced);
    }
    step.replace(replica, state, vote.promised, Placement::on(step, replica).raise_tier(state, tier)?, &[])
        .await
        .map(|()| None)
}

/// Whether the sound replicas are a quorum, and every value of their latest state can be read.
async fn has_whole_state(step: &Step) -> Result<bool, Fault> {
    let latest = match step.heard().latest() {
        Ok(latest) => latest,
        Err(Stuck::NoQuorum) => return Ok(false),
        Err(stuck) => return Err(stuck.into()),
    };
    let (holder, record) = step.record_at(latest, true).await?;
    step.fetch(holder, &record.header.state.entries, None).await.map(|()| true)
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
        quarantine_if_behind_note(step).await?;
        let is_whole = has_whole_state(step).await;
        let has_found_more = step.heard().damaged() != damaged;
        if !has_found_more {
            return if is_whole? { outvote(step).await.map(|()| true) } else { Ok(false) };
        }
    }
}

/// Sets room aside on the damaged replicas, and makes sure that those which lag have it too, short of the reserve for
/// deletes. Otherwise a repair would repeat its write for ever, or fill that reserve for good.
async fn earmark_repair(step: &Step) -> Result<Vec<Earmark>, Fault> {
    let latest = step.heard().latest()?;
    let (_, record) = step.record_at(latest, true).await?;
    let state = &record.header.state;
    let lagging = step.heard().holding(|vote| vote.rank < latest) & step.group().active();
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
async fn outvote(step: &Step) -> Result<(), Fault> {
    let damaged = step.heard().damaged();
    for replica in damaged.minus(step.heard().quarantined()).iter() {
        quarantine(step, replica).await?;
    }
    let _room = earmark_repair(step).await?;
    let repair = Repair::begin(&step.heard(), step.usable())?;
    let state = advance(step, Plan::new(step, repair.write()), Tier::Delete, |_| ()).await?;
    let outvoted = repair.outvoted(true, &step.heard()).ok_or(Fault::Raced)?;
    let vote = outvoted.replacement();
    assert_eq!(vote.rank, state.rank);
    for replica in damaged.iter() {
        step.replace(replica, &state, vote.promised, Tier::Repair, &[]).await?;
    }
    Ok(())
}
