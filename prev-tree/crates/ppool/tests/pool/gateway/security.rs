//! Passwords and TLS.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::process::Command;

use fabric::TlsFiles;

use super::{Wire, installed, port, spawn_gateway};
use crate::common::{Pool, finish, refuses, succeeds};

#[test]
fn nothing_works_before_the_password() {
    let mut pool = Pool::start(&["--gateways", "0"]);
    let (anywhere, file) = (["gateway", "--listen", "0.0.0.0:0"], pool.path("password"));
    refuses(pool.command(&anywhere).env_remove("PPOOL_PASSWORD"), "without a password");
    refuses(pool.command(&anywhere).env("PPOOL_PASSWORD", ""), "the password is empty");

    fs::write(&file, "sesame\n").unwrap();
    let address = spawn_gateway(&mut pool, &["--password-file", &file]);
    let mut wire = Wire::connect(&address);
    wire.expect(&format!(
        "SET k stolen => -NOAUTH Authentication required.
         MULTI => -NOAUTH ...
         EXEC => -EXECABORT Transaction discarded because of: NOAUTH Authentication required.
         INFO => -NOAUTH ...
         HELLO 3 => -NOAUTH ...
         AUTH sesam => -WRONGPASS ...
         AUTH root sesame => -WRONGPASS ...
         HELLO 3 AUTH default wrong => -WRONGPASS ...
         GET k => -NOAUTH ...
         AUTH sesame => +OK
         GET k => $-1
         SET large {} => +OK",
        "v".repeat(100_000)
    ));
    wire.expect(
        "RESET => +RESET
         GET k => -NOAUTH ...
         EXEC => -EXECABORT Transaction discarded because of: NOAUTH Authentication required.
         HELLO 3 AUTH default sesame => %7 ...
         GET k => _",
    );

    let mut stranger = Wire::connect(&address);
    stranger.send("*2\r\n$1000000\r\n").unwrap();
    assert_eq!(stranger.reply(), "-ERR Protocol error: unauthenticated bulk length");
}

#[test]
fn redis_cli_works_over_tls_and_not_without() {
    let Some(_) = installed("redis-cli", &["redis-cli", "--version"]) else { return };
    let mut pool = Pool::start(&["--gateways", "0"]);
    let files = TlsFiles::generate(pool.path("tls").as_ref(), &[]).unwrap();
    let [authority, certificate, key] =
        [&files.authority, &files.certificate, &files.key].map(|path| path.to_str().unwrap());
    refuses(&mut pool.command(&["gateway", "--tls-cert", key, "--tls-key", key]), "no certificate");

    let address = spawn_gateway(&mut pool, &["--tls-cert", certificate, "--tls-key", key]);
    let cli = |words: &[&str]| {
        let mut command = Command::new("redis-cli");
        command.args(["-p", port(&address), "--tls", "--cacert", authority]).args(words);
        succeeds(&mut command)
    };
    assert_eq!(cli(&["SETRANGE", "k", "999999", "!"]), "1000000\n");
    assert_eq!(cli(&["GET", "k"]), "\0".repeat(999_999) + "!\n");
    assert!(!finish(Command::new("redis-cli").args(["-p", port(&address), "PING"])).status.success());
}

#[test]
fn a_pool_file_that_all_can_read_is_warned_of() {
    let pool = Pool::start(&["--gateways", "0"]);
    let warnings = || String::from_utf8(finish(&mut pool.command(&["get", "k"])).stderr).unwrap();
    assert!(!warnings().contains("chmod"));
    fs::set_permissions(pool.path("pool.toml"), fs::Permissions::from_mode(0o644)).unwrap();
    assert!(warnings().contains("chmod"));
}
