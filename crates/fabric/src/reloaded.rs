//! What is made of some files, and made again when they change: a certificate, or a password.

use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_secs(1);

/// Tells one state of a file from another. `None` for a missing file, and for a pipe, which can be read only once.
type Stamp = Option<[i64; 4]>;

pub struct Reloaded<T> {
    paths: Vec<PathBuf>,
    load: Box<dyn Fn() -> Result<T, String> + Send + Sync>,
    state: Mutex<State<T>>,
}

struct State<T> {
    value: Arc<T>,
    stamps: Vec<Stamp>,
    /// Those of the files that have last failed.
    warned_of: Vec<Stamp>,
    looked_at: Instant,
}

fn stamps(paths: &[PathBuf]) -> Vec<Stamp> {
    let stamp = |path: &PathBuf| {
        let file = path.metadata().ok().filter(|metadata| metadata.is_file())?;
        Some([file.ino() as i64, file.len() as i64, file.ctime(), file.ctime_nsec()])
    };
    paths.iter().map(stamp).collect()
}

impl<T> Reloaded<T> {
    /// `load` reads the files at `paths`. Only its first failure is returned.
    pub fn new<E: std::fmt::Display>(
        paths: Vec<PathBuf>,
        load: impl Fn() -> Result<T, E> + Send + Sync + 'static,
    ) -> Result<Reloaded<T>, E> {
        let stamps = stamps(&paths);
        let state = State { value: load()?.into(), stamps, warned_of: Vec::new(), looked_at: Instant::now() };
        let load = Box::new(move || load().map_err(|error| format!("{error:#}")));
        Ok(Reloaded { paths, load, state: state.into() })
    }

    /// As of a second ago, or later. While the files are unfit, as between the writes of a pair, it is the last that was fit.
    pub fn current(&self) -> Arc<T> {
        let mut state = self.state.lock().expect("a panic ends the process");
        if state.looked_at.elapsed() >= LOOK_EVERY {
            state.looked_at = Instant::now();
            self.reload(&mut state);
        }
        state.value.clone()
    }

    fn reload(&self, state: &mut State<T>) {
        let stamps = stamps(&self.paths);
        if stamps == state.stamps {
            return;
        }
        let loaded = if stamps.contains(&None) { Err("a file is missing".into()) } else { (self.load)() };
        match loaded {
            Ok(value) => {
                tracing::info!(files = ?self.paths, "read again, after a change");
                (state.value, state.stamps) = (value.into(), stamps);
            }
            Err(error) if stamps != state.warned_of => {
                tracing::warn!(files = ?self.paths, error, "cannot use the changed files; going on with what they held before");
                state.warned_of = stamps;
            }
            Err(_) => {}
        }
    }
}
