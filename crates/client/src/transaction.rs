//! The coordinator of an update whose keys have several tags. [`protocol::transaction`] has the rules.
//!
//! ```text
//! the anchor's tag   read            pending, intents             commit, apply |         remove the decision
//! each other tag     read                               intents                 | apply
//!                         run the change                                 answer ^
//! ```
//!
//! A key that has changed since it was read gets its intent all the same, and is read again in that step. Once all
//! intents are in, the change runs a second time, on keys that can no longer move. So a hot key makes no transaction
//! begin again. Only an abort does, and the oldest transaction is aborted by no other until its patience is over.
//!
//! A change that only reads usually writes nothing: it is enough that every key is still the same afterwards.

mod attempt;

use std::cell::Cell;
use std::collections::HashMap;
use std::ops::ControlFlow;
use std::pin::pin;
use std::rc::Rc;

use bytes::Bytes;
use fabric::Time;
use foldhash::fast::FixedState;
use futures::channel::oneshot;
use futures::future::select;
use futures::{StreamExt, stream};
use layout::Bucket;

use crate::call::{Origin, Trail};
use crate::error::Error;
use crate::line::Places;
use crate::meet::{Errand, calls_at_once};
use crate::once::{Terms, check_key};
use crate::shared::Shared;
use crate::submit;
use crate::types::{TAG_KEYS_MAX, UPDATE_BYTES_MAX, UPDATE_KEYS_MAX};
use crate::update::{Changes, Directory, Excerpt, KeyChange, Needs, Update};

/// Others wait for a transaction this many times as long as they would for a silent box, and as its call has lasted.
const PATIENCE_FACTOR: u32 = 4;

/// After this many transactions from one [line](crate::line), a break of so many round trips gives other servers a chance.
const STREAK_MAX: u32 = 6;
const BREAK_ROUND_TRIPS: u32 = 12;

/// A change that only reads takes intents once its keys have changed under it this often. They hold up every writer.
const SNAPSHOT_ROUNDS_MAX: usize = 8;

const TOO_MANY_KEYS: Error = Error::Invalid(
    "an update names from 1 to 4096 keys, and at most 256 of one {tag}; split it into several",
);
const TOO_MANY_BYTES: Error = Error::Invalid(
    "an update across tags reads at most 16 MiB and writes at most 16 MiB; split it into several",
);

/// How much an update across tags reads.
#[doc(hidden)]
pub struct Reading {
    /// If not, the change may ask for versions, kinds and lengths, and may put and delete. Anything else panics.
    pub values: bool,
    /// If not, it does not wait in line behind writers, unless its keys keep changing.
    pub may_write: bool,
    /// Asked before values are kept, with their length so far. If it says no, the update fails with
    /// [`Reading::REFUSED`], after asking once more for all that it needs.
    pub may_keep: Box<dyn Fn(usize) -> bool>,
}

impl Reading {
    /// The update is within the limits, but its caller has no memory for it now.
    pub const REFUSED: Error = Error::Invalid("no memory was granted for the values of an update");
}

/// Counts the bytes of values that a transaction has read.
struct Meter {
    reading: Reading,
    total_bytes: Cell<usize>,
}

/// The keys of one tag.
struct Tag {
    keys: Vec<Bytes>,
    /// Another tag of this transaction is in the same bucket, so the transaction itself changes that bucket.
    shares_bucket: bool,
    /// Its part of the meter's total.
    kept_bytes: Rc<Cell<usize>>,
    trail: Trail,
}

/// A run of the change, and what it ran on.
struct Run<T> {
    excerpts: Vec<Excerpt>,
    output: T,
    changes: Option<Changes>,
}

struct Coordinator {
    shared: Rc<Shared>,
    deadline: Time,
    began: Time,
    /// When it had done waiting in line.
    began_work: Cell<Time>,
    began_ms: u64,
    /// The first has the anchor. They are sorted, so transactions on the same two tags queue at the first of them.
    tags: Vec<Tag>,
    directory: Rc<Directory>,
    meter: Rc<Meter>,
}

/// Sorts distinct keys into tags, and checks the limits.
pub fn group(mut keys: Vec<Bytes>) -> Result<Vec<Vec<Bytes>>, Error> {
    keys.iter().try_for_each(|key| check_key(key))?;
    keys.sort_unstable_by(|one, other| (layout::tag(one), one).cmp(&(layout::tag(other), other)));
    keys.dedup();
    let tags = keys.chunk_by(|one, next| layout::tag(one) == layout::tag(next));
    if keys.is_empty() || keys.len() > UPDATE_KEYS_MAX || tags.clone().any(|tag| tag.len() > TAG_KEYS_MAX) {
        return Err(TOO_MANY_KEYS);
    }
    Ok(tags.map(<[_]>::to_vec).collect())
}

/// Runs `change` on the keys of several `tags`. It has a task of its own, which goes on to tidy up after the answer.
pub async fn run<T: 'static>(
    shared: &Rc<Shared>,
    tags: Vec<Vec<Bytes>>,
    reading: Reading,
    deadline: Time,
    mut change: impl FnMut(&mut Update) -> T + 'static,
) -> Result<T, Error> {
    let coordinator = Coordinator::new(shared, tags, reading, deadline);
    let (answer, outcome) = oneshot::channel();
    shared.context().stats().transactions += 1;
    shared.spawn_awaited(async move {
        let outcome = match coordinator.run(&mut change).await {
            Err(Reading::REFUSED) => Err(coordinator.explain_refusal().await.unwrap_or_else(|error| error)),
            outcome => outcome,
        };
        drop((change, coordinator));
        _ = answer.send(outcome);
    });
    outcome.await.unwrap_or(Err(Error::Unknown))
}

/// Replaces the excerpts for which there are newer ones. Returns whether there were any.
fn refresh(excerpts: &mut [Excerpt], newer: impl IntoIterator<Item = Option<Box<Excerpt>>>) -> bool {
    let pairs = excerpts.iter_mut().zip(newer).filter_map(|(excerpt, newer)| Some((excerpt, newer?)));
    pairs.map(|(excerpt, newer)| *excerpt = *newer).count() > 0
}

impl Meter {
    /// Takes an excerpt in place of the tag's last one, which had `kept_bytes`.
    fn excerpt(&self, update: &Update, kept_bytes: &Cell<usize>) -> Result<Excerpt, Error> {
        if self.reading.values {
            let bytes = update.bytes_of_keys();
            let total_bytes = self.total_bytes.get() - kept_bytes.replace(bytes) + bytes;
            self.total_bytes.set(total_bytes);
            if total_bytes > UPDATE_BYTES_MAX || !(self.reading.may_keep)(total_bytes) {
                return Err(Reading::REFUSED);
            }
        }
        Ok(update.excerpt(self.reading.values))
    }
}

impl Coordinator {
    fn new(shared: &Rc<Shared>, tags: Vec<Vec<Bytes>>, reading: Reading, deadline: Time) -> Coordinator {
        let map = shared.node.map();
        let buckets: Vec<Bucket> = tags.iter().map(|keys| map.locate(&keys[0]).0).collect();
        let mut tags_in: HashMap<Bucket, usize, FixedState> = HashMap::default();
        buckets.iter().for_each(|&bucket| *tags_in.entry(bucket).or_default() += 1);
        let numbered = tags.iter().enumerate();
        let directory = numbered.flat_map(|(number, keys)| keys.iter().map(move |key| (key.clone(), number)));
        let directory = Rc::new(directory.collect());
        let tag = |(keys, bucket)| Tag {
            keys,
            shares_bucket: tags_in[&bucket] > 1,
            kept_bytes: Rc::default(),
            trail: Trail::default(),
        };
        Coordinator {
            shared: shared.clone(),
            deadline,
            began: shared.host().now(),
            began_work: shared.host().now().into(),
            began_ms: shared.context().clock.now().unix_ms(),
            tags: tags.into_iter().zip(buckets).map(tag).collect(),
            directory,
            meter: Rc::new(Meter { reading, total_bytes: Cell::new(0) }),
        }
    }

    fn errand(&self) -> Errand<'_> {
        Errand::new(&self.shared, self.deadline)
    }

    async fn run<T>(&self, change: &mut impl FnMut(&mut Update) -> T) -> Result<T, Error> {
        let keys = || self.tags.iter().flat_map(|tag| &tag.keys);
        let mut first_run = None;
        if !(self.meter.reading.may_write && self.shared.lines.have_writer(keys())) {
            match self.read_and_run(change).await {
                Ok(ControlFlow::Break(output)) => return Ok(output),
                Ok(ControlFlow::Continue(run)) => first_run = Some(run),
                Err(Error::Unknown) => {}
                Err(error) => return Err(error),
            }
        }
        let places = self.shared.lines.join(keys());
        if !places.is_first() {
            first_run = None;
            self.await_turn(&places).await?;
        }
        // It may be waiting for boxes that those behind it do not need.
        let step_aside = async {
            self.shared.host().sleep(self.shared.context().suspect_after() * PATIENCE_FACTOR * 2).await;
            places.leave();
            std::future::pending().await
        };
        let attempts = self.keep_trying(first_run, &places, change);
        select(pin!(attempts), pin!(step_aside)).await.factor_first().0
    }

    async fn await_turn(&self, places: &Places<'_>) -> Result<(), Error> {
        let host = self.shared.host();
        match host.timeout(self.errand().time_left()? * 3 / 4, places.turn()).await {
            Some(streak) if streak.is_multiple_of(STREAK_MAX) => {
                let pause = self.shared.context().round_trip.get() * BREAK_ROUND_TRIPS;
                host.sleep(pause.min(self.errand().time_left()? / 4)).await;
            }
            Some(_) => {}
            None => places.leave(),
        }
        self.began_work.set(host.now());
        Ok(())
    }

    async fn keep_trying<T>(
        &self,
        mut first_run: Option<Run<T>>,
        places: &Places<'_>,
        change: &mut impl FnMut(&mut Update) -> T,
    ) -> Result<T, Error> {
        loop {
            self.errand().time_left()?;
            let attempt = async {
                let run = match first_run.take() {
                    Some(run) => run,
                    None => match self.read_and_run(change).await? {
                        ControlFlow::Break(output) => return Ok(Some(Ok(output))),
                        ControlFlow::Continue(run) => run,
                    },
                };
                if run.changes.is_some() {
                    places.note_write();
                }
                self.attempt(run, change).await
            };
            match attempt.await {
                Ok(Some(outcome)) => return outcome,
                // No commit has been sent, so whatever became of that write, the transaction has not happened.
                Ok(None) | Err(Error::Unknown) => self.shared.context().stats().transactions_repeated += 1,
                Err(error) => return Err(error),
            }
        }
    }

    /// Breaks with the output if the change only reads, and needs no intents.
    async fn read_and_run<T>(
        &self,
        change: &mut impl FnMut(&mut Update) -> T,
    ) -> Result<ControlFlow<T, Run<T>>, Error> {
        let mut excerpts = self.for_tags(0.., |number| self.read(number)).await?;
        let (mut output, mut changes) = self.apply(&excerpts, change)?;
        for _ in 0..SNAPSHOT_ROUNDS_MAX {
            if changes.is_some() {
                break;
            }
            let newer = self.for_tags(0.., |number| self.read_if_changed(number, &excerpts[number])).await?;
            // If none has changed, all keys were as they were read at the instant at which the change ran.
            if !refresh(&mut excerpts, newer) {
                return Ok(ControlFlow::Break(output));
            }
            (output, changes) = self.apply(&excerpts, change)?;
        }
        Ok(ControlFlow::Continue(Run { excerpts, output, changes }))
    }

    /// Makes a call for each of some tags, and returns the results in order. After an error it starts no more, but
    /// waits for those in flight: the tidying up must come after them.
    async fn for_tags<T, F: Future<Output = Result<T, Error>>>(
        &self,
        numbers: std::ops::RangeFrom<usize>,
        call: impl Fn(usize) -> F,
    ) -> Result<Vec<T>, Error> {
        let failure = Cell::new(None);
        let numbers = (numbers.start..self.tags.len()).take_while(|_| failure.get().is_none());
        let calls = stream::iter(numbers).map(call).buffered(calls_at_once(&self.shared));
        let note_failure = |error| failure.set(failure.get().or(Some(error)));
        let results = calls.filter_map(async |result| result.map_err(note_failure).ok()).collect().await;
        failure.get().map_or(Ok(results), Err)
    }

    async fn read(&self, number: usize) -> Result<Excerpt, Error> {
        let tag = &self.tags[number];
        let needs = if self.meter.reading.values { Needs::Values } else { Needs::Entries };
        let terms = Terms { needs, origin: Origin::Transaction, deadline: self.deadline };
        let (meter, kept_bytes) = (self.meter.clone(), tag.kept_bytes.clone());
        let look = move |update: &mut Update| meter.excerpt(update, &kept_bytes);
        submit::run_on_trail(&self.shared, tag.keys.clone(), terms, Some(tag.trail.clone()), look).await?
    }

    /// Adds up the lengths of the values, without fetching them. So nobody waits for memory that could not help.
    async fn explain_refusal(&self) -> Result<Error, Error> {
        let measure = |number: usize| {
            let keys = self.tags[number].keys.clone();
            self.errand().call(keys, Needs::HEADER_ONLY, None, |update| update.bytes_of_keys())
        };
        let measured = self.for_tags(0.., measure).await;
        let total_bytes = measured
            .map_err(|error| if error == Error::Unknown { Error::Unavailable } else { error })?
            .into_iter()
            .sum();
        if total_bytes > UPDATE_BYTES_MAX {
            return Ok(TOO_MANY_BYTES);
        }
        (self.meter.reading.may_keep)(total_bytes);
        Ok(Reading::REFUSED)
    }

    fn apply<T>(
        &self,
        excerpts: &[Excerpt],
        change: &mut impl FnMut(&mut Update) -> T,
    ) -> Result<(T, Option<Changes>), Error> {
        let now = self.shared.context().clock.now();
        let (output, changes) = Update::run_across(excerpts.iter(), &self.directory, now, change)?;
        let bytes =
            |change: &KeyChange| if let KeyChange::Put { value, .. } = change { value.len() } else { 0 };
        let written_bytes: usize = changes.iter().flatten().flat_map(|tag| tag.iter()).map(bytes).sum();
        if written_bytes > UPDATE_BYTES_MAX { Err(TOO_MANY_BYTES) } else { Ok((output, changes)) }
    }

    async fn read_if_changed(&self, number: usize, read: &Excerpt) -> Result<Option<Box<Excerpt>>, Error> {
        let terms = Terms { needs: Needs::Versions, origin: Origin::Transaction, deadline: self.deadline };
        let look =
            submit::run(&self.shared, self.tags[number].keys.clone(), terms, |update| update.witnesses());
        if look.await? == read.witnesses() { Ok(None) } else { Ok(Some(Box::new(self.read(number).await?))) }
    }
}
