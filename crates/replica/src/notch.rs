//! Making what only two boxes have outlive the node that knows of it.
//!
//! If one of the two goes back to an image while the other is out, only a witness can tell. So a node that has seen such
//! a state raises the [`Notch`] on both, and notes each new count on other boxes. A call waits for the notch,
//! and any other read is remembered until the next one.

use std::rc::Rc;

use fabric::{Broken, Flush, Link, Ticket};
use futures::future::join_all;
use layout::{BoxId, Map, MapVersion, Notch, NotchNote, Notched, PoolId, Scratch};

use crate::board;
use crate::evidence::Evidence;
use crate::lease::Lease;
use crate::node::Node;

/// On how many other boxes a notch is noted.
const NOTES_MAX: usize = 3;

/// How often a note is tried while others keep changing its word. The next round tries again.
const TRIES_MAX: usize = 4;

/// Sees to it that the box's notch rises after this was called, by whose hand does not matter.
pub(crate) async fn raise<E>(
    node: &Node,
    lease: &Lease,
    wait: impl AsyncFn(Ticket) -> Result<u64, E>,
) -> Result<NotchNote, E> {
    let (pool, evidence) = (node.geometry.pool(), &lease.evidence);
    let covered = evidence.next_turn();
    let cas = |word| {
        let next = Notch::from_word(word, pool).next();
        // All who ask before a frame leaves share one CAS.
        let last = &mut *lease.last_notching.borrow_mut();
        let unsent = lease.link.ticket_if_unsent(&last.1).filter(|_| last.0 == word);
        let ticket =
            unsent.unwrap_or_else(|| lease.link.cas(Notch::ADDRESS, word, next.to_word(pool), Flush::Yes));
        *last = (word, ticket.stub());
        (next, ticket)
    };
    let mut expected = evidence.note().map_or(0, |note| note.notch.to_word(pool));
    let mut notch = Notch::default();
    // The first CAS only guesses. If the second loses, somebody else has raised the notch between the two.
    for _ in 0..2 {
        let (next, ticket) = cas(expected);
        let found = wait(ticket).await?;
        notch = if found == expected { next } else { Notch::from_word(found, pool) };
        if std::mem::replace(&mut expected, found) == found {
            break;
        }
    }
    let note = NotchNote { of: lease.notched, notch, boot: lease.boot_mark };
    evidence.note_notch(covered, note, lease.link.greeting().boot);
    node.want_notches();
    Ok(note)
}

/// Notches the boxes on which the node has read what a replica may lack, and notes on others what it has notched.
pub(crate) async fn keep(node: Rc<Node>) {
    let (host, timing) = (&*node.context.host, &node.context.timing);
    while !node.is_closed() {
        if !node.needs_notches.replace(false) {
            node.notches_wanted.next().await;
            continue;
        }
        let next_round = host.now() + timing.reconnect_every;
        if host.timeout(timing.hang_up_after, hand_over(&node)).await != Some(true) {
            node.needs_notches.set(true);
        }
        host.sleep(next_round.saturating_sub(host.now())).await;
    }
}

/// Returns whether all that is in reach has been told.
pub(crate) async fn hand_over(node: &Node) -> bool {
    // An era that is held would hold up grace.
    let (map, leases) = (node.map(), Vec::from_iter(node.era().leases().cloned()));
    let evidence = Vec::from_iter(node.evidence.borrow().values().cloned());
    let hand_over = async |evidence: &Rc<Evidence>| {
        let own = leases.iter().find(|lease| Rc::ptr_eq(&lease.evidence, evidence));
        if let Some(lease) = own.filter(|lease| evidence.awaits_notch() && lease.is_prompt()) {
            let _ = raise(node, lease, Ticket::word).await;
        }
        let is_notched = own.is_none() || !evidence.awaits_notch();
        let Some(note) = evidence.note().filter(|note| Some(note.of) == notched(&map, note.of.box_id)) else {
            return is_notched;
        };
        // Each box has its notes on those that follow it.
        let mut others = Vec::from_iter(leases.iter().filter(|it| it.box_id != note.of.box_id));
        others.sort_by_key(|it| (!it.is_prompt(), it.box_id.0.wrapping_sub(note.of.box_id.0)));
        let tell = async |other: &&Rc<Lease>| {
            let boot = other.link.greeting().boot;
            let is_told = evidence.told(other.box_id, boot) == Some(note)
                || (other.is_prompt() && leave_note(&other.link, note, Ticket::word).await == Ok(true));
            is_told.then(|| evidence.note_told(other.box_id, boot, note)).is_some()
        };
        join_all(others.iter().take(NOTES_MAX).map(tell)).await.into_iter().all(|it| it) && is_notched
    };
    join_all(evidence.iter().map(hand_over)).await.into_iter().all(|it| it)
}

/// Returns whether the box at `link` now has that note, or a later one.
pub(crate) async fn leave_note<E>(
    link: &Link,
    note: NotchNote,
    wait: impl AsyncFn(Ticket) -> Result<u64, E>,
) -> Result<bool, E> {
    let address = place_on(link, note.of.box_id);
    let mut word = wait(link.read(address, 8, Flush::Yes)).await?;
    for _ in 0..TRIES_MAX {
        if NotchNote::from_word(word, note.of).is_some_and(|found| found.notch >= note.notch) {
            return Ok(true);
        }
        let found = wait(link.cas(address, word, note.to_word(), Flush::Yes)).await?;
        if std::mem::replace(&mut word, found) == found {
            return Ok(true);
        }
    }
    Ok(false)
}

/// As [`leave_note`], for a call that waits. It guesses the word, and goes on for as long as `wait` does.
pub(crate) async fn tell_partner<E>(
    lease: &Lease,
    other: &Lease,
    note: NotchNote,
    wait: impl AsyncFn(Ticket) -> Result<u64, E>,
) -> Result<(), E> {
    let boot = other.link.greeting().boot;
    let mut word = lease.evidence.told(other.box_id, boot).map_or(0, NotchNote::to_word);
    loop {
        if let Some(found) = NotchNote::from_word(word, note.of).filter(|found| found.notch >= note.notch) {
            lease.evidence.note_told(other.box_id, boot, found);
            return Ok(());
        }
        let address = place_on(&other.link, note.of.box_id);
        let found = wait(other.link.cas(address, word, note.to_word(), Flush::Yes)).await?;
        word = if found == word { note.to_word() } else { found };
    }
}

fn place_on(link: &Link, box_id: BoxId) -> u64 {
    NotchNote::address(link.greeting().region_bytes, box_id)
}

pub(crate) fn notched(map: &Map, box_id: BoxId) -> Option<Notched> {
    Some(Notched { pool: map.pool(), box_id, cleared: map.member(box_id)?.cleared })
}

/// Comes before a lease is used. Otherwise new notches would hide from a late witness that the box had started with too few.
pub(crate) async fn record_first(link: &Link, pool: PoolId) -> Result<(), Broken> {
    let notch = Notch::from_word(link.read(Notch::ADDRESS, 8, Flush::Yes).word().await?, pool);
    link.cas(Scratch::of(link.greeting()).first_notch, 0, notch.to_word(pool), Flush::No).await.map(drop)
}

/// The notch with which a box has begun its present boot.
pub async fn at_boot(link: &Link, pool: PoolId) -> Result<Notch, Broken> {
    record_first(link, pool).await?;
    let first = link.read(Scratch::of(link.greeting()).first_notch, 8, Flush::No).word().await?;
    Ok(Notch::from_word(first, pool))
}

/// Accuses the box if it lacks the notch. Returns whether it has done so.
pub(crate) async fn look_for(link: &Link, note: NotchNote, is_of_this_boot: bool) -> Result<bool, Broken> {
    let word = |address| link.read(address, 8, Flush::No).word();
    let (now, first) =
        futures::try_join!(word(Notch::ADDRESS), word(Scratch::of(link.greeting()).first_notch))?;
    let word = if first == 0 || is_of_this_boot { now } else { first };
    let is_missing = Notch::from_word(word, note.of.pool) < note.notch;
    if is_missing {
        tracing::warn!("a box has come back without a notch that it had flushed");
        board::accuse(link, note.of.cleared.max(MapVersion(1))).await?;
    }
    Ok(is_missing)
}

/// Looks on the box at `link` for the notch that `other` has a note of. Returns whether it has accused the box.
pub async fn compare(map: &Map, box_id: BoxId, link: &Link, other: &Link) -> Result<bool, Broken> {
    let word = other.read(place_on(other, box_id), 8, Flush::No).word().await?;
    match notched(map, box_id).and_then(|of| NotchNote::from_word(word, of)) {
        Some(note) => look_for(link, note, Some(note.boot) == map.boot_mark(box_id)).await,
        None => Ok(false),
    }
}
