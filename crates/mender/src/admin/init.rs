//! Formatting a new pool.

use std::rc::Rc;

use fabric::wire::Refusal;
use fabric::{BoxEntry, Broken, Host};
use futures::future::try_join_all;
use layout::{BOXES_MAX, Geometry, LabelError, Map, Member, Stamp, Term};

use super::{Error, require_empty};
use crate::chair::Chair;
use crate::{Setback, placement};

/// The index is sized for a key in every so many bytes of usable space, unless the operator knows better.
const BYTES_PER_KEY: u64 = 2048;
const BUCKETS_PER_KEY: u64 = 2;

/// Formats running boxes, and opens them. Refuses boxes that hold data. `keys` sizes the index.
pub async fn init(host: Rc<dyn Host>, boxes: &[BoxEntry], keys: Option<u64>) -> Result<(), Error> {
    let greetings = try_join_all(boxes.iter().map(|entry| require_empty(&*host, &entry.address))).await?;
    let sizes = || greetings.iter().map(|greeting| greeting.region_bytes);
    let keys = keys.unwrap_or(sizes().sum::<u64>() / 3 / BYTES_PER_KEY);
    let partitions = (boxes.len() as u32 * 16).max(128);
    let geometry = Geometry {
        hash_key: [host.random(), host.random()],
        seed: host.random(),
        partitions,
        buckets_per_partition: (keys.saturating_mul(BUCKETS_PER_KEY) / u64::from(partitions))
            .clamp(16, 1 << 30) as u32,
        arrays: 0,
        segment_bytes: (sizes().min().unwrap_or(0) / 16384).next_power_of_two().clamp(128 << 10, 8 << 20)
            as u32,
    };
    init_with(host, boxes, geometry).await
}

/// The same with a given geometry. If that has no arrays, each box gets room for twice its replicas.
pub async fn init_with(host: Rc<dyn Host>, boxes: &[BoxEntry], geometry: Geometry) -> Result<(), Error> {
    let refuse = |reason: &str| Error::Refused(reason.into());
    if !(3..=BOXES_MAX).contains(&boxes.len()) {
        return Err(refuse("a pool has from 3 to 128 boxes"));
    }
    let greetings = try_join_all(boxes.iter().map(|entry| require_empty(&*host, &entry.address))).await?;
    if (1..boxes.len())
        .any(|index| greetings[..index].iter().any(|earlier| earlier.boot == greetings[index].boot))
    {
        return Err(refuse("one box is listed twice"));
    }
    let member = |(entry, greeting): (&BoxEntry, &fabric::Greeting)| {
        let (address, rack) = (entry.address.clone(), entry.rack.clone());
        Some(Member {
            address,
            rack,
            region_bytes: greeting.region_bytes,
            boot: greeting.boot.0,
            draining: false,
        })
    };
    let members = boxes.iter().zip(&greetings).map(member).collect();
    let former = (0..boxes.len()).collect();
    let mut map = Map { term: Term(1), version: 1, geometry, boxes: members, former, partitions: Vec::new() };
    let racks: std::collections::BTreeSet<_> = boxes.iter().map(|entry| &entry.rack).collect();
    let partitions = placement::initial(&map).filter(|_| racks.len() != 2);
    map.partitions =
        partitions.ok_or_else(|| refuse("the boxes must be in at least three racks, or name none"))?;
    let busiest = map.partitions.iter().flatten().map(|replica| replica.array + 1).max().unwrap_or(0);
    map.geometry.arrays = if geometry.arrays == 0 {
        (2 * busiest).min(geometry.partitions)
    } else {
        geometry.arrays.max(busiest)
    };
    if greetings.iter().any(|greeting| map.geometry.plan(greeting.region_bytes).is_none()) {
        return Err(refuse(
            "a box is too small for an index of that many keys; use larger boxes or fewer keys",
        ));
    }

    match write_pool(&*host, boxes, &map).await {
        Err(Setback::Box(Broken::Refused(Refusal::Revoked))) => {
            Err(refuse("a mender took the boxes over; stop the menders, run `init` again, then start them"))
        }
        written => Ok(written?),
    }
}

async fn write_pool(host: &dyn Host, boxes: &[BoxEntry], map: &Map) -> Result<(), Setback> {
    let chairs = try_join_all(boxes.iter().map(|entry| Chair::take(host, &entry.address))).await?;
    // Another init may have ended since the boxes were found empty. Now the chairs keep others out.
    if chairs.iter().any(|chair| !matches!(chair.label, Err(LabelError::Empty))) {
        return Err(Setback::Changed("a box already holds data, from another `init`; see `ppool status`"));
    }
    let format = async |(box_id, chair): (usize, &Chair)| {
        let plan = chair.plan(map)?;
        chair.format(&plan).await?;
        let arrays: Vec<_> = map.replicas_on(box_id).map(|(partition, it)| (it.array, partition)).collect();
        chair.create_arrays(&plan, arrays.into_iter()).await?;
        chair.write_stamps(&vec![Stamp { term: map.term, round: 1 }; boxes.len()]).await
    };
    // Labels come last, so that an init that is cut short can nearly always be run again.
    try_join_all(chairs.iter().enumerate().map(format)).await?;
    try_join_all(chairs.iter().enumerate().map(|(box_id, chair)| chair.write_label(box_id, map.term, map)))
        .await?;
    try_join_all(chairs.iter().map(|chair| chair.show(map))).await?;
    Ok(())
}
