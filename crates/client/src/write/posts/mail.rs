//! Reading the letters for a bucket into a batch. The board travels with a look or a copy, and the letters with the record.

use std::rc::Rc;

use fabric::{Flush, Ticket};
use layout::{Cell, Letter, PostLog, Slip, State, Thanks};
use protocol::Replica;
use protocol::post::{Receipt, Standing};
use replica::{Lease, Step};

use super::lane::office;
use super::posted::Posted;
use crate::shared::Shared;
use crate::update::{CALLS_PER_STEP_MAX, Keys, Needs};
use crate::write::call::{Batch, Call, Origin};

/// It takes a round trip to ask for thanks alone. That pays once so many receipts could go.
const CLOSED_RECEIPTS_MAX: usize = 24;

/// Those who have just been served may post again within this many round trips.
const SPARE_LOOKS: u32 = 4;

/// One read of a bucket's board.
pub struct Board {
    replica: Replica,
    lease: Rc<Lease>,
    flags: Ticket,
}

/// A server that has made a state goes on for as long as there are posts.
pub struct Round {
    /// The next batch takes it.
    pub board: Option<Board>,
    /// How often it reads the board again, if that shows nothing.
    spare_looks: u32,
    keys: Keys,
}

impl Round {
    /// For a `batch` whose state has won its race, and has a log that is in use.
    pub fn after(shared: &Shared, step: &Step, batch: &Batch) -> Option<Round> {
        let spare_looks = if batch.iter().any(|call| call.posted.is_some()) { SPARE_LOOKS } else { 0 };
        Round { board: None, spare_looks, keys: batch.first()?.keys.clone() }.begin(shared, step)
    }

    /// For a batch that has written nothing.
    pub fn again(self, shared: &Shared, step: &Step) -> Option<Round> {
        Round { spare_looks: self.spare_looks.checked_sub(1)?, ..self }.begin(shared, step)
    }

    /// Queues a call, so that there is a next batch.
    fn begin(self, shared: &Shared, step: &Step) -> Option<Round> {
        let board = Board::ask(step).filter(|_| !shared.outbox.closing.get())?;
        let deadline = shared.host().now() + shared.timeout;
        let call = Call::new(self.keys.clone(), Needs::Entries, Origin::Round, Box::new(|_| ()), deadline);
        (shared.run_again)(step.bucket, Rc::new(call));
        Some(Round { board: Some(board), ..self })
    }
}

/// The reads of what a board has shown.
pub struct Mail {
    board: Board,
    /// Each with its lease slot and its address.
    cells: Vec<(u32, u64, Ticket)>,
}

impl Board {
    pub fn ask(step: &Step) -> Option<Board> {
        let (replica, lease) = step.meeting_place().map(|(replica, route)| (replica, route.lease.clone()))?;
        let board = office(&lease).board(step.bucket);
        let flags = lease.link.read(board.start, (board.end - board.start) as usize, Flush::No);
        Some(Board { replica, lease, flags })
    }

    /// The lease slots that have a letter, and its cell. A box that is late shows none.
    async fn flags(&self, step: &Step) -> impl Iterator<Item = (u32, Cell)> + use<> {
        let flags = step.context().host.timeout(step.context().patience(), self.flags.clone()).await;
        let flags = (0..).zip(flags.and_then(Result::ok).unwrap_or_default());
        flags.filter(|&(_, flag)| flag != 0).map(|(slot, flag)| (slot, Cell(flag)))
    }

    pub async fn ask_for_letters(self, step: &Step) -> Mail {
        let office = office(&self.lease);
        let ask = |(slot, cell)| {
            let cell = office.cell(slot, cell);
            (slot, cell.start, self.lease.link.read(cell.start, (cell.end - cell.start) as usize, Flush::No))
        };
        let cells = self.flags(step).await.map(ask).collect();
        Mail { board: self, cells }
    }
}

impl Mail {
    pub fn is_empty(&self) -> bool {
        self.cells.is_empty()
    }

    /// Begins a check of the clock that the box answers after the letters, and so after their calls began.
    pub fn ask_clock(&self, step: &Step) -> Option<(Replica, Ticket)> {
        let Board { replica, lease, .. } = &self.board;
        let is_same = step.route(*replica).is_ok_and(|route| Rc::ptr_eq(&route.lease, lease));
        is_same.then(|| (*replica, lease.ask_for_clocks()))
    }

    /// Each read comes with the pen and the number of a receipt.
    fn ask_for_thanks(&self, posts: &PostLog, seq: u64) -> Vec<((u64, u32), Ticket)> {
        let (lease, closed) = (&self.board.lease, posts.log.receipts.iter().filter(|it| it.has_closed(seq)));
        let is_on_its_way = self.cells.last().is_some_and(|(_, _, ticket)| ticket.peek().is_none());
        if !is_on_its_way && closed.clone().count() < CLOSED_RECEIPTS_MAX {
            return Vec::new();
        }
        let office = office(lease);
        let ask = |it: &Receipt<Slip>| {
            let address = office.thanks(it.body.slot.into())?;
            Some(((it.pen, it.number), lease.link.read(address, Thanks::BYTES, Flush::No)))
        };
        closed.filter_map(ask).collect()
    }

    /// Adds to `batch` the posts that are due in `base`, the oldest first. Returns the receipts that have been acknowledged, in order.
    pub async fn collect(
        self,
        shared: &Shared,
        step: &Step,
        base: &State,
        batch: &mut Batch,
    ) -> Vec<(u64, u32)> {
        let Some(posts) = &base.posts else { return Vec::new() };
        let thanks = self.ask_for_thanks(posts, base.rank.seq);
        let lasts = thanks.last().map(|it| &it.1).into_iter().chain(self.cells.last().map(|it| &it.2));
        step.context()
            .host
            .timeout(step.context().patience(), futures::future::join_all(lasts.cloned()))
            .await;

        let mut due = Vec::new();
        for (slot, address, ticket) in &self.cells {
            let letter = ticket.peek().and_then(Result::ok).and_then(Letter::decode);
            let Some(letter) = letter.filter(|it| it.bucket == step.bucket) else { continue };
            let is_due = |&place: &usize| {
                letter.post(place).standing(base.rank.seq, Some(&posts.log)) == Standing::Due
            };
            let call = |place| Posted::read(shared, &letter, place, *slot, (&self.board.lease, *address));
            let calls = (0..letter.orders.len()).filter(is_due).filter_map(call);
            due.extend(calls.map(|call| (letter.first.after, call)));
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
