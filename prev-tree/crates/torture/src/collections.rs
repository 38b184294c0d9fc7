//! Large collections: elements enter a queue and a waiting room, and move on from each, while gateways and boxes are killed.
//!
//! No element ever leaves the pool, so at the end each that was acknowledged must be there exactly once.

use std::cell::RefCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use futures::future::join_all;
use rand::prelude::*;
use rustix::process::Signal;
use testkit::redis::{Connection, Redis, Reply};

use crate::Settings;
use crate::pool::until;
use crate::record::{Rule, now_ns};
use crate::run::Run;
use crate::verdict::Verdict;

const CLIENTS: u64 = 12;
const DEPTH: usize = 8;
const PAUSE: Duration = Duration::from_millis(5);
const REPLY_TIME_MAX: Duration = Duration::from_secs(20);
const REPLIES_BETWEEN_FAULTS: u64 = 1000;
const KILLINGS_MAX: u32 = 100;
/// Both moves are transactions across tags.
const ADMIT: &str = "local first = redis.call('ZPOPMIN', KEYS[1])[1] \
                     if first then redis.call('HINCRBY', KEYS[2], first, 1) end return first";

/// The client that made it, and its number among that client's.
type Element = (u64, u64);

fn name((client, number): Element) -> String {
    format!("{client}:{number}:{}", "x".repeat(if number % 100 == 0 { 1500 } else { 20 }))
}

fn element_of(reply: &Reply) -> Option<Element> {
    let Reply::Text(text) = reply else { return None };
    let mut numbers = str::from_utf8(text).ok()?.split(':').map(|part| part.parse().ok());
    Some((numbers.next()??, numbers.next()??)).filter(|&element| name(element).as_bytes() == text)
}

/// What the clients have been told.
#[derive(Default)]
struct Ledger {
    /// Sent, and not refused.
    possible: BTreeSet<Element>,
    acknowledged: BTreeSet<Element>,
    /// Those that a move has returned.
    moved: Vec<Element>,
    strange_replies: Vec<String>,
}

#[derive(Default)]
struct Progress {
    replies: AtomicU64,
    is_over: AtomicBool,
}

impl Progress {
    fn await_replies(&self) -> Result<()> {
        let enough = self.replies.load(Relaxed) + REPLIES_BETWEEN_FAULTS;
        until("commands on collections are done", || Ok((self.replies.load(Relaxed) >= enough).then_some(())))
    }
}

/// A command, and the element that it adds.
fn draw(random: &mut StdRng, element: Element) -> (Vec<String>, Option<Element>) {
    let words = |words: &[&str]| Vec::from_iter(words.iter().map(|&word| word.to_owned()));
    let [heap, other] = [(); 2].map(|()| format!("heap{}", random.random_range(0..4)));
    let score = random.random::<u32>().to_string();
    match random.random_range(0..400) {
        0..140 => (words(&["RPUSH", "queue", &name(element)]), Some(element)),
        140..280 => (words(&["ZADD", "room", &score, &name(element)]), Some(element)),
        280..295 => (words(&["LMOVE", "queue", "taken", "LEFT", "RIGHT"]), None),
        295..310 => (words(&["EVAL", ADMIT, "2", "room", "admitted"]), None),
        // These collections only come and go.
        310 => (words(&["DEL", &heap]), None),
        311 => (words(&["SET", &heap, "text", "PX", "10"]), None),
        312 => (words(&["PEXPIRE", &heap, "20"]), None),
        313..316 => (words(&["RENAME", &heap, &other]), None),
        _ => (words(&["SADD", &heap, &score.repeat(80)]), None),
    }
}

impl Ledger {
    fn note(&mut self, element: Option<Element>, reply: Reply) {
        let is_refusal =
            ["UNAVAILABLE", "WRONGTYPE", "ERR no such key"].iter().any(|word| reply.is_error(word));
        match &reply {
            _ if reply.is_error("UNKNOWN") => {}
            _ if is_refusal => _ = element.map(|element| self.possible.remove(&element)),
            Reply::Integer(_) | Reply::Status(_) | Reply::Nil => self.acknowledged.extend(element),
            _ => match element_of(&reply) {
                Some(moved) => self.moved.push(moved),
                None => self.strange_replies.push(format!("{reply:?}")),
            },
        }
    }
}

async fn keep_calling(
    client: u64,
    seed: u64,
    gateways: &[String],
    ledger: &RefCell<Ledger>,
    progress: &Progress,
) {
    let (mut random, mut numbers) = (StdRng::seed_from_u64(seed ^ client), 0..);
    let mut connection = None;
    while !progress.is_over.load(Relaxed) {
        let pipeline = async {
            let mut open = match connection.take() {
                Some(open) => open,
                None => Connection::open(gateways.choose(&mut random)?, None).await.ok()?,
            };
            let drawn = numbers.by_ref().take(DEPTH).map(|number| draw(&mut random, (client, number)));
            let (commands, elements): (Vec<_>, Vec<_>) = drawn.unzip();
            ledger.borrow_mut().possible.extend(elements.iter().flatten());
            open.send(&commands).await.ok()?;
            for element in elements {
                let reply = open.reply().await.ok()?;
                progress.replies.fetch_add(u64::from(!matches!(reply, Reply::Error(_))), Relaxed);
                ledger.borrow_mut().note(element, reply);
            }
            Some(open)
        };
        connection = tokio::time::timeout(REPLY_TIME_MAX, pipeline).await.ok().flatten();
        tokio::time::sleep(PAUSE).await;
    }
}

pub fn collections(run: &mut Run, settings: &Settings) -> Result<()> {
    let gateways = Vec::from_iter(run.pool.addresses("gateway").split(',').map(String::from));
    run.start_many(1, "--load cold --depth 2 --pause-us 5000 --timeout-ms 10000", 100)?;
    let (progress, seed, began_ns) = (Arc::new(Progress::default()), run.random.random(), now_ns());
    let (own_progress, own_gateways) = (progress.clone(), gateways.clone());
    let clients = thread::spawn(move || {
        let ledger = RefCell::default();
        let calls =
            (0..CLIENTS).map(|client| keep_calling(client, seed, &own_gateways, &ledger, &own_progress));
        fabric::tcp::block_on(join_all(calls));
        ledger.into_inner()
    });
    let rounds = settings.rounds.unwrap_or(24);
    let struck = (0..rounds).try_for_each(|round| strike(run, round, &progress));
    let left = struck.and_then(|()| leave_dead_nodes(run, &progress));
    progress.is_over.store(true, Relaxed);
    let ledger = clients.join().expect("a panic aborts");
    let left = left?;
    run.window("collections", began_ns, Rule::Steady)?;

    let began = Instant::now();
    run.pool.names("mender").iter().try_for_each(|name| run.pool.revive(name))?;
    let swept =
        until("the dead nodes have been freed", || Ok((dead_nodes(run)? == 0).then(|| began.elapsed())))?;
    run.pool.heal()?;
    until("a gateway listens", || Ok(std::net::TcpStream::connect(&gateways[0]).ok()))?;
    let mut redis = Redis::connect(&gateways[0]);
    run.verdicts.push(judge(&mut redis, &ledger, rounds)?);

    let nodes = run.pool.check()?["nodes"].clone();
    for key in ["queue", "taken", "room", "admitted", "heap0", "heap1", "heap2", "heap3"] {
        until("a collection is deleted", || {
            Ok(matches!(redis.call(&["DEL", key]), Reply::Integer(_)).then_some(()))
        })?;
    }
    until("no node is left", || Ok((run.pool.check()?["nodes"] == 0).then_some(())))?;
    let figures = format!(
        "the last gateways left {left} dead nodes, and none after {swept:.1?}; the other {nodes} went with their collections"
    );
    run.verdicts.push(Verdict::new("nodes come back", left > 0, figures));
    Ok(())
}

fn strike(run: &mut Run, round: u32, progress: &Progress) -> Result<()> {
    progress.await_replies()?;
    let role = ["gateway", "box", "gateway", "gateway", "box", "mender"][round as usize % 6];
    let name = run.pool.names(role).choose(&mut run.random).context("the pool lacks a role")?.clone();
    if round % 6 == 2 {
        run.say(&format!("{name} is frozen"));
        run.pool.signal(&name, Signal::STOP)?;
    } else {
        run.say(&format!("{name} is killed"));
        run.pool.kill(&[name])?;
    }
    sleep(Duration::from_millis(run.random.random_range(50..1000)));
    run.pool.heal()?;
    run.pool.wait_until_healthy()?;
    progress.await_replies()
}

/// Kills the mender, and then all gateways amid their jobs, until they leave nodes that no collection uses. Returns how many.
fn leave_dead_nodes(run: &mut Run, progress: &Progress) -> Result<u64> {
    run.pool.kill(&run.pool.names("mender"))?;
    let gateways = run.pool.names("gateway");
    for _ in 0..KILLINGS_MAX {
        run.say("all gateways are killed");
        run.pool.kill(&gateways)?;
        if let left @ 1.. = dead_nodes(run)? {
            return Ok(left);
        }
        gateways.iter().try_for_each(|name| run.pool.revive(name))?;
        progress.await_replies()?;
    }
    bail!("no gateway has died amid a job")
}

fn dead_nodes(run: &Run) -> Result<u64> {
    until("`ppool check` has read every collection", || {
        let report = run.pool.check()?;
        let counts = report["nodes"].as_u64().zip(report["live_nodes"].as_u64());
        Ok(counts.map(|(nodes, live)| nodes.saturating_sub(live)))
    })
}

fn judge(redis: &mut Redis, ledger: &Ledger, rounds: u32) -> Result<Verdict> {
    let mut list = |words: &[&str]| {
        until("a collection is read", || match redis.call(words) {
            Reply::Array(items) => Ok(Some(items)),
            reply if reply.is_error("UNAVAILABLE") => Ok(None),
            reply => bail!("{} answers {reply:?}", words.join(" ")),
        })
    };
    let admitted_twice =
        list(&["HVALS", "admitted"])?.iter().filter(|count| **count != Reply::text("1")).count();
    let mut elements = |words: &[&str]| {
        list(words)?
            .iter()
            .map(|it| element_of(it).context("an element is garbled"))
            .collect::<Result<Vec<_>>>()
    };
    let (taken, admitted) = (elements(&["LRANGE", "taken", "0", "-1"])?, elements(&["HKEYS", "admitted"])?);
    let queued = [taken.clone(), elements(&["LRANGE", "queue", "0", "-1"])?].concat();
    let all = [queued.clone(), admitted.clone(), elements(&["ZRANGE", "room", "0", "-1"])?].concat();

    let (found, moved_on) =
        (BTreeSet::from_iter(all.iter().copied()), BTreeSet::from_iter([taken, admitted].concat()));
    let moved = BTreeSet::from_iter(ledger.moved.iter().copied());
    let lost = ledger.acknowledged.difference(&found).count() + moved.difference(&moved_on).count();
    let doubled = all.len() - found.len() + ledger.moved.len() - moved.len() + admitted_twice;
    let invented = found.difference(&ledger.possible).count();
    let mut last_of = BTreeMap::new();
    let acknowledged = queued.iter().filter(|element| ledger.acknowledged.contains(element));
    let out_of_order =
        acknowledged.filter(|&&(client, number)| last_of.insert(client, number) > Some(number)).count();
    let figures = format!(
        "under {rounds} faults {} were acknowledged, {} left unknown and {} moved on; {lost} lost, {doubled} doubled, \
         {invented} never sent or refused, {out_of_order} out of order; {} strange replies {:?}",
        ledger.acknowledged.len(),
        ledger.possible.len() - ledger.acknowledged.len(),
        moved_on.len(),
        ledger.strange_replies.len(),
        ledger.strange_replies.first(),
    );
    let is_kept =
        lost + doubled + invented + out_of_order + ledger.strange_replies.len() == 0 && !moved.is_empty();
    Ok(Verdict::new("each element once", is_kept, figures))
}
