//! A connection's gets. Each is a [`Question`] for the key's home, or for its own thread.

use std::time::Duration;

use client::Error;
use client::internal::{Found, Recency, Watermark};
use fabric::Time;
use futures::FutureExt;
use futures::future::{Either, OptionFuture};

use super::{Access, HOME_MARGIN_DIVISOR, Store};
use crate::question::{Finding, Key, Question};
use crate::reply::Reply;

impl Store {
    /// Begins a get, as a rule at once.
    #[inline]
    pub fn find<'a>(&'a self, key: &'a [u8]) -> impl Future<Output = Result<Found, Reply>> + Unpin {
        if self.worker.server.get().is_some()
            && let Some(Ok(call)) = self.begin_call(Access::Read, None).now_or_never()
        {
            return Either::Left(self.find_within(key, call.time_left));
        }
        Either::Right(Box::pin(async move {
            let time_left = self.begin_call(Access::Read, None).await?.time_left;
            self.find_within(key, time_left).await
        }))
    }

    #[inline]
    fn find_within(
        &self,
        key: &[u8],
        time_left: Duration,
    ) -> impl Future<Output = Result<Found, Reply>> + Unpin {
        let (home, deadline) = (self.reader_of(key), self.worker.now() + time_left);
        let (deadline, homes_deadline) = if home == self.worker.meters.thread {
            (Time::MAX, deadline)
        } else {
            (deadline, deadline - time_left / HOME_MARGIN_DIVISOR)
        };
        let question = Question::Get { key: Key::from_slice(key), deadline: homes_deadline };
        // A read that nobody waits for would go on taking memory, for which nobody is charged.
        self.worker.post.ask(home, deadline, question).calling_off(true).map(|finding| {
            let Ok(Finding::Get(got)) = finding else { return Err(self.fail(Error::Unavailable)) };
            let (found, _in_post) = got.map_err(|error| self.fail(error))?;
            if let Found::Present(item, _) = &found {
                self.charge(item.value.len())?;
            }
            Ok(found)
        })
    }

    #[inline]
    fn reader_of(&self, key: &[u8]) -> usize {
        let home = self.worker.place(key, false).thread;
        if self.worker.post.reaches(home) { home } else { self.worker.meters.thread }
    }

    /// Asks for the key's commit watermark, at once. The answer may never come.
    pub fn watermark(&self, key: &[u8], recency: Recency) -> impl Future<Output = Option<Watermark>> + Unpin {
        // It goes the same way as the key's reads, and so stays behind one that has just begun.
        let question = Question::Watermark { key: Key::from_slice(key), recency };
        let asked =
            self.worker.server.get().map(|_| self.worker.post.ask(self.reader_of(key), Time::MAX, question));
        OptionFuture::from(asked)
            .map(|it| if let Some(Ok(Finding::Watermark(found))) = it { found } else { None })
    }
}
