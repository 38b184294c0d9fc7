//! Salvage: an operator's last resort for a bucket that no repair can bring back. It may lose writes, so the
//! mender does it only when asked, and only to buckets that it finds lost itself.
//!
//! The partition first gets a new generation, so that the salvaged state is above whatever may turn up later. Once
//! that is fenced, what [`Wreck`] has chosen to keep is written to every replica, with the way to its [`Outliers`].

use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use client::internal::Noted;
use fabric::Ticket;
use layout::{Bucket, Entry, Map, PieceList, Role, State, Tier, Version};
use protocol::transaction::{Decision, Effect};
use protocol::{Answer, Remains, Replica};
use replica::{Fault, PieceReader, Step, recover, register};
use serde::Serialize;

use crate::election::leader::Leader;
use crate::repair::outliers::Outliers;
use crate::repair::wreck::{Wreck, can_judge};
use crate::setback::Setback;

/// What can be said of a lost bucket.
#[derive(Clone, Debug, Serialize)]
pub struct LostBucket {
    pub partition: u32,
    pub index: u32,
    pub survivor: Survivor,
    /// A salvage keeps these as they are in the highest state.
    pub readable_keys: Vec<String>,
    /// It gives these the value that they have in a lower state.
    pub older_keys: Vec<String>,
    /// It drops these. A name that is itself unreadable is `?`.
    pub unreadable_keys: Vec<String>,
    /// Keys of other buckets. A transaction that it aborts, and that may have been acknowledged, was to change them. Only
    /// `salvage` looks for these.
    #[serde(skip)]
    pub keys_in_doubt: Vec<String>,
    /// The committed decisions and the receipts that it keeps.
    #[serde(skip)]
    pub commits: Vec<Noted>,
}

/// The highest state that some replica can still show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Survivor {
    /// No acknowledged write is later.
    Latest,
    PerhapsStale,
    /// What is left of a damaged replica tells of a later one.
    Stale,
    None,
}

impl LostBucket {
    pub fn bucket(&self) -> Bucket {
        Bucket { partition: layout::PartitionId(self.partition), index: self.index }
    }
}

impl fmt::Display for LostBucket {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let survivor = match self.survivor {
            Survivor::Latest => "its latest state survives",
            Survivor::PerhapsStale => "a state survives, but later writes may be gone",
            Survivor::Stale => "a state survives, but later writes are gone",
            Survivor::None => "nothing survives, not even the names of its keys",
        };
        write!(out, "bucket {}: {survivor}", self.bucket())?;
        let lists = [
            ("readable", &self.readable_keys),
            ("only an older value is readable", &self.older_keys),
            ("unreadable", &self.unreadable_keys),
            ("in other buckets, may lose their last transaction", &self.keys_in_doubt),
        ];
        for (what, keys) in lists {
            if !keys.is_empty() {
                write!(out, "; {what}: {}", keys.join(" "))?;
            }
        }
        Ok(())
    }
}

/// Describes a bucket if it is lost. It changes nothing, and needs [`can_judge`].
pub async fn survey(step: &Step) -> Result<Option<LostBucket>, Fault> {
    let Some(Wreck { highest, kept, .. }) = Wreck::find(step).await? else { return Ok(None) };
    let is_commit = |entry: &Entry| entry.decision() == Some(Decision::Committed);
    let mut lost = LostBucket {
        partition: step.bucket.partition.0,
        index: step.bucket.index,
        survivor: Survivor::None,
        readable_keys: Vec::new(),
        older_keys: Vec::new(),
        unreadable_keys: Vec::new(),
        keys_in_doubt: Vec::new(),
        commits: Noted::all(&kept.entries, &step.blobs.borrow(), is_commit).map_err(|_| Fault::Damaged)?,
    };
    let Some((holder, highest)) = highest else { return Ok(Some(lost)) };
    let answers = step.heard().answers;
    let is_certain = |it| matches!(answers[it], Answer::Sound(_) | Answer::Damaged(Remains::Exactly(_)));
    lost.survivor = if answers.0.iter().any(|answer| answer.shown_rank() > Some(kept.rank)) {
        Survivor::Stale
    } else if step.group().is_quorum(protocol::ReplicaSet::of(is_certain)) {
        Survivor::Latest
    } else {
        Survivor::PerhapsStale
    };
    let is_dropped = |entry: &&Entry| entry.part == 0 && kept.parts(entry.fingerprint).next().is_none();
    // An intent stands for its staged value, or for a delete.
    let is_change = |it: &&Entry| it.role == Role::Value || it.effect() == Some(Effect::Replace);
    let dropped = highest.entries.iter().filter(is_dropped).filter(is_change);
    for entry in kept.entries.iter().filter(|entry| entry.is_key() && !entry.is_overflow_flag()) {
        let is_newest = highest.entries.iter().any(|it| it.unplaced() == entry.unplaced())
            && !dropped.clone().any(|it| it.key_fingerprint() == entry.fingerprint);
        let list = if is_newest { &mut lost.readable_keys } else { &mut lost.older_keys };
        list.push(key_name(step, holder, entry).await?);
    }
    for entry in dropped.filter(|entry| kept.parts(entry.key_fingerprint()).next().is_none()) {
        // An intent may have only an alias for the name.
        let has_name = |it: &&Entry| {
            matches!(it.role, Role::Value | Role::Staged) && it.key_fingerprint() == entry.key_fingerprint()
        };
        let longer = highest.entries.iter().find(has_name).filter(|it| it.key_bytes > entry.key_bytes);
        lost.unreadable_keys.push(key_name(step, holder, longer.unwrap_or(entry)).await?);
    }
    Ok(Some(lost))
}

pub fn quote(geometry: &layout::Geometry, key: &[u8]) -> String {
    let key = geometry.outlying_key(key).unwrap_or(key);
    if geometry.is_alias(key) {
        "?".into()
    } else if geometry.hidden_label(key).is_some() {
        "(a part of a collection, which is named afterwards if that costs it elements)".into()
    } else {
        format!("\"{}\"", key.escape_ascii())
    }
}

/// The key of `entry`, in quotes. If the step lacks its blob, the key may still be sound in the copy on `holder`.
async fn key_name(step: &Step, holder: Replica, entry: &Entry) -> Result<String, Fault> {
    let quote = |key: &[u8]| quote(step.geometry(), key);
    if let Some(blob) = step.blob(entry) {
        return Ok(quote(&blob.key));
    }
    let lease = &step.route(holder)?.lease;
    let wait = async |ticket: Ticket| step.answer(holder, &ticket).await.map(Bytes::copy_from_slice);
    let reader =
        PieceReader { link: &lease.link, plan: &lease.plan, wait, parse: PieceList::parse_through_flip };
    let mut blob = reader.join(&[entry.extent().into()]).await?;
    if entry.is_in_pieces() {
        blob = reader.read(&blob, drop).await?;
    }
    let key = blob.get(..entry.key_bytes.into()).unwrap_or_default();
    let is_sound = step.geometry().fingerprint(key) == entry.key_fingerprint();
    Ok(if is_sound { quote(key) } else { "?".into() })
}

pub async fn salvage(leader: &Leader<'_>, buckets: impl Iterator<Item = Bucket>) -> Result<(), Setback> {
    let mut lost = Vec::new();
    for bucket in buckets.filter(|&bucket| leader.node.map().contains(bucket)) {
        let look = async |step: &Step| if can_judge(step) { survey(step).await } else { Ok(None) };
        if let Some(found) = leader.retry(bucket).run(look).await? {
            // Afterwards nothing can name the keys that are dropped.
            tracing::warn!("salvaging {found}");
            lost.push(bucket);
        }
    }
    let unix_ms = leader.node.context.clock.now().unix_ms();
    let begin_generations = |map: &mut Map| {
        let partitions: BTreeSet<_> = lost.iter().map(|bucket| bucket.partition).collect();
        partitions.into_iter().for_each(|id| map.partition_mut(id).membership.begin_salvage(unix_ms));
        map.begin_timeline(unix_ms);
        !lost.is_empty()
    };
    leader.publish(begin_generations).await?;
    // A deposed leader's consent is not its successor's.
    let require_fence = async |step: &Step| {
        let is_fenced = step.group().fenced().includes(step.group().active());
        if step.map().term == leader.council.term && is_fenced { Ok(()) } else { Err(Fault::Silent) }
    };
    lost.sort_by_key(|bucket| bucket.partition);
    for lost in lost.chunk_by(|one, next| one.partition == next.partition) {
        leader.retry(lost[0]).run(require_fence).await?;
        let outliers = Outliers::find(leader, lost[0].partition, lost).await?;
        for &bucket in lost {
            let attempt = async |step: &Step| {
                require_fence(step).await?;
                restart(step, &outliers).await
            };
            leader.retry(bucket).run(attempt).await?;
            tracing::warn!(%bucket, "salvaged a lost bucket, as an operator asked");
        }
    }
    Ok(())
}

async fn restart(step: &Step, outliers: &Outliers) -> Result<(), Fault> {
    let Some(Wreck { highest, mut kept, only_drops }) = Wreck::find(step).await? else { return Ok(()) };
    if step.is_void(kept.rank) {
        kept.entries.clear();
    }
    outliers.mark_in(step, &mut kept)?;
    // What the bucket had at an export's cut is lost too.
    replica::cut::Cuts::of(step).abandon(step, layout::Notice::NONE).await?;
    let heard = step.heard();
    if only_drops && heard.latest() == Ok(kept.rank) {
        // The replicas still agree, so dropping the unreadable keys is an ordinary write.
        let drop_unreadable = |state: &mut State| state.entries = kept.entries;
        return register::advance(step, register::plan(step)?, Tier::Delete, drop_unreadable).await.map(drop);
    }
    // An attempt that ran out of room is carried on. Beginning again would use up the room that it has waited for.
    if let Some((_, state)) = &highest
        && state.rank.generation() == step.group().generation()
        && *state == kept
        && only_drops
        && !heard.sound().is_empty()
        && heard.sound() == heard.holding(|vote| vote.rank == state.rank)
    {
        return register::resume_overwrite(step, heard.damaged(), state).await;
    }
    // From here on, no old state can be committed or read.
    let replicas = heard.sound() | heard.damaged();
    for replica in replicas.minus(heard.quarantined()).iter() {
        recover::quarantine(step, replica).await?;
    }
    let host = &step.context().host;
    let seq = step.partition().membership.seq_after_loss(kept.rank.seq);
    // New versions, so that no condition from before the loss holds.
    let entries = kept
        .entries
        .iter()
        // It may have been made in a state that is gone.
        .filter(|entry| entry.decision() != Some(Decision::Pending))
        .map(|&entry| Entry { version: Version::first_of(step.partition().floor, seq), ..entry })
        .collect();
    // A child that may never have had its keys gets them from its parent.
    let unborn = step.is_unborn(kept.rank, kept.unborn);
    let state = State { author: host.random().max(1), unborn, entries, ..State::default() };
    register::overwrite(step, &heard, highest.map(|(_, state)| state.rank), seq, state).await
}
