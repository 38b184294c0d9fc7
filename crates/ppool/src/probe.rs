//! `status --box`: whether one box has caught up, so that the next may be restarted.

use std::process::ExitCode;
use std::rc::Rc;

use anyhow::{Result, bail, ensure};
use fabric::Host;
use mender::admin::{self, BoxState, Comparison, Status};

use crate::options::PoolPath;
use crate::say::say;

/// A probe runs every few seconds for each box.
const BUCKETS_COMPARED_MAX: u64 = 1 << 16;

pub fn run(pool: &PoolPath, address: &str) -> Result<ExitCode> {
    let lacking = pool.with_host(async |host, addresses| {
        let status = admin::status(host.clone(), addresses).await?;
        match what_is_lacking(&status, address)? {
            None => writes_lacking(host, &status, address).await,
            lacking => Ok(lacking),
        }
    })?;
    match lacking {
        Some(lacking) => say!("{address} is not ready: {lacking}").map(|()| ExitCode::FAILURE),
        None => say!("{address} is ready").map(|()| ExitCode::SUCCESS),
    }
}

/// A box that was paused, cut off or full stays active, so only a comparison shows what it has missed.
async fn writes_lacking(host: Rc<dyn Host>, status: &Status, address: &str) -> Result<Option<String>> {
    let serving = status.boxes.iter().filter(|it| it.state == BoxState::Up);
    let serving = Vec::from_iter(serving.map(|it| it.address.clone()));
    if serving.len() < 3 || !serving.iter().any(|it| it == address) {
        return Ok(None);
    }
    let lag = admin::lag_of(host, &serving, address, BUCKETS_COMPARED_MAX).await?;
    let Comparison { buckets_behind, buckets_compared, is_finished, .. } = lag.comparison;
    if lag.is_behind() {
        return Ok(Some(format!(
            "it lacks writes in {buckets_behind} of {buckets_compared} buckets that were compared"
        )));
    }
    ensure!(is_finished, "the copies of {address} could not all be compared in time; try again");
    Ok(None)
}

/// As far as the map and the witnesses show.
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
    } else if status.shares_racks_needlessly() && status.moves_left > 0 {
        Some("some keys have yet to get their copies into three racks".into())
    } else if status.boxes.iter().any(|it| it.is_cut_off) {
        Some("the mender does not reach every box".into())
    } else {
        (!status.healthy || status.lists_to_change > 0).then(|| "the witnesses have yet to catch up".into())
    })
}
