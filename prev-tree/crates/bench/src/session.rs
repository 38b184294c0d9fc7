//! The main thread's part while the load runs: it shows progress, takes readings and injects the fault.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use rustix::process::Signal;

use crate::args::{Fault, Harm};
use crate::clock::{sleep_until, unix_ms};
use crate::crew::Crew;
use crate::driver::Plan;
use crate::nodes::Usage;
use crate::report::{Event, PhaseReport, PoolState, rounded};
use crate::rig::{self, Rig};
use crate::steal::Thief;
use crate::workload::Phase;

/// Time for the threads to get ready.
pub const LEAD: Duration = Duration::from_millis(20);
const TICK: Duration = Duration::from_millis(250);

/// Shows only on a terminal.
pub fn progress(message: impl Into<String>) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg:32} {wide_bar} {percent:>3}%").expect("a valid template");
    ProgressBar::no_length()
        .with_style(style)
        .with_message(message.into())
        .with_finish(ProgressFinish::AndClear)
}

/// The crew comes first, so that it is dropped before its pool.
pub struct Session {
    pub crew: Crew,
    pub rig: Option<Rig>,
    pub usage: Usage,
    /// The pool whose state is sampled each second.
    pub sampled: Option<PathBuf>,
    pub fault: Option<Fault>,
    pub thief: Option<Thief>,
    pub events: Vec<Event>,
}

impl Session {
    /// Runs `phases` without a pause between them, from `start` on.
    pub fn run(&mut self, phases: &[Phase], start: Instant) -> Result<Vec<PhaseReport>> {
        let start_unix_ms = unix_ms() + start.saturating_duration_since(Instant::now()).as_millis() as u64;
        let pending = self.crew.run(Plan { start, start_unix_ms, phases: phases.to_vec() });
        let sampled = self.sampled.clone();
        let program = &self.rig.as_ref().map_or_else(std::env::current_exe, |rig| Ok(rig.program.clone()))?;
        let boxes = Vec::from_iter(self.rig.iter().flat_map(|rig| rig.with_role("box").cloned()));
        let (readings, states, stolen) = std::thread::scope(|scope| {
            let thieves = Vec::from_iter(boxes.iter().filter_map(|node| {
                let thief = self.thief.as_mut()?.another();
                Some(scope.spawn(move || thief.steal(node, phases, start)))
            }));
            let sampler =
                sampled.as_ref().map(|pool| scope.spawn(move || sample(program, pool, phases, start)));
            let readings = self.watch(phases, start);
            let stolen = thieves.into_iter().map(|thief| thief.join().expect("a thief panicked"));
            let stolen = stolen.collect::<Result<Vec<_>>>();
            (readings, sampler.map(|sampler| sampler.join().expect("the sampler panicked")), stolen)
        });
        let (tallies, readings, stolen) = (pending.wait()?, readings?, stolen?);
        let report =
            |(index, phase)| PhaseReport::new(phase, &tallies[index], &readings[index], &readings[index + 1]);
        let mut reports: Vec<_> = phases.iter().enumerate().map(report).collect();
        for (index, report) in reports.iter_mut().enumerate().filter(|_| !stolen.is_empty()) {
            let stolen_s = stolen.iter().map(|of_box| of_box[index]).sum::<Duration>().as_secs_f64();
            report.boxes_stolen_percent =
                Some(rounded(100.0 * stolen_s / stolen.len() as f64 / report.seconds));
        }
        let seconds = reports.iter_mut().flat_map(|report| &mut report.series);
        seconds.zip(states.unwrap_or_default()).for_each(|(second, state)| second.pool = state);
        Ok(reports)
    }

    /// Returns the readings at the start and at the end of each phase.
    fn watch(&mut self, phases: &[Phase], start: Instant) -> Result<Vec<Usage>> {
        sleep_until(start);
        self.usage.refresh();
        let (mut readings, mut begin) = (vec![self.usage.clone()], start);
        for (phase, number) in phases.iter().zip(1..) {
            let load = if phase.rate > 0.0 { format!("{} ops/s", phase.rate) } else { "closed loop".into() };
            let bar = progress(format!("phase {number} of {}, {load}", phases.len()));
            bar.set_length((phase.seconds * 1e3) as u64);
            let end = begin + Duration::from_secs_f64(phase.seconds);
            while Instant::now() < end {
                let fault_at = self.next_fault().map(|after| start + after);
                sleep_until(end.min(Instant::now() + TICK).min(fault_at.unwrap_or(end)));
                if fault_at.is_some_and(|at| at <= Instant::now()) {
                    let at_s = start.elapsed().as_millis() as f64 / 1e3;
                    let (role, what) = self.inject()?;
                    self.events.push(Event { role, what, at_s });
                }
                self.usage.refresh();
                bar.set_position(begin.elapsed().as_millis() as u64);
            }
            readings.push(self.usage.clone());
            begin = end;
        }
        Ok(readings)
    }

    fn next_fault(&self) -> Option<Duration> {
        let fault = self.fault?;
        [Some(fault.at), fault.lasts.map(|lasts| fault.at + lasts)].get(self.events.len()).copied()?
    }

    /// Takes the fault's next step, and says to what kind of node, and what it was.
    fn inject(&mut self) -> Result<(&'static str, &'static str)> {
        let (rig, fault) = self.rig.as_mut().zip(self.fault).context("a fault needs a pool of its own")?;
        let victim = rig.with_role(fault.role).next().context("the pool has no such node")?.clone();
        let what = match (fault.harm, self.events.is_empty()) {
            (Harm::Kill, true) => rig::signal(&victim, Signal::KILL).map(|()| "killed"),
            (Harm::Freeze, true) => rig::signal(&victim, Signal::STOP).map(|()| "frozen"),
            (Harm::Freeze, false) => rig::signal(&victim, Signal::CONT).map(|()| "resumed"),
            (Harm::Late(lateness), true) => rig.make_late(&victim, lateness).map(|()| "made late"),
            (Harm::Late(_), false) => rig.make_late(&victim, Duration::ZERO).map(|()| "made punctual"),
            (Harm::Kill, false) => {
                self.usage.watch(fault.role, rig.restart(&victim)?);
                Ok("restarted")
            }
        };
        Ok((fault.role, what?))
    }
}

/// The pool's state in the middle of each second. One that cannot be had in time is left out.
fn sample(program: &Path, pool: &Path, phases: &[Phase], mut begin: Instant) -> Vec<Option<PoolState>> {
    let status = || {
        let mut command = Command::new(program);
        let output = command.args(["status", "--json", "--pool"]).arg(pool).stderr(Stdio::null()).output();
        serde_json::from_slice(&output.ok()?.stdout).ok()
    };
    let mut states = Vec::new();
    for phase in phases {
        for second in (0..phase.seconds.ceil() as u32).map(f64::from) {
            let end = phase.seconds.min(second + 1.0);
            sleep_until(begin + Duration::from_secs_f64((second + end) / 2.0));
            states.push((Instant::now() < begin + Duration::from_secs_f64(end)).then(status).flatten());
        }
        begin += Duration::from_secs_f64(phase.seconds);
    }
    states
}
