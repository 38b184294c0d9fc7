//! Whether this process may spend processor time on polling.
//!
//! A control group that has used its CPU quota is stopped for the rest of a period of 100 ms. Polling is charged like
//! work, and other processes may draw on the same quota. So no thread polls if the cores could use up the quota.

use std::fs::read_to_string;
use std::path::Path;
use std::sync::LazyLock;

use rustix::thread::sched_getaffinity;

/// The first call decides. It must come before its thread is pinned.
pub fn allows_polling() -> bool {
    static ALLOWS: LazyLock<bool> = LazyLock::new(|| {
        let cores = sched_getaffinity(None).map_or(u32::MAX, |allowed| allowed.count());
        let groups = read_to_string("/proc/self/cgroup").unwrap_or_default();
        let quota = quota_cores(Path::new("/sys/fs/cgroup"), &groups);
        if quota < cores.into() {
            tracing::info!(quota, cores, "the CPU quota is less than the cores, so no thread busy-polls");
        }
        quota >= cores.into()
    });
    *ALLOWS
}

/// The least quota of these `groups` and their ancestors, in either version of control groups. Infinite if there is none.
///
/// `available_parallelism` would not do: it calls half a core one.
fn quota_cores(root: &Path, groups: &str) -> f64 {
    let of_line = |line: &str| {
        let (controllers, group) = line.split_once(':')?.1.split_once(":/")?;
        let (mount, files) = match controllers {
            "" => (root.to_owned(), &["cpu.max"][..]),
            _ if controllers.split(',').any(|name| name == "cpu") => {
                (root.join("cpu"), &["cpu.cfs_quota_us", "cpu.cfs_period_us"][..])
            }
            _ => return None,
        };
        let of_group = |group: &Path| {
            let read = |file| read_to_string(mount.join(group).join(file)).ok();
            let text = files.iter().map(read).collect::<Option<Vec<_>>>()?.join(" ");
            // No quota is "max" or -1.
            let mut numbers = text.split_whitespace().map(|word| word.parse::<u64>().ok());
            Some(numbers.next()?? as f64 / numbers.next()?? as f64)
        };
        // A container may see its own group at the mount, under a path that is not there.
        Path::new(group).ancestors().filter_map(of_group).reduce(f64::min)
    };
    groups.lines().filter_map(of_line).fold(f64::INFINITY, f64::min)
}

#[test]
fn the_least_quota_above_a_group_counts_with_its_fraction() {
    let quota = |groups, files: &[(&str, &str)]| {
        let root = tempfile::tempdir().unwrap();
        for (file, text) in files {
            std::fs::create_dir_all(root.path().join(file).parent().unwrap()).unwrap();
            std::fs::write(root.path().join(file), text).unwrap();
        }
        quota_cores(root.path(), groups)
    };
    let nested =
        [("a/cpu.max", "50000 100000\n"), ("a/b/cpu.max", "200000 100000\n"), ("c/cpu.max", "max 100000\n")];
    assert_eq!(quota("0::/a/b\n", &nested), 0.5);
    assert_eq!(quota("0::/c\n", &nested), f64::INFINITY);
    assert_eq!(quota("0::/\n", &[("cpu.max", "150000 100000\n")]), 1.5);

    let first_version =
        |quota_us| [("cpu/cpu.cfs_quota_us", quota_us), ("cpu/cpu.cfs_period_us", "100000\n")];
    let groups = "3:cpuset:/\n2:cpu,cpuacct:/docker/1f\n0::/\n";
    assert_eq!(quota(groups, &first_version("25000\n")), 0.25);
    assert_eq!(quota(groups, &first_version("-1\n")), f64::INFINITY);
}
