//! The box, its witnesses, the maps and the nodes, and what must hold of them.

use protocol::witness::{Check, Order, Pass, Securing, is_cleared};
use protocol::{BoxId, BoxSet, Generation, List, Notch, Status, Verdict, Witnesses};
use smallvec::{SmallVec, smallvec};

use super::suites::{Budget, Config, Goal, MENDER};

pub const WITNESSES_MAX: usize = 6;
/// A search in which replicas catch up has no more writes than this.
pub const PARTITIONS: u32 = 2;

/// An index into the world's maps.
pub type MapId = u8;
/// A set of writes, one bit for each.
pub type Writes = u8;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Violation {
    /// A connection has passed, or would pass now, on a disk that lacks an answered write.
    WriteLost,
    /// A disk that has never gone back has failed, or would fail now.
    IntactDiskFails,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Map {
    pub witnesses: Witnesses,
    /// The map that began the series.
    pub series: MapId,
}

/// A notch or a note with its series, unless it is missing or damaged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Word(pub Option<(MapId, Notch)>);

impl Word {
    pub fn new(series: MapId, notch: Notch) -> Word {
        Word(Some((series, notch)))
    }

    pub fn in_series(self, series: MapId) -> Option<Notch> {
        self.0.filter(|word| word.0 == series).map(|word| word.1)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Disk {
    pub notch: Word,
    pub writes: Writes,
    pub shown: MapId,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    pub disk: Disk,
    /// Every disk that the box has had, in order of value, for as long as it may still go back.
    pub images: SmallVec<[Disk; 8]>,
    pub has_gone_back: bool,
    /// What the map says of the disk, under the box's present boot.
    pub is_cleared: bool,
    /// The replicas that have yet to catch up since the box restarted. Each write is in a partition of its own.
    pub waiting: Writes,
    pub notes: [Word; WITNESSES_MAX],
    /// The witness that has gone back, until it has been mended.
    pub old_witness: Option<BoxId>,
    pub maps: SmallVec<[Map; 3]>,
    pub nodes: SmallVec<[Node; 3]>,
    pub answered: Writes,
    /// The writes that have been answered under the newest map, and since the last fault.
    pub answered_lately: Writes,
    pub has_refused_intact_disk: bool,
    pub budget: Budget,
}

/// A server or the mender, with one connection to the box.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Node {
    pub stage: Stage,
    pub map: MapId,
    pub is_connected: bool,
    pub pass: Option<Pass>,
    /// The highest notch that it has had in an answer.
    pub seen: Notch,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub enum Stage {
    #[default]
    Away,
    Checking {
        check: Check,
        heard: BoxSet,
    },
    Ready,
    Securing {
        purpose: Purpose,
        securing: Securing,
        /// Those that have taken the note of its present order.
        noted: BoxSet,
    },
    /// It brings a witness from the word that it has found there to a notch that it has read.
    Filling {
        witness: BoxId,
        found: Option<Word>,
        notch: Option<Notch>,
    },
    /// It notes the highest notch that it knows, before it replaces a damaged one.
    Mending {
        known: Notch,
        noted: BoxSet,
    },
    /// The box shows a map that is not settled.
    Shown,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Purpose {
    Answer(Writes),
    Tick,
    Settle,
}

impl Node {
    pub fn connected(map: MapId) -> Node {
        Node { map, is_connected: true, ..Node::default() }
    }

    /// Whether it can do nothing before it finds its connection broken.
    pub fn is_stranded(&self) -> bool {
        let goes_on = match self.stage {
            Stage::Securing { securing, .. } => matches!(securing.order(), Order::Note(_)),
            Stage::Filling { notch, .. } => notch.is_some(),
            _ => false,
        };
        !self.is_connected && !goes_on
    }
}

/// A witness that is named twice in a row has two seats.
pub fn list(seats: &[u8]) -> List {
    let boxes = BoxSet::from_iter(seats.iter().copied().map(BoxId));
    seats.windows(2).filter(|it| it[0] == it[1]).map(|it| BoxId(it[0])).fold(boxes.into(), List::doubling)
}

impl World {
    pub fn new(config: &Config) -> World {
        let word = Word::new(0, config.first_notch);
        let mut notes = [Word::default(); WITNESSES_MAX];
        list(config.list).boxes().iter().for_each(|witness| notes[witness.index()] = word);
        let mut nodes: SmallVec<[Node; 3]> = smallvec![Node::default(); config.servers + 1];
        let early = Pass::at(Notch::default());
        for &index in config.connected {
            nodes[index] = Node { stage: Stage::Ready, pass: Some(early), ..Node::connected(0) };
            nodes[index].seen = config.first_notch;
        }
        let mut world = World {
            disk: Disk { notch: word, writes: 0, shown: 0 },
            images: SmallVec::new(),
            has_gone_back: false,
            is_cleared: true,
            waiting: 0,
            notes,
            old_witness: None,
            maps: smallvec![Map { witnesses: Witnesses::of(list(config.list)), series: 0 }],
            nodes,
            answered: 0,
            answered_lately: 0,
            has_refused_intact_disk: false,
            budget: config.budget,
        };
        world.tidy();
        world
    }

    pub fn map(&self, id: MapId) -> Map {
        self.maps[usize::from(id)]
    }

    pub fn newest(&self) -> MapId {
        self.maps.len() as MapId - 1
    }

    pub fn publish(&mut self, map: Map) {
        self.maps.push(map);
        self.answered_lately = 0;
    }

    pub fn restart(&mut self) {
        (self.is_cleared, self.waiting) = (false, Writes::MAX >> (Writes::BITS - PARTITIONS));
    }

    /// The mender agrees on a map, and has seen the disk pass or not.
    pub fn clear(&mut self, has_passed: bool) {
        let status = |partition: u32| match self.waiting >> partition & 1 {
            0 => Status::Active,
            _ => Status::CatchingUp { since: Generation::default() },
        };
        if is_cleared(has_passed, (0..PARTITIONS).map(status)) {
            // The rest is believed.
            (self.is_cleared, self.waiting) = (true, 0);
        }
    }

    /// Takes an image, and forgets what can no longer matter.
    pub fn tidy(&mut self) {
        if self.budget.backs == 0 {
            self.images.clear();
        } else if let Err(place) = self.images.binary_search(&self.disk) {
            self.images.insert(place, self.disk);
        }
        let budget = self.budget;
        for (index, node) in self.nodes.iter_mut().enumerate() {
            let is_spent = index != MENDER && budget.writes == 0 && node.stage == Stage::Ready;
            if node.is_stranded() || is_spent {
                *node = Node::default();
            }
        }
    }

    /// A check under `map` that hears the witnesses whose notes are `wanted`, all at this moment.
    fn check(&self, map: Map, wanted: impl Fn(Notch, Notch) -> bool) -> Verdict {
        let notch = self.disk.notch.in_series(map.series);
        let mut check = Check::begin(map.witnesses, self.is_cleared);
        for witness in map.witnesses.all().iter() {
            let note = self.notes[witness.index()].in_series(map.series);
            if note.zip(notch).is_none_or(|(note, notch)| wanted(note, notch)) {
                check.hear(witness, note);
            }
        }
        check.conclude(notch)
    }

    fn passes(&self) -> bool {
        let is_passed = |map| self.check(map, |note, notch| note <= notch).pass().is_some();
        let is_passed_by_all = |map| self.check(map, |_, _| true).pass().is_some();
        let mut maps = self.maps[usize::from(self.disk.shown)..].iter();
        maps.any(|&map| is_passed(map) || is_passed_by_all(map))
            || self.nodes.iter().any(|node| node.is_connected && node.pass.is_some() && self.counts(node))
    }

    /// No server counts a box in a new series as one of two.
    fn counts(&self, node: &Node) -> bool {
        !self.map(node.map).witnesses.is_new()
    }

    pub fn violation(&self) -> Option<Violation> {
        if self.answered & !self.disk.writes != 0 && self.passes() {
            return Some(Violation::WriteLost);
        }
        let is_settled = !self.map(self.newest()).witnesses.is_new();
        let would_fail = || {
            !self.has_gone_back
                && is_settled
                && self.check(self.map(self.newest()), |_, _| true) == Verdict::Failed
        };
        (self.has_refused_intact_disk || would_fail()).then_some(Violation::IntactDiskFails)
    }

    pub fn has_reached(&self, goal: Goal) -> bool {
        let newest = self.map(self.newest());
        let has_answered = self.answered_lately != 0;
        match goal {
            Goal::Exposed => self.answered & !self.disk.writes != 0,
            Goal::AnswerOnOldDisk => has_answered && self.has_gone_back,
            Goal::AnswerByNewList => has_answered && self.newest() > 0 && newest.witnesses.is_settled(),
        }
    }
}
