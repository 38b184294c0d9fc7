//! Finds the commit for `--version`. Where the sources have no history, as in an image, `PPOOL_COMMIT` can name it.

use std::process::Command;

fn git(args: &[&str]) -> Option<String> {
    // A repository further up would be somebody else's.
    let output =
        Command::new("git").args(["--git-dir", "../../.git", "rev-parse"]).args(args).output().ok()?;
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}

fn main() {
    println!("cargo::rerun-if-env-changed=PPOOL_COMMIT");
    if let Some(log) = git(&["--git-path", "logs/HEAD"]).filter(|log| std::path::Path::new(log).exists()) {
        println!("cargo::rerun-if-changed={log}");
    }
    let commit = std::env::var("PPOOL_COMMIT").ok().or_else(|| git(&["--short=10", "HEAD"]));
    println!("cargo::rustc-env=BUILT_FROM={}", commit.as_deref().unwrap_or("unknown"));
}
