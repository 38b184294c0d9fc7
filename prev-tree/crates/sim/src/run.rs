//! One seed from start to end: a storm of calls and faults, then calm, then the verdict.

use std::collections::{BTreeMap, BTreeSet};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;

use history::{Condition, Key, Outcome, Refusal, Request};
use layout::{Bucket, Segment, Tier};
use mender::admin;

use crate::anatomy::MapFacts;
use crate::audit::{
    GenerationAudit, LabelAudit, Ledger, QuarantineAudit, RejoinAudit, ThirdCopyAudit, WitnessAudit,
};
use crate::ballast::{Ballast, keep_perforating};
use crate::demands::Demand;
use crate::endings::{RECOVERY_LIMIT, any_caller, calls_end, is_healthy, start_patient_meta};
use crate::faults::Saboteur;
use crate::inventory::{note_inventory, starved_buckets};
use crate::machine::{Weather, World};
use crate::pool::{Counts, Pool, Role};
use crate::recipe::Recipe;
use crate::{collections, endings, exports, forks, hot_keys, large_tags, sale, siege, trust};

/// In the seeds from this one on, one box misdirects writes, loses them, and brings old sectors back.
pub const SECTOR_SEEDS_START: u64 = 1_000_000_000_000;
/// In those from this one on, all boxes are restored, or an old disk is trusted, in place of the storm.
pub const FORK_SEEDS_START: u64 = 2_000_000_000_000;

pub struct Verdict {
    pub failure: Option<String>,
    pub counts: Counts,
    /// Covers every verb and every answer, and when each came.
    pub digest: u64,
    pub trace: Vec<String>,
}

impl Verdict {
    /// Takes in a further run of the same seed, and returns its counts.
    fn append(&mut self, next: Verdict) -> Counts {
        self.failure = next.failure;
        self.digest ^= next.digest;
        self.trace.extend(next.trace);
        next.counts
    }
}

pub fn run_seed(seed: u64, waived: &[Demand], traced: bool) -> Verdict {
    if seed >= FORK_SEEDS_START {
        return run(forks::draw_pool(seed, traced), forks::under_load);
    }
    let world = World::new(seed, traced);
    let mut recipe = Recipe::draw_for_search(&world.dice, waived);
    if seed >= SECTOR_SEEDS_START {
        recipe.aim_at_sectors(&world.dice);
    }
    world.note(format_args!("{recipe:?}"));
    let has_sale = recipe.clock_wanders;
    let mut verdict = run(Pool::new(world, recipe), storm_and_calm);
    // In a storm with a wrong clock no key is due, so only a sale can show two winners.
    if has_sale && verdict.failure.is_none() {
        verdict.append(run(sale::draw_pool(seed, traced), sale::under_faults));
        verdict.counts.insert("sales under faults of clocks".into(), 1);
    }
    if seed.is_multiple_of(exports::ONE_IN) && verdict.failure.is_none() {
        let world = World::new(!seed, traced);
        let recipe = exports::draw_recipe(&world, waived);
        let counts = verdict.append(run(Pool::new(world, recipe), storm_and_calm));
        verdict.counts.insert("exports".into(), counts.get("exports").copied().unwrap_or(0));
    }
    if seed % collections::ONE_IN == 1 && verdict.failure.is_none() {
        let counts = verdict.append(run(collections::draw_pool(seed, traced), collections::under_faults));
        verdict.counts.extend(counts.into_iter().filter(|(what, _)| what.starts_with("collections")));
    }
    if seed % large_tags::ONE_IN == 2 && verdict.failure.is_none() {
        let counts = verdict.append(run(large_tags::draw_pool(seed, traced), storm_and_calm));
        verdict.counts.extend(counts.into_iter().filter(|(what, _)| what.contains("outlying")));
    }
    if seed % (2 * large_tags::ONE_IN) == 3 && verdict.failure.is_none() {
        verdict.append(run(collections::draw_pool_for_tags_of(1, seed, traced), collections::under_faults));
    }
    if seed % hot_keys::ONE_IN == 4 && verdict.failure.is_none() {
        let counts = verdict.append(run(hot_keys::draw_pool(seed, traced), storm_and_calm));
        verdict.counts.extend(counts.into_iter().filter(|(what, _)| what.contains("folded")));
    }
    verdict
}

/// Runs a script on a new pool, and then judges the history.
pub fn run(pool: Rc<Pool>, script: impl AsyncFnOnce(Rc<Pool>) -> Result<(), String> + 'static) -> Verdict {
    run_boxed(pool, Box::new(|pool| Box::pin(script(pool))))
}

type Script = Box<dyn FnOnce(Rc<Pool>) -> fabric::LocalFuture<Result<(), String>>>;

/// Not generic, or the compiler puts all scripts in one unit, which takes it many minutes.
fn run_boxed(pool: Rc<Pool>, script: Script) -> Verdict {
    let (world, scripted) = (pool.world.clone(), pool.clone());
    let ran = catch_unwind(AssertUnwindSafe(|| world.run(async move { script(scripted).await }).flatten()));
    let ran = ran.unwrap_or_else(|panic| {
        let text =
            panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
        Err(format!("panic: {}", text.unwrap_or("no message")))
    });
    if ran.is_err() {
        note_inventory(&pool);
    }
    pool.end();
    // A wrong answer says more than whatever followed from it.
    let failure = judge(&pool, ran.is_ok()).and(ran).err();
    Verdict { failure, counts: pool.counts.take(), digest: world.digest(), trace: world.take_trace() }
}

fn judge(pool: &Pool, finished: bool) -> Result<(), String> {
    let mut history = pool.workload.history.take();
    let open = history.calls.iter_mut().filter(|call| !finished && call.returned_ns.is_none());
    open.for_each(|call| call.deadline_ns = None);
    let options = history::Options {
        server_skew_ns: (pool.recipe.wall_skew_ms as u64 + 1) * 1_000_000,
        done_min: 0,
        search_steps: 50_000_000,
        ..Default::default()
    };
    let report = history::check(&history, &options);
    pool.network.counts.borrow().iter().for_each(|(what, &times)| pool.count(what, times));
    pool.count("reads done", report.reads_done);
    pool.count("writes done", report.writes_done);
    pool.count("answers from outlying keys", pool.workload.outlying_answers.get());
    pool.count("unknown outcomes", report.unknown);
    pool.count("calls abandoned", pool.workload.abandoned.get());
    let refused =
        |reason| history.calls.iter().filter(|call| call.outcome == Outcome::NotDone(reason)).count() as u64;
    for reason in [Refusal::Unavailable, Refusal::Full, Refusal::Corrupt, Refusal::Invalid] {
        pool.count(&format!("refused: {reason:?}"), refused(reason));
    }
    if let Some(anomaly) = report.anomalies.first() {
        return Err(anomaly.to_string());
    }
    if !pool.auditor.has_seen_damage() && pool.counts.borrow().get("damage met by servers") > Some(&0) {
        return Err(
            "a server met damage, though no bit was flipped: it read memory that had been reused".into()
        );
    }
    Ok(())
}

pub(crate) async fn storm_and_calm(pool: Rc<Pool>) -> Result<(), String> {
    let ledger = Rc::new(Ledger::new(pool.auditor.clone()));
    pool.network.add_observer(pool.auditor.clone());
    pool.network.add_observer(ledger.clone());
    let founders = pool.addresses()[..pool.recipe.boxes].to_vec();
    let waits_for_third = pool.network.witnesses.is_empty();
    pool.network.add_observer(Rc::new(QuarantineAudit::new(pool.auditor.clone())));
    pool.network
        .add_observer(Rc::new(LabelAudit::new(pool.auditor.clone(), waits_for_third.then_some(founders))));
    pool.network.add_observer(Rc::new(GenerationAudit(pool.auditor.clone())));
    pool.network.add_observer(Rc::new(ThirdCopyAudit(pool.auditor.clone())));
    pool.network.add_observer(Rc::new(RejoinAudit::new(pool.auditor.clone(), pool.catalog.clone())));
    pool.network.add_observer(Rc::new(WitnessAudit(pool.auditor.clone())));
    pool.init().await?;
    let mut ballast = Ballast::default();
    if pool.recipe.has_ballast {
        let porter = pool.start(Role::Server);
        ballast.pour(&pool, 80).await?;
        ballast.pour(&pool, 20).await?;
        pool.kill(&porter);
    }
    pool.network.set_weather(pool.recipe.weather);
    pool.calling.set(true);
    (0..pool.recipe.servers).for_each(|_| drop(pool.start(Role::Server)));
    if pool.recipe.perforates {
        let perforated = pool.clone();
        pool.operator().spawn(Box::pin(async move {
            keep_perforating(&perforated, || !perforated.calling.get()).await
        }));
    }
    let saboteur = Saboteur::new(&pool, ledger.clone());
    saboteur.rage().await;
    if pool.recipe.ends_in_siege {
        siege::besiege(&pool, &saboteur).await?;
    }
    pool.count("doublings in a storm", pool.map().map_or(0, |map| map.level().into()));
    pool.calling.set(false);
    pool.network.set_weather(Weather::CALM);
    saboteur.calm().await;
    trust::on_duty(&pool, &saboteur, None, settle(&pool, &saboteur, &ledger, ballast)).await
}

async fn settle(
    pool: &Rc<Pool>,
    saboteur: &Saboteur,
    ledger: &Ledger,
    mut ballast: Ballast,
) -> Result<(), String> {
    // Catching up is what finds that a bucket cannot be shown safe.
    let needs_operator = || saboteur.beyond_repair.get() || !pool.auditor.unprovable.borrow().is_empty();
    let settles = async || if needs_operator() { Ok(()) } else { is_healthy(pool).await };
    let heals = async || match pool.eventually(RECOVERY_LIMIT, settles).await {
        Err(_) if endings::make_room_for_huge_buckets(pool).await? => {
            pool.eventually(RECOVERY_LIMIT, settles).await
        }
        outcome => outcome,
    };
    heals().await?;
    if !needs_operator() && saboteur.play_encore().await {
        heals().await?;
    }
    if needs_operator() {
        endings::salvages(pool, ledger, saboteur.beyond_repair.get()).await?;
    } else {
        recovers_with(pool, Some(&mut ballast)).await?;
        if pool.recipe.has_ballast {
            ballast.pour(pool, 30).await?;
            ballast.discard(pool).await?;
        }
    }
    let names: Vec<_> = (0..pool.recipe.mix.keys as Key).map(|key| pool.workload.name(key)).collect();
    ledger.has_no_head_overdue()?;
    if pool.recipe.mishandles_sectors {
        pool.count("buckets with twins", ledger.buckets_twinned());
    }
    pool.count("scans", pool.scans.judge(&names, ledger, &pool.workload)?);
    Ok(())
}

/// The pool heals, every key answers, nothing is left damaged, and all space comes back.
#[cfg(test)]
pub fn recovers(pool: &Rc<Pool>) -> futures::future::LocalBoxFuture<'_, Result<(), String>> {
    Box::pin(recovers_with(pool, None))
}

/// While a box is out, the others may take more than it can hold. Only then, and only in the search, which hands over
/// its `ballast`, does the operator delete keys.
async fn recovers_with(pool: &Rc<Pool>, ballast: Option<&mut Ballast>) -> Result<(), String> {
    pool.eventually(RECOVERY_LIMIT, async || is_healthy(pool).await).await?;
    let keys = 0..pool.recipe.mix.keys as Key;
    if pool.recipe.mix.tags_per_group > 1 {
        // Before any call meets them, so that this is the mender's work.
        calls_end(pool).await?;
        pool.eventually(RECOVERY_LIMIT, async || has_no_transaction_left(pool)).await?;
        insist(pool, keys.clone().map(|key| move || pool.recipe.mix.audit(key))).await?;
    }
    insist(pool, keys.clone().map(|key| move || Request::Get { key })).await?;

    if pool.recipe.fills_up {
        endings::serves_when_full(pool).await?;
    }

    start_patient_meta(pool);
    if let Err(complaint) = pool.eventually(RECOVERY_LIMIT, async || is_sound(pool, &[]).await).await {
        let Some(ballast) = ballast else { return Err(complaint) };
        let only_lacks_room = async || is_sound(pool, &starved_buckets(pool)?).await;
        pool.eventually(RECOVERY_LIMIT, only_lacks_room)
            .await
            .map_err(|why| format!("{complaint}; {why}"))?;
        pool.count("pools emptied for a replica", 1);
        endings::read_and_delete_all(pool).await?;
        std::mem::take(ballast).discard(pool).await?;
        pool.eventually(RECOVERY_LIMIT, async || is_sound(pool, &[]).await).await?;
    }

    // A put of the storm that came after the deletes could fill the bucket that the last put needs.
    calls_end(pool).await?;
    insist(pool, keys.map(|key| move || Request::Delete { key, condition: Condition::Present })).await?;
    let put = || Request::Put { key: 0, value: pool.workload.fresh_value(), expires_at_ms: None };
    insist(pool, [put]).await?;
    if pool.recipe.demands(Demand::DrainsEnd) {
        pool.eventually(RECOVERY_LIMIT, async || has_no_drain_left(pool)).await?;
    }
    pool.eventually(RECOVERY_LIMIT, async || has_no_split_left(pool)).await?;
    pool.eventually(RECOVERY_LIMIT, async || has_all_space(pool)).await
}

/// `check` finds nothing wrong, but for one replica each time that its bucket is `excused`.
async fn is_sound(pool: &Pool, excused: &[Bucket]) -> Result<(), String> {
    let report = endings::check(pool).await?;
    let rest = admin::CheckReport { damaged: Some(0), ..report.clone() };
    // Damage of any other kind, such as a free hole over a live record, has no such line.
    let is_named = |bucket: &&Bucket| {
        report.problems.iter().any(|it| it.starts_with(&format!("bucket {bucket}: the head or header")))
    };
    let damaged = excused.iter().filter(is_named).collect::<BTreeSet<_>>().len() as u64;
    let is_sound = rest.is_sound()
        && report.lost == Some(0)
        && report.damaged == Some(damaged)
        && report.lagging.is_some_and(|lagging| damaged + lagging <= excused.len() as u64);
    is_sound.then_some(()).ok_or_else(|| format!("the pool is not sound: {report:?}"))
}

/// Makes each call, through any server, until it is done.
async fn insist(pool: &Pool, requests: impl IntoIterator<Item = impl Fn() -> Request>) -> Result<(), String> {
    let calls = requests.into_iter().map(async |request| {
        let call = async || match pool.workload.call(&any_caller(pool)?, request()).await {
            Outcome::Done(_) => Ok(()),
            outcome => Err(format!("after healing, {:?} still ends as {outcome:?}", request())),
        };
        pool.eventually(RECOVERY_LIMIT, call).await
    });
    futures::future::try_join_all(calls).await.map(drop)
}

/// The pool is empty by now, so a drain that was accepted has all the room that it could need.
fn has_no_drain_left(pool: &Pool) -> Result<(), String> {
    let map = pool.map().ok_or("no box shows a map")?;
    map.draining()
        .map_or(Ok(()), |address| Err(format!("the drain of {address} was accepted, and never ends")))
}

/// No bucket's latest state has an intent, a staged value or a decision.
pub fn has_no_transaction_left(pool: &Pool) -> Result<(), String> {
    let map = pool.map().ok_or("no box shows a map")?;
    let members = pool.network.boxes.iter().filter(|model| map.find(&model.address).is_some());
    let mut latest = BTreeMap::new();
    for model in members {
        let anatomy = pool.anatomy(model);
        for (bucket, slot) in anatomy.slots() {
            let state = anatomy
                .header(bucket, model.word(slot))
                .map(|it| (it.state.rank, it.state.has_transactions()));
            latest
                .entry(bucket)
                .and_modify(|highest: &mut Option<_>| *highest = state.max(*highest))
                .or_insert(state);
        }
    }
    let untidy = latest.into_iter().find(|(_, state)| matches!(state, Some((_, true))));
    untidy.map_or(Ok(()), |(bucket, _)| Err(format!("bucket {bucket} keeps what a transaction has left")))
}

fn has_no_split_left(pool: &Pool) -> Result<(), String> {
    let map = pool.map().ok_or("no box shows a map")?;
    let is_splitting = map.partitions.iter().any(|partition| partition.growth.is_splitting());
    if is_splitting { Err("a split has begun, and never ends".into()) } else { Ok(()) }
}

/// Counted from the boxes' bytes, with none of meta's code: each byte is either reachable or on the free list.
fn has_all_space(pool: &Pool) -> Result<(), String> {
    let map = pool.map().ok_or("no box shows a map")?;
    for model in &pool.network.boxes {
        if map.find(&model.address).is_none() {
            continue;
        }
        let anatomy = pool.anatomy(model);
        let replicas = map.all_replicas().filter(|replica| replica.address == model.address).count();
        let named = replicas * anatomy.buckets() as usize;
        if anatomy.slots().count() != named {
            return Err(format!("{} keeps an array that the map does not name", model.address));
        }
        let is_used = |bucket: Bucket| {
            bucket.index < pool.plan.geometry.buckets_at(map.partition(bucket.partition).growth.level())
        };
        let stray =
            anatomy.reached().find(|&(bucket, it)| is_used(bucket) && pool.plan.segment_of(it).is_none());
        if let Some((bucket, _)) = stray {
            return Err(format!("bucket {bucket} on {} names bytes that lie in no segment", model.address));
        }
        let live_bytes = anatomy.live_bytes();
        let free_bytes: u64 = anatomy.segments().map(Segment::free_bytes).sum();
        if live_bytes + free_bytes != pool.plan.capacity_bytes() {
            let lost_bytes = pool.plan.capacity_bytes() as i64 - (live_bytes + free_bytes) as i64;
            return Err(format!("space does not come back: {} lacks {lost_bytes} bytes", model.address));
        }
        let has =
            |tier| anatomy.segments().any(|it| matches!(it, Segment::Ready { tier: its, .. } if its == tier));
        if !Tier::ALL.into_iter().all(has) {
            return Err(format!("a tier of the free list stays empty on {}", model.address));
        }
    }
    pool.workload.is_idle().then_some(()).ok_or("a call never ends".into())
}
