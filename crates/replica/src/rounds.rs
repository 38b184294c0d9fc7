//! Seeing a write through, whoever has begun it: this carries out what [`Heard::next`] says.

use std::time::Duration;

use futures::future::join_all;
use layout::{State, Tier};
use protocol::{Heard, Next, Rank, Replica, ReplicaSet, Round, Vote};

use crate::cut::Cuts;
use crate::place::Placement;
use crate::room::{is_dispensable, prepare_all};
use crate::seal::{seal, seal_ahead};
use crate::step::{Fault, Step};
use crate::swap::Swap;

/// The longest pause before each look for an author's progress, in round trips. A look costs up to three exchanges, and to
/// do the author's work a dozen.
const PAUSES: [u32; 8] = [0, 0, 0, 1, 2, 4, 8, 0];
/// The same for a get, which has no turn to miss.
const GETS_PAUSES: [u32; 5] = [3, 6, 8, 8, 0];
/// What a reader keeps of its time, to do the work of an author that does not come.
const AUTHORS_ROUND_TRIPS: u32 = 16;
/// Steps on different pairs can outbid each other. After this many moves a step gives up, and its call backs off.
const MOVES_MAX: usize = 10;
/// A later round writes a value up to this size again, so that a get still finds it in the record.
const REWRITTEN_BYTES_MAX: usize = 8 << 10;

/// Why a step wants a write decided.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Interest {
    /// It has proposed the state with this id, and waits for nobody.
    Author(u64),
    /// It leaves the mark to the author, unless it has had to help. A late mark would wipe a newer one.
    Reader,
    /// It gives the author time, and then leaves nothing undone.
    Mender,
}

/// Returns a committed state at or above `goal`, or else the highest that the step has heard of, which is committed.
pub(crate) async fn settle(step: &Step, goal: u64, interest: Interest) -> Result<Rank, Fault> {
    let mut pauses: &[u32] = match interest {
        Interest::Author(_) => &[],
        _ if step.only_reads.get() => &GETS_PAUSES,
        _ => &PAUSES,
    };
    let mut marks = interest != Interest::Reader;
    for _ in 0..PAUSES.len() + MOVES_MAX {
        let watches = step.only_reads.get() && !pauses.is_empty() && !marks;
        if let Some(committed) =
            if watches { step.hear_marks(goal).await } else { step.hear_until(goal).await }
        {
            return Ok(committed);
        }
        let next = step.next()?;
        let takes_work = match next {
            Next::Commit { seal, .. } => !seal.is_empty(),
            other => matches!(other, Next::Swap { .. }),
        };
        if takes_work && step.overdue.get() != step.judge(Heard::top) {
            if await_author(step, &mut pauses).await {
                continue;
            }
            step.overdue.set(step.judge(Heard::top));
        }
        marks |= takes_work;
        match next {
            Next::Done(rank) => return Ok(rank),
            Next::Hear(replicas) => step.ask(replicas),
            Next::Commit { seal: pair, holders } => {
                seal(step, pair).await?;
                let rank = step.decide(holders, |id| interest == Interest::Author(id));
                let written = holders.iter().filter(|_| marks).filter_map(|it| Some((it, step.mark(it)?)));
                let written = Vec::from_iter(written);
                step.awaits_mark.set(!marks);
                // Should one of a pair be lost, the mark is all that spares a reader the copy to a box that may be full.
                for (holder, mark) in written.iter().filter(|(holder, _)| pair.contains(*holder)) {
                    let _ = step.answer(*holder, mark).await;
                }
                return Ok(rank);
            }
            Next::Swap { seal: pair, vote, onto } => {
                seal(step, pair).await?;
                match spread(step, vote, onto).await {
                    // The step now knows more, so the protocol decides again.
                    Ok(()) | Err(Fault::Damaged) => {}
                    Err(fault) => return Err(fault),
                }
            }
        }
    }
    Err(Fault::Raced)
}

/// Takes one of the `pauses`, and looks for a mark. The last look is at all replicas. False if it is time to act instead.
async fn await_author(step: &Step, pauses: &mut &[u32]) -> bool {
    let (context, round_trip) = (step.context(), step.context().round_trip.get());
    let spare = step.time_left().saturating_sub(round_trip * AUTHORS_ROUND_TRIPS);
    let Some(pause) =
        pauses.split_off_first().map(|&count| round_trip * count).filter(|&it| it + round_trip < spare / 2)
    else {
        let has_looks_left = !std::mem::take(pauses).is_empty();
        step.ask(if has_looks_left { step.willing() } else { ReplicaSet::EMPTY });
        return has_looks_left;
    };
    if pause > Duration::ZERO {
        // A crowd must not run out of patience all at once.
        context.host.sleep(context.host.jitter(pause)).await;
    }
    let top = step.judge(|heard| heard.holding(|vote| Some(vote.rank.seq) == heard.top()));
    let watched =
        step.best_among(top & step.willing()).filter(|_| step.only_reads.get() && !pauses.is_empty());
    step.ask(watched.map_or(step.willing(), ReplicaSet::from));
    true
}

/// Swaps `vote` onto replicas, as far as that wins.
async fn spread(step: &Step, vote: Vote, onto: ReplicaSet) -> Result<(), Fault> {
    let heard = step.heard();
    let source = step.best_among(heard.holding(|held| held.id == vote.id)).ok_or(Fault::Raced)?;
    step.ask_record(source, true);
    onto.iter().for_each(|replica| step.ask_record(replica, false));
    let state = &step.record(source, true).await?.header.state;
    // What a replica has already takes no room. If its record is damaged, the swap mends that.
    join_all(onto.iter().map(|replica| step.sound_record(replica, false))).await;
    let cuts = Cuts::of(step);
    if !cuts.is_empty() {
        Box::pin(cuts.before_spreading(step, state, onto)).await?;
    }
    prepare_all(step, onto, state, source).await?;
    step.context().stats().later_rounds += 1;

    let (mut swaps, mut outcome) = (Vec::new(), Ok(()));
    for replica in (onto & step.usable()).iter() {
        if step.judge(|now: &Heard| now.answers[replica]) != heard.answers[replica] {
            continue;
        }
        match swap_with_room(step, replica, state, vote.round) {
            Ok(swap) => swaps.extend(swap),
            Err(fault) => outcome = Err(fault),
        }
    }
    seal_ahead(step, &swaps);
    for swap in &swaps {
        let _ = step.conclude(swap).await;
    }
    outcome
}

/// `None` if the replica's box is full, and the others are enough.
fn swap_with_room(step: &Step, replica: Replica, state: &State, round: Round) -> Result<Option<Swap>, Fault> {
    let placement = Placement::on(step, replica);
    let first =
        state.entries.first().filter(|it| it.blob_bytes() <= REWRITTEN_BYTES_MAX && step.has_blob(it));
    if let Some(first) = first.filter(|_| state.inlines() && !step.is_short_on(replica.into()))
        && placement.has_ample_room()
        && let Ok(swap) = step.swap(replica, state, round, Tier::Put, &[*first])
    {
        return Ok(Some(swap));
    }
    // A header frees as much as it takes.
    let tier =
        if placement.has_all_blobs(state) { Tier::Settle } else { placement.copy_tier(state, Tier::Put) };
    match step.swap(replica, state, round, tier, &[]) {
        Err(fault) if fault.is_drought() && is_dispensable(step, replica) => {
            step.skip(replica.into());
            Ok(None)
        }
        Err(fault) if fault.is_drought() => step.swap(replica, state, round, Tier::Settle, &[]).map(Some),
        swap => swap.map(Some),
    }
}
