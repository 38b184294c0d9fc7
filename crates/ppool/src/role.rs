//! What a key is to the commands that copy keys. Each of them matches on this.

use client::Database;

use crate::upgrade_mark;

/// The name of a mirror's mark on its target, and the start of those of the parts that are stored beside it.
pub const MIRROR_MARK: &str = "ppool-mirror";
/// Few applications look there. A server that lacks it has the mark in database 0.
pub const MIRROR_DATABASE: u64 = 15;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Role<'a> {
    /// A client's, with its database and its name there.
    Data(Database, &'a [u8]),
    /// One of the pool's own, such as the users. Only exports and backups carry it.
    Setting,
    /// It gives a command the right to overwrite the server that has it, and so is true only there. No copy carries it, and
    /// no import removes it.
    Mark,
    /// Replies that a gateway has parked for one of its connections. No copy carries them, and no import removes them.
    Parcel,
}

impl Role<'_> {
    /// For a key as a pool stores it.
    pub fn of(key: &[u8]) -> Role<'_> {
        match Database::of(key) {
            None if Database::is_parcel(key) => Role::Parcel,
            None => Role::Setting,
            Some((database, name)) if is_of_mirror(database, name) => Role::Mark,
            Some((Database::FIRST, name)) if upgrade_mark::is_mark(name) => Role::Mark,
            Some((database, name)) => Role::Data(database, name),
        }
    }
}

fn is_of_mirror(database: Database, name: &[u8]) -> bool {
    name.strip_prefix(MIRROR_MARK.as_bytes())
        .is_some_and(|rest| rest.is_empty() || rest.starts_with(b":part:"))
        && [0, MIRROR_DATABASE].contains(&database.number().into())
}

/// A key, for a message.
pub fn quoted(key: &[u8]) -> String {
    match Database::of(key).unwrap_or((Database::FIRST, key)) {
        (Database::FIRST, name) => format!("\"{}\"", name.escape_ascii()),
        (database, name) => format!("\"{}\" of database {}", name.escape_ascii(), database.number()),
    }
}

#[test]
fn only_the_names_and_databases_that_marks_use_are_marks() {
    let is_mark = |database: u8, name: &str| {
        Role::of(&Database::new(database).unwrap().key(name.as_bytes())) == Role::Mark
    };
    for (database, name) in
        [(15, "ppool-mirror"), (0, "ppool-mirror:part:3:0"), (0, "ppool-upgrade-0123456789abcdef")]
    {
        assert!(is_mark(database, name), "{name}");
    }
    for (database, name) in [(3, "ppool-mirror"), (15, "ppool-mirrors"), (0, "ppool-upgrade-notes")] {
        assert!(!is_mark(database, name), "{name}");
    }
    assert_eq!(Role::of(&Database::setting("users")), Role::Setting);
    assert_eq!(Role::of(&Database::parcel([1, 2])), Role::Parcel);
}
