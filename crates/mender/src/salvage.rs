//! Salvage: an operator's last resort for a bucket that no repair can bring back. It may lose writes, so the
//! mender does it only when asked, and only to buckets that it finds lost itself.
//!
//! Every head but the survivor's is zeroed, by a CAS that fails if a write has got there since. After grace
//! nothing can commit. Then the survivor, less its unreadable keys, starts a new view as its arbiter, and one
//! follower takes a copy. From there on the protocol holds again, and the ordinary repair does the third.

use std::fmt;

use client::bucket::{Fault, Step, quorum};
use fabric::Flush;
use layout::{Bucket, Entry, Header, Map, Rank, State, Status, Tier, Version, View};
use serde::Serialize;

use crate::level::{hear_all, zero_head};
use crate::work::activate;
use crate::{Reign, Setback};

/// More steps than the states that are gone can be ahead of the survivor.
const SEQ_LEAP: u64 = 1 << 32;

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
    /// A damaged replica's hint tells of a later one.
    Stale,
    None,
}

impl LostBucket {
    pub fn bucket(&self) -> Bucket {
        Bucket { partition: self.partition, index: self.index }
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

/// What is left of a bucket.
struct Remains {
    /// The replicas whose head and header are sound, the highest state first.
    sound: Vec<usize>,
    /// That state's, or an empty one.
    header: Header,
    /// Its entries, less those of keys with a part that no replica can read. The step has their blobs.
    readable: Vec<Entry>,
}

impl Remains {
    /// Only a partition with three active replicas is judged: one that is away may yet bring back what is missing.
    async fn of(step: &Step) -> Result<Option<Remains>, Fault> {
        let replicas = step.map().partitions[step.bucket.partition as usize];
        let is_here = |replica: usize| step.seat(replica).is_ok() || step.is_damaged(replica);
        if !(0..3).all(|replica| replicas[replica].status == Status::Active && is_here(replica)) {
            return Ok(None);
        }
        hear_all(step).await?;
        let mut headers = Vec::new();
        for replica in 0..3 {
            match step.record(replica, true).await {
                Ok(record) => headers.push((replica, record.header.clone())),
                Err(_) if step.is_damaged(replica) => {}
                Err(fault) => return Err(fault),
            }
        }
        headers.sort_by_key(|(_, header)| std::cmp::Reverse(header.state.rank));
        let sound: Vec<usize> = headers.iter().map(|&(replica, _)| replica).collect();
        let header = headers.into_iter().next().map(|(_, header)| header).unwrap_or_default();
        let readable = readable(step, &sound, &header.state).await?;
        step.fetch(sound.first().copied().unwrap_or(0), &readable, None).await?;
        Ok(Some(Remains { sound, header, readable }))
    }

    /// The remains of a bucket that `repair` cannot mend.
    async fn if_lost(step: &Step) -> Result<Option<Remains>, Fault> {
        let Some(remains) = Remains::of(step).await? else { return Ok(None) };
        let (sound, top) = (&remains.sound, &remains.header.state);
        let mut is_whole = remains.readable.len() == top.entries.len();
        if !is_whole && sound.len() == 3 && !step.is_committed(top.rank) {
            // Nobody was told of the top state, so the next will do.
            let next = &step.record(sound[1], true).await?.header.state;
            is_whole = readable(step, sound, next).await?.len() == next.entries.len();
        }
        Ok((sound.len() < 2 || !is_whole).then_some(remains))
    }
}

async fn readable(step: &Step, sound: &[usize], state: &State) -> Result<Vec<Entry>, Fault> {
    let mut missing = state.entries.to_vec();
    for &replica in sound {
        let mut blobs = step.read_blobs(replica, &missing, None).await?.into_iter();
        missing.retain(|_| blobs.next().flatten().is_none());
    }
    let is_whole = |entry: &&Entry| missing.iter().all(|it| it.fingerprint != entry.fingerprint);
    Ok(state.entries.iter().filter(is_whole).copied().collect())
}

/// Changes nothing. The step must be seated on the active replicas.
pub async fn survey(step: &Step) -> Result<Option<LostBucket>, Fault> {
    let Some(Remains { sound, header, readable }) = Remains::if_lost(step).await? else { return Ok(None) };
    // A replica whose header is damaged has often kept its hint. What was committed is on one of any two.
    let ranks: Vec<Rank> = step.heard().iter().flatten().map(|summary| summary.rank).collect();
    let survivor = match () {
        _ if sound.is_empty() => Survivor::None,
        _ if ranks.iter().any(|&rank| rank > header.state.rank) => Survivor::Stale,
        _ if ranks.len() < 2 => Survivor::PerhapsStale,
        _ => Survivor::Latest,
    };
    let (Bucket { partition, index }, mut readable_keys, mut unreadable_keys) = (step.bucket, vec![], vec![]);
    let name = |key: &[u8]| format!("\"{}\"", key.escape_ascii());
    for entry in header.state.entries.iter().filter(|entry| entry.part == 0) {
        if let Some(blob) = step.blob(entry).filter(|_| readable.contains(entry)) {
            readable_keys.push(name(&blob.key));
            continue;
        }
        let asked = step.seat(sound[0])?.lease.link.read(entry.address, entry.key_bytes.into(), Flush::No);
        let key = step.answer(sound[0], asked).await?;
        let is_sound = step.map().geometry.fingerprint(&key) == entry.fingerprint;
        unreadable_keys.push(if is_sound { name(&key) } else { "?".into() });
    }
    Ok(Some(LostBucket { partition, index, survivor, readable_keys, unreadable_keys }))
}

impl Reign<'_> {
    pub async fn salvage(&self, buckets: Vec<Bucket>) -> Result<(), Setback> {
        let (map, mut fenced) = (self.council.map(), Vec::new());
        let replicas = |bucket: Bucket| map.partitions[bucket.partition as usize];
        let seat = |step: &mut Step| {
            step.reseat(&replicas(step.bucket));
            if step.map().term == self.council.term { Ok(()) } else { Err(Fault::Silent) }
        };
        let serves = |replica: &layout::Replica| replica.status == Status::Active && self.is_present(replica);
        for bucket in
            buckets.into_iter().filter(|&it| map.geometry.contains(it) && replicas(it).iter().all(serves))
        {
            let attempt = async |step: &mut Step| {
                seat(step)?;
                fence(step).await
            };
            if self.server.in_steps(bucket, attempt).await? {
                fenced.push(bucket);
            }
        }
        if fenced.is_empty() {
            return Ok(());
        }
        // Caches and writers in doubt must learn that these replicas have forgotten.
        let forget = |map: &mut Map| {
            for &bucket in &fenced {
                (0..3).for_each(|it| activate(map, bucket.partition, it, replicas(bucket)[it]));
            }
        };
        self.council.publish(forget).await?;
        self.council.outdate_disks().await?;
        self.council.grace(fenced.iter().flat_map(|&bucket| replicas(bucket)).map(|it| it.box_id)).await?;
        for bucket in fenced {
            let attempt = async |step: &mut Step| {
                seat(step)?;
                restart(step, self.server.unix_ms(), self.mender.host.random()).await
            };
            self.server.in_steps(bucket, attempt).await?;
            self.note_damage(bucket);
            tracing::warn!(%bucket, "salvaged a lost bucket, as an operator asked");
        }
        Ok(())
    }
}

/// Leaves a lost bucket with at most one replica. Returns whether it was lost.
async fn fence(step: &Step) -> Result<bool, Fault> {
    let Some(Remains { sound, header, .. }) = Remains::if_lost(step).await? else { return Ok(false) };
    // The survivor gets sound copies of the values that only the others can still read.
    if let [survivor, _, ..] = sound[..] {
        let mut swap = step.swap(survivor, (header.promised, &header.state), Tier::Delete, |_| true)?;
        step.conclude(&mut swap).await?.then_some(()).ok_or(Fault::Raced)?;
    }
    for replica in (0..3).filter(|replica| sound.first() != Some(replica)) {
        step.disregard(replica);
        zero_head(step, replica).await?;
    }
    Ok(true)
}

async fn restart(step: &Step, unix_ms: u64, author: u64) -> Result<(), Fault> {
    let Remains { sound, header, readable } = Remains::of(step).await?.ok_or(Fault::Silent)?;
    if sound.len() >= 2 {
        // An attempt whose answer was lost has done it.
        return Ok(());
    }
    let arbiter = sound.first().copied().unwrap_or(0);
    let mut views = (header.promised.0 + 1..).map(View);
    let view = views.find(|&view| quorum::arbiter(step.bucket, view) == arbiter).expect("one in three is");
    // With no survivor, only the clock keeps this salvage's versions above those after an earlier one.
    let seq = (header.state.rank.seq + SEQ_LEAP).max(unix_ms);
    // New versions, so that no condition from before the loss holds.
    let entries = readable.iter().map(|&entry| Entry { version: Version::first_of(seq), ..entry }).collect();
    let state = State { rank: Rank { view, seq }, author: author.max(1), entries, ..State::default() };
    for replica in [arbiter, (arbiter + 1) % 3] {
        if step.is_damaged(replica) {
            step.disregard(replica);
        }
        let mut swap = step.swap(replica, (view, &state), Tier::Delete, |_| false)?;
        step.conclude(&mut swap).await?.then_some(()).ok_or(Fault::Raced)?;
    }
    Ok(())
}
