//! Whole messages on an authenticated connection, each in a signed frame. A server and a box's agent talk so, and two gateways.

use std::future::poll_fn;
use std::io;

use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncWriteExt, Join, ReadHalf, Sink, WriteHalf};

use super::connection::Connection;
use super::inbox::{Frames, Inbox};
use super::mac::{Signer, Verifier};
use super::stream::Stream;
use crate::wire::{self, PREFIX_BYTES};

pub struct Conversation {
    speaker: Speaker,
    hearer: Hearer,
}

pub struct Speaker {
    stream: WriteHalf<Box<dyn Stream>>,
    signer: Signer,
}

pub struct Hearer {
    stream: Join<ReadHalf<Box<dyn Stream>>, Sink>,
    verifier: Verifier,
    inbox: Inbox,
    unread: Option<Frames>,
}

impl Conversation {
    pub fn new(Connection { stream, signer, verifier }: Connection) -> Conversation {
        let (reading, writing) = tokio::io::split(stream);
        let stream = tokio::io::join(reading, tokio::io::sink());
        Conversation {
            speaker: Speaker { stream: writing, signer },
            hearer: Hearer { stream, verifier, inbox: Inbox::default(), unread: None },
        }
    }

    /// For ends that may both have much to say at once.
    pub fn split(self) -> (Speaker, Hearer) {
        (self.speaker, self.hearer)
    }

    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        self.speaker.send(message).await
    }

    /// Dropping this future loses nothing.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        self.hearer.receive().await
    }
}

impl Speaker {
    pub async fn send(&mut self, message: &impl Serialize) -> io::Result<()> {
        let mut frame = postcard::to_extend(message, vec![0; PREFIX_BYTES]).map_err(io::Error::other)?;
        wire::seal(&mut frame);
        self.signer.sign(&mut frame, 0);
        self.stream.write_all(&frame).await?;
        self.stream.flush().await
    }
}

impl Hearer {
    /// Dropping this future loses nothing.
    pub async fn receive<T: DeserializeOwned>(&mut self) -> io::Result<T> {
        loop {
            if let Some(signed) = self.unread.as_mut().and_then(Iterator::next) {
                let frame = self.verifier.verify(signed)?;
                let body = wire::unseal(&frame).map_err(io::Error::other)?;
                return postcard::from_bytes(body).map_err(io::Error::other);
            }
            // Even when they are used up, frames keep one of the thread's buffers from being used again.
            self.unread = None;
            let stream = &mut self.stream;
            self.unread = Some(poll_fn(|context| self.inbox.poll_receive(stream, context)).await?);
        }
    }
}
