//! `status` and `check`. Both ask the boxes alone, so they work while meta and the mender are down.

use std::io::{self, IsTerminal, Write};
use std::net::SocketAddr;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::Result;
use indicatif::HumanBytes;
use mender::admin::{self, CheckReport, Comparison, Status};

use crate::diagnosis::{self, Trouble};
use crate::membership::WITNESS_ADVICE;
use crate::options::PoolPath;
use crate::traffic::Traffic;

pub const CLEAR_SCREEN: &str = "\x1b[H\x1b[2J";
/// Each takes 32 bytes from each of three boxes.
const BUCKETS_COMPARED_MAX: u64 = 1 << 20;
const BUCKETS_COMPARED_WHILE_WATCHING_MAX: u64 = 1 << 16;

#[derive(clap::Args)]
pub struct StatusArgs {
    #[command(flatten)]
    pool: PoolPath,
    /// Print one JSON object (with --watch, one a line)
    // For scripts; off, as the plain form is for people. No gain was measured. No journal entry; see
    // docs/monitoring.md.
    #[arg(long)]
    json: bool,
    /// Refresh every second and show traffic too. Press q to quit
    // For following a rebuild or the load; off, as the command then does not end by itself. No gain was measured. No
    // journal entry; see docs/monitoring.md.
    #[arg(long)]
    watch: bool,
    /// Where gateways serve their --metrics [default: those of `ppool up`]
    #[arg(long, value_name = "ADDRESS,...", value_delimiter = ',', value_parser = gateway::metrics::parse_address, requires = "watch")]
    gateway: Vec<SocketAddr>,
    /// Say only whether this box has caught up, and exit with 1 if it has not. For a readiness probe
    #[arg(long = "box", value_name = "HOST:PORT", conflicts_with_all = ["json", "watch"])]
    probed: Option<String>,
}

#[derive(clap::Args)]
pub struct CheckArgs {
    #[command(flatten)]
    pool: PoolPath,
    /// Print one JSON object
    // For scripts; off, as the plain form is for people. No gain was measured. No
    // journal entry covers the flag; docs/monitoring.md does.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    threads: crate::job::Threads,
    /// Note in this file which partitions are sound, and pass over those that a check which has stopped has noted there. It is
    /// removed at the end
    // It gains the time of the earlier run. Off, as damage since then goes unseen in those partitions. Use it where a check
    // takes long. See journal/copying-in-bulk.md.
    #[arg(long, value_name = "FILE")]
    resume: Option<std::path::PathBuf>,
}

pub fn status(args: StatusArgs) -> Result<ExitCode> {
    match &args.probed {
        Some(address) => crate::probe::run(&args.pool, address),
        None => show_status(args).map(|()| ExitCode::SUCCESS),
    }
}

fn show_status(args: StatusArgs) -> Result<()> {
    args.pool.operate(async |host, addresses| {
        let mut traffic = Traffic::new(&args.gateway, &args.pool.path);
        let is_on_screen = args.watch && !args.json && io::stdout().is_terminal();
        if is_on_screen {
            std::thread::spawn(exit_on_q);
        }
        loop {
            // One write for a whole screen, which would otherwise flicker.
            let mut output = Vec::new();
            let status = admin::status(host.clone(), addresses).await;
            let troubles = match &status {
                Ok(status) => diagnosis::troubles(&host, status).await,
                Err(_) => Vec::new(),
            };
            // The plain form of an error gets its advice from `diagnosis::explain`.
            let wants_advice =
                status.as_ref().map_or(args.json, |it| !troubles.is_empty() || it.partitions_down > 0);
            let deadlock = if wants_advice { admin::deadlock(host.clone(), addresses).await } else { None };
            let buckets_max =
                if args.watch { BUCKETS_COMPARED_WHILE_WATCHING_MAX } else { BUCKETS_COMPARED_MAX };
            let comparison = match &status {
                Ok(status) if status.is_whole => admin::compare(host.clone(), addresses, buckets_max).await,
                _ => Comparison::default(),
            };
            let catalog_failure = match &status {
                Ok(status) => status.catalog_failure.clone(),
                Err(_) if args.json => diagnosis::catalog_failure(&host, addresses).await,
                Err(_) => None,
            };
            let doubts = match wants_advice {
                true => diagnosis::doubts(&host, addresses, catalog_failure.is_some()).await,
                false => Vec::new(),
            };
            if is_on_screen {
                write!(output, "{CLEAR_SCREEN}")?;
            }
            match &status {
                Ok(status) if args.json => {
                    writeln!(output, "{}", status_as_json(status, comparison, &troubles, deadlock, &doubts)?)?
                }
                Ok(status) => {
                    write_status(&mut output, status, comparison)?;
                    troubles.iter().try_for_each(|trouble| writeln!(output, "\n{trouble}"))?;
                    status.slow_boxes.iter().try_for_each(|slow| writeln!(output, "\n{slow}"))?;
                    let mut causes = status.clock_dispute.iter().chain(&status.catalog_failure);
                    causes.try_for_each(|cause| writeln!(output, "\n{cause}"))?;
                    deadlock.iter().chain(&doubts).try_for_each(|advice| writeln!(output, "\n{advice}"))?;
                }
                Err(error) if args.json => {
                    let object = serde_json::json!({
                        "healthy": false,
                        "error": error.to_string(),
                        "catalog_failure": catalog_failure,
                        "no_election": deadlock,
                        "doubted_disks": doubts,
                    });
                    writeln!(output, "{object}")?;
                }
                Err(error) if args.watch => writeln!(output, "{error}")?,
                Err(_) => {}
            }
            if args.watch && !args.json {
                writeln!(output)?;
                traffic.write(&mut output).await?;
                writeln!(output, "{}", if is_on_screen { "\npress q to quit" } else { "" })?;
            }
            io::stdout().write_all(&output)?;
            if !args.watch {
                return Ok(status.map(drop)?);
            }
            host.sleep(Duration::from_secs(1)).await;
        }
    })
}

pub fn exit_on_q() {
    while let Ok(key) = console::Term::stdout().read_key() {
        if key == console::Key::Char('q') {
            std::process::exit(0);
        }
    }
}

/// Each box that does not serve gains a `problem`.
fn status_as_json(
    status: &Status,
    comparison: Comparison,
    troubles: &[Trouble],
    deadlock: Option<String>,
    doubts: &[String],
) -> Result<serde_json::Value> {
    let mut object = serde_json::to_value(status)?;
    object["buckets_compared"] = comparison.buckets_compared.into();
    object["buckets_behind"] = comparison.known_behind().into();
    object["buckets_lost"] = comparison.buckets_lost.into();
    object["healthy"] =
        (status.healthy && !status.shares_racks_needlessly() && comparison.buckets_lost == 0).into();
    object["no_election"] = deadlock.into();
    object["doubted_disks"] = doubts.into();
    for (index, entry) in status.boxes.iter().enumerate() {
        if let Some(trouble) = troubles.iter().find(|trouble| trouble.address == entry.address) {
            object["boxes"][index]["problem"] = trouble.to_string().into();
        }
    }
    Ok(object)
}

fn write_status(output: &mut impl Write, status: &Status, comparison: Comparison) -> io::Result<()> {
    let Status { partitions, partitions_down, partitions_at_risk, replicas_active, moves_left, .. } = status;
    let Comparison { buckets_compared, buckets_behind, buckets_lost, is_finished } = comparison;
    if buckets_lost > 0 {
        writeln!(
            output,
            "LOST      at least {buckets_lost} buckets are damaged beyond repair; `ppool check` lists them"
        )?;
    } else if buckets_behind > 0 {
        writeln!(
            output,
            "BEHIND    in {buckets_behind} of {buckets_compared} buckets that were compared, a box lacks writes until a mender copies them"
        )?;
    } else if status.is_whole && status.partitions_fragile > 0 {
        writeln!(
            output,
            "FRAGILE   every key has three copies, but {} of {partitions} groups lack the witnesses to outlast a box or a rack; switch none off",
            status.partitions_fragile
        )?;
    } else if status.healthy && status.shares_racks_needlessly() {
        writeln!(
            output,
            "RACKS     every key has three copies, but some would not outlast their rack; switch no rack off"
        )?;
    } else if status.healthy && !is_finished {
        writeln!(
            output,
            "UNSURE    every key has three boxes, but their copies could not all be compared in time; try again"
        )?;
    } else if status.healthy && buckets_compared >= status.buckets {
        writeln!(output, "healthy   every key has three copies, on three boxes")?;
    } else if status.healthy {
        writeln!(
            output,
            "healthy   every key has three boxes, which agree in a sample of {buckets_compared} of {} buckets; `ppool check` compares all",
            status.buckets
        )?;
    } else if status.is_whole {
        writeln!(output, "CUT       every key has three boxes, but the mender does not reach them all")?;
    } else if *partitions_down > 0 {
        writeln!(
            output,
            "DOWN      the keys of {partitions_down} of {partitions} groups cannot be used: two of their three boxes are out, or one and the witnesses of another"
        )?;
    } else {
        writeln!(
            output,
            "AT RISK   the keys of {partitions_at_risk} of {partitions} groups have only two copies"
        )?;
    }
    let replicas = 3 * partitions;
    writeln!(
        output,
        "copies    the keys are in {partitions} groups; {replicas_active} of their {replicas} copies are active, {moves_left} moves left"
    )?;
    if let sharing @ 1.. = status.partitions_sharing_a_rack {
        writeln!(
            output,
            "RACKS     {sharing} of {partitions} groups have two or three copies in one rack; they move apart once three racks have room"
        )?;
    }
    for admin::BoxStatus { address, .. } in status.boxes.iter().filter(|entry| entry.is_cut_off) {
        writeln!(
            output,
            "CUT       {address} serves, but the mender does not reach it; mend the link. Until then it gets what it misses only if some meta reaches it"
        )?;
    }
    if status.lacks_witnesses {
        writeln!(output, "WITNESS   {WITNESS_ADVICE}")?;
    }
    for admin::WitnessStatus { address, state, .. } in
        status.witness_boxes.iter().filter(|it| it.state != admin::BoxState::Up)
    {
        let cure = match state {
            admin::BoxState::Blank => {
                "if a mender runs and gives it no notes, restart it on a new file of 1 MiB"
            }
            _ => "start it, if need be on a new file",
        };
        writeln!(
            output,
            "WITNESS   {address} is {state}; {cure}. Until then the loss of another box may stop its keys"
        )?;
    }
    if let machines @ 1..=2 = status.clock_machines {
        let machines = if machines == 1 { "one machine" } else { "two machines" };
        writeln!(
            output,
            "CLOCKS    nodes run on only {machines}, so a wrong clock may expire keys early or late; run them on three machines"
        )?;
    }
    status.jobs.iter().try_for_each(|job| write_job(output, job))?;
    if let Some(cap) = status.pace_bytes_per_s {
        writeln!(
            output,
            "pace      catching up and moves are capped at {}/s; `ppool pace off` lifts that",
            HumanBytes(cap)
        )?;
    }
    if status.buckets_to_split > 0 {
        writeln!(output, "index     growing: {} buckets are left to split", status.buckets_to_split)?;
    }
    for entry in status.boxes.iter().filter(|entry| entry.draining) {
        let admin::BoxStatus { address, replicas: held, .. } = entry;
        writeln!(
            output,
            "DRAINING  {address} still holds {held} copies; `ppool drain-box {address}` follows it"
        )?;
    }
    for admin::BoxStatus { address, .. } in status.boxes.iter().filter(|entry| entry.room_bytes == Some(0)) {
        writeln!(
            output,
            "FULL      {address} has no room for puts; unless it is catching up on deletes, delete keys or add a box"
        )?;
    }
    crate::sweepers::warn(output, &status.boxes)?;
    let (free, capacity) = (HumanBytes(status.free_bytes), HumanBytes(status.capacity_bytes));
    writeln!(output, "space     {free} free of {capacity}, in which each value is stored three times")?;
    let forecast = match (status.box_loss_fits, status.rack_loss_fits) {
        (Some(true), Some(true)) => {
            Some("the loss of any box or rack would fit: the others have room to rebuild its copies")
        }
        (Some(true), _) => {
            Some("the loss of any box would fit, but that of a rack would leave some keys with two copies")
        }
        (Some(false), _) => {
            Some("the loss of a box would not fit: some keys would have two copies until it is replaced")
        }
        (None, _) => None,
    };
    forecast.iter().try_for_each(|forecast| writeln!(output, "spare     {forecast}"))?;
    writeln!(
        output,
        "writable  {} more of keys, values and their headers\n",
        HumanBytes(status.writable_bytes)
    )?;

    let mut rows = vec![
        ["box", "rack", "state", "active", "capacity", "free", "ready for writes", "connections"]
            .map(String::from),
    ];
    rows.extend(status.boxes.iter().map(|entry| {
        [
            entry.address.clone(),
            entry.rack.clone(),
            format!("{}{}", entry.state, if entry.draining { ", draining" } else { "" }),
            format!("{}/{}", entry.replicas_active, entry.replicas),
            HumanBytes(entry.capacity_bytes).to_string(),
            HumanBytes(entry.free_bytes).to_string(),
            HumanBytes(entry.free_list_bytes).to_string(),
            entry.leases.to_string(),
        ]
    }));
    rows.extend(status.witness_boxes.iter().map(|entry| {
        let state = format!("{}{}", entry.state, if entry.draining { ", draining" } else { "" });
        [&*entry.address, &entry.rack, &state, "witness", "", "", "", ""].map(String::from)
    }));
    let widths: [usize; 8] =
        std::array::from_fn(|column| rows.iter().map(|row| row[column].len()).max().unwrap_or(0));
    for row in &rows {
        let line: String = row.iter().zip(widths).map(|(cell, width)| format!("{cell:width$}  ")).collect();
        writeln!(output, "{}", line.trim_end())?;
    }
    Ok(())
}

fn write_job(output: &mut impl Write, job: &admin::JobStatus) -> io::Result<()> {
    let admin::JobStatus { replicas_left, buckets_left, buckets_per_s, .. } = job;
    let kind = match job.kind {
        admin::JobKind::CatchUp => "catch-up",
        admin::JobKind::Move => "moves",
    };
    write!(output, "{kind:10}{replicas_left} replicas and {buckets_left} buckets left")?;
    if let Some(seconds) = job.seconds_left {
        write!(
            output,
            ", {buckets_per_s} buckets a second, about {}",
            indicatif::HumanDuration(Duration::from_secs(seconds))
        )?;
    }
    job.obstacle.iter().try_for_each(|obstacle| write!(output, "; {obstacle}"))?;
    writeln!(output)
}

pub fn check(args: CheckArgs) -> Result<ExitCode> {
    let mut report = crate::checking::check(&args.pool, args.threads, args.resume.as_deref())?;
    let report = args.pool.operate(async |host, addresses| {
        if report.unreachable_boxes > 0
            && let Ok(status) = admin::status(host.clone(), addresses).await
        {
            report.problems.extend(diagnosis::troubles(&host, &status).await.iter().map(Trouble::to_string));
        }
        Ok(report)
    })?;
    if args.json {
        let mut object = serde_json::to_value(&report)?;
        object["sound"] = report.is_sound_and_complete().into();
        writeln!(io::stdout(), "{object}")?;
    } else {
        write_report(&mut io::stdout(), &report)?;
    }
    Ok(if report.is_sound_and_complete() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn write_report(output: &mut impl Write, report: &CheckReport) -> io::Result<()> {
    for problem in &report.problems {
        writeln!(output, "{problem}")?;
    }
    for lost in &report.lost_buckets {
        writeln!(output, "LOST {lost}")?;
    }
    if let count @ 1.. = report.partitions_incomplete {
        writeln!(
            output,
            "{count} groups lack a copy, or have one that is catching up; take no box away, and see `ppool status`"
        )?;
    }
    let at_least = if report.has_read_all() { "" } else { "at least " };
    if let Some(count @ 1..) = report.transaction_entries {
        writeln!(
            output,
            "{at_least}{count} entries belong to transactions that are running, or that a mender will tidy up"
        )?;
    }
    if let (Some(nodes @ 1..), Some(live_nodes)) = (report.nodes, report.live_nodes) {
        let spare = nodes.saturating_sub(live_nodes);
        writeln!(
            output,
            "large collections have {nodes} nodes, of which {spare} are being written or wait to be freed"
        )?;
    }
    if let Some(count @ 1..) = report.lost {
        writeln!(output, "{at_least}{count} buckets are beyond repair; see `ppool salvage --help`")?;
    }
    let keys = report.keys.map_or("?".into(), |count| count.to_string());
    let [live, leaked] = [report.live_bytes, report.leaked_bytes]
        .map(|it| it.map_or("?".into(), |it| HumanBytes(it).to_string()));
    let [damaged, refused, disagreements, lagging] =
        [report.damaged, report.refused, report.disagreements, report.lagging]
            .map(|it| it.map_or("?".into(), |count| format!("{at_least}{count}")));
    writeln!(
        output,
        "{}: {keys} keys in {live}; {damaged} damaged, {disagreements} disagreements, {lagging} lagging, \
         {leaked} leaked, {} boxes unreachable, {refused} refused",
        if report.is_sound_and_complete() { "sound" } else { "NOT SOUND" },
        report.unreachable_boxes
    )
}
