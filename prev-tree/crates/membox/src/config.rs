//! What a box is started with.

use std::net::SocketAddr;
use std::path::PathBuf;

use fabric::PoolFile;

use crate::durability::{Doubt, Durability, Vouch};
use crate::error::Error;
use crate::medium::Medium;

#[derive(Clone, Debug)]
pub struct Config {
    /// Created if it is missing or empty. It may also be a DAX device, which counts as empty if it is all zeros.
    pub file: PathBuf,
    /// The size of a new file, of which the box's own header takes 4 KiB. An existing file keeps its size, and a device is used whole.
    pub size_bytes: u64,
    pub listen: SocketAddr,
    /// The addresses by which servers dial this box, spelled as in the pool file. It refuses a server that
    /// dialled any other. If there are none, its address is `listen`, which must then name one IP address.
    pub advertise: Vec<String>,
    pub threads: usize,
    pub pool: PoolFile,
    /// Do not reserve the file's space. If the file system fills up later, the box dies.
    // Saves disk space in trials; not measured. Off, as a full disk kills the box. No journal entry; see --sparse in
    // ppool/src/nodes.rs.
    pub sparse: bool,
    /// Map every page before serving, as huge pages where the kernel can.
    // For a region in memory that must be fast at once; it delays the start. Figures: --populate in ppool/src/nodes.rs,
    // and journal/unflushed-writes.md.
    pub populate: bool,
    /// Busy-poll between requests that follow each other closely, while the machine has idle cores.
    pub busy_poll: bool,
    /// Give each thread a core of its own, from this one on.
    // Faster on cores of its own; off, as it is slower on others. Figures: --pin-from in ppool/src/nodes.rs, and
    // journal/main-job.md.
    pub pin_from: Option<usize>,
    /// Busy-poll whenever frames come, and let the other threads of the core run between two looks.
    // Faster where boxes share cores; off, as it helps nowhere else. Figures: --shared-core in ppool/src/nodes.rs, and
    // journal/measuring.md.
    pub shared_core: bool,
    /// The card through which servers reach the region. The box then serves no frames over TCP.
    // Spares the box's processor; not measured. Off, as it needs a card. See --rdma in ppool/src/nodes.rs, and
    // journal/rdma.md.
    pub rdma: Option<String>,
    // For a durable medium that the box would refuse; not measured. Off, as a wrong word can lose writes. No journal
    // entry; see docs/rdma.md.
    pub vouch: Option<Vouch>,
    /// Start also where a flush may not make bytes durable. The pool file can ask for this too.
    // For tests on any medium; not measured. Off, as a power loss may wipe the box. No journal entry; see docs/rdma.md.
    pub volatile: bool,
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
            rdma: None,
            vouch: None,
            volatile: false,
        }
    }

    /// What the box does in spite of a doubt about its medium, or why it does not start.
    pub(crate) fn stand_in(&self, medium: Medium, doubt: Doubt) -> Result<Durability, Error> {
        let durability = doubt.stand_in().filter(|_| self.volatile || self.pool.volatile);
        let durability = durability.ok_or_else(|| Error::Doubt { path: self.file.clone(), medium, doubt })?;
        tracing::warn!(
            "this box is a volatile stand-in, on {medium}: a power loss may take all that it holds"
        );
        Ok(durability)
    }
}
