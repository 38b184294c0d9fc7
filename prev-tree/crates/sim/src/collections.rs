//! Large collections under faults.
//!
//! One collection, the **log**, counts its writes in its header, and what each write does follows from its number. So every
//! answer can be held against the only contents that are right for the number that it shows, and the numbers against real time.
//! The log wanders among three keys. Other collections grow, and are deleted, overwritten or left to expire.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use client::{Error, Expiry, Server, Start, Update};
use futures::future::join_all;
use mender::admin::CheckReport;
use tree::{Pair, Root, Source};

use crate::audit::Ledger;
use crate::endings::{RECOVERY_LIMIT, any_caller, check, is_healthy, start_patient_meta};
use crate::faults::Saboteur;
use crate::kinds::Fault;
use crate::machine::{Dice, Weather, World};
use crate::pool::{Pool, Role};
use crate::recipe::{Recipe, ms};

/// One in so many seeds of the search goes on to a storm on collections.
pub const ONE_IN: u64 = 50;

/// The first two share a hash slot.
pub const LOG_KEYS: [&str; 3] = ["{log}", "{log}twin", "elsewhere"];
const OTHER_KEYS: [&str; 2] = ["other", "{log}other"];
const MEMBERS: usize = 300;

type Contents = BTreeMap<Vec<u8>, Vec<u8>>;

enum Edit {
    Insert(Vec<u8>, Vec<u8>),
    Remove(Vec<u8>),
    Trim(Vec<u8>, Vec<u8>),
}

fn edits_of(write: u64) -> impl Iterator<Item = Edit> {
    let (dice, member) = (Dice::new(write), |number: usize| format!("member {number:03}").into_bytes());
    (0..6).map(move |_| match (dice.below(MEMBERS), dice.below(200)) {
        (first, 0) => Edit::Trim(member(first), member(first + 60)),
        (number, 1..40) => Edit::Remove(member(number)),
        (number, _) => {
            Edit::Insert(member(number), write.to_le_bytes().repeat(dice.pick(&[1, 1, 1, 1, 1, 2, 9])))
        }
    })
}

fn writes_of(root: &Root) -> u64 {
    root.header().try_into().map_or(0, u64::from_le_bytes)
}

/// Makes the next write, and returns its number.
fn write_next(root: &mut Root, nodes: &dyn Source) -> tree::Result<u64> {
    let write = writes_of(root) + 1;
    root.set_header(&write.to_le_bytes());
    root.insert(nodes, b"always", b"")?;
    for edit in edits_of(write) {
        match edit {
            Edit::Insert(key, value) => _ = root.insert(nodes, &key, &value)?,
            Edit::Remove(key) => _ = root.remove(nodes, &key)?,
            Edit::Trim(start, end) => _ = root.trim(nodes, start..end)?,
        }
    }
    Ok(write)
}

/// Makes so many more writes to a collection like the log, in one update. Returns the last one's number.
pub async fn grow(server: &Server, key: &'static str, count: usize) -> Result<u64, Error> {
    let writes = move |root: &mut Root, nodes: &dyn Source| {
        Ok((0..count).try_fold(0, |_, _| write_next(root, nodes))?)
    };
    server.update([key], move |update| update.change_collection(key, Start::Held, writes)).await?
}

/// The number of writes that a collection has had, and all that it holds.
pub fn read_in(update: &Update, key: &str) -> Result<(u64, Vec<Pair>), Error> {
    update.read_collection(key, |root, nodes| {
        Ok((writes_of(root), root.range(nodes, 0..root.len()).collect::<Result<_, _>>()?))
    })
}

/// Moves a value of any kind, as the gateway does. Says whether there was one.
pub fn rename_in(update: &mut Update, from: &str, to: &str) -> bool {
    let Some(item) = update.get(from) else { return false };
    update.delete(from);
    update.put_kind(to.as_bytes(), item.value.clone(), item.kind, item.expires_at_ms());
    true
}

/// What is known of the log.
#[derive(Default)]
pub struct Log {
    /// After each number of writes.
    contents: RefCell<Vec<Contents>>,
    acknowledged: RefCell<BTreeSet<u64>>,
    /// The highest number that any answer has shown.
    latest: Cell<u64>,
    /// The writes that have been sent, and not refused.
    possible: Cell<u64>,
    complaint: RefCell<Option<String>>,
}

impl Log {
    /// Whether `pairs` are what a collection holds after so many writes.
    pub fn is_right(&self, (writes, pairs): &(u64, Vec<Pair>)) -> bool {
        let mut contents = self.contents.borrow_mut();
        while contents.len() as u64 <= *writes {
            let (write, mut next) = (contents.len() as u64, contents.last().cloned().unwrap_or_default());
            for edit in
                edits_of(write).chain([Edit::Insert(b"always".into(), Vec::new())]).filter(|_| write > 0)
            {
                match edit {
                    Edit::Insert(key, value) => _ = next.insert(key, value),
                    Edit::Remove(key) => _ = next.remove(&key),
                    Edit::Trim(start, end) => next.retain(|key, _| !(&start..&end).contains(&key)),
                }
            }
            contents.push(next);
        }
        contents[*writes as usize].iter().eq(pairs.iter().map(|(key, value)| (key, value)))
    }

    fn require(&self, holds: bool, complaint: impl FnOnce() -> String) {
        if !holds {
            self.complaint.borrow_mut().get_or_insert_with(complaint);
        }
    }

    /// A call that began when `least` writes were known has shown `writes`.
    fn note(&self, least: u64, writes: u64) {
        self.require(writes >= least, || format!("the log has gone back from {least} writes to {writes}"));
        self.require(writes <= self.possible.get(), || {
            format!("a refused or repeated write has made {writes}")
        });
        self.latest.update(|latest| latest.max(writes));
    }

    /// Writes to the log if it is at one of `keys`.
    async fn write(&self, server: &Server, keys: &'static [&'static str]) -> Result<(), Error> {
        let least = self.latest.get() + 1;
        self.possible.update(|count| count + 1);
        let write = move |update: &mut Update| {
            let key = keys.iter().find(|key| update.version(key).is_some())?;
            Some(update.change_collection(key, Start::Held, |root, nodes| Ok(write_next(root, nodes)?)))
        };
        let outcome = server.update(keys.iter().copied(), write).await.and_then(Option::transpose);
        match outcome {
            Ok(Some(write)) => {
                let is_new = self.acknowledged.borrow_mut().insert(write);
                self.require(is_new, || format!("two writes were both number {write}"));
                self.note(least, write);
            }
            Err(Error::Unknown) => {}
            _ => self.possible.update(|count| count - 1),
        }
        outcome.map(drop)
    }

    async fn read(&self, server: &Server, keys: &'static [&'static str]) -> Result<(), Error> {
        let least = self.latest.get();
        let read = move |update: &mut Update| {
            let present = keys.iter().filter(|key| update.version(key).is_some());
            present.map(|key| read_in(update, key)).collect::<Result<Vec<_>, _>>()
        };
        let found = server.update(keys.iter().copied(), read).await??;
        let is_one = found.len() == 1 || (found.is_empty() && keys.len() < LOG_KEYS.len());
        self.require(is_one, || format!("the log is at {} keys", found.len()));
        for log in found {
            self.require(self.is_right(&log), || {
                format!("the log has the wrong contents for {} writes", log.0)
            });
            self.note(least, log.0);
        }
        Ok(())
    }

    /// Returns what it has tried.
    async fn make_a_call(&self, dice: &Dice, server: &Server) -> (&'static str, Result<(), Error>) {
        let keys = dice.pick(&[&LOG_KEYS[..2], &LOG_KEYS[..2], &LOG_KEYS[2..], &LOG_KEYS[2..], &LOG_KEYS]);
        let ([from, to], other) = ([(); 2].map(|()| dice.pick(&LOG_KEYS)), dice.pick(&OTHER_KEYS));
        match dice.below(60) {
            0..30 => ("writes", self.write(server, keys).await),
            30..44 => ("reads", self.read(server, keys).await),
            44..48 => ("renames", server.update(LOG_KEYS, move |it| rename_in(it, from, to)).await.map(drop)),
            48 => ("deletes", server.delete(other).await.map(drop)),
            49 => ("overwrites", server.put_expiring(other, "text", Expiry::After(ms(10))).await),
            50 => ("expiries", server.expire(other, Expiry::After(ms(20))).await.map(drop)),
            _ => ("other writes", grow(server, other, 4).await.map(drop)),
        }
    }

    async fn keep_calling(&self, pool: &Pool, server: &Server, is_over: &Cell<bool>) {
        while !is_over.get() {
            match self.make_a_call(&pool.world.dice, server).await {
                (what, Ok(())) => pool.count(&format!("collections: {what}"), 1),
                (_, Err(client::WRONG_KIND)) => {}
                (what, Err(error @ (Error::Corrupt | Error::Invalid(_)))) => {
                    self.require(false, || format!("one of the {what} has failed: {error}"));
                }
                _ => pool.count("collections: calls that failed", 1),
            }
            pool.world.sleep(ms(1) / 10 + pool.world.dice.any_scale(pool.recipe.mix.rest)).await;
        }
    }
}

/// Room for some thousand nodes, and for those that wait to be freed.
pub fn make_room(recipe: &mut Recipe) {
    let geometry = &mut recipe.geometry;
    (geometry.partitions, geometry.arrays, geometry.buckets_per_partition) = (2, 3, 512);
    geometry.segment_bytes = 4096;
    recipe.region_bytes = (384 << 10) + 768 * (4096 + 136);
    recipe.meta.marks_max = 100_000;
    recipe.client.calls_max = 1024;
    recipe.client.timeout = recipe.client.timeout.max(ms(200));
    (recipe.mender.scrub_bytes_per_s, recipe.mender.scrub_rest) = (2 << 20, ms(300));
    (recipe.mender.range_buckets, recipe.mender.rebuild_after) = (2048, ms(60_000));
    recipe.wall_skew_ms = recipe.wall_skew_ms.min(30);
}

/// The index doubles once there are a few dozen nodes, and again as they get more.
pub fn outgrow_index(recipe: &mut Recipe) {
    recipe.geometry.buckets_per_partition = 64;
    (recipe.mender.occupied_share_max, recipe.mender.levels_max) = (0.1, 3);
}

pub fn draw_pool(seed: u64, traced: bool) -> Rc<Pool> {
    draw_pool_for_tags_of(client::TAG_KEYS_MAX, seed, traced)
}

pub fn draw_pool_for_tags_of(tag_keys_max: usize, seed: u64, traced: bool) -> Rc<Pool> {
    use Fault::*;
    let world = World::new(seed, traced);
    let dice = &world.dice;
    let mut recipe = Recipe { spares: 0, ..Recipe::draw(dice) };
    make_room(&mut recipe);
    let choices =
        [Pause, LongPause, Cut, Reset, Stall, Revoke, PauseBox, PowerLoss, Blackout, Outage, EmptyDisk];
    recipe.faults =
        choices.into_iter().filter(|_| dice.one_in(3)).chain([Crash]).map(|fault| (fault, 1)).collect();
    (recipe.mix.rest, recipe.faults_at_once_max) = (ms(dice.pick(&[4, 20, 60])), dice.pick(&[1, 2]));
    (recipe.storm, recipe.node_cache_bytes) =
        (ms(dice.pick(&[600, 1200, 2400])), dice.pick(&[0, 8 << 10, 1 << 20]));
    if dice.one_in(3) {
        outgrow_index(&mut recipe);
    }
    // Half of those make too few nodes for that, so a short search would see no doubling.
    if (seed / ONE_IN).is_multiple_of(4) {
        outgrow_index(&mut recipe);
        recipe.mender.occupied_share_max = 0.03;
    }
    recipe.client.tag_keys_max = tag_keys_max;
    Pool::new(world, recipe)
}

/// Calls under random faults. Then the log must be right, and no node may be left over.
pub async fn under_faults(pool: Rc<Pool>) -> Result<(), String> {
    let ledger = Rc::new(Ledger::new(pool.auditor.clone()));
    pool.network.add_observer(pool.auditor.clone());
    pool.network.add_observer(ledger.clone());
    pool.init().await?;
    (0..pool.recipe.servers).for_each(|_| drop(pool.start(Role::Server)));
    let (log, is_over) = (Rc::new(Log::default()), Rc::new(Cell::new(false)));
    log.possible.set(insist(&pool, async |server| grow(server, LOG_KEYS[0], 20).await).await?);

    let saboteur = Saboteur::new(&pool, ledger);
    pool.network.set_weather(pool.recipe.weather);
    let storm = async {
        saboteur.rage().await;
        is_over.set(true);
    };
    futures::join!(storm, employ_servers(&pool, &log, &is_over));
    pool.network.set_weather(Weather::CALM);
    saboteur.calm().await;
    log.complaint.take().map_or(Ok(()), Err)?;

    pool.eventually(RECOVERY_LIMIT, async || is_healthy(&pool).await).await?;
    start_patient_meta(&pool);
    let level = any_caller(&pool).map_or(0, |caller| caller.server.node().map().level());
    pool.count("collections: doublings", level.into());
    has_only_live_nodes(&pool).await?;
    insist(&pool, async |server| log.write(server, &LOG_KEYS).await).await?;
    insist(&pool, async |server| log.read(server, &LOG_KEYS).await).await?;
    log.complaint.take().map_or(Ok(()), Err)?;
    for key in LOG_KEYS.into_iter().chain(OTHER_KEYS) {
        insist(&pool, async |server| server.delete(key).await).await?;
    }
    has_no_nodes(&pool).await
}

/// Sets each server to work as soon as it has connected.
async fn employ_servers(pool: &Rc<Pool>, log: &Rc<Log>, is_over: &Rc<Cell<bool>>) {
    let mut employed = BTreeSet::new();
    while !is_over.get() {
        let callers = pool.with_role(Role::Server).into_iter().filter_map(|node| node.caller());
        for caller in callers.filter(|caller| employed.insert(caller.id)) {
            let (pool, log, is_over) = (pool.clone(), log.clone(), is_over.clone());
            pool.network.host(&caller.process).spawn(Box::pin(async move {
                let calls = |_| log.keep_calling(&pool, &caller.server, &is_over);
                join_all((0..pool.recipe.callers_per_server).map(calls)).await;
            }));
        }
        pool.world.sleep(ms(5)).await;
    }
}

/// Makes a call, through any server, until it is done.
pub async fn insist<T>(pool: &Pool, call: impl AsyncFn(&Server) -> Result<T, Error>) -> Result<T, String> {
    let attempt = async || {
        let server = any_caller(pool)?.server.with_timeout(Duration::from_secs(2));
        call(&server).await.map_err(|error| format!("a call on a collection keeps failing: {error}"))
    };
    pool.eventually(RECOVERY_LIMIT, attempt).await
}

/// Waits until `check` finds every collection sound, and no node that none of them needs.
pub async fn has_only_live_nodes(pool: &Pool) -> Result<CheckReport, String> {
    let attempt = async || match check(pool).await? {
        report if report.is_sound() && report.nodes == report.live_nodes => Ok(report),
        report => Err(format!("nodes are lost or left over: {report:?}")),
    };
    pool.eventually(RECOVERY_LIMIT, attempt).await
}

pub async fn has_no_nodes(pool: &Pool) -> Result<(), String> {
    let attempt = async || match check(pool).await?.nodes {
        Some(0) => Ok(()),
        nodes => Err(format!("{nodes:?} nodes are never freed")),
    };
    pool.eventually(RECOVERY_LIMIT, attempt).await
}
