//! When faults strike. Recovery takes a few verbs among thousands, so a fault that is drawn by itself hardly ever
//! meets the recovery from the one before. A **follow-up** waits for that recovery, and strikes at one of its verbs.

use std::rc::Rc;

use super::Fault::{self, *};
use super::Saboteur;
use crate::demands::Demand;
use crate::machine::ModelBox;
use crate::recipe::ms;
use crate::trap::{self, Bait, Scene};

/// Follow-ups in a row, after which the pool gets a rest.
const FOLLOW_UPS_MAX: usize = 4;

struct FollowUp {
    baits: &'static [Bait],
    faults: &'static [Fault],
}

const AFTER_DAMAGE: FollowUp = FollowUp {
    baits: &[
        trap::mender_swaps_head,
        trap::mender_replaces_head,
        trap::server_proposes,
        trap::mender_writes_label,
    ],
    faults: &[DamageHead, DamageHead, Pause, Pause, Unseat, RevokeServers, RecentDisk, RestartOthers, Depose],
};

const AFTER_RESTART: FollowUp = FollowUp {
    baits: &[trap::mender_swaps_head, trap::mender_meets_head, trap::mender_writes_label, trap::mender_ticks],
    faults: &[DamageHead, Pause, Crash, Unseat, RecentDisk, Restart, RestartOthers, Depose, PowerLoss],
};

const AFTER_REQUEST: FollowUp = FollowUp {
    baits: &[
        trap::mender_finds_request,
        trap::mender_finds_request,
        trap::mender_writes_label,
        trap::mender_swaps_head,
    ],
    faults: &[Depose, Depose, Depose, Unseat, PowerLoss, Restart],
};

const AFTER_STALL: FollowUp = FollowUp {
    baits: &[trap::server_swaps_head, trap::server_proposes, trap::mender_swaps_head],
    faults: &[Pause, Pause, Crash, DamageHead, RecentDisk, EmptyDisk],
};

fn follow_up(fault: Fault) -> &'static FollowUp {
    match fault {
        Damage | DamageHead | DamageAnywhere => &AFTER_DAMAGE,
        AddBox | DrainBox => &AFTER_REQUEST,
        Crash | Pause | Cut | Reset | Stall | Revoke | RevokeServers => &AFTER_STALL,
        _ => &AFTER_RESTART,
    }
}

impl Saboteur {
    /// Strikes until the storm's time is up.
    pub async fn rage(&self) {
        let (world, recipe, dice) = (&self.pool.world, &self.pool.recipe, self.dice());
        let end = world.now() + recipe.storm;
        for turn in (0..).take_while(|_| world.now() < end) {
            dice.begin_round(turn);
            // Faults come in bursts, and so hit the recovery from the one before.
            let gap =
                if dice.one_in(2) { dice.any_scale(recipe.fault_gap) } else { dice.up_to(recipe.fault_gap) };
            world.sleep(gap).await;
            if dice.one_in(recipe.plot_one_in) {
                self.plot().await;
                continue;
            }
            let baits: &[Bait] = if recipe.victim.is_some() { &trap::RECOVERY_BAITS } else { &trap::BAITS };
            let scene = self.trap.spring(baits, recipe.fault_gap / 2).await;
            let mut last = self.strike_several(&scene, || dice.weighted(&recipe.faults));
            for _ in 0..FOLLOW_UPS_MAX {
                let goes_on = world.now() < end && dice.one_in(recipe.follow_up_one_in);
                let Some(next) = last.filter(|_| goes_on).map(follow_up) else { break };
                let scene = self.trap.spring(next.baits, ms(200)).await;
                last = self.strike_several(&scene, || Some(dice.pick(next.faults)));
                self.pool.count("follow-ups", 1);
            }
        }
        self.end_mishandling();
    }

    /// A few acts in a fixed order, each of which sets the stage for the next. Dice choose the details.
    async fn plot(&self) {
        let dice = self.dice();
        self.pool.count("plots", 1);
        if self.pool.recipe.plots_against_sweeps {
            return self.outdate_a_look().await;
        }
        if self.pool.recipe.exports {
            return self.leave_a_write_open_across_a_cut().await;
        }
        match dice.below(if self.pool.recipe.spares > 0 { 2 } else { 3 }) {
            0 if self.pool.recipe.spares > 0 => self.depose_amid_request().await,
            1 if self.pool.recipe.spares > 0 => self.roll_back_amid_move().await,
            0 => self.lose_a_write_on_one_box().await,
            _ => self.make_a_primary_forget().await,
        }
    }

    /// A writer dies after its first swap. Nobody calls until an export reads, and then that box is late for a moment.
    async fn leave_a_write_open_across_a_cut(&self) {
        let (pool, dice) = (&self.pool, self.dice());
        let scene = self.trap.spring(&[trap::server_proposes], ms(200)).await;
        self.strike(Crash, &scene);
        pool.workload.held_back.set(true);
        self.trap.spring(&[trap::server_reads_head_after_cut], ms(700)).await;
        scene.model.process().pause_until(pool.world.now() + dice.up_to(ms(40)));
        pool.workload.held_back.set(false);
    }

    /// Waits for `bait`, and strikes there with each of `faults`, in order.
    async fn act(&self, bait: Bait, faults: &[Option<Fault>]) {
        let scene = self.trap.spring(&[bait], ms(self.dice().pick(&[200, 700]))).await;
        for &fault in faults.iter().flatten() {
            self.strike(fault, &scene);
        }
    }

    /// One of `faults`, or now and then none.
    fn maybe(&self, faults: &[Fault]) -> Option<Fault> {
        (!self.dice().one_in(4)).then(|| self.dice().pick(faults))
    }

    /// A write commits on two boxes only. One of them is rolled back, and the other may be damaged or go away.
    async fn lose_a_write_on_one_box(&self) {
        let (pool, dice) = (&self.pool, self.dice());
        let old = self.victim_or(&dice.pick(&pool.network.boxes));
        let mut others: Vec<_> = pool.network.boxes.iter().filter(|it| it.address != old.address).collect();
        let mut draw_other =
            || Scene { node: None, model: others.swap_remove(dice.below(others.len())).clone() };
        let (lagging, holder) = (draw_other(), draw_other());
        let strike = |fault: Option<Fault>, scene: &Scene| {
            fault.inspect(|&fault| self.strike(fault, scene));
        };
        strike(self.maybe(&[PowerLoss, PowerLoss, HangDisk]), &lagging);
        self.take_image(&old);
        self.act(trap::server_swaps_head, &[]).await;
        pool.world.sleep(dice.up_to(ms(8))).await;
        let damages = pool.recipe.harms_several_boxes && pool.recipe.demands(Demand::DamageBesideOldDisk);
        strike(if damages { Some(DamageHead) } else { self.maybe(&[PowerLoss, PauseBox, Unseat]) }, &holder);
        strike(Some(RecentDisk), &holder);
    }

    /// A primary forgets a state that only it has. Its recovery is disturbed, and then it forgets once more.
    async fn make_a_primary_forget(&self) {
        let dice = self.dice();
        let forgets = || Some(dice.pick(&[DamageHead, DamageHead, DamageHead, RecentDisk, EmptyDisk]));
        let stops = || Some(dice.pick(&[LongPause, Crash, Crash, Cut]));
        let restarts = dice.pick(&[None, None, Some(RestartOthers), Some(Restart)]);
        // A call would change the view, and the primary would never get to give its rank again.
        let is_quiet = !dice.one_in(4);
        let held_back = &self.pool.workload.held_back;
        if dice.one_in(3) {
            held_back.set(is_quiet);
            self.pool.world.sleep(ms(10)).await;
            self.act(|_, _, _| true, &[Some(DamageHead), restarts]).await;
        } else {
            self.act(trap::server_proposes, &[stops(), forgets(), restarts]).await;
        }
        for _ in 0..dice.within(1..=2) {
            held_back.set(is_quiet);
            let disturbance = dice.pick(&[
                [Some(Unseat), None],
                [Some(RevokeServers), Some(LongPause)],
                [Some(RevokeServers), Some(LongPause)],
                [Some(Depose), None],
                [None, None],
            ]);
            self.act(trap::mender_replaces_head, &disturbance).await;
            self.pool.world.sleep(dice.up_to(ms(150))).await;
            held_back.set(false);
            if dice.one_in(3) {
                return;
            }
            self.act(trap::server_proposes, &[stops(), forgets()]).await;
        }
        held_back.set(is_quiet);
        self.act(trap::mender_replaces_head, &[]).await;
        held_back.set(false);
    }

    /// The new box of a move goes back to before it had that replica.
    async fn roll_back_amid_move(&self) {
        let dice = self.dice();
        self.act(|_, _, _| true, &[Some(dice.pick(&[AddBox, DrainBox]))]).await;
        let scene = self.trap.spring(&[trap::mender_fills_array], ms(300)).await;
        self.take_image(&scene.model);
        self.act(dice.pick(&[trap::mender_writes_label as Bait, trap::mender_swaps_head]), &[]).await;
        self.pool.world.sleep(dice.any_scale(ms(50))).await;
        self.act(|_, _, _| true, &[self.maybe(&[RecentDisk, RecentDisk, PowerLoss])]).await;
    }

    /// A sweep or a step is held up, so that it goes on from what is no longer true.
    async fn outdate_a_look(&self) {
        let dice = self.dice();
        let bait =
            dice.pick(&[trap::meta_reads_leases as Bait, trap::meta_offers_holes, trap::server_reads_head]);
        self.act(bait, &[Some(dice.pick(&[Pause, Stall, Cut])), self.maybe(&[RevokeServers, Damage])]).await;
    }

    async fn depose_amid_request(&self) {
        self.act(|_, _, _| true, &[self.maybe(&[AddBox, AddBox, DrainBox])]).await;
        let bait = self.dice().pick(&[trap::mender_finds_request as Bait, trap::mender_writes_label]);
        self.act(bait, &[Some(Depose)]).await;
        self.pool.world.sleep(self.dice().up_to(ms(100))).await;
        self.act(|_, _, _| true, &[self.maybe(&[DrainBox])]).await;
    }

    /// Now and then a witness-only box, if the pool has one.
    pub fn maybe_a_witness(&self) -> Option<Rc<ModelBox>> {
        let witnesses = &self.pool.network.witnesses;
        (!witnesses.is_empty() && self.dice().one_in(6)).then(|| self.dice().pick(witnesses))
    }

    /// Returns one of the faults that struck.
    fn strike_several(&self, scene: &Scene, draw: impl Fn() -> Option<Fault>) -> Option<Fault> {
        let mut struck = Vec::new();
        for _ in 0..self.dice().within(1..=self.pool.recipe.faults_at_once_max) {
            let fault = draw()?;
            match self.maybe_a_witness().filter(|_| fault.reaches_witnesses()) {
                Some(model) => {
                    self.pool.count("faults at witness-only boxes", 1);
                    self.strike(fault, &Scene { node: scene.node.clone(), model });
                }
                None => self.strike(fault, scene),
            }
            struck.push(fault);
        }
        if self.pool.recipe.rolls_back() {
            let model = self.maybe_a_witness().unwrap_or_else(|| self.dice().pick(&self.pool.network.boxes));
            self.take_image(&self.victim_or(&model));
        }
        Some(self.dice().pick(&struck))
    }
}
