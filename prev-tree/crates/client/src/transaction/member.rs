//! One caller's update across tags, as it waits in [line](crate::transaction::line) and as others run it in their transaction.

use std::any::Any;
use std::cell::{Cell, RefCell};
use std::task::Waker;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;

use crate::error::Error;
use crate::recall::Recall;
use crate::update::Update;

/// One transaction runs at most this many members. Each that writes a key needs a version of one step.
pub const MEMBERS_MAX: usize = 250;
/// It names at most this many keys for them, repeats included.
pub const FOLDED_KEYS_MAX: usize = 8 * MEMBERS_MAX;
/// An update of more keys has a transaction to itself, whose intents go in waves.
pub const MEMBER_KEYS_MAX: usize = 32;

/// A member needs this share of its time, and this many round trips, to be left for the commit.
const COMMIT_SHARE: u32 = 16;
const COMMIT_ROUND_TRIPS: u32 = 8;

/// How much an update across tags reads.
#[doc(hidden)]
pub struct Reading {
    /// If not, the change may ask for versions, kinds and lengths, and may put and delete. Anything else panics.
    pub values: bool,
    /// If not, the change only compares versions with earlier ones. It may then read what has yet to get its version.
    pub tells_versions: bool,
    /// If not, it does not wait in line behind writers, unless its keys keep changing.
    pub may_write: bool,
    /// Asked before the first call, and before values are kept, with their length so far. If it says no, the update
    /// fails with [`Reading::REFUSED`], after asking once more for all that it needs.
    pub may_keep: Box<dyn Fn(usize) -> bool>,
}

impl Reading {
    /// For a change of which nothing is known.
    pub fn all() -> Reading {
        Reading { values: true, tells_versions: true, may_write: true, may_keep: Box::new(|_| true) }
    }

    /// The update is within the limits, but its caller has no memory for it now.
    pub const REFUSED: Error = Error::Invalid("no memory was granted for the values of an update");
}

/// A change with no type of its own. Otherwise the whole coordinator would be compiled again for each closure.
pub type AnyChange = Box<dyn FnMut(&mut Update) -> Box<dyn Any>>;
pub type Answer = Result<Box<dyn Any>, Error>;

/// What ends a member's wait.
pub enum News {
    /// It is first in all its lines.
    Turn,
    Answer(Answer),
    /// It has lost its places, because some key of its own kept others waiting. Nothing has been changed.
    SetAside,
}

pub struct Member {
    pub tags: Vec<Vec<Bytes>>,
    pub began: Time,
    pub began_ms: u64,
    /// How long its caller had waited before, in runs that were void.
    pub waited: Duration,
    pub deadline: Time,
    /// Counts the commits that carry its changes.
    pub recall: Recall,
    pub reads_values: bool,
    pub tells_versions: bool,
    pub may_write: bool,
    /// The most members that its transaction may have. It shrinks when one fails.
    pub company_max: Cell<usize>,
    /// The last run of its change has put a value. Nothing else needs the room that a full pool lacks.
    pub puts: Cell<bool>,
    pub is_in_line: Cell<bool>,
    /// A transaction of several members is running it.
    pub is_folded: Cell<bool>,
    pub news: Cell<Option<News>>,
    pub waker: Cell<Option<Waker>>,
    /// All that it holds of the caller's. Gone once that has its answer.
    work: RefCell<Option<(Reading, AnyChange)>>,
}

impl Member {
    pub fn new(
        tags: Vec<Vec<Bytes>>,
        (reading, change): (Reading, AnyChange),
        (began, began_ms): (Time, u64),
        (waited, deadline): (Duration, Time),
        recall: Option<Recall>,
    ) -> Member {
        let is_small = tags.iter().map(Vec::len).sum::<usize>() <= MEMBER_KEYS_MAX;
        Member {
            tags,
            began,
            began_ms,
            waited,
            deadline,
            // This one always counts what is sent.
            recall: Recall::of_all(recall.iter()),
            reads_values: reading.values,
            tells_versions: reading.tells_versions,
            may_write: reading.may_write,
            company_max: Cell::new(if is_small { MEMBERS_MAX } else { 1 }),
            puts: Cell::new(false),
            is_in_line: Cell::new(false),
            is_folded: Cell::new(false),
            news: Cell::new(None),
            waker: Cell::new(None),
            work: Some((reading, change)).into(),
        }
    }

    pub fn keys(&self) -> impl Iterator<Item = &Bytes> {
        self.tags.iter().flatten()
    }

    /// What it takes of a transaction, which has room for [`FOLDED_KEYS_MAX`].
    pub fn weight(&self) -> usize {
        match self.tags.iter().map(Vec::len).sum() {
            keys @ ..=MEMBER_KEYS_MAX => usize::max(keys, FOLDED_KEYS_MAX / MEMBERS_MAX),
            _ => FOLDED_KEYS_MAX,
        }
    }

    pub fn timeout(&self) -> Duration {
        self.deadline.saturating_sub(self.began)
    }

    /// Whether a commit that began at `time` might not be answered by its deadline.
    pub fn is_late_at(&self, time: Time, round_trip: Duration) -> bool {
        let timeout = self.timeout();
        let needed = (timeout / COMMIT_SHARE).max(round_trip * COMMIT_ROUND_TRIPS).min(timeout / 4);
        time + needed >= self.deadline || self.has_ended() || self.recall.is_called_off()
    }

    /// See [`Reading::may_keep`].
    pub fn may_keep(&self, bytes: usize) -> bool {
        self.work.borrow().as_ref().is_some_and(|(reading, _)| (reading.may_keep)(bytes))
    }

    /// Runs its change. It must not have ended.
    pub fn change(&self, update: &mut Update) -> Box<dyn Any> {
        self.work.borrow_mut().as_mut().expect("it has not ended").1(update)
    }

    pub fn wake(&self) {
        self.waker.take().into_iter().for_each(Waker::wake);
    }

    pub fn end(&self) {
        self.work.take();
    }

    pub fn has_ended(&self) -> bool {
        self.work.borrow().is_none()
    }
}
