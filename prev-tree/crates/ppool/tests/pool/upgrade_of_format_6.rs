//! What an upgrade believes of format 6. Commit 882a5aae wrote these pools through `up`, with three boxes and a witness-only one.
//!
//! In `format-6-box-out`, `box0` was killed, and keys were then written and deleted. So it lags, and the others have commit notes.
//! All nodes were killed amid transactions and an export. `box1.earlier` is from before that outage, and the other files are
//! as in [`upgrade`](crate::upgrade).

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;

use former::{Error, Header, Region, Trust};
use testkit::{Pool, Wire, refuses, succeeds};

use crate::format::{contents, expect_all, unpack};
use crate::upgrade::{assert_answers_as_the_former_release, assert_has_all_acknowledged_writes};
use crate::upgrade::{assert_is_refused_and_left_alone, on_free_ports, upgrade};

/// Where a file has its notes of other boxes.
const NOTES_AT: u64 = 4096 + 2048;
const ALL: [&str; 4] = ["box0.region", "box1.region", "box2.region", "witness0.region"];

/// The values of the keys that no write was changing when the pool was killed.
fn quiet_keys(pool: &Pool, names: &[&str], trust: Trust) -> Result<BTreeMap<Vec<u8>, Vec<u8>>, Error> {
    let open = |name: &&str| {
        let file = pool.path(name);
        Region::open(file.as_ref(), Header::of(file.as_ref()).unwrap().unwrap()).unwrap()
    };
    let (old, mut keys) = (former::Pool::open(names.iter().map(open).collect(), trust)?, BTreeMap::new());
    for partition in 0..old.partitions() {
        old.walk(partition, |key| !key.name.starts_with(b"p") || keys.insert(key.name, key.value).is_none())?;
    }
    Ok(keys)
}

/// The same by `contents.txt`.
fn expected(pool: &Pool) -> BTreeMap<Vec<u8>, Vec<u8>> {
    let present = |line: &str| match Vec::from_iter(line.split(' '))[..] {
        ["GET", key, "=>", _, value] if key.starts_with('p') => Some((key.into(), value.into())),
        _ => None,
    };
    contents(pool).lines().filter_map(present).collect()
}

#[track_caller]
fn assert_is_read_whole(pool: &Pool, names: &[&str], trust: Trust) {
    let keys = quiet_keys(pool, names, trust).unwrap();
    assert!(keys.len() >= 300 && keys == expected(pool), "{names:?} are misread");
}

#[track_caller]
fn assert_is_refused(pool: &Pool, names: &[&str], trust: Trust, words: &str) {
    let error = quiet_keys(pool, names, trust).map(|keys| keys.len()).unwrap_err().to_string();
    assert!(error.contains(words), "{error}");
}

#[test]
fn up_takes_a_pool_across_that_was_written_with_a_box_out() {
    let mut pool = on_free_ports(unpack("format-6-box-out"));
    assert_answers_as_the_former_release(&mut pool);
    let log = fs::read_to_string(pool.path("up.log")).unwrap();
    assert!(log.contains("keys from region format 6 to"), "{log}");
    let witness = Header::of(pool.path("witness0.region").as_ref()).unwrap().unwrap();
    assert_eq!(witness.format, u64::from(layout::FORMAT_VERSION));
}

#[test]
fn any_one_file_may_be_missing_though_a_replica_lags() {
    let pool = unpack("format-6-box-out");
    for missing in ALL {
        assert_is_read_whole(
            &pool,
            &Vec::from_iter(ALL.into_iter().filter(|&it| it != missing)),
            Trust::Refuse,
        );
    }
}

#[test]
fn two_disks_without_their_witnesses_are_believed_only_if_the_operator_says_so() {
    let mut pool = on_free_ports(unpack("format-6-box-out"));
    ["box2.region", "witness0.region"].iter().for_each(|name| fs::remove_file(pool.path(name)).unwrap());
    assert_is_refused_and_left_alone(&pool, "has too few of its witnesses' files here");
    succeeds(upgrade(&pool).arg("--accept-loss"));
    assert_has_all_acknowledged_writes(&mut pool);
}

/// The old disk and the one that lags agree with each other. That one loses its notes, so only the witness-only box tells.
#[test]
fn an_old_disk_is_exposed_by_a_witness() {
    let pool = unpack("format-6-box-out");
    assert_is_read_whole(&pool, &["box0.region", "box1.earlier", "box2.region"], Trust::Refuse);
    assert_is_read_whole(
        &pool,
        &["box0.region", "box1.earlier", "box1.region", "witness0.region"],
        Trust::Refuse,
    );
    File::options()
        .write(true)
        .open(pool.path("box0.region"))
        .unwrap()
        .write_all_at(&[0; 1024], NOTES_AT)
        .unwrap();
    for trust in [Trust::Refuse, Trust::DoubtedDisks] {
        assert_is_refused(
            &pool,
            &["box0.region", "box1.earlier", "witness0.region"],
            trust,
            "has an old disk",
        );
    }
    assert_is_refused(&pool, &["box0.region", "box1.earlier"], Trust::Refuse, "may be old");
}

/// Each slot that was empty in the earlier image goes back to that. Its disk still passes, and agrees with the one that lags.
#[test]
fn a_commit_note_exposes_a_slot_that_has_gone_back() {
    let pool = unpack("format-6-box-out");
    let [earlier, now] = ["box1.earlier", "box1.region"].map(|name| fs::read(pool.path(name)).unwrap());
    let file = File::options().write(true).open(pool.path("box1.region")).unwrap();
    for ((at, slot), later) in (0..).step_by(32).zip(earlier.chunks(32)).zip(now.chunks(32)) {
        // A folded head has its top bit set, and stands again in the word beside it.
        if slot[7] >= 0x80 && slot[..8] == slot[8..16] && slot != later {
            file.write_all_at(slot, at).unwrap();
        }
    }
    assert_is_read_whole(&pool, &ALL, Trust::Refuse);
    assert_is_read_whole(&pool, &ALL[1..], Trust::Refuse);
    for trust in [Trust::Refuse, Trust::DoubtedDisks] {
        assert_is_refused(
            &pool,
            &["box0.region", "box1.region", "witness0.region"],
            trust,
            "a commit note names",
        );
    }
}

/// All but `box2` were put back to a copy, and then took writes. That box has the latest map, notch and ranks.
#[test]
fn a_disk_that_a_restore_gave_up_undoes_no_write() {
    let mut pool = on_free_ports(unpack("format-6-restored"));
    let said = testkit::finish(&mut upgrade(&pool));
    assert!(String::from_utf8_lossy(&said.stderr).contains("a restore has given up"), "{said:?}");
    pool.open(&[]);
    expect_all(&mut Wire::connect(&pool.node("gateway0").addr), &contents(&pool));
}

/// Commit d7466306 wrote it.
#[test]
fn the_other_format_6_is_refused_and_left_alone() {
    let pool = on_free_ports(unpack("format-6-unreleased"));
    assert_is_refused_and_left_alone(&pool, "made by an unreleased build");
    refuses(upgrade(&pool).arg("--accept-loss"), "made by an unreleased build");
    assert_is_refused(&pool, &ALL[1..], Trust::DoubtedDisks, "made by an unreleased build");
}
