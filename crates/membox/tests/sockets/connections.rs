use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::time::Duration;

use fabric::{Broken, ConnectError, Flush, PoolFile, Secret, TlsFiles, tcp, wire};

use crate::{IN_MEMORY, config, start};

fn rejection(pool: &PoolFile, address: &str) -> String {
    match tcp::block_on(async { tcp::host(pool).unwrap().connect(address).await.err() }) {
        Some(ConnectError::Rejected { reason, .. }) => reason,
        other => panic!("not rejected: {other:?}"),
    }
}

/// What a box sends first, which is also a valid hello to it.
fn hello(socket: &mut TcpStream) -> [u8; 43] {
    let mut hello = [0; 43];
    socket.read_exact(&mut hello).unwrap();
    hello
}

#[test]
fn another_secret_pool_or_version_is_rejected() {
    let (_directory, config) = config(IN_MEMORY);
    let (_running, target) = start(&config);
    let other_secret = PoolFile { secret: Secret::generate(), ..config.pool.clone() };
    assert!(rejection(&other_secret, &target.address).contains("secret"));
    let other_id = PoolFile { id: "0123".into(), ..config.pool.clone() };
    assert!(rejection(&other_id, &target.address).contains("pool id"));

    let mut newer = hello(&mut TcpStream::connect(&target.address).unwrap());
    newer[8] += 1;
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let newer_box = std::thread::spawn(move || {
        let mut socket = listener.accept().unwrap().0;
        socket.write_all(&newer).unwrap();
        hello(&mut socket)
    });
    assert!(rejection(&config.pool, &address).contains(&format!("version {}", wire::VERSION + 1)));
    newer_box.join().unwrap();
}

#[test]
fn a_stranger_who_skips_the_proof_changes_nothing() {
    let (_directory, config) = config(IN_MEMORY);
    let (_running, target) = start(&config);
    tcp::block_on(async {
        let victim = target.lease(3).await;
        let (link, port) = fabric::Link::new(victim.greeting());
        link.write(wire::lease_address(3), &[0; 8], Flush::No);
        let revocation = port.take_frame(Duration::ZERO).unwrap();

        let mut socket = TcpStream::connect(&target.address).unwrap();
        let hello = hello(&mut socket);
        socket.write_all(&[&hello[..], &[0; 32], &revocation].concat()).unwrap();
        let mut answer = Vec::new();
        let _ = socket.read_to_end(&mut answer);
        assert!(answer.iter().all(|&byte| byte == 0), "not even the greeting is told");
        assert_eq!(victim.read(0, 8, Flush::No).word().await, Ok(0));
    });
}

#[test]
fn silence_is_given_up_on_from_both_sides() {
    let (_directory, config) = config(IN_MEMORY);
    let (_running, target) = start(&config);
    let mut silent_peer = TcpStream::connect(&target.address).unwrap();
    let silent_box = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = silent_box.local_addr().unwrap().to_string();
    let error = tcp::block_on(async { target.host().connect(&address).await.err() });
    assert!(matches!(error, Some(ConnectError::Unreachable { .. })));
    silent_peer.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    silent_peer.read_to_end(&mut Vec::new()).unwrap();
}

#[test]
fn a_peer_that_never_reads_stalls_only_itself() {
    let (_directory, config) = config(IN_MEMORY);
    let (_running, target) = start(&membox::Config { threads: 1, ..config });
    tcp::block_on(async {
        let glutton = target.lease(0).await;
        for _ in 0..256 {
            glutton.read(0, 2 << 20, Flush::No);
        }
        glutton.write(0, b"far back", Flush::Yes);
        while glutton.waiting_since().is_none() {
            tokio::task::yield_now().await;
        }
        // While this thread is blocked, nobody reads the glutton's socket.
        let bystander = async || {
            let link = target.lease(1).await;
            for _ in 0..100 {
                assert_eq!(link.read(0, 8, Flush::No).word().await, Ok(0));
            }
        };
        std::thread::scope(|scope| scope.spawn(|| tcp::block_on(bystander())).join().unwrap());
        assert_eq!(glutton.read(0, 8, Flush::No).await.unwrap(), b"far back"[..]);
    });
}

#[test]
fn a_link_breaks_when_its_box_stops() {
    let (_directory, config) = config(IN_MEMORY);
    let (running, target) = start(&config);
    tcp::block_on(async {
        let link = target.lease(0).await;
        drop(running);
        assert_eq!(link.read(0, 8, Flush::No).await, Err(Broken::Closed));
    });
}

#[test]
fn tls_carries_verbs_and_checks_the_certificate() {
    let (directory, mut config) = config(IN_MEMORY);
    let plain = config.pool.clone();
    config.pool.tls = Some(TlsFiles::generate(&directory.path().join("ours"), &[]).unwrap());
    let (_running, target) = start(&config);
    tcp::block_on(async {
        let link = target.lease(0).await;
        let value: Vec<u8> = (0..2_000_000).map(|at| (at % 251) as u8).collect();
        for length in [1, 20_000, value.len()] {
            link.write(0, &value[..length], Flush::Yes);
            assert!(link.read(0, length, Flush::No).await.unwrap() == value[..length]);
        }
    });
    assert!(rejection(&plain, &target.address).contains("only one end"));
    let tls = Some(TlsFiles::generate(&directory.path().join("theirs"), &[]).unwrap());
    assert!(rejection(&PoolFile { tls, ..plain }, &target.address).contains("certificate"));
}
