//! A server that has made a state with a log goes on for as long as there are posts, at one state in three round trips.

use std::rc::Rc;

use layout::{Bucket, Sign, State};
use replica::{ClaimWord, Step};

use super::mail::Board;
use crate::shared::Shared;
use crate::update::{Keys, Needs};
use crate::write::call::{Batch, Call, Origin};
use crate::write::posts::sign::{AGE_S_MAX, Raised};

/// Those who have seen its sign post within about this many round trips.
const SPARE_LOOKS: u32 = 3;
const IDLE_STATES_MAX: u32 = 3;
/// It keeps the odds such that a state has about this many posted puts, and so seldom none.
const PUTS_ENOUGH: usize = 8;

/// It passes from batch to batch.
pub struct Round {
    shared: Rc<Shared>,
    bucket: Bucket,
    /// The next batch takes it.
    pub board: Option<Board>,
    /// How often it reads the board again, if that shows nothing.
    spare_looks: u32,
    sign: Sign,
    odds_hold_until: u64,
    raised: Raised,
    keys: Keys,
    /// How many states in a row have changed no key.
    idle_states: u32,
    /// The bucket's claim, as it was last read.
    claim: Option<ClaimWord>,
    /// That is being renewed. One who can post withdraws its claim when it sees the sign, and a stale one stays the same.
    is_claimed: bool,
    /// The next batch looks, so that a rival who cannot post gets a chance.
    pub stands_back: bool,
}

impl Round {
    /// Goes on from the `last` round, or begins one, for a `batch` whose `state` has won its race.
    pub fn after(
        last: Option<Round>,
        shared: &Rc<Shared>,
        step: &Step,
        batch: &Batch,
        state: &State,
    ) -> Option<Round> {
        let posts = state.posts.as_ref().filter(|it| step.context().age_s(it.used_at_s) <= AGE_S_MAX)?;
        let mut round = last.unwrap_or_else(|| {
            let (shared, keys, bucket) = (shared.clone(), batch[0].keys.clone(), step.bucket);
            shared.hot.count_round(bucket, 1);
            let shared_sign = shared.hot.last_sign(step.context(), bucket);
            Round {
                shared,
                bucket,
                board: None,
                spare_looks: 0,
                sign: shared_sign,
                odds_hold_until: 0,
                raised: Raised::default(),
                keys,
                idle_states: 0,
                claim: None,
                is_claimed: false,
                stands_back: false,
            }
        });
        let puts = batch.iter().filter(|call| call.posted.is_some() && call.needs == Needs::Nothing).count();
        let mut odds = round.sign.odds;
        // New odds show in the posts of the third state from now.
        if state.rank.seq >= round.odds_hold_until {
            odds = (odds + (puts / PUTS_ENOUGH).max(1).ilog2() as u8)
                .saturating_sub(u8::from(puts < PUTS_ENOUGH / 2));
            odds = odds.min(Sign::ODDS_MAX);
            round.odds_hold_until = state.rank.seq + if odds == round.sign.odds { 0 } else { 3 };
        }
        (round.sign, round.spare_looks) =
            (Sign { seq: state.rank.seq as u32, odds, ..Sign::default() }, SPARE_LOOKS);
        round.idle_states =
            if batch.iter().any(|call| call.is_effective()) { 0 } else { round.idle_states + 1 };
        let takes_turns = || batch.iter().any(|call| !call.origin.is_postable() && call.posted.is_none());
        round.stands_back =
            round.is_claimed || (shared.hot.has_rivals(step.context(), step.bucket) && takes_turns());
        // A log that this very state has opened is not committed yet.
        round.begin(step, Some(state), posts.log.since + 1 < state.rank.seq)
    }

    pub fn note_claim(&mut self, claim: Option<ClaimWord>) {
        let last = std::mem::replace(&mut self.claim, claim);
        self.is_claimed = last.zip(claim).is_some_and(|(last, claim)| last != claim);
    }

    /// For a batch that has written nothing.
    pub fn again(mut self, step: &Step) -> Option<Round> {
        self.spare_looks = self.spare_looks.checked_sub(1)?;
        self.begin(step, None, true)
    }

    /// Asks for the board, and queues a call so that there is a next batch.
    fn begin(mut self, step: &Step, state: Option<&State>, invites: bool) -> Option<Round> {
        let shared = self.shared.clone();
        (!shared.outbox.closing.get()).then_some(())?;
        let sign = Sign { second: step.context().unix_s() as u8, ..self.sign };
        let word = sign.to_word(self.bucket, step.partition().floor.plus(0));
        // Writes that change nothing, as on a counter that has run out, are quicker as reads.
        if invites && self.idle_states < IDLE_STATES_MAX {
            self.raised.renew(step, word);
        } else {
            self.raised = Raised::default();
        }
        self.board = Some(Board::ask(step, state)?);
        (shared.run_again)(self.bucket, self.call());
        Some(self)
    }

    pub fn call(&self) -> Rc<Call> {
        let deadline = self.shared.host().now() + self.shared.timeout;
        Rc::new(Call::new(self.keys.clone(), Needs::Entries, Origin::Round, Box::new(|_| ()), deadline))
    }
}

impl Drop for Round {
    fn drop(&mut self) {
        self.shared.hot.count_round(self.bucket, -1);
    }
}
