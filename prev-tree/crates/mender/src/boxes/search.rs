//! Reading through the slots of an array, for what forgotten maps have left there.
//!
//! That can take minutes, and a mender that cannot be elected ends the sessions of `recover-map` several times a second.
//! So the command reads under leases of its own. Grace ends those too, so a search also goes on where it had got to,
//! for as long as the box has not restarted. A mender searches in turns, between which it lets other boxes in.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use fabric::{BootId, Broken, Flush, Host, Link, Pass, Time};
use layout::{Array, PartitionId, Plan, SLOT_BYTES, Slot};
use replica::board;

use crate::setback::Setback;

const SLOTS_PER_READ: u32 = 8192;
/// How many arrays of one box are searched at once.
pub const ARRAYS_IN_FLIGHT_MAX: usize = 16;

/// The slots that one level adds to an array.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Part {
    pub array: Array,
    pub level: u8,
    /// The partition whose slots they are taken for.
    pub partition: Option<PartitionId>,
}

/// What a slot shows. A part shows the most that any of its slots does.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sign {
    #[default]
    Nothing,
    /// A forgotten state of the partition that the array's word names.
    Owned,
    Damage,
    /// This ends the search.
    Found,
}

/// By boot and part: the first slot that is yet to be judged, and what those before it have shown.
pub type Progress = Rc<RefCell<BTreeMap<(u64, Part), (u32, Sign)>>>;

pub struct Searcher<'a> {
    host: &'a (dyn Host + 'static),
    /// For each read.
    patience: Duration,
    /// By address: see [`Searcher::enlist`].
    readers: RefCell<BTreeMap<String, Rc<Link>>>,
    progress: Progress,
    turn_ends: Option<Time>,
    /// Its turn has ended too early, so what it has returned says nothing.
    pub has_paused: Cell<bool>,
    /// Set whenever a search gets further.
    pub has_advanced: Cell<bool>,
}

impl<'a> Searcher<'a> {
    pub fn new(host: &'a (dyn Host + 'static), patience: Duration) -> Searcher<'a> {
        Searcher {
            host,
            patience,
            readers: RefCell::default(),
            progress: Progress::default(),
            turn_ends: None,
            has_paused: Cell::new(false),
            has_advanced: Cell::new(false),
        }
    }

    /// Goes on from `progress`, and begins no read after `turn`, unless it has got no further yet.
    pub fn for_a_turn(self, turn: Duration, progress: Progress) -> Searcher<'a> {
        Searcher { turn_ends: Some(self.host.now() + turn), progress, ..self }
    }

    fn pauses(&self) -> bool {
        let is_overdue = self.turn_ends.is_some_and(|it| self.host.now() > it);
        self.has_paused.update(|before| before || (is_overdue && self.has_advanced.get()));
        self.has_paused.get()
    }

    /// Tries to get a lease on a box that no mender's session ends. The next grace frees its slot.
    pub async fn enlist(&self, address: &str) {
        if self.readers.borrow().get(address).is_some_and(|link| link.broken().is_none()) {
            return;
        }
        let claim = async {
            let link = self.host.connect(address).await.ok()?;
            board::claim(self.host, &link).await.ok()?.map(|_| link)
        };
        if let Some(link) = self.host.timeout(self.patience, claim).await.flatten() {
            self.readers.borrow_mut().insert(address.into(), Rc::new(link));
        }
    }

    /// Tries to get a second connection, so that a slow read holds up no label on the session's own. A box must not stay
    /// unsearched for want of one, or replicas that were left behind would get in before its heirs.
    pub async fn read_beside(&self, address: &str, link: &Link, pass: Pass) {
        if let Ok(reader) = self.patiently(board::open_reader(self.host, address, link, pass)).await {
            self.readers.borrow_mut().insert(address.into(), Rc::new(reader));
        }
    }

    /// The link on which to search this boot of a box, if not its session's own.
    pub fn reader(&self, address: &str, boot: BootId) -> Option<Rc<Link>> {
        let reader = self.readers.borrow().get(address).cloned();
        reader.filter(|link| link.broken().is_none() && link.greeting().boot == boot)
    }

    pub async fn patiently<T>(&self, read: impl Future<Output = Result<T, Broken>>) -> Result<T, Setback> {
        Ok(self.host.timeout(self.patience, read).await.ok_or(Setback::Changed("a box hangs"))??)
    }

    /// What a part shows. A slot that `glance` cannot judge goes to `examine`, which may read more.
    pub async fn search(
        &self,
        link: &Link,
        plan: &Plan,
        part: Part,
        glance: impl Fn(u32, Slot) -> Option<Sign>,
        examine: impl AsyncFn(u32, Slot) -> Result<Sign, Broken>,
    ) -> Result<Sign, Setback> {
        let (key, indexes) = ((link.greeting().boot.0, part), plan.geometry.added_at(part.level));
        let (next, mut sign) =
            self.progress.borrow().get(&key).copied().unwrap_or((indexes.start, Sign::Nothing));
        let note = |next, sign| {
            self.progress.borrow_mut().insert(key, (next, sign));
            self.has_advanced.set(true);
        };
        for run in plan.geometry.runs(next..indexes.end, SLOTS_PER_READ) {
            if self.pauses() {
                return Ok(sign);
            }
            let read = link.read(plan.slot(part.array, run.start), run.len() * SLOT_BYTES, Flush::Yes);
            let slots = self.patiently(read).await?;
            for (index, slot) in run.clone().zip(slots.chunks(SLOT_BYTES).map(Slot::from_bytes)) {
                if let Some(shown) = glance(index, slot) {
                    sign = sign.max(shown);
                } else if self.pauses() {
                    return Ok(sign);
                } else {
                    sign = sign.max(self.patiently(examine(index, slot)).await?);
                    note(index + 1, sign);
                }
                if sign == Sign::Found {
                    note(indexes.end, sign);
                    return Ok(sign);
                }
            }
            note(run.end, sign);
        }
        Ok(sign)
    }
}
