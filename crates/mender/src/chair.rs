//! The mender's place on one box. It holds the box's mender slot, so nobody else can write there between
//! its reading of the label and its writing: a deposed leader's verbs are refused by the box itself.

use std::cell::Cell;

use client::lease::board;
use fabric::{Broken, Flush, Host, Link, Pass};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{
    BOXES_MAX, BoxId, Label, LabelError, MENDER_SLOT, Map, Notice, Plan, SLOT_BYTES, STAMPS, Scratch,
};
use layout::{Hole, Segment, Slot, Stamp, Term, Tier};

use crate::Setback;

const WRITE_BYTES_MAX: usize = 256 << 10;
/// Few enough that the stamps, which share the link, are not late.
const WRITES_IN_FLIGHT_MAX: usize = 4;

pub struct Chair {
    pub address: String,
    pub link: Link,
    pub pass: Pass,
    /// As they were when the chair was taken.
    pub label: Result<Label, LabelError>,
    pub stamps: Vec<Stamp>,
    pub open: bool,
    copy: Cell<bool>,
}

/// Reads a box's label, and says which copy that was.
pub async fn read_label(link: &Link) -> Result<(Result<Label, LabelError>, bool), Broken> {
    let region_bytes = link.greeting().region_bytes;
    let copy = match Label::copy_named(link.read(Label::POINTER, 8, Flush::Yes).word().await?) {
        Ok(copy) => copy,
        Err(error) => return Ok((Err(error), false)),
    };
    let (address, room_bytes) = (Label::address(region_bytes, copy), Label::room_bytes(region_bytes));
    Ok((board::read_sealed(link, address, room_bytes, Flush::No).await?.ok_or(LabelError::Damaged), copy))
}

impl Chair {
    pub async fn take(host: &dyn Host, address: &str) -> Result<Chair, Setback> {
        let link = host.connect(address).await?;
        let pass = board::seize(host, &link, MENDER_SLOT)
            .await?
            .ok_or(Setback::Changed("another mender is at work"))?;
        let stamps = link.read(STAMPS, BOXES_MAX * 8, Flush::Yes);
        let (label, copy) = read_label(&link).await?;
        let stamps = layout::words(&stamps.await?).map(Stamp::from_word).collect();
        let open = board::notice(&link).await?.is_open();
        Ok(Chair { address: address.into(), link, pass, label, stamps, open, copy: Cell::new(copy) })
    }

    /// The label was written under the boot that is still running, so it cannot have been rolled back.
    pub fn is_fresh(&self) -> bool {
        self.label.as_ref().is_ok_and(|label| label.boot == self.link.greeting().boot.0)
    }

    pub fn plan(&self, map: &Map) -> Result<Plan, Setback> {
        map.geometry
            .plan(self.link.greeting().region_bytes)
            .ok_or(Setback::Changed("a box is too small for this pool"))
    }

    pub fn scratch(&self) -> Scratch {
        Scratch::of(self.link.greeting())
    }

    /// Term and map are one record behind one pointer, so no crash parts them.
    pub async fn write_label(&self, box_id: BoxId, promised: Term, map: &Map) -> Result<(), Setback> {
        let greeting = self.link.greeting();
        let sealed = layout::seal(&Label { box_id, boot: greeting.boot.0, promised, map: map.clone() });
        if sealed.len() as u64 > Label::room_bytes(greeting.region_bytes).min(self.scratch().map_room_bytes) {
            return Err(Setback::Changed("the map has outgrown a box's label"));
        }
        let copy = !self.copy.get();
        self.link.write(Label::address(greeting.region_bytes, copy), &sealed, Flush::Yes).await?;
        self.link.write(Label::POINTER, &Label::pointer_to(copy).to_le_bytes(), Flush::Yes).await?;
        self.copy.set(copy);
        Ok(())
    }

    pub async fn write_stamps(&self, stamps: &[Stamp]) -> Result<(), Setback> {
        let words: Vec<u8> = stamps.iter().flat_map(|stamp| stamp.to_word().to_le_bytes()).collect();
        Ok(self.link.write(STAMPS, &words, Flush::Yes).await.map(drop)?)
    }

    /// Shows servers a map that a majority holds. The first one shown opens the box.
    pub async fn show(&self, map: &Map) -> Result<(), Setback> {
        let shown = board::notice(&self.link).await?;
        if shown.map_version < map.version {
            let copy = !shown.copy;
            self.link.write(self.scratch().map(copy), &layout::seal(map), Flush::No);
            board::raise(&self.link, |notice| Notice { map_version: map.version, copy, ..notice }).await?;
        }
        Ok(())
    }

    async fn write_long(&self, address: u64, bytes: &[u8]) -> Result<(), Broken> {
        for (address, chunk) in (address..).step_by(WRITE_BYTES_MAX).zip(bytes.chunks(WRITE_BYTES_MAX)) {
            self.link.write(address, chunk, Flush::Yes).await?;
        }
        Ok(())
    }

    /// Forgets every array and shelves the whole heap. Only for a box that is not open.
    pub async fn format(&self, plan: &Plan) -> Result<(), Setback> {
        let geometry = &plan.geometry;
        self.write_stamps(&[Stamp::default(); BOXES_MAX]).await?;
        self.write_long(plan.array_table, &vec![0; geometry.arrays as usize * 8]).await?;
        let reserved =
            |tier: Tier| tier.reserve_bytes(geometry, plan.segments) / u64::from(geometry.segment_bytes);
        let reserves =
            Tier::ALL.into_iter().flat_map(|tier| std::iter::repeat_n(tier, reserved(tier) as usize));
        let words = (0..plan.segments).zip(reserves.chain(std::iter::repeat(Tier::Put))).flat_map(
            |(segment, tier)| {
                let whole = Hole { offset: 0, bytes: geometry.segment_bytes };
                Segment::shelve(geometry, segment, tier, &mut [whole]).0.to_word().to_le_bytes()
            },
        );
        Ok(self.write_long(plan.segment_table, &words.collect::<Vec<u8>>()).await?)
    }

    /// Fills arrays with empty buckets, and only then tells the sweep which partition each is for.
    pub async fn create_arrays(
        &self,
        plan: &Plan,
        arrays: impl Iterator<Item = (u32, u32)> + Clone,
    ) -> Result<(), Setback> {
        let (buckets, per_write) =
            (plan.geometry.buckets_per_partition, (WRITE_BYTES_MAX / SLOT_BYTES) as u32);
        let slots = Slot::initial(&plan.geometry).to_bytes().repeat(buckets.min(per_write) as usize);
        let write = |array: u32, index: u32| {
            let count = per_write.min(buckets - index) as usize;
            self.link.write(plan.slot(array, index), &slots[..count * SLOT_BYTES], Flush::Yes)
        };
        let writes = arrays.clone().flat_map(|(array, _)| {
            (0..buckets).step_by(per_write as usize).map(move |index| write(array, index))
        });
        stream::iter(writes).buffered(WRITES_IN_FLIGHT_MAX).try_for_each(async |_| Ok(())).await?;
        let assignments = arrays.map(|(array, partition)| self.assign_array(plan, array, Some(partition)));
        try_join_all(assignments).await.map(drop)
    }

    pub async fn assign_array(&self, plan: &Plan, array: u32, partition: Option<u32>) -> Result<(), Setback> {
        let word = layout::array_word(partition).to_le_bytes();
        Ok(self.link.write(plan.array_word(array), &word, Flush::Yes).await.map(drop)?)
    }
}
