//! Makes a thread's links send together, in **rounds**, so that frames fill themselves under load.
//!
//! A call asks two or three boxes, and goes on when they have answered. If each link sent as soon as its own last frame
//! was answered, a call's next verbs would usually just miss a frame. In a round every link sends one frame, and the
//! next round begins when all those are answered. So a round trip takes one round, and the busier the thread, the
//! more a frame carries. With nothing in flight, a frame leaves at once.

use std::cell::RefCell;
use std::task::Waker;
use std::time::Duration;

use super::timer::Timers;
use crate::time::Time;

/// A slow box holds up the others for this long, once. Later rounds do not wait for it until it has answered.
const ROUND_MAX: Duration = Duration::from_micros(400);

thread_local! {
    /// `None` unless the thread has asked for rounds.
    static ROUNDS: RefCell<Option<Rounds>> = const { RefCell::new(None) };
}

#[derive(Default)]
struct Rounds {
    number: u64,
    began_at: Time,
    /// The links that this round still waits for.
    unanswered: usize,
    /// The drivers that have a frame for the next round.
    waiting: Vec<Waker>,
}

/// From now on this thread's links send in rounds. That suits a thread whose calls go to the same few boxes.
// Gain, before format 5: a peak of 549 to 551 thousand calls a second against 506 to 518 on three boxes
// (journal/homes.md). Off unless called: on 24 boxes it gained little, and the p99 was worse. A gateway calls it for
// each serving thread.
pub fn send_in_rounds() {
    ROUNDS.set(Some(Rounds::default()));
}

/// One link's part in the rounds.
#[derive(Default)]
pub(super) struct Turn {
    /// The last round in which it sent.
    round: u64,
    is_awaited: bool,
}

impl Turn {
    /// Whether the link may send now. If not, `waker` is woken when it may. The round waits for the link's
    /// answer only if it `is_prompt`.
    pub fn take(&mut self, now: Time, is_prompt: bool, waker: &Waker) -> bool {
        ROUNDS.with_borrow_mut(|rounds| {
            let Some(rounds) = rounds else { return true };
            let ends_at = rounds.began_at + ROUND_MAX;
            if rounds.unanswered == 0 || now >= ends_at {
                rounds.number += 1;
                (rounds.began_at, rounds.unanswered) = (now, 0);
                rounds.waiting.drain(..).for_each(Waker::wake);
            } else if self.round == rounds.number {
                if !rounds.waiting.iter().any(|waiting| waiting.will_wake(waker)) {
                    rounds.waiting.push(waker.clone());
                    Timers::current().wake_at(ends_at, waker.clone());
                }
                return false;
            }
            (self.round, self.is_awaited) = (rounds.number, is_prompt);
            rounds.unanswered += usize::from(is_prompt);
            true
        })
    }

    /// All that the link has sent is answered, or never will be.
    pub fn end(&mut self) {
        if !std::mem::take(&mut self.is_awaited) {
            return;
        }
        let _ = ROUNDS.try_with(|rounds| {
            if let Some(rounds) = rounds.borrow_mut().as_mut().filter(|rounds| rounds.number == self.round) {
                rounds.unanswered -= 1;
                if rounds.unanswered == 0 {
                    rounds.waiting.drain(..).for_each(Waker::wake);
                }
            }
        });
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
    use crate::tcp::block_on;

    const START: Time = Time::from_secs(1);

    fn take(turn: &mut Turn, now: Time) -> bool {
        turn.take(now, !turn.is_awaited, Waker::noop())
    }

    #[test]
    fn a_link_sends_again_once_all_have_been_answered() {
        block_on(async {
            send_in_rounds();
            let [mut quick, mut slow] = <[Turn; 2]>::default();
            assert!(take(&mut quick, START) && take(&mut slow, START));
            quick.end();
            assert!(!take(&mut quick, START));
            slow.end();
            assert!(take(&mut quick, START));
        });
    }

    #[test]
    fn a_silent_box_holds_up_one_round_only() {
        block_on(async {
            send_in_rounds();
            let [mut quick, mut silent] = <[Turn; 2]>::default();
            assert!(take(&mut quick, START) && take(&mut silent, START));
            quick.end();
            assert!(take(&mut quick, START + ROUND_MAX) && take(&mut silent, START + ROUND_MAX));
            quick.end();
            assert!(take(&mut quick, START + ROUND_MAX));
        });
    }
}
