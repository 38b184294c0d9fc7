//! A **title** says which author has emptied a bucket. A folded head has no room for that, so two such
//! [twins](crate::twin) are the same bytes on every box, and a voucher fits both.
//!
//! Each rank has a few places in each follower's [roll](layout::Roll). An author reads them while that follower is still below the
//! rank, and CASes all of them once it is not. It has the title if one of them has been changed by nobody else in between.
//!
//! Two authors cannot both have it. Each would have read the other's unchanged place after the other's last CAS of it, and
//! before its own last CAS. Other writes overwrite these places too, but that can only cost the title.

use std::cell::RefCell;

use fabric::{Flush, Ticket};
use layout::{Scratch, State};
use protocol::Replica;

use crate::stake::{Place, Stake, Title};
use crate::step::{Fault, Step};

/// A round is repeated only if another write has hit one of the places since the last.
const ROUNDS_MAX: u64 = 16;

/// A CAS of each place, which has been sent.
pub(crate) struct Round {
    word: u64,
    found: Vec<Ticket>,
}

/// Must come before the proposal of `state`, for from then on anybody may copy it.
pub async fn stake(step: &Step, state: &State) -> Result<(), Fault> {
    let title = Title { mark: state.mark(), stakes: RefCell::default() };
    let followers = step.group().following(state.rank.view);
    // Each slot must be read after its places.
    step.hear(followers).await;
    let asked = Vec::from_iter((followers & step.willing()).iter().map(|it| (it, title.read(step, it))));
    step.ask(followers & step.willing());
    step.hear(followers).await;
    for (follower, words) in asked {
        let Some(held) = step.summary(follower).filter(|_| step.route(follower).is_ok()) else { continue };
        if held.rank() >= state.rank {
            return Err(Fault::Raced);
        }
        let Ok(words) = words_of(step, follower, &words).await else { continue };
        title.with_stake(step, follower, |stake| {
            stake.is_staked = true;
            stake.places.iter_mut().zip(words).for_each(|(it, word)| (it.word, it.is_held) = (word, true));
        });
    }
    step.title.replace(Some(title.into()));
    Ok(())
}

async fn words_of(step: &Step, follower: Replica, tickets: &[Ticket]) -> Result<Vec<u64>, Fault> {
    let mut words = Vec::new();
    for ticket in tickets {
        words.push(step.word(follower, ticket.clone()).await?);
    }
    Ok(words)
}

impl Title {
    pub(crate) fn is_for(&self, state: &State) -> bool {
        self.mark == state.mark()
    }

    fn with_stake<T>(&self, step: &Step, follower: Replica, act: impl FnOnce(&mut Stake) -> T) -> Option<T> {
        let lease = &step.route(follower).ok()?.lease;
        let (greeting, stake) = (lease.link.greeting(), &mut self.stakes.borrow_mut()[follower]);
        let on = (lease.box_id, greeting.boot);
        stake.take_if(|stake| stake.on != on);
        Some(act(stake.get_or_insert_with(|| {
            let roll = Scratch::of(greeting).roll;
            let addresses = roll.title(step.geometry(), step.bucket, self.mark.rank);
            let places = addresses.map(|address| Place { address, word: 0, is_held: false }).collect();
            Stake { on, places, rounds: 0, is_staked: false, is_won: false }
        })))
    }

    /// Reads the places on the connection on which slots are read.
    fn read(&self, step: &Step, follower: Replica) -> Vec<Ticket> {
        let Ok(route) = step.route(follower) else { return Vec::new() };
        let read = |place: &Place| route.lease.reader().read(place.address, 8, Flush::No);
        self.with_stake(step, follower, |stake| stake.places.iter().map(read).collect()).unwrap_or_default()
    }

    /// Reads the places just ahead of the author's own copy. If that wins, no stall before it has cost the title.
    pub(crate) fn read_ahead(&self, step: &Step, follower: Replica) -> Vec<Ticket> {
        let Ok(route) = step.route(follower) else { return Vec::new() };
        let read = |place: &Place| route.lease.link.read(place.address, 8, Flush::No);
        let asked = self.with_stake(step, follower, |stake| stake.places.iter().map(read).collect());
        route.lease.link.fence();
        asked.unwrap_or_default()
    }

    pub(crate) fn send_round(&self, step: &Step, follower: Replica) -> Result<Round, Fault> {
        let link = &step.route(follower)?.lease.link;
        link.fence();
        let send = |stake: &mut Stake| {
            stake.rounds += 1;
            let word = self.mark.author.wrapping_add(stake.rounds);
            let found = stake.places.iter().map(|it| link.cas(it.address, it.word, word, Flush::No));
            Round { word, found: found.collect() }
        };
        self.with_stake(step, follower, send).ok_or(Fault::Silent)
    }

    /// Takes in a round's answers. `ahead` is `None` unless the follower had reached the rank before the round, and has
    /// what the places held before that, if they were read.
    pub(crate) async fn end_round(
        &self,
        step: &Step,
        follower: Replica,
        round: Round,
        ahead: Option<&[Ticket]>,
    ) -> Result<(), Fault> {
        let before = words_of(step, follower, ahead.unwrap_or_default()).await?;
        let found = words_of(step, follower, &round.found).await?;
        let note = |stake: &mut Stake| {
            let has_won_all = stake.places.iter().map(|place| place.word).eq(found.iter().copied());
            for (index, (place, found)) in stake.places.iter_mut().zip(found).enumerate() {
                // The answer to an earlier round may have been lost.
                let is_own = found.wrapping_sub(self.mark.author) <= stake.rounds;
                place.is_held &= found == place.word || is_own;
                place.is_held |= before.get(index) == Some(&found);
                place.word = if found == place.word { round.word } else { found };
            }
            stake.is_won = ahead.is_some() && has_won_all && stake.has_hope();
        };
        self.with_stake(step, follower, note).ok_or(Fault::Silent)
    }

    /// Wins the title on a follower that has reached the rank. One that was out before the proposal counts as silent.
    pub(crate) async fn win_on(&self, step: &Step, follower: Replica) -> Result<(), Fault> {
        loop {
            let judge = |stake: &mut Stake| match stake {
                Stake { is_won: true, .. } => Some(Ok(())),
                stake if stake.has_hope() && stake.rounds < ROUNDS_MAX => None,
                Stake { is_staked: false, .. } => Some(Err(Fault::Silent)),
                _ => Some(Err(Fault::Raced)),
            };
            if let Some(outcome) = self.with_stake(step, follower, judge).ok_or(Fault::Silent)? {
                return outcome;
            }
            self.end_round(step, follower, self.send_round(step, follower)?, Some(&[])).await?;
        }
    }

    /// For an author in doubt: whether it has the title on some follower, and lacks it on none that has reached the rank.
    pub async fn is_won(&self, step: &Step) -> bool {
        let (step, rank) = (&step.beside(step.bucket), self.mark.rank);
        let followers = step.group().following(rank.view);
        step.hear_all().await;
        for follower in (followers & step.judge(|heard| heard.holding(|vote| vote.rank >= rank))).iter() {
            if let Err(Fault::Raced) = self.win_on(step, follower).await {
                return false;
            }
        }
        self.stakes.borrow().0.iter().flatten().any(|stake| stake.is_won)
    }
}
