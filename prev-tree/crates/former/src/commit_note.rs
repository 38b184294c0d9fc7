//! The word, apart from its slot, in which a replica of format 6 names a state that was used without another replica.
//!
//! ```text
//! check 18 | author 8 | empty | secured | 0 | generation 6 | view 6 | seq 20
//! check 18 | author 8 | empty | secured | 1 | generation 6 | view 6 | promise 7 | seq 13
//! ```
//!
//! The check's top five bits have changed places with bits 17 to 21, and a mark of three bits lies above the lowest 22. The word
//! has only the low bits of a rank, and the check covers all of it. So it is read beside a rank that is near.
//!
//! The first builds of the format wrote a **bare checksum** of the rank there. That says nothing, but may pass for a note.

use crate::bits::{bits, checksum_words};
use crate::places::Bucket;
use crate::record::{Rank, State};

const MARK: u64 = 0b111 << 22;
const CHECK_LIMIT: u64 = 31 << 13;
/// How many generations a note may be ahead of the map.
const GENERATIONS_AHEAD: u64 = 3;
/// How many times further ahead a seq may be in a view that is likely.
const LAPS_MAX: u64 = 256;
/// A stale note is known for one within so many times 64 views or generations, and so many laps of its seq.
const STALE_TURNS_MAX: u64 = 16;
const STALE_LAPS_MAX: u64 = 4;
/// How many ranks the search for a bare checksum tries, and in how many views of each of how many generations.
const SEARCH_RANKS_MAX: u64 = 1 << 22;
const SEARCH_VIEWS_MAX: u64 = 16;
const SEARCH_GENERATIONS_MAX: u64 = 128;

/// A generation, and the number of a view in it.
type View = (u64, u64);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Note {
    pub rank: Rank,
    /// A call may have answered from its state. Otherwise that is only chosen among its twins.
    pub is_secured: bool,
    /// A byte of the state's author, or 0.
    author: u8,
    is_empty: bool,
}

impl Note {
    /// Whether it names another state of that rank, or another start of that view.
    pub fn names_twin_of(self, state: &State) -> bool {
        if self.rank != state.rank {
            return state.begins_view_from.is_some()
                && self.rank.is_in_view_of(state.rank)
                && self.rank < state.rank;
        }
        let author = state.author.checked_sub(1).map_or(0, |it| 1 + (it % 255) as u8);
        let say_something = (self.author != 0 || self.is_empty) && (author != 0 || !state.has_entries);
        (self.author != author && self.author.min(author) != 0)
            || (self.is_empty == state.has_entries && say_something)
    }
}

/// What one replica has in the place of a bucket's note.
#[derive(Clone, Copy)]
pub struct Word {
    pub seed: u64,
    pub bucket: Bucket,
    pub stored: u64,
}

impl Word {
    /// `None` unless it names a state of this bucket that is `near` enough. `generation` is that of the map.
    pub fn decode(self, generation: u64, near: Rank) -> Option<Note> {
        let word = self.fields();
        let has_promise = bits(word, 32, 1) == 1;
        let is_only_promise = has_promise && bits(word, 13, 7) == 0;
        if self.stored & MARK != MARK
            || word >> 43 >= CHECK_LIMIT
            || is_only_promise
            || self.is_checksum_of(near)
        {
            return None;
        }
        let complete = |start: u32, count, near: u64, behind| {
            let lowest = near.saturating_sub(behind);
            lowest.wrapping_add(bits((word >> start).wrapping_sub(lowest), 0, count))
        };
        let seq_bits = if has_promise { 13 } else { 20 };
        let seq = complete(0, seq_bits, near.seq, 1024);
        let view_around = |(around, behind)| {
            let own = complete(26, 6, around, behind);
            (own, complete(20, 6, if own == near.generation { near.view } else { 0 }, 8))
        };
        let rank_in = |view: View| {
            let is_soon_after = |first: View| (first..=(first.0, first.1 + 2)).contains(&view);
            let is_likely = is_soon_after((near.generation, near.view)) || is_soon_after((generation, 0));
            let laps = self.laps(view, seq >> seq_bits);
            let rank = Rank { generation: view.0, view: view.1, seq: seq.wrapping_add(laps << seq_bits) };
            let fits = view.0 <= generation.max(near.generation) + GENERATIONS_AHEAD
                && laps < if is_likely { LAPS_MAX } else { 1 }
                && (rank == near || !self.may_be_stale(view));
            fits.then_some(rank)
        };
        let around = [(near.generation, 0), (generation, 63 - GENERATIONS_AHEAD)];
        Some(Note {
            rank: around.into_iter().map(view_around).find_map(rank_in)?,
            is_secured: bits(word, 33, 1) == 1,
            author: bits(word, 35, 8) as u8,
            is_empty: bits(word, 34, 1) == 1,
        })
    }

    /// Whether it is the bare checksum of a rank that the bucket may have had before `top`. That may take milliseconds.
    pub fn is_bare_checksum(self, top: Rank) -> bool {
        let views_of = |generation| {
            let last = if generation == top.generation { top.view } else { SEARCH_VIEWS_MAX };
            ends(last, SEARCH_VIEWS_MAX).map(move |view| (generation, view))
        };
        let views = Vec::from_iter(ends(top.generation, SEARCH_GENERATIONS_MAX).flat_map(views_of));
        ends(top.seq, SEARCH_RANKS_MAX / views.len() as u64).any(|seq| {
            views.iter().any(|&(generation, view)| self.is_checksum_of(Rank { generation, view, seq }))
        })
    }

    fn is_checksum_of(self, rank: Rank) -> bool {
        self.stored
            == checksum_words(self.seed, [self.bucket.to_word(), rank.generation, rank.view, rank.seq])
    }

    /// As in the picture.
    fn fields(self) -> u64 {
        let word = self.stored >> 25 << 22 | bits(self.stored, 0, 22);
        let difference = bits(word, 17, 5) ^ bits(word, 56, 5);
        word ^ (difference << 17 | difference << 56)
    }

    /// What must be added to `rest_of_seq` for the check to hold in a view.
    fn laps(self, (generation, view): View, rest_of_seq: u64) -> u64 {
        let word = self.fields();
        let hash = checksum_words(self.seed, [self.bucket.to_word(), generation, view, bits(word, 0, 43)]);
        ((word >> 43) + CHECK_LIMIT - (hash % CHECK_LIMIT + rest_of_seq) % CHECK_LIMIT) % CHECK_LIMIT
    }

    /// Whether its check also holds in an earlier view that has the same low bits.
    fn may_be_stale(self, (generation, view): View) -> bool {
        let earlier = |own: u64| {
            ends(own >> 6, STALE_TURNS_MAX)
                .map(move |turn| turn << 6 | bits(own, 0, 6))
                .filter(move |&it| it < own)
        };
        let in_generation = earlier(view).map(|it| (generation, it));
        let mut views = in_generation.chain(earlier(generation).map(|it| (it, bits(view, 0, 6))));
        views.any(|view| self.laps(view, 0) < STALE_LAPS_MAX)
    }
}

/// The numbers up to `last`, or about `count` of them: the first and the last.
fn ends(last: u64, count: u64) -> impl Iterator<Item = u64> {
    let first = (count / 2).min(last);
    (0..first).chain(last.saturating_sub(count / 2).max(first)..=last)
}
