//! Anything that speaks Redis's protocol: gateways, Redis or Valkey. Commands are pipelined, and all that a
//! server has for one connection travels in one write.

mod cluster;
mod connection;
mod node;
mod wire;

use std::cell::OnceCell;
use std::rc::Rc;

use anyhow::{Result, bail};
use bytes::Bytes;
use cluster::Cluster;
pub use cluster::require_agreement;
pub use connection::Wait;
use node::{Access, Node};
pub use node::{Options, Writes};
use wire::Reply;

use super::{Counts, Failure, Found, Purchase, Receipt, SALES_MAX, Store};
use crate::keys::mix;

const PURCHASE: &[u8] = include_bytes!("purchase.lua");

/// Which of several addresses gets a call.
#[derive(Clone, Copy)]
pub enum Routing {
    /// Any serves any key. A server keeps to one, and goes on to the next when that fails.
    Nearest,
    /// A hash of the key picks one.
    Sharded,
    /// They are members of a cluster, which tells who serves which keys.
    Cluster,
}

pub struct Redis {
    route: Route,
    float_increments: bool,
    purchase_digest: OnceCell<Bytes>,
}

enum Route {
    Shards(Vec<Node>),
    Cluster(Rc<Cluster>),
}

impl Redis {
    pub async fn connect(
        addresses: &[String],
        routing: Routing,
        options: Options,
        server: usize,
    ) -> Result<Redis> {
        let mut nearest_first = addresses.to_vec();
        nearest_first.rotate_left(server % addresses.len());
        let route = match routing {
            Routing::Nearest => Route::Shards(vec![Node::open(&nearest_first, options).await?]),
            Routing::Sharded => {
                let mut shards = Vec::new();
                for address in addresses.chunks(1) {
                    shards.push(Node::open(address, options).await?);
                }
                Route::Shards(shards)
            }
            Routing::Cluster => Route::Cluster(Cluster::connect(&nearest_first[0], options, server).await?),
        };
        Ok(Redis { route, float_increments: options.float_increments, purchase_digest: OnceCell::new() })
    }

    /// Sends a command whose second word is its key.
    async fn call(&self, access: Access, words: &[&[u8]]) -> Result<Reply, Failure> {
        unless_error(self.send(access, words[1], words).await?)
    }

    /// Sends a command to the node that serves `key`.
    async fn send(&self, access: Access, key: &[u8], words: &[&[u8]]) -> Result<Reply, Failure> {
        match &self.route {
            Route::Shards(shards) => shard(shards, key).connection(access).call(words).await,
            Route::Cluster(cluster) => cluster.call(access, key, words).await,
        }
    }

    /// Loads the script the first time.
    async fn purchase_digest(&self, stock: &[u8]) -> Result<&Bytes, Failure> {
        if let Some(digest) = self.purchase_digest.get() {
            return Ok(digest);
        }
        // However this fails, the purchase has not been sent.
        match self.send(Access::Write, stock, &[b"SCRIPT", b"LOAD", PURCHASE]).await {
            Ok(Reply::Bulk(digest)) => Ok(self.purchase_digest.get_or_init(|| digest)),
            Err(failure) if failure.is_of_connection() => Err(Failure::Unreachable),
            _ => Err(Failure::Unavailable),
        }
    }

    async fn set(&self, words: &[&[u8]], ttl_ms: Option<u64>) -> Result<bool, Failure> {
        let reply = match ttl_ms.map(|ttl_ms| ttl_ms.to_string()) {
            Some(ttl_ms) => self.call(Access::Write, &[words, &[b"PX", ttl_ms.as_bytes()]].concat()).await,
            None => self.call(Access::Write, words).await,
        };
        match reply? {
            Reply::Ok => Ok(true),
            Reply::Nil => Ok(false),
            _ => Err(Failure::Other),
        }
    }
}

/// It scans, for a gateway's `DBSIZE` may be an estimate.
pub async fn has_keys(addresses: &[String], is_cluster: bool) -> Result<bool> {
    let options = Options { connections: 1, ..Options::default() };
    let shards = match is_cluster {
        true => cluster::primaries(&addresses[0], options).await?,
        false => addresses.iter().cloned().collect(),
    };
    for address in shards {
        let node = Node::open(std::slice::from_ref(&address), options).await?;
        let mut cursor = None::<Bytes>;
        while cursor.as_deref() != Some(b"0") {
            let words = [b"SCAN", cursor.as_deref().unwrap_or(b"0"), b"COUNT", b"1000"];
            let reply = node.connection(Access::Read).call(&words).await;
            let page = if let Ok(Reply::Array(page)) = &reply { &page[..] } else { &[] };
            let [Reply::Bulk(next), Reply::Array(keys)] = page else {
                bail!("cannot tell whether {address} has keys ({reply:?}); try again, or add --among-keys");
            };
            if !keys.is_empty() {
                return Ok(true);
            }
            cursor = Some(next.clone());
        }
    }
    Ok(false)
}

fn unless_error(reply: Reply) -> Result<Reply, Failure> {
    let Reply::Error(text) = reply else { return Ok(reply) };
    tracing::debug!(target: "failed_call", "{}", String::from_utf8_lossy(&text));
    Err(match text.split(|&byte| byte == b' ').next().unwrap_or_default() {
        b"UNAVAILABLE" | b"LOADING" | b"CLUSTERDOWN" | b"TRYAGAIN" => Failure::Unavailable,
        b"OOM" => Failure::Full,
        b"CORRUPT" => Failure::Corrupt,
        b"UNKNOWN" => Failure::Unknown,
        _ => Failure::Other,
    })
}

fn shard<'a>(shards: &'a [Node], key: &[u8]) -> &'a Node {
    let hash = key.iter().take(16).fold(0, |hash: u64, &byte| hash.rotate_left(7) ^ u64::from(byte));
    &shards[mix(hash) as usize % shards.len()]
}

impl Store for Redis {
    const KEEPS_ORDER: bool = true;

    async fn get(&self, key: &[u8]) -> Result<Option<Found>, Failure> {
        match self.call(Access::Read, &[b"GET", key]).await? {
            Reply::Bulk(value) => Ok(Some(Found { value, version: None })),
            Reply::Nil => Ok(None),
            _ => Err(Failure::Other),
        }
    }

    async fn put(&self, key: Bytes, value: Bytes, ttl_ms: Option<u64>) -> Result<(), Failure> {
        self.set(&[b"SET", &key, &value], ttl_ms).await?.then_some(()).ok_or(Failure::Other)
    }

    async fn put_if(
        &self,
        key: Bytes,
        value: Bytes,
        ttl_ms: Option<u64>,
        seen: Option<&Found>,
    ) -> Result<bool, Failure> {
        match seen {
            Some(seen) => self.set(&[b"SET", &key, &value, b"IFEQ", &seen.value], ttl_ms).await,
            None => self.set(&[b"SET", &key, &value, b"NX"], ttl_ms).await,
        }
    }

    async fn delete(&self, key: Bytes) -> Result<(), Failure> {
        self.call(Access::Write, &[b"DEL", &key]).await.map(drop)
    }

    async fn increment(&self, key: Bytes) -> Result<Option<u64>, Failure> {
        let words: &[&[u8]] =
            if self.float_increments { &[b"INCRBYFLOAT", &key, b"1"] } else { &[b"INCR", &key] };
        match self.call(Access::Write, words).await? {
            Reply::Bulk(value) => Ok(Found { value, version: None }.number()),
            Reply::Integer(count) => Ok(count.try_into().ok()),
            _ => Err(Failure::Other),
        }
    }

    async fn purchase(&self, purchase: Purchase) -> Result<Option<Receipt>, Failure> {
        let Purchase { stock, buyer, order, value } = &purchase;
        let (digest, most) = (self.purchase_digest(stock).await?, SALES_MAX.to_string());
        let run = async |command: &[u8], script: &[u8]| {
            self.send(
                Access::Write,
                stock,
                &[command, script, b"3", stock, buyer, order, most.as_bytes(), value],
            )
            .await
        };
        let reply = match run(b"EVALSHA", digest).await? {
            Reply::Error(text) if text.starts_with(b"NOSCRIPT") => run(b"EVAL", PURCHASE).await?,
            reply => reply,
        };
        match unless_error(reply)? {
            Reply::Nil => Ok(None),
            Reply::Array(counts) => match counts[..] {
                [Reply::Integer(sold), Reply::Integer(bought)] => {
                    Ok(Some(Receipt { sold: sold as u64, bought: bought as u64 }))
                }
                _ => Err(Failure::Other),
            },
            _ => Err(Failure::Other),
        }
    }

    fn counts(&self) -> Counts {
        match &self.route {
            Route::Shards(_) => Counts::new(),
            Route::Cluster(cluster) => cluster.counts(),
        }
    }
}
