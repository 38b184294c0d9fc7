//! Scans that run during the storm, and are judged against the ledger when the run ends.

use std::cell::{Cell, RefCell};

use bytes::Bytes;
use client::Server;
use fabric::Time;

use crate::audit::Ledger;
use crate::machine::World;
use crate::recipe::ms;
use crate::workload::{Caller, Workload};

/// A scan that reached the last page.
struct Scan {
    began: Time,
    ended: Time,
    keys: Vec<Bytes>,
}

#[derive(Default)]
pub struct Scans(RefCell<Vec<Scan>>);

impl Scans {
    /// Runs in a server's process, for as long as the others call.
    pub async fn keep_scanning(&self, world: &World, caller: &Caller, calling: &Cell<bool>, servers: usize) {
        let (server, dice) = (&caller.server, world.dice_of(&format!("scans of {}", caller.process.name)));
        while calling.get() {
            let began = world.now();
            if let Ok(keys) = all_pages(server, dice.pick(&[1, 100])).await {
                self.0.borrow_mut().push(Scan { began, ended: world.now(), keys });
            }
            world.sleep(ms(1) + dice.up_to(ms(20) * servers as u32)).await;
        }
    }

    /// A scan lists once each key that is present throughout, and none that never was. Returns how many there were.
    pub fn judge(&self, names: &[Bytes], ledger: &Ledger, workload: &Workload) -> Result<u64, String> {
        for Scan { began, ended, keys } in self.0.borrow().iter() {
            let scan = format!("the scan from {began:?} to {ended:?}");
            for (index, key) in keys.iter().enumerate() {
                // One that is deleted meanwhile may come back under its outlying name.
                let names = workload.stored_names(key.clone());
                match names.filter(|name| !ledger.was_never_present(name, *ended)).count() {
                    0 => return Err(format!("{scan} lists {key:?}, which was never there")),
                    places if keys[..index].iter().filter(|it| *it == key).count() >= places => {
                        return Err(format!("{scan} lists {key:?} twice"));
                    }
                    _ => {}
                }
            }
            let was_steady = |key: &&Bytes| {
                workload
                    .stored_names((*key).clone())
                    .any(|it| ledger.was_present_throughout(&it, *began, *ended))
            };
            let times_listed = |key: &Bytes| keys.iter().filter(|it| *it == key).count();
            if let Some(key) = names.iter().filter(|key| times_listed(key) > 1).find(was_steady) {
                return Err(format!("{scan} lists {key:?} twice, though it was present throughout"));
            }
            if let Some(key) = names.iter().filter(|key| times_listed(key) == 0).find(was_steady) {
                return Err(format!("{scan} misses {key:?}, which was present throughout"));
            }
        }
        Ok(self.0.borrow().len() as u64)
    }
}

async fn all_pages(server: &Server, count: usize) -> Result<Vec<Bytes>, client::Error> {
    let mut keys = Vec::new();
    let mut cursor = 0;
    loop {
        let (next, page) = server.scan(cursor, count).await?;
        keys.extend(page);
        if next == 0 {
            return Ok(keys);
        }
        cursor = next;
    }
}
