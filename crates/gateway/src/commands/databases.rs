//! SELECT and MOVE, and how a command's keys get into a [`Database`].
//!
//! A [`Request`] holds keys as they are stored, from the moment that it is made. So all that runs commands sees one space of
//! keys, and only what repeats a key to a client must ask for [its name](name_in).

use bytes::Bytes;
use client::Database;
use smallvec::SmallVec;

use super::{Action, Keys, Request, objects};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply, integer};
use crate::resp::words::option_name;
use crate::store::session::Session;

pub const OUT_OF_RANGE: Reply = Reply::fixed_error("ERR DB index is out of range");

pub fn parse(word: &[u8]) -> Result<Database, Reply> {
    Database::new(integer(word)?).ok_or(OUT_OF_RANGE)
}

/// A key as its client has named it.
pub fn name_in(key: &[u8]) -> &[u8] {
    Database::of(key).map_or(key, |(_, name)| name)
}

pub fn name_of(key: &Bytes) -> Bytes {
    key.slice_ref(name_in(key))
}

/// The key that has `name` in the database of `other`.
pub fn key_beside(other: &[u8], name: &[u8]) -> Bytes {
    Database::of(other).unwrap_or_default().0.key(name)
}

#[inline]
fn may_cross(request: &Request) -> bool {
    matches!(request.command.action, Action::Keyed { keys: Keys::Copied | Keys::Moved, .. })
}

/// Whether it may reach keys of another database than its connection's.
#[inline]
pub fn may_leave(request: &Request) -> bool {
    may_cross(request) || request.is_script()
}

/// Turns the names of a new request into the keys of database 0. Nearly all are that already.
#[inline]
pub(super) fn place_new(request: &mut Request) {
    if may_cross(request) || !request.all_keys().all(|name| Database::is_bare(name)) {
        rewrite(request, Database::FIRST, |name| name);
    }
}

/// Puts the keys of a request that is in database 0 into `database`.
pub fn place(request: &mut Request, database: Database) {
    if database != Database::FIRST {
        rewrite(request, database, name_in);
    }
}

#[cold]
fn rewrite(request: &mut Request, database: Database, name: fn(&[u8]) -> &[u8]) {
    let is_move = request.command.name == "move";
    if is_move && request.words.len() == 3 && parse(&request.words[2]).is_ok() {
        request.words.push(request.words[1].clone());
    }
    let words = &request.words;
    let target = target_of(request);
    let places = request.all_keys().map(|key| words.element_offset(key).expect("a key is one of the words"));
    for (count, place) in SmallVec::<[_; 4]>::from_iter(places).into_iter().enumerate() {
        let database = target.filter(|_| count == 1).unwrap_or(database);
        request.words[place] = database.key(name(&request.words[place]));
    }
}

/// The database that a MOVE or a COPY names.
fn target_of(request: &Request) -> Option<Database> {
    match request.command.name {
        "move" => parse(&request.words[2]).ok(),
        "copy" => copy_options(&request.words[3..]).ok()?.0,
        _ => None,
    }
}

/// The database that a COPY names, and whether it replaces its target.
pub fn copy_options(options: &[Bytes]) -> Result<(Option<Database>, bool), Reply> {
    let (mut database, mut replaces, mut options) = (None, false, options.iter());
    while let Some(option) = options.next() {
        match &option_name(option)[..] {
            b"replace" => replaces = true,
            b"db" => database = Some(parse(options.next().ok_or(Reply::SYNTAX)?)?),
            _ => return Err(Reply::SYNTAX),
        }
    }
    Ok((database, replaces))
}

pub fn copy(draft: &mut Draft, words: &[Bytes]) -> Answer {
    let (_, replaces) = copy_options(&words[3..])?;
    check_distinct(&words[1], &words[2])?;
    if !replaces && draft.contains(&words[2]) {
        return Ok(false.into());
    }
    objects::copy(draft, &words[1], &words[2]).map(Reply::from)
}

/// Its target has been added to its words.
pub fn move_key(draft: &mut Draft, words: &[Bytes]) -> Answer {
    parse(&words[2])?;
    let (from, to) = (&words[1], &words[3]);
    check_distinct(from, to)?;
    let Some(value) = draft.get(from).filter(|_| !draft.contains(to)) else { return Ok(false.into()) };
    draft.delete(from);
    draft.store(to, value);
    Ok(true.into())
}

fn check_distinct(from: &Bytes, to: &Bytes) -> Result<(), Reply> {
    if from == to {
        Err(Reply::fixed_error("ERR source and destination objects are the same"))
    } else {
        Ok(())
    }
}

/// The database that a SELECT leads to. A cluster has only database 0, for its clients work out a key's hash slot from its name.
pub fn to_select(word: &[u8], is_in_cluster: bool) -> Result<Database, Reply> {
    if is_in_cluster && integer(word)? != 0 {
        return Err(Reply::fixed_error("ERR SELECT is not allowed in cluster mode"));
    }
    parse(word)
}

/// Refuses to put a key where no client of a cluster can [select](to_select) it.
pub fn check_target(request: &Request, is_in_cluster: bool) -> Result<(), Reply> {
    if !is_in_cluster || target_of(request).is_none_or(|target| target == Database::FIRST) {
        Ok(())
    } else if request.command.name == "move" {
        Err(Reply::fixed_error("ERR MOVE is not allowed in cluster mode"))
    } else {
        Err(Reply::fixed_error("ERR Copying to another database is not allowed in cluster mode"))
    }
}

pub fn select(session: &mut Session, words: &[Bytes]) -> Answer {
    session.select(to_select(&words[1], session.is_in_cluster())?);
    Ok(Reply::OK)
}
