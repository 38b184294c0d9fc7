//! A write in doubt: its swap on the primary got no answer, or no follower took its copy.
//!
//! It is never simply repeated. Its author first commits some state at or above its rank, after which nothing can
//! change its fate. The write has happened if it is that state or one of its ancestors.

use std::cmp::Ordering;

use crate::rank::Mark;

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

/// The fate of the attempt `own`. `won` says that its swap is known to have won.
///
/// `committed` is a committed state at or above its rank, and `ancestors` are any of that state's ancestors.
pub fn fate(own: Mark, won: bool, committed: Mark, ancestors: &[Mark]) -> Fate {
    assert!(committed.rank >= own.rank, "the fate of a write is open until a state at its rank is committed");
    let line = || ancestors.iter().chain([&committed]);
    if let Some(same) = line().find(|mark| mark.rank == own.rank && mark.author != 0) {
        return if same.author == own.author { Fate::Applied } else { Fate::Dropped };
    }
    // Along a line of ancestors, seq rises and the view never falls.
    let tells = |mark: &Mark| match mark.rank.view.cmp(&own.rank.view) {
        Ordering::Greater if mark.rank.seq <= own.rank.seq => Some(Fate::Dropped),
        Ordering::Less if mark.rank.seq >= own.rank.seq => Some(Fate::Dropped),
        // The line passes through this rank. Only one attempt got it, but that need not be this one.
        Ordering::Equal if mark.rank.seq >= own.rank.seq && won => Some(Fate::Applied),
        _ => None,
    };
    line().find_map(tells).unwrap_or(Fate::Unknown)
}

/// The same for one who cannot know whether the swap has won. `holder` is the author of a state that a follower has
/// held at that rank, if one is known. Only the attempt that has won a rank gets to a follower.
pub fn fate_by_holder(own: Mark, holder: Option<u64>, committed: Mark, ancestors: &[Mark]) -> Fate {
    // A state that folds names no author.
    let has_won = holder.filter(|&author| author != 0).map(|author| author == own.author);
    match fate(own, has_won == Some(true), committed, ancestors) {
        Fate::Unknown if has_won == Some(false) => Fate::Dropped,
        fate => fate,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rank::{Generation, Rank, View};

    fn mark(number: u64, seq: u64, author: u64) -> Mark {
        Mark { rank: Rank { view: View { generation: Generation(0), number }, seq }, author }
    }

    #[test]
    fn marks_tell_ancestors_from_lost_branches() {
        // View 0 ended at seq 7, and view 2 has gone on to seq 20.
        let committed = mark(2, 20, 1);
        let ancestors = [mark(2, 8, 2), mark(0, 7, 3)];
        assert_eq!(fate(mark(0, 7, 3), false, committed, &ancestors), Fate::Applied);
        assert_eq!(fate(mark(0, 7, 9), true, committed, &ancestors), Fate::Dropped);
        assert_eq!(fate(mark(0, 8, 9), true, committed, &ancestors), Fate::Dropped);
        assert_eq!(fate(mark(1, 7, 9), true, committed, &ancestors), Fate::Dropped);
        assert_eq!(fate(mark(0, 5, 9), true, committed, &ancestors), Fate::Applied);
        assert_eq!(fate(mark(0, 5, 9), false, committed, &ancestors), Fate::Unknown);
        assert_eq!(fate(mark(0, 5, 9), true, committed, &[]), Fate::Unknown);
    }
}
