//! A speed-up: when many gets need steps, those of one key share them.
//!
//! In a step a get reads its bucket's log of posts, and may help a write along. A hundred gets on each of 400 servers
//! fill the links of a hot key's boxes with that, which makes every write look stuck. See journal/four-hundred-servers.md.
//!
//! A get takes another's answer only if that other has read nothing before this one began. So the answer was right at
//! an instant of both calls.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::pin::pin;

use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::{Either, Shared, select};

/// So many gets of a server take steps with no regard to each other.
const ALONE_MAX: usize = 4;

pub struct SameGets<T> {
    in_steps: Cell<usize>,
    /// How many gets have begun anew for the sake of others.
    begun: Cell<u64>,
    leaders: RefCell<BTreeMap<Box<[u8]>, Leader<T>>>,
}

impl<T> Default for SameGets<T> {
    fn default() -> SameGets<T> {
        SameGets { in_steps: Cell::new(0), begun: Cell::new(0), leaders: RefCell::default() }
    }
}

#[derive(Clone)]
struct Leader<T> {
    /// Its place in [`SameGets::begun`], or 0 if it goes on from earlier reads.
    number: u64,
    answer: Shared<oneshot::Receiver<T>>,
}

/// The right to take steps.
pub struct Turn<'a, T> {
    gets: &'a SameGets<T>,
    leads: Option<(&'a [u8], oneshot::Sender<T>)>,
}

impl<T: Clone> SameGets<T> {
    /// A turn for a get that goes on from what it has read, unless it has to [wait](SameGets::wait).
    pub fn go_on<'a>(&'a self, key: &'a [u8]) -> Option<Turn<'a, T>> {
        if self.in_steps.get() < ALONE_MAX {
            return Some(self.turn(None));
        }
        let has_leader = self.leaders.borrow().contains_key(key);
        (!has_leader).then(|| self.lead(key, 0))
    }

    /// Another's answer, or else a turn in which the get must begin anew. It has that once `patience` ends, for the other's caller
    /// may have stopped polling.
    pub async fn wait<'a>(&'a self, key: &'a [u8], patience: impl Future) -> Result<T, Turn<'a, T>> {
        let (begun_before, mut patience) = (self.begun.get(), pin!(patience));
        loop {
            let Some(Leader { number, answer }) = self.leaders.borrow().get(key).cloned() else {
                self.begun.update(|count| count + 1);
                return Err(self.lead(key, self.begun.get()));
            };
            match select(answer, &mut patience).await {
                Either::Left((Ok(answer), _)) if number > begun_before => return Ok(answer),
                Either::Left(_) => {}
                Either::Right(_) => return Err(self.turn(None)),
            }
        }
    }

    fn lead<'a>(&'a self, key: &'a [u8], number: u64) -> Turn<'a, T> {
        let (sender, answer) = oneshot::channel();
        self.leaders.borrow_mut().insert(key.into(), Leader { number, answer: answer.shared() });
        self.turn(Some((key, sender)))
    }

    fn turn<'a>(&'a self, leads: Option<(&'a [u8], oneshot::Sender<T>)>) -> Turn<'a, T> {
        self.in_steps.update(|count| count + 1);
        Turn { gets: self, leads }
    }
}

impl<T: Clone> Turn<'_, T> {
    /// Without this, one of those who wait begins anew.
    pub fn share(mut self, answer: &T) {
        if let Some(sender) = self.step_down() {
            _ = sender.send(answer.clone());
        }
    }
}

impl<T> Turn<'_, T> {
    fn step_down(&mut self) -> Option<oneshot::Sender<T>> {
        let (key, sender) = self.leads.take()?;
        self.gets.leaders.borrow_mut().remove(key);
        Some(sender)
    }
}

impl<T> Drop for Turn<'_, T> {
    fn drop(&mut self) {
        self.gets.in_steps.update(|count| count - 1);
        self.step_down();
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    fn crowd<'a>(gets: &'a SameGets<&'static str>) -> Vec<Turn<'a, &'static str>> {
        (0..ALONE_MAX).map(|_| gets.go_on(b"key").expect("the first few go alone")).collect()
    }

    fn waiter<'a>(
        gets: &'a SameGets<&'static str>,
    ) -> impl FnMut() -> Option<Result<&'static str, Turn<'a, &'static str>>> {
        assert!(gets.go_on(b"key").is_none());
        let mut wait = Box::pin(gets.wait(b"key", pending::<()>()));
        assert!(wait.as_mut().now_or_never().is_none());
        move || wait.as_mut().now_or_never()
    }

    #[test]
    fn a_get_takes_no_answer_that_may_have_been_read_before_it_began() {
        let gets = SameGets::default();
        let (_crowd, first) = (crowd(&gets), gets.go_on(b"key").unwrap());
        let (mut second, mut third) = (waiter(&gets), waiter(&gets));
        first.share(&"first");
        // This one comes between, with slots that it read long ago.
        let between = gets.go_on(b"key").unwrap();
        assert!(second().is_none() && third().is_none());
        between.share(&"between");
        let Some(Err(turn)) = second() else { panic!("it must begin anew") };
        assert!(third().is_none());
        let mut late = waiter(&gets);
        turn.share(&"second");
        assert!(matches!(third(), Some(Ok("second"))));
        assert!(matches!(late(), Some(Err(_))));
    }

    #[test]
    fn nobody_waits_for_ever_for_a_get_that_is_dropped_or_stands_still() {
        let gets = SameGets::default();
        let (crowd, first) = (crowd(&gets), gets.go_on(b"key").unwrap());
        assert!(gets.go_on(b"another key").is_some());
        assert!(matches!(gets.wait(b"key", ready(())).now_or_never(), Some(Err(_))));
        let mut second = waiter(&gets);
        drop((crowd, first));
        assert!(matches!(second(), Some(Err(_))));
        assert!(gets.in_steps.get() == 0 && gets.leaders.borrow().is_empty());
    }
}
