//! How a thread answers [questions](crate::question), its own or another thread's.

use std::rc::Rc;

use client::internal::Found;
use client::{Error, Server};
use fabric::Time;
use tokio::sync::OwnedSemaphorePermit;

use crate::question::{Finding, Office, Question};
use crate::worker::Worker;

/// A value of up to this much needs no room in the post.
const SMALL_VALUE_BYTES: usize = 8 << 10;

type Got = Result<(Found, Option<OwnedSemaphorePermit>), Error>;

impl Office for Rc<Worker> {
    async fn answer(&self, sender: usize, question: &Question) -> Finding {
        let server = self.server.get().expect("a thread is asked once it has connected");
        match question {
            Question::Get { key, deadline } => Finding::Get(get(self, server, sender, key, *deadline).await),
            Question::Watermark { key, recency } => {
                Finding::Watermark(server.known_committed(key, *recency).await)
            }
        }
    }
}

#[inline]
async fn get(home: &Worker, server: &Server, sender: usize, key: &[u8], deadline: Time) -> Got {
    home.homes.note_call();
    let server = server.with_timeout(deadline.checked_sub(home.host.now()).ok_or(Error::Unavailable)?);
    let found = server.find(key).await?;
    match &found {
        Found::Present(item, _) if item.value.len() > SMALL_VALUE_BYTES && home.meters.thread != sender => {
            let bytes = item.value.len();
            Box::pin(hand_over(found, bytes, &server, key, home)).await
        }
        _ => Ok((found, None)),
    }
}

/// Makes room for a large value on its way to another thread, where it will be charged. If that thread lags, the value
/// is dropped, and read again once there is room. The sender keeps the deadline, and calls the wait off.
async fn hand_over(found: Found, bytes: usize, server: &Server, key: &[u8], home: &Worker) -> Got {
    if let Ok(room) = home.values_in_post.clone().try_acquire_many_owned(bytes as u32) {
        return Ok((found, Some(room)));
    }
    drop(found);
    let room = home.values_in_post.clone().acquire_many_owned(bytes as u32).await.ok();
    Ok((server.find(key).await?, room))
}
