//! The rules of notches and notes, and what they allow to be done with a disk.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use fabric::wire::Verb;
use layout::{BoxId, Bucket, Label, Map, MapVersion, Scratch, Series};
use protocol::{Notch, Witnesses};

use super::Auditor;
use crate::anatomy::{Anatomy, Place, notch_in_image};
use crate::machine::{Access, ModelBox, Observer};

/// A box as it was just before it got a state.
struct Arrival {
    seq: u64,
    series: Series,
    notch: Option<Notch>,
}

/// What has really happened to the disks.
#[derive(Default)]
pub struct Disks {
    /// By box: the highest version on any label when it last got another disk.
    changed_at: RefCell<BTreeMap<String, MapVersion>>,
    /// By box: the series in which its disk was exposed from the moment at which it came.
    exposed: RefCell<BTreeMap<String, Series>>,
    /// An operator gives up two replicas of a partition.
    pub may_keep_one: std::cell::Cell<bool>,
    /// The boots that an operator's word has reached.
    trusted: RefCell<BTreeSet<u64>>,
    /// The highest seq that a caller has been told of.
    seen: RefCell<BTreeMap<Bucket, u64>>,
    /// By bucket and box, in order.
    arrivals: RefCell<BTreeMap<Bucket, BTreeMap<String, Vec<Arrival>>>>,
}

impl Auditor {
    /// A member, or a witness-only box.
    pub fn model_at(&self, address: &str) -> Option<&Rc<ModelBox>> {
        self.boxes.iter().chain(&self.witnesses).find(|model| model.address == address)
    }

    /// The note that each of a member's witnesses would keep through a power loss.
    pub fn notes_of(&self, map: &Map, box_id: BoxId) -> Vec<(BoxId, Option<Notch>)> {
        let Some((member, series)) = map.member(box_id).zip(map.series(box_id)) else { return Vec::new() };
        let note = |(keeper, address): (BoxId, &String)| {
            (keeper, self.model_at(address).and_then(|it| self.anatomy(it).durable_note(keeper, series)))
        };
        map.addresses().filter(|it| member.witnesses.all().contains(it.0)).map(note).collect()
    }

    /// Whether every check must fail on a disk with this notch.
    pub fn is_exposed(&self, series: Series, notch: Option<Notch>) -> bool {
        self.is_exposed_by(|witnesses| witnesses, series, notch)
    }

    fn is_exposed_by(&self, lists: fn(Witnesses) -> Witnesses, series: Series, notch: Option<Notch>) -> bool {
        let Some(map) = self.newest_map() else { return false };
        let Some(member) = map.member(series.box_id).filter(|it| it.series == series.since) else {
            return true;
        };
        let higher = self.notes_of(&map, series.box_id).into_iter().filter(|&(_, note)| note > notch);
        lists(member.witnesses).can_note(higher.map(|(keeper, _)| keeper).collect())
    }

    /// Whether a member's witnesses have an even number of seats, so that it needs more of them once it has restarted.
    pub fn has_even_list(&self, address: &str) -> bool {
        let witnesses = |map: Rc<Map>| Some(map.member(map.find(address)?)?.witnesses);
        let is_even =
            |it: Witnesses| it.current().seats().is_multiple_of(2) && it.former().seats().is_multiple_of(2);
        self.newest_map().and_then(witnesses).is_some_and(|it| it.all().len() < 3 || is_even(it))
    }

    /// Whether an operator has vouched for a box since it last started.
    pub fn is_trusted(&self, model: &ModelBox) -> bool {
        self.disks.trusted.borrow().contains(&model.greeting().boot.0)
    }

    /// The highest seq of a bucket that any caller has been told of.
    pub fn seq_seen(&self, bucket: Bucket) -> Option<u64> {
        self.disks.seen.borrow().get(&bucket).copied()
    }

    /// Call this just before a box gets `image` for its disk.
    pub fn note_image(&self, model: &ModelBox, image: &[u8]) {
        let labels = self.boxes.iter().flat_map(|it| self.anatomy(it).label_copies());
        let shown = self.shown.borrow().keys().last().copied().map(MapVersion);
        let version = labels.map(|label| label.map.version).chain(shown).max().unwrap_or_default();
        self.disks.changed_at.borrow_mut().insert(model.address.clone(), version);
        let settled_series = |map: Rc<Map>| {
            let box_id = map.find(&model.address)?;
            map.series(box_id).filter(|_| map.member(box_id).is_some_and(|it| !it.witnesses.is_new()))
        };
        let series = self.newest_map().and_then(settled_series);
        let mut exposed = self.disks.exposed.borrow_mut();
        match series.filter(|&series| self.is_exposed(series, notch_in_image(image, series))) {
            Some(series) => exposed.insert(model.address.clone(), series),
            None => exposed.remove(&model.address),
        };
    }

    /// Whether a box runs on a disk that its witnesses have exposed, in the series that `map` has.
    pub fn runs_exposed(&self, map: &Map, address: &str) -> bool {
        let series = map.find(address).and_then(|box_id| map.series(box_id));
        series.is_some() && self.disks.exposed.borrow().get(address).copied() == series
    }

    /// Whether a box has all that it has flushed since the map of this version.
    fn is_intact_since(&self, model: &ModelBox, version: MapVersion) -> bool {
        self.disks.changed_at.borrow().get(&model.address).is_none_or(|&changed| changed < version)
            && !self.may_have_lost_its_past(model)
    }

    /// Whether a box has been damaged other than in single buckets.
    pub fn may_have_lost_its_past(&self, model: &ModelBox) -> bool {
        model.mishandles_sectors.get()
            || self.damaged_labels.borrow().contains(&model.address)
            || self.damaged.borrow().contains(&model.address)
    }

    /// If only two boxes have ever had what a caller is told, neither can go back to before it unnoticed.
    pub fn require_secured(&self, key: &[u8], version: u64) {
        if let [bucket] = self.homes(key)[..] {
            let seq = self.seq_of(key, version);
            self.disks
                .seen
                .borrow_mut()
                .entry(bucket)
                .and_modify(|seen| *seen = seq.max(*seen))
                .or_insert(seq);
            self.is_secured(bucket, seq).unwrap_or_else(|breach| self.world.fail(breach));
        }
    }

    fn is_secured(&self, bucket: Bucket, seq: u64) -> Result<(), String> {
        let arrivals = self.disks.arrivals.borrow();
        let on_boxes = arrivals.get(&bucket).into_iter().flatten();
        let holders = Vec::from_iter(
            on_boxes.filter_map(|(address, its)| Some((address, its.iter().find(|it| it.seq >= seq)?))),
        );
        // A box that has lost something may have lost its notes.
        if holders.len() != 2 || self.has_seen_damage() || !self.disks.changed_at.borrow().is_empty() {
            return Ok(());
        }
        // A check hears both lists of a joint map. The former must expose it until the new one is settled.
        let in_force = |lists: Witnesses| if lists.is_new() { lists } else { Witnesses::of(lists.former()) };
        let is_unsecured = |it: &Arrival| !self.is_exposed_by(in_force, it.series, it.notch);
        let unsecured = holders.iter().find(|(_, it)| is_unsecured(it));
        unsecured.map_or(Ok(()), |(address, _)| {
            Err(format!(
                "a caller saw seq {seq} of {bucket:?} on two boxes, and {address} could lose it unnoticed"
            ))
        })
    }
}

pub struct WitnessAudit(pub Rc<Auditor>);

impl WitnessAudit {
    /// A note never falls, and is never above what its box would keep through a power loss.
    fn notes(
        &self,
        map: &Map,
        &Access { sender, target, verb, .. }: &Access,
        new: u64,
    ) -> Result<(), String> {
        let (auditor, address) = (&self.0, verb.span().0);
        let Some(keeper) = map.find_any(&target.address) else { return Ok(()) };
        let mut all_series = map.members().filter_map(|(box_id, _)| map.series(box_id));
        let Some(series) = all_series.find(|it| it.note_address() == address) else { return Ok(()) };
        let Some(note) = series.note(keeper, new) else { return Ok(()) };
        match series.note(keeper, target.word(address)) {
            Some(old) if note < old => return Err("lowers a note".into()),
            None if sender.name.starts_with("server") => return Err("fills a missing note".into()),
            _ => {}
        }
        let owner = map.member(series.box_id).and_then(|member| auditor.model_at(&member.address));
        let Some(owner) = owner.filter(|it| auditor.is_intact_since(it, series.since)) else { return Ok(()) };
        if auditor.anatomy(owner).durable_notch(series).is_some_and(|notch| notch < note) {
            return Err(format!("notes a notch that {} has not flushed", owner.address));
        }
        Ok(())
    }

    /// A notch never falls, and only a connection that has passed changes it.
    fn raises(&self, map: &Map, anatomy: Anatomy, new: u64) -> Result<(), String> {
        let address = &anatomy.model.address;
        let Some(series) = map.find(address).and_then(|box_id| map.series(box_id)) else { return Ok(()) };
        let Some(notch) = series.notch(new) else { return Ok(()) };
        if Some(notch) < anatomy.notch(series) {
            return Err("lowers a notch".into());
        }
        // With two or four seats, one that has caught up passes by half.
        if self.0.runs_exposed(map, address) && !self.0.has_even_list(address) {
            return Err("raises the notch of a disk that is exposed".into());
        }
        Ok(())
    }

    fn gives_up_only_lost_disks(&self, new: &Map) -> Result<(), String> {
        let auditor = &self.0;
        let Some(old) = auditor.newest_map().filter(|old| old.version < new.version) else { return Ok(()) };
        for (box_id, member) in new.members().filter(|(_, it)| it.formatted == new.version) {
            let before = old.member(box_id).filter(|it| it.address == member.address);
            let Some((before, model)) = before.zip(auditor.model_at(&member.address)) else { continue };
            // A format that was cut short is begun again.
            let has_replicas = old.replicas_on(box_id).next().is_some();
            if has_replicas && auditor.is_intact_since(model, before.formatted) {
                return Err(format!("gives up the intact disk of {}", member.address));
            }
        }
        Ok(())
    }

    /// An intact box is shut only if the map does not name its boot, or if an operator has vouched for it.
    fn shuts(&self, anatomy: Anatomy) -> Result<(), String> {
        let (auditor, model) = (&self.0, anatomy.model);
        let Some(Label { box_id, map, .. }) = anatomy.label() else { return Ok(()) };
        let is_in_order = map.member(box_id).is_some_and(|member| {
            member.admits(model.greeting().boot) && auditor.is_intact_since(model, member.formatted)
        });
        if is_in_order && !auditor.is_trusted(model) {
            return Err("shuts a box whose disk is intact".into());
        }
        Ok(())
    }

    fn note_arrival(&self, map: &Map, anatomy: Anatomy, bucket: Bucket, head: u64) -> Option<()> {
        let address = &anatomy.model.address;
        let (seq, series) = (anatomy.state(bucket, head)?.rank.seq, map.series(map.find(address)?)?);
        let mut arrivals = self.0.disks.arrivals.borrow_mut();
        let its = arrivals.entry(bucket).or_default().entry(address.clone()).or_default();
        // A promise brings no new state.
        let held =
            anatomy.slots_of(bucket).filter_map(|slot| anatomy.state(bucket, anatomy.model.word(slot)));
        (held.map(|state| state.rank.seq).max() < Some(seq)).then_some(())?;
        its.push(Arrival { seq, series, notch: anatomy.notch(series) });
        Some(())
    }

    fn judge(&self, access @ &Access { target, verb, .. }: &Access) -> Result<(), String> {
        let (anatomy, address) = (self.0.anatomy(target), verb.span().0);
        let Some(map) = self.0.newest_map() else { return Ok(()) };
        match (verb, anatomy.place(address)) {
            (Verb::Cas { expected, .. }, _) if target.word(address) != expected => Ok(()),
            (Verb::Cas { new, .. }, Place::Notch) if address == Series::NOTCH_ADDRESS => {
                self.raises(&map, anatomy, new)
            }
            (Verb::Cas { new, .. }, Place::Notch) => self.notes(&map, access, new),
            (Verb::Write { .. }, Place::Notch) if Series::NOTES.contains(&address) => {
                Err("writes a note without CAS".into())
            }
            (Verb::Cas { new, .. }, Place::Head { array, index }) => {
                anatomy.bucket(array, index).and_then(|bucket| self.note_arrival(&map, anatomy, bucket, new));
                Ok(())
            }
            (Verb::Write { .. }, Place::Label) => {
                anatomy.label_written_by(access).map_or(Ok(()), |it| self.gives_up_only_lost_disks(&it.map))
            }
            (Verb::Write { bytes, .. }, Place::Shown) if bytes == [0; 8] && anatomy.shown().is_open() => {
                self.shuts(anatomy)
            }
            _ => Ok(()),
        }
    }
}

impl Observer for WitnessAudit {
    fn before(&self, access: &Access) -> bool {
        let greeting = access.target.greeting();
        if access.sender.name == "operator"
            && matches!(access.verb, Verb::Write { address, .. } if address == Scratch::of(greeting).trusted)
        {
            self.0.disks.trusted.borrow_mut().insert(greeting.boot.0);
        }
        if !matches!(access.verb, Verb::Read { .. }) && access.sender.name != "operator" {
            self.0.report(access, self.judge(access));
        }
        false
    }
}
