//! `follow`.

use std::fs;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use rustix::process::Signal;

use super::*;

struct Follower {
    process: Process,
    log: String,
}

impl Pair {
    fn follow_command(&self, flags: &[&str]) -> Command {
        self.pool.command(&[&["follow", &self.address, "--threads", "2"], flags].concat())
    }

    fn begin_to_follow(&self, flags: &[&str]) -> Follower {
        let log = self.pool.path(&format!("follow-{}.log", rand::random::<u32>()));
        let process = Process::spawn_logged(&mut self.follow_command(flags), log.as_ref()).unwrap();
        Follower { process, log }
    }

    /// Returns once it has caught up.
    fn follow(&self, flags: &[&str]) -> Follower {
        let mut follower = self.begin_to_follow(flags);
        follower.await_lines("caught up", 1);
        follower
    }

    /// Waits until the pool has all of the peer's writes.
    fn settle(&self) {
        let mut theirs = self.theirs();
        theirs.call(&["INCR", "settled"]);
        eventually("the pool has caught up", || theirs.call(&["WAIT", "1", "1000"]) == Reply::Integer(1));
    }
}

impl Follower {
    fn count(&self, start: &str) -> usize {
        fs::read_to_string(&self.log).unwrap().lines().filter(|line| line.starts_with(start)).count()
    }

    #[track_caller]
    fn await_lines(&mut self, start: &str, count: usize) {
        eventually(start, || {
            assert_eq!(self.process.ended().unwrap(), None);
            self.count(start) >= count
        });
    }

    #[track_caller]
    fn ends_with(mut self, code: i32, words: &str) {
        eventually("it has ended", || self.process.ended().unwrap().is_some());
        let log = fs::read_to_string(&self.log).unwrap();
        assert!(self.process.ended().unwrap().unwrap().code() == Some(code) && log.contains(words), "{log}");
    }

    fn signal(&mut self, signal: Signal) {
        self.process.signal(signal).unwrap();
    }

    #[track_caller]
    fn stop(mut self) {
        self.signal(Signal::TERM);
        self.ends_with(0, "stopped");
    }
}

fn any_pair() -> Option<Pair> {
    Some(Pair::start(&peers().pop()?))
}

#[test]
fn the_pool_ends_equal_to_its_source() {
    for program in peers() {
        let pair = Pair::start(&program);
        pair.theirs().pipeline(specimens(200));
        let follower = pair.follow(&[]);
        pair.assert_equal();
        pair.theirs().pipeline(traffic(1, 1500));
        pair.settle();
        pair.assert_equal();
        pair.tell("SET gone 1, MULTI, SET too 1, FLUSHALL, SET kept 1, EXEC");
        pair.theirs().pipeline(traffic(2, 300));
        follower.stop();
        pair.assert_equal();
        pair.pool.assert_sound();
    }
}

#[test]
fn no_write_is_lost_or_repeated_when_the_link_the_follower_or_the_source_dies() {
    let Some(mut pair) = any_pair() else { return };
    pair.tell("SET first 1, SET second 2");
    let mut follower = pair.follow(&[]);
    pair.theirs()
        .pipeline([traffic(1, 300), vec![words("CLIENT KILL TYPE replica")], traffic(2, 300)].concat());
    follower.await_lines("caught up", 2);
    pair.settle();
    pair.assert_equal();
    assert_eq!(follower.count("imported"), 1);

    pair.theirs().pipeline(traffic(3, 300));
    drop(follower);
    pair.theirs().pipeline([traffic(4, 300), vec![words("DEL first")]].concat());
    let mut follower = pair.follow(&[]);
    pair.assert_equal();

    // The source comes back without its last writes.
    pair.tell("SAVE, DEL second, SET third 3");
    pair.theirs().pipeline(traffic(5, 300));
    pair.settle();
    pair.pool.kill("peer");
    pair.start_peer();
    pair.theirs().pipeline(traffic(6, 300));
    follower.await_lines("caught up", 2);
    follower.stop();
    pair.assert_equal();
}

#[test]
fn no_write_is_lost_or_repeated_when_boxes_die() {
    let Some(mut pair) = any_pair() else { return };
    let follower = pair.follow(&[]);
    pair.theirs().pipeline(traffic(1, 2000));
    ["box0", "box1"].into_iter().for_each(|name| pair.pool.kill(name));
    pair.theirs().pipeline(traffic(2, 300));
    ["box0", "box1"].into_iter().for_each(|name| pair.pool.revive(name));
    pair.pool.wait_until_healthy();
    follower.stop();
    pair.assert_equal();
}

#[test]
fn a_follower_that_is_far_behind_keeps_the_order_of_each_key() {
    let Some(pair) = any_pair() else { return };
    let follower = pair.follow(&[]);
    ["box0", "box1"].into_iter().for_each(|name| pair.pool.freeze(name));
    let counts =
        (0..12_000).map(|turn| words(&format!("{} k{} {turn}", ["APPEND", "SET"][turn % 7 / 6], turn % 500)));
    pair.theirs().pipeline(counts.chain(traffic(1, 300)));
    // So long a wait is what makes it hurry.
    std::thread::sleep(std::time::Duration::from_millis(1100));
    ["box0", "box1"].into_iter().for_each(|name| pair.pool.thaw(name));
    follower.stop();
    pair.assert_equal();
}

#[test]
fn readers_see_each_transaction_whole_and_no_write_before_an_earlier_one() {
    let Some(pair) = any_pair() else { return };
    pair.tell("MSET debit 0 credit 0 ticket 0");
    let (_follower, is_over, mut seen) =
        (pair.follow(&["--never-hurry"]), AtomicBool::new(false), Vec::new());
    let (mut ours, mut theirs) = (pair.pool.redis(), pair.theirs());
    std::thread::scope(|scope| {
        scope.spawn(|| {
            for _ in (0..50_000).take_while(|_| !is_over.load(Relaxed)) {
                theirs.pipeline(["MULTI", "DECR debit", "INCR credit", "EXEC", "INCR ticket"].map(words));
                std::thread::sleep(std::time::Duration::from_millis(2));
            }
        });
        eventually("many states have been seen", || {
            let state =
                items(patiently(&mut ours, [words("MGET debit credit ticket")]).remove(0)).into_iter();
            seen.push(Vec::from_iter(
                state.map(|it| String::from_utf8(text(it)).unwrap().parse::<i64>().unwrap()),
            ));
            seen.dedup();
            seen.len() == 20
        });
        is_over.store(true, Relaxed);
    });
    assert!(seen.iter().all(|it| it[0] == -it[1] && matches!(it[1] - it[2], 0 | 1)), "{seen:?}");
}

#[test]
fn a_key_that_expires_in_the_pool_before_its_renewal_arrives_comes_back_whole() {
    let Some(pair) = any_pair() else { return };
    let mut follower = pair.follow(&[]);
    // To the follower, a key that has expired is just one that is gone. So a delete stands for that, and no test waits.
    pair.tell(
        "HSET session user ada, EXPIRE session 9000, RPUSH jobs a b c, EXPIRE jobs 9000, SET hits 5 EX 9000",
    );
    pair.settle();
    follower.signal(Signal::STOP);
    patiently(&mut pair.pool.redis(), [words("DEL session jobs hits")]);
    pair.tell("HSET session seat 7, PERSIST session, RPOPLPUSH jobs taken, RPOPLPUSH taken done, INCR hits");
    follower.signal(Signal::CONT);
    pair.settle();
    pair.assert_equal();

    follower.signal(Signal::STOP);
    pair.tell("MULTI, SET lock me PX 20, APPEND lock !, PERSIST lock, SET sign 1 PX 20, EXEC");
    eventually("that deadline has passed", || pair.theirs().call(&["GET", "sign"]) == Reply::Nil);
    follower.signal(Signal::CONT);
    follower.stop();
    pair.assert_equal();
}

#[test]
fn a_field_that_expires_in_the_pool_before_its_renewal_arrives_comes_back() {
    let Some(pair) = any_pair() else { return };
    if pair.theirs().call(&["HPERSIST", "absent", "FIELDS", "1", "a"]).is_error("ERR unknown") {
        return;
    }
    pair.tell("HSET old a 1 b 2, HEXPIRE old 9000 FIELDS 2 a b");
    let follower = pair.follow(&[]);
    pair.tell("HSET new a 1 b 2, HEXPIRE new 9000 FIELDS 1 a");
    pair.settle();
    patiently(&mut pair.pool.redis(), ["HDEL old a", "HDEL new a"].map(words));
    pair.tell("HPERSIST old FIELDS 1 a, HINCRBY new a 1");
    follower.stop();
    pair.assert_equal();
}

#[test]
fn writes_that_are_too_large_for_a_gateway_are_followed_too() {
    let Some(pair) = any_pair() else { return };
    let follower = pair.follow(&[]);
    let elements = String::from_iter((0..30).map(|it| format!(" {it:050000}")));
    let names = String::from_iter((0..4200).map(|it| format!(" absent{it}")));
    pair.tell(&format!("RPUSH long{elements}, LPOP long, SADD few a, SUNIONSTORE all few{names}"));
    follower.stop();
    pair.assert_equal();
}

#[test]
fn a_sort_by_patterns_and_a_count_of_a_hyperloglog_are_followed() {
    let Some(pair) = any_pair() else { return };
    let follower = pair.follow(&[]);
    pair.tell("RPUSH ids 1 2, MSET weight1 9 weight2 3, SORT ids BY weight* GET weight* STORE sorted");
    pair.tell("PFADD seen a b, PFCOUNT seen, PFADD seen c");
    follower.stop();
    assert_eq!(patiently(&mut pair.pool.redis(), [words("PFCOUNT seen")]), [Reply::Integer(3)]);
    let sorted = |redis: &mut Redis| patiently(redis, [words("LRANGE sorted 0 -1")]);
    assert_eq!(sorted(&mut pair.pool.redis()), sorted(&mut pair.theirs()));
}

#[test]
fn a_copy_in_another_database_is_not_made_of_the_pools_keys() {
    let Some(pair) = any_pair() else { return };
    let follower = pair.follow(&["--leave-out-unfit"]);
    pair.tell("MSET from 1 to 2, SELECT 1, SET from 3, COPY from to REPLACE");
    pair.settle();
    pair.assert_equal();
    pair.tell("SELECT 1, COPY from to DB 0 REPLACE");
    follower.ends_with(2, "COPY from database 1");
}

#[test]
fn what_the_pool_lacks_stops_it_and_is_named() {
    let Some(pair) = any_pair() else { return };
    let follower = pair.follow(&[]);
    pair.tell("SET before 1, MULTI, SET half 1, SWAPDB 2 3, EXEC, SET after 1");
    follower.ends_with(2, "SWAPDB, which the pool lacks");
    assert_eq!(Vec::from_iter(contents(&mut pair.pool.redis()).into_keys()), [b"before"]);

    let follower = pair.follow(&[]);
    pair.tell("SETRANGE huge 2000000 x");
    follower.ends_with(2, "cannot hold \"huge\"");
    refuses(&mut pair.follow_command(&[]), "--leave-out-unfit");

    pair.tell("DEL huge");
    let follower = pair.follow(&[]);
    pair.tell("SELECT 1, SET elsewhere 1");
    follower.ends_with(2, "SET in database 1");

    pair.tell("SETRANGE huge 2000000 x");
    let follower = pair.follow(&["--leave-out-unfit"]);
    pair.tell("APPEND huge y, SELECT 1, SET after 2, FLUSHDB, SELECT 0, INCR before");
    follower.stop();
    pair.tell("DEL huge");
    pair.assert_equal();
}

#[test]
fn a_wrong_address_or_password_or_a_pool_with_keys_of_its_own_changes_nothing() {
    let Some(pair) = any_pair() else { return };
    patiently(&mut pair.pool.redis(), [words("SET own 1")]);
    let (before, file) = (contents(&mut pair.pool.redis()), pair.pool.path("password"));
    refuses(&mut pair.pool.command(&["follow", &free_address()]), "cannot follow");
    refuses(&mut pair.pool.command(&["follow", &pair.pool.node("gateway0").addr]), "PSYNC");
    pair.tell("SET theirs 1, ACL SETUSER mover on >other ~* +@all, CONFIG SET requirepass secret");
    refuses(&mut pair.follow_command(&["--replace"]), "--password-file");
    fs::write(&file, "other\n").unwrap();
    refuses(&mut pair.follow_command(&["--replace", "--password-file", &file]), "WRONGPASS");
    refuses(pair.follow_command(&[]).env("PPOOL_SOURCE_PASSWORD", "secret"), "--replace");
    assert_same(contents(&mut pair.pool.redis()), before);

    let first = pair.follow(&["--replace", "--user", "mover", "--password-file", &file]);
    let second = pair.follow(&["--user", "mover", "--password-file", &file]);
    pair.tell("AUTH secret, INCR theirs, ACL SETUSER default nopass");
    first.ends_with(2, "has taken this pool over");
    second.stop();
    pair.assert_equal();
}

#[test]
fn a_follower_that_is_taken_over_amid_its_load_leaves_no_older_value() {
    let Some(pair) = any_pair() else { return };
    let write = |value| pair.theirs().pipeline((0..3000).map(|key| words(&format!("SET k{key} {value}"))));
    write("old");
    let (mut first, mut ours) = (pair.begin_to_follow(&["--depth", "1"]), pair.pool.redis());
    eventually("the load has begun", || {
        ours.pipeline((0..50).map(|key| words(&format!("GET k{key}")))).contains(&Reply::text("old"))
    });
    first.signal(Signal::STOP);
    write("new");
    pair.follow(&[]).stop();
    first.signal(Signal::CONT);
    first.ends_with(2, "has taken this pool over");
    pair.assert_equal();
}
