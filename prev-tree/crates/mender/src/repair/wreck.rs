//! What is left of a lost bucket, and what a salvage keeps of it.
//!
//! One state says which keys there are, so a key that it has deleted stays deleted. That is the highest state that can be
//! read, unless it has a damaged value and was [never committed](was_never_committed). Each of its keys then gets the
//! newest value that can be read anywhere. A key is dropped only if there is none.

use std::cmp::Reverse;

use layout::{Entry, Role, State, WriteId};
use protocol::transaction::Decision;
use protocol::{Answer, Rank, Replica, ReplicaSet};
use replica::{Fault, Step};

/// Only a partition with three active replicas is judged: one that is away may yet bring back what is missing.
pub fn can_judge(step: &Step) -> bool {
    (step.group().active() & step.reachable()).len() == 3
}

/// Whether the partition has given one replica up and has no other yet, and one of the two that are left is damaged here.
/// Nothing that is away can then bring a quorum back.
pub async fn has_lost_two(step: &Step) -> Result<bool, Fault> {
    let members = step.group().members();
    if members.len() != 2 {
        return Ok(false);
    }
    step.insist_on(members);
    step.hear_all().await;
    Ok(!step.heard().damaged().is_empty())
}

pub struct Wreck {
    /// The highest state whose record can be read, and the replica that has it. `None` if no write has left one.
    pub highest: Option<(Replica, State)>,
    /// The state that says which keys there are, with a readable value for each. The step has their blobs.
    pub kept: State,
    /// Every value that is kept is that state's own, and was read in this bucket.
    pub only_drops: bool,
}

impl Wreck {
    /// `None` if the bucket serves all its keys, or if a repair can see to that.
    pub async fn find(step: &Step) -> Result<Option<Wreck>, Fault> {
        let states = read_states(step).await?;
        if serves(step, &states) {
            return Ok(None);
        }
        let highest = states.first().filter(|(_, state)| state.rank != Rank::default()).cloned();
        let chosen = match &states[..] {
            // To mix the two states would tear a change of several keys, though no acknowledged write is damaged.
            [(_, top), (_, next), ..]
                if was_never_committed(step, &states)
                    && !is_whole(step, &top.entries)
                    && is_whole(step, &next.entries) =>
            {
                next.clone()
            }
            [(_, top), ..] => top.clone(),
            [] => State::default(),
        };
        let own_values = readable_values(step, &chosen, &[&chosen]);

        // A parent keeps the keys that move until its child has them for good.
        let mut parent_states = Vec::new();
        if let Some(parent) = step.map().parent(step.bucket).filter(|_| !is_whole(step, &chosen.entries)) {
            let parent = step.beside(parent);
            parent_states = read_states(&parent).await?;
            step.blobs.borrow_mut().extend(parent.blobs.take());
        }
        let others = states.iter().chain(&parent_states).map(|(_, state)| state);
        let values = readable_values(step, &chosen, &Vec::from_iter([&chosen].into_iter().chain(others)));
        let only_drops = values == own_values;
        Ok(Some(Wreck { highest, kept: State { entries: values.into(), ..chosen }, only_drops }))
    }
}

/// The states whose records can be read, highest first. The step keeps all of their blobs that are sound.
async fn read_states(step: &Step) -> Result<Vec<(Replica, State)>, Fault> {
    let states = read_members(step).await?;
    if can_judge(step) { Ok(states) } else { Err(Fault::Silent) }
}

/// The same in any partition whose members all answer.
pub async fn read_members(step: &Step) -> Result<Vec<(Replica, State)>, Fault> {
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
    let heard = step.heard();
    if !(heard.sound() | heard.damaged()).includes(step.group().members().without(Replica::Incoming)) {
        return Err(Fault::Silent);
    }
    states.sort_by_key(|(_, state)| Reverse(state.rank));
    Ok(states)
}

pub fn is_whole(step: &Step, entries: &[Entry]) -> bool {
    entries.iter().all(|entry| step.blob(entry).is_some())
}

fn serves(step: &Step, states: &[(Replica, State)]) -> bool {
    let mut heard = step.heard();
    let top = heard.top();
    // A state with an unreadable value does no harm if the other replicas are a quorum without it.
    for (replica, state) in states {
        if Some(state.rank) == top && !is_whole(step, &state.entries) {
            heard.answers[*replica] = Answer::Silent;
        }
    }
    let is_whole_at =
        |rank| states.iter().any(|(_, state)| state.rank == rank && is_whole(step, &state.entries));
    heard.latest().is_ok_and(is_whole_at)
}

/// Whether one replica alone has the highest state, and all three show what they hold. Only a disk that has gone back
/// unnoticed can make that wrong. A new replica that was quarantined before it got anything shows nothing.
fn was_never_committed(step: &Step, states: &[(Replica, State)]) -> bool {
    let witnesses = ReplicaSet::of(|replica| states.iter().any(|(holder, _)| *holder == replica));
    witnesses.includes(step.group().active()) && states[0].1.rank > states[1].1.rank
}

/// For each key of `chosen`, the parts of its value in the first of `sources` in which they can all be read.
fn readable_values(step: &Step, chosen: &State, sources: &[&State]) -> Vec<Entry> {
    // An older value may have more parts than the one that it stands in for, and a record holds only so many.
    let mut spare_entries = step.geometry().record_entries_max() - chosen.entries.len();
    let mut kept = Vec::new();
    for own in chosen.entries.chunk_by(|one, next| one.fingerprint == next.fingerprint) {
        spare_entries += own.len();
        if own[0].role == Role::Kept {
            continue;
        }
        // What another state has of a transaction may be of another transaction.
        let sources = if own[0].role == Role::Value { sources } else { &sources[..1] };
        let mut values = sources.iter().map(|state| Vec::from_iter(state.parts(own[0].fingerprint).copied()));
        let value = values.find(|parts| (1..=spare_entries).contains(&parts.len()) && is_whole(step, parts));
        let value =
            value.or_else(|| relic(step, &own[0])).or_else(|| flag(step, &own[0])).unwrap_or_default();
        // Several receipts of one transaction make the same relic.
        if !value
            .iter()
            .any(|new| new.is_relic() && kept.iter().any(|it: &Entry| it.fingerprint == new.fingerprint))
        {
            spare_entries -= value.len();
            kept.extend(value);
        }
    }
    // An intent without its staged value would delete the key. So the two go together, and the key keeps its old value.
    let is_change = |entry: &&Entry| matches!(entry.role, Role::Intent | Role::Staged);
    let dropped = chosen.entries.iter().filter(is_change).filter(|entry| !kept.contains(entry));
    let harmed = Vec::from_iter(dropped.map(Entry::key_fingerprint));
    kept.retain(|entry| !(is_change(&entry) && harmed.contains(&entry.key_fingerprint())));
    kept
}

/// To drop a committed decision would undo the half of its transaction that lies in other buckets.
fn relic(step: &Step, entry: &Entry) -> Option<Vec<Entry>> {
    entry.decision().filter(|&decision| decision == Decision::Committed)?;
    let (relic, blob) = entry.as_relic(step.geometry());
    step.blobs.borrow_mut().push((relic, blob));
    Some(vec![relic])
}

/// Servers may go by an overflow flag for as long as its entry can be read, whatever has become of its blob.
fn flag(step: &Step, entry: &Entry) -> Option<Vec<Entry>> {
    entry.is_overflow_flag().then_some(())?;
    // With the same write, a replica would keep its damaged blob.
    let write = WriteId(!entry.write.0);
    let (flag, blob) = step.geometry().salvaged_flag(step.bucket.partition, entry.tag, write);
    step.blobs.borrow_mut().push((flag, blob));
    Some(vec![flag])
}
