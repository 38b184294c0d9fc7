//! Fields that expire.

use super::{Dice, beside_valkey, compare, connect};
use crate::common::eventually;

const COMMANDS: &str = "HSET H M V;HSET H M N M N M N;HSETNX H M V;HDEL H M;HGET H M;HLEN H;HINCRBY H M 1;\
    HPEXPIREAT H WHEN FIELDS 2 M M;HPEXPIREAT H WHEN IF FIELDS 3 M M M;HEXPIREAT H 99999999999 FIELDS 3 M M M;\
    HEXPIREAT H 1 FIELDS 1 M;HPEXPIRETIME H FIELDS 3 M M M;HEXPIRETIME H FIELDS 1 M;HPERSIST H FIELDS 2 M M;\
    HGETEX H FIELDS 1 M;HGETEX H PXAT WHEN FIELDS 2 M M;HGETEX H PERSIST FIELDS 1 M;HGETDEL H FIELDS 2 M M;\
    HSETEX H FIELDS 1 M V;HSETEX H KEEPTTL FIELDS 2 M V M V;HSETEX H FNX PXAT WHEN FIELDS 2 M V M V;\
    HSETEX H FXX PXAT WHEN FIELDS 1 M V;PEXPIREAT h WHEN;PEXPIREAT h WHEN IF;PEXPIRETIME h;PERSIST h;EXISTS h;\
    COPY h to REPLACE;PEXPIRETIME to;SET to v KEEPTTL";

#[test]
fn random_commands_on_fields_with_deadlines_get_the_same_replies_as_from_valkey() {
    beside_valkey(3, 160, |round, ours, theirs, dice| {
        dice.members = if round < 80 { 3 } else { 100 };
        let command = |dice: &mut Dice| {
            let when = dice.pick("99999999997000,99999999998000,99999999999000", ',');
            let template = dice.pick(COMMANDS, ';').replace("WHEN", when);
            let condition = dice.pick(" NX, XX, GT, LT", ',');
            dice.fill(&template.replace(" IF", condition))
        };
        compare(ours, theirs, &dice.pipeline(command), |reply| reply);
    });
}

#[test]
fn fields_lapse_by_themselves_and_their_key_goes_with_the_last() {
    let (_pool, mut wire) = connect();
    wire.expect(
        "HSET cart 12A 90 12B 90 => :2
         HEXPIRE cart 5000000 FIELDS 1 12B => *1 :1
         HPEXPIRE cart 200 FIELDS 2 12A 12C => *2 :1 :-2
         TTL cart => :-1",
    );
    let seconds: u64 = wire.call("HTTL cart FIELDS 1 12B")["*1 :".len()..].parse().unwrap();
    assert!((4_999_000..5_000_005).contains(&seconds), "{seconds}");
    eventually("the field lapses", || wire.call("HGETALL cart") == "*2 $3 12B $2 90");
    wire.expect("HPEXPIRE cart 200 LT FIELDS 1 12B => *1 :1");
    eventually("the key goes", || wire.call("EXISTS cart") == ":0");
}

#[test]
fn a_field_that_is_named_twice_is_removed_once() {
    let (_pool, mut wire) = connect();
    wire.expect(
        "HSET h f 1 g 2 => :2
         HGETEX h PXAT 99999999999000 FIELDS 2 f f => *2 $1 1 $1 1
         HGETEX h PXAT 1 FIELDS 2 f f => *2 $1 1 $-1
         HGETDEL h FIELDS 2 g g => *2 $1 2 $-1",
    );
}
