//! A blocking connection, for tests of what is on the wire.

use std::io::{BufReader, Read, Write};
use std::net::TcpStream;
use std::path::Path;

use futures::FutureExt;
use futures::io::AllowStdIo;
use tokio_util::compat::FuturesAsyncReadCompatExt;

use super::frame::{Frame, Limits, encode};
use super::link::Link;
use crate::PATIENCE;

/// A connection that shows replies as they are on the wire, with a space for each line break.
pub struct Wire(pub BufReader<Link>);

impl Wire {
    pub fn connect(address: &str) -> Wire {
        Wire::connect_trusting(address, None)
    }

    /// Over TLS, if there is an `authority` to trust.
    pub fn connect_trusting(address: &str, authority: Option<&Path>) -> Wire {
        let stream = TcpStream::connect(address).unwrap();
        stream.set_read_timeout(Some(PATIENCE)).unwrap();
        stream.set_write_timeout(Some(PATIENCE)).unwrap();
        stream.set_nodelay(true).unwrap();
        Wire(BufReader::new(match authority {
            Some(authority) => Link::over_tls(stream, authority),
            None => Link::Plain(stream),
        }))
    }

    /// On a busy machine, a pipeline that writes may be refused without this. Redis does not know the command.
    pub fn ask_for_patience(&mut self) {
        self.call("CLIENT PATIENT ON");
    }

    pub fn send(&mut self, bytes: &str) -> std::io::Result<()> {
        self.0.get_mut().write_all(bytes.as_bytes())
    }

    /// Sends all the commands in one write. Single spaces part their words.
    pub fn pipeline(&mut self, commands: &[impl AsRef<str>]) -> Vec<String> {
        let requests = commands.iter().map(|command| encode(&Vec::from_iter(command.as_ref().split(' '))));
        self.send(&String::from_iter(requests)).unwrap();
        commands.iter().map(|_| self.reply()).collect()
    }

    pub fn call(&mut self, command: &str) -> String {
        self.pipeline(&[command]).remove(0)
    }

    /// Each line is `command => reply`. A reply that ends in `...` may go on.
    #[track_caller]
    pub fn expect(&mut self, script: &str) {
        let lines = script.lines().map(str::trim).filter(|line| !line.is_empty());
        let (commands, expected): (Vec<_>, Vec<_>) =
            lines.map(|line| line.split_once(" => ").unwrap()).unzip();
        for ((command, expected), reply) in commands.iter().zip(expected).zip(self.pipeline(&commands)) {
            let fits =
                expected.strip_suffix("...").map_or(reply == expected, |start| reply.starts_with(start));
            assert!(fits, "{command:.100} gave {reply:.200}, not {expected}");
        }
    }

    pub fn reply(&mut self) -> String {
        self.frame().to_string()
    }

    pub fn frame(&mut self) -> Frame {
        let mut input = AllowStdIo::new(&mut self.0).compat();
        let frame =
            Frame::read(&mut input, Limits::NONE).now_or_never().expect("a blocking read never yields");
        frame.expect("the server hung up or sent nonsense")
    }

    /// Whether the server has closed the connection, with nothing more to say.
    pub fn is_closed(&mut self) -> bool {
        match self.0.read(&mut [0]) {
            Ok(count) => count == 0,
            Err(error) => error.kind() == std::io::ErrorKind::ConnectionReset,
        }
    }
}
