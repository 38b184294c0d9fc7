//! The bare ceiling: the verbs of uncached, uncontended operations, sent to the boxes with no protocol.
//!
//! Nothing is decoded, checked or collected, and the region is scribbled over. A key's head and record lie
//! where its hash says, and each server writes its way round a slice of the heap.

use std::cell::{Cell, RefCell};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytes::Buf;
use fabric::wire::lease_address;
use fabric::{Broken, Flush, Host, Link, Pass, PoolFile, Rounds, Ticket};
use futures::future::{select, try_join_all};

use crate::actor::{Actor, Audit, Miss};
use crate::keys::{key_bytes, mix};
use crate::store::{Counts, Failure};
use crate::tally::{Latencies, Percentiles};
use crate::traffic::{Kind, Operation};
use crate::workload::Workload;

const HEAD_BYTES: usize = 32;
const RECORD_HEADER_BYTES: usize = 80;
const COUNTER_BYTES: usize = 8;
const RECORD_BYTES_MAX: usize = RECORD_HEADER_BYTES + client::KEY_BYTES_MAX + client::VALUE_BYTES_MAX;
const ROUND_TRIPS: usize = 5000;
const ROUND_TRIPS_LAST_MAX: Duration = Duration::from_secs(2);

static FILLER: [u8; RECORD_BYTES_MAX] = [0; RECORD_BYTES_MAX];

struct Lease {
    link: Link,
    /// Where this server's next record goes, from the start of the heap.
    cursor: Cell<u64>,
}

pub struct Bare {
    leases: Vec<Lease>,
    key_bytes: (usize, usize),
    heads: u64,
    heap_bytes: u64,
    counts: RefCell<Counts>,
    writes: Cell<u64>,
}

async fn claim(host: &dyn Host, address: &str) -> Result<Link> {
    let link = host.connect(address).await?;
    // The first slot is left to meta.
    let (slots, start) = (u64::from(link.greeting().lease_slots) - 1, host.random() >> 1);
    for slot in (0..slots).map(|step| 1 + ((start + step) % slots) as u32) {
        let key = host.random() | 1;
        if link.cas(lease_address(slot), 0, key, Flush::No).word().await? == 0 {
            link.present(Pass { slot, key });
            return Ok(link);
        }
    }
    bail!("the box at {address} has no free lease slot; use fewer servers")
}

/// Somebody else's boxes may be scribbled over only if there is nothing on them.
pub async fn require_empty(pool: &PoolFile) -> Result<()> {
    let host = fabric::tcp::host(pool)?;
    try_join_all(pool.boxes.iter().map(|entry| mender::admin::require_empty(&*host, &entry.address))).await?;
    Ok(())
}

/// The time that one small read takes on an idle pool, from a thread that polls if the servers' threads do.
pub fn round_trip(pool: &PoolFile, pin: bool) -> Result<Percentiles> {
    let measure = || {
        if pin {
            fabric::tcp::pin_thread(0, 0);
        }
        fabric::tcp::block_on(time_reads(pool))
    };
    std::thread::scope(|scope| scope.spawn(measure).join().expect("the measuring thread panicked"))
}

async fn time_reads(pool: &PoolFile) -> Result<Percentiles> {
    let link = claim(&*fabric::tcp::host(pool)?, &pool.boxes[0].address).await?;
    let (mut latencies, began) = (Latencies::default(), Instant::now());
    for _ in (0..ROUND_TRIPS).take_while(|_| began.elapsed() < ROUND_TRIPS_LAST_MAX) {
        let sent = Instant::now();
        link.read(0, HEAD_BYTES, Flush::Yes).await?;
        latencies.record(sent.elapsed().as_nanos() as u64);
    }
    Ok(latencies.percentiles())
}

impl Bare {
    pub async fn connect(
        host: &dyn Host,
        pool: &PoolFile,
        workload: &Workload,
        server: usize,
    ) -> Result<Bare> {
        let mut links = Vec::new();
        for entry in &pool.boxes {
            links.push(claim(host, &entry.address).await?);
        }
        let rounds = Rounds::default();
        links.iter().for_each(|link| replica::pace(link, links.len(), Some(&rounds)));
        let room = links[0].greeting().region_bytes - RECORD_BYTES_MAX as u64;
        let heads = (workload.keys * 4 * 3 / links.len() as u64).clamp(1, room / 2 / HEAD_BYTES as u64);
        let heap_bytes = (room - heads * HEAD_BYTES as u64) / 64 * 64;
        let cursor = heap_bytes / 64 / workload.servers as u64 * server as u64 * 64;
        let leases = links.into_iter().map(|link| Lease { link, cursor: Cell::new(cursor) }).collect();
        let (counts, writes) = Default::default();
        Ok(Bare { leases, key_bytes: workload.key_bytes, heads, heap_bytes, counts, writes })
    }

    /// The primary, then the followers.
    fn replicas(&self, hash: u64) -> [&Lease; 3] {
        [0, 1, 2].map(|place| &self.leases[((hash >> 48) as usize + place) % self.leases.len()])
    }

    fn head(&self, hash: u64) -> u64 {
        self.heap_bytes + RECORD_BYTES_MAX as u64 / 64 * 64 + hash % self.heads * HEAD_BYTES as u64
    }

    fn read_head(&self, lease: &Lease, hash: u64) -> Ticket {
        lease.link.read(self.head(hash), HEAD_BYTES, Flush::Yes)
    }

    fn read_record(&self, lease: &Lease, hash: u64, length: usize) -> Ticket {
        lease.link.read(mix(hash) % (self.heap_bytes / 64) * 64, length, Flush::No)
    }

    fn swap(&self, lease: &Lease, hash: u64, mut head: &[u8], length: usize) -> Ticket {
        let address = lease.cursor.get();
        lease.cursor.set((address + length.next_multiple_of(64) as u64) % self.heap_bytes);
        lease.link.stage(address, length, |frame| frame.extend_from_slice(&FILLER[..length]));
        for word in 0..3 {
            lease.link.cas(self.head(hash) + 8 * word, head.get_u64_le(), address, Flush::Yes);
        }
        lease.link.read(self.head(hash), HEAD_BYTES, Flush::No)
    }

    async fn get(&self, hash: u64, length: usize) -> Result<(), Broken> {
        let [_, first, second] = self.replicas(hash);
        // Like a server, it lets the second head travel with the record unless a frame is leaving anyway.
        let at_once = second.link.has_open_frame().then(|| self.read_head(second, hash));
        self.read_head(first, hash).await?;
        match at_once {
            Some(head) => drop(head.await?),
            None => drop(self.read_head(second, hash)),
        }
        self.read_record(second, hash, length).await.map(drop)
    }

    async fn put(&self, hash: u64, length: usize, reads_record: bool) -> Result<(), Broken> {
        let replicas = self.replicas(hash);
        let [primary, first, second] = replicas.map(|lease| self.read_head(lease, hash));
        let heads = [primary.await?, first.await?, second.await?];
        if reads_record {
            self.read_record(replicas[0], hash, length).await?;
        }
        self.writes.update(|writes| writes + 1);
        let swap = |place: usize| self.swap(replicas[place], hash, &heads[place], length);
        swap(0).await?;
        select(swap(1), swap(2)).await.factor_first().0.map(drop)
    }
}

impl Actor for Bare {
    const HOLDS_DATA: bool = false;

    async fn perform(&self, operation: &Operation) -> Result<(), Miss> {
        let hash = mix(operation.key);
        let empty = RECORD_HEADER_BYTES + key_bytes(self.key_bytes, operation.key);
        let length = empty + operation.value_bytes;
        let sent = async {
            match operation.kind {
                Kind::Get => self.get(hash, length).await,
                Kind::Put | Kind::Insert => self.put(hash, length, false).await,
                Kind::Delete => self.put(hash, empty, false).await,
                Kind::Incr => self.put(!hash, empty + COUNTER_BYTES, true).await,
                Kind::Purchase => unreachable!("the arguments were checked"),
                Kind::Cas => {
                    self.get(hash, length).await?;
                    self.put(hash, length, false).await
                }
            }
        };
        sent.await.map_err(|_| Failure::Unavailable.into())
    }

    async fn audit(&self, _: Audit, _number: u64) -> Result<(), Miss> {
        Ok(())
    }

    fn counts(&self) -> Counts {
        let mut counts = self.counts.borrow_mut();
        for traffic in self.leases.iter().map(|lease| lease.link.take_traffic()) {
            *counts.entry("exchanges".into()).or_default() += traffic.exchanges;
            *counts.entry("bytes_sent".into()).or_default() += traffic.bytes_sent;
            *counts.entry("bytes_received".into()).or_default() += traffic.bytes_received;
        }
        counts.extend(["writes", "primary_swaps"].map(|name| (name.into(), self.writes.get())));
        counts.clone()
    }
}
