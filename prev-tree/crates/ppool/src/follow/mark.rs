//! The **mark**: the terms of the pool's [claim](gateway::claim). It says whose copy the pool is, which process writes it,
//! and whether the move has ended.

use std::time::Duration;

use anyhow::{Result, bail};
use client::{Server, Update};
use gateway::claim::Claim;
use serde::{Deserialize, Serialize};

use super::source::Bookmark;
use crate::options::patiently;

const DEPOSED: &str = "another `ppool follow` has taken this pool over";
const WRITTEN: &str = "a client has written to the pool, which is therefore no copy any more and is left as it is; \
                       --replace begins anew, and undoes those writes";
const FOREIGN: &str =
    "the pool has keys that did not come from this source, so nothing was changed; --replace deletes them";
pub const ENDED: &str = "the move into this pool has ended and it may be in use, so it is left as it is; \
                         --replace makes it a copy again";

/// See the [warden](super::warden). It leaves each call its whole time, also if a renewal is late.
pub const TERM: Duration = Duration::from_secs(15);
/// For clocks that differ in speed, and for writes that are on their way.
const TERM_MARGIN: Duration = Duration::from_secs(1);

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Mark {
    pub address: String,
    /// It shows the same source under another address.
    pub history: String,
    pub follower: u64,
    /// That process, or an earlier one, may be making writes that do not look at the mark.
    pub is_unfenced: bool,
    pub stage: Stage,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub enum Stage {
    Copying,
    /// The pool's users may begin at any moment, so it takes no more writes that do not look at the mark. With a bookmark,
    /// it is just as the source was there.
    Ended(Option<Bookmark>),
}

/// How a follower may begin.
#[derive(PartialEq)]
pub enum Start {
    /// With a snapshot.
    Load { may_have_keys: bool },
    /// With the writes that the source has had since the move ended.
    Resume(Bookmark),
}

/// A mark, and whether its claim is broken.
type Held = Option<(Mark, bool)>;

fn held(claim: Option<&Claim>) -> Held {
    Some((serde_json::from_slice(&claim?.terms).ok()?, claim?.is_broken))
}

impl Mark {
    /// The pool's claim, if `follower` may write under it.
    pub fn check(claim: Option<Claim>, follower: u64) -> Result<Claim, &'static str> {
        match held(claim.as_ref()) {
            Some((mark, false)) if mark.follower == follower => claim.ok_or(DEPOSED),
            Some((mark, true)) if mark.follower == follower => Err(WRITTEN),
            _ => Err(DEPOSED),
        }
    }

    pub fn put(&self, update: &mut Update, key: &[u8], since_ms: u64) {
        let terms = serde_json::to_vec(self).expect("JSON has all its types");
        Claim { since_ms, is_broken: false, terms }.put(update, key);
    }

    /// It changes nothing. Keys that are no copies of this source's are given up only if it `replaces` them.
    pub async fn start(&self, server: &Server, replaces: bool) -> Result<Start> {
        self.start_after(server, &held(patiently(|| Claim::fetch(server)).await?.as_ref()), replaces).await
    }

    async fn start_after(&self, server: &Server, held: &Held, replaces: bool) -> Result<Start> {
        let alike =
            held.as_ref().filter(|(old, _)| old.address == self.address || old.history == self.history);
        let refusal = match alike.map(|(old, is_broken)| (&old.stage, is_broken)) {
            _ if replaces => return Ok(Start::Load { may_have_keys: true }),
            Some((Stage::Copying, false)) => return Ok(Start::Load { may_have_keys: true }),
            Some((Stage::Ended(Some(bookmark)), false)) => return Ok(Start::Resume(bookmark.clone())),
            Some((Stage::Ended(_), _)) => ENDED,
            Some((Stage::Copying, true)) => WRITTEN,
            None => FOREIGN,
        };
        if has_keys(server).await? {
            bail!(refusal)
        } else {
            Ok(Start::Load { may_have_keys: held.is_some() })
        }
    }

    /// Makes this the pool's mark, if the pool still allows a start of its stage. Returns that start, once no earlier
    /// follower can write any more.
    pub async fn claim(&self, server: &Server, replaces: bool) -> Result<Start> {
        loop {
            let began_ms = server.latest_ms();
            let seen = held(patiently(|| Claim::fetch(server)).await?.as_ref());
            let start = self.start_after(server, &seen, replaces).await?;
            if matches!(start, Start::Load { .. }) != (self.stage == Stage::Copying) {
                bail!(ENDED);
            }
            let is_unfenced = seen.as_ref().is_some_and(|(old, _)| old.is_unfenced);
            let write = || {
                let (key, own, seen) =
                    (Claim::key(server), Mark { is_unfenced, ..self.clone() }, seen.clone());
                server.update([key.clone()], move |update| {
                    let old = Claim::held(update, &key);
                    let found = held(old.as_ref());
                    if found == seen {
                        // A write from before this claim may have yet to break the last.
                        let goes_on = old.filter(|old| !old.is_broken && !replaces);
                        own.put(update, &key, goes_on.map_or(began_ms, |old| old.since_ms));
                    }
                    found == seen || found.is_some_and(|(mark, _)| mark.follower == own.follower)
                })
            };
            if !patiently(write).await? {
                continue;
            } else if is_unfenced {
                let wait = TERM + TERM_MARGIN;
                tracing::info!(
                    "an earlier `ppool follow` was loading or hurrying; waiting {wait:?} until it cannot write"
                );
                tokio::time::sleep(wait).await;
            }
            return Ok(start);
        }
    }
}

async fn has_keys(server: &Server) -> Result<bool> {
    let mut cursor = 0;
    loop {
        let (next, keys) = patiently(|| server.scan(cursor, 1024)).await?;
        if next == 0 || !keys.is_empty() {
            return Ok(!keys.is_empty());
        }
        cursor = next;
    }
}
