//! Which keys a server could serve, by the notches and notes that the boxes have, and which it could not after one more loss.

use std::collections::BTreeMap;

use fabric::{Flush, Host, Link};
use futures::future::join_all;
use layout::{BoxId, Map, Partition, Series};
use protocol::witness::Check;
use protocol::{BoxSet, Notch, Verdict};

use super::common::{Error, look_at, visit};
use crate::plan::lists;

/// Some words of a region. `None` if living servers have every lease slot, so that the box must be taken to be in order.
type Words = Option<Vec<u64>>;

/// With a flush, as servers read them, so a box whose disk hangs gives none.
async fn read_words(host: &(dyn Host + 'static), address: &str, start: u64, end: u64) -> Option<Words> {
    let read = async |link: &Link| {
        Some(visit(host, link, async { link.read(start, (end - start) as usize, Flush::Yes).await }).await)
    };
    match look_at(host, address, read).await? {
        Ok(bytes) => Some(Some(layout::words(&bytes).collect())),
        Err(Error::Refused(_)) => Some(None),
        Err(_) => None,
    }
}

/// What the check of one open box has found.
struct Finding {
    verdict: Verdict,
    /// The witnesses that have a sound note of it.
    noted_on: BoxSet,
}

pub struct Service<'a> {
    map: &'a Map,
    findings: BTreeMap<BoxId, Finding>,
    /// The boxes whose notes could be read.
    keepers: BoxSet,
}

impl<'a> Service<'a> {
    /// Checks the `open` members as a server does, with the notes on the boxes that are `running`.
    pub async fn survey(
        host: &(dyn Host + 'static),
        map: &'a Map,
        open: BoxSet,
        running: BoxSet,
    ) -> Service<'a> {
        let read_all = async |boxes: BoxSet, start: u64, end: u64| -> BTreeMap<BoxId, Words> {
            let read = async |(box_id, address): (BoxId, &String)| {
                Some((box_id, read_words(host, address, start, end).await?))
            };
            let reads = map.addresses().filter(|it| boxes.contains(it.0)).map(read);
            join_all(reads).await.into_iter().flatten().collect()
        };
        let notes = read_all(running, Series::NOTES.start, Series::NOTES.end).await;
        let keepers = notes.keys().copied().collect();
        let notches = read_all(open & keepers, Series::NOTCH_ADDRESS, Series::NOTCH_ADDRESS + 8).await;
        let judge = |(box_id, own): (BoxId, Words)| {
            let (member, series) = map.member(box_id).zip(map.series(box_id))?;
            let is_cleared = member.is_cleared(fabric::BootId(member.boot));
            let (mut check, mut noted_on) = (Check::begin(member.witnesses, is_cleared), BoxSet::EMPTY);
            for (&witness, words) in notes.iter().filter(|it| member.witnesses.all().contains(*it.0)) {
                let note = words
                    .as_ref()
                    .map_or(Some(Notch::default()), |it| series.note(witness, it[box_id.index()]));
                check.hear(witness, note);
                noted_on = note.map_or(noted_on, |_| noted_on.with(witness));
            }
            let notch = own.map_or(Some(check.adopt(None)), |it| series.notch(it[0]));
            Some((box_id, Finding { verdict: check.conclude(notch), noted_on }))
        };
        Service { map, findings: notches.into_iter().filter_map(judge).collect(), keepers }
    }

    /// Whether a box is open on a disk that its witnesses expose. No server uses it.
    pub fn is_exposed(&self, box_id: BoxId) -> bool {
        self.findings.get(&box_id).is_some_and(|it| it.verdict == Verdict::Failed)
    }

    /// The boxes on which a server would hold a lease.
    fn in_reach(&self) -> BoxSet {
        self.findings.keys().copied().filter(|&box_id| !self.is_exposed(box_id)).collect()
    }

    /// Whether a witness answers, and has a note of each box that serves and lists it.
    pub fn has_its_notes(&self, witness: BoxId) -> bool {
        let listing =
            self.map.members_that(|_, it| !it.witnesses.is_new() && it.witnesses.all().contains(witness));
        self.keepers.contains(witness)
            && (listing & self.in_reach())
                .iter()
                .all(|box_id| self.findings[&box_id].noted_on.contains(witness))
    }

    /// The boxes that count only among three once `lost` are out, if the `mended` witnesses had their notes.
    fn unchecked(&self, lost: BoxSet, mended: BoxSet) -> BoxSet {
        self.map.members_that(|box_id, member| {
            self.findings.get(&box_id).is_none_or(|it| {
                it.verdict.pass().is_none()
                    || !member.witnesses.can_secure((it.noted_on | mended).minus(lost))
            })
        })
    }

    /// The partitions that have three active replicas in reach.
    fn whole(&self) -> impl Iterator<Item = &Partition> {
        let in_reach = self.in_reach();
        let is_whole =
            move |it: &&Partition| it.active_boxes().filter(|&it| in_reach.contains(it)).count() == 3;
        self.map.partitions.iter().filter(is_whole)
    }

    pub fn partitions_whole(&self) -> u32 {
        self.whole().count() as u32
    }

    pub fn partitions_served(&self) -> u32 {
        let (in_reach, unchecked) = (self.in_reach(), self.unchecked(BoxSet::EMPTY, BoxSet::EMPTY));
        let serves = |it: &&Partition| it.serves(it.on(|box_id| in_reach.contains(box_id)), unchecked);
        self.map.partitions.iter().filter(serves).count() as u32
    }

    /// How many whole partitions the loss of one box or rack would close, though it leaves them two replicas. The `mended`
    /// witnesses count as if they had their notes.
    pub fn partitions_fragile(&self, mended: BoxSet) -> u32 {
        let boxes = self.map.members().map(|(box_id, _)| BoxSet::EMPTY.with(box_id));
        let losses = boxes.chain(lists::racks(self.map)).map(|lost| (lost, self.unchecked(lost, mended)));
        let holders: BoxSet = self.whole().flat_map(Partition::active_boxes).collect();
        let losses =
            Vec::from_iter(losses.filter(|&(lost, unchecked)| !(unchecked & holders).minus(lost).is_empty()));
        let is_fragile = |partition: &&Partition| {
            losses.iter().any(|&(lost, unchecked)| {
                let left = partition.on(|box_id| !lost.contains(box_id)) & partition.membership.active();
                left.len() >= 2 && !partition.serves(left, unchecked)
            })
        };
        self.whole().filter(is_fragile).count() as u32
    }
}
