//! Whether each byte of a box is accounted for.

use std::rc::Rc;
use std::time::Duration;

use fabric::{Broken, Flush, Host};
use layout::{BoxId, Scratch, Segment};
use meta::sweep;
use replica::{Lease, Node, board};

use super::report::CheckReport;
use crate::admin::common::PATIENCE;

const LEASES_TRIED_MAX: usize = 5;

/// Anybody may revoke the check's lease, and its server then claims another.
pub async fn check_box(
    host: &(dyn Host + 'static),
    node: &Rc<Node>,
    box_id: BoxId,
    address: &str,
    marks_max: usize,
) -> CheckReport {
    for _ in 0..LEASES_TRIED_MAX {
        let lease = node.era().lease(box_id).cloned();
        if let Some(lease) = lease
            && let Ok(report) = check_space(host, &lease, address, marks_max).await
        {
            return report;
        }
        host.sleep(PATIENCE / 10).await;
    }
    let problems = vec![format!("{address} does not serve")];
    CheckReport { unreachable_boxes: 1, problems, ..Default::default() }
}

/// Each byte must be live, on the free list, or held by a server. Garbage is given a whole sweep to get there.
async fn check_space(
    host: &(dyn Host + 'static),
    lease: &Lease,
    address: &str,
    marks_max: usize,
) -> Result<CheckReport, Broken> {
    let (link, plan, began) = (&lease.link, &lease.plan, host.now());
    let (mut report, mut found, mut first) = (CheckReport::default(), Vec::new(), 0);
    let mut breather = sweep::Breather::default();
    while first < plan.segments {
        let marks = sweep::mark(link, plan, first, marks_max, sweep::Pace::Gentle).await?;
        (report.live_bytes, first) = (marks.live_bytes, marks.end());
        for (segment, mut aside) in
            (marks.first..).zip(marks.segments).filter_map(|(segment, it)| Some((segment, it?)))
        {
            breather.before(aside.marks(), link).await?;
            let unreachable: u32 =
                aside.holes(plan.geometry.segment_bytes).iter().map(|hole| hole.bytes).sum();
            let unlisted = i64::from(unreachable) - Segment::from_word(aside.word).free_bytes() as i64;
            found.extend((unlisted != 0).then_some((segment, aside.word, unlisted)));
        }
    }
    let (scratch, patience) = (Scratch::of(link.greeting()), PATIENCE * 4 + (host.now() - began) * 8);
    let sweeps = || link.read(scratch.sweeps, 8, Flush::No).word();
    let (sweeps_before, began) = (sweeps().await?, host.now());
    loop {
        let swept = sweeps().await? >= sweeps_before + 2;
        // Looked at all along, for a segment that is freed and filled alike gets its old word back.
        let table = sweep::segment_table(link, plan).await?;
        found.retain(|&(segment, word, _)| table[segment as usize] == word);
        if found.is_empty() || swept {
            break;
        }
        if host.now() - began > patience {
            report
                .problems
                .push(format!("{address}: its garbage was not judged, because no meta is sweeping it"));
            found.retain(|&(.., unlisted)| unlisted < 0);
            break;
        }
        board::ask_for_sweep(link);
        host.sleep(PATIENCE / 100 + Duration::from_micros(plan.segments.into())).await;
    }
    for (segment, _, unlisted) in found {
        report.leaked_bytes += unlisted.max(0) as u64;
        report.damaged += u64::from(unlisted < 0);
        report.problems.push(format!(
            "{address}: the free list is {unlisted} bytes short of what is free in segment {segment}"
        ));
    }
    Ok(report)
}
