//! The rounds of `chaos` in which the pool's own membership or leadership changes.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use history::Refusal;
use rand::prelude::*;

use crate::chaos::Chaos;
use crate::pool::until;
use crate::record::{Rule, now_ns};

/// The mender's wait for a third box, a call's deadline, and room for a busy machine.
const MOVE_GAP_MAX: Duration = Duration::from_secs(15);

impl Chaos<'_> {
    /// Adds a box and drains it again. Each change runs into the faults of an ordinary round.
    pub fn change_members(&mut self, first: &str) -> Result<()> {
        let spare = self.run.pool.start_spare()?;
        for command in ["add-box", "drain-box"] {
            let box_dies = self.run.random.random_bool(0.5);
            self.run.say(&format!(
                "  {command}{}",
                if box_dies { format!(", and {first} is killed") } else { "".into() }
            ));
            let operator = self.run.pool.command(&[command, &spare])?;
            self.wait(0, 600);
            if box_dies {
                self.lose_amid_moves(first)?;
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

    /// A replica does not vote at the end of its move, so this box may be its partition's second. The mender must
    /// end that without the box, which stays out, and from then on nothing is excused.
    fn lose_amid_moves(&mut self, name: &str) -> Result<()> {
        let (from_ns, began) = (now_ns(), Instant::now());
        self.run.pool.kill(&[name])?;
        if self.run.random.random() {
            self.run.say("  and its disk is lost");
            self.run.pool.wipe(name)?;
        }
        self.run.pool.status_when("every key has two replicas again", |it| it.partitions_down == 0)?;
        self.run.probe()?;
        let took = began.elapsed();
        self.run.say(&format!("  served again after {took:.1?}"));
        ensure!(took < MOVE_GAP_MAX, "keys were refused for {took:.1?} with one box out");
        let refusal = Some(Refusal::Unavailable);
        self.run.window(&self.label, from_ns, Rule::Excuse { worker: None, refusal }).map(drop)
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
