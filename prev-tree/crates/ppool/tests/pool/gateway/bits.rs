//! The bit commands, beside a real Valkey.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;

use super::{Wire, differential, spawn_gateway};

const TEMPLATES: &str = "SETBIT K O B;SETBIT K O 1;GETBIT K O;BITCOUNT K;BITCOUNT K N N;BITCOUNT K N N U;BITCOUNT K 0 1 U U;\
    BITPOS K B;BITPOS K B N;BITPOS K B N N;BITPOS K B N N U;BITPOS K 1 0 1 U U;BITOP P K K;BITOP P K K K K;\
    BITFIELD K;BITFIELD K GET T O;BITFIELD K SET T O V;BITFIELD K INCRBY T O V GET T O;BITFIELD K GET T;\
    BITFIELD K OVERFLOW R SET T O V INCRBY T O V;BITFIELD K overflow R incrby T O V;BITFIELD K SET i64 0 -1;\
    BITFIELD_RO K GET T O GET T O;BITFIELD_RO K SET T O V;SET K V;SET K ;DEL K;DEL K;HSET c f 1;\
    PEXPIREAT K 99999999999000;PEXPIRETIME K;EVAL return(redis.sha1hex(redis.call(unpack(ARGV))or'')) 1 a GET a";

fn choices(word: &str) -> &str {
    match word {
        "K" => "a,a,b,c,{a}d",
        "O" => "0,1,5,7,8,9,31,63,64,100,#0,#1,#3,-1,x,4294967296",
        "B" => "0,1,0,1,0,1,2,x",
        "N" => "0,1,2,3,7,8,9,17,70,-1,-2,-9,-100,-200,x,9223372036854775807",
        "U" => "BIT,bit,BYTE,what",
        "P" => "AND,or,XOR,NOT,what",
        "T" => "u1,u2,u8,u13,u63,i1,i5,i8,i33,i63,i64,u64,i0",
        "V" => {
            "0,1,-1,2,100,127,128,-129,255,256,4611686018427387904,-4611686018427387904,9223372036854775807,x"
        }
        "R" => "WRAP,SAT,sat,FAIL,FAIL,what",
        _ => word,
    }
}

#[test]
fn random_bit_commands_get_the_same_replies_as_from_valkey() {
    let Some((mut pool, reference)) = differential::start() else { return };
    let gateway = spawn_gateway(&mut pool, &["--timeout-ms", "80000"]);
    let mut wires = [&gateway, &reference].map(|address| Wire::connect(address));
    let random = &mut SmallRng::seed_from_u64(1);
    for _ in 0..200 {
        let commands = Vec::from_iter((0..50).map(|_| {
            let words = TEMPLATES.split(';').choose(random).unwrap().split(' ');
            Vec::from_iter(words.map(|word| choices(word).split(',').choose(random).unwrap())).join(" ")
        }));
        let [ours, theirs] = wires.each_mut().map(|wire| wire.pipeline(&commands));
        for (index, (got, expected)) in ours.iter().zip(&theirs).enumerate() {
            assert_eq!(got, expected, "the last of {:?}", &commands[..=index]);
        }
    }
}

#[test]
fn a_bit_past_the_largest_value_is_refused_and_one_that_stays_trips_no_watch() {
    let mut pool = testkit::Pool::start(&["--gateways", "0"]);
    Wire::connect(&spawn_gateway(&mut pool, &["--timeout-ms", "80000"])).expect(
        "BITFIELD k SET u8 0 1 SET u8 8388601 1 => -ERR string exceeds maximum allowed size...
         SETBIT k 8388608 1 => -ERR string exceeds maximum allowed size...
         EXISTS k => :0
         SETBIT k 8388607 1 => :0
         GETBIT k 8388608 => :0
         WATCH k => +OK
         SETBIT k 8388607 1 => :1
         MULTI => +OK
         BITPOS k 1 => +QUEUED
         EXEC => *1 :8388607",
    );
}
