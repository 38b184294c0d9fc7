//! A write that its caller has **given up** never lands over a call that began after that.
//!
//! Boxes cannot be told to refuse what is on its way. So the later call must make it lose:
//!
//! 1. A swap leaves only if its caller had not given up once its base was committed. So that base is not above the later
//!    call's ceiling, and the next state decides the swap's fate.
//! 2. A call that **supersedes** promises what its keys hold afterwards, whatever they held before, as a delete does. If they
//!    are so already, it still needs a state above its ceiling. It makes one, unless somebody else has.
//! 3. A put is absorbed only by one that cannot be such a swap.
//! 4. A [post](crate::post) needs no base, so a state that overwrites or supersedes says so in its log. A post from before
//!    that is declined, and its author sends it again if its caller is still there. The log tells a few [`Counter`]s from
//!    the bucket's other keys.
//!
//! A call whose condition fails promises nothing, and is a read.

use crate::Rank;
use crate::guard::lets_read;
use crate::post::{Counter, Log, Post};

/// A log has no more. For any other key, an overwrite of its neighbour counts.
const COUNTERS_MAX: usize = 16;

/// Whether nothing that was given up before a call began can land on its `keys`, in the committed state with this `rank` and
/// `log`. No state above the call's `ceiling` was committed when it began.
pub fn has_outrun<T>(
    rank: Rank,
    log: Option<&Log<T>>,
    ceiling: Option<Rank>,
    mut keys: impl Iterator<Item = u64>,
) -> bool {
    let bars_posts =
        |ceiling: Rank| log.is_none_or(|log| keys.all(|key| log.last_overwrite(key) > ceiling.seq));
    lets_read(rank, ceiling) && ceiling.is_some_and(bars_posts)
}

/// Whether the put that has made the state at `rank` may stand in for one with this `ceiling`. It `is_sure` if it neither
/// depends on the time nor can have been given up. Of any other, not even the base may have been committed when that began. It
/// has then looked for its caller, and read the clock, since.
#[inline]
pub fn may_absorb(rank: Rank, is_sure: bool, ceiling: Option<Rank>) -> bool {
    ceiling.is_some_and(|ceiling| rank > ceiling && (is_sure || rank.seq > ceiling.seq + 1))
}

impl<T> Log<T> {
    /// No state after this seq has overwritten `key`. From state to state it never falls.
    fn last_overwrite(&self, key: u64) -> u64 {
        self.counters.iter().find(|it| it.key == key).map_or(self.overwritten, |it| it.overwritten)
    }

    /// For the state after `seq`, as soon as one of its calls has superseded, or has done more than to add to a number.
    /// `may_touch` is true of each of that call's keys.
    pub fn note_overwrite(&mut self, seq: u64, may_touch: impl Fn(u64) -> bool) {
        self.overwritten = seq + 1;
        self.counters.iter_mut().filter(|it| may_touch(it.key)).for_each(|it| it.overwritten = seq + 1);
    }

    /// Whether a `post` on `key` must be declined, if its caller may give up. It must name a state that was made before its author
    /// last looked for that caller. A change of view may have dropped that state, and given its seq to the overwrite.
    pub fn has_overtaken(&self, post: Post, key: u64) -> bool {
        post.after <= self.last_overwrite(key)
    }

    /// From now on, overwrites of other keys overtake no post on `key`. It must stay within `rows_max`.
    pub fn tell_apart(&mut self, key: u64, rows_max: usize) {
        if self.rows() < rows_max && self.counters.iter().all(|it| it.key != key) {
            self.counters.push(Counter { key, overwritten: self.overwritten });
            self.counters.drain(..self.counters.len().saturating_sub(COUNTERS_MAX));
        }
    }
}
