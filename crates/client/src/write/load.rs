//! A speed-up for `import`: adding a small string that is new to its bucket. It sends the verbs of a
//! [quick write](crate::write::quick_write), and does without a turn, an [`Update`](crate::Update) and a task of its own.

use bytes::Bytes;
use fabric::{Link, Time};
use layout::{Blob, Entry, Version, WriteId};
use replica::register::{Flat, Raced};
use smallvec::{SmallVec, smallvec};

use crate::shared::Shared;

/// Far below each limit of a bucket.
const NEIGHBOURS_MAX: usize = 4;

/// `None` unless the key is stored. It must then be put, for the write may have been left as a dead server would leave it.
pub async fn add(shared: &Shared, blob: Blob, expires_at_ms: Option<u64>, deadline: Time) -> Option<()> {
    let (era, geometry) = (shared.node.era(), &shared.node.geometry);
    let is_plain = |key: &Bytes| layout::tag(key).len() == key.len() && geometry.outlying_key(key).is_none();
    (is_plain(&blob.key) && geometry.parts(blob.value.len()) == 1).then_some(())?;
    let ((bucket, fingerprint), tag) = (era.map.locate(&blob.key), geometry.tag_hash(&blob.key));
    let mut flat = Flat::begin(&shared.node, &era, bucket, deadline).filter(Flat::may_write)?;
    flat.look(Link::read).await?;
    let mut write = flat.write(&mut None).filter(|it| it.is_at_rest())?;
    let summary = *write.summary();
    let floor = era.map.partition(bucket.partition).floor;
    let mut entry = Entry {
        fingerprint,
        tag,
        write: WriteId(shared.host().random()),
        version: Version::first_of(floor, summary.rank().seq + 1),
        expires_at_ms: expires_at_ms.map(Entry::clamp_deadline),
        key_bytes: blob.key.len() as u16,
        value_bytes: blob.value.len() as u16,
        ..Entry::default()
    };
    entry.checksum = entry.checksum_of(geometry, &blob.value);
    let mut entries: SmallVec<[Entry; 2]> = smallvec![entry];
    if summary.subject.is_some() || summary.neighbours || summary.read_record {
        write.ask_base(false);
        let neighbours = &write.base(false).await?.entries;
        // A key or a flag of the same tag has rules of its own.
        let is_other = |it: &Entry| it.fingerprint != fingerprint && it.tag != tag && !it.is_overflow_flag();
        (neighbours.len() <= NEIGHBOURS_MAX && neighbours.iter().all(is_other)).then_some(())?;
        entries.extend(neighbours.iter().copied());
    }
    write.blobs.push((entry, blob));
    matches!(write.race(entries, false, || ()).await, Raced::Committed).then_some(())
}
