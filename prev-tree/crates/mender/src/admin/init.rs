//! Formatting a new pool.

use std::rc::Rc;

use fabric::wire::Refusal;
use fabric::{BoxEntry, Broken, Flush, Greeting, Host};
use futures::future::try_join_all;
use layout::{
    BOXES_MAX, BoxId, Geometry, LabelError, Map, MapVersion, Member, Nameplate, Series, Term, WitnessBox,
};
use protocol::{Notch, Witnesses};

use super::common::{Error, require_empty};
use crate::boxes::session::Session;
use crate::plan::{lists, placement};
use crate::setback::Setback;
use crate::wall::time_for_floors;

/// The index is sized for a key in every so many bytes of usable space, unless the operator knows better.
const BYTES_PER_KEY: u64 = 2048;
const BUCKETS_PER_KEY: u64 = 2;

/// Formats running boxes, and opens them. Refuses boxes that hold data. `keys` sizes the index.
/// `witnesses` are further boxes, which only keep notes.
pub async fn init(
    host: Rc<dyn Host>,
    boxes: &[BoxEntry],
    witnesses: &[BoxEntry],
    keys: Option<u64>,
) -> Result<(), Error> {
    let greetings = try_join_all(boxes.iter().map(|entry| require_empty(&*host, &entry.address))).await?;
    let geometry = geometry_for(&*host, &greetings, keys);
    init_with(host, boxes, witnesses, geometry).await
}

/// The `keys` that give an index this size.
pub(super) fn keys_of(geometry: &Geometry) -> u64 {
    u64::from(geometry.partitions) * u64::from(geometry.buckets_per_partition) / BUCKETS_PER_KEY
}

/// That of a new pool whose members have sent these `greetings`.
pub(super) fn geometry_for(host: &dyn Host, greetings: &[Greeting], keys: Option<u64>) -> Geometry {
    let sizes = || greetings.iter().map(|greeting| greeting.region_bytes);
    let keys = keys.unwrap_or(sizes().sum::<u64>() / 3 / BYTES_PER_KEY);
    let partitions = (greetings.len() as u32 * 16).max(128);
    Geometry {
        hash_key: [host.random(), host.random()],
        seed: host.random(),
        partitions,
        buckets_per_partition: (keys.saturating_mul(BUCKETS_PER_KEY) / u64::from(partitions))
            .clamp(16, 1 << 30) as u32,
        arrays: 0,
        segment_bytes: (sizes().min().unwrap_or(0) / 16384).next_power_of_two().clamp(128 << 10, 8 << 20)
            as u32,
    }
}

/// The same with a given geometry. If that has no arrays, each box gets room for three times its replicas.
pub async fn init_with(
    host: Rc<dyn Host>,
    boxes: &[BoxEntry],
    witnesses: &[BoxEntry],
    geometry: Geometry,
) -> Result<(), Error> {
    let all = boxes.iter().chain(witnesses);
    let greetings = try_join_all(all.map(|entry| require_empty(&*host, &entry.address))).await?;
    let map = first_map(&*host, boxes, witnesses, greetings, geometry, MapVersion(1))?;
    match write_pool(&*host, &map).await {
        Err(Setback::Box(Broken::Refused(Refusal::Revoked))) => Err(Error::Refused(
            "a mender took the boxes over; stop the menders, run `init` again, then start them".into(),
        )),
        written => Ok(written?),
    }
}

/// `greetings` are those of `boxes`, and then those of `witnesses`.
pub(super) fn first_map(
    host: &(dyn Host + 'static),
    boxes: &[BoxEntry],
    witnesses: &[BoxEntry],
    mut greetings: Vec<Greeting>,
    geometry: Geometry,
    version: MapVersion,
) -> Result<Map, Error> {
    let refuse = |reason: &str| Error::Refused(reason.into());
    if boxes.len() < 3 || boxes.len() + witnesses.len() > BOXES_MAX {
        return Err(refuse("a pool has from 3 to 128 boxes"));
    }
    if (1..greetings.len())
        .any(|index| greetings[..index].iter().any(|earlier| earlier.boot == greetings[index].boot))
    {
        return Err(refuse("one box is listed twice"));
    }
    if greetings.split_off(boxes.len()).iter().any(|it| it.region_bytes < WitnessBox::REGION_BYTES_MIN) {
        return Err(refuse("a witness-only box is too small; give it 1 MiB"));
    }
    let member = |(entry, &greeting): (&BoxEntry, _)| {
        Some(Member::new(&entry.address, &entry.rack, greeting, version))
    };
    let members = boxes.iter().zip(&greetings).map(member).collect();
    let voters = protocol::Voters::first(BoxId::all().take(boxes.len()).collect());
    let mut map = Map {
        term: Term(1),
        version,
        history: Default::default(),
        geometry,
        boxes: members,
        voters,
        mending: Default::default(),
        partitions: Vec::new(),
        timeline: Default::default(),
        witness_boxes: Default::default(),
        lineages: Default::default(),
    };
    for BoxEntry { address, rack } in witnesses.iter().cloned() {
        let box_id = lists::free_id(&map).expect("they have been counted");
        map.witness_boxes.insert(box_id, WitnessBox { address, rack, draining: false });
    }
    for box_id in BoxId::all().take(boxes.len()) {
        let list = lists::choose(&map, box_id, |_| true, |_| false);
        map.member_mut(box_id).expect("it is a member").witnesses = Witnesses::of(list);
    }
    let racks = placement::racks(&map);
    map.voters = map.voters.spread_over(&racks);
    let partitions = placement::initial(&map).filter(|_| racks.len() != 2);
    map.partitions =
        partitions.ok_or_else(|| refuse("the boxes must be in at least three racks, or name none"))?;
    map.raise_all_floors(time_for_floors(host));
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
    Ok(map)
}

async fn write_pool(host: &dyn Host, map: &Map) -> Result<(), Setback> {
    let sessions = try_join_all(map.addresses().map(|(_, address)| Session::open(host, address))).await?;
    // Another init may have ended since the boxes were found empty. Now the sessions keep others out.
    let is_empty =
        |session: &Session| session.found.label == Err(LabelError::Empty) && !session.shown().is_open();
    if !sessions.iter().all(is_empty) {
        return Err(Setback::Changed("a box already holds data, from another `init`; see `ppool status`"));
    }
    let all = || map.addresses().map(|it| it.0).zip(&sessions);
    let members = || all().filter(|it| map.member(it.0).is_some());
    write_all_but_labels(map, &sessions).await?;
    // Labels come last, so that an init that is cut short can be run again, or else finished.
    try_join_all(members().map(|(box_id, session)| session.write_label(box_id, map.term, map))).await?;
    try_join_all(all().filter(|it| map.member(it.0).is_none()).map(|it| name(map, it))).await?;
    try_join_all(members().map(|(_, session)| session.stage(map))).await?;
    try_join_all(members().map(|(_, session)| session.show(None))).await?;
    Ok(())
}

/// Witness-only boxes get only their notes. `sessions` are in the order of [`Map::addresses`].
pub(super) async fn write_all_but_labels(map: &Map, sessions: &[Session]) -> Result<(), Setback> {
    let all = || map.addresses().map(|it| it.0).zip(sessions);
    let members = || all().filter(|it| map.member(it.0).is_some());
    let format = async |(box_id, session): (BoxId, &Session)| {
        let plan = session.plan(map)?;
        session.format(&plan).await?;
        let arrays: Vec<_> =
            map.replicas_on(box_id).map(|(id, _, site)| (site.array, site.owner(id))).collect();
        session.create_arrays(&plan, &arrays).await
    };
    let give_notches = async |(keeper, session): (BoxId, &Session)| {
        let kept = map.members_that(|box_id, it| box_id == keeper || it.witnesses.all().contains(keeper));
        let write = |series: Series| {
            let address = if series.box_id == keeper { Series::NOTCH_ADDRESS } else { series.note_address() };
            session.link.write(address, &series.word(keeper, Notch::default()).to_le_bytes(), Flush::Yes)
        };
        try_join_all(kept.iter().filter_map(|box_id| map.series(box_id)).map(write)).await
    };
    try_join_all(members().map(format)).await?;
    try_join_all(all().map(give_notches)).await?;
    try_join_all(members().map(|it| name(map, it))).await.map(drop)
}

async fn name(map: &Map, (box_id, session): (BoxId, &Session)) -> Result<(), Setback> {
    session.write_nameplate(&Nameplate::of(map, box_id, (map.term, 0), None)).await
}
