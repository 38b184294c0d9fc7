//! Reading the letters for a bucket into a batch. The board travels with a look or a copy, and the letters with the record.

use std::rc::Rc;

use fabric::{Flush, Ticket};
use futures::future::join_all;
use layout::{Cell, Letter, Slip, State, Thanks};
use protocol::post::{Receipt, Standing};
use protocol::{Heard, Rank, Read, Replica};
use replica::{Lease, Step};

use super::calls;
use crate::shared::Shared;
use crate::update::CALLS_PER_STEP_MAX;
use crate::write::call::Batch;
use crate::write::posts::lane::office;

/// It takes a round trip to ask for thanks alone. That pays once so many receipts could go.
const CLOSED_RECEIPTS_MAX: usize = 48;

/// The pen and the number of each receipt that has been acknowledged, in order.
pub type Acknowledged = Vec<(u64, u32)>;

/// One read of a bucket's board.
pub struct Board {
    replica: Replica,
    lease: Rc<Lease>,
    flags: Ticket,
    /// Each with the pen and the number of a receipt.
    thanks: Vec<((u64, u32), Ticket)>,
}

/// The reads of what a board has shown.
pub struct Mail {
    board: Board,
    /// Each with its lease slot and its address.
    cells: Vec<(u32, u64, Ticket)>,
    /// A check of the clock that the box answers after the letters, and the state that was committed by then.
    check: Option<(Rank, Ticket)>,
}

impl Board {
    /// If the base of the next state is known, the thanks for its receipts come along.
    pub fn ask(step: &Step, base: Option<&State>) -> Option<Board> {
        let (replica, lease) = step.meeting_place().map(|(replica, route)| (replica, route.lease.clone()))?;
        let board = office(&lease).board(step.bucket);
        let flags = lease.link.read(board.start, (board.end - board.start) as usize, Flush::No);
        let mut board = Board { replica, lease, flags, thanks: Vec::new() };
        base.into_iter().for_each(|base| board.ask_for_thanks(base, 0));
        Some(board)
    }

    fn ask_for_thanks(&mut self, base: &State, closed_min: usize) {
        let receipts = base.posts.iter().flat_map(|it| &it.log.receipts);
        let (office, closed) = (office(&self.lease), receipts.filter(|it| it.has_closed(base.rank.seq)));
        let ask = |it: &Receipt<Slip>| {
            let address = office.thanks(it.body.slot.into())?;
            Some(((it.pen, it.number), self.lease.link.read(address, Thanks::BYTES, Flush::No)))
        };
        if self.thanks.is_empty() && closed.clone().count() >= closed_min {
            self.thanks = closed.filter_map(ask).collect();
        }
    }

    pub fn has_come(&self) -> bool {
        self.flags.peek().is_some()
    }

    /// A box that is late shows none.
    pub async fn ask_for_letters(self, step: &Step) -> Mail {
        let (office, link) = (office(&self.lease), &self.lease.link);
        let flags = step.context().host.timeout(step.context().patience(), self.flags.clone()).await;
        let flags = flags.and_then(Result::ok).unwrap_or_default();
        let ask = |(slot, &flag)| {
            let cell = office.cell(slot, Cell(flag));
            (slot, cell.start, link.read(cell.start, (cell.end - cell.start) as usize, Flush::No))
        };
        let cells = Vec::from_iter((0..).zip(&flags[..]).filter(|&(_, &flag)| flag != 0).map(ask));
        let is_same = step.route(self.replica).is_ok_and(|route| Rc::ptr_eq(&route.lease, &self.lease));
        let check = match step.judge(Heard::read) {
            Ok(Read::Committed(rank)) if is_same && !cells.is_empty() => {
                Some((rank, self.lease.ask_for_clocks()))
            }
            _ => None,
        };
        Mail { board: self, cells, check }
    }
}

impl Mail {
    pub fn is_empty(&self) -> bool {
        self.cells.is_empty()
    }

    /// A check of the clock that has begun after the letters' calls, and after the commit of `base`.
    pub fn check_of_clock(&self, base: Rank) -> Option<(Replica, Ticket)> {
        self.check.clone().filter(|&(rank, _)| rank == base).map(|(_, ticket)| (self.board.replica, ticket))
    }

    /// Adds to `batch` the posts that are due in `base`, the oldest first.
    pub async fn collect(
        mut self,
        shared: &Shared,
        step: &Step,
        base: &State,
        batch: &mut Batch,
    ) -> Acknowledged {
        let Some(posts) = &base.posts else { return Vec::new() };
        self.board.ask_for_thanks(base, CLOSED_RECEIPTS_MAX);
        let Board { lease, thanks, .. } = self.board;
        let lasts = thanks.last().map(|it| &it.1).into_iter().chain(self.cells.last().map(|it| &it.2));
        step.context().host.timeout(step.context().patience(), join_all(lasts.cloned())).await;

        let mut due = Vec::new();
        for (slot, address, ticket) in &self.cells {
            let letter = ticket.peek().and_then(Result::ok).and_then(Letter::decode);
            let Some(letter) = letter.filter(|it| it.bucket == step.bucket) else { continue };
            let is_due = |&place: &usize| {
                letter.post(place).standing(base.rank.seq, Some(&posts.log)) == Standing::Due
            };
            let call = |place| calls::read(shared, &letter, place, *slot, (&lease, *address));
            let own = (0..letter.orders.len()).filter(is_due).filter_map(call);
            due.extend(own.map(|call| (letter.first.after, call)));
        }
        due.sort_by_key(|&(after, _)| after);
        batch.extend(
            due.into_iter().map(|(_, call)| call).take(CALLS_PER_STEP_MAX.saturating_sub(batch.len())),
        );

        let is_thanked = |(receipt, ticket): &((u64, u32), Ticket)| {
            ticket.peek().is_some_and(|it| it.is_ok_and(|it| Thanks::acknowledge(it, *receipt)))
        };
        let mut acknowledged =
            Vec::from_iter(thanks.into_iter().filter(is_thanked).map(|(receipt, _)| receipt));
        acknowledged.sort_unstable();
        acknowledged
    }
}
