//! The two calls that a gateway makes most often. They travel through the [post](crate::post) as plain data.

use client::Error;
use client::internal::{Found, Recency, Watermark};
use fabric::Time;
use smallvec::SmallVec;
use tokio::sync::OwnedSemaphorePermit;

/// A copy of a key for another thread. That costs less than sharing its memory.
pub type Key = SmallVec<[u8; 48]>;

pub enum Question {
    Get { key: Key, deadline: Time },
    Watermark { key: Key, recency: Recency },
}

pub enum Finding {
    /// A large value comes with its room in the post.
    Get(Result<(Found, Option<OwnedSemaphorePermit>), Error>),
    Watermark(Option<Watermark>),
}

/// What a thread has for the work that it is sent.
pub trait Office: Clone + 'static {
    /// Its first poll must send the first verbs, so that they leave in the order of the questions.
    async fn answer(&self, sender: usize, question: &Question) -> Finding;
}
