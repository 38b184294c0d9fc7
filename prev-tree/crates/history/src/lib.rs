//! The record of what clients sent and got, and the checkers that judge it.
//!
//! This crate knows nothing of the store's code, so the simulator and the fault runs on real processes are
//! judged by the same independent rules. Fill a [`History`], then call [`check`].
//!
//! Keys are judged in groups: alone, or with the keys they meet in atomic updates. Each group goes through
//! the direct checks, then an exact search for a linearization, then, if asked and short enough, porcupine.

mod direct;
mod model;
mod porcupine;
mod record;
mod search;

use std::fmt;

use porcupine_rs::CheckResult;
pub use record::{Call, Change, Condition, History, Item, Key, Outcome, Refusal, Reply, Request, Value};
use rustc_hash::FxHashMap;

#[derive(Clone, Debug)]
pub struct Options {
    /// The most that the clocks of two recorders differ by. Calls closer than this count as concurrent.
    pub recorder_skew_ns: u64,
    /// The most that a server's clock differs from a recorder's. It moves the moment of expiry.
    pub server_skew_ns: u64,
    /// How long after its deadline a call may return.
    pub deadline_grace_ns: u64,
    /// With fewer completed reads, or fewer completed writes, a history is idle and fails.
    pub done_min: u64,
    /// Steps that the search may take for a group, beyond 50 for each call, before it fails as undecided.
    pub search_steps: u64,
    /// Porcupine judges the groups in which at most this many calls overlap. 0 keeps it, its threads and its
    /// clock out.
    pub porcupine_overlap_max: usize,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            recorder_skew_ns: 0,
            server_skew_ns: 0,
            deadline_grace_ns: 0,
            done_min: 1,
            search_steps: 5_000_000,
            porcupine_overlap_max: 0,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Kind {
    /// A read returned bytes that nobody wrote to that key.
    WrongBytes,
    /// A value was found after another had replaced it.
    StaleRead,
    /// A key that nothing could remove was absent after it had been present.
    FalseAbsent,
    /// A write that was refused, or whose condition failed, was read.
    RefusedTookEffect,
    /// One write has two versions, or a counter is above the sum of its increments.
    AppliedTwice,
    /// One version of a key has two contents.
    VersionRepeated,
    /// A key was read after its expiry, on every clock.
    OutlivedExpiry,
    /// No order explains the replies. The last call shown is the first that cannot be placed.
    NotLinearizable,
    /// A call returned after its deadline, or never.
    Late,
    /// A checker gave up, which proves nothing.
    Undecided,
    /// Porcupine rejects what our search accepts.
    CheckersDisagree,
    /// Too little was done to show anything.
    Idle,
}

#[derive(Clone, Debug)]
pub struct Anomaly {
    pub kind: Kind,
    pub keys: Vec<Key>,
    /// The calls that show it.
    pub calls: Vec<Call>,
}

impl fmt::Display for Anomaly {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{:?} on keys {:?}", self.kind, self.keys)?;
        for Call { client, request, called_ns, returned_ns, outcome, .. } in &self.calls {
            let returned = returned_ns.map_or(String::new(), |at_ns| at_ns.to_string());
            write!(out, "\n  {called_ns}..{returned} client {client}: {request:?} -> {outcome:?}")?;
        }
        Ok(())
    }
}

#[derive(Clone, Debug, Default)]
pub struct Report {
    pub reads_done: u64,
    pub writes_done: u64,
    pub not_done: u64,
    pub unknown: u64,
    pub groups: u64,
    /// Groups that porcupine judged too.
    pub second_opinions: u64,
    /// At most one for each group, and one for each late call.
    pub anomalies: Vec<Anomaly>,
}

impl Report {
    pub fn is_ok(&self) -> bool {
        self.anomalies.is_empty()
    }
}

/// Judges a history. It panics if two calls may have written the same token to the same key.
pub fn check(history: &History, options: &Options) -> Report {
    let calls = &history.calls;
    let mut report = Report::default();
    for call in calls {
        *match call.outcome {
            Outcome::Done(_) if call.request.is_read() => &mut report.reads_done,
            Outcome::Done(_) => &mut report.writes_done,
            Outcome::NotDone(_) => &mut report.not_done,
            Outcome::Unknown => &mut report.unknown,
        } += 1;
        let limit_ns = call.deadline_ns.map(|at_ns| at_ns + options.deadline_grace_ns);
        if limit_ns.is_some_and(|limit_ns| call.returned_ns.is_none_or(|at_ns| at_ns > limit_ns)) {
            let keys = call.request.keys().collect();
            report.anomalies.push(Anomaly { kind: Kind::Late, keys, calls: vec![call.clone()] });
        }
    }
    if report.reads_done.min(report.writes_done) < options.done_min {
        report.anomalies.push(Anomaly { kind: Kind::Idle, keys: Vec::new(), calls: Vec::new() });
    }
    for (keys, members) in groups(calls) {
        report.groups += 1;
        if let Err((kind, shown)) = check_group(calls, &keys, &members, options, &mut report) {
            let calls = shown.into_iter().map(|index| calls[index].clone()).collect();
            report.anomalies.push(Anomaly { kind, keys, calls });
        }
    }
    report
}

/// Porcupine's verdict alone on whether a history is linearizable; `None` if a group is too much for it.
pub fn porcupine_accepts(history: &History, options: &Options) -> Option<bool> {
    groups(&history.calls).iter().try_fold(true, |accepted, (keys, members)| {
        let mut operations = compile(&history.calls, keys, members, options);
        let traced = direct::trace(&mut operations, keys.len(), options).is_ok();
        let result =
            porcupine::judge(&operations, options).filter(|result| *result != CheckResult::Unknown)?;
        Some(accepted && traced && result == CheckResult::Ok)
    })
}

fn compile(calls: &[Call], keys: &[Key], members: &[usize], options: &Options) -> Vec<model::Operation> {
    members.iter().filter_map(|&index| model::compile(index, &calls[index], keys, options)).collect()
}

fn check_group(
    calls: &[Call],
    keys: &[Key],
    members: &[usize],
    options: &Options,
    report: &mut Report,
) -> Result<(), direct::Finding> {
    let mut operations = compile(calls, keys, members, options);
    let lives = direct::trace(&mut operations, keys.len(), options).map_err(|(kind, shown)| {
        let reader =
            operations.iter().find(|operation| kind == Kind::WrongBytes && shown == [operation.call]);
        match reader.and_then(|reader| direct::refused_writer(calls, members, reader, keys)) {
            Some(writer) => (Kind::RefusedTookEffect, vec![writer, shown[0]]),
            None => (kind, shown),
        }
    })?;
    direct::stale_reads(&operations, keys.len(), &lives)?;
    if keys.len() == 1 {
        direct::counter(&operations)?;
    }
    let second_opinion = porcupine::judge(&operations, options);
    search::linearize(operations, keys.len(), lives, options)?;
    report.second_opinions += u64::from(second_opinion.is_some());
    match second_opinion {
        None | Some(CheckResult::Ok) => Ok(()),
        Some(CheckResult::Illegal) => Err((Kind::CheckersDisagree, Vec::new())),
        Some(CheckResult::Unknown) => Err((Kind::Undecided, Vec::new())),
    }
}

/// Each group's sorted keys, and the indices of its calls in the order they were called.
fn groups(calls: &[Call]) -> Vec<(Vec<Key>, Vec<usize>)> {
    let mut parents: FxHashMap<Key, Key> = FxHashMap::default();
    let root = |parents: &FxHashMap<Key, Key>, key: Key| {
        std::iter::successors(Some(key), |key| parents.get(key).copied()).last().unwrap_or(key)
    };
    for call in calls.iter().filter(|call| matches!(call.request, Request::Update { .. })) {
        let roots: smallvec::SmallVec<[Key; 8]> =
            call.request.keys().map(|key| root(&parents, key)).collect();
        let Some(&lowest) = roots.iter().min() else { continue };
        parents.extend(roots.into_iter().filter(|&key| key != lowest).map(|key| (key, lowest)));
    }
    let mut order: Vec<(Key, u64, usize)> = (calls.iter().enumerate())
        .filter_map(|(index, call)| {
            Some((root(&parents, call.request.keys().next()?), call.called_ns, index))
        })
        .collect();
    order.sort_unstable();
    let group = |members: &[(Key, u64, usize)]| {
        let mut keys: Vec<Key> = members.iter().flat_map(|member| calls[member.2].request.keys()).collect();
        keys.sort_unstable();
        keys.dedup();
        (keys, members.iter().map(|member| member.2).collect())
    };
    order.chunk_by(|one, other| one.0 == other.0).map(group).collect()
}
