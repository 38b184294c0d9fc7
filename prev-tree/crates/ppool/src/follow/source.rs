//! The server that is followed, and what it can be asked.

use std::io::{self, BufReader, ErrorKind, Write};
use std::net::{TcpStream, ToSocketAddrs};
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::wire::{Reply, Wire, nonsense, number, put_command};

const CONNECT_TIME_MAX: Duration = Duration::from_secs(5);
/// Redis's own default. A source that has no writes sends a PING every ten seconds.
const SILENCE_MAX: Duration = Duration::from_secs(60);
/// Errors that end by themselves.
const PASSING: [&str; 5] = ["LOADING", "BUSY", "NOMASTERLINK", "MASTERDOWN", "ERR max number of clients"];

#[derive(Clone)]
pub struct Source {
    pub address: String,
    pub user: Option<String>,
    pub password: Option<String>,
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
}

/// What a key held.
pub struct Dump {
    pub key: Bytes,
    /// `None` if it was absent.
    pub payload: Option<Bytes>,
    pub expires_at_ms: Option<u64>,
}

pub struct Connection(pub Wire<BufReader<TcpStream>>);

/// Whether another try would end in the same way.
pub fn is_lasting(error: &io::Error) -> bool {
    matches!(error.kind(), ErrorKind::PermissionDenied | ErrorKind::InvalidData | ErrorKind::StorageFull)
}

impl Source {
    /// A source that is out of reach at the start is taken for a wrong address. One that is only busy is waited for.
    pub fn first_state(&self) -> io::Result<State> {
        loop {
            match self.connect().and_then(|mut connection| connection.state()) {
                Err(error) if error.kind() == ErrorKind::ResourceBusy => {
                    tracing::warn!("{error}; trying again")
                }
                outcome => return outcome,
            }
            std::thread::sleep(Duration::from_secs(1));
        }
    }

    pub fn connect(&self) -> io::Result<Connection> {
        let mut stream = Err(ErrorKind::NotFound.into());
        for address in self.address.to_socket_addrs()? {
            stream = stream.or_else(|_: io::Error| TcpStream::connect_timeout(&address, CONNECT_TIME_MAX));
        }
        let stream = stream?;
        stream.set_nodelay(true)?;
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
    pub fn stream(&self) -> &TcpStream {
        self.0.input.get_ref()
    }

    fn reply(&mut self) -> io::Result<Reply> {
        let reply = self.0.reply()?;
        let Reply::Error(text) = reply else { return Ok(reply) };
        let passes = PASSING.iter().any(|start| text.starts_with(start));
        let advice = if text.starts_with("NOAUTH") { " Use --password-file." } else { "" };
        let kind = if passes { ErrorKind::ResourceBusy } else { ErrorKind::PermissionDenied };
        Err(io::Error::new(kind, format!("it answers: {text}{advice}")))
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

    /// The keys that a command names.
    pub fn keys_of(&mut self, command: &[Bytes]) -> io::Result<Vec<Bytes>> {
        let words = [&b"COMMAND"[..], b"GETKEYS"].into_iter().chain(command.iter().map(|word| &word[..]));
        let Reply::Array(count) = self.call(&Vec::from_iter(words))? else { return Err(nonsense()) };
        (0..count)
            .map(|_| if let Reply::Bulk(key) = self.reply()? { Ok(key) } else { Err(nonsense()) })
            .collect()
    }

    /// What these keys held in one state.
    pub fn dump(&mut self, keys: Vec<Bytes>) -> io::Result<(State, Vec<Dump>)> {
        let tells_deadlines = self.takes(&[b"PEXPIRETIME", &keys[0]])?;
        let mut request = Vec::new();
        put_command(&mut request, &[b"MULTI"]);
        put_command(&mut request, &[b"INFO", b"replication"]);
        for key in &keys {
            put_command(&mut request, &[b"DUMP", key]);
            put_command(&mut request, &[if tells_deadlines { b"PEXPIRETIME" } else { b"PTTL" }, key]);
        }
        put_command(&mut request, &[b"TIME"]);
        put_command(&mut request, &[b"EXEC"]);
        self.stream().write_all(&request)?;

        while !matches!(self.reply()?, Reply::Array(_)) {}
        let (state, mut dumps) = (state_in(self.reply()?)?, Vec::new());
        for key in keys {
            let payload = if let Reply::Bulk(payload) = self.reply()? { Some(payload) } else { None };
            let Reply::Line(time) = self.reply()? else { return Err(nonsense()) };
            dumps.push(Dump {
                key,
                payload: payload.filter(|_| time != "-2"),
                expires_at_ms: time.parse().ok(),
            });
        }
        let (_, Reply::Bulk(seconds), Reply::Bulk(micros)) = (self.reply()?, self.reply()?, self.reply()?)
        else {
            return Err(nonsense());
        };
        if !tells_deadlines {
            let now_ms = number(seconds)? * 1000 + number(micros)?.div_ceil(1000);
            dumps.iter_mut().flat_map(|dump| &mut dump.expires_at_ms).for_each(|time| *time += now_ms);
        }
        Ok((state, dumps))
    }
}

fn state_in(info: Reply) -> io::Result<State> {
    let Reply::Bulk(info) = info else { return Err(nonsense()) };
    let info = String::from_utf8_lossy(&info);
    let fields = || info.lines().filter_map(|line| line.split_once(':'));
    let field = |wanted| fields().find_map(|(name, value)| (name == wanted).then_some(value));
    let refuse = |why: &str| Err(io::Error::new(ErrorKind::InvalidData, why));
    if field("cluster_enabled") == Some("1") {
        return refuse(
            "it is one node of a cluster, and has only some of the keys; import each shard's snapshot",
        );
    } else if field("slave_read_only") == Some("0") {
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
    })
}
