//! The word by which a server says that it is reading a bucket's board. It only tells others whether to post.
//!
//! It is put up at both of the server's [meeting places](Step::meeting_places), so every other server sees it at one of its own.

use std::rc::Rc;

use fabric::{Flush, Ticket, Time};
use layout::{BoxId, Bucket, Sign, Summary};
use protocol::Heard;
use replica::{Context, Lease, Step};
use smallvec::SmallVec;

use super::lane::office;

/// A sign was put up within this many whole seconds, and only for a log that had been used within as many. So the log
/// [outlasts](replica::register::is_spent) the post.
pub const AGE_S_MAX: u32 = 1;

/// If none of these has absorbed a put, it is posted.
const ABSORBED_STATES: u64 = 3;
const ABSORBED_ROUND_TRIPS: u32 = 8;

/// One read of a bucket's sign, on each of some boxes.
pub struct Glance(SmallVec<[(Rc<Lease>, Ticket); 2]>);

/// A poster's offer to make the next state of a bucket that nobody serves. Of all who have seen the same word, one has it.
pub struct Bid {
    seen: u64,
    found: Ticket,
}

/// What a sign that is up says.
#[derive(Clone, Copy)]
pub struct Served {
    /// See [`layout::Letter::floor`].
    pub floor: u64,
    /// That of the latest state, as far as is known.
    pub seq: u64,
    pub sign: Sign,
    /// The first box that shows it. Letters go there.
    pub place: BoxId,
}

impl Served {
    /// How long a put that meets this sign waits to be absorbed, before it is posted.
    pub fn put_waits(self, context: &Context, must_wait: bool) -> Awaited {
        let waits = must_wait || !context.host.random().is_multiple_of(1 << self.sign.odds);
        let time = context.round_trip.get() * ABSORBED_ROUND_TRIPS * u32::from(waits);
        Awaited { seq: self.seq + ABSORBED_STATES, until: context.host.now() + time }
    }
}

/// The end of a put's wait for another to absorb it.
#[derive(Clone, Copy)]
pub struct Awaited {
    seq: u64,
    until: Time,
}

impl Awaited {
    pub fn is_over(self, context: &Context, served: Served) -> bool {
        served.seq >= self.seq || context.host.now() >= self.until
    }
}

impl Glance {
    pub fn ask<'a>(leases: impl IntoIterator<Item = &'a Rc<Lease>>, bucket: Bucket) -> Glance {
        let ask =
            |lease: &Rc<Lease>| (lease.clone(), lease.link.read(office(lease).sign(bucket), 8, Flush::No));
        Glance(leases.into_iter().map(ask).collect())
    }

    pub fn of(step: &Step) -> Glance {
        Glance::ask(step.meeting_leases(), step.bucket)
    }

    /// As [`Glance::served`], for the latest state that `step` has heard of.
    pub fn served_in(&self, step: &Step) -> Option<Served> {
        let (_, summary) = step.holder(step.judge(Heard::top)?).ok()?;
        self.served(step.context(), step.bucket, step.partition().floor.plus(0), &summary)
    }

    /// The words that have come.
    #[inline]
    fn words(&self) -> impl Iterator<Item = (&Rc<Lease>, u64)> {
        self.0.iter().filter_map(|(lease, ticket)| Some((lease, word_in(ticket)?)))
    }

    /// False if the words are blank, as they are for nearly all writes.
    #[inline]
    pub fn shows_any(&self) -> bool {
        self.words().any(|(_, word)| word != 0)
    }

    /// Waits until a box shows a sign that is up, or all have answered.
    pub async fn answered(&self, step: &Step) {
        for (_, ticket) in self.0.iter().take_while(|_| self.served_in(step).is_none()) {
            _ = ticket.clone().await;
        }
    }

    /// The recent signs of this bucket.
    #[inline]
    fn signs(&self, context: &Context, bucket: Bucket, floor: u64) -> impl Iterator<Item = (BoxId, Sign)> {
        self.words()
            .filter_map(move |(lease, word)| Some((lease.box_id, recent(context, bucket, floor, word)?)))
    }

    #[inline]
    pub fn shows_wish(&self, context: &Context, bucket: Bucket, floor: u64) -> bool {
        self.signs(context, bucket, floor).any(|(_, sign)| sign.is_wish)
    }

    /// `None` unless it shows a sign for about the state of `summary`.
    #[inline]
    pub fn served(&self, context: &Context, bucket: Bucket, floor: u64, summary: &Summary) -> Option<Served> {
        let mut signs =
            self.signs(context, bucket, floor).filter(|(_, sign)| !sign.is_wish && summary.read_record);
        signs.find_map(|(place, sign)| {
            let ahead = sign.seq.wrapping_sub(summary.rank().seq as u32).cast_signed();
            let seq = summary.rank().seq + ahead.max(0) as u64;
            (-1..=2).contains(&ahead).then_some(Served { floor, seq, sign, place })
        })
    }

    /// Asks whoever wins next for a log, unless another word has come since the glance.
    pub fn wish(&self, context: &Context, bucket: Bucket, floor: u64) {
        for (lease, seen) in self.words() {
            if !recent(context, bucket, floor, seen).is_some_and(|sign| sign.is_wish) {
                lease.link.cas(
                    office(lease).sign(bucket),
                    seen,
                    wish(context).to_word(bucket, floor),
                    Flush::No,
                );
            }
        }
    }

    /// The sign on its first box, if a [bid](Glance::bid) has marked that.
    pub fn bequeathed(&self, bucket: Bucket, floor: u64) -> Option<Sign> {
        Sign::from_word(self.words().next()?.1, bucket, floor).filter(|sign| sign.heirs > 0)
    }

    /// Marks the sign on its first box. That goes on inviting posts only for as long as it would have.
    pub fn bid(&self, context: &Context, bucket: Bucket, floor: u64) -> Option<Bid> {
        let (lease, seen) = self.words().next()?;
        let sign = recent(context, bucket, floor, seen).unwrap_or_else(|| wish(context));
        let marked = Sign { heirs: sign.heirs % Sign::HEIRS_MAX + 1, ..sign }.to_word(bucket, floor);
        Some(Bid { seen, found: lease.link.cas(office(lease).sign(bucket), seen, marked, Flush::No) })
    }
}

impl Bid {
    /// Whether no other server has spoken for the bucket meanwhile. The word may be one that a busy bucket shares.
    pub fn has_won(&self, bucket: Bucket, floor: u64) -> bool {
        word_in(&self.found)
            .is_some_and(|found| found == self.seen || Sign::from_word(found, bucket, floor).is_none())
    }
}

#[inline]
fn word_in(ticket: &Ticket) -> Option<u64> {
    layout::words(ticket.peek()?.ok()?).next()
}

/// `None` unless `word` is a recent sign of this bucket.
#[inline]
fn recent(context: &Context, bucket: Bucket, floor: u64, word: u64) -> Option<Sign> {
    let age_s = |sign: &Sign| (context.unix_s() as u8).wrapping_sub(sign.second).cast_signed().unsigned_abs();
    (word != 0).then_some(())?;
    Sign::from_word(word, bucket, floor).filter(|sign| u32::from(age_s(sign)) <= AGE_S_MAX)
}

fn wish(context: &Context) -> Sign {
    Sign { is_wish: true, second: context.unix_s() as u8, ..Sign::default() }
}

/// A sign that this server has put up on one box. To drop it takes it down, unless another has replaced it.
struct Showing {
    lease: Rc<Lease>,
    address: u64,
    word: u64,
}

/// A sign that this server has put up, if any.
#[derive(Default)]
pub struct Raised(SmallVec<[Showing; 2]>);

impl Raised {
    /// Puts up `word` at the step's meeting places, and takes the sign down elsewhere.
    pub fn renew(&mut self, step: &Step, word: u64) {
        self.0.retain(|shown| step.meeting_leases().any(|lease| Rc::ptr_eq(lease, &shown.lease)));
        for lease in step.meeting_leases() {
            let address = office(lease).sign(step.bucket);
            lease.link.write(address, &word.to_le_bytes(), Flush::No);
            match self.0.iter_mut().find(|shown| Rc::ptr_eq(lease, &shown.lease)) {
                Some(shown) => shown.word = word,
                None => self.0.push(Showing { lease: lease.clone(), address, word }),
            }
        }
    }
}

impl Drop for Showing {
    fn drop(&mut self) {
        self.lease.link.cas(self.address, self.word, 0, Flush::No);
    }
}
