//! The loop of a command that copies the pool's changes again and again, and the metrics that say how far it is behind.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use bytes::Bytes;
use client::internal::ExportError;
use gateway::metrics;
use gateway::metrics::prometheus_client::collector::Collector;
use gateway::metrics::prometheus_client::encoding::DescriptorEncoder;
use gateway::metrics::prometheus_client::metrics::MetricType;
use gateway::metrics::prometheus_client::metrics::counter::Counter;
use replica::ClockConfig;

use super::time::Moment;
use crate::diagnosis;
use crate::options::parse_seconds;
use crate::role::quoted;
use crate::stop::Stop;

/// The pool has one cut at a time. In this pause another command that is waiting gets its turn.
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_AFTER_FAILURES_MAX: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// An error that another round would only meet again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Lasting(pub String);

/// The work is done, but for the keys that this names.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Incomplete(String);

impl Incomplete {
    /// Fails if any collections are `damaged`. The `outcome` says what has become of each.
    pub fn unless_none<'a>(
        damaged: impl IntoIterator<Item = &'a Bytes>,
        outcome: &str,
    ) -> Result<(), Incomplete> {
        let names = Vec::from_iter(damaged.into_iter().map(|key| quoted(key))).join(", ");
        if names.is_empty() {
            return Ok(());
        }
        Err(Incomplete(format!(
            "the pool had lost parts of {names}, so {outcome}; restore each from an earlier backup with `import --at TIME \
             --match KEY`, or delete it"
        )))
    }
}

/// What an earlier process has left of a copy.
pub enum Earlier {
    Nothing,
    Whole(Moment),
    /// Nobody knows when it was last whole.
    Broken,
}

pub fn parse_interval(text: &str) -> Result<Duration, String> {
    Some(parse_seconds(text)?).filter(|&it| it >= PAUSE_MIN).ok_or_else(|| "give at least 0.1 seconds".into())
}

/// Repeats `attempt` while another command has the pool's cut, unless it is stopped.
pub fn in_turn<T>(stop: &Stop, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let mut is_waiting = false;
    loop {
        match attempt() {
            Err(error) if error.downcast_ref() == Some(&ExportError::Rival) && !stop.is_asked() => {
                if !std::mem::replace(&mut is_waiting, true) {
                    tracing::info!("waiting for another export, backup or mirror to end its cut");
                }
            }
            outcome => return outcome,
        }
    }
}

#[derive(Debug)]
struct Lag {
    name: String,
    /// The copy was at most so many seconds old at this time.
    age: Mutex<(f64, Instant)>,
}

impl Collector for Lag {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let help = "At most how old the latest instant is that has been copied whole";
        let (seconds, at) = *self.age.lock().expect("a panic aborts");
        let seconds = seconds + at.elapsed().as_secs_f64();
        encoder.encode_descriptor(&self.name, help, None, MetricType::Gauge)?.encode_gauge(&seconds)
    }
}

pub struct Rounds {
    name: &'static str,
    /// When it was made, by the pool's time and by this machine's.
    began: (Moment, Instant),
    lag: Arc<Lag>,
    successes: Counter,
    failures: Counter,
}

impl Rounds {
    /// `name` is the command's, and begins those of its metrics. `now` is the pool's time.
    pub fn new(name: &'static str, now: Moment) -> Rounds {
        let began = (now, Instant::now());
        let lag = Arc::new(Lag { name: format!("{name}_lag_seconds"), age: (0.0, began.1).into() });
        Rounds { name, began, lag, successes: Counter::default(), failures: Counter::default() }
    }

    /// The lag goes on from there.
    pub fn note_earlier(&self, copy: Earlier) {
        let (now, began_at) = self.began;
        let seconds = match copy {
            Earlier::Nothing => 0.0,
            Earlier::Whole(moment) if moment.before(ClockConfig::default().tolerance) <= now => {
                Duration::from_millis(now.0.saturating_sub(moment.0)).as_secs_f64()
            }
            // Its age is unknown, so it counts from 1970, which every alert takes for too old.
            Earlier::Whole(_) | Earlier::Broken => Duration::from_millis(now.0).as_secs_f64(),
        };
        *self.lag.age.lock().expect("a panic aborts") = (seconds, began_at);
    }

    pub fn serve_metrics(&self, listen: Option<SocketAddr>) -> Result<()> {
        let Some(listen) = listen else { return Ok(()) };
        let (name, mut registry) = (self.name, metrics::registry());
        registry.register_collector(Box::new(self.lag.clone()));
        registry.register(
            format!("{name}_instants"),
            "Instants that were copied whole",
            self.successes.clone(),
        );
        registry.register(format!("{name}_failures"), "Tries that have failed", self.failures.clone());
        metrics::serve(listen, registry, None)?;
        Ok(())
    }

    /// Begins a `round` at each interval, until it is stopped or meets a [`Lasting`] error. Returns why the last one that has
    /// ended has failed, if it has.
    pub fn run(
        &self,
        every: Duration,
        stop: &Stop,
        mut round: impl FnMut() -> Result<()>,
    ) -> Result<Option<String>> {
        let (mut failures_in_a_row, mut failure) = (0, None);
        while !stop.is_asked() {
            let mut began = Instant::now();
            let outcome = in_turn(stop, || {
                began = Instant::now();
                round()
            });
            let pause = match outcome {
                Ok(()) => {
                    *self.lag.age.lock().expect("a panic aborts") = (0.0, began);
                    self.successes.inc();
                    (failures_in_a_row, failure) = (0, None);
                    every.saturating_sub(began.elapsed()).max(PAUSE_MIN)
                }
                Err(error) if error.is::<Incomplete>() => {
                    if failure.replace(error.to_string()) != failure {
                        tracing::error!("the {} goes on without some keys: {error}", self.name);
                    }
                    self.failures.inc();
                    every.saturating_sub(began.elapsed()).max(PAUSE_MIN)
                }
                Err(error) if error.is::<Lasting>() => return Err(error),
                Err(_) if stop.is_asked() => break,
                Err(error) => {
                    failure = Some(format!("{error:#}"));
                    tracing::error!(
                        "the {} has failed, and will try again: {}",
                        self.name,
                        diagnosis::describe(error)
                    );
                    self.failures.inc();
                    failures_in_a_row += 1;
                    let pause = (PAUSE_MIN * (1 << failures_in_a_row.min(10)))
                        .min(every.min(PAUSE_AFTER_FAILURES_MAX));
                    // Two that have begun together, and spoiled each other's cuts, must not stay in step.
                    pause.mul_f64(rand::random_range(1.0..2.0))
                }
            };
            let until = Instant::now() + pause;
            while !stop.is_asked() && Instant::now() < until {
                thread::sleep(LOOK_EVERY.min(until.saturating_duration_since(Instant::now())));
            }
        }
        Ok(failure)
    }
}
