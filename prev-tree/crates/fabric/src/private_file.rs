//! Files that hold secrets.

use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;

/// Replaces the file at `path`, or the one that it links to, atomically and durably. Only its owner can read a new
/// file. One that is replaced can be read by the same users as before, whoever runs this.
pub(crate) fn write_private(path: &Path, text: &str) -> io::Result<()> {
    let path = &path.canonicalize().or_else(|_| std::path::absolute(path))?;
    let draft = path.with_extension(format!("{:08x}.new", rand::random::<u32>()));
    let mut file = fs::File::options().write(true).create_new(true).mode(0o600).open(&draft)?;
    let mut write = || {
        if let Ok(old) = fs::metadata(path) {
            inherit_access(&file, &old)?;
        }
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        fs::rename(&draft, path)
    };
    write().inspect_err(|_| drop(fs::remove_file(&draft)))?;
    // The rename is durable once its directory is.
    fs::File::open(path.with_file_name(""))?.sync_all()
}

fn inherit_access(file: &fs::File, old: &fs::Metadata) -> io::Result<()> {
    match std::os::unix::fs::fchown(file, Some(old.uid()), Some(old.gid())) {
        // An owner need not be in the file's group, which does not matter if that group has no rights.
        Err(_) if file.metadata()?.uid() == old.uid() && old.mode() & 0o070 == 0 => {}
        outcome => outcome?,
    }
    file.set_permissions(old.permissions())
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

/// The password in the text of a file or a variable, without the byte order mark and the line's end that an editor adds.
pub fn password_in(text: &str) -> &str {
    text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n'])
}
