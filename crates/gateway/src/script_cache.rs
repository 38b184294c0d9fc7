//! The scripts that this process has been sent, by their SHA-1. When there are too many the oldest are forgotten,
//! and a client that is told NOSCRIPT sends its script again.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::sync::RwLock;

use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use bytes::Bytes;

const BYTES_MAX: usize = 16 << 20;
/// What a script costs beyond its source.
const OVERHEAD_BYTES: usize = 256;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest([u8; 20]);

impl Digest {
    pub fn of(bytes: &[u8]) -> Digest {
        Digest(digest(&SHA1_FOR_LEGACY_USE_ONLY, bytes).as_ref().try_into().expect("SHA-1 has 20 bytes"))
    }

    pub fn parse(text: &[u8]) -> Option<Digest> {
        hex::FromHex::from_hex(text).ok().map(Digest)
    }
}

impl fmt::Display for Digest {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        out.write_str(&hex::encode(self.0))
    }
}

#[derive(Clone)]
pub struct Script {
    pub digest: Digest,
    pub source: Bytes,
}

impl Script {
    pub fn new(source: &Bytes) -> Script {
        Script { digest: Digest::of(source), source: source.clone() }
    }
}

struct Cache {
    sources: BTreeMap<Digest, Bytes>,
    /// Of the long ones that have been compiled. It is empty if that has failed.
    bytecodes: BTreeMap<Digest, Bytes>,
    oldest_first: VecDeque<Digest>,
    held_bytes: usize,
}

impl Cache {
    fn shrink(&mut self) {
        while self.held_bytes > BYTES_MAX
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            let parts = self.sources.remove(&oldest).into_iter().chain(self.bytecodes.remove(&oldest));
            self.held_bytes -= parts.map(|part| part.len()).sum::<usize>() + OVERHEAD_BYTES;
        }
    }
}

const EMPTY: Cache = Cache {
    sources: BTreeMap::new(),
    bytecodes: BTreeMap::new(),
    oldest_first: VecDeque::new(),
    held_bytes: 0,
};
const NO_PANICS: &str = "nothing panics with the lock held";

static CACHE: RwLock<Cache> = RwLock::new(EMPTY);

/// `name` is a digest in hexadecimal.
pub fn find(name: &[u8]) -> Option<Script> {
    let digest = Digest::parse(name)?;
    Some(Script { digest, source: CACHE.read().expect(NO_PANICS).sources.get(&digest)?.clone() })
}

pub fn remember(script: &Script) {
    if CACHE.read().expect(NO_PANICS).sources.contains_key(&script.digest) {
        return;
    }
    let cache = &mut *CACHE.write().expect(NO_PANICS);
    if cache.sources.insert(script.digest, script.source.clone()).is_none() {
        cache.oldest_first.push_back(script.digest);
        cache.held_bytes += script.source.len() + OVERHEAD_BYTES;
    }
    cache.shrink();
}

pub fn bytecode(digest: Digest) -> Option<Bytes> {
    CACHE.read().expect(NO_PANICS).bytecodes.get(&digest).cloned()
}

/// It is kept for as long as its script.
pub fn remember_bytecode(digest: Digest, bytecode: Bytes) {
    let (cache, bytes) = (&mut *CACHE.write().expect(NO_PANICS), bytecode.len());
    if cache.sources.contains_key(&digest) && cache.bytecodes.insert(digest, bytecode).is_none() {
        cache.held_bytes += bytes;
        cache.shrink();
    }
}

pub fn count() -> usize {
    CACHE.read().expect(NO_PANICS).sources.len()
}

pub fn flush() {
    *CACHE.write().expect(NO_PANICS) = EMPTY;
}
