//! A key here is always as the pool stores it. The source knows it by a database and a name.

use client::Database;

pub const OTHER_DATABASES: &str = "a pool has only databases 0 to 15; see --leave-out-unfit";

pub fn place_of(key: &[u8]) -> (Database, &[u8]) {
    Database::of(key).unwrap_or((Database::FIRST, key))
}

/// Some of the pool's databases.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Databases(u16);

impl Databases {
    pub const NONE: Databases = Databases(0);
    pub const ALL: Databases = Databases(u16::MAX);

    pub fn only(database: Database) -> Databases {
        Databases(1 << database.number())
    }

    pub fn with(self, others: Databases) -> Databases {
        Databases(self.0 | others.0)
    }

    pub fn hold(self, key: &[u8]) -> bool {
        self.0 & Databases::only(place_of(key).0).0 != 0
    }
}
