//! **A replica that becomes active holds every state that was answered with its help, unless it is trusted.**
//!
//! This audit watches every pool, in seeds and scripts alike. It judges each activation twice:
//!
//! - **On the disk that the box has.** The replica must hold what callers have been told of, unless both others do, or
//!   its commit note makes calls wait for that state. Not every caller is in sight, so a disk that its witnesses expose must hold
//!   all that another replica had when it came.
//! - **On any disk that the box might have had,** since a mender cannot tell. The replica must have caught up beside both
//!   others, or one mender must have read the notes of most of the box's witnesses under this boot.
//!
//! A map's mark of a trusted replica is an excuse, so an operator's word must stand behind it.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use fabric::Time;
use fabric::wire::Verb;
use layout::{BoxId, Bucket, CommitNote, Map, MapVersion, PartitionId, Scratch, Series};
use protocol::{BoxSet, Rank};

use super::Auditor;
use crate::anatomy::{MapFacts, Place, ReplicaFacts};
use crate::machine::{Access, ModelBox, Observer};

/// The highest seq that has been answered with the help of each box.
#[derive(Default)]
pub struct Answers(RefCell<BTreeMap<(Bucket, String), u64>>);

impl Auditor {
    /// Notes which boxes have helped to tell a caller of this version of a key.
    pub fn note_answer(&self, key: &[u8], version: u64) {
        let seq = self.seq_of(key, version);
        let bucket = self.homes_since(key, seq)[0];
        for model in &self.boxes {
            let mut slots = self.anatomy(model).slots_of(bucket);
            if slots.any(|slot| self.durable_rank(model, bucket, slot).is_some_and(|it| it.seq >= seq)) {
                let mut answers = self.answers.0.borrow_mut();
                let answered = answers.entry((bucket, model.address.clone())).or_default();
                *answered = seq.max(*answered);
            }
        }
    }

    /// The same for a put, whose reply has no version. `is_its` recognises its value.
    pub fn note_put(&self, key: &[u8], is_its: impl Fn(&[u8]) -> bool) {
        let bucket = *self.homes(key).last().expect("a key has a home");
        let version_on = |model: &Rc<ModelBox>| self.anatomy(model).version_of_value(bucket, key, &is_its);
        if let Some(version) = self.boxes.iter().find_map(version_on) {
            self.note_answer(key, version);
        }
    }

    /// The highest seq of a bucket that has been answered with the help of a box.
    pub(super) fn answered_with(&self, bucket: Bucket, address: &str) -> Option<u64> {
        self.answers.0.borrow().get(&(bucket, address.into())).copied()
    }

    /// The lowest rank that a power loss could leave in a slot. `None` if it might leave nothing that can be read.
    fn durable_rank(&self, model: &ModelBox, bucket: Bucket, slot: u64) -> Option<Rank> {
        let anatomy = self.anatomy(model);
        let rank = |head| anatomy.state(bucket, head).filter(|_| !anatomy.is_quarantined(head));
        anatomy.possible_heads(slot).into_iter().map(|head| rank(head).map(|it| it.rank)).min()?
    }

    pub(super) fn rank_of(&self, replica: &ReplicaFacts, bucket: Bucket) -> Option<Rank> {
        let model = self.model_at(replica.address)?;
        let anatomy = self.anatomy(model);
        (anatomy.owner(replica.array) == Some(replica.owner) && bucket.index < anatomy.buckets())
            .then(|| self.durable_rank(model, bucket, self.plan.slot(replica.array, bucket.index)))?
    }

    /// The secured seq in a replica's commit note, on its medium.
    fn noted_seq(&self, replica: &ReplicaFacts, bucket: Bucket, near: Rank) -> Option<u64> {
        let (model, address) = (self.model_at(replica.address)?, self.plan.note(replica.array, bucket.index));
        let note = CommitNote([0, 8, 16].map(|offset| model.word(address + offset)));
        Some(note.decode(&self.plan.geometry, bucket, near.generation(), near).secured_seq)
    }
}

/// A mender's read of one witness's note.
struct NoteRead {
    mender: String,
    witness: String,
    at: Time,
    word: u64,
}

pub struct ActivationAudit {
    auditor: Rc<Auditor>,
    /// The last that has been written on a label.
    map: RefCell<Option<Map>>,
    judged: RefCell<BTreeSet<(u64, u64)>>,
    /// By the address of the note, since the last map.
    reads: RefCell<BTreeMap<u64, Vec<NoteRead>>>,
    /// By mender and boot: the witnesses whose sound notes it has read.
    heard: RefCell<BTreeMap<(u64, String), BoxSet>>,
    /// The boots under which a box's disk has been checked, or has nothing left that could be believed.
    cleared: RefCell<BTreeSet<u64>>,
    /// The maps that an operator has written. A series that begins in one takes its disk on that word.
    recovered: RefCell<BTreeSet<MapVersion>>,
    /// The boots under which a mender has found the word that `trust-disk` leaves.
    trusted: RefCell<BTreeSet<u64>>,
    /// By the boot of a disk that is exposed: what the other replicas had when a mender last found it.
    arrears: RefCell<BTreeMap<u64, BTreeMap<Bucket, Rank>>>,
}

fn buckets(map: &Map, partition: PartitionId) -> impl Iterator<Item = Bucket> {
    (0..map.buckets(partition)).map(move |index| Bucket { partition, index })
}

impl ActivationAudit {
    pub fn new(auditor: Rc<Auditor>) -> ActivationAudit {
        let (map, judged, reads, heard, cleared, recovered, trusted, arrears) = Default::default();
        ActivationAudit { auditor, map, judged, reads, heard, cleared, recovered, trusted, arrears }
    }

    fn note_session(&self, model: &ModelBox) -> Option<()> {
        let (auditor, map) = (&self.auditor, self.map.borrow());
        let (map, boot) = (map.as_ref()?, model.greeting().boot.0);
        self.arrears.borrow_mut().remove(&boot);
        let box_id = map.find(&model.address)?;
        let notch = auditor.anatomy(model).notch(map.series(box_id)?)?;
        let higher = auditor.notes_of(map, box_id).into_iter().filter(|it| it.1 > Some(notch));
        map.member(box_id)?.witnesses.can_note(higher.map(|it| it.0).collect()).then_some(())?;
        let elsewhere = |bucket: Bucket| {
            let replicas = Vec::from_iter(map.replicas(bucket.partition));
            // A position that is being moved holds only what both its ends do.
            let at_position = |one: &ReplicaFacts| {
                let ends = replicas.iter().filter(|it| it.position == one.position);
                ends.map(|it| auditor.rank_of(it, bucket)).min()?
            };
            let others = replicas.iter().filter(|it| !it.is_incoming && it.address != model.address);
            Some((bucket, others.filter_map(at_position).max()?))
        };
        let arrears = map.replicas_on(box_id).flat_map(|(id, ..)| buckets(map, id)).filter_map(elsewhere);
        self.arrears.borrow_mut().insert(boot, arrears.collect());
        Some(())
    }

    /// Takes in what has been read of a box's notes, by the lists of `map`.
    fn review(&self, map: &Map, box_id: BoxId, model: &ModelBox) -> Option<()> {
        let (boot, series, member) = (model.greeting().boot, map.series(box_id)?, map.member(box_id)?);
        let mut heard = self.heard.borrow_mut();
        let reads = self.reads.borrow_mut().remove(&series.note_address()).unwrap_or_default();
        for read in reads.into_iter().filter(|it| it.at >= model.booted_at.get()) {
            let keeper = map.find_any(&read.witness).filter(|&it| series.note(it, read.word).is_some());
            let witnesses = heard.entry((boot.0, read.mender)).or_default();
            *witnesses = *witnesses | keeper.into_iter().collect();
        }
        let mut by_menders = heard.range((boot.0, String::new())..).take_while(|it| it.0.0 == boot.0);
        let is_checked = by_menders.any(|(_, &witnesses)| map.has_most_seats(box_id, witnesses));
        let waits = |it: ReplicaFacts| it.address == member.address && !it.is_incoming && !it.is_active;
        let is_trusted = |it: ReplicaFacts| it.address == member.address && it.is_trusted;
        let is_vouched_for = member.witnesses.is_new()
            && (self.recovered.borrow().contains(&member.series) || map.all_replicas().any(is_trusted));
        if is_checked || is_vouched_for || (member.admits(boot) && !map.all_replicas().any(waits)) {
            self.cleared.borrow_mut().insert(boot.0);
        }
        Some(())
    }

    fn holds_what_it_must(
        &self,
        map: &Map,
        partition: PartitionId,
        replica: &ReplicaFacts,
    ) -> Result<(), String> {
        let auditor = &self.auditor;
        let (answers, arrears) = (auditor.answers.0.borrow(), self.arrears.borrow());
        let arrears = arrears.get(&replica.boot.0).filter(|_| !replica.is_incoming);
        for bucket in buckets(map, partition) {
            let answered = answers.get(&(bucket, replica.address.into())).copied();
            let owed = arrears.and_then(|it| it.get(&bucket)).copied();
            // A slot that cannot be read gives no answer.
            let held = (answered.is_some() || owed.is_some()).then(|| auditor.rank_of(replica, bucket));
            let Some(held) = held.flatten() else { continue };
            if let Some(owed) = owed.filter(|&owed| held < owed) {
                return Err(format!("on an exposed disk, which has {held} of bucket {bucket} for {owed}"));
            }
            let lacks =
                |it: &ReplicaFacts| auditor.rank_of(it, bucket).is_some_and(|it| Some(it.seq) < answered);
            let mut others =
                map.replicas(partition).filter(|it| !it.is_incoming && it.position != replica.position);
            // Catching up hands the note down too, which must not hide that it has left the state out.
            let is_awaited = |seq| {
                auditor.noted_seq(replica, bucket, held) >= Some(seq) && !self.has_caught_up(map, replica)
            };
            let is_lost = |seq| held.seq < seq && !is_awaited(seq);
            if let Some(seq) = answered.filter(|&seq| is_lost(seq) && others.any(|it| lacks(&it))) {
                return Err(format!(
                    "without seq {seq} of bucket {bucket}, which was answered with its help"
                ));
            }
        }
        Ok(())
    }

    /// Whether it has done so beside both others.
    fn has_caught_up(&self, map: &Map, replica: &ReplicaFacts) -> bool {
        let Some(model) = self.auditor.model_at(replica.address) else { return false };
        let others = map.replicas(replica.owner.partition).filter(|it| !it.is_incoming);
        let is_heard = |other: &ReplicaFacts| {
            other.address != replica.address
                && self.auditor.boards.have_heard(map, replica, model, other.address)
        };
        others.filter(is_heard).count() == 2
    }

    fn could_be_no_old_disk(&self, map: &Map, replica: &ReplicaFacts) -> Result<(), String> {
        let is_proved = replica.is_incoming
            || self.cleared.borrow().contains(&replica.boot.0)
            || self.trusted.borrow().contains(&replica.boot.0)
            || self.has_caught_up(map, replica);
        is_proved.then_some(()).ok_or("that has neither caught up, nor had most of its notes read".into())
    }

    fn judge(&self, old: &Map, new: &Map) -> Result<(), String> {
        let auditor = &self.auditor;
        for (box_id, member) in old.members() {
            auditor.model_at(&member.address).and_then(|model| self.review(old, box_id, model));
        }
        for (id, _) in old.each_partition() {
            for replica in old.replicas(id).filter(|it| !it.is_active) {
                let is_it =
                    |it: ReplicaFacts| it.is_active && it.has_site_of(&replica) && it.boot == replica.boot;
                let model = auditor.running_box(&replica).filter(|_| new.replicas(id).any(is_it));
                let Some(model) = model else { continue };
                let held = if replica.is_trusted {
                    // An operator has accepted the loss of what it lacks.
                    auditor.answers.0.borrow_mut().retain(|(bucket, _), _| bucket.partition != id);
                    Ok(())
                } else if model.mishandles_sectors.get() {
                    Ok(())
                } else {
                    self.holds_what_it_must(old, id, &replica)
                };
                held.and_then(|()| self.could_be_no_old_disk(old, &replica))
                    .map_err(|how| format!("activates a replica of {} {how}", replica.address))?;
            }
        }
        Ok(())
    }

    /// A blank replica is marked too, which takes a position that an operator has given up.
    fn trusts_only_on_a_word(&self, old: &Map, new: &Map) -> Result<(), String> {
        let is_unfounded = |replica: &ReplicaFacts| {
            let mut before = old.replicas(replica.owner.partition).filter(|it| !it.is_incoming);
            before.any(|it| it.has_site_of(replica) && it.owner == replica.owner && !it.is_trusted)
                && !self.trusted.borrow().contains(&replica.boot.0)
        };
        // After `recover-map`, a mender marks what it finds no proof for. The first map is that of `init`.
        let is_recovered = self.recovered.borrow().last() > Some(&MapVersion(1));
        // So does the first map of an election that has counted a trusted disk, and skips the maps that it may have missed.
        let has_word = |model: &Rc<ModelBox>| self.trusted.borrow().contains(&model.greeting().boot.0);
        let skips_maps = new.version.0 > old.version.0 + 1 && self.auditor.boxes.iter().any(has_word);
        let unfounded =
            new.all_replicas().filter(|it| it.is_trusted && !is_recovered && !skips_maps).find(is_unfounded);
        unfounded
            .map_or(Ok(()), |it| Err(format!("trusts {}, for which no operator has vouched", it.address)))
    }

    fn note_label(&self, access: &Access) -> Option<()> {
        let anatomy = self.auditor.anatomy(access.target);
        let new = anatomy.label_written_by(access)?.map;
        (!self.judged.borrow().contains(&new.ballot())).then_some(())?;
        if let Some(old) = anatomy.label().filter(|old| old.map.version.0 + 1 == new.version.0) {
            self.judged.borrow_mut().insert(new.ballot());
            self.auditor.report(access, self.judge(&old.map, &new));
            self.auditor.report(access, self.auditor.judge_drops(&old.map, &new));
        }
        if let Some(last) = self.map.borrow().as_ref().filter(|last| last.version < new.version) {
            self.auditor.report(access, self.trusts_only_on_a_word(last, &new));
        }
        self.map.replace(Some(new));
        Some(())
    }
}

impl Observer for ActivationAudit {
    fn before(&self, access @ &Access { sender, target, verb, .. }: &Access) -> bool {
        let is_operator = sender.name == "operator";
        if !sender.name.starts_with("mender") && !is_operator {
            return false;
        }
        let (address, now, anatomy) = (verb.span().0, self.auditor.world.now(), self.auditor.anatomy(target));
        let place = anatomy.place(address);
        if is_operator {
            let label = (place == Place::Label).then(|| anatomy.label_written_by(access)).flatten();
            self.recovered.borrow_mut().extend(label.map(|it| it.map.version));
            return false;
        }
        self.auditor.boards.note(access, place, now);
        match verb {
            Verb::Read { .. } if Series::NOTES.contains(&address) => {
                let (mender, witness) = (sender.name.clone(), target.address.clone());
                let read = NoteRead { mender, witness, at: now, word: target.word(address) };
                self.reads.borrow_mut().entry(address).or_default().push(read);
            }
            Verb::Read { .. }
                if address == Scratch::of(target.greeting()).trusted && target.word(address) != 0 =>
            {
                self.trusted.borrow_mut().insert(target.greeting().boot.0);
            }
            Verb::Cas { .. } if place.is_menders_lease() => _ = self.note_session(target),
            Verb::Write { .. } if place == Place::Label => _ = self.note_label(access),
            _ => {}
        }
        false
    }
}
