//! Applies a group, in **steps**: runs of whole units, each of which is one update of the pool.
//!
//! No unit is applied twice, or to a key that may be wrong. Whatever cannot be applied makes its keys stale instead.

use std::ops::Range;
use std::rc::Rc;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use bytes::Bytes;
use client::{Error, Server};
use gateway::claim::Claim;
use gateway::replay::{Removal, Replay, Write, replay};

use super::group::{Group, keys_of};
use super::mark::Mark;
use super::standings::Standing;
use super::units::Unit;

/// A step takes no further unit once it names so many keys, repeats included, or has so many bytes.
pub const STEP_KEYS: usize = 1024;
const STEP_BYTES: u64 = 256 << 10;
const RETRY_AFTER: Duration = Duration::from_millis(100);
const SAY_EVERY: Duration = Duration::from_secs(5);

enum Outcome {
    /// The standing of each of the step's keys.
    Applied(Vec<Standing>),
    /// Nothing was changed, for this reason. A shorter step may do.
    Refused(String),
    Unknown,
    /// The mark is no longer this follower's, for this reason.
    Deposed(&'static str),
}

/// Returns the standing of each key afterwards. With a `mark`, no step is applied unless that is still the pool's.
pub async fn apply(server: &Server, group: Group, mark: Option<&Mark>) -> Result<Vec<(Bytes, Standing)>> {
    let Group { units, mut keys } = group;
    if let ([(key, standing @ (Standing::Sure | Standing::Fleeting { .. }))], None) = (&mut keys[..], mark)
        && let Some((value, expiry)) = units.last().and_then(|unit| unit.writes.last()?.as_put())
    {
        *standing = match persist(|| server.put_expiring(key.clone(), value.clone(), expiry)).await {
            Ok(()) if expiry == client::Expiry::Never => Standing::Sure,
            Ok(()) => Standing::FLEETING,
            Err(_) => Standing::Stale,
        };
        return Ok(keys);
    }
    Box::pin(in_steps(server, Rc::new(units), &mut keys, mark)).await.map(|()| keys)
}

async fn in_steps(
    server: &Server,
    units: Rc<Vec<Unit>>,
    all: &mut [(Bytes, Standing)],
    mark: Option<&Mark>,
) -> Result<()> {
    let (mut start, mut count_max) = (0, usize::MAX);
    while start < units.len() {
        let range = start..start + fitting(&units[start..]).min(count_max);
        let keys = keys_of(&units[range.clone()]);
        let places = Vec::from_iter(keys.iter().map(|key| all.partition_point(|(other, _)| other < key)));
        let before = places.iter().map(|&place| all[place].1).collect();
        let step = Rc::new(Step { units: units.clone(), range: range.clone(), keys, before });
        let after = match step.commit(server, mark).await {
            Outcome::Applied(after) => after,
            Outcome::Refused(_) if range.len() > 1 => {
                count_max = range.len() / 2;
                continue;
            }
            Outcome::Refused(reason) => {
                tracing::debug!(
                    "a write to \"{}\" is copied and not repeated: {reason}",
                    step.keys[0].escape_ascii()
                );
                step.without_its_writes()
            }
            Outcome::Unknown => step.without_its_writes(),
            Outcome::Deposed(reason) => bail!(reason),
        };
        places.into_iter().zip(after).for_each(|(place, standing)| all[place].1 = standing);
        (start, count_max) = (range.end, count_max.saturating_mul(2));
    }
    Ok(())
}

/// How many of the first units make a step.
fn fitting(units: &[Unit]) -> usize {
    let (mut keys, mut bytes) = (0, 0);
    let fits = |unit: &&Unit| {
        (keys, bytes) = (keys + unit.keys().count(), bytes + unit.bytes);
        keys <= STEP_KEYS && bytes <= STEP_BYTES
    };
    units.iter().take_while(fits).count().max(1)
}

/// Whether all that a removal names has a deadline of at most `by_ms`, or is gone from the pool. In doubt it is not.
pub async fn is_due(server: &Server, removal: Removal, by_ms: u64) -> bool {
    let call = || {
        let removal = removal.clone();
        server.update([removal.key.clone()], move |update| {
            replay(update, std::slice::from_ref(&removal.key), |pool| Ok(pool.is_due(&removal, by_ms)))
        })
    };
    persist(call).await == Ok(Ok(true))
}

/// Repeats a call for as long as the pool says that it was not applied, and may be later.
pub async fn persist<T, F: Future<Output = Result<T, Error>>>(
    mut call: impl FnMut() -> F,
) -> Result<T, Error> {
    static SAID_AT: Mutex<Option<Instant>> = Mutex::new(None);
    loop {
        match call().await {
            outcome @ (Ok(_) | Err(Error::Unknown | Error::Corrupt | Error::Invalid(_))) => return outcome,
            Err(error) => {
                let mut said_at = SAID_AT.lock().expect("a panic aborts");
                if said_at.is_none_or(|at| at.elapsed() > SAY_EVERY) {
                    tracing::warn!("waiting for the pool: {error}");
                    *said_at = Some(Instant::now());
                }
            }
        }
        tokio::time::sleep(RETRY_AFTER).await;
    }
}

struct Step {
    units: Rc<Vec<Unit>>,
    range: Range<usize>,
    /// Sorted and distinct.
    keys: Vec<Bytes>,
    before: Vec<Standing>,
}

impl Step {
    async fn commit(self: &Rc<Step>, server: &Server, mark: Option<&Mark>) -> Outcome {
        let fence = mark.map(|mark| (Claim::key(server), mark.follower));
        let call = || {
            let (step, fence) = (self.clone(), fence.clone());
            let keys = self.keys.iter().cloned().chain(fence.clone().map(|(key, _)| key));
            server.update(keys, move |update| {
                match fence.as_ref().map(|(key, follower)| Mark::check(Claim::held(update, key), *follower)) {
                    Some(Err(reason)) => Outcome::Deposed(reason),
                    _ => replay(update, &step.keys, |pool| step.replay(pool))
                        .map_or_else(Outcome::Refused, Outcome::Applied),
                }
            })
        };
        match persist(call).await {
            Err(Error::Unknown) => Outcome::Unknown,
            outcome => outcome.unwrap_or_else(|error| Outcome::Refused(error.to_string())),
        }
    }

    fn place(&self, key: &Bytes) -> usize {
        self.keys.partition_point(|other| other < key)
    }

    /// The standings after it, if it may not have been applied.
    fn without_its_writes(&self) -> Vec<Standing> {
        let mut standings = self.before.clone();
        let written = self.units[self.range.clone()].iter().flat_map(Unit::written_keys);
        written.for_each(|key| standings[self.place(key)] = Standing::Stale);
        standings
    }

    fn replay(&self, pool: &mut Replay) -> Result<Vec<Standing>, String> {
        // For each key that the pool does not have as the source has it, its standing.
        let lack = |(key, &standing): (&Bytes, &Standing)| match standing {
            Standing::Sure => None,
            Standing::Fleeting { fields } if pool.contains(key) && pool.fields(key) == fields => None,
            _ => Some(standing),
        };
        let mut lacks = Vec::from_iter(self.keys.iter().zip(&self.before).map(lack));
        for unit in &self.units[self.range.clone()] {
            // What a blind write leaves is known. If the unit is not applied after all, that key is among the written.
            let knows_keys = |write: &Write| {
                let knows = |at: usize| {
                    lacks[at].take_if(|standing| *standing != Standing::Stale && write.is_blind());
                    lacks[at].is_none()
                };
                !write.is_copied() && write.keys().map(|key| self.place(key)).all(knows)
            };
            if unit.writes.iter().all(knows_keys) {
                unit.writes.iter().try_for_each(|write| pool.apply(write))?;
            } else {
                unit.written_keys().for_each(|key| lacks[self.place(key)] = Some(Standing::Stale));
            }
        }
        let standing = |(key, lack): (&Bytes, Option<Standing>)| {
            lack.unwrap_or_else(|| match pool.fields(key) {
                0 if !pool.has_deadline(key) => Standing::Sure,
                fields => Standing::Fleeting { fields },
            })
        };
        Ok(self.keys.iter().zip(lacks).map(standing).collect())
    }
}
