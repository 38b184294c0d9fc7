//! What nodes do for an export's cut. [`protocol::cut`] has the rules.
//!
//! A node reads a box's notice whenever it takes that box's epoch. So a write sends no verb for an export, but for the
//! moment between the announcement of a cut and the news that it is made.

use std::rc::Rc;
use std::time::Duration;

use fabric::{Flush, Link, Ticket};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::{Blob, Bucket, CutId, Entry, Notice, Scratch, Tier, to_keep};
use protocol::cut::{Phase, Side, side};
use protocol::{Heard, Rank, Replica, ReplicaSet};
use smallvec::SmallVec;

use crate::node::Era;
use crate::node::heap::Demand;
use crate::node::lease::Lease;
use crate::step::{Fault, Step};

/// A write waits at least this long for a cut that is closing, and then removes its notice.
pub const HOLD_MIN: Duration = Duration::from_millis(50);
/// And at least this many round trips.
const HOLD_ROUND_TRIPS: u32 = 3;

pub(crate) fn address(link: &Link) -> u64 {
    Scratch::of(link.greeting()).notice
}

/// Whether one of the bucket's boxes shows a notice.
#[inline]
pub(crate) fn is_announced(era: &Era, bucket: Bucket) -> bool {
    let shows = |box_id| era.lease(box_id).is_some_and(|lease| lease.notice.shown.get().cut().is_some());
    !era.map.partition(bucket.partition).on(shows).is_empty()
}

/// The replicas whose boxes lack the notice of a partial cut, as far as the node knows.
#[inline]
fn ungraced(era: &Era, bucket: Bucket) -> ReplicaSet {
    let shown = |box_id| Some(era.lease(box_id)?.notice.shown.get().cut()?.0);
    let partition = era.map.partition(bucket.partition);
    let cuts = partition.replicas().filter_map(|(_, site)| shown(site.box_id));
    let lacking =
        cuts.filter(|cut| cut.kind().is_partial).map(|cut| partition.on(|it| shown(it) != Some(cut)));
    lacking.fold(ReplicaSet::EMPTY, |all, more| all | more)
}

/// Whether a write that knows of no cut may yet follow the state at `rank`, on a replica that has been heard.
#[inline]
pub(crate) fn is_open_to_late_write(era: &Era, bucket: Bucket, heard: &Heard, rank: Rank) -> bool {
    let ungraced = ungraced(era, bucket);
    !ungraced.is_empty() && heard.may_be_led_by(rank, ungraced & heard.sound())
}

/// Makes the step's next write do without the replicas that have had no grace. Returns false if no such write is
/// needed, because no cut has been made yet, or because the others are too few and so the export has been made to fail.
pub(crate) async fn shun_ungraced(step: &Step) -> Result<bool, Fault> {
    let (cuts, ungraced) = (Cuts::of(step), ungraced(step.era(), step.bucket));
    let mut is_after = false;
    for &(cut, phase) in &cuts.0 {
        is_after = is_after || phase == Phase::Made || ask_for_side(step, cut).await? == Side::After;
    }
    if !is_after {
        return Ok(false);
    }
    if !step.group().is_quorum((step.usable() & step.judge(Heard::sound)).minus(ungraced)) {
        return cuts.abandon(step, Notice::NONE).await.map(|()| false);
    }
    step.skip(ungraced);
    Ok(true)
}

/// The cuts that a step must mind, each with the furthest phase that its node knows of. Nearly always there is none.
pub struct Cuts(SmallVec<[(CutId, Phase); 1]>);

impl Cuts {
    /// It holds for the rest of the step, since a grace waits for that.
    #[inline]
    pub fn of(step: &Step) -> Cuts {
        let mut cuts = SmallVec::<[(CutId, Phase); 1]>::new();
        let leases = step.partition().replicas().filter_map(|(_, site)| step.era().lease(site.box_id));
        for (cut, phase) in leases.filter_map(|lease| lease.notice.shown.get().cut()) {
            match cuts.iter_mut().find(|(known, _)| *known == cut) {
                Some((_, furthest)) => *furthest = phase.max(*furthest),
                None => cuts.push((cut, phase)),
            }
        }
        Cuts(cuts)
    }

    #[inline]
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Whether a change may yet come before some cut. It must then build on a state that is guarded and committed.
    #[inline]
    pub fn need_guard(&self) -> bool {
        self.0.iter().any(|&(_, phase)| phase != Phase::Made)
    }

    /// Whether an entry is kept for a cut that has ended.
    pub fn have_done_with(&self, entry: &Entry) -> bool {
        entry.kept_for().is_some_and(|kept_for| self.0.iter().all(|&(cut, _)| cut != kept_for))
    }

    /// What a state that follows the whole of `base` must have besides `next`. The step gets the blobs that are new.
    pub async fn keep(&self, step: &Step, base: &[Entry], next: &[Entry]) -> Result<Vec<Entry>, Fault> {
        let mut kept = Vec::new();
        for &(cut, phase) in &self.0 {
            if phase == Phase::Made || ask_for_side(step, cut).await? == Side::After {
                kept.extend(to_keep(step.geometry(), cut, base, next));
            }
        }
        if next.len() + kept.len() > step.geometry().record_entries_max() {
            return self.abandon(step, Notice::OVERFLOWED).await.map(|()| Vec::new());
        }
        if !kept.is_empty() && lives_on_last_reserves(step) {
            return self.abandon(step, Notice::NO_ROOM).await.map(|()| Vec::new());
        }
        for absence in kept.iter().filter(|entry| entry.is_absence() && !step.has_blob(entry)) {
            step.blobs
                .borrow_mut()
                .push((*absence, Blob { key: Default::default(), value: Default::default() }));
        }
        Ok(kept)
    }

    /// Makes their exports fail. The step may then change its bucket and keep nothing.
    pub async fn abandon(&self, step: &Step, reason: Notice) -> Result<(), Fault> {
        if !self.is_empty() {
            on_quorum(step, |link| link.write(address(link), &reason.0.to_le_bytes(), Flush::No)).await?;
        }
        Ok(())
    }
}

/// Whether a write needs the reserve for deletes. That lasts only if each write frees what it takes, and one that keeps
/// the old value frees nothing.
fn lives_on_last_reserves(step: &Step) -> bool {
    let demand = Demand { bytes: step.geometry().segment_bytes.into(), tier: Tier::Repair };
    let is_dry = |box_id| step.era().lease(box_id).is_some_and(|it| it.is_dry(demand) && !it.is_crowded());
    let dry = step.partition().on(is_dry);
    !dry.is_empty() && !step.group().is_quorum(step.reachable().minus(dry))
}

async fn ask_for_side(step: &Step, cut: CutId) -> Result<Side, Fault> {
    let context = step.context();
    // A closing lasts a round trip or two of the export, which may be much farther away than this node.
    let for_distance = if cut.kind().is_distant { context.timing.step_limit / 2 } else { Duration::ZERO };
    let patience = HOLD_MIN.max(for_distance).max(context.round_trip.get() * HOLD_ROUND_TRIPS);
    // The export may be dead, and no call may fail for that.
    let began = context.host.now();
    let until = began + patience.min(step.last_deadline().saturating_sub(began) / 4);
    loop {
        let answers = on_quorum(step, |link| link.read(address(link), 8, Flush::No)).await?;
        let of_cut = |&(replica, notice): &(Replica, Notice)| {
            notice.cut().filter(|&(shown, _)| shown == cut).map(|(_, phase)| (replica, notice, phase))
        };
        let shown = answers.iter().filter_map(of_cut);
        if let Some(side) = side(shown.clone().map(|(.., phase)| phase)) {
            return Ok(side);
        } else if context.host.now() < until {
            context.host.sleep(context.timing.tick).await;
            continue;
        }
        for (replica, notice, _) in shown {
            let link = &step.route(replica)?.lease.link;
            link.cas(address(link), notice.0, Notice::NONE.0, Flush::No);
            link.fence();
        }
        // Its next step may hear another quorum first, and must not be held again.
        let others = answers.iter().fold(step.reachable(), |others, &(replica, _)| others.without(replica));
        for route in others.iter().filter_map(|replica| step.route(replica).ok()) {
            context.host.spawn(Box::pin(remove_if_closing(route.lease.clone(), cut)));
        }
    }
}

async fn remove_if_closing(lease: Rc<Lease>, cut: CutId) {
    let link = &lease.link;
    if let Ok(word) = link.read(address(link), 8, Flush::No).word().await
        && Notice(word).cut() == Some((cut, Phase::Closing))
    {
        link.cas(address(link), word, Notice::NONE.0, Flush::No);
    }
}

/// Sends a verb to the bucket's boxes, and returns the answers of the first quorum.
async fn on_quorum(step: &Step, send: impl Fn(&Link) -> Ticket) -> Result<Vec<(Replica, Notice)>, Fault> {
    let ask = async |replica| {
        let ticket = send(&step.route(replica)?.lease.link);
        let word = layout::words(step.answer(replica, &ticket).await?).next();
        Ok::<_, Fault>((replica, word.map_or(Notice::NONE, Notice)))
    };
    let mut asked: FuturesUnordered<_> = step.willing().iter().map(ask).collect();
    let (mut heard, mut answers) = (ReplicaSet::EMPTY, Vec::new());
    while !step.group().is_quorum(heard) {
        if let Ok((replica, notice)) = asked.next().await.ok_or(Fault::Silent)? {
            heard = heard.with(replica);
            answers.push((replica, notice));
        }
    }
    Ok(answers)
}
