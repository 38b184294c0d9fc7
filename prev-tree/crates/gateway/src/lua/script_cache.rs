//! The scripts that this process has been sent, by their SHA-1. When there are too many the oldest that are not in use are
//! forgotten, and a client that is told NOSCRIPT sends its script again.
//!
//! The source of an EVAL is remembered before anybody has compiled it. So whoever finds a script here that does not
//! compile takes it for absent, as it would be in Redis.

use std::collections::{BTreeMap, VecDeque};
use std::fmt;
use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock, RwLock};

use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use bytes::Bytes;
use indexmap::IndexMap;

const BYTES_MAX: usize = 16 << 20;
/// What a script costs beyond its source.
const OVERHEAD_BYTES: usize = 256;
/// A serving thread compiles a shorter source itself. For a longer one the compiler could take seconds, and a constant
/// could be much longer than the strings that the interpreter's watch calls short.
pub const COMPILED_SOURCE_BYTES: RangeInclusive<usize> = 8 << 10..=64 << 10;
/// Bytecode is kept only if it is at most so many times as long as its source.
pub const BYTECODE_FACTOR_MAX: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Digest([u8; 20]);

impl Digest {
    pub const TEXT_BYTES: usize = 2 * size_of::<Digest>();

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

pub struct Script {
    pub digest: Digest,
    pub source: Bytes,
    /// Set once SCRIPT has had to find out.
    pub compiles: OnceLock<bool>,
    /// Of a long script, once the compiler's thread has come to it. It is empty if that has failed.
    pub bytecode: Arc<OnceLock<Bytes>>,
    /// It has been looked up since it was last the oldest.
    is_in_use: AtomicBool,
}

impl Script {
    pub fn new(source: &Bytes) -> Script {
        Script {
            digest: Digest::of(source),
            source: source.clone(),
            compiles: OnceLock::new(),
            bytecode: Arc::default(),
            is_in_use: false.into(),
        }
    }

    /// With the most that its bytecode may take.
    fn held_bytes(&self) -> usize {
        let may_have_bytecode = COMPILED_SOURCE_BYTES.contains(&self.source.len());
        OVERHEAD_BYTES + self.source.len() * if may_have_bytecode { 1 + BYTECODE_FACTOR_MAX } else { 1 }
    }
}

struct Cache {
    scripts: BTreeMap<Digest, Arc<Script>>,
    oldest_first: VecDeque<Digest>,
    held_bytes: usize,
}

const EMPTY: Cache = Cache { scripts: BTreeMap::new(), oldest_first: VecDeque::new(), held_bytes: 0 };
const NO_PANICS: &str = "nothing panics with the lock held";

static CACHE: RwLock<Cache> = RwLock::new(EMPTY);

impl Cache {
    fn get(&self, digest: Digest) -> Option<Arc<Script>> {
        self.scripts.get(&digest).inspect(|script| script.is_in_use.store(true, Relaxed)).cloned()
    }

    fn insert(&mut self, script: Arc<Script>) {
        if self.scripts.insert(script.digest, script.clone()).is_some() {
            return;
        }
        self.held_bytes += script.held_bytes();
        while self.held_bytes > BYTES_MAX
            && let Some(oldest) = self.oldest_first.pop_front()
        {
            if self.scripts[&oldest].is_in_use.swap(false, Relaxed) {
                self.oldest_first.push_back(oldest);
            } else if let Some(oldest) = self.scripts.remove(&oldest) {
                self.held_bytes -= oldest.held_bytes();
            }
        }
        self.oldest_first.push_back(script.digest);
    }
}

/// Remembers the source in a command that is refused, though Redis would have run it. Its client may send only the digest
/// from here on.
pub fn keep_source(words: &[Bytes]) {
    let is = |word: &Bytes, name: &str| word.eq_ignore_ascii_case(name.as_bytes());
    let source = match words {
        [name, source, ..] if is(name, "eval") || is(name, "eval_ro") => source,
        [name, action, source] if is(name, "script") && is(action, "load") => source,
        _ => return,
    };
    let mut cache = CacheDraft::default();
    cache.remember(&Script::new(source).into());
    cache.commit();
}

pub fn count() -> usize {
    CACHE.read().expect(NO_PANICS).scripts.len()
}

/// The cache as one command or one transaction sees and changes it. Nobody else sees that before it is committed.
#[derive(Default)]
pub struct CacheDraft {
    is_flushed: bool,
    /// Since the flush, if there was one.
    added: IndexMap<Digest, Arc<Script>>,
}

impl CacheDraft {
    pub fn get(&self, digest: Digest) -> Option<Arc<Script>> {
        match self.added.get(&digest) {
            None if !self.is_flushed => CACHE.read().expect(NO_PANICS).get(digest),
            added => added.cloned(),
        }
    }

    /// `name` is a digest in hexadecimal.
    pub fn find(&self, name: &[u8]) -> Option<Arc<Script>> {
        self.get(Digest::parse(name)?)
    }

    pub fn remember(&mut self, script: &Arc<Script>) {
        if self.get(script.digest).is_none() {
            self.added.insert(script.digest, script.clone());
        }
    }

    /// Takes back a script that this draft has added.
    pub fn forget(&mut self, name: &[u8]) {
        if let Some(digest) = Digest::parse(name) {
            self.added.swap_remove(&digest);
        }
    }

    pub fn flush(&mut self) {
        *self = CacheDraft { is_flushed: true, ..CacheDraft::default() };
    }

    pub fn is_flushed(&self) -> bool {
        self.is_flushed
    }

    pub fn commit(self) {
        if !self.is_flushed && self.added.is_empty() {
            return;
        }
        let cache = &mut *CACHE.write().expect(NO_PANICS);
        if self.is_flushed {
            *cache = EMPTY;
        }
        self.added.into_values().for_each(|script| cache.insert(script));
    }

    pub fn commit_without_flush(self) {
        CacheDraft { is_flushed: false, ..self }.commit();
    }
}

#[test]
fn a_script_in_use_outlasts_any_number_of_others() {
    let script = |number: usize| Arc::new(Script::new(&format!("return {number:4000}").into()));
    let mut cache = EMPTY;
    for number in 0..10_000 {
        cache.insert(script(number));
        assert!(cache.get(script(0).digest).is_some(), "it is forgotten after {number} others");
    }
    assert!(cache.held_bytes <= BYTES_MAX && cache.get(script(1).digest).is_none());
}
