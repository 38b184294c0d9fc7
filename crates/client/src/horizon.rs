//! A cheap proof that what a later read finds was there already. It lets reads of different keys run at once
//! and still take effect in an order.
//!
//! Whatever a follower durably holds is committed, and committed states form one chain in which versions only
//! rise. So if a read finds a witness that an earlier glance at a follower covers, the key has not changed
//! between the two.

use fabric::Flush;
use layout::{SLOT_BYTES, Slot, Status, Version};

use crate::Server;
use crate::bucket::quorum;

/// Sets the witness of an absent key apart from every version.
const ABSENT: u64 = 1 << 63;

/// The witness of a key that is absent after the change with this version.
pub(crate) fn absent_after(last_change: Version) -> Version {
    Version(ABSENT | last_change.0)
}

pub(crate) fn last_version_of(seq: u64) -> Version {
    Version(Version::first_of(seq + 1).0 - 1)
}

/// How far the writes of one key are known to have been committed.
#[derive(Clone, Copy, Debug)]
pub struct Horizon(Version);

impl Horizon {
    /// What a finished read proves by its [witness](crate::Update::witness).
    pub fn of(witness: Version) -> Horizon {
        Horizon(Version(witness.0 & !ABSENT))
    }

    /// Whether the key that a later read found with `witness` has been so ever since this horizon was known.
    pub fn covers(self, witness: Version) -> bool {
        Horizon::of(witness).0 <= self.0
    }
}

impl Server {
    /// Asks one replica for a key's horizon, at once. It is one verb, with no retry and no deadline: the
    /// answer may be `None` or never come, so wait for it only beside something that ends.
    pub fn glance(&self, key: &[u8]) -> impl Future<Output = Option<Horizon>> + Unpin + use<'_> {
        let (geometry, era) = (&self.node.geometry, self.node.era());
        let (bucket, _) = geometry.locate(key);
        // The second follower of a view is also one of the next.
        let [first, second] = quorum::followers(bucket, self.node.cache.view(bucket).unwrap_or_default());
        let mut asked = [second, first].into_iter().find_map(|index| {
            let replica = &era.map.partitions[bucket.partition as usize][index];
            let lease = era.lease(replica.box_id)?;
            // No step need keep the array from being reused: the link carries this read ahead of the
            // acknowledgement of any later epoch.
            let ask =
                || lease.link.read(lease.plan.slot(replica.array, bucket.index), SLOT_BYTES, Flush::Yes);
            (replica.status == Status::Active && lease.lateness().is_none()).then(|| (index, ask()))
        });
        let horizon = move |replica: usize, slot: &[u8]| {
            let rank = Slot::from_bytes(slot).summary(geometry, bucket)?.rank;
            (replica != quorum::arbiter(bucket, rank.view)).then(|| Horizon(last_version_of(rank.seq)))
        };
        std::future::poll_fn(move |context| {
            let Some((replica, ticket)) = &asked else { return None.into() };
            let Some(answer) = ticket.peek() else {
                ticket.subscribe(context.waker());
                return std::task::Poll::Pending;
            };
            let horizon = answer.ok().and_then(|slot| horizon(*replica, slot));
            // The ticket keeps a whole reply alive.
            asked = None;
            horizon.into()
        })
    }
}
