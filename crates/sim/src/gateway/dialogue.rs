//! A client that reads whole replies, and holds them against those that a script expects.

use testkit::redis::{Frame, Limits};

use super::Client;

impl Client {
    /// The next reply or push on one line, as in `*2 :1 $1 a`.
    pub(super) async fn whole_reply(&mut self) -> Result<String, String> {
        let frame = Frame::read(&mut self.0, Limits::NONE).await;
        frame.map(|frame| frame.to_string()).map_err(|error| format!("no reply has come: {error}"))
    }

    pub(super) async fn call(&mut self, command: &str) -> Result<String, String> {
        self.send(&format!("{command}\r\n")).await?;
        self.whole_reply().await
    }

    /// Each line is `command => reply`, and waits for its reply. A reply that ends in `...` may go on.
    pub(super) async fn expect(&mut self, script: &str) -> Result<(), String> {
        for line in script.lines() {
            let (command, expected) = line.trim().split_once(" => ").expect("a line has a reply");
            let reply = self.call(command).await?;
            if !expected.strip_suffix("...").map_or(reply == expected, |start| reply.starts_with(start)) {
                return Err(format!("{command:.100} gave {reply:.200}, not {expected}"));
            }
        }
        Ok(())
    }
}
