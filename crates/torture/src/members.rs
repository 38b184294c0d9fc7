//! The rounds of `chaos` in which the pool's own membership or leadership changes.

use anyhow::{Result, ensure};
use history::Refusal;
use rand::prelude::*;

use crate::chaos::Chaos;
use crate::pool::until;
use crate::record::{Rule, now_ns};

impl Chaos<'_> {
    /// Adds a box and drains it again. Each change runs into the faults of an ordinary round.
    pub fn change_members(&mut self, first: &str) -> Result<()> {
        let spare = self.run.pool.start_spare()?;
        for command in ["add-box", "drain-box"] {
            let (from_ns, box_dies) = (now_ns(), self.run.random.random_bool(0.5));
            self.run.say(&format!(
                "  {command}{}",
                if box_dies { format!(", and {first} is killed") } else { "".into() }
            ));
            let operator = self.run.pool.command(&[command, &spare])?;
            self.wait(0, 600);
            if box_dies {
                // A replica that is being moved does not vote for a moment, so this may be its partition's second.
                self.run.pool.kill(&[first])?;
                self.wait(0, 2000);
                self.run.pool.revive(first)?;
            }
            self.endure(box_dies)?;
            if box_dies {
                let refusal = Some(Refusal::Unavailable);
                self.run.window(&self.label, from_ns, Rule::Excuse { worker: None, refusal })?;
            }
            // The command may be interrupted, and run again until it says that all is done.
            drop(operator);
            if command == "add-box" || self.run.pool.lists(&spare)? {
                let mut operator = self.run.pool.command(&[command, &spare])?;
                let status = until(&format!("`ppool {command}` has ended"), || operator.ended())?;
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
