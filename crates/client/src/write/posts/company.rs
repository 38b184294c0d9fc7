//! Whether the pool has so many servers that puts and deletes had better be posted, and that a race is nearly hopeless.
//!
//! Among a few they cost less if they race: a bucket that is served is always being written, so its gets miss their caches
//! and look again (journal/posts.md).

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use fabric::Time;
use replica::{Node, board};

/// Menders and meta have leases too.
const FEW_LEASES: usize = 48;
/// A count reads the whole lease table, so a crowd must not make one often.
const FEW_LASTS: Duration = Duration::from_secs(10);
const MANY_LASTS: Duration = Duration::from_secs(100);

#[derive(Default)]
pub struct Company {
    is_large: Rc<Cell<Option<bool>>>,
    counted_at: Cell<Option<Time>>,
}

impl Company {
    /// By the last count, however old.
    pub fn was_large(&self) -> bool {
        self.is_large.get() == Some(true)
    }

    /// False before the first count.
    pub fn was_small(&self) -> bool {
        self.is_large.get() == Some(false)
    }

    /// By the last count. If that is old, it begins another. Any box will do for that, and those of a hot key are busy.
    pub fn is_large(&self, node: &Node) -> bool {
        let (host, lasts) = (&node.context.host, if self.was_large() { MANY_LASTS } else { FEW_LASTS });
        if self.counted_at.get().is_none_or(|then| host.now() >= then + lasts) {
            self.counted_at.set(Some(host.now()));
            let (era, is_large) = (node.era(), self.is_large.clone());
            let lease = era.leases().filter(|it| it.is_prompt()).min_by_key(|_| host.random()).cloned();
            host.spawn(Box::pin(async move {
                if let Some(lease) = lease
                    && let Ok(holders) = board::holders(&lease.link).await
                {
                    is_large.set(Some(holders.iter().filter(|it| it.pass.key != 0).count() > FEW_LEASES));
                }
            }));
        }
        self.was_large()
    }
}
