//! Whether a target still has all that it was sent. One that evicts answers OK to every write, so only its counter tells.

use std::io::{self, ErrorKind};

use serde::{Deserialize, Serialize};

use crate::follow::Connection;
use crate::follow::wire::{Reply, nonsense};

pub const ADVICE: &str = "give it more memory, and `maxmemory-policy noeviction`";

/// What one process of a server says of its evictions.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Evictions {
    run: String,
    count: u64,
    may_evict: bool,
    /// `CONFIG RESETSTAT` clears it with the count. It has all that a mirror has sent, so it is slow to come back.
    bytes_received: u64,
}

impl Evictions {
    pub fn ask(connection: &mut Connection) -> io::Result<Evictions> {
        let Reply::Bulk(info) = connection.call(&[b"INFO"])? else { return Err(nonsense()) };
        Evictions::of(&String::from_utf8_lossy(&info))
    }

    fn of(info: &str) -> io::Result<Evictions> {
        let field = |name: &str| info.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(':'));
        let number = |name| field(name).and_then(|it| it.parse().ok());
        let may_evict = field("maxmemory") != Some("0") && field("maxmemory_policy") != Some("noeviction");
        let untold = || {
            io::Error::new(
                ErrorKind::InvalidData,
                format!("it does not say whether it evicts keys; {ADVICE}"),
            )
        };
        Ok(Evictions {
            run: field("run_id").unwrap_or_default().into(),
            count: number("evicted_keys").or((!may_evict).then_some(0)).ok_or_else(untold)?,
            may_evict,
            bytes_received: number("total_net_input_bytes").unwrap_or(0),
        })
    }

    /// A counter that has begun again says nothing of the time before. The mark of an earlier release has none.
    pub fn are_none_since(&self, then: Option<&Evictions>) -> bool {
        let Some(then) = then else { return self.count == 0 || !self.may_evict };
        let is_unbroken = self.run == then.run && self.bytes_received >= then.bytes_received;
        (is_unbroken && self.count == then.count) || (self.count == 0 && !self.may_evict && !then.may_evict)
    }
}

#[test]
fn a_server_that_may_evict_is_trusted_only_by_an_unbroken_count() {
    let evictions = |(run, bytes, count, policy): (&str, u64, u64, &str)| {
        let memory = format!("maxmemory:9\r\nmaxmemory_policy:{policy}\r\nevicted_keys:{count}\r\n");
        Evictions::of(&format!("run_id:{run}\r\ntotal_net_input_bytes:{bytes}\r\n{memory}")).unwrap()
    };
    let (lru, never) = ("volatile-lru", "noeviction");
    for (then, now, is_trusted) in [
        (("a", 70, 5, lru), ("a", 80, 5, lru), true),
        (("a", 70, 5, lru), ("a", 80, 5, never), true),
        (("a", 70, 5, lru), ("a", 80, 6, lru), false),
        (("a", 70, 5, lru), ("a", 80, 6, never), false),
        (("a", 70, 5, lru), ("a", 80, 0, lru), false),
        (("a", 70, 5, lru), ("b", 80, 5, lru), false),
        (("a", 70, 5, lru), ("b", 80, 0, lru), false),
        (("a", 70, 5, lru), ("b", 80, 0, never), false),
        (("a", 70, 0, lru), ("a", 10, 0, lru), false),
        (("a", 70, 0, lru), ("a", 10, 0, never), false),
        (("a", 70, 5, never), ("a", 10, 0, never), true),
        (("a", 70, 5, never), ("b", 10, 0, never), true),
        (("a", 70, 0, never), ("b", 10, 0, lru), false),
    ] {
        assert_eq!(evictions(now).are_none_since(Some(&evictions(then))), is_trusted, "{then:?} {now:?}");
    }
    assert!(Evictions::of("maxmemory:9\r\n").is_err() && Evictions::of("maxmemory:0\r\n").is_ok());
}
