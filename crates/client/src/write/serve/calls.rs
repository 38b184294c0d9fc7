//! The calls that stand for a letter's orders.

use std::rc::Rc;

use fabric::Time;
use layout::Letter;
use replica::Lease;

use crate::shared::Shared;
use crate::update::Change;
use crate::write::call::{Call, Origin};
use crate::write::naming;
use crate::write::posts::lane::Sender;
use crate::write::posts::order::Order;
use crate::write::posts::posted::Posted;

/// For an order of this server's own `letter`.
pub fn own(
    shared: &Shared,
    letter: &Letter,
    place: usize,
    sender: Sender,
    withdraws: bool,
    deadline: Time,
) -> Rc<Call> {
    let (call, is_in_place) =
        call(shared, letter, place, sender, None, deadline).expect("it wrote the letter");
    call.posted.iter().filter(|_| withdraws || !is_in_place).for_each(|posted| posted.withdraw());
    Rc::new(call)
}

/// For an order of a `letter` that was read from `cell`. `None` if this server would look for the key elsewhere.
pub fn read(
    shared: &Shared,
    letter: &Letter,
    place: usize,
    sender: Sender,
    cell: (&Rc<Lease>, u64),
) -> Option<Rc<Call>> {
    let reply_to = Some((cell.0.clone(), cell.1 + Letter::reply_offset(place) as u64));
    let (call, is_in_place) =
        call(shared, letter, place, sender, reply_to, shared.host().now() + shared.timeout)?;
    is_in_place.then(|| Rc::new(call))
}

/// Also returns whether the key is still in the letter's bucket.
fn call(
    shared: &Shared,
    letter: &Letter,
    place: usize,
    sender: Sender,
    reply_to: Option<(Rc<Lease>, u64)>,
    deadline: Time,
) -> Option<(Call, bool)> {
    let (key, order) = (letter.orders[place].key.clone(), Order::from_layout(&letter.orders[place])?);
    let origin = if reply_to.is_some() { Origin::Mail } else { Origin::Inquiry };
    let (posted, needs) = (Rc::new(Posted::new(letter, place, &order, sender, reply_to)), order.needs());
    let (noted, named, map) = (posted.clone(), key.clone(), shared.node.map());
    let mut change: Change = Box::new(move |update| noted.note_outcome(order.run(update, &named)));
    let (bucket, keys, _) = naming::name(shared, &map, [key], origin, &mut change).ok()?;
    let mut call = Call::new(keys, needs, origin, change, deadline);
    (call.began, call.arrived, call.posted) = (shared.host().now(), shared.host().now(), Some(posted));
    call.level.set(map.partition(bucket.partition).growth.level());
    Some((call, bucket == letter.bucket))
}
