//! The messages that one subscriber has not taken yet.

use std::collections::VecDeque;
use std::ops::RangeInclusive;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use tokio::sync::Notify;

use crate::pubsub::message::Message;
use crate::resp::reply::Reply;

/// A subscriber that lags by more is closed. It is Redis's default too.
const LAG_BYTES_MAX: usize = 32 << 20;

/// A message as some subscribers get it. They share it, and it counts as held until the last has taken it.
pub struct Letter {
    message: Message,
    pattern: Option<Bytes>,
    /// It waits for the [glance](super::glances) with this number.
    glance: u64,
    bytes: usize,
    held_bytes: Arc<AtomicUsize>,
}

impl Letter {
    pub fn new(
        message: Message,
        pattern: Option<Bytes>,
        glance: u64,
        readers: usize,
        held_bytes: Arc<AtomicUsize>,
    ) -> Letter {
        let bytes = message.footprint_bytes() + readers * 2 * size_of::<Arc<Letter>>();
        held_bytes.fetch_add(bytes, Relaxed);
        Letter { message, pattern, glance, bytes, held_bytes }
    }

    /// What its readers have subscribed to, and whether that is a pattern.
    fn topic(&self) -> (&[u8], bool) {
        (self.pattern.as_ref().unwrap_or(&self.message.channel), self.pattern.is_some())
    }

    fn to_reply(&self) -> Reply {
        let Message { is_sharded, channel, payload, .. } = self.message.clone();
        let kind = match self.pattern {
            Some(_) => "pmessage",
            None if is_sharded => "smessage",
            None => "message",
        };
        let words = [Some(kind.into()), self.pattern.clone(), Some(channel), Some(payload)];
        Reply::Push(words.into_iter().flatten().map(Reply::Bulk).collect())
    }
}

impl Drop for Letter {
    fn drop(&mut self) {
        self.held_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

/// Why a subscriber's connection must end. That is the only way to tell a client that it has a gap.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Gap {
    #[error("the subscriber took its messages too slowly")]
    TooSlow,
    #[error("the subscriber may have missed messages")]
    LinkLost,
    #[error("the subscriber's user may not hear one of its channels")]
    Forbidden,
}

#[derive(Default)]
struct Contents {
    letters: VecDeque<Arc<Letter>>,
    lag_bytes: usize,
    /// Its client has been told that it is subscribed.
    is_confirmed: bool,
    gap: Option<Gap>,
}

#[derive(Default)]
pub struct Mailbox {
    contents: Mutex<Contents>,
    changed: Notify,
}

impl Mailbox {
    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("a panic ends the process")
    }

    pub(super) fn put(&self, letter: &Arc<Letter>) {
        let mut contents = self.contents();
        if contents.gap.is_some() {
            return;
        }
        contents.lag_bytes += letter.message.footprint_bytes();
        contents.letters.push_back(letter.clone());
        let (is_first, lag_bytes) = (contents.letters.len() == 1, contents.lag_bytes);
        drop(contents);
        if lag_bytes > LAG_BYTES_MAX {
            self.close(Gap::TooSlow);
        } else if is_first {
            self.changed.notify_one();
        }
    }

    pub(super) fn lag_bytes(&self) -> usize {
        self.contents().lag_bytes
    }

    pub(super) fn confirm(&self) {
        self.contents().is_confirmed = true;
    }

    /// One that has been promised nothing yet just begins after the messages that a link has lost.
    pub(super) fn close(&self, gap: Gap) {
        let contents = &mut *self.contents();
        (contents.letters, contents.lag_bytes) = (VecDeque::new(), 0);
        if contents.is_confirmed || gap != Gap::LinkLost {
            contents.gap = Some(gap);
            self.changed.notify_one();
        }
    }

    pub fn check(&self) -> Result<(), Gap> {
        self.contents().gap.map_or(Ok(()), Err)
    }

    /// Those that its oldest and its newest message wait for.
    pub fn glances(&self) -> Option<RangeInclusive<u64>> {
        let letters = &self.contents().letters;
        Some(letters.front()?.glance..=letters.back()?.glance)
    }

    /// The oldest messages that wait for no glance after `last_glance`, until they have `room_bytes`. There are none unless
    /// the gateway `is_sure`, which is asked after they have come. It fails unless the subscriber then `may_hear` the
    /// channel of each, or else its pattern.
    pub fn take(
        &self,
        room_bytes: usize,
        last_glance: u64,
        is_sure: impl FnOnce() -> bool,
        may_hear: impl Fn(&[u8], bool) -> bool,
    ) -> Result<Vec<Reply>, Gap> {
        let mut contents = self.contents();
        contents.gap.map_or(Ok(()), Err)?;
        if contents.letters.is_empty() || !is_sure() {
            return Ok(Vec::new());
        }
        let (mut letters, lag_before_bytes) = (Vec::new(), contents.lag_bytes);
        while lag_before_bytes - contents.lag_bytes < room_bytes
            && let Some(letter) = contents.letters.pop_front_if(|letter| letter.glance <= last_glance)
        {
            contents.lag_bytes -= letter.message.footprint_bytes();
            letters.push(letter);
        }
        if contents.letters.is_empty() {
            contents.letters.shrink_to(16);
        }
        drop(contents);
        let mut runs = letters.chunk_by(|one, next| one.topic() == next.topic()).map(|run| run[0].topic());
        if !runs.all(|(name, is_pattern)| may_hear(name, is_pattern)) {
            self.close(Gap::Forbidden);
            return Err(Gap::Forbidden);
        }
        Ok(letters.iter().map(|letter| letter.to_reply()).collect())
    }

    /// Waits until it has a gap, or a message if there is room for one. Safe to cancel.
    pub async fn news(&self, has_room: bool) {
        while self.check().is_ok() && !(has_room && self.lag_bytes() > 0) {
            self.changed.notified().await;
        }
    }
}

#[test]
fn a_message_that_its_subscriber_may_not_hear_ends_the_mailbox() {
    let may_hear = |name: &[u8], is_pattern: bool| name == b"news" && !is_pattern;
    for (channel, pattern) in [("orders", None), ("news", Some("news"))] {
        let mailbox = Mailbox::default();
        let put = |channel: &'static str, pattern: Option<&'static str>| {
            let message = Message { channel: channel.into(), ..Message::default() };
            mailbox.put(&Letter::new(message, pattern.map(Bytes::from), 1, 1, Arc::default()).into());
        };
        let take = || mailbox.take(usize::MAX, 1, || true, may_hear).map(|messages| messages.len());
        put("news", None);
        assert_eq!(take(), Ok(1));
        put("news", None);
        put(channel, pattern);
        assert_eq!(take(), Err(Gap::Forbidden));
        put("news", None);
        assert_eq!(take(), Err(Gap::Forbidden));
    }
}
