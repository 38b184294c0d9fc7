//! The box: four verbs on a file-backed region, as [`fabric::wire`] lays down. It knows nothing else.
//!
//! `network` brings frames to `memory`, which checks and runs them. A change that comes with its flush goes
//! straight to the mapped file, and any other waits in the `overlay`, so that killing the process loses it.
//! On a disk the `syncer` then makes the file durable.

mod file;
mod mapping;
mod memory;
mod network;
mod overlay;
#[cfg(any(test, fuzzing))]
pub mod rig;
mod syncer;
#[cfg(test)]
mod tests;
mod vigil;
mod words;

use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};

use fabric::PoolFile;
use fabric::tcp::Acceptor;

use crate::file::RegionFile;
use crate::memory::Memory;
use crate::network::Network;
use crate::syncer::Syncer;

#[derive(Clone, Debug)]
pub struct Config {
    /// Created if it is missing or empty.
    pub file: PathBuf,
    /// The size of a new file, of which the box's own header takes 4 KiB. An existing file keeps its size.
    pub size_bytes: u64,
    pub listen: SocketAddr,
    pub threads: usize,
    pub pool: PoolFile,
    /// Do not reserve the file's space. If the file system fills up later, the box dies of SIGBUS.
    pub sparse: bool,
    /// Map every page before serving, as huge pages where the kernel can.
    pub populate: bool,
    /// Poll between requests that follow each other closely, while the machine has idle cores.
    pub busy_poll: bool,
    /// Give each thread a core of its own, from this one on.
    pub pin_from: Option<usize>,
}

impl Config {
    pub fn new(file: impl Into<PathBuf>, size_bytes: u64, listen: SocketAddr, pool: PoolFile) -> Config {
        Config {
            file: file.into(),
            size_bytes,
            listen,
            threads: 2,
            pool,
            sparse: false,
            populate: false,
            busy_poll: true,
            pin_from: None,
        }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot listen on {0}: {1}; stop what uses that address, or choose another")]
    Listen(SocketAddr, io::Error),
    #[error("cannot use the region file {0}: {1}; check its path and permissions")]
    File(PathBuf, io::Error),
    #[error("another process is using the region file {0}; stop it, or give this box a file of its own")]
    InUse(PathBuf),
    #[error("{0} is not a region file, or is damaged; name another file, or delete it to start empty")]
    NotARegion(PathBuf),
    #[error("the region file {0} belongs to another pool; use that pool's file, or another region file")]
    OtherPool(PathBuf),
    #[error("the region file {0} has format {1}, not {FORMAT}; run the release that wrote it", FORMAT = file::FORMAT)]
    OtherFormat(PathBuf, u64),
    #[error("a box cannot have {0} bytes; choose a size between 8 KiB and 64 TiB")]
    Size(u64),
    #[error(
        "the region file {path} needs {needed_bytes} bytes of disk space and only {free_bytes} are free; \
         make room, or choose a smaller box"
    )]
    NoSpace { path: PathBuf, needed_bytes: u64, free_bytes: u64 },
    #[error("cannot sync the region file: {0}; check the disk, then restart the box with a new file")]
    Sync(io::Error),
    #[error("cannot start a thread: {0}; ask for fewer threads, or raise the limit on processes")]
    Thread(io::Error),
    #[error(transparent)]
    Tls(#[from] fabric::tls::TlsError),
}

/// A box that serves. Dropping it is a power loss: connections end, and unflushed changes are gone.
pub struct Running {
    address: SocketAddr,
    fatal: mpsc::Receiver<Error>,
    network: Network,
    file: Arc<File>,
    /// Keeps `fatal` open on a medium that has nothing to report.
    _report: mpsc::Sender<Error>,
}

impl Running {
    /// Where the box listens, which tells the port if it was asked for port 0.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Blocks for as long as the box can serve, and returns why it no longer can.
    pub fn wait(self) -> Error {
        let error = self.fatal.recv().expect("we hold a sender");
        drop(self.network);
        file::forget_cached_pages(&self.file);
        error
    }
}

/// Starts a box on threads of its own. It accepts connections by the time this returns.
pub fn start(config: Config) -> Result<Running, Error> {
    // The file comes last, so that a box that cannot start leaves nothing behind.
    let acceptor = Acceptor::new(&config.pool)?;
    let (listener, address) =
        network::listen(config.listen).map_err(|error| Error::Listen(config.listen, error))?;
    let RegionFile { file, mapping, on_disk } = RegionFile::open(&config)?;

    let (report, fatal) = mpsc::channel();
    let file = Arc::new(file);
    let synced = file.clone();
    let syncer = on_disk.then(|| Syncer::start(move || synced.sync_data(), report.clone()));
    let memory = Arc::new(Memory::new(mapping, syncer.transpose().map_err(Error::Thread)?));
    let network = Network::start(listener, acceptor, memory, &config).map_err(Error::Thread)?;
    tracing::info!(%address, file = %config.file.display(), on_disk, "the box is serving");
    Ok(Running { address, fatal, network, file, _report: report })
}
