//! Streams and their groups.

use std::collections::BTreeSet;

use rand::Rng;

use super::{Dice, beside_valkey, compare, connect, words};
use crate::gateway::{Wire, spawn_gateway};

/// Besides the letters of [`Dice::word`], see [`Ids::word`].
const COMMANDS: &str = "XADD KEY NEW M V;XADD KEY NEW M M M M;XADD KEY NEW f v;XADD KEY NOMKSTREAM NEW f v;XADD KEY OLD f v;\
    XADD KEY NEW f v f;XADD KEY LIMIT C NEW f v;XADD KEY MAXLEN 1 MINID 1 NEW f v;XDEL KEY OLD OLD OLD;XLEN KEY;\
    XRANGE KEY END END;XRANGE KEY END + COUNT N;XREVRANGE KEY END END;XREVRANGE KEY END - COUNT C;XRANGE KEY - + COUNT;\
    XREAD STREAMS KEY FROM;XREAD COUNT N STREAMS KEY KEY FROM FROM;XREAD STREAMS KEY KEY 0;XREAD NOACK STREAMS KEY 0;\
    XREAD COUNT 1 COUNT 2;XREADGROUP COUNT 1 NOACK STREAMS KEY >;XREADGROUP GROUP TEAM WHO COUNT C STREAMS KEY >;\
    XREADGROUP GROUP TEAM WHO COUNT 2 STREAMS KEY >;XREADGROUP GROUP TEAM WHO COUNT 3 STREAMS KEY KEY > >;\
    XREADGROUP NOACK COUNT 1 GROUP TEAM WHO STREAMS KEY >;XREADGROUP GROUP TEAM WHO COUNT N STREAMS KEY KEY FROM FROM;\
    XREADGROUP GROUP TEAM WHO STREAMS KEY 0;XACK KEY TEAM OLD;XACK KEY TEAM OLD OLD OLD OLD;XPENDING KEY TEAM;\
    XPENDING KEY TEAM END END C;XPENDING KEY TEAM END + 40 WHO;XPENDING KEY TEAM IDLE AGE - + C;XPENDING KEY TEAM - +;\
    XPENDING KEY TEAM IDLE AGE - + 30 WHO;XCLAIM KEY TEAM WHO AGE OLD OLD OLD;XCLAIM KEY TEAM WHO AGE OLD OLD TERM TERM;\
    XCLAIM KEY TEAM WHO 0 OLD OLD OLD TERM FORCE;XAUTOCLAIM KEY TEAM WHO AGE END;XAUTOCLAIM KEY TEAM WHO AGE END COUNT C;\
    XAUTOCLAIM KEY TEAM WHO AGE - COUNT 2 JUSTID;XGROUP CREATE KEY TEAM FROM;XGROUP CREATE KEY TEAM FROM MKSTREAM;\
    XGROUP CREATE KEY TEAM 0 what;XGROUP SETID KEY TEAM FROM;XGROUP SETID KEY TEAM 0 ENTRIESREAD 0;\
    XGROUP CREATECONSUMER KEY TEAM WHO;XGROUP DELCONSUMER KEY TEAM WHO;XSETID KEY OLD;XSETID KEY NEW ENTRIESADDED 9000;\
    XSETID KEY NEW MAXDELETEDID OLD;XINFO STREAM KEY;XINFO STREAM KEY FULL;XINFO STREAM KEY FULL COUNT N;XINFO GROUPS KEY;\
    XINFO GROUPS KEY;XINFO CONSUMERS KEY TEAM;XINFO STREAM KEY what;XTRIM KEY MAXLEN 0 LIMIT 1;XTRIM KEY LIMIT N;\
    TYPE KEY;OBJECT ENCODING s;LLEN s;GET s;SORT s;SUNION s;PEXPIREAT KEY 99999999999000;PEXPIRETIME KEY";
const DRASTIC: &str = "XTRIM KEY MAXLEN J;XTRIM KEY MINID = OLD;XADD KEY MAXLEN = J NEW f v;XADD KEY MINID OLD NEW f v;\
    XGROUP DESTROY KEY TEAM;XTRIM KEY MAXLEN C;RENAME s to;COPY KEY KEY REPLACE;RENAME to s";

/// The entries so far have times up to this one.
struct Ids(i64);

impl Ids {
    fn word(&mut self, dice: &mut Dice, word: &str) -> String {
        let is_odd = dice.random.random_ratio(1, 12);
        let choices = match word {
            "KEY" if is_odd => "to,l",
            "KEY" => "s,{t}s",
            "TEAM" if is_odd => "g3",
            "TEAM" => "g1,g2",
            "WHO" => "c1,c2,c3",
            "NEW" => {
                self.0 += dice.random.random_range(0..2);
                return format!("{}{}", self.0, dice.pick(",-*,-*,-1,-300", ','));
            }
            "OLD" if is_odd => "0,0-1,x,1-,-,18446744073709551616,01-+0",
            "OLD" => return format!("{}{}", dice.random.random_range(0..=self.0), dice.pick(",,-0,-1", ',')),
            "END" if is_odd => "-,+,(0-0,(-,(18446744073709551615-18446744073709551615",
            "END" => return format!("{}{}", dice.pick(",(", ','), self.word(dice, "OLD")),
            "FROM" if dice.random.random_ratio(1, 3) => "0,$,>",
            "FROM" => return self.word(dice, "OLD"),
            // No test lasts so long.
            "AGE" => "0,0,-1,50000000",
            "TERM" => "JUSTID,FORCE,IDLE 90000000,IDLE -5,TIME 12,RETRYCOUNT 7,RETRYCOUNT -1,LASTID 9,IDLE",
            _ => return dice.word(word),
        };
        dice.pick(choices, ',').to_owned()
    }

    fn command(&mut self, dice: &mut Dice) -> String {
        let templates = if dice.random.random_ratio(1, 40) { DRASTIC } else { COMMANDS };
        Vec::from_iter(dice.pick(templates, ';').split(' ').map(|word| self.word(dice, word))).join(" ")
    }

    fn refill(&mut self, dice: &mut Dice) -> Vec<String> {
        let mut commands = vec!["DEL s {t}s to".to_owned(), "SET l string".to_owned()];
        self.0 = dice.members;
        for key in ["s", "{t}s"] {
            commands.extend((1..=self.0).map(|ms| format!("XADD {key} {ms} f {}", dice.member())));
            commands.extend(["g1", "g2"].map(|group| format!("XGROUP CREATE {key} {group} 0")));
            let read = |reader| format!("XREADGROUP GROUP {reader} COUNT {} STREAMS {key} >", self.0 / 4);
            commands.extend(["g1 c1", "g1 c2", "g2 c1"].map(read));
        }
        commands
    }
}

/// Blanks the readings of clocks, and the sizes of Redis's own tree. Also a known lag, in which Valkey 9.1 counts trimmed entries.
fn timeless(reply: String) -> String {
    let mut words = Vec::from_iter(reply.split(' '));
    for place in (1..words.len()).rev() {
        let names = "idle inactive seen-time active-time radix-tree-keys radix-tree-nodes c1 c2 c3";
        let is_named = || names.split(' ').any(|name| name == words[place - 1]);
        let number = words[place].strip_prefix(':').and_then(|number| number.parse::<i64>().ok());
        if number.is_some_and(|number| {
            number > 1 << 40 || (number >= 0 && is_named()) || words[place - 1] == "lag"
        }) {
            words[place] = ":?";
        }
    }
    words.join(" ")
}

fn compare_with_valkey(entries: i64, rounds: usize) {
    let mut ids = Ids(0);
    beside_valkey(entries, rounds, |round, ours, theirs, dice| {
        let commands =
            if round % 25 == 0 { ids.refill(dice) } else { dice.pipeline(|dice| ids.command(dice)) };
        compare(ours, theirs, &commands, timeless);
    });
}

#[test]
fn random_commands_on_short_streams_get_the_same_replies_as_from_valkey() {
    compare_with_valkey(8, 250);
}

#[test]
fn random_commands_on_streams_of_many_nodes_get_the_same_replies_as_from_valkey() {
    compare_with_valkey(3000, 75);
}

#[test]
fn ids_and_deliveries_have_the_pools_time() {
    let (_pool, mut wire) = connect();
    let now_ms = |wire: &mut Wire| {
        let time = wire.call("TIME");
        let [seconds, micros] = [0, 1].map(|place| words(&time)[place].parse::<u64>().unwrap());
        seconds * 1000 + micros / 1000
    };
    wire.expect("XGROUP CREATE s g 0 MKSTREAM => +OK");
    let before = now_ms(&mut wire);
    let added = wire.pipeline(&["XADD s * f v"; 100]);
    wire.call("XREADGROUP GROUP g c COUNT 1 STREAMS s >");
    let (info, after) = (wire.call("XINFO STREAM s FULL COUNT 1"), now_ms(&mut wire));
    let parts =
        |id: &String| Vec::from_iter(words(id)[0].split('-').map(|part| part.parse::<u64>().unwrap()));
    let ids = Vec::from_iter(added.iter().map(parts));
    let delivered_ms = words(&info).into_iter().nth_back(1).unwrap()[1..].parse().unwrap();
    assert!(ids.is_sorted_by(|left, right| left < right));
    // A gateway's threads each keep the time by themselves.
    for ms in [ids[0][0], ids[99][0], delivered_ms] {
        assert!((before - 2000..after + 2000).contains(&ms), "{before} {ms} {after}");
    }
    wire.expect(
        "XADD s 9000000000000-18446744073709551615 f v => $34 9000000000000-18446744073709551615
         XADD s * f v => $15 9000000000001-0",
    );
}

#[test]
fn a_stream_is_trimmed_by_hundreds_and_outlives_its_entries() {
    let (_pool, mut wire) = connect();
    wire.pipeline(&["XADD s MAXLEN ~ 555 1-* f v"; 1000]);
    let group = "*1 *12 $4 name $1 g $9 consumers :1 $7 pending :0 $17 last-delivered-id $5 1-404 \
                 $12 entries-read :405 $3 lag";
    wire.expect(&format!(
        "XLEN s => :600
         XGROUP CREATE s g 0 => +OK
         XREADGROUP GROUP g c COUNT 5 NOACK STREAMS s > => *1...
         XINFO GROUPS s => {group} :595
         XTRIM s MAXLEN 555 => :45
         XINFO GROUPS s => {group} :555
         XTRIM s MAXLEN ~ 444 => :55
         XTRIM s MINID ~ 2 LIMIT 250 => :200
         XADD s 2 f {} => -ERR beyond a limit...
         XTRIM s MAXLEN ~ 0 => :300
         RENAME s t => +OK
         TYPE t => +stream
         XADD t 1-* f v => $6 1-1000
         XDEL t 1-1000 => :1
         PEXPIREAT t 1 => :1
         EXISTS s t => :0",
        "v".repeat(992 << 10)
    ));
}

#[test]
fn consumers_on_two_gateways_get_each_entry_once() {
    let (mut pool, mut wire) = connect();
    let addresses = [(); 2].map(|()| spawn_gateway(&mut pool, &["--timeout-ms", "80000"]));
    wire.expect("XGROUP CREATE s g 0 MKSTREAM => +OK");
    wire.pipeline(&Vec::from_iter((0..1000).map(|number| format!("XADD s * order {number:030}"))));
    let consume = |address: &String| {
        let (mut wire, mut orders) = (Wire::connect(address), Vec::new());
        loop {
            let reply = wire.call(&format!("XREADGROUP GROUP g {address} COUNT 20 STREAMS s >"));
            let [_, entries @ ..] = &words(&reply)[..] else { return orders };
            let ids = Vec::from_iter(entries.chunks(3).map(|entry| entry[0]));
            wire.expect(&format!("XACK s g {} => :{}", ids.join(" "), ids.len()));
            orders.extend(entries.chunks(3).map(|entry| entry[2].to_owned()));
        }
    };
    let orders = std::thread::scope(|scope| {
        addresses
            .each_ref()
            .map(|address| scope.spawn(|| consume(address)))
            .map(|it| it.join().unwrap())
            .concat()
    });
    assert_eq!((orders.len(), BTreeSet::from_iter(&orders).len()), (1000, 1000));
    wire.expect("XPENDING s g => *4 :0 $-1 $-1 *-1");
}
