//! Whether the pool has so many servers that puts and deletes had better be posted.
//!
//! Among a few they cost less if they race: a bucket that is served is always being written, so its gets miss their caches
//! and look again (journal/posts.md).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use fabric::Time;
use replica::{Lease, board};

/// Menders and meta have leases too.
const FEW_LEASES: usize = 48;
const COUNT_LASTS: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Company {
    is_large: Rc<Cell<bool>>,
    count_again_at: Cell<Time>,
}

impl Company {
    /// By the last count. If that is old, it begins another on the box of `lease`.
    pub fn is_large(&self, host: &dyn fabric::Host, lease: &Rc<Lease>) -> bool {
        if host.now() >= self.count_again_at.get() {
            self.count_again_at.set(host.now() + COUNT_LASTS);
            let (lease, is_large) = (lease.clone(), self.is_large.clone());
            host.spawn(Box::pin(async move {
                if let Ok(holders) = board::holders(&lease.link).await {
                    is_large.set(holders.iter().filter(|it| it.pass.key != 0).count() > FEW_LEASES);
                }
            }));
        }
        self.is_large.get()
    }
}
