//! A record of every state that any box has held, and of which were committed. No node has this knowledge.
//!
//! Beside the rules of [rounds](super::rounds), the ledger demands:
//!
//! - Every quorum has the last committed seq or a later one, also after a power loss.
//! - So have all three replicas, while two of them show one calm.
//! - A replica that has caught up has all that was committed before it began.
//! - Nothing destroys the last evidence of a committed state.
//! - A head that is in use changes only by CAS.
//!
//! A box that mishandles sectors breaks these rules by itself, so they hold only for the others.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use fabric::Time;
use fabric::wire::Verb;
use layout::{Array, Bucket, Version};

use super::Auditor;
use super::catch_ups::CatchUps;
use super::lineage::Lineage;
use super::rounds::Rounds;
use crate::anatomy::{Anatomy, MapFacts, Place, StateFacts};
use crate::machine::{Access, ModelBox, Observer, Process};

/// A node, a box and a slot.
type SwapSite = (String, String, u64);

pub struct Ledger {
    auditor: Rc<Auditor>,
    rounds: Rounds,
    /// An operator has accepted the loss of these, so no rule holds for them any more.
    salvaged: RefCell<BTreeSet<Bucket>>,
    /// An operator has given these boxes up, with whatever evidence they hold.
    written_off: RefCell<BTreeSet<String>>,
    /// By box: the newest map that had been shown when it last got another disk.
    disk_replaced_at: RefCell<BTreeMap<String, u64>>,
    /// Each of these swaps has wiped the last evidence, a mark, and its head is to follow while its box runs.
    marks_wiped: RefCell<BTreeMap<SwapSite, (Bucket, Rc<Process>)>>,
    catch_ups: CatchUps,
    maps_judged: Cell<usize>,
    /// The last verb may have calmed a zone.
    has_calmed: Cell<bool>,
}

impl Ledger {
    pub fn new(auditor: &Rc<Auditor>) -> Rc<Ledger> {
        let ledger = Rc::new(Ledger {
            auditor: auditor.clone(),
            rounds: Rounds::new(auditor.clone()),
            salvaged: RefCell::default(),
            written_off: RefCell::default(),
            disk_replaced_at: RefCell::default(),
            marks_wiped: RefCell::default(),
            catch_ups: CatchUps::default(),
            maps_judged: Cell::default(),
            has_calmed: Cell::default(),
        });
        auditor.ledger.replace(Rc::downgrade(&ledger));
        ledger
    }

    pub fn accept_loss_of(&self, bucket: Bucket) {
        self.salvaged.borrow_mut().insert(bucket);
        self.auditor.unprovable.borrow_mut().insert(bucket);
        self.rounds.lineages.borrow_mut().remove(&bucket);
    }

    pub fn write_off(&self, address: &str) {
        self.written_off.borrow_mut().insert(address.into());
    }

    /// To be called just before a box loses its disk.
    pub fn note_replacement(&self, model: &ModelBox) {
        let version = self.auditor.shown.borrow().keys().last().copied().unwrap_or(0);
        self.disk_replaced_at.borrow_mut().insert(model.address.clone(), version);
        self.note_harm();
    }

    /// To be called just before a box is damaged.
    pub fn note_harm(&self) {
        self.rounds.harmed_at.set(Some(self.auditor.world.now()));
    }

    /// How often each rare turn of the agreement has been taken.
    pub fn counts(&self) -> BTreeMap<&'static str, u64> {
        let mut counts = BTreeMap::from([("late marks", self.rounds.late_marks.get())]);
        for (way, was_taken) in self.rounds.lineages.borrow().values().flat_map(Lineage::ways) {
            *counts.entry(way).or_default() += u64::from(was_taken);
        }
        counts
    }

    pub(super) fn note_answer(&self, name: &[u8], version: Version) -> Result<(), String> {
        self.rounds.tell(name, version)?;
        self.auditor.homes(name).into_iter().try_for_each(|bucket| self.quorums_remember(bucket))
    }

    pub(super) fn has_seen_version(&self, name: &[u8], version: Version) -> bool {
        self.rounds.made_in(name, version).is_some()
    }

    /// Whether `name` was in every committed state from `began` to `ended`, with no deadline.
    pub fn was_present_throughout(&self, name: &[u8], began: Time, ended: Time) -> bool {
        let (key, homes) = (self.auditor.plan.geometry.fingerprint(name), self.auditor.homes(name));
        let lineages = self.rounds.lineages.borrow();
        let has_key = |state: &StateFacts| state.is_unborn || state.has_key_without_deadline(key);
        // From the key's last bucket back to the one that it had at first. Each counts until the next is born.
        let mut until = ended;
        for (turn, bucket) in homes.iter().enumerate().rev() {
            let lineage = lineages.get(bucket);
            let born_at = if turn == 0 { Some(Time::ZERO) } else { lineage.and_then(Lineage::born_at) };
            if born_at.is_some_and(|it| it < began) {
                let states = lineage.and_then(|it| it.current_between(began, until));
                return states.is_some_and(|states| states.into_iter().all(has_key));
            }
            if self.salvaged.borrow().contains(bucket)
                || lineage.is_some_and(|it| !it.made_by(until).all(has_key))
            {
                return false;
            }
            until = born_at.map_or(until, |it| it.min(until));
        }
        false
    }

    /// Whether no replica had ever held `name` by the time `ended`.
    pub fn was_never_present(&self, name: &[u8], ended: Time) -> bool {
        let key = self.auditor.plan.geometry.fingerprint(name);
        let lineages = self.rounds.lineages.borrow();
        let was_held = |lineage: &Lineage| lineage.made_by(ended).any(|state| state.has_key(key));
        let may_have_held =
            |bucket| self.salvaged.borrow().contains(bucket) || lineages.get(bucket).is_some_and(was_held);
        !self.auditor.homes(name).iter().any(may_have_held)
    }

    /// To be called at the end of a run. Only the death of its link or its box may keep a head from following its wipe.
    pub fn has_no_head_overdue(&self) -> Result<(), String> {
        let replaced = self.marks_wiped.borrow();
        let overdue = replaced.iter().find(|(_, (_, target))| target.is_alive());
        overdue.map_or(Ok(()), |((mender, address, _), (bucket, _))| {
            Err(format!(
                "{mender} replaced the last evidence of bucket {bucket} on {address}, and sent no head"
            ))
        })
    }

    fn committed_seq(&self, bucket: Bucket) -> Option<u64> {
        self.rounds.lineages.borrow().get(&bucket)?.committed_seq()
    }

    /// Has the rounds take note of a verb, which may show a commit.
    fn follow(&self, bucket: Bucket, note: impl FnOnce() -> Result<(), String>) -> Result<(), String> {
        let before = self.committed_seq(bucket);
        note()?;
        if self.committed_seq(bucket) == before { Ok(()) } else { self.quorums_remember(bucket) }
    }

    fn all_quorums_remember(&self) -> Result<(), String> {
        self.rounds.lineages.borrow().keys().try_for_each(|&bucket| self.quorums_remember(bucket))
    }

    /// A quorum is two active positions, or all three. A damaged replica is part of none.
    fn quorums_remember(&self, bucket: Bucket) -> Result<(), String> {
        let Some((seq, map)) = self.committed_seq(bucket).zip(self.auditor.newest_map()) else {
            return Ok(());
        };
        let generation = map.partition(bucket.partition).membership.generation();
        let (mut lagging, mut calms) = (Vec::new(), Vec::new());
        for replica in map.replicas(bucket.partition) {
            let model = self.auditor.running_box(&replica).filter(|it| !it.mishandles_sectors.get());
            let Some(model) = model else { continue };
            let anatomy = self.auditor.anatomy(model);
            let heads = anatomy.possible_heads(anatomy.plan.slot(replica.array, bucket.index));
            calms.extend(anatomy.calm(replica.array, bucket.index, generation));
            let mut headers = heads.iter().filter_map(|&it| anatomy.header(bucket, it));
            if !replica.is_incoming && headers.any(|header| header.state.rank.seq < seq) {
                lagging.push(replica);
            }
        }
        let is_calm = (1..calms.len()).any(|nth| calms[..nth].contains(&calms[nth]));
        if let Some(replica) = lagging.first().filter(|_| is_calm) {
            return Err(format!("{} lacks bucket {bucket}'s committed state in a calm", replica.address));
        }
        if lagging.len() == 3 || lagging.iter().filter(|replica| replica.is_active).count() >= 2 {
            return Err(format!("a quorum lacks bucket {bucket}'s committed state"));
        }
        Ok(())
    }

    /// The slot at `slot` is about to show the seq `left`, or none.
    fn spares_evidence(
        &self,
        target: Anatomy,
        bucket: Bucket,
        slot: u64,
        left: Option<u64>,
    ) -> Result<(), String> {
        // The state in which every bucket begins is of no write.
        let committed = self.committed_seq(bucket).filter(|&seq| seq != 0);
        let is_evidence = |anatomy: Anatomy, slot: u64| {
            anatomy.seq_shown(bucket, slot, anatomy.model.word(slot)) >= committed
        };
        if self.written_off.borrow().contains(&target.model.address)
            || target.model.mishandles_sectors.get()
            || left >= committed
            || !is_evidence(target, slot)
        {
            return Ok(());
        }
        let has_other_evidence = |model: &Rc<ModelBox>| {
            let anatomy = self.auditor.anatomy(model);
            let is_other = |&other: &u64| other != slot || model.address != target.model.address;
            anatomy.slots_of(bucket).filter(is_other).any(|other| is_evidence(anatomy, other))
        };
        if self.auditor.boxes.iter().any(has_other_evidence) {
            return Ok(());
        }
        Err(format!("destroys the last evidence of bucket {bucket}'s committed state"))
    }

    /// Whether no commit can rest on an array alone. It is the new end of a move that was abandoned, or an old disk
    /// has brought it back after its replica was given up.
    fn was_abandoned(&self, model: &ModelBox, array: Array) -> bool {
        let shown = self.auditor.shown.borrow();
        let since = self.disk_replaced_at.borrow().get(&model.address).copied().unwrap_or(0);
        let mut replicas = shown.range(since..).rev().flat_map(|(_, map)| map.all_replicas());
        let last = replicas.find(|it| it.address == model.address && it.array == array);
        last.is_none_or(|it| it.is_incoming || Some(it.owner) != self.auditor.anatomy(model).owner(array))
    }

    fn judge(&self, access @ &Access { sender, target, verb, .. }: &Access) -> Result<(), String> {
        let anatomy = self.auditor.anatomy(target);
        let bucket_at = |array, index| {
            // Servers go by the map, whatever has become of the box's table of arrays.
            let mapped = || {
                let map = self.auditor.newest_map().filter(|_| target.mishandles_sectors.get())?;
                let replica =
                    map.all_replicas().find(|it| it.address == target.address && it.array == array)?;
                Some(Bucket { partition: replica.owner.partition, index })
            };
            mapped()
                .or(anatomy.bucket(array, index))
                .filter(|bucket| !self.salvaged.borrow().contains(bucket))
        };

        for array in
            anatomy.arrays_destroyed_by(verb).into_iter().filter(|&it| !self.was_abandoned(target, it))
        {
            for bucket in (0..anatomy.buckets()).filter_map(|it| bucket_at(array, it)) {
                self.spares_evidence(anatomy, bucket, anatomy.plan.slot(array, bucket.index), None)?;
            }
        }
        let address = verb.span().0;
        // They go by the map for its level too.
        let map = self.auditor.newest_map().filter(|_| target.mishandles_sectors.get());
        let level = map.and_then(|map| Some(map.member(map.find(&target.address)?)?.level));
        let place = anatomy.place_at_level(level.unwrap_or(0).max(anatomy.level()), address);
        let swap_at = |slot| (sender.name.clone(), target.address.clone(), slot);
        // Won or lost, such a swap must be of a state that is built on what the mark showed.
        if let (Verb::Cas { new, .. }, Place::Head { array, index }) = (verb, place)
            && self.marks_wiped.borrow_mut().remove(&swap_at(address)).is_some()
            && let Some(bucket) = bucket_at(array, index)
            && anatomy.seq_shown(bucket, address, new) < self.committed_seq(bucket)
        {
            return Err(format!("has destroyed the last evidence of bucket {bucket}'s committed state"));
        }
        match (verb, place) {
            (Verb::Cas { expected, .. }, _) if target.word(address) != expected => Ok(()),
            (Verb::Cas { new, .. }, Place::Head { array, index }) => {
                let Some(bucket) = bucket_at(array, index) else { return Ok(()) };
                self.spares_evidence(anatomy, bucket, address, anatomy.seq_shown(bucket, address, new))?;
                self.follow(bucket, || self.rounds.swap(access, bucket, array, new))
            }
            (Verb::Write { bytes, .. }, Place::Alarm { array, .. }) => {
                layout::words(bytes).take(1).for_each(|word| self.rounds.alarm(target, array, address, word));
                self.has_calmed.set(anatomy.alarm_at(address) != address);
                Ok(())
            }
            (Verb::Write { .. }, Place::Mark { array, index }) if !anatomy.covers_a_head(access.whole) => {
                let Some(bucket) = bucket_at(array, index) else { return Ok(()) };
                let slot = anatomy.plan.slot(array, index);
                if let Verb::Write { bytes, .. } = access.whole
                    && let Ok(mark) = Vec::from_iter(layout::words(bytes)).try_into()
                {
                    return self.follow(bucket, || self.rounds.mark(access, bucket, slot, mark));
                }
                // Beside a sound record, the mark is no evidence of its own.
                let is_alone =
                    target.was_ever_damaged() && anatomy.state(bucket, target.word(slot)).is_none();
                if is_alone && self.spares_evidence(anatomy, bucket, slot, None).is_err() {
                    self.marks_wiped.borrow_mut().insert(swap_at(slot), (bucket, target.process()));
                }
                Ok(())
            }
            (Verb::Write { .. }, Place::Head { array, index } | Place::Mark { array, index })
                if anatomy.bucket(array, index).is_some()
                    && !self.auditor.damaged.borrow().contains(&target.address) =>
            {
                Err("writes to a head without CAS".into())
            }
            // The auditor has just seen this verb, and noted its map.
            (Verb::Write { .. }, Place::Shown) => {
                let maps = self.auditor.shown.borrow().len();
                if self.maps_judged.replace(maps) == maps {
                    return Ok(());
                }
                self.catch_ups.judge_new_map(&self.auditor, &self.rounds.lineages.borrow())?;
                self.all_quorums_remember()
            }
            _ => Ok(()),
        }
    }
}

impl Observer for Ledger {
    fn before(&self, access: &Access) -> bool {
        if self.has_calmed.take() {
            self.all_quorums_remember().unwrap_or_else(|breach| self.auditor.world.fail(breach));
        }
        if !matches!(access.verb, Verb::Read { .. }) {
            self.auditor.report(access, self.judge(access));
        }
        false
    }

    fn hung_up(&self, sender: &Process, target: &ModelBox) {
        let is_cut_off =
            |(mender, address, _): &SwapSite| *mender == sender.name && *address == target.address;
        self.marks_wiped.borrow_mut().retain(|swap, _| !is_cut_off(swap));
    }

    fn flushed(&self, target: &ModelBox) {
        self.rounds.flushed(target);
    }
}
