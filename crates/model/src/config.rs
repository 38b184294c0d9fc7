//! What a search may vary, and how far.

use protocol::OwnDisk;

use crate::coverage::Branch;
use crate::ledger::Violation;

/// How often each fault or change of the map may happen. Fences and activations follow from these, unbounded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub restarts: u8,
    pub old_disks: u8,
    pub power_losses: u8,
    pub give_ups: u8,
    pub moves: u8,
    pub retirements: u8,
    pub generations: u8,
    pub beliefs: u8,
    pub vetoes: u8,
    /// Passes that are repeated after a veto.
    pub passes: u8,
}

pub const NO_FAULTS: Budget = Budget {
    restarts: 0,
    old_disks: 0,
    power_losses: 0,
    give_ups: 0,
    moves: 0,
    retirements: 0,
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

/// What a step may have heard from a replica that has changed since. Swaps can land late in any case.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stale {
    Nothing,
    /// Any state that it held, as if it had promised nothing.
    States,
    /// Any state that it held, with the promise it had. That makes ten to a hundred times as many worlds.
    StatesAndPromises,
}

/// Variants of format 2's recovery. Each but the last has one of the faults that lost writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OldRules {
    /// A repair whose swap got no answer is tried again, without a new grace.
    RepairIsRetried,
    /// When no two replicas vote, catching up overwrites damage on an active one, whose old images stay good.
    CatchUpReplacesDamage,
    /// A restarted replica is activated as it is when another is damaged, whatever the damaged one still shows.
    DamageIsSkipped,
    /// None of those.
    Patched,
}

/// The bounds of one search.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub name: &'static str,
    /// How many view changes and repairs may be between two of their swaps at once.
    pub writers: usize,
    pub stale: Stale,
    /// How many states may be made, those of repairs and of reads included.
    pub writes: usize,
    /// The highest view number in each generation. With 2, each position can be the primary.
    pub views: u64,
    pub budget: Budget,
    pub flaky: Flaky,
    pub remains: &'static [Left],
    pub own_disk: OwnDisk,
    /// Whether an old disk passes its check if it lacks nothing that had to be secured. Otherwise none passes when it
    /// might be activated without the third, and each passes when it catches up.
    pub has_witnesses: bool,
    /// Whether an old disk may bring back what an earlier replica of the partition held on the same box.
    /// The protocol assumes that it cannot.
    pub foreign_images: bool,
    /// Recovery as it was in format 2, in place of the rules of the protocol crate.
    pub old_rules: Option<OldRules>,
    /// The search passes over violations that are milder than this one, to see what they lead to.
    pub mildest: Violation,
    /// The search fails unless it reaches each of these.
    pub must_reach: &'static [Branch],
}

impl Config {
    /// Whether all damage can be undone.
    pub fn has_only_flips(&self) -> bool {
        self.remains.contains(&Left::AllButOneBit)
    }
}

pub const BASE: Config = Config {
    name: "",
    writers: 2,
    stale: Stale::States,
    writes: 2,
    views: 2,
    budget: NO_FAULTS,
    flaky: Flaky::None,
    remains: &[Left::Nothing],
    own_disk: OwnDisk::Superseded,
    has_witnesses: false,
    foreign_images: false,
    old_rules: None,
    mildest: Violation::Unavailable,
    must_reach: &[],
};
