//! The simulated machinery. It knows the four verbs, and nothing of keys.

mod card;
mod dice;
mod medium;
mod model_box;
mod network;
mod serving;
#[cfg(test)]
mod tests;
mod wire;
mod world;

pub use dice::Dice;
pub use medium::Medium;
pub use model_box::{Access, Card, Hang, ModelBox, Observer, Slip};
pub use network::{CONNECT_LIMIT, Network, Weather};
pub use wire::Wire;
pub use world::{Clock, Process, World};
