//! What this gateway has denied lately, for ACL LOG.

use std::collections::VecDeque;
use std::sync::{Mutex, MutexGuard};
use std::time::SystemTime;

use bytes::Bytes;

use super::selector::{Denial, Reason};
use crate::resp::reply::Reply;

const ENTRIES_MAX: usize = 128;
/// A denial is counted with an equal one among so many of the latest, if that was this recent.
const GROUPED_AMONG: usize = 10;
const GROUPED_WITHIN_MS: u64 = 60_000;
const NAME_BYTES_MAX: usize = 1024;

/// Where a command came from.
#[derive(Clone, Copy, PartialEq)]
pub enum Context {
    Alone,
    Transaction,
    Script,
}

struct Entry {
    what: (Reason, Context, Bytes, Bytes),
    client: String,
    id: u64,
    count: u64,
    first_ms: u64,
    last_ms: u64,
}

#[derive(Default)]
struct Log {
    newest_first: VecDeque<Entry>,
    next_id: u64,
}

#[derive(Default)]
pub struct Denials(Mutex<Log>);

fn unix_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

impl Denials {
    fn log(&self) -> MutexGuard<'_, Log> {
        self.0.lock().expect("a panic ends the process")
    }

    /// `client` describes the connection, as CLIENT LIST does.
    pub fn add(&self, denial: &Denial, context: Context, user: &[u8], client: String) {
        let cut = |name: &[u8]| Bytes::copy_from_slice(&name[..name.len().min(NAME_BYTES_MAX)]);
        let (what, now_ms, mut log) =
            ((denial.reason, context, cut(&denial.object), cut(user)), unix_ms(), self.log());
        let is_same = |it: &Entry| it.what == what && now_ms.abs_diff(it.last_ms) <= GROUPED_WITHIN_MS;
        let same = log.newest_first.iter().take(GROUPED_AMONG).position(is_same);
        let entry = match same.and_then(|place| log.newest_first.remove(place)) {
            Some(entry) => Entry { client, count: entry.count + 1, last_ms: now_ms, ..entry },
            None => {
                log.next_id += 1;
                Entry { what, client, id: log.next_id - 1, count: 1, first_ms: now_ms, last_ms: now_ms }
            }
        };
        log.newest_first.truncate(ENTRIES_MAX - 1);
        log.newest_first.push_front(entry);
    }

    pub fn add_wrong_password(&self, user: &[u8], client: String) {
        self.add(&Denial { reason: Reason::Password, object: "AUTH".into() }, Context::Alone, user, client);
    }

    pub fn clear(&self) {
        self.log().newest_first.clear();
    }

    pub fn newest(&self, count: usize) -> Reply {
        Reply::Array(self.log().newest_first.iter().take(count).map(Entry::describe).collect())
    }
}

impl Entry {
    fn describe(&self) -> Reply {
        let (reason, context, object, user) = self.what.clone();
        let reason = match reason {
            Reason::Database => "database",
            Reason::Command => "command",
            Reason::Key => "key",
            Reason::Channel => "channel",
            Reason::Password => "auth",
        };
        let context = match context {
            Context::Alone => "toplevel",
            Context::Transaction => "multi",
            Context::Script => "lua",
        };
        let age_s = unix_ms().saturating_sub(self.last_ms) as f64 / 1000.0;
        Reply::Map(vec![
            ("count", Reply::Integer(self.count as i64)),
            ("reason", Reply::bulk(reason)),
            ("context", Reply::bulk(context)),
            ("object", Reply::Bulk(object)),
            ("username", Reply::Bulk(user)),
            ("age-seconds", Reply::Marked(b',', age_s.to_string().into())),
            ("client-info", Reply::bulk(self.client.clone())),
            ("entry-id", Reply::Integer(self.id as i64)),
            ("timestamp-created", Reply::Integer(self.first_ms as i64)),
            ("timestamp-last-updated", Reply::Integer(self.last_ms as i64)),
        ])
    }
}
