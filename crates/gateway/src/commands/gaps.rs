//! Forms of a command that Redis carries out and a gateway does not, although it knows the command.
//!
//! A transaction runs the commands that name no keys after it has committed. So one of these forms is refused as it is
//! queued, or its error would come when the writes beside it have been applied.

use super::{Request, acl, config, local};
use crate::resp::reply::Reply;
use crate::resp::words::lowercase;

const NOT_IN_TRANSACTION: Reply = Reply::fixed_error("ERR Command not allowed inside a transaction");

pub fn check_supported(Request { command, words, .. }: &Request) -> Result<(), Reply> {
    let [second, third] =
        [1, 2].map(|place| words.get(place).map(|word| lowercase(word)).unwrap_or_default());
    match (command.name, &second[..], &third[..]) {
        // It waits for the other gateways.
        ("acl", ..) if acl::changes_users(words) => Err(NOT_IN_TRANSACTION),
        ("config", ..) => config::check_supported(words),
        ("client", b"list", b"type" | b"id") | ("command", b"list", b"filterby") => {
            Err(Reply::fixed_error("ERR this gateway's lists have no filters"))
        }
        // It would leave a hole in the reply to EXEC.
        ("client", b"reply", _) => Err(NOT_IN_TRANSACTION),
        // The commands behind these would not go by them.
        ("client", b"tracking", b"on") | ("client", b"caching", _) | ("function", b"load" | b"delete", _) => {
            Err(NOT_IN_TRANSACTION)
        }
        ("client" | "hello", ..) => {
            let mut names = words.windows(2).filter(|pair| pair[0].eq_ignore_ascii_case(b"setname"));
            names.try_for_each(|pair| local::check_name_length(&pair[1]))
        }
        _ => Ok(()),
    }
}
