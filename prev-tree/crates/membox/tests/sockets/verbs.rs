use std::sync::Barrier;
use std::thread;

use fabric::wire::{Refusal, SCRATCH, lease_address};
use fabric::{Broken, Flush, tcp};

use crate::{IN_MEMORY, ON_DISK, Target, config, start};

const REVOKED: Broken = Broken::Refused(Refusal::Revoked);

/// Runs `work` on `count` threads that start together. Each has a connection, and so a worker, of its own.
pub fn race<T: Send>(
    target: &Target,
    count: u32,
    work: impl AsyncFn(u32, fabric::Link) -> T + Sync,
) -> Vec<T> {
    let barrier = Barrier::new(count as usize);
    let racer = async |slot| {
        let link = target.lease(slot).await;
        barrier.wait();
        work(slot, link).await
    };
    thread::scope(|scope| {
        let racer = &racer;
        let threads: Vec<_> =
            (0..count).map(|slot| scope.spawn(move || tcp::block_on(racer(slot)))).collect();
        threads.into_iter().map(|thread| thread.join().unwrap()).collect()
    })
}

#[test]
fn large_writes_and_reads_cross_in_the_socket() {
    for medium in [IN_MEMORY, ON_DISK] {
        let (_directory, config) = config(medium);
        let (_running, target) = start(&config);
        tcp::block_on(async {
            let link = target.lease(0).await;
            // Far more than the socket's buffers hold, in both directions at once.
            let value = |round: usize| (0..1_000_003).map(|at| (at % 251 + round) as u8).collect::<Vec<_>>();
            let reads = (0..24).map(|round| {
                link.write(5, &value(round), Flush::Yes);
                link.read(5, 1_000_003, Flush::Yes)
            });
            for (round, read) in reads.collect::<Vec<_>>().into_iter().enumerate() {
                assert!(read.await.unwrap() == value(round));
            }
        });
    }
}

#[test]
fn a_frame_with_one_bad_verb_changes_nothing() {
    let (_directory, config) = config(IN_MEMORY);
    let (_running, target) = start(&config);
    tcp::block_on(async {
        let greeting = target.connect().await.greeting();
        for address in [4, greeting.region_bytes, SCRATCH + greeting.scratch_bytes, SCRATCH - 8] {
            let link = target.lease(0).await;
            link.write(0, b"too soon", Flush::Yes);
            assert_eq!(link.cas(address, 0, 1, Flush::Yes).await, Err(Refusal::OutOfRange.into()));
        }
        let without_pass = target.connect().await;
        assert_eq!(without_pass.write(0, b"no lease", Flush::Yes).await, Err(Refusal::OutOfRange.into()));
        assert_eq!(target.lease(0).await.read(0, 8, Flush::No).word().await, Ok(0));
    });
}

#[test]
fn no_verb_takes_effect_once_its_revocation_is_readable() {
    let (_directory, config) = config(IN_MEMORY);
    let (_running, target) = start(&config);
    const LENGTH: u64 = 1 << 20;
    for _ in 0..30 {
        let seen = race(&target, 2, async |slot, link| {
            // The last word of a long write lands well after its pass was checked.
            let last_word = || link.read(LENGTH - 8, 8, Flush::No).word();
            if slot == 0 {
                loop {
                    let bytes = rand::random::<[u8; 8]>().repeat(LENGTH as usize / 8);
                    if let Err(reason) = link.write(0, &bytes, Flush::Yes).await {
                        assert_eq!(reason, REVOKED);
                        return 0;
                    }
                }
            }
            let first_word = || link.read(0, 8, Flush::No).word();
            let before = first_word().await;
            while first_word().await == before {}
            link.write(lease_address(0), &[0; 8], Flush::No);
            last_word().await.unwrap()
        });
        let at_the_end =
            tcp::block_on(async { target.lease(2).await.read(LENGTH - 8, 8, Flush::No).word().await });
        assert_eq!(Ok(seen[1]), at_the_end);
    }
}

#[test]
fn of_two_who_revoke_each_other_exactly_one_succeeds() {
    let (_directory, config) = config(IN_MEMORY);
    let (_running, target) = start(&config);
    for _ in 0..100 {
        let results = race(&target, 2, async |slot, link| {
            link.write(lease_address(1 - slot), &[0; 8], Flush::No).await.err()
        });
        assert!(results.contains(&None) && results.contains(&Some(REVOKED)), "{results:?}");
    }
}

#[test]
fn a_frame_that_revokes_itself_stops_there() {
    let (_directory, config) = config(IN_MEMORY);
    let (_running, target) = start(&config);
    tcp::block_on(async {
        let link = target.lease(7).await;
        link.write(0, b"a", Flush::Yes);
        link.write(lease_address(7) + 7, &[0], Flush::No);
        link.write(lease_address(7), &[0], Flush::No);
        assert_eq!(link.write(1, b"b", Flush::Yes).await, Err(REVOKED));
        assert_eq!(target.lease(0).await.read(0, 2, Flush::No).await.unwrap(), b"a\0"[..]);
    });
}

#[test]
fn cas_is_atomic_with_and_without_a_flush() {
    let (_directory, config) = config(IN_MEMORY);
    let (_running, target) = start(&config);
    const TOTAL: u64 = 200_000;
    let won = race(&target, 4, async |slot, link| {
        let flush = if slot == 0 { Flush::No } else { Flush::Yes };
        let mut count = 0;
        let mut won = 0;
        while count < TOTAL {
            let tries = (count..TOTAL).take(500).map(|old| (old, link.cas(64, old, old + 1, flush)));
            for (old, ticket) in tries.collect::<Vec<_>>() {
                let found = ticket.word().await.unwrap();
                won += u64::from(found == old);
                count = found + u64::from(found == old);
            }
        }
        won
    });
    assert_eq!(won.iter().sum::<u64>(), TOTAL);
}

#[test]
fn words_are_not_torn_inside_long_unaligned_reads() {
    let (_directory, config) = config(IN_MEMORY);
    let (_running, target) = start(&config);
    race(&target, 4, async |slot, link| {
        for round in 0..200 {
            if slot < 2 {
                let writes = (0..16).map(|index| link.write(1, &[round + index; 8190], Flush::Yes));
                futures::future::try_join_all(writes).await.unwrap();
                continue;
            }
            for read in (0..16).map(|_| link.read(3, 8180, Flush::No)).collect::<Vec<_>>() {
                assert!(read.await.unwrap()[5..].chunks_exact(8).all(|word| word == [word[0]; 8]));
            }
        }
    });
}
