//! What a box is started with.

use std::net::SocketAddr;
use std::path::PathBuf;

use fabric::PoolFile;

#[derive(Clone, Debug)]
pub struct Config {
    /// Created if it is missing or empty.
    pub file: PathBuf,
    /// The size of a new file, of which the box's own header takes 4 KiB. An existing file keeps its size.
    pub size_bytes: u64,
    pub listen: SocketAddr,
    /// The addresses by which servers dial this box, spelled as in the pool file. It refuses a server that
    /// dialled any other. If there are none, the box works out its address, as SECURITY.md describes.
    pub advertise: Vec<String>,
    pub threads: usize,
    pub pool: PoolFile,
    /// Do not reserve the file's space. If the file system fills up later, the box dies of SIGBUS.
    pub sparse: bool,
    /// Map every page before serving, as huge pages where the kernel can.
    pub populate: bool,
    /// Busy-poll between requests that follow each other closely, while the machine has idle cores.
    pub busy_poll: bool,
    /// Give each thread a core of its own, from this one on.
    pub pin_from: Option<usize>,
    /// Busy-poll whenever frames come, and let the other threads of the core run between two looks.
    pub shared_core: bool,
}

impl Config {
    pub fn new(file: impl Into<PathBuf>, size_bytes: u64, listen: SocketAddr, pool: PoolFile) -> Config {
        Config {
            file: file.into(),
            size_bytes,
            listen,
            advertise: Vec::new(),
            threads: 2,
            pool,
            sparse: false,
            populate: false,
            busy_poll: true,
            pin_from: None,
            shared_core: false,
        }
    }
}
