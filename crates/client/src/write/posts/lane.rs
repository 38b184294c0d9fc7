//! The room that a server has for its letters on one box, under one lease.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use fabric::{Flush, Host, Ticket};
use layout::{BoxId, Bucket, Cell, Letter, PostOffice, Scratch, Thanks};
use protocol::Replica;
use replica::{Lease, Signal};

/// The numbers above this are for letters that are in line by then.
const NUMBERS_MAX: u32 = u32::MAX / 2;

#[derive(Default)]
pub struct Lanes(RefCell<BTreeMap<BoxId, Rc<Lane>>>);

struct Lane {
    lease: Weak<Lease>,
    /// No other lane has it, so no other's thanks can acknowledge its letters.
    pen: u64,
    last_number: std::cell::Cell<u32>,
    /// The oldest first.
    open: RefCell<Vec<Open>>,
    /// The flag that each letter wants which waits for its place, the oldest first.
    line: RefCell<Vec<Rc<u64>>>,
    /// A letter has ended, or has left the line.
    freed: Signal,
}

/// A letter's place in its lane's line.
struct InLine(Rc<Lane>, Rc<u64>);

impl InLine {
    /// Whether the letter's flag is free, and it would take nothing that an older one waits for.
    fn is_next(&self) -> bool {
        let (line, open) = (self.0.line.borrow(), self.0.open.borrow());
        let is_free = |flag: u64| open.iter().all(|it| it.flag != flag);
        line.iter().find(|flag| is_free(***flag)).is_some_and(|first| Rc::ptr_eq(first, &self.1))
    }
}

impl Drop for InLine {
    fn drop(&mut self) {
        self.0.line.borrow_mut().retain(|flag| !Rc::ptr_eq(flag, &self.1));
        self.0.freed.raise();
    }
}

struct Open {
    number: u32,
    cell: Cell,
    flag: u64,
}

/// The place of one letter. To drop it takes the letter off its board, and acknowledges it.
pub struct Envelope {
    lease: Rc<Lease>,
    lane: Rc<Lane>,
    pub number: u32,
    cell: Cell,
    /// The address of its byte on the board.
    flag: u64,
}

/// Whose lane a letter has come from, as a receipt says it: `replica 2 | lease slot 14`.
#[derive(Clone, Copy)]
pub struct Sender(pub u16);

impl Sender {
    const SLOT_BITS: u32 = 14;

    pub fn new(replica: Replica, slot: u32) -> Sender {
        Sender((replica as u16) << Sender::SLOT_BITS | slot as u16)
    }

    pub fn is_on(self, replica: Replica) -> bool {
        self.0 >> Sender::SLOT_BITS == replica as u16
    }

    pub fn slot(self) -> u32 {
        u32::from(self.0) % (1 << Sender::SLOT_BITS)
    }
}

pub fn office(lease: &Lease) -> PostOffice {
    Scratch::of(lease.link.greeting()).posts
}

/// Whether a write whose key and value take so many bytes can be posted at all.
pub fn could_take(lease: &Lease, bytes: usize) -> bool {
    bytes <= usize::from(u16::MAX)
        && office(lease).cells_for(Letter::cell_bytes([bytes].into_iter())).next().is_some()
}

/// What a letter should stay within, so that others have room beside it.
pub fn letter_bytes(lease: &Lease) -> usize {
    office(lease).cell(0, Cell(2)).count()
}

impl Lanes {
    /// Waits until the lane has such room, and none of its other letters is on the bucket's board. Letters take turns.
    pub async fn reserve(
        &self,
        host: &dyn Host,
        lease: &Rc<Lease>,
        bucket: Bucket,
        bytes: usize,
    ) -> Envelope {
        let office = office(lease);
        let flag = office.board(bucket).start + u64::from(lease.pass.slot);
        let lane = self.of(host, lease);
        let in_line = InLine(lane.clone(), Rc::new(flag));
        lane.line.borrow_mut().push(in_line.1.clone());
        loop {
            let is_free = |&cell: &Cell| lane.open.borrow().iter().all(|it| !it.cell.overlaps(cell));
            if in_line.is_next()
                && let Some(cell) = office.cells_for(bytes).find(is_free)
            {
                let number = lane.last_number.get() + 1;
                lane.last_number.set(number);
                lane.open.borrow_mut().push(Open { number, cell, flag });
                return Envelope { lease: lease.clone(), lane, number, cell, flag };
            }
            lane.freed.next().await;
        }
    }

    fn of(&self, host: &dyn Host, lease: &Rc<Lease>) -> Rc<Lane> {
        let mut lanes = self.0.borrow_mut();
        let is_usable =
            |it: &&Rc<Lane>| it.lease.as_ptr() == Rc::as_ptr(lease) && it.last_number.get() < NUMBERS_MAX;
        let lane = lanes.get(&lease.box_id).filter(is_usable).cloned().unwrap_or_else(|| {
            let pen = (host.random() ^ lease.pass.key.rotate_left(32)) & !(Letter::ORDERS_MAX as u64 - 1);
            Rc::new(Lane {
                lease: Rc::downgrade(lease),
                pen,
                last_number: 0.into(),
                open: RefCell::default(),
                line: RefCell::default(),
                freed: Signal::default(),
            })
        });
        lanes.insert(lease.box_id, lane.clone());
        lane
    }
}

impl Envelope {
    pub fn pen(&self) -> u64 {
        self.lane.pen
    }

    fn address(&self) -> u64 {
        office(&self.lease).cell(self.lease.pass.slot, self.cell).start
    }

    pub fn send(&self, letter: &Letter) {
        self.lease.link.write(self.address(), &letter.encode(), Flush::No);
        self.lease.link.write(self.flag, &[self.cell.0], Flush::No);
    }

    /// Reads the start of its cell.
    pub fn ask_for_replies(&self, letter: &Letter) -> Ticket {
        self.lease.link.read(self.address(), Letter::reply_offset(letter.orders.len()), Flush::No)
    }
}

impl Drop for Envelope {
    fn drop(&mut self) {
        let (link, mut open) = (&self.lease.link, self.lane.open.borrow_mut());
        open.retain(|it| it.number != self.number);
        let ended = open.first().map_or(self.lane.last_number.get(), |oldest| oldest.number - 1);
        link.write(self.flag, &[0], Flush::No);
        if let Some(address) = office(&self.lease).thanks(self.lease.pass.slot) {
            link.write(address, &Thanks::encode(self.lane.pen, ended), Flush::No);
        }
        drop(open);
        self.lane.freed.raise();
    }
}
