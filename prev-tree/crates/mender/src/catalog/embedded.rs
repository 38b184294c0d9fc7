//! The catalog in a redb file. Whoever holds the file's lock leads.

use std::fs::{File, Permissions};
use std::io::ErrorKind;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use redb::{
    Database, DatabaseError, ReadableDatabase, ReadableTable, StorageError, TableDefinition, TableError,
};

use super::interface::Catalog;
use super::worker::{Failure, OpenError, Store, Worker};

/// By pool id, so that a file left over from another pool reads as empty.
const MEMOS: TableDefinition<&str, &[u8]> = TableDefinition::new("memos");
/// The lock lasts as long as the process.
const LEAD: Duration = Duration::from_secs(365 * 24 * 3600);

pub fn embedded(path: &Path, pool_id: &str) -> Result<impl Catalog + use<>, OpenError> {
    create_private(path).map_err(|error| {
        OpenError(format!("cannot open the catalog {}: {error}; name another with --catalog", path.display()))
    })?;
    Ok(Worker::start(Embedded {
        path: path.into(),
        pool_id: pool_id.into(),
        database: None,
        has_stood_by: false,
    }))
}

/// Whoever can read the file can lock it, and so keep every mender from leading.
fn create_private(path: &Path) -> std::io::Result<()> {
    let file = File::options().create(true).append(true).mode(0o600).open(path)?;
    file.set_permissions(Permissions::from_mode(0o600))
}

struct Embedded {
    path: PathBuf,
    pool_id: String,
    database: Option<Database>,
    /// It has said that somebody else has the lock.
    has_stood_by: bool,
}

impl Store for Embedded {
    fn hold_lead(&mut self) -> Result<Option<Duration>, Failure> {
        if self.database.is_none() {
            self.database = match Database::create(&self.path) {
                Err(DatabaseError::DatabaseAlreadyOpen) => {
                    if !std::mem::replace(&mut self.has_stood_by, true) {
                        let catalog = self.path.display();
                        tracing::warn!(%catalog, "standing by, because another process has locked the catalog; it should be a mender");
                    }
                    return Ok(None);
                }
                // The boxes hold all that the catalog does, so a damaged one is not worth an outage.
                Err(error) if is_damage(&error) => {
                    // It may be no catalog at all, so it is kept, and so is any that was set aside before.
                    let mut aside = self.path.with_added_extension("damaged");
                    while aside.exists() {
                        aside.add_extension("again");
                    }
                    tracing::warn!(%error, moved_to = %aside.display(), "starting a new catalog");
                    std::fs::rename(&self.path, aside)?;
                    create_private(&self.path)?;
                    Some(Database::create(&self.path)?)
                }
                opened => Some(opened?),
            };
        }
        Ok(Some(LEAD))
    }

    fn load(&mut self) -> Result<Option<Vec<u8>>, Failure> {
        let Some(database) = &self.database else { return Ok(None) };
        match database.begin_read()?.open_table(MEMOS) {
            Err(TableError::TableDoesNotExist(_)) => Ok(None),
            table => Ok(table?.get(self.pool_id.as_str())?.map(|memo| memo.value().to_vec())),
        }
    }

    fn store(&mut self, memo: &[u8]) -> Result<(), Failure> {
        // After an I/O error redb refuses all work, so then it stays closed until `hold_lead` reopens it.
        let Some(database) = self.database.take() else { return Ok(()) };
        let transaction = database.begin_write()?;
        transaction.open_table(MEMOS)?.insert(self.pool_id.as_str(), memo)?;
        transaction.commit()?;
        self.database = Some(database);
        Ok(())
    }
}

fn is_damage(error: &DatabaseError) -> bool {
    match error {
        DatabaseError::Storage(StorageError::Io(error)) => {
            matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
        }
        // No release has written an earlier version of redb's format.
        other => matches!(
            other,
            DatabaseError::Storage(StorageError::Corrupted(_)) | DatabaseError::UpgradeRequired(_)
        ),
    }
}

#[cfg(test)]
mod tests {
    use fabric::tcp::block_on;
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_flipped_bit_in_the_version_of_a_catalog_counts_as_damage() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("catalog.redb");
        drop(Database::create(&path).unwrap());
        let mut bytes = std::fs::read(&path).unwrap();
        bytes[64] ^= 1;
        std::fs::write(&path, bytes).unwrap();
        assert!(matches!(Database::create(&path), Err(DatabaseError::UpgradeRequired(_))));
        let mut catalog = Embedded { path, pool_id: "pool".into(), database: None, has_stood_by: false };
        assert_eq!(catalog.hold_lead().unwrap(), Some(LEAD));
    }

    #[test]
    fn a_standby_takes_over_the_lock_and_the_memo_of_a_catalog_that_was_damaged() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("catalog.redb");
        std::fs::write(&path, [7; 10_000]).unwrap();
        let earlier = path.with_added_extension("damaged");
        std::fs::write(&earlier, "earlier").unwrap();
        block_on(async {
            let (first, second) = (embedded(&path, "pool").unwrap(), embedded(&path, "pool").unwrap());
            first.campaign().await;
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o600, "others could lock it");
            assert_eq!(first.load().await, None);
            assert!(std::fs::read(&earlier).unwrap() == b"earlier", "a file was overwritten");
            first.store(b"memo".to_vec()).await;
            assert_eq!(first.load().await.unwrap(), b"memo");

            let mut campaign = second.campaign();
            assert_eq!(second.load().await, None);
            assert!((&mut campaign).now_or_never().is_none() && first.leads() && !second.leads());
            drop(first);
            campaign.await;
            assert_eq!(second.load().await.unwrap(), b"memo");
            drop(second);

            let foreign = embedded(&path, "another pool").unwrap();
            foreign.campaign().await;
            assert_eq!(foreign.load().await, None);
        });
    }
}
