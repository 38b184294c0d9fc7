//! A pipeline's commands take effect in their order, also as another gateway's clients see them.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use super::Wire;
use crate::common::{PATIENCE, Pool};

const KEYS: usize = 8;
const ROUNDS_AT_ONCE: usize = 4;

/// The writer's step `n` sets key `n % KEYS` to `n`. So a read of `n` proves that at least `n` steps were
/// done and fewer than `n + KEYS`, and the steps done can only grow along a reader's pipeline.
#[test]
fn nobody_sees_a_later_write_and_then_misses_an_earlier_one() {
    let pool = Pool::start(&["--gateways", "2", "--gateway-threads", "4", "--patient"]);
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

/// On healthy boxes the reads of a pipeline look at nearly one instant. A box that stands still holds up some of
/// them, while writers move on: what those find then is too new for the reads behind them.
#[test]
fn a_read_that_a_box_holds_up_is_not_overtaken() {
    const PAIRS: usize = 12;
    const STALL: Duration = Duration::from_millis(20);
    let pool = Pool::start(&["--gateways", "2", "--gateway-threads", "4", "--patient"]);
    let [to_write, to_read] = ["gateway0", "gateway1"].map(|name| pool.node(name).addr);
    let (stalls_left, changes) = (AtomicUsize::new(60), AtomicUsize::new(0));
    let goes_on = || stalls_left.load(Relaxed) > 0;
    let write = |pair: usize| {
        let mut writer = Wire::connect(&to_write);
        for step in (1..).take_while(|_| goes_on()) {
            let commands = ["first", "second"].map(|key| format!("SET {key}{pair} {step}"));
            assert_eq!(writer.pipeline(&commands), ["+OK", "+OK"]);
        }
    };
    let read = |pair: usize| {
        let (mut reader, mut latest) = (Wire::connect(&to_read), 0);
        // The first read of a pipeline starts ahead of the others.
        let commands = ["aside", "second", "first"].map(|key| format!("GET {key}{pair}"));
        while goes_on() {
            let replies = reader.pipeline(&commands);
            assert!(replies.iter().all(|reply| !reply.starts_with('-')), "{replies:?}");
            let step =
                |at: usize| replies[at].split(' ').nth(1).map_or(0, |step| step.parse::<u64>().unwrap());
            assert!(step(2) >= step(1), "the second write was seen, and then not the first: {replies:?}");
            changes.fetch_add(usize::from(step(1) > latest), Relaxed);
            latest = step(1);
        }
    };
    thread::scope(|scope| {
        for pair in 0..PAIRS {
            scope.spawn(move || write(pair));
            scope.spawn(move || read(pair));
        }
        while goes_on() {
            let name = format!("box{}", stalls_left.fetch_sub(1, Relaxed) % 3);
            thread::sleep(STALL);
            pool.freeze(&name);
            thread::sleep(STALL);
            pool.thaw(&name);
        }
    });
    assert!(changes.into_inner() > PAIRS, "the readers saw too few writes");
}
