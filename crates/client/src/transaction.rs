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
//! A change that writes and depends on the time always runs a second time, once its intents have closed its keys. It
//! does so if it reads the time, and if one of its keys has a deadline. One that asks for the microsecond does so even if it
//! only reads. That run follows the [stamps](replica::Stamp) that the intents have met, and leaves its own beside them.
//!
//! A change that only reads usually writes nothing: it is enough that every key is still the same afterwards. An
//! error is an answer like any other. A run that fails has only read, and counts only if its keys were a snapshot.

mod attempt;
mod slow;

use std::any::Any;
use std::cell::Cell;
use std::ops::ControlFlow;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use futures::channel::oneshot;
use futures::future::{Either, select};
use futures::{StreamExt, stream};
use protocol::Timeline;
use replica::{PoolTime, Stamp};

pub use self::slow::run_slowly;
use crate::call::Trail;
use crate::error::Error;
use crate::line::Places;
use crate::meet::{Errand, Progress, calls_at_once};
use crate::recall::Recall;
use crate::shared::Shared;
use crate::types::{CALL_KEYS_MAX, UPDATE_BYTES_MAX, UPDATE_KEYS_MAX};
use crate::update::{Changes, Directory, Effects, Excerpt, KeyChange, LAPSED, Needs, PARTED, Update};

/// Others wait for a transaction this many times as long as they would for a silent box, and as its call has lasted.
const PATIENCE_FACTOR: u32 = 4;

/// After this many transactions from one [line](crate::line), a break of so many round trips gives other servers a chance.
const STREAK_MAX: u32 = 6;
const BREAK_ROUND_TRIPS: u32 = 12;
/// A line that gives way takes this break, which is long enough for two of its rivals'.
const GIVE_WAY_ROUND_TRIPS: u32 = 32;

/// A change that only reads takes intents once its keys have changed under it this often. They hold up every writer.
const SNAPSHOT_ROUNDS_MAX: usize = 8;
/// So it does once it has looked for this share of its time, for among transactions each look waits for a gap on each key.
const SNAPSHOT_SHARE: u32 = 16;
/// After this share of its time, any change stops waiting for gaps even in the middle of a look.
const GAPS_SHARE: u32 = 4;

const TOO_MANY_KEYS: Error = Error::Invalid("an update names from 1 to 4096 keys; split it into several");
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
    /// For a change of which nothing is known.
    pub fn all() -> Reading {
        Reading { values: true, may_write: true, may_keep: Box::new(|_| true) }
    }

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
    /// Its part of the meter's total.
    kept_bytes: Rc<Cell<usize>>,
    trail: Trail,
}

/// A run of the change.
struct Run<T> {
    output: Result<T, Error>,
    /// `None` if it has only read.
    changes: Option<Changes>,
    /// It was told this microsecond, which all its buckets must get.
    stamp: Option<Stamp>,
    /// It has a stamp, or changes that depend on the time, so it counts only if its keys were closed when it ran.
    must_close: bool,
}

/// What has been read of each tag, and the run on that.
type FirstRun<T> = (Vec<Excerpt>, Run<T>);

/// The number of a tag whose keys have changed, and how they are now.
type Newer = (usize, Box<Excerpt>);

struct Coordinator {
    shared: Rc<Shared>,
    deadline: Time,
    began: Time,
    /// When it had done waiting in line.
    began_work: Cell<Time>,
    began_ms: u64,
    /// What its calls count as having waited.
    waited: Duration,
    /// That of the present attempt, and of all that it has read.
    timeline: Cell<Timeline>,
    /// The first has the anchor. They are sorted, so transactions on the same two tags queue at the first of them.
    tags: Vec<Tag>,
    directory: Rc<Directory>,
    meter: Rc<Meter>,
    progress: Progress,
    is_slow: bool,
    /// It has given up reading in the gaps between other transactions, and would not find one for its anchor either.
    is_starved: Cell<bool>,
    /// The last run of its change has put a value. Nothing else needs the room that a full pool lacks.
    puts: Cell<bool>,
    /// The latest stamp that its intents have met.
    stamp: Cell<Option<Stamp>>,
    recall: Option<Recall>,
}

/// Sorts distinct keys into tags, and checks the limits.
pub fn group(mut keys: Vec<Bytes>) -> Result<Vec<Vec<Bytes>>, Error> {
    keys.sort_unstable_by(|one, other| (layout::tag(one), one).cmp(&(layout::tag(other), other)));
    keys.dedup();
    let tags = keys.chunk_by(|one, next| layout::tag(one) == layout::tag(next));
    if keys.is_empty() || keys.len() > UPDATE_KEYS_MAX || tags.clone().any(|tag| tag.len() > CALL_KEYS_MAX) {
        return Err(TOO_MANY_KEYS);
    }
    Ok(tags.map(<[_]>::to_vec).collect())
}

/// Runs `change` on the keys of several `tags`. Its caller has `waited` in earlier ones. It has a task of its own, which goes on to tidy up after the answer.
pub async fn run<T: 'static>(
    shared: &Rc<Shared>,
    tags: Vec<Vec<Bytes>>,
    reading: Reading,
    (waited, deadline): (Duration, Time),
    recall: Option<Recall>,
    mut change: impl FnMut(&mut Update) -> T + 'static,
) -> Result<T, Error> {
    let change: AnyChange = Box::new(move |update| Box::new(change(update)));
    let coordinator =
        Coordinator { recall, waited, ..Coordinator::new(shared, tags, reading, (waited, deadline)) };
    let output = start(shared, coordinator, change).await.unwrap_or(Err(Error::Unknown))?;
    Ok(*output.downcast().expect("it is what the change has returned"))
}

/// A change with no type of its own. Otherwise the whole coordinator would be compiled again for each closure.
type AnyChange = Box<dyn FnMut(&mut Update) -> Box<dyn Any>>;

fn start(
    shared: &Rc<Shared>,
    coordinator: Coordinator,
    mut change: AnyChange,
) -> oneshot::Receiver<Result<Box<dyn Any>, Error>> {
    let (answer, outcome) = oneshot::channel();
    shared.context().stats().transactions += 1;
    shared.spawn_awaited(async move {
        let outcome = loop {
            match coordinator.run(&mut change).await {
                Err(Reading::REFUSED) => match coordinator.check_length().await {
                    Ok(()) => {}
                    Err(error) => break Err(error),
                },
                outcome => break outcome.map_err(|error| coordinator.explain(error)),
            }
        };
        drop((change, coordinator));
        _ = answer.send(outcome);
    });
    outcome
}

/// Replaces the excerpts of some tags by newer ones. Returns whether there were any.
fn refresh(excerpts: &mut [Excerpt], newer: impl IntoIterator<Item = Newer>) -> bool {
    newer.into_iter().map(|(number, newer)| excerpts[number] = *newer).count() > 0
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
    fn new(
        shared: &Rc<Shared>,
        tags: Vec<Vec<Bytes>>,
        reading: Reading,
        (waited, deadline): (Duration, Time),
    ) -> Coordinator {
        let numbered = tags.iter().enumerate();
        let directory = numbered.flat_map(|(number, keys)| keys.iter().map(move |key| (key.clone(), number)));
        let directory = Rc::new(directory.collect());
        let tag = |keys| Tag { keys, kept_bytes: Rc::default(), trail: Trail::default() };
        Coordinator {
            shared: shared.clone(),
            deadline,
            began: shared.host().now(),
            began_work: shared.host().now().into(),
            waited: Duration::ZERO,
            // It keeps its caller's age, so that in the end it is the oldest.
            began_ms: shared.context().clock.now().unix_ms().saturating_sub(waited.as_millis() as u64),
            timeline: shared.node.map().timeline.into(),
            tags: tags.into_iter().map(tag).collect(),
            directory,
            meter: Rc::new(Meter { reading, total_bytes: Cell::new(0) }),
            progress: Progress::default(),
            is_slow: false,
            is_starved: Cell::new(false),
            puts: Cell::new(false),
            stamp: Cell::new(None),
            recall: None,
        }
    }

    fn errand(&self) -> Errand<'_> {
        Errand::new(&self.shared, self.deadline)
            .of_coordinator(&self.progress, self.is_slow)
            .within(self.timeline.get())
            .after(self.waited)
    }

    /// In a full pool a writer's time goes in waiting for room, and for rivals that do. Whichever of its calls then has too
    /// little time knows nothing of that. Each of these errors says that nothing was applied.
    fn explain(&self, error: Error) -> Error {
        let is_late =
            matches!(error, Error::Unavailable | Error::Reclaiming) && self.progress.was_held_up.get();
        let is_full = self.shared.was_full_at.get().is_some_and(|at| at >= self.began);
        if is_late && is_full && self.puts.get() { Error::Full } else { error }
    }

    async fn run<T>(&self, change: &mut impl FnMut(&mut Update) -> T) -> Result<T, Error> {
        let keys = || self.tags.iter().flat_map(|tag| &tag.keys);
        let mut first_run = None;
        if !(self.meter.reading.may_write && self.shared.lines.have_writer(keys())) {
            match self.read_and_run(change).await {
                Ok(ControlFlow::Break(output)) => return output,
                Ok(ControlFlow::Continue(run)) => first_run = Some(run),
                Err(Error::Unknown | LAPSED) => {}
                Err(error) => return Err(error),
            }
        }
        let places = self.shared.lines.join(keys()).ok_or(Error::Unavailable)?;
        if !places.is_first() {
            first_run = None;
            self.progress.was_held_up.set(true);
            self.await_turn(&places).await?;
        }
        // It may be waiting for boxes that those behind it do not need. Otherwise they would only be more rivals.
        let step_aside = async {
            let patience = || self.shared.context().suspect_after() * PATIENCE_FACTOR * 2;
            while !self.progress.is_stuck_during(self.shared.host().sleep(patience())).await {}
            places.step_aside();
            std::future::pending().await
        };
        let attempts = self.keep_trying(first_run, &places, change);
        select(pin!(attempts), pin!(step_aside)).await.factor_first().0
    }

    async fn await_turn(&self, places: &Places<'_>) -> Result<(), Error> {
        let host = self.shared.host();
        let (joined_at, time_left) = (host.now(), self.errand().time_left()?);
        let turn = host.timeout(time_left * 3 / 4, places.turn()).await;
        if host.now() < joined_at + time_left / 4 {
            places.note_short_wait();
        }
        let take_a_break = async |round_trips| {
            let pause = self.shared.context().round_trip.get() * round_trips;
            host.sleep(pause.min(self.errand().time_left()? / 4)).await;
            Ok::<_, Error>(())
        };
        match turn {
            Some(_) if places.should_give_way(host.now() - self.began) => {
                take_a_break(GIVE_WAY_ROUND_TRIPS).await?
            }
            Some(streak) if streak.is_multiple_of(STREAK_MAX) => take_a_break(BREAK_ROUND_TRIPS).await?,
            Some(_) => {}
            None if places.find_overload() => return Err(Error::Unavailable),
            None => places.step_aside(),
        }
        self.began_work.set(host.now());
        Ok(())
    }

    async fn keep_trying<T>(
        &self,
        mut first_run: Option<FirstRun<T>>,
        places: &Places<'_>,
        change: &mut impl FnMut(&mut Update) -> T,
    ) -> Result<T, Error> {
        loop {
            self.errand().time_left()?;
            let attempt = async {
                let (excerpts, run) = match first_run.take() {
                    Some(run) => run,
                    None => {
                        self.timeline.set(self.shared.node.map().timeline);
                        match self.read_and_run(change).await? {
                            ControlFlow::Break(output) => return Ok(Some(output)),
                            ControlFlow::Continue(run) => run,
                        }
                    }
                };
                if run.writes() {
                    places.note_write();
                }
                self.attempt(excerpts, run, change).await
            };
            match attempt.await {
                Ok(Some(outcome)) => return outcome,
                // No commit has been sent, so whatever became of that write, the transaction has not happened.
                Ok(None) | Err(Error::Unknown | PARTED | LAPSED) => {
                    self.shared.context().stats().transactions_repeated += 1
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Breaks with the output if the change only reads, and needs no intents.
    async fn read_and_run<T>(
        &self,
        change: &mut impl FnMut(&mut Update) -> T,
    ) -> Result<ControlFlow<Result<T, Error>, FirstRun<T>>, Error> {
        let (host, patience) = (self.shared.host(), self.errand().time_left()? / GAPS_SHARE);
        let is_starved = async {
            host.sleep(patience).await;
            while !self.progress.is_pausing() {
                host.sleep(self.shared.context().suspect_after()).await;
            }
        };
        if let Either::Left((outcome, _)) = select(pin!(self.read_in_gaps(change)), pin!(is_starved)).await {
            return outcome;
        }
        self.is_starved.set(true);
        // What lies beside an intent may be out of date. But each key is checked again as it gets one of its own.
        let needs = Needs::Intents { values: self.meter.reading.values, notes: false };
        let excerpts = self.for_each(0..self.tags.len(), |number| self.read_for(needs, number)).await?;
        let run = self.apply(&excerpts, change).await;
        Ok(ControlFlow::Continue((excerpts, run)))
    }

    /// The same, but it reads each key only while no other transaction is about to change it.
    async fn read_in_gaps<T>(
        &self,
        change: &mut impl FnMut(&mut Update) -> T,
    ) -> Result<ControlFlow<Result<T, Error>, FirstRun<T>>, Error> {
        let numbers = || 0..self.tags.len();
        let looks_until = self.shared.host().now() + self.errand().time_left()? / SNAPSHOT_SHARE;
        let mut excerpts = self.for_each(numbers(), |number| self.read(number)).await?;
        let mut run = self.apply(&excerpts, change).await;
        for _ in 0..SNAPSHOT_ROUNDS_MAX {
            if run.writes() {
                break;
            }
            let newer =
                self.for_each(numbers(), |number| self.read_if_changed(number, &excerpts[number])).await?;
            // If none has changed, all keys were as they were read at the instant at which the change ran.
            if !refresh(&mut excerpts, newer.into_iter().flatten()) {
                return Ok(ControlFlow::Break(run.output));
            }
            run = self.apply(&excerpts, change).await;
            if self.shared.host().now() > looks_until {
                break;
            }
        }
        self.is_starved.update(|is_starved| is_starved || !run.writes());
        Ok(ControlFlow::Continue((excerpts, run)))
    }

    /// Makes a call for each of some items, and returns the results in order. After an error it starts no more, but
    /// waits for those in flight: the tidying up must come after them.
    async fn for_each<Item, T, F: Future<Output = Result<T, Error>>>(
        &self,
        items: impl IntoIterator<Item = Item>,
        call: impl Fn(Item) -> F,
    ) -> Result<Vec<T>, Error> {
        let failure = Cell::new(None);
        let items = items.into_iter().take_while(|_| failure.get().is_none());
        let calls = stream::iter(items).map(call).buffered(calls_at_once(&self.shared));
        let note_failure = |error| failure.set(failure.get().or(Some(error)));
        let results = calls.filter_map(async |result| result.map_err(note_failure).ok()).collect().await;
        failure.get().map_or(Ok(results), Err)
    }

    async fn read(&self, number: usize) -> Result<Excerpt, Error> {
        self.read_for(if self.meter.reading.values { Needs::Values } else { Needs::Entries }, number).await
    }

    async fn read_for(&self, needs: Needs, number: usize) -> Result<Excerpt, Error> {
        let tag = &self.tags[number];
        let (meter, kept_bytes) = (self.meter.clone(), tag.kept_bytes.clone());
        let look = move |update: &mut Update| meter.excerpt(update, &kept_bytes);
        self.errand().call_past_rivals(&tag.keys, needs, Some(&tag.trail), None, look).await
    }

    async fn read_if_changed(&self, number: usize, read: &Excerpt) -> Result<Option<Newer>, Error> {
        let look = |update: &mut Update| Ok(update.witnesses());
        let keys = &self.tags[number].keys;
        let witnesses = self.errand().call_past_rivals(keys, Needs::Versions, None, None, look).await?;
        if witnesses == read.witnesses() {
            return Ok(None);
        }
        Ok(Some((number, Box::new(self.read(number).await?))))
    }

    /// For values that seemed too long to keep. Adds up their lengths, without fetching them, so that nobody waits for
    /// memory that could not help. If it finds nothing wrong, the transaction may begin again.
    async fn check_length(&self) -> Result<(), Error> {
        let measure_tag = async |tag: &Tag| {
            let look = |update: &mut Update| Ok((update.versions(), update.bytes_of_keys()));
            match self.errand().call_past_rivals(&tag.keys, Needs::Entries, None, None, look).await {
                Err(Error::Unknown | LAPSED) => Err(Error::Unavailable),
                measured => measured,
            }
        };
        let mut before = Vec::new();
        loop {
            self.errand().time_left()?;
            let now = self.for_each(&self.tags, measure_tag).await?;
            let total_bytes = now.iter().map(|(_, bytes)| bytes).sum();
            if total_bytes <= UPDATE_BYTES_MAX {
                self.tags.iter().for_each(|tag| tag.kept_bytes.set(0));
                self.meter.total_bytes.set(0);
                return if (self.meter.reading.may_keep)(total_bytes) {
                    Ok(())
                } else {
                    Err(Reading::REFUSED)
                };
            }
            // A value that moves from one tag to another may be counted twice. Those that stood still were there together.
            let steady = now.iter().zip(&before).filter(|(now, before)| now == before);
            if steady.map(|((_, bytes), _)| bytes).sum::<usize>() > UPDATE_BYTES_MAX {
                return Err(TOO_MANY_BYTES);
            }
            before = now;
        }
    }

    async fn apply<T>(&self, excerpts: &[Excerpt], change: &mut impl FnMut(&mut Update) -> T) -> Run<T> {
        self.apply_at(self.agreed_time().await, excerpts, change)
    }

    /// The time for a run. A dispute between clocks may have begun since its keys were read.
    async fn agreed_time(&self) -> PoolTime {
        let clock = &self.shared.context().clock;
        let mut now = clock.now();
        if now.is_vague() {
            Box::pin(clock.await_agreement(self.began, self.deadline)).await;
            now = clock.now();
        }
        now.after(now.heed(self.stamp.get()))
    }

    fn apply_at<T>(
        &self,
        now: PoolTime,
        excerpts: &[Excerpt],
        change: impl FnOnce(&mut Update) -> T,
    ) -> Run<T> {
        let change = |update: &mut Update| (change(update), update.has_told_time());
        let bytes =
            |change: &KeyChange| if let KeyChange::Put { value, .. } = change { value.len() } else { 0 };
        let written_bytes =
            |changes: &Changes| changes.iter().flat_map(|tag| tag.iter()).map(bytes).sum::<usize>();
        let outcome = Update::run_across(excerpts.iter(), &self.directory, now, change);
        let is_put = |change: &KeyChange| matches!(change, KeyChange::Put { .. });
        let puts = |changes: &Changes| changes.iter().any(|tag| tag.iter().any(is_put));
        self.puts.set(matches!(&outcome, Ok((_, Effects { changes: Some(changes), .. })) if puts(changes)));
        match outcome {
            Ok((_, Effects { changes: Some(changes), .. })) if written_bytes(&changes) > UPDATE_BYTES_MAX => {
                Run::failed(TOO_MANY_BYTES)
            }
            Ok(((output, told_time), Effects { changes, stamp })) => {
                let rests_on_time = told_time || excerpts.iter().any(Excerpt::has_deadline);
                let must_close = stamp.is_some() || (rests_on_time && changes.is_some());
                Run { output: Ok(output), changes, stamp, must_close }
            }
            Err(error) => Run::failed(error),
        }
    }
}

impl<T> Run<T> {
    fn failed(error: Error) -> Run<T> {
        Run { output: Err(error), changes: None, stamp: None, must_close: false }
    }

    fn writes(&self) -> bool {
        self.changes.is_some() || self.stamp.is_some()
    }
}
