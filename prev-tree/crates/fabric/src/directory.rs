//! Directories that outlast a power loss.

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// As [`fs::create_dir_all`], and syncs the name of each directory that it makes.
pub fn create_directory(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing = path.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(&path)?;
    path.ancestors().skip(1).take(missing).try_for_each(|parent| File::open(parent)?.sync_all())
}
