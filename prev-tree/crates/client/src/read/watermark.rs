//! A cheap proof that what a read finds was committed by a certain time. It lets reads of different keys run
//! at once and still take effect in an order.
//!
//! Committed states form one chain, in which versions only rise. So a slot that shows a state committed vouches
//! for every version up to its seq.

use std::pin::Pin;
use std::task::{Context, Poll};

use fabric::{Flush, Ticket};
use layout::{Bucket, Geometry, Lift, SLOT_BYTES, Slot, Version, is_outlying_rank, outlying_rank};
use protocol::{Answer, Floor, Heard, Rank, Replica, Timeline};
use replica::register;
use smallvec::SmallVec;

use crate::shared::Shared;
use crate::types::Sight;

/// How far the writes of one bucket are known to have been committed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Watermark {
    /// That of a committed state.
    pub rank: Rank,
    /// The highest that this state can have. A slot does not tell it if the floor has risen since.
    pub version: Option<Version>,
    /// Ranks repeat after a restore, so it says nothing of any other.
    pub timeline: Timeline,
}

impl Watermark {
    fn at(rank: Rank, floor: Floor, timeline: Timeline) -> Watermark {
        let version = floor.is_under(rank).then(|| Version(Version::first_of(floor, rank.seq + 1).0 - 1));
        Watermark { rank, version, timeline }
    }

    /// What callers see of one that is from the bucket of an [outlying](crate::intents::outlying) key.
    fn outlying(self, lift: Lift) -> Watermark {
        Watermark { rank: outlying_rank(self.rank), version: self.version.map(|it| lift.raise(it)), ..self }
    }

    /// Whether what a read found had been committed by the time that the watermark was known.
    ///
    /// The watermark's state may not have been [secured](protocol::witness). If a disk then loses it, a later view gives
    /// its seq again. Once a key has left its tag it is in another bucket, of which the tag's says nothing.
    pub fn covers(self, sight: Sight) -> bool {
        let is_older_write = is_outlying_rank(sight.rank) == is_outlying_rank(self.rank)
            && sight.version.zip(self.version).is_some_and(|(found, last)| found <= last);
        sight.timeline == self.timeline
            && sight.rank.view <= self.rank.view
            && (sight.rank.seq <= self.rank.seq || is_older_write)
    }
}

/// How recent a [`Watermark`] should be. Any is right, but one that is too low has reads run again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recency {
    /// It takes the fewest exchanges, and will do for a key that is not being written.
    Cheapest,
    /// It covers what a get finds that was begun just before.
    Latest,
}

/// See [`Server::known_committed`](crate::Server::known_committed).
pub(crate) fn glance(shared: &Shared, key: &[u8], recency: Recency) -> Glance {
    let geometry = shared.node.geometry;
    let era = shared.node.era();
    let place = shared.large_tags.place_of(&era.map, key);
    let (bucket, _) = era.map.locate(place.as_ref().map_or(key, |(name, _)| name));
    let group = era.group(bucket);
    let ask = |replica: Replica| {
        let is_telling = group.active().contains(replica) && group.at(replica).len() == 1;
        let site = era.map.partition(bucket.partition).site(replica).filter(|_| is_telling)?;
        let lease = era.lease(site.box_id).filter(|lease| lease.lateness().is_none())?;
        // No step need keep the array from being reused: the link carries this read ahead of the
        // acknowledgement of any later epoch.
        Some((
            replica,
            lease.reader().read(lease.plan.slot(site.array, bucket.index), SLOT_BYTES, Flush::Yes),
        ))
    };
    let telling = shared.hints.telling(group, bucket);
    let count = if recency == Recency::Latest { telling.len() } else { 1 };
    let asked = telling.into_iter().filter_map(ask).take(count).collect();
    Glance {
        geometry,
        bucket,
        floor: era.map.partition(bucket.partition).floor,
        timeline: era.map.timeline,
        lift: place.map(|(_, lift)| lift),
        asked,
        heard: Heard::new(group),
    }
}

/// It has no retry and no deadline. The answer may be `None` or never come, so wait for it only beside
/// something that ends.
pub struct Glance {
    geometry: Geometry,
    bucket: Bucket,
    floor: Floor,
    timeline: Timeline,
    /// Present if the key is outlying.
    lift: Option<Lift>,
    asked: SmallVec<[(Replica, Ticket); 2]>,
    heard: Heard,
}

impl Future for Glance {
    type Output = Option<Watermark>;

    fn poll(self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Watermark>> {
        let Glance { geometry, bucket, floor, timeline, lift, asked, heard } = self.get_mut();
        while let Some((replica, ticket)) = asked.last() {
            let Some(answer) = ticket.peek() else {
                ticket.subscribe(context.waker());
                return Poll::Pending;
            };
            if let Some(summary) =
                answer.ok().and_then(|slot| Slot::from_bytes(slot).summary(geometry, *bucket))
            {
                heard.answers[*replica] = Answer::Sound(summary.vote);
            }
            asked.pop();
        }
        let stored = register::highest_committed(heard).map(|it| Watermark::at(it.rank(), *floor, *timeline));
        Poll::Ready(stored.map(|stored| lift.map_or(stored, |lift| stored.outlying(lift))))
    }
}

#[cfg(test)]
mod tests {
    use protocol::{Generation, View};

    use super::*;

    #[test]
    fn a_seq_that_a_later_view_gives_again_is_not_covered() {
        let rank = Rank { view: View::default(), seq: 7 };
        let timeline = Timeline::default();
        let watermark = Watermark::at(rank, Floor::default(), timeline);
        let version = Some(Version::first_of(Floor::default(), 7));
        assert!(watermark.covers(Sight { rank, version, timeline }));
        let view = View { generation: Generation(1), number: 0 };
        assert!(!watermark.covers(Sight { rank: Rank { view, ..rank }, version, timeline }));
    }
}
