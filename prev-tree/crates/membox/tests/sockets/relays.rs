//! Somebody without the secret listens where a server expects a box, and passes bytes on to a live box.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use fabric::tcp::{self, TAG_BYTES};
use fabric::wire::{self, PREFIX_BYTES, Refusal, SCRATCH};
use fabric::{BoxEntry, Broken, ConnectError, Flush, Link, Pass, TlsFiles};
use membox::Config;

use crate::{IN_MEMORY, Target, config, start};

const HELLO_BYTES: usize = 43;
const PROOF_BYTES: usize = 32;
const ANSWER_BYTES: usize = 72;
/// A word of the scratch space, past the lease table.
const WORD: u64 = SCRATCH + (1 << 20);

fn listen() -> (TcpListener, String) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap().to_string();
    (listener, address)
}

/// Forwards the next connection to `listener` unchanged, as a proxy or NAT does.
fn forward(listener: &TcpListener, to: SocketAddr) {
    let listener = listener.try_clone().unwrap();
    thread::spawn(move || {
        let server = listener.accept().unwrap().0;
        let the_box = TcpStream::connect(to).unwrap();
        let pump = |mut from: &TcpStream, mut to: &TcpStream| {
            let _ = io::copy(&mut from, &mut to);
            let _ = to.shutdown(Shutdown::Write);
        };
        thread::scope(|scope| {
            scope.spawn(|| pump(&server, &the_box));
            pump(&the_box, &server);
        });
    });
}

/// Connects to `address`, and runs one verb there.
fn dial(config: &Config, address: &str) -> Result<(), ConnectError> {
    tcp::block_on(async {
        let link = tcp::host(&config.pool).unwrap().connect(address).await?;
        assert_eq!(link.read(WORD, 8, Flush::No).word().await, Ok(0));
        Ok(())
    })
}

fn assert_other_box(outcome: Result<(), ConnectError>) {
    match outcome {
        Err(ConnectError::Rejected { reason, .. }) => assert!(reason.contains("--advertise"), "{reason}"),
        other => panic!("one box passed for another: {other:?}"),
    }
}

#[test]
fn a_box_that_is_told_its_address_does_not_pass_for_another() {
    for tls in [false, true] {
        let (directory, mut config) = config(IN_MEMORY);
        let (proxy, public) = listen();
        let (dead_port, dead_box) = listen();
        config.advertise = vec![public.clone()];
        config.pool.tls = tls.then(|| TlsFiles::generate(directory.path(), &[]).unwrap());
        let (running, _) = start(&config);

        forward(&dead_port, running.address());
        assert_other_box(dial(&config, &dead_box));
        forward(&proxy, running.address());
        dial(&config, &public).unwrap();
    }
}

fn assert_listed_box_passes_for_no_other(list: fn(&mut fabric::PoolFile) -> &mut Vec<BoxEntry>) {
    let (_directory, mut config) = config(IN_MEMORY);
    let (dead_port, dead_box) = listen();
    // The same port on another loopback address, which nobody else can be given while we hold it here.
    config.listen = SocketAddr::from(([127, 0, 0, 2], dead_port.local_addr().unwrap().port()));
    *list(&mut config.pool) = vec![BoxEntry { address: config.listen.to_string(), rack: String::new() }];
    let (running, target) = start(&config);

    forward(&dead_port, running.address());
    assert_other_box(dial(&config, &dead_box));
    dial(&config, &target.address).unwrap();
}

#[test]
fn a_new_box_that_the_pool_file_lists_does_not_pass_for_another() {
    assert_listed_box_passes_for_no_other(|pool| &mut pool.boxes);
}

#[test]
fn a_new_witness_that_the_pool_file_lists_does_not_pass_for_another() {
    assert_listed_box_passes_for_no_other(|pool| &mut pool.witnesses);
}

#[test]
fn a_box_behind_a_proxy_and_a_dns_name_answers_to_the_address_that_it_is_told() {
    let (_directory, mut config) = config(IN_MEMORY);
    let (proxy, public) = listen();
    let public = public.replace("127.0.0.1", "localhost");
    config.advertise = vec![public.clone()];
    let (running, target) = start(&config);

    assert_other_box(dial(&config, &target.address));
    forward(&proxy, running.address());
    dial(&config, &public).unwrap();
}

#[test]
fn a_box_that_listens_on_every_address_does_not_start_unless_it_is_told_its_own() {
    let (_directory, config) = config(IN_MEMORY);
    let config = Config { listen: "0.0.0.0:0".parse().unwrap(), ..config };
    let refusal = membox::start(config.clone()).err().expect("it has started").to_string();
    assert!(refusal.contains("--advertise") && !config.file.exists(), "{refusal}");
}

/// The attacker's two sockets.
struct Relay {
    server: TcpStream,
    the_box: TcpStream,
}

fn take(socket: &mut TcpStream, length: usize) -> Vec<u8> {
    let mut bytes = vec![0; length];
    socket.read_exact(&mut bytes).unwrap();
    bytes
}

/// The next frame, with its tag.
fn take_frame(socket: &mut TcpStream) -> Vec<u8> {
    let prefix = take(socket, PREFIX_BYTES);
    let frame_bytes = wire::frame_bytes(prefix.first_chunk().unwrap()).unwrap();
    [prefix, take(socket, frame_bytes - PREFIX_BYTES + TAG_BYTES)].concat()
}

/// All that the box still sends, once it has been told that nothing more will come.
fn last_words(the_box: &mut TcpStream) -> Vec<u8> {
    let _ = the_box.shutdown(Shutdown::Write);
    let mut bytes = Vec::new();
    let _ = the_box.read_to_end(&mut bytes);
    bytes
}

/// The attacker's best case: it sits at an address that really is the box's, so the handshake succeeds.
/// Runs `victim` on the relayed link while `attack` has the sockets. Returns the word at `WORD` afterwards.
fn relayed(attack: impl FnOnce(Relay) + Send + 'static, victim: impl AsyncFnOnce(&Link)) -> u64 {
    let (_directory, mut config) = config(IN_MEMORY);
    let (listener, public) = listen();
    config.advertise = vec![public.clone()];
    let (running, _) = start(&config);
    let box_address = running.address();
    let proxy = listener.try_clone().unwrap();
    let request_bytes = 1 + public.len() + PROOF_BYTES;

    let attacker = thread::spawn(move || {
        let mut server = listener.accept().unwrap().0;
        let mut the_box = TcpStream::connect(box_address).unwrap();
        the_box.write_all(&take(&mut server, HELLO_BYTES)).unwrap();
        server.write_all(&take(&mut the_box, HELLO_BYTES)).unwrap();
        the_box.write_all(&take(&mut server, request_bytes)).unwrap();
        server.write_all(&take(&mut the_box, ANSWER_BYTES)).unwrap();
        attack(Relay { server, the_box });
    });
    let target = Target { address: public, pool: config.pool };
    tcp::block_on(async {
        victim(&target.connect().await).await;
        attacker.join().unwrap();
        forward(&proxy, box_address);
        target.connect().await.read(WORD, 8, Flush::No).word().await.unwrap()
    })
}

#[test]
fn a_relay_can_neither_read_nor_write_the_box() {
    let attack = |mut relay: Relay| {
        let greeting = fabric::Greeting { boot: fabric::BootId(1), ..Default::default() };
        let (link, port) = Link::new(greeting);
        link.write(WORD, b"the evil", Flush::No);
        link.cas(wire::lease_address(2047), 0, 0x1337, Flush::No);
        link.present(Pass { slot: 2047, key: 0x1337 });
        link.read(0, 1 << 20, Flush::No);
        // Lacking the key, the best that it has is the tag of a real frame.
        let real = take_frame(&mut relay.server);
        let tag = real.last_chunk::<TAG_BYTES>().unwrap();
        while let Some(frame) = port.take_frame(Duration::ZERO) {
            let _ = relay.the_box.write_all(&[&frame[..], tag].concat());
        }
        assert!(last_words(&mut relay.the_box).is_empty());
    };
    let victim = async |link: &Link| assert_eq!(link.read(WORD, 8, Flush::No).await, Err(Broken::Closed));
    assert_eq!(relayed(attack, victim), 0);
}

#[test]
fn a_relay_cannot_repeat_a_request() {
    let attack = |mut relay: Relay| {
        let mut requests = Vec::new();
        for _ in 0..2 {
            requests.push(take_frame(&mut relay.server));
            relay.the_box.write_all(requests.last().unwrap()).unwrap();
            relay.server.write_all(&take_frame(&mut relay.the_box)).unwrap();
        }
        relay.the_box.write_all(&requests[0]).unwrap();
        assert!(last_words(&mut relay.the_box).is_empty());
    };
    let victim = async |link: &Link| {
        for value in [1u64, 2] {
            link.write(WORD, &value.to_le_bytes(), Flush::No).await.unwrap();
        }
    };
    assert_eq!(relayed(attack, victim), 2);
}

#[test]
fn a_server_believes_no_forged_reply_or_refusal() {
    let mut reply = [&[0; PREFIX_BYTES][..], b"the evil"].concat();
    wire::seal(&mut reply);
    for forged in [reply, wire::refusal_frame(Refusal::Revoked).to_vec()] {
        let attack = move |mut relay: Relay| {
            relay.the_box.write_all(&take_frame(&mut relay.server)).unwrap();
            let real = take_frame(&mut relay.the_box);
            let tag = real.last_chunk::<TAG_BYTES>().unwrap();
            relay.server.write_all(&[&forged[..], tag].concat()).unwrap();
        };
        relayed(attack, async |link| assert_eq!(link.read(WORD, 8, Flush::No).await, Err(Broken::Closed)));
    }
}

#[test]
fn a_new_box_that_is_told_no_address_does_not_pass_for_another() {
    let (_directory, config) = config(IN_MEMORY);
    let (dead_port, dead_box) = listen();
    let (running, _) = start(&config);
    forward(&dead_port, running.address());
    assert_other_box(dial(&config, &dead_box));
}
