//! What a box can tell by itself of an old disk: that its file is another one than it was, that its virtual machine has
//! been restored, or that its region has gone back while it ran. A snapshot of a stopped box's whole disk shows none of it.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::UNIX_EPOCH;

use fabric::wire::Refusal;

use crate::header::ODOMETER_AT;
use crate::mapping::Mapping;

/// Linux shows a generation id only under QEMU, and only to those who may read this.
pub const GENERATION_ID: &str = "/sys/firmware/qemu_fw_cfg/by_name/etc/vmgenid_guid/raw";

/// The id of a virtual machine, which changes when that is restored or cloned.
pub struct MachineGeneration {
    path: PathBuf,
    pub id: Option<Vec<u8>>,
}

impl MachineGeneration {
    pub fn read(path: PathBuf) -> MachineGeneration {
        let id = fs::read(&path);
        if let Some(error) = id.as_ref().err().filter(|error| error.kind() != ErrorKind::NotFound) {
            let file = path.display();
            tracing::warn!(%file, %error, "only witnesses can tell if this virtual machine is restored; let the box read this file");
        }
        MachineGeneration { path, id: id.ok() }
    }

    /// A read that fails, as for want of file descriptors, shows no change. Nor does the first that succeeds.
    pub fn has_changed(&self) -> bool {
        self.id.as_ref().is_some_and(|id| fs::read(&self.path).is_ok_and(|now| now != *id))
    }
}

/// A hash of what a copy of the file does not share with it. Device numbers, and the inodes of devices, are left out,
/// for they change from one boot of a machine to the next.
pub fn of(file: &File, machine_generation: Option<&[u8]>) -> u64 {
    let mut marks = machine_generation.unwrap_or_default().to_vec();
    if let Some(metadata) = file.metadata().ok().filter(|metadata| metadata.is_file()) {
        let born = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        marks.extend(metadata.ino().to_le_bytes());
        marks.extend(born.unwrap_or_default().as_nanos().to_le_bytes());
    }
    crc_fast::crc32_iscsi(&marks).into()
}

/// Counts the frames that have changed the region, both in the file's header and in memory. If the two ever
/// part, a copy has been written over the file. No connection need have broken, so only the box can tell.
pub struct Odometer {
    mapping: Arc<Mapping>,
    /// What the file says until the first change of this run.
    initial: u64,
    has_begun: AtomicBool,
    least: AtomicU64,
    has_gone_back: AtomicBool,
}

impl Odometer {
    /// Each run counts from a random number. A copy of another file, or from a run that was undone, may have counted further.
    pub fn new(mapping: Arc<Mapping>) -> Odometer {
        let initial = mapping.words()[ODOMETER_AT / 8].load(SeqCst);
        let least = AtomicU64::new(rand::random::<u64>() >> 1);
        Odometer { mapping, initial, has_begun: false.into(), least, has_gone_back: false.into() }
    }

    /// Fails from the moment that the region has gone back. `has_changed` counts one more frame.
    #[inline]
    pub fn check(&self, has_changed: bool) -> Result<(), Refusal> {
        let (least, word) = (self.least.load(SeqCst), &self.mapping.words()[ODOMETER_AT / 8]);
        if !self.has_begun.load(SeqCst) {
            if has_changed {
                // It loses to another frame that has done the same, or to a copy, which the check below then finds.
                _ = word.compare_exchange(self.initial, least, SeqCst, SeqCst);
                self.has_begun.store(true, SeqCst);
            } else if word.load(SeqCst) == self.initial && !self.has_gone_back.load(SeqCst) {
                return Ok(());
            }
        }
        let found = if has_changed { word.fetch_add(1, SeqCst) } else { word.load(SeqCst) };
        if found.wrapping_sub(least) >= 1 << 32 {
            self.has_gone_back.store(true, SeqCst);
        } else if has_changed {
            self.least.fetch_max(found.wrapping_add(1), SeqCst);
        }
        if self.has_gone_back.load(SeqCst) { Err(Refusal::Medium) } else { Ok(()) }
    }

    pub fn has_gone_back(&self) -> bool {
        self.check(false).is_err()
    }
}

#[test]
fn only_another_id_counts_as_a_restored_machine() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("id");
    fs::write(&path, "one").unwrap();
    let generation = MachineGeneration::read(path.clone());
    assert!(!generation.has_changed());
    fs::remove_file(&path).unwrap();
    assert!(!generation.has_changed());
    fs::write(&path, "two").unwrap();
    assert!(generation.has_changed());
}
