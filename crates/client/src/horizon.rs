//! A cheap proof that what a read finds was committed by a certain time. It lets reads of different keys run
//! at once and still take effect in an order.
//!
//! Whatever a follower durably holds is committed, and committed states form one chain in which versions only
//! rise. So one slot of one follower vouches for every version up to its seq.

use std::pin::Pin;
use std::task::{Context, Poll};

use fabric::{Flush, Ticket};
use layout::{Bucket, Geometry, SLOT_BYTES, Slot, Status, Version};
use smallvec::SmallVec;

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

/// The version up to which the writes of one key are known to have been committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Horizon(pub Version);

impl Horizon {
    /// Whether what a read found with this [witness](crate::Update::witness) had been committed by the time
    /// that the horizon was known.
    pub fn covers(self, witness: Version) -> bool {
        Version(witness.0 & !ABSENT) <= self.0
    }
}

impl Server {
    /// Asks one or two `followers` for a key's horizon, at once. Two cover a get that was begun just before.
    pub fn glance(&self, key: &[u8], followers: usize) -> Glance<'_> {
        let (geometry, era) = (&self.node.geometry, self.node.era());
        let (bucket, _) = geometry.locate(key);
        let ask = |index: usize| {
            let replica = &era.map.partitions[bucket.partition as usize][index];
            let lease = era.lease(replica.box_id).filter(|lease| lease.lateness().is_none())?;
            // No step need keep the array from being reused: the link carries this read ahead of the
            // acknowledgement of any later epoch.
            let address =
                (replica.status == Status::Active).then(|| lease.plan.slot(replica.array, bucket.index))?;
            Some((index, lease.link.read(address, SLOT_BYTES, Flush::Yes)))
        };
        // The second follower of a view is also one of the next.
        let [first, second] = quorum::followers(bucket, self.node.cache.view(bucket).unwrap_or_default());
        let asked = [second, first].into_iter().filter_map(ask).take(followers).collect();
        Glance { geometry, bucket, asked, horizon: None }
    }
}

/// It has no retry and no deadline. The answer may be `None` or never come, so wait for it only beside
/// something that ends.
pub struct Glance<'a> {
    geometry: &'a Geometry,
    bucket: Bucket,
    asked: SmallVec<[(usize, Ticket); 2]>,
    horizon: Option<Horizon>,
}

impl Future for Glance<'_> {
    type Output = Option<Horizon>;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Horizon>> {
        let Glance { geometry, bucket, asked, horizon } = self.get_mut();
        while let Some((replica, ticket)) = asked.last() {
            let Some(answer) = ticket.peek() else {
                ticket.subscribe(context.waker());
                return Poll::Pending;
            };
            let summary = answer.ok().and_then(|slot| Slot::from_bytes(slot).summary(geometry, *bucket));
            let committed = summary.filter(|it| *replica != quorum::arbiter(*bucket, it.rank.view));
            *horizon = committed.map(|it| Horizon(last_version_of(it.rank.seq))).max(*horizon);
            asked.pop();
        }
        Poll::Ready(*horizon)
    }
}
