//! Commands on the places in a sorted set.

mod globe;
pub mod search;

use bytes::Bytes;

use self::globe::Place;
use super::{scores, sorted_sets};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply};
use crate::resp::words::option_name;

fn real(word: &[u8], error: &'static str) -> Result<f64, Reply> {
    scores::parse(word).ok_or(Reply::fixed_error(error))
}

fn place(longitude: &[u8], latitude: &[u8]) -> Result<Place, Reply> {
    let degrees = |word| real(word, "ERR value is not a valid float");
    let (longitude, latitude) = (degrees(longitude)?, degrees(latitude)?);
    let invalid =
        || Reply::error(format!("ERR invalid longitude,latitude pair {longitude:.6},{latitude:.6}"));
    Some(Place { longitude, latitude }).filter(|place| place.is_on_map()).ok_or_else(invalid)
}

fn metres_in(unit: &[u8]) -> Result<f64, Reply> {
    match &option_name(unit)[..] {
        b"m" => Ok(1.0),
        b"km" => Ok(1000.0),
        b"ft" => Ok(0.3048),
        b"mi" => Ok(1609.34),
        _ => Err(Reply::fixed_error("ERR unsupported unit provided. please use M, KM, FT, MI")),
    }
}

fn length(length: f64) -> Reply {
    Reply::bulk(format!("{length:.4}"))
}

fn coordinates(Place { longitude, latitude }: Place) -> Reply {
    let text = |degrees| format!("{degrees:.17}").trim_end_matches('0').trim_end_matches('.').to_owned();
    Reply::Array([longitude, latitude].map(|degrees| Reply::Marked(b',', text(degrees).into())).into())
}

fn places(draft: &mut Draft, key: &[u8], members: &[Bytes]) -> Result<Vec<Option<Place>>, Reply> {
    let scores = sorted_sets::read(draft, key, |set| set.scores(members))?;
    Ok(scores.into_iter().map(|score| score.map(Place::of_score)).collect())
}

pub fn add(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let names = words[2..].iter().map(|word| option_name(word));
    let options = Vec::from_iter(names.take_while(|name| matches!(&name[..], b"nx" | b"xx" | b"ch")));
    let has = |name: &[u8]| options.iter().any(|option| &option[..] == name);
    let (start, rest) = words.split_at(2 + options.len());
    let ((triples, []), false) = (rest.as_chunks(), has(b"nx") && has(b"xx")) else {
        return Err(Reply::SYNTAX);
    };
    let mut with_scores = start.to_vec();
    for [longitude, latitude, member] in triples {
        with_scores.extend([place(longitude, latitude)?.score().to_string().into(), member.clone()]);
    }
    sorted_sets::add(draft, &with_scores, false)
}

pub fn positions(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let places = places(draft, &words[1], &words[2..])?.into_iter();
    Ok(Reply::Array(places.map(|place| place.map_or(Reply::NilArray, coordinates)).collect()))
}

pub fn hashes(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let places = places(draft, &words[1], &words[2..])?.into_iter();
    Ok(Reply::Array(places.map(|place| place.map_or(Reply::Nil, |it| Reply::bulk(it.geohash()))).collect()))
}

pub fn distance(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let unit = match &words[4..] {
        [] => 1.0,
        [unit] => metres_in(unit)?,
        _ => return Err(Reply::SYNTAX),
    };
    let [Some(from), Some(to)] = places(draft, &words[1], &words[2..4])?[..] else { return Ok(Reply::Nil) };
    Ok(length(from.distance(to) / unit))
}
