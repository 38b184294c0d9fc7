//! Makes a server's links send together, in **rounds**, so that frames fill themselves under load.
//!
//! A call asks two or three boxes, and goes on when they have answered. If each link sent as soon as its own last frame
//! was answered, a call's next verbs would usually just miss a frame. In a round every link sends one frame, and the
//! next round begins when all those are answered. So a round trip takes one round, and the busier the server, the
//! more a frame carries. With nothing in flight, a frame leaves at once.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use crate::time::Time;

/// A slow box holds up the others for this long, once. Later rounds do not wait for it until it has answered in time.
pub(crate) const ROUND_MAX: Duration = Duration::from_micros(400);

/// What the links that send together share.
#[derive(Clone, Default)]
pub struct Rounds(Rc<RefCell<Round>>);

#[derive(Default)]
struct Round {
    number: u64,
    began_at: Time,
    /// The links that this round still waits for.
    unanswered: usize,
    /// The drivers that have a frame for the next round.
    waiting: Vec<Waker>,
}

/// One link's part in the rounds.
pub(crate) struct Turn {
    rounds: Rounds,
    /// The last round in which it sent.
    round: u64,
    is_awaited: bool,
}

impl Turn {
    pub fn new(rounds: &Rounds) -> Turn {
        Turn { rounds: rounds.clone(), round: 0, is_awaited: false }
    }

    /// Lets the link send now, or says when it may at the latest. `waker` is woken if it may sooner. The round waits for
    /// the link's answer only if it `is_prompt`.
    pub fn take(&mut self, now: Time, is_prompt: bool, waker: &Waker) -> Result<(), Time> {
        let round = &mut *self.rounds.0.borrow_mut();
        let ends_at = round.began_at + ROUND_MAX;
        if round.unanswered == 0 || now >= ends_at {
            round.number += 1;
            (round.began_at, round.unanswered) = (now, 0);
            round.waiting.drain(..).for_each(Waker::wake);
        } else if self.round == round.number {
            if !round.waiting.iter().any(|waiting| waiting.will_wake(waker)) {
                round.waiting.push(waker.clone());
            }
            return Err(ends_at);
        }
        (self.round, self.is_awaited) = (round.number, is_prompt);
        round.unanswered += usize::from(is_prompt);
        Ok(())
    }

    /// All that the link has sent is answered, or never will be.
    pub fn end(&mut self) {
        let round = &mut *self.rounds.0.borrow_mut();
        if std::mem::take(&mut self.is_awaited) && round.number == self.round {
            round.unanswered -= 1;
            if round.unanswered == 0 {
                round.waiting.drain(..).for_each(Waker::wake);
            }
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.end();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::PREFIX_BYTES;
    use crate::{Greeting, Link, Port};

    const START: Time = Time::from_secs(1);

    fn link_in(rounds: &Rounds) -> (Link, Port) {
        let (link, port) = Link::new(Greeting::default());
        link.send_in(Some(rounds));
        (link, port)
    }

    fn sends((link, port): &(Link, Port), now: Time) -> bool {
        link.fence();
        port.take_turn(now, Waker::noop()).is_ok() && port.take_frame(now).is_some()
    }

    fn answer((_, port): &(Link, Port)) {
        port.deliver(vec![0; PREFIX_BYTES].into(), START).unwrap();
    }

    #[test]
    fn a_link_sends_again_once_all_have_been_answered() {
        let rounds = Rounds::default();
        let (quick, slow) = (link_in(&rounds), link_in(&rounds));
        assert!(sends(&quick, START) && sends(&slow, START));
        answer(&quick);
        assert!(!sends(&quick, START));
        answer(&slow);
        assert!(sends(&quick, START));
    }

    #[test]
    fn a_silent_box_holds_up_one_round_only() {
        let rounds = Rounds::default();
        let (quick, silent) = (link_in(&rounds), link_in(&rounds));
        assert!(sends(&quick, START) && sends(&silent, START));
        answer(&quick);
        assert!(sends(&quick, START + ROUND_MAX) && sends(&silent, START + ROUND_MAX));
        answer(&quick);
        assert!(sends(&quick, START + ROUND_MAX));
    }

    #[test]
    fn no_round_waits_for_a_box_whose_last_answer_was_late() {
        let rounds = Rounds::default();
        let (quick, late) = (link_in(&rounds), link_in(&rounds));
        assert!(sends(&late, START - ROUND_MAX));
        answer(&late);
        assert!(sends(&quick, START) && sends(&late, START));
        answer(&quick);
        assert!(sends(&quick, START));
    }

    #[test]
    fn a_link_that_ends_or_leaves_holds_up_nobody() {
        for leave in [Link::close, |link: &Link| link.send_in(None)] {
            let rounds = Rounds::default();
            let (quick, other) = (link_in(&rounds), link_in(&rounds));
            assert!(sends(&quick, START) && sends(&other, START));
            answer(&quick);
            leave(&other.0);
            assert!(sends(&quick, START));
        }
    }
}
