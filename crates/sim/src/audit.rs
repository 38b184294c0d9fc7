//! Invariants of the boxes' bytes, checked before every verb and at every answer.
//!
//! Checksums and the other two replicas would hide most of these slips from the history.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use fabric::wire::Verb;
use layout::{
    BOXES_MAX, Bucket, Head, Header, Label, Map, Notice, Plan, Scratch, Segment, Slot, Status, Summary,
};

use crate::anatomy::{Anatomy, Place, span};
use crate::chances::Chances;
use crate::machine::{Access, ModelBox, Observer, World};

/// A version is the seq of the state that made it, and then this many bits.
const VERSION_POSITION_BITS: u32 = 8;

pub struct Auditor {
    pub world: Rc<World>,
    pub plan: Plan,
    /// Boxes that have had a bit flipped. Their bytes may be anything.
    pub damaged: RefCell<Vec<String>>,
    /// A box has lost its disk, and that has not been made good yet.
    pub one_lost: Cell<bool>,
    pub boxes: Vec<Rc<ModelBox>>,
    /// Every map that servers have been shown, by version.
    pub shown: RefCell<BTreeMap<u32, Map>>,
    pub chances: Chances,
}

impl Auditor {
    /// A map that is shown is on a majority of labels, and no other map has its version.
    fn is_agreed(&self, target: &ModelBox, notice: Notice) -> Result<(), String> {
        let scratch = Scratch::of(target.greeting());
        if Notice::from_word(target.word(scratch.notice)).map_version >= notice.map_version {
            return Ok(());
        }
        let map = target.peek(scratch.map(notice.copy), scratch.map_room_bytes as usize, layout::unseal);
        let map: Map = map.ok_or("shows a torn map")?;
        let holds = |model: &&Rc<ModelBox>| {
            let (region_bytes, copy) =
                (model.greeting().region_bytes, Label::copy_named(model.word(Label::POINTER)));
            let (address, room) =
                (Label::address(region_bytes, copy == Ok(true)), Label::room_bytes(region_bytes));
            let label: Option<Label> = model.peek(address, room as usize, layout::unseal);
            label.is_some_and(|label| label.map.version >= map.version)
        };
        let labels = self.boxes.iter().filter(holds).count() + usize::from(self.one_lost.get());
        if labels <= map.members().count().max(map.former.len()) / 2 && self.damaged.borrow().is_empty() {
            return Err(format!("shows map {}, which no majority holds", map.version));
        }
        // An election asks only the newest map's members, who must include a witness of every later map.
        let changed = |&box_id: &usize| map.member(box_id).is_some() != map.former.contains(&box_id);
        if (0..BOXES_MAX).filter(changed).count() > 1 {
            return Err(format!("shows map {}, which adds or removes several boxes", map.version));
        }
        let same = *self.shown.borrow_mut().entry(map.version).or_insert_with(|| map.clone()) == map;
        same.then_some(()).ok_or_else(|| format!("shows a second map of version {}", map.version))
    }

    /// Whether an array votes in the newest map that was shown, along with another replica.
    fn votes(&self, target: &ModelBox, bucket: Bucket, array: u32) -> bool {
        let shown = self.shown.borrow();
        let Some((_, map)) = shown.last_key_value() else { return false };
        let replicas = map.partitions[bucket.partition as usize].iter();
        let mut active = replicas.filter(|replica| replica.status == Status::Active);
        let is_here = |box_id| map.member(box_id).is_some_and(|it| it.admits(target.greeting().boot));
        active.clone().count() >= 2 && active.any(|it| it.array == array && is_here(it.box_id))
    }

    /// Whatever a caller is told would survive a power loss on all boxes at this moment, on two of them.
    pub fn require_durable(&self, key: &[u8], version: u64) {
        let ((bucket, _), seq) = (self.plan.geometry.locate(key), version >> VERSION_POSITION_BITS);
        let keeps = |model: &&Rc<ModelBox>| {
            let (anatomy, medium) = (Anatomy { model, plan: &self.plan }, model.medium.borrow());
            let has = |head| anatomy.header(bucket, head).is_some_and(|header| header.state.rank.seq >= seq);
            let mut slots = anatomy.slots_of(bucket);
            slots.any(|slot| medium.earlier_words(slot).chain([medium.word(slot)]).all(has))
        };
        let copies = self.boxes.iter().filter(keeps).count();
        if copies + usize::from(self.one_lost.get()) < 2 && self.damaged.borrow().is_empty() {
            self.world
                .fail(format!("a caller saw seq {seq} of {bucket:?}, which is durable on {copies} boxes"));
        }
    }
}

impl Observer for Auditor {
    fn before(&self, access @ &Access { sender, target, verb }: &Access) -> bool {
        let (anatomy, (address, length)) = (Anatomy { model: target, plan: &self.plan }, verb.span());
        let by_server = sender.name.starts_with("server");
        let excused = by_server && self.chances.excuses(access, anatomy);
        if self.damaged.borrow().contains(&target.address) || length == 0 {
            return false;
        }
        let bytes = address..address + length as u64;
        let word_of = |segment| Segment::from_word(target.word(self.plan.segment_word(segment)));
        let verdict = match (verb, anatomy.place(address)) {
            (Verb::Read { .. }, Place::Heap { segment, .. }) if by_server && !excused => {
                let freed = anatomy.holes(segment, word_of(segment)).iter().any(|hole| overlap(hole, &bytes));
                if freed { Err("reads bytes that have been freed".into()) } else { Ok(()) }
            }
            (Verb::Write { .. }, Place::Heap { segment, .. }) => match word_of(segment) {
                Segment::Held(_) => spares_live_bytes(anatomy, &[bytes], "overwrites"),
                _ => Err("writes in a segment that nobody holds".into()),
            },
            (_, Place::Head { array, index }) if by_server && anatomy.bucket(array, index).is_none() => {
                Err("uses an array that has been freed".into())
            }
            (Verb::Cas { expected, .. }, _) if target.word(address) != expected => Ok(()),
            (Verb::Cas { new, .. }, Place::SegmentWord { segment }) => {
                spares_live_bytes(anatomy, &anatomy.holes(segment, Segment::from_word(new)), "shelves")
            }
            (Verb::Cas { expected, new, .. }, Place::Head { array, index }) => {
                let check = |bucket| {
                    let published = is_whole(anatomy, bucket, new)?;
                    has_no_false_hint(anatomy, (bucket, address), new, &published)?;
                    // Levelling overrides what a replica promised, and so is only for one that does not vote.
                    if by_server || self.votes(target, bucket, array) {
                        moves_forward(anatomy.header(bucket, expected), &published)
                    } else {
                        Ok(())
                    }
                };
                // The mender zeroes a head to take it out of the vote.
                anatomy.bucket(array, index).filter(|_| by_server || new != 0).map_or(Ok(()), check)
            }
            (Verb::Cas { new, .. }, Place::Notice) => self.is_agreed(target, Notice::from_word(new)),
            _ => Ok(()),
        };
        if let Err(breach) = verdict {
            self.world.fail(format!(
                "{} {breach}, at {} {:?}",
                sender.name,
                target.address,
                anatomy.place(address)
            ));
        }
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
            if anatomy.reach(bucket, head).any(|live| spans.iter().any(|it| overlap(it, &span(live)))) {
                return Err(format!("{deed} live bytes of {bucket:?}"));
            }
        }
    }
    Ok(())
}

/// All that a new head reaches is sound, and durable already.
fn is_whole(anatomy: Anatomy, bucket: Bucket, head: u64) -> Result<Header, String> {
    let (geometry, medium) = (&anatomy.plan.geometry, anatomy.model.medium.borrow());
    let header = anatomy.header(bucket, head).ok_or("publishes an unsound record")?;
    if let Some(Head::Record { extent, .. }) = Head::from_word(head, geometry) {
        let start = extent.address as usize;
        medium
            .is_durable(start..start + header.state.header_bytes())
            .then_some(())
            .ok_or("publishes an unflushed record")?;
    }
    for entry in &header.state.entries {
        let blob = entry.address as usize..entry.address as usize + entry.blob_bytes();
        entry
            .open(geometry, Bytes::copy_from_slice(&medium.visible()[blob.clone()]), None)
            .ok_or("publishes an unsound value")?;
        medium.is_durable(blob).then_some(()).ok_or("publishes an unflushed value")?;
    }
    Ok(header)
}

/// Whichever words of the hint a power loss leaves beside a new head, they tell the truth or nothing.
fn has_no_false_hint(
    anatomy: Anatomy,
    (bucket, slot): (Bucket, u64),
    head: u64,
    header: &Header,
) -> Result<(), String> {
    let medium = anatomy.model.medium.borrow();
    let words = |index: u64| medium.earlier_words(slot + index * 8).chain([medium.word(slot + index * 8)]);
    let hints = words(1)
        .flat_map(|fields| words(2).flat_map(move |subject| words(3).map(move |sum| [fields, subject, sum])));
    let mut told = hints.filter_map(|hint| Slot { head, hint }.summary(&anatomy.plan.geometry, bucket));
    let truthful = Head::is_folded(head) || told.all(|summary| summary == Summary::of(header));
    truthful.then_some(()).ok_or("publishes a head that an old hint vouches for".into())
}

fn moves_forward(old: Option<Header>, new: &Header) -> Result<(), String> {
    match old {
        Some(old) if new.promised < old.promised => Err("lowers a promise".into()),
        Some(old) if new.state.rank < old.state.rank => Err("replaces a state with an older one".into()),
        Some(old) if new.state.rank > old.state.rank && new.state.rank.view < old.promised => {
            Err("breaks a promise".into())
        }
        _ => Ok(()),
    }
}
