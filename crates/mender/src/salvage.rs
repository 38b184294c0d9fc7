//! Salvage: an operator's last resort for a bucket that no repair can bring back. It may lose writes, so the
//! mender does it only when asked, and only to buckets that it finds lost itself.
//!
//! The partition first gets a new generation, so that the salvaged state is above whatever may turn up later. Once
//! that is fenced, the highest state that can still be read, less its unreadable keys, is written to every replica.
//! One that was never committed is passed over if it would cost a key.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fmt;

use bytes::Bytes;
use fabric::Ticket;
use layout::{Bucket, Entry, Map, State, Tier, Version};
use protocol::{Answer, Rank, Remains, Replica, View};
use replica::{Fault, PieceReader, Step, recover, write};
use serde::Serialize;

use crate::leader::Leader;
use crate::setback::Setback;

/// What can be said of a lost bucket.
#[derive(Clone, Debug, Serialize)]
pub struct LostBucket {
    pub partition: u32,
    pub index: u32,
    pub survivor: Survivor,
    /// What a salvage would keep and what it would drop. A name that is itself unreadable is `?`.
    pub readable_keys: Vec<String>,
    pub unreadable_keys: Vec<String>,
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
        for (what, keys) in [("readable", &self.readable_keys), ("unreadable", &self.unreadable_keys)] {
            if !keys.is_empty() {
                write!(out, "; {what}: {}", keys.join(" "))?;
            }
        }
        Ok(())
    }
}

/// Only a partition with three active replicas is judged: one that is away may yet bring back what is missing.
pub fn can_judge(step: &Step) -> bool {
    (step.group().active() & step.reachable()).len() == 3
}

/// What is left of a lost bucket.
struct Wreck {
    /// The highest state whose record can be read, and the replica that has it.
    survivor: Option<(Replica, State)>,
    /// Its entries, less those of keys with a part that no replica can read. The step has their blobs.
    readable: Vec<Entry>,
}

impl Wreck {
    /// `None` if the bucket serves all its keys, or if a repair can see to that.
    async fn find(step: &Step) -> Result<Option<Wreck>, Fault> {
        step.insist_on(step.reachable());
        step.hear_all().await;
        let mut states = Vec::new();
        for replica in step.reachable().iter() {
            match step.record(replica, true).await {
                Ok(record) => {
                    step.read_blobs(replica, &record.header.state.entries, None).await?;
                    states.push((replica, record.header.state.clone()));
                }
                Err(Fault::Damaged) => {}
                Err(fault) => return Err(fault),
            }
        }
        let mut heard = step.heard();
        if !can_judge(step) || !(heard.sound() | heard.damaged()).includes(step.group().active()) {
            return Err(Fault::Silent);
        }
        let is_whole = |state: &State| state.entries.iter().all(|entry| step.blob(entry).is_some());
        // A state with an unreadable value does no harm if the other replicas are a quorum without it.
        for (replica, _) in
            states.iter().filter(|(_, state)| !is_whole(state) && Some(state.rank) == step.heard().top())
        {
            heard.answers[*replica] = Answer::Silent;
        }
        let serves = |rank| states.iter().any(|(_, state)| state.rank == rank && is_whole(state));
        if heard.latest().is_ok_and(serves) {
            return Ok(None);
        }
        // A replica that is moving in does not count.
        let are_all = |states: &[(Replica, State)]| {
            step.group().active().iter().all(|active| states.iter().any(|(replica, _)| *replica == active))
        };
        let has_read_all = are_all(&states);
        // A new replica that was quarantined before it got anything says nothing of the bucket.
        states.retain(|(replica, state)| state.rank != Rank::default() || heard.vote(*replica).is_some());
        states.sort_by_key(|(_, state)| Reverse(state.rank));
        // A state that one of three witnesses has alone was not committed, unless a disk has gone back. To keep it at the
        // price of a key would lose a write that another replica still has. With fewer witnesses it may have been
        // committed, so it is passed over only if nothing that can be read is lost with it.
        let differ_only_in_damage = |top: &State, next: &State| {
            let is_spoiled = |entry: &Entry| {
                top.entries.iter().any(|it| it.fingerprint == entry.fingerprint && step.blob(it).is_none())
            };
            let others = |state: &State| {
                let sound = state.entries.iter().filter(|entry| !is_spoiled(entry));
                Vec::from_iter(sound.map(|entry| Entry { address: 0, list_bytes: 0, ..*entry }))
            };
            others(top) == others(next)
        };
        if let [(_, top), (_, next), ..] = &states[..]
            && has_read_all
            && (are_all(&states) || differ_only_in_damage(top, next))
            && top.rank > next.rank
            && !is_whole(top)
            && is_whole(next)
        {
            states.remove(0);
        }
        let survivor = states.into_iter().next();
        let entries = survivor.iter().flat_map(|(_, state)| &state.entries);
        let has_all_parts = |entry: &&Entry| {
            entries.clone().all(|part| part.fingerprint != entry.fingerprint || step.blob(part).is_some())
        };
        let readable = entries.clone().filter(has_all_parts).copied().collect();
        Ok(Some(Wreck { survivor, readable }))
    }
}

/// Describes a bucket if it is lost. It changes nothing, and needs [`can_judge`].
pub async fn survey(step: &Step) -> Result<Option<LostBucket>, Fault> {
    let Some(Wreck { survivor, readable }) = Wreck::find(step).await? else { return Ok(None) };
    let mut lost = LostBucket {
        partition: step.bucket.partition.0,
        index: step.bucket.index,
        survivor: Survivor::None,
        readable_keys: Vec::new(),
        unreadable_keys: Vec::new(),
    };
    let Some((holder, state)) = survivor else { return Ok(Some(lost)) };
    let answers = step.heard().answers;
    let is_certain = |it| matches!(answers[it], Answer::Sound(_) | Answer::Damaged(Remains::Exactly(_)));
    lost.survivor = if answers.0.iter().any(|answer| answer.shown_rank() > Some(state.rank)) {
        Survivor::Stale
    } else if step.group().is_quorum(protocol::ReplicaSet::of(is_certain)) {
        Survivor::Latest
    } else {
        Survivor::PerhapsStale
    };
    let name = |key: &[u8]| format!("\"{}\"", key.escape_ascii());
    for entry in state.entries.iter().filter(|entry| entry.part == 0) {
        if let Some(blob) = step.blob(entry).filter(|_| readable.contains(entry)) {
            lost.readable_keys.push(name(&blob.key));
            continue;
        }
        let lease = &step.route(holder)?.lease;
        let wait = async |ticket: Ticket| step.answer(holder, &ticket).await.map(Bytes::copy_from_slice);
        let reader = PieceReader { link: &lease.link, plan: &lease.plan, wait };
        let mut blob = reader.join(&[entry.extent().into()]).await?;
        if entry.is_in_pieces() {
            blob = reader.read(&blob, drop).await?;
        }
        let key = blob.get(..entry.key_bytes.into()).unwrap_or_default();
        let is_sound = step.geometry().fingerprint(key) == entry.key_fingerprint();
        lost.unreadable_keys.push(if is_sound { name(key) } else { "?".into() });
    }
    Ok(Some(lost))
}

pub async fn salvage(leader: &Leader<'_>, buckets: impl Iterator<Item = Bucket>) -> Result<(), Setback> {
    let mut lost = Vec::new();
    for bucket in buckets.filter(|&bucket| leader.node.map().contains(bucket)) {
        let is_lost = async |step: &Step| Ok(can_judge(step) && Wreck::find(step).await?.is_some());
        if leader.retry(bucket).run(is_lost).await? {
            lost.push(bucket);
        }
    }
    let begin_generations = |map: &mut Map| {
        let partitions: BTreeSet<_> = lost.iter().map(|bucket| bucket.partition).collect();
        partitions.into_iter().for_each(|id| map.partition_mut(id).membership.begin_salvage());
        !lost.is_empty()
    };
    leader.publish(begin_generations).await?;
    for bucket in lost {
        let attempt = async |step: &Step| {
            // A deposed leader's consent is not its successor's.
            let is_ready = step.map().term == leader.council.term
                && step.group().fenced().includes(step.group().active());
            if is_ready { restart(step).await } else { Err(Fault::Silent) }
        };
        leader.retry(bucket).run(attempt).await?;
        tracing::warn!(%bucket, "salvaged a lost bucket, as an operator asked");
    }
    Ok(())
}

async fn restart(step: &Step) -> Result<(), Fault> {
    let Some(Wreck { survivor, readable }) = Wreck::find(step).await? else { return Ok(()) };
    let heard = step.heard();
    if heard.latest().is_ok_and(|latest| survivor.as_ref().is_some_and(|(_, state)| state.rank == latest)) {
        // The replicas still agree, so dropping the unreadable keys is an ordinary write.
        let drop_unreadable =
            |state: &mut State| state.entries.retain(|it| readable.iter().any(|kept| kept.same_blob(it)));
        return write::advance(step, write::plan(step, View::default())?, Tier::Delete, drop_unreadable)
            .await
            .map(drop);
    }
    // An attempt that ran out of room is carried on. Beginning again would use up the room that it has waited for.
    if let Some((_, state)) = &survivor
        && state.rank.view.generation == step.group().generation()
        && state.entries[..] == readable
        && !heard.sound().is_empty()
        && heard.sound() == heard.holding(|vote| vote.rank == state.rank)
    {
        return write_to(step, heard.damaged().iter(), state).await;
    }
    // From here on, no old state can be committed or read.
    let replicas = heard.sound() | heard.damaged();
    for replica in replicas.minus(heard.quarantined()).iter() {
        recover::quarantine(step, replica).await?;
    }
    let group = step.group();
    let shown = heard.answers.0.iter().filter_map(Answer::shown_rank);
    let shown = shown.chain(survivor.iter().map(|(_, state)| state.rank));
    let in_generation =
        shown.clone().map(|rank| rank.view).filter(|view| view.generation == group.generation());
    let first = in_generation.fold(heard.lowest_open_view(), View::max).next();
    let view = if group.can_be_primary(group.primary(first)) { first } else { first.next() };
    let host = &step.context().host;
    let seq =
        step.partition().membership.seq_after_loss(survivor.as_ref().map_or(0, |(_, state)| state.rank.seq));
    // New versions, so that no condition from before the loss holds.
    let entries = readable.iter().map(|&entry| Entry { version: Version::first_of(seq), ..entry }).collect();
    // A child that may never have had its keys gets them from its parent.
    let unborn = survivor
        .as_ref()
        .map_or(step.is_unborn(Rank::default(), true), |(_, it)| step.is_unborn(it.rank, it.unborn));
    let state =
        State { rank: Rank { view, seq }, author: host.random().max(1), unborn, entries, ..State::default() };
    let primary = group.primary(view);
    write_to(step, [primary].into_iter().chain(replicas.without(primary).iter()), &state).await
}

async fn write_to(step: &Step, replicas: impl Iterator<Item = Replica>, state: &State) -> Result<(), Fault> {
    for replica in replicas {
        step.replace(replica, state, state.rank.view, Tier::Repair, &[]).await?;
    }
    Ok(())
}
