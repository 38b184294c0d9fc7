//! Just enough of a Redis client, and numbered keys whose values can be checked.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use super::{PATIENCE, eventually};

const PIPELINE_DEPTH: usize = 64;

#[derive(Clone, Debug, PartialEq)]
pub enum Reply {
    Nil,
    Integer(i64),
    Text(Vec<u8>),
    Error(String),
}

impl Reply {
    pub fn text(text: &str) -> Reply {
        Reply::Text(text.into())
    }

    pub fn is_ok(&self) -> bool {
        *self == Reply::text("OK")
    }

    pub fn is_error(&self, word: &str) -> bool {
        matches!(self, Reply::Error(message) if message.starts_with(word))
    }
}

pub fn key(index: u32) -> Vec<u8> {
    format!("key:{index}").into()
}

/// Noise that depends on the key and the round.
pub fn value(index: u32, round: u32, length: usize) -> Vec<u8> {
    let mut value = vec![0; length];
    SmallRng::seed_from_u64(u64::from(index) << 32 | u64::from(round)).fill_bytes(&mut value);
    value
}

pub struct Redis(BufReader<TcpStream>);

impl Redis {
    pub fn connect(address: &str) -> Redis {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.set_nodelay(true).unwrap();
        Redis(BufReader::new(stream))
    }

    pub fn call(&mut self, words: &[&str]) -> Reply {
        self.pipeline([words.iter().map(|&word| word.into()).collect()]).remove(0)
    }

    pub fn pipeline(&mut self, commands: impl IntoIterator<Item = Vec<Vec<u8>>>) -> Vec<Reply> {
        let mut replies = Vec::new();
        for batch in Vec::from_iter(commands).chunks(PIPELINE_DEPTH) {
            let mut request = Vec::new();
            for words in batch {
                write!(request, "*{}\r\n", words.len()).unwrap();
                for word in words {
                    write!(request, "${}\r\n", word.len()).unwrap();
                    request.extend([word, &b"\r\n"[..]].concat());
                }
            }
            self.0.get_mut().write_all(&request).unwrap();
            replies.extend(batch.iter().map(|_| self.reply()));
        }
        replies
    }

    pub fn try_write(&mut self, keys: Range<u32>, round: u32, length: usize) -> Vec<Reply> {
        self.pipeline(keys.map(|index| vec!["SET".into(), key(index), value(index, round, length)]))
    }

    /// Every write must succeed at once.
    #[track_caller]
    pub fn write(&mut self, keys: Range<u32>, round: u32, length: usize) {
        for (reply, index) in self.try_write(keys.clone(), round, length).into_iter().zip(keys) {
            assert!(reply.is_ok(), "SET key:{index} in round {round}: {reply:?}");
        }
    }

    /// Repeats the writes that fail with one of the `passing` errors.
    #[track_caller]
    pub fn write_through(&mut self, passing: &[&str], keys: Range<u32>, round: u32, length: usize) {
        for first in keys.clone().step_by(PIPELINE_DEPTH) {
            eventually("the writes are taken", || {
                let replies =
                    self.try_write(first..keys.end.min(first + PIPELINE_DEPTH as u32), round, length);
                for reply in &replies {
                    assert!(reply.is_ok() || passing.iter().any(|word| reply.is_error(word)), "{reply:?}");
                }
                replies.iter().all(Reply::is_ok)
            });
        }
    }

    pub fn read(&mut self, keys: Range<u32>) -> Vec<Reply> {
        self.pipeline(keys.map(|index| vec!["GET".into(), key(index)]))
    }

    #[track_caller]
    pub fn verify(&mut self, keys: Range<u32>, round: u32, length: usize) {
        for (reply, index) in self.read(keys.clone()).into_iter().zip(keys) {
            let expected = Reply::Text(value(index, round, length));
            assert!(reply == expected, "key:{index} is not as round {round} left it: {reply:?}");
        }
    }

    #[track_caller]
    pub fn delete(&mut self, keys: impl Iterator<Item = u32>) {
        for reply in self.pipeline(keys.map(|index| vec!["DEL".into(), key(index)])) {
            assert_eq!(reply, Reply::Integer(1));
        }
    }

    fn reply(&mut self) -> Reply {
        let mut line = String::new();
        assert_ne!(self.0.read_line(&mut line).unwrap(), 0, "the gateway hung up");
        match line.trim_end().split_at(1) {
            ("+", text) => Reply::text(text),
            ("-", message) => Reply::Error(message.into()),
            (":", number) => Reply::Integer(number.parse().unwrap()),
            ("$", "-1") => Reply::Nil,
            ("$", length) => {
                let mut bytes = vec![0; length.parse::<usize>().unwrap() + 2];
                self.0.read_exact(&mut bytes).unwrap();
                bytes.truncate(bytes.len() - 2);
                Reply::Text(bytes)
            }
            _ => panic!("unexpected reply {line:?}"),
        }
    }
}
