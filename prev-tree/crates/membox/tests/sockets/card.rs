//! A box behind an RDMA card. `scripts/test-rdma` runs these, and names the card in `PPOOL_RDMA`.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::{env, thread};

use fabric::wire::{Refusal, SCRATCH, lease_address};
use fabric::{Broken, Flush, Link, Ticket, tcp};
use membox::{Config, Durability, Vouch};
use rand::prelude::*;
use tempfile::TempDir;

use crate::verbs::race;
use crate::{IN_MEMORY, Target, start};

const REVOKED: Broken = Broken::Refused(Refusal::Revoked);

/// With `PPOOL_TEST_BOX_CARD` the box has another card than its servers, so that packets cross a link.
fn config() -> (TempDir, Config) {
    let (directory, config) = crate::config(IN_MEMORY);
    let card = env::var("PPOOL_TEST_BOX_CARD").or(env::var(fabric::rdma::CARD_VARIABLE)).unwrap();
    (directory, Config { rdma: Some(card), ..config })
}

async fn revoke(link: &Link, slot: u32) -> Result<u64, Broken> {
    let key = link.read(lease_address(slot), 8, Flush::No).word().await?;
    link.cas(lease_address(slot), key, 0, Flush::No).word().await
}

/// Queues random verbs of all sizes, with a fence wherever the contract asks for one. Returns what each must answer.
fn queue_random_verbs(link: &Link, model: &mut [u8], random: &mut StdRng) -> Vec<(Ticket, Vec<u8>)> {
    let count = [1, 8, 8, 400][random.random_range(0..4)];
    let has_fences = count < 400;
    let mut answers = Vec::new();
    for _ in 0..count {
        let longest = if has_fences { [8, 100, 5000, model.len()][random.random_range(0..4)] } else { 100 };
        let length = random.random_range(0..=longest);
        let bytes =
            Some(random.random_range(0..=model.len() - length)).map(|start| start..start + length).unwrap();
        let (address, flush) = (bytes.start as u64, [Flush::No, Flush::Yes][random.random_range(0..2)]);
        let kind = if has_fences { random.random_range(0..3) } else { 0 };
        if kind != 0 {
            link.fence();
        }
        answers.push(match kind {
            0 => (link.read(address, length, flush), model[bytes].to_vec()),
            1 => {
                random.fill_bytes(&mut model[bytes.clone()]);
                (link.write(address, &model[bytes], flush), Vec::new())
            }
            _ => {
                let index = random.random_range(0..model.len() / 8);
                let word = &mut model.as_chunks_mut::<8>().0[index];
                let (found, new, wins) = (*word, random.random::<u64>(), random.random::<bool>());
                *word = if wins { new.to_le_bytes() } else { found };
                let expected = u64::from_le_bytes(found) ^ u64::from(!wins);
                (link.cas(index as u64 * 8, expected, new, flush), found.to_vec())
            }
        });
    }
    answers
}

fn assert_acts_like_memory(config: &Config, durability: Durability) {
    let (running, target) = start(config);
    assert_eq!(running.durability(), durability);
    tcp::block_on(async {
        let link = target.lease(0).await;
        // Larger than a link's buffer.
        let mut model = link.read(0, 300_000, Flush::No).await.unwrap().to_vec();
        let mut random = StdRng::seed_from_u64(1);
        for round in 0..40 {
            for (ticket, expected) in queue_random_verbs(&link, &mut model, &mut random) {
                assert!(ticket.await.unwrap() == expected, "a wrong answer in round {round}");
            }
        }
    });
}

#[test]
#[ignore = "needs a card"]
fn verbs_of_all_sizes_act_as_on_plain_memory() {
    let (_directory, config) = config();
    assert_acts_like_memory(&config, Durability::Volatile);
}

#[test]
#[ignore = "needs a card with the verb FLUSH, and a DAX device whose data may be lost"]
fn each_way_to_flush_a_device_gives_the_same_answers() {
    let devices = env::var("PPOOL_TEST_DAX_DEVICES").unwrap();
    let config = Config { file: devices.split(',').next().unwrap().into(), volatile: false, ..config().1 };
    for (vouch, durability) in [
        (Vouch::Adr, Durability::FlushVerb),
        (Vouch::AdrNoDdio, Durability::ReadBack),
        (Vouch::Eadr, Durability::Caches),
    ] {
        assert_acts_like_memory(&Config { vouch: Some(vouch), ..config.clone() }, durability);
    }
}

/// It shows most when packets are lost: a read is then run again, and Soft-RoCE may leave an answer out.
#[test]
#[ignore = "needs a card"]
fn an_answer_is_right_or_the_link_breaks() {
    let (_directory, config) = config();
    let (_running, target) = start(&config);
    tcp::block_on(async {
        let mut link = target.lease(0).await;
        let mut answered = 0;
        while answered < 60 {
            let new = rand::random::<u64>();
            link.write(0, &[0; 16], Flush::No);
            let before = link.read(0, 8, Flush::No);
            link.fence();
            link.write(0, &new.to_le_bytes(), Flush::No);
            let found = link.cas(0, new, 1, Flush::No);
            let mut copies = Vec::new();
            for address in [8, 16, 24] {
                link.write(address, &new.to_le_bytes(), Flush::No);
                copies.extend([
                    link.read(address, 8, Flush::No).word(),
                    link.cas(address, 0, 0, Flush::No).word(),
                ]);
            }
            match futures::try_join!(before.word(), found.word(), futures::future::try_join_all(copies)) {
                Ok(answers) => {
                    assert_eq!(answers, (0, new, vec![new; 6]));
                    answered += 1;
                }
                Err(_) => link = target.lease(0).await,
            }
        }
    });
}

#[test]
#[ignore = "needs a card"]
fn racing_increments_all_count() {
    let (_directory, config) = config();
    let (_running, target) = start(&config);
    race(&target, 3, async |_, link| {
        let mut old = 0;
        for _ in 0..200 {
            while let found = link.cas(64, old, old + 1, Flush::Yes).word().await.unwrap()
                && found != old
            {
                old = found;
            }
        }
    });
    assert_eq!(tcp::block_on(async { target.lease(0).await.read(64, 8, Flush::No).word().await }), Ok(600));
}

#[test]
#[ignore = "needs a card"]
fn the_region_is_reached_only_with_a_good_pass() {
    let (_directory, config) = config();
    let (_running, target) = start(&config);
    tcp::block_on(async {
        let link = target.connect().await;
        assert_eq!(link.read(SCRATCH, 8, Flush::No).word().await, Ok(0));
        assert_eq!(link.write(0, b"no lease", Flush::Yes).await, Err(Refusal::OutOfRange.into()));
        let link = target.connect().await;
        link.present(fabric::Pass { slot: 3, key: 7 });
        assert_eq!(link.write(0, b"bad pass", Flush::Yes).await, Err(REVOKED));
        assert_eq!(target.lease(0).await.read(0, 8, Flush::No).word().await, Ok(0));
    });
}

#[test]
#[ignore = "needs a card"]
fn no_byte_lands_once_its_revocation_is_answered() {
    const LENGTH: usize = 200_000;
    let (_directory, config) = config();
    let (_running, target) = start(&config);
    let everything = async |link: &Link| link.read(0, LENGTH, Flush::No).await.unwrap().to_vec();
    for _ in 0..10 {
        let seen = race(&target, 2, async |slot, link| {
            if slot == 0 {
                while link.write(0, &rand::random::<[u8; 8]>().repeat(LENGTH / 8), Flush::Yes).await.is_ok() {
                }
                assert_eq!(link.broken(), Some(REVOKED));
                return Vec::new();
            }
            let first_word = || link.read(0, 8, Flush::No).word();
            let before = first_word().await;
            while first_word().await == before {}
            revoke(&link, 0).await.unwrap();
            everything(&link).await
        });
        assert!(seen[1] == tcp::block_on(async { everything(&target.lease(2).await).await }));
    }
}

/// A way to a box's agent that can be cut without either end noticing. The cards still reach each other.
fn relay(config: &mut Config) -> (String, Arc<AtomicBool>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    config.listen = TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
    config.advertise = vec![config.listen.to_string(), listener.local_addr().unwrap().to_string()];
    let (agent, is_cut) = (config.listen, Arc::new(AtomicBool::new(false)));
    let watched = is_cut.clone();
    let pump = move |mut from: &TcpStream, mut to: &TcpStream| -> io::Result<()> {
        let mut bytes = [0; 512];
        while let length @ 1.. = from.read(&mut bytes)? {
            to.write_all(&bytes[..if watched.load(SeqCst) { 0 } else { length }])?;
        }
        Ok(())
    };
    thread::spawn(move || {
        let (server, agent) = (listener.accept().unwrap().0, TcpStream::connect(agent).unwrap());
        thread::scope(|scope| {
            scope.spawn(|| pump(&server, &agent));
            scope.spawn(|| pump(&agent, &server));
        });
    });
    (config.advertise[1].clone(), is_cut)
}

/// The server is never told, so its card does send the write. Only the box's card can stop it.
#[test]
#[ignore = "needs a card"]
fn a_late_write_lands_neither_after_a_revocation_nor_after_a_restart() {
    for restarts in [false, true] {
        let (_directory, mut config) = config();
        let (address, is_cut) = relay(&mut config);
        let (mut running, target) = start(&config);
        tcp::block_on(async {
            let sleeper = Target { address, pool: config.pool.clone() }.lease(0).await;
            sleeper.write(0, b"earlier.", Flush::Yes).await.unwrap();
            is_cut.store(true, SeqCst);
            sleeper.write(0, b"in time.", Flush::Yes).await.unwrap();
            if restarts {
                drop(running);
                running = start(&config).0;
            }
            let other = target.lease(1).await;
            if !restarts {
                revoke(&other, 0).await.unwrap();
            }
            assert_eq!(sleeper.write(0, b"too late", Flush::Yes).await, Err(Broken::Closed));
            assert_eq!(other.read(0, 8, Flush::No).await.unwrap(), b"in time."[..]);
            drop(running);
        });
    }
}
