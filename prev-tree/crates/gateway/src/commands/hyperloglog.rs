//! PFADD, PFCOUNT and PFMERGE. A sketch is a string with the bytes that Redis gives it, so either can read the other's.
//!
//! ```text
//! sketch   "HYLL" | 0 if dense, 1 if sparse | 3 zeros | a count, 8 bytes, whose last bit says that it is stale | registers
//! dense    six bits for each, lowest first
//! sparse   runs:   00 length 6 | 01 length 14 | 1 value 5, length 2      The first two are of zeros. All count from 1.
//! ```

use bytes::Bytes;

use super::collections::number;
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply};

const INDEX_BITS: u32 = 14;
const REGISTERS: usize = 1 << INDEX_BITS;
const RANK_MAX: usize = 65 - INDEX_BITS as usize;
const HEADER_BYTES: usize = 16;
const DENSE_BYTES: usize = HEADER_BYTES + REGISTERS * 6 / 8;
const SPARSE_BYTES_MAX: usize = 3000;
/// The count is never stored, or a read would be a write.
const STALE: u8 = 0x80;

const NO_SKETCH: Reply = Reply::fixed_error("WRONGTYPE Key is not a valid HyperLogLog string value.");
const MALFORMED: Reply = Reply::fixed_error("INVALIDOBJ Corrupted HLL object detected");

/// Each register has the highest rank among the elements that hash to it.
struct Sketch {
    registers: Vec<u8>,
    is_dense: bool,
}

impl Sketch {
    fn decode(bytes: &[u8]) -> Result<Sketch, Reply> {
        let (header, body) = bytes.split_at_checked(HEADER_BYTES).ok_or(NO_SKETCH)?;
        let unpack = |&[a, b, c]: &[u8; 3]| {
            [0, 6, 12, 18].map(|at| (u32::from_le_bytes([a, b, c, 0]) >> at) as u8 & 63)
        };
        match &header[..5] {
            b"HYLL\0" if bytes.len() == DENSE_BYTES => {
                Ok(Sketch { registers: body.as_chunks().0.iter().flat_map(unpack).collect(), is_dense: true })
            }
            b"HYLL\x01" => Ok(Sketch { registers: expand(body).ok_or(MALFORMED)?, is_dense: false }),
            _ => Err(NO_SKETCH),
        }
    }

    fn encode(&self) -> Vec<u8> {
        let pack = |four: &[u8; 4]| {
            let [a, b, c, _] = four.iter().rfold(0, |bits, &rank| bits << 6 | u32::from(rank)).to_le_bytes();
            [a, b, c]
        };
        let runs = if self.is_dense { None } else { contract(&self.registers) };
        let mut out = [&b"HYLL"[..], &[runs.is_some().into()], &[0; 10], &[STALE]].concat();
        out.extend(runs.unwrap_or_else(|| self.registers.as_chunks().0.iter().flat_map(pack).collect()));
        out
    }

    /// Says whether that has changed it.
    fn add(&mut self, element: &[u8]) -> bool {
        let hash = murmur2::murmur64a(element, 0xadc8_3b19);
        let rank = ((hash >> INDEX_BITS).trailing_zeros() as u8 + 1).min(RANK_MAX as u8);
        let register = &mut self.registers[hash as usize % REGISTERS];
        rank > std::mem::replace(register, rank.max(*register))
    }

    /// The improved estimator of Otmar Ertl, which Redis uses too.
    fn estimate(&self) -> u64 {
        let (mut counts, all) = ([0u32; 64], REGISTERS as f64);
        self.registers.iter().for_each(|&rank| counts[usize::from(rank)] += 1);
        let share = |rank: usize| f64::from(counts[rank]) / all;
        let full = all * tau(1.0 - share(RANK_MAX));
        let sum = counts[1..RANK_MAX].iter().rfold(full, |sum, &count| (sum + f64::from(count)) / 2.0);
        (0.5 / std::f64::consts::LN_2 * all * all / (sum + all * sigma(share(0)))).round() as i64 as u64
    }
}

/// Corrects for the share of registers that are empty.
fn sigma(share: f64) -> f64 {
    let powers = std::iter::successors(Some(share * share), |power| Some(power * power));
    powers.zip(0..64).fold(share, |sum, (power, step)| sum + power * 2f64.powi(step))
}

/// Corrects for those that are full, given the share of the others.
fn tau(share: f64) -> f64 {
    let roots = std::iter::successors(Some(share.sqrt()), |root| Some(root.sqrt()));
    roots.zip(1..64).fold(1.0 - share, |sum, (root, step)| sum - (1.0 - root).powi(2) / 2f64.powi(step)) / 3.0
}

fn expand(mut runs: &[u8]) -> Option<Vec<u8>> {
    let mut registers = Vec::with_capacity(REGISTERS);
    while let Some(&code) = runs.split_off_first() {
        let (rank, length) = match code {
            ..0x40 => (0, usize::from(code)),
            0x40..0x80 => (0, usize::from(code & 63) << 8 | usize::from(*runs.split_off_first()?)),
            _ => ((code >> 2 & 31) + 1, usize::from(code & 3)),
        };
        registers.resize(Some(registers.len() + length + 1).filter(|&end| end <= REGISTERS)?, rank);
    }
    Some(registers).filter(|registers| registers.len() == REGISTERS)
}

/// `None` if the runs would be too long, or cannot hold some rank.
fn contract(registers: &[u8]) -> Option<Vec<u8>> {
    let mut runs = Vec::new();
    for run in registers.chunk_by(u8::eq) {
        match (run[0], run.len() - 1) {
            (0, length @ ..64) => runs.push(length as u8),
            (0, length) => runs.extend((0x4000 | length as u16).to_be_bytes()),
            (rank @ ..=32, _) => {
                runs.extend(run.chunks(4).map(|some| 0x80 | (rank - 1) << 2 | (some.len() as u8 - 1)))
            }
            _ => return None,
        }
    }
    Some(runs).filter(|runs| HEADER_BYTES + runs.len() <= SPARSE_BYTES_MAX)
}

/// The sketch of all elements that those at `keys` have seen.
fn union(draft: &mut Draft, keys: &[Bytes]) -> Result<Sketch, Reply> {
    let mut all = Sketch { registers: vec![0; REGISTERS], is_dense: false };
    for key in keys {
        if draft.spend(REGISTERS)
            && let Some(value) = draft.get_string(key)?
        {
            let Sketch { registers, is_dense } = Sketch::decode(&value.bytes)?;
            all.registers.iter_mut().zip(registers).for_each(|(highest, rank)| *highest = rank.max(*highest));
            all.is_dense |= is_dense;
        }
    }
    Ok(all)
}

fn store(draft: &mut Draft, key: &[u8], sketch: &Sketch) {
    let expires_at_ms = draft.get(key).and_then(|old| old.expires_at_ms);
    draft.put(key, sketch.encode().into(), expires_at_ms);
}

pub fn add(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (mut sketch, mut has_changed) = (union(draft, &words[1..2])?, !draft.contains(&words[1]));
    words[2..].iter().for_each(|element| has_changed |= sketch.add(element));
    if has_changed {
        store(draft, &words[1], &sketch);
    }
    Ok(has_changed.into())
}

pub fn count(draft: &mut Draft, words: &[Bytes]) -> Answer {
    union(draft, &words[1..]).map(|sketch| number(sketch.estimate()))
}

pub fn merge(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let sketch = union(draft, &words[1..])?;
    store(draft, &words[1], &sketch);
    Ok(Reply::OK)
}
