//! Every link in a document must lead to a file of this repository, and to a heading that the file has.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};

use crate::shell::{command, root};

/// Those that Git has, or would add.
fn documents() -> Result<Vec<PathBuf>> {
    let listing = command("git ls-files --cached --others --exclude-standard *.md").output()?;
    ensure!(listing.status.success(), "git cannot list the documents");
    Ok(String::from_utf8(listing.stdout)?.lines().map(|name| root().join(name)).collect())
}

/// The name that GitHub gives a heading.
fn anchor(heading: &str) -> String {
    let words = heading.trim_start_matches('#').trim().to_lowercase().replace(' ', "-");
    words.replace(|letter: char| !letter.is_alphanumeric() && !"-_".contains(letter), "")
}

fn leads_somewhere(document: &Path, link: &str) -> bool {
    let (file, heading) = link.split_once('#').unwrap_or((link, ""));
    let path = if file.is_empty() { document.into() } else { document.with_file_name(file) };
    let has_heading =
        |text: String| text.lines().any(|line| line.starts_with('#') && anchor(line) == heading);
    path.exists() && (heading.is_empty() || fs::read_to_string(path).is_ok_and(has_heading))
}

pub fn check() -> Result<()> {
    let mut broken = Vec::new();
    for document in documents()? {
        let text = fs::read_to_string(&document)?;
        let links = text.split("](").skip(1).filter_map(|rest| Some(rest.split_once(')')?.0));
        let is_broken = |link: &&str| !link.contains("://") && !leads_somewhere(&document, link);
        broken.extend(links.filter(is_broken).map(|link| format!("{}: {link}", document.display())));
    }
    ensure!(broken.is_empty(), "these links lead nowhere:\n  {}", broken.join("\n  "));
    Ok(())
}

#[test]
fn a_link_needs_its_file_and_its_heading() {
    let folder = tempfile::tempdir().unwrap();
    let page = folder.path().join("page.md");
    fs::write(&page, "# A page\n\n## `up`, and a rack's loss\n").unwrap();
    let links = ["page.md", "#up-and-a-racks-loss", "page.md#a-page", "other.md", "page.md#up"];
    assert_eq!(links.map(|link| leads_somewhere(&page, link)), [true, true, true, false, false]);
}
