//! The one timer of a server. It adopts and acknowledges epochs, decides which boxes are suspect, and
//! ends calls at their deadlines, so that no operation needs a timer of its own.

use std::rc::Rc;
use std::time::Duration;

use fabric::{Flush, Time};
use layout::Notice;
use smallvec::SmallVec;

use crate::lease::{Lease, board};
use crate::node::Node;

pub async fn run(node: Rc<Node>) {
    let (host, tick) = (node.host.clone(), node.config.tick);
    while !node.closed.get() {
        let waiting = beat(&node);
        if !node.busy.replace(false) && !waiting {
            host.timeout(node.config.poll_every / 4, node.rouse.next()).await;
            node.pulse_at.set(host.now());
        }
        // The servers of one thread beat together, and so wake it once.
        host.sleep(tick - Duration::from_nanos((host.now().as_nanos() % tick.as_nanos()) as u64)).await;
    }
    node.calls.take().iter().for_each(|call| call.time_out());
}

/// Returns whether anything is being waited for.
fn beat(node: &Rc<Node>) -> bool {
    let now = node.host.now();
    // A thread that was not running heard nothing, through no fault of the boxes.
    let attentive = now - node.pulse_at.replace(now) < node.suspect_after() / 2;
    let mut waiting = node.calls_in_flight.get() > 0;
    let mut round_trips = SmallVec::<[Duration; 32]>::new();
    for (lease, epoch) in node.era().leases.iter().flatten() {
        let notice = Notice::from_word(lease.link.watched());
        if notice.epoch > *epoch {
            follow(node, lease, notice);
        }
        if attentive {
            judge(node, lease, now);
        }
        tend(node, lease, now);
        round_trips.push(lease.slow_round_trip.get());
        waiting |= lease.link.waiting_since().is_some();
    }
    if !round_trips.is_empty() {
        let middle = (round_trips.len() - 1) / 2;
        node.round_trip.set(*round_trips.select_nth_unstable(middle).1);
    }
    acknowledge(node);
    node.calls.borrow_mut().retain(|call| call.outlives(now));
    waiting
}

/// Adopts an epoch, but never before the map that was shown with it.
fn follow(node: &Rc<Node>, lease: &Rc<Lease>, notice: Notice) {
    if notice.map_version <= node.era().map.version {
        node.next_era(|era| era.leases[lease.box_id] = Some((lease.clone(), notice.epoch)));
    } else if lease.lateness().is_none() && !node.fetching_map.replace(true) {
        let (node, lease) = (node.clone(), lease.clone());
        node.host.clone().spawn(Box::pin(async move {
            let limit = node.config.step_limit.max(node.suspect_after() * 4);
            if let Some(Ok(Some(map))) = node.host.timeout(limit, board::fetch_map(&lease.link)).await {
                node.adopt(map);
            }
            node.fetching_map.set(false);
        }));
    }
}

/// Tells each box the epoch of the oldest era in which a step may still be using its lease.
fn acknowledge(node: &Node) {
    let mut eras = node.eras.borrow_mut();
    let current = eras.back().expect("there is always an era").clone();
    eras.retain(|era| Rc::strong_count(era) > 1);
    for (box_id, held) in current.leases.iter().enumerate() {
        let Some((lease, epoch)) = held.as_ref().filter(|(lease, epoch)| lease.acknowledged.get() < *epoch)
        else {
            continue;
        };
        let uses = eras.iter().filter_map(|era| era.leases.get(box_id)?.as_ref());
        let oldest = uses.filter(|(used, _)| Rc::ptr_eq(used, lease)).map(|&(_, epoch)| epoch).min();
        lease.acknowledge(oldest.unwrap_or(*epoch));
    }
}

/// A box is suspect from when it keeps a frame waiting too long, until it answers one promptly.
fn judge(node: &Node, lease: &Lease, now: Time) {
    let (heard_at, round_trip) = lease.link.last_reply();
    let silence = lease.link.waiting_since().map_or(Duration::ZERO, |since| now.saturating_sub(since));
    if lease.judged_at.replace(heard_at) != heard_at {
        // Follows the slow round trips, and is not carried away by one.
        let slow = lease.slow_round_trip.get();
        let capped = round_trip.min(slow * 4 + node.config.tick);
        lease.slow_round_trip.set(if capped > slow {
            slow + (capped - slow) / 4
        } else {
            slow - (slow - capped) / 32
        });
    }
    let (limit, lateness) = (node.suspect_after(), silence.max(round_trip));
    if silence > limit && lease.lateness().is_none() {
        node.stats().suspicions += 1;
        lease.set_lateness(Some(lateness));
    } else if lease.lateness().is_some() {
        lease.set_lateness(Some(lateness).filter(|&lateness| lateness > limit * 3 / 4));
    }
    if silence.min(now.saturating_sub(heard_at)) > node.config.hang_up_after {
        lease.link.close();
    }
}

fn tend(node: &Node, lease: &Rc<Lease>, now: Time) {
    node.count_traffic(lease);
    lease.nudge_if_due(now);
    lease.release_if_idle(node, now);
    lease.end_if_damaged();
    if lease.link.broken().is_some() {
        lease.ended.raise();
    } else if lease.link.waiting_since().is_none() {
        let every = if lease.lateness().is_some() { node.config.tick * 2 } else { node.config.poll_every };
        if now.saturating_sub(lease.link.last_reply().0) >= every {
            // Every frame brings the notice back, so an empty read is enough.
            lease.link.read(fabric::wire::SCRATCH, 0, Flush::No);
        }
    }
}
