//! Recorded requests, carried out as a pipeline of Redis commands. It shares no code with the gateway.

use std::io;

use anyhow::{Result, bail};
use bytes::Bytes;
use history::{Change, Condition, Item, Key, Outcome, Refusal, Reply, Request, Value};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use crate::load::{Names, bytes_of};

const REPLY_BYTES_MAX: usize = 2 << 20;

#[derive(Debug)]
pub enum Answer {
    Status,
    Error(String),
    Integer(i64),
    Bulk(Option<Vec<u8>>),
    Array(Vec<Answer>),
}

pub struct Connection(BufReader<TcpStream>);

impl Connection {
    pub async fn open(address: &str, password: Option<&str>) -> io::Result<Connection> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let mut connection = Connection(BufReader::new(stream));
        if let Some(password) = password {
            connection.send(&[vec![text("AUTH"), text(password)]]).await?;
            if let Answer::Error(error) = connection.answer().await? {
                return Err(io::Error::new(io::ErrorKind::PermissionDenied, error));
            }
        }
        Ok(connection)
    }

    pub async fn send(&mut self, commands: &[Vec<Bytes>]) -> io::Result<()> {
        let mut bytes = Vec::new();
        for command in commands {
            bytes.extend(format!("*{}\r\n", command.len()).as_bytes());
            for word in command {
                bytes.extend([format!("${}\r\n", word.len()).as_bytes(), word, b"\r\n"].concat());
            }
        }
        self.0.write_all(&bytes).await
    }

    pub async fn answer(&mut self) -> io::Result<Answer> {
        let mut line = String::new();
        self.0.read_line(&mut line).await?;
        let line = line.strip_suffix("\r\n").ok_or(io::ErrorKind::UnexpectedEof)?;
        let malformed = || io::Error::new(io::ErrorKind::InvalidData, format!("the gateway sent {line:?}"));
        let (kind, rest) = line.split_at_checked(1).ok_or_else(malformed)?;
        Ok(match (kind, rest.parse::<i64>()) {
            ("+", _) => Answer::Status,
            ("-", _) => Answer::Error(rest.into()),
            (":", Ok(number)) => Answer::Integer(number),
            ("$", Ok(-1)) => Answer::Bulk(None),
            ("$", Ok(length @ 0..)) if length as usize <= REPLY_BYTES_MAX => {
                let mut bytes = vec![0; length as usize + 2];
                self.0.read_exact(&mut bytes).await?;
                bytes.truncate(length as usize);
                Answer::Bulk(Some(bytes))
            }
            ("*", Ok(length @ 0..1024)) => {
                let mut answers = Vec::new();
                for _ in 0..length {
                    answers.push(Box::pin(self.answer()).await?);
                }
                Answer::Array(answers)
            }
            _ => return Err(malformed()),
        })
    }
}

fn text(word: impl ToString) -> Bytes {
    word.to_string().into()
}

/// The answer to the last of these commands is the request's.
pub fn commands(names: &Names, request: &Request) -> Vec<Vec<Bytes>> {
    let on = |verb, key, rest: &[Bytes]| [&[text(verb), names.of(key)], rest].concat();
    let set = |key, value, expires_at_ms: Option<u64>, flag: Option<&str>| {
        let expiry = expires_at_ms.into_iter().flat_map(|at_ms| [text("PXAT"), text(at_ms)]);
        on(
            "SET",
            key,
            &[bytes_of(key, value)].into_iter().chain(expiry).chain(flag.map(text)).collect::<Vec<_>>(),
        )
    };
    vec![match *request {
        Request::Get { key } => on("GET", key, &[]),
        Request::Put { key, value, expires_at_ms } => set(key, value, expires_at_ms, None),
        Request::PutIf { key, value, expires_at_ms, condition: Condition::Absent } => {
            set(key, value, expires_at_ms, Some("NX"))
        }
        Request::PutIf { key, value, expires_at_ms, condition: Condition::Present } => {
            set(key, value, expires_at_ms, Some("XX"))
        }
        Request::Delete { key, condition: Condition::Present } => on("DEL", key, &[]),
        Request::Increment { key, by, min: i64::MIN, max: i64::MAX } => on("INCRBY", key, &[text(by)]),
        Request::Expire { key, expires_at_ms: Some(at_ms) } => on("PEXPIREAT", key, &[text(at_ms)]),
        Request::Update { ref changes } => {
            let reads = changes.iter().map(|&(key, _)| on("GET", key, &[]));
            let writes = changes.iter().filter_map(|&(key, change)| match change {
                Change::Keep => None,
                Change::Put { value, expires_at_ms } => Some(set(key, value, expires_at_ms, None)),
                Change::Delete => Some(on("DEL", key, &[])),
                Change::Add(by) => Some(on("INCRBY", key, &[text(by)])),
            });
            return [vec![text("MULTI")]]
                .into_iter()
                .chain(reads)
                .chain(writes)
                .chain([vec![text("EXEC")]])
                .collect();
        }
        _ => unreachable!("Redis has no command for {request:?}"),
    }]
}

/// Fails if this cannot be the answer to that request, as when replies go to the wrong client.
pub fn outcome(request: &Request, answer: &Answer) -> Result<Outcome> {
    let item = |key: Key, bytes: &Option<Vec<u8>>| {
        bytes.as_ref().map(|bytes| Item {
            value: Value::decode(key, bytes),
            version: None,
            expires_at_ms: None,
        })
    };
    Ok(Outcome::Done(match (request, answer) {
        (Request::Increment { .. }, Answer::Error(error)) if error.contains("not an integer") => {
            Reply::NotANumber
        }
        (_, Answer::Error(error)) => {
            return Ok(match error.split(' ').next() {
                Some("UNKNOWN") => Outcome::Unknown,
                Some("UNAVAILABLE") => Outcome::NotDone(Refusal::Unavailable),
                Some("OOM") => Outcome::NotDone(Refusal::Full),
                Some("CORRUPT") => Outcome::NotDone(Refusal::Corrupt),
                _ => bail!("the gateway answered {request:?} with {error:?}"),
            });
        }
        (Request::Get { key }, Answer::Bulk(bytes)) => Reply::Got(item(*key, bytes)),
        (Request::Put { .. } | Request::PutIf { .. }, Answer::Status) => Reply::Applied,
        (Request::PutIf { .. }, Answer::Bulk(None)) => Reply::Declined,
        (Request::Delete { .. } | Request::Expire { .. }, Answer::Integer(1)) => Reply::Applied,
        (Request::Delete { .. } | Request::Expire { .. }, Answer::Integer(0)) => Reply::Declined,
        (Request::Increment { .. }, Answer::Integer(number)) => Reply::Counted(*number),
        (Request::Update { changes }, Answer::Array(answers)) => {
            let read = |(request_part, answer): (&(Key, Change), &Answer)| match answer {
                Answer::Bulk(bytes) => Ok(item(request_part.0, bytes)),
                _ => bail!("the gateway answered a GET in {request:?} with {answer:?}"),
            };
            Reply::Read(changes.iter().zip(answers).map(read).collect::<Result<_>>()?)
        }
        _ => bail!("the gateway answered {request:?} with {answer:?}"),
    }))
}
