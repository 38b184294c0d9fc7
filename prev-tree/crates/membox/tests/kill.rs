//! SIGKILL is a power loss. The box's process is this test, run again.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use fabric::{Flush, Link, Pass, PoolFile, tcp, wire};

const DIRECTORY: &str = "MEMBOX_TEST_DIRECTORY";

fn be_the_box(directory: &Path) {
    let pool = PoolFile::load(&directory.join("pool.toml")).unwrap();
    let config = membox::Config::new(directory.join("region"), 1 << 20, ([127, 0, 0, 1], 0).into(), pool);
    let running = membox::start(membox::Config { volatile: true, ..config })
        .inspect_err(|error| eprintln!("{error}"))
        .unwrap();
    eprintln!("{}", running.address());
    // Returns if the parent dies first.
    let _ = std::io::stdin().read_line(&mut String::new());
}

async fn start(directory: &Path, pool: &PoolFile) -> (Child, Link) {
    let mut command = Command::new(std::env::current_exe().unwrap());
    command.arg("--nocapture").env(DIRECTORY, directory);
    let mut child =
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let address = BufReader::new(child.stderr.as_mut().unwrap()).lines().next().unwrap().unwrap();
    let link = tcp::host(pool).unwrap().connect(&address).await.unwrap();
    assert_eq!(
        link.cas(wire::lease_address(0), 0, 1, Flush::Yes).word().await,
        Ok(0),
        "leases do not survive"
    );
    link.present(Pass { slot: 0, key: 1 });
    (child, link)
}

fn kill(mut child: Child) {
    child.kill().unwrap();
    child.wait().unwrap();
}

#[test]
fn a_killed_box_keeps_what_was_flushed_and_nothing_else() {
    if let Some(directory) = std::env::var_os(DIRECTORY) {
        return be_the_box(directory.as_ref());
    }
    for medium in ["/dev/shm", env!("CARGO_TARGET_TMPDIR")] {
        let directory = tempfile::tempdir_in(medium).unwrap();
        let pool = PoolFile::generate(Vec::new());
        pool.save(&directory.path().join("pool.toml")).unwrap();
        tcp::block_on(async {
            let (child, link) = start(directory.path(), &pool).await;
            link.write(0, b"flushed flushed ", Flush::Yes);
            link.write(8, b"lost    by verb by read ", Flush::No);
            link.flush(16, 8);
            link.read(24, 8, Flush::Yes);
            link.cas(32, 0, u64::from_le_bytes(*b"lost too"), Flush::No);
            assert_eq!(
                link.read(0, 40, Flush::No).await.unwrap(),
                "flushed lost    by verb by read lost too"
            );
            kill(child);

            let (child, link) = start(directory.path(), &pool).await;
            let after = link.read(0, 40, Flush::No).await.unwrap();
            assert_eq!(after, "flushed flushed by verb by read \0\0\0\0\0\0\0\0");
            kill(child);
        });
    }
}
