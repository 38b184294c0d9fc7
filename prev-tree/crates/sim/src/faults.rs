//! What goes wrong. `plots` says when, and `loss` keeps lost disks and damage within the promises' fine print.

mod encore;
mod loss;
mod plots;
mod sectors;

use std::cell::{Cell, RefCell};
use std::rc::Rc;

use fabric::Time;
use fabric::wire::lease_address;
use mender::admin::{self, Request};

use self::loss::Loss;
use crate::audit::Ledger;
use crate::demands::Demand;
pub use crate::kinds::Fault;
use crate::machine::{Dice, Hang, ModelBox, Process};
use crate::pool::{Node, Pool, Role};
use crate::recipe::ms;
use crate::trap::{Scene, Trap};

/// What a siege keeps out of action, whatever earlier faults had planned.
#[derive(Default)]
struct Kept {
    from_booting: Option<String>,
    dead: Vec<Role>,
}

pub struct Saboteur {
    pool: Rc<Pool>,
    ledger: Rc<Ledger>,
    /// Each turn of the storm is a round of these.
    dice: Rc<Dice>,
    pub trap: Rc<Trap>,
    loss: RefCell<Option<Loss>>,
    images: RefCell<Vec<(Rc<ModelBox>, Vec<u8>)>>,
    kept: Rc<RefCell<Kept>>,
    has_started_standby: Cell<bool>,
    last_request: RefCell<Option<Request>>,
    /// When the last fault so far is over.
    calm_at: Cell<Time>,
    /// Two boxes may have lost the same bucket.
    pub beyond_repair: Cell<bool>,
    /// `check` has counted no damage since the last was done.
    is_cleared: Cell<bool>,
}

impl Saboteur {
    pub fn new(pool: &Rc<Pool>, ledger: Rc<Ledger>) -> Saboteur {
        Saboteur {
            pool: pool.clone(),
            ledger,
            dice: pool.world.dice_of("faults"),
            trap: Trap::set_up(pool),
            loss: RefCell::default(),
            images: RefCell::default(),
            kept: Rc::default(),
            has_started_standby: Cell::default(),
            last_request: RefCell::default(),
            calm_at: Cell::default(),
            beyond_repair: Cell::default(),
            is_cleared: Cell::default(),
        }
    }

    fn dice(&self) -> &Dice {
        &self.dice
    }

    /// The box that loses things: the recipe's victim, if it has one, in place of a box with data.
    fn victim_or(&self, model: &Rc<ModelBox>) -> Rc<ModelBox> {
        let victim = self.pool.recipe.victim.filter(|_| !self.pool.network.is_witness_only(model));
        victim.map_or(model, |index| &self.pool.network.boxes[index]).clone()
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

    fn later(&self, action: impl FnOnce(&Rc<Pool>, &Kept) + 'static) {
        self.at(self.until(), action);
    }

    fn at(&self, time: Time, action: impl FnOnce(&Rc<Pool>, &Kept) + 'static) {
        let pool = self.pool.clone();
        let kept = self.kept.clone();
        self.calm_at.set(self.calm_at.get().max(time));
        self.pool.operator().spawn(Box::pin(async move {
            pool.world.sleep(time.saturating_sub(pool.world.now())).await;
            action(&pool, &kept.borrow());
        }));
    }

    fn strike(&self, fault: Fault, Scene { node, model }: &Scene) {
        self.review_loss();
        let (pool, dice) = (&self.pool, self.dice());
        let name = node.as_ref().map_or("nobody", |node| &node.process.name);
        pool.world.note(format_args!("=== {fault:?}, at {name} and {}", model.address));
        let (target, everywhere) = (model.process(), dice.one_in(3));
        match (fault, node) {
            (Fault::Crash, Some(node)) => self.crash(node),
            (Fault::Pause | Fault::LongPause, Some(node)) => {
                pool.workload.history.borrow_mut().excuse(node.id);
                let until = self.until() + if fault == Fault::LongPause { ms(250) } else { ms(0) };
                self.calm_at.set(self.calm_at.get().max(until));
                node.process.pause_until(until);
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
            (
                Fault::Crash | Fault::Pause | Fault::LongPause | Fault::Cut | Fault::Reset | Fault::Stall,
                None,
            ) => return,
            (Fault::Revoke, _) => {
                let slots = (0..model.greeting().lease_slots).filter(|_| dice.one_in(2));
                slots.for_each(|slot| model.store(lease_address(slot), &[0; 8]));
            }
            (Fault::PauseBox, _) => target.pause_until(self.until()),
            (Fault::PauseAgent, _) => model.card_state.agent_paused_until.set(self.until()),
            (Fault::PowerLoss, _) => self.cut_power(model),
            (Fault::Blackout, _) => {
                pool.network.all_boxes().for_each(|model| self.cut_power(model));
                let nodes = pool.nodes.borrow().clone();
                nodes.iter().filter(|_| everywhere).for_each(|node| self.crash(node));
            }
            (Fault::EmptyDisk, _) => {
                self.replace_disk(&self.victim_or(model), vec![0; pool.recipe.region_bytes as usize], false)
            }
            (Fault::OldDisk | Fault::RecentDisk, _) => self.roll_back(fault == Fault::RecentDisk),
            (
                Fault::Damage
                | Fault::DamageAnywhere
                | Fault::DamageHead
                | Fault::DamageSegment
                | Fault::DamageLabel,
                _,
            ) => self.aim_damage(fault, model),
            (Fault::OldSector | Fault::MisdirectedSector | Fault::LostWrite, _) => {
                self.mishandle_sector(fault)
            }
            (Fault::Restart, _) => self.restart(model),
            (Fault::RestartOthers, _) => {
                let spared = self.victim_or(model);
                pool.network
                    .all_boxes()
                    .filter(|it| !Rc::ptr_eq(it, &spared))
                    .for_each(|it| self.restart(it));
            }
            (Fault::HangDisk, _) => {
                model.hang.set(Hang { until: self.until(), spares_clean_bytes: dice.one_in(2) })
            }
            (Fault::LoseRack, _) => {
                let rack = pool.rack_of(&model.address);
                let is_in_it =
                    |other: &&Rc<ModelBox>| !rack.is_empty() && pool.rack_of(&other.address) == rack;
                pool.network.boxes.iter().filter(is_in_it).for_each(|other| self.cut_power(other));
            }
            (Fault::Unseat, _) => pool.anatomy(model).revoke_mender(),
            (Fault::RevokeServers, _) => pool.anatomy(model).revoke_servers(),
            (Fault::Depose, _) => self.depose(),
            (Fault::Outage, _) => pool
                .with_role(dice.pick(&[Role::Meta, Role::Mender]))
                .iter()
                .for_each(|node| self.crash(node)),
            (Fault::ForgetCatalog, _) => pool.catalog.forget(),
            (Fault::TwoLeaders, _) => pool.catalog.depose(self.until()),
            (Fault::AddBox, _) => {
                let spare = dice.pick(&pool.addresses()[pool.recipe.boxes..]);
                let rack = pool.rack_of(&spare);
                self.request(Request::Add { address: spare, rack });
            }
            (Fault::DrainBox, _) => self.request(Request::Drain { address: model.address.clone() }),
        }
        pool.count(&format!("fault: {fault:?}"), 1);
    }

    fn crash(&self, node: &Rc<Node>) {
        if !node.process.is_alive() {
            return;
        }
        if self.dice().one_in(2) {
            // What it has sent arrives long after its death.
            self.pool.network.cut(Some(node.process.clone()), None, self.until());
        }
        self.pool.kill(node);
        let role = node.role;
        self.later(move |pool, kept| {
            if !kept.dead.contains(&role) {
                pool.start(role);
            }
        });
    }

    fn cut_power(&self, model: &Rc<ModelBox>) {
        if model.process().is_alive() {
            model.lose_power(&self.pool.world);
            let model = model.clone();
            self.later(move |pool, kept| boot(pool, kept, &model));
        }
    }

    pub fn restart(&self, model: &ModelBox) {
        restart(&self.pool, &self.kept.borrow(), model);
    }

    fn depose(&self) {
        let (pool, dice) = (&self.pool, self.dice());
        let Some(leader) = pool.catalog.leader().filter(|leader| leader.is_alive()) else { return };
        let wakes_at = self.until() + dice.up_to(ms(500));
        let learns_at = wakes_at + ms(100);
        leader.pause_until(wakes_at);
        pool.catalog.depose(learns_at);
        if pool.recipe.menders == 1 && !self.has_started_standby.replace(true) {
            pool.start(Role::Mender);
        }
        // The operator asks again, so the successor may grant what the sleeper is in the middle of.
        let repeated = self.last_request.take();
        repeated.into_iter().for_each(|request| self.request(request));
        // It reaches one box only, so it does not learn from the others that it has been fenced.
        let spares = &pool.network.boxes[pool.recipe.boxes..];
        let reached = dice.pick(if spares.is_empty() { &pool.network.boxes } else { spares });
        let is_cut_off = !dice.one_in(4);
        let restarts = pool.recipe.demands(Demand::LateLeader) && dice.one_in(2);
        self.at(wakes_at - ms(1), move |pool, kept| {
            let others = pool.network.all_boxes().filter(|it| is_cut_off && !Rc::ptr_eq(it, &reached));
            others.for_each(|other| pool.network.cut(Some(leader.clone()), Some(other.process()), learns_at));
            if restarts {
                restart(pool, kept, &reached);
            }
        });
        self.calm_at.set(self.calm_at.get().max(learns_at));
    }

    /// Whether the promises still allow for one box to be out.
    pub fn may_take_a_box_out(&self) -> bool {
        self.review_loss();
        !self.beyond_repair.get()
    }

    pub fn keep_from_booting(&self, model: &ModelBox) {
        self.kept.borrow_mut().from_booting = Some(model.address.clone());
    }

    pub fn keep_down(&self, model: &ModelBox) {
        self.keep_from_booting(model);
        model.lose_power(&self.pool.world);
    }

    pub fn keep_dead(&self, role: Role) {
        self.kept.borrow_mut().dead.push(role);
        self.pool.with_role(role).iter().for_each(|node| self.pool.kill(node));
    }

    /// Ends a siege.
    pub fn release(&self, model: &ModelBox) {
        let pool = &self.pool;
        self.kept.take().dead.into_iter().for_each(|role| drop(pool.start(role)));
        model.hang.take();
        model.lose_power(&pool.world);
        boot(pool, &Kept::default(), model);
    }

    fn request(&self, request: Request) {
        self.last_request.replace(Some(request.clone()));
        let (host, addresses) = (self.pool.operator(), self.pool.addresses());
        // It may be refused, or never be heard.
        self.pool
            .operator()
            .spawn(Box::pin(async move { drop(admin::request(host, &addresses, request).await) }));
    }
}

fn boot(pool: &Pool, kept: &Kept, model: &ModelBox) {
    if kept.from_booting.as_ref() != Some(&model.address) {
        pool.world.note(format_args!("=== {} boots", model.address));
        model.boot(&pool.world);
    }
}

fn restart(pool: &Pool, kept: &Kept, model: &ModelBox) {
    if model.process().is_alive() && kept.from_booting.as_ref() != Some(&model.address) {
        model.lose_power(&pool.world);
        boot(pool, kept, model);
    }
}
