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
//!    that is declined, and its author sends it again if its caller is still there.
//!
//! A call whose condition fails promises nothing, and is a read.

use crate::Rank;
use crate::guard::lets_read;
use crate::post::{Log, Post};

/// Whether nothing that was given up before a call began can land on the committed state with this `rank` and `log`. No
/// state above the call's `ceiling` was committed when it began.
pub fn has_outrun<T>(rank: Rank, log: Option<&Log<T>>, ceiling: Option<Rank>) -> bool {
    let bars_posts = |ceiling: Rank| log.is_none_or(|log| log.overwritten > ceiling.seq);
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
    /// For the state after `seq`, as soon as one of its calls has superseded, or has done more than to add to a number.
    pub fn note_overwrite(&mut self, seq: u64) {
        self.overwritten = seq + 1;
    }

    /// Whether a `post` must be declined, if its caller may give up. It must name a state that was made before its author
    /// last looked for that caller. A change of view may have dropped that state, and given its seq to the overwrite.
    pub fn has_overtaken(&self, post: Post) -> bool {
        post.after <= self.overwritten
    }
}
