//! Follows every swap, mark and alarm, and enters them in the [lineages](super::lineage).
//!
//! A state counts as committed once a node treats it so: by a mark, a decided copy, a state made from it, or an answer.
//! The votes must bear that out at that moment.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use fabric::Time;
use layout::{Array, Bucket, Head, Header, Map, Slot, Version};
use protocol::{Generation, ReplicaSet, Round};

use super::Auditor;
use super::ballots::{Ballot, Stay, Tally};
use super::lineage::{Lineage, StateId};
use crate::anatomy::{MapFacts, ReplicaFacts, StateFacts, span};
use crate::machine::{Access, ModelBox};

/// A box, and an address there.
type Word = (*const ModelBox, u64);

/// A head that has been swapped in.
struct Published {
    head: u64,
    header: Header,
    state: StateId,
    stay: Rc<Stay>,
}

pub struct Rounds {
    auditor: Rc<Auditor>,
    pub lineages: RefCell<BTreeMap<Bucket, Lineage>>,
    /// By slot, in order.
    published: RefCell<BTreeMap<Word, Vec<Published>>>,
    /// By slot: the last head, until it is durable. A power loss may leave it so.
    unflushed: RefCell<BTreeMap<Word, (u64, Rc<Stay>)>>,
    /// By alarm: how often it has been raised.
    alarms: RefCell<BTreeMap<Word, Rc<Cell<u64>>>>,
    /// The positions that have taken a head whose record a fault had spoiled.
    unreadable: RefCell<BTreeMap<Bucket, ReplicaSet>>,
    pub harmed_at: Cell<Option<Time>>,
    /// How often a mark has landed after its head had gone.
    pub late_marks: Cell<u64>,
}

fn word(model: &ModelBox, address: u64) -> Word {
    (model, address)
}

impl Rounds {
    pub fn new(auditor: Rc<Auditor>) -> Rounds {
        let (lineages, published, unflushed, alarms, unreadable, harmed_at, late_marks) = Default::default();
        Rounds { auditor, lineages, published, unflushed, alarms, unreadable, harmed_at, late_marks }
    }

    fn in_lineage<T>(
        &self,
        bucket: Bucket,
        act: impl FnOnce(&mut Lineage, &Tally) -> Result<T, String>,
    ) -> Result<T, String> {
        let (auditor, now) = (&*self.auditor, self.auditor.world.now());
        auditor.boxes.iter().for_each(|model| self.flushed(model));
        let is_forgetful = auditor.boxes.iter().any(|it| it.mishandles_sectors.get());
        let tally = Tally {
            auditor,
            now,
            unreadable: self.unreadable.borrow().get(&bucket).copied().unwrap_or_default(),
            harmed_at: if is_forgetful { Some(now) } else { self.harmed_at.get() },
        };
        let mut lineages = self.lineages.borrow_mut();
        let lineage = lineages.entry(bucket).or_insert_with(|| self.first_lineage(bucket));
        act(lineage, &tally).map_err(|breach| format!("{breach}, in bucket {bucket}"))
    }

    /// What the boxes hold of a bucket before its first swap.
    fn first_lineage(&self, bucket: Bucket) -> Lineage {
        let mut lineage = Lineage::default();
        for model in self.auditor.boxes.iter().filter(|model| !model.mishandles_sectors.get()) {
            let anatomy = self.auditor.anatomy(model);
            // That of a new array.
            lineage.begin_with(anatomy.facts(bucket, &Header::default()), self.auditor.world.now());
            for facts in anatomy.slots_of(bucket).filter_map(|slot| anatomy.state(bucket, model.word(slot))) {
                lineage.begin_with(facts, self.auditor.world.now());
            }
        }
        lineage
    }

    /// What `read` says of an array's replica, in the newest map that has it.
    fn by_map<T>(
        &self,
        target: &ModelBox,
        (bucket, array): (Bucket, Array),
        read: impl Fn(&Map, ReplicaFacts) -> T,
    ) -> Option<T> {
        let (newest, shown) = (self.auditor.newest_map(), self.auditor.shown.borrow());
        newest.as_deref().into_iter().chain(shown.values().rev()).find_map(|map| {
            let is_it = |it: &ReplicaFacts| it.address == target.address && it.array == array;
            Some(read(map, map.replicas(bucket.partition).find(is_it)?))
        })
    }

    /// Whether a step of `generation` or a later one may still take an array for the new end of a move.
    fn was_incoming(
        &self,
        target: &ModelBox,
        (bucket, array): (Bucket, Array),
        generation: Generation,
    ) -> bool {
        let is_recent = |map: &&Map| map.partition(bucket.partition).membership.generation() >= generation;
        let is_it = |it: ReplicaFacts| it.is_incoming && it.address == target.address && it.array == array;
        let shown = self.auditor.shown.borrow();
        shown.values().rev().take_while(is_recent).any(|map| map.replicas(bucket.partition).any(is_it))
    }

    /// A CAS is about to put `head` in a slot.
    pub fn swap(&self, access: &Access, bucket: Bucket, array: Array, head: u64) -> Result<(), String> {
        let (target, anatomy) = (access.target, self.auditor.anatomy(access.target));
        let slot = word(target, anatomy.plan.slot(array, bucket.index));
        let seat = self.by_map(target, (bucket, array), |map, own| {
            let sharers = map.replicas(bucket.partition).filter(|it| it.position == own.position);
            (own.position, own.is_incoming || sharers.count() > 1)
        });
        // Where the write of a record was lost, an earlier one may pass for it.
        let may_be_stale = target.mishandles_sectors.get()
            && anatomy.reach(bucket, head).next().is_some_and(|record| target.was_harmed_in(span(record)));
        let Some(header) = anatomy.header(bucket, head).filter(|_| !may_be_stale) else {
            let mut unreadable = self.unreadable.borrow_mut();
            let positions = unreadable.entry(bucket).or_default();
            *positions = seat.map_or(*positions, |(position, _)| positions.with(position));
            return Ok(());
        };
        let (alarm, round) = (anatomy.alarm(array, bucket.index), header.round);
        let calms = RefCell::new(vec![target.word(alarm) ^ target.word(alarm + 8)]);
        let stay = Rc::new(Stay { calms, is_durable: target.mishandles_sectors.clone() });
        let ballot = seat.filter(|_| round != Round::DECIDED).map(|(position, is_half)| {
            let is_half = is_half || self.was_incoming(target, (bucket, array), header.state.rank.generation);
            let raised = self.alarms.borrow_mut().entry(word(target, alarm)).or_default().clone();
            let (alarms, footing) = ((raised.clone(), raised.get()), self.auditor.footing(target));
            Ballot { round, position, is_half, stay: stay.clone(), alarms, footing }
        });
        let state = self.in_lineage(bucket, |lineage, tally| {
            let state = lineage.enter(anatomy.facts(bucket, &header), round, &access.sender.name, tally)?;
            lineage.ballots(state).extend(ballot);
            Ok(state)
        })?;
        self.unflushed.borrow_mut().insert(slot, (head, stay.clone()));
        self.published.borrow_mut().entry(slot).or_default().push(Published { head, header, state, stay });
        Ok(())
    }

    /// Some of `mark` is about to land. It must tell the truth of a head that the slot has, or has had.
    pub fn mark(&self, access: &Access, bucket: Bucket, slot: u64, mark: [u64; 3]) -> Result<(), String> {
        let (target, anatomy) = (access.target, self.auditor.anatomy(access.target));
        let (geometry, sender) = (&anatomy.plan.geometry, &access.sender.name);
        let names = |head| Slot { head, mark }.is_marked(geometry, bucket);
        let summary = |head, header: &Header| Slot { head, mark }.summary_with(geometry, bucket, header);
        let present = target.word(slot);
        self.late_marks.update(|count| count + u64::from(!names(present)));
        let held =
            anatomy.header(bucket, present).filter(|_| names(present) && !target.mishandles_sectors.get());
        if held.as_ref().is_some_and(|header| summary(present, header).is_none()) {
            return Err(format!("marks bucket {bucket} with the summary of another record"));
        }
        let published = self.published.borrow();
        let heads = published.get(&word(target, slot)).into_iter().flatten().rev();
        let marked =
            heads.filter(|it| names(it.head)).find_map(|it| Some((it.state, summary(it.head, &it.header)?)));
        self.in_lineage(bucket, |lineage, tally| match (marked, held) {
            (Some((state, summary)), _) => lineage.mark(state, sender, summary.author_knows, tally),
            // The box has had this head since before its boot.
            (None, Some(header)) => {
                let state = lineage.enter(anatomy.facts(bucket, &header), header.round, sender, tally)?;
                let knows =
                    !Head::is_folded(present) && summary(present, &header).is_some_and(|it| it.author_knows);
                lineage.mark(state, sender, knows, tally)
            }
            (None, None) => Ok(()),
        })
    }

    /// One of the two words of an alarm is about to become `new`.
    pub fn alarm(&self, target: &ModelBox, array: Array, address: u64, new: u64) {
        let (anatomy, alarm) = (self.auditor.anatomy(target), self.auditor.anatomy(target).alarm_at(address));
        if address == alarm {
            self.alarms.borrow_mut().entry(word(target, alarm)).or_default().update(|raised| raised + 1);
            return;
        }
        let published = self.published.borrow();
        for index in (0..anatomy.buckets()).filter(|&index| anatomy.alarm(array, index) == alarm) {
            let heads = published.get(&word(target, anatomy.plan.slot(array, index)));
            if let Some(last) = heads.and_then(|heads| heads.last()) {
                last.stay.calms.borrow_mut().push(target.word(alarm) ^ new);
            }
        }
    }

    pub fn flushed(&self, target: &ModelBox) {
        let anatomy = self.auditor.anatomy(target);
        self.unflushed.borrow_mut().retain(|&(model, slot), (head, stay)| {
            let is_it = |&found: &u64| found == *head || target.is_damage(slot, found);
            let is_durable = std::ptr::eq(model, target) && anatomy.possible_heads(slot).iter().all(is_it);
            stay.is_durable.update(|was| was || is_durable);
            !is_durable
        });
    }

    /// A caller has been told that `name` has had this version.
    pub fn tell(&self, name: &[u8], version: Version) -> Result<(), String> {
        let key = self.auditor.plan.geometry.fingerprint(name);
        let is_told = |state: &StateFacts| state.has_version_like(key, version);
        let tell = |bucket| self.in_lineage(bucket, |lineage, tally| lineage.tell(is_told, tally));
        self.made_in(name, version).map_or(Ok(()), tell)
    }

    /// The first bucket in which `name` has had such a version.
    pub fn made_in(&self, name: &[u8], version: Version) -> Option<Bucket> {
        let key = self.auditor.plan.geometry.fingerprint(name);
        let has_had_it =
            |it: &Lineage| it.made_by(Time::MAX).any(|state| state.has_version_like(key, version));
        self.auditor
            .homes(name)
            .into_iter()
            .find(|bucket| self.lineages.borrow().get(bucket).is_some_and(has_had_it))
    }
}
