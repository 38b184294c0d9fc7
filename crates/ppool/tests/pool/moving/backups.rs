//! `backup`, `backups`, `prune`, and `import` from their directory.

use std::fs;
use std::sync::OnceLock;

use rustix::process::{Pid, Resource, Rlimit, Signal, prlimit};

use super::sale::{Sale, transfers_in};
use super::*;

/// A pool, its backups, and another pool to restore them into.
pub struct Vault {
    pub pool: Pool,
    pub spare: Pool,
    pub directory: String,
}

impl Vault {
    pub fn start(flags: &[&str]) -> Vault {
        let pool = start_patient(flags);
        Vault { directory: pool.path("backups"), pool, spare: start_patient(&["--allow-flush"]) }
    }

    /// Returns the backup's time.
    pub fn back_up(&self) -> String {
        let said = self.pool.run(&["backup", &self.directory]);
        said.split(' ').nth(2).unwrap().trim_end_matches(':').into()
    }

    pub fn keep_backing_up(&self, flags: &[&str]) -> Process {
        let mut command =
            self.pool.command(&[&["backup", &self.directory, "--every", "0.2"], flags].concat());
        Process::spawn_logged(&mut command, self.pool.path("backup.log").as_ref()).unwrap()
    }

    pub fn times(&self) -> Vec<String> {
        let listed = String::from_utf8(finish(&mut ppool(&["backups", &self.directory])).stdout).unwrap();
        listed.lines().map(|line| line.split(' ').next().unwrap().into()).collect()
    }

    pub fn files(&self) -> Vec<String> {
        let paths = fs::read_dir(&self.directory).into_iter().flatten().map(|it| it.unwrap().path());
        let mut files =
            Vec::from_iter(paths.map(|it| it.display().to_string()).filter(|it| !it.ends_with(".lock")));
        files.sort();
        files
    }

    /// Waits for a backup that has begun after this call.
    pub fn await_next(&self) {
        let number =
            || self.files().last().map_or(0, |it| it[self.directory.len() + 1..][..9].parse().unwrap());
        let before: u64 = number();
        eventually("there is a later backup", || number() >= before + 2);
    }

    pub fn restore(&self, flags: &[&str]) -> Redis {
        let mut redis = self.spare.redis();
        assert!(patiently(&mut redis, [words("FLUSHALL")])[0].is_ok());
        self.spare.run(&[&["import", &self.directory], flags].concat());
        redis
    }

    #[track_caller]
    pub fn assert_latest_is_equal(&self) {
        assert_same(contents(&mut self.restore(&[])), contents(&mut self.pool.redis()));
    }

    pub fn tell(&self, commands: impl IntoIterator<Item = Words>) {
        for some in Vec::from_iter(commands).chunks(500) {
            patiently(&mut self.pool.redis(), some.to_vec());
        }
    }
}

#[test]
fn each_backup_restores_its_own_time_also_after_a_prune() {
    let (vault, mut points) = (Vault::start(&[]), Vec::new());
    let crowd = |keys: std::ops::Range<u32>, command: &str| {
        Vec::from_iter(keys.map(|it| words(&command.replace('#', &it.to_string()))))
    };
    let changes = [
        [specimens(3000), crowd(0..200, "SET {crowd}# 1")].concat(),
        [traffic(1, 500), crowd(200..400, "SET {crowd}# 2"), crowd(0..2000, "LPOP l5")].concat(),
        [crowd(100..300, "DEL {crowd}#"), ["RENAME z5 moved", "DEL s5", "PERSIST v1"].map(words).to_vec()]
            .concat(),
        [traffic(2, 500), crowd(150..250, "SET {crowd}# 3"), crowd(0..500, "HSET h5 field# new")].concat(),
    ];
    for commands in changes {
        vault.tell(commands);
        points.push((vault.back_up(), contents(&mut vault.pool.redis())));
    }
    assert_eq!(vault.times(), Vec::from_iter(points.iter().map(|(time, _)| time.clone())));
    for first in [0, 2] {
        succeeds(&mut ppool(&["prune", &vault.directory, "--before", &points[first].0]));
        assert_eq!(vault.files().len(), points.len() - first);
        for (time, then) in &points[first..] {
            assert_same(contents(&mut vault.restore(&["--at", time])), then.clone());
        }
    }
    refuses(
        &mut vault.spare.command(&["import", &vault.directory, "--at", &points[1].0]),
        "no backup that is so old",
    );
    vault.tell(traffic(3, 200));
    vault.back_up();
    assert!(vault.files()[2].ends_with(".diff"));
    vault.assert_latest_is_equal();
}

/// A pool that is made for so many `keys`, with a list of 4 MB and one backup.
fn with_a_ledger(keys: &str) -> Vault {
    let vault = Vault::start(&["--keys", keys]);
    vault.tell((0..40).map(|_| [words("RPUSH ledger"), vec![vec![b'x'; 1000]; 100]].concat()));
    vault.pool.redis().write(0..500, 0, 100);
    vault.back_up();
    vault
}

/// A bucket is copied whole, so the ledger's partition must have more buckets than that has nodes.
#[test]
fn a_difference_has_only_the_changes_of_a_large_collection() {
    let vault = with_a_ledger("200000");
    vault.tell([words("RPUSH ledger last")]);
    vault.back_up();
    let [full, difference] = [0, 1].map(|it| fs::metadata(&vault.files()[it]).unwrap().len());
    assert!(full > 4_000_000 && difference < full / 10, "{full} and {difference}");
    vault.assert_latest_is_equal();
}

#[test]
fn differences_follow_a_doubling() {
    let vault = with_a_ledger("1024");
    let buckets = || vault.pool.status()["buckets"].as_u64().unwrap();
    let (before, _backup) = (buckets(), vault.keep_backing_up(&[]));
    vault.pool.redis().write(500..before as u32 * 2, 0, 10);
    eventually("the index has doubled", || buckets() > before);
    vault.pool.redis().delete(0..300);
    vault.await_next();
    vault.assert_latest_is_equal();
}

#[test]
fn every_backup_is_of_one_instant_while_nodes_and_the_backup_are_killed_amid_a_sale() {
    let mut vault = Vault::start(&[]);
    vault.pool.redis().write(0..3000, 0, 100);
    let (sale, mut backup) = (Sale::start(&vault.pool), vault.keep_backing_up(&[]));
    for name in ["box0", "mender0", "box2", "meta0"] {
        vault.await_next();
        vault.pool.kill(name);
        backup.signal(Signal::KILL).unwrap();
        backup.0.wait().unwrap();
        backup = vault.keep_backing_up(&[]);
        vault.await_next();
        let mut command = vault.pool.node(name).command();
        vault.pool.spawn(name, &mut command);
        vault.pool.wait_until_healthy();
    }
    sale.finish();
    vault.await_next();
    backup.signal(Signal::TERM).unwrap();
    assert!(backup.0.wait().unwrap().success());

    assert_eq!(vault.files().iter().filter(|it| it.ends_with(".full")).count(), 1);
    let times = vault.times();
    let restored = |time: &String| transfers_in(&mut vault.restore(&["--at", time, "--match", "sale:*"]));
    let counts = Vec::from_iter(times.iter().step_by(times.len() / 16 + 1).map(restored));
    assert!(counts.is_sorted() && counts[0] < counts[counts.len() - 1], "{counts:?}");
    vault.assert_latest_is_equal();
}

#[test]
fn a_backup_whose_disk_is_full_spoils_none_and_goes_on_when_there_is_room() {
    let vault = Vault::start(&[]);
    vault.pool.redis().write(0..1000, 0, 1000);
    let (first, metrics) = (vault.back_up(), free_address());
    vault.pool.redis().write(0..1000, 1, 1000);
    let ppool = vault.pool.command(&["backup", &vault.directory, "--every", "0.2", "--metrics", &metrics]);
    let mut limited = Command::new("sh");
    limited
        .args(["-c", "trap '' XFSZ; ulimit -S -f 400; exec \"$@\"", "sh"])
        .arg(ppool.get_program())
        .args(ppool.get_args());
    let log = vault.pool.path("backup.log");
    let backup = Process::spawn_logged(&mut limited, log.as_ref()).unwrap();
    eventually("it says why it fails", || fs::read_to_string(&log).unwrap().contains("cannot write to"));
    assert_eq!(vault.times(), [first]);
    vault.restore(&[]).verify(0..1000, 0, 1000);
    eventually("it counts its failures", || metric(&metrics, "ppool_backup_failures_total") > Some(0.0));

    let unlimited = Rlimit { current: None, maximum: None };
    prlimit(Pid::from_raw(backup.pid() as i32), Resource::Fsize, unlimited).unwrap();
    vault.await_next();
    vault.restore(&[]).verify(0..1000, 1, 1000);
    assert!(metric(&metrics, "ppool_backup_lag_seconds") > Some(0.0));
}

#[test]
fn the_matching_keys_are_put_back_into_the_pool_and_others_are_left_alone() {
    let vault = Vault::start(&[]);
    let mut wire = Wire::connect(&vault.pool.node("gateway0").addr);
    wire.ask_for_patience();
    wire.expect("MSET wallet:1 10 wallet:2 20 seat:1 free => +OK \n RPUSH ledger a => :1");
    wire.expect("SELECT 3 => +OK \n SET wallet:1 30 => +OK \n SELECT 0 => +OK");
    let time = vault.back_up();
    wire.expect("SELECT 3 => +OK \n RENAME wallet:1 wallet:2 => +OK \n SELECT 0 => +OK");
    wire.expect("MSET wallet:1 0 wallet:3 99 seat:1 sold seat:2 sold => +OK \n DEL wallet:2 ledger => :2");
    vault.back_up();
    let import = ["import", &vault.directory, "--at", &time, "--match", "wallet:*", "--match", "ledger"];
    assert!(vault.pool.run(&import).contains("imported 4 keys"));
    wire.expect(
        "GET wallet:1 => $2 10 \n GET wallet:2 => $2 20 \n LLEN ledger => :1 \n EXISTS wallet:3 => :1",
    );
    assert!(vault.pool.run(&[&import[..], &["--delete-others"]].concat()).contains("deleted 2 other keys"));
    wire.expect("EXISTS wallet:3 => :0 \n GET seat:1 => $4 sold \n EXISTS wallet:1 wallet:2 seat:2 => :3");
    wire.expect("SELECT 3 => +OK \n GET wallet:1 => $2 30 \n EXISTS wallet:2 => :0");
}

#[test]
fn old_backups_are_pruned_while_new_ones_are_made() {
    let vault = Vault::start(&[]);
    vault.pool.redis().write(0..500, 0, 100);
    let _backup = vault.keep_backing_up(&["--keep", "1s"]);
    for round in 1..3 {
        vault.await_next();
        let last = vault.files().pop().unwrap();
        vault.pool.redis().write(0..100, round, 100);
        eventually("it is pruned", || vault.files().first().is_some_and(|it| *it > last));
    }
    vault.await_next();
    vault.assert_latest_is_equal();
}

#[test]
fn a_damaged_or_missing_file_is_named_changes_nothing_and_is_not_built_on() {
    let vault = Vault::start(&[]);
    let times = Vec::from_iter((0..3).map(|round| {
        vault.pool.redis().write(0..200, round, 100);
        vault.back_up()
    }));
    let (middle, import) = (&vault.files()[1], ["import", &vault.directory]);
    let mut bytes = fs::read(middle).unwrap();
    bytes[100] ^= 1;
    fs::write(middle, bytes).unwrap();
    refuses(&mut vault.spare.command(&import), &format!("{middle}: it is damaged"));
    refuses(&mut ppool(&["prune", &vault.directory, "--before", &times[2]]), "nothing was pruned");
    let verified = finish(&mut ppool(&["backups", &vault.directory, "--verify"]));
    let lost = String::from_utf8(verified.stdout).unwrap().matches("LOST").count();
    assert_eq!((verified.status.code(), lost), (Some(1), 2));
    fs::remove_file(middle).unwrap();
    refuses(&mut vault.spare.command(&import), "rests on number 2");
    assert_eq!(vault.spare.check()["keys"], 0);
    vault.restore(&["--at", &times[0]]).verify(0..200, 0, 100);

    let _backup = vault.keep_backing_up(&[]);
    vault.await_next();
    vault.assert_latest_is_equal();
    let base = vault.files().into_iter().rfind(|it| it.ends_with(".full")).unwrap();
    fs::remove_file(&base).unwrap();
    eventually("there is another full one", || {
        vault.files().iter().any(|it| *it > base && it.ends_with(".full"))
    });
    vault.assert_latest_is_equal();
}

#[test]
fn bad_input_to_a_backup_or_a_restore_changes_nothing() {
    let vault = Vault::start(&[]);
    let (directory, empty, file) =
        (&vault.directory[..], &vault.pool.path(""), &vault.pool.path("pool.toml"));
    refuses(&mut ppool(&["backup", directory, "--pool", "/nonexistent"]), "no pool file");
    for (flags, words) in [(["--every", "0"], "at least 0.1"), (["--keep", "soon"], "like 90s")] {
        refuses(vault.pool.command(&["backup", directory]).args(flags), words);
    }
    assert!(!fs::exists(directory).unwrap());
    refuses(&mut vault.pool.command(&["backup", file]), "cannot keep backups in");
    vault.pool.redis().write(0..10, 0, 10);
    let backup = vault.keep_backing_up(&[]);
    vault.await_next();
    refuses(&mut vault.pool.command(&["backup", directory]), "another `ppool backup`");
    drop(backup);
    let files = vault.files();
    refuses(&mut vault.spare.command(&["backup", directory]), "backups of another pool");
    refuses(&mut ppool(&["prune", empty, "--before", "5"]), "has no backup");
    for (args, words) in [
        (&[directory, "--at", "2020-01-01 10:00"][..], "with its zone"),
        (&[directory, "--at", "9000000000"], "yet to come"),
        (&[directory, "--delete-others"], "--match"),
        (&[directory, "--match", &"?".repeat(300)], "at most 256 bytes"),
        (&[empty], "has no backup"),
        (&[file, "--at", "5"], "--at needs a directory"),
    ] {
        refuses(vault.spare.command(&["import"]).args(args), words);
    }
    assert_eq!((vault.files(), vault.spare.check()["keys"].as_u64()), (files, Some(0)));
}

#[test]
fn the_lag_of_a_backup_that_starts_again_counts_from_the_last_point() {
    let vault = Vault::start(&[]);
    vault.pool.redis().write(0..10, 0, 10);
    vault.back_up();
    let (made, metrics) = (std::time::Instant::now(), free_address());
    eventually("the point has some age", || made.elapsed().as_secs() >= 1);
    // No point can be written.
    let ppool = vault.pool.command(&["backup", &vault.directory, "--every", "0.2", "--metrics", &metrics]);
    let mut limited = Command::new("sh");
    limited
        .args(["-c", "trap '' XFSZ; ulimit -f 0; exec \"$@\"", "sh"])
        .arg(ppool.get_program())
        .args(ppool.get_args());
    let mut backup = Process::spawn(limited.stderr(std::process::Stdio::null())).unwrap();
    eventually("it has failed", || metric(&metrics, "ppool_backup_failures_total") > Some(0.0));
    let age = made.elapsed().as_secs_f64();
    assert!(metric(&metrics, "ppool_backup_lag_seconds").unwrap() > age - 0.5);
    backup.signal(Signal::TERM).unwrap();
    assert_eq!(backup.0.wait().unwrap().code(), Some(2));
}

#[test]
fn a_copier_that_holds_the_lock_keeps_every_file_and_holds_no_backup_up() {
    let vault = Vault::start(&[]);
    vault.back_up();
    let (listed, lock) = (vault.files(), fs::File::open(format!("{}/points.lock", vault.directory)).unwrap());
    lock.lock_shared().unwrap();
    let _backup = vault.keep_backing_up(&["--keep", "1s"]);
    let said = || fs::read_to_string(vault.pool.path("backup.log")).unwrap();
    eventually("a prune waits", || said().contains("waiting until nobody reads"));
    vault.await_next();
    assert_eq!(vault.files()[0], listed[0]);
    drop(lock);
    eventually("it is pruned", || !vault.files().contains(&listed[0]));
}

/// The copier lists the files before a prune, and reads them after it. No order of reading can do worse.
#[test]
fn a_copier_without_the_lock_gets_every_point_that_keep_has_not_given_up() {
    let (vault, mut round) = (Vault::start(&[]), 0);
    vault.pool.redis().write(0..500, 0, 100);
    vault.back_up();
    for _ in 0..3 {
        let (mut listed, mut times) = (Vec::new(), Vec::new());
        eventually("it is pruned", || {
            round += 1;
            vault.pool.redis().write(0..10, round, 100);
            vault.pool.run(&["backup", &vault.directory]);
            (listed, times) = (vault.files(), vault.times());
            vault.pool.run(&["backup", &vault.directory, "--keep", "1s"]);
            vault.files()[0] != listed[0]
        });
        let copy = copy_what_is_left(&vault, &listed);
        times.retain(|time| vault.times().contains(time));
        let verified = succeeds(&mut ppool(&["backups", &copy, "--verify"]));
        assert_eq!(Vec::from_iter(verified.lines().map(|line| line.split(' ').next().unwrap())), times);
        vault.spare.run(&["import", &copy]);
        assert_same(contents(&mut vault.spare.redis()), contents(&mut vault.pool.redis()));
    }
}

/// docs/known-issues.md. The full point that this prune makes is not on the copier's list.
#[test]
#[should_panic(expected = "the copy cannot be restored")]
fn a_copier_without_the_lock_gets_every_point_that_a_prune_by_hand_has_not_given_up() {
    let vault = Vault::start(&[]);
    let (times, listed) = ([(); 3].map(|()| vault.back_up()), vault.files());
    succeeds(&mut ppool(&["prune", &vault.directory, "--before", &times[1]]));
    let imported = finish(&mut vault.spare.command(&["import", &copy_what_is_left(&vault, &listed)]));
    assert!(imported.status.success(), "the copy cannot be restored");
}

/// Returns a new directory with those of the `listed` files that still exist.
fn copy_what_is_left(vault: &Vault, listed: &[String]) -> String {
    let copy = vault.pool.path("copy");
    _ = fs::remove_dir_all(&copy);
    fs::create_dir(&copy).unwrap();
    for file in listed.iter().filter(|file| fs::exists(file).unwrap()) {
        fs::copy(file, file.replace(&vault.directory, &copy)).unwrap();
    }
    copy
}

/// Holds the pool's cut until a backup has met it, which must then wait. `begin` is called once it is held.
fn hold_cut(vault: &Vault, begin: impl Fn()) {
    let said = || fs::read_to_string(vault.pool.path("backup.log")).unwrap();
    crate::salvage::with_server(&vault.pool, async |server| {
        let hold = async |_| {
            begin();
            while !said().contains("waiting for another") && !said().contains("another export") {
                tokio::time::sleep(std::time::Duration::from_millis(20)).await;
            }
            Ok::<_, client::internal::ExportError>(server.node().map().version)
        };
        while server.at_one_instant(rand::random, hold, std::future::pending()).await.is_err() {}
    });
    assert!(said().contains("waiting for another"), "{}", said());
}

#[test]
fn a_single_backup_takes_its_turn_beside_another_cut() {
    let (vault, backup) = (Vault::start(&[]), OnceLock::new());
    let spawn = || {
        let mut command = vault.pool.command(&["backup", &vault.directory]);
        Process::spawn_logged(&mut command, vault.pool.path("backup.log").as_ref()).unwrap()
    };
    hold_cut(&vault, || _ = backup.get_or_init(spawn));
    assert!(backup.into_inner().unwrap().0.wait().unwrap().success());
    assert_eq!(vault.times().len(), 1);
}

#[test]
fn a_backup_takes_its_turn_beside_another_cut_and_ends_when_its_pool_is_made_anew() {
    let vault = Vault::start(&[]);
    let said = || fs::read_to_string(vault.pool.path("backup.log")).unwrap();
    let mut backup = vault.keep_backing_up(&[]);
    hold_cut(&vault, || {});

    let next = vault.pool.path("next.toml");
    fs::copy(vault.spare.path("pool.toml"), &next).unwrap();
    fs::rename(next, vault.pool.path("pool.toml")).unwrap();
    eventually("it has ended", || backup.ended().unwrap().is_some());
    assert!(said().contains("error: the pool has been made anew"), "{}", said());
}

#[test]
fn a_backup_whose_clock_is_ahead_prunes_no_recent_point() {
    let vault = Vault::start(&[]);
    let times = [(); 3].map(|()| vault.back_up());
    let backup = || vault.pool.command(&["backup", &vault.directory, "--keep", "7d"]);
    // Then its clock and the gateway's are tied.
    ["meta0", "mender0"].into_iter().for_each(|name| vault.pool.kill(name));
    crate::clocks::set_wrong_clock(&vault.pool, 30 * 24 * crate::clocks::HOUR_S);
    succeeds(&mut crate::clocks::with_wrong_clock(&vault.pool, backup()));
    // This one looks for a prune before it has made a point.
    let _backup = vault.keep_backing_up(&["--keep", "7d"]);
    vault.await_next();
    assert_eq!(vault.times()[..3], times);
}

#[test]
fn a_restore_that_has_no_room_for_both_values_of_a_large_collection_changes_nothing() {
    let vault = Vault::start(&["--box-size", "64M"]);
    let status = vault.pool.status();
    let pushes = status["capacity_bytes"].as_u64().unwrap() / 3 * 55 / 100 / 100_000;
    (0..pushes).for_each(|_| vault.tell([[words("RPUSH ledger"), vec![vec![b'x'; 1000]; 100]].concat()]));
    vault.tell([words("SET wallet 100")]);
    vault.back_up();
    vault.tell([words("SET wallet 0")]);
    refuses(
        &mut vault.pool.command(&["import", &vault.directory]),
        "\"ledger\" side by side, so nothing was imported",
    );
    assert_eq!(vault.pool.run(&["get", "wallet"]).trim_end(), "0");
}
