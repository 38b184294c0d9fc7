//! What a transaction's coordinator does for an [export](crate::export).
//! It asks only boxes that its commit needs anyway: those of its anchor.

use std::time::Duration;

use bytes::Bytes;
use fabric::{Flush, Time};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::{Bucket, ExportBoard};
use protocol::{Replica, ReplicaSet};
use replica::{Context, Fault, Retry, Step};

use crate::error::Error;
use crate::meet::Errand;

/// A mark is tried in this many places before the table may count as full.
const PROBES_MIN: u32 = 8;

/// What a box's board says.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Notice {
    None,
    Posted,
    Holds,
}

/// How long a hold lasts at most.
pub fn hold_max(context: &Context) -> Duration {
    context.timing.step_limit.max(context.round_trip.get() * 32)
}

/// Call it before a transaction writes anything. It costs nothing unless the server knows of an export.
pub async fn await_hold(errand: Errand<'_>, anchor: &Bytes) -> Result<(), Error> {
    let (host, context) = (errand.shared.host(), errand.shared.context());
    let began = host.now();
    // The export may be dead, and no call may fail for that.
    let patience = hold_max(context).min(errand.time_left()? / 4);
    while errand.shared.notices.is_exporting.get() {
        let waited = host.now() - began;
        let holds = async |step: &Step, replica| {
            let holds = read_notice(errand, step, replica).await? == Notice::Holds;
            if holds && waited >= patience {
                let link = &step.route(replica)?.lease.link;
                link.write(ExportBoard::of(link.greeting()).hold, &[0; 8], Flush::No);
            }
            Ok(holds)
        };
        if !on_quorum(errand, anchor, holds).await?.contains(&true) || waited >= patience {
            break;
        }
        errand.pause((context.round_trip.get() * 2).max(waited / 4).min(patience - waited)).await;
    }
    Ok(())
}

/// Call it when all intents are in, and commit only if it succeeds. `keys` has one of each tag, and the anchor first.
pub async fn mark(errand: Errand<'_>, keys: &[&Bytes]) -> Result<(), Error> {
    let until = errand.shared.host().now() + errand.time_left()? / 2;
    let mark_on = async |step: &Step, replica| match read_notice(errand, step, replica).await? {
        Notice::None => Ok(()),
        Notice::Posted | Notice::Holds => leave_marks(step, replica, keys, until).await,
    };
    on_quorum(errand, keys[0], mark_on).await.map(drop)
}

/// Does something on the boxes of the anchor's replicas, until it has succeeded on a quorum.
///
/// It is a step, so a fence stops it. A server with an old map could otherwise ask boxes that the export does not watch.
async fn on_quorum<T>(
    errand: Errand<'_>,
    anchor: &Bytes,
    action: impl AsyncFn(&Step, Replica) -> Result<T, Fault>,
) -> Result<Vec<T>, Error> {
    let node = &errand.shared.node;
    let attempt = async |step: &Step| {
        let act = async |replica| (replica, action(step, replica).await);
        let mut actions: FuturesUnordered<_> = step.willing().iter().map(act).collect();
        let (mut done, mut results) = (ReplicaSet::EMPTY, Vec::new());
        while !step.group().is_quorum(done) {
            if let (replica, Ok(result)) = actions.next().await.ok_or(Fault::Silent)? {
                done = done.with(replica);
                results.push(result);
            }
        }
        Ok(results)
    };
    Ok(Retry::new(node, node.geometry.locate(anchor).0, errand.deadline).run(attempt).await?)
}

/// It removes the notice of an export that has shown no life for long.
async fn read_notice(errand: Errand<'_>, step: &Step, replica: Replica) -> Result<Notice, Fault> {
    let (lease, notices) = (&step.route(replica)?.lease, &errand.shared.notices);
    let asked_at = step.context().host.now();
    let read = lease.link.read(ExportBoard::of(lease.link.greeting()).notice, 16, Flush::No);
    let words = Vec::from_iter(layout::words(step.answer(replica, &read).await?));
    let (notice, hold) = (words[0], words[1]);
    notices.is_exporting.set(notice != 0);
    if notice == 0 {
        return Ok(Notice::None);
    }
    let before = notices.seen.borrow().get(&lease.box_id).copied().filter(|&(before, _)| before == notice);
    let since = before.map_or(step.context().host.now(), |(_, since)| since);
    notices.seen.borrow_mut().insert(lease.box_id, (notice, since));
    if asked_at > since + step.context().timing.hang_up_after {
        return remove_notice(step, replica).await.map(|()| Notice::None);
    }
    Ok(if hold == 0 { Notice::Posted } else { Notice::Holds })
}

/// If the export makes no room for the marks, it must do without this box.
async fn leave_marks(step: &Step, replica: Replica, keys: &[&Bytes], until: Time) -> Result<(), Fault> {
    let (link, context) = (&step.route(replica)?.lease.link, step.context());
    let (board, host) = (ExportBoard::of(link.greeting()), &context.host);
    let mut left: Vec<Bucket> = keys.iter().map(|key| step.geometry().finest_bucket(key)).collect();
    let (mut probes, mut advanced_at) = (0, host.now());
    while !left.is_empty() {
        probes += 1;
        if probes > PROBES_MIN {
            if host.now() > until.min(advanced_at + context.timing.step_limit / 2) {
                return remove_notice(step, replica).await;
            }
            host.sleep(context.timing.tick).await;
        }
        let probe = |finest| {
            let place = board.marks + host.random() % board.places * 8;
            (finest, link.cas(place, 0, ExportBoard::mark(finest, host.random()), Flush::No))
        };
        for (finest, cas) in Vec::from_iter(left.drain(..).map(probe)) {
            match step.answer(replica, &cas).await? {
                [0, 0, 0, 0, 0, 0, 0, 0] => advanced_at = host.now(),
                _ => left.push(finest),
            }
        }
    }
    Ok(())
}

/// Always safe, once it has been answered: the export then no longer counts on this box.
async fn remove_notice(step: &Step, replica: Replica) -> Result<(), Fault> {
    let link = &step.route(replica)?.lease.link;
    let write = link.write(ExportBoard::of(link.greeting()).notice, &[0; 8], Flush::No);
    step.answer(replica, &write).await.map(drop)
}
