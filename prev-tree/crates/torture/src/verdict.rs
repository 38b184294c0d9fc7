//! From a record to a verdict on each promise. The numbers are those of docs/guarantees.md.

use std::collections::BTreeMap;
use std::io::{self, Write};

use history::{Anomaly, Call, Item, Kind, Options, Outcome, Refusal, Reply, Report, Value};

use crate::load::{ACCOUNTS, Family};
use crate::record::{Record, Rule, Tally, Window, worker_of};
use crate::{free_list, order};

const EVIDENCE_SHOWN_MAX: usize = 3;
/// Porcupine's search is exponential in this.
const PORCUPINE_OVERLAP_MAX: usize = 10;
const MS: u64 = 1_000_000;

#[derive(clap::Args)]
pub struct Allowance {
    /// The most that any two clocks differ by, among workers, gateways and menders. Calls closer than this
    /// count as concurrent, so a stale read is found only if it is staler than this
    #[arg(long, default_value_t = 0)]
    clock_skew_us: u64,
    /// How long after its deadline a call may return, for the scheduler's sake
    #[arg(long, default_value_t = 500)]
    deadline_grace_ms: u64,
}

pub struct Verdict {
    promise: String,
    kept: bool,
    figures: String,
    evidence: Vec<String>,
}

impl Verdict {
    pub fn new(promise: &str, kept: bool, figures: String) -> Verdict {
        Verdict { promise: promise.into(), kept, figures, evidence: Vec::new() }
    }

    /// Kept if there is no evidence against it.
    fn unless(promise: &str, evidence: Vec<String>, figures: String) -> Verdict {
        Verdict { promise: promise.into(), kept: evidence.is_empty(), figures, evidence }
    }
}

/// Returns whether all were kept.
pub fn print(verdicts: &[Verdict], output: &mut impl Write) -> io::Result<bool> {
    for Verdict { promise, kept, figures, evidence } in verdicts {
        writeln!(output, "{} {promise:<22} {figures}", if *kept { "kept  " } else { "BROKEN" })?;
        for piece in evidence.iter().take(EVIDENCE_SHOWN_MAX) {
            writeln!(output, "    {}", piece.replace('\n', "\n    "))?;
        }
        if evidence.len() > EVIDENCE_SHOWN_MAX {
            writeln!(output, "    and {} more", evidence.len() - EVIDENCE_SHOWN_MAX)?;
        }
    }
    Ok(verdicts.iter().all(|verdict| verdict.kept))
}

/// A promise that the record does not put to the test gets no verdict.
pub fn judge(record: &Record, allowance: &Allowance) -> Vec<Verdict> {
    let options = Options {
        recorder_skew_ns: allowance.clock_skew_us * 1000,
        // Servers read their clocks in whole milliseconds.
        server_skew_ns: allowance.clock_skew_us * 1000 + MS,
        deadline_grace_ns: allowance.deadline_grace_ms * MS,
        done_min: 100,
        porcupine_overlap_max: PORCUPINE_OVERLAP_MAX,
        ..Options::default()
    };
    let mut verdicts = safety(record, &history::check(&record.history, &options));
    verdicts.extend(served(record, Rule::MetaDown, "4 without meta"));
    verdicts.extend(balances(record));
    verdicts.extend(full(record));
    verdicts.extend(refused(record));
    verdicts.extend(served(record, Rule::Serve, "6 with a box out"));
    verdicts.extend(steady(record));
    verdicts.extend(flawless(record, Rule::Calm, "9 with no fault"));
    verdicts.extend(flawless(record, Rule::ThirdOut, "9 two sound replicas"));
    verdicts.sort_by_key(|verdict| verdict.promise.as_bytes()[0]);

    let (judged, wrong) = order::check(&record.history.calls);
    if judged > 0 {
        let figures =
            format!("{judged} pipelined reads held against the order of their writers' connections");
        verdicts.push(Verdict::unless(
            "a connection's order",
            wrong.into_iter().map(show).collect(),
            figures,
        ));
    }
    verdicts
}

fn show(call: &Call) -> String {
    format!("{call:?}")
}

fn safety(record: &Record, report: &Report) -> Vec<Verdict> {
    let calls = &record.history.calls;
    let is_plain = |key| [Family::Cold, Family::Hot, Family::Ladder].iter().any(|family| family.has(key));
    let evidence = |concerns: &dyn Fn(&Anomaly) -> bool| -> Vec<String> {
        report.anomalies.iter().filter(|anomaly| concerns(anomaly)).map(Anomaly::to_string).collect()
    };
    let mut verdicts = Vec::new();

    // A lost write shows as a stale read, so one check stands for both promises.
    let Report { groups, second_opinions, .. } = report;
    let figures =
        format!("{}; {groups} keys or tags, {second_opinions} also by porcupine", Tally::of(calls.iter()));
    verdicts.push(Verdict::unless("1, 2 durable, in order", evidence(&|it| it.kind != Kind::Late), figures));

    let corrupt = calls.iter().filter(|call| call.outcome == Outcome::NotDone(Refusal::Corrupt)).count();
    let found = record.counter("damage_found", None);
    let figures = format!(
        "every byte read was compared; servers met damage {found} times, {corrupt} calls failed for it"
    );
    let wrong = evidence(&|it| matches!(it.kind, Kind::WrongBytes | Kind::FalseAbsent));
    verdicts.push(Verdict::unless("3 whole values", wrong, figures));

    let overrun_ns = |call: &Call| Some(call.returned_ns?.saturating_sub(call.deadline_ns?));
    let timed = calls.iter().filter_map(overrun_ns);
    let (timed, worst_ms) = (timed.clone().count(), timed.max().unwrap_or(0) / MS);
    let figures = format!("{timed} calls with a deadline, the latest {worst_ms} ms past it");
    let wrong = evidence(&|it| matches!(it.kind, Kind::Late | Kind::AppliedTwice | Kind::RefusedTookEffect));
    verdicts.push(Verdict::unless("7 on time, once", wrong, figures));

    let rich = Tally::of(calls.iter().filter(|call| !call.request.keys().all(is_plain)));
    if rich.done() > 0 {
        let wrong = evidence(&|it| it.kind != Kind::Late && !it.keys.iter().all(|&key| is_plain(key)));
        verdicts.push(Verdict::unless("8 conditions and tags", wrong, rich.to_string()));
    }
    verdicts
}

/// The search for an order would notice too, but this needs no search.
fn balances(record: &Record) -> Option<Verdict> {
    let sum_seen = |call: &Call| {
        let Outcome::Done(Reply::Read(items)) = &call.outcome else { return None };
        let number = |item: &Item| if let Value::Number(number) = item.value { number } else { 0 };
        (items.len() as u64 == ACCOUNTS).then(|| items.iter().flatten().map(number).sum::<i64>())
    };
    let calls =
        record.history.calls.iter().filter(|call| call.request.keys().all(|key| Family::Account.has(key)));
    let audits = calls.clone().filter(|call| sum_seen(call).is_some());
    let wrong = audits.clone().filter(|call| sum_seen(call) != Some(0)).map(show).collect();
    let (audits, transfers) = (audits.count(), Tally::of(calls).writes);
    let figures = format!("{audits} snapshots of accounts with different tags, among {transfers} transfers");
    (audits > 0).then(|| Verdict::unless("8 balances add up", wrong, figures))
}

/// The windows with this rule, and the calls that began and ended inside each.
fn inside(record: &Record, rule: Rule) -> Vec<(&Window, impl Iterator<Item = &Call> + Clone)> {
    let windows = record.windows.iter().filter(|window| window.rule == rule);
    windows.map(|window| (window, record.history.calls.iter().filter(|call| window.contains(call)))).collect()
}

fn served(record: &Record, rule: Rule, promise: &str) -> Option<Verdict> {
    let windows = inside(record, rule);
    let idle = windows.iter().filter_map(|(window, calls)| {
        let tally = Tally::of(calls.clone());
        let is_idle = tally.reads == 0 || tally.writes == 0;
        is_idle.then(|| format!("{}: {tally}", window.label))
    });
    let all = Tally::of(windows.iter().flat_map(|(_, calls)| calls.clone()));
    let figures = format!("{} spells: {all}; slowest {} ms", windows.len(), all.slowest_ms);
    (!windows.is_empty()).then(|| Verdict::unless(promise, idle.collect(), figures))
}

/// Unlike [`steady`], it takes no [`Rule::Excuse`], and counts unknown outcomes and the gateways' clients too.
fn flawless(record: &Record, rule: Rule, promise: &str) -> Option<Verdict> {
    let mut verdict = served(record, rule, promise)?;
    let has_failed = |call: &&Call| match call.outcome {
        Outcome::Done(_) => false,
        // Meta may be away. `full` judges these.
        Outcome::NotDone(Refusal::Full) => rule == Rule::Calm,
        _ => true,
    };
    for (window, calls) in inside(record, rule) {
        let describe = |call| format!("{}: {}", window.label, show(call));
        verdict.evidence.extend(calls.filter(has_failed).map(describe));
    }
    Some(Verdict::unless(promise, verdict.evidence, verdict.figures))
}

fn refused(record: &Record) -> Option<Verdict> {
    let windows = inside(record, Rule::Refuse);
    let calls = windows.iter().flat_map(|(_, calls)| calls.clone());
    let tally = Tally::of(calls.clone());
    let mut evidence: Vec<_> =
        calls.filter(|call| matches!(call.outcome, Outcome::Done(_))).map(show).collect();
    evidence.extend((tally.refused == 0).then(|| "no call was refused".into()));
    let figures = format!("{} spells: {tally}", windows.len());
    (!windows.is_empty()).then(|| Verdict::unless("5 without a majority", evidence, figures))
}

/// No run fills its pool with live values, so a free list can run out only for want of meta.
fn full(record: &Record) -> Option<Verdict> {
    let windows = inside(record, Rule::Steady);
    let calls = windows.iter().flat_map(|(_, calls)| calls.clone());
    let is_rightful = |call: &&Call| {
        let lacks = |rule| matches!(rule, Rule::FreeListEmpty { room_bytes } if room_bytes < free_list::needed_bytes(&call.request));
        record.windows.iter().any(|window| window.overlaps(call) && lacks(window.rule))
    };
    let (rightful, needless): (Vec<_>, Vec<_>) =
        calls.filter(|call| call.outcome == Outcome::NotDone(Refusal::Full)).partition(is_rightful);
    let figures = format!(
        "{} writes were refused while meta was away and a box had no hole for them, and {} calls at other times",
        rightful.len(),
        needless.len()
    );
    let evidence = needless.into_iter().map(show).collect();
    (!windows.is_empty()).then(|| Verdict::unless("4 full only when full", evidence, figures))
}

/// Only calls with a deadline count: a gateway's client cannot tell what befell the gateway.
fn steady(record: &Record) -> Option<Verdict> {
    let windows = inside(record, Rule::Steady);
    let excused = |call: &Call| {
        record.windows.iter().filter(|window| window.overlaps(call)).any(|window| match window.rule {
            Rule::Excuse { worker } => worker.is_none_or(|worker| worker == worker_of(call)),
            _ => false,
        })
    };
    let (mut evidence, mut allowed) = (Vec::new(), 0);
    for (window, calls) in &windows {
        let mut unexcused = BTreeMap::new();
        for call in calls.clone().filter(|call| call.deadline_ns.is_some()) {
            match call.outcome {
                Outcome::NotDone(Refusal::Full) => {}
                Outcome::NotDone(_) if excused(call) => allowed += 1,
                Outcome::NotDone(reason) => unexcused.entry(reason).or_insert((0, call)).0 += 1,
                _ => {}
            }
        }
        let describe =
            |(count, first): (u64, &Call)| format!("{}: {count} like {}", window.label, show(first));
        evidence.extend(unexcused.into_values().map(describe));
    }
    let figures = format!("{} rounds; {allowed} refusals where the promises allow them", windows.len());
    (!windows.is_empty()).then(|| Verdict::unless("6 no needless refusal", evidence, figures))
}

#[cfg(test)]
mod tests {
    use history::Request;

    use super::*;

    fn broken(last: Outcome, rules: &[Rule]) -> Vec<String> {
        broken_by(&[(Request::Get { key: 200 }, last)], rules)
    }

    /// 100 puts and then 100 gets that are all right, and at millisecond 1000 these calls.
    fn broken_by(last: &[(Request, Outcome)], rules: &[Rule]) -> Vec<String> {
        let window = |&rule| Window { label: String::new(), from_ns: 900 * MS, to_ns: 1100 * MS, rule };
        broken_within(last, rules.iter().map(window).collect())
    }

    fn broken_within(last: &[(Request, Outcome)], windows: Vec<Window>) -> Vec<String> {
        let mut record = Record::default();
        let put = |key| (Request::Put { key, value: Value::Token(1), expires_at_ms: None }, Reply::Applied);
        let get = |key| (Request::Get { key }, Reply::Got(None));
        for (request, reply) in (0..100).map(put).chain((100..200).map(get)) {
            let index = record.history.begin(0, request, 0, None);
            record.history.end(index, Outcome::Done(reply), 1);
        }
        for (request, outcome) in last.iter().cloned() {
            let index = record.history.begin(0, request, 1000 * MS, Some(2000 * MS));
            record.history.end(index, outcome, 1001 * MS);
        }
        record.windows = windows;
        let verdicts = judge(&record, &Allowance { clock_skew_us: 0, deadline_grace_ms: 0 });
        verdicts.into_iter().filter(|verdict| !verdict.kept).map(|verdict| verdict.promise).collect()
    }

    #[test]
    fn each_rule_of_availability_can_be_broken() {
        let (done, refused) = (|| Outcome::Done(Reply::Got(None)), || Outcome::NotDone(Refusal::Unavailable));
        assert!(broken(done(), &[Rule::Steady]).is_empty());
        assert_eq!(broken(done(), &[Rule::Refuse]), ["5 without a majority"]);
        assert_eq!(broken(done(), &[Rule::Serve]), ["6 with a box out"]);
        assert_eq!(broken(refused(), &[Rule::MetaDown, Rule::Refuse]), ["4 without meta"]);

        let excused = |worker| broken(refused(), &[Rule::Steady, Rule::Excuse { worker }]);
        assert!(excused(Some(0)).is_empty());
        assert_eq!(excused(Some(1)), ["6 no needless refusal"]);
    }

    #[test]
    fn promise_9_takes_no_excuse_and_no_unknown_outcome() {
        let put = |key| Request::Put { key, value: Value::Token(1), expires_at_ms: None };
        let get = (Request::Get { key: 200 }, Outcome::Done(Reply::Got(None)));
        let applied = || Outcome::Done(Reply::Applied);
        for (rule, promise) in [(Rule::Calm, "9 with no fault"), (Rule::ThirdOut, "9 two sound replicas")] {
            let rules = [rule, Rule::Excuse { worker: None }];
            let ending = |last| broken_by(&[get.clone(), (put(201), applied()), (put(202), last)], &rules);
            assert!(ending(applied()).is_empty());
            assert_eq!(ending(Outcome::Unknown), [promise]);
            assert_eq!(ending(Outcome::NotDone(Refusal::Unavailable)), [promise]);
        }
    }

    #[test]
    fn without_meta_writes_go_on_until_no_hole_fits() {
        let (get, full) = (Request::Get { key: 200 }, Outcome::NotDone(Refusal::Full));
        let put = Request::Put { key: 201, value: Value::Token(1), expires_at_ms: None };
        let calls =
            [(get.clone(), Outcome::Done(Reply::Got(None))), (put.clone(), Outcome::Done(Reply::Applied))];
        assert!(broken_by(&calls, &[Rule::MetaDown]).is_empty());
        assert_eq!(broken_by(&calls[..1], &[Rule::MetaDown]), ["4 without meta"]);

        let refused =
            |request: &Request, rule| broken_by(&[(request.clone(), full.clone())], &[Rule::Steady, rule]);
        assert!(refused(&put, Rule::FreeListEmpty { room_bytes: 64 }).is_empty());
        assert_eq!(refused(&put, Rule::FreeListEmpty { room_bytes: 4096 }), ["4 full only when full"]);
        assert_eq!(refused(&get, Rule::FreeListEmpty { room_bytes: 0 }), ["4 full only when full"]);
        assert_eq!(refused(&put, Rule::Excuse { worker: None }), ["4 full only when full"]);
    }
}
