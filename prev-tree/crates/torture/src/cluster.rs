//! A cluster client. It sends a call again only after MOVED, so one that was applied all the same counts twice.

use std::collections::HashMap;
use std::io::{self, ErrorKind};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use caller::redis;
use client::HashSlot;
use history::{Outcome, Refusal, Request};
use rand::prelude::*;
use testkit::Reply;
use testkit::redis::Connection;
use tokio::time::{sleep, timeout};

use crate::load::{Names, bytes_of};

pub const RETRY_PAUSE: Duration = Duration::from_millis(20);
pub const GATEWAY_SILENCE_MAX: Duration = Duration::from_secs(5);

pub struct Router<'a> {
    gateways: &'a [String],
    homes: HashMap<u16, String>,
    connections: HashMap<String, Connection>,
    pub redirects: u64,
}

impl Router<'_> {
    pub fn new(gateways: &[String]) -> Router<'_> {
        Router { gateways, homes: HashMap::new(), connections: HashMap::new(), redirects: 0 }
    }

    pub async fn call(&mut self, request: &Request, names: &Names) -> Result<Outcome> {
        let commands = redis::commands(request, |key| names.of(key), bytes_of);
        let key = request.keys().next().context("a call has a key")?;
        let (HashSlot(slot), began) = (HashSlot::of(&redis::split(names.of(key)).0), Instant::now());
        while began.elapsed() < GATEWAY_SILENCE_MAX {
            let any = || self.gateways.choose(&mut rand::rng()).cloned();
            let address = self.homes.remove(&slot).or_else(any).context("no gateway")?;
            let Some(mut connection) = self.connect(&address).await else {
                sleep(RETRY_PAUSE).await;
                continue;
            };
            let mut answers = Vec::new();
            let exchange = async {
                connection.send(&commands).await?;
                for _ in &commands {
                    answers.push(connection.reply().await?);
                }
                io::Result::Ok(())
            };
            match timeout(GATEWAY_SILENCE_MAX, exchange).await {
                Ok(Ok(())) => self.connections.insert(address.clone(), connection),
                Ok(Err(error)) if error.kind() == ErrorKind::InvalidData => return Err(error.into()),
                _ => return Ok(Outcome::Unknown),
            };
            let last = answers.last().context("a call has a command")?;
            let Some(Reply::Error(moved)) = answers.iter().find(|answer| answer.is_error("MOVED")) else {
                if last.is_error("CLUSTERDOWN") {
                    return Ok(Outcome::NotDone(Refusal::Unavailable));
                }
                self.homes.insert(slot, address);
                return redis::outcome(request, last);
            };
            ensure!(matches!(last, Reply::Error(_)), "a transaction ran although a part of it was {moved}");
            let home = moved.strip_prefix(&format!("MOVED {slot} ")).context("MOVED names another slot")?;
            self.homes.insert(slot, home.into());
            self.redirects += 1;
        }
        Ok(Outcome::NotDone(Refusal::Unavailable))
    }

    /// A kept connection is tried first, so that no call ends unknown for a gateway that died long ago.
    async fn connect(&mut self, address: &str) -> Option<Connection> {
        let (kept, password) = (self.connections.remove(address), std::env::var("PPOOL_PASSWORD").ok());
        let open = async {
            let mut connection = match kept {
                Some(connection) => connection,
                None => Connection::open(address, password.as_deref()).await?,
            };
            connection.send(&[vec!["PING"]]).await?;
            connection.reply().await.map(|_| connection)
        };
        timeout(10 * RETRY_PAUSE, open).await.ok()?.ok()
    }
}
