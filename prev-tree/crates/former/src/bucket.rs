//! Which of a bucket's states counts: the one of the highest rank, once a quorum has been heard.
//!
//! That is the latest committed state, or descends from it. In the second case its writes were in flight when the pool stopped,
//! so they may happen or not, and the former release too would have finished them.

use crate::disks::Pool;
use crate::error::Error;
use crate::places::{Bucket, SLOT_BYTES};
use crate::record::{Entry, Held, Rank, Reader, State};

/// The place of the replica that is moving in, after the three positions.
pub const INCOMING: usize = 3;

/// The slots of a run of buckets, on each replica that can be read.
pub struct Slots {
    first: u32,
    bytes: [Option<Vec<u8>>; 4],
}

/// The state of a bucket that counts.
pub struct Contents {
    pub rank: Rank,
    pub is_unborn: bool,
    /// Each with its blob.
    pub entries: Vec<(Entry, Vec<u8>)>,
}

pub type Answers<'a> = [Option<(Reader<'a>, Held)>; 4];

/// 0 for the primary of a state's view, and then the followers in the order in which they got their copies.
pub fn turn(bucket: Bucket, rank: Rank, position: usize) -> u64 {
    (position as u64 + 3 - (u64::from(bucket.index) + rank.view) % 3) % 3
}

/// What a follower holds is committed.
pub fn is_follower(bucket: Bucket, rank: Rank, position: usize) -> bool {
    position != INCOMING && turn(bucket, rank, position) > 0
}

pub fn sound<'a>(answers: &'a Answers) -> impl Iterator<Item = (usize, Reader<'a>, &'a State)> {
    answers.iter().enumerate().filter_map(|(position, answer)| match answer {
        Some((reader, Held::Sound(state))) => Some((position, *reader, state)),
        _ => None,
    })
}

impl Pool {
    /// The buckets must all be of one level.
    pub(crate) fn slots(&self, first: Bucket, count: u32) -> Slots {
        let length = count as usize * SLOT_BYTES as usize;
        let replicas = self.replicas(&self.map.partitions[first.partition as usize]);
        let bytes =
            replicas.map(|it| it.and_then(|it| it.region.read(it.plan.slot(it.array, first.index), length)));
        Slots { first: first.index, bytes }
    }

    pub(crate) fn look_up(&self, bucket: Bucket) -> Result<Contents, Error> {
        self.contents(bucket, &self.slots(bucket, 1))
    }

    pub(crate) fn contents(&self, bucket: Bucket, slots: &Slots) -> Result<Contents, Error> {
        let partition = &self.map.partitions[bucket.partition as usize];
        let replicas = self.replicas(partition);
        let offset = (bucket.index - slots.first) as usize * SLOT_BYTES as usize;
        let mut answers: Answers = std::array::from_fn(|position| {
            let reader =
                Reader { geometry: &self.map.geometry, region: replicas[position].as_ref()?.region, bucket };
            Some((reader, reader.held(&slots.bytes[position].as_ref()?[offset..])))
        });
        self.take_out_forgetful_primary(bucket, &mut answers);
        let rank_of = |position: usize| match &answers[position].as_ref()?.1 {
            Held::Sound(state) => Some(state.rank),
            Held::Damaged(rank) => *rank,
        };
        let contradiction = |how| Error::Contradiction { place: bucket.to_string(), how };

        // A primary that had lost a write could give one rank to two states. The last follower's is the one that was answered from.
        let mut candidates = Vec::from_iter(sound(&answers));
        candidates.sort_by_key(|&(position, _, state)| {
            (state.rank, position != INCOMING, turn(bucket, state.rank, position))
        });
        while let Some((_, reader, state)) = candidates.pop() {
            // A replica whose state is later, and cannot be read, is no witness to this one. One that lags is.
            let heard = [0, 1, 2].map(|position| rank_of(position).is_some_and(|rank| rank <= state.rank));
            self.require_quorum(partition, heard, bucket)?;
            if state.rank.generation > partition.generation {
                return Err(contradiction("one has been written under a map that no label has"));
            }
            let committed =
                || (0..3).filter_map(|it| rank_of(it).filter(|&rank| is_follower(bucket, rank, it)));
            if committed().any(|rank| rank > state.rank) {
                return Err(contradiction("the only copy of a committed state is damaged"));
            }
            // Each state has a higher seq than its ancestors, and all that were committed before it must be among those.
            let is_void = |rank: Rank| partition.splitting_since.is_some_and(|since| rank.generation < since);
            if committed().any(|rank| rank < state.rank && rank.seq >= state.rank.seq && !is_void(rank)) {
                return Err(contradiction("the latest state leaves out a committed one"));
            }
            self.rule_out_rivals(bucket, state, &answers).map_err(contradiction)?;
            if let Some(entries) = with_blobs(reader, state, &answers) {
                return Ok(Contents { rank: state.rank, is_unborn: state.is_unborn, entries });
            }
            candidates.retain(|(.., other)| other.rank != state.rank);
        }
        let flaws = "no replica has all of its latest state sound".into();
        Err(Error::TooFewReplicas { place: bucket.to_string(), flaws })
    }
}

/// A blob has its own checksum, so it is as good from any replica, in whichever state that has it.
fn with_blobs(reader: Reader, state: &State, answers: &Answers) -> Option<Vec<(Entry, Vec<u8>)>> {
    let with_blob = |entry: &Entry| {
        let copies = || {
            sound(answers).filter_map(|(_, reader, state)| {
                Some((reader, state.entries.iter().find(|it| it.has_blob_of(entry))?))
            })
        };
        let blob = reader
            .blob(entry)
            .or_else(|| copies().find_map(|(reader, copy)| reader.blob(copy)))
            .or_else(|| copies().find_map(|(reader, copy)| reader.restored_blob(copy)));
        Some((*entry, blob?))
    };
    state.entries.iter().map(with_blob).collect()
}
