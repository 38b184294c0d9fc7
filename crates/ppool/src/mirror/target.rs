//! The server that a mirror writes to.
//!
//! A difference is one transaction if the server can take that. A larger one is first stored there in **parts**, and only then
//! applied, part by part. So if the pool and the mirror are lost together, whoever comes next can drop it or complete it.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use client::Database;

use super::State;
use super::evictions::ADVICE;
use super::mark::{self, Mark, Session, TooLarge};
use super::spool::{Batch, Command, Spool, commands_in};
use crate::backup::Earlier;
use crate::follow::{Source, is_lasting};
use crate::role::{MIRROR_MARK, Role};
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
}

fn piece_names(part: u64) -> [String; PIECES] {
    std::array::from_fn(|piece| format!("{}:part:{part}:{piece}", MIRROR_MARK))
}

impl<'a> Target<'a> {
    pub fn open(server: Source, stop: &'a Stop) -> Result<Target<'a>> {
        let (session, info) = Session::open(server, stop)?;
        ensure!(!info.contains("role:slave"), "{session} is a replica; name its primary");
        Ok(Target { session })
    }

    /// The latest deadline that it takes for a key.
    pub fn deadline_ms_max(&self) -> u64 {
        if self.session.is_pool { gateway::DEADLINE_MS_MAX as u64 } else { u64::MAX }
    }

    /// What an earlier mirror has left there.
    pub fn earlier_copy(&mut self) -> Result<Earlier> {
        if self.session.mark.is_none() {
            return Ok(Earlier::Nothing);
        }
        let mark = self.session.true_mark()?;
        let moment = mark.instant.filter(|_| mark.left_out.is_empty()).and_then(|it| it.parse().ok());
        Ok(moment.map_or(Earlier::Broken, Earlier::Whole))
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
            let mark = Mark { pool, ..self.session.true_mark()? };
            if self.session.try_commit(&Batch::default(), Some(mark))? {
                break before;
            }
            self.session.read_mark()?;
        };
        let key = Database::new(self.session.database).unwrap_or_default().key(MIRROR_MARK.as_bytes());
        if read_own(key)?.is_some_and(|text| serde_json::from_slice(&text).ok() == self.session.mark) {
            self.session.commit(&Batch::default(), before)?;
            bail!("{} is a gateway of this very pool", self.session);
        }
        // A full copy follows, so nothing is lost with them.
        self.end_or_drop_parts()
    }

    /// Returns the instant that it has, and the keys that are not of that.
    pub fn promote(mut self, accepts_loss: bool) -> Result<(Option<String>, Vec<String>)> {
        loop {
            let session = &mut self.session;
            let found = session
                .mark
                .clone()
                .with_context(|| format!("{session} is no mirror's copy, or has been promoted"))?;
            let mark = session.true_mark()?;
            let objection = match mark.names_an_instant() {
                true if mark.left_out.is_empty() => None,
                true => Some(format!(
                    "{session} lacks the last value of {}, of which the pool had lost parts",
                    mark.left_out.join(", ")
                )),
                false if found.names_an_instant() => Some(format!(
                    "{session} has evicted keys, or may have before a restart or a RESETSTAT; {ADVICE}"
                )),
                false => Some(format!(
                    "a full copy to {session} has not ended, or it has evicted keys, so its keys are of different times"
                )),
            };
            if let Some(objection) = objection.filter(|_| !accepts_loss) {
                if found.names_an_instant() && !mark.names_an_instant() {
                    // It may well be full still, and the refusal must not wait for room.
                    session.is_patient = false;
                    session.strike_instants();
                }
                bail!("{objection}; let a mirror catch up, or give --accept-loss");
            }
            // A mirror that starts meanwhile takes it for another pool's.
            if session.try_commit(&Batch::default(), Some(Mark { pool: 0, ..mark }))? {
                break;
            }
            session.read_mark()?;
        }
        if accepts_loss {
            self.end_or_drop_parts()?;
        } else {
            self.end_parts()
                .context("cannot complete the last difference; to do without it, give --accept-loss")?;
        }
        let instant = if accepts_loss {
            self.session.true_mark()?.instant
        } else {
            self.session.confirmed_instant()?
        };
        let left_out = self.mark().left_out;
        self.session.commit(&Batch::default(), None).map(|()| (instant, left_out))
    }

    /// Returns once the target has confirmed the state. In the first round the `spool` has all of the pool's `keys`.
    pub fn bring_to(&mut self, state: &State, spool: Spool, keys: Option<HashSet<&[u8]>>) -> Result<()> {
        match keys {
            Some(keys) => self.load(spool, &keys, state)?,
            None => self.apply(spool, state)?,
        }
        self.session.confirmed_instant().map(drop)
    }

    fn mark_of(&self, State { moment, left_out }: &State) -> Mark {
        Mark { instant: Some(moment.to_string()), left_out: left_out.clone(), ..self.mark() }
    }

    /// To store all keys first would need twice the room.
    fn load(&mut self, mut spool: Spool, keys: &HashSet<&[u8]>, state: &State) -> Result<()> {
        let mut deletes = Batch::default();
        self.each_key(|database, name| {
            if !keys.contains(&database.key(name)[..]) {
                deletes.push(database.number().into(), &[b"DEL", name]);
            }
            true
        })?;
        spool.add(deletes)?;
        if self.apply_at_once(&mut spool, state)? {
            return Ok(());
        }
        let (count, mut done, mut logged_at) = (spool.size().1, 0, Instant::now());
        for part in parts(&mut spool)? {
            let (part, mixed) = (part?, Mark { instant: None, ..self.mark() });
            self.apply_part(&part.bytes, 0, Batch::default(), mixed)?;
            done += part.count;
            if logged_at.elapsed() > LOG_EVERY {
                tracing::info!("copying: {done} of {count} commands");
                logged_at = Instant::now();
            }
        }
        self.session.commit(&Batch::default(), Some(self.mark_of(state)))
    }

    fn apply(&mut self, mut spool: Spool, state: &State) -> Result<()> {
        if self.apply_at_once(&mut spool, state)? {
            return Ok(());
        }
        let (mut parts, database) = (parts(&mut spool)?.zip(0..).peekable(), self.session.database);
        while let Some((part, number)) = parts.next() {
            let (part, mut store) = (part?, Batch::default());
            ensure!(part.bytes.len() <= PIECES * PIECE_BYTES, "a command is too large for any server");
            for (name, piece) in piece_names(number).iter().zip(part.bytes.chunks(PIECE_BYTES)) {
                store.push(database, &[b"SET", name.as_bytes(), piece]);
            }
            let mut mark = Mark { parts: 0..number + 1, commands_done: 0, ..self.mark() };
            if parts.peek().is_none() {
                (mark.next_instant, mark.left_out) = (Some(state.moment.to_string()), state.left_out.clone());
            }
            self.session.commit(&store, Some(mark))?;
        }
        self.end_parts()
    }

    /// Returns false, and changes nothing, if that is too much for one transaction.
    fn apply_at_once(&mut self, spool: &mut Spool, state: &State) -> Result<bool> {
        let (bytes, count) = spool.size();
        let can_be_split = bytes > PART_BYTES as u64 || count > PART_COMMANDS;
        if bytes > TRANSACTION_BYTES || (can_be_split && self.session.is_pool) {
            return Ok(false);
        }
        let mut all = Batch { can_be_split, ..Batch::default() };
        spool.commands()?.try_for_each(|command| command.map(|it| all.push_command(&it)))?;
        match self.session.commit(&all, Some(self.mark_of(state))) {
            Err(error) if error.is::<TooLarge>() => Ok(false),
            outcome => outcome.map(|()| true),
        }
    }

    /// Applies a part from its command `start` on, in as many transactions as the server needs. The last has `ending` too, and
    /// leaves `mark`.
    fn apply_part(&mut self, part: &[u8], mut start: usize, ending: Batch, mark: Mark) -> Result<()> {
        let commands = commands_in(part).collect::<Result<Vec<_>>>()?;
        let (mut most, mut has_deleted_for) = (commands.len(), None);
        loop {
            let (end, mut batch) = (commands.len().min(start + most), Batch::default());
            commands.iter().take(end).skip(start).for_each(|command| batch.push_command(command));
            let is_last = end == commands.len();
            let next = if is_last {
                batch.bytes.extend(&ending.bytes);
                Mark { commands_done: 0, ..mark.clone() }
            } else {
                Mark { instant: None, commands_done: end, ..self.mark() }
            };
            match self.session.commit(&batch, Some(next)) {
                Err(error) if error.is::<TooLarge>() && end > start + 1 => most = (end - start) / 2,
                // The first keys of a large tag can grow only so far in a pool, unless they are stored anew.
                Err(error)
                    if error.is::<TooLarge>()
                        && let Some(Command { database, words }) =
                            commands.get(start).filter(|it| it.words[0] == "SET")
                        && has_deleted_for.replace(start) != Some(start) =>
                {
                    let mut delete = Batch::default();
                    delete.push(*database, &[b"DEL", &words[1]]);
                    self.session
                        .commit(&delete, Some(Mark { instant: None, commands_done: start, ..self.mark() }))?;
                }
                Ok(()) if !is_last => start = end,
                outcome => return outcome,
            }
        }
    }

    /// Applies the stored parts if all of their difference was stored, and else drops them.
    fn end_parts(&mut self) -> Result<()> {
        for number in self.mark().parts {
            let (mut mark, names, mut part) = (self.mark(), piece_names(number), Vec::new());
            mark.parts.start += 1;
            if mark.next_instant.is_some() {
                for name in &names {
                    part.extend(self.session.patiently(|it| mark::get(it, name))?.unwrap_or_default());
                }
                // If the part is gone because another has gone on from here, the commit says so.
                let is_lost = part.is_empty();
                mark.instant =
                    mark.next_instant.take_if(|_| mark.parts.is_empty() || is_lost).filter(|_| !is_lost);
                if is_lost {
                    self.session.commit(&Batch::default(), Some(mark))?;
                    bail!(
                        "a stored part of a difference is gone from {}; see that it evicts no keys",
                        self.session
                    );
                }
            }
            let mut deletes = Batch::default();
            names.iter().for_each(|name| deletes.push(self.session.database, &[b"DEL", name.as_bytes()]));
            self.apply_part(&part, mark.commands_done, deletes, mark)?;
        }
        Ok(())
    }

    /// The same, but it also drops them if they cannot be applied.
    fn end_or_drop_parts(&mut self) -> Result<()> {
        match self.end_parts() {
            Err(error) if error.downcast_ref().is_none_or(is_lasting) => {
                self.session.commit(&Batch::default(), Some(Mark { next_instant: None, ..self.mark() }))?;
                tracing::warn!("dropping the rest of the last difference: {error:#}");
                self.end_parts()
            }
            outcome => outcome,
        }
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
                if !names
                    .iter()
                    .all(|name| Role::of(&database.key(name)) == Role::Mark || see(database, name))
                {
                    return Ok(false);
                } else if cursor == "0" {
                    break;
                }
            }
        }
        Ok(true)
    }
}

/// By its own size, each is small enough for one transaction of any server.
fn parts(spool: &mut Spool) -> Result<impl Iterator<Item = Result<Batch>>> {
    let mut commands = spool.commands()?.peekable();
    Ok(std::iter::from_fn(move || {
        let mut part = Batch::default();
        loop {
            let fits = |command: &Result<_>| {
                let words: &[Bytes] = command.as_ref().map_or(&[], |it: &Command| &it.words);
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
