//! A post as one of a batch's calls, and what the bucket says of it.

use std::cell::Cell;
use std::rc::Rc;

use fabric::Flush;
use layout::{Letter, PostLog, Reply, Slip, State};
use protocol::post::{Post, Standing};
use replica::{Lease, Step};

use super::lane::Sender;
use super::order::{ADD_THAT_MAY_BE_GIVEN_UP, Order, Outcome};
use crate::shared::Shared;

/// How far the call of a post goes to make the next state itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Zeal {
    /// It leaves that to a server whose sign is up, or who has won a race against it.
    Asks,
    /// Its poster has won the [bid](super::sign::Bid). It minds no sign, for the bucket has stood still.
    Inherits,
    /// It races until it has won.
    Insists,
}

pub struct Posted {
    pub post: Post,
    /// See [`Letter::floor`].
    floor: u64,
    pub deadline_ms: u64,
    pub sender: Sender,
    /// Where its reply goes, if it is from a board.
    reply_to: Option<(Rc<Lease>, u64)>,
    pub is_put: bool,
    /// See [`protocol::give_up`].
    pub may_be_given_up: bool,
    pub zeal: Cell<Zeal>,
    /// It is declined if it is still due.
    withdraws: Cell<bool>,
    /// What the last run of its order has come to.
    outcome: Cell<Outcome>,
    /// What the state that its batch has last made or read says of it, and the seq of that.
    standing: Cell<(Standing<Slip>, u64)>,
}

impl Posted {
    pub fn new(
        letter: &Letter,
        place: usize,
        order: &Order,
        sender: Sender,
        reply_to: Option<(Rc<Lease>, u64)>,
    ) -> Posted {
        Posted {
            post: letter.post(place),
            floor: letter.floor,
            deadline_ms: letter.deadline_ms,
            sender,
            reply_to,
            is_put: matches!(order, Order::Put { .. }),
            may_be_given_up: letter.orders[place].kind == ADD_THAT_MAY_BE_GIVEN_UP,
            zeal: Cell::new(Zeal::Asks),
            withdraws: Cell::new(false),
            outcome: Cell::new(Outcome::Declined),
            standing: Cell::new((Standing::Unknown, 0)),
        }
    }

    pub fn outcome(&self) -> Outcome {
        self.outcome.get()
    }

    pub fn note_outcome(&self, outcome: Outcome) {
        self.outcome.set(outcome);
    }

    /// The state with this `seq`, which is being made, has its receipt.
    pub fn note_served(&self, slip: Slip, seq: u64) {
        self.standing.set((Standing::Served(slip), seq));
    }

    pub fn standing(&self) -> Standing<Slip> {
        self.standing.get().0
    }

    /// Whether its last run has changed its key.
    pub fn is_effective(&self) -> bool {
        self.outcome.get().is_change()
    }

    /// From now on it takes no room but for a receipt, and touches no key.
    pub fn withdraw(&self) {
        self.withdraws.set(true);
    }

    pub fn is_withdrawn(&self) -> bool {
        self.withdraws.get()
    }

    /// Whether its last run has carried it out, though its time is up by now.
    pub fn has_lapsed(&self, shared: &Shared) -> bool {
        self.outcome.get() != Outcome::Declined
            && shared.context().clock.now().has_passed(Some(self.deadline_ms))
    }

    /// Notes and returns what the state with this `seq` and `log` says of it.
    pub fn judge(&self, step: &Step, seq: u64, log: Option<&PostLog>) -> Standing<Slip> {
        let standing = match self.post.standing(seq, log.map(|it| &it.log)) {
            served @ Standing::Served(_) => served,
            _ if self.floor != step.partition().floor.plus(0) => Standing::Unknown,
            standing => standing,
        };
        self.standing.set((standing, seq));
        standing
    }

    /// Whether `base` decides its fate.
    pub fn is_decided_in(&self, step: &Step, base: &State) -> bool {
        !matches!(self.judge(step, base.rank.seq, base.posts.as_deref()), Standing::Early | Standing::Due)
    }

    /// The state that it was last judged by is committed.
    pub fn reply(&self) {
        if let (Some((lease, address)), (Standing::Served(slip), seq)) = (&self.reply_to, self.standing.get())
        {
            lease.link.write(*address, &Reply { outcome: slip.outcome, seq }.encode(self.post), Flush::No);
        }
    }
}
