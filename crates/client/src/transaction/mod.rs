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
mod fold;
pub(crate) mod joint;
pub(crate) mod line;
pub(crate) mod member;
mod precedence;
mod slow;
mod turn;

use std::cell::{Cell, RefCell};
use std::ops::ControlFlow;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use futures::future::{Either, OptionFuture, select};
use futures::{StreamExt, stream};
use protocol::Timeline;
use replica::{PoolTime, Stamp};

use self::member::Member;
pub use self::member::Reading;
pub use self::slow::run_slowly;
pub use self::turn::run;
use crate::error::Error;
use crate::intents::meet::{Errand, Progress, calls_at_once};
use crate::recall::Recall;
use crate::shared::Shared;
use crate::types::{CALL_KEYS_MAX, UPDATE_BYTES_MAX, UPDATE_KEYS_MAX};
use crate::update::{
    BLOCKED, Changes, Directory, Effects, Excerpt, KeyChange, LAPSED, Needs, PARTED, Update,
};
use crate::write::call::Trail;

/// Others wait for a transaction this many times as long as they would for a silent box, and as its call has lasted.
const PATIENCE_FACTOR: u32 = 4;

/// A folded transaction does without some members once it has waited for their keys so many times as long as for a box.
const STALLS_MAX: u32 = 8;
/// One of so few tags waits for rivals this many times as long, for its members all want much the same keys.
const FEW_TAGS: usize = 5;
const CONTESTED_FACTOR: u32 = 8;

/// A folded transaction of so many tags has their calls made at their homes.
const SPREAD_TAGS_MIN: usize = 8;
/// Another thread copies no more than this for it, because the meter cannot be asked there.
const PARCEL_BYTES_MAX: usize = 8 << 10;

/// A change that only reads takes intents once its keys have changed under it this often. They hold up every writer.
const SNAPSHOT_ROUNDS_MAX: usize = 8;
/// So it does once it has looked for this share of its time, for among transactions each look waits for a gap on each key.
const SNAPSHOT_SHARE: u32 = 16;
/// After this share of its time, any change stops waiting for gaps even in the middle of a look.
const GAPS_SHARE: u32 = 4;

const TOO_MANY_KEYS: Error = Error::Invalid("an update names from 1 to 16384 keys; split it into several");
const TOO_MANY_BYTES: Error = Error::Invalid(
    "an update across tags reads at most 16 MiB and writes at most 16 MiB; split it into several",
);

/// The keys of some members keep the others waiting. No caller sees this.
const STALLED: Error = Error::Invalid("a folded transaction waits for some of its members");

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
    /// Its last call is in flight, or has failed.
    is_awaited: Cell<bool>,
}

/// A run of the change.
struct Run<T> {
    output: Result<T, Error>,
    /// `None` if it has only read.
    changes: Option<Changes>,
    /// It was told this microsecond, which all its buckets must get.
    stamp: Option<Stamp>,
    rests_on_time: bool,
    /// See [`Update::supersede`]. Intents do that anyway.
    supersedes: bool,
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
    began_work: Time,
    began_ms: u64,
    /// What its calls count as having waited.
    waited: Duration,
    /// That of the present attempt, and of all that it has read.
    timeline: Cell<Timeline>,
    /// The first has the anchor. Unless it is folded they are sorted, so that transactions on the same two tags queue at the first.
    tags: Vec<Tag>,
    directory: Rc<Directory>,
    meter: Rc<Meter>,
    progress: Progress,
    is_slow: bool,
    /// It has given up reading in the gaps between other transactions, and would not find one for its anchor either.
    is_starved: Cell<bool>,
    /// Those whose changes its commit would carry.
    writers: RefCell<Vec<Rc<Member>>>,
    /// The numbers of each member's tags. Empty unless it is [folded](fold).
    tags_of_members: Vec<Vec<usize>>,
    /// How many calls on its tags have succeeded.
    calls_done: Cell<u64>,
    /// The latest stamp that its intents have met.
    stamp: Cell<Option<Stamp>>,
    /// An older transaction waits for one of its buckets, and has [precedence].
    has_senior: Cell<bool>,
    /// Its attempt has all its intents, which now keep its rivals out.
    has_intents: Cell<bool>,
    /// That of a slow transaction, which has no members.
    recall: Option<Recall>,
    is_joint: bool,
}

/// A transaction keeps the age of a caller that has `waited` before, so that in the end it is the oldest.
fn began_ms(shared: &Shared, waited: Duration) -> u64 {
    shared.context().clock.now().unix_ms().saturating_sub(waited.as_millis() as u64)
}

/// Sorts distinct keys into tags, and checks the limits.
pub fn group(keys: Vec<Bytes>) -> Result<Vec<Vec<Bytes>>, Error> {
    let tags = sort_into_tags(keys);
    let lengths = || tags.iter().map(Vec::len);
    if !(1..=UPDATE_KEYS_MAX).contains(&lengths().sum()) || lengths().any(|length| length > CALL_KEYS_MAX) {
        return Err(TOO_MANY_KEYS);
    }
    Ok(tags)
}

fn sort_into_tags(mut keys: Vec<Bytes>) -> Vec<Vec<Bytes>> {
    keys.sort_unstable_by(|one, other| (layout::tag(one), one).cmp(&(layout::tag(other), other)));
    keys.dedup();
    keys.chunk_by(|one, next| layout::tag(one) == layout::tag(next)).map(<[_]>::to_vec).collect()
}

fn directory_of(tags: &[Vec<Bytes>]) -> Rc<Directory> {
    let numbered = tags.iter().enumerate();
    Rc::new(numbered.flat_map(|(number, keys)| keys.iter().map(move |key| (key.clone(), number))).collect())
}

/// Replaces the excerpts of some tags by newer ones. Returns whether there were any.
fn refresh(excerpts: &mut [Excerpt], newer: impl IntoIterator<Item = Newer>) -> bool {
    newer.into_iter().map(|(number, newer)| excerpts[number] = *newer).count() > 0
}

impl Meter {
    /// Calls take memory too, which an update that only waits in line has no need of.
    fn may_begin(&self) -> Result<(), Error> {
        (self.reading.may_keep)(self.total_bytes.get()).then_some(()).ok_or(Reading::REFUSED)
    }

    /// Takes an excerpt in place of the tag's last one, which had `kept_bytes`.
    fn excerpt(&self, update: &Update, kept_bytes: &Cell<usize>) -> Result<Excerpt, Error> {
        self.count(update.bytes_of_keys(), kept_bytes).map(|()| update.excerpt(self.reading.values))
    }

    fn count(&self, bytes: usize, kept_bytes: &Cell<usize>) -> Result<(), Error> {
        if self.reading.values {
            let total_bytes = self.total_bytes.get() - kept_bytes.replace(bytes) + bytes;
            self.total_bytes.set(total_bytes);
            if total_bytes > UPDATE_BYTES_MAX || !(self.reading.may_keep)(total_bytes) {
                return Err(Reading::REFUSED);
            }
        }
        Ok(())
    }
}

impl Coordinator {
    fn new(shared: &Rc<Shared>, tags: Vec<Vec<Bytes>>, reading: Reading, deadline: Time) -> Coordinator {
        Coordinator {
            directory: directory_of(&tags),
            ..Coordinator::of_tags(shared, tags, reading, deadline)
        }
    }

    /// Without a directory, so no change can run across its tags.
    fn of_tags(shared: &Rc<Shared>, tags: Vec<Vec<Bytes>>, reading: Reading, deadline: Time) -> Coordinator {
        let tag =
            |keys| Tag { keys, kept_bytes: Rc::default(), trail: Trail::default(), is_awaited: false.into() };
        Coordinator {
            shared: shared.clone(),
            deadline,
            began: shared.host().now(),
            began_work: shared.host().now(),
            began_ms: began_ms(shared, Duration::ZERO),
            waited: Duration::ZERO,
            timeline: shared.node.map().timeline.into(),
            tags: tags.into_iter().map(tag).collect(),
            directory: Rc::default(),
            meter: Rc::new(Meter { reading, total_bytes: Cell::new(0) }),
            progress: Progress::default(),
            is_slow: false,
            is_starved: Cell::new(false),
            writers: RefCell::default(),
            tags_of_members: Vec::new(),
            calls_done: Cell::new(0),
            stamp: Cell::new(None),
            has_senior: Cell::new(false),
            has_intents: Cell::new(false),
            recall: None,
            is_joint: false,
        }
    }

    fn errand(&self) -> Errand<'_> {
        let began_ms = if self.takes_precedence() { 0 } else { self.began_ms };
        Errand::new(&self.shared, self.deadline)
            .of_coordinator(&self.progress, began_ms, self.is_slow)
            .within(self.timeline.get())
            .after(self.waited)
            .spread(self.is_spread())
    }

    /// Whether its calls are made at the homes of their keys.
    fn is_spread(&self) -> bool {
        self.is_joint
            || !self.meter.reading.may_write
            || (self.is_folded() && self.tags.len() >= SPREAD_TAGS_MIN)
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

    fn is_folded(&self) -> bool {
        !self.tags_of_members.is_empty()
    }

    fn is_late(&self, member: &Member) -> bool {
        member.is_late_at(self.shared.host().now(), self.shared.context().round_trip.get())
    }

    /// Makes a call on some tags, and notes whether they have answered.
    async fn call_on<T>(
        &self,
        tags: &[usize],
        call: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        tags.iter().for_each(|&number| self.tags[number].is_awaited.set(true));
        let output = call.await?;
        tags.iter().for_each(|&number| self.tags[number].is_awaited.set(false));
        self.calls_done.update(|count| count + 1);
        Ok(output)
    }

    /// For each member, whether one of its tags is awaited.
    fn members_held_up(&self) -> impl Iterator<Item = bool> {
        self.tags_of_members.iter().map(|tags| tags.iter().any(|&number| self.tags[number].is_awaited.get()))
    }

    /// Does `work`, unless only some members' keys keep it waiting for long. Then it is dropped, and is [`STALLED`].
    async fn unless_stalled<T>(&self, work: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        if !self.is_folded() {
            return work.await;
        }
        let watch = async {
            // Several short sleeps, so that a pause of this process is not taken for a stall.
            let mut stalls = 0;
            let is_contested = || self.tags.len() <= FEW_TAGS && self.progress.was_held_up.get();
            while stalls < STALLS_MAX * if is_contested() { CONTESTED_FACTOR } else { 1 } {
                let before = self.calls_done.get();
                self.shared.host().sleep(self.shared.context().patience()).await;
                let held_up = || self.members_held_up().filter(|&is_held_up| is_held_up).count();
                let is_stalled =
                    self.calls_done.get() == before && (1..self.tags_of_members.len()).contains(&held_up());
                stalls = if is_stalled { stalls + 1 } else { 0 };
            }
            Err(STALLED)
        };
        select(pin!(work), pin!(watch)).await.factor_first().0
    }

    /// Makes attempts for `members`, who have the turn in their lines, until one counts.
    async fn take_turn<T>(
        &self,
        members: &[Rc<Member>],
        first_run: Option<FirstRun<T>>,
        change: &impl AsyncFn(&[Excerpt]) -> Run<T>,
    ) -> Result<T, Error> {
        // It may be waiting for boxes that those behind it do not need. Otherwise they would only be more rivals.
        let step_aside = async {
            let patience = || self.shared.context().suspect_after() * PATIENCE_FACTOR * 2;
            while !self.progress.is_stuck_during(self.shared.host().sleep(patience())).await {}
            members.iter().for_each(|member| self.shared.lines.leave(member));
            std::future::pending().await
        };
        let attempts = self.in_order(self.keep_trying(first_run, change));
        select(pin!(attempts), pin!(step_aside)).await.factor_first().0
    }

    /// Does `work`, and keeps its [place](precedence) among other servers' transactions meanwhile.
    async fn in_order<T>(&self, work: impl Future<Output = T>) -> T {
        select(pin!(work), pin!(self.keep_place())).await.factor_first().0
    }

    async fn keep_trying<T>(
        &self,
        mut first_run: Option<FirstRun<T>>,
        change: &impl AsyncFn(&[Excerpt]) -> Run<T>,
    ) -> Result<T, Error> {
        loop {
            self.errand().time_left()?;
            let mut has_tried = false;
            let attempt = async {
                let (excerpts, run) = match first_run.take() {
                    Some(run) => run,
                    None => {
                        self.timeline.set(self.shared.node.map().timeline);
                        match self.unless_stalled(self.read_and_run(change)).await? {
                            ControlFlow::Break(output) => return Ok(Some(output)),
                            ControlFlow::Continue(run) => run,
                        }
                    }
                };
                if self.await_seniors().await? {
                    // What it has read is out of date.
                    return Ok(None);
                }
                has_tried = true;
                self.attempt(excerpts, run, change).await
            };
            let outcome = attempt.await;
            self.has_intents.set(false);
            match outcome {
                Ok(Some(outcome)) => return outcome,
                // No commit has been sent, so whatever became of that write, the transaction has not happened.
                Ok(None) | Err(Error::Unknown | PARTED | LAPSED) => {
                    self.shared.context().stats().transactions_repeated += u64::from(has_tried)
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Breaks with the output if the change only reads, and needs no intents.
    async fn read_and_run<T>(
        &self,
        change: &impl AsyncFn(&[Excerpt]) -> Run<T>,
    ) -> Result<ControlFlow<Result<T, Error>, FirstRun<T>>, Error> {
        self.meter.may_begin()?;
        let (host, patience) = (self.shared.host(), self.errand().time_left()? / GAPS_SHARE);
        // Its time in line counts too.
        let patience = patience.saturating_sub(host.now() - self.began);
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
        let run = change(&excerpts).await;
        Ok(ControlFlow::Continue((excerpts, run)))
    }

    /// The same, but it reads each key only while no other transaction is about to change it.
    async fn read_in_gaps<T>(
        &self,
        change: &impl AsyncFn(&[Excerpt]) -> Run<T>,
    ) -> Result<ControlFlow<Result<T, Error>, FirstRun<T>>, Error> {
        let numbers = || 0..self.tags.len();
        let looks_until = self.shared.host().now() + self.errand().time_left()? / SNAPSHOT_SHARE;
        let mut excerpts = self.for_each(numbers(), |number| self.read(number)).await?;
        let mut run = change(&excerpts).await;
        for _ in 0..SNAPSHOT_ROUNDS_MAX {
            if run.writes() {
                break;
            }
            let newer = self
                .for_each(numbers(), |it| self.read_if_changed(it, &excerpts[it], run.supersedes))
                .await?;
            // If none has changed, all keys were as they were read at the instant at which the change ran.
            if !refresh(&mut excerpts, newer.into_iter().flatten()) {
                return Ok(ControlFlow::Break(run.output));
            }
            run = change(&excerpts).await;
            if self.shared.host().now() + (self.began_work - self.began) > looks_until {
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
        let values = self.meter.reading.values;
        let pack = move |update: &mut Update| {
            let is_short = !values || update.bytes_of_keys() <= PARCEL_BYTES_MAX;
            is_short.then(|| update.parcel(values)).ok_or(BLOCKED)
        };
        if self.is_spread()
            && let Some(parcel) =
                self.call_on(&[number], self.errand().try_at_home(&tag.keys, needs, pack)).await?
        {
            let excerpt = Excerpt::from(parcel);
            return self.meter.count(excerpt.bytes_of_keys(), &tag.kept_bytes).map(|()| excerpt);
        }
        let (meter, kept_bytes) = (self.meter.clone(), tag.kept_bytes.clone());
        let look = move |update: &mut Update| meter.excerpt(update, &kept_bytes);
        let call = self.errand().call_past_rivals(&tag.keys, needs, Some(&tag.trail), None, look);
        self.call_on(&[number], Box::pin(call)).await
    }

    async fn read_if_changed(
        &self,
        number: usize,
        read: &Excerpt,
        supersedes: bool,
    ) -> Result<Option<Newer>, Error> {
        let look = move |update: &mut Update| {
            supersedes.then(|| update.supersede());
            Ok(update.witnesses())
        };
        // A state that is written again must be whole.
        let needs = if supersedes { Needs::Entries } else { Needs::Versions };
        let keys = &self.tags[number].keys;
        let look_twice = async {
            let at_home = self.is_spread().then(|| self.errand().try_at_home(keys, needs, look));
            match OptionFuture::from(at_home).await.transpose()?.flatten() {
                Some(witnesses) => Ok(witnesses),
                None => Box::pin(self.errand().call_past_rivals(keys, needs, None, None, look)).await,
            }
        };
        let witnesses = self.call_on(&[number], look_twice).await?;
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
        self.tags.iter().for_each(|tag| tag.kept_bytes.set(0));
        self.meter.total_bytes.set(0);
        self.meter.may_begin()?;
        let mut before = Vec::new();
        loop {
            self.errand().time_left()?;
            let now = self.for_each(&self.tags, measure_tag).await?;
            let total_bytes = now.iter().map(|(_, bytes)| bytes).sum();
            if total_bytes <= UPDATE_BYTES_MAX {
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
}

impl<T> Run<T> {
    fn of(
        excerpts: &[Excerpt],
        directory: &Rc<Directory>,
        now: PoolTime,
        change: impl FnOnce(&mut Update) -> T,
    ) -> Run<T> {
        // A change that panics may have read it.
        let mut told_time = true;
        let change = |update: &mut Update| {
            let output = change(update);
            told_time = update.has_told_time();
            output
        };
        let (output, Effects { changes, stamp, supersedes }) =
            match Update::run_across(excerpts.iter(), directory, now, change) {
                Ok((output, effects)) => (Ok(output), effects),
                Err(error) => (Err(error), Effects::default()),
            };
        let rests_on_time = told_time || excerpts.iter().any(Excerpt::has_deadline);
        Run { output, changes, stamp, rests_on_time, supersedes }.within_limit()
    }

    fn within_limit(self) -> Run<T> {
        if self.values().map(Bytes::len).sum::<usize>() <= UPDATE_BYTES_MAX {
            return self;
        }
        Run { output: Err(TOO_MANY_BYTES), changes: None, stamp: None, ..self }
    }

    fn values(&self) -> impl Iterator<Item = &Bytes> {
        let changes = self.changes.iter().flatten().flat_map(|tag| tag.iter());
        changes
            .filter_map(|change| if let KeyChange::Put { value, .. } = change { Some(value) } else { None })
    }

    fn puts(&self) -> bool {
        self.values().next().is_some()
    }

    fn writes(&self) -> bool {
        self.changes.is_some() || self.stamp.is_some()
    }

    /// It has a stamp, or changes that depend on the time, so it counts only if its keys were closed when it ran.
    fn must_close(&self) -> bool {
        self.stamp.is_some() || (self.rests_on_time && self.changes.is_some())
    }
}
