//! Stands in for `ibverbs` in a build without the feature `rdma`. No card can be opened, so none of the rest can be called.

use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use super::error::Error;
use super::messages::{Endpoint, FlushBy, Window};
use super::work::Work;
use crate::wire::BootId;

pub enum Card {}
pub enum Exposed {}
pub enum QueuePair {}
pub enum Sender {}

impl Card {
    pub fn open(_: &str) -> Result<Arc<Card>, Error> {
        Err(Error::NotBuilt)
    }

    pub fn names() -> Result<Vec<String>, Error> {
        Err(Error::NotBuilt)
    }

    pub fn name(&self) -> &str {
        match *self {}
    }
}

impl Exposed {
    pub fn new(
        card: &Arc<Card>,
        _: impl AsRef<[AtomicU64]>,
        _: BootId,
        _: FlushBy,
    ) -> Result<Exposed, Error> {
        match **card {}
    }

    pub fn window(&self) -> Window {
        match *self {}
    }
}

impl QueuePair {
    pub fn serving(card: &Arc<Card>, _: FlushBy) -> Result<QueuePair, Error> {
        match **card {}
    }

    pub fn endpoint(&self) -> Endpoint {
        match *self {}
    }

    pub fn connect(&self, _: &Endpoint) -> Result<(), Error> {
        match *self {}
    }

    pub fn disable(&self) -> Result<(), Error> {
        match *self {}
    }
}

impl Sender {
    pub fn new(card: &Arc<Card>, _: FlushBy) -> Result<Sender, Error> {
        match **card {}
    }

    pub fn queue_pair(&self) -> &QueuePair {
        match *self {}
    }

    pub fn buffer(&mut self) -> &mut [u8] {
        match *self {}
    }

    pub fn post(&mut self, _: &[Work]) -> io::Result<()> {
        match *self {}
    }

    pub fn has_completed(&mut self) -> io::Result<bool> {
        match *self {}
    }

    pub async fn completed(&mut self) -> io::Result<()> {
        match *self {}
    }
}
