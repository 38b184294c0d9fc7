//! What the commands on lists, sets, sorted sets, hashes and streams share. The types themselves are in [`types`].

use std::cell::RefCell;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use client::{Start, Stop};
use types::{Collection, Draw, Error, Order, Page, Result as Typed};

use crate::draft::Draft;
use crate::resp::glob::{self, Glob};
use crate::resp::reply::{Answer, Form, Listing, Reply, integer};
use crate::resp::words::{lowercase, option_name, parse_cursor, parse_integer};

/// A reply with more elements is a [`Listing`].
const AT_ONCE_MAX: u64 = 1024;

fn refusal(error: Error) -> Reply {
    match error {
        Error::Tree(_) => client::Error::Corrupt.into(),
        Error::WrongType => Reply::WRONG_TYPE,
        Error::NoGroup => Reply::error(format!("NOGROUP {error}")),
        Error::NotANumber | Error::Refused(_) => Reply::error(format!("ERR {error}")),
        Error::Spent | Error::Limit(_) => Reply::beyond_limit(error),
    }
}

pub fn stop(error: Error) -> Stop<Reply> {
    if let Error::Tree(error) = error { Stop::Tree(error) } else { Stop::Own(refusal(error)) }
}

/// An absent key is a collection without elements.
pub fn read<T>(draft: &mut Draft, key: &[u8], call: impl FnOnce(Collection) -> Typed<T>) -> Result<T, Reply> {
    draft.read_collection(key, |draft, root, nodes| {
        let draft = RefCell::new(draft);
        call(Collection::reading(root, nodes, &|bytes| draft.borrow_mut().spend(bytes))).map_err(stop)
    })
}

/// Reads a collection without elements, which belongs to no key.
pub fn read_nothing<T>(draft: &mut Draft, call: impl FnOnce(Collection) -> Typed<T>) -> Result<T, Reply> {
    let draft = RefCell::new(draft);
    call(Collection::nothing(&|bytes| draft.borrow_mut().spend(bytes))).map_err(refusal)
}

/// Keeps the key's deadline. A collection that has lost its last element is deleted.
pub fn change<T>(
    draft: &mut Draft,
    key: &[u8],
    call: impl FnOnce(Collection) -> Typed<T>,
) -> Result<T, Reply> {
    change_from(draft, key, Start::Held, call)
}

pub fn change_from<T>(
    draft: &mut Draft,
    key: &[u8],
    start: Start,
    call: impl FnOnce(Collection) -> Typed<T>,
) -> Result<T, Reply> {
    draft.change_collection(key, start, |draft, root, nodes| {
        let draft = RefCell::new(draft);
        call(Collection::new(root, nodes, &|bytes| draft.borrow_mut().spend(bytes))).map_err(stop)
    })
}

/// Puts a new collection of `count` elements in place of whatever the key holds, and answers with that count.
pub fn store<T>(
    draft: &mut Draft,
    key: &[u8],
    count: usize,
    fill: impl FnOnce(Collection) -> Typed<T>,
) -> Answer {
    if count == 0 {
        draft.delete(key);
    } else {
        change_from(draft, key, Start::Replacing, fill)?;
    }
    Ok(Reply::Integer(count as i64))
}

/// Some neighbouring elements, and how to list them.
pub struct Stretch {
    pub ranks: Range<u64>,
    pub order: Order,
    pub form: Form,
    /// Whether a hash's values are shown, and not only its fields.
    pub field_values: bool,
}

impl Stretch {
    pub fn new(ranks: Range<u64>, form: Form) -> Stretch {
        Stretch { ranks, order: Order::Ascending, form, field_values: true }
    }

    /// `page` gives the items for some of the ranks, in this order. If there are many, it runs while the reply is sent.
    pub fn list(
        self,
        collection: Collection,
        page: impl Fn(Collection, Range<u64>) -> Typed<Vec<Reply>> + Send + Sync + 'static,
    ) -> Typed<Reply> {
        let Stretch { ranks, order, form, field_values } = self;
        let len = ranks.end.saturating_sub(ranks.start);
        if len <= AT_ONCE_MAX {
            return page(collection, ranks).map(|items| form.of(items));
        }
        let excerpt = collection.excerpt(ranks.clone(), field_values)?;
        let footprint_bytes = excerpt.bytes;
        let pages = move |Range { start, end }| {
            page(excerpt.open(), order.narrow(ranks.clone(), start, end - start)).map_err(refusal)
        };
        Ok(Listing::reply(form, len, footprint_bytes, Arc::new(pages)))
    }
}

pub fn number(count: u64) -> Reply {
    Reply::Integer(count as i64)
}

pub fn bulk_or_nil(element: Option<Vec<u8>>) -> Reply {
    element.map_or(Reply::Nil, Reply::bulk)
}

pub fn bulks(elements: impl IntoIterator<Item = Vec<u8>>) -> Vec<Reply> {
    elements.into_iter().map(Reply::bulk).collect()
}

/// An integer that is no less than `least`. Any other word gets the same error.
pub fn at_least(least: u64, word: &[u8], error: &'static str) -> Result<u64, Reply> {
    let count = parse_integer(word).and_then(|count| u64::try_from(count).ok());
    count.filter(|&count| count >= least).ok_or(Reply::fixed_error(error))
}

/// The count of a pop.
pub fn pop_count(word: &[u8]) -> Result<u64, Reply> {
    at_least(0, word, "ERR value is out of range, must be positive")
}

/// An integer whose sign is an option: whether it is negative, and its size.
pub fn signed_count(word: &[u8]) -> Result<(bool, u64), Reply> {
    match integer(word)? {
        i64::MIN => Err(Reply::fixed_error(
            "ERR value is out of range, value must between -9223372036854775807 and 9223372036854775807",
        )),
        count => Ok((count < 0, count.unsigned_abs())),
    }
}

/// The ranks from `first` to `last`, which count from the end if they are negative.
pub fn ranks([first, last]: [i64; 2], len: u64) -> Range<u64> {
    let place = |index: i64| if index < 0 { index + len as i64 } else { index };
    let start = place(first).clamp(0, len as i64);
    start as u64..place(last).saturating_add(1).clamp(start, len as i64) as u64
}

/// The words of LMPOP or ZMPOP: the keys, whether the first of `ends` is named, and the count.
pub fn multi_pop<'a>(words: &'a [Bytes], ends: [&str; 2]) -> Result<(&'a [Bytes], bool, u64), Reply> {
    let count = at_least(1, &words[1], "ERR numkeys should be greater than 0")?;
    let Some((keys, [end, options @ ..])) = words[2..].split_at_checked(count as usize) else {
        return Err(Reply::SYNTAX);
    };
    let is_first = is_first_of(ends, end)?;
    let (count, rest) = match options {
        [name, count, rest @ ..] if &option_name(name)[..] == b"count" => {
            (at_least(1, count, "ERR count should be greater than 0")?, rest)
        }
        _ => (1, options),
    };
    if rest.is_empty() { Ok((keys, is_first, count)) } else { Err(Reply::SYNTAX) }
}

/// Fails if the word is neither option.
pub fn is_first_of(options: [&str; 2], word: &[u8]) -> Result<bool, Reply> {
    let place = options.iter().position(|option| option.as_bytes() == &option_name(word)[..]);
    place.map(|place| place == 0).ok_or(Reply::SYNTAX)
}

/// Without a count, one member is drawn. A negative count allows repeats.
pub fn draw(draft: &mut Draft, count: Option<&Bytes>) -> Result<Draw, Reply> {
    let (repeats, count) = count.map_or(Ok((false, 1)), |word| signed_count(word))?;
    Ok(Draw { count, repeats, seed: draft.random() })
}

/// The words of HRANDFIELD or ZRANDMEMBER: the draw, and whether `option` asks for pairs.
pub fn draw_of_pairs(draft: &mut Draft, words: &[Bytes], option: &[u8]) -> Result<(Draw, bool), Reply> {
    let draw = draw(draft, words.get(2))?;
    match words.get(3..).unwrap_or_default() {
        [] => Ok((draw, false)),
        [word] if &option_name(word)[..] == option => match draw.count <= i64::MAX as u64 / 2 {
            true => Ok((draw, true)),
            false => Err(Reply::fixed_error("ERR value is out of range")),
        },
        _ => Err(Reply::SYNTAX),
    }
}

/// HSCAN, SSCAN or ZSCAN. `page` takes a cursor and a count, and `words_of` gives an item's member and its value.
pub fn scan<T>(
    draft: &mut Draft,
    words: &[Bytes],
    page: impl FnOnce(&mut Draft, u64, u64) -> Result<Page<T>, Reply>,
    words_of: impl Fn(T) -> (Vec<u8>, Option<Vec<u8>>),
) -> Answer {
    let cursor = parse_cursor(&words[2]).ok_or(Reply::BAD_CURSOR)?;
    // Redis looks at the options only if the key is there, and of the right type.
    let options = ScanOptions::parse(&words[0], if draft.contains(&words[1]) { &words[3..] } else { &[] });
    let Page { next, items } = page(draft, cursor, options.as_ref().map_or(1, |options| options.count))?;
    let ScanOptions { pattern, with_values, .. } = options?;
    let pattern = pattern.filter(|_| draft.spend(glob::COST_BYTES));
    let pattern = pattern.map(|pattern| Glob::new(pattern)).transpose()?;
    // This stands for the time that matching takes.
    let mut matches =
        |member: &[u8]| pattern.as_ref().is_none_or(|it| draft.spend(4 * member.len()) && it.matches(member));
    let found = items.into_iter().map(words_of).filter(|(member, _)| matches(member));
    let found =
        bulks(found.flat_map(|(member, value)| [Some(member), value.filter(|_| with_values)]).flatten());
    Ok(Reply::Array(vec![Reply::bulk(next.to_string()), Reply::Array(found)]))
}

struct ScanOptions<'a> {
    count: u64,
    pattern: Option<&'a Bytes>,
    with_values: bool,
}

impl<'a> ScanOptions<'a> {
    fn parse(command: &[u8], words: &'a [Bytes]) -> Result<ScanOptions<'a>, Reply> {
        let (mut options, mut words) =
            (ScanOptions { count: 10, pattern: None, with_values: true }, words.iter());
        while let Some(name) = words.next() {
            let mut operand = || words.next().ok_or(Reply::SYNTAX);
            match (&option_name(name)[..], &lowercase(command)[..]) {
                (b"count", _) => {
                    let count @ 1.. = integer(operand()?)? else { return Err(Reply::SYNTAX) };
                    options.count = count as u64;
                }
                (b"match", _) => options.pattern = Some(operand()?),
                (b"novalues", b"hscan") | (b"noscores", b"zscan") => options.with_values = false,
                (b"novalues", _) => {
                    return Err(Reply::fixed_error("ERR NOVALUES option can only be used in HSCAN"));
                }
                (b"noscores", _) => {
                    return Err(Reply::fixed_error("ERR NOSCORES option can only be used in ZSCAN"));
                }
                _ => return Err(Reply::SYNTAX),
            }
        }
        Ok(options)
    }
}
