//! LCS: the longest common subsequence of two strings.

use bytes::Bytes;

use super::collections::number;
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply, integer};
use crate::resp::words::option_name;

/// The most that the product of the two lengths may be. Each cell takes two bytes, and a few nanoseconds of a thread that
/// serves others.
const CELLS_MAX: usize = 4 << 20;
/// What a run costs in a reply.
const RUN_BYTES: usize = 512;

/// Neighbouring bytes that both strings have, and where they begin in each.
struct Run {
    starts: [usize; 2],
    len: usize,
}

/// The runs of a longest common subsequence, the last first. Of several, it is the one that Redis finds.
fn runs(one: &[u8], other: &[u8]) -> Vec<Run> {
    // For each pair of prefixes, the length of theirs. The shorter string has at most 2,048 bytes.
    let width = other.len() + 1;
    let mut lengths = vec![0u16; (one.len() + 1) * width];
    for (row, byte) in one.iter().enumerate() {
        let (above, here) = lengths[row * width..].split_at_mut(width);
        for (column, other_byte) in other.iter().enumerate() {
            here[column + 1] =
                if byte == other_byte { above[column] + 1 } else { above[column + 1].max(here[column]) };
        }
    }
    let (mut found, mut ends) = (Vec::<Run>::new(), [one.len(), other.len()]);
    while let [row @ (1..), column @ (1..)] = ends {
        if one[row - 1] != other[column - 1] {
            let is_above = lengths[(row - 1) * width + column] > lengths[row * width + column - 1];
            ends[usize::from(!is_above)] -= 1;
            continue;
        }
        let len = found.pop_if(|run| run.starts == ends).map_or(0, |run| run.len) + 1;
        ends = [row - 1, column - 1];
        found.push(Run { starts: ends, len });
    }
    found
}

pub fn lcs(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let [Ok(one), Ok(other)] = [1, 2].map(|place| draft.get_string(&words[place])) else {
        return Err(Reply::fixed_error("ERR The specified keys must contain string values"));
    };
    let [one, other] = [one, other].map(|value| value.unwrap_or_default().bytes);
    let ([mut only_length, mut with_places, mut with_lengths], mut least) = ([false; 3], 0);
    let mut options = words[3..].iter();
    while let Some(option) = options.next() {
        match &option_name(option)[..] {
            b"len" => only_length = true,
            b"idx" => with_places = true,
            b"withmatchlen" => with_lengths = true,
            b"minmatchlen" => least = integer(options.next().ok_or(Reply::SYNTAX)?)?,
            _ => return Err(Reply::SYNTAX),
        }
    }
    if only_length && with_places {
        return Err(Reply::fixed_error("ERR If you want both the length and indexes, please just use IDX."));
    } else if one.len() * other.len() > CELLS_MAX {
        return Err(Reply::beyond_limit(format!(
            "the lengths of the strings of LCS may multiply to {CELLS_MAX}"
        )));
    } else if !draft.spend(2 * (one.len() + 1) * (other.len() + 1)) {
        return Ok(Reply::Nil);
    }
    let runs = runs(&one, &other);
    let length = number(runs.iter().map(|run| run.len as u64).sum());
    if only_length {
        return Ok(length);
    } else if !with_places {
        let parts = runs.iter().rev().flat_map(|run| &one[run.starts[0]..][..run.len]);
        return Ok(Reply::bulk(Vec::from_iter(parts.copied())));
    }
    draft.spend(runs.len() * RUN_BYTES);
    let row = |Run { starts, len }| {
        let places =
            starts.map(|start| Reply::Array([start, start + len - 1].map(|it| number(it as u64)).into()));
        Reply::Array(places.into_iter().chain(with_lengths.then(|| number(len as u64))).collect())
    };
    let rows = runs.into_iter().filter(|run| run.len as i64 >= least).map(row);
    Ok(Reply::Map(vec![("matches", Reply::Array(rows.collect())), ("len", length)]))
}
