//! The parts of the search that can be waived, so that one known fault does not hide the others.

/// Each is a hardship that the search adds, or a rule that it holds the pool to. All are on unless waived.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Demand {
    /// Values that differ but have the same checksum.
    Collisions,
    /// One node's wall clock is an hour off.
    WrongClock,
    /// A box restarts while a disk hangs, its own or another.
    HungRestart,
    /// Labels, nameplates and notches are damaged on several boxes.
    DamagedLabels,
    /// A disk image that no witness exposes meets damage on another box.
    DamageBesideOldDisk,
    /// A segment's word is replaced by noise.
    SegmentNoise,
    /// Two replicas serve although the third has no room to catch up.
    ThirdWithoutRoom,
    /// A pool that is full serves gets and deletes.
    FullPool,
    /// A drain that was accepted ends.
    DrainsEnd,
    /// A deposed leader wakes while a box restarts.
    LateLeader,
}
