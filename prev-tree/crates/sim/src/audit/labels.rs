//! The rules of the map's Paxos, and what a map allows to be destroyed.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use fabric::Time;
use fabric::wire::Verb;
use layout::{Array, Label, Map};

use super::Auditor;
use crate::anatomy::{Anatomy, MapFacts, Place};
use crate::machine::{Access, ModelBox, Observer};

pub struct LabelAudit {
    auditor: Rc<Auditor>,
    /// Every map that a label has held, by its ballot.
    accepted: RefCell<BTreeMap<(u64, u64), Map>>,
    /// By mender and boot id: the newest version that had been shown when it last fenced that box.
    fenced: RefCell<BTreeMap<(String, u64), u64>>,
    /// By mender and box: when a verb of that mender last reached that box.
    reached_at: RefCell<BTreeMap<(String, String), Time>>,
    /// By mender and box: the box had no label when that mender last looked, and so had no vote.
    blank: RefCell<BTreeSet<(String, String)>>,
    /// The pool has no witness-only box. Holds the boxes that were members from the start.
    waits_for_third: Option<Vec<String>>,
}

impl LabelAudit {
    pub fn new(auditor: Rc<Auditor>, waits_for_third: Option<Vec<String>>) -> LabelAudit {
        LabelAudit {
            auditor,
            accepted: RefCell::default(),
            fenced: RefCell::default(),
            reached_at: RefCell::default(),
            blank: RefCell::default(),
            waits_for_third,
        }
    }

    fn accepts(&self, sender: &str, anatomy: Anatomy, new: Label) -> Result<(), String> {
        let ballot = new.map.ballot();
        if new.promised.0 < ballot.0 {
            return Err("writes a map of a term that the label has not promised".into());
        }
        if *self.accepted.borrow_mut().entry(ballot).or_insert_with(|| new.map.clone()) != new.map {
            return Err(format!("writes a second map of term {} and version {}", ballot.0, ballot.1));
        }
        // A box that is not yet a member, or was one in another place, has no vote to keep.
        let is_member = |label: &Label| label.map.find(&anatomy.model.address) == Some(new.box_id);
        let Some(old) = anatomy.label().filter(|old| is_member(old) && is_member(&new)) else {
            return Ok(());
        };
        let is_binding = !anatomy.label_has_fallen_back();
        if is_binding && new.promised.0 < old.promised.0 {
            return Err("lowers a label's promise".into());
        }
        if is_binding && ballot < old.map.ballot() {
            return Err("replaces a label's map with an older one".into());
        }
        let is_election = new.promised.0 > ballot.0;
        if is_election && ballot.1 < self.version_to_be_found(sender) {
            return Err("passes on a map that had been replaced before its election began".into());
        }
        if is_election
            && old.boot != anatomy.model.greeting().boot.0
            && !self.can_do_without(sender, &new.map, &anatomy.model.address)
        {
            return Err(
                "counts a restarted box's label without hearing a majority beside it, or its witnesses"
                    .into(),
            );
        }
        Ok(())
    }

    /// Whether a mender has heard most witnesses of the box at `restarted` since that started, or most voters without that box.
    fn can_do_without(&self, mender: &str, map: &Map, restarted: &str) -> bool {
        let lists = map.voter_lists();
        let has_vote = |voter: &&&str| {
            **voter != restarted
                && !self.blank.borrow().contains(&(mender.to_string(), voter.to_string()))
                && self.has_heard(mender, voter, restarted)
        };
        let heard =
            map.addresses().filter(|it| self.has_heard(mender, it.1, restarted)).map(|it| it.0).collect();
        map.find(restarted).is_none_or(|box_id| map.has_most_seats(box_id, heard))
            || self.is_exempt(mender, restarted)
            || lists.iter().all(|voters| voters.iter().filter(has_vote).count() * 2 > voters.len())
    }

    /// Whether a mender has reached the box at `other` since that at `restarted` started.
    fn has_heard(&self, mender: &str, other: &str, restarted: &str) -> bool {
        let booted_at = self.auditor.model_at(restarted).map(|model| model.booted_at.get());
        self.reached_at.borrow().get(&(mender.into(), other.into())).copied() >= booted_at
    }

    fn is_exempt(&self, mender: &str, restarted: &str) -> bool {
        let is_fenced =
            |model: &ModelBox| self.fenced.borrow().contains_key(&(mender.into(), model.greeting().boot.0));
        // A box that is added is fenced by itself, and not in an election along with the others.
        !self.waits_for_third.iter().flatten().any(|founder| founder == restarted)
            || !self.auditor.has_even_list(restarted)
            || self.auditor.model_at(restarted).is_none_or(|it| self.auditor.is_trusted(it) || !is_fenced(it))
    }

    /// The version of the newest map that had been shown before a mender fenced any of the boxes, under their last boots.
    fn version_to_be_found(&self, mender: &str) -> u64 {
        let fenced = self.fenced.borrow();
        let up = self.auditor.boxes.iter().map(|model| model.greeting().boot.0);
        up.filter_map(|boot| fenced.get(&(mender.to_string(), boot)).copied()).min().unwrap_or(0)
    }

    /// An array is freed or wiped only once the map has given it up, and never as the second of its partition.
    fn destroys(&self, anatomy: Anatomy, array: Array) -> Result<(), String> {
        let auditor = &self.auditor;
        let names =
            |map: &Map| map.all_replicas().any(|it| it.address == anatomy.model.address && it.array == array);
        let shown = auditor.shown.borrow();
        if let Some(newest) = shown.values().last().filter(|map| names(map)) {
            // A map that gives it up may have been agreed and not yet shown.
            let accepted = self.accepted.borrow();
            if accepted.values().filter(|map| map.ballot().1 >= newest.ballot().1).all(names) {
                return Err("destroys an array that the map still names".into());
            }
        }
        let Some(bucket) = anatomy.bucket(array, 0) else { return Ok(()) };
        let arrays: usize = auditor.boxes.iter().map(|it| auditor.anatomy(it).slots_of(bucket).count()).sum();
        if arrays + usize::from(auditor.one_lost.get()) <= 2 && auditor.damaged.borrow().is_empty() {
            return Err(format!(
                "leaves partition {} with one array, though no disk is lost",
                bucket.partition.0
            ));
        }
        Ok(())
    }

    fn judge(&self, access @ &Access { sender, target, verb, .. }: &Access) -> Result<(), String> {
        let anatomy = self.auditor.anatomy(target);
        anatomy.arrays_destroyed_by(verb).into_iter().try_for_each(|array| self.destroys(anatomy, array))?;
        match (verb, anatomy.place(verb.span().0)) {
            (Verb::Write { .. }, Place::Label) => anatomy
                .label_written_by(access)
                .map_or(Ok(()), |label| self.accepts(&sender.name, anatomy, label)),
            (Verb::Cas { .. }, place) if place.is_menders_lease() => {
                let version = self.auditor.shown.borrow().keys().last().copied().unwrap_or(0);
                self.fenced.borrow_mut().insert((sender.name.clone(), target.greeting().boot.0), version);
                Ok(())
            }
            _ => Ok(()),
        }
    }
}

impl Observer for LabelAudit {
    fn before(&self, access: &Access) -> bool {
        if !access.sender.name.starts_with("mender") {
            return false;
        }
        if self.waits_for_third.is_some() {
            let pair = (access.sender.name.clone(), access.target.address.clone());
            let anatomy = self.auditor.anatomy(access.target);
            if matches!(access.verb, Verb::Read { .. })
                && matches!(anatomy.place(access.verb.span().0), Place::Label)
            {
                let mut blank = self.blank.borrow_mut();
                if anatomy.label().is_some() {
                    blank.remove(&pair)
                } else {
                    blank.insert(pair.clone())
                };
            }
            self.reached_at.borrow_mut().insert(pair, self.auditor.world.now());
        }
        if !matches!(access.verb, Verb::Read { .. }) {
            self.auditor.report(access, self.judge(access));
        }
        false
    }
}
