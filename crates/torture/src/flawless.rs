//! The rounds of `chaos` that stage promise 9. No server is hurt in them, so every call must be done.

use anyhow::Result;
use layout::Map;
use rand::prelude::*;
use rustix::process::Signal;

use crate::chaos::Chaos;
use crate::load::{Family, Names};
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

    /// Notes that a box has been made to fail since `from_ns`, for each hot counter that has a replica on it.
    pub fn note_failure(&self, name: &str, map: &Map, from_ns: u64) -> Result<()> {
        let (names, failed) = (Names { prefix: "torture".into() }, map.find(self.run.pool.address(name)));
        for counter in [0, 1].map(|tag| Family::Counter.key(tag)) {
            let partition = map.partition(map.geometry.locate(&names.of(counter)).0.partition);
            if partition.replicas().any(|(_, site)| Some(site.box_id) == failed) {
                self.run.window(name, from_ns, Rule::BoxFails { counter })?;
            }
        }
        Ok(())
    }

    /// One box does one bad thing after another, with or without meta and a mender.
    pub fn torment_third(&mut self, name: &str) -> Result<()> {
        let mut map = self.run.pool.map()?;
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
            // With more than three boxes, a replica may have been rebuilt elsewhere since the last deed.
            if self.boxes.len() > 3 {
                map = self.run.pool.map()?;
            }
            self.commit(deed, name, &map)?;
            self.wait(0, 500);
        }
        self.demand_every_call(from_ns, Rule::ThirdOut)?;
        self.recover()?;
        watch.map_or(Ok(()), |watch| self.restock(watch))
    }

    fn commit(&mut self, deed: Deed, name: &str, map: &Map) -> Result<()> {
        self.run.say(&format!("  {deed:?}"));
        let from_ns = now_ns();
        match deed {
            Deed::Cut => {
                self.cut(Some(self.boxes[0]), None);
                self.note_failure(name, map, from_ns)?;
            }
            Deed::Stutter => {
                for signal in [Signal::STOP, Signal::CONT].repeat(10) {
                    self.run.pool.signal(name, signal)?;
                    self.wait(0, 100);
                }
            }
            Deed::Restart | Deed::OldDisk | Deed::EmptyDisk => {
                self.run.pool.kill(&[name])?;
                self.note_failure(name, map, from_ns)?;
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
