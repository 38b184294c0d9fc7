//! Finds out what a region is kept on.

use std::fmt;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use crate::mapping::Mapping;

/// The magic numbers of `statfs`: tmpfs, ramfs and hugetlbfs.
const IN_MEMORY: [u32; 3] = [0x0102_1994, 0x8584_58f6, 0x9584_58f6];
pub const XFS: u32 = 0x5846_5342;
pub const BTRFS: u32 = 0x9123_683e;
pub const ZFS: u32 = 0x2fc1_2fc1;
pub const BCACHEFS: u32 = 0xca45_1a4e;
/// The first two are ext2 to ext4, and F2FS.
const ON_LOCAL_DISKS: [u32; 6] = [0xef53, 0xf2f5_2010, XFS, BTRFS, ZFS, BCACHEFS];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Medium {
    /// A file system in ordinary memory, or on a RAM disk.
    Memory,
    Disk,
    /// Such as an overlay, FUSE or NFS. What a sync does there depends on how it was set up.
    OtherFileSystem,
    /// Persistent memory, as a file that is mapped with no page cache between.
    DaxFile(Option<Domain>),
    /// Persistent memory, as a whole device such as `/dev/dax0.0`.
    DaxDevice(Option<Domain>),
}

/// How far a store must get to survive a power loss, as the firmware reports it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Domain {
    /// Known as ADR.
    MemoryController,
    /// Known as eADR.
    Caches,
}

impl Medium {
    /// `None` for what is neither a file nor a DAX device.
    pub fn of(file: &File) -> io::Result<Option<Medium>> {
        let metadata = file.metadata()?;
        if metadata.file_type().is_char_device() {
            let device = in_sysfs("char", metadata.rdev());
            let is_dax = device.join("subsystem").canonicalize().is_ok_and(|path| path.ends_with("dax"));
            return Ok(is_dax.then(|| Medium::DaxDevice(domain_of(&device))));
        }
        if !metadata.is_file() {
            return Ok(None);
        }
        let device = in_sysfs("block", metadata.dev());
        let name = device.file_name().unwrap_or_default().to_string_lossy();
        let file_system = rustix::fs::fstatfs(file)?.f_type as u32;
        Ok(Some(if IN_MEMORY.contains(&file_system) || name.starts_with("ram") || name.starts_with("zram") {
            Medium::Memory
        } else if Mapping::can_be_direct(file) {
            Medium::DaxFile(domain_of(&device))
        } else if ON_LOCAL_DISKS.contains(&file_system) {
            Medium::Disk
        } else {
            Medium::OtherFileSystem
        }))
    }

    /// What a region in `directory` would be kept on.
    pub fn in_directory(directory: &Path) -> io::Result<Medium> {
        Ok(Medium::of(&tempfile::tempfile_in(directory)?)?.expect("it is a file"))
    }

    pub fn is_persistent_memory(self) -> bool {
        matches!(self, Medium::DaxFile(_) | Medium::DaxDevice(_))
    }
}

impl fmt::Display for Medium {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Medium::Memory => "volatile memory",
            Medium::Disk => "a disk",
            Medium::OtherFileSystem => "a file system that is not known to be on a local disk",
            Medium::DaxFile(_) => "a DAX file system",
            Medium::DaxDevice(_) => "device DAX",
        })
    }
}

/// The size of a DAX device.
pub fn device_bytes(device: &File) -> io::Result<u64> {
    let size = fs::read_to_string(in_sysfs("char", device.metadata()?.rdev()).join("size"))?;
    size.trim().parse().map_err(io::Error::other)
}

fn in_sysfs(kind: &str, device: u64) -> PathBuf {
    let link = format!("/sys/dev/{kind}/{}:{}", rustix::fs::major(device), rustix::fs::minor(device));
    fs::canonicalize(&link).unwrap_or(link.into())
}

/// The kernel lists a device below the NVDIMM region that it is cut from.
fn domain_of(device: &Path) -> Option<Domain> {
    let reported =
        device.ancestors().find_map(|above| fs::read_to_string(above.join("persistence_domain")).ok());
    match reported?.trim() {
        "cpu_cache" => Some(Domain::Caches),
        "memory_controller" => Some(Domain::MemoryController),
        _ => None,
    }
}
