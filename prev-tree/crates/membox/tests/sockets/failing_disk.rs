//! A real file system on a loop device, whose writes fail while its image is immutable.

use std::path::Path;
use std::process::Command;

use fabric::{Flush, tcp};
use membox::{Config, Error, Running};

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
fn a_box_ends_after_a_failed_sync_and_then_shows_only_what_its_disk_has() {
    restart_after_a_failed_sync(|running| assert!(matches!(running.wait(), Error::Sync(_))));
}

#[test]
#[ignore = "needs root, to mount a loop device"]
fn a_box_that_is_killed_before_it_reacts_to_a_failed_sync_shows_only_what_its_disk_has() {
    restart_after_a_failed_sync(drop);
}

fn restart_after_a_failed_sync(end: impl FnOnce(Running)) {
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
    end(running);

    let read_durably = || {
        let (_running, target) = start(&config);
        tcp::block_on(async { target.lease(0).await.read(0, 8, Flush::Yes).word().await.unwrap() })
    };
    let promised = read_durably();
    assert!(matches!(promised, 1 | 2), "the first swap was acknowledged");
    assert!(disk.shell("umount disk; mount -o loop image disk"));
    assert_eq!(read_durably(), promised);
}
