//! HyperLogLogs.

use rand::Rng;

use super::{Dice, beside_valkey, compare};

const COMMANDS: &str = "PFADD S M;PFADD S M M M;PFADD K;PFCOUNT S;PFCOUNT S K;PFMERGE T S S;PFMERGE K;PFCOUNT T;\
    PEXPIREAT K 99999999999000;PEXPIRETIME K;DEL T;SET l HYLL;RPUSH z a";

#[test]
fn sketches_count_as_valkeys_do_and_each_reads_the_others() {
    beside_valkey(100_000, 40, |round, ours, theirs, dice| {
        let many = format!("PFADD S{}", " J".repeat(dice.random.random_range(0..=round * round)));
        compare(ours, theirs, &[dice.fill(&many)], |reply| reply);
        let command = |dice: &mut Dice| {
            let template = dice.pick(COMMANDS, ';');
            dice.fill(template)
        };
        compare(ours, theirs, &dice.pipeline(command), |reply| reply);
        if round % 13 == 0 {
            let dump = "local\ts,t=redis.call('GET','s'),{}for\ti=1,#s\tdo\tt[i]=s:byte(i)end\treturn\ttable.concat(t,'.')";
            let load = "local\tt={}for\tn\tin\tARGV[1]:gmatch('%d+')do\tt[#t+1]=string.char(n)end\t\
                        redis.call('SET','n',table.concat(t))return\tredis.call('PFCOUNT','n')";
            let [of_ours, of_theirs] =
                [&mut *ours, &mut *theirs].map(|wire| wire.call(&format!("EVAL {dump} 1 s")));
            for (wire, bytes) in [(ours, of_theirs), (theirs, of_ours)] {
                let count = wire.call(&format!("EVAL {load} 1 n {}", bytes.split_once(' ').unwrap().1));
                assert_eq!(count, wire.call("PFCOUNT s"));
            }
        }
    });
}
