//! Commands about the connection and the gateway, answered without the pool.

use std::time::SystemTime;

use bytes::Bytes;
use subtle::ConstantTimeEq;

use super::keyspace::glob;
use super::{Action, COMMANDS, Command, Keys, find, integer, lowercase};
use crate::reply::{Answer, Protocol, Reply, quoted};
use crate::request;
use crate::session::Session;

/// The Redis whose behaviour is followed. Clients choose features by it.
const REDIS_VERSION: &str = "7.2.0";
const CLIENT_NAME_BYTES_MAX: usize = 1024;

/// What tools ask of CONFIG GET, in the terms that come nearest to the truth.
const SETTINGS: [(&str, &str); 7] = [
    ("appendonly", "yes"),
    ("appendfsync", "always"),
    ("save", ""),
    ("databases", "1"),
    ("maxmemory", "0"),
    ("maxmemory-policy", "noeviction"),
    ("proto-max-bulk-len", "1048576"),
];

pub fn ping(_: &mut Session, words: &[Bytes]) -> Answer {
    match words {
        [_] => Ok(Reply::Status("PONG")),
        [_, message] => Ok(Reply::Bulk(message.clone())),
        _ => Err(Reply::wrong_arity("ping")),
    }
}

pub fn echo(_: &mut Session, words: &[Bytes]) -> Answer {
    Ok(Reply::Bulk(words[1].clone()))
}

pub fn time(_: &mut Session, _: &[Bytes]) -> Answer {
    let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    let parts = [now.as_secs(), now.subsec_micros().into()];
    Ok(Reply::Array(parts.map(|part| Reply::bulk(part.to_string())).into()))
}

pub fn select(_: &mut Session, words: &[Bytes]) -> Answer {
    if integer(&words[1])? == 0 {
        Ok(Reply::OK)
    } else {
        Err(Reply::fixed_error("ERR DB index is out of range"))
    }
}

pub fn unwatch(session: &mut Session, _: &[Bytes]) -> Answer {
    session.transaction.unwatch();
    Ok(Reply::OK)
}

pub fn reset(session: &mut Session, _: &[Bytes]) -> Answer {
    session.reset();
    Ok(Reply::Status("RESET"))
}

pub fn quit(session: &mut Session, _: &[Bytes]) -> Answer {
    session.quitting = true;
    Ok(Reply::OK)
}

pub fn auth(session: &mut Session, words: &[Bytes]) -> Answer {
    match words {
        [_, _] if session.worker.gateway.password.is_none() => Err(Reply::fixed_error(
            "ERR AUTH <password> called without any password configured for the default user. \
             Are you sure your configuration is correct?",
        )),
        [_, password] => log_in(session, b"default", password),
        [_, user, password] => log_in(session, user, password),
        _ => Err(Reply::SYNTAX),
    }
}

fn log_in(session: &mut Session, user: &[u8], offered: &[u8]) -> Answer {
    let password = session.worker.gateway.password.as_ref();
    if user != b"default" || password.is_some_and(|password| password.as_bytes().ct_ne(offered).into()) {
        return Err(Reply::fixed_error("WRONGPASS invalid username-password pair or user is disabled."));
    }
    session.authenticated = true;
    Ok(Reply::OK)
}

pub fn hello(session: &mut Session, words: &[Bytes]) -> Answer {
    let protocol = match words.get(1).map(|version| request::integer(version)) {
        None => session.protocol,
        Some(Some(2)) => Protocol::Resp2,
        Some(Some(3)) => Protocol::Resp3,
        Some(Some(_)) => return Err(Reply::fixed_error("NOPROTO unsupported protocol version")),
        Some(None) => {
            return Err(Reply::fixed_error("ERR Protocol version is not an integer or out of range"));
        }
    };
    let (mut options, mut credentials, mut name) = (words.get(2..).unwrap_or_default(), None, None);
    while let [option, rest @ ..] = options {
        match (&lowercase(option)[..], rest) {
            (b"auth", [user, password, rest @ ..]) => (credentials, options) = (Some((user, password)), rest),
            (b"setname", [wanted, rest @ ..]) => (name, options) = (Some(client_name(wanted)?), rest),
            _ => return Err(Reply::error(format!("ERR Syntax error in HELLO option '{}'", quoted(option)))),
        }
    }
    if let Some((user, password)) = credentials {
        log_in(session, user, password)?;
    }
    if !session.authenticated {
        return Err(Reply::fixed_error(
            "NOAUTH HELLO must be called with the client already authenticated, or with AUTH <user> <pass>",
        ));
    }
    session.protocol = protocol;
    session.name = name.unwrap_or(session.name.clone());
    Ok(Reply::Map(vec![
        ("server", Reply::bulk("redis")),
        ("version", Reply::bulk(REDIS_VERSION)),
        ("proto", Reply::Integer(protocol as i64)),
        ("id", Reply::Integer(session.id as i64)),
        ("mode", Reply::bulk("standalone")),
        ("role", Reply::bulk("master")),
        ("modules", Reply::Array(Vec::new())),
    ]))
}

fn client_name(name: &Bytes) -> Result<Bytes, Reply> {
    if name.len() <= CLIENT_NAME_BYTES_MAX && name.iter().all(u8::is_ascii_graphic) {
        return Ok(name.clone());
    }
    Err(Reply::fixed_error("ERR Client names cannot contain spaces, newlines or special characters."))
}

pub fn client(session: &mut Session, words: &[Bytes]) -> Answer {
    match (&lowercase(&words[1])[..], &words[2..]) {
        (b"id", []) => Ok(Reply::Integer(session.id as i64)),
        (b"getname", []) if session.name.is_empty() => Ok(Reply::Nil),
        (b"getname", []) => Ok(Reply::Bulk(session.name.clone())),
        (b"setname", [name]) => {
            session.name = client_name(name)?;
            Ok(Reply::OK)
        }
        (b"setinfo", [_, _]) => Ok(Reply::OK),
        _ => Err(bad_subcommand("client", &words[1], &["id", "getname", "setname", "setinfo"])),
    }
}

pub fn config(_: &mut Session, words: &[Bytes]) -> Answer {
    let (b"get", patterns @ [_, ..]) = (&lowercase(&words[1])[..], &words[2..]) else {
        return Err(bad_subcommand("config", &words[1], &["get"]));
    };
    let wanted = |name: &str| patterns.iter().any(|pattern| glob(pattern, name.as_bytes()));
    let settings = SETTINGS.into_iter().filter(|(name, _)| wanted(name));
    Ok(Reply::Map(settings.map(|(name, value)| (name, Reply::bulk(value))).collect()))
}

pub fn command(_: &mut Session, words: &[Bytes]) -> Answer {
    let (subcommand, names) = words[1..].split_first().map_or((&b"info"[..], &[][..]), |(a, b)| (a, b));
    match (&lowercase(subcommand)[..], names) {
        (b"count", []) => Ok(Reply::Integer(COMMANDS.len() as i64)),
        (b"list", []) => Ok(Reply::Array(COMMANDS.iter().map(|command| Reply::bulk(command.name)).collect())),
        (b"docs", _) => Ok(Reply::Map(Vec::new())),
        (b"info", []) => Ok(Reply::Array(COMMANDS.iter().map(describe).collect())),
        (b"info", _) => {
            Ok(Reply::Array(names.iter().map(|name| find(name).map_or(Reply::Nil, describe)).collect()))
        }
        _ => Err(bad_subcommand("command", subcommand, &["count", "list", "docs", "info"])),
    }
}

/// Name, arity, flags, and the first key, last key and step. The four later fields of Redis 7 are empty.
fn describe(command: &Command) -> Reply {
    let (flag, positions) = match command.action {
        Action::Keyed { keys, writes, .. } => {
            let last = if command.arity > 0 { command.arity - 1 } else { -1 };
            let positions = if let Keys::Every { step, .. } = keys { [1, last, step as i64] } else { [1; 3] };
            (Some(if writes { "write" } else { "readonly" }), positions)
        }
        Action::Watch => (None, [1, -1, 1]),
        _ => (None, [0; 3]),
    };
    let flags = Reply::Array(flag.map(Reply::Status).into_iter().collect());
    let fields = [Reply::bulk(command.name), Reply::Integer(command.arity), flags].into_iter();
    let empty = std::iter::repeat_n(Reply::Array(Vec::new()), 4);
    Reply::Array(fields.chain(positions.map(Reply::Integer)).chain(empty).collect())
}

fn bad_subcommand(command: &str, subcommand: &[u8], known: &[&str]) -> Reply {
    if let Some(name) = known.iter().find(|name| subcommand.eq_ignore_ascii_case(name.as_bytes())) {
        return Reply::wrong_arity(&format!("{command}|{name}"));
    }
    let (subcommand, known) = (quoted(subcommand), known.join(", "));
    Reply::error(format!("ERR unknown subcommand '{subcommand}'. This gateway's {command} has: {known}."))
}

pub fn info(session: &mut Session, words: &[Bytes]) -> Answer {
    let gateway = &session.worker.gateway;
    let server = [
        format!("redis_version:{REDIS_VERSION}"),
        format!("ppool_version:{}", env!("CARGO_PKG_VERSION")),
        "redis_mode:standalone".into(),
        format!("os:{}", std::env::consts::OS),
        format!("arch_bits:{}", usize::BITS),
        format!("process_id:{}", std::process::id()),
        format!("tcp_port:{}", gateway.args.listen.port()),
        format!("uptime_in_seconds:{}", gateway.started_at.elapsed().as_secs()),
    ];
    let meters = &gateway.meters;
    let clients = [
        format!("connected_clients:{}", meters.clients.get()),
        format!("maxclients:{}", gateway.args.clients_max),
    ];
    let sections: [(&str, &[String]); 8] = [
        ("Server", &server),
        ("Clients", &clients),
        ("Memory", &["maxmemory_policy:noeviction".into(), "mem_allocator:mimalloc".into()]),
        ("Persistence", &["loading:0".into()]),
        ("Stats", &[format!("evicted_clients:{}", meters.evictions.get())]),
        ("Replication", &["role:master".into(), "connected_slaves:0".into()]),
        ("Cluster", &["cluster_enabled:0".into()]),
        ("Keyspace", &[]),
    ];
    let asked = |name: &str| words[1..].iter().any(|word| word.eq_ignore_ascii_case(name.as_bytes()));
    let all = words.len() == 1 || ["all", "default", "everything"].into_iter().any(asked);
    let print = |(name, lines): (&str, &[String])| {
        lines.iter().fold(format!("# {name}\r\n"), |text, line| text + line + "\r\n")
    };
    let sections: Vec<_> = sections.into_iter().filter(|(name, _)| all || asked(name)).map(print).collect();
    Ok(Reply::Text(sections.join("\r\n")))
}
