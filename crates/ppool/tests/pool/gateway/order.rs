//! A pipeline's commands take effect in their order, also as another gateway's clients see them.

use std::thread;
use std::time::Instant;

use super::Wire;
use crate::common::{PATIENCE, Pool};

const KEYS: usize = 8;
const ROUNDS_AT_ONCE: usize = 4;

/// The writer's step `n` sets key `n % KEYS` to `n`. So a read of `n` proves that at least `n` steps were
/// done and fewer than `n + KEYS`, and the steps done can only grow along a reader's pipeline.
#[test]
fn nobody_sees_a_later_write_and_then_misses_an_earlier_one() {
    let pool = Pool::start(&["--gateways", "2"]);
    let mut writer = Wire::connect(&pool.node("gateway0").addr);
    let mut write = |steps: std::ops::Range<usize>| {
        let commands = Vec::from_iter(steps.map(|step| format!("SET key{} {step}", step % KEYS)));
        assert!(writer.pipeline(&commands).iter().all(|reply| reply == "+OK"));
    };
    write(0..KEYS);
    let (address, started_at) = (pool.node("gateway1").addr, Instant::now());
    let read = |stride: usize| {
        let (mut reader, mut latest, mut changes) = (Wire::connect(&address), 0, 0);
        let mut commands =
            Vec::from_iter((0..3 * KEYS).map(|index| format!("GET key{}", index * stride % KEYS)));
        commands.insert(KEYS, format!("SET aside{stride} 0"));
        while changes < 2000 {
            assert!(started_at.elapsed() < PATIENCE, "the writer has stopped");
            let replies = reader.pipeline(&commands);
            for reply in replies.iter().filter(|&reply| reply != "+OK") {
                let step: usize = reply.split(' ').nth(1).and_then(|step| step.parse().ok()).expect(reply);
                assert!(step + KEYS > latest, "step {step} was read after step {latest}: {replies:?}");
                changes += usize::from(step > latest);
                latest = latest.max(step);
            }
        }
    };
    thread::scope(|scope| {
        let readers = [1, 3, KEYS - 1].map(|stride| scope.spawn(move || read(stride)));
        let mut next = KEYS;
        while !readers.iter().all(|reader| reader.is_finished()) {
            write(next..next + ROUNDS_AT_ONCE * KEYS);
            next += ROUNDS_AT_ONCE * KEYS;
        }
    });
}
