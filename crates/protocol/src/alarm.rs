//! Telling every step that some step has done without a replica.
//!
//! Each replica has two volatile words for each **zone** of buckets. A step that acts on a pair **raises the alarm**
//! on both of them, by writing a new random number to the first word. The mender **calms** the zone:
//!
//! 1. It reads the first word on all three replicas.
//! 2. It sees each bucket of the zone [even](crate::Heard::is_even).
//! 3. It writes the second word on each, so that the two give the same [`Calm`] on all.
//!
//! An alarm that is raised after 1 spoils that, and what was done before 1 is seen in 2. So while a replica shows a calm,
//! all three have every state that a pair with that replica has committed. No calm comes twice, so two readings of one
//! have no alarm between them. It needs no CAS, no grace and no leader.

use std::num::NonZeroU64;

use crate::membership::Membership;
use crate::rank::Generation;
use crate::replica::Replica;

/// A calm has this many of its generation's lowest bits. The others are random.
const GENERATION_BITS: u32 = 20;

/// The two words of one zone on one replica. They are zero after a boot, which is no calm.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Alarm {
    /// Whoever raises the alarm writes this.
    pub raised: u64,
    /// The mender writes this.
    pub cleared: u64,
}

/// Names one calming of one zone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Calm(NonZeroU64);

impl Alarm {
    /// What the words say to a step of `generation`. It means something only if another replica says the same.
    #[inline]
    pub fn calm(self, generation: Generation) -> Option<Calm> {
        let word = self.raised ^ self.cleared;
        NonZeroU64::new(word).filter(|_| (word ^ generation.0).trailing_zeros() >= GENERATION_BITS).map(Calm)
    }
}

/// The calming of one zone, from when its alarms have been read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Calming {
    generation: Generation,
    cleared: [u64; 3],
}

impl Calming {
    /// Whether a partition's zones can be calmed. Steps of older maps may count other replicas, so they must be fenced.
    pub fn is_possible(membership: &Membership) -> bool {
        let settled = membership.active() & membership.fenced_at(membership.generation());
        settled.len() == 3 && membership.moving().is_none()
    }

    /// `None` if the zone is calm, or cannot be calmed. `alarms` are those of the three positions.
    pub fn begin(membership: &Membership, alarms: [Alarm; 3], random: u64) -> Option<Calming> {
        let generation = membership.generation();
        let calms = alarms.map(|alarm| alarm.calm(generation));
        let is_calm = calms[0].is_some() && calms == [calms[0]; 3];
        let calm = 1 << 63 | random << GENERATION_BITS | (generation.0 % (1 << GENERATION_BITS));
        (Calming::is_possible(membership) && !is_calm)
            .then(|| Calming { generation, cleared: alarms.map(|alarm| alarm.raised ^ calm) })
    }

    /// The second word for a position, once each bucket of the zone has been seen even since [`Calming::begin`].
    /// `None` if its generation is over, for the position may then be another replica.
    pub fn cleared(&self, membership: &Membership, position: Replica) -> Option<u64> {
        (membership.generation() == self.generation).then(|| self.cleared[position as usize])
    }
}
