//! The commands that a client has sent far ahead of their turn.
//!
//! They wait packed, in memory that all of a gateway's connections share. One that finds no room is refused, and so
//! is every command after it until those refusals have had their turn. Refusals are only counted, so a pipeline of any
//! length gets all its replies.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use crate::lua::script_cache::keep_source;
use crate::resp::reply::{Reply, SentReply};
use crate::resp::request::is_of_skipped_watch;
use crate::resp::switches::Switches;
use crate::resp::words::lowercase;

const CHUNK_BYTES: usize = 16 << 10;
const LENGTH_BYTES: usize = size_of::<u32>();
/// A backlog may hold this many times what it leaves to the others.
const SHARE: usize = 3;

/// A command's words, or the error that it is to be answered with.
pub type Sent = Result<Vec<Bytes>, Reply>;

/// What the backlogs of a gateway may hold together.
pub struct BacklogMemory {
    limit_bytes: usize,
    held_bytes: AtomicUsize,
}

impl BacklogMemory {
    pub fn new(limit_bytes: usize) -> Arc<BacklogMemory> {
        Arc::new(BacklogMemory { limit_bytes, held_bytes: AtomicUsize::new(0) })
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes.load(Relaxed)
    }
}

/// Neighbouring commands that are refused, and what they mean for the connection's transaction.
#[derive(Debug, Default, PartialEq)]
pub struct Refused {
    pub count: u64,
    /// One of them is an EXEC or a DISCARD.
    pub ends_transaction: bool,
    /// One of them is a WATCH, after the last of those.
    pub watches: bool,
    /// The place of a MULTI that none of them ends. It alone is run, or the commands after it would run outside it.
    pub multi_at: Option<u64>,
    /// Those of any of them.
    pub switches: Switches,
    /// What those come to, if each takes effect in its turn.
    pub net_switches: Switches,
    /// One of them is a DISCARD, or a MULTI that is still to be [popped](Backlog::pop_refused).
    pub may_discard: bool,
}

impl Refused {
    /// Of its words, only the first [`Switches::WORDS_MAX`] matter.
    pub fn add(&mut self, sent: Result<&[Bytes], &Reply>) {
        if let Ok(words) = sent {
            keep_source(words);
            let switches = Switches::of(words);
            self.switches = self.switches.or(switches);
            self.net_switches = self.net_switches.then(switches);
            self.may_discard |= words[0].eq_ignore_ascii_case(b"discard");
        }
        match sent.map(|words| lowercase(&words[0])).as_deref() {
            Ok(b"exec" | b"discard") => self.end_transaction(),
            Ok(b"watch") => self.watches = true,
            Err(&error) if is_of_skipped_watch(error) => self.watches = true,
            Ok(b"multi") => self.multi_at = self.multi_at.or(Some(self.count)),
            _ => {}
        }
        self.count += 1;
    }

    fn end_transaction(&mut self) {
        (self.ends_transaction, self.watches, self.multi_at) = (true, false, None);
    }

    /// Adds those that come right after these.
    pub fn extend(&mut self, later: Refused) {
        if later.ends_transaction {
            self.end_transaction();
        }
        self.switches = self.switches.or(later.switches);
        self.net_switches = self.net_switches.then(later.net_switches);
        self.may_discard |= later.may_discard;
        self.watches |= later.watches;
        self.multi_at = self.multi_at.or(later.multi_at.map(|place| self.count + place));
        self.count += later.count;
    }
}

pub struct Backlog {
    memory: Arc<BacklogMemory>,
    /// Each command is its number of words, and then each word behind its length. An error has no words, and then its packed form.
    chunks: VecDeque<Vec<u8>>,
    /// Where the first command begins in the first chunk.
    start: usize,
    count: usize,
    /// How many it has ever packed.
    pub packed_count: u64,
    /// How many of the first commands are overdue.
    overdue_count: usize,
    /// These come after all that is packed.
    refused: Refused,
}

impl Backlog {
    pub fn new(memory: Arc<BacklogMemory>) -> Backlog {
        let (chunks, refused) = Default::default();
        Backlog { memory, chunks, start: 0, count: 0, packed_count: 0, overdue_count: 0, refused }
    }

    pub fn is_empty(&self) -> bool {
        self.count == 0 && !self.is_refusing()
    }

    pub fn is_refusing(&self) -> bool {
        self.refused.count > 0
    }

    pub fn held_bytes(&self) -> usize {
        self.chunks.len() * CHUNK_BYTES
    }

    /// The most that it may hold, beside the others as they are.
    pub fn limit_bytes(&self) -> usize {
        let others_bytes = self.memory.held_bytes() - self.held_bytes();
        self.memory.limit_bytes.saturating_sub(others_bytes) / (SHARE + 1) * SHARE
    }

    /// Whether the backlogs together hold so little that any may take whatever comes.
    pub fn is_memory_ample(&self) -> bool {
        self.memory.held_bytes() < self.memory.limit_bytes / 8 * SHARE
    }

    /// Whether others have since come for room that it holds.
    pub fn is_beyond_share(&self) -> bool {
        self.count > 0 && self.held_bytes() > self.limit_bytes() + CHUNK_BYTES
    }

    /// How many of those that it has packed have left it.
    pub fn taken_count(&self) -> u64 {
        self.packed_count - self.count as u64
    }

    /// Those that are refused count too.
    pub fn command_count(&self) -> u64 {
        self.count as u64 + self.refused.count
    }

    /// Refuses all its commands, behind `earlier` ones.
    pub fn refuse_all(&mut self, mut earlier: Refused) {
        while let Some((sent, _)) = self.pop_words(Switches::WORDS_MAX) {
            earlier.add(sent.as_deref());
        }
        earlier.extend(std::mem::take(&mut self.refused));
        self.refused = earlier;
    }

    pub fn refuse(&mut self, sent: &Sent) {
        self.refused.add(sent.as_deref());
    }

    pub fn push_refused(&mut self, refused: Refused) {
        self.refused.extend(refused);
    }

    /// A command can be `overdue` only if all before it are.
    pub fn push(&mut self, sent: Sent, overdue: bool) {
        let text;
        let (count, words) = match &sent {
            Ok(words) => (words.len(), &words[..]),
            Err(error) => {
                text =
                    [postcard::to_stdvec(&SentReply::from(error.clone())).expect("it fits in memory").into()];
                (0, &text[..])
            }
        };
        let bytes = LENGTH_BYTES + words.iter().map(|word| LENGTH_BYTES + word.len()).sum::<usize>();
        if self.is_refusing() || self.held_bytes() + bytes > self.limit_bytes() {
            return self.refuse(&sent);
        }
        self.write(&(count as u32).to_le_bytes());
        for word in words {
            self.write(&(word.len() as u32).to_le_bytes());
            self.write(word);
        }
        self.count += 1;
        self.packed_count += 1;
        self.overdue_count += usize::from(overdue);
    }

    /// The first command that has not been refused, and whether it is overdue.
    pub fn pop(&mut self) -> Option<(Sent, bool)> {
        self.pop_words(usize::MAX)
    }

    /// Leaves out the words after the first `words_max`.
    fn pop_words(&mut self, words_max: usize) -> Option<(Sent, bool)> {
        self.count = self.count.checked_sub(1)?;
        let overdue = self.overdue_count > 0;
        self.overdue_count -= usize::from(overdue);
        let sent = match self.read_length() {
            0 => {
                Err(postcard::from_bytes::<SentReply>(&self.read_word()).expect("it was packed here").into())
            }
            count => {
                let words = (0..count.min(words_max)).map(|_| self.read_word()).collect();
                for _ in words_max..count {
                    let length = self.read_length();
                    self.skip(length);
                }
                Ok(words)
            }
        };
        if self.count == 0 {
            self.clear();
        }
        Some((sent, overdue))
    }

    /// Up to `count_max` refusals, once they are first. What the later ones do to the transaction comes with these:
    /// nothing can run in between.
    pub fn pop_refused(&mut self, count_max: u64) -> Option<Refused> {
        if self.count > 0 || !self.is_refusing() {
            return None;
        }
        let all = std::mem::take(&mut self.refused);
        let count = all.count.min(count_max);
        self.refused.count = all.count - count;
        self.refused.multi_at = all.multi_at.and_then(|place| place.checked_sub(count));
        let may_discard = all.may_discard || self.refused.multi_at.is_some();
        Some(Refused { count, multi_at: all.multi_at.filter(|&place| place < count), may_discard, ..all })
    }

    pub fn mark_overdue(&mut self) {
        self.overdue_count = self.count;
    }

    fn write(&mut self, mut bytes: &[u8]) {
        while !bytes.is_empty() {
            if self.chunks.back().is_none_or(|chunk| chunk.len() == CHUNK_BYTES) {
                self.memory.held_bytes.fetch_add(CHUNK_BYTES, Relaxed);
                self.chunks.push_back(Vec::with_capacity(CHUNK_BYTES));
            }
            let chunk = self.chunks.back_mut().expect("there is one with room");
            let fitting;
            (fitting, bytes) = bytes.split_at(bytes.len().min(CHUNK_BYTES - chunk.len()));
            chunk.extend_from_slice(fitting);
        }
    }

    fn read(&mut self, mut into: &mut [u8]) {
        while !into.is_empty() {
            let piece;
            (piece, into) = into.split_at_mut(into.len().min(CHUNK_BYTES - self.start));
            piece.copy_from_slice(&self.chunks[0][self.start..][..piece.len()]);
            self.skip(piece.len());
        }
    }

    fn skip(&mut self, bytes: usize) {
        self.start += bytes;
        while self.start >= CHUNK_BYTES {
            self.start -= CHUNK_BYTES;
            self.chunks.pop_front();
            self.memory.held_bytes.fetch_sub(CHUNK_BYTES, Relaxed);
        }
    }

    fn read_length(&mut self) -> usize {
        let mut length = [0; LENGTH_BYTES];
        self.read(&mut length);
        u32::from_le_bytes(length) as usize
    }

    fn read_word(&mut self) -> Bytes {
        let mut word = vec![0; self.read_length()];
        self.read(&mut word);
        word.into()
    }

    fn clear(&mut self) {
        self.memory.held_bytes.fetch_sub(self.held_bytes(), Relaxed);
        (self.chunks, self.start) = Default::default();
    }
}

impl Drop for Backlog {
    fn drop(&mut self) {
        self.clear();
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn commands_come_out_as_they_went_in(steps in vec((vec(0..20_000usize, 0..4), any::<bool>()), 0..40)) {
            let memory = BacklogMemory::new(8 << 20);
            let (mut backlog, mut expected) = (Backlog::new(memory.clone()), VecDeque::new());
            for (lengths, pops) in steps {
                let words = Vec::from_iter(lengths.iter().map(|&length| (0..length).map(|at| at as u8).collect()));
                let sent = if words.is_empty() { Err(if pops { Reply::SYNTAX } else { Reply::NO_MEMORY }) } else { Ok(words) };
                expected.push_back((sent.clone(), false));
                backlog.push(sent, false);
                if pops {
                    prop_assert_eq!(backlog.pop(), expected.pop_front());
                }
            }
            prop_assert_eq!(VecDeque::from_iter(std::iter::from_fn(|| backlog.pop())), expected);
            prop_assert_eq!(memory.held_bytes(), 0);
        }
    }

    #[test]
    fn a_full_backlog_leaves_room_for_others_and_takes_nothing_behind_a_refusal() {
        let memory = BacklogMemory::new(16 * CHUNK_BYTES);
        let [mut full, mut other] = [(); 2].map(|()| Backlog::new(memory.clone()));
        let large = || Ok(vec![Bytes::from(vec![0; CHUNK_BYTES - 2 * LENGTH_BYTES])]);
        (0..13).for_each(|_| full.push(large(), false));
        (0..3).for_each(|_| other.push(large(), false));
        assert!(full.is_refusing() && !other.is_refusing());
        assert_eq!(std::iter::from_fn(|| full.pop()).count(), 12);
        for name in ["WATCH", "MULTI", "EXEC", "SET", "MULTI", "SET"] {
            full.push(Ok(vec![name.into()]), false);
        }
        assert_eq!(full.pop(), None);
        let first = Refused { count: 4, ends_transaction: true, may_discard: true, ..Refused::default() };
        assert_eq!(full.pop_refused(4), Some(first));
        assert_eq!(full.pop_refused(4), Some(Refused { count: 3, multi_at: Some(1), ..Refused::default() }));
        assert!(full.is_empty());
    }
}
