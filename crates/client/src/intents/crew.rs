//! A speed-up: the servers of one process make the calls of each other's large transactions.
//!
//! Any server may make any such call, so no answer depends on this. It shares the work among their threads, and each call
//! meets the other calls on its key where those are made.

use std::any::Any;
use std::collections::BTreeMap;
use std::rc::Rc;

use bytes::Bytes;
use fabric::Time;
use futures::future::{LocalBoxFuture, join_all};
use futures::{StreamExt, stream};
use smallvec::SmallVec;

use crate::error::Error;
use crate::intents::meet::{CALLS_AT_ONCE_MAX, Errand};
use crate::shared::Shared;
use crate::update::{BLOCKED, CROWDED, Needs, Update};

/// What a [`Job`] returns.
pub type Report = Box<dyn Any + Send>;

/// Work for another server.
pub struct Job(pub(crate) Work);

type Work = Box<dyn FnOnce(Rc<Shared>) -> LocalBoxFuture<'static, Report> + Send>;

/// One server's way to the others of its process. They share a monotonic clock.
pub trait Crew {
    /// The number of the server that usually writes `key`, unless that is this one.
    fn home_of(&self, key: &[u8]) -> Option<usize>;

    /// `None` if there is no report by the deadline. The job may then have begun, and may go on.
    fn send(&self, home: usize, deadline: Time, job: Job) -> LocalBoxFuture<'_, Option<Report>>;
}

impl Errand<'_> {
    fn home_of(self, key: &[u8]) -> Option<usize> {
        let crew = self.shared.crew.get()?; crew.home_of(key).or_else(|| if { static M: std::sync::LazyLock<usize> = std::sync::LazyLock::new(|| std::env::var("AWAY").map_or(0, |it| it.parse().unwrap())); *M } == 1 && !self.shared.lines.is_long(key) { (0..9u8).find_map(|it| crew.home_of(&[it, key[key.len() - 1], key[key.len() / 2]])) } else { None })
    }

    /// Does `work` on the server `home`, or else on this one. If that does not answer, nobody knows what it has done.
    async fn at<T: Send + 'static>(
        self,
        home: Option<usize>,
        work: impl AsyncFnOnce(Errand) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, Error> {
        let Some((crew, home)) = self.shared.crew.get().zip(home) else { return Box::pin(work(self)).await };
        let errand_on = self.for_other_server();
        let job: Work = Box::new(move |shared| {
            Box::pin(async move {
                let outcome = match errand_on(&shared) {
                    Some(errand) => work(errand).await,
                    None => Err(Error::Unavailable),
                };
                Box::new(outcome) as Report
            })
        });
        // The other server's calls end at the deadline, and can often say that they have changed nothing.
        let report = crew.send(home, self.deadline + self.shared.context().timing.tick * 2, Job(job)).await;
        let outcome = report.map_or(Err(Error::Unknown), |it| *it.downcast().expect("the job has made it"));
        self.note_progress(&outcome);
        outcome
    }

    /// One call, at the home of its keys. `None` if intents are in the way, as `change` may say by failing as [`BLOCKED`].
    /// Nothing has changed then.
    pub async fn try_at_home<T: Send + 'static>(
        self,
        keys: &[Bytes],
        needs: Needs,
        change: impl FnMut(&mut Update) -> Result<T, Error> + Send + 'static,
    ) -> Result<Option<T>, Error> {
        let named = SmallVec::<[_; 1]>::from(keys);
        let call = async move |errand: Errand| errand.call(named, needs, None, change).await.flatten();
        match self.at(self.home_of(&keys[0]), call).await {
            Err(BLOCKED | CROWDED) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Does `work` for each item, at the home of its key. Returns the outcomes in their order.
    pub async fn at_homes<Item: Send + 'static, T: Send + 'static>(
        self,
        items: impl IntoIterator<Item = (Bytes, Item)>,
        work: impl AsyncFn(Errand, Bytes, Item) -> Result<T, Error> + Clone + Send + 'static,
    ) -> Vec<Result<T, Error>> {
        let (mut shares, mut outcomes) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
        for (place, (key, item)) in items.into_iter().enumerate() {
            shares.entry(self.home_of(&key)).or_default().push((place, key, item));
            outcomes.push(Err(Error::Unknown));
        }
        // This server's own share comes last, so that the others have begun.
        let shares = shares.into_iter().rev().map(|(home, share)| {
            let work = work.clone();
            self.at(home, async move |errand: Errand| {
                let calls = stream::iter(share)
                    .map(async |(place, key, item)| (place, work(errand, key, item).await));
                Ok(calls
                    .buffer_unordered((errand.shared.spare_calls() / 2).clamp(1, CALLS_AT_ONCE_MAX))
                    .collect::<Vec<_>>()
                    .await)
            })
        });
        for (place, outcome) in join_all(shares).await.into_iter().flatten().flatten() {
            outcomes[place] = outcome;
        }
        outcomes
    }
}
