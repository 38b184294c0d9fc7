//! A bucket's slot on one replica: the head, which is the truth, and a **mark**. That says of one head that its vote is
//! decided, and has a summary of its state, which saves reading the record.
//!
//! ```text
//! slot      head | fields | subject | tie
//! fields    rank, and its seq less the credits' since 58 | plain | has subject | neighbours | blind | read the record | author knows
//! tie       the head, with a checksum of the bucket, the fields and the subject XORed into its upper 50 bits
//! ```
//!
//! The fields and the subject are stored with the head XORed in. Beside a folded head, the subject is its bucket. For a
//! state that has no summary it is a **pledge**, a hash of the state's rank and id, and the tie's checksum is inverted.
//!
//! A mark is a plain write, which may be late, torn or lost. It stays true until its head word is used again. So a swap
//! never publishes a head that the tie it found could name, whatever the other two words are.

use protocol::{Answer, Credits, Rank, Remains, Vote};

use crate::bits::{RankPacking, bits, checksum_words};
use crate::geometry::{Array, Bucket, Extent, Fingerprint, Geometry, PartitionId, SLOT_BYTES};
use crate::head::{CHECK_BITS, Head};
use crate::record::{Entry, Header, Role, State};

/// A state whose rank fits none of these has no summary, and costs one more round trip.
const SUMMARY_RANK: RankPacking<4> = RankPacking([[10, 18, 28], [8, 12, 36], [14, 10, 32], [24, 8, 24]]);
const FLAG_BITS: u32 = 6;
const PLEDGED: u64 = !0 << CHECK_BITS;

/// What most steps need to know of a replica's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Summary {
    pub vote: Vote,
    /// The key written last, if there is any key.
    pub subject: Option<Fingerprint>,
    /// The bucket holds keys besides the subject, or some entry of a transaction, or it is
    /// [guarded](crate::State::guarded). So no call misses an intent or a guard.
    pub neighbours: bool,
    /// This state's step began, as far as the subject goes, with a put that had no condition.
    pub blind: bool,
    /// The record has something that the next state must carry on, such as credits. So nobody writes from
    /// the summary alone. It is also set for a state that is both blind and guarded: see [`Summary::may_rest_on_time`].
    pub read_record: bool,
    /// The subject has the first version of this state's step, and no deadline, and is no collection.
    pub plain: bool,
    /// See [`State::unborn`](crate::State::unborn). That is rare, so only the record says it.
    pub unborn: bool,
    /// At least that of the state's [`Credits`].
    pub since: u64,
    /// The state's author has seen it committed, so it needs no credit. Only a mark says that.
    pub author_knows: bool,
}

impl State {
    /// Whether the summaries of the next states could not tell that no credit has been dropped since this one.
    #[inline]
    pub fn leaps_far(&self) -> bool {
        let distance = 2 * self.leap.saturating_sub(self.rank.seq);
        let packed = || SUMMARY_RANK.pack(Rank { seq: self.leap, ..self.rank }, distance);
        distance > 0 && packed().is_some_and(|packed| SUMMARY_RANK.unpack(packed).1 < distance)
    }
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
            read_record: !state.credits.given.is_empty() || state.leap != 0 || (state.blind && state.guarded),
            since: state.credits.since,
            author_knows: false,
        }
    }

    #[inline]
    pub fn rank(&self) -> Rank {
        self.vote.rank
    }

    /// The same, but as decided as an earlier summary of this head has shown it.
    #[inline]
    pub fn or_known(self, known: Option<Summary>) -> Summary {
        match known.filter(|known| known.vote.is_decided()) {
            Some(known) => Summary {
                vote: self.vote.decided(),
                author_knows: self.author_knows || known.author_knows,
                ..self
            },
            None => self,
        }
    }

    /// The state, as far as a write needs it that replaces all its keys.
    #[inline]
    pub fn outline(&self) -> State {
        State {
            rank: self.rank(),
            credits: Credits { since: self.since, given: Vec::new() },
            ..State::default()
        }
    }

    /// For a blind state: false if its step certainly did not depend on the time.
    #[inline]
    pub fn may_rest_on_time(&self) -> bool {
        self.neighbours && self.read_record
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
    pub mark: [u64; 3],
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

fn pledge_words(geometry: &Geometry, bucket: Bucket, head: u64, summary: &Summary) -> [u64; 3] {
    let Vote { rank, id, .. } = summary.vote;
    let pledge = checksum_words(geometry.seed, [rank.generation.0, rank.seq, id]);
    let [fields, pledge, tie] = tied_words(geometry, bucket, head, summary.author_knows.into(), pledge);
    [fields, pledge, tie ^ PLEDGED]
}

impl Slot {
    /// What a slot of a new array holds.
    pub fn initial(geometry: &Geometry, bucket: Bucket) -> Slot {
        let head = Slot::initial_head(geometry, bucket.index);
        Slot { head, mark: folded_words(geometry, bucket, head) }
    }

    /// What each slot of an array is given when that is freed. Its head is not sound.
    pub fn freed(geometry: &Geometry, array: Array) -> Slot {
        Slot { head: 0, mark: [checksum_words(geometry.seed, [array.0.into()]); 3] }
    }

    /// The head of a bucket that has never been written. It is the same in every partition.
    #[inline]
    pub fn initial_head(geometry: &Geometry, index: u32) -> u64 {
        Head::Folded(Rank::default()).to_word(geometry, Bucket { index, ..Bucket::default() })
    }

    /// The mark for `head`, whose state is committed. The `summary` must have been made from its header.
    #[inline]
    pub fn mark_for(geometry: &Geometry, bucket: Bucket, head: u64, summary: &Summary) -> [u64; 3] {
        if Head::is_folded(head) {
            return folded_words(geometry, bucket, head);
        }
        Slot::summary_words(geometry, bucket, head, summary)
            .unwrap_or_else(|| pledge_words(geometry, bucket, head, summary))
    }

    /// Whether the mark is whole, and was made for this head.
    #[inline]
    pub fn is_marked(&self, geometry: &Geometry, bucket: Bucket) -> bool {
        let tied_head = self.tied_head(geometry, bucket);
        tied_head == self.head || tied_head ^ PLEDGED == self.head
    }

    /// Whether this is the folded slot of another bucket, whose head's short hash fits here by chance.
    #[inline]
    fn is_misplaced(&self, geometry: &Geometry, bucket: Bucket) -> bool {
        let named = Bucket::from_word(self.mark[1] ^ self.head);
        Head::is_folded(self.head) && named != bucket && self.mark == folded_words(geometry, named, self.head)
    }

    /// The head, if it is sound and belongs here.
    #[inline]
    pub fn sound_head(&self, geometry: &Geometry, bucket: Bucket) -> Option<Head> {
        Head::from_word(self.head, geometry, bucket).filter(|_| !self.is_misplaced(geometry, bucket))
    }

    /// What the slot and the `header` that its head names say together. `None` if the mark was made for another record.
    /// Head words repeat, so an earlier record of the bucket passes its checksum if the write that should have replaced
    /// it was lost.
    #[inline]
    pub fn summary_with(&self, geometry: &Geometry, bucket: Bucket, header: &Header) -> Option<Summary> {
        let summary = Summary::of(header);
        if Head::is_folded(self.head) || !self.is_marked(geometry, bucket) {
            return Some(summary);
        }
        let author_knows = (self.mark[0] ^ self.head) & 1 == 1;
        let summary = Summary { vote: summary.vote.decided(), author_knows, ..summary };
        (self.mark == Slot::mark_for(geometry, bucket, self.head, &summary)).then_some(summary)
    }

    /// Whether the mark was made for another record than `header`.
    #[inline]
    pub fn disowns(&self, geometry: &Geometry, bucket: Bucket, header: &Header) -> bool {
        self.summary_with(geometry, bucket, header).is_none()
    }

    #[inline]
    pub fn from_bytes(bytes: &[u8]) -> Slot {
        let word = |index: usize| u64::from_le_bytes(bytes.as_chunks().0[index]);
        Slot { head: word(0), mark: [word(1), word(2), word(3)] }
    }

    pub fn to_bytes(self) -> [u8; SLOT_BYTES] {
        let [fields, subject, tie] = self.mark;
        let words = [self.head, fields, subject, tie].map(u64::to_le_bytes);
        words.as_flattened().try_into().expect("a slot is four words")
    }

    /// The mark for `head`, unless the summary is one of the rare ones that do not fit.
    #[inline]
    fn summary_words(geometry: &Geometry, bucket: Bucket, head: u64, summary: &Summary) -> Option<[u64; 3]> {
        let rank = SUMMARY_RANK.pack(summary.rank(), summary.rank().seq - summary.since)?;
        if summary.unborn {
            return None;
        }
        let flags = [
            summary.plain,
            summary.subject.is_some(),
            summary.neighbours,
            summary.blind,
            summary.read_record,
            summary.author_knows,
        ];
        let fields = flags.into_iter().fold(rank, |fields, flag| fields << 1 | u64::from(flag));
        let subject = summary.subject.unwrap_or_default().0;
        Some(tied_words(geometry, bucket, head, fields, subject))
    }

    /// False if no mark with this slot's tie can count beside `head`, not even if a bit flips back.
    #[inline]
    pub fn may_vouch_for(&self, head: u64) -> bool {
        bits(self.mark[2] ^ head, 0, CHECK_BITS).count_ones() <= 1
    }

    /// The head that the mark was made for, if the mark is whole.
    #[inline]
    fn tied_head(&self, geometry: &Geometry, bucket: Bucket) -> u64 {
        let [fields, subject, tie] = self.mark;
        tie ^ tie_mask(geometry, bucket, fields, subject)
    }

    /// What the slot alone tells, which is always of a committed state. `None` means that the record must be read, or that the head is damaged.
    #[inline]
    pub fn summary(&self, geometry: &Geometry, bucket: Bucket) -> Option<Summary> {
        if Head::is_folded(self.head) {
            let Head::Folded(rank) = self.sound_head(geometry, bucket)? else { return None };
            return Some(Summary { vote: Vote::decided_at(rank), since: rank.seq, ..Summary::default() });
        }
        // The same bit flipped in the head and in the tie would pass, so the head's own check must hold too.
        if self.tied_head(geometry, bucket) != self.head || self.sound_head(geometry, bucket).is_none() {
            return None;
        }
        let [fields, subject, _] = self.mark.map(|word| word ^ self.head);
        let (rank, known) = SUMMARY_RANK.unpack(fields >> FLAG_BITS);
        Some(Summary {
            vote: Vote::decided_at(rank),
            plain: bits(fields, 5, 1) == 1,
            subject: (bits(fields, 4, 1) == 1).then_some(Fingerprint(subject)),
            neighbours: bits(fields, 3, 1) == 1,
            blind: bits(fields, 2, 1) == 1,
            read_record: bits(fields, 1, 1) == 1,
            author_knows: bits(fields, 0, 1) == 1,
            since: rank.seq.saturating_sub(known),
            unborn: false,
        })
    }

    /// The slot as it was when its mark named its head. A torn mark passes for such a one now and then, so only the
    /// record that it names can confirm this.
    #[inline]
    pub fn as_marked(&self, geometry: &Geometry, bucket: Bucket) -> Slot {
        Slot { head: self.tied_head(geometry, bucket), ..*self }
    }

    /// The committed state that the mark speaks of, even if the head has moved on. Its `subject` confirms it.
    #[inline]
    pub fn marked_write_of(
        &self,
        geometry: &Geometry,
        bucket: Bucket,
        subject: Fingerprint,
    ) -> Option<Summary> {
        self.as_marked(geometry, bucket).summary(geometry, bucket).filter(|it| it.subject == Some(subject))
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
        let named = Bucket::from_word(self.mark[1] ^ self.head).partition.0;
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
    /// or two if the mark still names it. A sweep keeps what this names, so that such damage destroys no evidence.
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
        let vote_under = |head| Some(Slot { head, ..*self }.summary(geometry, bucket)?.vote);
        let exactly = self.readable_head(geometry, bucket).and_then(vote_under);
        // The mark may be that of an earlier head.
        // It has only that head's short check, which a run of wiped or freed slots would pass now and then.
        let is_blank = self.mark == [self.mark[0]; 3];
        let trace = vote_under(self.tied_head(geometry, bucket)).filter(|_| !is_blank);
        if self.is_quarantined() {
            return Answer::Quarantined(exactly.or(trace).map(|vote| vote.rank));
        }
        let trace = trace.map(|vote| Remains::Trace(vote.rank));
        Answer::Damaged(exactly.map(Remains::Exactly).or(trace).unwrap_or(Remains::Nothing))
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
