//! The archive from which a machine without Rust installs Passive Pool.

use std::fs;

use anyhow::Result;

use crate::shell::{command, root, run};

const DOCUMENTS: &str = "README.md CHANGELOG.md SECURITY.md LICENSE docs deploy examples";

/// Its paths are those below a prefix, such as `/usr/local`.
pub fn build() -> Result<()> {
    let target = root().join(std::env::var_os("CARGO_TARGET_DIR").unwrap_or("target".into()));
    let (prefix, version) = (target.join("package-files"), env!("CARGO_PKG_VERSION"));
    let (programs, documents) = (prefix.join("bin"), prefix.join("share/doc/ppool"));
    run(&mut command("cargo build --locked --release --package ppool"))?;
    if prefix.exists() {
        fs::remove_dir_all(&prefix)?;
    }
    [&programs, &documents].into_iter().try_for_each(fs::create_dir_all)?;
    fs::copy(target.join("release/ppool"), programs.join("ppool"))?;
    run(command(&format!("cp -R {DOCUMENTS}")).arg(&documents))?;

    let archive = target.join(format!("ppool-{version}-{}-linux.tar.gz", std::env::consts::ARCH));
    // It names no directory that the prefix has already, for tar would change that one's owner and mode.
    let mut tar = command("tar --create --gzip --owner=0 --group=0 --mode=go=rX --file");
    run(tar.arg(&archive).arg("--directory").arg(&prefix).args(["bin/ppool", "share/doc/ppool"]))?;
    println!("{}", archive.display());
    Ok(())
}
