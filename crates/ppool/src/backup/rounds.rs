//! The loop of a command that copies the pool's changes again and again, and the metrics that say how far it is behind.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use client::internal::ExportError;
use gateway::metrics;
use gateway::metrics::prometheus_client::collector::Collector;
use gateway::metrics::prometheus_client::encoding::DescriptorEncoder;
use gateway::metrics::prometheus_client::metrics::MetricType;
use gateway::metrics::prometheus_client::metrics::counter::Counter;

use crate::options::parse_seconds;
use crate::stop::Stop;

/// The pool has one cut at a time. In this pause another command that is waiting gets its turn.
const PAUSE_MIN: Duration = Duration::from_millis(100);
const PAUSE_AFTER_FAILURES_MAX: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// An error that another round would only meet again.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Lasting(pub String);

pub fn parse_interval(text: &str) -> Result<Duration, String> {
    Some(parse_seconds(text)?).filter(|&it| it >= PAUSE_MIN).ok_or_else(|| "give at least 0.1 seconds".into())
}

#[derive(Debug)]
struct Lag {
    name: String,
    /// When the last round began that has succeeded, or else the command.
    since: Mutex<Instant>,
}

impl Collector for Lag {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let help = "At most how old the latest instant is that has been copied whole";
        let seconds = self.since.lock().expect("a panic aborts").elapsed().as_secs_f64();
        encoder.encode_descriptor(&self.name, help, None, MetricType::Gauge)?.encode_gauge(&seconds)
    }
}

pub struct Rounds {
    name: &'static str,
    lag: Arc<Lag>,
    successes: Counter,
    failures: Counter,
}

impl Rounds {
    /// `name` is the command's, and begins those of its metrics.
    pub fn new(name: &'static str, listen: Option<SocketAddr>) -> Result<Rounds> {
        let lag = Arc::new(Lag { name: format!("{name}_lag_seconds"), since: Instant::now().into() });
        let (successes, failures) = <(Counter, Counter)>::default();
        if let Some(listen) = listen {
            let mut registry = metrics::registry();
            registry.register_collector(Box::new(lag.clone()));
            registry.register(
                format!("{name}_instants"),
                "Instants that were copied whole",
                successes.clone(),
            );
            registry.register(format!("{name}_failures"), "Tries that have failed", failures.clone());
            metrics::serve(listen, registry, None)?;
        }
        Ok(Rounds { name, lag, successes, failures })
    }

    /// Begins a `round` at each interval, until it is stopped or meets a [`Lasting`] error.
    pub fn run(&self, every: Duration, stop: &Stop, mut round: impl FnMut() -> Result<()>) -> Result<()> {
        let (mut failures_in_a_row, mut is_waiting) = (0, false);
        while !stop.is_asked() {
            let began = Instant::now();
            let outcome = round();
            let was_waiting = std::mem::take(&mut is_waiting);
            let pause = match outcome {
                Ok(()) => {
                    *self.lag.since.lock().expect("a panic aborts") = began;
                    self.successes.inc();
                    failures_in_a_row = 0;
                    every.saturating_sub(began.elapsed()).max(PAUSE_MIN)
                }
                Err(error) if error.is::<Lasting>() => return Err(error),
                Err(_) if stop.is_asked() => break,
                Err(error) if error.downcast_ref() == Some(&ExportError::Rival) => {
                    if !was_waiting {
                        tracing::info!("waiting for another export, backup or mirror to end its cut");
                    }
                    is_waiting = true;
                    Duration::ZERO
                }
                Err(error) => {
                    tracing::error!("the {} has failed, and will try again: {error:#}", self.name);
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
        Ok(())
    }
}
