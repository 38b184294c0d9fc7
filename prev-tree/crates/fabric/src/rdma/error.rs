//! Why a card cannot be used. Each message says what to do.

use std::io;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("this build has no RDMA; make one with `cargo build --release --features rdma`")]
    NotBuilt,
    #[error(
        "this machine has no RDMA card, or lacks libibverbs and the card's provider; see what `ibv_devices` lists"
    )]
    NoCard,
    #[error("this machine has no RDMA card named {name}; it has {}", .found.join(", "))]
    NoSuchCard { name: String, found: Vec<String> },
    #[error(
        "{0:?} does not name an RDMA card; write NAME, NAME:PORT or NAME:PORT:GID_INDEX, such as mlx5_0:1"
    )]
    Spelling(String),
    #[error("the RDMA card {name} {lack}")]
    Unfit { name: String, lack: &'static str },
    #[error(
        "cannot register memory with the RDMA card: {0}; raise the limit on locked memory (`ulimit -l`) if that \
         is the cause"
    )]
    Register(io::Error),
    #[error(
        "the box is flushed with RDMA's FLUSH verb, which this machine cannot send; that needs a card that has it, \
         and an rdma-core newer than 44"
    )]
    NoFlushVerb,
    #[error("the RDMA card failed to {action}: {cause}; see the kernel's log")]
    Call { action: &'static str, cause: io::Error },
}
