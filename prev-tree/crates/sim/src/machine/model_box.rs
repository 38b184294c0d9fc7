//! A box that does the least that the contract in [`fabric::wire`] allows.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::Rc;

use fabric::card::{Flushing, Request};
use fabric::wire::{SCRATCH, Verb};
use fabric::{BootId, Greeting, Time};

use super::{Clock, Medium, Process, World};

/// One verb, or one piece of a torn verb, that is about to take effect.
pub struct Access<'a> {
    pub sender: &'a Rc<Process>,
    pub target: &'a Rc<ModelBox>,
    pub verb: Verb<'a>,
    /// The verb that it is a piece of.
    pub whole: Verb<'a>,
}

pub trait Observer {
    /// If this is true, other tasks get a turn right after the verb.
    fn before(&self, access: &Access) -> bool;
    /// A flush has just made some words durable.
    fn flushed(&self, _target: &ModelBox) {}
    /// A card has been given the requests of one frame.
    fn requested(&self, _requests: &[Request]) {}
    /// A frame leaves its sender. It may be long on its way.
    fn sent(&self, _sender: &Process, _target: &ModelBox, _frame: &[u8]) {}
    /// A connection has ended, and its box will run no more of its verbs.
    fn hung_up(&self, _sender: &Process, _target: &ModelBox) {}
}

/// A disk that finishes no flush for a while, whether or not its box restarts.
#[derive(Clone, Copy, Default)]
pub struct Hang {
    pub until: Time,
    /// A flush of bytes that are durable already still ends.
    pub spares_clean_bytes: bool,
}

/// The next change of some bytes is acknowledged, and goes elsewhere or nowhere.
pub struct Slip {
    pub within: Range<u64>,
    /// The start of a sector.
    pub lands_at: Option<u64>,
}

#[derive(Clone, Copy, Debug)]
pub struct Card {
    pub flushing: Flushing,
    /// The requests that are late, of those that may be.
    pub late_one_in: usize,
}

/// What a box has only behind a card.
#[derive(Default)]
pub struct CardState {
    pub agent_paused_until: Cell<Time>,
    /// The word of the latest CAS, the id of its connection, and until when it may still undo a write.
    pub(super) last_cas: Cell<(u64, usize, Time)>,
}

pub struct ModelBox {
    pub address: String,
    /// Without one, it is reached over TCP.
    pub card: Option<Card>,
    pub card_state: CardState,
    pub medium: RefCell<Medium>,
    scratch: RefCell<Vec<u8>>,
    greeting: Cell<Greeting>,
    process: RefCell<Rc<Process>>,
    pub hang: Cell<Hang>,
    /// It has lost or misdirected a write, or brought an old sector back.
    pub mishandles_sectors: Cell<bool>,
    pub slip: Cell<Option<Slip>>,
    pub booted_at: Cell<Time>,
    /// How many boots have ended.
    pub stops: Cell<usize>,
    /// What it can tell of its medium at its next boot: see [`BootId::new`].
    pub origin: Cell<u64>,
    /// Each word that was damaged, with the value that this left in it.
    damage: RefCell<Vec<(u64, u64)>>,
    /// The bytes that have been damaged or have missed a change.
    harms: RefCell<Vec<Range<u64>>>,
}

impl ModelBox {
    pub fn new(world: &World, address: String, greeting: Greeting, card: Option<Card>) -> Rc<ModelBox> {
        let model = Rc::new(ModelBox {
            medium: RefCell::new(Medium::new(vec![0; greeting.region_bytes as usize])),
            scratch: RefCell::default(),
            greeting: Cell::new(greeting),
            process: RefCell::new(Process::new(&address, Clock::TRUE)),
            hang: Cell::default(),
            mishandles_sectors: Cell::default(),
            slip: Cell::default(),
            booted_at: Cell::default(),
            stops: Cell::default(),
            origin: Cell::default(),
            damage: RefCell::default(),
            harms: RefCell::default(),
            card_state: CardState::default(),
            address,
            card,
        });
        model.boot(world);
        model
    }

    pub fn greeting(&self) -> Greeting {
        self.greeting.get()
    }

    pub fn process(&self) -> Rc<Process> {
        self.process.borrow().clone()
    }

    pub fn boot(&self, world: &World) {
        let dice = world.dice_of(&format!("boots of {}", self.address));
        let greeting = Greeting { boot: BootId::new(self.origin.get(), dice.word()), ..self.greeting() };
        self.greeting.set(greeting);
        self.booted_at.set(world.now());
        self.scratch.replace(vec![0; greeting.scratch_bytes as usize]);
        self.process.replace(Process::new(&self.address, Clock::TRUE));
    }

    pub fn lose_power(&self, world: &World) {
        if self.process().is_alive() {
            self.stops.update(|stops| stops + 1);
        }
        world.kill(&self.process());
        let dice = world.dice_of(&format!("power losses of {}", self.address));
        dice.begin_round(self.stops.get() as u64);
        self.medium.borrow_mut().lose_power(&dice);
    }

    /// Looks at either address space, as no node can.
    pub fn peek<T>(&self, address: u64, length: usize, look: impl FnOnce(&[u8]) -> T) -> T {
        match address.checked_sub(SCRATCH) {
            Some(offset) => look(&self.scratch.borrow()[offset as usize..][..length]),
            None => look(&self.medium.borrow().visible()[address as usize..][..length]),
        }
    }

    pub fn word(&self, address: u64) -> u64 {
        self.peek(address, 8, |bytes| u64::from_le_bytes(bytes.as_chunks().0[0]))
    }

    pub fn store(&self, address: u64, bytes: &[u8]) {
        match address.checked_sub(SCRATCH) {
            Some(offset) => {
                self.scratch.borrow_mut()[offset as usize..][..bytes.len()].copy_from_slice(bytes)
            }
            None => self.medium.borrow_mut().write(address as usize, bytes),
        }
    }

    /// Changes a word on the medium, and remembers it.
    pub fn damage(&self, address: u64, word: u64) {
        let flipped = self.word(address) ^ word;
        let bits = (0..64).filter(|bit| flipped >> bit & 1 == 1);
        bits.for_each(|bit| self.medium.borrow_mut().flip(address + bit as u64 / 8, bit % 8));
        self.damage.borrow_mut().push((address, word));
        self.note_harm(address..address + 8);
    }

    fn note_harm(&self, span: Range<u64>) {
        self.harms.borrow_mut().push(span);
    }

    /// Whether some byte of `span` has ever been damaged, or has missed a change.
    pub fn was_harmed_in(&self, span: Range<u64>) -> bool {
        self.harms.borrow().iter().any(|harm| harm.start < span.end && span.start < harm.end)
    }

    /// Changes whole words on the medium, behind everybody's back.
    pub fn overwrite(&self, address: u64, bytes: &[u8]) {
        let words = (address..self.greeting().region_bytes).step_by(8).zip(layout::words(bytes));
        words.filter(|&(at, word)| self.word(at) != word).for_each(|(at, word)| self.damage(at, word));
    }

    /// What a verb stores, unless it [slips](Slip).
    pub(super) fn store_or_slip(&self, address: u64, bytes: &[u8]) {
        match self.slip.take() {
            Some(Slip { within, lands_at }) if within.contains(&address) => {
                self.note_harm(address..address + bytes.len() as u64);
                let elsewhere = lands_at.map(|sector| sector + address % 32).filter(|&it| it != address);
                elsewhere.into_iter().for_each(|address| self.overwrite(address, bytes));
            }
            slip => {
                self.slip.set(slip);
                self.store(address, bytes);
            }
        }
    }

    pub fn was_ever_damaged(&self) -> bool {
        !self.damage.borrow().is_empty()
    }

    /// Whether damage has ever left `word` at `address`.
    pub fn is_damage(&self, address: u64, word: u64) -> bool {
        self.damage.borrow().contains(&(address, word))
    }

    /// Whether some word of `span` still holds what damage left there.
    pub fn is_damaged(&self, span: Range<u64>) -> bool {
        self.damage
            .borrow()
            .iter()
            .any(|&(address, word)| span.contains(&address) && self.word(address) == word)
    }
}
