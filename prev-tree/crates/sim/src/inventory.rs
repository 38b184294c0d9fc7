//! Taking stock of the boxes: their space, and the buckets whose replicas differ.

use std::collections::{BTreeMap, BTreeSet};

use layout::{Bucket, Entry, Head, Segment, State, Tier, room_for};

use crate::anatomy::{Anatomy, MapFacts, ReplicaFacts, describe_label};
use crate::pool::Pool;

/// Ends the trace of a run that has failed.
pub fn note_inventory(pool: &Pool) {
    let mut buckets = BTreeMap::<_, Vec<_>>::new();
    for model in &pool.network.boxes {
        let anatomy = pool.anatomy(model);
        let Some(label) = anatomy.label() else { continue };
        let (address, live_bytes, capacity_bytes) =
            (&model.address, anatomy.live_bytes(), pool.plan.capacity_bytes());
        let rooms = Tier::ALL.map(|tier| anatomy.segments().map(|it| it.room_in(tier)).sum::<u64>());
        let held = anatomy.segments().filter(|it| matches!(it, Segment::Held(_))).count();
        pool.world.note(format_args!("=== {address} has the label: {}", describe_label(&label)));
        if let Some((member, series)) = label.map.member(label.box_id).zip(label.map.series(label.box_id)) {
            let (notch, notes) = (anatomy.notch(series), pool.auditor.notes_of(&label.map, label.box_id));
            let witnesses = member.witnesses;
            pool.world.note(format_args!("=== {address} has {notch:?}, and {witnesses:?} have {notes:?}"));
        }
        pool.world.note(format_args!(
            "=== {address} has {live_bytes} of {capacity_bytes} bytes live, room of {rooms:?} by tier, \
             and {held} segments held"
        ));
        for (bucket, slot) in anatomy.slots() {
            let head = model.word(slot);
            let bytes: u64 = anatomy.reach(bucket, head).map(|it| u64::from(it.bytes)).sum();
            let rank = anatomy.header(bucket, head).map(|header| header.state.rank);
            let text = format!("{address}: {bytes} bytes, {}", anatomy.describe(slot, head));
            buckets.entry(bucket).or_default().push((rank, text));
        }
    }
    for (bucket, replicas) in buckets {
        if replicas.iter().map(|&(rank, _)| rank).collect::<BTreeSet<_>>().len() > 1 {
            for (_, text) in replicas {
                pool.world.note(format_args!("=== bucket {bucket} on {text}"));
            }
        }
    }
}

/// The bucket of each replica which is behind or quarantined. It is an error if there is none, or if one of
/// those replicas is on a box that has room for its copy, and waits for no other.
pub fn starved_buckets(pool: &Pool) -> Result<Vec<Bucket>, String> {
    let map = pool.map().ok_or("no box shows a map")?;
    let mut starved = Vec::new();
    let buckets = map
        .each_partition()
        .flat_map(|(partition, _)| (0..map.buckets(partition)).map(move |index| Bucket { partition, index }));
    for bucket in buckets {
        let look = |replica: ReplicaFacts| {
            let anatomy = pool.anatomy(pool.auditor.running_box(&replica)?);
            let head = anatomy.model.word(pool.plan.slot(replica.array, bucket.index));
            Some((anatomy, anatomy.header(bucket, head).map(|header| header.state)))
        };
        let replicas = map.replicas(bucket.partition).filter(|replica| !replica.is_incoming);
        let looks = Vec::from_iter(replicas.filter_map(look));
        let states = looks.iter().filter_map(|(_, state)| state.as_ref());
        let Some(latest) = states.max_by_key(|state| state.rank) else { continue };
        let behind = || looks.iter().filter(|(_, own)| own.as_ref().is_none_or(|it| it.rank < latest.rank));
        // A repair commits a write on both sound replicas, so it waits for one that lags. That one is judged.
        let repair_waits = behind().any(|(_, own)| own.is_some());
        for (anatomy, own) in behind() {
            let lacks_room = || is_swept(*anatomy) && lacks_room_for_copy(*anatomy, own.as_ref(), latest);
            if !(lacks_room() || (own.is_none() && repair_waits)) {
                return Err(format!(
                    "{} is not shown to lack room for bucket {bucket}",
                    anatomy.model.address
                ));
            }
            starved.push(bucket);
        }
    }
    if starved.is_empty() { Err("no replica lacks room".into()) } else { Ok(starved) }
}

/// Whether all the room that the mender may use on a box is too little to take a replica from `own` to `latest`.
fn lacks_room_for_copy(anatomy: Anatomy, own: Option<&State>, latest: &State) -> bool {
    let own_entries = own.map_or(&[][..], |own| &own.entries);
    let is_in = |entries: &[Entry], entry: &Entry| entries.iter().any(|other| other.same_blob(entry));
    let fresh = latest.entries.iter().filter(|entry| !is_in(own_entries, entry));
    let fresh_bytes: u64 = fresh.map(|entry| room_for(entry.whole_bytes() as usize)).sum();
    let needed_bytes = fresh_bytes + room_for(Head::round_up(latest.header_bytes()) as usize);
    let replaced = own_entries.iter().filter(|entry| !is_in(&latest.entries, entry));
    let freed_bytes: u64 = replaced.map(|entry| entry.blob_bytes() as u64).sum();
    let reserve_bytes = |tier: Tier| tier.reserve_bytes(&anatomy.plan.geometry, anatomy.plan.segments);
    let tier = if freed_bytes >= Tier::ALL.map(reserve_bytes).iter().sum() {
        Tier::Settle
    } else if own.is_some_and(|own| latest.total_bytes() < own.total_bytes()) {
        Tier::Delete
    } else {
        Tier::Repair
    };
    anatomy.room_bytes(tier) < needed_bytes
}

/// Space that somebody holds, or that no sweep has freed yet, must not pass for a lack of room.
fn is_swept(anatomy: Anatomy) -> bool {
    let free_bytes: u64 = anatomy.segments().map(Segment::free_bytes).sum();
    anatomy.live_bytes() + free_bytes == anatomy.plan.capacity_bytes()
}
