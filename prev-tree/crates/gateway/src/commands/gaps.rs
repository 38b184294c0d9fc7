//! Forms of a command that Redis carries out and a gateway does not, although it knows the command.
//!
//! A transaction runs the commands that name no keys after it has committed. So one of these forms is refused as it is
//! queued, or its error would come when the writes beside it have been applied.

use super::{Request, config, inspect, local};
use crate::resp::reply::Reply;
use crate::resp::words::{lowercase, parse_integer};

pub fn check_supported(Request { command, words, .. }: &Request) -> Result<(), Reply> {
    let [second, third] =
        [1, 2].map(|place| words.get(place).map(|word| lowercase(word)).unwrap_or_default());
    match (command.name, &second[..], &third[..]) {
        // The commands after it are meant for another database.
        ("select", ..) if parse_integer(&words[1]) > Some(0) => Err(local::NO_SUCH_DATABASE),
        ("config", ..) => config::check_supported(words),
        ("client", b"list", b"type" | b"id") | ("command", b"list", b"filterby") => {
            Err(Reply::fixed_error("ERR this gateway's lists have no filters"))
        }
        // It would leave a hole in the reply to EXEC.
        ("client", b"reply", _) => Err(Reply::fixed_error("ERR Command not allowed inside a transaction")),
        ("client", b"tracking", b"on") => Err(inspect::NO_TRACKING),
        ("client" | "hello", ..) => {
            let mut names = words.windows(2).filter(|pair| pair[0].eq_ignore_ascii_case(b"setname"));
            names.try_for_each(|pair| local::check_name_length(&pair[1]))
        }
        _ => Ok(()),
    }
}
