//! A catalog that keeps only its weakest promises: it may forget, go back in time, and elect two leaders.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use fabric::{LocalFuture, Time};
use mender::Catalog;

use crate::machine::{Process, World};

const CAMPAIGN_EVERY: Duration = Duration::from_millis(20);

pub struct SharedCatalog {
    world: Rc<World>,
    /// Every memo that was stored. The last is the one that is loaded.
    memos: RefCell<Vec<Vec<u8>>>,
    leader: RefCell<Option<Rc<Seat>>>,
    /// When each mender last stored a memo.
    pub stored_at: RefCell<BTreeMap<String, Time>>,
}

/// One mender's view of the catalog.
struct Seat {
    process: Rc<Process>,
    believes_until: Cell<Time>,
    has_resigned: Cell<bool>,
}

struct Candidate(Rc<SharedCatalog>, Rc<Seat>);

impl SharedCatalog {
    pub fn new(world: Rc<World>) -> Rc<SharedCatalog> {
        Rc::new(SharedCatalog {
            world,
            memos: RefCell::default(),
            leader: RefCell::default(),
            stored_at: RefCell::default(),
        })
    }

    pub fn open(self: &Rc<Self>, process: &Rc<Process>) -> Rc<dyn Catalog> {
        let seat =
            Seat { process: process.clone(), believes_until: Cell::default(), has_resigned: Cell::default() };
        Rc::new(Candidate(self.clone(), Rc::new(seat)))
    }

    pub fn leader(&self) -> Option<Rc<Process>> {
        self.leader.borrow().as_ref().map(|seat| seat.process.clone())
    }

    /// Opens the election again, while the leader believes until `until` that it still leads.
    pub fn depose(&self, until: Time) {
        if let Some(seat) = self.leader.take() {
            seat.believes_until.set(until);
        }
    }

    /// Comes back with an old memo, or with none.
    pub fn forget(&self) {
        let (dice, stored) = (self.world.dice_of("memos"), self.memos.borrow().len());
        self.keep_memos(if dice.one_in(2) { 0 } else { dice.below(stored) });
    }

    pub fn keep_memos(&self, count: usize) {
        self.memos.borrow_mut().truncate(count);
    }
}

impl Catalog for Candidate {
    fn campaign(&self) -> LocalFuture<()> {
        let (catalog, seat) = (self.0.clone(), self.1.clone());
        Box::pin(async move {
            let world = &catalog.world;
            if seat.has_resigned.take() {
                world.sleep(CAMPAIGN_EVERY * 2).await;
            }
            loop {
                let answers =
                    |leader: &Rc<Process>| leader.is_alive() && leader.paused_until() <= world.now();
                if catalog.leader().filter(answers).is_none_or(|leader| Rc::ptr_eq(&leader, &seat.process)) {
                    // A leader that was paused acts for a moment after it wakes.
                    let wakes_at = catalog.leader().map_or(Time::ZERO, |leader| leader.paused_until());
                    catalog.depose(wakes_at + world.dice_of("elections").any_scale(CAMPAIGN_EVERY));
                    seat.believes_until.set(Time::MAX);
                    catalog.leader.replace(Some(seat));
                    return;
                }
                world.sleep(CAMPAIGN_EVERY).await;
            }
        })
    }

    fn leads(&self) -> bool {
        self.0.world.now() < self.1.believes_until.get()
    }

    fn resign(&self) {
        self.1.believes_until.take();
        self.1.has_resigned.set(true);
        self.0.leader.borrow_mut().take_if(|seat| Rc::ptr_eq(seat, &self.1));
    }

    fn load(&self) -> LocalFuture<Option<Vec<u8>>> {
        let memo = self.0.memos.borrow().last().cloned();
        Box::pin(async move { memo })
    }

    fn store(&self, memo: Vec<u8>) -> LocalFuture<()> {
        self.0.memos.borrow_mut().push(memo);
        self.0.stored_at.borrow_mut().insert(self.1.process.name.clone(), self.0.world.now());
        Box::pin(async {})
    }
}
