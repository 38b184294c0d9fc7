//! One box writes to the wrong place, loses writes, or brings old sectors back. All of its bytes were valid once.

use std::ops::Range;
use std::rc::Rc;

use super::{Fault, Saboteur};
use crate::anatomy::Organ::{self, *};
use crate::machine::{ModelBox, Slip, Weather};

const ORGANS: [Organ; 12] =
    [Head, Head, Head, Summary, Header, Record, SegmentWord, Holes, ArrayWord, Label, Nameplate, Notch];

impl Saboteur {
    pub(super) fn mishandle_sector(&self, fault: Fault) {
        let (pool, dice) = (&self.pool, self.dice());
        let model = &self.victim_or(&pool.network.boxes[0]);
        let (organ, bytes) = (dice.pick(&ORGANS), dice.pick(&[32, 64, 512]));
        let Some(sector) = self.find_sector(model, organ, bytes) else { return };
        let elsewhere = self.find_sector(model, dice.pick(&[organ, organ, dice.pick(&ORGANS)]), bytes);
        pool.world.note(format_args!("=== {fault:?} of {organ:?} at {sector:?}, or {elsewhere:?}"));
        model.mishandles_sectors.set(true);
        pool.auditor.damaged.borrow_mut().push(model.address.clone());
        let touches_labels = |it: &Range<u64>| it.start < pool.plan.array_table;
        if touches_labels(&sector) || elsewhere.as_ref().is_some_and(touches_labels) {
            pool.auditor.damaged_labels.borrow_mut().insert(model.address.clone());
        }
        match fault {
            Fault::OldSector if organ == Head && dice.one_in(2) => self.undo_next_change(model, sector),
            Fault::OldSector => {
                let images = self.images.borrow();
                let images = Vec::from_iter(images.iter().filter(|(of, _)| Rc::ptr_eq(of, model)));
                let Some((_, image)) = images.get(dice.below(images.len())) else { return };
                model.overwrite(sector.start, &image[sector.start as usize..sector.end as usize]);
            }
            Fault::MisdirectedSector => {
                let Some(source) = elsewhere else { return };
                model.overwrite(sector.start, &model.peek(source.start, bytes as usize, <[u8]>::to_vec));
            }
            _ => {
                // A new record lands in bytes that nothing names yet.
                let heap = pool.plan.segment_start(0)..pool.plan.segment_start(pool.plan.segments);
                let within = if matches!(organ, Header | Record) { heap } else { sector };
                let lands_at = elsewhere.filter(|_| dice.one_in(2)).map(|it| it.start);
                model.slip.set(Some(Slip { within, lands_at }));
            }
        }
        if dice.one_in(10) {
            self.restart(model);
        }
    }

    /// The sector goes back within a few round trips of its next change, so a write that raced with that may win too.
    fn undo_next_change(&self, model: &Rc<ModelBox>, sector: Range<u64>) {
        let (pool, model) = (self.pool.clone(), model.clone());
        self.pool.operator().spawn(Box::pin(async move {
            let (world, delay) = (&pool.world, Weather::CALM.delay);
            let read = || model.peek(sector.start, (sector.end - sector.start) as usize, <[u8]>::to_vec);
            let old = read();
            for _ in 0..100 {
                world.sleep(delay / 2).await;
                if read() != old {
                    world.sleep(world.dice_of("sectors").up_to(delay * 6)).await;
                    world.note(format_args!("=== {sector:?} goes back"));
                    return model.overwrite(sector.start, &old);
                }
            }
        }));
    }

    /// A segment's word that has gone back may name a lease which no longer knows of it. It is free once that lease ends.
    pub(super) fn end_mishandling(&self) {
        for model in self.pool.network.boxes.iter().filter(|it| it.mishandles_sectors.get()) {
            model.slip.set(None);
            self.pool.anatomy(model).revoke_servers();
            self.pool.anatomy(model).revoke_mender();
        }
    }

    fn find_sector(&self, model: &ModelBox, organ: Organ, bytes: u64) -> Option<Range<u64>> {
        let span = self.pool.anatomy(model).find_organ(organ, self.choose_slot(model), self.dice())?;
        let start = (span.start + self.dice().below((span.end - span.start) as usize) as u64) / bytes * bytes;
        Some(start..start + bytes).filter(|sector| sector.end <= self.pool.recipe.region_bytes)
    }
}
