//! Lists, sets, sorted sets, hashes and streams, beside a real Valkey.

mod fields;
mod newer;
mod places;
mod sketches;
mod sorting;
mod streams;

use std::collections::BTreeSet;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use super::scripts::SLOWLY;
use super::{Pool, Wire, differential, spawn_gateway};

/// Commands whose replies have one right order. A capital letter alone stands for a random word: see [`Dice::word`].
const ORDERED: &str = "LPUSH L M;RPUSH L M M M;LPUSHX L M M;RPUSHX L V;LPOP L;RPOP L;LPOP L C;RPOP L C;LPOP L 1 1;LLEN L;\
    LINDEX L I;LSET L J V;LRANGE L I I;LRANGE L 0 -1;LTRIM L C -2;LINSERT L BEFORE M M;LINSERT L after M M;LINSERT L E M M;\
    LREM L N M;LPOS L M;LPOS L M RANK N;LPOS L M COUNT C RANK N;LPOS L M MAXLEN I COUNT 0 RANK -1;LPOS L M RANK;\
    LMOVE L L E E;RPOPLPUSH L L;LMPOP 2 L L E;LMPOP 1 L E COUNT C;LMPOP 0 L LEFT;LMPOP 1 L LEFT COUNT 1 COUNT 1;\
    SADD S M;SADD S M M M;SADD S N N;SREM S M M;SCARD S;SISMEMBER S M;SMISMEMBER S M M M;SMOVE S S M;SPOP S 0;SPOP S -1;\
    SPOP S 1 1;SRANDMEMBER S 0;SRANDMEMBER S x;SUNIONSTORE T S S;SINTERSTORE T S S;SDIFFSTORE T S S;SINTERCARD 2 S S;\
    SINTERCARD 2 S S LIMIT C;SINTERCARD N S;SORT S ALPHA;RPUSH n J J;SORT n DESC;\
    ZADD Z F M;ZADD Z F M F M F M;ZADD Z O F M;ZADD Z O O F M F M;ZADD Z O O F M;ZADD Z F M F;ZINCRBY Z F M;ZREM Z M M;\
    ZCARD Z;ZSCORE Z M;ZMSCORE Z M M;ZRANK Z M;ZREVRANK Z M;ZRANK Z M WITHSCORE;ZREVRANK Z M withscore;ZRANK Z M W;\
    ZPOPMIN Z;ZPOPMAX Z;ZPOPMIN Z C;ZPOPMAX Z C;ZPOPMIN Z 1 1;ZMPOP 2 Z Z MIN;ZMPOP 1 Z max COUNT C;ZMPOP 1 Z E;\
    ZRANGE Z 0 -1 WITHSCORES;ZRANGE Z I I;ZRANGE Z I I R;ZRANGE Z B B BYSCORE R R;ZREVRANGE Z I I W;ZRANGEBYSCORE Z B B;\
    ZRANGEBYSCORE Z B B W LIMIT D N;ZREVRANGEBYSCORE Z B B LIMIT D I;ZCOUNT Z B B;ZREMRANGEBYRANK Z C C;\
    ZREMRANGEBYSCORE Z 1 (2;ZRANGESTORE T Z I I;ZRANGESTORE T Z B B BYSCORE R;\
    ZADD lex 0 M 0 M;ZRANGEBYLEX lex X X;ZREVRANGEBYLEX lex X X LIMIT D N;ZRANGE lex X X BYLEX R;ZLEXCOUNT lex X X;\
    ZUNION 2 Z Z W;ZUNION 2 Z S WEIGHTS F F AGGREGATE A W;ZINTER 2 Z Z WEIGHTS F F W;ZINTER 2 S Z AGGREGATE A W;\
    ZDIFF 2 Z Z W;ZDIFF 2 S Z;ZDIFF 1 Z WEIGHTS 1;ZUNION N Z;ZINTERCARD 2 Z S;ZINTERCARD 2 Z Z LIMIT C;\
    ZUNIONSTORE T 2 Z Z AGGREGATE A;ZINTERSTORE T 2 Z S WEIGHTS F F;ZDIFFSTORE T 2 Z Z;ZUNIONSTORE T 1 Z W;\
    HSET H M V;HSET H M V M N;HSETNX H M V;HDEL H M M;HGET H M;HMGET H M M;HLEN H;HEXISTS H M;HSTRLEN H M;HINCRBY H M N;\
    HRANDFIELD H 0;HRANDFIELD H 1 W;\
    SORT L ALPHA DESC LIMIT N N;SORT n BY nosort DESC LIMIT C N;SORT lex BY nosort GET # GET none;SORT Z ALPHA STORE T;\
    SORT_RO L ALPHA;SORT_RO L STORE T;SORT T ALPHA;ZRANGE T 0 -1 WITHSCORES;\
    COPY K T;COPY K T DB 0 REPLACE;COPY K T what;\
    TYPE K;EXISTS K;GET K;MGET K K;INCR K;APPEND T x;PEXPIREAT K 99999999999000;PEXPIRETIME K;PERSIST K;OBJECT REFCOUNT n";
/// These may remove most of a collection.
const DRASTIC: &str = "LTRIM L I I;ZREMRANGEBYRANK Z I I;ZREMRANGEBYSCORE Z B B;ZREMRANGEBYLEX lex X X;ZPOPMAX Z I;RPOP L I;\
    DEL K;RENAME K T;SINTERSTORE S S S;ZUNIONSTORE Z 2 Z Z";
/// Each with the number of words in an item of its reply.
const UNORDERED: [(&str, usize); 7] = [
    ("SMEMBERS S", 1),
    ("SUNION S S", 1),
    ("SINTER S S", 1),
    ("SDIFF S S", 1),
    ("HGETALL H", 2),
    ("HKEYS H", 1),
    ("HVALS H", 1),
];

struct Dice {
    random: SmallRng,
    /// How many members there are to choose from.
    members: i64,
}

impl Dice {
    fn pick<'a>(&mut self, choices: &'a str, separator: char) -> &'a str {
        choices.split(separator).choose(&mut self.random).unwrap()
    }

    fn member(&mut self) -> String {
        match self.random.random_range(0..self.members) {
            0 => String::new(),
            number @ ..12 => number.to_string(),
            number => format!("{number}{}", "-".repeat(number as usize % 100)),
        }
    }

    fn word(&mut self, word: &str) -> String {
        let is_odd = self.random.random_ratio(1, 5);
        let choices = match word {
            "L" | "S" | "Z" | "H" if self.random.random_ratio(1, 30) => return self.word("K"),
            "K" => "{t}l,l,{t}s,s,{t}z,z,h,{t}to,to",
            "L" => "{t}l,l",
            "S" => "{t}s,s",
            "Z" => "{t}z,z",
            "H" => "h",
            "T" => "{t}to,to",
            "V" if is_odd => return "long".repeat(self.random.random_range(200..600)),
            "M" | "V" => return self.member(),
            "I" if is_odd => "0,-1,x,9223372036854775807,-9223372036854775807",
            // Valkey cuts the index of LSET to 32 bits, and does not always list nothing after a negative offset.
            "D" => "0,0,1,2,5,100,x",
            "I" | "J" => return self.random.random_range(-self.members..self.members).to_string(),
            "C" => "0,1,1,2,3,7,-1,x",
            "N" => "0,1,1,2,3,-1,-1,-2,x",
            "F" if is_odd => "inf,-inf,+inf,0,0.1,-1e300,1e-7,3.0e25,4503599627370497,nan,x,1e999,",
            "F" => return (self.random.random_range(-self.members..self.members) as f64 / 4.0).to_string(),
            "B" if is_odd => "-inf,+inf,(-inf,(inf,0,(0,x",
            "B" => {
                return format!(
                    "{}{}",
                    self.pick(",(", ','),
                    self.random.random_range(-self.members..self.members) / 4
                );
            }
            "X" if is_odd => "-,-,+,+,x",
            "X" => return format!("{}{}", self.pick("[,(", ','), self.member()),
            "E" => "LEFT,left,RIGHT,RIGHT,what",
            "O" => "NX,XX,GT,lt,CH,INCR",
            "R" => "REV,REV,WITHSCORES,LIMIT 1 2,LIMIT 1 -1",
            "W" => "WITHSCORES,WITHSCORES,withscores,what",
            "A" => "SUM,MIN,max,what",
            _ => word,
        };
        self.pick(choices, ',').to_owned()
    }

    fn fill(&mut self, template: &str) -> String {
        Vec::from_iter(template.split(' ').map(|word| self.word(word))).join(" ")
    }

    fn command(&mut self) -> String {
        let templates = if self.random.random_ratio(1, 25) { DRASTIC } else { ORDERED };
        let template = self.pick(templates, ';');
        self.fill(template)
    }

    /// The same commands run plainly, in a transaction, and in a script in either lane.
    fn pipeline(&mut self, mut command: impl FnMut(&mut Dice) -> String) -> Vec<String> {
        let mut commands = Vec::from_iter((0..30).map(|_| command(self)));
        commands.insert(22, "MULTI".into());
        commands.insert(28, "EXEC".into());
        for command in &mut commands[29..] {
            let lane =
                if self.random.random_ratio(1, 20) { SLOWLY.replace(' ', "\t") } else { String::new() };
            let script =
                "local\tgot=redis.pcall(unpack(ARGV))return\ttype(got)=='table'and\tgot.err\tor\tgot";
            *command =
                format!("EVAL {lane}{script} 11 {{t}}l l {{t}}s s {{t}}z z h {{t}}to to lex n {command}");
        }
        commands
    }

    /// Gives each key its own type again, and most members.
    fn refill(&mut self) -> Vec<String> {
        let fills = "RPUSH {t}l, M;LPUSH l, M;SADD {t}s, M;SADD s, M;ZADD {t}z, 7 M;ZADD z, Q M;ZADD lex, 0 M;HSET h, M M";
        let mut commands = vec!["DEL {t}l l {t}s s {t}z z h lex".to_owned()];
        for (start, item) in fills.split(';').flat_map(|fill| [fill.split_once(',').unwrap(); 8]) {
            let items = (0..self.members / 8)
                .map(|place| item.replace('Q', &(place - self.members / 16).to_string()));
            let template = format!("{start}{}", String::from_iter(items));
            commands.push(self.fill(&template));
        }
        commands
    }
}

/// The words of a reply, without its marks and lengths. No word here begins as those do.
fn words(reply: &str) -> Vec<&str> {
    reply
        .split(' ')
        .filter(|word| !word.starts_with(['*', '$', '~', '%']))
        .map(|word| word.trim_start_matches(','))
        .collect()
}

fn items(reply: &str, width: usize) -> Vec<String> {
    let mut items = Vec::from_iter(words(reply).chunks(width).map(|item| item.join(" ")));
    items.sort();
    items
}

fn scan(wire: &mut Wire, command: &str, options: &str, width: usize) -> Vec<String> {
    let (mut cursor, mut found) = ("0".to_owned(), Vec::new());
    loop {
        let reply = wire.call(&format!("{command} {cursor} {options}"));
        let words = words(&reply);
        found.extend(words[1..].chunks(width).map(|item| item.join(" ")));
        cursor = words[0].to_owned();
        if cursor == "0" || reply.starts_with('-') {
            found.sort();
            return found;
        }
    }
}

fn compare_unordered(ours: &mut Wire, theirs: &mut Wire, dice: &mut Dice) {
    let (template, width) = UNORDERED.into_iter().choose(&mut dice.random).unwrap();
    let command = dice.fill(template);
    let [got, expected] = [&mut *ours, &mut *theirs].map(|wire| wire.call(&command));
    assert_eq!((&got[..1], items(&got, width)), (&expected[..1], items(&expected, width)), "{command}");

    let (template, width) =
        [("SSCAN S", 1), ("HSCAN H", 2), ("ZSCAN lex", 2)].into_iter().choose(&mut dice.random).unwrap();
    let (command, options) = (dice.fill(template), dice.pick("COUNT 70,COUNT 1000 MATCH 1*", ','));
    let mut expected = scan(theirs, &command, options, width);
    expected.dedup();
    assert_eq!(scan(ours, &command, options, width), expected, "{command} {options}");
}

/// A reply that is left to chance must have the shape of Valkey's, and only items that Valkey has.
fn compare_draws(ours: &mut Wire, theirs: &mut Wire, dice: &mut Dice) {
    let draws =
        [("SRANDMEMBER S", "", 1), ("HRANDFIELD H", " WITHVALUES", 2), ("ZRANDMEMBER Z", " WITHSCORES", 2)];
    let (template, option, width) = draws.into_iter().choose(&mut dice.random).unwrap();
    let (start, count) = (dice.fill(template), dice.pick("1,3,-5,900,-900", ','));
    let command = format!("{start} {count}{option}");
    let [got, expected] = [&mut *ours, &mut *theirs].map(|wire| wire.call(&command));
    assert_eq!(got.split(' ').next(), expected.split(' ').next(), "{command}");
    let all = BTreeSet::from_iter(items(&theirs.call(&format!("{start} 100000{option}")), width));
    let distinct = BTreeSet::from_iter(items(&got, width));
    assert!(distinct.is_subset(&all), "{command}");
    assert!(count.starts_with('-') || distinct.len() == items(&got, width).len(), "{command}");

    let (had, popped) = (theirs.call("SCARD s"), ours.call("SPOP s 2"));
    if let Ok(had @ 1..) = had[1..].parse::<usize>() {
        assert_eq!(theirs.call(&format!("SREM s {}", words(&popped).join(" "))), format!(":{}", had.min(2)));
    }
}

/// Gives each round a connection to one of two gateways, and one to Valkey.
fn beside_valkey(members: i64, rounds: usize, mut play: impl FnMut(usize, &mut Wire, &mut Wire, &mut Dice)) {
    let Some((mut pool, reference)) = differential::start() else { return };
    // Each must fetch the nodes that the other has written.
    let gateways = [(); 2].map(|()| spawn_gateway(&mut pool, &["--timeout-ms", "80000"]));
    let seed = std::env::var("SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut dice = Dice { random: SmallRng::seed_from_u64(seed), members };
    let mut pairs = [(0, "HELLO 2"), (1, "HELLO 3")].map(|(gateway, hello)| {
        let mut wires = [&gateways[gateway], &reference].map(|address| Wire::connect(address));
        wires.iter_mut().for_each(|wire| _ = wire.call(hello));
        wires
    });
    for round in 0..rounds {
        let [ours, theirs] = &mut pairs[dice.random.random_range(0..2)];
        play(round, ours, theirs, &mut dice);
    }
}

/// The replies must be the same in all that `essence` keeps of them.
fn compare(ours: &mut Wire, theirs: &mut Wire, commands: &[String], essence: fn(String) -> String) {
    let [ours, theirs] = [ours, theirs].map(|wire| wire.pipeline(commands).into_iter().map(essence));
    for (index, (got, expected)) in ours.zip(theirs).enumerate() {
        let before = || Vec::from_iter(commands[..=index].iter().map(|command| format!("{command:.300}")));
        let same = got.bytes().zip(expected.bytes()).take_while(|(ours, theirs)| ours == theirs).count();
        let [got, expected] = [&got, &expected].map(|reply| &reply[same.saturating_sub(300)..]);
        assert!(got == expected, "the last of {:#?}\n  here: {got:.600}\nValkey: {expected:.600}", before());
    }
}

fn compare_with_valkey(members: i64, rounds: usize) {
    beside_valkey(members, rounds, |round, ours, theirs, dice| {
        let commands = if round % 20 == 0 { dice.refill() } else { dice.pipeline(Dice::command) };
        compare(ours, theirs, &commands, |reply| reply);
        compare_unordered(ours, theirs, dice);
        compare_draws(ours, theirs, dice);
    });
}

#[test]
fn random_commands_on_small_collections_get_the_same_replies_as_from_valkey() {
    compare_with_valkey(8, 600);
}

#[test]
fn random_commands_on_collections_of_a_few_nodes_get_the_same_replies_as_from_valkey() {
    compare_with_valkey(200, 200);
}

#[test]
fn random_commands_on_collections_of_many_nodes_get_the_same_replies_as_from_valkey() {
    compare_with_valkey(6000, 120);
}

fn connect() -> (Pool, Wire) {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let wire = Wire::connect(&spawn_gateway(&mut pool, &["--timeout-ms", "80000"]));
    (pool, wire)
}

#[test]
fn a_command_past_a_limit_changes_nothing_and_fails_its_transaction() {
    let (_pool, mut wire) = connect();
    let (member, element) = ("m".repeat(16 << 10), "e".repeat(992 << 10));
    wire.expect(&format!(
        "SADD s a {member}x => -ERR beyond a limit: a set's member...
         ZADD z 1 a 2 {element}x => -ERR beyond a limit: ...
         RPUSH l a {element}x => -ERR beyond a limit: an element...
         RPUSH l {element} {element} => -ERR beyond a limit: one call...
         MULTI => +OK
         SADD s a => +QUEUED
         SADD s {member}x => +QUEUED
         EXEC => -ERR beyond a limit: a set's member...
         EVAL redis.call('SADD','s','a')redis.pcall('SADD','s',ARGV[1]) 1 s {member}x => -ERR beyond a limit: a set's...
         EXISTS s z l => :0
         ZADD z 2 {member} => :1
         RPUSH l {element} => :1
         RPUSH l {element} => :2
         COPY l m => -ERR beyond a limit: one call...
         LPOS l {element} COUNT 0 => *2 :0 :1
         ZREM z {member}x {member} => :1
         SADD s a => :1
         SRANDMEMBER s -9000000000000000000 => -ERR...
         HSET h {member}x {element}x => :1
         HSTRLEN h {member}x => :1015809"
    ));
}

/// Valkey 9.1.0 does that only for the first operand.
#[test]
fn an_infinite_score_with_a_weight_of_0_counts_as_0_in_any_operand() {
    let (_pool, mut wire) = connect();
    wire.expect(
        "ZADD far inf m => :1
         ZADD near 5 m => :1
         ZINTER 2 far near WEIGHTS 0 1 WITHSCORES => *2 $1 m $1 5
         ZINTER 2 near far WEIGHTS 1 0 WITHSCORES => *2 $1 m $1 5
         ZINTER 2 near far WEIGHTS 1 0 AGGREGATE MIN WITHSCORES => *2 $1 m $1 0",
    );
}

#[test]
fn a_scan_gives_once_each_member_that_stays_while_others_come_and_go() {
    let (_pool, mut wire) = connect();
    let some = |name: &str, numbers: std::ops::Range<usize>| {
        String::from_iter(numbers.map(|it| format!(" {name}{it}")))
    };
    wire.call(&format!("SADD s{}{}", some("stays", 0..100), some("goes", 0..3000)));
    let (mut cursor, mut found) = ("0".to_owned(), Vec::new());
    for page in 0.. {
        let reply = wire.call(&format!("SSCAN s {cursor} MATCH stays*"));
        found.extend(words(&reply)[1..].iter().map(|&member| member.to_owned()));
        cursor = words(&reply)[0].to_owned();
        if cursor == "0" {
            break;
        }
        wire.pipeline(&[
            format!("SREM s{}", some("goes", 300 * page..300 * page + 300)),
            format!("SADD s comes{page}"),
        ]);
    }
    assert_eq!((found.len(), BTreeSet::from_iter(&found).len()), (100, 100));
}

#[test]
fn tools_learn_the_types_sizes_and_keys() {
    let (_pool, mut wire) = connect();
    let pairs = String::from_iter((10_000..15_000).map(|number| format!(" {number} {number:050}")));
    wire.expect(&format!(
        "HSET large{pairs} => :5000
         ZADD z{pairs} => :5000
         SADD s 10 -3 2 => :3
         SMEMBERS s => *3 $2 -3 $1 2 $2 10
         RPUSH l a => :1
         OBJECT ENCODING large => $9 hashtable
         OBJECT ENCODING z => $8 skiplist
         OBJECT ENCODING s => $6 intset
         OBJECT ENCODING l => $8 listpack
         OBJECT ENCODING => -ERR wrong number of arguments for 'object|encoding' command
         COMMAND GETKEYS ZUNIONSTORE a 2 b c WEIGHTS 1 2 => *3 $1 a $1 b $1 c"
    ));
    for (name, key) in [("hash", "large"), ("zset", "z"), ("set", "s"), ("list", "l")] {
        assert_eq!(scan(&mut wire, "SCAN", &format!("COUNT 1000 TYPE {name}"), 1), [key]);
    }
    let bytes: usize = wire.call("MEMORY USAGE large")[1..].parse().unwrap();
    assert!((5000 * 55..5000 * 70).contains(&bytes), "{bytes}");
}

#[test]
fn any_key_may_be_drawn_and_no_other() {
    let (_pool, mut wire) = connect();
    wire.expect("RANDOMKEY => $-1 \n SET k0 v => +OK \n RANDOMKEY => $2 k0");
    wire.pipeline(&Vec::from_iter((0..200).map(|number| format!("SET k{number} v"))));
    let drawn = BTreeSet::from_iter(wire.pipeline(&["RANDOMKEY"; 100]));
    assert!(drawn.len() > 50 && drawn.iter().all(|key| words(key)[0][1..].parse::<u8>().unwrap() < 200));
}
