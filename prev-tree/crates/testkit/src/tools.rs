//! Other projects' programs. A test that needs one skips without it, except under `CI=true`.

use std::io::Write;
use std::os::unix::process::CommandExt;
use std::process::Command;

use crate::command::finish;
use crate::ports::free_address;

/// The output of a command that succeeds only where some other project's program is installed.
pub fn installed(what: &str, probe: &[&str]) -> Option<String> {
    let output = finish(Command::new("env").args(probe));
    if !output.status.success() {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "{what} is not installed");
        #[expect(clippy::explicit_write, reason = "the test harness would swallow eprintln")]
        writeln!(std::io::stderr(), "skipped: {what} is not installed; .ci/run shows how to get it").unwrap();
    }
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}

pub fn has_etcd() -> bool {
    installed("etcd", &["etcd", "--version"]).is_some()
}

pub fn etcd_command(directory: &str, url: &str) -> Command {
    let (mut etcd, peers) = (Command::new("etcd"), format!("http://{}", free_address()));
    etcd.args(["--data-dir", directory, "--initial-cluster", &format!("default={peers}")]);
    etcd.args(["--listen-client-urls", url, "--advertise-client-urls", url]);
    etcd.args(["--listen-peer-urls", &peers, "--initial-advertise-peer-urls", &peers]);
    // PyPI's `etcd` is a script with the server as its child.
    etcd.process_group(0);
    etcd
}

pub fn has_valkey() -> bool {
    installed("Valkey", &["valkey-server", "--version"]).is_some()
}

pub fn valkey_command(directory: &str, address: &str) -> Command {
    let (mut valkey, (host, port)) = (Command::new("valkey-server"), address.rsplit_once(':').unwrap());
    valkey.args(["--bind", host, "--port", port, "--save", "", "--dir", directory]);
    valkey
}
