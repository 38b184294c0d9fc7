//! The room that a server has for its letters on one box, under one lease.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::{Rc, Weak};

use fabric::{Flush, Host, Ticket};
use layout::{BoxId, Bucket, Cell, Letter, PostOffice, Scratch, Thanks};
use replica::Lease;

#[derive(Default)]
pub struct Lanes(RefCell<BTreeMap<BoxId, Rc<Lane>>>);

struct Lane {
    lease: Weak<Lease>,
    /// No other lane has it, so no other's thanks can acknowledge its letters.
    pen: u64,
    last_number: std::cell::Cell<u32>,
    /// The oldest first.
    open: RefCell<Vec<Open>>,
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
    /// `None` if the lane has no such room now, or another of its letters is on the bucket's board.
    pub fn reserve(
        &self,
        host: &dyn Host,
        lease: &Rc<Lease>,
        bucket: Bucket,
        bytes: usize,
    ) -> Option<Envelope> {
        let mut lanes = self.0.borrow_mut();
        let is_usable =
            |it: &&Rc<Lane>| it.lease.as_ptr() == Rc::as_ptr(lease) && it.last_number.get() < u32::MAX;
        let lane = lanes.get(&lease.box_id).filter(is_usable).cloned().unwrap_or_else(|| {
            let pen = (host.random() ^ lease.pass.key.rotate_left(32)) & !(Letter::ORDERS_MAX as u64 - 1);
            Rc::new(Lane {
                lease: Rc::downgrade(lease),
                pen,
                last_number: 0.into(),
                open: RefCell::default(),
            })
        });
        lanes.insert(lease.box_id, lane.clone());
        let (office, mut open) = (office(lease), lane.open.borrow_mut());
        let flag = office.board(bucket).start + u64::from(lease.pass.slot);
        let is_free = |&cell: &Cell| open.iter().all(|it| it.flag != flag && !it.cell.overlaps(cell));
        let (cell, number) = (office.cells_for(bytes).find(is_free)?, lane.last_number.get() + 1);
        lane.last_number.set(number);
        open.push(Open { number, cell, flag });
        Some(Envelope { lease: lease.clone(), lane: lane.clone(), number, cell, flag })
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
    }
}
