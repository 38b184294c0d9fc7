//! What the generator knows for certain about each key, in 32 bytes and without a lock.
//!
//! The writes of a key are grouped into numbered **generations**, of which only the newest two have writes
//! in flight: a write opens a new generation if all of the older one have ended, and else joins the newer.
//! So when a write of generation `g` begins, all below `g - 1` have ended, and if it is **alone**, all below
//! `g`. Once it is known to have applied, those are certainly overwritten, and the key's **floor** rises
//! past them. A get that begins after that must not see a generation below the floor.
//!
//! Nothing is assumed about the order of writes that overlap, so absorbed puts raise no alarm. Absence is
//! a value like another, which deletes, expiring writes and generation 0 produce. A write whose outcome
//! is unknown may apply at any later time, so its generation is exempt for good.
//!
//! A time to live runs from some moment between a write's intended send and its answer. So a key may be absent once
//! that time has passed since the first, and its value must be gone once it has passed since the second.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU32, AtomicU64};
use std::sync::{Mutex, OnceLock};

use crate::actor::Wrong;
use crate::clock::unix_ms;
use crate::workload::IN_FLIGHT_MAX;

pub const GENERATION_BITS: u32 = 26;
const GENERATION_MAX: u32 = (1 << GENERATION_BITS) - 1;
const COUNT_BITS: u32 = 19;
const _: () = assert!(IN_FLIGHT_MAX == (1 << COUNT_BITS) - 1);
const NEVER: u64 = (1 << (64 - GENERATION_BITS)) - 1;
/// How far the store's clock may be from ours.
const SKEW_MS: u64 = 100;
const DOUBTS_MAX: usize = 1 << 22;
/// Stands for absence among a key's doubts. No write has this generation.
const ABSENCE: u32 = 0;
const CHUNK_ENTRIES: usize = 4096;

/// A write's place among the writes of its key.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Turn {
    pub generation: u32,
    /// No other write was in flight when it began. Then no other shares its generation.
    pub alone: bool,
}

impl Turn {
    pub fn pack(self) -> u64 {
        u64::from(self.alone) << GENERATION_BITS | u64::from(self.generation)
    }

    pub fn unpack(word: u64) -> Turn {
        Turn { generation: word as u32 & GENERATION_MAX, alone: word >> GENERATION_BITS & 1 == 1 }
    }

    fn floor(self) -> u32 {
        self.generation - u32::from(!self.alone)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Ending {
    Applied,
    NotApplied,
    Unknown,
}

/// The newest generation, and the writes in flight of the one before it and of itself.
#[derive(Clone, Copy)]
struct Flight {
    generation: u32,
    older: u64,
    newer: u64,
}

impl Flight {
    fn unpack(word: u64) -> Flight {
        let count = |word| word & IN_FLIGHT_MAX as u64;
        let generation = (word >> (2 * COUNT_BITS)) as u32;
        Flight { generation, older: count(word >> COUNT_BITS), newer: count(word) }
    }

    fn pack(self) -> u64 {
        (u64::from(self.generation) << COUNT_BITS | self.older) << COUNT_BITS | self.newer
    }

    fn joined(self) -> Flight {
        // Out of numbers, the last generation stays open: the checks grow blunt, but stay sound.
        if self.older == 0 && self.generation < GENERATION_MAX {
            return Flight { generation: self.generation + 1, older: self.newer, newer: 1 };
        }
        Flight { newer: self.newer + 1, ..self }
    }

    fn has_ended(self, generation: u32) -> bool {
        match self.generation - generation {
            0 => self.newer == 0,
            1 => self.older == 0,
            _ => true,
        }
    }

    fn left(self, generation: u32) -> Flight {
        if generation == self.generation {
            return Flight { newer: self.newer - 1, ..self };
        }
        Flight { older: self.older - 1, ..self }
    }
}

#[derive(Default)]
#[repr(align(32))]
struct Entry {
    flight: AtomicU64,
    /// The newest generation that can make the key absent, and the earliest time at which one can.
    mortal: AtomicU64,
    /// The state on which a conditional write last won.
    won: AtomicU64,
    floor: AtomicU32,
    /// The last lone write that certainly did not apply.
    void: AtomicU32,
}

/// Entries by number, allocated as they are first used.
pub struct Table<T>(Vec<OnceLock<Box<[T]>>>);

impl<T: Default> Table<T> {
    pub fn new(entries: u64) -> Table<T> {
        Table((0..entries.div_ceil(CHUNK_ENTRIES as u64)).map(|_| OnceLock::new()).collect())
    }

    pub fn entry(&self, index: u64) -> &T {
        let fresh = || (0..CHUNK_ENTRIES).map(|_| T::default()).collect();
        &self.0[index as usize / CHUNK_ENTRIES].get_or_init(fresh)[index as usize % CHUNK_ENTRIES]
    }

    pub fn peek(&self, index: u64) -> Option<&T> {
        Some(&self.0[index as usize / CHUNK_ENTRIES].get()?[index as usize % CHUNK_ENTRIES])
    }
}

pub struct Ledger {
    entries: Table<Entry>,
    /// For each key, the longest that a write with a time to live took to be acknowledged.
    slowest_ms: Table<AtomicU64>,
    /// Keys and generations with an unknown outcome. Consulted only before an alarm.
    doubts: Mutex<BTreeSet<(u64, u32)>>,
    began_ms: u64,
}

impl Ledger {
    pub fn new(keys: u64) -> Ledger {
        Ledger {
            entries: Table::new(keys),
            slowest_ms: Table::new(keys),
            doubts: Mutex::default(),
            began_ms: unix_ms(),
        }
    }

    pub fn page(&self, key: u64) -> Page<'_> {
        Page { ledger: self, key, entry: self.entries.entry(key) }
    }
}

/// The ledger, open at one key.
#[derive(Clone, Copy)]
pub struct Page<'a> {
    ledger: &'a Ledger,
    key: u64,
    entry: &'a Entry,
}

impl Page<'_> {
    /// To be read before a call is sent, and handed to the checks of its answer.
    pub fn floor(self) -> u32 {
        self.entry.floor.load(SeqCst)
    }

    pub fn generation(self) -> u32 {
        Flight::unpack(self.entry.flight.load(SeqCst)).generation
    }

    /// Notes a write before it is sent. It makes the key absent from `absent_at_ms` on.
    pub fn begin(self, absent_at_ms: Option<u64>) -> Turn {
        let before = self.entry.flight.update(SeqCst, SeqCst, |word| Flight::unpack(word).joined().pack());
        let Flight { generation, older, .. } = Flight::unpack(before).joined();
        if absent_at_ms.is_some() {
            let time = self.time(absent_at_ms);
            self.change_mortal(|newest, earliest| (newest.max(generation), earliest.min(time)));
        }
        Turn { generation, alone: older == 0 && generation < GENERATION_MAX }
    }

    /// Notes how long an acknowledged write with a time to live took, before its `end`.
    pub fn took(self, elapsed_ms: u64) {
        self.ledger.slowest_ms.entry(self.key).fetch_max(elapsed_ms, SeqCst);
    }

    pub fn end(self, turn: Turn, absent_at_ms: Option<u64>, ending: Ending) {
        match ending {
            Ending::Applied => {
                self.entry.floor.fetch_max(turn.floor(), SeqCst);
                // All earlier writes are overwritten, and their expiries with them. The floor rose first,
                // so a get that could still have met one of them sees that it has moved.
                let time = self.time(absent_at_ms);
                let is_last = |newest| turn.alone && newest <= turn.generation;
                self.change_mortal(|newest, earliest| {
                    (newest, if is_last(newest) { time } else { earliest })
                });
            }
            Ending::NotApplied if turn.alone => self.entry.void.store(turn.generation, SeqCst),
            Ending::NotApplied => {}
            Ending::Unknown => {
                let mut doubts = self.ledger.doubts.lock().expect("not poisoned");
                if doubts.len() < DOUBTS_MAX {
                    doubts.insert((self.key, turn.generation));
                    doubts.extend(absent_at_ms.map(|_| (self.key, ABSENCE)));
                }
            }
        }
        self.entry.flight.update(SeqCst, SeqCst, |word| Flight::unpack(word).left(turn.generation).pack());
    }

    /// Judges the value that `turn` wrote, seen by a call that began at `floor`.
    pub fn saw(self, floor: u32, turn: Turn) -> Result<(), Wrong> {
        if !(1..=self.generation()).contains(&turn.generation) {
            return Err(Wrong::Foreign);
        }
        if turn.generation == self.entry.void.load(SeqCst) {
            return Err(Wrong::Unwritten);
        }
        // A value that was read has applied, acknowledged or not, and must not be taken back.
        if turn.floor() > floor {
            self.entry.floor.fetch_max(turn.floor(), SeqCst);
        }
        let fresh = turn.generation >= floor || self.doubted(turn.generation, turn.generation);
        if fresh { Ok(()) } else { Err(Wrong::Stale) }
    }

    /// The same for a value that holds only the low `bits` of its generation.
    pub fn saw_partly(self, floor: u32, low: u32, bits: u32) -> Result<(), Wrong> {
        let newest = self.generation();
        let age = newest.wrapping_sub(low) % (1 << bits);
        if age <= newest - floor || self.doubted(1, GENERATION_MAX) { Ok(()) } else { Err(Wrong::Stale) }
    }

    /// Judges a value that passed `saw`, in a call that began `overdue_ms` after the value's earliest expiry.
    pub fn saw_overdue(self, turn: Turn, overdue_ms: u64) -> Result<(), Wrong> {
        let expired = Flight::unpack(self.entry.flight.load(SeqCst)).has_ended(turn.generation)
            && overdue_ms > self.ledger.slowest_ms.entry(self.key).load(SeqCst) + SKEW_MS
            && !self.doubted(turn.generation, turn.generation);
        if expired { Err(Wrong::Expired) } else { Ok(()) }
    }

    pub fn saw_absent(self, floor: u32) -> Result<(), Wrong> {
        let (newest, earliest) = unpack_mortal(self.entry.mortal.load(SeqCst));
        let due = || earliest == 0 || earliest <= self.time(Some(unix_ms() + SKEW_MS));
        let possible = newest >= floor && (due() || self.floor() != floor);
        if possible || self.doubted(ABSENCE, ABSENCE) { Ok(()) } else { Err(Wrong::FalseAbsent) }
    }

    /// Whether no delete and no expiring write has ever begun.
    pub fn is_immortal(self) -> bool {
        unpack_mortal(self.entry.mortal.load(SeqCst)).0 == 0
    }

    /// Notes that a conditional write won on `state`, which is not 0 and never comes back.
    pub fn won(self, state: u64) -> Result<(), Wrong> {
        if self.entry.won.swap(state, SeqCst) == state { Err(Wrong::WonTwice) } else { Ok(()) }
    }

    fn doubted(self, first: u32, last: u32) -> bool {
        let doubts = self.ledger.doubts.lock().expect("not poisoned");
        doubts.len() >= DOUBTS_MAX || doubts.range((self.key, first)..=(self.key, last)).next().is_some()
    }

    fn time(self, at_ms: Option<u64>) -> u64 {
        at_ms.map_or(NEVER, |at_ms| at_ms.saturating_sub(self.ledger.began_ms).min(NEVER))
    }

    fn change_mortal(self, change: impl Fn(u32, u64) -> (u32, u64)) {
        let _ = self.entry.mortal.try_update(SeqCst, SeqCst, |word| {
            let (newest, earliest) = unpack_mortal(word);
            let (newest, earliest) = change(newest, earliest);
            Some(earliest << GENERATION_BITS | u64::from(newest)).filter(|&changed| changed != word)
        });
    }
}

fn unpack_mortal(word: u64) -> (u32, u64) {
    (word as u32 & GENERATION_MAX, word >> GENERATION_BITS)
}

/// The increments of one counter, which starts absent.
#[derive(Default)]
#[repr(align(32))]
pub struct Counter {
    /// Those that have applied or yet may.
    possible: AtomicU64,
    acknowledged: AtomicU64,
    highest: AtomicU64,
    sum: AtomicU64,
}

impl Counter {
    /// Notes an increment before it is sent, and returns what its result must exceed.
    pub fn begin(&self) -> u64 {
        self.possible.fetch_add(1, SeqCst);
        self.highest.load(SeqCst)
    }

    pub fn refused(&self) {
        self.possible.fetch_sub(1, SeqCst);
    }

    /// `shared`: other processes increment it too.
    pub fn end(&self, floor: u64, result: u64, shared: bool) -> Result<(), Wrong> {
        self.acknowledged.fetch_add(1, SeqCst);
        self.sum.fetch_add(result, SeqCst);
        let repeated = self.highest.fetch_max(result, SeqCst) == result;
        let sound = result > floor && !repeated && (shared || result <= self.possible.load(SeqCst));
        if sound { Ok(()) } else { Err(Wrong::Miscounted) }
    }

    pub fn is_used(&self) -> bool {
        self.possible.load(SeqCst) > 0
    }

    /// Judges the value that it has once all increments have ended.
    pub fn audit(&self, value: u64, shared: bool) -> Result<(), Wrong> {
        let [possible, acknowledged, highest, sum] =
            [&self.possible, &self.acknowledged, &self.highest, &self.sum].map(|word| word.load(SeqCst));
        // With none in doubt, the results were 1 to n.
        let each_once = || possible > acknowledged || sum == acknowledged * (acknowledged + 1) / 2;
        let sound = value >= acknowledged.max(highest) && (shared || value <= possible && each_once());
        if sound { Ok(()) } else { Err(Wrong::Miscounted) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn write(page: Page, absent_at_ms: Option<u64>, ending: Ending) -> Turn {
        let turn = page.begin(absent_at_ms);
        page.end(turn, absent_at_ms, ending);
        turn
    }

    #[test]
    fn writes_that_overlap_may_land_in_any_order() {
        let ledger = Ledger::new(1);
        let page = ledger.page(0);
        let slow = page.begin(None);
        let others = [(); 5].map(|()| write(page, None, Ending::Applied));
        page.end(slow, None, Ending::Applied);
        assert_eq!(page.saw(page.floor(), slow), Ok(()));
        assert_eq!(page.saw(page.floor(), others[4]), Ok(()));
        let early = page.floor();
        write(page, None, Ending::Applied);
        assert_eq!(page.saw(early, slow), Ok(()));
        assert_eq!(page.saw(page.floor(), slow), Err(Wrong::Stale));
        assert_eq!(page.saw(page.floor(), others[4]), Err(Wrong::Stale));
    }

    #[test]
    fn a_key_that_is_never_at_rest_is_still_checked() {
        let ledger = Ledger::new(1);
        let page = ledger.page(0);
        let first = page.begin(None);
        let mut last = first;
        for _ in 0..3 {
            page.end(std::mem::replace(&mut last, page.begin(None)), None, Ending::Applied);
        }
        assert_eq!(page.saw(page.floor(), first), Err(Wrong::Stale));
    }

    #[test]
    fn a_value_once_read_is_not_taken_back() {
        let ledger = Ledger::new(1);
        let page = ledger.page(0);
        let old = write(page, None, Ending::Applied);
        let new = write(page, None, Ending::Unknown);
        assert_eq!(page.saw(page.floor(), old), Ok(()));
        assert_eq!(page.saw(page.floor(), new), Ok(()));
        assert_eq!(page.saw(page.floor(), old), Err(Wrong::Stale));
    }

    #[test]
    fn a_time_to_live_may_run_from_as_late_as_the_answer() {
        let ledger = Ledger::new(1);
        let page = ledger.page(0);
        let turn = page.begin(Some(1));
        assert_eq!(page.saw_overdue(turn, 9000), Ok(()));
        page.took(500);
        page.end(turn, Some(1), Ending::Applied);
        assert_eq!(page.saw_overdue(turn, 500 + SKEW_MS), Ok(()));
        assert_eq!(page.saw_overdue(turn, 501 + SKEW_MS), Err(Wrong::Expired));
        assert_eq!(page.saw_overdue(write(page, Some(1), Ending::Unknown), 9000), Ok(()));
    }

    #[test]
    fn an_expiry_excuses_absence_only_when_it_is_due() {
        let ledger = Ledger::new(1);
        let page = ledger.page(0);
        write(page, Some(unix_ms()), Ending::Applied);
        let early = page.floor();
        assert_eq!(page.saw_absent(early), Ok(()));
        write(page, Some(unix_ms() + 3_600_000), Ending::Applied);
        assert_eq!(page.saw_absent(early), Ok(()));
        assert_eq!(page.saw_absent(page.floor()), Err(Wrong::FalseAbsent));
    }
}
