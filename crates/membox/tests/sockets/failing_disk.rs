//! A real file system on a loop device, whose writes fail while its image is immutable.

use std::path::Path;
use std::process::Command;

use fabric::{Flush, tcp};
use membox::Config;

use crate::{ON_DISK, config, start};

struct Disk<'a>(&'a Path);

impl Disk<'_> {
    fn shell(&self, script: &str) -> bool {
        Command::new("sh").args(["-ec", script]).current_dir(self.0).status().unwrap().success()
    }
}

impl Drop for Disk<'_> {
    fn drop(&mut self) {
        self.shell("chattr -i image; umount disk");
    }
}

#[test]
#[ignore = "needs root, to mount a loop device"]
fn a_box_that_restarts_after_a_failed_sync_shows_only_what_its_disk_has() {
    let (directory, config) = config(ON_DISK);
    let disk = Disk(directory.path());
    let config = Config { file: directory.path().join("disk/region"), ..config };
    assert!(disk.shell("mkdir disk; mkfs.ext4 -q -O ^has_journal image 16M; mount -o loop image disk"));

    let (running, target) = start(&config);
    tcp::block_on(async {
        let link = target.lease(0).await;
        assert_eq!(link.cas(0, 0, 1, Flush::Yes).word().await, Ok(0));
        assert!(disk.shell("sync -f disk; chattr +i image"));
        assert!(link.cas(0, 1, 2, Flush::Yes).await.is_err());
    });
    assert!(disk.shell("chattr -i image"));
    // The box is killed before it can react to the failure.
    drop(running);

    let read_durably = || {
        let (_running, target) = start(&config);
        tcp::block_on(async { target.lease(0).await.read(0, 8, Flush::Yes).word().await.unwrap() })
    };
    let promised = read_durably();
    assert!(disk.shell("umount disk; mount -o loop image disk"));
    assert_eq!(read_durably(), promised);
}
