//! No replica gives up keys in a parent while its own child lacks them. [`Heard::may_shed_on`](protocol::Heard::may_shed_on)
//! decides, and every swap that changes a sound replica's state is [prepared](Step::prepare), and so comes by here.

use futures::future::join_all;
use layout::{Bucket, Entry, State, Tier};
use protocol::{Replica, ReplicaSet};

use crate::register;
use crate::split::tier_for_move;
use crate::step::{Fault, Step};

/// Each race for the child is lost to somebody who raises it too.
const RACES_MAX: usize = 3;

impl Step {
    /// Learns in one round trip which replicas have the child born, for a step that is about to shed on all.
    pub(crate) async fn ask_children(&self) {
        let Some(child) = self.map().child(self.bucket) else { return };
        join_all(self.usable().iter().map(|replica| self.hear_child(child, replica))).await;
    }

    /// Returns a step on the child that has heard `replica`, if that answers.
    async fn hear_child(&self, child: Bucket, replica: Replica) -> Result<Step, Fault> {
        let child = self.beside(child);
        // It may have a later map.
        (child.partition().site(replica) == self.partition().site(replica))
            .then_some(())
            .ok_or(Fault::Raced)?;
        if self.route(replica)?.lease.lateness().is_some() && self.willing().contains(replica) {
            child.insist_on(replica.into());
        }
        child.ask(replica.into());
        child.hear(replica.into()).await;
        if child.summary(replica).is_some_and(|held| child.require_born(&held).is_ok()) {
            self.has_born_child.update(|known| known.with(replica));
        }
        Ok(child)
    }

    /// Sees to it that `replica` may take `state`, of the parent of `child`.
    pub(crate) async fn keep_third_copy(
        &self,
        child: Bucket,
        replica: Replica,
        state: &State,
    ) -> Result<(), Fault> {
        if self.has_born_child.get().contains(replica) || self.summary(replica).is_none() {
            return Ok(());
        }
        let Some(own) = self.sound_record(replica, false).await? else { return Ok(()) };
        let level = self.partition().growth.level();
        let is_shed = |entry: &&Entry| {
            self.geometry().index_of(level, entry) == child.index
                && state.parts(entry.fingerprint).next().is_none()
        };
        let shed = Vec::from_iter(own.header.state.entries.iter().filter(is_shed));
        if shed.is_empty() {
            return Ok(());
        }
        for _ in 0..RACES_MAX {
            match self.bring_child(child, replica, blob_bytes(shed.iter().copied())).await {
                Err(Fault::Raced) => {}
                // As the rule has it for damage that the slots show.
                Err(Fault::Damaged) => return Ok(()),
                outcome => return outcome,
            }
        }
        Err(Fault::Raced)
    }

    /// Raises `replica` in the child, unless it may shed as it is. That will free `shed_bytes`.
    async fn bring_child(&self, child: Bucket, replica: Replica, shed_bytes: u64) -> Result<(), Fault> {
        let child = self.hear_child(child, replica).await?;
        let is_unborn = !self.has_born_child.get().contains(replica);
        if is_unborn {
            child.ask(child.willing().without(replica));
            child.hear(ReplicaSet::ALL).await;
        }
        if child.heard().may_shed_on(replica, is_unborn)? {
            return Ok(());
        }
        let (_, latest) = child.record_at(child.heard().latest()?, false).await?;
        let bytes = blob_bytes(&latest.header.state.entries);
        // Only what the parent gives back may come from a reserve.
        let tier = if bytes <= shed_bytes { Tier::Delete } else { Tier::Put };
        register::raise(&child, replica.into(), tier_for_move(&child, bytes, tier)).await
    }
}

fn blob_bytes<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> u64 {
    entries.into_iter().map(|entry| entry.blob_bytes() as u64).sum()
}
