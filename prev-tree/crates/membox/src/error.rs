//! Why a box cannot start, or cannot go on. Each message says what to do.

use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use crate::durability::Doubt;
use crate::header;
use crate::medium::Medium;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot listen on {0}: {1}; stop what uses that address, or choose another")]
    Listen(SocketAddr, io::Error),
    #[error(
        "a box that listens on {0} cannot tell which of the pool's boxes it is; add --advertise HOST:PORT, with its \
         address as the pool file spells it"
    )]
    NoAddress(SocketAddr),
    #[error("cannot use the region file {0}: {1}; check its path and permissions")]
    File(PathBuf, io::Error),
    #[error("another process is using the region file {0}; stop it, or give this box a file of its own")]
    InUse(PathBuf),
    #[error("{0} is not a region file, or is damaged; name another file, or delete it to start empty")]
    NotARegion(PathBuf),
    #[error(
        "both copies of the header of the region file {0} are damaged; check the disk, then delete the file, \
         and the pool refills the box"
    )]
    DamagedHeader(PathBuf),
    #[error("the region file {0} belongs to another pool; use that pool's file, or another region file")]
    OtherPool(PathBuf),
    #[error("the region file {0} has format {1}, not {FORMAT}, and is left as it is; {advice}", FORMAT = header::FORMAT, advice = advice_for(*.1))]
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
    #[error(
        "the region file's disk is full: {0}; make room, then restart the box on the same file, which is sound"
    )]
    DiskFull(io::Error),
    #[error("the region has been put back to an earlier copy while the box ran; start the box again")]
    WentBack,
    #[error("cannot start a thread: {0}; ask for fewer threads, or raise the limit on processes")]
    Thread(io::Error),
    #[error(
        "cannot reserve addresses for the scratch space, which takes a quarter of the region's: {0}; see `ulimit -v`"
    )]
    Scratch(io::Error),
    #[error(
        "the device {0} holds something that is not a region of this pool, or a damaged one; name another, or if all \
         on it may be lost, clear it with `daxio --zero --output {0}`"
    )]
    DeviceInUse(PathBuf),
    #[error("the region {path} is on {medium}, {doubt}")]
    Doubt { path: PathBuf, medium: Medium, doubt: Doubt },
    #[error(
        "this pool's links are to be encrypted, and RDMA cannot do that; do without --rdma, or without TLS"
    )]
    RdmaWithTls,
    #[error(transparent)]
    Rdma(#[from] fabric::rdma::Error),
    #[error(transparent)]
    Tls(#[from] fabric::tls::TlsError),
}

fn advice_for(format: u64) -> &'static str {
    match format {
        4..header::FORMAT => {
            "if `ppool up` made the pool, run that again. Otherwise stop all nodes, move each box's file aside, start \
             the boxes on new files, run `ppool init`, start a meta and a mender, and run `ppool upgrade --pool FILE` \
             with all the old files; docs/operations.md has the steps"
        }
        _ => "run the release that wrote it, or `export` with that and `import` into a new pool",
    }
}

impl Error {
    pub(crate) fn of_file(path: &Path, error: io::Error) -> Error {
        if is_for_want_of_room(&error) { Error::DiskFull(error) } else { Error::File(path.into(), error) }
    }

    pub(crate) fn of_sync(error: io::Error) -> Error {
        if is_for_want_of_room(&error) { Error::DiskFull(error) } else { Error::Sync(error) }
    }
}

fn is_for_want_of_room(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded)
}
