//! Puts, deletes, increments and new deadlines on a bucket that many servers want.
//!
//! Racing servers get one write through in about five round trips, however well they take turns. So such a write that keeps
//! losing leaves itself on a box as a [post](protocol::post), and whoever makes the bucket's next state applies all that
//! lie there. Its wait then does not grow with the crowd. Who that is has no bearing on safety, and any server may stop at any moment.
//!
//! Here is what both sides share. The sides are [`poster`](crate::poster) and [`serve`](super::serve).
//!
//! Of a crowd of puts only a few are posted. Those [absorb](super::absorb) the rest, whose values need not travel.

pub(crate) mod company;
pub(crate) mod lane;
pub(crate) mod order;
pub(crate) mod outbox;
pub(crate) mod posted;
pub(crate) mod sign;

use crate::error::Error;

/// A call has stopped racing, and has changed nothing. No caller sees this.
pub(crate) const TO_BE_POSTED: Error = Error::Invalid("the write is to be posted");
