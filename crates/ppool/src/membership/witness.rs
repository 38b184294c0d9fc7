//! `add-box`, `drain-box` and `replace-box` for a witness-only box. No replica moves: only the boxes' lists change.

use std::time::Duration;

use anyhow::{Result, ensure};
use fabric::{BoxEntry, PoolFile};
use mender::admin::{self, Request, Status, WitnessStatus};

use crate::options::PoolPath;
use crate::say::say;

const POLL: Duration = Duration::from_millis(200);

/// The pool file may still name one that has left the map, after a command that was interrupted.
pub fn is_witness_only(file: &PoolPath, address: &str) -> Result<bool> {
    Ok(file.load()?.witnesses.iter().any(|entry| entry.address == address)
        || file.operate(async |host, addresses| {
            Ok(find(&admin::status(host, addresses).await?, address).is_some())
        })?)
}

fn find<'a>(status: &'a Status, address: &str) -> Option<&'a WitnessStatus> {
    status.witness_boxes.iter().find(|entry| entry.address == address)
}

/// Adds the `new` one before the `old` one leaves.
pub fn change(file: &PoolPath, new: Option<BoxEntry>, old: Option<&str>, wait: Duration) -> Result<()> {
    file.operate(async |host, addresses| {
        if let Some(BoxEntry { address, rack }) = new.clone() {
            let holds_replicas = admin::status(host.clone(), addresses).await?.boxes.iter().any(|it| it.address == address);
            ensure!(!holds_replicas, "{address} is in the pool already, as a box with replicas");
            admin::request(host.clone(), addresses, Request::AddWitness { address, rack }).await?;
        }
        if let Some(old) = old {
            admin::request(host.clone(), addresses, Request::Drain { address: old.into() }).await?;
        }
        let deadline = host.now() + wait;
        let status = loop {
            let status = admin::status(host.clone(), addresses).await?;
            if status.lists_to_change == 0 && old.is_none_or(|old| find(&status, old).is_none()) {
                break status;
            }
            ensure!(
                host.now() < deadline,
                "{} boxes have yet to change their witnesses, which takes a mender and most of the old ones. Switch no box \
                 off, and run this command again to follow it",
                status.lists_to_change
            );
            host.sleep(POLL).await;
        };
        let mut pool = PoolFile::load_as_written(&file.path)?;
        let entry = |it: &WitnessStatus| BoxEntry { address: it.address.clone(), rack: it.rack.clone() };
        pool.witnesses = status.witness_boxes.iter().map(entry).collect();
        pool.save(&file.path)?;
        if let Some(new) = new.and_then(|new| find(&status, &new.address)) {
            say!("{} is a witness of {} boxes", new.address, new.witness_of)?;
        }
        if let Some(old) = old {
            say!("{old} has left the pool and can be switched off")?;
        }
        say!("updated {}; copy it to the other machines when convenient", file.path.display())?;
        Ok(())
    })
}
