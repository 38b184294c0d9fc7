//! INFO. It speaks of this gateway and its keys, which outside a cluster are all of the pool's.
//! It leaves out what it would have to make up.

use std::time::Duration;

use bytes::Bytes;
use tokio::sync::oneshot;

use super::local::REDIS_VERSION;
use super::name_at;
use crate::lua::script_cache;
use crate::pubsub::message::Kind;
use crate::resp::reply::{Answer, Reply};
use crate::stats::activity::Usage;
use crate::store::session::Session;

/// INFO must answer promptly also while the pool does not. A count that takes longer is for the next INFO.
const COUNT_WAIT_MAX: Duration = Duration::from_millis(250);
const COUNT_LOOK_EVERY: Duration = Duration::from_millis(10);

type Section = fn(&Session) -> Vec<String>;

const SECTIONS: [(&str, Section); 10] = [
    ("Server", server),
    ("Clients", clients),
    ("Memory", memory),
    ("Persistence", |_| vec!["loading:0".into()]),
    ("Stats", stats),
    ("Replication", |_| vec!["role:master".into(), "connected_slaves:0".into()]),
    ("CPU", |_| processor_time().unwrap_or_default()),
    ("Commandstats", command_stats),
    ("Cluster", |session| vec![format!("cluster_enabled:{}", u8::from(session.shared().cluster.is_some()))]),
    ("Keyspace", keyspace),
];

fn is_wanted(section: &str, words: &[Bytes]) -> bool {
    let asked = |name: &str| words[1..].iter().any(|word| word.eq_ignore_ascii_case(name.as_bytes()));
    let all = asked("all") || asked("everything");
    let usual = words.len() == 1 || asked("default");
    all || asked(section) || (usual && section != "Commandstats")
}

/// [`info`], where it may wait for the pool. In a transaction it may not.
pub async fn with_fresh_key_count(session: &mut Session, words: &[Bytes]) -> Answer {
    let worker = &session.store.worker;
    if is_wanted("Keyspace", words)
        && let Some(server) = worker.server()
        && worker.shared.activity.key_count.take_turn(worker.now())
    {
        let (counter, (done, counted)) = (worker.clone(), oneshot::channel());
        worker.host.spawn(Box::pin(async move {
            counter
                .shared
                .activity
                .key_count
                .count(&server, counter.shared.own_share(), &*counter.host)
                .await;
            let _ = done.send(());
        }));
        worker.host.timeout(COUNT_WAIT_MAX, counted).await;
    }
    // Before the first count it would say that there are no keys, to a client that asks for nothing else.
    let is_only_wish = matches!(words, [_, section] if section.eq_ignore_ascii_case(b"keyspace"));
    while is_only_wish && worker.shared.activity.key_count.is_first_under_way() {
        worker.host.sleep(COUNT_LOOK_EVERY).await;
    }
    info(session, words)
}

pub fn info(session: &mut Session, words: &[Bytes]) -> Answer {
    let wanted = SECTIONS.iter().filter(|(name, _)| is_wanted(name, words));
    let print = |(name, section): &(&str, Section)| {
        section(session).iter().fold(format!("# {name}\r\n"), |text, line| text + line + "\r\n")
    };
    Ok(Reply::Text(Vec::from_iter(wanted.map(print)).join("\r\n")))
}

fn server(session: &Session) -> Vec<String> {
    let worker = &session.store.worker;
    let uptime_s = (worker.now() - worker.started_at).as_secs();
    vec![
        format!("redis_version:{REDIS_VERSION}"),
        format!("ppool_version:{}", env!("CARGO_PKG_VERSION")),
        format!("redis_mode:{}", session.shared().mode()),
        format!("os:{}", std::env::consts::OS),
        format!("arch_bits:{}", usize::BITS),
        format!("process_id:{}", std::process::id()),
        format!("tcp_port:{}", session.shared().port),
        format!("uptime_in_seconds:{uptime_s}"),
        format!("uptime_in_days:{}", uptime_s / 86_400),
    ]
}

fn clients(session: &Session) -> Vec<String> {
    let shared = session.shared();
    vec![
        format!("connected_clients:{}", shared.meters.clients.get()),
        format!("maxclients:{}", shared.clients_max),
        format!("blocked_clients:{}", shared.mesh.waiters.blocked_count()),
    ]
}

fn memory(_: &Session) -> Vec<String> {
    let mut lines = vec![
        "maxmemory:0".into(),
        "maxmemory_policy:noeviction".into(),
        "mem_allocator:mimalloc".into(),
        format!("number_of_cached_scripts:{}", script_cache::count()),
    ];
    if let Some(bytes) = resident_bytes() {
        lines.extend([format!("used_memory:{bytes}"), format!("used_memory_rss:{bytes}")]);
    }
    lines
}

/// As in Redis, an empty database has no line.
fn keyspace(session: &Session) -> Vec<String> {
    let census = session.shared().activity.key_count.latest().unwrap_or_default();
    let used = census.databases.into_iter().enumerate().filter(|(_, [keys, _])| *keys > 0);
    used.map(|(number, [keys, expiring])| format!("db{number}:keys={keys},expires={expiring},avg_ttl=0"))
        .collect()
}

/// How much memory this process has, if the system says.
pub fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kibibytes = status.split_whitespace().skip_while(|&word| word != "VmRSS:").nth(1)?;
    Some(kibibytes.parse::<u64>().ok()? << 10)
}

fn processor_time() -> Option<Vec<String>> {
    /// Linux reports in hundredths of a second on every common architecture.
    const TICKS_PER_SECOND: f64 = 100.0;
    let stat = std::fs::read_to_string("/proc/self/stat").ok()?;
    let ticks = stat.rsplit_once(") ")?.1.split(' ').skip(11);
    let line = |(mode, ticks): (&str, &str)| {
        Some(format!("used_cpu_{mode}:{:.6}", ticks.parse::<f64>().ok()? / TICKS_PER_SECOND))
    };
    ["user", "sys"].into_iter().zip(ticks).map(line).collect()
}

/// The commands that have been used, by name.
fn named(usage: &[Usage]) -> impl Iterator<Item = (&'static str, Usage)> {
    let used = (0..=u8::MAX).zip(usage).filter(|(_, usage)| usage.calls > 0);
    used.filter_map(|(place, &usage)| Some((name_at(place)?, usage)))
}

fn stats(session: &Session) -> Vec<String> {
    let shared = session.shared();
    let usage = shared.activity.usage();
    let gets = named(&usage).find(|&(name, _)| name == "get").map(|(_, gets)| gets).unwrap_or_default();
    vec![
        format!("total_connections_received:{}", shared.activity.clients.ever()),
        format!("total_commands_processed:{}", usage.iter().map(|usage| usage.calls).sum::<u64>()),
        format!("instantaneous_ops_per_sec:{}", shared.activity.commands_per_second()),
        format!("total_error_replies:{}", usage.iter().map(|usage| usage.errors).sum::<u64>()),
        format!("keyspace_hits:{}", gets.calls.saturating_sub(gets.nils + gets.errors)),
        format!("keyspace_misses:{}", gets.nils),
        format!("pubsub_channels:{}", shared.mesh.own_names_count(Kind::Channel)),
        format!("pubsub_patterns:{}", shared.mesh.own_names_count(Kind::Pattern)),
        format!("pubsubshard_channels:{}", shared.mesh.own_names_count(Kind::Shard)),
        format!("tracking_total_keys:{}", shared.tracker.key_count()),
        "evicted_keys:0".into(),
        format!("evicted_clients:{}", shared.meters.evictions.get()),
        format!("acl_access_denied_auth:{}", shared.meters.wrong_passwords.get()),
    ]
}

fn command_stats(session: &Session) -> Vec<String> {
    let line = |(name, Usage { calls, microseconds, errors, .. })| {
        let mean = microseconds as f64 / calls as f64;
        format!(
            "cmdstat_{name}:calls={calls},usec={microseconds},usec_per_call={mean:.2},rejected_calls=0,\
             failed_calls={errors}"
        )
    };
    named(&session.shared().activity.usage()).map(line).collect()
}
