//! Makes sure that writes to a region need no more disk space, or finds out why they may.
//!
//! `fallocate` is enough only where a write goes to the block that it replaces. Btrfs writes elsewhere unless the file
//! says otherwise, and so does any file system for blocks that a file shares with a copy or a snapshot.

use std::fs::File;
use std::io;
use std::os::unix::fs::MetadataExt;

use fiemap::{Fiemap, FiemapExtentFlags};
use rustix::fs::{FallocateFlags, IFlags, fallocate, fstatfs, ioctl_getflags, ioctl_setflags};
use rustix::io::Errno;

use crate::medium::{BCACHEFS, BTRFS, XFS, ZFS};

/// Why a region may need disk space that it does not have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unreserved {
    #[error(
        "this file system writes each change to a new place; keep room on it, or move the box to ext4 or XFS"
    )]
    AlwaysCopies,
    #[error(
        "Btrfs writes each change of this file to a new place; stop the box, and replace the file by a copy that is \
         made with `touch NEW; chattr +C NEW; cp --reflink=never --preserve FILE NEW`"
    )]
    CopiesOnBtrfs,
    #[error("it shares {0} bytes with a copy or a snapshot; remove that, or keep as much free")]
    Shared(u64),
    #[error("this file system has not set it aside; keep room on it for the whole box")]
    Holes,
}

impl Unreserved {
    /// `None` if the file's space is its own.
    pub fn of(file: &File) -> io::Result<Option<Unreserved>> {
        let metadata = file.metadata()?;
        let system = file_system(file)?;
        let shared_bytes = if matches!(system, BTRFS | XFS) { shared_bytes(file)? } else { 0 };
        Ok(match system {
            ZFS | BCACHEFS => Some(Unreserved::AlwaysCopies),
            BTRFS if !ioctl_getflags(file)?.contains(IFlags::NOCOW) => Some(Unreserved::CopiesOnBtrfs),
            _ if shared_bytes > 0 => Some(Unreserved::Shared(shared_bytes)),
            _ => (metadata.blocks() * 512 < metadata.len()).then_some(Unreserved::Holes),
        })
    }
}

/// Btrfs takes this only while the file is empty. It then keeps no checksums of the file; the pool has its own.
pub fn write_in_place(empty: &File) -> io::Result<()> {
    if file_system(empty)? == BTRFS {
        ioctl_setflags(empty, ioctl_getflags(empty)? | IFlags::NOCOW)?;
    }
    Ok(())
}

/// Gives the file blocks of its own for those that it shares, if they fit. Returns what is still amiss. That keeps no
/// box from starting, for it may hold the last copy of a key.
pub fn complete(file: &File) -> io::Result<Option<Unreserved>> {
    let (found, system) = (Unreserved::of(file)?, fstatfs(file)?);
    let free_bytes = system.f_bavail * system.f_bsize as u64;
    let Some(Unreserved::Shared(bytes)) = found else { return Ok(found) };
    if bytes < free_bytes && file_system(file)? == XFS {
        tracing::info!(bytes, "the region shares blocks with a copy, and takes its own");
        match fallocate(file, FallocateFlags::UNSHARE_RANGE, 0, file.metadata()?.len()) {
            Ok(()) | Err(Errno::NOSPC | Errno::DQUOT) => return Unreserved::of(file),
            Err(error) => return Err(error.into()),
        }
    }
    Ok(found)
}

fn file_system(file: &File) -> io::Result<u32> {
    Ok(fstatfs(file)?.f_type as u32)
}

fn shared_bytes(file: &File) -> io::Result<u64> {
    let shared =
        |it: fiemap::FiemapExtent| it.fe_length * u64::from(it.fe_flags.contains(FiemapExtentFlags::SHARED));
    Fiemap::new(file).map(|extent| extent.map(shared)).sum()
}
