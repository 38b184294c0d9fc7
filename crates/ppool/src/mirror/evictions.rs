//! Whether a target still has all that it was sent. One that evicts answers OK to every write, so only its counter tells.

use std::io::{self, ErrorKind};

use serde::{Deserialize, Serialize};

use crate::follow::Connection;
use crate::follow::wire::{Reply, nonsense};

pub const ADVICE: &str = "give it more memory, and `maxmemory-policy noeviction`";

/// How many keys one process of a server has evicted.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evictions {
    run: String,
    count: u64,
}

/// What a server says of its memory.
pub struct Memory {
    pub evictions: Evictions,
    may_evict: bool,
}

impl Memory {
    pub fn ask(connection: &mut Connection) -> io::Result<Memory> {
        let Reply::Bulk(info) = connection.call(&[b"INFO"])? else { return Err(nonsense()) };
        Memory::of(&String::from_utf8_lossy(&info))
    }

    fn of(info: &str) -> io::Result<Memory> {
        let field = |name: &str| info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
        let may_evict = field("maxmemory") != Some("0") && field("maxmemory_policy") != Some("noeviction");
        let count = field("evicted_keys").and_then(|it| it.parse().ok()).or((!may_evict).then_some(0));
        let untold = || {
            io::Error::new(
                ErrorKind::InvalidData,
                format!("it does not say whether it evicts keys; {ADVICE}"),
            )
        };
        let run = field("run_id").unwrap_or_default().into();
        Ok(Memory { evictions: Evictions { run, count: count.ok_or_else(untold)? }, may_evict })
    }

    /// A counter that has begun again says nothing of the time before. The mark of an earlier release has none.
    pub fn has_kept_all_since(&self, then: Option<&Evictions>) -> bool {
        match then {
            Some(then) => *then == self.evictions || (self.evictions.count == 0 && !self.may_evict),
            None => self.evictions.count == 0 || !self.may_evict,
        }
    }
}

#[test]
fn a_server_that_may_evict_is_trusted_only_by_an_unbroken_count() {
    let memory = |run: &str, count: u64, policy: &str| {
        let info =
            format!("run_id:{run}\r\nmaxmemory:9\r\nmaxmemory_policy:{policy}\r\nevicted_keys:{count}\r\n");
        Memory::of(&info).unwrap()
    };
    let then = memory("a", 5, "volatile-lru").evictions;
    for (run, count, policy, is_trusted) in [
        ("a", 5, "volatile-lru", true),
        ("a", 6, "volatile-lru", false),
        ("a", 6, "noeviction", false),
        ("a", 0, "volatile-lru", false),
        ("b", 5, "volatile-lru", false),
        ("b", 0, "volatile-lru", false),
        ("b", 0, "noeviction", true),
    ] {
        assert_eq!(
            memory(run, count, policy).has_kept_all_since(Some(&then)),
            is_trusted,
            "{run} {count} {policy}"
        );
    }
    assert!(Memory::of("maxmemory:9\r\n").is_err() && Memory::of("maxmemory:0\r\n").is_ok());
}
