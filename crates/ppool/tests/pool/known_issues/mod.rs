//! Bugs of docs/known-issues.md. Each test asks for what a user expects, and is expected to fail.
//!
//! Only a test's last assertion has the expected message, and only for the bug's own error. Anything else fails the test.

mod dead_boxes;
mod room;
mod sizes;

use std::time::{Duration, Instant};

use testkit::{Redis, Reply};

/// Sends `start` and `rest` as one command.
fn call(redis: &mut Redis, start: &[&str], rest: impl IntoIterator<Item = String>) -> Reply {
    let words = start.iter().map(|&word| word.into()).chain(rest.into_iter().map(Vec::from));
    redis.pipeline([words.collect()]).remove(0)
}

/// Whether it is the error that has `text`. There must be no other error.
#[track_caller]
fn is_refused(reply: &Reply, text: &str) -> bool {
    let Reply::Error(error) = reply else { return false };
    assert!(error.contains(text), "another error than the known one: {error}");
    true
}

/// Like [`testkit::eventually`], for what is known never to come. A busy machine does not change that.
fn comes_soon(mut holds: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + Duration::from_secs(10);
    while !holds() {
        if Instant::now() > deadline {
            return false;
        }
        std::thread::sleep(Duration::from_millis(100));
    }
    true
}
