//! What came after Redis 7.2. The answers that Valkey 9.1 cannot give are those of Redis 8.

use super::{Dice, beside_valkey, compare, connect};

const IN_VALKEY: &str = "SET K TEXT;SET K TEXT;LCS K K;LCS K K HOW HOW;LCS K K IDX HOW HOW;DEL K;GET K;PEXPIRETIME K;\
    MSETEX 2 K M K M WHEN WHEN;MSETEX 1 K M WHEN;MSETEX C K M WHEN;GETEX K WHEN;HSET h M M;HSETEX K ONLY FIELDS 1 M M;\
    HSETEX h ONLY KEEPTTL FIELDS 1 M M;HLEN h;HSCAN h 0 NOVALUES MATCH 1;HSCAN h 0 NOSCORES;ZADD lex 1 M;\
    ZSCAN lex 0 MATCH 2 NOSCORES;ZSCAN lex 0 NOVALUES;XADD n 0-* f M;XTRIM n MAXLEN C;XREAD COUNT C STREAMS n +;\
    XREAD STREAMS n K + +;XGROUP CREATE n g 0;XREADGROUP GROUP g c STREAMS n +";

#[test]
fn random_commands_get_the_same_replies_as_from_valkey() {
    beside_valkey(4, 150, |_, ours, theirs, dice| {
        let command = |dice: &mut Dice| {
            let words = Vec::from_iter(dice.pick(IN_VALKEY, ';').split(' ').map(|word| match word {
                "TEXT" => String::from_iter((0..12).map(|_| dice.pick("a,b,c,,", ','))),
                "HOW" => {
                    dice.pick("LEN,IDX,WITHMATCHLEN,MINMATCHLEN 2,MINMATCHLEN -1,MINMATCHLEN", ',').into()
                }
                "WHEN" => {
                    dice.pick("NX,XX,KEEPTTL,PXAT 99999999999000,PXAT 99999999999000,EX 0,GET", ',').into()
                }
                "ONLY" => dice.pick("NX,XX,FNX,XX FXX", ',').into(),
                _ => dice.word(word),
            }));
            words.join(" ")
        };
        compare(ours, theirs, &dice.pipeline(command), |reply| reply);
    });
}

#[test]
fn a_write_or_a_delete_may_depend_on_the_value_or_its_digest() {
    let (_pool, mut wire) = connect();
    wire.expect(
        "SET seat ann IFDEQ 0000000000000000 => $-1
         SET seat hello IFNE hello => +OK
         SET seat bob IFNE hello GET => $5 hello
         DIGEST seat => $16 9555e8555c62dcfd
         DIGEST none => $-1
         SET seat bob IFDNE 9555E8555C62DCFD => $-1
         SET seat bob IFDEQ 9555 => -ERR must be exactly 16 hexadecimal characters
         SET seat bob IFNE ann NX => -ERR syntax error
         SET seat bob IFDEQ 9555e8555c62dcfd => +OK
         DELEX seat IFNE bob => :0
         DELEX seat IFDEQ 9555e8555c62dcfd => :0
         DELEX seat IFEQ => -ERR wrong number of arguments for 'delex' command
         DELEX seat IF bob => -ERR Invalid condition...
         DELEX seat IFEQ bob => :1
         DELEX seat IFNE bob => :0
         RPUSH list a => :1
         DELEX list IFNE a => -WRONGTYPE...
         DELEX list => :1",
    );
}

#[test]
fn an_increment_stays_within_its_bounds_and_may_set_a_deadline() {
    let (_pool, mut wire) = connect();
    wire.expect(
        "INCREX n XX => *2 :0 :0
         INCREX n BYINT 4 UBOUND 3 => *2 :0 :0
         EXISTS n => :0
         INCREX n BYINT 2 UBOUND 3 PXAT 99999999999000 ENX => *2 :2 :2
         INCREX n BYINT 2 UBOUND 3 SATURATE PXAT 99999999998000 ENX => *2 :3 :1
         PEXPIRETIME n => :99999999999000
         INCREX n NX => *2 :3 :0
         INCREX n BYINT 9223372036854775807 => *2 :3 :0
         INCREX n BYINT -9 LBOUND -1 SATURATE PERSIST => *2 :-1 :-4
         PEXPIRETIME n => :-1
         INCREX n LBOUND 9223372036854775807 SATURATE => -ERR applied increment would overflow
         INCREX n LBOUND 2 UBOUND 1 => -ERR LBOUND can't be greater than UBOUND
         INCREX n ENX => -ERR ENX flag requires an expiration
         INCREX n BYINT 1 BYFLOAT 1 => -ERR syntax error
         INCREX n EX 0 => -ERR invalid expire time in 'increx' command
         INCREX n BYFLOAT 0.25 LBOUND -0.5 => *2 $2 -1 $1 0
         INCREX n BYFLOAT 0.25 LBOUND -0.5 SATURATE => *2 $4 -0.5 $3 0.5
         INCREX n BYFLOAT 1000.6 UBOUND inf => *2 $22 1000.09999999999999998 $22 1000.59999999999999998
         INCREX n => -ERR value is not an integer or out of range
         INCREX gone EXAT 1 => *2 :1 :1
         EXISTS gone => :0",
    );
}

#[test]
fn a_removal_of_entries_may_heed_the_groups() {
    let (_pool, mut wire) = connect();
    wire.pipeline(&Vec::from_iter((1..=9).map(|ms| format!("XADD s {ms} f v"))));
    wire.pipeline(&[
        "XGROUP CREATE s fast 0",
        "XGROUP CREATE s slow 0",
        "XREADGROUP GROUP fast c STREAMS s >",
        "XREADGROUP GROUP slow c COUNT 7 STREAMS s >",
    ]);
    wire.expect(
        "XACKDEL s fast ACKED IDS 4 1 1 8 99 => *4 :2 :-1 :2 :-1
         XACKDEL s slow IDS 2 1 8 ACKED => *2 :1 :-1
         XACKDEL s none IDS 1 2 => *1 :-1
         XDELEX s ACKED IDS 2 2 1 => *2 :2 :-1
         XDELEX s DELREF IDS 2 2 2 => *2 :1 :-1
         XACK s slow 2 => :0
         XDELEX s IDS 1 3 => *1 :1
         XACKDEL s slow ACKED IDS 1 3 => *1 :1
         XDELEX s IDS 2 4 => -ERR The `numids` parameter must match the number of arguments
         XDELEX s IDS 2 4 x => -ERR Invalid stream ID...
         XTRIM s MAXLEN 0 ACKED => :0
         XACK s fast 3 4 6 7 9 => :5
         XACK s slow 4 5 6 7 => :4
         XTRIM s MAXLEN 4 ACKED => :2
         XRANGE s - 7 => *2 *2 $3 5-0 *2 $1 f $1 v *2 $3 7-0 *2 $1 f $1 v
         XTRIM s MINID 7 ACKED => :0
         XADD s ACKED MAXLEN 0 10 f v => $4 10-0
         XLEN s => :4
         XTRIM s DELREF MAXLEN ~ 3 => :1
         XPENDING s fast => *4 :0 $-1 $-1 *-1
         XDELEX none IDS 1 1 => *1 :-1
         EXISTS none => :0",
    );
}

#[test]
fn a_trim_passes_over_the_pending_entries_of_a_long_stream() {
    let (_pool, mut wire) = connect();
    wire.pipeline(&Vec::from_iter((1..=3000).map(|ms| format!("XADD s {ms} f {ms:0100}"))));
    wire.pipeline(&["XGROUP CREATE s g 0", "XREADGROUP GROUP g c COUNT 2900 STREAMS s >"]);
    let done =
        String::from_iter((1..=2900).filter(|ms| !(500..2000).contains(ms)).map(|ms| format!(" {ms}")));
    wire.expect(&format!(
        "XACK s g{done} => :1400
         XTRIM s MAXLEN ~ 0 LIMIT 500 ACKED => :500
         XRANGE s - + COUNT 1 => *1 *2 $5 500-0 ...
         XRANGE s 2000 + COUNT 1 => *1 *2 $6 2001-0 ...
         XTRIM s MAXLEN 0 ACKED => :900
         XLEN s => :1600"
    ));
}

#[test]
fn the_newest_entry_is_read_though_a_later_one_has_been_deleted() {
    let (_pool, mut wire) = connect();
    wire.pipeline(&["XADD s 1 f v", "XADD s 2 f v", "XADD s 3 f v", "XDEL s 3"]);
    wire.expect("XREAD BLOCK 0 STREAMS s + => *1 *2 $1 s *1 *2 $3 2-0 *2 $1 f $1 v");
}

#[test]
fn small_additions_answer_as_documented() {
    let (_pool, mut wire) = connect();
    wire.expect(
        "SADD a 1 2 3 => :3
         SADD b 3 4 => :2
         SUNIONCARD 2 a b => :4
         SUNIONCARD 2 a b APPROX LIMIT 3 => :3
         SDIFFCARD 2 a b => :2
         SDIFFCARD 2 a b APPROX => -ERR syntax error
         CLIENT NO-EVICT ON => +OK
         CLIENT NO-TOUCH maybe => -ERR syntax error
         WAITAOF 1 1 0 => *2 :1 :1
         COMMAND GETKEYS MSETEX 2 a 1 b 2 EX 3 => *2 $1 a $1 b
         SETRANGE long 2047 x => :2048
         LCS long long LEN => :2048
         APPEND long y => :2049
         LCS long long LEN => -ERR beyond a limit: ...",
    );
}
