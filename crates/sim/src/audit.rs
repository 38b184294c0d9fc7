//! Invariants of the boxes' bytes, checked before every verb and at every answer.
//!
//! Checksums and the other two replicas would hide most of these slips from the history.

mod labels;
mod ledger;
mod lineage;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use fabric::wire::Verb;
use layout::{Bucket, Map, Plan, Segment};

pub use self::labels::LabelAudit;
pub use self::ledger::Ledger;
use crate::anatomy::{Anatomy, Chances, MapFacts, Place, ReplicaFacts, is_withdrawal, span};

use crate::machine::{Access, ModelBox, Observer, World};

pub struct Auditor {
    pub world: Rc<World>,
    pub plan: Plan,
    /// Boxes whose bytes may be anything, so that their verbs are not audited. This is for scripts, and for
    /// damage that hides a whole array. Other damage is excused word by word.
    pub damaged: RefCell<Vec<String>>,
    /// Each bucket that has been damaged, with the box on which.
    pub damaged_buckets: RefCell<BTreeSet<(Bucket, String)>>,
    /// The boxes whose label or stamps have been damaged.
    pub damaged_labels: RefCell<BTreeSet<String>>,
    /// A box has lost its disk, and that has not been made good yet.
    pub one_lost: Cell<bool>,
    pub boxes: Vec<Rc<ModelBox>>,
    /// Every map that servers have been shown, by version.
    pub shown: RefCell<BTreeMap<u64, Map>>,
    chances: Chances,
    /// By boot id: the meta that last took that box.
    metas: RefCell<BTreeMap<u64, String>>,
}

impl Auditor {
    pub fn new(world: Rc<World>, plan: Plan, boxes: Vec<Rc<ModelBox>>) -> Auditor {
        Auditor {
            world,
            plan,
            damaged: RefCell::default(),
            damaged_buckets: RefCell::default(),
            damaged_labels: RefCell::default(),
            one_lost: Cell::default(),
            boxes,
            shown: RefCell::default(),
            chances: Chances::default(),
            metas: RefCell::default(),
        }
    }

    fn anatomy<'a>(&'a self, model: &'a ModelBox) -> Anatomy<'a> {
        Anatomy { model, plan: &self.plan }
    }

    pub fn has_seen_damage(&self) -> bool {
        !self.damaged.borrow().is_empty() || self.boxes.iter().any(|model| model.was_ever_damaged())
    }

    pub fn has_damaged_labels(&self) -> bool {
        !self.damaged_labels.borrow().is_empty()
    }

    /// Ends the run if `verdict` says that a verb breaks a rule.
    fn report(&self, access: &Access, verdict: Result<(), String>) {
        if let Err(breach) = verdict {
            let place = self.anatomy(access.target).place(access.verb.span().0);
            self.world
                .fail(format!("{} {breach}, at {} {place:?}", access.sender.name, access.target.address));
        }
    }

    /// A map that is shown is on a majority of labels, and no other map has its version.
    fn is_agreed(&self, map: Map) -> Result<(), String> {
        let (_, version) = map.ballot();
        let holds = |model: &&Rc<ModelBox>| {
            self.damaged_labels.borrow().contains(&model.address)
                || self.anatomy(model).label().is_some_and(|label| label.map.ballot().1 >= version)
        };
        let labels = self.boxes.iter().filter(holds).count() + usize::from(self.one_lost.get());
        if labels < map.majority() && self.damaged.borrow().is_empty() {
            return Err(format!("shows map {version}, which no majority holds"));
        }
        let mut shown = self.shown.borrow_mut();
        let before = shown.range(..version).next_back();
        if let Some(flaw) = map.flaw().or_else(|| map.flaw_after(before?.1)) {
            return Err(format!("shows map {version}, which {flaw}"));
        }
        let same = *shown.entry(version).or_insert_with(|| map.clone()) == map;
        same.then_some(()).ok_or_else(|| format!("shows a second map of version {version}"))
    }

    /// The box of a replica that votes, if it is running under the boot that the map names.
    pub fn box_that_votes(&self, replica: &ReplicaFacts) -> Option<&Rc<ModelBox>> {
        let model = self.boxes.iter().find(|model| model.greeting().boot == replica.boot)?;
        (replica.votes && model.process().is_alive()).then_some(model)
    }

    /// Which vote an array has in the newest map that was shown, if another replica votes too.
    fn voting_position(&self, target: &ModelBox, bucket: Bucket, array: u32) -> Option<usize> {
        let shown = self.shown.borrow();
        let map = shown.values().last()?;
        let voters = || map.replicas(bucket.partition).filter(|replica| replica.votes);
        let own = voters().find(|it| it.array == array && it.boot == target.greeting().boot)?;
        voters().any(|other| other.position != own.position).then_some(own.position)
    }

    /// Whatever a caller is told would survive a power loss on all boxes at this moment, on two of them.
    pub fn require_durable(&self, key: &[u8], version: u64) {
        let (bucket, _) = self.plan.geometry.locate(key);
        let keeps = |model: &&Rc<ModelBox>| {
            let anatomy = self.anatomy(model);
            let has_it = |slot| {
                anatomy
                    .possible_heads(slot)
                    .into_iter()
                    .all(|head| anatomy.has_reached(bucket, head, version))
            };
            anatomy.slots_of(bucket).any(has_it)
                || self.damaged_labels.borrow().contains(&model.address)
                || self.damaged_buckets.borrow().contains(&(bucket, model.address.clone()))
        };
        let copies = self.boxes.iter().filter(keeps).count();
        if copies + usize::from(self.one_lost.get()) < 2 && self.damaged.borrow().is_empty() {
            self.world
                .fail(format!("a caller saw version {version} of {bucket:?}, durable on {copies} boxes"));
        }
    }

    fn is_foreign_meta(&self, &Access { sender, target, .. }: &Access) -> bool {
        let metas = self.metas.borrow();
        sender.name.starts_with("meta")
            && metas.get(&target.greeting().boot.0).is_some_and(|it| *it != sender.name)
    }

    fn judge_swap(&self, access: &Access, bucket: Bucket, array: u32, new: u64) -> Result<(), String> {
        let anatomy = self.anatomy(access.target);
        let slot = access.verb.span().0;
        let by_server = access.sender.name.starts_with("server");
        if is_withdrawal(new) && !by_server {
            return Ok(());
        }
        anatomy.is_whole(bucket, new)?;
        anatomy.has_no_false_hint(bucket, slot, new)?;
        // Catch-up overrides what a replica promised, and so is only for one that does not vote.
        if by_server || self.voting_position(access.target, bucket, array).is_some() {
            anatomy.moves_forward(bucket, access.target.word(slot), new)?;
        }
        Ok(())
    }
}

impl Observer for Auditor {
    fn before(&self, access @ &Access { sender, target, verb }: &Access) -> bool {
        let anatomy = self.anatomy(target);
        let (address, length) = verb.span();
        let by_server = sender.name.starts_with("server");
        let excused = by_server && self.chances.excuses(access, anatomy);
        let place = anatomy.place(address);
        if length == 0 || (place != Place::Notice && self.damaged.borrow().contains(&target.address)) {
            return false;
        }
        let bytes = address..address + length as u64;
        let word_of = |segment| Segment::from_word(target.word(self.plan.segment_word(segment)));
        let is_damaged = |address| target.is_damage(address, target.word(address));
        let verdict = match (verb, place) {
            (Verb::Read { .. }, Place::Heap { segment, .. }) if by_server && !excused => {
                let freed = anatomy.holes(segment, word_of(segment)).iter().any(|hole| overlap(hole, &bytes));
                if freed { Err("reads bytes that have been freed".into()) } else { Ok(()) }
            }
            (Verb::Write { .. }, Place::Heap { segment, .. }) => {
                if matches!(word_of(segment), Segment::Held(_)) || is_damaged(self.plan.segment_word(segment))
                {
                    spares_live_bytes(anatomy, &[bytes], "overwrites")
                } else {
                    Err("writes in a segment that nobody holds".into())
                }
            }
            (_, Place::Head { array, index }) if by_server && anatomy.bucket(array, index).is_none() => {
                Err("uses an array that has been freed".into())
            }
            (Verb::Cas { expected, .. }, _) if target.word(address) != expected => Ok(()),
            (Verb::Cas { new, .. }, place) if place.is_metas_lease() && new != 0 => {
                self.metas.borrow_mut().insert(target.greeting().boot.0, sender.name.clone());
                Ok(())
            }
            (Verb::Cas { .. }, Place::SegmentWord { .. }) if self.is_foreign_meta(access) => {
                Err("sweeps a box that another meta has taken".into())
            }
            (Verb::Cas { new, .. }, Place::SegmentWord { segment }) => {
                spares_live_bytes(anatomy, &anatomy.holes(segment, Segment::from_word(new)), "shelves")
            }
            (Verb::Cas { new, .. }, Place::Head { array, index }) => anatomy
                .bucket(array, index)
                .map_or(Ok(()), |bucket| self.judge_swap(access, bucket, array, new)),
            (Verb::Cas { new, .. }, Place::Notice) => {
                anatomy.newly_shown(new).and_then(|map| map.map_or(Ok(()), |map| self.is_agreed(map)))
            }
            _ => Ok(()),
        };
        self.report(access, verdict);
        false
    }
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> bool {
    one.start < other.end && other.start < one.end
}

/// A byte is live if a head reaches it, or would after a power loss.
fn spares_live_bytes(anatomy: Anatomy, spans: &[Range<u64>], deed: &str) -> Result<(), String> {
    let medium = anatomy.model.medium.borrow();
    for (bucket, slot) in anatomy.slots().take_while(|_| !spans.is_empty()) {
        for head in medium.earlier_words(slot).chain([medium.word(slot)]) {
            let is_hit =
                anatomy.reach(bucket, head).any(|live| spans.iter().any(|it| overlap(it, &span(live))));
            if is_hit && !anatomy.model.is_damage(slot, head) {
                return Err(format!("{deed} live bytes of {bucket:?}"));
            }
        }
    }
    Ok(())
}
