//! A speed-up: a batch that has waited for its bucket's turn builds on the state that the batch before it has just
//! committed. It needs no look and no record, so a hot bucket takes a batch at every round trip.
//!
//! ```text
//! batch 1    look    record    swap    mark
//! batch 2                              swap    mark
//! batch 3                                      swap    mark
//! ```
//!
//! Why that is safe is in [`replica::Legacy`]'s file.
//!
//! A chain would never leave a rival the two round trips that it needs. So it stops once a rival claims the bucket.

use replica::{Claims, Legacy, Step};

use crate::shared::Shared;

/// A step's place in a chain of batches.
#[derive(Default)]
pub struct Link(Option<Claims>);

impl Link {
    /// Lets a new step begin with what the batch before has left, unless other servers want the bucket too.
    #[inline]
    pub fn new(shared: &Shared, step: &Step, legacy: Option<Box<Legacy>>) -> Link {
        let Some(legacy) = legacy.filter(|_| !shared.hot.has_rivals(shared.context(), step.bucket)) else {
            return Link::default();
        };
        step.inherit(*legacy);
        Link(step.ask_claims())
    }

    #[inline]
    pub fn end(self, shared: &Shared, step: &Step) {
        if self.0.as_ref().and_then(Claims::found).is_some() {
            shared.hot.note_rival(shared.context(), step.bucket);
        }
    }
}
