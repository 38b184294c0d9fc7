//! The body of the fuzzer `links`.

use bytes::Bytes;

use super::outbox::Frame;
use super::state::State;
use crate::pubsub::message::{Kind, Message};

/// Gives any frames to both ends of a gateway's links in turn. It has a subscriber, and publishes after each.
pub fn hear_garbage(mut bytes: &[u8]) {
    let (mut state, name) = (State::new(1, 1 << 20, 9), Bytes::from("a"));
    state.subscribers.mailboxes.entry(1).or_default();
    state.subscribers.add(1, Kind::Pattern, &"*".into());
    let mut ends = [state.link_to_source(2), state.link_to_follower()];
    while let Ok((frame, rest)) = postcard::take_from_bytes::<Frame>(bytes) {
        state.receive(ends[0], frame);
        state.publish(&[Message { channel: name.clone(), ..Message::default() }]);
        state.tell_of_change(&name);
        state.tick(ends[0]);
        state.outbox(ends[0]).next_frame();
        ends.reverse();
        bytes = rest;
    }
}
