//! A long reply whose elements are made page by page, as its client takes them. So it holds up nobody.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use super::{Protocol, Reply, put_map_header, put_number};

/// About so much of a listing's footprint is made at a time.
const PAGE_BYTES: u64 = 64 << 10;

/// Which [`Reply`] a listing stands for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    Array,
    Set,
    Pairs,
    Couples,
}

impl Form {
    pub fn of(self, items: Vec<Reply>) -> Reply {
        match self {
            Form::Array => Reply::Array(items),
            Form::Set => Reply::Set(items),
            Form::Pairs => Reply::Pairs(items),
            Form::Couples => Reply::Couples(items),
        }
    }
}

/// Gives the items of the elements with some places.
type Pages = dyn Fn(Range<u64>) -> Result<Vec<Reply>, Reply> + Send + Sync;

#[derive(Clone)]
pub struct Listing {
    form: Form,
    /// The places of the elements that have not been made yet.
    left: Range<u64>,
    pub(super) footprint_bytes: usize,
    pages: Arc<Pages>,
}

impl Listing {
    pub fn reply(form: Form, len: u64, footprint_bytes: usize, pages: Arc<Pages>) -> Reply {
        Reply::Listing(Box::new(Listing { form, left: 0..len, footprint_bytes, pages }))
    }

    /// All of it at once.
    pub fn whole(&self) -> Reply {
        Reply::of((self.pages)(self.left.clone()).map(|items| self.form.of(items)))
    }

    pub fn put_header(&self, protocol: Protocol, out: &mut Vec<u8>) {
        let len = self.left.end as usize;
        match (self.form, protocol) {
            (Form::Set, Protocol::Resp3) => put_number(out, b"~", len),
            (Form::Pairs, _) | (Form::Couples, Protocol::Resp2) => put_map_header(out, len, protocol),
            _ => put_number(out, b"*", len),
        }
    }

    /// What follows the header, or the last page. After a failure it is where it was.
    pub fn next_page(&mut self, protocol: Protocol) -> Result<Option<Vec<Reply>>, Reply> {
        let len = 1 + PAGE_BYTES * self.left.end / self.footprint_bytes as u64;
        let places = self.left.start..self.left.end.min(self.left.start + len);
        if places.is_empty() {
            return Ok(None);
        }
        let items = (self.pages)(places.clone())?;
        self.left.start = places.end;
        Ok(Some(if (self.form, protocol) == (Form::Couples, Protocol::Resp3) {
            in_twos(items)
        } else {
            items
        }))
    }

    /// Makes each page once, and keeps none.
    pub(super) fn rehearse(&self) -> Result<(), Reply> {
        let mut rest = self.clone();
        while rest.next_page(Protocol::Resp2)?.is_some() {}
        Ok(())
    }
}

/// An array for each two items.
pub fn in_twos(items: Vec<Reply>) -> Vec<Reply> {
    let mut items = items.into_iter();
    std::iter::from_fn(|| Some(Reply::Array(vec![items.next()?, items.next()?]))).collect()
}

impl PartialEq for Listing {
    fn eq(&self, other: &Listing) -> bool {
        self.whole() == other.whole()
    }
}

impl fmt::Debug for Listing {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:?} of {:?}", self.form, self.left)
    }
}
