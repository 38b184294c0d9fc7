//! The pool file: where the boxes are, and what it takes to be let in.

use std::path::{Path, PathBuf};
use std::{fmt, io};

use aws_lc_rs::digest;
use serde::{Deserialize, Serialize};

use crate::private_file::{read_private, write_private};
use crate::tls::TlsFiles;

/// An overheard handshake lets an attacker test guesses offline, so the secret must be too long to guess.
const SECRET_BYTES_MIN: usize = 32;

#[derive(Debug, thiserror::Error)]
pub enum PoolFileError {
    #[error("cannot read the pool file {0}: {1}; name one with --pool, or make one with `ppool up`")]
    Read(PathBuf, io::Error),
    #[error("cannot write the pool file {0}: {1}; check that its directory exists and is writable")]
    Write(PathBuf, io::Error),
    #[error("the pool file {0} is not valid: {1}; correct it, or copy it again from another node")]
    Invalid(PathBuf, String),
}

/// What every node of a pool knows, and nobody else.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(String);

impl Secret {
    pub fn generate() -> Secret {
        Secret(hex::encode(rand::random::<[u8; 32]>()))
    }

    pub(crate) fn as_bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }
}

impl fmt::Debug for Secret {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("Secret(..)")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BoxEntry {
    /// `host:port`.
    pub address: String,
    /// The failure domain.
    pub rack: String,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct PoolFile {
    /// Public. Tells this pool's boxes and region files from another's.
    pub id: String,
    pub secret: Secret,
    /// Present while the secret is being changed. Nodes that know only this one are still let in, and used.
    pub former_secret: Option<Secret>,
    /// The pool is a stand-in: its boxes may start on media that do not survive a power loss.
    // Gain, not measured: boxes start on tmpfs and the like. Off, because a power loss may wipe them. Turn it on for
    // tests and benchmarks. No journal entry; see docs/rdma.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub volatile: bool,
    // Gain: nobody on the path can read keys and values. Off, because it needs certificates, and cost about 30% of the
    // bare verbs' throughput before format 5 (journal/link-authentication.md). Turn it on unless you trust the network.
    pub tls: Option<TlsFiles>,
    #[serde(default)]
    pub boxes: Vec<BoxEntry>,
    /// The boxes that hold no replicas. Only `init` and `up` go by this list: all others find them in the map.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub witnesses: Vec<BoxEntry>,
}

impl PoolFile {
    /// A new pool, with a random id and secret.
    pub fn generate(boxes: Vec<BoxEntry>) -> PoolFile {
        let id = hex::encode(rand::random::<[u8; 16]>());
        PoolFile {
            id,
            secret: Secret::generate(),
            former_secret: None,
            volatile: false,
            tls: None,
            boxes,
            witnesses: Vec::new(),
        }
    }

    /// Relative paths in the file start from its directory.
    pub fn load(path: &Path) -> Result<PoolFile, PoolFileError> {
        let mut pool = PoolFile::load_as_written(path)?;
        if let (Some(tls), Some(directory)) = (&mut pool.tls, path.parent()) {
            for file in [&mut tls.authority, &mut tls.certificate, &mut tls.key] {
                *file = directory.join(&file);
            }
        }
        Ok(pool)
    }

    /// For whoever edits the file, and saves it again.
    pub fn load_as_written(path: &Path) -> Result<PoolFile, PoolFileError> {
        let invalid = |reason: String| PoolFileError::Invalid(path.into(), reason);
        let text = read_private(path).map_err(|error| PoolFileError::Read(path.into(), error))?;
        // The parser's own rendering quotes the offending line, which may hold the secret.
        let pool: PoolFile = toml::from_str(&text).map_err(|error| {
            let offset = error.span().map_or(0, |span| span.start);
            let line = 1 + text.bytes().take(offset).filter(|&byte| byte == b'\n').count();
            invalid(format!("line {line}: {}", error.message()))
        })?;
        if pool.former_secret.iter().chain([&pool.secret]).any(|secret| secret.0.len() < SECRET_BYTES_MIN) {
            return Err(invalid(format!("the secret needs at least {SECRET_BYTES_MIN} random characters")));
        }
        Ok(pool)
    }

    /// Replaces the file atomically, and keeps its owner and mode. Only its owner can read a new one.
    pub fn save(&self, path: &Path) -> Result<(), PoolFileError> {
        let text = toml::to_string(self).map_err(io::Error::other);
        text.and_then(|text| write_private(path, &text))
            .map_err(|error| PoolFileError::Write(path.into(), error))
    }

    pub fn addresses(&self) -> Vec<String> {
        self.boxes.iter().map(|entry| entry.address.clone()).collect()
    }

    /// The id in a fixed size, for handshakes and headers.
    pub fn id_digest(&self) -> [u8; 16] {
        let digest = digest::digest(&digest::SHA256, self.id.as_bytes());
        *digest.as_ref().first_chunk().expect("SHA-256 has 32 bytes")
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::os::unix::fs::{MetadataExt, PermissionsExt};

    use super::*;

    #[test]
    fn a_saved_pool_is_private_and_loads_again() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("pool.toml");
        let mut pool = PoolFile::generate(vec![BoxEntry { address: "box:1".into(), rack: "a".into() }]);
        pool.tls = Some(TlsFiles::generate(directory.path(), &[]).unwrap());
        pool.save(&path).unwrap();
        assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
        assert_eq!(PoolFile::load(&path).unwrap(), pool);
    }

    #[test]
    fn a_pool_file_that_is_saved_again_keeps_its_readers_and_its_link() {
        let directory = tempfile::tempdir().unwrap();
        let [path, link] = ["pool.toml", "link.toml"].map(|name| directory.path().join(name));
        PoolFile::generate(Vec::new()).save(&path).unwrap();
        std::os::unix::fs::symlink(&path, &link).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o640)).unwrap();
        // Only root can give a file away.
        let _ = std::os::unix::fs::chown(&path, Some(65534), Some(65534));
        let access = |path| fs::metadata(path).map(|it| (it.uid(), it.gid(), it.mode())).unwrap();
        let before = access(&path);
        let changed = PoolFile::generate(Vec::new());
        changed.save(&link).unwrap();
        assert_eq!(access(&link), before);
        assert_eq!(PoolFile::load(&path).unwrap(), changed);
    }

    #[test]
    fn neither_debug_nor_a_parse_error_shows_the_secret() {
        let pool = PoolFile::generate(Vec::new());
        assert!(!format!("{pool:?}").contains(&pool.secret.0));
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(&file, format!("id = 'a'\nsecret = '{}\n", pool.secret.0)).unwrap();
        let error = PoolFile::load(file.path()).unwrap_err().to_string();
        assert!(error.contains("line 2") && !error.contains(&pool.secret.0), "{error}");
    }
}
