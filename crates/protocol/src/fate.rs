//! How an author learns whether its state was committed, though the bucket has moved on.
//!
//! An author proposes one state for a seq, and never repeats it. It then gets a committed state at or above that seq.
//! Whoever builds on a state gives it a **credit**, unless its author is known to have seen the commit, and carries
//! the earlier credits on. So an author that finds no credit has lost.

use crate::rank::Vote;

/// What became of a write.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Fate {
    /// It has taken effect.
    Applied,
    /// It never will, so it may be made again.
    Dropped,
    /// There is no telling.
    Unknown,
}

/// Says that a state was committed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Credit {
    /// The state's seq.
    pub seq: u64,
    /// The state's id.
    pub id: u64,
    /// When the credit was given, in seconds since 1970. It wraps.
    pub given_at_s: u32,
}

/// What a state says of its ancestors.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Credits {
    /// No credit has been dropped for a seq above this. It may be raised at any time, so no clock can make a fate wrong.
    pub since: u64,
    /// The newest first.
    pub given: Vec<Credit>,
}

impl Credits {
    /// Turns the credits of `base` into those of a state that is made from it.
    #[inline]
    pub fn build_on(&mut self, base: Vote, author_knows: bool, now_s: impl FnOnce() -> u32) {
        if !author_knows && base.rank.seq > self.since {
            assert!(base.id != 0, "a state that needs a credit is read whole");
            self.given.insert(0, Credit { seq: base.rank.seq, id: base.id, given_at_s: now_s() });
        }
    }

    /// Drops all but the newest `count`.
    #[inline]
    pub fn keep(&mut self, count: usize) {
        if let Some(newest_dropped) = self.given.get(count) {
            self.since = self.since.max(newest_dropped.seq);
            self.given.truncate(count);
        }
    }

    /// The fate of the proposal `own`, if these are the credits of `committed`.
    pub fn fate(&self, own: Vote, committed: Vote) -> Fate {
        assert!(committed.is_decided() && committed.rank.seq >= own.rank.seq, "its fate is still open");
        if committed.id == own.id || self.given.iter().any(|credit| credit.id == own.id) {
            Fate::Applied
        } else if own.rank.seq > self.since {
            Fate::Dropped
        } else {
            Fate::Unknown
        }
    }
}

#[test]
fn an_author_is_told_no_more_than_the_credits_show() {
    let state = |seq, id| Vote { id, ..Vote::decided_at(crate::Rank { seq, ..Default::default() }) };
    let mut credits = Credits::default();
    for (seq, author_knows) in [(1, false), (2, true), (3, false)] {
        credits.build_on(state(seq, seq * 10), author_knows, || 0);
    }
    let fates = |credits: &Credits| {
        [(1, 10), (1, 11), (2, 21), (3, 30), (4, 40), (4, 41)]
            .map(|(seq, id)| credits.fate(state(seq, id), state(4, 40)))
    };
    use Fate::{Applied, Dropped, Unknown};
    assert_eq!(fates(&credits), [Applied, Dropped, Dropped, Applied, Applied, Dropped]);
    credits.keep(1);
    assert_eq!(fates(&credits), [Unknown, Unknown, Dropped, Applied, Applied, Dropped]);
}
