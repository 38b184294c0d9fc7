//! `import`, `export --rdb`, DUMP and RESTORE.

use crc_fast::{CrcAlgorithm, checksum};

use super::*;

impl Pair {
    /// Has the peer's keys go through the pool, and come back to a peer that has restarted. Returns what `export` said.
    fn send_through_the_pool(&mut self, flags: &[&str]) -> String {
        self.tell("SAVE");
        let file = self.pool.path("dump.rdb");
        self.pool.run(&["import", &file]);
        self.assert_equal();
        self.pool.kill("peer");
        std::fs::remove_file(&file).unwrap();
        let report = self.pool.run(&[&["export", "--rdb", "--threads", "2", &file], flags].concat());
        self.start_peer();
        report
    }
}

#[test]
fn a_snapshot_comes_in_and_goes_out_equal() {
    for program in peers() {
        let mut pair = Pair::start(&program);
        assert!(!pair.theirs().pipeline(specimens(4000)).iter().any(|reply| reply.is_error("")));
        // This goes by the lengths that follow each word and each entry.
        let backwards =
            |mut redis| patiently(&mut redis, ["XREVRANGE x2 + -", "XREVRANGE x4 + -"].map(words));
        let (original, reversed) = (contents(&mut pair.theirs()), backwards(pair.theirs()));
        let report = pair.send_through_the_pool(&[]);
        assert!(report.starts_with(&format!("exported {} keys", original.len())) && !report.contains("only"));
        assert_same(contents(&mut pair.theirs()), original);
        assert!(backwards(pair.theirs()) == reversed && backwards(pair.pool.redis()) == reversed);
        assert_eq!(pair.theirs().call(&["PEXPIRETIME", "z5"]), Reply::Integer(9_000_000_000_001));
        pair.pool.assert_sound();
    }
}

#[test]
fn the_deadlines_of_fields_come_in_and_go_out() {
    for program in peers() {
        let mut pair = Pair::start(&program);
        if pair.theirs().call(&["HPERSIST", "absent", "FIELDS", "1", "a"]).is_error("ERR unknown") {
            continue;
        }
        for (key, value) in [("some", "1"), ("all", "1"), ("wide", &"w".repeat(100))] {
            pair.tell(&format!("HSET {key} a {value} b 2 c 3, HPEXPIREAT {key} 9000000000007 FIELDS 1 a"));
        }
        pair.tell("HPEXPIREAT all 9000000000000 FIELDS 2 b c, HPEXPIREAT wide 9000000000001 FIELDS 1 b");
        let look = |mut redis| {
            let asks =
                ["some", "all", "wide"].map(|key| words(&format!("HPEXPIRETIME {key} FIELDS 3 a b c")));
            (patiently(&mut redis, asks), contents(&mut redis))
        };
        let (original, dialect) = (look(pair.theirs()), program.contains("valkey").then_some("--valkey"));
        assert!(pair.send_through_the_pool(dialect.as_slice()).contains("some fields of hashes expire"));
        assert_eq!(look(pair.theirs()), original);

        let mut restore = words("RESTORE all 0 _ REPLACE");
        restore[3] = text(patiently(&mut pair.pool.redis(), [words("DUMP all")]).remove(0));
        assert!(patiently(&mut pair.pool.redis(), [restore])[0].is_ok());
        assert_eq!(look(pair.pool.redis()), original);
    }
}

#[test]
fn each_side_restores_what_the_other_has_dumped() {
    for program in peers() {
        let pair = Pair::start(&program);
        pair.theirs().pipeline(specimens(600));
        // Where it can, the peer looks into each listpack.
        pair.theirs().call(&["CONFIG", "SET", "sanitize-dump-payload", "yes"]);
        let original = contents(&mut pair.theirs());
        for (mut from, mut to) in [(pair.theirs(), pair.pool.redis()), (pair.pool.redis(), pair.theirs())] {
            let payloads = patiently(&mut from, original.keys().map(|key| vec!["DUMP".into(), key.clone()]));
            pair.tell("FLUSHALL");
            let restores = original.iter().zip(payloads).map(|((key, (_, expires, _)), payload)| {
                let life_ms = if *expires { "9000000" } else { "0" };
                vec!["RESTORE".into(), key.clone(), life_ms.into(), text(payload), "REPLACE".into()]
            });
            assert_eq!(patiently(&mut to, restores).into_iter().find(|reply| !reply.is_ok()), None);
            assert_same(contents(&mut to), original.clone());
        }
    }
}

#[test]
fn a_dump_keeps_when_each_consumer_was_last_active() {
    let Some(program) = peers().pop() else { return };
    let pair = Pair::start(&program);
    let mut ours = pair.pool.redis();
    let stream = "XADD x 1-1 f v,XGROUP CREATE x g 0,XGROUP CREATECONSUMER x g idle,XREADGROUP GROUP g ada STREAMS x >";
    patiently(&mut ours, stream.split(',').map(words));
    let described = |redis: &mut Redis, key: &str| {
        let fields = items(patiently(redis, [words(&format!("XINFO STREAM {key} FULL"))]).remove(0));
        items(items(fields.last().unwrap().clone()).remove(0)).pop().unwrap()
    };
    let first = described(&mut ours, "x");
    eventually("ada has been seen since she was active", || {
        patiently(&mut ours, [words("XCLAIM x g ada 0 9-9")]);
        described(&mut ours, "x") != first
    });
    let (original, payload) =
        (described(&mut ours, "x"), text(patiently(&mut ours, [words("DUMP x")]).remove(0)));
    let has_active_times = program.contains("valkey");
    for mut to in [ours].into_iter().chain(has_active_times.then(|| pair.theirs())) {
        let restore = vec!["RESTORE".into(), "y".into(), "0".into(), payload.clone(), "REPLACE".into()];
        assert!(patiently(&mut to, [restore])[0].is_ok());
        assert_eq!(described(&mut to, "y"), original);
    }
}

#[test]
fn a_bad_restore_gets_the_answer_of_redis_and_changes_nothing() {
    let Some(program) = peers().pop() else { return };
    let pair = Pair::start(&program);
    let sealed = |body: &[u8], version: u8| {
        let payload = [body, &[version, 0]].concat();
        [&payload[..], &checksum(CrcAlgorithm::Crc64Redis, &payload).to_le_bytes()].concat()
    };
    let (sound, other) = (sealed(b"\x00\x01v", 9), sealed(b"\x00\x01w", 9));
    let cases = [
        ("k 0 REPLACE", sound.clone()),
        ("gone 1 REPLACE ABSTTL", sound.clone()),
        ("held 9000000000000 ABSTTL REPLACE IDLETIME 5", sound.clone()),
        ("k 0", other.clone()),
        ("k -1 REPLACE", other.clone()),
        ("k x REPLACE", other.clone()),
        ("k 0 REPLACE FREQ 256", other.clone()),
        ("k 0 REPLACE IDLETIME -1", other.clone()),
        ("k 0 REPLACE IDLETIME 1 FREQ 1", other.clone()),
        ("k 0 REPLACE", [&other[..2], b"x", &other[3..]].concat()),
        ("k 0 REPLACE", Vec::new()),
        ("k 0 REPLACE", sealed(b"\x00\x01w", 200)),
        ("k 0 REPLACE", sealed(b"\x00\x3fw", 9)),
        ("k 0 REPLACE", sealed(b"\x01\x00", 9)),
        ("k 0 REPLACE", sealed(b"\x63\x01w", 9)),
    ];
    let commands = cases.map(|(rest, payload)| {
        let mut command = words(&format!("RESTORE {rest}"));
        command.insert(3, payload);
        command
    });
    let answers = commands.clone().map(|command| patiently(&mut pair.pool.redis(), [command]));
    assert_eq!(answers.concat(), pair.theirs().pipeline(commands));
    pair.assert_equal();
}

#[test]
fn a_snapshot_without_a_checksum_is_taken_but_not_if_its_end_is_lost() {
    let Some(program) = peers().pop() else { return };
    let pair = Pair::start(&program);
    pair.tell("SET seat held, RPUSH queue a b, SAVE");
    let file = pair.pool.path("dump.rdb");
    let whole = std::fs::read(&file).unwrap();
    let blank =
        |bytes: usize| std::fs::write(&file, [&whole[..whole.len() - bytes], &vec![0; bytes]].concat());
    blank(12).unwrap();
    refuses(&mut pair.pool.command(&["import", &file]), "damaged or cut short");
    assert_eq!(pair.pool.check()["keys"], 0);
    blank(8).unwrap();
    pair.pool.run(&["import", &file]);
    pair.assert_equal();
}

/// Valkey 9 notes the job's name and its runs of slots, and saves the keys that have come so far.
#[test]
fn a_snapshot_of_a_shard_that_was_receiving_slots_changes_nothing() {
    let pool = Pool::start(&[]);
    let file = pool.path("dump.rdb");
    let save = |note: &[u8]| {
        std::fs::write(&file, [b"VALKEY080", note, b"\x00\x04seat\x04free\xff", &[0; 8]].concat())
    };
    save(b"\xf3\x03job\x01\x05\x07").unwrap();
    refuses(&mut pool.command(&["import", &file]), "once the resharding has ended");
    assert_eq!(pool.check()["keys"], 0);
    save(b"").unwrap();
    assert!(pool.run(&["import", &file]).contains("imported 1 keys"));
}

#[test]
fn the_first_keys_of_a_tag_can_be_imported_again_once_they_have_grown() {
    let Some(program) = peers().pop() else { return };
    let pool = Pool::start(&["--box-size", "256M"]);
    let mut pair = Pair { pool, program, address: free_address() };
    pair.start_peer();
    for bit in [7, 7_200_000] {
        (0..24).for_each(|day| pair.tell(&format!("SETBIT {{visits}}{day} {bit} 1")));
        pair.tell("SAVE");
        pair.pool.run(&["import", &pair.pool.path("dump.rdb")]);
    }
    pair.assert_equal();
}
