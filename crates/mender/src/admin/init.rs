//! Formatting a new pool.

use std::rc::Rc;

use fabric::wire::Refusal;
use fabric::{BoxEntry, Broken, Flush, Greeting, Host};
use futures::future::try_join_all;
use layout::{
    BOXES_MAX, BoxId, Bucket, Geometry, LabelError, Map, MapVersion, Member, Nameplate, SLOT_BYTES, Series,
    Slot, Term, WitnessBox,
};
use protocol::{BoxSet, Notch, Witnesses};
use serde::{Deserialize, Serialize};

use super::common::{Error, require_empty};
use crate::boxes::session::Session;
use crate::plan::{lists, placement};
use crate::setback::Setback;
use crate::wall::time_for_floors;

/// The index is sized for a key in every so many bytes of usable space, unless the operator knows better.
const BYTES_PER_KEY: u64 = 2048;
const BUCKETS_PER_KEY: u64 = 2;

/// All that is chosen for a new pool. With the same draft and the same boxes, every machine arrives at the same map.
///
/// It serves for one pool only: the seed is what tells a pool's bytes from those of an earlier one.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Draft {
    /// Sizes the index.
    pub keys: Option<u64>,
    hash_key: [u64; 2],
    seed: u64,
}

impl Draft {
    pub fn new(host: &dyn Host, keys: Option<u64>) -> Draft {
        Draft { keys, hash_key: [host.random(), host.random()], seed: host.random() }
    }

    /// That of a new pool whose members have sent these `greetings`.
    pub(super) fn geometry(self, greetings: &[Greeting]) -> Geometry {
        let sizes = || greetings.iter().map(|greeting| greeting.region_bytes);
        let keys = self.keys.unwrap_or(sizes().sum::<u64>() / 3 / BYTES_PER_KEY);
        let partitions = (greetings.len() as u32 * 16).max(128);
        Geometry {
            hash_key: self.hash_key,
            seed: self.seed,
            partitions,
            buckets_per_partition: (keys.saturating_mul(BUCKETS_PER_KEY) / u64::from(partitions))
                .clamp(16, 1 << 30) as u32,
            arrays: 0,
            segment_bytes: (sizes().min().unwrap_or(0) / 16384).next_power_of_two().clamp(128 << 10, 8 << 20)
                as u32,
        }
    }
}

/// Formats running boxes, and opens them. Refuses boxes that hold data. `keys` sizes the index.
/// `witnesses` are further boxes, which only keep notes.
pub async fn init(
    host: Rc<dyn Host>,
    boxes: &[BoxEntry],
    witnesses: &[BoxEntry],
    keys: Option<u64>,
) -> Result<(), Error> {
    let greetings = greet(&*host, boxes).await?;
    init_with(host.clone(), boxes, witnesses, Draft::new(&*host, keys).geometry(&greetings)).await
}

/// Writes the empty index of one of the `boxes`, which is nearly all the bytes of an `init`. The box still counts as empty.
pub async fn prepare(
    host: Rc<dyn Host>,
    boxes: &[BoxEntry],
    draft: Draft,
    address: &str,
) -> Result<(), Error> {
    let greetings = greet(&*host, boxes).await?;
    let geometry = draft.geometry(&greetings);
    let map = first_map(&*host, boxes, &[], greetings, geometry, MapVersion(1))?;
    let box_id =
        map.find(address).ok_or_else(|| Error::Refused(format!("the pool file has no box {address}")))?;
    let session = Session::open(&*host, address).await?;
    require_still_empty(&session)?;
    write_index(&map, (box_id, &session)).await.map_err(explain)
}

/// As [`init`], but keeps each index that [`prepare`] has written from the same draft. Returns how many it kept.
pub async fn init_drafted(
    host: Rc<dyn Host>,
    boxes: &[BoxEntry],
    witnesses: &[BoxEntry],
    draft: Draft,
) -> Result<usize, Error> {
    let greetings = greet(&*host, boxes.iter().chain(witnesses)).await?;
    let geometry = draft.geometry(&greetings[..boxes.len()]);
    let map = first_map(&*host, boxes, witnesses, greetings, geometry, MapVersion(1))?;
    write_pool(&*host, &map, true).await.map_err(explain)
}

async fn greet(
    host: &(dyn Host + 'static),
    entries: impl IntoIterator<Item = &BoxEntry>,
) -> Result<Vec<Greeting>, Error> {
    try_join_all(entries.into_iter().map(|entry| require_empty(host, &entry.address))).await
}

fn explain(setback: Setback) -> Error {
    match setback {
        Setback::Box(Broken::Refused(Refusal::Revoked)) => Error::Refused(
            "a mender took the boxes over; stop the menders, run `init` again, then start them".into(),
        ),
        other => other.into(),
    }
}

/// The `keys` that give an index this size.
pub(super) fn keys_of(geometry: &Geometry) -> u64 {
    u64::from(geometry.partitions) * u64::from(geometry.buckets_per_partition) / BUCKETS_PER_KEY
}

/// As [`init`], with a given geometry. If that has no arrays, each box gets room for three times its replicas.
pub async fn init_with(
    host: Rc<dyn Host>,
    boxes: &[BoxEntry],
    witnesses: &[BoxEntry],
    geometry: Geometry,
) -> Result<(), Error> {
    let greetings = greet(&*host, boxes.iter().chain(witnesses)).await?;
    let map = first_map(&*host, boxes, witnesses, greetings, geometry, MapVersion(1))?;
    write_pool(&*host, &map, false).await.map(drop).map_err(explain)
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

/// Another init may have ended since the box was found empty. From here on the session keeps others out.
fn require_still_empty(session: &Session) -> Result<(), Setback> {
    let is_empty = session.found.label == Err(LabelError::Empty) && !session.shown().is_open();
    is_empty
        .then_some(())
        .ok_or(Setback::Changed("a box already holds data, from another `init`; see `ppool status`"))
}

async fn write_index(map: &Map, (box_id, session): (BoxId, &Session)) -> Result<(), Setback> {
    let plan = session.plan(map)?;
    session.format(&plan).await?;
    let arrays: Vec<_> = map.replicas_on(box_id).map(|(id, _, site)| (site.array, site.owner(id))).collect();
    session.create_arrays(&plan, &arrays).await
}

/// Whether the last [`write_index`] on this box was for this map, and has ended. Each begins by clearing the table of
/// arrays and ends by filling it in, and a slot shows whose seed it was made with.
async fn has_index(map: &Map, (box_id, session): (BoxId, &Session)) -> Result<bool, Setback> {
    let plan = session.plan(map)?;
    let table = meta::sweep::array_table(&session.link, &plan).await?;
    let index = map.geometry.buckets_per_partition - 1;
    for (partition, _, site) in map.replicas_on(box_id) {
        let last = session.link.read(plan.slot(site.array, index), SLOT_BYTES, Flush::Yes).await?;
        if table[site.array.0 as usize] != Some(site.owner(partition))
            || Slot::from_bytes(&last) != Slot::initial(&map.geometry, Bucket { partition, index })
        {
            return Ok(false);
        }
    }
    let replicas = map.replicas_on(box_id).count();
    Ok(replicas > 0 && replicas == table.iter().flatten().count())
}

/// Returns how many boxes had their index already. That is looked for only if they `may_be_prepared`.
async fn write_pool(host: &dyn Host, map: &Map, may_be_prepared: bool) -> Result<usize, Setback> {
    let sessions = try_join_all(map.addresses().map(|(_, address)| Session::open(host, address))).await?;
    sessions.iter().try_for_each(require_still_empty)?;
    let all = || map.addresses().map(|it| it.0).zip(&sessions);
    let members = || all().filter(|it| map.member(it.0).is_some());
    let look = async |it: (BoxId, &Session)| Ok::<_, Setback>(has_index(map, it).await?.then_some(it.0));
    let prepared = try_join_all(members().filter(|_| may_be_prepared).map(look)).await?;
    let prepared = BoxSet::from_iter(prepared.into_iter().flatten());
    write_all_but_labels(map, &sessions, prepared).await?;
    // Labels come last, so that an init that is cut short can be run again, or else finished.
    try_join_all(members().map(|(box_id, session)| session.write_label(box_id, map.term, map))).await?;
    try_join_all(all().filter(|it| map.member(it.0).is_none()).map(|it| name(map, it))).await?;
    try_join_all(members().map(|(_, session)| session.stage(map))).await?;
    try_join_all(members().map(|(_, session)| session.show(None))).await?;
    Ok(prepared.len())
}

/// Witness-only boxes get only their notes, and the `prepared` ones keep their index. `sessions` are in the order of [`Map::addresses`].
pub(super) async fn write_all_but_labels(
    map: &Map,
    sessions: &[Session],
    prepared: BoxSet,
) -> Result<(), Setback> {
    let all = || map.addresses().map(|it| it.0).zip(sessions);
    let members = || all().filter(|it| map.member(it.0).is_some());
    let give_notches = async |(keeper, session): (BoxId, &Session)| {
        let kept = map.members_that(|box_id, it| box_id == keeper || it.witnesses.all().contains(keeper));
        let write = |series: Series| {
            let address = if series.box_id == keeper { Series::NOTCH_ADDRESS } else { series.note_address() };
            session.link.write(address, &series.word(keeper, Notch::default()).to_le_bytes(), Flush::Yes)
        };
        try_join_all(kept.iter().filter_map(|box_id| map.series(box_id)).map(write)).await
    };
    try_join_all(members().filter(|it| !prepared.contains(it.0)).map(|it| write_index(map, it))).await?;
    try_join_all(all().map(give_notches)).await?;
    try_join_all(members().map(|it| name(map, it))).await.map(drop)
}

async fn name(map: &Map, (box_id, session): (BoxId, &Session)) -> Result<(), Setback> {
    session.write_nameplate(&Nameplate::of(map, box_id, (map.term, 0), None)).await
}
