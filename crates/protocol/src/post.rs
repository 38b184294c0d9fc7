//! A **post** is a write that one server leaves, as data, for whichever server makes its bucket's next state.
//!
//! The place where it lies is not trusted: it may lose a post, or show an old one again. That a post is applied at most once,
//! and that its author learns the truth, follows from the bucket's states alone. They carry a [`Log`]:
//!
//! 1. A state that applies a post has a **receipt** for it, which the next states carry on.
//! 2. A post is applied only in the [`WINDOW`] of states that it names, and only if their log would have its receipt.
//! 3. A receipt goes without a trace only once its window has passed, and its author has **acknowledged** it.
//!    Any other that goes raises [`Log::since`].
//!
//! A state without a log tells nothing, and the next applies no post. So any writer may drop the log, at the price of
//! outcomes that are unknown. The author believes only a committed state, or a server that has seen one.

/// How many states may apply a post. Fewer would have posts come too late, and more would keep receipts for longer.
pub const WINDOW: u64 = 8;

/// What tells one post from all others, and when it may be applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Post {
    /// Random. Its owner has at most one open post with it in a bucket.
    pub pen: u64,
    /// It rises with each post of the pen.
    pub number: u32,
    /// Its window begins with the state after this seq. Any seq is safe.
    pub after: u64,
}

/// Says that a state has applied a post, or has declined it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Receipt<T> {
    /// That of the post.
    pub pen: u64,
    /// That of the post.
    pub number: u32,
    /// That of the state.
    pub seq: u64,
    /// What the author is told.
    pub body: T,
}

/// A key whose posts are declined only for overwrites of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Counter {
    /// Its fingerprint.
    pub key: u64,
    /// No state after this seq has overwritten it.
    pub overwritten: u64,
}

/// The last receipt of each pen, the oldest first.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Log<T> {
    /// Receipts of the states up to this seq may be missing, though nobody has acknowledged them.
    pub since: u64,
    /// No state after this seq has [overwritten](Log::note_overwrite) a key.
    pub overwritten: u64,
    /// The keys of which it knows better, the oldest first.
    pub counters: Vec<Counter>,
    /// No two have the same pen.
    pub receipts: Vec<Receipt<T>>,
}

/// What one state says of a post.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Standing<T> {
    /// Its window has not begun.
    Early,
    /// The next state may apply it.
    Due,
    /// This state or an ancestor has dealt with it.
    Served(T),
    /// No ancestor has applied it, and no descendant will.
    Void,
    /// There is no telling, and no descendant will apply it.
    Unknown,
}

impl Post {
    /// What the state with this `seq` and `log` says of the post. Once that has been acknowledged, only
    /// [`Standing::Due`] can be believed.
    pub fn standing<T: Copy>(self, seq: u64, log: Option<&Log<T>>) -> Standing<T> {
        let Some(log) = log else { return Standing::Unknown };
        match log.receipts.iter().find(|it| it.pen == self.pen && it.number >= self.number) {
            Some(receipt) if receipt.number == self.number => Standing::Served(receipt.body),
            Some(_) => Standing::Unknown,
            None if log.since > self.after => Standing::Unknown,
            None if seq < self.after => Standing::Early,
            None if seq - self.after < WINDOW => Standing::Due,
            None => Standing::Void,
        }
    }
}

impl<T> Receipt<T> {
    /// Whether no state after `seq` can be in the window of its post.
    pub fn has_closed(&self, seq: u64) -> bool {
        seq + 1 >= self.seq + WINDOW
    }
}

impl<T> Log<T> {
    /// For the state after `seq`, which has no log.
    pub fn open(seq: u64) -> Log<T> {
        Log { since: seq, overwritten: seq + 1, counters: Vec::new(), receipts: Vec::new() }
    }

    /// Its receipts and its counters, which take as much room.
    pub fn rows(&self) -> usize {
        self.receipts.len() + self.counters.len()
    }

    /// Whether a receipt for `post` would leave it with at most `rows_max`.
    pub fn has_room(&self, post: Post, rows_max: usize) -> bool {
        self.rows() < rows_max || self.receipts.iter().any(|it| it.pen == post.pen)
    }

    /// For the state after `seq`, which deals with a post that is [due](Standing::Due).
    pub fn serve(&mut self, seq: u64, Post { pen, number, .. }: Post, body: T) {
        self.receipts.retain(|it| it.pen != pen);
        self.receipts.push(Receipt { pen, number, seq: seq + 1, body });
    }

    /// For the state after `seq`. The author of a receipt that `is_acknowledged` must have ended its post.
    pub fn drop_acknowledged(&mut self, seq: u64, is_acknowledged: impl Fn(&Receipt<T>) -> bool) {
        self.receipts.retain(|it| !(it.has_closed(seq) && is_acknowledged(it)));
    }

    /// Drops any receipts.
    pub fn forget(&mut self, goes: impl Fn(&Receipt<T>) -> bool) {
        let gone = self.receipts.extract_if(.., |it| goes(it));
        self.since = gone.map(|it| it.seq).fold(self.since, u64::max);
    }
}
