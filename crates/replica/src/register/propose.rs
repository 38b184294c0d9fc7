//! Writing: make a state from a committed one, find room for it, and race for its seq.

use futures::future::LocalBoxFuture;
use layout::{State, Summary, Tier};
use protocol::{Fate, Heard, Next, Rank, ReplicaSet, Round, Vote};
use smallvec::SmallVec;

use super::read::Committed;
use crate::room::{self, Rooms};
use crate::rounds::{Interest, settle};
use crate::seal::seal_ahead;
use crate::step::{Fault, Step};
use crate::swap::Swap;

/// Proof that a step may make a state from a committed one: it has heard of none above.
pub struct Plan {
    base: Rank,
    author_knows: bool,
}

/// Fails as [`Fault::Raced`] if somebody has built on `base` already.
#[inline]
pub async fn plan(step: &Step, base: Committed) -> Result<Plan, Fault> {
    if step.awaits_mark.take() {
        // The mark is nearly always on its way, and spares all later states a credit.
        step.ask(step.willing());
    }
    if step.has_news() {
        Box::pin(step.hear(ReplicaSet::ALL)).await;
    }
    replicas_on(step, base.rank())?;
    Ok(Plan { base: base.rank(), author_knows: step.author_knows(base.rank()) })
}

/// The replicas that a state which is made from `base` goes to.
#[inline]
fn replicas_on(step: &Step, base: Rank) -> Result<ReplicaSet, Fault> {
    let usable = step.usable();
    let (latest, replicas) = step.judge(|heard| heard.base(usable)).map_err(|stuck| step.fault(stuck))?;
    if latest == base && step.outdated.get().is_empty() { Ok(replicas) } else { Err(Fault::Raced) }
}

impl Plan {
    /// The state that follows `base`, so far with the same keys. Unless [`Plan::needs_record`], `base` may have
    /// been made by [`Summary::outline`].
    pub fn next_state(&self, step: &Step, base: State) -> State {
        assert_eq!(base.rank, self.base);
        let vote = base.vote(Round::DECIDED);
        // A credit has the next writes read the record, so a rival that has lost can still learn it.
        let needs_no_credit = (self.author_knows && !base.leaps_far()) || vote.id == 0;
        let mut state = State {
            rank: Rank { generation: step.group().generation(), seq: base.next_seq() },
            // It is new for each attempt, so that an author cannot take one attempt for another.
            id: Vote::new_id(step.context().host.random(), step.age_of_connections()),
            leap: 0,
            blind: false,
            unborn: step.is_unborn(base.rank, base.unborn),
            ..base
        };
        if step.is_void(self.base) {
            state.entries.clear();
        }
        let context = step.context();
        let fresh = state.credits.given.iter().take_while(|it| !context.has_had_its_time(it.given_at_s));
        state.credits.keep(fresh.count());
        state.credits.build_on(vote, needs_no_credit, || context.unix_s());
        state
    }

    /// Whether a state cannot be made from this summary of its base, whatever its calls need.
    #[inline]
    pub fn needs_record(summary: &Summary) -> bool {
        summary.read_record || (!summary.author_knows && summary.rank().seq > summary.since)
    }
}

/// A state that only needs its swaps.
pub struct Prepared {
    base: Rank,
    state: State,
    rooms: Rooms,
}

/// Does all that comes before the race, for a `state` from [`Plan::next_state`]. So far the write has not happened.
#[inline]
pub async fn prepare(
    step: &Step,
    Plan { base, .. }: Plan,
    mut state: State,
    tier: Tier,
) -> Result<Prepared, Fault> {
    state.entries.retain(|entry| !step.is_left_over(entry));
    state.note_floor(step.partition().floor);
    state.credits.keep(state.credits_max(step.geometry()));
    state.emptied_at_s = if state.entries.is_empty() { step.context().unix_s() } else { 0 };
    if !state.entries.iter().all(|entry| step.has_blob(entry)) {
        Box::pin(room::prepare_all(step, replicas_on(step, base)?, &state, step.source_of(base))).await?;
    }
    let rooms = room::earmark(step, replicas_on(step, base)?, &state, tier)?;
    Ok(Prepared { base, state, rooms })
}

/// How a state is sent to its replicas.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    /// To all at once. Rivals that do the same may win one replica each, and then need another round.
    Bold,
    /// To the last position, which gets do not hear, and to the others unless it has lost there. That takes one more round trip.
    Wary,
}

/// How the race for a seq has ended.
pub enum Outcome {
    Applied(Committed),
    /// The write has not happened, and never will.
    Lost(Fault),
    InDoubt(Box<InDoubt>),
}

/// A write that may or may not have happened. It must not be made again until it is [resolved](super::resolve()).
#[must_use]
pub struct InDoubt {
    pub(super) own: Vote,
    pub(super) swaps: SmallVec<[Swap; 3]>,
}

impl InDoubt {
    /// A swap that has lost has published nothing.
    pub(super) fn has_lost_everywhere(&self) -> bool {
        self.swaps.iter().all(|swap| swap.won() == Some(false))
    }
}

/// Races for the state's seq. The first swap is sent in the first poll, and from then on the write may have happened.
#[inline]
pub async fn propose(step: &Step, prepared: &Prepared, manner: Manner) -> Outcome {
    let Prepared { base, state, rooms } = prepared;
    let onto = match replicas_on(step, *base) {
        Ok(replicas) => replicas,
        Err(fault) => return Outcome::Lost(fault),
    };
    let lost = || {
        step.context().stats().lost_races += 1;
        Outcome::Lost(Fault::Raced)
    };
    let scout = step.group().order().into_iter().rfind(|&it| manner == Manner::Wary && onto.contains(it));
    let first_wave = scout.map_or(onto, ReplicaSet::from);
    let mut race = InDoubt { own: state.vote(Round::FIRST), swaps: SmallVec::new() };
    step.context().stats().proposals += 1;
    for wave in [first_wave, onto.minus(first_wave)] {
        let sent = race.swaps.len();
        for replica in wave.iter() {
            let Some((tier, _)) = rooms[replica] else { continue };
            match step.swap(replica, state, Round::FIRST, tier, &[]) {
                Ok(swap) => race.swaps.push(swap),
                Err(fault) if race.swaps.is_empty() => return Outcome::Lost(fault),
                Err(_) => {}
            }
        }
        if race.swaps.len() > sent.max(1) {
            seal_ahead(step, &race.swaps);
        }
        for swap in &race.swaps[sent..] {
            let _ = step.conclude(swap).await;
        }
        if race.has_lost_everywhere() {
            return lost();
        }
    }

    if let Ok(Next::Commit { seal: ReplicaSet::EMPTY, holders }) = step.next() {
        step.decide(holders, |id| id == state.id);
        holders.iter().for_each(|holder| drop(step.mark(holder)));
        return Outcome::Applied(Committed(state.rank));
    }
    match Box::pin(find_fate(step, race.own)).await {
        Ok(Ok(Fate::Applied)) => Outcome::Applied(Committed(state.rank)),
        Ok(Ok(Fate::Dropped)) => lost(),
        _ => Outcome::InDoubt(Box::new(race)),
    }
}

/// Sees the race for the seq of `own` through. If no replica that was heard has got that far, it returns the latest state.
pub(super) async fn find_fate(step: &Step, own: Vote) -> Result<Result<Fate, Committed>, Fault> {
    let rank = settle(step, own.rank.seq, Interest::Author(own.id)).await?;
    if rank.seq < own.rank.seq {
        return Ok(Err(Committed(rank)));
    }
    let state = &step.record_at(rank, false).await?.1.header.state;
    Ok(Ok(state.credits.fate(own, state.vote(Round::DECIDED))))
}

/// Makes and commits the state after `base`, for a `change` that does no harm if it is made twice. So it is never in
/// doubt: after an error, try again.
pub fn advance<'a>(
    step: &'a Step,
    base: Committed,
    tier: Tier,
    change: impl FnOnce(&mut State) + 'a,
) -> LocalBoxFuture<'a, Result<(Committed, State), Fault>> {
    advance_by(step, base, tier, Box::new(change))
}

/// This is compiled once, and not for each caller.
fn advance_by<'a>(
    step: &'a Step,
    base: Committed,
    tier: Tier,
    change: Box<dyn FnOnce(&mut State) + 'a>,
) -> LocalBoxFuture<'a, Result<(Committed, State), Fault>> {
    Box::pin(async move {
        let plan = plan(step, base).await?;
        (step.usable() & step.judge(Heard::sound)).iter().for_each(|it| step.ask_record(it, false));
        let (_, record) = step.record_at(base.rank(), false).await?;
        let mut state = plan.next_state(step, record.header.state.clone());
        change(&mut state);
        let prepared = prepare(step, plan, state, tier).await?;
        match propose(step, &prepared, Manner::Bold).await {
            Outcome::Applied(committed) => Ok((committed, prepared.state)),
            Outcome::Lost(fault) => Err(fault),
            Outcome::InDoubt(_) => Err(Fault::Raced),
        }
    })
}
