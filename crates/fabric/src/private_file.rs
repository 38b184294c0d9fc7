//! Files that hold secrets.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;

/// Replaces the file at `path` atomically and durably. Only its owner can read it.
pub(crate) fn write_private(path: &Path, text: &str) -> io::Result<()> {
    let draft = path.with_extension(format!("{:08x}.new", rand::random::<u32>()));
    let mut file = fs::File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    let written = file.write_all(text.as_bytes()).and_then(|()| file.sync_all());
    written.and_then(|()| fs::rename(&draft, path)).inspect_err(|_| drop(fs::remove_file(&draft)))?;
    // The rename is durable once its directory is.
    fs::File::open(std::path::absolute(path)?.with_file_name(""))?.sync_all()
}

/// Reads a file that holds a secret, and warns if every user of the machine could.
///
/// It is not refused, because containers are commonly given their secrets in such files.
pub fn read_private(path: &Path) -> io::Result<String> {
    if fs::metadata(path)?.permissions().mode() & 0o006 != 0 {
        let path = path.display();
        tracing::warn!(
            "{path} holds a secret, and is open to every user of this machine; run `chmod o-rw {path}`"
        );
    }
    fs::read_to_string(path)
}
