//! Formatting a new pool.

use std::rc::Rc;

use fabric::wire::Refusal;
use fabric::{BoxEntry, Broken, Host};
use futures::future::try_join_all;
use layout::{BOXES_MAX, BoxId, Geometry, LabelError, Map, MapVersion, Member, Stamp, StampTable, Term};

use super::common::{Error, require_empty};
use crate::placement;
use crate::session::Session;
use crate::setback::Setback;
use crate::wall::time_for_floors;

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

/// The same with a given geometry. If that has no arrays, each box gets room for three times its replicas.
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
            level: 0,
            lowest_stamp: Stamp::default(),
            doubt: None,
            cleared: MapVersion::default(),
            aside: None,
        })
    };
    let members = boxes.iter().zip(&greetings).map(member).collect();
    let voters = protocol::Voters::first(BoxId::all().take(boxes.len()).collect());
    let mut map = Map {
        term: Term(1),
        version: MapVersion(1),
        geometry,
        boxes: members,
        voters,
        mending: Default::default(),
        partitions: Vec::new(),
        timeline: Default::default(),
        beliefs: Default::default(),
    };
    let racks = placement::racks(&map);
    map.voters = map.voters.spread_over(&racks);
    let partitions = placement::initial(&map).filter(|_| racks.len() != 2);
    map.partitions =
        partitions.ok_or_else(|| refuse("the boxes must be in at least three racks, or name none"))?;
    map.raise_all_floors(time_for_floors(&*host));
    let busiest = map
        .partitions
        .iter()
        .flat_map(|it| it.replicas())
        .map(|(_, site)| site.array.0 + 1)
        .max()
        .unwrap_or(0);
    map.geometry.arrays = if geometry.arrays == 0 {
        (3 * busiest).min(geometry.partitions)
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
    let sessions = try_join_all(boxes.iter().map(|entry| Session::open(host, &entry.address))).await?;
    // Another init may have ended since the boxes were found empty. Now the sessions keep others out.
    let is_empty =
        |session: &Session| session.found.label == Err(LabelError::Empty) && !session.shown().is_open();
    if !sessions.iter().all(is_empty) {
        return Err(Setback::Changed("a box already holds data, from another `init`; see `ppool status`"));
    }
    let format = async |(box_id, session): (BoxId, &Session)| {
        let plan = session.plan(map)?;
        session.format(&plan, map.boxes.len()).await?;
        let arrays: Vec<_> =
            map.replicas_on(box_id).map(|(id, _, site)| (site.array, site.owner(id))).collect();
        session.create_arrays(&plan, &arrays).await?;
        let stamps = vec![Stamp { term: map.term, round: 1 }; boxes.len()];
        session.write_stamps(&StampTable { pool: map.pool(), box_id, stamps, kept_ms: None }).await
    };
    // Labels come last, so that an init that is cut short can nearly always be run again.
    let each = || BoxId::all().zip(&sessions);
    try_join_all(each().map(format)).await?;
    try_join_all(each().map(|(box_id, session)| session.write_label(box_id, map.term, map))).await?;
    try_join_all(sessions.iter().map(|session| session.stage(map))).await?;
    try_join_all(sessions.iter().map(|session| session.show(None))).await?;
    Ok(())
}
