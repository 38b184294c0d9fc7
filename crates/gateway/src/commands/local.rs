//! Commands about the connection and the gateway, answered without the pool.

use bytes::Bytes;
use subtle::ConstantTimeEq;

use super::keyspace::{glob, pattern};
use crate::reply::{Answer, Protocol, Reply, integer, quoted};
use crate::session::Session;
use crate::shared::Shared;
use crate::words::{lowercase, parse_integer};

pub const NO_AUTH: Reply = Reply::fixed_error("NOAUTH Authentication required.");
pub const WRONG_PASSWORD: Reply =
    Reply::fixed_error("WRONGPASS invalid username-password pair or user is disabled.");
const HELLO_WITHOUT_AUTH: Reply = Reply::fixed_error(
    "NOAUTH HELLO must be called with the client already authenticated, or with AUTH <user> <pass>",
);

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

pub fn time(session: &mut Session, _: &[Bytes]) -> Answer {
    Ok(time_at(session.store.unix_ms()))
}

/// Seconds and microseconds.
pub fn time_at(unix_ms: u64) -> Reply {
    Reply::Array([unix_ms / 1000, unix_ms % 1000 * 1000].map(|part| Reply::bulk(part.to_string())).into())
}

pub fn select(_: &mut Session, words: &[Bytes]) -> Answer {
    if integer(&words[1])? == 0 {
        Ok(Reply::OK)
    } else {
        Err(Reply::fixed_error("ERR DB index is out of range"))
    }
}

pub fn quit(session: &mut Session, _: &[Bytes]) -> Answer {
    session.quitting = true;
    Ok(Reply::OK)
}

/// What AUTH or HELLO offers.
pub struct Credentials<'a> {
    user: &'a [u8],
    password: &'a [u8],
}

impl Credentials<'_> {
    pub fn of_auth(words: &[Bytes]) -> Result<Credentials<'_>, Reply> {
        match words {
            [_] => Err(Reply::wrong_arity("auth")),
            [_, password] => Ok(Credentials { user: b"default", password }),
            [_, user, password] => Ok(Credentials { user, password }),
            _ => Err(Reply::SYNTAX),
        }
    }

    pub fn of_hello(words: &[Bytes]) -> Result<Credentials<'_>, Reply> {
        Hello::parse(words)?.credentials.ok_or(HELLO_WITHOUT_AUTH)
    }

    pub fn are_right(&self, shared: &Shared) -> bool {
        let matches = |password: &String| password.as_bytes().ct_eq(self.password).into();
        self.user == b"default" && shared.password.as_ref().is_none_or(matches)
    }
}

pub fn auth(session: &mut Session, words: &[Bytes]) -> Answer {
    if words.len() == 2 && session.shared().password.is_none() {
        return Err(Reply::fixed_error(
            "ERR AUTH <password> called without any password configured for the default user. \
             Are you sure your configuration is correct?",
        ));
    }
    log_in(session, Credentials::of_auth(words)?)
}

fn log_in(session: &mut Session, credentials: Credentials) -> Answer {
    if !credentials.are_right(session.shared()) {
        return Err(WRONG_PASSWORD);
    }
    session.authenticated = true;
    Ok(Reply::OK)
}

/// The arguments of HELLO.
struct Hello<'a> {
    protocol: Option<Protocol>,
    credentials: Option<Credentials<'a>>,
    name: Option<Bytes>,
}

impl Hello<'_> {
    fn parse(words: &[Bytes]) -> Result<Hello<'_>, Reply> {
        let protocol = match words.get(1).map(|version| parse_integer(version)) {
            None => None,
            Some(Some(2)) => Some(Protocol::Resp2),
            Some(Some(3)) => Some(Protocol::Resp3),
            Some(Some(_)) => return Err(Reply::fixed_error("NOPROTO unsupported protocol version")),
            Some(None) => {
                return Err(Reply::fixed_error("ERR Protocol version is not an integer or out of range"));
            }
        };
        let mut hello = Hello { protocol, credentials: None, name: None };
        let mut options = words.get(2..).unwrap_or_default();
        while let [option, rest @ ..] = options {
            match (&lowercase(option)[..], rest) {
                (b"auth", [user, password, rest @ ..]) => {
                    hello.credentials = Some(Credentials { user, password });
                    options = rest;
                }
                (b"setname", [wanted, rest @ ..]) => {
                    hello.name = Some(client_name(wanted)?);
                    options = rest;
                }
                _ => {
                    return Err(Reply::error(format!(
                        "ERR Syntax error in HELLO option '{}'",
                        quoted(option)
                    )));
                }
            }
        }
        Ok(hello)
    }
}

pub fn hello(session: &mut Session, words: &[Bytes]) -> Answer {
    let Hello { protocol, credentials, name } = Hello::parse(words)?;
    if let Some(credentials) = credentials {
        log_in(session, credentials)?;
    }
    if !session.authenticated {
        return Err(HELLO_WITHOUT_AUTH);
    }
    let protocol = protocol.unwrap_or(session.protocol);
    session.protocol = protocol;
    session.name = name.unwrap_or(session.name.clone());
    Ok(Reply::Map(vec![
        ("server", Reply::bulk("redis")),
        ("version", Reply::bulk(REDIS_VERSION)),
        ("proto", Reply::Integer(protocol as i64)),
        ("id", Reply::Integer(session.id as i64)),
        ("mode", Reply::bulk(session.shared().mode())),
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
    let patterns = patterns.iter().map(|word| pattern(word)).collect::<Result<Vec<_>, _>>()?;
    let wanted = |name: &str| patterns.iter().any(|pattern| glob(pattern, name.as_bytes()));
    let settings = SETTINGS.into_iter().filter(|(name, _)| wanted(name));
    Ok(Reply::Map(settings.map(|(name, value)| (name, Reply::bulk(value))).collect()))
}

pub fn bad_subcommand(command: &str, subcommand: &[u8], known: &[&str]) -> Reply {
    if let Some(name) = known.iter().find(|name| subcommand.eq_ignore_ascii_case(name.as_bytes())) {
        return Reply::wrong_arity(&format!("{command}|{name}"));
    }
    let subcommand = quoted(subcommand);
    let known = known.join(", ");
    Reply::error(format!("ERR unknown subcommand '{subcommand}'. This gateway's {command} has: {known}."))
}

pub fn info(session: &mut Session, words: &[Bytes]) -> Answer {
    let shared = session.shared();
    let worker = &session.store.worker;
    let server = [
        format!("redis_version:{REDIS_VERSION}"),
        format!("ppool_version:{}", env!("CARGO_PKG_VERSION")),
        format!("redis_mode:{}", shared.mode()),
        format!("os:{}", std::env::consts::OS),
        format!("arch_bits:{}", usize::BITS),
        format!("process_id:{}", std::process::id()),
        format!("tcp_port:{}", shared.port),
        format!("uptime_in_seconds:{}", (worker.now() - worker.started_at).as_secs()),
    ];
    let meters = &shared.meters;
    let clients =
        [format!("connected_clients:{}", meters.clients.get()), format!("maxclients:{}", shared.clients_max)];
    let sections: [(&str, &[String]); 8] = [
        ("Server", &server),
        ("Clients", &clients),
        ("Memory", &["maxmemory_policy:noeviction".into(), "mem_allocator:mimalloc".into()]),
        ("Persistence", &["loading:0".into()]),
        ("Stats", &[format!("evicted_clients:{}", meters.evictions.get())]),
        ("Replication", &["role:master".into(), "connected_slaves:0".into()]),
        ("Cluster", &[format!("cluster_enabled:{}", u8::from(shared.cluster.is_some()))]),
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
