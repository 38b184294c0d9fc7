//! Disks that are lost or rolled back, and bytes that are damaged, as far as the promises' fine print allows.
//!
//! While one box alone has lost something, the pool must heal by itself. Its notes of the others count, so that may
//! be a witness-only box. Once a second has, the run is **beyond
//! repair**: a call may then fail until an operator salvages its bucket, but no answer may be wrong.

use std::rc::Rc;

use layout::Series;

use super::{Fault, Saboteur};
use crate::anatomy::{MapFacts, Organ, notch_in_image};
use crate::demands::Demand;
use crate::machine::{Medium, ModelBox};

const IMAGES_KEPT_MAX: usize = 6;

/// The box whose disk was replaced, until that has been made good.
pub struct Loss {
    pub model: Rc<ModelBox>,
    /// No witness exposes the disk as old.
    passes_for_good: bool,
    /// The highest that the others' notches had been by then.
    notches: Vec<(Series, Option<protocol::Notch>)>,
}

impl Saboteur {
    /// A loss is over once the box has been let back in, every partition has its three replicas, its witnesses have its
    /// notes, and its own notes of the others are as high as they were.
    pub(super) fn review_loss(&self) {
        let pool = &self.pool;
        let made_good = |Loss { model, notches, .. }: &mut Loss| {
            let Some(map) = pool.map().filter(|_| model.process().is_alive()) else { return false };
            let is_back = pool.network.is_witness_only(model)
                || pool.map_on(model).is_some()
                    && map.admits(&model.address, model.greeting().boot)
                    && map.members().all(|(_, it)| it.address != model.address || !it.witnesses.is_new())
                    && map.is_complete();
            let has_its_note = |(box_id, _)| {
                let before = notches.iter().find(|it| Some(it.0) == map.series(box_id)).and_then(|it| it.1);
                let mut notes = pool.auditor.notes_of(&map, box_id).into_iter();
                let own = notes.find(|&(keeper, _)| Some(keeper) == map.find_any(&model.address));
                own.is_none_or(|(_, note)| note.is_some() && note >= before)
            };
            is_back && map.members().all(has_its_note)
        };
        if self.loss.borrow_mut().take_if(made_good).is_some() {
            pool.auditor.one_lost.set(false);
        }
    }

    /// Each member's notch, in the series of the newest map that has been shown.
    fn notches(&self) -> Vec<(Series, Option<protocol::Notch>)> {
        let shown = self.pool.auditor.shown.borrow();
        let Some(map) = shown.values().last() else { return Vec::new() };
        let notch = |model: &Rc<ModelBox>| {
            let series = map.series(map.find(&model.address)?)?;
            Some((series, self.pool.anatomy(model).durable_notch(series)))
        };
        self.pool.network.boxes.iter().filter_map(notch).collect()
    }

    /// In a storm nothing tells when damage has all been found, so a box counts as damaged until `check` has cleared it.
    fn damaged_besides(&self, model: &ModelBox) -> impl Iterator<Item = &Rc<ModelBox>> {
        let boxes = self.pool.network.boxes.iter().filter(|_| !self.is_cleared.get());
        boxes.filter(move |it| it.was_ever_damaged() && it.address != model.address)
    }

    /// Whether a box has been given another disk, and that has not been made good.
    pub fn is_owed_a_disk(&self, model: &Rc<ModelBox>) -> bool {
        self.loss.borrow().as_ref().is_some_and(|loss| Rc::ptr_eq(&loss.model, model))
    }

    /// The box that has lost something, if any has.
    pub fn loser(&self) -> Option<Rc<ModelBox>> {
        let damaged = self.pool.network.boxes.iter().find(|model| model.was_ever_damaged());
        self.loss.borrow().as_ref().map(|loss| &loss.model).or(damaged).cloned()
    }

    fn may_replace_disk(&self, model: &ModelBox, passes_for_good: bool) -> bool {
        let recipe = &self.pool.recipe;
        if self.loss.borrow().as_ref().is_some_and(|loss| loss.model.address != model.address) {
            return false;
        }
        if self.damaged_besides(model).next().is_none() {
            return true;
        }
        // A box whose label is damaged may lose all that it has, and two whole losses void every promise.
        let labels = self.pool.auditor.damaged_labels.borrow();
        recipe.harms_several_boxes
            && labels.iter().all(|address| *address == model.address)
            && (!passes_for_good || recipe.demands(Demand::DamageBesideOldDisk))
    }

    pub(super) fn replace_disk(&self, model: &Rc<ModelBox>, image: Vec<u8>, passes_for_good: bool) {
        let pool = &self.pool;
        if !self.may_replace_disk(model, passes_for_good) {
            return;
        }
        pool.world.note(format_args!("=== {} gets another disk", model.address));
        pool.count(if passes_for_good { "old disks that may pass" } else { "disks replaced" }, 1);
        if self.damaged_besides(model).next().is_some() {
            pool.count("lost disks beside damage", 1);
            self.beyond_repair.set(true);
        }
        let is_unexposed = passes_for_good;
        let passes_for_good = passes_for_good || self.loss.take().is_some_and(|loss| loss.passes_for_good);
        self.loss.replace(Some(Loss { model: model.clone(), passes_for_good, notches: self.notches() }));
        pool.auditor.note_image(model, &image);
        if !pool.network.is_witness_only(model) {
            pool.auditor.note_lost_disk(model);
            self.ledger.note_replacement(model);
        }
        self.cut_power(model);
        model.medium.replace(Medium::new(image));
        if is_unexposed {
            self.ledger.note_unexposed_disk(model);
        }
        // Only then does a write that the disk has lost hang on the third box.
        if self.dice().one_in(2) {
            self.cut_power(&self.dice().pick(&pool.network.boxes));
        }
    }

    pub(super) fn take_image(&self, model: &Rc<ModelBox>) {
        let mut images = self.images.borrow_mut();
        if images.len() == IMAGES_KEPT_MAX {
            images.remove(self.dice().below(IMAGES_KEPT_MAX));
        }
        images.push((model.clone(), model.medium.borrow().image()));
    }

    /// Any image will do, whichever other box is out.
    pub(super) fn roll_back(&self, to_a_recent_image: bool) {
        let pool = &self.pool;
        let images = self.images.borrow();
        let age = self.dice().below(if to_a_recent_image { images.len().min(2) } else { images.len() });
        let Some((model, image)) = images.iter().nth_back(age) else { return };
        if pool.network.is_witness_only(model) {
            return self.replace_disk(model, image.clone(), false);
        }
        let series =
            pool.auditor.shown.borrow().values().last().and_then(|it| it.series(it.find(&model.address)?));
        let Some(series) = series else { return };
        self.replace_disk(
            model,
            image.clone(),
            !pool.auditor.is_exposed(series, notch_in_image(image, series)),
        );
    }

    pub(super) fn aim_damage(&self, fault: Fault, model: &Rc<ModelBox>) {
        use Organ::*;
        let (recipe, dice) = (&self.pool.recipe, self.dice());
        let organ = match fault {
            Fault::DamageHead => dice.pick(&[Head, Head, Header]),
            Fault::DamageSegment => SegmentWord,
            Fault::DamageLabel => dice.pick(&[Label, Label, Nameplate, Notch]),
            _ if dice.one_in(3) => {
                dice.pick(&[SegmentWord, SegmentWord, SegmentWord, Holes, ArrayWord, Label, Nameplate, Notch])
            }
            _ => dice.pick(&[Head, Head, Summary, Header, Record, Record, CommitNote]),
        };
        let anywhere = recipe.harms_several_boxes && fault != Fault::Damage;
        let model = if anywhere { model.clone() } else { self.victim_or(model) };
        if fault == Fault::DamageHead && recipe.rolls_back() {
            self.take_image(&model);
        }
        self.damage(&model, organ, anywhere);
    }

    /// Damages one word of `organ` on `aimed_at`, or on the box that has lost something already.
    pub(super) fn damage(&self, aimed_at: &Rc<ModelBox>, organ: Organ, anywhere: bool) {
        let pool = &self.pool;
        let model = &self.loser().filter(|_| !anywhere).unwrap_or(aimed_at.clone());
        if pool.network.is_witness_only(model) {
            return;
        }
        let loss = self.loss.borrow();
        let lost_elsewhere = loss.as_ref().filter(|loss| !Rc::ptr_eq(&loss.model, model));
        let is_second = lost_elsewhere.is_some() || self.damaged_besides(model).next().is_some();
        let is_forbidden = match (organ.vouches_for_the_box(), lost_elsewhere) {
            (true, Some(_)) => true,
            (true, None) => is_second && !pool.recipe.demands(Demand::DamagedLabels),
            (false, Some(loss)) => loss.passes_for_good && !pool.recipe.demands(Demand::DamageBesideOldDisk),
            (false, None) => false,
        };
        let anatomy = pool.anatomy(model);
        let slot = self.choose_slot(model);
        let Some(span) = anatomy.find_organ(organ, slot, self.dice()).filter(|_| !is_forbidden) else {
            return;
        };
        let address = (span.start + self.dice().below((span.end - span.start) as usize) as u64) & !7;
        // A second flip that undid the first would bring back a head whose record has been freed.
        let may_repeat = organ == Organ::SegmentWord && pool.recipe.demands(Demand::SegmentNoise);
        if !may_repeat && model.is_damaged(address..address + 8) {
            return;
        }
        pool.world.note(format_args!("=== damage on {} in {:?}", model.address, anatomy.place(address)));
        pool.count("words damaged", 1);
        self.beyond_repair.update(|beyond| beyond || is_second);
        self.ledger.note_harm(model);
        if organ.vouches_for_the_box() {
            pool.auditor.damaged_labels.borrow_mut().insert(model.address.clone());
        }
        let spoiled = self.spoil(model, organ, model.word(address));
        if let Some((bucket, slot)) = slot.filter(|_| organ.belongs_to_a_bucket()) {
            pool.auditor.damaged_buckets.borrow_mut().insert((bucket, model.address.clone()));
            if (spoiled ^ model.word(address)).count_ones() > 1 || !anatomy.is_sound(bucket, slot) {
                pool.auditor.past_undoing.borrow_mut().insert(bucket);
            }
        }
        let slots_before: Vec<_> = anatomy.slots().collect();
        model.damage(address, spoiled);
        if !anatomy.slots().eq(slots_before) {
            pool.auditor.damaged.borrow_mut().push(model.address.clone());
        }
    }

    /// By preference a bucket that has a record.
    pub(super) fn choose_slot(&self, model: &ModelBox) -> Option<(layout::Bucket, u64)> {
        let anatomy = self.pool.anatomy(model);
        let mut slots: Vec<_> = anatomy.slots().collect();
        let has_record =
            |&(bucket, slot): &(_, u64)| anatomy.reach(bucket, model.word(slot)).next().is_some();
        if slots.iter().any(has_record) && !self.dice().one_in(4) {
            slots.retain(has_record);
        }
        slots.get(self.dice().below(slots.len())).copied()
    }

    /// One flipped bit, several, or a whole word of noise.
    fn spoil(&self, model: &ModelBox, organ: Organ, word: u64) -> u64 {
        let dice = self.dice();
        let bit = || 1u64 << dice.below(64);
        let takes_noise = match organ {
            Organ::ArrayWord => return word ^ bit(),
            Organ::SegmentWord => self.pool.recipe.demands(Demand::SegmentNoise),
            _ => true,
        };
        match dice.below(7) {
            6 if takes_noise => word ^ (bit() | bit()),
            0 if takes_noise => word ^ (bit() | bit() | bit()),
            1 | 2 if takes_noise && organ == Organ::SegmentWord => {
                self.pool.anatomy(model).plausible_segment_noise(dice)
            }
            1 | 2 if takes_noise => dice.word(),
            3 if word != 0 && dice.one_in(2) => dice.pick(&[0, u64::MAX]),
            _ => word ^ bit(),
        }
    }
}
