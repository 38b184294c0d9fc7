//! `import` and `export --rdb`.

use super::*;

impl Pair {
    /// Has the peer's keys go through the pool, and come back to a peer that has restarted. Returns what `export` said.
    fn send_through_the_pool(&mut self, flags: &[&str]) -> String {
        self.tell("SAVE");
        let file = self.pool.path("dump.rdb");
        self.pool.run(&["import", &file]);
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
        assert!(backwards(pair.theirs()) == reversed);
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
    }
}
