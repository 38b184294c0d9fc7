//! One change to a source file, by which the simulator and the model plant a bug.

use std::io;
use std::ops::Range;
use std::path::PathBuf;

use serde::Deserialize;

/// An edit as the tables in `planted` give it.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Edit {
    /// Below `crates`.
    pub file: PathBuf,
    pub find: String,
    replace: String,
}

impl Edit {
    /// White space is ignored, so that reformatting does not undo an edit.
    pub fn locate(&self, source: &str) -> io::Result<Range<usize>> {
        let visible = |text: &str| -> (Vec<usize>, Vec<u8>) {
            text.bytes().enumerate().filter(|(_, byte)| !byte.is_ascii_whitespace()).unzip()
        };
        let (offsets, text) = visible(source);
        let (_, wanted) = visible(&self.find);
        let starts: Vec<_> = (0..text.len()).filter(|&start| text[start..].starts_with(&wanted)).collect();
        let [start] = starts[..] else {
            let problem = format!("`{}` occurs {} times in {}", self.find, starts.len(), self.file.display());
            return Err(io::Error::other(problem));
        };
        Ok(offsets[start]..offsets[start + wanted.len() - 1] + 1)
    }

    pub fn apply(&self, source: &str) -> io::Result<String> {
        let span = self.locate(source)?;
        Ok([&source[..span.start], &self.replace, &source[span.end..]].concat())
    }
}
