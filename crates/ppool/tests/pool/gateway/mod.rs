//! The gateway, as Redis clients meet it.

mod clients;
mod commands;
mod differential;
mod hostile;
mod order;
mod security;

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;
use std::process::Command;

use crate::common::{PATIENCE, Pool, eventually, finish, free_address};

/// Starts one more gateway, and returns its address.
fn spawn_gateway(pool: &mut Pool, flags: &[&str]) -> String {
    let address = free_address();
    let mut command = pool.command(&[&["gateway", "--listen", &address], flags].concat());
    pool.spawn(&format!("gateway-{}", port(&address)), &mut command);
    eventually("the gateway listens", || TcpStream::connect(&address).is_ok());
    address
}

fn port(address: &str) -> &str {
    address.rsplit(':').next().unwrap()
}

/// The output of a command that succeeds only where some other project's program is installed.
fn installed(what: &str, probe: &[&str]) -> Option<String> {
    let output = finish(Command::new("env").args(probe));
    if !output.status.success() {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "{what} is not installed");
        #[expect(clippy::explicit_write, reason = "the test harness would swallow eprintln")]
        writeln!(std::io::stderr(), "skipped: {what} is not installed; .ci/run shows how to get it").unwrap();
    }
    output.status.success().then(|| String::from_utf8_lossy(&output.stdout).trim().into())
}

fn encode(words: &[&str]) -> String {
    let bulks = words.iter().map(|word| format!("${}\r\n{word}\r\n", word.len()));
    bulks.fold(format!("*{}\r\n", words.len()), |request, bulk| request + &bulk)
}

/// A connection that shows replies as they are on the wire, with a space for each line break.
struct Wire(BufReader<TcpStream>);

impl Wire {
    fn connect(address: &str) -> Wire {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.set_write_timeout(Some(PATIENCE)).unwrap();
        stream.set_nodelay(true).unwrap();
        Wire(BufReader::new(stream))
    }

    fn send(&mut self, bytes: &str) -> std::io::Result<()> {
        self.0.get_mut().write_all(bytes.as_bytes())
    }

    /// Sends all the commands in one write. Single spaces part their words.
    fn pipeline(&mut self, commands: &[impl AsRef<str>]) -> Vec<String> {
        let requests = commands.iter().map(|command| encode(&Vec::from_iter(command.as_ref().split(' '))));
        self.send(&String::from_iter(requests)).unwrap();
        commands.iter().map(|_| self.reply()).collect()
    }

    fn call(&mut self, command: &str) -> String {
        self.pipeline(&[command]).remove(0)
    }

    /// Each line is `command => reply`. A reply that ends in `...` may go on.
    #[track_caller]
    fn expect(&mut self, script: &str) {
        let lines = script.lines().map(str::trim).filter(|line| !line.is_empty());
        let (commands, expected): (Vec<_>, Vec<_>) =
            lines.map(|line| line.split_once(" => ").unwrap()).unzip();
        for ((command, expected), reply) in commands.iter().zip(expected).zip(self.pipeline(&commands)) {
            let fits =
                expected.strip_suffix("...").map_or(reply == expected, |start| reply.starts_with(start));
            assert!(fits, "{command:.100} gave {reply:.200}, not {expected}");
        }
    }

    fn reply(&mut self) -> String {
        let mut line = String::new();
        assert_ne!(self.0.read_line(&mut line).unwrap(), 0, "the server hung up");
        let mut parts = vec![line.strip_suffix("\r\n").unwrap().to_string()];
        match (&line[..1], line[1..].trim_end().parse::<usize>()) {
            ("$" | "=", Ok(length)) => {
                let mut bytes = vec![0; length + 2];
                self.0.read_exact(&mut bytes).unwrap();
                parts.push(String::from_utf8_lossy(bytes.strip_suffix(b"\r\n").unwrap()).into());
            }
            ("*", Ok(count)) => parts.extend((0..count).map(|_| self.reply())),
            ("%", Ok(count)) => parts.extend((0..2 * count).map(|_| self.reply())),
            _ => {}
        }
        parts.join(" ")
    }

    /// Whether the server has closed the connection, with nothing more to say.
    fn is_closed(&mut self) -> bool {
        match self.0.read(&mut [0]) {
            Ok(count) => count == 0,
            Err(error) => error.kind() == std::io::ErrorKind::ConnectionReset,
        }
    }
}
