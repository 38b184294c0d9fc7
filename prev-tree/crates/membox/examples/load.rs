//! A closed loop of bare verbs against one box, for comparing two versions of the box or the driver.
//!
//! `cargo run --release -p ppool-membox --example load -- [name=number]... [file=PATH]`

use std::collections::HashMap;
use std::rc::Rc;
use std::time::{Duration, Instant};

use fabric::{Flush, Link, Pass, PoolFile, TlsFiles, tcp, wire};

const SETTINGS: [(&str, u64); 10] = [
    ("mib", 4096),
    ("populate", 1),
    ("busy_poll", 1),
    ("tls", 0),
    ("threads", 3),
    ("clients", 4),
    ("depth", 128),
    ("put_percent", 15),
    // 0 sends each flush as a verb of its own.
    ("fused", 1),
    ("seconds", 2),
];
const RECORD_BYTES: u64 = 1024;

/// Gets read a head and then a record, and puts swap. The first sixteenth of the region holds the heads.
async fn operate(link: &Link, put: bool, fused: bool) {
    let head_bytes = link.greeting().region_bytes / 16;
    let head = rand::random_range(0..head_bytes / 8) * 8;
    let record = rand::random_range(head_bytes..link.greeting().region_bytes - RECORD_BYTES) / 64 * 64;
    let found = link.read(head, 8, Flush::Yes).word().await.unwrap();
    let bytes = [record as u8; RECORD_BYTES as usize];
    let last = match (put, fused) {
        (false, _) => link.read(record, bytes.len(), Flush::No),
        (true, true) => {
            link.stage(record, bytes.len(), |frame| frame.extend(bytes));
            link.cas(head, found, record, Flush::Yes)
        }
        (true, false) => {
            link.write(record, &bytes, Flush::No);
            link.flush(record, bytes.len());
            link.cas(head, found, record, Flush::No);
            link.flush(head, 8)
        }
    };
    last.await.unwrap();
}

/// Returns the latency of every operation.
async fn client(pool: &PoolFile, address: &str, slot: u32, settings: &HashMap<&str, u64>) -> Vec<Duration> {
    let link = Rc::new(tcp::host(pool).unwrap().connect(address).await.unwrap());
    link.cas(wire::lease_address(slot), 0, 1, Flush::No).await.unwrap();
    link.present(Pass { slot, key: 1 });
    let end = Instant::now() + Duration::from_secs(settings["seconds"]);
    let put_percent = settings["put_percent"] as u32;
    let fused = settings["fused"] != 0;
    let loops = (0..settings["depth"]).map(|_| {
        let link = link.clone();
        tokio::task::spawn_local(async move {
            let mut latencies = Vec::new();
            let mut began = Instant::now();
            while began < end {
                operate(&link, rand::random_ratio(put_percent, 100), fused).await;
                let now = Instant::now();
                latencies.push(now - std::mem::replace(&mut began, now));
            }
            latencies
        })
    });
    futures::future::try_join_all(loops).await.unwrap().concat()
}

fn main() {
    let directory = tempfile::tempdir_in("/dev/shm").unwrap();
    let mut settings = HashMap::from(SETTINGS);
    let mut file = directory.path().join("region");
    for argument in std::env::args().skip(1) {
        match argument.split_once('=').expect("name=value") {
            ("file", path) => file = path.into(),
            (name, value) => *settings.get_mut(name).expect("a name from SETTINGS") = value.parse().unwrap(),
        }
    }
    let mut pool = PoolFile::generate(Vec::new());
    pool.tls = (settings["tls"] != 0).then(|| TlsFiles::generate(directory.path(), &[]).unwrap());
    let mut config =
        membox::Config::new(&file, settings["mib"] << 20, ([127, 0, 0, 1], 0).into(), pool.clone());
    (config.threads, config.populate) = (settings["threads"] as usize, settings["populate"] != 0);
    config.busy_poll = settings["busy_poll"] != 0;
    let began = Instant::now();
    let running = membox::start(membox::Config { volatile: true, ..config }).unwrap();
    let start_up = began.elapsed();
    let address = running.address().to_string();

    let mut latencies: Vec<_> = std::thread::scope(|scope| {
        let pool = &pool;
        let address = &address;
        let settings = &settings;
        let spawn = |slot| scope.spawn(move || tcp::block_on(client(pool, address, slot, settings)));
        let clients: Vec<_> = (0..settings["clients"] as u32).map(spawn).collect();
        clients.into_iter().flat_map(|client| client.join().unwrap()).collect()
    });
    std::fs::remove_file(file).unwrap();
    latencies.sort_unstable();
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    let rate = latencies.len() as u64 / settings["seconds"];
    println!("{rate} ops/s, p50 {p50:.0?}, p99 {p99:.0?}, start-up {start_up:.2?}");
}
