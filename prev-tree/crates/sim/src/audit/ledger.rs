//! A record of every state that any box has held, and of which were committed. No node has this knowledge.
//!
//! A state counts as committed once it has been durable at two positions of the newest map. That is never earlier than
//! the protocol's own rule says, so the ledger may miss a commit but never invents one. A commit is taken back
//! only if one of its two holders loses it before it has been secured, and no caller has seen it. The ledger demands:
//!
//! - No rank is given to two states.
//! - Every state above the last committed one descends from it, also in a disk image that would be believed.
//! - Every quorum has the last committed state or a later one, also after a power loss.
//! - No state comes to a replica against its promise, unless it is committed or two others have held it.
//! - Nothing destroys the last evidence of a committed state.
//! - A slot that is in use changes only by CAS.
//!
//! A box that mishandles sectors breaks these rules by itself, so they hold only for the others. Once it has given a
//! rank twice, or lost a state's parent, that bucket's family tree is unknown, and only the history judges the bucket.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use fabric::wire::Verb;
use fabric::{BootId, Time};
use layout::{Array, Bucket, Series};
use protocol::{Rank, View};

use super::Auditor;
use super::lineage::{Lineage, StateId};
use crate::anatomy::{Anatomy, MapFacts, Place, ReplicaFacts, StateFacts};
use crate::machine::{Access, ModelBox, Observer, Process};

/// A swap that has landed and is not yet durable.
struct Unflushed {
    /// Of its box. A power loss ends the matter.
    boot: BootId,
    bucket: Bucket,
    slot: u64,
    head: u64,
    state: StateId,
}

/// What a copy of a disk would have held just before the box lost something. The ledger judges it without
/// rolling the box back.
struct Image {
    address: String,
    series: Series,
    notch: protocol::Notch,
    /// Each with the address of its slot.
    states: Vec<(Bucket, u64, StateId)>,
}

/// A node, a box and a slot.
type SwapSite = (String, String, u64);

pub struct Ledger {
    auditor: Rc<Auditor>,
    lineages: RefCell<BTreeMap<Bucket, Lineage>>,
    unflushed: RefCell<Vec<Unflushed>>,
    images: RefCell<Vec<Image>>,
    /// An operator has accepted the loss of these, so no rule holds for them any more.
    salvaged: RefCell<BTreeSet<Bucket>>,
    /// A box that mishandles sectors has given one of their ranks twice, or lost a link of their tree.
    twinned: RefCell<BTreeSet<Bucket>>,
    /// The heads that such a box has taken after it had lost their records, each with its slot.
    hollow_heads: RefCell<BTreeSet<(u64, u64)>>,
    /// The buckets in which that was while it could give a rank twice. Such a twin first shows on a sound box.
    /// Each with the highest rank that had been given by then.
    hollow_twins: RefCell<BTreeMap<Bucket, Rank>>,
    /// The highest view that such a box has ever promised in each bucket.
    promises: RefCell<BTreeMap<Bucket, View>>,
    /// An operator has given these boxes up, with whatever evidence they hold.
    written_off: RefCell<BTreeSet<String>>,
    /// By box: the newest map that had been shown when it last got another disk.
    disk_replaced_at: RefCell<BTreeMap<String, u64>>,
    /// Each of these swaps has replaced the last evidence, a summary, and its head is to follow while its box runs.
    summaries_replaced: RefCell<BTreeMap<SwapSite, (Bucket, Rc<Process>)>>,
    maps_judged: Cell<usize>,
}

impl Ledger {
    pub fn new(auditor: Rc<Auditor>) -> Ledger {
        Ledger {
            auditor,
            lineages: RefCell::default(),
            unflushed: RefCell::default(),
            images: RefCell::default(),
            salvaged: RefCell::default(),
            twinned: RefCell::default(),
            hollow_heads: RefCell::default(),
            hollow_twins: RefCell::default(),
            promises: RefCell::default(),
            written_off: RefCell::default(),
            disk_replaced_at: RefCell::default(),
            summaries_replaced: RefCell::default(),
            maps_judged: Cell::default(),
        }
    }

    pub fn accept_loss_of(&self, bucket: Bucket) {
        self.salvaged.borrow_mut().insert(bucket);
        self.auditor.unprovable.borrow_mut().insert(bucket);
        self.forget(bucket);
    }

    /// Stops judging a bucket.
    fn excuse_twins_of(&self, bucket: Bucket) {
        self.twinned.borrow_mut().insert(bucket);
        self.forget(bucket);
    }

    pub fn buckets_twinned(&self) -> u64 {
        self.twinned.borrow().len() as u64
    }

    fn forget(&self, bucket: Bucket) {
        self.lineages.borrow_mut().remove(&bucket);
        self.unflushed.borrow_mut().retain(|swap| swap.bucket != bucket);
    }

    pub fn write_off(&self, address: &str) {
        self.written_off.borrow_mut().insert(address.into());
    }

    /// To be called just before a box loses its disk.
    pub fn note_replacement(&self, model: &ModelBox) {
        let version = self.auditor.shown.borrow().keys().last().copied().unwrap_or(0);
        self.disk_replaced_at.borrow_mut().insert(model.address.clone(), version);
        self.note_harm(model);
    }

    /// To be called once a box has an old disk that its witnesses may let pass.
    pub fn note_unexposed_disk(&self, model: &ModelBox) {
        let (anatomy, Some(map)) = (self.auditor.anatomy(model), self.auditor.newest_map()) else { return };
        for (&bucket, lineage) in self.lineages.borrow_mut().iter_mut() {
            let states = anatomy.slots_of(bucket).filter_map(|slot| anatomy.state(bucket, model.word(slot)));
            let held = states.map(|state| state.rank).max();
            for holder in map.replicas(bucket.partition).filter(|it| it.address == model.address) {
                lineage.go_back(&holder, held, self.auditor.seq_seen(bucket));
            }
        }
    }

    /// To be called just before a box is damaged.
    pub fn note_harm(&self, model: &ModelBox) {
        let anatomy = self.auditor.anatomy(model);
        let series = self.auditor.newest_map().and_then(|map| map.series(map.find(&model.address)?));
        let Some((series, notch)) = series.and_then(|series| Some((series, anatomy.notch(series)?))) else {
            return;
        };
        let lineages = self.lineages.borrow();
        let held = |(bucket, slot)| {
            let state = anatomy.state(bucket, model.word(slot))?;
            Some((bucket, slot, lineages.get(&bucket)?.find(&state)?))
        };
        self.images.borrow_mut().push(Image {
            address: model.address.clone(),
            series,
            notch,
            states: anatomy.slots().filter_map(held).collect(),
        });
    }

    /// Whether `name` was in every committed state from `began` to `ended`, with no deadline.
    pub fn was_present_throughout(&self, name: &[u8], began: Time, ended: Time) -> bool {
        let (key, homes) = (self.auditor.plan.geometry.fingerprint(name), self.auditor.homes(name));
        let lineages = self.lineages.borrow();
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
        let lineages = self.lineages.borrow();
        let was_held = |lineage: &Lineage| lineage.made_by(ended).any(|state| state.has_key(key));
        let may_have_held =
            |bucket| self.salvaged.borrow().contains(bucket) || lineages.get(bucket).is_some_and(was_held);
        !self.auditor.homes(name).iter().any(may_have_held)
    }

    /// To be called at the end of a run. Only the death of its link or its box may keep a head from following its summary.
    pub fn has_no_head_overdue(&self) -> Result<(), String> {
        let replaced = self.summaries_replaced.borrow();
        let overdue = replaced.iter().find(|(_, (_, target))| target.is_alive());
        overdue.map_or(Ok(()), |((mender, address, _), (bucket, _))| {
            Err(format!(
                "{mender} replaced the last evidence of bucket {bucket} on {address}, and sent no head"
            ))
        })
    }

    fn committed_rank(&self, bucket: Bucket) -> Option<Rank> {
        self.lineages.borrow().get(&bucket)?.committed_rank()
    }

    fn note_swap(
        &self,
        target: &Rc<ModelBox>,
        bucket: Bucket,
        array: Array,
        head: u64,
    ) -> Result<(), String> {
        let anatomy = self.auditor.anatomy(target);
        let now = self.auditor.world.now();
        let slot = anatomy.plan.slot(array, bucket.index);
        let is_sound = !target.mishandles_sectors.get();
        // A head comes back with its sector, or because two writers have been given the place of its record.
        let was_given_twice = |record| {
            anatomy.plan.segment_of(record).is_some_and(|(segment, _)| {
                let plan = anatomy.plan;
                target.was_harmed_in(plan.segment_word(segment)..plan.segment_word(segment + 1))
                    || target.was_harmed_in(plan.holes(segment)..plan.holes(segment + 1))
            })
        };
        let may_give_twice = !is_sound
            && (target.was_harmed_in(slot..slot + 8)
                || anatomy.reach(bucket, target.word(slot)).next().is_some_and(was_given_twice));
        let Some(facts) = anatomy.state(bucket, head) else {
            let top = self.lineages.borrow().get(&bucket).and_then(Lineage::top_rank);
            self.hollow_twins.borrow_mut().extend(top.filter(|_| may_give_twice).map(|top| (bucket, top)));
            self.hollow_heads.borrow_mut().extend((!is_sound).then_some((slot, head)));
            return Ok(());
        };
        let rank = facts.rank;
        let mut lineages = self.lineages.borrow_mut();
        let lineage = lineages.entry(bucket).or_insert_with(|| self.first_lineage(bucket));
        if may_give_twice {
            lineage.allow_second_start(&facts, now);
        }
        let state = lineage.enter(facts, &target.address, now);
        // The writer knows a state whose record the box has lost, and may build on it. The ledger does not.
        let is_orphan = state.is_some_and(|state| lineage.would_undo_commit(state))
            && self.hollow_heads.borrow().contains(&(slot, target.word(slot)));
        let may_be_hollow = self.hollow_twins.borrow().get(&bucket).is_some_and(|&top| rank <= top);
        let is_twin = state.is_none() && (may_give_twice || may_be_hollow);
        if is_twin || (is_orphan && !is_sound) {
            drop(lineages);
            self.excuse_twins_of(bucket);
            return Ok(());
        }
        let state = state.ok_or_else(|| format!("gives {rank} of bucket {bucket} to a second state"))?;
        if is_sound
            && anatomy.overrides_promise(bucket, target.word(slot), head)
            && lineage.holders(state).len() < 3
            && !lineage.was_committed(state)
        {
            return Err(format!("breaks a promise with {rank} of bucket {bucket}, which is not committed"));
        }
        if is_sound && lineage.would_undo_commit(state) {
            return Err(format!("publishes {rank} of bucket {bucket}, which lacks a committed state"));
        }
        if let Some(header) = anatomy.header(bucket, head).filter(|_| !is_sound) {
            let mut promises = self.promises.borrow_mut();
            let promised = promises.entry(bucket).or_default();
            *promised = header.promised.max(*promised);
            if may_give_twice && rank.view < *promised {
                // It may have forgotten that promise, and then this copy commits nothing.
                return Ok(());
            }
        }
        let boot = target.greeting().boot;
        self.unflushed.borrow_mut().push(Unflushed { boot, bucket, slot, head, state });
        Ok(())
    }

    /// What the boxes hold of a bucket before its first swap.
    fn first_lineage(&self, bucket: Bucket) -> Lineage {
        let mut lineage = Lineage::default();
        for model in &self.auditor.boxes {
            let anatomy = self.auditor.anatomy(model);
            for facts in anatomy.slots_of(bucket).filter_map(|slot| anatomy.state(bucket, model.word(slot))) {
                lineage.enter(facts, &model.address, self.auditor.world.now());
            }
        }
        lineage
    }

    fn note_durable(&self, swap: &Unflushed) -> Result<(), String> {
        let bucket = swap.bucket;
        let Some(map) = self.auditor.newest_map() else { return Ok(()) };
        let replicas: Vec<_> = map.replicas(bucket.partition).collect();
        let is_holder = |it: &&ReplicaFacts| {
            it.boot == swap.boot && self.auditor.plan.slot(it.array, bucket.index) == swap.slot
        };
        let Some(holder) = replicas.iter().find(is_holder) else { return Ok(()) };
        let mut lineages = self.lineages.borrow_mut();
        let lineage = lineages.get_mut(&bucket).expect("the swap was entered");
        if !lineage.note_durable(swap.state, holder, &replicas, self.auditor.world.now())? {
            return Ok(());
        }
        for image in self.images.borrow().iter().filter(|image| !self.is_exposed(image)) {
            let is_rival = |&(its, slot, state): &(Bucket, u64, StateId)| {
                its == bucket
                    && lineage.would_undo_commit(state)
                    && self.is_kept(&image.address, bucket, slot)
            };
            if image.states.iter().any(is_rival) {
                return Err(format!(
                    "an image of {} that passes its check would undo a commit",
                    image.address
                ));
            }
        }
        drop(lineages);
        self.quorums_remember(bucket)
    }

    /// Whether the newest map would believe what a box has in this slot.
    fn is_kept(&self, address: &str, bucket: Bucket, slot: u64) -> bool {
        let shown = self.auditor.shown.borrow();
        let mut replicas = shown.values().last().into_iter().flat_map(|map| map.replicas(bucket.partition));
        replicas.any(|it| it.address == address && self.auditor.plan.slot(it.array, bucket.index) == slot)
    }

    fn is_exposed(&self, image: &Image) -> bool {
        self.auditor.has_damaged_labels() || self.auditor.is_exposed(image.series, Some(image.notch))
    }

    /// A quorum is two active positions, or all three. A damaged replica is part of none.
    fn quorums_remember(&self, bucket: Bucket) -> Result<(), String> {
        let lineages = self.lineages.borrow();
        let Some((lineage, map)) = lineages.get(&bucket).zip(self.auditor.newest_map()) else {
            return Ok(());
        };
        let mut lagging = Vec::new();
        for replica in map.replicas(bucket.partition) {
            let model = self.auditor.running_box(&replica).filter(|it| !it.mishandles_sectors.get());
            let Some(model) = model else { continue };
            let anatomy = self.auditor.anatomy(model);
            let heads = anatomy.possible_heads(anatomy.plan.slot(replica.array, bucket.index));
            let states: Vec<StateFacts> = heads.iter().filter_map(|&it| anatomy.state(bucket, it)).collect();
            if !replica.is_incoming && states.iter().any(|state| Some(state.rank) < lineage.committed_rank())
            {
                lagging.push(replica);
            }
            if states.iter().filter_map(|state| lineage.find(state)).any(|it| lineage.would_undo_commit(it)) {
                return Err(format!("{} holds a rival of bucket {bucket}'s committed state", model.address));
            }
        }
        if lagging.len() == 3 || lagging.iter().filter(|replica| replica.is_active).count() >= 2 {
            return Err(format!("a quorum lacks bucket {bucket}'s committed state"));
        }
        Ok(())
    }

    /// The slot at `slot` is about to show the rank `left`, or none.
    fn spares_evidence(
        &self,
        target: Anatomy,
        bucket: Bucket,
        slot: u64,
        left: Option<Rank>,
    ) -> Result<(), String> {
        // The state in which every bucket begins is of no write, though promises may have been swapped in with it.
        let committed = self.committed_rank(bucket).filter(|&rank| rank != Rank::default());
        let is_evidence = |anatomy: Anatomy, slot: u64| {
            anatomy.rank_shown(bucket, slot, anatomy.model.word(slot)) >= committed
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

    fn judge(&self, &Access { sender, target, verb, .. }: &Access) -> Result<(), String> {
        let anatomy = self.auditor.anatomy(target);
        let bucket_at = |array, index| {
            let is_excused =
                |it: &Bucket| self.salvaged.borrow().contains(it) || self.twinned.borrow().contains(it);
            // Servers go by the map, whatever has become of the box's table of arrays.
            let mapped = || {
                let map = self.auditor.newest_map().filter(|_| target.mishandles_sectors.get())?;
                let replica =
                    map.all_replicas().find(|it| it.address == target.address && it.array == array)?;
                Some(Bucket { partition: replica.owner.partition, index })
            };
            mapped().or(anatomy.bucket(array, index)).filter(|bucket| !is_excused(bucket))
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
        // Won or lost, such a swap must be of a state that is built on what the summary showed.
        if let (Verb::Cas { new, .. }, Place::Head { array, index }) = (verb, place)
            && self.summaries_replaced.borrow_mut().remove(&swap_at(address)).is_some()
            && let Some(bucket) = bucket_at(array, index)
            && anatomy.rank_shown(bucket, address, new) < self.committed_rank(bucket)
        {
            return Err(format!("has destroyed the last evidence of bucket {bucket}'s committed state"));
        }
        match (verb, place) {
            (Verb::Cas { expected, .. }, _) if target.word(address) != expected => Ok(()),
            (Verb::Cas { new, .. }, Place::Head { array, index }) => {
                let Some(bucket) = bucket_at(array, index) else { return Ok(()) };
                self.spares_evidence(anatomy, bucket, address, anatomy.rank_shown(bucket, address, new))?;
                self.note_swap(target, bucket, array, new)
            }
            (Verb::Cas { .. }, Place::Summary { array, index }) => {
                let Some(bucket) = bucket_at(array, index) else { return Ok(()) };
                let slot = anatomy.plan.slot(array, index);
                // Beside a sound record, the summary is no evidence of its own.
                let is_alone =
                    target.was_ever_damaged() && anatomy.state(bucket, target.word(slot)).is_none();
                if is_alone && self.spares_evidence(anatomy, bucket, slot, None).is_err() {
                    self.summaries_replaced.borrow_mut().insert(swap_at(slot), (bucket, target.process()));
                }
                Ok(())
            }
            (Verb::Write { .. }, Place::Head { array, index } | Place::Summary { array, index })
                if anatomy.bucket(array, index).is_some()
                    && !self.auditor.damaged.borrow().contains(&target.address) =>
            {
                Err("writes to a slot without CAS".into())
            }
            // The auditor has just seen this verb, and noted its map.
            (Verb::Write { .. }, Place::Shown) => {
                let maps = self.auditor.shown.borrow().len();
                if self.maps_judged.replace(maps) == maps {
                    return Ok(());
                }
                self.images.borrow_mut().retain(|image| !self.is_exposed(image));
                self.lineages.borrow().keys().try_for_each(|&bucket| self.quorums_remember(bucket))
            }
            _ => Ok(()),
        }
    }
}

impl Observer for Ledger {
    fn before(&self, access: &Access) -> bool {
        if !matches!(access.verb, Verb::Read { .. }) {
            self.auditor.report(access, self.judge(access));
        }
        false
    }

    fn hung_up(&self, sender: &Process, target: &ModelBox) {
        let is_cut_off =
            |(mender, address, _): &SwapSite| *mender == sender.name && *address == target.address;
        self.summaries_replaced.borrow_mut().retain(|swap, _| !is_cut_off(swap));
    }

    fn flushed(&self, target: &ModelBox) {
        let anatomy = self.auditor.anatomy(target);
        let is_decided = |swap: &mut Unflushed| {
            swap.boot == target.greeting().boot && anatomy.possible_heads(swap.slot).len() == 1
        };
        let decided: Vec<_> = self.unflushed.borrow_mut().extract_if(.., is_decided).collect();
        for swap in decided.iter().filter(|swap| target.word(swap.slot) == swap.head) {
            if let Err(breach) = self.note_durable(swap) {
                self.auditor
                    .world
                    .fail(format!("{breach}, once {} has flushed bucket {}", target.address, swap.bucket));
            }
        }
    }
}
