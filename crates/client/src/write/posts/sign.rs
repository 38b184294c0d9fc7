//! The word by which a server says that it is reading a bucket's board. It only tells others whether to post.

use std::rc::Rc;

use fabric::{Flush, Ticket, Time};
use layout::{Bucket, Sign, Summary};
use protocol::Heard;
use replica::{Context, Lease, Step};

use super::lane::office;

/// A sign was put up within this many whole seconds, and only for a log that had been used within as many. So the log
/// [outlasts](replica::register::is_spent) the post.
pub const AGE_S_MAX: u32 = 1;

/// If none of these has absorbed a put, it is posted.
const ABSORBED_STATES: u64 = 3;
const ABSORBED_ROUND_TRIPS: u32 = 8;

/// One read of a bucket's sign.
pub struct Glance(Ticket);

/// What a sign that is up says.
#[derive(Clone, Copy)]
pub struct Served {
    /// See [`layout::Letter::floor`].
    pub floor: u64,
    /// That of the latest state, as far as is known.
    pub seq: u64,
    pub sign: Sign,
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
    pub fn ask(lease: &Lease, bucket: Bucket) -> Glance {
        Glance(lease.link.read(office(lease).sign(bucket), 8, Flush::No))
    }

    pub fn of(step: &Step) -> Option<Glance> {
        step.meeting_place().map(|(_, route)| Glance::ask(&route.lease, step.bucket))
    }

    /// As [`Glance::served`], for the latest state that `step` has heard of.
    pub fn served_in(&self, step: &Step) -> Option<Served> {
        let (_, summary) = step.holder(step.judge(Heard::top)?).ok()?;
        self.served(step.context(), step.bucket, step.partition().floor.plus(0), &summary)
    }

    /// False if the word is blank, as it is for nearly all writes.
    #[inline]
    pub fn shows_any(&self) -> bool {
        self.0.peek().is_some_and(|it| it.is_ok_and(|word| word != [0; 8]))
    }

    pub fn ticket(&self) -> &Ticket {
        &self.0
    }

    /// `None` unless the answer has come, and shows a recent sign of this bucket.
    #[inline]
    fn sign(&self, context: &Context, bucket: Bucket, floor: u64) -> Option<Sign> {
        let word = layout::words(self.0.peek()?.ok()?).next().filter(|&word| word != 0)?;
        let age_s =
            |sign: &Sign| (context.unix_s() as u8).wrapping_sub(sign.second).cast_signed().unsigned_abs();
        Sign::from_word(word, bucket, floor).filter(|sign| u32::from(age_s(sign)) <= AGE_S_MAX)
    }

    #[inline]
    pub fn shows_wish(&self, context: &Context, bucket: Bucket, floor: u64) -> bool {
        self.sign(context, bucket, floor).is_some_and(|sign| sign.is_wish)
    }

    /// `None` unless it shows a sign for about the state of `summary`.
    #[inline]
    pub fn served(&self, context: &Context, bucket: Bucket, floor: u64, summary: &Summary) -> Option<Served> {
        let sign = self.sign(context, bucket, floor).filter(|sign| !sign.is_wish && summary.read_record)?;
        let ahead = sign.seq.wrapping_sub(summary.rank().seq as u32).cast_signed();
        (-1..=2).contains(&ahead).then(|| Served {
            floor,
            seq: summary.rank().seq + ahead.max(0) as u64,
            sign,
        })
    }

    /// Asks whoever wins next for a log, unless another word has come since the glance.
    pub fn wish(&self, lease: &Lease, context: &Context, bucket: Bucket, floor: u64) {
        let seen = self.0.peek().and_then(|it| layout::words(it.ok()?).next());
        if let Some(seen) = seen.filter(|_| !self.shows_wish(context, bucket, floor)) {
            let wish = Sign { is_wish: true, second: context.unix_s() as u8, ..Sign::default() };
            lease.link.cas(office(lease).sign(bucket), seen, wish.to_word(bucket, floor), Flush::No);
        }
    }
}

/// A sign that this server has put up. To drop it takes it down, unless another has replaced it.
pub struct Raised {
    lease: Rc<Lease>,
    address: u64,
    word: u64,
}

impl Raised {
    pub fn renew(last: Option<Raised>, lease: &Rc<Lease>, bucket: Bucket, word: u64) -> Raised {
        let address = office(lease).sign(bucket);
        lease.link.write(address, &word.to_le_bytes(), Flush::No);
        let same = last.filter(|it| Rc::ptr_eq(&it.lease, lease));
        let mut raised = same.unwrap_or_else(|| Raised { lease: lease.clone(), address, word });
        raised.word = word;
        raised
    }
}

impl Drop for Raised {
    fn drop(&mut self) {
        self.lease.link.cas(self.address, self.word, 0, Flush::No);
    }
}
