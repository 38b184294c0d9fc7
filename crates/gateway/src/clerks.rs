//! Tasks that outlive their jobs. A get's future is large, so making a task for each costs as much as the get itself.

use std::cell::RefCell;
use std::future::poll_fn;
use std::task::{Poll, Waker};

use slab::Slab;

/// Beyond this many without a job, they end. Each takes a few KiB.
const IDLE_MAX: usize = 512;

struct Desk<Job> {
    job: Option<Job>,
    waker: Option<Waker>,
}

pub struct Clerks<Job> {
    desks: RefCell<Slab<Desk<Job>>>,
    /// The last has worked most lately, so its memory is still in the processor's cache.
    idle: RefCell<Vec<usize>>,
}

impl<Job> Clerks<Job> {
    pub fn new() -> Clerks<Job> {
        Clerks { desks: RefCell::default(), idle: RefCell::default() }
    }

    /// Wakes a clerk for `job`. If none is idle, it returns the desk for which the caller must start one.
    #[inline]
    pub fn give(&self, job: Job) -> Option<usize> {
        let mut desks = self.desks.borrow_mut();
        let Some(desk) = self.idle.borrow_mut().pop() else {
            return Some(desks.insert(Desk { job: Some(job), waker: None }));
        };
        desks[desk].job = Some(job);
        desks[desk].waker.iter().for_each(Waker::wake_by_ref);
        None
    }

    /// Waits for the next job at `desk`.
    pub fn job(&self, desk: usize) -> impl Future<Output = Job> {
        poll_fn(move |context| {
            let desk = &mut self.desks.borrow_mut()[desk];
            desk.waker.get_or_insert_with(|| context.waker().clone());
            desk.job.take().map_or(Poll::Pending, Poll::Ready)
        })
    }

    /// The clerk at `desk` has done its job. Returns whether it is to wait for another.
    #[inline]
    pub fn stays(&self, desk: usize) -> bool {
        let mut idle = self.idle.borrow_mut();
        let stays = idle.len() < IDLE_MAX;
        if stays {
            idle.push(desk);
        } else {
            self.desks.borrow_mut().remove(desk);
        }
        stays
    }
}

#[test]
fn a_clerk_is_started_only_if_none_is_idle_and_few_stay_after_a_rush() {
    use futures::FutureExt;

    let clerks = Clerks::new();
    let desks = Vec::from_iter((0..2 * IDLE_MAX).map(|job| clerks.give(job).unwrap()));
    assert!(desks.iter().enumerate().all(|(job, &desk)| clerks.job(desk).now_or_never() == Some(job)));
    assert_eq!(desks.iter().filter(|&&desk| clerks.stays(desk)).count(), IDLE_MAX);
    assert_eq!(clerks.give(7), None);
    assert_eq!(clerks.job(desks[0]).now_or_never(), None);
    assert_eq!(clerks.job(desks[IDLE_MAX - 1]).now_or_never(), Some(7));
}
