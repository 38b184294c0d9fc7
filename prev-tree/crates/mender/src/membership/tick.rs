//! The leader's part in the [witnesses](protocol::witness). Each second it checks every box again, fills the notes that
//! are missing, and turns the page. It also begins new series, and changes lists.

use std::cell::RefCell;
use std::rc::Rc;

use fabric::Flush;
use futures::future::join_all;
use layout::{BoxId, Map, MapVersion, Series};
use protocol::witness::Pass;
use protocol::{BoxSet, Replica, Verdict, Witnesses};
use replica::board;
use replica::notch::{self, Passed, Patience, Reading, Witness};

use crate::boxes::session::{Session, Standing};
use crate::election::council::links_of;
use crate::election::leader::Leader;
use crate::jobs::Jobs;
use crate::membership::relocate::presence;
use crate::plan::lists;
use crate::plan::placement::Presence;
use crate::setback::Setback;

/// A box's next list, if its series and its list are still as they were.
struct Revision {
    box_id: BoxId,
    before: (MapVersion, Witnesses),
    next: Witnesses,
}

/// Those that wait for their turn share one map. Each map may wait for a slow box, and moves wait behind it.
type Revisions = RefCell<Vec<Revision>>;

pub async fn run(leader: &Leader<'_>) -> Setback {
    let revisions = &Revisions::default();
    let mut jobs = Jobs::new();
    loop {
        let (map, now) = (leader.council.map(), leader.host().now());
        // A box that has just come may lack notes, or be the witness that another's check has been waiting for.
        let company = keepers(leader);
        for (box_id, session) in leader.council.sessions() {
            let is_settled = match map.member(box_id) {
                Some(member) if session.standing.get() == Standing::Serving => {
                    member.witnesses.is_settled() && session.has_passed(&map, box_id)
                }
                None if map.witness_boxes.contains_key(&box_id) => true,
                _ => continue,
            };
            let rest = if is_settled { leader.config.tick_every() } else { leader.config.round_every };
            let is_due = session.ticked.get().is_none_or(|(at, with)| now >= at + rest || with != company);
            if is_due && !jobs.has(box_id) {
                session.ticked.set(Some((now, company)));
                jobs.start(box_id, async move { tick(leader, box_id, &session, revisions).await });
            }
        }
        jobs.run_until(leader.next_round()).await;
    }
}

/// The boxes on which notes may be filled in. Any other may run on a disk that is not this pool's to write.
fn keepers(leader: &Leader) -> BoxSet {
    let is_ours =
        |it: &(BoxId, Rc<Session>)| matches!(it.1.standing.get(), Standing::Serving | Standing::Witnessing);
    leader.council.sessions().into_iter().filter(is_ours).map(|it| it.0).collect()
}

/// Whatever fails is tried again at the next tick.
async fn tick(leader: &Leader<'_>, box_id: BoxId, session: &Session, revisions: &Revisions) -> Option<()> {
    let (council, map) = (&leader.council, leader.council.map());
    council.write_nameplate(box_id, session, &map).await.ok()?;
    let Some(member) = map.member(box_id) else {
        if session.standing.replace(Standing::Witnessing) != Standing::Witnessing {
            leader.changed.raise();
        }
        return Some(());
    };
    let witnesses = member.witnesses;
    let present = keepers(leader);
    let wanted = wanted(leader, &map, box_id, witnesses);
    let turned =
        leader.host().timeout(council.allowance() * 4, turn_page(leader, &map, box_id, session, wanted));
    let Some(filled) = turned.await? else { return start_over(leader, &map, box_id, session).await };
    let next = if wanted != witnesses {
        // With a witness that has just fallen silent the list would need more answers, and have no more to give them.
        let unfilled = (wanted.current().boxes() & present).minus(witnesses.current().boxes() | filled);
        (wanted.can_note(filled) && (wanted.is_new() || unfilled.is_empty())).then_some(wanted)?
    } else if !witnesses.is_settled() {
        (session.shown().version >= map.version && witnesses.can_note(filled)).then_some(())?;
        if !witnesses.is_new() {
            council
                .patiently(session, board::grace(leader.host(), &session.link, council.patience))
                .await
                .ok()?;
        }
        witnesses.settle(council.secure(box_id, session, &map).await?)
    } else {
        return Some(());
    };
    revisions.borrow_mut().push(Revision { box_id, before: (member.series, witnesses), next });
    let change = |next_map: &mut Map| {
        let revise = |Revision { box_id, before, next }| {
            let unchanged = next_map.member_mut(box_id).filter(|it| (it.series, it.witnesses) == before);
            unchanged.map(|it| it.witnesses = next)
        };
        revisions.take().into_iter().filter_map(revise).count() > 0
    };
    leader.publish(change).await.ok()
}

/// Begins a new series for a box that can never pass, because too many of its witnesses have left, died or lost their notes. Each replica
/// on it must have caught up, or be yet to get all that it holds, so that none is believed on the word of that series.
async fn start_over(leader: &Leader<'_>, map: &Map, box_id: BoxId, session: &Session) -> Option<()> {
    let (council, member) = (&leader.council, map.member(box_id)?);
    let remaining = member.witnesses.all() & map.addresses().map(|it| it.0).collect();
    let awaits_belief = |map: &Map| map.awaits_belief(box_id);
    (!session.has_passed(map, box_id) && !awaits_belief(map)).then_some(())?;
    let sessions = council.sessions_among(remaining);
    let patience = Patience { for_enough: council.patience, for_the_rest: council.patience };
    let reading = notch::check(leader.host(), map, (box_id, &session.link), &links_of(&sessions), patience)
        .await
        .ok()?;
    let has_heard_all = remaining.iter().all(|witness| reading.notes.contains_key(&witness));
    let is_awaited = |it| !reading.notes.contains_key(&it) && presence(leader, map, it) != Presence::Gone;
    (reading.verdict() == Verdict::Unknown && !remaining.iter().any(is_awaited)).then_some(())?;
    let change = |next: &mut Map| {
        let (version, may) = (next.version, !awaits_belief(next));
        // A witness that is gone might have exposed the disk, so nothing on it may count.
        for (id, replica, _) in Vec::from_iter(next.replicas_on(box_id).filter(|_| !has_heard_all)) {
            if replica != Replica::Incoming {
                return false;
            }
            next.partition_mut(id).membership.give_up(replica);
        }
        next.member_mut(box_id).filter(|it| may && *it == member).map(|it| it.begin_series(version)).is_some()
    };
    leader.publish(change).await.ok()
}

/// The witnesses of the next map, but for the end of a change.
fn wanted(leader: &Leader, map: &Map, box_id: BoxId, witnesses: Witnesses) -> Witnesses {
    let keepers = keepers(leader);
    let is_coming =
        |it: BoxId| leader.council.session(it).is_some_and(|it| it.standing.get() == Standing::Arrived);
    if witnesses.is_new() && !witnesses.can_note(keepers) && !witnesses.all().iter().any(is_coming) {
        let in_reach = lists::begin_among(map, box_id, keepers);
        return if in_reach.boxes().is_empty() { witnesses } else { Witnesses::anew(in_reach) };
    }
    let list = lists::revise(map, box_id, keepers, |it| presence(leader, map, it) == Presence::Gone);
    if !witnesses.is_settled() || list == witnesses.current() || list.boxes().is_empty() {
        return witnesses;
    }
    // A list that changes anyway need not wait for boxes that are out.
    let can_begin = list.can_note(keepers);
    witnesses.join(if can_begin { list } else { lists::revise(map, box_id, keepers, |_| true) })
}

/// Returns the boxes that have a note, among the box's witnesses and those that are `wanted`.
async fn turn_page(
    leader: &Leader<'_>,
    map: &Map,
    box_id: BoxId,
    session: &Session,
    wanted: Witnesses,
) -> Option<BoxSet> {
    let (council, witnesses) = (&leader.council, map.member(box_id)?.witnesses);
    let sessions = council.sessions_among(witnesses.all() | wanted.all());
    let links = links_of(&sessions);
    let patience = Patience { for_enough: council.patience, for_the_rest: council.patience };
    let mut reading =
        notch::check(leader.host(), map, (box_id, &session.link), &links, patience).await.ok()?;
    let passed = renew_pass(leader, map, (box_id, session), &links, &mut reading).await?;
    let keepers = keepers(leader);
    let fill = async |&witness| passed.fill(witness, &reading).await.then_some(witness.0);
    let filled = join_all(links.iter().filter(|it| keepers.contains(it.0)).map(fill)).await;
    let _ = passed.tick(&session.link, witnesses, &links).await;
    Some(filled.into_iter().flatten().collect())
}

/// The session's pass, after what `reading` has shown. It may give the disk a notch, which `reading` then has too.
async fn renew_pass(
    leader: &Leader<'_>,
    map: &Map,
    (box_id, session): (BoxId, &Session),
    links: &[Witness<'_>],
    reading: &mut Reading,
) -> Option<Rc<Passed>> {
    let (series, witnesses) = (reading.series, map.member(box_id)?.witnesses);
    let before = session.passed().filter(|passed| passed.series == series);
    let notch = match (reading.verdict(), before) {
        (Verdict::Unknown, Some(passed)) if witnesses.is_new() => return Some(passed),
        _ if witnesses.is_new() => reading.check.adopt(series.notch(reading.word)),
        (Verdict::Passed(_) | Verdict::Unknown, Some(passed))
            if series.notch(reading.word) >= Some(passed.seen()) =>
        {
            return Some(passed);
        }
        (Verdict::Passed(pass), None) => pass.notch(),
        (Verdict::Unknown, None) => return None,
        (Verdict::NoNotch, Some(passed)) => {
            session.require_disk_of(series).await.ok()?;
            tracing::warn!(session.address, "rewriting a damaged notch");
            passed.mend(reading, witnesses, links).await?
        }
        _ => {
            // Its next session judges it anew.
            session.link.close();
            return None;
        }
    };
    if series.notch(reading.word) != Some(notch) {
        let word = series.word(box_id, notch);
        let found =
            session.link.cas(Series::NOTCH_ADDRESS, reading.word, word, Flush::Yes).word().await.ok()?;
        (std::mem::replace(&mut reading.word, word) == found).then_some(())?;
    }
    let passed = Rc::new(Passed::new(series, Pass::at(notch), reading.notes.clone()));
    session.passed.replace(Some(passed.clone()));
    leader.changed.raise();
    Some(passed)
}
