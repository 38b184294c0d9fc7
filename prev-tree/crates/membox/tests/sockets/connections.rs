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
        socket.write_all(&[&hello[..], &[0; 33], &revocation, &[0; tcp::TAG_BYTES]].concat()).unwrap();
        let mut answer = Vec::new();
        let _ = socket.read_to_end(&mut answer);
        assert!(answer.iter().all(|&byte| byte == 0), "not even the greeting is told");
        assert_eq!(victim.read(0, 8, Flush::No).word().await, Ok(0));
    });
}

#[test]
fn a_flood_of_strangers_neither_disconnects_servers_nor_keeps_them_out() {
    let (_directory, config) = config(IN_MEMORY);
    let (_running, target) = start(&config);
    tcp::block_on(async {
        let before = target.lease(0).await;
        let arrive = |_| {
            let mut stranger = TcpStream::connect(&target.address).unwrap();
            hello(&mut stranger);
            stranger
        };
        let _strangers: Vec<_> = (0..700).map(arrive).collect();
        for link in [before, target.lease(1).await] {
            assert_eq!(link.read(0, 8, Flush::No).word().await, Ok(0));
        }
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

#[test]
fn timers_never_wake_early() {
    let pool = PoolFile::generate(Vec::new());
    tcp::block_on(async {
        let host = tcp::host(&pool).unwrap();
        // Later timers are set first, so each has to move the alarm forward.
        host.wake_at(Duration::MAX, std::task::Waker::noop().clone());
        let sleepers = (0..200).rev().map(|index| {
            let host = host.clone();
            tokio::task::spawn_local(async move {
                let due =
                    if index == 0 { Duration::ZERO } else { host.now() + Duration::from_micros(index * 37) };
                woken_at(&*host, due).await;
                assert!(host.now() >= due);
            })
        });
        futures::future::try_join_all(sleepers).await.unwrap();
        let at = std::time::Instant::now() + Duration::from_micros(300);
        tcp::sleep_until(at).await;
        assert!(std::time::Instant::now() >= at);
    });
}

/// Ends at the task's next wake, whatever the time.
async fn woken_at(host: &dyn fabric::Host, due: Duration) {
    let mut armed = false;
    std::future::poll_fn(|context| {
        if std::mem::replace(&mut armed, true) {
            return std::task::Poll::Ready(());
        }
        host.wake_at(due, context.waker().clone());
        std::task::Poll::Pending
    })
    .await
}

#[test]
fn a_stalled_thread_sees_replies_before_timeouts() {
    let (_directory, config) = config(IN_MEMORY);
    // With one worker, a later connection's answer proves that ours has been sent.
    let (_running, target) = start(&membox::Config { threads: 1, ..config });
    tcp::block_on(async {
        let host = target.host();
        let link = target.lease(0).await;
        let write = link.write(0, b"answered", Flush::Yes);
        while link.waiting_since().is_none() && write.peek().is_none() {
            tokio::task::yield_now().await;
        }
        let waiter = tokio::task::spawn_local(async move {
            let mut timer = std::pin::pin!(woken_at(&*host, host.now()));
            assert!(futures::poll!(timer.as_mut()).is_pending());
            // The thread stalls, and meanwhile the timer fires and the reply arrives.
            let bystander =
                async || while target.lease(1).await.read(0, 8, Flush::No).await.unwrap() != "answered" {};
            std::thread::scope(|scope| scope.spawn(|| tcp::block_on(bystander())).join().unwrap());
            futures::pending!();
            write.peek().is_some()
        });
        assert!(waiter.await.unwrap());
    });
}
