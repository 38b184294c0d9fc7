//! The marks of a large box take seconds to go through. Meanwhile its thread has heartbeats to send.

use fabric::wire::SCRATCH;
use fabric::{Broken, Flush, Link};

/// A few milliseconds of work.
const MARKS_AT_A_TIME: usize = 1 << 18;

#[derive(Default)]
pub struct Breather(usize);

impl Breather {
    /// Now and then it lets the thread's other tasks run, for a round trip.
    pub async fn before(&mut self, marks: usize, link: &Link) -> Result<(), Broken> {
        self.0 += marks;
        if self.0 > MARKS_AT_A_TIME {
            self.0 = 0;
            link.read(SCRATCH, 8, Flush::No).await?;
        }
        Ok(())
    }
}
