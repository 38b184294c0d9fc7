//! Removals of entries that take the groups into account.

use std::collections::BTreeSet;

use super::entries::{Keep, Stream};
use super::id::Id;
use crate::collection::Order;
use crate::error::Result;

/// What a removal does about the groups that have not finished with an entry.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum References {
    /// The entry goes, and stays pending where it is.
    #[default]
    Keep,
    /// The entry goes, and ceases to be pending.
    Drop,
    /// The entry stays until every group has read and acknowledged it.
    Respect,
}

/// What has become of an entry that was to be removed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Removal {
    /// It was not there.
    Absent,
    /// It has gone.
    Removed,
    /// A group has not finished with it.
    Needed,
}

/// Each of these calls makes several writes. If one fails, the caller must throw the root away, as after any error of a step.
impl Stream<'_> {
    /// Removes entries, and says what has become of each.
    pub fn remove_each(&mut self, ids: &[Id], references: References) -> Result<Vec<Removal>> {
        let mut going = self.present_among(ids)?;
        let mut needed = BTreeSet::<Id>::new();
        if references != References::Keep {
            for group in self.groups()? {
                if references == References::Drop {
                    self.acknowledge(&group.name, ids)?;
                } else {
                    needed.extend(self.pending_among(&group.name, ids)?.intersection(&going));
                    needed.extend(going.iter().filter(|&&id| id > group.progress.last_id));
                }
            }
        }
        going.retain(|id| !needed.contains(id));
        self.remove(&Vec::from_iter(going.iter().copied()))?;
        // An id may come twice.
        let fate = |id| match (going.remove(id), needed.contains(id)) {
            (true, _) => Removal::Removed,
            (_, true) => Removal::Needed,
            _ => Removal::Absent,
        };
        Ok(ids.iter().map(fate).collect())
    }

    /// Acknowledges and removes those of the entries that are pending in a group. The others count as absent, and one that was
    /// only pending as removed.
    pub fn acknowledge_and_remove(
        &mut self,
        group: impl AsRef<[u8]>,
        ids: &[Id],
        references: References,
    ) -> Result<Vec<Removal>> {
        let pending = Vec::from_iter(self.pending_among(group.as_ref(), ids)?);
        self.acknowledge(group, &pending)?;
        let mut fates = Vec::from_iter(self.remove_each(&pending, references)?.into_iter().map(Some));
        let fate = |id| match pending.binary_search(id).ok().and_then(|place| fates[place].take()) {
            None => Removal::Absent,
            Some(Removal::Needed) => Removal::Needed,
            Some(_) => Removal::Removed,
        };
        Ok(ids.iter().map(fate).collect())
    }

    /// Like [`trim`](Self::trim), but it removes at most `count_max`. In place of an entry that is still needed, a later
    /// one goes.
    pub fn trim_with(&mut self, keep: Keep, count_max: u64, references: References) -> Result<u64> {
        self.collection.supersede();
        let excess = self.excess(keep)?;
        let count = excess.min(count_max);
        if count == 0 || references == References::Keep {
            return self.remove_oldest(count);
        }
        let (groups, all) = (self.groups()?, self.ranks(..)?);
        if references == References::Drop {
            let last = self.id_at(Order::Ascending.narrow(all, count - 1, 1))?.unwrap_or_default();
            for group in groups {
                let pending = self.pending(&group.name, None, ..=last, 0, u64::MAX)?;
                let present = self.present_among(&Vec::from_iter(pending.iter().map(|it| it.id)))?;
                self.acknowledge(&group.name, &Vec::from_iter(present))?;
            }
            return self.remove_oldest(count);
        }

        // Only those can go that all groups have read. Before the first that is pending, all can.
        let read_by_all = groups.iter().map(|group| group.progress.last_id).min().unwrap_or(Id::MAX);
        let mut candidates = self.ranks(..=read_by_all)?;
        if let Keep::From(_) = keep {
            candidates = Order::Ascending.narrow(candidates, 0, excess);
        }
        let mut oldest = count.min(candidates.end - candidates.start);
        for group in &groups {
            if let Some((first, _)) = self.pending_ends(&group.name)? {
                oldest = oldest.min(self.ranks(..first)?.end - all.start);
            }
        }
        let (mut later, mut seen) = (Vec::new(), oldest);
        while oldest + (later.len() as u64) < count && seen < candidates.end - candidates.start {
            // Twice as many each time, for each turn may have to fetch nodes.
            let ranks =
                Order::Ascending.narrow(candidates.clone(), seen, (count - oldest).max(seen - oldest));
            seen = ranks.end - candidates.start;
            let mut ids = self.ids_at(ranks)?;
            for group in &groups {
                let pending = self.pending_among(&group.name, &ids)?;
                ids.retain(|id| !pending.contains(id));
            }
            later.extend(ids);
        }
        later.truncate((count - oldest) as usize);
        Ok(self.remove_oldest(oldest)? + self.remove(&later)?)
    }
}
