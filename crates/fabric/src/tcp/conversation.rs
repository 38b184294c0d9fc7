//! Whole messages on an authenticated connection, each in a signed frame. A server and a box's agent talk so.

use std::future::poll_fn;
use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::AsyncWriteExt;

use super::connection::Connection;
use super::inbox::{Frames, Inbox};
use crate::wire::{self, PREFIX_BYTES};

pub struct Conversation {
    connection: Connection,
    inbox: Inbox,
    unread: Option<Frames>,
}

impl Conversation {
    pub fn new(connection: Connection) -> Conversation {
        Conversation { connection, inbox: Inbox::default(), unread: None }
    }

    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let mut frame = postcard::to_extend(message, vec![0; PREFIX_BYTES]).map_err(io::Error::other)?;
        wire::seal(&mut frame);
        self.connection.signer.sign(&mut frame, 0);
        self.connection.stream.write_all(&frame).await?;
        self.connection.stream.flush().await
    }

    /// Dropping this future loses nothing.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if let Some(signed) = self.unread.as_mut().and_then(Iterator::next) {
                let frame = self.connection.verifier.verify(signed)?;
                let body = wire::unseal(&frame).map_err(io::Error::other)?;
                return postcard::from_bytes(body).map_err(io::Error::other);
            }
            // Even when they are used up, frames keep one of the thread's buffers from being used again.
            self.unread = None;
            let stream = &mut *self.connection.stream;
            self.unread = Some(poll_fn(|context| self.inbox.poll_receive(stream, context)).await?);
        }
    }
}
