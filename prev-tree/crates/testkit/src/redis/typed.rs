//! A blocking connection with typed replies, and numbered keys whose values can be checked.

use std::io::Write;
use std::ops::Range;

use rand::rngs::SmallRng;
use rand::{RngCore, SeedableRng};

use super::frame::{Reply, write_command};
use super::wire::Wire;
use crate::eventually;

const PIPELINE_DEPTH: usize = 64;

pub fn key(index: u32) -> Vec<u8> {
    format!("key:{index}").into()
}

/// Noise that depends on the key and the round.
pub fn value(index: u32, round: u32, length: usize) -> Vec<u8> {
    let mut value = vec![0; length];
    SmallRng::seed_from_u64(u64::from(index) << 32 | u64::from(round)).fill_bytes(&mut value);
    value
}

pub struct Redis {
    wire: Wire,
    /// It asks for that before its first pipeline.
    is_patient: bool,
}

impl Redis {
    pub fn connect(address: &str) -> Redis {
        Redis { wire: Wire::connect(address), is_patient: false }
    }

    pub fn call(&mut self, words: &[&str]) -> Reply {
        self.pipeline([words.iter().map(|&word| word.into()).collect()]).remove(0)
    }

    pub fn pipeline(&mut self, commands: impl IntoIterator<Item = Vec<Vec<u8>>>) -> Vec<Reply> {
        let mut replies = Vec::new();
        for batch in Vec::from_iter(commands).chunks(PIPELINE_DEPTH) {
            if batch.len() > 1 && !std::mem::replace(&mut self.is_patient, true) {
                self.wire.ask_for_patience();
            }
            let mut request = Vec::new();
            batch.iter().for_each(|words| write_command(&mut request, words));
            self.wire.0.get_mut().write_all(&request).unwrap();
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
        self.wire.frame().try_into().unwrap()
    }
}
