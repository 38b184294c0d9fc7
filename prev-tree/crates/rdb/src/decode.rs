//! Reads one value, in any of its encodings. One that is too large, or of a type that the pool lacks, is read past.

use std::collections::HashMap;
use std::io::Read;

use crate::error::{Error, Result, ensure};
use crate::input::{Input, Room, Word, number};
use crate::packed::{Unpack, intset, listpack, ziplist, zipmap};
use crate::stream;
use crate::value::Value;

const REDIS_VERSION_MAX: u64 = 17;
/// From here on the versions are Valkey's, in which the encodings above 21 mean other things.
const VALKEY_VERSION_MIN: u64 = 80;
const VALKEY_VERSION_MAX: u64 = 81;

const EXPIRING_MEMBERS: Value = Value::Foreign("sets with members that expire");
const RELEASED_ENTRIES: Value = Value::Foreign("streams with pending entries that have no consumer");

pub struct Decoder<R> {
    pub input: Input<R>,
    pub is_valkey: bool,
    /// The lists of fields that the hashes of a snapshot share.
    pub templates: HashMap<u64, Vec<Word>>,
}

fn groups<const N: usize>(mut words: Vec<Word>) -> Result<Vec<[Word; N]>> {
    let (groups, rest) = words.as_chunks_mut::<N>();
    ensure(rest.is_empty(), "a collection has a word too many")?;
    Ok(groups.iter_mut().map(|group| group.each_mut().map(std::mem::take)).collect())
}

/// The items, unless one of them expires.
fn lasting<T>(items: impl IntoIterator<Item = (bool, T)>) -> Option<Vec<T>> {
    items.into_iter().map(|(lasts, item)| lasts.then_some(item)).collect()
}

impl<R: Read> Input<R> {
    fn packed(&mut self, unpack: Unpack) -> Result<Vec<Word>> {
        let packed = self.string()?;
        self.in_room(|room| unpack(&packed, room))
    }

    fn pair(&mut self) -> Result<[Word; 2]> {
        Ok([self.string()?, self.string()?])
    }

    fn score_as_text(&mut self) -> Result<f64> {
        match self.byte()? {
            253 => Ok(f64::NAN),
            254 => Ok(f64::INFINITY),
            255 => Ok(f64::NEG_INFINITY),
            length => number(&self.whole(|it| it.bytes(length.into()))?),
        }
    }

    fn packed_scores(&mut self, unpack: Unpack) -> Result<Value> {
        let members = groups(self.packed(unpack)?)?.into_iter();
        members
            .map(|[member, score]| Ok((member, number(&score)?)))
            .collect::<Result<_>>()
            .map(Value::SortedSet)
    }

    fn list_of_nodes(&mut self, node: fn(&mut Self) -> Result<Vec<Word>>) -> Result<Value> {
        Ok(Value::List(self.each(node)?.into_iter().flatten().collect()))
    }

    /// What a module has saved names the type of each of its parts.
    pub fn skip_module_data(&mut self) -> Result<()> {
        loop {
            match self.length()? {
                0 => return Ok(()),
                1 | 2 => _ = self.length()?,
                3 => _ = self.array::<4>()?,
                4 => _ = self.array::<8>()?,
                5 => _ = self.string()?,
                _ => return Err(Error::Damaged("a module's data is malformed")),
            }
        }
    }

    fn skip_array(&mut self) -> Result<()> {
        let (count, has_cursor) = (self.length()?, self.length()? != 0);
        self.skip_lengths(has_cursor.into())?;
        (0..count).try_for_each(|_| match (self.length()?, self.length()?) {
            (_index, 1 | 2) => self.array::<8>().map(drop),
            _ => self.string().map(drop),
        })
    }

    fn own_template(&mut self) -> Result<Vec<Word>> {
        self.whole(|it| if it.length()? == 0 { it.packed(listpack) } else { it.each(Input::string) })
    }

    /// Without `values`, one for each field follows.
    fn fill_template(&mut self, fields: &[Word], values: Option<Vec<Word>>) -> Result<Value> {
        let values = values.map_or_else(|| fields.iter().map(|_| self.string()).collect(), Ok)?;
        let pair_up = |room: &mut Room| {
            ensure(fields.len() == values.len(), "a hash does not fit its template")?;
            fields.iter().zip(values).map(|(field, value)| Ok([room.copy(field)?, value])).collect()
        };
        self.in_room(pair_up).map(Value::Hash)
    }
}

impl<R: Read> Decoder<R> {
    pub fn new(source: R, version: u64, room: Room) -> Result<Decoder<R>> {
        if !matches!(version, 1..=REDIS_VERSION_MAX | VALKEY_VERSION_MIN..=VALKEY_VERSION_MAX) {
            return Err(Error::UnknownVersion(version));
        }
        let is_valkey = version >= VALKEY_VERSION_MIN;
        Ok(Decoder { input: Input { source, room: Some(room) }, is_valkey, templates: HashMap::new() })
    }

    pub fn value(&mut self, encoding: u8) -> Result<Value> {
        let value = self.read_or_pass(encoding)?;
        Ok(if self.input.room.is_some() { value } else { Value::TooLarge(value.kind()) })
    }

    /// If the room runs out, only the value's kind is right.
    fn read_or_pass(&mut self, encoding: u8) -> Result<Value> {
        let Decoder { input, templates, is_valkey } = self;
        let template = |id| templates.get(&id).ok_or(Error::Damaged("a hash lacks its template"));
        let earliest_ms =
            if !*is_valkey && matches!(encoding, 24 | 25 | 34 | 35) { input.time_ms()? as u64 } else { 1 };
        Ok(match encoding {
            0 => Value::String(input.string()?),

            1 => Value::List(input.each(Input::string)?),
            10 => Value::List(input.packed(ziplist)?),
            14 => input.list_of_nodes(|node| node.packed(ziplist))?,
            18 => input.list_of_nodes(|node| match node.length()? {
                1 => Ok(vec![node.string()?]),
                2 => node.packed(listpack),
                _ => Err(Error::Damaged("a list's node is of no known kind")),
            })?,

            2 => Value::Set(input.each(Input::string)?),
            11 => Value::Set(input.packed(intset)?),
            20 => Value::Set(input.packed(listpack)?),

            3 => Value::SortedSet(input.each(|it| Ok((it.string()?, it.score_as_text()?)))?),
            5 => Value::SortedSet(input.each(|it| Ok((it.string()?, f64::from_le_bytes(it.array()?))))?),
            12 => input.packed_scores(ziplist)?,
            17 => input.packed_scores(listpack)?,

            4 => Value::Hash(input.each(Input::pair)?),
            9 => Value::Hash(groups(input.packed(zipmap)?)?),
            13 => Value::Hash(groups(input.packed(ziplist)?)?),
            16 => Value::Hash(groups(input.packed(listpack)?)?),

            15 => stream::read(input, 1)?.map_or(RELEASED_ENTRIES, Value::Stream),
            19 => stream::read(input, 2)?.map_or(RELEASED_ENTRIES, Value::Stream),
            21 => stream::read(input, 3)?.map_or(RELEASED_ENTRIES, Value::Stream),

            7 => {
                input.length().and_then(|_module| input.skip_module_data())?;
                Value::Foreign("values of modules")
            }

            22 if *is_valkey => {
                Value::of_fields(input.each(|it| Ok((it.pair()?, it.time_ms()?.try_into().ok())))?)
            }
            23 if *is_valkey => {
                input.each(|it| it.string().and_then(|_path| it.each(Input::pair)))?;
                Value::Foreign("path hashes")
            }
            _ if *is_valkey => return Err(Error::UnknownEncoding(encoding)),

            22 | 24 => Value::of_fields(input.each(|it| {
                let later_ms = it.length()?.checked_sub(1);
                Ok((it.pair()?, later_ms.map(|later_ms| later_ms.saturating_add(earliest_ms))))
            })?),
            23 | 25 => {
                let field = |[field, value, ms]: [Word; 3]| {
                    Ok(([field, value], Some(number(&ms)?).filter(|&ms| ms > 0)))
                };
                Value::of_fields(
                    groups(input.packed(listpack)?)?.into_iter().map(field).collect::<Result<_>>()?,
                )
            }
            26 => stream::read(input, 4)?.map_or(RELEASED_ENTRIES, Value::Stream),
            27 => stream::read(input, 5)?.map_or(RELEASED_ENTRIES, Value::Stream),
            28 => input.skip_array().map(|()| Value::Foreign("arrays"))?,
            29 | 31 => {
                let fields = input.own_template()?;
                let values = (encoding == 29).then(|| input.packed(listpack)).transpose()?;
                // The first word is the template's number.
                input.fill_template(&fields, values.map(|words| words.into_iter().skip(1).collect()))?
            }
            30 => {
                let mut words = input.packed(listpack)?.into_iter();
                let id = words.next().unwrap_or_default();
                let fields = input.in_room(|_| template(number(&id)?).map(Vec::as_slice))?;
                input.fill_template(fields, Some(words.collect()))?
            }
            32 => input.length().and_then(|id| input.fill_template(template(id)?, None))?,
            33 => {
                input.length().and_then(|_| input.string()).map(|_| Value::Foreign("compressed bitmaps"))?
            }
            34 => {
                let members = groups(input.packed(listpack)?)?.into_iter();
                lasting(members.map(|[member, deadline]| (deadline == b"0", member)))
                    .map_or(EXPIRING_MEMBERS, Value::Set)
            }
            35 => lasting(input.each(|it| Ok((it.length()? == 0, it.string()?)))?)
                .map_or(EXPIRING_MEMBERS, Value::Set),
            _ => return Err(Error::UnknownEncoding(encoding)),
        })
    }
}
