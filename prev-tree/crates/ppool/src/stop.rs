//! SIGTERM and Ctrl-C, for a command that has something to finish first.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use tokio::signal::unix::{SignalKind, signal};

const LOOK_EVERY: Duration = Duration::from_millis(20);

pub struct Stop(Arc<AtomicBool>);

impl Stop {
    /// The first signal asks for the stop. A second ends the process.
    pub fn on_signals() -> Result<Stop> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build()?;
        let [terminate, interrupt] =
            runtime.block_on(async { [SignalKind::terminate(), SignalKind::interrupt()].map(signal) });
        let (mut terminate, mut interrupt, is_asked) = (terminate?, interrupt?, Arc::<AtomicBool>::default());
        let stop = Stop(is_asked.clone());
        thread::spawn(move || {
            loop {
                runtime.block_on(async {
                    tokio::select!(_ = terminate.recv() => {}, _ = interrupt.recv() => {})
                });
                if is_asked.swap(true, Relaxed) {
                    std::process::exit(2);
                }
            }
        });
        Ok(stop)
    }

    pub fn is_asked(&self) -> bool {
        self.0.load(Relaxed)
    }

    pub async fn asked(&self) {
        while !self.is_asked() {
            tokio::time::sleep(LOOK_EVERY).await;
        }
    }
}
