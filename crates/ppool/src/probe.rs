//! `status --box`: whether one box has caught up, so that the next may be restarted.

use std::process::ExitCode;

use anyhow::{Result, bail};
use mender::admin::{self, BoxState, Status};

use crate::options::PoolPath;
use crate::say::say;

pub fn run(pool: &PoolPath, address: &str) -> Result<ExitCode> {
    let status = pool.with_host(async |host, addresses| Ok(admin::status(host, addresses).await?))?;
    match what_is_lacking(&status, address)? {
        Some(lacking) => say!("{address} is not ready: {lacking}").map(|()| ExitCode::FAILURE),
        None => say!("{address} is ready").map(|()| ExitCode::SUCCESS),
    }
}

fn what_is_lacking(status: &Status, address: &str) -> Result<Option<String>> {
    let with_replicas = status.boxes.iter().find(|it| it.address == address);
    let witness_only = status.witness_boxes.iter().find(|it| it.address == address);
    let (state, replicas_left) = match (with_replicas, witness_only) {
        (Some(it), _) => (it.state, it.replicas - it.replicas_active),
        (None, Some(it)) => (it.state, 0),
        (None, None) => {
            bail!("the pool has no box {address}; spell it as `ppool status` does, or add it with add-box")
        }
    };
    // While another box is out or behind, that one's probe holds the next restart up.
    let mut states =
        status.boxes.iter().map(|it| it.state).chain(status.witness_boxes.iter().map(|it| it.state));
    let is_any_out = states.any(|state| state != BoxState::Up)
        || status.boxes.iter().any(|it| it.replicas_active < it.replicas);
    Ok(if state != BoxState::Up {
        Some(format!("it is {state}"))
    } else if replicas_left > 0 {
        Some(format!("{replicas_left} of its copies have yet to catch up"))
    } else if is_any_out {
        None
    } else if !status.is_whole {
        // Its copies may be on their way to other boxes, if it was away for long.
        Some("some keys have yet to get their third copy".into())
    } else {
        (!status.healthy || status.lists_to_change > 0).then(|| "the witnesses have yet to catch up".into())
    })
}
