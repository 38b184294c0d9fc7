//! What `import` finds out before it writes, so that nothing is changed by a file that is damaged or does not fit.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use client::{Server, TAG_KEYS_MAX, TAG_VALUE_BYTES_MAX, ValueKind};
use fabric::Flush;
use futures::future::join_all;
use futures::{TryStreamExt, stream};
use indicatif::HumanBytes;
use layout::{Geometry, LEVEL_MAX, LevelLimit, Map, PartitionId};
use mender::admin;
use replica::Lease;

use super::file::Entry;
use super::source::Source;
use crate::options::patiently;
use crate::role::{Role, quoted};
use crate::say::say;

/// An index that has not changed for so long is not going to.
pub const GROWTH_PATIENCE: Duration = Duration::from_secs(30);
const LOOK_EVERY: Duration = Duration::from_millis(100);
const SAY_EVERY: Duration = Duration::from_millis(500);
/// Keys that were deleted just now count as room only after a sweep. It is waited for this many times.
const SWEEPS_MAX: u32 = 3;
const SWEEP_TIME: Duration = Duration::from_secs(1);
/// What an entry takes in a record's header. The rest of a header takes as much.
const ENTRY_BYTES: u64 = 56;
/// Only from so many entries on are the keys of a bucket counted by tag. To count every tag would take too much memory.
const UNCOUNTED_ENTRIES: u16 = 16;
/// About the least that a collection has for each of its nodes.
const NODE_BYTES: usize = 8 << 10;

/// How the keys of a file would fill an index of one level.
struct Fill {
    level: u8,
    /// The entries of the fullest bucket.
    fullest: usize,
    occupied_share: f64,
    /// What each partition would take on each of its boxes.
    bytes: Vec<u64>,
}

/// Sees to it that the pool can take the file, or fails. It changes no key, but may have the index doubled.
/// Returns the highest level for which the file leaves room.
pub async fn make_ready(server: &Server, source: &Source, depth: usize) -> Result<u8> {
    let mut fill = fill_at(server, source, least_level(&server.node().map()))?;
    if fill.fullest > server.node().geometry.entries_max() {
        // Only to spare the index a growth that could not help.
        let spare_level = check_room(server, source, &fill, depth).await?;
        fill = grow_index(server, source, fill, spare_level).await?;
    }
    check_room(server, source, &fill, depth).await
}

/// Runs `import`, and meanwhile keeps the index from growing past `level` only to save time. The mender judges by the room
/// that is free now. The limit stays until it is [lifted](lift_limit), so that an import that fails can be run again.
pub async fn keeping_room<T>(server: &Server, level: u8, import: impl Future<Output = T>) -> T {
    write_limit(server, level).await;
    // Again and again, for a box may have been out, and an old limit lapses.
    let keep_saying = async {
        loop {
            tokio::time::sleep(SAY_EVERY).await;
            write_limit(server, level).await;
        }
    };
    tokio::select! {
        biased;
        never = keep_saying => never,
        output = sparing_the_index(server, level, import) => output,
    }
}

/// Runs the `stores` of one of an import's servers. Once the index has `level`, that asks for no more only to save time.
pub async fn sparing_the_index<T>(server: &Server, level: u8, stores: impl Future<Output = T>) -> T {
    let watch = async {
        while server.node().map().level() < level {
            server.node().next_map().await;
        }
        server.ask_for_index_only_when_refused();
        std::future::pending().await
    };
    tokio::select! {
        biased;
        never = watch => never,
        output = stores => output,
    }
}

pub async fn lift_limit(server: &Server) {
    write_limit(server, u8::MAX).await;
}

async fn write_limit(server: &Server, level: u8) {
    let word = LevelLimit { level, said_at_ms: server.latest_ms() }.to_word();
    let write = |lease: &Rc<Lease>| lease.link.write(LevelLimit::ADDRESS, &word.to_le_bytes(), Flush::Yes);
    let writes = Vec::from_iter(server.node().era().leases().map(write));
    tokio::time::timeout(SAY_EVERY, join_all(writes)).await.ok();
}

fn live<'a>(server: &'a Server, source: &'a Source) -> Result<impl Iterator<Item = Result<Entry>> + 'a> {
    let has_expired = |entry: &Entry| server.has_passed(entry.expires_at_ms);
    Ok(source.records()?.filter(move |entry| !entry.as_ref().is_ok_and(has_expired)))
}

/// Prints each key that a pool cannot hold as it is, and fails if there is any, unless it `may_leave_out`.
/// Returns how many other keys the file has.
pub fn name_unfit_keys(source: &mut Source, may_leave_out: bool) -> Result<u64> {
    let counts = RefCell::new(BTreeMap::<&str, u64>::new());
    let unsaid = std::cell::Cell::new(None);
    let leave = |key: &[u8], kind| {
        if !source.choice.has(key) {
            return;
        }
        if let Err(error) = say!("cannot take \"{}\" ({kind})", key.escape_ascii()) {
            unsaid.set(Some(error));
        }
        *counts.borrow_mut().entry(kind).or_default() += 1;
    };
    let (mut count, mut has_large_collections, mut settings) = (0, false, Vec::new());
    for entry in source.sift(&leave)? {
        let entry = entry?;
        count += u64::from(entry.begins_key());
        has_large_collections |= entry.is_partial();
        settings.extend((Role::of(&entry.key) == Role::Setting).then_some(entry));
    }
    (source.has_large_collections, source.settings) = (has_large_collections, settings);
    unsaid.take().map_or(Ok(()), Err)?;
    let counts = Vec::from_iter(counts.take().into_iter().map(|(kind, count)| format!("{kind}: {count}")));
    ensure!(
        counts.is_empty() || may_leave_out,
        "a pool cannot hold the keys named above ({}), so nothing was imported; change them in Redis and copy \
         anew, or take the others with --leave-out-unfit",
        counts.join("; ")
    );
    counts.iter().try_for_each(|count| say!("leaving out {count}"))?;
    Ok(count)
}

fn least_level(map: &Map) -> u8 {
    map.partitions.iter().map(|partition| partition.growth.level()).min().unwrap_or(0)
}

/// What a key takes on one box.
fn stored_bytes(geometry: &Geometry, key: &[u8], value_bytes: usize) -> u64 {
    let parts = geometry.parts(value_bytes);
    (parts * key.len() + value_bytes).next_multiple_of(8) as u64 + parts as u64 * ENTRY_BYTES
}

fn fill_at(server: &Server, source: &Source, level: u8) -> Result<Fill> {
    let geometry = &server.node().geometry;
    let buckets = geometry.buckets_at(level) as usize;
    let mut entries = vec![0u16; geometry.partitions as usize * buckets];
    let mut bytes = vec![0; geometry.partitions as usize];
    let (mut fullest, mut occupied, mut nodes_so_far) = (0, 0, vec![0; geometry.partitions as usize]);
    // The number of keys and the bytes of values.
    let mut by_tag: HashMap<u64, (usize, usize)> = HashMap::new();
    for entry in live(server, source)? {
        let entry @ Entry { key, value, kind, .. } = &entry?;
        let (partition, tag) = (geometry.locate(key).0.partition.0 as usize, geometry.tag_hash(key));
        let is_collection = *kind == ValueKind::COLLECTION;
        let mut index = geometry.index_at(level, tag) as usize;
        let mut key = key.clone();
        if entry.begins_key()
            && entries[partition * buckets + index] >= UNCOUNTED_ENTRIES
            && geometry.may_leave(&key)
        {
            let (keys, bytes) = by_tag.entry(tag.0).or_default();
            *keys += 1;
            *bytes += if is_collection { value.len().min(NODE_BYTES) } else { value.len() };
            if *keys > TAG_KEYS_MAX || *bytes > TAG_VALUE_BYTES_MAX {
                key = geometry.outlying_name(&key);
                index = geometry.index_at(level, geometry.tag_hash(&key)) as usize;
            }
        }
        bytes[partition] += stored_bytes(geometry, &key, value.len());
        let mut add = |index: usize, parts: usize| {
            let count = &mut entries[partition * buckets + index];
            let is_first = u64::from(*count == 0);
            *count = count.saturating_add(parts as u16);
            (fullest, occupied) = (fullest.max(usize::from(*count)), occupied + is_first);
            bytes[partition] += is_first * ENTRY_BYTES;
        };
        if entry.begins_key() {
            add(index, if is_collection { 1 } else { geometry.parts(value.len()) });
        }
        // Its nodes are spread over the buckets of its partition.
        for _ in 0..if is_collection { value.len() / NODE_BYTES } else { 0 } {
            nodes_so_far[partition] += 1;
            add(nodes_so_far[partition] % buckets, 1);
        }
    }
    Ok(Fill { level, fullest, occupied_share: occupied as f64 / entries.len() as f64, bytes })
}

/// An export has one partition after another, so its first buckets would overflow before the mender saw any reason to act.
async fn grow_index(server: &Server, source: &Source, mut fill: Fill, spare_level: u8) -> Result<Fill> {
    let map = server.node().map();
    let entries_max = map.geometry.entries_max();
    let allows = |level| {
        let plans = map.members().filter_map(|(_, member)| map.geometry.plan(member.region_bytes));
        level <= LEVEL_MAX && plans.into_iter().all(|plan| plan.allows(level))
    };
    let too_small = |why: &str| {
        format!(
            "this pool's index is too small and {why}, so nothing was imported; or make a pool with a larger --keys"
        )
    };
    while fill.fullest > entries_max {
        ensure!(allows(fill.level + 1), too_small("has no room to grow; use larger boxes"));
        fill = fill_at(server, source, fill.level + 1)?;
    }
    if !await_level(server, fill.level).await {
        bail!(too_small("does not grow; see that a mender runs, and read its log"));
    }
    // The mender would go on by itself, and it is cheapest while the pool is empty.
    while fill.occupied_share > mender::Config::default().occupied_share_max
        && fill.level < spare_level
        && allows(fill.level + 1)
    {
        let next = fill_at(server, source, fill.level + 1)?;
        // A larger index only saves time, so it must not take the room of the keys.
        let has_room = |(box_id, member): (_, &layout::Member)| {
            let bytes: u64 = map.replicas_on(box_id).map(|(id, ..)| next.bytes[id.0 as usize]).sum();
            let plan = map.geometry.plan(member.region_bytes);
            plan.is_some_and(|plan| bytes + plan.level_bytes(next.level) <= plan.capacity_bytes() * 3 / 4)
        };
        if !map.members().all(has_room) || !await_level(server, next.level).await {
            break;
        }
        fill = next;
    }
    Ok(fill)
}

/// Asks the mender for an index of this level. Returns whether it has come.
pub async fn await_level(server: &Server, level: u8) -> bool {
    let node = server.node();
    let progress = || node.map().partitions.iter().map(|it| u32::from(it.growth.level())).sum::<u32>();
    let (mut before, mut changed_at) = (progress(), Instant::now());
    while least_level(&node.map()) < level && changed_at.elapsed() < GROWTH_PATIENCE {
        node.era().leases().for_each(|lease| lease.ask_for_level(level));
        tokio::time::sleep(LOOK_EVERY).await;
        if std::mem::replace(&mut before, progress()) != before {
            changed_at = Instant::now();
        }
    }
    least_level(&node.map()) >= level
}

/// A large collection is there twice until its new value is whole. For each partition, the most bytes that this takes, and the key.
type Doubles = BTreeMap<PartitionId, (u64, Bytes)>;

/// Returns the [level to spare](spare_level).
async fn check_room(server: &Server, source: &Source, fill: &Fill, depth: usize) -> Result<u8> {
    if let Ok(level) = spare_level(server, fill.level, &fill.bytes, &Doubles::new()).await? {
        return Ok(level);
    }
    // Keys that are replaced give their room back, or an import that had stopped could not be run again.
    let geometry = &server.node().geometry;
    let if_damaged = |error| if error == client::Error::Corrupt { Ok(0) } else { Err(error) };
    let replaced_bytes = async |entry: Entry| {
        let key = &entry.key;
        let item = if entry.begins_key() { patiently(|| server.get(key)).await? } else { None };
        let value_bytes = match item {
            Some(item) if item.kind == ValueKind::COLLECTION => {
                Some(patiently(|| server.collection_bytes(key.clone())).await.or_else(if_damaged)?)
            }
            item => item.map(|item| item.value.len()),
        };
        let bytes = value_bytes.map_or(0, |bytes| stored_bytes(geometry, key, bytes) + ENTRY_BYTES);
        Ok((geometry.locate(key).0.partition, bytes, entry.is_partial().then(|| Bytes::copy_from_slice(key))))
    };
    let (mut bytes, mut doubles) = (fill.bytes.clone(), Doubles::new());
    let mut replaced = stream::iter(live(server, source)?).map_ok(replaced_bytes).try_buffer_unordered(depth);
    while let Some((partition, replaced_bytes, large)) = replaced.try_next().await? {
        let left = &mut bytes[partition.0 as usize];
        *left = left.saturating_sub(replaced_bytes);
        let double = large
            .filter(|_| replaced_bytes > 0)
            .map(|key| (replaced_bytes.min(fill.bytes[partition.0 as usize]), key));
        if double.as_ref() > doubles.get(&partition) {
            doubles.extend(double.map(|it| (partition, it)));
        }
    }
    for _ in 0..SWEEPS_MAX {
        server.node().era().leases().for_each(|lease| replica::board::ask_for_sweep(&lease.link));
        tokio::time::sleep(SWEEP_TIME).await;
        if let Ok(level) = spare_level(server, fill.level, &bytes, &doubles).await? {
            return Ok(level);
        }
    }
    spare_level(server, fill.level, &bytes, &doubles).await?.or_else(|complaint| bail!(complaint))
}

/// The highest level that takes at most half of the room which each box has after its share of `bytes`. Those are by
/// partition, at `level`. The inner error names a box that has no room for its share.
async fn spare_level(
    server: &Server,
    level: u8,
    bytes: &[u64],
    doubles: &Doubles,
) -> Result<Result<u8, String>> {
    let map = server.node().map();
    let addresses = Vec::from_iter(map.members().map(|(_, member)| member.address.clone()));
    let status = admin::status(server.node().context.host.clone(), &addresses).await?;
    let mut spare_level = LEVEL_MAX;
    for it in &status.boxes {
        let Some((box_id, room)) = map.find(&it.address).zip(it.room_bytes) else { continue };
        let needed: u64 = map.replicas_on(box_id).map(|(id, ..)| bytes[id.0 as usize]).sum();
        if room < needed {
            return Ok(Err(format!(
                "the file needs {} on {}, which has room for {}, so nothing was imported; add boxes, or use larger ones",
                HumanBytes(needed),
                it.address,
                HumanBytes(room)
            )));
        }
        if let Some((double, key)) = map.replicas_on(box_id).filter_map(|(id, ..)| doubles.get(&id)).max()
            && room < needed + double
        {
            return Ok(Err(format!(
                "{} has no room for the old and the new {} side by side, so nothing was imported; delete that key first, or add boxes",
                it.address,
                quoted(key)
            )));
        }
        let member = map.member(box_id).expect("it was just found");
        let Some(plan) = map.geometry.plan(member.region_bytes) else { continue };
        // The new slots, and at most one more header for each new bucket.
        let cost = |higher| {
            let added = map.geometry.buckets_at(higher) - map.geometry.buckets_at(level);
            plan.level_bytes(higher).saturating_sub(plan.level_bytes(member.level))
                + u64::from(it.replicas) * u64::from(added) * ENTRY_BYTES
        };
        let fits = |&higher: &u8| plan.allows(higher) && cost(higher) <= (room - needed) / 2;
        spare_level = (level + 1..=spare_level).take_while(fits).last().unwrap_or(level);
    }
    Ok(Ok(spare_level))
}
