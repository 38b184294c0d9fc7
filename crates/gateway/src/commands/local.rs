//! Commands about the connection, answered without the pool.

use std::net::SocketAddr;

use bytes::Bytes;
use client::internal::Stamp;

use super::{acl, settings};
use crate::resp::reply::{Answer, Protocol, Reply, integer, quoted};
use crate::resp::words::{lowercase, parse_integer};
use crate::store::session::Session;
use crate::users::{DEFAULT, UNREADABLE, Users};

pub const NO_AUTH: Reply = Reply::fixed_error("NOAUTH Authentication required.");
pub const WRONG_PASSWORD: Reply =
    Reply::fixed_error("WRONGPASS invalid username-password pair or user is disabled.");
const HELLO_WITHOUT_AUTH: Reply = Reply::fixed_error(
    "NOAUTH HELLO must be called with the client already authenticated, or with AUTH <user> <pass>",
);

/// The Redis whose behaviour is followed. Clients choose features by it.
pub const REDIS_VERSION: &str = "7.2.0";
const CLIENT_NAME_BYTES_MAX: usize = 1024;

pub fn ping(session: &mut Session, words: &[Bytes]) -> Answer {
    match words {
        [_] | [_, _] if session.is_subscriber() => Ok(Reply::Array(vec![
            Reply::bulk("pong"),
            Reply::Bulk(words.get(1).cloned().unwrap_or_default()),
        ])),
        [_] => Ok(Reply::Status("PONG")),
        [_, message] => Ok(Reply::Bulk(message.clone())),
        _ => Err(Reply::wrong_arity("ping")),
    }
}

pub fn echo(_: &mut Session, words: &[Bytes]) -> Answer {
    Ok(Reply::Bulk(words[1].clone()))
}

pub fn time(session: &mut Session, _: &[Bytes]) -> Answer {
    Ok(time_at(session.store.pool_time().stamp().ok_or(client::Error::ClocksDisagree)?))
}

/// Seconds and microseconds.
pub fn time_at(Stamp(unix_us): Stamp) -> Reply {
    Reply::Array([unix_us / 1_000_000, unix_us % 1_000_000].map(|part| Reply::bulk(part.to_string())).into())
}

/// Every write that was acknowledged is durable on two boxes, which Redis would call a primary and one replica.
pub fn wait(_: &mut Session, words: &[Bytes]) -> Answer {
    integer(&words[1])?;
    match parse_integer(&words[2]) {
        None => Err(Reply::fixed_error("ERR timeout is not an integer or out of range")),
        Some(..0) => Err(Reply::fixed_error("ERR timeout is negative")),
        Some(_) => Ok(Reply::Integer(1)),
    }
}

/// WAITAOF. An acknowledged write is on the disks of two boxes, which count as the server and one replica.
pub fn wait_for_disks(session: &mut Session, words: &[Bytes]) -> Answer {
    if !(0..=1).contains(&integer(&words[1])?) {
        return Err(Reply::fixed_error("ERR value is out of range, value must between 0 and 1"));
    }
    Ok(Reply::Array(vec![Reply::Integer(1), wait(session, &words[1..])?]))
}

pub fn quit(session: &mut Session, _: &[Bytes]) -> Answer {
    session.quitting = true;
    Ok(Reply::OK)
}

/// What AUTH or HELLO offers.
pub struct Credentials<'a> {
    pub user: &'a [u8],
    password: &'a [u8],
}

impl Credentials<'_> {
    pub fn of_auth(words: &[Bytes]) -> Result<Credentials<'_>, Reply> {
        match words {
            [_] => Err(Reply::wrong_arity("auth")),
            [_, password] => Ok(Credentials { user: DEFAULT, password }),
            [_, user, password] => Ok(Credentials { user, password }),
            _ => Err(Reply::SYNTAX),
        }
    }

    pub fn of_hello(words: &[Bytes]) -> Result<Credentials<'_>, Reply> {
        Hello::parse(words)?.credentials.ok_or(HELLO_WITHOUT_AUTH)
    }

    pub fn are_right(&self, users: &Users) -> bool {
        users.find(self.user).is_some_and(|user| user.accepts(self.password))
    }
}

/// Must come before a local command runs. It reads the users if the command needs them. A password waits for its turn among
/// the [guesses](crate::limits::guesses), as a stranger's does, and a wrong one fails here.
pub async fn prepare(session: &mut Session, name: &str, words: &[Bytes]) -> Result<(), Reply> {
    let offered = match name {
        _ if needs_users(name, words) => {
            return settings::read_anew(&session.store, &session.shared().users.roll, UNREADABLE).await;
        }
        "auth" => Credentials::of_auth(words),
        "hello" => Credentials::of_hello(words),
        _ => return Ok(()),
    };
    let Ok(credentials) = offered else { return Ok(()) };
    if std::mem::take(&mut session.is_from_lobby) {
        return Ok(());
    }
    let shared = session.shared();
    if credentials.user != DEFAULT {
        settings::read_anew(&session.store, &shared.users.roll, UNREADABLE).await?;
    } else if shared.users.passwords.is_none() {
        return Ok(());
    }
    // A simulated client has no address.
    let Ok(peer) = session.client().address.parse::<SocketAddr>() else { return Ok(()) };
    let check = shared.guesses.check(peer.ip(), || credentials.are_right(&shared.users));
    let no_turn = "too many passwords from this address wait for their check; try again";
    let is_right =
        Box::pin(session.store.wait(session.store.worker.now(), check, Reply::unavailable(no_turn))).await?;
    if is_right {
        return Ok(());
    }
    shared.users.denials.add_wrong_password(credentials.user, session.client().summary());
    Err(WRONG_PASSWORD)
}

fn needs_users(name: &str, words: &[Bytes]) -> bool {
    let names_user = |pair: &[Bytes]| pair[0].eq_ignore_ascii_case(b"user") && pair[1] != DEFAULT;
    match name {
        "acl" => acl::reads_users(words),
        "client" => words[1].eq_ignore_ascii_case(b"kill") && words.windows(2).any(names_user),
        _ => false,
    }
}

pub fn auth(session: &mut Session, words: &[Bytes]) -> Answer {
    if words.len() == 2 && session.shared().users.passwords.is_none() {
        return Err(Reply::fixed_error(
            "ERR AUTH <password> called without any password configured for the default user. \
             Are you sure your configuration is correct?",
        ));
    }
    log_in(session, Credentials::of_auth(words)?)
}

fn log_in(session: &mut Session, credentials: Credentials) -> Answer {
    let login =
        session.shared().users.log_in(credentials.user, credentials.password).ok_or(WRONG_PASSWORD)?;
    session.log_in(login);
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
    if let Some(name) = name {
        session.client().set_name(name);
    }
    Ok(Reply::Map(vec![
        ("server", Reply::bulk("redis")),
        ("version", Reply::bulk(REDIS_VERSION)),
        ("proto", Reply::Integer(protocol as i64)),
        ("id", Reply::Integer(session.client().id as i64)),
        ("mode", Reply::bulk(session.shared().mode())),
        ("role", Reply::bulk("master")),
        ("modules", Reply::Array(Vec::new())),
    ]))
}

pub fn client_name(name: &Bytes) -> Result<Bytes, Reply> {
    check_name_length(name)?;
    if name.iter().all(u8::is_ascii_graphic) {
        return Ok(name.clone());
    }
    Err(Reply::fixed_error("ERR Client names cannot contain spaces, newlines or special characters."))
}

pub fn check_name_length(name: &[u8]) -> Result<(), Reply> {
    let too_long = Reply::fixed_error("ERR Client names cannot have more than 1024 bytes.");
    if name.len() <= CLIENT_NAME_BYTES_MAX { Ok(()) } else { Err(too_long) }
}
