//! When faults strike. Recovery takes a few verbs among thousands, so a fault that is drawn by itself hardly ever
//! meets the recovery from the one before. A **follow-up** waits for that recovery, and strikes at one of its verbs.

use super::Fault::{self, *};
use super::Saboteur;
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
        trap::mender_swaps_head,
        trap::server_swaps_head,
        trap::mender_writes_label,
    ],
    faults: &[DamageHead, DamageHead, Pause, Pause, Unseat, RevokeServers, RecentDisk, RestartOthers, Depose],
};

const AFTER_RESTART: FollowUp = FollowUp {
    baits: &[
        trap::mender_swaps_head,
        trap::mender_meets_head,
        trap::mender_writes_label,
        trap::mender_stamps,
    ],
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
    baits: &[trap::server_swaps_head, trap::server_swaps_head, trap::mender_swaps_head],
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
        while world.now() < end {
            // Faults come in bursts, and so hit the recovery from the one before.
            let gap =
                if dice.one_in(2) { dice.any_scale(recipe.fault_gap) } else { dice.up_to(recipe.fault_gap) };
            world.sleep(gap).await;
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
    }

    /// Returns one of the faults that struck.
    fn strike_several(&self, scene: &Scene, draw: impl Fn() -> Option<Fault>) -> Option<Fault> {
        let mut struck = Vec::new();
        for _ in 0..self.dice().within(1..=self.pool.recipe.faults_at_once_max) {
            self.review_loss();
            if self.loss.borrow().as_ref().is_some_and(|loss| loss.alone) {
                return None;
            }
            let fault = draw()?;
            self.strike(fault, scene);
            struck.push(fault);
        }
        if self.pool.recipe.rolls_back() {
            self.take_image(&self.victim_or(&self.dice().pick(&self.pool.network.boxes)));
        }
        Some(self.dice().pick(&struck))
    }
}
