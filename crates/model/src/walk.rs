//! How a random walk chooses.
//!
//! A uniform choice spends all faults and writes in its first few actions, and no swap is ever late. So each walk has
//! moods. A mood gives a weight to each kind of action and to each disk, and lasts for a few actions.

use std::hash::{BuildHasher, Hash};
use std::mem::discriminant;

use foldhash::quality::FixedState;
use stateright::{Chooser, Model};

use crate::action::{Act, Action};

#[derive(Clone)]
pub struct Moody;

pub struct Dice {
    seed: u64,
    throws: u64,
    mood: u64,
}

impl Dice {
    /// The same number throughout a walk.
    fn of(&self, subject: impl Hash) -> u64 {
        FixedState::default().hash_one((self.seed, subject))
    }

    fn throw(&mut self, sides: u64) -> u64 {
        self.throws += 1;
        self.of(("throw", self.throws)) % sides
    }

    fn weight(&self, action: &Action) -> u64 {
        let moody = |subject: u64| self.of((self.mood, subject)) % 8;
        let exponent = match action {
            Action::Step(step) => match &step.0 {
                Act::Swap(swap) => 4 + moody(swap.disk() as u64) + self.of(swap.gives) % 6,
                act => 4 + moody(self.of(discriminant(act))) + self.of(discriminant(act)) % 8,
            },
            Action::Land(swap) => 4 + moody(swap.disk() as u64) + self.of(swap) % 6,
            Action::Leader(change) => {
                2 + moody(self.of(discriminant(change))) + self.of(discriminant(change)) % 8
            }
        };
        1 << exponent
    }
}

impl<M: Model<Action = Action>> Chooser<M> for Moody {
    type State = Dice;

    fn new_state(&self, seed: u64) -> Dice {
        Dice { seed, throws: 0, mood: 0 }
    }

    fn choose_initial_state(&self, dice: &mut Dice, worlds: &[M::State]) -> usize {
        dice.throw(worlds.len() as u64) as usize
    }

    fn choose_action(&self, dice: &mut Dice, _: &M::State, actions: &[Action]) -> usize {
        dice.mood += u64::from(dice.throw(4) == 0);
        let mut sum = 0;
        let ends = Vec::from_iter(actions.iter().map(|action| {
            sum += dice.weight(action);
            sum
        }));
        let thrown = dice.throw(sum);
        ends.partition_point(|&end| end <= thrown)
    }
}
