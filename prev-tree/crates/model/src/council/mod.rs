//! A model of the agreement on the map. It runs [`protocol::election`] and [`protocol::voters`] with two leaders at a
//! time, boxes that join and leave, and disks that come back empty, or as any earlier image with or without a restart,
//! and then right.
//!
//! [`Violation`] lists what is checked, and [`suites`] the bounds.
//!
//! # What this model leaves out
//!
//! - **The code that drives the rules.** An election opens its sessions in one step. The mender gets the same by
//!   asking each box again at the end. A box that is down or cut off is one that nobody happens to write to.
//! - **Notches and notes.** To secure a label on a disk exposes every other disk of that box and series. An exposed disk
//!   fails its check or is unchecked, and any other passes. A label that is to be secured is so at once. Only the box that
//!   has a second disk is ever unchecked or left unsecured, since on any other that would only hold a leader back.
//! - **Partitions.** The map has only the set of boxes that hold an active replica.
//! - **What a rescue costs.** It is checked to end a deadlock, and no run goes on after one. The simulator has scripts
//!   for that.

mod action;
pub mod suites;
mod world;

use stateright::{Model, Property};

use self::action::Action;
pub use self::suites::Config;
pub use self::world::Violation;
use self::world::World;
use crate::verdict::{self, GOAL, SAFE};

pub type Verdict = verdict::Verdict<Violation>;

impl Model for Config {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let mut world = World::new(self);
        if self.has_rival_maps {
            action::leave_rival_maps(&mut world, self);
        }
        vec![world]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        action::offer_all(world, self, actions);
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        action::apply(&mut world, action, self);
        world.tidy();
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |config, world: &World| world.violation(config).is_none()),
            Property::sometimes(GOAL, |config: &Config, world: &World| world.has_reached(config.goal)),
        ]
    }
}

/// Visits every world within the bounds, and prints the outcome.
pub fn exhaust(config: &Config, threads: usize) -> Verdict {
    verdict::exhaust(*config, (config.name, config.goal), threads, |world| world.violation(config))
}
