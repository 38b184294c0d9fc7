//! Scores as words and as replies.

use types::Scored;

use crate::lua;
use crate::resp::reply::{Form, Reply};
use crate::resp::words::up_to_zero;

/// A score or a weight. One that a double cannot tell from 0 or from infinity is none.
pub fn parse(word: &[u8]) -> Option<f64> {
    let text = str::from_utf8(word).ok()?;
    let score: f64 = text.parse().ok()?;
    let has_size =
        || word.iter().take_while(|byte| !b"eE".contains(byte)).any(|byte| (b'1'..=b'9').contains(byte));
    let is_lost = (score == 0.0 || score.is_infinite()) && has_size();
    Some(score).filter(|score| !score.is_nan() && !is_lost)
}

/// A bound of a range, or an element that SORT compares. Redis takes whatever C's `strtod` reads to its end.
pub fn parse_loosely(word: &[u8]) -> Option<f64> {
    match up_to_zero(word) {
        [] => Some(0.0),
        word => {
            str::from_utf8(word.trim_ascii_start()).ok()?.parse().ok().filter(|score: &f64| !score.is_nan())
        }
    }
}

pub fn text(score: f64) -> Vec<u8> {
    lua::double(score).into()
}

pub fn reply(score: f64) -> Reply {
    Reply::Marked(b',', text(score).into())
}

pub fn couple((member, score): Scored) -> [Reply; 2] {
    [Reply::bulk(member), reply(score)]
}

pub fn form(with_scores: bool) -> Form {
    if with_scores { Form::Couples } else { Form::Array }
}

pub fn items(members: Vec<Scored>, with_scores: bool) -> Vec<Reply> {
    match with_scores {
        true => members.into_iter().flat_map(couple).collect(),
        false => members.into_iter().map(|(member, _)| Reply::bulk(member)).collect(),
    }
}

pub fn listing(members: Vec<Scored>, with_scores: bool) -> Reply {
    form(with_scores).of(items(members, with_scores))
}
