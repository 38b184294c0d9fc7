//! The error for a subcommand that is unknown, or has the wrong number of words.

use crate::reply::{Reply, quoted};

pub fn bad_subcommand(command: &str, subcommand: &[u8], known: &[&str]) -> Reply {
    if let Some(name) = known.iter().find(|name| subcommand.eq_ignore_ascii_case(name.as_bytes())) {
        return Reply::wrong_arity(&format!("{command}|{name}"));
    }
    let subcommand = quoted(subcommand);
    let known = known.join(", ");
    Reply::error(format!("ERR unknown subcommand '{subcommand}'. This gateway's {command} has: {known}."))
}
