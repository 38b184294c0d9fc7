//! CONFIG. A gateway is set up by its flags, so there is little to get and less to set.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::subcommand::bad_subcommand;
use crate::activity::SlowLog;
use crate::glob::Glob;
use crate::reply::{Answer, Reply, integer, quoted};
use crate::session::Session;
use crate::words::lowercase;

const SLOW_THRESHOLD: &str = "slowlog-log-slower-than";
const EVENTS: &str = "notify-keyspace-events";

/// What tools ask for, in the terms that come nearest to the truth.
const FIXED_SETTINGS: [(&str, &str); 7] = [
    ("appendonly", "yes"),
    ("appendfsync", "always"),
    ("save", ""),
    ("databases", "1"),
    ("maxmemory", "0"),
    ("maxmemory-policy", "noeviction"),
    ("proto-max-bulk-len", "1048576"),
];

pub fn config(session: &mut Session, words: &[Bytes]) -> Answer {
    match (&lowercase(&words[1])[..], &words[2..]) {
        (b"get", patterns @ [_, ..]) => get(session, patterns),
        (b"set", [name, value]) => set(session, name, value),
        _ => Err(bad_subcommand("config", &words[1], &["get", "set"])),
    }
}

/// [`config`], where it may wait for the other gateways. In a transaction it may not.
pub async fn for_whole_pool(session: &mut Session, words: &[Bytes]) -> Answer {
    let reply = config(session, words)?;
    let worker = &session.store.worker;
    let sets_events = reply == Reply::OK && words[2].eq_ignore_ascii_case(EVENTS.as_bytes());
    if sets_events && !worker.shared.mesh.spread_events(&*worker.host).await {
        return Err(Reply::fixed_error(
            "UNKNOWN this gateway has the setting, but others may not have it yet",
        ));
    }
    Ok(reply)
}

fn get(session: &Session, patterns: &[Bytes]) -> Answer {
    let patterns = patterns.iter().map(|word| Glob::new(word)).collect::<Result<Vec<_>, _>>()?;
    let shared = session.shared();
    let numbers = [
        ("maxclients", shared.clients_max as i64),
        (SLOW_THRESHOLD, shared.activity.slow_log.threshold_us.load(Relaxed) as i64),
        ("slowlog-max-len", SlowLog::LENGTH_MAX as i64),
    ];
    let fixed = FIXED_SETTINGS.map(|(name, value)| (name, Reply::bulk(value)));
    let settings =
        fixed.into_iter().chain(numbers.map(|(name, value)| (name, Reply::bulk(value.to_string()))));
    let settings = settings.chain([(EVENTS, Reply::bulk(shared.mesh.events().to_string()))]);
    let is_wanted = |name: &str| patterns.iter().any(|pattern| pattern.matches(name.as_bytes()));
    Ok(Reply::Map(settings.filter(|(name, _)| is_wanted(name)).collect()))
}

fn set(session: &Session, name: &[u8], value: &[u8]) -> Answer {
    let name = quoted(name).to_ascii_lowercase();
    // These choose among Redis's encodings of a value, which no command here can tell apart.
    let is_about_encodings = ["-max-ziplist-", "-max-listpack-", "-max-intset-", "-compress-depth"]
        .iter()
        .any(|it| name.contains(it));
    if name == SLOW_THRESHOLD {
        // A negative one turns the log off.
        session.shared().activity.slow_log.threshold_us.store(integer(value)?.max(-1) as u64, Relaxed);
    } else if name == EVENTS {
        let bad = |why| {
            Reply::error(format!("ERR CONFIG SET failed (possibly related to argument '{EVENTS}') - {why}"))
        };
        let events = String::from_utf8_lossy(value).parse().map_err(bad)?;
        session.shared().mesh.set_events(events, session.store.worker.host.unix_ms());
    } else if !is_about_encodings {
        return Err(Reply::error(format!(
            "ERR CONFIG SET cannot change '{name}'; see `ppool gateway --help`"
        )));
    }
    Ok(Reply::OK)
}
