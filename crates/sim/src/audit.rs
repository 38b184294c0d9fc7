//! Invariants of the boxes' bytes, checked before every verb and at every answer.
//!
//! Checksums and the other two replicas would hide most of these slips from the history.

mod activations;
mod boards;
mod drops;
mod generations;
mod hearing;
mod labels;
mod ledger;
mod lineage;
mod quarantine;
mod rejoins;
mod third_copies;
mod vetoes;
mod witnesses;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;

use fabric::wire::Verb;
use layout::{Bucket, Departures, Lift, Map, PartitionId, Plan, Segment, Version};

pub use self::activations::ActivationAudit;
use self::activations::Answers;
use self::boards::Boards;
pub use self::generations::GenerationAudit;
use self::hearing::Hearing;
pub use self::labels::LabelAudit;
pub use self::ledger::Ledger;
pub use self::quarantine::QuarantineAudit;
pub use self::rejoins::RejoinAudit;
use self::third_copies::ChildStates;
pub use self::third_copies::ThirdCopyAudit;
use self::vetoes::Vetoes;
use self::witnesses::Disks;
pub use self::witnesses::WitnessAudit;
use crate::anatomy::{Anatomy, MapFacts, Place, ReplicaFacts, span};
use crate::machine::{Access, ModelBox, Observer, World};

pub struct Auditor {
    pub world: Rc<World>,
    pub plan: Plan,
    /// Boxes whose bytes may be anything, so that their verbs are not audited. This is for scripts, and for
    /// damage that hides a whole array. Other damage is excused word by word.
    pub damaged: RefCell<Vec<String>>,
    /// Each bucket that has been damaged, with the box on which.
    pub damaged_buckets: RefCell<BTreeSet<(Bucket, String)>>,
    /// The buckets in which some replica has had more damage than one flipped bit.
    pub past_undoing: RefCell<BTreeSet<Bucket>>,
    /// The boxes whose label, nameplate, notch or notes have been damaged.
    pub damaged_labels: RefCell<BTreeSet<String>>,
    /// Buckets that damage and a restart together have made impossible to show safe. They may answer with an error.
    pub unprovable: RefCell<BTreeSet<Bucket>>,
    /// A box has lost its disk, and that has not been made good yet.
    pub one_lost: Cell<bool>,
    /// While this is set, what is written or freed is not held against all live bytes, which takes too long in
    /// a full pool. Whoever sets it reads the values back, or has `check` do so.
    pub is_hasty: Cell<bool>,
    /// Before then no box has been out for so long that a guest may go to the rack of another replica.
    pub shares_racks_from: Cell<fabric::Time>,
    /// The boxes that have ever been given another disk.
    changed_disks: RefCell<BTreeSet<String>>,
    /// The highest seq that a box had of a bucket when it lost its disk.
    lost_seqs: RefCell<BTreeMap<(Bucket, String), u64>>,
    /// The lowest seq of a state in which a child has its keys.
    birth_seqs: RefCell<BTreeMap<Bucket, u64>>,
    /// The floors that each partition has had.
    floors: RefCell<BTreeSet<(PartitionId, u64)>>,
    pub boxes: Vec<Rc<ModelBox>>,
    witnesses: Vec<Rc<ModelBox>>,
    /// Every map that servers have been shown, by version.
    pub shown: RefCell<BTreeMap<u64, Map>>,
    /// By box: the map that it showed when its epoch last rose. Servers look for a new map only then.
    pub announced: RefCell<BTreeMap<String, u64>>,
    /// The newest map that a server may be using. That can be one which is staged, and not yet shown.
    /// It leaves out a move that has been vetoed.
    newest: RefCell<Option<Rc<Map>>>,
    boards: Boards,
    answers: Answers,
    child_states: ChildStates,
    pub vetoes: Vetoes,
    pub hearing: Hearing,
    pub disks: Disks,
    /// By boot id: the meta that last took that box.
    metas: RefCell<BTreeMap<u64, String>>,
    /// By server and box: the array whose owner it has read, if it has only read slots and the level there since.
    looks: RefCell<BTreeMap<(String, String), layout::Array>>,
}

impl Auditor {
    pub fn new(
        world: Rc<World>,
        plan: Plan,
        boxes: Vec<Rc<ModelBox>>,
        witnesses: Vec<Rc<ModelBox>>,
    ) -> Auditor {
        Auditor {
            world,
            plan,
            damaged: RefCell::default(),
            damaged_buckets: RefCell::default(),
            past_undoing: RefCell::default(),
            damaged_labels: RefCell::default(),
            unprovable: RefCell::default(),
            one_lost: Cell::default(),
            is_hasty: Cell::default(),
            shares_racks_from: Cell::default(),
            changed_disks: RefCell::default(),
            lost_seqs: RefCell::default(),
            birth_seqs: RefCell::default(),
            floors: RefCell::default(),
            boxes,
            witnesses,
            shown: RefCell::default(),
            announced: RefCell::default(),
            newest: RefCell::default(),
            boards: Boards::default(),
            answers: Answers::default(),
            child_states: ChildStates::default(),
            vetoes: Vetoes::default(),
            hearing: Hearing::default(),
            disks: Disks::default(),
            metas: RefCell::default(),
            looks: RefCell::default(),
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

    /// Forgets the maps so far, for a pool whose counters have been planted.
    pub fn begin_with(&self, map: Map) {
        self.floors.take();
        self.note_floors(&map);
        self.newest.replace(Some(Rc::new(map.clone())));
        self.shown.replace([(map.version.0, map)].into());
    }

    fn note_floors(&self, map: &Map) {
        self.floors.borrow_mut().extend(map.each_partition().map(|(id, it)| (id, it.floor.plus(0))));
    }

    /// The seq of the state that gave a key this version. In an aged pool several floors may be below it. One that is too
    /// low gives a seq that no box has come near.
    pub fn seq_of(&self, key: &[u8], version: u64) -> u64 {
        let (homes, count, floors) = (self.homes(key), version / Version::POSITIONS, self.floors.borrow());
        let below = floors.range((homes[0].partition, 0)..=(homes[0].partition, count));
        let seqs = Vec::from_iter(below.map(|&(_, floor)| count - floor));
        let is_reached = |&&seq: &&u64| {
            let has_it = |anatomy: Anatomy, bucket| {
                anatomy
                    .slots_of(bucket)
                    .any(|slot| anatomy.has_reached(bucket, slot, anatomy.model.word(slot), seq))
            };
            self.boxes.iter().any(|model| homes.iter().any(|&bucket| has_it(self.anatomy(model), bucket)))
        };
        let Some((lowest, others)) = seqs.split_last() else { return count };
        *others.iter().find(is_reached).unwrap_or(lowest)
    }

    fn newest_map(&self) -> Option<Rc<Map>> {
        self.newest.borrow().clone()
    }

    fn stages(&self, map: Map) -> Result<(), String> {
        self.is_on_a_majority(&map)?;
        self.note_floors(&map);
        if self.newest_map().is_none_or(|newest| newest.version < map.version) {
            self.newest.replace(Some(Rc::new(self.vetoes.applied_to(map))));
        }
        Ok(())
    }

    fn is_on_a_majority(&self, map: &Map) -> Result<(), String> {
        let (_, version) = map.ballot();
        let holds = |model: &&Rc<ModelBox>| {
            self.damaged_labels.borrow().contains(&model.address)
                || self.damaged.borrow().contains(&model.address)
                || self.anatomy(model).label().is_some_and(|label| label.map.ballot().1 >= version)
        };
        let is_on_most = |voters: &Vec<&str>| {
            let labels =
                self.boxes.iter().filter(holds).filter(|model| voters.contains(&&*model.address)).count();
            (labels + usize::from(self.one_lost.get())) * 2 > voters.len()
        };
        if !map.voter_lists().iter().all(is_on_most) {
            return Err(format!("shows map {version}, which no majority holds"));
        }
        Ok(())
    }

    /// A map that is shown is on a majority of labels, and no other map has its version.
    fn is_agreed(&self, map: Map) -> Result<(), String> {
        self.is_on_a_majority(&map)?;
        let (_, version) = map.ballot();
        let mut shown = self.shown.borrow_mut();
        let before = shown.range(..version).next_back();
        if let Some(flaw) = map
            .flaw(self.disks.may_keep_one.get(), self.world.now() >= self.shares_racks_from.get())
            .or_else(|| map.flaw_after(before?.1))
            .or_else(|| self.vetoes.flaw(&map, before?.1))
        {
            return Err(format!("shows map {version}, which {flaw}"));
        }
        let same = *shown.entry(version).or_insert_with(|| map.clone()) == map;
        same.then_some(()).ok_or_else(|| format!("shows a second map of version {version}"))
    }

    /// The box of a replica, if it is running under the boot that the map names.
    pub fn running_box(&self, replica: &ReplicaFacts) -> Option<&Rc<ModelBox>> {
        self.boxes.iter().find(|model| model.greeting().boot == replica.boot && model.process().is_alive())
    }

    /// Call this just before a box gets another disk.
    pub fn note_lost_disk(&self, model: &ModelBox) {
        self.one_lost.set(true);
        self.changed_disks.borrow_mut().insert(model.address.clone());
        let anatomy = self.anatomy(model);
        for (bucket, slot) in anatomy.slots() {
            let head = anatomy.readable_head(bucket, slot, model.word(slot));
            let Some(header) = head.and_then(|head| anatomy.header(bucket, head)) else { continue };
            let mut lost_seqs = self.lost_seqs.borrow_mut();
            let lost_seq = lost_seqs.entry((bucket, model.address.clone())).or_default();
            *lost_seq = header.state.rank.seq.max(*lost_seq);
        }
    }

    pub fn has_had_another_disk(&self, model: &ModelBox) -> bool {
        self.changed_disks.borrow().contains(&model.address)
    }

    /// Whether a server reads a slot just after the owner of its array. No step does that.
    fn note_look(&self, &Access { sender, target, verb, .. }: &Access, place: Place) -> bool {
        let mut looks = self.looks.borrow_mut();
        let key = || (sender.name.clone(), target.address.clone());
        match (verb, place) {
            (Verb::Read { .. }, Place::ArrayWord { array }) => drop(looks.insert(key(), array)),
            (Verb::Read { .. }, Place::Level) => {}
            _ if looks.is_empty() => {}
            (Verb::Read { .. } | Verb::Flush { .. }, Place::Head { array, .. }) => {
                return looks.get(&key()) == Some(&array);
            }
            _ => drop(looks.remove(&key())),
        }
        false
    }

    /// Every bucket that a key has had so far, the first one first.
    pub fn homes(&self, key: &[u8]) -> Vec<Bucket> {
        let (geometry, (first, _)) = (&self.plan.geometry, self.plan.geometry.locate(key));
        let level = self.newest_map().map_or(0, |map| map.partition(first.partition).growth.level());
        let home = |level| Bucket { index: geometry.index_at(level, geometry.tag_hash(key)), ..first };
        let mut homes = Vec::from_iter((0..=level).map(home));
        homes.dedup();
        homes
    }

    /// The lift of a key that has left its tag's bucket, as the flag on some box has it.
    pub fn recorded_lift(&self, key: &[u8]) -> Option<Lift> {
        let (geometry, lift) = (&self.plan.geometry, Cell::new(None));
        let (bucket, flag) = (*self.homes(key).last()?, geometry.overflow_flag(key));
        let has_lift = |value: &[u8]| {
            lift.set(Departures::decode(value).and_then(|it| it.lift_of(geometry.fingerprint(key))));
            lift.get().is_some()
        };
        self.boxes.iter().find_map(|model| self.anatomy(model).version_of_value(bucket, &flag, has_lift))?;
        lift.get()
    }

    /// Whatever a caller is told would survive a power loss on all boxes at this moment, on two of them.
    pub fn require_durable(&self, key: &[u8], version: u64) {
        self.is_key_durable(key, version).unwrap_or_else(|breach| self.world.fail(breach));
    }

    pub fn require_durable_at(&self, key: &[u8], seq: u64) {
        self.is_key_durable_at(key, seq).unwrap_or_else(|breach| self.world.fail(breach));
    }

    pub fn is_key_durable(&self, key: &[u8], version: u64) -> Result<(), String> {
        self.is_key_durable_at(key, self.seq_of(key, version))
    }

    /// Once a child has been born, its parent goes on with other keys. So it vouches only for earlier versions.
    fn homes_since(&self, key: &[u8], seq: u64) -> Vec<Bucket> {
        let mut homes = self.homes(key);
        let is_born_by_then =
            |child: &Bucket| self.birth_seqs.borrow().get(child).is_some_and(|&birth| birth <= seq);
        homes.split_off(homes.iter().rposition(is_born_by_then).unwrap_or(0))
    }

    fn is_key_durable_at(&self, key: &[u8], seq: u64) -> Result<(), String> {
        let verdicts = self.homes_since(key, seq).into_iter().map(|bucket| self.is_durable(bucket, seq));
        verdicts.reduce(Result::or).expect("a key has a home")
    }

    fn is_durable(&self, bucket: Bucket, seq: u64) -> Result<(), String> {
        let keeps = |model: &&Rc<ModelBox>| {
            let anatomy = self.anatomy(model);
            let has_it = |slot| {
                anatomy
                    .possible_heads(slot)
                    .into_iter()
                    .all(|head| anatomy.has_reached(bucket, slot, head, seq))
            };
            anatomy.slots_of(bucket).any(has_it)
                || self.damaged.borrow().contains(&model.address)
                || self.damaged_labels.borrow().contains(&model.address)
                || self.damaged_buckets.borrow().contains(&(bucket, model.address.clone()))
        };
        let is_quarantined = |model: &Rc<ModelBox>| {
            let anatomy = self.anatomy(model);
            let mut heads = anatomy.slots_of(bucket).flat_map(|slot| anatomy.possible_heads(slot));
            heads.any(|head| anatomy.is_quarantined(head))
        };
        // A lost disk has not been made good in a bucket where its successor is quarantined, on whichever box.
        let still_lacks_it = |model: &Rc<ModelBox>| {
            let lost_seq = self.lost_seqs.borrow().get(&(bucket, model.address.clone())).copied();
            lost_seq >= Some(seq)
                && !keeps(&model)
                && self.boxes.iter().any(|it| is_quarantined(it) && !keeps(&it))
        };
        let one_lost = self.one_lost.get() || self.boxes.iter().any(still_lacks_it);
        let copies = self.boxes.iter().filter(keeps).count();
        if copies + usize::from(one_lost) < 2 {
            Err(format!("a caller saw seq {seq} of {bucket:?}, durable on {copies} boxes"))
        } else if self.rests_on_half_a_move(bucket, seq) {
            Err(format!("a caller saw seq {seq} of {bucket:?}, which half of a move lacks"))
        } else {
            Ok(())
        }
    }

    fn is_foreign_meta(&self, &Access { sender, target, .. }: &Access) -> bool {
        let metas = self.metas.borrow();
        sender.name.starts_with("meta")
            && metas.get(&target.greeting().boot.0).is_some_and(|it| *it != sender.name)
    }

    fn judge_swap(&self, access: &Access, bucket: Bucket, new: u64) -> Result<(), String> {
        let anatomy = self.anatomy(access.target);
        let slot = access.verb.span().0;
        let old = access.target.word(slot);
        let by_server = access.sender.name.starts_with("server");
        if anatomy.is_quarantined(new) && !by_server {
            return Ok(());
        }
        anatomy.is_whole(bucket, old, new)?;
        if bucket.index >= self.plan.geometry.buckets_per_partition
            && let Some(state) = anatomy.state(bucket, new).filter(|state| !state.is_unborn)
        {
            let mut birth_seqs = self.birth_seqs.borrow_mut();
            let lowest = birth_seqs.entry(bucket).or_insert(u64::MAX);
            *lowest = state.rank.seq.min(*lowest);
        }
        anatomy.has_no_false_summary(bucket, slot, new)?;
        anatomy.moves_forward(bucket, old, new)?;
        // The ledger judges the mender, which may hand a committed state to any replica.
        if by_server && anatomy.overrides_promise(bucket, old, new) && !self.raises_child(access, bucket, new)
        {
            return Err("breaks a promise".into());
        }
        self.note_child_state(access, bucket, new);
        Ok(())
    }
}

impl Observer for Auditor {
    fn before(&self, access @ &Access { sender, target, verb, .. }: &Access) -> bool {
        let anatomy = self.anatomy(target);
        let (address, length) = verb.span();
        let by_server = sender.name.starts_with("server");
        let place = anatomy.place_meant_by(access);
        if place == Place::WorkBoard && self.vetoes.note(access, anatomy) {
            self.newest
                .replace(self.newest_map().map(|map| Rc::new(self.vetoes.applied_to(Map::clone(&map)))));
        }
        self.hearing.note(access, self.world.now());
        let only_looks = by_server && self.note_look(access, place);
        if length == 0
            || (!matches!(place, Place::Shown | Place::StagedMap | Place::Epoch)
                && self.damaged.borrow().contains(&target.address))
        {
            return false;
        }
        let bytes = address..address + length as u64;
        let word_of = |segment| Segment::from_word(target.word(self.plan.segment_word(segment)));
        let is_damaged = |address| target.is_damage(address, target.word(address));
        let verdict = match (verb, place) {
            // No step gets to a closed box. A server that looks there for what it has seen may meet a format, and checks.
            (Verb::Read { .. } | Verb::Flush { .. }, _) if !anatomy.shown().is_open() => Ok(()),
            (Verb::Read { .. }, Place::Heap { segment, .. }) if by_server => {
                let freed = anatomy.holes(segment, word_of(segment)).iter().any(|hole| overlap(hole, &bytes))
                    || overlap(&anatomy.index_span(), &bytes);
                if freed { Err("reads bytes that have been freed".into()) } else { Ok(()) }
            }
            (Verb::Write { .. }, Place::Heap { .. }) | (Verb::Cas { .. }, Place::SegmentWord { .. })
                if self.is_hasty.get() =>
            {
                Ok(())
            }
            (Verb::Write { .. }, Place::Heap { segment, .. }) => {
                if matches!(word_of(segment), Segment::Held(_)) || is_damaged(self.plan.segment_word(segment))
                {
                    spares_live_bytes(anatomy, &[bytes], "overwrites")
                } else {
                    Err("writes in a segment that nobody holds".into())
                }
            }
            // A server that only looks may have an old map. It reads the array's owner before the slot, and again afterwards.
            (_, Place::Head { .. }) if only_looks => Ok(()),
            (_, Place::Head { array, index }) if by_server && anatomy.bucket(array, index).is_none() => {
                Err("uses an array that has been freed".into())
            }
            (Verb::Cas { expected, .. }, _) if target.word(address) != expected => Ok(()),
            (Verb::Cas { new, .. }, place) if place.is_metas_lease() && new != 0 => {
                self.metas.borrow_mut().insert(target.greeting().boot.0, sender.name.clone());
                Ok(())
            }
            (Verb::Cas { .. }, Place::SegmentWord { .. })
                if self.is_foreign_meta(access) && !takes_or_returns_room(access) =>
            {
                Err("sweeps a box that another meta has taken".into())
            }
            (Verb::Cas { new, .. }, Place::SegmentWord { segment }) => {
                spares_live_bytes(anatomy, &anatomy.holes(segment, Segment::from_word(new)), "frees")
            }
            (Verb::Cas { new, .. }, Place::Head { array, index }) => {
                anatomy.bucket(array, index).map_or(Ok(()), |bucket| self.judge_swap(access, bucket, new))
            }
            (Verb::Cas { .. }, Place::Epoch) => {
                self.announced.borrow_mut().insert(target.address.clone(), anatomy.shown_version());
                Ok(())
            }
            (Verb::Write { .. }, Place::StagedMap) => {
                anatomy.map_staged_by(access).map_or(Ok(()), |map| self.stages(map))
            }
            (Verb::Write { .. }, Place::Shown) => {
                anatomy.newly_shown(verb).and_then(|map| map.map_or(Ok(()), |map| self.is_agreed(map)))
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

/// Whether a CAS takes a free segment for the server's lease under which it was sent, or gives back one that this lease
/// holds. A meta's go-between does that like any server, on any box.
fn takes_or_returns_room(&Access { pass, verb, .. }: &Access) -> bool {
    let (Some(pass), Verb::Cas { expected, new, .. }) = (pass, verb) else { return false };
    let held = Segment::Held(pass).to_word();
    let takes = new == held && matches!(Segment::from_word(expected), Segment::Ready { .. });
    pass.slot >= layout::SERVER_SLOTS_START && (takes || expected == held)
}

/// A byte is live if a head reaches it, even a quarantined one, or would after a power loss.
fn spares_live_bytes(anatomy: Anatomy, spans: &[Range<u64>], deed: &str) -> Result<(), String> {
    if spans.iter().any(|it| overlap(it, &anatomy.index_span())) {
        return Err(format!("{deed} a part of the index"));
    }
    let medium = anatomy.model.medium.borrow();
    for (bucket, slot) in anatomy.slots().take_while(|_| !spans.is_empty()) {
        for head in medium.earlier_words(slot).chain([medium.word(slot)]) {
            let Some(readable) = anatomy.readable_head(bucket, slot, head) else { continue };
            let mut live = anatomy.reach(bucket, readable).map(span).filter(|live| !live.is_empty());
            let is_hit = live.any(|live| spans.iter().any(|it| overlap(it, &live)));
            if is_hit && !anatomy.model.is_damage(slot, head) {
                return Err(format!("{deed} live bytes of {bucket:?}"));
            }
        }
    }
    Ok(())
}
