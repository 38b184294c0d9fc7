//! What a search may vary, and how far.

use protocol::OwnDisk;

use crate::coverage::Branch;
use crate::ledger::Violation;

/// How often each fault or change of the map may happen. Fences and activations follow from these, unbounded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub restarts: u8,
    pub old_disks: u8,
    /// A box goes back to an image since its last seal, with its memory and its boot. That breaks its connections.
    pub returns: u8,
    /// A replica silently goes back to anything that it has held. Its connections and its alarm stay.
    pub lapses: u8,
    pub calmings: u8,
    pub power_losses: u8,
    pub give_ups: u8,
    pub moves: u8,
    pub generations: u8,
    pub beliefs: u8,
    pub vetoes: u8,
    /// Passes that are repeated after a veto.
    pub passes: u8,
}

pub const NO_FAULTS: Budget = Budget {
    restarts: 0,
    old_disks: 0,
    returns: 0,
    lapses: 0,
    calmings: 0,
    power_losses: 0,
    give_ups: 0,
    moves: 0,
    generations: 0,
    beliefs: 0,
    vetoes: 0,
    passes: 0,
};

/// Which replicas may be found damaged, at any time and any number of times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaky {
    None,
    AnyOne,
    All,
}

/// What damage may leave to be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Left {
    Nothing,
    /// A trace of any rank that was ever given.
    AnyTrace,
    TrueTrace,
    Exactly,
    /// One bit has flipped, and can be undone. A swap that lost may have left a trace of any rank beside it.
    AllButOneBit,
}

/// What a step may have heard from a replica that has changed since. Each includes those before.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stale {
    /// Only proposals land late, and swaps after a seal that has changed something.
    Nothing,
    /// Nothing, but any swap may land late.
    Swaps,
    /// What it held last, if the step can no longer reach it.
    LastVote,
    /// Any vote that it held.
    Votes,
}

/// How the states of a search are related.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// All are for the first seq.
    Rivals,
    /// Each is made from the one before. Having no rival, it is proposed as firm, which saves a round and most worlds.
    Chain,
    Any,
}

/// A mistake of the code that drives the rules, or a fault beyond the promises.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    /// A replica that has caught up is activated without being secured.
    HeirIsNotSecured,
    /// A replica has silently forgotten something, and a step does without another.
    SecondIsMissed,
    /// A step counts a calm that it heard so long ago that the box has gone back since, with its memory, and serves again.
    CalmIsOld,
    /// An old disk brings back what an earlier replica of the partition held on the same box.
    ForeignImage,
    /// An old disk passes its check, whatever it lacks.
    NoWitnesses,
}

/// The bounds of one search.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub name: &'static str,
    pub stale: Stale,
    /// How many states may be made, those of repairs and of reads included.
    pub writes: usize,
    pub shape: Shape,
    /// The highest round.
    pub rounds: u32,
    /// Whether the zone is calm at first. Otherwise it never is.
    pub has_calms: bool,
    /// Whether the first states have leaps, and may be folded.
    pub has_births: bool,
    /// Whether replicas are raised at any time. Otherwise that is done only to catch up and to calm.
    pub has_scrub: bool,
    /// Whether a catch-up may find any one replica without room.
    pub has_full_box: bool,
    pub budget: Budget,
    pub flaky: Flaky,
    pub remains: &'static [Left],
    pub own_disk: OwnDisk,
    pub flaw: Option<Flaw>,
    /// The search passes over violations that are milder than this one, to see what they lead to.
    pub mildest: Violation,
    /// The search fails unless it reaches each of these.
    pub must_reach: &'static [Branch],
}

impl Config {
    /// Whether a world must keep the swaps that steps could send in it, because none could decide on them later.
    pub fn sends_at_once(&self) -> bool {
        matches!(self.stale, Stale::Swaps | Stale::LastVote)
    }

    /// Whether all damage can be undone.
    pub fn has_only_flips(&self) -> bool {
        self.remains.contains(&Left::AllButOneBit)
    }
}

pub const BASE: Config = Config {
    name: "",
    stale: Stale::Votes,
    writes: 2,
    shape: Shape::Any,
    rounds: 2,
    has_calms: true,
    has_births: false,
    has_scrub: false,
    has_full_box: false,
    budget: NO_FAULTS,
    flaky: Flaky::None,
    remains: &[Left::Nothing],
    own_disk: OwnDisk::Superseded,
    flaw: None,
    mildest: Violation::Unavailable,
    must_reach: &[],
};
