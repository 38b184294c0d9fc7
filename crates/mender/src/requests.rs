//! What is left for the mender in the boxes' mailboxes, and the changes of membership that operators ask for.

use client::lease::board;
use fabric::Flush;
use layout::{Bucket, Map, Member, Scratch, Status};

use crate::admin::Request;
use crate::chair::Chair;
use crate::{Reign, Setback};

impl Reign<'_> {
    /// Collects reports of damage from servers, and requests from operators.
    pub async fn read_mail(&self) -> Result<(), Setback> {
        for chair in self.council.chairs() {
            let (link, scratch) = (&chair.link, chair.scratch());
            let reports = link.read(scratch.damage, Scratch::DAMAGE_WORDS * 8, Flush::No);
            let request =
                board::read_sealed(link, scratch.request, Scratch::REQUEST_BYTES as u64, Flush::No).await?;
            for (index, word) in (0..).zip(layout::words(&reports.await?)).filter(|&(_, word)| word != 0) {
                link.cas(scratch.damage + index * 8, word, 0, Flush::No);
                self.note_damage(Bucket::from_word(word - 1));
            }
            if let Some(request) = request {
                link.write(scratch.request, &[0; 16], Flush::No);
                self.grant(request).await?;
            }
        }
        Ok(())
    }

    async fn grant(&self, request: Request) -> Result<(), Setback> {
        let map = self.council.map();
        if request.is_granted(&map) || request.objection(&map).is_some() {
            return Ok(());
        }
        match request {
            Request::Salvage { buckets } => {
                self.salvage(buckets.into_iter().map(Bucket::from_word).collect()).await
            }
            Request::WriteOff { address } => {
                let Some(lost) = map.find(&address).filter(|&it| self.council.chair(it).is_none()) else {
                    return Ok(());
                };
                let write_off = |map: &mut Map| {
                    let replicas = map.partitions.iter_mut().flatten();
                    replicas.filter(|it| it.box_id == lost).for_each(|it| it.status = Status::Blank);
                };
                self.council.publish(write_off).await
            }
            Request::Drain { address } => {
                let drain = |map: &mut Map| {
                    map.boxes
                        .iter_mut()
                        .flatten()
                        .filter(|it| it.address == address)
                        .for_each(|it| it.draining = true)
                };
                self.council.publish(drain).await
            }
            Request::Add { address, rack } => self.add_box(address, rack).await,
        }
    }

    async fn add_box(&self, address: String, rack: String) -> Result<(), Setback> {
        let (host, map) = (&*self.mender.host, self.council.map());
        let taken = host.timeout(self.mender.config.patience, Chair::take(host, &address)).await;
        let chair = taken.ok_or(Setback::Changed("the new box does not answer"))??;
        if chair.open || chair.label.as_ref().is_ok_and(|label| label.map.geometry != map.geometry) {
            return Err(Setback::Changed("the new box holds data"));
        }
        let (greeting, box_id) =
            (chair.link.greeting(), map.boxes.iter().take_while(|it| it.is_some()).count());
        self.council.patiently(&chair, chair.format(&chair.plan(&map)?)).await?;
        // It counts in the majorities of the next map, so it must be able to vote after a power loss.
        self.council.patiently(&chair, chair.write_label(box_id, self.council.term, &map)).await?;
        self.council.seat(box_id, Some(chair));
        self.council.stamp().await?;
        self.council.chair_of(box_id)?;
        let member = Member {
            address,
            rack,
            region_bytes: greeting.region_bytes,
            boot: greeting.boot.0,
            draining: false,
        };
        let add = |map: &mut Map| {
            map.boxes.resize(map.boxes.len().max(box_id + 1), None);
            map.boxes[box_id] = Some(member);
        };
        self.council.publish(add).await
    }

    /// Takes one box that has been drained out of the map.
    pub async fn dismiss_drained(&self) -> Result<(), Setback> {
        let map = self.council.map();
        let drained = map
            .members()
            .find(|&(box_id, member)| member.draining && map.replicas_on(box_id).next().is_none());
        if let Some((box_id, member)) = drained {
            self.council.publish(|map| map.boxes[box_id] = None).await?;
            // One more map, so that the next majority is no longer also counted among the former members.
            self.council.seat(box_id, None);
            self.council.publish(|_| ()).await?;
            tracing::info!(address = member.address, "a drained box has left the pool");
        }
        Ok(())
    }
}
