//! The server that a mirror writes to.
//!
//! A difference is one transaction if the server can take that. A larger one is first stored there in **parts**, and only then
//! applied, part by part. So if the pool and the mirror are lost together, whoever comes next can drop it or complete it.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use client::Database;

use super::mark::{self, Mark, Session};
use super::spool::{Batch, Spool};
use crate::backup::Moment;
use crate::follow::Source;
use crate::stop::Stop;

/// One step of a pool adds at most 1 MiB to a collection, where a short member counts twice and has a hash.
const PART_BYTES: usize = 256 << 10;
const PART_COMMANDS: usize = 2048;
/// A part may be one command with the largest value, so it is stored in several strings.
const PIECE_BYTES: usize = 512 << 10;
const PIECES: usize = 3;
/// Redis and Valkey hold a transaction in memory, and serve nobody while it runs.
const TRANSACTION_BYTES: u64 = 64 << 20;
const LOG_EVERY: Duration = Duration::from_secs(5);

pub struct Target<'a> {
    session: Session<'a>,
    is_pool: bool,
}

fn piece_names(part: u64) -> [String; PIECES] {
    std::array::from_fn(|piece| format!("{}:part:{part}:{piece}", mark::NAME))
}

impl<'a> Target<'a> {
    pub fn open(server: Source, stop: &'a Stop) -> Result<Target<'a>> {
        let (session, info) = Session::open(server, stop)?;
        ensure!(!info.contains("role:slave"), "{session} is a replica; name its primary");
        Ok(Target { session, is_pool: info.contains("ppool_version:") })
    }

    fn mark(&self) -> Mark {
        self.session.mark.clone().unwrap_or_default()
    }

    /// Stops any other mirror, and ends what that has left half done. `read_own` reads a key of the pool that is mirrored.
    pub fn claim(
        &mut self,
        pool: u64,
        replaces: bool,
        read_own: impl FnOnce(Bytes) -> Result<Option<Bytes>>,
    ) -> Result<()> {
        let before = loop {
            let before = self.session.mark.clone();
            let is_ours = match &before {
                _ if replaces => true,
                Some(mark) => mark.pool == pool,
                None => self.each_key(|_, _| false)?,
            };
            ensure!(
                is_ours,
                "{} has keys that no mirror of this pool has put there, or has been promoted; to overwrite and delete them, give --replace",
                self.session
            );
            if self.session.try_commit(&Batch::default(), Some(Mark { pool, ..self.mark() }))? {
                break before;
            }
            self.session.read_mark()?;
        };
        let key = Database::new(self.session.database).unwrap_or_default().key(mark::NAME.as_bytes());
        if read_own(key)?.is_some_and(|text| serde_json::from_slice(&text).ok() == self.session.mark) {
            self.session.commit(&Batch::default(), before)?;
            bail!("{} is a gateway of this very pool", self.session);
        }
        self.end_parts()
    }

    /// Returns the instant that it has.
    pub fn promote(mut self, accepts_loss: bool) -> Result<Option<String>> {
        loop {
            let session = &mut self.session;
            let mark = session
                .mark
                .clone()
                .with_context(|| format!("{session} is no mirror's copy, or has been promoted"))?;
            ensure!(
                accepts_loss || mark.instant.is_some() || mark.next_instant.is_some(),
                "a full copy to {session} has not ended, so its keys are of different times; let a mirror catch up, or give --accept-loss"
            );
            // A mirror that starts meanwhile takes it for another pool's.
            if session.try_commit(&Batch::default(), Some(Mark { pool: 0, ..mark }))? {
                break;
            }
            session.read_mark()?;
        }
        self.end_parts()?;
        let instant = self.mark().instant;
        self.session.commit(&Batch::default(), None).map(|()| instant)
    }

    /// For the first round, whose `spool` has all of the pool's `keys`. To store that first would need twice the room.
    pub fn load(&mut self, spool: Spool, keys: &HashSet<&[u8]>, moment: Moment) -> Result<()> {
        let mut deletes = Batch::default();
        self.each_key(|database, name| {
            if !keys.contains(&database.key(name)[..]) {
                deletes.push(database.number().into(), &[b"DEL", name]);
            }
            true
        })?;
        spool.add(deletes)?;
        if self.takes_at_once(&spool) {
            return self.apply(spool, moment);
        }
        let (count, mut done, mut logged_at) = (spool.size().1, 0, Instant::now());
        for part in parts(spool)? {
            let part = part?;
            self.session.commit(&part, Some(Mark { instant: None, ..self.mark() }))?;
            done += part.count;
            if logged_at.elapsed() > LOG_EVERY {
                tracing::info!("copying: {done} of {count} commands");
                logged_at = Instant::now();
            }
        }
        self.session
            .commit(&Batch::default(), Some(Mark { instant: Some(moment.to_string()), ..self.mark() }))
    }

    pub fn apply(&mut self, spool: Spool, moment: Moment) -> Result<()> {
        let instant = Some(moment.to_string());
        if self.takes_at_once(&spool) {
            let mut all = Batch::default();
            spool.commands()?.try_for_each(|command| command.map(|it| all.push_command(&it)))?;
            return self.session.commit(&all, Some(Mark { instant, ..self.mark() }));
        }
        let (mut parts, database) = (parts(spool)?.zip(0..).peekable(), self.session.database);
        while let Some((part, number)) = parts.next() {
            let (part, mut store) = (part?, Batch::default());
            ensure!(part.bytes.len() <= PIECES * PIECE_BYTES, "a command is too large for any server");
            for (name, piece) in piece_names(number).iter().zip(part.bytes.chunks(PIECE_BYTES)) {
                store.push(database, &[b"SET", name.as_bytes(), piece]);
            }
            let next_instant = instant.clone().filter(|_| parts.peek().is_none());
            self.session.commit(&store, Some(Mark { parts: 0..number + 1, next_instant, ..self.mark() }))?;
        }
        self.end_parts()
    }

    fn takes_at_once(&self, spool: &Spool) -> bool {
        let (bytes, count) = spool.size();
        if self.is_pool {
            bytes <= PART_BYTES as u64 && count <= PART_COMMANDS
        } else {
            bytes <= TRANSACTION_BYTES
        }
    }

    /// Applies the stored parts if all of their difference was stored, and else drops them.
    fn end_parts(&mut self) -> Result<()> {
        for number in self.mark().parts {
            let (mut mark, names, mut batch) = (self.mark(), piece_names(number), Batch::default());
            mark.parts.start += 1;
            if mark.next_instant.is_some() {
                for name in &names {
                    batch.bytes.extend(self.session.patiently(|it| mark::get(it, name))?.unwrap_or_default());
                }
                // If the part is gone because another has gone on from here, the commit says so.
                let is_lost = batch.bytes.is_empty();
                mark.instant =
                    mark.next_instant.take_if(|_| mark.parts.is_empty() || is_lost).filter(|_| !is_lost);
                if is_lost {
                    self.session.commit(&batch, Some(mark))?;
                    bail!(
                        "a stored part of a difference is gone from {}; see that it evicts no keys",
                        self.session
                    );
                }
            }
            names.iter().for_each(|name| batch.push(self.session.database, &[b"DEL", name.as_bytes()]));
            self.session.commit(&batch, Some(mark))?;
        }
        Ok(())
    }

    /// Shows `see` each key that is not the mirror's own, at least once, until that returns false. Returns whether it has seen all.
    fn each_key(&mut self, mut see: impl FnMut(Database, &[u8]) -> bool) -> Result<bool> {
        let own = self.session.database;
        for database in (0..self.session.databases).filter_map(Database::new) {
            let mut cursor = Bytes::from("0");
            loop {
                let names;
                (cursor, names) = self.session.patiently(|connection| {
                    mark::select(connection, database.number().into())?;
                    let page = connection.scan(&cursor)?;
                    mark::select(connection, own).map(|()| page)
                })?;
                if !names.iter().all(|name| mark::is_own(name) || see(database, name)) {
                    return Ok(false);
                } else if cursor == "0" {
                    break;
                }
            }
        }
        Ok(true)
    }
}

/// Each is small enough for one transaction of any server.
fn parts(spool: Spool) -> Result<impl Iterator<Item = Result<Batch>>> {
    let mut commands = spool.commands()?.peekable();
    Ok(std::iter::from_fn(move || {
        let mut part = Batch::default();
        loop {
            let fits = |command: &Result<_>| {
                let words: &[Bytes] = command.as_ref().map_or(&[], |it: &super::spool::Command| &it.words);
                let bytes: usize = words.iter().map(|word| word.len() + 8).sum();
                part.count == 0 || (part.count < PART_COMMANDS && part.bytes.len() + bytes <= PART_BYTES)
            };
            match commands.next_if(fits) {
                Some(Ok(command)) => part.push_command(&command),
                Some(Err(error)) => return Some(Err(error)),
                None => return (part.count > 0).then_some(Ok(part)),
            }
        }
    }))
}
