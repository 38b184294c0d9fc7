//! What the scrub tells an operator.

use std::fs;
use std::os::unix::fs::FileExt;

use testkit::{Pool, eventually, metric};

#[test]
fn a_lost_value_that_nobody_reads_is_counted_and_logged() {
    let mut pool = Pool::start(&["--box-size", "16M", "--keys", "1024"]);
    let value = "<victim>".repeat(40);
    pool.run(&["put", "victim", &value]);
    pool.kill("mender0");
    for path in ["box0", "box1", "box2"].map(|name| pool.node(name).file.unwrap()) {
        let (region, file) = (fs::read(&path).unwrap(), fs::File::options().write(true).open(&path).unwrap());
        for (at, _) in region.windows(value.len()).enumerate().filter(|(_, it)| *it == value.as_bytes()) {
            file.write_all_at(b"damaged!", at as u64 + 100).unwrap();
        }
    }
    pool.revive("mender0");
    let mender = pool.node("mender0").addr;
    eventually("it is counted", || metric(&mender, "ppool_unrepaired_damage_total") > Some(0.0));
    eventually("it is logged", || {
        fs::read_to_string(pool.path("mender0.log")).unwrap().contains("not be repaired")
    });
    eventually("status says so", || pool.run(&["status"]).starts_with("LOST"));
    eventually("it says so to scripts", || {
        let status = pool.status();
        status["healthy"] == false && status["buckets_lost"] == 1
    });
    pool.run(&["salvage", "--all", "--accept-loss"]);
    eventually("it says so no longer", || pool.run(&["status"]).starts_with("healthy"));
}
