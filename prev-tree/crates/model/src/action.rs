//! Everything that can lead from one world to the next.

use protocol::Heard;

use crate::leader::Change;
use crate::map::DiskId;
use crate::old_rules::OldChange;
use crate::step::Act;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// A step acts on what it has heard.
    Step(Act, Box<Heard>),
    /// The writer that has this index makes its next swap.
    GoOn(usize, DiskId),
    /// The writer that has this index stops, to make room for another.
    Stop(usize),
    Leader(Change),
    OldMender(OldChange),
}
