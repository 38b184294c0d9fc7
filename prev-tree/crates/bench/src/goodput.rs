//! The search for the highest rate that holds the latency limit.

use anyhow::Result;

use crate::args::Limit;
use crate::report::{PhaseReport, Probe, Search};
use crate::workload::Phase;

const PROBE_S: f64 = 2.0;
const PROBES_MAX: usize = 14;
/// The search ends when a rate that held and one that did not are this close.
const PRECISION: f64 = 1.04;
const RATE_MIN: f64 = 100.0;
/// Light loads, as shares of the best probe's rate. They only complete the curve.
const CURVE_SHARES: [f64; 2] = [0.1, 0.4];
/// The shares of the best probe's rate that are tried at full length, until one holds.
const CONFIRM_SHARES: [f64; 5] = [0.98, 0.93, 0.85, 0.7, 0.5];

/// Searches with the traffic of `phase`. Also returns the last run, with the wrong answers of all.
pub fn search(
    phase: &Phase,
    limit: Limit,
    mut run: impl FnMut(Phase) -> Result<PhaseReport>,
) -> Result<(Search, PhaseReport)> {
    let mut search = Search { goodput: 0.0, limit, probes: Vec::new() };
    let mut last: Option<PhaseReport> = None;
    let mut probe = |rate: f64, seconds: f64| {
        let mut report =
            run(Phase { rate: rate.round(), seconds, depth: phase.depth.max(1), ..phase.clone() })?;
        let PhaseReport { rate, ops_per_s, read, write, errors, host_stolen_percent, .. } = report;
        let held = read.p99_us <= limit.read_us && write.p99_us <= limit.write_us;
        let error_kinds = report.error_kinds.clone();
        search.probes.push(Probe {
            rate,
            seconds,
            ops_per_s,
            read,
            write,
            errors,
            error_kinds,
            host_stolen_percent,
            held,
        });
        if let Some(earlier) = &last {
            report.add_findings(&earlier.findings);
        }
        last = Some(report);
        Ok::<_, anyhow::Error>((
            held,
            ops_per_s,
            read.p50_us <= limit.read_us && write.p50_us <= limit.write_us,
        ))
    };

    let probe_s = PROBE_S.min(phase.seconds);
    let (_, peak, _) = probe(0.0, probe_s)?;
    let (mut good, mut bad, mut rate) = (None, None, (peak / 2.0).max(RATE_MIN));
    let mut second_chance = true;
    for _ in 0..PROBES_MAX {
        let (held, _, median_held) = probe(rate, probe_s)?;
        // In so short a run one hiccup of the machine spoils the p99, and would halve the result.
        if !held && median_held && std::mem::take(&mut second_chance) {
            continue;
        }
        second_chance = true;
        *(if held { &mut good } else { &mut bad }) = Some(rate);
        rate = match (good, bad) {
            (Some(good), Some(bad)) if bad / good > PRECISION => f64::sqrt(good * bad),
            (Some(good), None) => good * 1.5,
            (None, Some(bad)) if bad > RATE_MIN => (bad / 3.0).max(RATE_MIN),
            _ => break,
        };
    }
    // Whoever asks for so short a phase is in a hurry.
    let with_curve = good.filter(|_| phase.seconds > PROBE_S);
    for rate in with_curve.iter().flat_map(|good| CURVE_SHARES.map(|share| good * share)) {
        probe(rate, probe_s)?;
    }
    for rate in good.iter().flat_map(|good| CONFIRM_SHARES.map(|share| good * share)) {
        if let (true, ops_per_s, _) = probe(rate, phase.seconds)? {
            search.goodput = ops_per_s;
            break;
        }
    }
    Ok((search, last.expect("the closed loop ran")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::nodes::Usage;
    use crate::tally::Tally;
    use crate::workload::Workload;

    /// The goodput of a store whose writes take `latency_us(rate, seconds)`.
    fn goodput(latency_us: impl Fn(f64, f64) -> u64) -> f64 {
        let workload = Workload::parse(crate::workload::tests::SAMPLE).unwrap();
        let run = |phase: Phase| {
            let rate = if phase.rate == 0.0 { 1e6 } else { phase.rate };
            let mut tally = Tally::default();
            tally.second(0).done = (rate * phase.seconds) as u64;
            tally.second(0).write.record(latency_us(rate, phase.seconds) * 1000);
            Ok(PhaseReport::new(&phase, &tally, &Usage::default(), &Usage::default()))
        };
        let phase = Phase { seconds: 10.0, ..workload.phases[0].clone() };
        search(&phase, "2".parse().unwrap(), run).unwrap().0.goodput
    }

    #[test]
    fn finds_the_knee_wherever_it_is() {
        for knee in [900.0, 3e5, 8e5, 2.5e6] {
            let found = goodput(|rate, _| if rate <= knee { 1500 } else { 2500 });
            assert!((0.93 * knee..=knee).contains(&found), "{found} for {knee}");
        }
        assert_eq!(goodput(|_, _| 2500), 0.0);
    }

    #[test]
    fn reports_only_what_holds_at_full_length() {
        let found = goodput(|rate, seconds| if rate <= 8e5 - seconds * 2e4 { 1500 } else { 2500 });
        assert!((5e5..=6e5).contains(&found), "{found}");
    }
}
