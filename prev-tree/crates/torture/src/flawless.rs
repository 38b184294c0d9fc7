//! The rounds of `chaos` that stage promise 9. No server is hurt in them, so every call must be done.

use anyhow::Result;
use rand::prelude::*;
use rustix::process::Signal;

use crate::chaos::Chaos;
use crate::record::{Rule, now_ns};

/// Longer than a call's deadline, so that a call that is stuck fails inside the spell.
const SPELL_MS: u64 = 3000;

impl Chaos<'_> {
    /// Leaves things as they are for a spell, and demands that every call since `from_ns` is done.
    pub fn demand_every_call(&mut self, from_ns: u64, rule: Rule) -> Result<()> {
        self.wait(SPELL_MS, SPELL_MS);
        self.run.probe()?;
        self.run.window(&self.label, from_ns, rule)?;
        // A killed worker's open calls end with its last sign of life, which must not be inside the window.
        self.await_workers()
    }

    /// Kills every node of a role, and returns their names.
    pub fn kill_all(&mut self, role: &str) -> Result<Vec<String>> {
        self.run.say(&format!("  and no {role} runs"));
        let names = self.run.pool.names(role);
        self.run.pool.kill(&names).map(|()| names)
    }

    /// One box does one bad thing after another, with or without meta and a mender. The network knows it by `index`.
    pub fn torment(&mut self, name: &str, index: usize) -> Result<()> {
        self.run.pool.take_image(name)?;
        let watch = self.run.random.random::<bool>().then(|| self.run.pool.watch_free_lists(self.geometry));
        if watch.is_some() {
            self.kill_all("meta")?;
        }
        if self.run.random.random() {
            self.kill_all("mender")?;
        }
        let from_ns = now_ns();
        let mut deeds = [Deed::Restart, Deed::Stutter, Deed::Cut, Deed::OldDisk, Deed::EmptyDisk];
        deeds.shuffle(&mut self.run.random);
        for &deed in &deeds[..3] {
            self.run.pool.network.heal();
            self.commit(deed, name, index)?;
            self.wait(0, 500);
        }
        self.demand_every_call(from_ns, Rule::ThirdOut)?;
        self.recover()?;
        watch.map_or(Ok(()), |watch| self.restock(watch))
    }

    fn commit(&mut self, deed: Deed, name: &str, index: usize) -> Result<()> {
        self.run.say(&format!("  {deed:?}"));
        match deed {
            Deed::Cut => self.cut(Some(index), None),
            Deed::Stutter => {
                for signal in [Signal::STOP, Signal::CONT].repeat(10) {
                    self.run.pool.signal(name, signal)?;
                    self.wait(0, 100);
                }
            }
            Deed::Restart | Deed::OldDisk | Deed::EmptyDisk => {
                self.run.pool.kill(&[name])?;
                match deed {
                    Deed::OldDisk => self.run.pool.roll_back(name)?,
                    Deed::EmptyDisk => self.run.pool.wipe(name)?,
                    _ => {}
                }
                self.run.pool.revive(name)?;
            }
        }
        Ok(())
    }
}

#[derive(Clone, Copy, Debug)]
enum Deed {
    Restart,
    Stutter,
    Cut,
    OldDisk,
    EmptyDisk,
}
