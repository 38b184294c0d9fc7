//! A transaction whose change takes too long to run on the server's thread. It closes its keys first, so that it cannot
//! lose a race, and so that it takes effect at the time that it was told. Meanwhile it shows that it is alive.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use futures::future::{Either, select};

use super::attempt::{Attempt, Prepared};
use super::{Coordinator, Reading, Run, began_ms, refresh};
use crate::error::Error;
use crate::intents::meet::SLOW_PATIENCE;
use crate::recall::Recall;
use crate::shared::Shared;
use crate::update::{Excerpt, LAPSED, Needs, PARTED, Update};

const BEAT_EVERY: Duration = Duration::from_millis(40);

/// One attempt, in a call that has lasted for `waited`. `None` if it has changed nothing, and is worth another.
pub async fn run_slowly<Seen, Thought, T>(
    shared: &Rc<Shared>,
    tags: Vec<Vec<Bytes>>,
    reading: Reading,
    (waited, deadline, recall): (Duration, Time, Option<Recall>),
    look: impl FnOnce(&mut Update) -> Seen,
    think: impl AsyncFnOnce(Seen) -> Thought,
    change: impl FnOnce(&mut Update, Thought) -> T,
) -> Result<Option<T>, Error> {
    let mut coordinator = Coordinator::new(shared, tags, reading, deadline);
    coordinator.began_ms = began_ms(shared, waited);
    (coordinator.is_slow, coordinator.recall) = (true, recall);
    shared.context().stats().transactions += 1;
    let outcome = async {
        let mut excerpts = coordinator.for_each(0..coordinator.tags.len(), |it| coordinator.read(it)).await?;
        // Those who have waited for the slow transaction before this one go first.
        shared
            .host()
            .sleep(shared.context().suspect_after().min(coordinator.errand().time_left()? / 8))
            .await;
        let attempt = coordinator.new_attempt(SLOW_PATIENCE)?;
        let prepared = coordinator.prepare_slowly(&attempt, &mut excerpts, look, think, change).await;
        drop(excerpts);
        coordinator.end(&attempt, prepared).await
    };
    match outcome.await {
        Ok(outcome) => outcome.transpose(),
        // No commit has been sent.
        Err(Error::Unknown | PARTED | LAPSED) => Ok(None),
        Err(Reading::REFUSED) => coordinator.check_length().await.map(|()| None),
        Err(error) => Err(error),
    }
}

impl Coordinator {
    async fn prepare_slowly<Seen, Thought, T>(
        &self,
        attempt: &Attempt,
        excerpts: &mut [Excerpt],
        look: impl FnOnce(&mut Update) -> Seen,
        think: impl AsyncFnOnce(Seen) -> Thought,
        change: impl FnOnce(&mut Update, Thought) -> T,
    ) -> Result<Prepared<T>, Error> {
        attempt.closes.set(true);
        let no_changes = self.no_changes();
        let (newer, refusal) =
            self.stage_all(attempt, &mut self.tags_by_bucket(), excerpts, &no_changes).await?;
        refusal.map_or(Ok(()), Err)?;
        refresh(excerpts, newer);

        let now = self.agreed_time().await;
        let seen = match Run::of(excerpts, &self.directory, now, look).output {
            Ok(seen) => seen,
            Err(error) => return Ok((Err(error), false)),
        };
        let mut beats = pin!(self.beat(attempt));
        let thinking = self.think_in_time(think(seen));
        let thought = match select(pin!(thinking), &mut beats).await {
            Either::Left((thought, _)) => thought?,
            Either::Right((error, _)) => return Err(error),
        };
        let run = Run::of(excerpts, &self.directory, now, |update| change(update, thought));
        // These writes must end before the tidying up begins, whatever the beats find.
        let beats = async {
            beats.await;
            std::future::pending().await
        };
        select(pin!(self.stage_again(attempt, run)), pin!(beats)).await.factor_first().0
    }

    /// One that has waited for rivals does not begin unless it has the time that the last ones took. It would keep the keys
    /// from the others in vain.
    async fn think_in_time<T>(&self, think: impl Future<Output = T>) -> Result<T, Error> {
        let (host, anchor) = (self.shared.host(), self.shared.node.map().locate(&self.tags[0].keys[0]).1);
        // A commit that began at the deadline would be left in doubt.
        let (began, time_left) = (host.now(), self.errand().time_left()? * 7 / 8);
        let known = Some(self.shared.think_lengths.get()).filter(|it| it.0 == anchor).map(|it| it.1);
        if self.progress.was_held_up.get() && known.is_some_and(|[one, other]| one.min(other) > time_left) {
            return Err(Error::Unavailable);
        }
        let thought = host.timeout(time_left, think).await.ok_or(Error::Unavailable)?;
        let length = host.now() - began;
        self.shared.think_lengths.set((anchor, [known.map_or(length, |[_, last]| last), length]));
        Ok(thought)
    }

    /// Goes on until the attempt is in vain. [`Error::Unknown`] means that it has been aborted.
    async fn beat(&self, &Attempt { id, .. }: &Attempt) -> Error {
        loop {
            self.shared.host().sleep(BEAT_EVERY).await;
            let anchor = [self.tags[0].keys[0].clone()];
            match self.errand().call(anchor, Needs::HEADER_ONLY, None, move |update| update.beat(id)).await {
                Ok(false) | Err(LAPSED) => return Error::Unknown,
                Err(Error::Unavailable) => return Error::Unavailable,
                // A beat that is missed costs nothing unless somebody waits.
                Ok(true) | Err(_) => {}
            }
        }
    }
}
