//! Reading the letters for a bucket into a batch. The board travels with a look or a copy, and the letters with the record.

use std::rc::Rc;

use fabric::{Flush, Ticket};
use layout::{Cell, Letter, Reply, Slip, State, Thanks};
use protocol::post::{Receipt, Standing};
use protocol::{Heard, Rank, Read, Replica};
use replica::{Lease, Route, Step};
use smallvec::SmallVec;

use super::calls;
use crate::shared::Shared;
use crate::update::CALLS_PER_STEP_MAX;
use crate::write::call::Batch;
use crate::write::posts::lane::{Sender, office};

/// It takes a round trip to ask for thanks alone. That pays once so many receipts could go.
const CLOSED_RECEIPTS_MAX: usize = 48;

/// The pen and the number of each receipt that has been acknowledged, in order.
pub type Acknowledged = Vec<(u64, u32)>;

/// One read of a bucket's board, at each of its meeting places.
pub struct Board {
    panels: SmallVec<[Panel; 2]>,
    /// Each with the pen and the number of a receipt.
    thanks: Vec<((u64, u32), Ticket)>,
}

/// The part of a board that is on one box.
struct Panel {
    replica: Replica,
    lease: Rc<Lease>,
    flags: Ticket,
    /// The reads of what it has shown, each with its lease slot and its address.
    cells: Vec<(u32, u64, Ticket)>,
}

/// A board whose letters have been asked for.
pub struct Mail {
    board: Board,
    /// A check of the clock that the box of all the letters answers after them, and the state that was committed by then.
    check: Option<(Rank, (Replica, Ticket))>,
}

impl Board {
    /// If the base of the next state is known, the thanks for its receipts come along.
    pub fn ask(step: &Step, base: Option<&State>) -> Option<Board> {
        let ask = |(replica, Route { lease, .. }): (Replica, &Route)| {
            let board = office(lease).board(step.bucket);
            let flags = lease.link.read(board.start, (board.end - board.start) as usize, Flush::No);
            Panel { replica, lease: lease.clone(), flags, cells: Vec::new() }
        };
        let mut board = Board { panels: step.meeting_places().map(ask).collect(), thanks: Vec::new() };
        base.into_iter().for_each(|base| board.ask_for_thanks(base, 0));
        (!board.panels.is_empty()).then_some(board)
    }

    fn ask_for_thanks(&mut self, base: &State, closed_min: usize) {
        let receipts = base.posts.iter().flat_map(|it| &it.log.receipts);
        let closed = receipts.filter(|it| it.has_closed(base.rank.seq));
        let ask = |it: &Receipt<Slip>| {
            let sender = Sender(it.body.slot);
            let lease = &self.panels.iter().find(|panel| sender.is_on(panel.replica))?.lease;
            let address = office(lease).thanks(sender.slot())?;
            Some(((it.pen, it.number), lease.link.read(address, Thanks::BYTES, Flush::No)))
        };
        if self.thanks.is_empty() && closed.clone().count() >= closed_min {
            self.thanks = closed.filter_map(ask).collect();
        }
    }

    pub fn has_come(&self) -> bool {
        self.panels[0].flags.peek().is_some()
    }

    /// A box that is late shows none. The second is waited for only briefly, for it seldom has any.
    pub async fn ask_for_letters(mut self, step: &Step) -> Mail {
        let context = step.context();
        for (panel, patience) in self.panels.iter_mut().zip([context.patience(), context.round_trip.get()]) {
            context.host.timeout(patience, panel.ask_for_letters()).await;
        }
        let mut with_letters = self.panels.iter().filter(|panel| !panel.cells.is_empty());
        let is_same =
            |panel: &Panel| step.route(panel.replica).is_ok_and(|it| Rc::ptr_eq(&it.lease, &panel.lease));
        let check = match (step.judge(Heard::read), with_letters.next(), with_letters.next()) {
            (Ok(Read::Committed(rank)), Some(panel), None) if is_same(panel) => {
                Some((rank, (panel.replica, panel.lease.ask_for_clocks())))
            }
            _ => None,
        };
        Mail { board: self, check }
    }
}

impl Panel {
    async fn ask_for_letters(&mut self) {
        let (office, flags) = (office(&self.lease), self.flags.clone().await.unwrap_or_default());
        let ask = |(slot, &flag)| {
            let cell = office.cell(slot, Cell(flag));
            (slot, cell.start, self.lease.link.read(cell.start, (cell.end - cell.start) as usize, Flush::No))
        };
        self.cells = (0..).zip(&flags[..]).filter(|&(_, &flag)| flag != 0).map(ask).collect();
    }
}

impl Mail {
    pub fn is_empty(&self) -> bool {
        self.board.panels.iter().all(|panel| panel.cells.is_empty())
    }

    /// A check of the clock that has begun after the letters' calls, and after the commit of `base`.
    pub fn check_of_clock(&self, base: Rank) -> Option<(Replica, Ticket)> {
        self.check.clone().filter(|&(rank, _)| rank == base).map(|(_, check)| check)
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
        let Board { panels, thanks } = self.board;
        let cells = || panels.iter().flat_map(|panel| panel.cells.iter().map(move |cell| (panel, cell)));
        let answers = async {
            for ticket in thanks.iter().map(|it| &it.1).chain(cells().map(|(_, cell)| &cell.2)) {
                if ticket.peek().is_none() {
                    _ = ticket.clone().await;
                }
            }
        };
        step.context().host.timeout(step.context().patience(), answers).await;

        let mut due = Vec::new();
        for (panel, (slot, address, ticket)) in cells() {
            let Some(Ok(cell)) = ticket.peek() else { continue };
            let Some(letter) = Letter::decode(cell).filter(|it| it.bucket == step.bucket) else { continue };
            let is_due = |&place: &usize| match letter.post(place).standing(base.rank.seq, Some(&posts.log)) {
                Standing::Due => true,
                // The last server may have stopped before its replies. Such a call only replies, once the base is confirmed.
                Standing::Served(_) if !step.has_inherited() => {
                    Reply::decode(letter.post(place), &cell[Letter::reply_offset(place)..]).is_none()
                }
                _ => false,
            };
            let sender = Sender::new(panel.replica, *slot);
            let call = |place| calls::read(shared, &letter, place, sender, (&panel.lease, *address));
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
