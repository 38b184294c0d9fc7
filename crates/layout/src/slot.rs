//! A bucket's slot on one replica: the head, which is the truth, and a summary that saves reading the record.
//!
//! ```text
//! slot      head | fields | subject | tie
//! fields    rank 59 | plain | has subject | neighbours | blind | read the record
//! tie       the head, with a checksum of the bucket, the fields and the subject XORed into its upper 50 bits
//! ```
//!
//! A subject that is not zero, though the fields say that there is none, is that of a state with an outlying key.
//!
//! The fields and the subject are stored with the head XORed in. So every swap changes all three words, and the CASes of
//! one that has lost find nothing that they expect.
//!
//! Where there is no summary, the words still say what the head is for. Beside a folded head, the subject is its bucket.
//! Beside a record it is a **pledge**, a hash of the record's vote and author, and the tie's checksum is inverted.
//!
//! A summary is believed only if its tie names the head beside it. Head words repeat when space is reused, and a
//! power loss may keep any mix of old and new words. So a swap never publishes a head that the tie it found could
//! name, whatever the other two words are.

use protocol::{Answer, Rank, Remains, Vote};

use crate::bits::{RankPacking, bits, checksum_words};
use crate::geometry::{Bucket, Extent, Fingerprint, Geometry, PartitionId, SLOT_BYTES};
use crate::head::{CHECK_BITS, Head};
use crate::record::{Entry, Header, Role};

/// A state whose rank fits none of these has no summary, and costs one more round trip.
const SUMMARY_RANK: RankPacking<4> = RankPacking([[8, 6, 43], [14, 6, 37], [12, 14, 31], [26, 6, 25]]);
const FLAG_BITS: u32 = 5;
const PLEDGE_MARK: u64 = !0 << CHECK_BITS;

/// What most steps need to know of a replica's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub vote: Vote,
    /// The key written last, if there is any key.
    pub subject: Option<Fingerprint>,
    /// The bucket holds keys besides the subject, or some entry of a transaction, or an overflow flag, or it is
    /// [guarded](crate::State::guarded). So no call misses an intent, a flag or a guard.
    pub neighbours: bool,
    /// This state's step began, as far as the subject goes, with a put that had no condition.
    pub blind: bool,
    /// The record has something that the next state must carry on, such as a view history. So nobody writes from
    /// the summary alone. It is also set for a state that is both blind and guarded: see [`Summary::is_sure`]. And so it is
    /// where only the record could show that an empty bucket is [unchanged](crate::State::unchanged).
    pub read_record: bool,
    /// The subject has the first version of this state's step and no deadline, and is no collection.
    pub plain: bool,
    /// See [`State::unborn`](crate::State::unborn). That is rare, so only the record says it.
    pub unborn: bool,
    /// Some entry [may be outlying](Entry::may_be_outlying). Only the mender asks.
    pub outlying: bool,
}

impl Summary {
    pub fn of(header: &Header) -> Summary {
        let state = &header.state;
        let subject = state.entries.first().map(|entry| entry.fingerprint);
        let is_neighbour = |entry: &Entry| {
            Some(entry.fingerprint) != subject || entry.role != Role::Value || entry.is_overflow_flag()
        };
        Summary {
            vote: header.vote(),
            subject,
            neighbours: state.guarded || state.entries.iter().any(is_neighbour),
            plain: state.plain,
            blind: state.blind,
            unborn: state.unborn,
            outlying: state.entries.iter().any(Entry::may_be_outlying),
            read_record: state.has_more_than_entries()
                || (state.blind && state.guarded)
                || (subject.is_none() && state.unchanged > 0),
        }
    }

    #[inline]
    pub fn rank(&self) -> Rank {
        self.vote.rank
    }

    /// For a blind state: true if its step certainly did not depend on the time, and [could not be given up](crate::State::allow_for_giving_up).
    #[inline]
    pub fn is_sure(&self) -> bool {
        self.read_record && !self.neighbours
    }

    /// False if the key is certainly absent.
    #[inline]
    pub fn may_hold(&self, fingerprint: Fingerprint) -> bool {
        self.neighbours || self.subject == Some(fingerprint)
    }
}

/// The four words of a slot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Slot {
    pub head: u64,
    /// The fields, the subject and the tie.
    pub summary: [u64; 3],
}

#[inline]
fn tie_mask(geometry: &Geometry, bucket: Bucket, fields: u64, subject: u64) -> u64 {
    checksum_words(geometry.seed, [bucket.to_word(), fields, subject]) << CHECK_BITS
}

#[inline]
fn tied_words(geometry: &Geometry, bucket: Bucket, head: u64, fields: u64, subject: u64) -> [u64; 3] {
    let (fields, subject) = (fields ^ head, subject ^ head);
    [fields, subject, head ^ tie_mask(geometry, bucket, fields, subject)]
}

#[inline]
fn folded_words(geometry: &Geometry, bucket: Bucket, head: u64) -> [u64; 3] {
    tied_words(geometry, bucket, head, 0, bucket.to_word())
}

fn pledge_words(geometry: &Geometry, bucket: Bucket, head: u64, header: &Header) -> [u64; 3] {
    let (Header { promised, state }, view) = (header, header.state.rank.view);
    let (Rank { seq, .. }, author) = (state.rank, state.author);
    let vouched = [view.generation.0, view.number, seq, promised.generation.0, promised.number, author];
    let [fields, pledge, tie] = tied_words(geometry, bucket, head, 0, checksum_words(geometry.seed, vouched));
    [fields, pledge, tie ^ PLEDGE_MARK]
}

impl Slot {
    /// What a slot of a new array holds.
    pub fn initial(geometry: &Geometry, bucket: Bucket) -> Slot {
        let head = Slot::initial_head(geometry, bucket.index);
        Slot { head, summary: folded_words(geometry, bucket, head) }
    }

    /// The head of a bucket that has never been written. It is the same in every partition.
    #[inline]
    pub fn initial_head(geometry: &Geometry, index: u32) -> u64 {
        Head::Folded(Rank::default()).to_word(geometry, Bucket { index, ..Bucket::default() })
    }

    /// The words to put beside the `head` of `header`.
    #[inline]
    pub fn words_beside(geometry: &Geometry, bucket: Bucket, head: u64, header: &Header) -> [u64; 3] {
        if Head::is_folded(head) {
            return folded_words(geometry, bucket, head);
        }
        Slot::summary_words(geometry, bucket, head, &Summary::of(header))
            .unwrap_or_else(|| pledge_words(geometry, bucket, head, header))
    }

    /// Whether this is the folded slot of another bucket, whose head's short hash fits here by chance.
    #[inline]
    fn is_misplaced(&self, geometry: &Geometry, bucket: Bucket) -> bool {
        let named = Bucket::from_word(self.summary[1] ^ self.head);
        Head::is_folded(self.head)
            && named != bucket
            && self.summary == folded_words(geometry, named, self.head)
    }

    /// The head, if it is sound and belongs here.
    #[inline]
    pub fn sound_head(&self, geometry: &Geometry, bucket: Bucket) -> Option<Head> {
        Head::from_word(self.head, geometry, bucket).filter(|_| !self.is_misplaced(geometry, bucket))
    }

    /// Whether the words beside the head were made for another record than `header`. Head words repeat, so an earlier
    /// record of the bucket passes its checksum if the write that should have replaced it was lost.
    #[inline]
    pub fn disowns(&self, geometry: &Geometry, bucket: Bucket, header: &Header) -> bool {
        let tied_head = self.tied_head(geometry, bucket);
        (tied_head == self.head || tied_head ^ PLEDGE_MARK == self.head)
            && self.summary != Slot::words_beside(geometry, bucket, self.head, header)
    }

    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Slot {
        let word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        Slot { head: word(0), summary: [word(1), word(2), word(3)] }
    }

    pub fn to_bytes(self) -> [u8; SLOT_BYTES] {
        let [fields, subject, tie] = self.summary;
        let words = [self.head, fields, subject, tie].map(u64::to_le_bytes);
        words.as_flattened().try_into().expect("a slot is four words")
    }

    /// The words to put beside `head`, unless the summary is one of the rare ones that do not fit.
    pub fn summary_words(
        geometry: &Geometry,
        bucket: Bucket,
        head: u64,
        summary: &Summary,
    ) -> Option<[u64; 3]> {
        let rank =
            SUMMARY_RANK.pack(summary.rank()).filter(|_| summary.vote.promised == summary.rank().view)?;
        let subject = summary.subject.unwrap_or_default().0;
        if summary.unborn || (summary.outlying && subject == 0) {
            return None;
        }
        let flags = [
            summary.plain,
            summary.subject.is_some() && !summary.outlying,
            summary.neighbours,
            summary.blind,
            summary.read_record,
        ];
        let fields = flags.into_iter().fold(rank, |fields, flag| fields << 1 | u64::from(flag));
        Some(tied_words(geometry, bucket, head, fields, subject))
    }

    /// False if no summary with this slot's tie can count beside `head`.
    #[inline]
    pub fn may_vouch_for(&self, head: u64) -> bool {
        bits(self.summary[2] ^ head, 0, CHECK_BITS) == 0
    }

    /// The head that the summary was made for, if the summary is whole.
    #[inline]
    fn tied_head(&self, geometry: &Geometry, bucket: Bucket) -> u64 {
        let [fields, subject, tie] = self.summary;
        tie ^ tie_mask(geometry, bucket, fields, subject)
    }

    /// What the slot alone tells. `None` means that the record must be read, or that the head is damaged.
    #[inline]
    pub fn summary(&self, geometry: &Geometry, bucket: Bucket) -> Option<Summary> {
        if Head::is_folded(self.head) {
            let Head::Folded(rank) = self.sound_head(geometry, bucket)? else { return None };
            // Without its words it may be another bucket's, which only the other replicas can tell.
            let is_backed =
                rank == Rank::default() || self.summary == folded_words(geometry, bucket, self.head);
            return is_backed
                .then(|| Summary { vote: Vote { rank, promised: rank.view }, ..Summary::default() });
        }
        // The same bit flipped in the head and in the tie would pass, so the head's own check must hold too.
        if self.tied_head(geometry, bucket) != self.head || self.sound_head(geometry, bucket).is_none() {
            return None;
        }
        let [fields, subject, _] = self.summary.map(|word| word ^ self.head);
        let rank = SUMMARY_RANK.unpack(fields >> FLAG_BITS);
        let has_subject = bits(fields, 3, 1) == 1;
        Some(Summary {
            vote: Vote { rank, promised: rank.view },
            plain: bits(fields, 4, 1) == 1,
            subject: (has_subject || subject != 0).then_some(Fingerprint(subject)),
            neighbours: bits(fields, 2, 1) == 1,
            blind: bits(fields, 1, 1) == 1,
            read_record: bits(fields, 0, 1) == 1,
            unborn: false,
            outlying: !has_subject && subject != 0,
        })
    }

    /// The rank that the slot states, with no checksum verified. Only good to compare with one that is known: a summary that was
    /// made for another head gives noise.
    #[inline]
    pub fn stated_rank(&self) -> Option<Rank> {
        let fields = self.summary[0] ^ self.head;
        match Head::is_folded(self.head) {
            true => Some(Head::folded_rank(self.head)),
            // A pledge has no fields.
            false => (fields != 0).then(|| SUMMARY_RANK.unpack(fields >> FLAG_BITS)),
        }
    }

    /// The rank, if all four words were made for this bucket. Noise passes for a folded head alone once in 2^27.
    pub fn whole_rank(&self, geometry: &Geometry, bucket: Bucket) -> Option<Rank> {
        (self.tied_head(geometry, bucket) == self.head)
            .then(|| Some(self.summary(geometry, bucket)?.rank()))?
    }

    /// The same for a slot whose partition is not known.
    pub fn identify(&self, geometry: &Geometry, index: u32) -> Option<(PartitionId, Rank)> {
        if !Head::passes_check(self.head) {
            return None;
        }
        let named = Bucket::from_word(self.summary[1] ^ self.head).partition.0;
        let candidates =
            if Head::is_folded(self.head) { named..named.saturating_add(1) } else { 0..u32::MAX };
        let mut partitions = candidates.take_while(|&it| it < geometry.partitions).map(PartitionId);
        partitions
            .find_map(|partition| Some((partition, self.whole_rank(geometry, Bucket { partition, index })?)))
    }

    /// Whether the mender has taken this slot out of agreement. Unlike a flipped bit, that cannot undo itself.
    pub fn is_quarantined(&self) -> bool {
        Head::passes_check(Head::toggle_quarantine(self.head))
    }

    /// The head if it is sound. Otherwise what it was before it was quarantined, or before one of its bits flipped,
    /// or two if the summary still names it. A sweep keeps what this names, so that such damage destroys no evidence.
    pub fn readable_head(&self, geometry: &Geometry, bucket: Bucket) -> Option<u64> {
        let readable = Head::restore(self.head, geometry, bucket).or_else(|| {
            let tied = Some(self.tied_head(geometry, bucket)).filter(|it| (it ^ self.head).count_ones() == 2);
            let mut candidates = tied.into_iter().chain([Head::toggle_quarantine(self.head)]);
            candidates.find(|&word| Head::from_word(word, geometry, bucket).is_some())
        });
        readable.filter(|&head| !Slot { head, ..*self }.is_misplaced(geometry, bucket))
    }

    /// What this slot still tells of a replica whose head or record is not sound.
    pub fn remains(&self, geometry: &Geometry, bucket: Bucket) -> Answer {
        let rank_under = |head| Some(Slot { head, ..*self }.summary(geometry, bucket)?.rank());
        let exactly = self.readable_head(geometry, bucket).and_then(rank_under);
        // The summary may be that of an earlier head, or of a swap that lost.
        // It has only that head's short check, which a run of wiped slots would pass now and then.
        let is_blank = self.summary == [self.summary[0]; 3];
        let trace = rank_under(self.tied_head(geometry, bucket)).filter(|_| !is_blank);
        if self.is_quarantined() {
            return Answer::Quarantined(exactly.or(trace));
        }
        Answer::Damaged(
            exactly.map(Remains::Exactly).or(trace.map(Remains::Trace)).unwrap_or(Remains::Nothing),
        )
    }

    /// The head that quarantines a slot, and keeps its [readable head](Slot::readable_head).
    pub fn quarantined_head(geometry: &Geometry, readable: Option<u64>, nonce: u64) -> u64 {
        // If nothing is left, it names an empty record at a random address, so that no two are alike.
        let extent = Extent { address: (bits(nonce, 0, 39) | 1) * 8, bytes: 0 };
        let nothing =
            || Head::Record { extent, external: false, expires: false }.to_word(geometry, Bucket::default());
        Head::toggle_quarantine(readable.unwrap_or_else(nothing))
    }
}
