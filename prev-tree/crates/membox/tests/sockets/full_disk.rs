//! Real file systems that copy on write, on a loop device, which another program fills.

use std::process::Command;

use fabric::{Flush, tcp};
use membox::{Config, Unreserved};
use tempfile::TempDir;

use crate::{ON_DISK, Target, config, start};

const REGION_BYTES: u64 = 32 << 20;

struct Disk(TempDir);

impl Disk {
    fn new(kind: &str) -> (Disk, Config) {
        let (directory, config) = config(ON_DISK);
        let config =
            Config { file: directory.path().join("disk/region"), size_bytes: REGION_BYTES, ..config };
        let disk = Disk(directory);
        disk.shell(&format!(
            "mkdir disk; truncate -s 320M image; mkfs.{kind} -q image; mount -o loop image disk"
        ));
        (disk, config)
    }

    fn shell(&self, script: &str) {
        assert!(Command::new("sh").args(["-ec", script]).current_dir(&self.0).status().unwrap().success());
    }

    fn fill(&self) {
        self.shell("for size in 1M 4k; do ! dd if=/dev/zero of=disk/$size bs=$size conv=fsync 2>/dev/null; done; sync -f disk");
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        let _ = Command::new("umount").arg(self.0.path().join("disk")).status();
    }
}

fn overwrite(target: &Target) {
    tcp::block_on(async {
        let link = target.lease(0).await;
        for address in (0..REGION_BYTES / 2).step_by(1 << 16) {
            link.write(address, &[7; 1 << 16], Flush::Yes).await.expect("the write has its space");
        }
    });
}

#[test]
#[ignore = "needs root, to mount a loop device"]
fn a_box_on_btrfs_writes_on_when_its_disk_is_full() {
    let (disk, config) = Disk::new("btrfs");
    let (running, target) = start(&config);
    overwrite(&target);
    disk.fill();
    (0..2).for_each(|_| overwrite(&target));
    assert_eq!(running.unreserved(), None);
}

#[test]
#[ignore = "needs root, to mount a loop device"]
fn a_box_on_btrfs_says_that_a_copy_is_not_reserved() {
    let (disk, config) = Disk::new("btrfs");
    let (running, target) = start(&config);
    overwrite(&target);
    drop(running);
    disk.shell("mv disk/region disk/old; cp --reflink=never disk/old disk/region");
    assert_eq!(start(&config).0.unreserved(), Some(Unreserved::CopiesOnBtrfs));
    disk.shell("touch disk/new; chattr +C disk/new; cp --reflink=never --preserve disk/region disk/new; mv disk/new disk/region");
    assert_eq!(start(&config).0.unreserved(), None);
    disk.shell("btrfs -q subvolume snapshot disk disk/snapshot");
    assert!(matches!(start(&config).0.unreserved(), Some(Unreserved::Shared(_))));
}

#[test]
#[ignore = "needs root, to mount a loop device"]
fn a_box_on_xfs_takes_back_the_blocks_that_it_shares_with_a_copy_or_says_that_it_cannot() {
    let (disk, config) = Disk::new("xfs");
    let (running, target) = start(&config);
    overwrite(&target);
    drop(running);
    disk.shell("cp --reflink=always disk/region disk/copy");
    let (running, target) = start(&config);
    disk.fill();
    overwrite(&target);
    assert_eq!(running.unreserved(), None);
    drop(running);

    disk.shell("truncate -s -8M disk/1M; cp --reflink=always disk/region disk/second");
    assert!(matches!(start(&config).0.unreserved(), Some(Unreserved::Shared(_))));
}
