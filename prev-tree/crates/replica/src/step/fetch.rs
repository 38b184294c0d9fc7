//! Reading what a head names: its record and its blobs. This is where damage is found and reported.

use std::rc::Rc;

use bytes::Bytes;
use fabric::Flush;
use futures::future::try_join_all;
use layout::{Blob, Entry, Head, Header, Parsed, PieceList, SLOT_BYTES, Scratch, Slot, Summary};
use protocol::{Answer, Rank, Remains, Replica, ReplicaSet};
use smallvec::SmallVec;

use crate::space::pieces::PieceReader;
use crate::step::{Fault, Record, Route, Step};

impl Step {
    /// A sound replica that was last heard at `rank`: the last in the order of the copies, for an earlier one may have a
    /// twin that has got no further. Nothing stands in for a second follower that has since dropped out, for no note is then asked.
    #[inline]
    pub fn holder(&self, rank: Rank) -> Result<(Replica, Summary), Fault> {
        let sights = self.sights.borrow();
        let at_rank = |replica| Some((replica, sights[replica].summary.filter(|it| it.rank() == rank)?));
        let merit = |&(replica, _): &(Replica, Summary)| {
            let [_, second] = self.group().followers(rank.view);
            let follows = replica != self.group().primary(rank.view);
            (replica == second, self.route(replica).is_ok(), follows)
        };
        Replica::ALL.into_iter().filter_map(at_rank).max_by_key(merit).ok_or(Fault::Raced)
    }

    /// The replica to ask first for the values of the state at `rank`.
    pub fn source_of(&self, rank: Rank) -> Replica {
        self.holder(rank).map_or(self.group().primary(rank.view), |(holder, _)| holder)
    }

    /// The head under which a replica's record can be read. A damaged replica's is only for looking at its remains.
    fn readable_head(&self, replica: Replica) -> Option<(u64, Head)> {
        let mut slot = self.slot(replica);
        if self.is_damaged(replica) {
            slot.head = slot.readable_head(self.geometry(), self.bucket)?;
        }
        Some((slot.head, slot.sound_head(self.geometry(), self.bucket)?))
    }

    /// Starts reading the record that a replica's head names: all of it, or enough for most headers.
    pub fn ask_record(&self, replica: Replica, whole: bool) {
        let Some((_, Head::Record { extent, .. })) = self.readable_head(replica) else { return };
        let Ok(Route { lease, .. }) = self.route(replica) else { return };
        let sight = &mut self.sights.borrow_mut()[replica];
        if sight.record.is_none() && sight.record_asked.is_none() && lease.plan.segment_of(extent).is_some() {
            let room = extent.bytes as usize;
            let length = if whole { room } else { room.min(Header::GUESS_BYTES) };
            sight.record_asked = Some(lease.reader().read(extent.address, length, Flush::No));
        }
    }

    /// The record that a replica's head named when it was last seen.
    pub async fn record(&self, replica: Replica, whole: bool) -> Result<Rc<Record>, Fault> {
        self.sound_record(replica, whole).await?.ok_or_else(|| self.count_as_damaged(replica))
    }

    /// The same, for a step that can do without it: a damaged record is reported, but its replica still counts.
    pub(crate) async fn sound_record(
        &self,
        replica: Replica,
        whole: bool,
    ) -> Result<Option<Rc<Record>>, Fault> {
        if let Some(record) = &self.sights.borrow()[replica].record {
            return Ok(Some(record.clone()));
        }
        let route = self.route(replica)?;
        let seen = self.slot(replica).head;
        let record = match self.readable_head(replica) {
            None => None,
            Some((_, Head::Folded(rank))) => {
                self.has_bare_fold.update(|so_far| so_far || self.summary(replica).is_none());
                Some(Record { header: Header::folded(rank), ..Record::default() })
            }
            Some((word, Head::Record { extent, .. })) => {
                self.ask_record(replica, whole);
                let mut asked = self.sights.borrow()[replica].record_asked.clone();
                loop {
                    let Some(ticket) = asked else { break None };
                    let bytes = self.shared_answer(replica, ticket).await?;
                    match Header::parse(self.geometry(), self.bucket, word, &bytes) {
                        Parsed::Sound(header) => {
                            break Some(Record { header, address: extent.address, bytes });
                        }
                        Parsed::Longer(length) if length <= extent.bytes as usize => {
                            asked = Some(route.lease.reader().read(extent.address, length, Flush::No));
                        }
                        _ => break Box::pin(self.record_in_pieces(replica, word, &bytes)).await?,
                    }
                }
            }
        };
        if self.slot(replica).head != seen {
            // Another part of this step has heard the replica again meanwhile.
            return Err(Fault::Raced);
        }
        let is_disowned = |record: &Record| {
            let slot = self.readable_head(replica).map(|(head, _)| Slot { head, ..self.slot(replica) });
            slot.is_some_and(|slot| slot.disowns(self.geometry(), self.bucket, &record.header))
        };
        let Some(record) = record.filter(|record| !is_disowned(record)).map(Rc::new) else {
            self.report_damage(replica);
            return Ok(None);
        };
        self.sights.borrow_mut()[replica].record = Some(record.clone());
        if !self.is_damaged(replica) {
            self.note_summary(replica, Some(Summary::of(&record.header)));
        }
        Ok(Some(record))
    }

    /// What is not a header may be the list of a header's pieces.
    async fn record_in_pieces(
        &self,
        replica: Replica,
        head: u64,
        list: &[u8],
    ) -> Result<Option<Record>, Fault> {
        let bytes = self.read_pieces(replica, list).await?;
        let parsed = Header::parse(self.geometry(), self.bucket, head, &bytes);
        Ok(if let Parsed::Sound(header) = parsed {
            Some(Record { header, ..Record::default() })
        } else {
            None
        })
    }

    async fn read_pieces(&self, replica: Replica, list: &[u8]) -> Result<Bytes, Fault> {
        let lease = &self.route(replica)?.lease;
        let wait = async |ticket| self.shared_answer(replica, ticket).await;
        PieceReader { link: &lease.link, plan: &lease.plan, wait, parse: PieceList::parse }
            .read(list, drop)
            .await
    }

    /// The record of the state at `rank`, and the replica that it is from.
    pub async fn record_at(&self, rank: Rank, whole: bool) -> Result<(Replica, Rc<Record>), Fault> {
        let (holder, _) = self.holder(rank)?;
        Ok((holder, self.record(holder, whole).await?))
    }

    fn count_as_damaged(&self, replica: Replica) -> Fault {
        if !self.is_damaged(replica) {
            let answer = match self.summary(replica) {
                Some(Summary { vote, .. }) if vote.promised == vote.rank.view => {
                    Answer::Damaged(Remains::Exactly(vote.rank))
                }
                Some(Summary { vote, .. }) => Answer::Damaged(Remains::Trace(vote.rank)),
                None => self.slot(replica).remains(self.geometry(), self.bucket),
            };
            self.note_damage(replica, answer);
        }
        Fault::Damaged
    }

    pub(crate) fn report_damage(&self, replica: Replica) {
        self.context().stats().damage_found += 1;
        self.call_mender(replica);
    }

    /// Asks the mender to look at the bucket, through a replica's box.
    pub(crate) fn call_mender(&self, replica: Replica) {
        let Ok(Route { lease, address }) = self.route(replica) else { return };
        let word = address / SLOT_BYTES as u64 % Scratch::DAMAGE_WORDS as u64;
        let mailbox = Scratch::of(lease.link.greeting()).damage + word * 8;
        lease.link.write(mailbox, &(self.bucket.to_word() + 1).to_le_bytes(), Flush::No);
    }

    /// The blob of `entry`, if the step has it.
    pub fn blob(&self, entry: &Entry) -> Option<Blob> {
        self.blobs.borrow().iter().find(|(held, _)| held.same_blob(entry)).map(|(_, blob)| blob.clone())
    }

    #[inline]
    pub(crate) fn has_blob(&self, entry: &Entry) -> bool {
        self.blobs.borrow().iter().any(|(held, _)| held.same_blob(entry))
    }

    /// Reads and checks those blobs of `entries` that a replica has. The step keeps the sound ones.
    /// Returns the entries whose blob is damaged there.
    pub async fn read_blobs(
        &self,
        replica: Replica,
        entries: &[Entry],
        key: Option<&[u8]>,
    ) -> Result<Vec<Entry>, Fault> {
        let record = self.record(replica, true).await?;
        if !self.is_hauling()
            && entries.iter().map(Entry::blob_bytes).sum::<usize>() <= self.small_read_bytes()
        {
            return self.read_batch(replica, &record, entries, key).await;
        }
        Box::pin(self.read_in_batches(replica, &record, entries, key)).await
    }

    /// The same for a large read, whose progress the next step may need.
    async fn read_in_batches(
        &self,
        replica: Replica,
        record: &Record,
        entries: &[Entry],
        key: Option<&[u8]>,
    ) -> Result<Vec<Entry>, Fault> {
        let box_id = self.route(replica)?.lease.box_id;
        let own =
            |entry: &Entry| record.header.state.entries.iter().find(|own| own.same_blob(entry)).copied();
        let is_due = |entry: &&Entry| own(entry).is_some_and(|own| !self.has_checked(box_id, &own));
        let due = Vec::from_iter(entries.iter().filter(is_due).copied());
        let (mut left, mut damaged, mut read_bytes) = (&due[..], Vec::new(), 0);
        while !left.is_empty() {
            let mut bytes = 0;
            let fits = |entry: &&Entry| {
                bytes += entry.blob_bytes();
                bytes <= self.batch_bytes(read_bytes)
            };
            let batch;
            (batch, left) = left.split_at(left.iter().take_while(fits).count().max(1));
            damaged.extend(
                self.read_batch(replica, record, batch, key).await.inspect_err(|_| self.note_slow_read())?,
            );
            read_bytes += batch.iter().map(Entry::blob_bytes).sum::<usize>();
            let sound = batch.iter().filter(|entry| !damaged.contains(entry)).filter_map(own);
            sound.for_each(|own| self.note_checked(box_id, own));
        }
        Ok(damaged)
    }

    async fn read_batch(
        &self,
        replica: Replica,
        record: &Record,
        entries: &[Entry],
        key: Option<&[u8]>,
    ) -> Result<Vec<Entry>, Fault> {
        let mut reads = SmallVec::<[_; 1]>::new();
        for entry in entries {
            let Some(own) = record.header.state.entries.iter().find(|own| own.same_blob(entry)) else {
                continue;
            };
            let read = match record.inline(own) {
                Some(bytes) => Ok(bytes),
                None => {
                    Err(self.route(replica)?.lease.reader().read(own.address, own.stored_bytes(), Flush::No))
                }
            };
            reads.push((entry, own.is_in_pieces(), read));
        }
        let mut blobs = SmallVec::<[_; 1]>::new();
        let mut lists = Vec::new();
        for (entry, is_list, read) in reads {
            let bytes = match read {
                Ok(bytes) => bytes,
                Err(ticket) => self.shared_answer(replica, ticket).await?,
            };
            if is_list { lists.push((entry, bytes)) } else { blobs.push((entry, bytes)) }
        }
        if !lists.is_empty() {
            let join = async |(entry, list): (_, Bytes)| {
                Ok::<_, Fault>((entry, self.read_pieces(replica, &list).await?))
            };
            blobs.extend(Box::pin(try_join_all(lists.into_iter().map(join))).await?);
        }
        let mut damaged = Vec::new();
        for (entry, bytes) in blobs {
            match entry.open(self.geometry(), bytes, key) {
                Some(_) if self.has_blob(entry) => {}
                Some(blob) => self.blobs.borrow_mut().push((*entry, blob)),
                None => {
                    self.report_damage(replica);
                    damaged.push(*entry);
                }
            }
        }
        Ok(damaged)
    }

    /// Brings the blobs of `entries` into the step, from `source` or else from any replica that has them sound.
    ///
    /// If some blob is sound nowhere, the replicas that have it count as damaged. Should its state be uncommitted,
    /// the others are then a quorum without it.
    pub async fn fetch(&self, source: Replica, entries: &[Entry], key: Option<&[u8]>) -> Result<(), Fault> {
        let lacking =
            || entries.iter().filter(|entry| !self.has_blob(entry)).copied().collect::<SmallVec<[_; 1]>>();
        let mut fault = Fault::Raced;
        let mut spoiled = Vec::new();
        for replica in [source].into_iter().chain(self.group().members().without(source).iter()) {
            let lacking = lacking();
            if lacking.is_empty() {
                return Ok(());
            }
            if self.summary(replica).is_none() {
                self.ask(replica.into());
                self.hear(replica.into()).await;
            }
            // A value has its own checksum, so it is as good behind a damaged or quarantined head.
            if self.summary(replica).is_some() || self.is_damaged(replica) {
                match self.read_blobs(replica, &lacking, key).await {
                    Ok(damaged) => spoiled.extend(damaged.into_iter().map(|entry| (replica, entry))),
                    Err(failed) => fault = failed,
                }
            }
        }
        if lacking().is_empty() {
            return Ok(());
        }
        let has_spoiled =
            |replica| spoiled.iter().any(|(own, entry)| *own == replica && !self.has_blob(entry));
        for replica in ReplicaSet::of(has_spoiled).iter() {
            fault = self.count_as_damaged(replica);
        }
        Err(fault)
    }
}

impl Record {
    /// The blob of one of this record's entries, or the list of its pieces, if it came with the header.
    #[inline]
    fn inline(&self, entry: &Entry) -> Option<Bytes> {
        let start = usize::try_from(entry.address.checked_sub(self.address)?).ok()?;
        let end = start + entry.stored_bytes();
        (end <= self.bytes.len()).then(|| self.bytes.slice(start..end))
    }
}
