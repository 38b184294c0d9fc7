//! The numbers of INCRBYFLOAT, HINCRBYFLOAT and INCREX.
//!
//! Redis adds them as C's `long double`, which has 64 significant bits on x86-64, and stores 17 decimal places of the
//! sum. Rust has no such type. So this computes exactly, and rounds wherever C does.

use std::array;
use std::cmp::Ordering;

use bytes::Bytes;

use crate::resp::reply::Reply;

pub const BEYOND_FLOATS: Reply =
    Reply::limit("a float must be decimal, below 1.8e308, and 0 or above 5e-324");
/// As in Redis.
const FLOAT_BYTES_MAX: usize = (5 << 10) - 1;
const PLACES: usize = 17;

/// A term whose 64 bits reach below these is too small to change what is stored.
const FRACTION_BITS: usize = 256;
/// Enough for a sum of two terms, times 10^17.
const LIMBS: usize = 21;

#[derive(Clone, Copy, Default)]
pub struct Float {
    /// It has the sign, and may be infinite.
    rough: f64,
    size: Fixed,
}

impl Float {
    pub const INFINITY: Float = Float { rough: f64::INFINITY, size: Fixed([0; LIMBS]) };

    pub fn parse(word: &[u8]) -> Result<Float, Reply> {
        let short = Some(word).filter(|word| word.len() <= FLOAT_BYTES_MAX);
        let text = short.and_then(|word| str::from_utf8(word).ok()).unwrap_or_default();
        let unsigned = text.trim_start_matches(['+', '-']);
        let (digits, exponent) = unsigned.split_once(['e', 'E']).unwrap_or((unsigned, "0"));
        match (text.parse::<f64>(), unsigned.as_bytes()) {
            (Err(_), [b'0', b'x' | b'X', ..]) => Err(BEYOND_FLOATS),
            (Ok(rough), [b'i' | b'I', ..]) => Ok(Float { rough, size: Fixed::default() }),
            (Ok(_), _) if digits.trim_matches(['0', '.']).is_empty() => Ok(Float::default()),
            (Ok(rough), _) if rough == 0.0 || rough.is_infinite() => Err(BEYOND_FLOATS),
            (Ok(rough), _) if !rough.is_nan() => {
                let exponent = exponent.parse().map_err(|_| BEYOND_FLOATS)?;
                Ok(Float { rough, size: Fixed::from_decimal(digits, exponent).to_long_double() })
            }
            _ => Err(Reply::fixed_error("ERR value is not a valid float")),
        }
    }

    pub fn is_infinite(&self) -> bool {
        self.rough.is_infinite()
    }

    pub fn negated(self) -> Float {
        Float { rough: -self.rough, ..self }
    }

    /// The sum, as text.
    pub fn plus(self, other: Float) -> Result<Bytes, Reply> {
        self.sum(other).map(Float::text)
    }

    pub fn sum(self, other: Float) -> Result<Float, Reply> {
        if self.is_infinite() || other.is_infinite() {
            return Err(Reply::fixed_error("ERR increment would produce NaN or Infinity"));
        } else if (self.rough + other.rough).is_infinite() {
            return Err(BEYOND_FLOATS);
        }
        let (large, small) =
            if self.size.compare(&other.size).is_lt() { (other, self) } else { (self, other) };
        let is_negative = large.rough < 0.0;
        let subtracts = is_negative != (small.rough < 0.0);
        let term = if subtracts { Fixed(small.size.0.map(|limb| !limb)) } else { small.size };
        let size = large.size.plus(term, subtracts).to_long_double();
        // Terms that differ only beyond the bits of a double must not lose the sign of their sum.
        let least = if size.0 == [0; LIMBS] { 0.0 } else { f64::MIN_POSITIVE };
        Ok(Float { rough: (self.rough + other.rough).abs().max(least).copysign(large.rough), size })
    }

    /// It must be finite.
    pub fn text(self) -> Bytes {
        let digits = self.size.to_decimal();
        if self.rough < 0.0 && digits != "0" { format!("-{digits}") } else { digits }.into()
    }
}

impl PartialEq for Float {
    fn eq(&self, other: &Float) -> bool {
        self.partial_cmp(other) == Some(Ordering::Equal)
    }
}

impl PartialOrd for Float {
    fn partial_cmp(&self, other: &Float) -> Option<Ordering> {
        match [self, other].map(|it| (it.is_infinite(), it.rough < 0.0)) {
            [(false, false), (false, false)] => Some(self.size.compare(&other.size)),
            [(false, true), (false, true)] => Some(other.size.compare(&self.size)),
            _ => self.rough.partial_cmp(&other.rough),
        }
    }
}

/// A number without a sign, in units of 2^-[`FRACTION_BITS`]. The lowest limb comes first.
#[derive(Clone, Copy, Default)]
struct Fixed([u64; LIMBS]);

impl Fixed {
    /// The limb that counts ones.
    const ONES: usize = FRACTION_BITS / 64;

    /// The lowest bit is set if anything has been cut off. So the result is rounded as the exact number would be.
    fn from_decimal(digits: &str, exponent: i32) -> Fixed {
        let (before, after) = digits.split_once('.').unwrap_or((digits, ""));
        let digits = Vec::from_iter(before.bytes().chain(after.bytes()).map(|digit| u64::from(digit - b'0')));
        let point = before.len() as i32 + exponent;
        let digit =
            |index: i32| usize::try_from(index).ok().and_then(|it| digits.get(it)).map_or(0, |it| *it);
        let (start, end) = (digits.iter().take_while(|&&it| it == 0).count() as i32, digits.len() as i32);
        let cut = end.min(point + FRACTION_BITS as i32);

        let (mut number, mut is_inexact) = (Fixed::default(), (cut..end).any(|index| digit(index) != 0));
        for index in (point..cut).rev() {
            number.0[Self::ONES] = digit(index);
            is_inexact |= divide(&mut number.0[..=Self::ONES], 10) != 0;
        }
        number.0[0] |= u64::from(is_inexact);
        (start..point).for_each(|index| multiply_and_add(&mut number.0[Self::ONES..], 10, digit(index)));
        number
    }

    fn compare(&self, other: &Fixed) -> Ordering {
        self.0.iter().rev().cmp(other.0.iter().rev())
    }

    fn plus(self, other: Fixed, carry: bool) -> Fixed {
        let mut sum = u128::from(carry) << 64;
        Fixed(array::from_fn(|limb| {
            sum = (sum >> 64) + u128::from(self.0[limb]) + u128::from(other.0[limb]);
            sum as u64
        }))
    }

    /// Clears the lowest `bits`, of which there is at least one. A tie goes to the even number.
    fn rounded(self, bits: usize) -> Fixed {
        let mask = |bits: usize, limb: usize| ((1u128 << bits.saturating_sub(64 * limb).min(64)) - 1) as u64;
        let is_odd = self.0[bits / 64] >> (bits % 64) & 1 == 1;
        let raised = self.plus(Fixed(array::from_fn(|limb| mask(bits - 1, limb))), is_odd);
        Fixed(array::from_fn(|limb| raised.0[limb] & !mask(bits, limb)))
    }

    fn to_long_double(self) -> Fixed {
        match self.0.iter().rposition(|&limb| limb != 0) {
            None | Some(0) => self,
            Some(top) => self.rounded(64 * top - self.0[top].leading_zeros() as usize),
        }
    }

    /// With up to 17 places.
    fn to_decimal(mut self) -> String {
        let scale = 10u64.pow(PLACES as u32);
        multiply_and_add(&mut self.0, scale, 0);
        let mut rounded = self.rounded(FRACTION_BITS);
        let rest = &mut rounded.0[Self::ONES..];
        let mut text = format!(".{:0PLACES$}", divide(rest, scale));
        while rest.iter().any(|&limb| limb != 0) {
            text = format!("{:0PLACES$}{text}", divide(rest, scale));
        }
        let text = text.trim_matches('0');
        let zero = if text.starts_with('.') { "0" } else { "" };
        format!("{zero}{}", text.trim_end_matches('.'))
    }
}

fn multiply_and_add(limbs: &mut [u64], factor: u64, mut carry: u64) {
    for limb in limbs {
        let product = u128::from(*limb) * u128::from(factor) + u128::from(carry);
        (*limb, carry) = (product as u64, (product >> 64) as u64);
    }
}

/// Returns the remainder.
fn divide(limbs: &mut [u64], divisor: u64) -> u64 {
    limbs.iter_mut().rev().fold(0, |rest, limb| {
        let part = u128::from(rest) << 64 | u128::from(*limb);
        *limb = (part / u128::from(divisor)) as u64;
        (part % u128::from(divisor)) as u64
    })
}
