//! Ends an export that has died, or for which the pool has kept too much. Every node does, for the export may be unable to.

use std::rc::Rc;

use fabric::{Broken, Flush, Link, Time};
use futures::future::join_all;
use layout::{CutId, Notice, Tier};

use crate::board;
use crate::node::Node;
use crate::node::lease::{Lease, Sighting};
use crate::node::outlook::Outlook;
use crate::step::cut::address;

/// An export must give way when a box has less than this part of the room that it had at first.
const ROOM_DIVISOR: u64 = 8;

pub(crate) fn look_if_due(node: &Rc<Node>, lease: &Rc<Lease>, now: Time) {
    if lease.notice.shown.get().cut().is_none() || now < lease.notice.due_at.get() {
        return;
    }
    lease.notice.due_at.set(Time::MAX);
    let (host, node, lease) = (&node.context.host, node.clone(), lease.clone());
    host.spawn(Box::pin(async move {
        // A failure has ended the lease.
        _ = look(&node, &lease).await;
        lease.notice.due_at.set(node.context.host.now() + node.context.timing.poll_every / 2);
    }));
}

async fn look(node: &Node, lease: &Lease) -> Result<(), Broken> {
    let (link, context, asked_at) = (&lease.link, &node.context, node.context.host.now());
    let outlook = link.read(Outlook::ADDRESS, 8, Flush::No);
    let notice = Notice(link.read(address(link), 8, Flush::No).word().await?);
    let Some((cut, _)) = notice.cut() else { return board::raise_epoch(link).await.map(drop) };
    // Until its first sweep a meta knows nothing.
    let outlook = Some(Outlook::from_word(outlook.word().await?)).filter(|it| it.unused_bytes > 0);
    let room_bytes = outlook.map(|it| it.room_bytes(&lease.plan, Tier::Put));

    let last = lease.notice.last.get().filter(|it| is_of(it.notice, cut));
    let first_room_bytes = last.and_then(|it| it.first_room_bytes).or(room_bytes);
    let since = last.filter(|it| it.notice == notice).map_or(context.host.now(), |it| it.since);
    lease.notice.last.set(Some(Sighting { notice, since, first_room_bytes }));

    // A box that was full from the start would gain nothing.
    let had_room = |&first: &u64| first >= node.geometry.segment_bytes.into();
    if first_room_bytes
        .filter(had_room)
        .zip(room_bytes)
        .is_some_and(|(first, now)| now < first / ROOM_DIVISOR)
    {
        // A write keeps for as long as any of its boxes has the notice.
        let leases = Vec::from_iter(node.era().leases().cloned());
        join_all(leases.iter().map(|lease| end_for_room(&lease.link, cut))).await;
    } else if asked_at >= since + context.timing.export_patience {
        link.cas(address(link), notice.0, Notice::NONE.0, Flush::No).await?;
        board::raise_epoch(link).await?;
    }
    Ok(())
}

fn is_of(notice: Notice, cut: CutId) -> bool {
    notice.cut().is_some_and(|(shown, _)| shown == cut)
}

async fn end_for_room(link: &Link, cut: CutId) -> Result<(), Broken> {
    let mut notice = Notice(link.read(address(link), 8, Flush::No).word().await?);
    while is_of(notice, cut) {
        let found = Notice(link.cas(address(link), notice.0, Notice::NO_ROOM.0, Flush::No).word().await?);
        if std::mem::replace(&mut notice, found) == found {
            return board::raise_epoch(link).await.map(drop);
        }
    }
    Ok(())
}
