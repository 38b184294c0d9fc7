//! The rounds of `chaos` in which the pool's own membership or leadership changes.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, ensure};
use rand::prelude::*;
use rustix::process::Signal;
use testkit::Process;

use crate::chaos::Chaos;
use crate::pool::{SPARE, until};
use crate::record::{Rule, now_ns};

impl Chaos<'_> {
    /// Adds a box and drains it again. Each change runs into the faults of an ordinary round.
    pub fn change_members(&mut self, first: &str) -> Result<()> {
        let spare = self.run.pool.start_spare()?;
        for command in ["add-box", "drain-box"] {
            self.run.say(&format!("  {command}"));
            let mut operator = self.run.pool.command(&[command, &spare])?;
            match self.run.random.random_range(0..4) {
                0 => self.wait(0, 600),
                1 => self.lose_amid_moves(SPARE, &mut operator)?,
                _ => self.lose_amid_moves(first, &mut operator)?,
            }
            self.endure()?;
            // The command may be interrupted, and run again until it says that all is done.
            drop(operator);
            if command == "add-box" || self.run.pool.lists(&spare)? {
                let mut operator = self.run.pool.command(&[command, &spare])?;
                let status = until(&format!("`ppool {command}` has ended"), || Ok(operator.ended()?))?;
                ensure!(status.success(), "`ppool {command}` failed; see operator.log");
            }
            let expected = self.boxes.len() + usize::from(command == "add-box");
            let boxes = self.run.pool.wait_until_healthy()?.boxes;
            let in_use = boxes.iter().filter(|entry| entry.replicas > 0).count();
            ensure!(
                boxes.len() == expected && in_use == expected,
                "after `{command}`, {in_use} boxes hold replicas"
            );
        }
        self.run.pool.discard_spare()
    }

    /// No step of a move costs a vote, so no call may fail, even if no mender is left to end the move.
    fn lose_amid_moves(&mut self, name: &str, operator: &mut Process) -> Result<()> {
        let menders = self.run.pool.names("mender");
        let moving = self.freeze_amid_moves(&menders, operator)?;
        self.run.say(&format!("  {name} is killed while {moving} partitions move"));
        let from_ns = now_ns();
        self.run.pool.kill(&[name])?;
        if self.run.random.random() {
            self.run.say("  and its disk is lost");
            self.run.pool.wipe(name)?;
        }
        if self.run.random.random() {
            self.kill_all("mender")?;
        } else {
            menders.iter().try_for_each(|mender| self.run.pool.revive(mender))?;
        }
        self.demand_every_call(from_ns, Rule::ThirdOut)?;
        menders.iter().try_for_each(|mender| self.run.pool.revive(mender))
    }

    /// Moves are short, so the menders stand still while the map is read. Leaves them so, and returns how many
    /// partitions move: none only if the operator's command ended first.
    fn freeze_amid_moves(&mut self, menders: &[String], operator: &mut Process) -> Result<usize> {
        // The number of looks depends on timing, and must not change what the seed draws later.
        let mut random = StdRng::seed_from_u64(self.run.random.random());
        until("a partition moves", || {
            sleep(Duration::from_millis(random.random_range(0..200)));
            menders.iter().try_for_each(|mender| self.run.pool.signal(mender, Signal::STOP))?;
            let map = self.run.pool.map()?;
            let moving = map.partitions.iter().filter(|it| it.membership.moving().is_some()).count();
            if moving > 0 || operator.ended()?.is_some() {
                return Ok(Some(moving));
            }
            menders.iter().try_for_each(|mender| self.run.pool.revive(mender))?;
            Ok(None)
        })
    }

    /// Each mender in turn is out while a box restarts, which only the other can let back in. So at least once
    /// the leader is replaced, and comes back to find that it has been.
    pub fn take_over(&mut self, first: &str) -> Result<()> {
        for mender in self.run.pool.names("mender") {
            self.run.pool.kill(&[first])?;
            self.run.pool.revive(first)?;
            // The leader may be in the middle of levelling it.
            self.wait(0, 400);
            self.hurt(&mender)?;
            self.run.pool.kill(&[first])?;
            self.run.pool.revive(first)?;
            self.recover_without_healing()?;
            self.run.pool.heal()?;
        }
        self.run.pool.kill(&[first])
    }
}
