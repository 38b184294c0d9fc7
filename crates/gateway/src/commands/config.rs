//! CONFIG. A gateway is set up by its flags, so there is little to get and less to set.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use super::Request;
use super::subcommand::bad_subcommand;
use crate::resp::glob::Glob;
use crate::resp::reply::{Answer, Reply, integer, quoted};
use crate::resp::words::lowercase;
use crate::stats::activity::SlowLog;
use crate::store::session::Session;

const SLOW_THRESHOLD: &str = "slowlog-log-slower-than";
const EVENTS: &str = "notify-keyspace-events";
const NOT_SPREAD: Reply = Reply::unknown("this gateway has the setting, but others may not have it yet");
/// A transaction changes its keys first, and runs CONFIG afterwards.
pub const WRITE_BEHIND_EVENTS: Reply = Reply::fixed_error(
    "ERR a write would not go by the notify-keyspace-events that its transaction sets; send CONFIG SET before MULTI",
);

/// What tools ask for, in the terms that come nearest to the truth.
const FIXED_SETTINGS: [(&str, &str); 7] = [
    ("appendonly", "yes"),
    ("appendfsync", "always"),
    ("save", ""),
    ("databases", "16"),
    ("maxmemory", "0"),
    ("maxmemory-policy", "noeviction"),
    ("proto-max-bulk-len", "1048576"),
];

/// The name of every other setting that Redis can change has a hyphen.
const PLAIN_NAMES_IN_REDIS: &str = "activedefrag activerehashing appendfsync appendonly bind dbfilename dir hz loglevel \
    masterauth masteruser maxclients maxmemory port rdbcompression requirepass save timeout";

/// Fails for a CONFIG that Redis may carry out, and [`config`] does not.
pub fn check_supported(words: &[Bytes]) -> Result<(), Reply> {
    if words[1].eq_ignore_ascii_case(b"get") {
        return words[2..].iter().try_for_each(|pattern| Glob::check_length(pattern));
    }
    let is_in_redis =
        |name: &String| name.contains('-') || PLAIN_NAMES_IN_REDIS.split(' ').any(|it| it == name);
    words[2..].iter().step_by(2).map(name_in).filter(is_in_redis).try_for_each(|name| check_changeable(&name))
}

pub fn config(session: &mut Session, words: &[Bytes]) -> Answer {
    match (&lowercase(&words[1])[..], &words[2..]) {
        (b"get", patterns @ [_, ..]) => get(session, patterns),
        (b"set", settings @ [_, _, ..]) => set(session, settings),
        _ => Err(bad_subcommand("config", &words[1], &["get", "set"])),
    }
}

pub fn sets_events(Request { command, words, .. }: &Request) -> bool {
    command.name == "config"
        && words[1].eq_ignore_ascii_case(b"set")
        && words[2..].iter().step_by(2).any(|name| name_in(name) == EVENTS)
}

/// Holds the `replies` back until all gateways go by what these `requests` have set.
pub async fn spread(session: &Session, requests: &[Request], replies: &mut [Reply]) {
    let pairs = requests.iter().zip(replies);
    let changes =
        Vec::from_iter(pairs.filter(|(request, reply)| sets_events(request) && **reply == Reply::OK));
    let worker = &session.store.worker;
    if !changes.is_empty() && !worker.shared.mesh.spread_events(&*worker.host).await {
        changes.into_iter().for_each(|(_, reply)| *reply = NOT_SPREAD);
    }
}

fn get(session: &Session, patterns: &[Bytes]) -> Answer {
    let globs =
        patterns.iter().map(|word| Glob::new(&word.to_ascii_lowercase())).collect::<Result<Vec<_>, _>>()?;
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
    let pair_if_wanted = |(name, value): (&'static str, Reply)| {
        let pattern = &patterns[globs.iter().position(|glob| glob.matches(name.as_bytes()))?];
        // Redis answers a plain name as its client has spelt it.
        let name = if pattern.eq_ignore_ascii_case(name.as_bytes()) { pattern.clone() } else { name.into() };
        Some([Reply::Bulk(name), value])
    };
    Ok(Reply::Pairs(settings.filter_map(pair_if_wanted).flatten().collect()))
}

fn set(session: &Session, settings: &[Bytes]) -> Answer {
    let (pairs, []) = settings.as_chunks() else { return Err(Reply::SYNTAX) };
    let (mut threshold_us, mut events) = (None, None);
    for [name, value] in pairs {
        let name = name_in(name);
        check_changeable(&name)?;
        if name == SLOW_THRESHOLD {
            // A negative one turns the log off.
            threshold_us = Some(integer(value)?.max(-1) as u64);
        } else if name == EVENTS {
            let bad =
                |why| format!("ERR CONFIG SET failed (possibly related to argument '{EVENTS}') - {why}");
            events = Some(String::from_utf8_lossy(value).parse().map_err(bad).map_err(Reply::error)?);
        }
    }
    if let Some(threshold_us) = threshold_us {
        session.shared().activity.slow_log.threshold_us.store(threshold_us, Relaxed);
    }
    if let Some(events) = events {
        session.shared().mesh.set_events(events, session.store.worker.host.unix_ms());
    }
    Ok(Reply::OK)
}

fn name_in(word: &Bytes) -> String {
    quoted(word).to_ascii_lowercase()
}

fn check_changeable(name: &str) -> Result<(), Reply> {
    // These choose among Redis's encodings of a value, which no command here can tell apart.
    let is_about_encodings = ["-max-ziplist-", "-max-listpack-", "-max-intset-", "-compress-depth"]
        .iter()
        .any(|it| name.contains(it));
    if name == SLOW_THRESHOLD || name == EVENTS || is_about_encodings {
        return Ok(());
    }
    Err(Reply::error(format!("ERR CONFIG SET cannot change '{name}'; see `ppool gateway --help`")))
}
