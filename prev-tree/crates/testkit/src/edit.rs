//! One change to a source file, by which the simulator and the model plant a bug.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::{fs, io};

use serde::Deserialize;
use walkdir::WalkDir;

/// An edit as the tables in `planted` give it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    /// Below `crates`. It tells equal texts apart, and one that has left it is found anywhere in its crate.
    pub file: PathBuf,
    pub find: String,
    replace: String,
}

impl Edit {
    /// The file below `crates` that has the text now.
    pub fn home(&self, crates: &Path) -> io::Result<PathBuf> {
        let has_text = |path: &Path| fs::read_to_string(path).is_ok_and(|it| !self.spans(&it).is_empty());
        let named = crates.join(&self.file);
        if has_text(&named) {
            return Ok(named);
        }
        let sources = crates.join(self.file.iter().next().unwrap_or_default()).join("src");
        let files = WalkDir::new(&sources).into_iter().flatten().map(|entry| entry.into_path());
        match &Vec::from_iter(files.filter(|path| has_text(path)))[..] {
            [home] => Ok(home.clone()),
            homes => Err(io::Error::other(format!(
                "`{}` is not in {}, and in {} other files of its crate",
                self.find,
                self.file.display(),
                homes.len()
            ))),
        }
    }

    /// White space is ignored, so that reformatting does not undo an edit.
    fn spans(&self, source: &str) -> Vec<Range<usize>> {
        let visible = |text: &str| -> (Vec<usize>, Vec<u8>) {
            text.bytes().enumerate().filter(|(_, byte)| !byte.is_ascii_whitespace()).unzip()
        };
        let (offsets, text) = visible(source);
        let (_, wanted) = visible(&self.find);
        let starts = (0..text.len()).filter(|&start| text[start..].starts_with(&wanted));
        starts.map(|start| offsets[start]..offsets[start + wanted.len() - 1] + 1).collect()
    }

    pub fn locate(&self, source: &str) -> io::Result<Range<usize>> {
        match &self.spans(source)[..] {
            [span] => Ok(span.clone()),
            spans => {
                Err(io::Error::other(format!("`{}` occurs {} times in its file", self.find, spans.len())))
            }
        }
    }

    pub fn apply(&self, source: &str) -> io::Result<String> {
        let span = self.locate(source)?;
        Ok([&source[..span.start], &self.replace, &source[span.end..]].concat())
    }
}

#[test]
fn a_text_is_followed_to_one_other_file_of_its_crate() -> io::Result<()> {
    let crates = tempfile::tempdir()?;
    let write = |file: &str, text: &str| {
        let path = crates.path().join(file);
        fs::create_dir_all(path.parent().expect("it is in a folder"))?;
        fs::write(&path, text).map(|()| path)
    };
    let edit = Edit { file: "one/src/old.rs".into(), find: "link.fence();".into(), replace: String::new() };
    write("other/src/lib.rs", "link.fence();")?;
    assert!(edit.home(crates.path()).is_err());
    let moved = write("one/src/folder/new.rs", "link\n    .fence();")?;
    assert_eq!(edit.home(crates.path())?, moved);
    write("one/src/rival.rs", "link.fence();")?;
    assert!(edit.home(crates.path()).is_err());
    let named = write("one/src/old.rs", "link.fence();")?;
    assert_eq!(edit.home(crates.path())?, named);
    Ok(())
}
