//! What commands change about their own connection, and what follows if the gateway refuses one.
//!
//! A pipelining client has sent the next commands before it learns of the refusal. They were meant for another database, user or
//! protocol. So they are refused too, until a command has set that again.

use bytes::Bytes;
use client::Database;

use crate::resp::reply::{Protocol, Reply};
use crate::resp::words::parse_integer;

const LOGIN: u8 = 1;
const RESP2: u8 = 1 << 1;
const RESP3: u8 = 1 << 2;
const PROTOCOL: u8 = RESP2 | RESP3;
const TRACKING: u8 = 1 << 3;
const CACHING: u8 = 1 << 4;
const REPLIES: u8 = 1 << 5;
const RESET: u8 = 1 << 6;

/// What the commands behind each refusal are told. The first that applies says what to send first.
const ERRORS: [(u8, &str); 6] = [
    (RESET, "a RESET before this command was refused; nothing was changed, send both again"),
    (PROTOCOL, "a HELLO before this command was refused; nothing was changed, send both again"),
    (LOGIN, "a login before this command was refused; nothing was changed, send both again"),
    (TRACKING, "a CLIENT TRACKING before this command was refused; nothing was changed, send both again"),
    (CACHING, "a CLIENT CACHING before this command was refused; nothing was changed, send both again"),
    (REPLIES, "a CLIENT REPLY before this command was refused; nothing was changed, send both again"),
];
const OTHER_DATABASE: Reply =
    Reply::unavailable("a SELECT before this command was refused; nothing was changed, send both again");

/// The parts of a connection's state that some commands set.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Switches {
    /// A bit for each database that one of them selects.
    databases: u16,
    others: u8,
}

impl Switches {
    /// The last word that matters is the AUTH of `HELLO 3 SETNAME name AUTH`.
    pub const WORDS_MAX: usize = 5;

    pub fn of(words: &[Bytes]) -> Switches {
        let is = |place: usize, name: &str| {
            words.get(place).is_some_and(|it| it.eq_ignore_ascii_case(name.as_bytes()))
        };
        if is(0, "select") {
            let number = words.get(1).filter(|_| words.len() == 2);
            let database = number.and_then(|word| Database::new(parse_integer(word)?));
            return Switches { databases: database.map_or(0, |it| 1 << it.number()), others: 0 };
        }
        let others = match () {
            () if is(0, "auth") => LOGIN,
            () if is(0, "hello") => {
                let login = if is(2, "auth") || is(4, "auth") { LOGIN } else { 0 };
                login
                    | if is(1, "2") {
                        RESP2
                    } else if is(1, "3") {
                        RESP3
                    } else {
                        0
                    }
            }
            () if is(0, "reset") => RESET,
            () if !is(0, "client") => 0,
            () if is(1, "tracking") => TRACKING,
            () if is(1, "caching") => CACHING,
            () if is(1, "reply") => REPLIES,
            () => 0,
        };
        Switches { databases: 0, others }
    }

    #[inline]
    pub fn is_empty(self) -> bool {
        self == Switches::default()
    }

    /// What these and `more` may come to, whichever take effect.
    pub fn or(self, more: Switches) -> Switches {
        Switches { databases: self.databases | more.databases, others: self.others | more.others }
    }

    /// What these come to, if the `later` ones are sure to follow.
    pub fn then(self, later: Switches) -> Switches {
        let databases = if later.databases == 0 { self.databases } else { later.databases };
        Switches { databases, others: self.others | later.others }
    }

    /// Those that would change something on a connection that is in `database`, and speaks `protocol`.
    pub fn leaving(self, database: Database, protocol: Protocol) -> Switches {
        let spoken = if protocol == Protocol::Resp2 { RESP2 } else { RESP3 };
        Switches { databases: self.databases & !(1 << database.number()), others: self.others & !spoken }
    }

    /// Those whose state the `done` ones have not set again.
    pub fn without(self, done: Switches) -> Switches {
        if done.others & RESET != 0 {
            return Switches::default();
        }
        let implied = |part: u8, more: u8| if done.others & part == 0 { 0 } else { more };
        let set = done.others | implied(TRACKING, CACHING) | implied(PROTOCOL, PROTOCOL);
        Switches {
            databases: if done.databases == 0 { self.databases } else { 0 },
            others: self.others & !set,
        }
    }

    /// Fails if a command may not run behind the refusal of these. An open transaction has `queued` some more.
    pub fn check(self, uses_database: bool, queued: Switches) -> Result<(), Reply> {
        if let Some((_, text)) = ERRORS.iter().find(|(part, _)| self.others & part != 0) {
            return Err(Reply::unavailable(text));
        }
        // Of all switches, only a SELECT holds for the rest of its own transaction.
        if uses_database && self.databases != 0 && queued.databases == 0 {
            Err(OTHER_DATABASE)
        } else {
            Ok(())
        }
    }
}
