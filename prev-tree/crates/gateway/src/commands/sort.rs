//! SORT and SORT_RO. The keys that their patterns lead to are [found](Draft::guessing) as those of a script are.

use bytes::Bytes;
use client::KEY_BYTES_MAX;
use types::{End, List, Order, Set, SortedSet, Type};

use super::collections::{self, bulk_or_nil};
use super::{hashes, scores};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply, integer};
use crate::resp::words::{WORD_OVERHEAD_BYTES, option_name, up_to_zero};

/// A pattern of BY or GET that has a star: `before*after`, or `before*after->field`.
#[derive(Clone, Copy)]
struct Pattern<'a> {
    before: &'a [u8],
    after: &'a [u8],
    field: Option<&'a [u8]>,
}

impl Pattern<'_> {
    fn parse(word: &[u8]) -> Option<Pattern<'_>> {
        let star = up_to_zero(word).iter().position(|&byte| byte == b'*')?;
        let (before, rest) = (&word[..star], &word[star + 1..]);
        let searched = up_to_zero(rest);
        let arrow = searched.windows(2).position(|pair| pair == b"->").filter(|at| at + 2 < searched.len());
        let after = &rest[..arrow.unwrap_or(rest.len())];
        Some(Pattern { before, after, field: arrow.map(|at| &rest[at + 2..]) })
    }

    /// What an element leads to. A key of another type counts as absent.
    fn look_up(self, draft: &mut Draft, element: &[u8]) -> Result<Option<Vec<u8>>, Reply> {
        let key_bytes = self.before.len() + element.len() + self.after.len();
        if key_bytes > KEY_BYTES_MAX || !draft.spend(key_bytes + WORD_OVERHEAD_BYTES) {
            return Ok(None);
        }
        let key = Bytes::from([self.before, element, self.after].concat());
        if !draft.admit(&key) {
            return Err(Reply::Deferred);
        }
        let found = match self.field {
            Some(field) => hashes::read(draft, &key, |hash| hash.get(field)),
            None => draft.get_string(&key).map(|held| {
                held.filter(|held| draft.spend(held.bytes.len())).map(|held| held.bytes.to_vec())
            }),
        };
        found.or_else(|error| if error == Reply::WRONG_TYPE { Ok(None) } else { Err(error) })
    }
}

struct Options<'a> {
    order: Order,
    is_alphabetic: bool,
    is_unsorted: bool,
    by: Option<Pattern<'a>>,
    offset: i64,
    limit: i64,
    /// The patterns of GET.
    columns: Vec<&'a [u8]>,
    target: Option<&'a Bytes>,
}

impl<'a> Options<'a> {
    fn parse(words: &'a [Bytes], may_store: bool) -> Result<Options<'a>, Reply> {
        let mut options = Options {
            order: Order::Ascending,
            is_alphabetic: false,
            is_unsorted: false,
            by: None,
            offset: 0,
            limit: -1,
            columns: Vec::new(),
            target: None,
        };
        let mut words = words[2..].iter();
        while let Some(word) = words.next() {
            let mut operand = || words.next().ok_or(Reply::SYNTAX);
            match &option_name(word)[..] {
                b"asc" => options.order = Order::Ascending,
                b"desc" => options.order = Order::Descending,
                b"alpha" => options.is_alphabetic = true,
                b"limit" => {
                    let (offset, limit) = (operand()?, operand()?);
                    (options.offset, options.limit) = (integer(offset)?, integer(limit)?);
                }
                b"store" if may_store => options.target = Some(operand()?),
                b"by" => {
                    options.by = Pattern::parse(operand()?);
                    options.is_unsorted |= options.by.is_none();
                }
                b"get" => options.columns.push(operand()?),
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

/// Whether these words have a pattern that leads to other keys.
pub fn has_patterns(words: &[Bytes]) -> bool {
    Options::parse(words, true).is_ok_and(|options| {
        options.by.is_some() || options.columns.iter().any(|column| Pattern::parse(column).is_some())
    })
}

/// An element, with what it is sorted by. Those that tie are sorted by themselves.
struct Weighed {
    score: f64,
    text: Option<Vec<u8>>,
    element: Vec<u8>,
}

fn weigh(draft: &mut Draft, options: &Options, element: Vec<u8>) -> Result<Weighed, Reply> {
    let by = options.by.filter(|_| !options.is_unsorted);
    let text = by.map(|pattern| pattern.look_up(draft, &element)).transpose()?.flatten();
    if options.is_alphabetic || options.is_unsorted {
        return Ok(Weighed { score: 0.0, text, element });
    }
    let spelled = if by.is_some() { text.as_deref().unwrap_or_default() } else { &element };
    let no_score = Reply::fixed_error("ERR One or more scores can't be converted into double");
    Ok(Weighed { score: scores::parse_loosely(spelled).ok_or(no_score)? + 0.0, text: None, element })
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
        let weighed = elements.into_iter().map(|element| weigh(draft, options, element));
        let mut weighed = weighed.collect::<Result<Vec<_>, _>>()?;
        weighed.sort_unstable_by(|left, right| {
            let by_text = || (&left.text, &left.element).cmp(&(&right.text, &right.element));
            left.score.total_cmp(&right.score).then_with(by_text)
        });
        let wanted = wanted(weighed.len() as u64);
        weighed.drain(wanted.start as usize..wanted.end as usize).map(|it| it.element).collect()
    };
    if options.order == Order::Descending {
        elements.reverse();
    }
    Ok(elements)
}

pub fn sort(draft: &mut Draft, words: &[Bytes], may_store: bool) -> Answer {
    let options = Options::parse(words, may_store)?;
    let elements = elements(draft, &words[1], &options)?;
    let columns = if options.columns.is_empty() { &[&b"#"[..]] } else { &options.columns[..] };
    let row_bytes: usize = elements.iter().map(|element| element.len() + WORD_OVERHEAD_BYTES).sum();
    if !draft.spend(row_bytes.saturating_mul(columns.len()).min(1 << 30)) {
        return Ok(Reply::Nil);
    }
    let columns = Vec::from_iter(columns.iter().map(|&word| (word == b"#", Pattern::parse(word))));
    let mut cells = Vec::new();
    for element in &elements {
        for &(is_element, pattern) in &columns {
            cells.push(match pattern {
                Some(pattern) => pattern.look_up(draft, element)?,
                None => is_element.then(|| element.clone()),
            });
        }
    }
    let Some(target) = options.target else {
        return Ok(Reply::Array(cells.into_iter().map(bulk_or_nil).collect()));
    };
    let cells = Vec::from_iter(cells.into_iter().map(Option::unwrap_or_default));
    collections::store(draft, target, cells.len(), |new| List::open(new)?.push(End::Back, &cells))
}
