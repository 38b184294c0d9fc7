//! SORT and SORT_RO. A command names all its keys before it runs, so as in Redis Cluster, no pattern may lead to others.

use bytes::Bytes;
use types::{End, List, Order, Set, SortedSet, Type};

use super::collections::{self, LIMIT, bulk_or_nil};
use super::scores;
use crate::draft::Draft;
use crate::reply::{Answer, Reply, integer};
use crate::words::{WORD_OVERHEAD_BYTES, option_name};

struct Options<'a> {
    order: Order,
    is_alphabetic: bool,
    is_unsorted: bool,
    offset: i64,
    limit: i64,
    /// The patterns of GET.
    columns: Vec<&'a [u8]>,
    /// A pattern of BY or GET leads to other keys.
    looks_keys_up: bool,
    target: Option<&'a Bytes>,
}

impl<'a> Options<'a> {
    fn parse(words: &'a [Bytes], may_store: bool) -> Result<Options<'a>, Reply> {
        let mut options = Options {
            order: Order::Ascending,
            is_alphabetic: false,
            is_unsorted: false,
            offset: 0,
            limit: -1,
            columns: Vec::new(),
            looks_keys_up: false,
            target: None,
        };
        let mut words = words[2..].iter();
        while let Some(word) = words.next() {
            let mut operand = || words.next().ok_or(Reply::SYNTAX);
            let note_pattern = |pattern: &&Bytes| options.looks_keys_up |= pattern.contains(&b'*');
            match &option_name(word)[..] {
                b"asc" => options.order = Order::Ascending,
                b"desc" => options.order = Order::Descending,
                b"alpha" => options.is_alphabetic = true,
                b"limit" => {
                    let (offset, limit) = (operand()?, operand()?);
                    (options.offset, options.limit) = (integer(offset)?, integer(limit)?);
                }
                b"store" if may_store => options.target = Some(operand()?),
                b"by" => options.is_unsorted = operand().inspect(note_pattern).map(|_| true)?,
                b"get" => options.columns.push(operand().inspect(note_pattern)?),
                _ => return Err(Reply::SYNTAX),
            }
        }
        Ok(options)
    }
}

/// The key that a SORT stores its result in. A pattern does not hide it, for `follow` must then fetch that key.
pub fn target(words: &[Bytes]) -> Option<&Bytes> {
    Options::parse(words, true).ok()?.target
}

/// The elements that the options select, in their order.
fn elements(draft: &mut Draft, key: &[u8], options: &Options) -> Result<Vec<Vec<u8>>, Reply> {
    let wanted = |len| options.order.narrow(0..len, options.offset.max(0) as u64, options.limit as u64);
    let to_read = |len| if options.is_unsorted { wanted(len) } else { 0..len };
    let (elements, is_done) = collections::read(draft, key, |collection| match collection.held_type() {
        Some(Type::Set) => Ok((Set::open(collection)?.members()?, false)),
        Some(Type::SortedSet) => {
            let set = SortedSet::open(collection)?;
            let members = set.range(to_read(set.len()), Order::Ascending)?.into_iter();
            Ok((members.map(|(member, _)| member).collect(), options.is_unsorted))
        }
        _ => List::open(collection)
            .and_then(|list| Ok((list.range(to_read(list.len()))?, options.is_unsorted))),
    })?;
    // This stands for the time that sorting takes.
    let mut elements = if is_done || !draft.spend(2 * WORD_OVERHEAD_BYTES * elements.len()) {
        elements
    } else {
        let is_numeric = !options.is_alphabetic && !options.is_unsorted;
        let weigh = |element: Vec<u8>| {
            Some((if is_numeric { scores::parse_loosely(&element)? + 0.0 } else { 0.0 }, element))
        };
        let weighed = elements.into_iter().map(weigh).collect::<Option<Vec<_>>>();
        let mut weighed =
            weighed.ok_or(Reply::fixed_error("ERR One or more scores can't be converted into double"))?;
        weighed.sort_unstable_by(|left, right| left.0.total_cmp(&right.0).then_with(|| left.1.cmp(&right.1)));
        let wanted = wanted(weighed.len() as u64);
        weighed.drain(wanted.start as usize..wanted.end as usize).map(|(_, element)| element).collect()
    };
    if options.order == Order::Descending {
        elements.reverse();
    }
    Ok(elements)
}

pub fn sort(draft: &mut Draft, words: &[Bytes], may_store: bool) -> Answer {
    let options = Options::parse(words, may_store)?;
    if options.looks_keys_up {
        return Err(Reply::error(format!("{LIMIT}SORT cannot look other keys up by a pattern")));
    }
    let elements = elements(draft, &words[1], &options)?;
    let columns = if options.columns.is_empty() { &[&b"#"[..]] } else { &options.columns[..] };
    let row_bytes: usize = elements.iter().map(|element| element.len() + WORD_OVERHEAD_BYTES).sum();
    if !draft.spend(row_bytes.saturating_mul(columns.len()).min(1 << 30)) {
        return Ok(Reply::Nil);
    }
    let cells =
        elements.iter().flat_map(|element| columns.iter().map(|&it| (it == b"#").then(|| element.clone())));
    let Some(target) = options.target else { return Ok(Reply::Array(cells.map(bulk_or_nil).collect())) };
    let cells = Vec::from_iter(cells.map(Option::unwrap_or_default));
    collections::store(draft, target, cells.len(), |new| List::open(new)?.push(End::Back, &cells))
}
