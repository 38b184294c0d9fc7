//! What goes wrong, and when. Anything may meet anything else, but for the promises' one limit:
//! a single box at a time loses what it had flushed.

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use fabric::Time;
use fabric::wire::lease_address;
use layout::{STAMPS, Stamp, Status};
use mender::admin::{self, Request};

use crate::anatomy::span;
use crate::machine::{Dice, Medium, ModelBox, Process};
use crate::pool::{Node, Pool, Role};
use crate::recipe::ms;
use crate::trap::{Scene, Trap};

const IMAGES_KEPT_MAX: usize = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    Pause,
    /// Frames between a node and a box, or all boxes, are held up one way or both.
    Cut,
    /// A connection breaks, and its last requests may arrive much later.
    Reset,
    /// A box stops in the middle of one frame, and goes on serving the other connections.
    Stall,
    /// Somebody clears a slot of the lease table, which anybody may.
    Revoke,
    PauseBox,
    PowerLoss,
    /// Power loss on every box, and now and then on every node too.
    Blackout,
    EmptyDisk,
    OldDisk,
    /// Bits flip on one box, which then is the one that has lost something until the run ends.
    FlipBit,
    /// Bits flip on any box. That is more than the pool promises to survive, but it must still never lie.
    FlipAnywhere,
    /// Every meta or every mender dies.
    Outage,
    ForgetCatalog,
    TwoLeaders,
    AddBox,
    DrainBox,
}

impl Fault {
    pub const ALL: [Fault; 18] = {
        use Fault::*;
        [
            Crash,
            Pause,
            Cut,
            Reset,
            Stall,
            Revoke,
            PauseBox,
            PowerLoss,
            Blackout,
            EmptyDisk,
            OldDisk,
            FlipBit,
            FlipAnywhere,
            Outage,
            ForgetCatalog,
            TwoLeaders,
            AddBox,
            DrainBox,
        ]
    };
}

/// The box whose contents may be missing.
struct Loss {
    model: Rc<ModelBox>,
    /// Nothing tells when flipped bits have all been found.
    lasting: bool,
    /// Nothing else may happen until the box is back.
    alone: bool,
}

pub struct Saboteur {
    pool: Rc<Pool>,
    trap: Rc<Trap>,
    loss: RefCell<Option<Loss>>,
    images: RefCell<Vec<(Rc<ModelBox>, Vec<u8>)>>,
    /// When the last fault so far is over.
    calm_at: Cell<Time>,
    /// Two boxes may have lost the same bucket.
    pub beyond_repair: Cell<bool>,
}

impl Saboteur {
    pub fn new(pool: &Rc<Pool>) -> Saboteur {
        let trap = Trap::set_up(pool);
        let (loss, images, calm_at, beyond_repair) = Default::default();
        Saboteur { pool: pool.clone(), trap, loss, images, calm_at, beyond_repair }
    }

    fn dice(&self) -> &Dice {
        &self.pool.world.dice
    }

    /// Strikes until the storm's time is up.
    pub async fn rage(&self) {
        let (world, recipe, dice) = (&self.pool.world, &self.pool.recipe, self.dice());
        let end = world.now() + recipe.storm;
        while world.now() < end {
            // Faults come in bursts, and so hit the recovery from the one before.
            world
                .sleep(if dice.one_in(2) {
                    dice.any_scale(recipe.fault_gap)
                } else {
                    dice.up_to(recipe.fault_gap)
                })
                .await;
            let scene = self.trap.spring(recipe.fault_gap / 2).await;
            self.review_loss();
            if self.loss.borrow().as_ref().is_some_and(|loss| loss.alone) {
                continue;
            }
            if let Some(fault) = dice.weighted(&recipe.faults) {
                self.strike(fault, &scene);
            }
            if recipe.faults.iter().any(|&(fault, _)| fault == Fault::OldDisk) {
                self.take_image();
            }
        }
    }

    pub async fn calm(&self) {
        self.pool.world.sleep(self.calm_at.get().saturating_sub(self.pool.world.now()) + ms(1)).await;
    }

    /// When a fault that begins now ends.
    fn until(&self) -> Time {
        let (dice, longest) = (self.dice(), self.pool.recipe.fault_length);
        let until = self.pool.world.now()
            + if dice.one_in(2) { dice.any_scale(longest) } else { dice.up_to(longest) };
        self.calm_at.set(self.calm_at.get().max(until));
        until
    }

    fn later(&self, action: impl FnOnce(&Rc<Pool>) + 'static) {
        let (pool, delay) = (self.pool.clone(), self.until() - self.pool.world.now());
        self.pool.operator().spawn(Box::pin(async move {
            pool.world.sleep(delay).await;
            action(&pool);
        }));
    }

    pub fn strike(&self, fault: Fault, Scene { node, model }: &Scene) {
        let (pool, dice) = (&self.pool, self.dice());
        let name = node.as_ref().map_or("nobody", |node| &node.process.name);
        pool.world.note(format_args!("=== {fault:?}, at {name} and {}", model.address));
        let (target, everywhere) = (model.process(), dice.one_in(3));
        match (fault, node) {
            (Fault::Crash, Some(node)) => self.crash(node),
            (Fault::Pause, Some(node)) => {
                pool.workload.history.borrow_mut().excuse(node.id);
                node.process.pause_until(self.until());
            }
            (Fault::Cut, Some(node)) => {
                let (node, target) = (Some(node.process.clone()), (!everywhere).then_some(target));
                let (out, back) = dice.pick(&[(true, false), (false, true), (true, true)]);
                let until = self.until();
                out.then(|| pool.network.cut(node.clone(), target.clone(), until));
                back.then(|| pool.network.cut(target, node, until));
            }
            (Fault::Reset, Some(node)) => {
                let is = |one: &Rc<Process>, other: &Rc<Process>| Rc::ptr_eq(one, other);
                let lag = self.until() - pool.world.now();
                pool.network
                    .reset(lag, |from, to| is(from, &node.process) && (everywhere || is(to, &target)));
            }
            (Fault::Stall, Some(node)) => pool.network.stall(node.process.clone(), self.until()),
            (Fault::Crash | Fault::Pause | Fault::Cut | Fault::Reset | Fault::Stall, None) => return,
            (Fault::Revoke, _) => {
                let slots = (0..model.greeting().lease_slots).filter(|_| dice.one_in(2));
                slots.for_each(|slot| model.store(lease_address(slot), &[0; 8]));
            }
            (Fault::PauseBox, _) => target.pause_until(self.until()),
            (Fault::PowerLoss, _) => self.cut_power(model),
            (Fault::Blackout, _) => {
                pool.network.boxes.iter().for_each(|model| self.cut_power(model));
                let nodes = pool.nodes.borrow().clone();
                nodes.iter().filter(|_| everywhere).for_each(|node| self.crash(node));
            }
            (Fault::EmptyDisk, _) => {
                self.replace_disk(model, vec![0; model.greeting().region_bytes as usize], false)
            }
            (Fault::OldDisk, _) => self.roll_back(),
            (Fault::FlipBit | Fault::FlipAnywhere, _) => self.flip(model, fault == Fault::FlipAnywhere),
            (Fault::Outage, _) => pool
                .with_role(dice.pick(&[Role::Meta, Role::Mender]))
                .iter()
                .for_each(|node| self.crash(node)),
            (Fault::ForgetCatalog, _) => pool.catalog.forget(),
            (Fault::TwoLeaders, _) => pool.catalog.depose(self.until()),
            (Fault::AddBox, _) => {
                let spare = dice.pick(&pool.addresses()[pool.recipe.boxes..]);
                self.request(Request::Add { address: spare, rack: String::new() });
            }
            (Fault::DrainBox, _) => self.request(Request::Drain { address: model.address.clone() }),
        }
        pool.count(&format!("fault: {fault:?}"), 1);
    }

    fn crash(&self, node: &Rc<Node>) {
        if self.dice().one_in(2) {
            // What it has sent arrives long after its death.
            self.pool.network.cut(Some(node.process.clone()), None, self.until());
        }
        self.pool.kill(node);
        let role = node.role;
        self.later(move |pool| drop(pool.start(role)));
    }

    fn cut_power(&self, model: &Rc<ModelBox>) {
        if model.process().is_alive() {
            model.lose_power(&self.pool.world);
            let model = model.clone();
            self.later(move |pool| {
                pool.world.note(format_args!("=== {} boots", model.address));
                model.boot(&pool.world);
            });
        }
    }

    fn request(&self, request: Request) {
        let (host, addresses) = (self.pool.operator(), self.pool.addresses());
        // It may be refused, or never be heard.
        self.pool
            .operator()
            .spawn(Box::pin(async move { drop(admin::request(host, &addresses, request).await) }));
    }

    /// A loss is over once the box has been let back in, and every partition has its three replicas.
    fn review_loss(&self) {
        let made_good = |loss: &mut Loss| {
            let Some(map) = self.pool.map().filter(|_| !loss.lasting) else { return false };
            let is_back = |box_id| {
                let admitted =
                    map.member(box_id).is_some_and(|member| member.admits(loss.model.greeting().boot));
                admitted && loss.model.process().is_alive() && self.pool.map_on(&loss.model).is_some()
            };
            map.find(&loss.model.address).is_some_and(is_back)
                && map.partitions.iter().flatten().all(|replica| replica.status == Status::Active)
        };
        if self.loss.borrow_mut().take_if(made_good).is_some() {
            self.pool.auditor.one_lost.set(false);
        }
    }

    /// Makes `model` the box that has lost something, unless another is.
    fn claim_loss(&self, model: &Rc<ModelBox>, lasting: bool, alone: bool) -> bool {
        let mut loss = self.loss.borrow_mut();
        let allowed =
            !self.beyond_repair.get() && loss.as_ref().is_none_or(|loss| Rc::ptr_eq(&loss.model, model));
        if allowed {
            let lasting = lasting || loss.as_ref().is_some_and(|loss| loss.lasting);
            self.pool.auditor.one_lost.set(true);
            *loss = Some(Loss { model: model.clone(), lasting, alone });
        }
        allowed
    }

    fn replace_disk(&self, model: &Rc<ModelBox>, image: Vec<u8>, alone: bool) {
        if self.claim_loss(model, false, alone) {
            self.pool.world.note(format_args!("=== {} gets another disk", model.address));
            self.pool.count("disks replaced", 1);
            self.cut_power(model);
            model.medium.replace(Medium::new(image));
            // Only then does a write that the disk has lost hang on the third box.
            if !alone && self.dice().one_in(2) {
                self.cut_power(&self.dice().pick(&self.pool.network.boxes));
            }
        }
    }

    fn take_image(&self) {
        let (model, mut images) = (self.dice().pick(&self.pool.network.boxes), self.images.borrow_mut());
        if images.len() == IMAGES_KEPT_MAX {
            images.remove(self.dice().below(IMAGES_KEPT_MAX));
        }
        if !self.pool.auditor.damaged.borrow().contains(&model.address) {
            let image = model.medium.borrow().image();
            images.push((model, image));
        }
    }

    /// An image that was taken after the last stamp passes for a good disk. The promises cover that only
    /// while the other boxes are up, or if recovery is set to wait for the third box.
    fn roll_back(&self) {
        let (pool, images) = (&self.pool, self.images.borrow());
        let Some((model, image)) = images.get(self.dice().below(images.len())) else { return };
        let Some((box_id, map)) = pool.map().and_then(|map| Some((map.find(&model.address)?, map))) else {
            return;
        };
        let address = STAMPS + box_id as u64 * 8;
        let own = Stamp::from_word(layout::words(&image[address as usize..]).next().unwrap_or(0));
        let is_other =
            |other: &&Rc<ModelBox>| !Rc::ptr_eq(other, model) && map.find(&other.address).is_some();
        let mut others = pool.network.boxes.iter().filter(is_other);
        let exposed = others.clone().all(|other| {
            let medium = other.medium.borrow();
            medium
                .earlier_words(address)
                .chain([medium.word(address)])
                .all(|word| Stamp::from_word(word) > own)
        });
        if exposed || pool.recipe.mender.wait_for_third.is_none() {
            self.replace_disk(model, image.clone(), false);
        } else if self.calm_at.get() < pool.world.now()
            && pool.network.weather().lag < pool.recipe.mender.patience / 2
            && map.partitions.iter().flatten().all(|replica| replica.status == Status::Active)
            && others.all(|other| pool.map_on(other).is_some())
        {
            self.replace_disk(model, image.clone(), true);
        }
    }

    /// Most bytes are free, so this aims at the heads, at what they reach, or at what lies before the heap.
    fn flip(&self, model: &Rc<ModelBox>, anywhere: bool) {
        let (dice, plan) = (self.dice(), &self.pool.plan);
        let lost = self.loss.borrow().as_ref().map(|loss| (loss.model.clone(), loss.lasting));
        let model = match &lost {
            Some((lost, lasting))
                if !anywhere || !lasting || self.pool.counts.borrow().contains_key("disks replaced") =>
            {
                lost
            }
            _ => model,
        };
        if !self.claim_loss(model, true, false) {
            self.beyond_repair.set(true);
        }
        let anatomy = self.pool.anatomy(model);
        let slots: Vec<_> = anatomy.slots().collect();
        let live = slots.iter().flat_map(|&(bucket, slot)| anatomy.reach(bucket, model.word(slot)));
        let live: Vec<_> = live.filter(|&extent| plan.segment_of(extent).is_some()).map(span).collect();
        let label = layout::Label::address(model.greeting().region_bytes, dice.one_in(2));
        let range = match dice.below(8) {
            0..3 if !live.is_empty() => dice.pick(&live),
            3..6 if !slots.is_empty() => {
                let (_, slot) = dice.pick(&slots);
                slot..slot + dice.pick(&[8, 32])
            }
            _ => dice.pick(&[
                0..8,
                STAMPS..STAMPS + 48,
                label..label + 150,
                plan.array_table..plan.array_word(plan.geometry.arrays),
                plan.segment_table..plan.holes(0),
                plan.holes(0)..plan.holes(plan.segments),
            ]),
        };
        let address = range.start + dice.below((range.end - range.start) as usize) as u64;
        self.pool.world.note(format_args!(
            "=== a bit flips on {} in {:?}",
            model.address,
            anatomy.place(address & !7)
        ));
        self.pool.auditor.damaged.borrow_mut().push(model.address.clone());
        model.medium.borrow_mut().flip(address, dice.below(8));
    }
}
