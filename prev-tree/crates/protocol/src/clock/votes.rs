//! The clocks that one check has heard, and which of them have a majority.

use std::collections::{BTreeMap, BTreeSet};

/// A process. Those of one machine share a clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Voter {
    /// Its kernel's boot id.
    pub machine: u32,
    /// Drawn at random.
    pub process: u32,
}

/// A live process's clocks.
#[derive(Clone, Copy, Debug)]
pub struct Vote {
    /// Its wall clock, uncorrected.
    pub wall_ms: i64,
    /// What it takes for the pool's time, if it vouches for one.
    pub kept_ms: Option<i64>,
}

/// What one check has heard.
pub type Votes = BTreeMap<Voter, Vote>;
pub(super) type Walls = BTreeMap<Voter, i64>;

/// The earliest and the latest of some clocks.
#[derive(Clone, Copy, Debug)]
pub(super) struct Span {
    pub least_ms: i64,
    pub most_ms: i64,
}

impl Span {
    pub fn of(clocks: impl IntoIterator<Item = i64>) -> Option<Span> {
        clocks.into_iter().fold(None, |span, ms| Some(span.unwrap_or(Span::at(ms)).and([ms])))
    }

    pub fn at(ms: i64) -> Span {
        Span { least_ms: ms, most_ms: ms }
    }

    pub fn and(self, clocks: impl IntoIterator<Item = i64>) -> Span {
        let widen = |span: Span, ms| Span { least_ms: span.least_ms.min(ms), most_ms: span.most_ms.max(ms) };
        clocks.into_iter().fold(self, widen)
    }

    pub fn width_ms(self) -> i64 {
        self.most_ms - self.least_ms
    }
}

pub(super) fn ends(span: Option<Span>) -> impl Iterator<Item = i64> {
    span.into_iter().flat_map(|span| [span.least_ms, span.most_ms])
}

pub(super) fn machines(walls: &Walls) -> usize {
    BTreeSet::from_iter(walls.keys().map(|id| id.machine)).len()
}

/// The votes for a clock that more machines agree with than disagree, `preferred_ms` if that will do. Processes count
/// only where all are on one machine.
pub(super) fn majority(walls: &Walls, preferred_ms: i64, tolerance_ms: i64) -> Option<Walls> {
    let is_one_machine = machines(walls) < 2;
    let weight = |side: &Walls| if is_one_machine { side.len() } else { machines(side) };
    std::iter::once(preferred_ms).chain(walls.values().copied()).find_map(|candidate_ms| {
        let (side, others): (Walls, Walls) =
            walls.iter().partition(|&(_, &wall_ms)| (wall_ms - candidate_ms).abs() <= tolerance_ms);
        (weight(&side) > weight(&others)).then_some(side)
    })
}

/// The median of the other machines on a side, or failing those, of the other processes.
pub(super) fn middle(side: &Walls, own: Voter) -> i64 {
    let strangers = side.iter().filter(|(id, _)| id.machine != own.machine);
    let by_machine = BTreeMap::from_iter(strangers.map(|(id, &wall_ms)| (id.machine, wall_ms)));
    let mut walls = Vec::from_iter(by_machine.into_values());
    if walls.is_empty() {
        let others = side.iter().filter(|&(&id, _)| id != own || side.len() == 1);
        walls.extend(others.map(|(_, &wall_ms)| wall_ms));
    }
    walls.sort_unstable();
    walls[walls.len() / 2]
}
