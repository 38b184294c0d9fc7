//! Rounds of faults under every kind of call. Each round hurts the boxes in one way and, at the same time,
//! some of the other nodes, but never beyond what the promises cover: at most one disk is lost at a time.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::prelude::*;
use rustix::process::Signal;

use crate::free_list::Watch;
use crate::pool::{FIRST_WITNESS, Shape, Status, until};
use crate::proxy::{Cut, Direction};
use crate::record::{Rule, Tally, now_ns};
use crate::run::Run;
use crate::verdict::Verdict;
use crate::{Settings, word};

const WORKERS: usize = 4;
const BYTES_FLIPPED: u64 = 1000;
/// For how long an ambush lets two boxes take writes that the third misses.
const HEAD_START: Duration = Duration::from_millis(1500);
const ANY_REFUSAL: Rule = Rule::Excuse { worker: None };

#[derive(Clone, Copy, PartialEq, Eq, ValueEnum)]
pub enum Fault {
    /// A box loses power, and comes back with its disk
    Kill,
    /// A box stands still
    Freeze,
    /// A box is cut off from everybody, in one direction or both
    Cut,
    /// Each worker loses a different box, and connections break
    Split,
    /// A box comes back with an empty disk; with more than three boxes, only after it was rebuilt elsewhere
    Wipe,
    /// A box comes back with an old disk
    RollBack,
    /// Bytes change in a box's region
    Flip,
    /// Two boxes are killed, frozen or cut off
    TwoOut,
    /// All boxes and witnesses lose power, and again while they recover
    Blackout,
    /// All boxes lose power, and one never comes back
    BlackoutAndLoss,
    /// A box with an old or empty disk meets one that missed writes, while the only good one is frozen
    Ambush,
    /// A box is added and then drained, each time amid other faults
    Members,
    /// With --etcd: each mender in turn is killed, frozen or cut off while a box waits to be let back in
    TakeOver,
    /// Nothing goes wrong, and no call may fail
    Calm,
    /// One box restarts, stutters, is cut off or loses its disk, often with no meta or mender, and no call may fail
    Third,
    /// A witness-only box does the same, and no call may fail
    Witness,
}

pub fn shape(settings: &Settings) -> Shape {
    Shape {
        boxes: settings.boxes,
        box_mib: 64,
        gateways: 2,
        cluster: if settings.homes { 3 } else { 0 },
        menders: if settings.homes { 2 } else { 1 },
        proxies: true,
        is_lean: false,
        rebuild_after_s: 3,
        etcd: settings.etcd.clone(),
    }
}

pub struct Chaos<'a> {
    pub run: &'a mut Run,
    pub geometry: layout::Geometry,
    workers: Vec<u32>,
    worker_flags: String,
    /// The boxes' numbers in this round's order.
    pub boxes: Vec<usize>,
    pub label: String,
    flipped: u64,
    damaged: u64,
}

pub fn chaos(run: &mut Run, settings: &Settings) -> Result<()> {
    let worker_flags = format!("--servers 2 --depth 4 --pause-us {}", settings.pause_us);
    let workers = run.start_many(WORKERS, &worker_flags, 100)?;
    let gateways = run.pool.addresses("gateway");
    run.start_many(
        1,
        &format!("--gateways {gateways} --servers 6 --pause-us {}", 4 * settings.pause_us),
        100,
    )?;
    let cluster_clients = if settings.homes { contend(run, settings.pause_us)? } else { Vec::new() };

    let (boxes, geometry) = ((0..settings.boxes.into()).collect(), run.pool.map()?.geometry);
    let mut chaos =
        Chaos { run, geometry, workers, worker_flags, boxes, label: String::new(), flipped: 0, damaged: 0 };
    let menu = if settings.faults.is_empty() { Fault::value_variants() } else { &settings.faults };
    let mut deck = Vec::new();
    for _ in 0..settings.rounds.unwrap_or(24) {
        if deck.is_empty() {
            deck = menu.to_vec();
            deck.retain(|&fault| fault != Fault::TakeOver || settings.etcd.is_some());
            deck.retain(|&fault| fault != Fault::Witness || !chaos.run.pool.names("witness").is_empty());
            ensure!(!deck.is_empty(), "take-over needs --etcd, and witness a pool of at most five boxes");
            deck.shuffle(&mut chaos.run.random);
        }
        let from_ns = now_ns();
        chaos.round(deck.pop().expect("the deck was filled"))?;
        chaos.run.window(&chaos.label, from_ns, Rule::Steady)?;
    }
    if chaos.flipped > 0 {
        let Chaos { flipped, damaged, .. } = chaos;
        let figures =
            format!("{flipped} bytes changed; `ppool check` found {damaged} damaged, and later none");
        run.verdicts.push(Verdict::new("3 damage is repaired", damaged > 0, figures));
    }
    if settings.homes {
        run.stop(&cluster_clients)?;
        let record = run.record()?;
        let (redirects, tally) =
            (record.counter("redirects", None), Tally::of(record.calls_of(&cluster_clients)));
        let figures = format!("{tally}; they followed MOVED {redirects} times");
        run.verdicts.push(Verdict::new("cluster clients", redirects > 0, figures));
    }
    Ok(())
}

/// A few keys are written through one gateway, through a cluster and through the library. Returns the cluster's
/// clients. Its last gateway joins under their load.
fn contend(run: &mut Run, pause_us: u64) -> Result<Vec<u32>> {
    let (cluster, load) = (run.pool.names("cluster"), format!("--load contended --pause-us {pause_us}"));
    let (last, others) = cluster.split_last().context("the pool has no cluster")?;
    others.iter().try_for_each(|name| run.pool.revive(name))?;
    run.start_many(1, &format!("{load} --servers 2 --depth 1"), 100)?;
    run.start_many(1, &format!("{load} --servers 6 --gateways {}", run.pool.address("gateway0")), 100)?;
    let flags = format!("--servers 6 --cluster --gateways {}", run.pool.addresses("cluster"));
    let mut clients = run.start_many(1, &format!("{load} {flags}"), 100)?;
    clients.extend(run.start_many(1, &format!("--pause-us {pause_us} {flags}"), 100)?);
    run.pool.revive(last).map(|()| clients)
}

impl Chaos<'_> {
    fn round(&mut self, fault: Fault) -> Result<()> {
        self.boxes.shuffle(&mut self.run.random);
        let [first, second, third] = [0, 1, 2].map(|position| format!("box{}", self.boxes[position]));
        let first = if fault == Fault::Witness { "witness0".into() } else { first };
        self.label = format!("{} {first}", word(fault));
        self.run.say(&self.label);
        match fault {
            Fault::Kill => self.run.pool.kill(&[&first])?,
            Fault::Freeze => self.run.pool.signal(&first, Signal::STOP)?,
            Fault::Cut => self.cut(Some(self.boxes[0]), None),
            Fault::Split => self.split()?,
            Fault::Wipe => self.wipe(&first)?,
            Fault::RollBack => {
                self.run.pool.take_image(&first)?;
                self.wait(0, 1500);
                self.run.pool.kill(&[&first])?;
                self.run.pool.roll_back(&first)?;
            }
            Fault::Flip => return self.flip(&first),
            Fault::TwoOut => return self.outage(|chaos| chaos.two_out()),
            Fault::Blackout => return self.outage(|chaos| chaos.blackout(None)),
            Fault::BlackoutAndLoss => return self.outage(|chaos| chaos.blackout(Some(&first))),
            Fault::Ambush => return self.ambush(&first, &second, &third),
            Fault::Members => return self.change_members(&first),
            Fault::TakeOver => self.take_over(&first)?,
            Fault::Calm => return self.demand_every_call(now_ns(), Rule::Calm),
            Fault::Third => return self.torment(&first, self.boxes[0]),
            Fault::Witness => return self.torment(&first, FIRST_WITNESS),
        }
        self.endure()
    }

    /// With at most one box out, hurts other nodes too, demands service meanwhile, and heals.
    pub fn endure(&mut self) -> Result<()> {
        let from_ns = now_ns();
        let metas_down = self.run.random.random_bool(0.4);
        let watch = metas_down.then(|| self.run.pool.watch_free_lists(self.geometry));
        for name in
            &self.run.pool.names("meta")[..if metas_down { 2 } else { self.run.random.random_range(0..2) }]
        {
            self.hurt(name)?;
        }
        let menders = self.run.pool.names("mender");
        for name in &menders {
            let killed = self.run.random.random() && self.hurt(name)?;
            if killed && menders.len() == 1 && self.run.random.random() {
                self.run.say("  and its catalog is lost");
                self.run.pool.wipe(name)?;
            }
        }
        if self.run.random.random() {
            self.hurt("gateway0")?;
        }
        for name in self.run.pool.names("cluster") {
            if self.run.random.random_bool(0.4) {
                self.hurt(&name)?;
            }
        }
        let victim = self.hurt_worker()?;

        let hurt_ns = now_ns();
        self.wait(300, 2000);
        self.run.probe()?;
        self.run.window(&self.label, hurt_ns, if metas_down { Rule::MetaDown } else { Rule::Serve })?;
        // Waking a worker that is awake does nothing.
        self.run.signal(&self.workers, Signal::CONT)?;
        if self.run.random.random_bool(0.3) {
            self.run.pool.network.reset();
        }
        self.recover()?;
        self.run.window(&self.label, from_ns, Rule::Excuse { worker: Some(victim) })?;
        watch.map_or(Ok(()), |watch| self.restock(watch))
    }

    /// The next round starts with a free list again, and so must get writes done even without meta.
    pub fn restock(&mut self, watch: Watch) -> Result<()> {
        let quarter = self.run.pool.box_bytes / 4;
        let stocked = |status: &Status| status.boxes.iter().all(|entry| entry.free_list_bytes > quarter);
        self.run.pool.status_when("meta has filled the free lists again", stocked)?;
        self.run.note_free_lists(watch)
    }

    /// Heals, and returns when every replica is active and every worker is served.
    pub fn recover(&mut self) -> Result<()> {
        self.run.pool.heal()?;
        self.recover_without_healing()
    }

    pub fn recover_without_healing(&mut self) -> Result<()> {
        self.run.pool.wait_until_healthy()?;
        self.await_workers()
    }

    pub fn await_workers(&mut self) -> Result<()> {
        self.workers.iter().try_for_each(|&id| self.run.wait_for_calls(id, 100))
    }

    /// Kills, freezes or cuts off a node that is not a box, and says whether it killed it.
    pub fn hurt(&mut self, name: &str) -> Result<bool> {
        let how = self.run.random.random_range(0..3);
        self.run.say(&format!("  and {name} is {}", ["killed", "frozen", "cut off"][how]));
        match how {
            0 => self.run.pool.kill(&[name])?,
            1 => self.run.pool.signal(name, Signal::STOP)?,
            _ => self.cut(None, Some(self.run.pool.pid(name))),
        }
        Ok(how == 0)
    }

    fn hurt_worker(&mut self) -> Result<u32> {
        let (place, how) = (self.run.random.random_range(0..WORKERS), self.run.random.random_range(0..3));
        let id = self.workers[place];
        self.run.say(&format!("  and worker {id} is {}", ["killed", "frozen", "cut off"][how]));
        match how {
            0 => {
                self.run.kill(&[id])?;
                self.workers[place] = self.run.start(&self.worker_flags)?;
            }
            1 => self.run.signal(&[id], Signal::STOP)?,
            _ => {
                let pid = self.run.worker(id)?.pid();
                self.cut(None, Some(pid));
            }
        }
        Ok(id)
    }

    pub fn cut(&mut self, box_index: Option<usize>, pid: Option<u32>) {
        let direction =
            [Direction::ToBox, Direction::FromBox, Direction::Both][self.run.random.random_range(0..3)];
        self.run.pool.network.cut(Cut { box_index, pid, direction });
    }

    pub fn wait(&mut self, min_ms: u64, max_ms: u64) {
        sleep(Duration::from_millis(self.run.random.random_range(min_ms..=max_ms)));
    }

    /// Every worker still reaches two boxes, but no box is reached by all, so they fight over primaries.
    fn split(&mut self) -> Result<()> {
        for _ in 0..3 {
            self.run.pool.network.reset();
            self.wait(200, 400);
        }
        for place in 0..WORKERS {
            let pid = self.run.worker(self.workers[place])?.pid();
            self.cut(Some(self.boxes[place % 3]), Some(pid));
        }
        Ok(())
    }

    fn wipe(&mut self, name: &str) -> Result<()> {
        self.run.pool.kill(&[name])?;
        self.run.pool.wipe(name)?;
        if self.boxes.len() > 3 {
            let rebuilt = |status: &Status| status.boxes[self.boxes[0]].replicas == 0 && status.healthy;
            self.run.pool.status_when("a lost box has been rebuilt on the others", rebuilt)?;
        }
        Ok(())
    }

    /// The damage must be gone before the next round, or another box's loss would be a second one.
    fn flip(&mut self, name: &str) -> Result<()> {
        let from_ns = now_ns();
        // The scrub must not get there before the gets do, nor before the damage has been counted.
        let menders = self.run.pool.names("mender");
        menders.iter().try_for_each(|name| self.run.pool.signal(name, Signal::STOP))?;
        self.flipped += self.run.pool.flip_bytes(name, BYTES_FLIPPED, self.run.random.random())?;
        self.damaged += self.run.pool.damaged()?.unwrap_or(0);
        self.run.probe()?;
        menders.iter().try_for_each(|name| self.run.pool.revive(name))?;
        self.run.window(&self.label, from_ns, Rule::Serve)?;
        until("the damage has been repaired", || Ok((self.run.pool.damaged()? == Some(0)).then_some(())))?;
        self.recover()?;
        self.run.window(&self.label, from_ns, Rule::ThirdOut)?;
        self.await_workers()
    }

    /// Runs a fault during which calls may be refused, until the pool has recovered.
    fn outage(&mut self, fault: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let from_ns = now_ns();
        fault(self)?;
        self.recover()?;
        self.run.window(&self.label, from_ns, ANY_REFUSAL).map(drop)
    }

    /// Stays as things are until every caller has had a whole call refused. If that leaves no key a majority, says so.
    fn hold(&mut self, affects_all_keys: bool) -> Result<()> {
        // Replies that a box sent before it fell silent are still on their way.
        self.wait(100, 100);
        let from_ns = now_ns();
        self.wait(4500, 5000);
        if affects_all_keys {
            self.run.window(&self.label, from_ns, Rule::Refuse)?;
        }
        Ok(())
    }

    fn two_out(&mut self) -> Result<()> {
        for index in [self.boxes[0], self.boxes[1]] {
            match self.run.random.random_range(0..3) {
                0 => self.run.pool.kill(&[format!("box{index}")])?,
                1 => self.run.pool.signal(&format!("box{index}"), Signal::STOP)?,
                _ => self.cut(Some(index), None),
            }
            self.wait(0, 300);
        }
        self.hold(self.boxes.len() == 3)
    }

    fn blackout(&mut self, lost: Option<&str>) -> Result<()> {
        let mut returning = self.run.pool.names("box");
        let mut victims = [returning.clone(), self.run.pool.names("witness")].concat();
        if self.run.random.random() {
            self.run.say("  and so do the metas, the mender and a worker");
            victims.extend(["meta", "mender"].into_iter().flat_map(|role| self.run.pool.names(role)));
            self.run.kill(&[self.workers[0]])?;
            self.workers[0] = self.run.start(&self.worker_flags)?;
        }
        returning.retain(|name| Some(name.as_str()) != lost);
        returning.shuffle(&mut self.run.random);
        for _ in 0..self.run.random.random_range(1..=3) {
            self.run.pool.kill(&victims)?;
            self.wait(0, 300);
            let others = victims.iter().filter(|name| !name.starts_with("box"));
            victims = returning.iter().chain(others).cloned().collect();
            victims.iter().try_for_each(|name| self.run.pool.revive(name))?;
            self.wait(0, 600);
        }
        if let Some(lost) = lost {
            self.run.pool.wipe(lost)?;
            // All that was acknowledged must be on the others. Then a new box takes the lost one's address.
            self.run.audit(false)?;
            let from_ns = now_ns();
            self.run.probe()?;
            self.run.window(&self.label, from_ns, Rule::Serve)?;
        }
        Ok(())
    }

    fn ambush(&mut self, forgetful: &str, behind: &str, good: &str) -> Result<()> {
        let empty = self.run.random.random_bool(0.3);
        self.run.say(&format!(
            "  {} disk; {behind} is behind, {good} frozen",
            if empty { "empty" } else { "old" }
        ));
        self.run.pool.take_image(forgetful)?;
        self.run.pool.network.cut(Cut {
            box_index: Some(self.boxes[1]),
            pid: None,
            direction: Direction::Both,
        });
        sleep(HEAD_START);
        self.outage(|chaos| {
            let pool = &mut chaos.run.pool;
            pool.signal(good, Signal::STOP)?;
            pool.kill(&[forgetful])?;
            if empty {
                pool.wipe(forgetful)?
            } else {
                pool.roll_back(forgetful)?
            }
            pool.revive(forgetful)?;
            pool.network.reset();
            pool.network.heal();
            // This outlasts the 3 s for which the mender waits for a slow third box.
            chaos.hold(chaos.boxes.len() == 3)
        })
    }
}
