//! Two gateways' states, with the link and the roster between them in the test's hands.

use std::sync::Arc;

use bytes::Bytes;
use fabric::Time;
use futures::FutureExt;
use proptest::prelude::*;

use super::mailbox::{Gap, Mailbox};
use super::outbox::{Frame, Note, Receipt};
use super::state::{End, Peer, State, Warnings};
use super::{BEAT, BEAT_GAP_MAX, PATIENCE_BEATS, are_acknowledged};
use crate::pubsub::message::{Kind, Message};
use crate::resp::reply::Reply;

const MEMORY_BYTES: usize = 1 << 20;
static CHANNEL: Bytes = Bytes::from_static(b"seats");

fn message(payload: impl Into<Bytes>) -> [Message; 1] {
    [Message { channel: CHANNEL.clone(), payload: payload.into(), ..Message::default() }]
}

fn subscribe(state: &mut State, client: u64) -> Arc<Mailbox> {
    let mailbox = state.subscribers.mailboxes.entry(client).or_default().clone();
    let listeners = state.subscribers.add(client, Kind::Channel, &CHANNEL);
    state.tell_sources(&Note::Listeners(Kind::Channel, CHANNEL.clone(), listeners as u64));
    state.own.follows = true;
    mailbox
}

fn payloads(mailbox: &Mailbox) -> Result<Vec<Reply>, Gap> {
    let last = |reply| if let Reply::Push(mut words) = reply { words.pop() } else { None };
    Ok(mailbox.take(usize::MAX, u64::MAX, || true, |_, _| true)?.into_iter().filter_map(last).collect())
}

fn card(state: &State) -> Option<Vec<Peer>> {
    Some(vec![Peer { contact: state.own.clone(), advertised: None }])
}

struct Pair {
    source: State,
    follower: State,
    /// The source's end, and the follower's.
    link: Option<(End, End)>,
    mailbox: Arc<Mailbox>,
    now: Time,
}

impl Pair {
    fn new() -> Pair {
        Pair::with_timeouts([PATIENCE_BEATS; 2])
    }

    /// Half of the source's, and half of the follower's.
    fn with_timeouts(beats: [u32; 2]) -> Pair {
        let [source, mut follower] =
            [(1, beats[0]), (2, beats[1])].map(|(id, beats)| State::new(id, MEMORY_BYTES, beats));
        let mut pair =
            Pair { mailbox: subscribe(&mut follower, 1), source, follower, link: None, now: Time::ZERO };
        pair.publish("before the subscription");
        pair.beats(6);
        assert!(!pair.follower.hears_all() && !pair.source.may_publish());
        pair.link();
        pair.exchange();
        pair.beats(1);
        assert!(pair.follower.hears_all() && pair.source.may_publish());
        pair.mailbox.confirm();
        pair
    }

    fn publish(&mut self, payload: impl Into<Bytes>) -> Vec<Receipt> {
        self.source.publish(&message(payload)).1
    }

    /// A further subscriber of the follower, of whom the source has heard.
    fn join(&mut self, kind: Kind, name: &'static str) -> Arc<Mailbox> {
        let subscribers = &mut self.follower.subscribers;
        let client = subscribers.mailboxes.len() as u64 + 1;
        let mailbox = subscribers.mailboxes.entry(client).or_default().clone();
        let listeners = subscribers.add(client, kind, &name.into());
        self.follower.tell_sources(&Note::Listeners(kind, name.into(), listeners as u64));
        self.exchange();
        mailbox.confirm();
        mailbox
    }

    fn kill_source(&mut self) {
        self.cut();
        self.follower.beat(self.now, Some(Vec::new()), Time::ZERO);
    }

    fn beats(&mut self, count: u32) {
        for _ in 0..count {
            self.now += BEAT;
            self.source.beat(self.now, card(&self.follower), Time::ZERO);
            self.follower.beat(self.now, card(&self.source), Time::ZERO);
        }
    }

    fn link(&mut self) {
        self.cut();
        self.link = Some((self.source.link_to_follower(), self.follower.link_to_source(1)));
    }

    fn cut(&mut self) {
        if let Some((at_source, at_follower)) = self.link.take() {
            self.source.unlink(at_source);
            self.follower.unlink(at_follower);
        }
    }

    /// Carries one frame. Returns the keys that it tells of.
    fn carry(&mut self, to_source: bool) -> Option<Vec<Bytes>> {
        let (at_source, at_follower) = self.link?;
        Some(match to_source {
            true => self.source.receive(at_source, self.follower.outbox(at_follower).next_frame()?),
            false => self.follower.receive(at_follower, self.source.outbox(at_source).next_frame()?),
        })
    }

    fn exchange(&mut self) -> Vec<Bytes> {
        [true, false, true].into_iter().filter_map(|to_source| self.carry(to_source)).flatten().collect()
    }
}

#[test]
fn a_broken_link_closes_subscribers_only_if_it_has_cost_a_message() {
    let mut pair = Pair::new();
    pair.publish("first");
    pair.exchange();
    pair.link();
    pair.exchange();
    assert_eq!(payloads(&pair.mailbox), Ok(vec![Reply::bulk("first")]));
    pair.publish("lost");
    pair.link();
    pair.exchange();
    assert_eq!(pair.mailbox.check(), Err(Gap::LinkLost));
}

#[test]
fn a_source_that_dies_closes_nobody_but_one_out_of_reach_does() {
    for (peers, outcome) in [(Some(()), Ok(())), (None, Err(Gap::LinkLost))] {
        let mut pair = Pair::new();
        pair.cut();
        pair.beats(7);
        (0..100).for_each(|_| pair.follower.beat(pair.now, peers.map(|()| Vec::new()), Time::ZERO));
        assert_eq!(pair.mailbox.check(), outcome);
    }
}

#[test]
fn a_source_that_has_committed_messages_closes_subscribers_unless_it_says_farewell() {
    for (says_farewell, outcome) in [(true, Ok(())), (false, Err(Gap::LinkLost))] {
        let mut pair = Pair::new();
        let bystander = pair.follower.subscribers.mailboxes.entry(2).or_default().clone();
        pair.follower.subscribers.add(2, Kind::Channel, &"other".into());
        bystander.confirm();
        assert!(
            !pair.source.may_commit(&message("sold"), &mut Warnings::default()),
            "the follower has not been warned"
        );
        pair.exchange();
        assert!(pair.source.may_commit(&message("sold"), &mut Warnings::default()));
        says_farewell.then(|| pair.source.say_farewell());
        pair.exchange();
        pair.cut();
        pair.beats(1);
        assert_eq!(pair.follower.is_sure(), says_farewell);
        pair.follower.beat(pair.now, Some(Vec::new()), Time::ZERO);
        assert_eq!([pair.mailbox.check(), bystander.check()], [outcome, Ok(())]);
        assert!(pair.follower.is_sure());
    }
}

#[test]
fn the_messages_of_writes_that_a_follower_does_not_want_cost_it_nothing() {
    let (mut pair, unwanted) = (Pair::new(), [Message { channel: "other".into(), ..Message::default() }]);
    assert!(pair.source.may_commit(&unwanted, &mut Warnings::default()));
    pair.source.withhold(&unwanted);
    pair.exchange();
    pair.cut();
    pair.follower.beat(pair.now, Some(Vec::new()), Time::ZERO);
    assert_eq!(pair.mailbox.check(), Ok(()));
}

#[test]
fn a_loss_closes_subscribers_whether_or_not_their_link_is_up() {
    for is_linked in [true, false] {
        let mut pair = Pair::new();
        (!is_linked).then(|| pair.cut());
        pair.source.own_up_to_loss(&message("sold")[0]);
        (!is_linked).then(|| pair.link());
        pair.exchange();
        assert_eq!(pair.mailbox.check(), Err(Gap::LinkLost));
    }
}

#[test]
fn a_loss_of_events_closes_just_those_who_may_want_one_whether_or_not_their_link_is_up() {
    let hit = ["__keyspace@0__:a", "__keyevent@3__:set"].map(|name| (Kind::Channel, name)).into_iter();
    let hit = hit
        .chain(["*", "__key*:a", "?_k*", "[_]*", "\\_*", "__keyspace@0__:*"].map(|it| (Kind::Pattern, it)));
    let spared = [(Kind::Channel, "*"), (Kind::Channel, "__key"), (Kind::Pattern, "chat:*")];
    for is_linked in [true, false] {
        let mut pair = Pair::new();
        let hit = Vec::from_iter(hit.clone().map(|(kind, name)| pair.join(kind, name)));
        let mut spared = Vec::from(spared.map(|(kind, name)| pair.join(kind, name)));
        (!is_linked).then(|| pair.cut());
        pair.source.own_up_to_lost_events();
        (!is_linked).then(|| pair.link());
        pair.exchange();
        spared.push(pair.join(Kind::Pattern, "*"));
        pair.link();
        pair.exchange();
        assert!(hit.iter().all(|mailbox| mailbox.check() == Err(Gap::LinkLost)));
        assert!(spared.iter().all(|mailbox| mailbox.check().is_ok()));
    }
}

/// A subscriber joins during each run of a write. Returns the last of them, and the write, whose third run may commit.
fn write_beside_joiners(pair: &mut Pair) -> (Arc<Mailbox>, Warnings) {
    let messages = ["a", "b", "c"].map(|name| Message { channel: name.into(), ..Message::default() });
    let mut warnings = Warnings::default();
    for name in ["a", "b"] {
        pair.join(Kind::Channel, name);
        assert!(!pair.source.may_commit(&messages, &mut warnings));
        pair.exchange();
        pair.beats(1);
    }
    let last = pair.join(Kind::Channel, "c");
    assert!(pair.source.may_commit(&messages, &mut warnings));
    (last, warnings)
}

#[test]
fn a_write_commits_while_subscribers_join_and_its_gateways_death_closes_the_last_of_them() {
    for is_linked_anew in [false, true] {
        let mut pair = Pair::new();
        let (last, _write) = write_beside_joiners(&mut pair);
        if is_linked_anew {
            pair.link();
            pair.exchange();
        }
        assert_eq!(last.check(), Ok(()));
        pair.kill_source();
        assert_eq!(last.check(), Err(Gap::LinkLost));
    }
}

#[test]
fn a_blanket_ends_with_its_write() {
    for has_published in [true, false] {
        let mut pair = Pair::new();
        let (last, _) = write_beside_joiners(&mut pair);
        if has_published {
            drop(pair.publish("sold"))
        } else {
            pair.beats(1)
        }
        pair.exchange();
        pair.kill_source();
        assert_eq!([last.check(), pair.mailbox.check()], [Err(Gap::LinkLost), Ok(())]);
    }
}

#[test]
fn a_write_waits_only_for_the_followers_that_want_its_messages() {
    let (mut pair, other) = (Pair::new(), [Message { channel: "other".into(), ..Message::default() }]);
    let hung = pair.source.link_to_follower();
    let notes = vec![Note::Listeners(Kind::Channel, "other".into(), 1), Note::Follows(3)];
    pair.source.receive(hung, Frame { taken: 0, notes });
    let [mut held_up, mut free] = [(); 2].map(|()| Warnings::default());
    free.wants_blankets = true;
    assert!(
        !pair.source.may_commit(&other, &mut held_up) && !pair.source.may_commit(&message("sold"), &mut free)
    );
    pair.exchange();
    let waits = [held_up, free].map(|write| are_acknowledged(write.lacking).now_or_never());
    assert_eq!(waits, [None, Some(true)]);
}

/// It may live on where it cannot be reached, and answer writes whose messages it cannot send.
#[test]
fn a_source_that_falls_silent_before_it_is_gone_closes_subscribers() {
    let mut pair = Pair::new();
    pair.publish("lost");
    while pair.follower.tick(End::ToSource(1)) {}
    pair.cut();
    pair.follower.beat(pair.now, Some(Vec::new()), Time::ZERO);
    assert_eq!(pair.mailbox.check(), Err(Gap::LinkLost));
}

#[test]
fn a_source_that_dies_closes_subscribers_unless_its_link_has_outlasted_their_gateways_gap() {
    for (beats_linked, outcome) in [(0, Err(Gap::LinkLost)), (3, Ok(()))] {
        let mut pair = Pair::new();
        pair.follower.note_gap(pair.now);
        for _ in 0..beats_linked {
            pair.beats(1);
            pair.exchange();
        }
        pair.cut();
        pair.follower.beat(pair.now, Some(Vec::new()), Time::ZERO);
        assert_eq!(pair.mailbox.check(), outcome);
    }
}

#[test]
fn after_a_gap_a_follower_is_sure_only_once_its_source_has_answered() {
    let mut pair = Pair::new();
    pair.follower.note_gap(pair.now);
    pair.beats(5);
    assert!(!pair.follower.is_sure(), "the source may have given their link up");
    pair.exchange();
    pair.beats(1);
    assert!(pair.follower.is_sure() && pair.mailbox.check().is_ok());
}

#[test]
fn a_gateway_that_has_come_and_gone_closes_subscribers_only_if_that_was_in_a_gap() {
    for (has_gap, outcome) in [(false, Ok(())), (true, Err(Gap::LinkLost))] {
        let mut pair = Pair::new();
        has_gap.then(|| pair.follower.note_gap(pair.now));
        (0..3).for_each(|_| pair.follower.beat(pair.now + BEAT, card(&pair.source), pair.now + BEAT));
        assert_eq!(pair.mailbox.check(), outcome);
    }
}

#[test]
fn a_follower_is_no_longer_sure_when_its_source_goes_on_without_it() {
    expect_doubt_in_time(Pair::new());
}

#[test]
fn a_follower_is_no_longer_sure_in_time_if_the_timeouts_differ() {
    expect_doubt_in_time(Pair::with_timeouts([PATIENCE_BEATS, 200]));
    expect_doubt_in_time(Pair::with_timeouts([200, PATIENCE_BEATS]));
}

/// Only the source has seen their link end, and the follower beats as seldom as it can without a gap.
fn expect_doubt_in_time(mut pair: Pair) {
    pair.source.unlink(pair.link.unwrap().0);
    let mut answer = Box::pin(are_acknowledged(pair.publish("lost")));
    for beat in 1.. {
        pair.now += BEAT;
        pair.source.beat(pair.now, card(&pair.follower), Time::ZERO);
        if (&mut answer).now_or_never().is_some() {
            break;
        } else if beat % 4 == 0 {
            pair.follower.beat(pair.now, card(&pair.source), Time::ZERO);
        }
    }
    assert!(!pair.follower.is_sure());
}

#[test]
fn a_source_that_cannot_be_dialled_announces_its_first_message_and_waits_for_the_follower_to_close() {
    let [source, follower] = [1, 2].map(|id| State::new(id, MEMORY_BYTES, PATIENCE_BEATS));
    let mut pair = Pair { mailbox: Arc::default(), source, follower, link: None, now: Time::ZERO };
    pair.beats(100);
    pair.mailbox = subscribe(&mut pair.follower, 1);
    pair.beats(5);
    assert!(pair.follower.hears_all());
    pair.mailbox.confirm();
    while !pair.source.may_publish() {
        pair.beats(1);
    }
    assert_eq!(pair.mailbox.check(), Err(Gap::LinkLost));
}

/// The follower has come during the source's gap, and has lost the boxes just as that ended.
#[test]
fn after_a_gap_a_source_publishes_only_once_an_unseen_follower_is_no_longer_sure() {
    let Pair { mut source, now: first_beat_at, .. } = Pair::new();
    source.note_gap(first_beat_at);
    let mut now = first_beat_at;
    loop {
        source.beat(now, Some(Vec::new()), Time::ZERO);
        if source.may_publish() {
            break;
        }
        now += BEAT;
    }
    assert!(now > first_beat_at + BEAT + BEAT_GAP_MAX);
}

#[test]
fn a_publisher_waits_for_a_lost_follower_until_its_card_is_gone() {
    let mut pair = Pair::new();
    pair.cut();
    let mut answer = Box::pin(are_acknowledged(pair.publish("lost")));
    pair.beats(3);
    assert_eq!((&mut answer).now_or_never(), None);
    pair.source.beat(pair.now, Some(Vec::new()), Time::ZERO);
    assert_eq!(answer.now_or_never(), Some(false));
}

#[test]
fn a_follower_hears_of_the_keys_that_it_awaits_for_a_while() {
    let (mut pair, key) = (Pair::new(), Bytes::from("queue"));
    pair.follower.await_key(&key);
    assert_eq!(pair.exchange(), ["queue"]);
    for changed in ["queue", "other", "queue"] {
        pair.source.tell_of_change(&changed.into());
    }
    assert_eq!(pair.exchange(), ["queue"]);
    pair.beats(200);
    pair.exchange();
    assert!(!pair.source.awaited_elsewhere.may_have(&key));
}

#[test]
fn when_messages_take_too_much_memory_the_slowest_subscriber_is_closed() {
    let mut state = State::new(1, MEMORY_BYTES, PATIENCE_BEATS);
    let [slow, quick] = [1, 2].map(|client| subscribe(&mut state, client));
    for _ in 0..10 {
        state.publish(&message(vec![0; MEMORY_BYTES / 8]));
        assert_eq!(payloads(&quick).map(|it| it.len()), Ok(1));
    }
    assert_eq!(slow.check(), Err(Gap::TooSlow));
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn a_subscriber_has_every_answered_message_in_order_or_is_closed(steps in prop::collection::vec(0..12, 0..60)) {
        let mut pair = Pair::new();
        let (mut unanswered, mut published, mut received) = (Vec::new(), 0, 0);
        for step in steps {
            match step {
                0..2 => {
                    published += 1;
                    unanswered.push((published, Box::pin(are_acknowledged(pair.publish(published.to_string())))));
                }
                2..9 => _ = pair.carry(step % 2 == 1),
                9 => pair.cut(),
                10 => pair.link(),
                _ => pair.beats(5),
            }
            let Ok(payloads) = payloads(&pair.mailbox) else { break };
            for payload in payloads {
                received += 1;
                prop_assert_eq!(payload, Reply::bulk(received.to_string()));
            }
            for (number, _) in unanswered.extract_if(.., |(_, answer)| answer.now_or_never().is_some()) {
                prop_assert!(number <= received, "{number} was answered, and is missing");
            }
        }
    }
}
