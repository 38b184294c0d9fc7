//! What an operation remembers from one step to the next, and how long it waits between them.

use std::rc::Rc;
use std::time::Duration;

use fabric::Time;
use layout::{Bucket, Status, Tier};

use super::step::{Fault, Step};
use crate::Error;
use crate::lease::Reach;
use crate::node::Node;

pub struct Retry {
    node: Rc<Node>,
    bucket: Bucket,
    pub(super) deadline: Time,
    /// Replicas that are damaged here, or have no room even for a delete.
    left_out: [bool; 3],
    /// What to report if too few replicas are left.
    cause: Error,
    /// A box has no room for new values.
    pub(super) full: bool,
    pub(super) races: u32,
    /// The step is for a call that does not make way for a crowd.
    pub(super) urgent: bool,
    failures: u32,
    hopeless_since: Option<Time>,
}

impl Retry {
    #[inline]
    pub(crate) fn new(node: &Rc<Node>, bucket: Bucket, deadline: Time) -> Retry {
        let (left_out, cause) = ([false; 3], Error::Unavailable);
        let node = node.clone();
        Retry {
            node,
            bucket,
            deadline,
            left_out,
            cause,
            full: false,
            races: 0,
            urgent: false,
            failures: 0,
            hopeless_since: None,
        }
    }

    #[inline]
    pub fn step(&self) -> Step {
        Step::begin(&self.node, self.bucket, self.deadline, self.left_out)
    }

    /// Ends `step`, and waits until another is worth trying. An error if none is.
    pub async fn after(&mut self, step: Step, fault: Fault) -> Result<(), Error> {
        for replica in (0..3).filter(|&replica| step.is_damaged(replica)) {
            (self.left_out[replica], self.cause) = (true, Error::Corrupt);
        }
        let (crowd, obstacle) = (step.crowd(), fault.obstacle());
        let needs_no_votes = step.is_reseated_on_all();
        drop(step);
        let node = self.node.clone();
        let pause = match fault {
            Fault::Raced => {
                self.races += 1;
                node.hot.note(&node, self.bucket, crowd, true);
                // Plain puts read no record, and duels over a view write none, so neither learns of a crowd.
                let blindly = node.round_trip.get() * self.races.saturating_sub(4).min(16);
                node.host.jitter(if self.urgent {
                    blindly / 4
                } else {
                    super::crowd::window(crowd).max(blindly)
                })
            }
            Fault::NoSpace { replica, lease, demand } => {
                if !lease.await_space(&node, demand, self.deadline).await {
                    match demand.tier {
                        Tier::Put => self.full = true,
                        _ => (self.left_out[replica], self.cause) = (true, Error::Full),
                    }
                }
                Duration::ZERO
            }
            Fault::Damaged if self.failures >= 4 => return Err(Error::Corrupt),
            Fault::Silent | Fault::Damaged => {
                self.failures += 1;
                node.config.tick * (self.failures - 1).min(10)
            }
        };
        let now = node.host.now();
        // Halving what is left leaves time for another attempt, but would never reach the deadline.
        let left = self.deadline.saturating_sub(now);
        let pause = pause.min((left / 2).max(node.config.tick)).min(left);
        if now >= self.deadline || node.closed.get() || (!needs_no_votes && self.is_hopeless(now)) {
            return Err(if obstacle == Error::Full && now >= self.deadline {
                Error::Full
            } else {
                self.cause
            });
        }
        if !pause.is_zero() {
            node.host.sleep(pause).await;
        }
        Ok(())
    }

    /// Calls on a partition that is known to be down are refused early, or they would crowd out the others.
    fn is_hopeless(&mut self, now: Time) -> bool {
        let (node, era) = (&self.node, self.node.era());
        let replicas = era.map.partitions[self.bucket.partition as usize].iter().zip(self.left_out);
        let hopeful = replicas.filter(|&(replica, left_out)| {
            let reach =
                era.map.member(replica.box_id).and_then(|it| node.reach.borrow().get(&it.address).copied());
            replica.status == Status::Active && !left_out && reach != Some(Reach::Failed)
        });
        if hopeful.count() >= 2 {
            self.hopeless_since = None;
            return false;
        }
        let crowded = node.calls_in_flight.get() > node.config.calls_max / 2;
        let final_word = crowded || self.left_out.iter().filter(|&&left_out| left_out).count() >= 2;
        final_word || now - *self.hopeless_since.get_or_insert(now) > node.config.reconnect_every * 3
    }
}
