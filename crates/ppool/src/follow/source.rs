//! The server that is followed, and what it can be asked.

use std::io::{self, BufReader, ErrorKind, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use client::Database;
use replica::ClockConfig;
use serde::{Deserialize, Serialize};
use socket2::Socket;

use super::cluster::{self, Shard};
use super::names::place_of;
use super::tls::Tls;
use super::wire::{Reply, Wire, nonsense, number, put_command};

const CONNECT_TIME_MAX: Duration = Duration::from_secs(5);
/// Redis's own default. A source that has no writes sends a PING every ten seconds.
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// Errors that end by themselves.
const PASSING: [&str; 12] = [
    "LOADING",
    "BUSY",
    "NOMASTERLINK",
    "MASTERDOWN",
    "ERR max number of clients",
    "MOVED",
    "ASK",
    "TRYAGAIN",
    "CLUSTERDOWN",
    "UNAVAILABLE",
    "UNKNOWN",
    "OOM",
];
const KEYS_PER_SCAN: &[u8] = b"512";

#[derive(Clone)]
pub struct Source {
    pub address: String,
    pub user: Option<String>,
    pub password: Option<String>,
    pub tls: Option<Tls>,
    /// If it is one shard of a cluster, any of whose nodes will do.
    pub shard: Option<Arc<Shard>>,
}

/// A place in a source's writes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Position {
    /// A source takes a new one when it restarts or is promoted.
    pub history: String,
    /// The bytes of all commands before it.
    pub offset: u64,
}

/// All that it takes to read on from a position.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Bookmark {
    pub position: Position,
    /// The one that is selected there.
    pub database: u64,
}

/// What a server says of itself.
pub struct State {
    /// The end of the writes that it has.
    pub position: Position,
    /// Whom it follows, if it is a replica.
    pub primary: Option<String>,
    /// The lowest offset that one of its real replicas has acknowledged.
    pub slowest_replica: Option<u64>,
    /// It waits for its replicas, and will then exit.
    pub is_shutting_down: bool,
    pub unix_ms: Option<u64>,
    pub is_in_cluster: bool,
    /// Those that have keys.
    pub databases: Vec<u64>,
}

impl State {
    /// The pool's time was `asked_at_ms` before the server was asked.
    pub fn check_clock(&self, asked_at_ms: u64) -> anyhow::Result<()> {
        let behind = Duration::from_millis(self.unix_ms.map_or(0, |ms| asked_at_ms.saturating_sub(ms)));
        anyhow::ensure!(
            behind <= ClockConfig::default().tolerance,
            "its clock is {behind:.1?} behind the pool's, so keys would expire here too early; set the clocks right"
        );
        Ok(())
    }
}

/// What a key held.
pub struct Dump {
    pub key: Bytes,
    /// `None` if it was absent.
    pub payload: Option<Bytes>,
    pub expires_at_ms: Option<u64>,
}

pub struct Connection(pub Wire<BufReader<Socket>>);

/// Whether another try would end in the same way.
pub fn is_lasting(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::InvalidData | ErrorKind::StorageFull)
}

/// For an error that a server has answered.
pub fn refusal(text: &str) -> io::Error {
    let reason = text.strip_prefix("EXECABORT Transaction discarded because of: ").unwrap_or(text);
    let passes = PASSING.iter().any(|start| reason.starts_with(start));
    let advice = if text.starts_with("NOAUTH") { " Use --password-file." } else { "" };
    let kind = match passes {
        true if reason.starts_with("OOM") => ErrorKind::OutOfMemory,
        true => ErrorKind::ResourceBusy,
        false => ErrorKind::PermissionDenied,
    };
    io::Error::new(kind, format!("it answers: {text}{advice}"))
}

impl Source {
    /// A source that is out of reach at the start is taken for a wrong address. One that is only busy is waited for.
    pub fn first_state(&self) -> io::Result<State> {
        loop {
            match self.connect().and_then(|mut connection| connection.state()) {
                Err(error) if matches!(error.kind(), ErrorKind::ResourceBusy | ErrorKind::OutOfMemory) => {
                    tracing::warn!("{error}; trying again")
                }
                outcome => return outcome,
            }
            std::thread::sleep(Duration::from_secs(1));
        }
    }

    /// The sources that have all its keys between them: itself, or each shard of its cluster.
    pub fn shards(self, state: &State) -> io::Result<Vec<Source>> {
        if !state.is_in_cluster {
            return Ok(vec![self]);
        }
        let shards = cluster::shards(&self.connect()?.cluster_nodes()?, &self.address, |it| {
            self.connect_to(it).is_ok()
        })?;
        let source = |shard: Arc<Shard>| Source {
            address: shard.nodes[0].clone(),
            shard: Some(shard),
            ..self.clone()
        };
        Ok(shards.into_iter().map(source).collect())
    }

    pub fn connect(&self) -> io::Result<Connection> {
        let replicas = self.shard.iter().flat_map(|shard| &shard.nodes[1..]);
        replicas.fold(self.connect_to(&self.address), |so_far, other| {
            so_far.or_else(|first| self.connect_to(other).or(Err(first)))
        })
    }

    /// To just that server, with the same password.
    pub fn connect_to(&self, address: &str) -> io::Result<Connection> {
        let mut stream = Err(ErrorKind::NotFound.into());
        for address in address.to_socket_addrs()? {
            stream = stream.or_else(|_: io::Error| TcpStream::connect_timeout(&address, CONNECT_TIME_MAX));
        }
        let stream = stream?;
        stream.set_nodelay(true)?;
        let stream = match &self.tls {
            Some(tls) => tls.over(stream, address)?,
            None => stream.into(),
        };
        stream.set_read_timeout(Some(SILENCE_MAX))?;
        stream.set_write_timeout(Some(SILENCE_MAX))?;
        let mut connection = Connection(Wire::new(BufReader::with_capacity(256 << 10, stream)));
        if self.password.is_some() {
            let words = [Some("AUTH"), self.user.as_deref(), self.password.as_deref()];
            connection.call(&Vec::from_iter(words.into_iter().flatten().map(str::as_bytes)))?;
        }
        Ok(connection)
    }
}

impl Connection {
    pub fn stream(&self) -> &Socket {
        self.0.input.get_ref()
    }

    pub fn reply(&mut self) -> io::Result<Reply> {
        match self.0.reply()? {
            Reply::Error(text) => Err(refusal(&text)),
            reply => Ok(reply),
        }
    }

    pub fn call(&mut self, words: &[&[u8]]) -> io::Result<Reply> {
        let mut request = Vec::new();
        put_command(&mut request, words);
        self.stream().write_all(&request).and_then(|()| self.reply())
    }

    /// Whether the source takes a command that only some versions have.
    pub fn takes(&mut self, words: &[&[u8]]) -> io::Result<bool> {
        match self.call(words) {
            Err(error) if error.kind() == ErrorKind::PermissionDenied => Ok(false),
            reply => reply.map(|_| true),
        }
    }

    /// It fails if the server is of a kind that cannot be followed.
    pub fn state(&mut self) -> io::Result<State> {
        self.call(&[b"INFO"]).and_then(state_in)
    }

    /// The same for a server that should be the primary of a `shard`, if there is one. It fails if its slots have moved.
    pub fn state_as(&mut self, shard: Option<&Shard>) -> io::Result<State> {
        let state = self.state()?;
        shard
            .filter(|_| state.primary.is_none())
            .map_or(Ok(()), |shard| shard.check(&self.cluster_nodes()?))?;
        Ok(state)
    }

    fn cluster_nodes(&mut self) -> io::Result<String> {
        let Reply::Bulk(table) = self.call(&[b"CLUSTER", b"NODES"])? else { return Err(nonsense()) };
        Ok(String::from_utf8_lossy(&table).into())
    }

    /// A server that has the command complains of its missing arguments.
    pub fn has_psync(&mut self) -> io::Result<bool> {
        match self.call(&[b"PSYNC"]) {
            Err(error) if !is_lasting(&error) => Err(error),
            reply => Ok(reply.is_err_and(|error| error.to_string().contains("wrong number of arguments"))),
        }
    }

    /// The keys that a command names.
    pub fn keys_of(&mut self, command: &[Bytes]) -> io::Result<Vec<Bytes>> {
        let words = [&b"COMMAND"[..], b"GETKEYS"].into_iter().chain(command.iter().map(|word| &word[..]));
        let reply = self.call(&Vec::from_iter(words))?;
        self.words_in(reply)
    }

    /// The next cursor, and some keys.
    pub fn scan(&mut self, cursor: &[u8]) -> io::Result<(Bytes, Vec<Bytes>)> {
        self.call(&[b"SCAN", cursor, b"COUNT", KEYS_PER_SCAN])?;
        let (Reply::Bulk(next), keys) = (self.reply()?, self.reply()?) else { return Err(nonsense()) };
        Ok((next, self.words_in(keys)?))
    }

    /// The same in any database, with the keys as a pool stores them. It begins and ends in database 0.
    pub fn scan_in(&mut self, database: Database, cursor: &[u8]) -> io::Result<(Bytes, Vec<Bytes>)> {
        let select = |connection: &mut Connection, number: u8| match database {
            Database::FIRST => Ok(()),
            _ => connection.call(&[b"SELECT", number.to_string().as_bytes()]).map(drop),
        };
        select(self, database.number())?;
        let (next, names) = self.scan(cursor)?;
        select(self, 0).map(|()| (next, names.iter().map(|name| database.key(name)).collect()))
    }

    fn words_in(&mut self, array: Reply) -> io::Result<Vec<Bytes>> {
        let Reply::Array(count) = array else { return Err(nonsense()) };
        (0..count)
            .map(|_| if let Reply::Bulk(word) = self.reply()? { Ok(word) } else { Err(nonsense()) })
            .collect()
    }

    /// What these keys held in one state. In a cluster they must share their hash slot.
    pub fn dump(&mut self, keys: &[Bytes]) -> io::Result<(State, Vec<Dump>)> {
        let tells_deadlines = self.takes(&[b"PEXPIRETIME", place_of(&keys[0]).1])?;
        let mut request = Vec::new();
        put_command(&mut request, &[b"MULTI"]);
        put_command(&mut request, &[b"INFO", b"replication"]);
        ask_for_dumps(&mut request, keys, tells_deadlines);
        put_command(&mut request, &[b"EXEC"]);
        self.stream().write_all(&request)?;
        while !matches!(self.reply()?, Reply::Array(_)) {}
        Ok((state_in(self.reply()?)?, self.read_dumps(keys, tells_deadlines)?))
    }

    /// What each of these keys held at some time. One that is being written may come with the deadline of its next value.
    pub fn dump_each(&mut self, keys: &[Bytes]) -> io::Result<Vec<Dump>> {
        let Some(first) = keys.first() else { return Ok(Vec::new()) };
        let (tells_deadlines, mut request) = (self.takes(&[b"PEXPIRETIME", place_of(first).1])?, Vec::new());
        ask_for_dumps(&mut request, keys, tells_deadlines);
        self.stream().write_all(&request)?;
        self.read_dumps(keys, tells_deadlines)
    }

    fn read_dumps(&mut self, keys: &[Bytes], tells_deadlines: bool) -> io::Result<Vec<Dump>> {
        let (mut dumps, mut selected) = (Vec::new(), Database::FIRST);
        for key in keys.iter().cloned() {
            if std::mem::replace(&mut selected, place_of(&key).0) != selected {
                self.reply()?;
            }
            let payload = if let Reply::Bulk(payload) = self.reply()? { Some(payload) } else { None };
            let Reply::Line(time) = self.reply()? else { return Err(nonsense()) };
            dumps.push(Dump {
                key,
                payload: payload.filter(|_| time != "-2"),
                expires_at_ms: time.parse().ok(),
            });
        }
        if selected != Database::FIRST {
            self.reply()?;
        }
        let (_, Reply::Bulk(seconds), Reply::Bulk(micros)) = (self.reply()?, self.reply()?, self.reply()?)
        else {
            return Err(nonsense());
        };
        if !tells_deadlines {
            let now_ms = number(seconds)? * 1000 + number(micros)?.div_ceil(1000);
            dumps.iter_mut().flat_map(|dump| &mut dump.expires_at_ms).for_each(|time| *time += now_ms);
        }
        Ok(dumps)
    }
}

/// It begins and ends in database 0. A source that has no other keys gets no SELECT, which it may forbid.
fn ask_for_dumps(request: &mut Vec<u8>, keys: &[Bytes], tells_deadlines: bool) {
    let mut selected = Database::FIRST;
    let mut select = |request: &mut Vec<u8>, database: Database| {
        if std::mem::replace(&mut selected, database) != database {
            put_command(request, &[b"SELECT", database.number().to_string().as_bytes()]);
        }
    };
    for (database, name) in keys.iter().map(|key| place_of(key)) {
        select(request, database);
        put_command(request, &[b"DUMP", name]);
        put_command(request, &[if tells_deadlines { b"PEXPIRETIME" } else { b"PTTL" }, name]);
    }
    select(request, Database::FIRST);
    put_command(request, &[b"TIME"]);
}

fn state_in(info: Reply) -> io::Result<State> {
    let Reply::Bulk(info) = info else { return Err(nonsense()) };
    let info = String::from_utf8_lossy(&info);
    let fields = || info.lines().filter_map(|line| line.split_once(':'));
    let field = |wanted| fields().find_map(|(name, value)| (name == wanted).then_some(value));
    let refuse = |why: &str| Err(io::Error::new(ErrorKind::InvalidData, why));
    if field("slave_read_only") == Some("0") {
        return refuse(
            "it is a replica that takes writes of its own, and does not pass those on; follow its primary",
        );
    }
    // A follower has no port.
    let offset_of_replica = |(name, value): (&str, &str)| {
        let part = |start| value.split(',').find_map(|part| part.strip_prefix(start));
        let is_real = name.starts_with("slave") && part("state=")? == "online" && part("port=")? != "0";
        part("offset=")?.parse().ok().filter(|_| is_real)
    };
    let (history, offset) = field("master_replid").zip(field("master_repl_offset")).ok_or_else(nonsense)?;
    let address = |(host, port): (&str, _)| {
        if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") }
    };
    Ok(State {
        position: Position { history: history.into(), offset: number(offset)? },
        primary: field("master_host").zip(field("master_port")).map(address),
        slowest_replica: fields().filter_map(offset_of_replica).min(),
        is_shutting_down: field("shutdown_in_milliseconds").is_some(),
        unix_ms: field("server_time_usec").map(number).transpose()?.map(|micros| micros / 1000),
        is_in_cluster: field("cluster_enabled") == Some("1"),
        databases: fields()
            .filter(|(_, value)| value.starts_with("keys="))
            .filter_map(|(name, _)| name.strip_prefix("db")?.parse().ok())
            .collect(),
    })
}

#[test]
fn a_discarded_transaction_is_judged_by_its_reason() {
    let lasts =
        |reason: &str| is_lasting(&refusal(&format!("EXECABORT Transaction discarded because of{reason}")));
    assert!(!lasts(": OOM command not allowed when used memory > 'maxmemory'."));
    assert!(lasts(": NOPERM no rights") && lasts(" previous errors."));
}
