//! INCREX: an increment within bounds, which may set the key's deadline too.

use bytes::Bytes;

use super::expiry::{Clock, set_deadline};
use super::floats::{BEYOND_FLOATS, Float};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply, integer};
use crate::resp::words::{option_name, parse_integer};

const CROSSED_BOUNDS: Reply = Reply::fixed_error("ERR LBOUND can't be greater than UBOUND");

#[derive(Default)]
struct Options<'a> {
    /// Whether it is BYFLOAT, and the step.
    step: Option<(bool, &'a Bytes)>,
    lower: Option<&'a Bytes>,
    upper: Option<&'a Bytes>,
    saturates: bool,
    must_exist: Option<bool>,
    /// PERSIST has no time.
    lifetime: Option<Option<(Clock, &'a Bytes)>>,
    /// ENX: a deadline that is there stays.
    keeps_deadline: bool,
}

impl<'a> Options<'a> {
    fn parse(words: &'a [Bytes]) -> Result<Options<'a>, Reply> {
        let (mut options, mut words) = (Options::default(), words.iter());
        while let Some(word) = words.next() {
            let mut operand = || words.next().ok_or(Reply::SYNTAX);
            let is_repeated = match &option_name(word)[..] {
                name @ (b"byint" | b"byfloat") => {
                    options.step.replace((name == b"byfloat", operand()?)).is_some()
                }
                b"lbound" => options.lower.replace(operand()?).is_some(),
                b"ubound" => options.upper.replace(operand()?).is_some(),
                b"saturate" => std::mem::replace(&mut options.saturates, true),
                b"enx" => std::mem::replace(&mut options.keeps_deadline, true),
                name @ (b"nx" | b"xx") => options.must_exist.replace(name == b"xx").is_some(),
                b"persist" => options.lifetime.replace(None).is_some(),
                name => {
                    let clock = Clock::of_option(name).ok_or(Reply::SYNTAX)?;
                    options.lifetime.replace(Some((clock, operand()?))).is_some()
                }
            };
            if is_repeated {
                return Err(Reply::SYNTAX);
            }
        }
        match (options.keeps_deadline, options.lifetime) {
            (true, Some(None)) => Err(Reply::SYNTAX),
            (true, None) => Err(Reply::fixed_error("ERR ENX flag requires an expiration")),
            _ => Ok(options),
        }
    }
}

/// The integers of BYINT, or the floats of BYFLOAT.
trait Number: Copy + Default + PartialOrd {
    const EVENT: &str;

    /// The operand of an option with this name.
    fn of_option(word: &[u8], name: &str) -> Result<Self, Reply>;
    fn of_value(value: &[u8]) -> Result<Self, Reply>;
    /// Those that hold if none are given.
    fn bounds() -> [Self; 2];
    fn plus(self, other: Self) -> Result<Self, Reply>;
    fn minus(self, other: Self) -> Result<Self, Reply>;
    fn text(self) -> Bytes;
    fn reply(self) -> Reply;
}

/// Wide, so that a sum which overflows is simply out of bounds.
impl Number for i128 {
    const EVENT: &str = "incrby";

    fn of_option(word: &[u8], name: &str) -> Result<i128, Reply> {
        let bad = || Reply::error(format!("ERR {name} is not an integer or out of range"));
        parse_integer(word).map(i128::from).ok_or_else(bad)
    }

    fn of_value(value: &[u8]) -> Result<i128, Reply> {
        integer(value).map(i128::from)
    }

    fn bounds() -> [i128; 2] {
        [i64::MIN, i64::MAX].map(i128::from)
    }

    fn plus(self, other: i128) -> Result<i128, Reply> {
        Ok(self + other)
    }

    fn minus(self, other: i128) -> Result<i128, Reply> {
        let overflow = |_| Reply::fixed_error("ERR applied increment would overflow");
        i64::try_from(self - other).map(i128::from).map_err(overflow)
    }

    fn text(self) -> Bytes {
        self.to_string().into()
    }

    fn reply(self) -> Reply {
        Reply::Integer(self as i64)
    }
}

impl Number for Float {
    const EVENT: &str = "incrbyfloat";

    fn of_option(word: &[u8], name: &str) -> Result<Float, Reply> {
        match Float::parse(word) {
            Ok(step) if step.is_infinite() && name == "Increment" => {
                Err(Reply::fixed_error("ERR BYFLOAT increment cannot be Infinity"))
            }
            Err(error) if error != BEYOND_FLOATS => {
                Err(Reply::error(format!("ERR {name} is not a valid float")))
            }
            parsed => parsed,
        }
    }

    fn of_value(value: &[u8]) -> Result<Float, Reply> {
        let finite = Some(Float::parse(value)?).filter(|value| !value.is_infinite());
        finite.ok_or(Reply::fixed_error("ERR value cannot be Infinity"))
    }

    fn bounds() -> [Float; 2] {
        [Float::INFINITY.negated(), Float::INFINITY]
    }

    fn plus(self, other: Float) -> Result<Float, Reply> {
        self.sum(other)
    }

    fn minus(self, other: Float) -> Result<Float, Reply> {
        if self.is_infinite() {
            return Err(Reply::fixed_error("ERR applied increment would be Infinity"));
        }
        self.sum(other.negated())
    }

    fn text(self) -> Bytes {
        Float::text(self)
    }

    fn reply(self) -> Reply {
        Reply::Marked(b',', Float::text(self))
    }
}

pub fn increment(draft: &mut Draft, words: &[Bytes]) -> Answer {
    match Options::parse(&words[2..])? {
        options @ Options { step: Some((true, _)), .. } => increment_as::<Float>(draft, words, &options),
        options => increment_as::<i128>(draft, words, &options),
    }
}

/// Answers with the value, and with what has been added to it.
fn increment_as<N: Number>(draft: &mut Draft, words: &[Bytes], options: &Options) -> Answer {
    let step = N::of_option(options.step.map_or(&b"1"[..], |(_, step)| step), "Increment")?;
    let [lowest, highest] = N::bounds();
    let lower = options.lower.map_or(Ok(lowest), |word| N::of_option(word, "LBOUND"))?;
    let upper = options.upper.map_or(Ok(highest), |word| N::of_option(word, "UBOUND"))?;
    if lower > upper {
        return Err(CROSSED_BOUNDS);
    }
    let (key, time) = (&words[1], options.lifetime.flatten());
    time.map(|(clock, time)| clock.positive_deadline_ms(time, 0, &words[0])).transpose()?;

    let held = draft.get_string(key)?;
    let old = held.as_ref().map_or(Ok(N::default()), |held| N::of_value(&held.bytes))?;
    let untouched = Reply::Array(vec![old.reply(), N::default().reply()]);
    if options.must_exist.is_some_and(|must_exist| must_exist != held.is_some()) {
        return Ok(untouched);
    }
    let new = match old.plus(step)? {
        sum if lower <= sum && sum <= upper => sum,
        _ if !options.saturates => return Ok(untouched),
        sum if sum > upper => upper,
        _ => lower,
    };
    let added = new.minus(old)?;

    let old_ms = held.and_then(|held| held.expires_at_ms);
    draft.put(key, new.text(), old_ms);
    draft.name_event('$', N::EVENT);
    match time {
        Some(_) if options.keeps_deadline && old_ms.is_some() => {}
        Some((clock, time)) => {
            set_deadline(draft, key, Some(clock.positive_deadline_ms(time, clock.read(draft), &words[0])?))?;
            draft.name_event('g', "expire");
        }
        None if options.lifetime.and(old_ms).is_some() => {
            draft.expire(key, None);
            draft.name_event('g', "persist");
        }
        None => {}
    }
    Ok(Reply::Array(vec![new.reply(), added.reply()]))
}
