//! Plots against a write's rounds, its marks and the calm. Each needs two or three faults within a few round trips.

use std::rc::Rc;
use std::time::Duration;

use super::Fault::*;
use super::Saboteur;
use crate::machine::{ModelBox, Process};
use crate::pool::Role;
use crate::recipe::ms;
use crate::trap::{self, Bait};

impl Saboteur {
    pub(super) async fn plot_against_rounds(&self) {
        self.pool.count("plots against rounds", 1);
        match self.dice().below(5) {
            0 => self.hold_up_marks().await,
            1 => self.outrun_a_calming().await,
            2 => self.part_the_servers().await,
            _ => self.split_a_race().await,
        }
    }

    /// What `node` has sent to a box, or sends, arrives up to `longest` late.
    fn hold_up(&self, node: &Rc<Process>, model: &ModelBox, longest: Duration) {
        let until = self.pool.world.now() + self.dice().up_to(longest);
        self.pool.world.note(format_args!("=== {} is held up on its way to {}", node.name, model.address));
        self.calm_at.update(|calm_at| calm_at.max(until));
        self.pool.network.cut(Some(node.clone()), Some(model.process()), until);
    }

    /// A write is acknowledged, and its marks come after later writes, or never. One of its voters may forget it.
    async fn hold_up_marks(&self) {
        let (pool, dice) = (&self.pool, self.dice());
        self.take_image(&self.victim_or(&dice.pick(&pool.network.boxes)));
        let scene = self.trap.spring(&[trap::server_completes_round], ms(300)).await;
        let Some(author) = &scene.node else { return };
        for model in pool.network.boxes.iter().filter(|_| !dice.one_in(4)) {
            self.hold_up(&author.process, model, ms(dice.pick(&[5, 50, 400])));
        }
        pool.world.sleep(dice.up_to(ms(2))).await;
        if let Some(fault) = self.maybe(&[Crash, Reset, RevokeServers, RecentDisk, DamageHead, Blackout]) {
            self.strike(fault, &scene);
        }
    }

    /// A proposal gets to one box, and a rival to others. That box may forget it, before or amid the later rounds.
    async fn split_a_race(&self) {
        let (pool, dice) = (&self.pool, self.dice());
        self.take_image(&self.victim_or(&dice.pick(&pool.network.boxes)));
        let scene = self.trap.spring(&[trap::server_proposes], ms(300)).await;
        let Some(author) = &scene.node else { return };
        let longest = ms(dice.pick(&[5, 40, 300]));
        for model in pool.network.boxes.iter().filter(|it| !Rc::ptr_eq(it, &scene.model)) {
            self.hold_up(&author.process, model, longest);
        }
        if let Some(fault) = self.maybe(&[RecentDisk, PauseBox, PauseBox, DamageHead]) {
            self.strike(fault, &scene);
        }
        self.disturb_rounds().await;
    }

    /// Each server lacks another box, so they go by different pairs.
    async fn part_the_servers(&self) {
        let (pool, dice) = (&self.pool, self.dice());
        let boxes = pool.network.boxes.iter().cycle().skip(dice.below(pool.network.boxes.len()));
        for (server, model) in pool.with_role(Role::Server).iter().zip(boxes) {
            self.hold_up(&server.process, model, ms(300));
        }
        self.disturb_rounds().await;
    }

    async fn disturb_rounds(&self) {
        let dice = self.dice();
        for _ in 0..dice.within(1..=2) {
            if dice.one_in(2) {
                self.take_image(&self.victim_or(&dice.pick(&self.pool.network.boxes)));
            }
            let bait = dice.pick(&[trap::swaps_in_later_round as Bait, trap::writes_alarm]);
            self.act(bait, &[self.maybe(&[Pause, Crash, Cut, Stall]), self.maybe(&[RecentDisk, PauseBox])])
                .await;
        }
    }

    /// The mender stops amid a calming, while a pair commits.
    async fn outrun_a_calming(&self) {
        let (pool, dice) = (&self.pool, self.dice());
        let lagging = dice.pick(&pool.network.boxes);
        let leave_it_out = |longest| {
            pool.with_role(Role::Server).iter().for_each(|it| self.hold_up(&it.process, &lagging, longest));
        };
        leave_it_out(ms(100));
        self.act(trap::writes_alarm, &[]).await;
        self.act(trap::mender_meets_alarm, &[]).await;
        let bait =
            dice.pick(&[trap::mender_meets_alarm as Bait, trap::mender_swaps_head, trap::writes_alarm]);
        self.act(bait, &[Some(dice.pick(&[Pause, Stall, Cut, Depose]))]).await;
        leave_it_out(ms(300));
    }
}
