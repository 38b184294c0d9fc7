//! Redis's numbered databases, and the pool's own settings, within its one space of keys.
//!
//! ```text
//! key    name                        in database 0, unless the name begins with the mark
//!        mark 8 | database 1 | name  otherwise
//!        mark 8 | 0xff | name        a setting, such as the users
//! ```
//!
//! So each name of each database has a key of its own, and no name has that of a setting. Neither the mark nor a
//! database's byte is a brace, so a name keeps its `{tag}`. Keys are the same in every pool, and exports carry them as they are.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Drawn at random, but for a first byte that no UTF-8 has.
const MARK: &[u8; 8] = b"\xff\x9c\xe1\x8d\xb7\xc4\x95\xda";
const SETTINGS: u8 = 0xff;
/// The start of the names of those settings that are parcels.
const PARCELS: &str = "replies:";

/// One of the databases that a gateway's clients choose with `SELECT`.
///
/// The library's calls take keys as they are stored. Those of database 0 are just their names.
///
/// ```
/// use ppool_client::Database;
///
/// let key = Database::new(1).unwrap().key(b"celery");
/// assert_eq!(Database::of(&key), Some((Database::new(1).unwrap(), &b"celery"[..])));
/// assert_eq!(Database::FIRST.key(b"seat:12A"), "seat:12A");
/// ```
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Database(u8);

impl Database {
    /// As many as Redis has by default.
    pub const COUNT: u8 = 16;
    /// Database 0.
    pub const FIRST: Database = Database(0);

    /// `None` if there is no database with that number.
    pub fn new(number: impl TryInto<u8>) -> Option<Database> {
        number.try_into().ok().filter(|&number| number < Database::COUNT).map(Database)
    }

    /// The one that `SELECT` takes.
    pub fn number(self) -> u8 {
        self.0
    }

    /// The key under which this database stores `name`. Outside database 0 it is 9 bytes longer.
    pub fn key(self, name: &[u8]) -> Bytes {
        if self == Database::FIRST && Database::is_bare(name) {
            return Bytes::copy_from_slice(name);
        }
        [MARK, &[self.0][..], name].concat().into()
    }

    /// The database of a key, and its name there. `None` for one of the pool's own settings.
    #[inline]
    pub fn of(key: &[u8]) -> Option<(Database, &[u8])> {
        let Some(rest) = key.strip_prefix(MARK) else { return Some((Database::FIRST, key)) };
        let (&number, name) = rest.split_first()?;
        Some((Database::new(number)?, name))
    }

    /// Whether this is both a name in database 0 and its key.
    #[inline]
    pub fn is_bare(name: &[u8]) -> bool {
        !name.starts_with(MARK)
    }

    /// The key of one of the pool's own settings.
    #[doc(hidden)]
    pub fn setting(name: &str) -> Bytes {
        [MARK, &[SETTINGS][..], name.as_bytes()].concat().into()
    }

    /// The key of a parcel of replies that a gateway has parked in the pool.
    #[doc(hidden)]
    pub fn parcel(id: [u64; 2]) -> Bytes {
        Database::setting(&format!("{PARCELS}{:016x}{:016x}", id[0], id[1]))
    }

    /// Whether this is the key of a [parcel](Database::parcel).
    #[doc(hidden)]
    pub fn is_parcel(key: &[u8]) -> bool {
        matches!(key.strip_prefix(MARK), Some([SETTINGS, name @ ..]) if name.starts_with(PARCELS.as_bytes()))
    }
}

#[test]
fn no_name_has_the_key_of_another_or_of_a_setting() {
    let databases = || (0..Database::COUNT).map(Database);
    let mut names = vec![Bytes::new(), "{tag}a".into(), MARK[..].into(), Database::setting("users")];
    names.extend(databases().map(|database| database.key(b"{tag}a")));
    for (database, name) in databases().flat_map(|it| names.iter().map(move |name| (it, name))) {
        let key = database.key(name);
        assert_eq!(Database::of(&key), Some((database, &name[..])));
        assert_eq!(layout::tag(&key) == b"tag", name.ends_with(b"{tag}a"));
    }
    assert_eq!(Database::of(&Database::setting("users")), None);
}
