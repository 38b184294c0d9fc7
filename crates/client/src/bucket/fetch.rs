//! Reading what a head names: its record and its blobs. This is where damage is found and reported.

use std::rc::Rc;

use bytes::Bytes;
use fabric::Flush;
use layout::{Blob, Entry, Extent, Head, Header, Parsed, SLOT_BYTES, Scratch, Summary};
use smallvec::SmallVec;

use super::step::{Fault, Seat, Step};

/// A record's header, and whatever was read along with it.
#[derive(Default)]
pub struct Record {
    pub header: Header,
    pub(super) address: u64,
    pub(super) bytes: Bytes,
}

impl Step {
    /// The head last seen on a replica, if it is one.
    pub fn head(&self, replica: usize) -> Option<Head> {
        Head::from_word(self.slot(replica).head, self.geometry())
    }

    /// Starts reading the record that a replica's head names: all of it, or enough for most headers.
    pub fn ask_record(&self, replica: usize, whole: bool) {
        let (Some(Head::Record { extent, .. }), Ok(seat)) = (self.head(replica), self.seat(replica)) else {
            return;
        };
        let sight = &mut self.sights.borrow_mut()[replica];
        if sight.record.is_none()
            && sight.record_asked.is_none()
            && seat.lease.plan.segment_of(extent).is_some()
        {
            let length =
                if whole { extent.bytes as usize } else { Header::GUESS_BYTES.min(extent.bytes as usize) };
            sight.record_asked = Some(seat.lease.link.read(extent.address, length, Flush::No));
        }
    }

    /// The record that a replica's head named when it was last seen.
    pub async fn record(&self, replica: usize, whole: bool) -> Result<Rc<Record>, Fault> {
        if let Some(record) = &self.sights.borrow()[replica].record {
            return Ok(record.clone());
        }
        let (word, seat) = (self.slot(replica).head, self.seat(replica)?);
        let record = match self.head(replica) {
            Some(Head::Folded(rank)) => Record { header: Header::folded(rank), ..Record::default() },
            Some(Head::Record { extent: Extent { address, bytes: room }, .. }) => {
                self.ask_record(replica, whole);
                let asked = self.sights.borrow()[replica].record_asked.clone();
                let mut bytes = self.answer(replica, asked.ok_or_else(|| self.damage(replica))?).await?;
                loop {
                    match Header::parse(self.geometry(), self.bucket, word, &bytes) {
                        Parsed::Sound(header) => break Record { header, address, bytes },
                        Parsed::Longer(length) if length <= room as usize => {
                            bytes = self
                                .answer(replica, seat.lease.link.read(address, length, Flush::No))
                                .await?;
                        }
                        _ => return Err(self.damage(replica)),
                    }
                }
            }
            None => return Err(self.damage(replica)),
        };
        let (record, sight) = (Rc::new(record), &mut self.sights.borrow_mut()[replica]);
        if sight.slot.head == word {
            (sight.summary, sight.record) = (Some(Summary::of(&record.header)), Some(record.clone()));
        }
        Ok(record)
    }

    /// A damaged head or header takes the replica out of this bucket's agreement until it is repaired.
    fn damage(&self, replica: usize) -> Fault {
        self.report_damage(replica);
        self.damaged[replica].set(true);
        self.lost[replica].set(true);
        Fault::Damaged
    }

    fn report_damage(&self, replica: usize) {
        self.node.stats().damage_found += 1;
        let Some(Seat { lease, address }) = &self.seats[replica] else { return };
        let word = address / SLOT_BYTES as u64 % Scratch::DAMAGE_WORDS as u64;
        let mailbox = Scratch::of(lease.link.greeting()).damage + word * 8;
        lease.link.write(mailbox, &(self.bucket.to_word() + 1).to_le_bytes(), Flush::No);
    }

    pub fn blob(&self, entry: &Entry) -> Option<Blob> {
        self.blobs.borrow().iter().find(|(held, _)| held.same_blob(entry)).map(|(_, blob)| blob.clone())
    }

    /// Reads and checks the blobs that a replica has for `entries`. `None` for each that is damaged or not there.
    pub async fn read_blobs(
        &self,
        replica: usize,
        entries: &[Entry],
        key: Option<&[u8]>,
    ) -> Result<SmallVec<[Option<Blob>; 1]>, Fault> {
        let record = self.record(replica, true).await?;
        let mut reads = SmallVec::<[_; 1]>::new();
        for entry in entries {
            let own = record.header.state.entries.iter().find(|own| own.same_blob(entry));
            let inline = own.and_then(|own| record.inline(own));
            let ticket = match (own, &inline) {
                (Some(own), None) => {
                    Some(self.seat(replica)?.lease.link.read(own.address, own.blob_bytes(), Flush::No))
                }
                _ => None,
            };
            reads.push((inline, ticket));
        }
        let mut blobs = SmallVec::new();
        for (entry, (mut bytes, ticket)) in entries.iter().zip(reads) {
            if let Some(ticket) = ticket {
                bytes = Some(self.answer(replica, ticket).await?);
            }
            let opened = bytes.map(|bytes| entry.open(self.geometry(), bytes, key));
            if let Some(None) = opened {
                self.report_damage(replica);
            }
            blobs.push(opened.flatten());
        }
        Ok(blobs)
    }

    /// Brings the blobs of `entries` into the step, each from whichever replica has it sound.
    pub async fn fetch(&self, source: usize, entries: &[Entry], key: Option<&[u8]>) -> Result<(), Fault> {
        let mut fault = Fault::Damaged;
        for replica in [source, (source + 1) % 3, (source + 2) % 3] {
            let lacking: SmallVec<[Entry; 1]> =
                entries.iter().filter(|entry| !self.has_blob(entry)).copied().collect();
            if lacking.is_empty() {
                return Ok(());
            }
            if self.heard()[replica].is_none() {
                self.ask(replica);
                self.hear(&[replica]).await;
            }
            if self.heard()[replica].is_none() {
                continue;
            }
            match self.read_blobs(replica, &lacking, key).await {
                Ok(blobs) => self
                    .blobs
                    .borrow_mut()
                    .extend(lacking.into_iter().zip(blobs).filter_map(|(entry, blob)| Some((entry, blob?)))),
                Err(failed) => fault = failed,
            }
        }
        if entries.iter().all(|entry| self.has_blob(entry)) { Ok(()) } else { Err(fault) }
    }
}

impl Record {
    /// The blob of one of this record's entries, if it came with the header.
    #[inline]
    pub(super) fn inline(&self, entry: &Entry) -> Option<Bytes> {
        let start = usize::try_from(entry.address.checked_sub(self.address)?).ok()?;
        (start + entry.blob_bytes() <= self.bytes.len())
            .then(|| self.bytes.slice(start..start + entry.blob_bytes()))
    }
}
