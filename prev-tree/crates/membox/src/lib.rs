//! The box: four verbs on a file-backed region, as [`fabric::wire`] lays down. It knows nothing else.
//!
//! `network` lets in the servers that dialled this box (`identity`), and brings their frames to `memory`,
//! which checks and runs them. A change that comes with its flush goes straight to the mapped `file`. Any
//! other waits in the `overlay`, so that killing the process loses it. On a disk, changes go to copies of
//! their pages (`unsynced`), which the `syncer` writes and syncs. `medium` and `durability` work out what a flush has to do on this machine.
//!
//! `origin` tells, where it can be told, that the region has been copied or put back.
//!
//! With an RDMA card none of that runs for a verb. The box is then only an `agent`.

mod agent;
mod busy_poll;
mod config;
mod durability;
mod error;
mod file;
mod header;
mod identity;
mod lateness;
mod mapping;
mod medium;
mod memory;
mod network;
mod origin;
mod overlay;
mod reservation;
#[cfg(any(test, fuzzing))]
pub mod rig;
mod sectors;
mod syncer;
#[cfg(test)]
mod tests;
mod unsynced;
mod words;
mod worker;

use std::fs::File;
use std::net::SocketAddr;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use fabric::rdma::Card;
use fabric::tcp::Acceptor;
pub use lateness::{LATENESS_VARIABLE, lateness_file};

use crate::agent::Registered;
pub use crate::config::Config;
pub use crate::durability::{Doubt, Durability, Platform, Vouch};
pub use crate::error::Error;
use crate::file::RegionFile;
pub use crate::header::HEADER_BYTES;
pub use crate::medium::Medium;
use crate::memory::Memory;
use crate::network::Network;
use crate::origin::{MachineGeneration, Odometer};
pub use crate::reservation::Unreserved;
use crate::sectors::Sectors;
use crate::syncer::Syncer;
use crate::unsynced::Batch;

/// How often a box looks whether it has been put back.
const LOOK_EVERY: Duration = Duration::from_millis(250);

/// A box that serves. Dropping it is a power loss: connections end, and unflushed changes are gone.
pub struct Running {
    address: SocketAddr,
    durability: Durability,
    unreserved: Option<Unreserved>,
    fatal: mpsc::Receiver<Error>,
    memory: Arc<Memory>,
    machine_generation: MachineGeneration,
    _network: Network,
    _file: Arc<File>,
    /// Keeps `fatal` open on a medium that has nothing to report.
    _report: mpsc::Sender<Error>,
}

impl Running {
    /// Where the box listens, which tells the port if it was asked for port 0.
    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// What a flush does on this box.
    pub fn durability(&self) -> Durability {
        self.durability
    }

    /// Why the region's disk space was not reserved at the start, if it was to be.
    pub fn unreserved(&self) -> Option<Unreserved> {
        self.unreserved
    }

    /// Blocks for as long as the box can serve, and returns why it no longer can.
    pub fn wait(self) -> Error {
        while !self.memory.odometer.has_gone_back() && !self.machine_generation.has_changed() {
            if let Ok(error) = self.fatal.recv_timeout(LOOK_EVERY) {
                return error;
            }
        }
        Error::WentBack
    }
}

/// Runs a box for as long as it can serve. If it is put back to an earlier copy, it starts again with a new boot id.
pub fn run(config: Config) -> Error {
    mapping::explain_bus_errors();
    let mut salt = 0;
    loop {
        match start_salted(config.clone(), salt).map(Running::wait) {
            Ok(Error::WentBack) => {
                tracing::error!("the region has been put back to an earlier copy; starting again")
            }
            Ok(error) | Err(error) => return error,
        }
        salt = rand::random();
    }
}

/// Starts a box on threads of its own. It accepts connections by the time this returns.
pub fn start(config: Config) -> Result<Running, Error> {
    start_salted(config, 0)
}

/// A `salt` makes the same file count as another medium.
fn start_salted(config: Config, salt: u64) -> Result<Running, Error> {
    // The file comes last, so that a box that cannot start leaves nothing behind.
    let acceptor = Acceptor::new(&config.pool)?;
    let (listener, address) =
        network::listen(config.listen).map_err(|error| Error::Listen(config.listen, error))?;
    let own_addresses = identity::addresses(&config, address)?;
    config.rdma.iter().try_for_each(|card| check_card(card, config.pool.tls.is_some()))?;
    let RegionFile { file, mapping, medium, mut durability, unreserved } = RegionFile::open(&config)?;

    let (report, fatal) = mpsc::channel();
    let odometer = Arc::new(Odometer::new(mapping.clone()));
    let (synced, counted) = (file.clone(), odometer.clone());
    let save = move |batch: &Batch| {
        batch.write_to(&synced)?;
        // Each frame looks for itself whether the region has gone back.
        let _ = counted.check(true);
        synced.sync_data()
    };
    let syncer = (durability == Durability::Sync).then(|| Syncer::start(save, report.clone()));
    let syncer = syncer.transpose().map_err(Error::Thread)?.map(|it| it.minding(Sectors::of(file.clone())));
    let machine_generation = MachineGeneration::read(origin::GENERATION_ID.into());
    let origin = origin::of(&file, machine_generation.id.as_deref()) ^ salt;
    let scratch = memory::scratch_for(&mapping, config.rdma.is_some()).map_err(Error::Scratch)?;
    let memory = Arc::new(Memory::new(
        mapping,
        scratch,
        syncer,
        durability == Durability::WriteBack,
        origin,
        odometer,
    ));
    let mut registered = None;
    if let Some(card) = &config.rdma {
        // Linux releases a dead process's files from the last to the first. So with the card opened after the region,
        // the queue pairs of a box that was killed are gone before its successor can have the region's lock.
        let card = Card::open(card)?;
        let mut outcome = Registered::new(&card, &memory, durability.flush_by());
        if outcome.is_err() && durability == Durability::FlushVerb {
            // If it can be registered without that verb, the verb is what is lacking.
            outcome = Ok(Registered::new(&card, &memory, Durability::Volatile.flush_by())?);
            durability = config.stand_in(medium, Doubt::NoFlushVerb)?;
        }
        registered = Some(outcome?);
    }
    let answers_to = own_addresses.join(",");
    let network = Network::start(listener, acceptor, own_addresses, memory.clone(), registered, &config)
        .map_err(Error::Thread)?;
    let (path, rdma) = (config.file.display(), config.rdma.as_deref());
    tracing::info!(%address, answers_to, file = %path, rdma, flush = %durability, "the box is serving, on {medium}");
    Ok(Running {
        address,
        durability,
        unreserved,
        fatal,
        memory,
        machine_generation,
        _network: network,
        _file: file,
        _report: report,
    })
}

/// Fails if a box could not be reached through this card.
pub fn check_card(card: &str, has_tls: bool) -> Result<(), Error> {
    if has_tls {
        return Err(Error::RdmaWithTls);
    }
    Ok(Card::open(card).map(drop)?)
}
