//! The failures that appear only at scale, and the promises about outages, each staged on its own.

use std::collections::BTreeMap;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use history::{Call, Key, Outcome, Refusal, Reply, Request};
use protocol::Replica;
use rand::prelude::*;
use rustix::process::Signal;

use crate::Settings;
use crate::load::{COLD_KEYS, Family, HOLD_MS_MAX, LARGE_BYTES, Names};
use crate::pool::{Status, until};
use crate::proxy::{Cut, Direction};
use crate::record::{Rule, Tally, now_ns};
use crate::run::Run;
use crate::verdict::Verdict;

/// A crowd of servers shares this many processes.
const PROCESSES: usize = 10;
/// Crowds on a small machine queue for the processor, which is not what these scenarios are about.
const PATIENT: &str = "--timeout-ms 10000";

fn mib(bytes: u64) -> String {
    format!("{:.1} MiB", bytes as f64 / f64::from(1 << 20))
}

/// Gives every cold key a 4 KB value.
fn preload(run: &mut Run) -> Result<()> {
    run.complete(&format!("--load read --calls {} --depth 32", 12 * COLD_KEYS), "the keys have been named")?;
    run.audit(true).map(drop)
}

pub fn sleepers(run: &mut Run, _: &Settings) -> Result<()> {
    const TIMES_OVER: u64 = 3;
    preload(run)?;
    let reader = run.start_many(1, "--load read --depth 32", 1000)?[0];
    let writer = run.start_many(1, "--load fill --depth 32", 1000)?[0];
    // Their last verbs are held in the network, so that some are sure to reach the boxes after the reuse.
    for id in [reader, writer] {
        let pid = Some(run.worker(id)?.pid());
        run.pool.network.cut(Cut { box_index: None, pid, direction: Direction::ToBox });
    }
    sleep(Duration::from_millis(100));
    run.signal(&[reader, writer], Signal::STOP)?;
    let (asleep, frozen_ns) = (Instant::now(), now_ns());
    run.say("a reader and a writer are frozen");
    let puts = TIMES_OVER * run.pool.box_bytes / LARGE_BYTES as u64;
    let filler =
        run.complete(&format!("--load fill --depth 32 --calls {puts}"), "the pool has been reused")?;
    let (slept, woken_ns) = (asleep.elapsed(), now_ns());

    run.say("their verbs arrive, and they wake");
    run.pool.network.heal();
    let damaged = until("`ppool check` has read every bucket", || run.pool.damaged())?;
    run.signal(&[reader, writer], Signal::CONT)?;
    [reader, writer].iter().try_for_each(|&id| run.wait_for_calls(id, 1000))?;
    run.stop(&[reader, writer])?;

    let (record, both) = (run.record()?, [reader, writer]);
    let filled = Tally::of(record.calls_of(&[filler]));
    let spanning = |call: &&Call| call.called_ns < frozen_ns && call.returned_ns > Some(woken_ns);
    let [reads, writes] = both.map(|id| record.calls_of(&[id]).filter(spanning).count());
    let (revoked, found) = (record.counter("leases_lost", Some(&both)), record.counter("damage_found", None));
    let figures = format!(
        "{reads} gets and {writes} puts slept {slept:.1?} in mid-call, while {} went to boxes of {} with {} refusals; \
         the sleepers lost {revoked} leases; {damaged} damaged records on the boxes, {found} met by servers",
        mib(filled.writes * LARGE_BYTES as u64),
        mib(run.pool.box_bytes),
        filled.refused,
    );
    let kept = reads > 0 && writes > 0 && revoked > 0 && damaged + found == 0;
    run.verdicts.push(Verdict::new("reclamation", kept, figures));
    Ok(())
}

pub fn massacre(run: &mut Run, settings: &Settings) -> Result<()> {
    const SERVERS: usize = 100;
    preload(run)?;
    // With no garbage and nothing held, all is free but the live values.
    let capacity = run.pool.wait_until_healthy()?.capacity_bytes;
    let live =
        run.pool.check()?["live_bytes"].as_u64().context("`ppool check` has no count of live bytes")?;
    let (rounds, mut killed, mut lowest) = (settings.rounds.unwrap_or(10), Vec::new(), u64::MAX);
    let (before, began_ns) = (run.pool.status()?.free_bytes.max(capacity - live), now_ns());
    for round in 1..=rounds {
        let flags = format!("--load fill --servers {} --depth 8 {PATIENT}", SERVERS / PROCESSES);
        let crowd = run.start_many(PROCESSES, &flags, 200)?;
        run.kill(&crowd)?;
        run.say(&format!("{SERVERS} servers are killed ({round} of {rounds})"));
        killed.extend(crowd);
        lowest = lowest.min(run.pool.status()?.free_bytes);
    }
    let ended = Instant::now();
    let auditor = run.audit(true)?;
    run.window("massacre", began_ns, Rule::Steady)?;
    let within = |status: &Status| status.free_bytes >= before - before / 100;
    let recovered = run.pool.status_when("free space is back within 1%", within);
    let after = run.pool.wait_until_healthy()?.free_bytes;

    let record = run.record()?;
    let (crowds, audit) = (Tally::of(record.calls_of(&killed)), Tally::of(record.calls_of(&[auditor])));
    let figures = format!(
        "{rounds} times {SERVERS} servers did {} puts, the slowest in {} ms, and left {} in flight; then every key was read and written ({audit}, \
         slowest {} ms); free space {} before, {} at worst, {} after {:.1?}",
        crowds.writes,
        crowds.slowest_ms,
        crowds.unknown,
        audit.slowest_ms,
        mib(before),
        mib(lowest),
        mib(after),
        ended.elapsed(),
    );
    let kept = recovered.is_ok() && crowds.unknown >= u64::from(rounds) * SERVERS as u64;
    run.verdicts.push(Verdict::new("half-finished writes", kept, figures));
    Ok(())
}

pub fn meta_down(run: &mut Run, _: &Settings) -> Result<()> {
    let free_list_bytes = |run: &Run| {
        let status = run.pool.wait_until_healthy()?;
        status.boxes.iter().map(|entry| entry.free_list_bytes).min().context("the pool has no boxes")
    };
    preload(run)?;
    let began_ns = now_ns();
    let reader = run.start_many(1, "--load read --pause-us 1000", 100)?[0];
    let writer = run.start_many(1, "--load fill --pause-us 20000", 20)?[0];
    let watch = run.pool.watch_free_lists(run.pool.map()?.geometry);
    run.pool.kill(&run.pool.names("meta"))?;
    let (down_ns, free_list_before) = (now_ns(), free_list_bytes(run)?);
    run.say("meta is killed");
    let filler = run.complete("--load fill --depth 16 --until-full", "the free list has run out")?;
    let (full_ns, free_list_after) = (now_ns(), free_list_bytes(run)?);
    run.say("the free list has run out");
    run.wait_for_calls(reader, 1000)?;
    run.complete("--load read --calls 1000", "a new server reads from a full pool")?;
    let down = run.window("meta down", down_ns, Rule::MetaDown)?;

    run.pool.heal()?;
    let back = Instant::now();
    run.complete("--load fill --calls 100", "writes are taken again")?;
    let resumed = back.elapsed();
    run.wait_for_calls(writer, 20)?;
    run.note_free_lists(watch)?;
    run.window("meta down and back", began_ns, Rule::Steady)?;

    let (record, writers) = (run.record()?, [writer, filler]);
    let puts = record.calls_of(&writers).filter(|call| down.contains(call));
    let refusals = puts.clone().filter(|call| call.outcome == Outcome::NotDone(Refusal::Full)).count();
    let written = Tally::of(puts).writes * LARGE_BYTES as u64;
    let full =
        Tally::of(record.history.calls.iter().filter(|call| down.contains(call) && call.called_ns > full_ns));
    let figures = format!(
        "servers wrote {} from a free list of {}, and left {}; then {refusals} puts were refused as full while {} gets \
         were served; 100 puts were done {resumed:.1?} after meta was back",
        mib(written),
        mib(free_list_before),
        mib(free_list_after),
        full.reads,
    );
    run.verdicts.push(Verdict::new(
        "4 the free list",
        written > free_list_before / 2 && refusals > 0,
        figures,
    ));
    Ok(())
}

pub fn two_out(run: &mut Run, _: &Settings) -> Result<()> {
    preload(run)?;
    let (names, map) = (Names { prefix: "torture".into() }, run.pool.map()?);
    let boxes_of = |key: Key| {
        let partition = map.partition(map.geometry.locate(&names.of(key)).0.partition);
        Replica::POSITIONS.map(|replica| partition.site(replica).expect("the pool is healthy").box_id.index())
    };
    let [one, other, _] = boxes_of(Family::Cold.key(0));
    let is_down =
        |call: &&Call| call.request.keys().map(boxes_of).all(|on| on.contains(&one) && on.contains(&other));
    let out = [one, other].map(|index| format!("box{index}"));
    let workers = run.start_many(2, "--load cold --depth 32 --pause-us 10000", 100)?;

    for how in ["frozen", "cut off", "killed"] {
        run.say(&format!("{} and {} are {how}", out[0], out[1]));
        // A box that did not restart must count again with nobody's help.
        let keepers = if how == "killed" { &[][..] } else { &["meta0", "meta1", "mender0"] };
        run.pool.kill(keepers)?;
        for (name, index) in out.iter().zip([one, other]) {
            match how {
                "frozen" => run.pool.signal(name, Signal::STOP)?,
                "killed" => run.pool.kill(&[name])?,
                _ => run.pool.network.cut(Cut {
                    box_index: Some(index),
                    pid: None,
                    direction: Direction::Both,
                }),
            }
        }
        sleep(Duration::from_millis(500));
        let from_ns = now_ns();
        sleep(Duration::from_millis(4000));
        let window = run.window(how, from_ns, Rule::Excuse { worker: None })?;

        let back = Instant::now();
        if how == "cut off" {
            run.pool.network.heal()
        } else {
            run.pool.revive(&out[0])?
        }
        run.probe()?;
        let resumed = back.elapsed();
        run.pool.heal()?;
        run.pool.wait_until_healthy()?;

        let record = run.record()?;
        let calls = record.calls_of(&workers).filter(|call| window.contains(call));
        let (down, others) =
            (Tally::of(calls.clone().filter(is_down)), Tally::of(calls.filter(|it| !is_down(it))));
        let kept = down.done() == 0
            && down.refused > 0
            && others.refused == 0
            && others.reads.min(others.writes) > 0;
        let figures =
            format!("their keys: {down}; other keys: {others}; all served {resumed:.1?} after their return");
        run.verdicts.push(Verdict::new(&format!("5 two boxes {how}"), kept, figures));
    }
    Ok(())
}

pub fn race(run: &mut Run, settings: &Settings) -> Result<()> {
    const SERVERS: usize = 300;
    const SWAPS_A_WRITE_MAX: f64 = 3.0;
    const GET_COST_GROWTH_MAX: f64 = 2.0;
    let (each, seats) = (SERVERS / PROCESSES, settings.rounds.unwrap_or(20) as usize);
    let crowd = |load| format!("--load {load} --servers {each} --depth 1 {PATIENT}");
    let hot_gets = format!("--load hot-get --depth 1 --calls 300 {PATIENT}");

    run.say("seats");
    let racers = run.start_many(PROCESSES, &crowd("seats"), 2 * each)?;
    run.wait_for_calls(racers[0], seats * each)?;
    run.stop(&racers)?;
    run.say("puts of one key");
    let few = run.start_many(1, "--load hot-put --servers 10 --depth 1", 100)?;
    let calm_reader = run.complete(&hot_gets, "a key has been read")?;
    run.stop(&few)?;
    let putters = run.start_many(PROCESSES, &crowd("hot-put"), 5 * each)?;
    let hot_reader = run.complete(&hot_gets, "a hot key has been read")?;
    run.stop(&putters)?;
    run.say("increments of one key");
    let counters = run.start_many(PROCESSES, &crowd("hot-count"), seats * each)?;
    run.stop(&counters)?;

    let record = run.record()?;
    let mut by_seat: BTreeMap<Key, Vec<&Outcome>> = BTreeMap::new();
    for call in record.calls_of(&racers) {
        by_seat
            .entry(call.request.keys().next().context("a call has a key")?)
            .or_default()
            .push(&call.outcome);
    }
    let count =
        |outcomes: &[&Outcome], kind: fn(&Outcome) -> bool| outcomes.iter().filter(|it| kind(it)).count();
    let won = |outcomes: &[&Outcome]| count(outcomes, |it| matches!(it, Outcome::Done(Reply::AppliedAt(_))));
    let single = by_seat.values().filter(|outcomes| won(outcomes) == 1).count();
    // The winner may be one who was told "unknown". The audit shows who, and the record's check that it is one.
    let in_doubt =
        by_seat.values().filter(|it| won(it) == 0 && count(it, |it| *it == Outcome::Unknown) > 0).count();
    let most = by_seat.values().map(Vec::len).max().unwrap_or(0);
    let figures = format!(
        "{} seats, up to {most} servers after each: {single} with exactly one winner, {in_doubt} won by a call in doubt",
        by_seat.len()
    );
    run.verdicts.push(Verdict::new(
        "8 one seat",
        single + in_doubt == by_seat.len() && most > SERVERS / 2,
        figures,
    ));

    let each_call = |counter, workers: &[u32]| {
        record.counter(counter, Some(workers)) as f64 / Tally::of(record.calls_of(workers)).done() as f64
    };
    let swaps = [&racers, &putters, &counters].map(|workers| each_call("primary_swaps", workers));
    let slowest_ms =
        [&racers, &putters, &counters].map(|workers| Tally::of(record.calls_of(workers)).slowest_ms);
    let [calm, hot] = [calm_reader, hot_reader].map(|id| each_call("exchanges", &[id]));
    let figures = format!(
        "primary swaps for each seat, put and increment {swaps:.2?} (limit {SWAPS_A_WRITE_MAX}), slowest {slowest_ms:?} ms; \
         exchanges a get {calm:.2} beside 10 writers, {hot:.2} beside {SERVERS} (limit {GET_COST_GROWTH_MAX} times)"
    );
    let kept = swaps.iter().all(|&swaps| swaps <= SWAPS_A_WRITE_MAX) && hot <= GET_COST_GROWTH_MAX * calm;
    run.verdicts.push(Verdict::new("hot keys", kept, figures));
    Ok(())
}

/// Each server has several increments in flight, so that it posts sums. Any of them may be the combiner.
pub fn relay(run: &mut Run, settings: &Settings) -> Result<()> {
    let flags = format!("--load hot-count --servers 30 --depth 4 --pause-us 5000 {PATIENT}");
    let (mut workers, began_ns) = (run.start_many(5, &flags, 1000)?, now_ns());
    // Among its other calls, this one reads the counter.
    run.start_many(1, &format!("--pause-us 1000 {PATIENT}"), 500)?;
    let rounds = settings.rounds.unwrap_or(24);
    for round in 0..rounds {
        let (place, pause) = (run.random.random_range(0..workers.len()), run.random.random_range(50..500));
        let (id, name) = (workers[place], format!("box{}", run.random.random_range(0..3)));
        let (kills, hurts_box) = (round % 2 == 0, round % 4 >= 2);
        let victim = if hurts_box { name.clone() } else { format!("worker {id}") };
        run.say(&format!("{victim} is {}", if kills { "killed" } else { "frozen" }));
        match (hurts_box, kills) {
            (true, true) => run.pool.kill(&[name])?,
            (true, false) => run.pool.signal(&name, Signal::STOP)?,
            (false, true) => {
                run.kill(&[id])?;
                workers[place] = run.start(&flags)?;
            }
            (false, false) => run.signal(&[id], Signal::STOP)?,
        }
        sleep(Duration::from_millis(pause));
        run.signal(&workers, Signal::CONT)?;
        run.pool.heal()?;
        run.pool.wait_until_healthy()?;
        workers.iter().try_for_each(|&id| run.wait_for_calls(id, 500))?;
    }
    run.stop(&workers)?;
    run.window("relay", began_ns, Rule::Steady)?;

    // Killed workers leave no counters.
    let record = run.record()?;
    let (relayed, tally) = (record.counter("combined", Some(&workers)), Tally::of(record.calls_of(&workers)));
    let (done, unknown) = (tally.done(), tally.unknown);
    let figures = format!(
        "{rounds} faults; {relayed} of the last workers' {done} increments were relayed; {unknown} ended unknown"
    );
    // An unknown outcome fits any history, and a fault explains only those that were in flight.
    run.verdicts.push(Verdict::new("8 relayed increments", relayed > 0 && unknown < done / 4, figures));
    Ok(())
}

/// A gateway that is frozen between its read and its answer finds the deadline passed, and has nothing to write.
pub fn deadlines(run: &mut Run, settings: &Settings) -> Result<()> {
    let gateways = run.pool.names("gateway");
    let mut buyers = Vec::new();
    for name in &gateways {
        let flags = format!("--load holds --gateways {} --servers 8 --pause-us 4000", run.pool.address(name));
        buyers.extend(run.start_many(1, &flags, 200)?);
    }
    let rounds = settings.rounds.unwrap_or(400);
    for name in gateways.iter().cycle().take(rounds as usize) {
        run.pool.signal(name, Signal::STOP)?;
        sleep(Duration::from_millis(HOLD_MS_MAX));
        run.pool.signal(name, Signal::CONT)?;
        sleep(Duration::from_millis(run.random.random_range(0..HOLD_MS_MAX)));
    }
    run.stop(&buyers)?;

    let passed_meanwhile = |call: &&Call| {
        let Request::PutIf { expires_at_ms: Some(at_ms), .. } = call.request else { return false };
        (call.called_ns..call.returned_ns.unwrap_or(0)).contains(&(at_ms * 1_000_000))
    };
    let passed = run.record()?.calls_of(&buyers).filter(passed_meanwhile).count();
    let figures = format!(
        "{rounds} freezes; {passed} deadlines passed during their call, and are judged with the rest"
    );
    run.verdicts.push(Verdict::new("8 passing deadlines", passed >= rounds as usize, figures));
    Ok(())
}
