//! What waits for a glance, and what does not. The test carries the frames of two gateways, and ends their glances.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use fabric::{ConnectError, Host, Link, LocalFuture, Time};
use futures::FutureExt;

use super::links::receive;
use super::state::End;
use super::{Mesh, Peer, Subscription};
use crate::pubsub::events::{Events, Form};
use crate::pubsub::message::{Kind, Life, LifeChange, Message};

static HOLD: Bytes = Bytes::from_static(b"hold");
const ABSENT: Life = Life { is_present: false, deadline_ms: None };
const HELD: Life = Life { is_present: true, deadline_ms: Some(1000) };

/// No time passes, so no wait runs out.
struct Still;

impl Host for Still {
    fn now(&self) -> Time {
        Time::ZERO
    }

    fn unix_us(&self) -> u64 {
        0
    }

    fn random(&self) -> u64 {
        0
    }

    fn spawn(&self, _: LocalFuture<()>) {}

    fn wake_at(&self, _: Time, _: Waker) {}

    fn connect(&self, _: &str) -> LocalFuture<Result<Link, ConnectError>> {
        Box::pin(std::future::pending())
    }
}

struct Pair {
    source: Arc<Mesh>,
    follower: Arc<Mesh>,
    /// The source's end, and the follower's.
    link: (End, End),
    subscription: Subscription,
}

impl Pair {
    /// The follower has a subscriber of all channels.
    fn new() -> Pair {
        let [source, follower] = [1, 2].map(|id| Mesh::new(id, 1 << 20, Duration::from_secs(2), Events(0)));
        let mut subscription = Subscription::new(follower.clone(), 1);
        subscription.add(Kind::Pattern, &"*".into());
        let link = (source.state().link_to_follower(), follower.state().link_to_source(1));
        let pair = Pair { source, follower, link, subscription };
        while !pair.source.state().may_publish() {
            pair.exchange();
            for (one, other) in [(&pair.source, &pair.follower), (&pair.follower, &pair.source)] {
                let peers = vec![Peer { contact: other.contact(), advertised: None }];
                one.beat(Time::ZERO..Time::ZERO, peers, true, Time::ZERO);
            }
        }
        pair
    }

    fn exchange(&self) {
        let (source, follower) = ((&self.source, self.link.0), (&self.follower, self.link.1));
        for ((from, from_end), (to, to_end)) in [(follower, source), (source, follower), (follower, source)] {
            let frame = from.state().outbox(from_end).next_frame();
            frame.into_iter().for_each(|frame| receive(to, to_end, frame));
        }
    }

    /// Returns its answer, which has not come.
    fn publish(&self, message: Message) -> impl Future<Output = bool> + Unpin {
        let mut answer = Box::pin(async { self.source.publish_committed(&Still, &[message]).await.is_ok() });
        assert_eq!(answer.as_mut().now_or_never(), None);
        self.exchange();
        answer
    }

    fn tell(&self, before: Life, after: Life) -> impl Future<Output = bool> + Unpin {
        let on_expiry = Some(Box::new(LifeChange { before, after }));
        self.publish(Message { on_expiry, ..Form::ByEvent.message("expired", &HOLD) })
    }

    fn glance(&self, mesh: &Mesh) {
        mesh.glances.begin();
        mesh.end_glance(Time::ZERO, false);
        self.exchange();
    }

    fn take(&self) -> usize {
        let mailbox = &self.subscription.mailbox;
        mailbox.take(usize::MAX, self.follower.glances.ended(), || true, |_, _| true).unwrap().len()
    }
}

#[test]
fn a_key_that_is_deleted_just_in_time_has_not_expired_however_slow_the_glances() {
    let pair = Pair::new();
    let mut set = pair.tell(ABSENT, HELD);
    pair.glance(&pair.source);
    (&mut set).now_or_never();
    pair.glance(&pair.follower);
    let due = pair.follower.state().subscribers.timers.due(1030, 1);
    let [(subject, timer)] = due.try_into().expect("the key has a timer");
    let _delete = pair.tell(HELD, ABSENT);
    let has_expired = pair.follower.state().subscribers.timers.see(subject, timer, Some(ABSENT), 1030);
    assert!(!has_expired);
}

#[test]
fn a_message_from_a_link_is_handed_out_and_answered_after_a_glance_that_began_after_it_came() {
    let pair = Pair::new();
    pair.follower.glances.begin();
    let mut answer = pair.publish(Message::default());
    pair.follower.end_glance(Time::ZERO, false);
    pair.glance(&pair.source);
    assert_eq!((pair.take(), (&mut answer).now_or_never()), (0, None));
    pair.glance(&pair.follower);
    assert_eq!((pair.take(), answer.now_or_never()), (1, Some(true)));
}

#[test]
fn a_follower_whose_glance_does_not_end_holds_its_publisher_up_for_a_whole_tick() {
    let pair = Pair::new();
    let mut answer = pair.publish(Message::default());
    pair.glance(&pair.source);
    let answers = [(); 2].map(|()| {
        pair.follower.state().tick(pair.link.1);
        pair.exchange();
        (&mut answer).now_or_never()
    });
    assert_eq!((answers, pair.take()), ([None, Some(true)], 0));
}
