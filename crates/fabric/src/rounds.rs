//! Makes a server's links send together, in **rounds**, so that frames fill themselves under load.
//!
//! A call asks two or three boxes, and goes on when they have answered. If each link sent as soon as its own last frame
//! was answered, a call's next verbs would usually just miss a frame. In a round every link sends one frame, and the
//! next round begins when all those are answered. So a round trip takes one round, and the busier the server, the
//! more a frame carries. With nothing in flight, a frame leaves at once.
//!
//! Links that may have several frames in flight do without rounds where a round trip is long. For those that may have only one,
//! rounds **stretch** with the round trip: their verbs would wait for a reply anyway, and each link at a time of its own.

use std::cell::RefCell;
use std::rc::Rc;
use std::task::Waker;
use std::time::Duration;

use crate::time::Time;

/// A slow box holds up the others for this long, or for two usual round trips, once. Later rounds do not wait for it until it has
/// answered in time.
const ROUND_MAX: Duration = Duration::from_micros(400);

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
    /// The quickest reply since this round began,
    quickest: Option<Duration>,
    /// and that of the last round before that had one. Zero if the rounds do not stretch.
    usual: Duration,
}

impl Round {
    fn length_max(&self) -> Duration {
        ROUND_MAX.max(self.usual * 2)
    }

    /// A link that sent later would make the round much longer than a round trip.
    fn may_be_joined(&self, now: Time) -> bool {
        now < self.began_at + ROUND_MAX.max(self.usual / 4)
    }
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

    pub fn is_in(&self, rounds: &Rounds) -> bool {
        Rc::ptr_eq(&self.rounds.0, &rounds.0)
    }

    /// Lets the link send now, or says when it may at the latest. `waker` is woken if it may sooner. The round waits for
    /// the link's answer only if its `last` was prompt. That is `None` while the link still waits for it.
    pub fn take(&mut self, now: Time, last: Option<Duration>, waker: &Waker) -> Result<(), Time> {
        let round = &mut *self.rounds.0.borrow_mut();
        let ends_at = round.began_at + round.length_max();
        if round.unanswered == 0 || now >= ends_at {
            round.number += 1;
            (round.began_at, round.unanswered) = (now, 0);
            round.usual = round.quickest.take().unwrap_or(round.usual);
            round.waiting.drain(..).for_each(Waker::wake);
        } else if self.round == round.number || !round.may_be_joined(now) {
            if !round.waiting.iter().any(|waiting| waiting.will_wake(waker)) {
                round.waiting.push(waker.clone());
            }
            return Err(ends_at);
        }
        let is_prompt = last.is_some_and(|round_trip| round_trip < round.length_max());
        (self.round, self.is_awaited) = (round.number, is_prompt);
        round.unanswered += usize::from(is_prompt);
        Ok(())
    }

    /// Stretches the next round by a reply's `round_trip`, unless another is quicker.
    pub fn stretch(&self, round_trip: Duration) {
        let round = &mut *self.rounds.0.borrow_mut();
        round.quickest = Some(round.quickest.map_or(round_trip, |quickest| quickest.min(round_trip)));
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

    const FAR: Duration = Duration::from_millis(20);

    /// Each has had one frame answered, after its round trip. The last answer has come at [`START`].
    fn distant_links<const N: usize>(window: usize, round_trips: [Duration; N]) -> [(Link, Port); N] {
        let rounds = Rounds::default();
        let links = round_trips.map(|round_trip| {
            let link = link_in(&rounds);
            link.0.set_window(window);
            link.0.fence();
            link.1.take_frame(START - round_trip);
            link
        });
        links.iter().for_each(answer);
        links
    }

    fn answer_at((_, port): &(Link, Port), now: Time) {
        port.deliver(vec![0; PREFIX_BYTES].into(), now).unwrap();
    }

    #[test]
    fn distant_links_with_one_frame_each_keep_in_step() {
        let [first, second, late] = distant_links(1, [FAR; 3]);
        assert!(sends(&first, START) && sends(&second, START + FAR / 8) && !sends(&late, START + FAR / 2));
        answer_at(&first, START + FAR);
        assert!(!sends(&first, START + FAR));
        answer_at(&second, START + FAR * 9 / 8);
        assert!([first, second, late].iter().all(|link| sends(link, START + FAR * 9 / 8)));
    }

    #[test]
    fn distant_links_wait_for_no_box_that_is_much_slower_and_for_a_silent_one_once() {
        let [quick, queued, silent] = distant_links(1, [FAR, FAR * 3, FAR]);
        assert!(sends(&quick, START) && sends(&queued, START) && sends(&silent, START));
        answer_at(&quick, START + FAR);
        assert!(!sends(&quick, START + FAR) && sends(&quick, START + FAR * 2));
        answer_at(&quick, START + FAR * 3);
        assert!(sends(&quick, START + FAR * 3));
    }

    #[test]
    fn distant_links_with_several_frames_each_send_at_once() {
        let [first, second] = distant_links(2, [FAR; 2]);
        assert!(sends(&first, START) && sends(&second, START + FAR / 2) && sends(&first, START + FAR / 2));
    }

    #[test]
    fn a_link_that_ends_or_leaves_holds_up_nobody() {
        let join_others = |link: &Link| link.send_in(Some(&Rounds::default()));
        for leave in [Link::close, |link: &Link| link.send_in(None), join_others] {
            let rounds = Rounds::default();
            let (quick, other) = (link_in(&rounds), link_in(&rounds));
            assert!(sends(&quick, START) && sends(&other, START));
            answer(&quick);
            leave(&other.0);
            assert!(sends(&quick, START));
        }
    }
}
