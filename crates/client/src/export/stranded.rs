//! Finishes the writes that were cut short before a cut was announced. Such a write keeps nothing, so it must not take
//! effect after the cut. But one replica alone may have it, and a get that does not hear that one misses it.

use fabric::Time;
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Bucket, PartitionId};
use replica::{Fault, Retry, Step, register};

use super::Reader;
use super::notices::Notices;
use crate::error::Error;
use crate::scan::be_patient;

const SLOTS_PER_READ: u32 = 1024;
const READS_AT_ONCE: usize = 4;
const BUCKETS_AT_ONCE: usize = 32;

impl Reader<'_> {
    /// Call it after the grace and before the closing. Writes need guards meanwhile, so it reads nothing but slots.
    pub(super) async fn finish_stranded_writes(self, notices: &Notices<'_>) -> Result<(), Error> {
        let map = &self.shared.node.map();
        let runs_of = |partition: PartitionId| {
            let runs = map.geometry.runs(0..map.buckets(partition), SLOTS_PER_READ);
            runs.map(move |run| (Bucket { partition, index: run.start }, run.len() as u32))
        };
        let finish = async |(first, count)| {
            self.patiently(async |deadline| self.finish_run(notices, first, count, deadline).await).await
        };
        let runs = map.each_partition().flat_map(|(partition, _)| runs_of(partition));
        stream::iter(runs).map(finish).buffer_unordered(READS_AT_ONCE).try_collect().await
    }

    async fn finish_run(
        self,
        notices: &Notices<'_>,
        first: Bucket,
        count: u32,
        deadline: Time,
    ) -> Result<(), Error> {
        let retry = |bucket| Retry::new(&self.shared.node, bucket, deadline);
        let find_unfinished = async |step: &Step| {
            be_patient(step);
            let slots = step.read_slots(step.willing(), count).await;
            if !step.group().is_quorum(slots.replicas()) {
                return Err(Fault::Silent);
            }
            notices.note_search(step, slots.replicas());
            let is_finished = |offset| {
                let committed = |heard| register::known_committed(&heard, slots.replicas());
                slots.heard(step, offset).and_then(committed).is_some() || slots.is_blank(step, offset)
            };
            Ok(Vec::from_iter((0..count).filter(|&offset| !is_finished(offset))))
        };
        let read_on_all = async |step: &Step| {
            be_patient(step);
            step.hear_all().await;
            register::read(step).await?;
            notices.note_search(step, step.heard().sound());
            Ok(())
        };
        let finish = |offset: u32| retry(Bucket { index: first.index + offset, ..first }).run(read_on_all);
        let unfinished = stream::iter(retry(first).run(find_unfinished).await?);
        Ok(unfinished.map(finish).buffer_unordered(BUCKETS_AT_ONCE).try_collect().await?)
    }
}
