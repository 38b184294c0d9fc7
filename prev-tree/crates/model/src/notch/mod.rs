//! A model of one box's notch. It runs [`protocol::witness`] with servers and a mender that may stall between any two
//! verbs, a box that goes back to any image that it has ever had, and witnesses that are emptied or go back.
//!
//! [`Violation`] lists what is checked, [`suites`] the bounds, and [`Flaw`] the orders of verbs that a driver must avoid.
//!
//! # What this model leaves out
//!
//! - **The other replicas.** A write is one bit on this disk, and is answered once it has been secured here. A reader that
//!   secures another's write does the same as its writer.
//! - **Boxes that are out.** A node may choose any witnesses, and may stall for good.
//! - **Loops of CASes.** A note is raised in one step.
//! - **Flushes.** Each access is flushed, so nobody has seen what a power loss undoes.
//! - **Agreement on the map.** A node has any map that is no older than the one that the box shows. There is one mender.
//! - **Two disks that go back at once.** A witness that has gone back is mended before the box does so.

mod fault;
mod node;
pub mod suites;
mod world;

use stateright::{Model, Property};

use self::fault::Fault;
use self::node::Verb;
pub use self::suites::{Config, Flaw};
pub use self::world::Violation;
use self::world::World;
use crate::verdict::{self, GOAL, SAFE};

pub type Verdict = verdict::Verdict<Violation>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Action {
    /// By the node with this index. The mender is the first.
    Node(usize, Verb),
    Fault(Fault),
}

impl Model for Config {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self)]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        for index in 0..=self.servers {
            node::offer_all(world, self, index, &mut |verb| actions.push(Action::Node(index, verb)));
        }
        fault::offer_all(world, self, &mut |fault| actions.push(Action::Fault(fault)));
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Node(index, verb) => node::apply(&mut world, self, index, verb),
            Action::Fault(fault) => fault::apply(&mut world, self, fault),
        }
        world.tidy();
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, world: &World| world.violation().is_none()),
            Property::sometimes(GOAL, |config: &Config, world: &World| world.has_reached(config.goal)),
        ]
    }
}

/// Visits every world within the bounds, and prints the outcome.
pub fn exhaust(config: &Config, threads: usize) -> Verdict {
    verdict::exhaust(*config, (config.name, config.goal), threads, World::violation)
}
