//! Writing blobs and headers into whatever holes a lease has, and reading those that lie in pieces.
//! [`layout::PieceList`] has the format.

use bytes::Bytes;
use fabric::{Flush, Link, Ticket};
use layout::{Extent, Piece, PieceList, Plan, Tier};

use crate::node::lease::Lease;

/// Room for one blob or header in several holes.
pub(crate) struct Scattered {
    pub pieces: Vec<Piece>,
    /// The list that leads to them. It is not written yet, but there is a hole for it.
    pub list: Vec<u8>,
}

impl Lease {
    /// Finds pieces for `bytes`, and writes any nested lists.
    pub(crate) fn scatter(&self, bytes: usize, tier: Tier) -> Option<Scattered> {
        let mut heap = self.heap.borrow_mut();
        let innermost = PieceList { pieces: heap.allocate_pieces(bytes as u32, tier)?, nested: false };
        let mut list = innermost.encode(&self.plan);
        // Each list is shorter than the one that it holds, and the shortest fits any hole.
        while list.len() > PieceList::OUTERMOST_BYTES_MAX || !heap.has_hole(list.len() as u32, tier) {
            let pieces = heap.allocate_pieces(list.len() as u32, tier)?;
            self.stage_pieces(&pieces, &list);
            list = PieceList { pieces, nested: true }.encode(&self.plan);
        }
        self.context.stats().scattered += 1;
        Some(Scattered { pieces: innermost.pieces, list })
    }

    pub(crate) fn stage_pieces(&self, pieces: &[Piece], mut bytes: &[u8]) {
        for piece in pieces {
            let part = bytes.split_off(..piece.bytes as usize).expect("the pieces were cut for these bytes");
            self.link.stage(piece.address, part.len(), |out| out.extend_from_slice(part));
        }
    }
}

/// Reads from one box. `wait` gets the answer to a read, and decides how long to wait for it.
pub struct PieceReader<'a, Wait> {
    pub link: &'a Link,
    pub plan: &'a Plan,
    pub wait: Wait,
    /// [`PieceList::parse`], so that a flipped bit is found and mended, or [`PieceList::parse_through_flip`].
    pub parse: fn(&Plan, &[u8]) -> Option<PieceList>,
}

impl<Error, Wait: AsyncFn(Ticket) -> Result<Bytes, Error>> PieceReader<'_, Wait> {
    /// The pieces that the list in `outermost` leads to, or `None` if a list is damaged.
    /// `found` is told of each piece, those of nested lists too.
    pub async fn follow(
        &self,
        outermost: &[u8],
        mut found: impl FnMut(Extent),
    ) -> Result<Option<Vec<Piece>>, Error> {
        let is_short = outermost.len() <= PieceList::OUTERMOST_BYTES_MAX;
        let mut next = is_short.then(|| (self.parse)(self.plan, outermost)).flatten();
        for _ in 0..PieceList::DEPTH_MAX {
            let Some(list) = next else { break };
            list.pieces.iter().for_each(|piece| found(piece.extent()));
            if !list.nested {
                return Ok(Some(list.pieces));
            }
            next = (self.parse)(self.plan, &self.join(&list.pieces).await?);
        }
        Ok(None)
    }

    /// The blob or header that the list in `outermost` stands for. It is empty if a list is damaged.
    pub async fn read(&self, outermost: &[u8], found: impl FnMut(Extent)) -> Result<Bytes, Error> {
        self.join(&self.follow(outermost, found).await?.unwrap_or_default()).await
    }

    /// All reads leave in one frame.
    pub async fn join(&self, pieces: &[Piece]) -> Result<Bytes, Error> {
        let read = |piece: &Piece| self.link.read(piece.address, piece.bytes as usize, Flush::No);
        let mut joined = Vec::with_capacity(pieces.iter().map(|piece| piece.bytes as usize).sum());
        for ticket in pieces.iter().map(read).collect::<Vec<_>>() {
            joined.extend_from_slice(&(self.wait)(ticket).await?);
        }
        Ok(joined.into())
    }
}
