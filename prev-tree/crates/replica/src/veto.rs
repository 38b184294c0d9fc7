//! Deciding whether a move may end, with no mender and no new map. [`protocol::Ruling`] has the rule.

use std::rc::Rc;

use fabric::{Flush, Time};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use layout::{RulingWord, WorkBoard};
use protocol::{Generation, Group, Replica, ReplicaSet, Ruling};

use crate::agreement::secured::secure_boxes;
use crate::step::{Fault, Step};

/// Asks for `wanted` on the present pass of the step's partition. Returns that pass, or `None` if nothing moves or some
/// box has ruled otherwise first.
pub async fn obtain(step: &Step, wanted: Ruling) -> Result<Option<Generation>, Fault> {
    let Some(pass) = step.partition().membership.pass() else { return Ok(None) };
    obtain_word(step, RulingWord { pass, ruling: wanted }).await
}

/// Asks for consent to the pass that the next generation would begin, so that no server can veto it. That proves
/// nothing, and the end of that pass asks again.
pub async fn forestall(step: &Step) -> Result<(), Fault> {
    let mut membership = step.partition().membership;
    membership.repeat_pass();
    let Some(pass) = membership.pass() else { return Ok(()) };
    obtain_word(step, RulingWord { pass, ruling: Ruling::Consent }).await.map(drop)
}

async fn obtain_word(step: &Step, word: RulingWord) -> Result<Option<Generation>, Fault> {
    step.insist_on(ReplicaSet::ALL);
    let asks = Replica::POSITIONS.map(async |position| (position, ask(step, position, word).await));
    let mut asks = FuturesUnordered::from_iter(asks);
    let (mut granted, mut failure) = (ReplicaSet::EMPTY, Err(Fault::Silent));
    while let Some((position, answer)) = asks.next().await {
        match answer {
            Ok(found) if found == word => granted = granted.with(position),
            Ok(_) => failure = Ok(None),
            Err(_) => {}
        }
        // A box that goes back with its memory forgets its ruling.
        if granted.len() == 3 || (Ruling::stands_on(granted) && secure_boxes(step, granted).await.is_ok()) {
            return Ok(Some(word.pass));
        }
    }
    failure
}

/// The ruling that a position's box has given on the pass of `word`, or on a later one. If it has given none, that is `word`.
async fn ask(step: &Step, position: Replica, word: RulingWord) -> Result<RulingWord, Fault> {
    let (geometry, partition) = (step.geometry(), step.bucket.partition);
    let link = &step.route(position)?.lease.link;
    let array = step.partition().site(position).ok_or(Fault::Silent)?.array;
    let address = WorkBoard::of(link.greeting(), geometry).ruling(array);
    let mut expected = 0;
    loop {
        let cas = link.cas(address, expected, word.to_word(geometry, partition), Flush::No);
        let found = layout::words(step.answer(position, &cas).await?).next().ok_or(Fault::Silent)?;
        if found == expected {
            return Ok(word);
        }
        match RulingWord::from_word(found, geometry, partition) {
            Some(given) if given.pass >= word.pass => return Ok(given),
            _ => expected = found,
        }
    }
}

/// Begins a veto if a step has failed that the `useful` replicas could have served, but for a move.
pub(crate) fn start_if_needed(step: &Step, useful: ReplicaSet) {
    let (node, bucket) = (&step.node, step.bucket);
    let mut membership = step.partition().membership;
    membership.give_up(Replica::Incoming);
    let without_move = Group::new(&membership, 0);
    let is_needed = !step.group().is_quorum(useful) && without_move.is_quorum(useful);
    if !is_needed || !node.may_veto.get() || !node.vetoing.borrow_mut().insert(bucket.partition) {
        return;
    }
    let node = Rc::clone(node);
    step.context().host.spawn(Box::pin(async move {
        let step = Step::begin(&node, node.era(), bucket, Time::MAX, ReplicaSet::EMPTY, ReplicaSet::EMPTY);
        if let Ok(Some(pass)) = obtain(&step, Ruling::Veto).await {
            node.do_without_move(bucket.partition, pass);
        }
        node.vetoing.borrow_mut().remove(&bucket.partition);
    }));
}
