//! Judges whether pipelines took effect in order.
//!
//! The one writer numbers its writes from 1, and each stores its number. If they take effect in order, then
//! whoever has seen write `n` knows that every acknowledged write before it is done. So no later command of the
//! same pipeline may find anything older. The exception is a write with an unknown outcome, which may land late.

#[derive(Clone, Copy, PartialEq)]
pub enum Fate {
    Acknowledged,
    Refused,
    Unknown,
}

/// A command found, or made, a key to hold this write. 0 is for an absent key.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    pub key: usize,
    pub number: usize,
}

struct Write {
    key: usize,
    fate: Fate,
}

struct Pipeline {
    /// The last write that had been acknowledged when it was sent.
    acknowledged: usize,
    sightings: Vec<Sighting>,
}

#[derive(Default)]
pub struct Log {
    /// Write `n` is at index `n - 1`.
    writes: Vec<Write>,
    pipelines: Vec<Pipeline>,
}

impl Log {
    /// Returns the write's number.
    pub fn begin_write(&mut self, key: usize) -> usize {
        self.writes.push(Write { key, fate: Fate::Unknown });
        self.writes.len()
    }

    pub fn end_write(&mut self, number: usize, fate: Fate) {
        self.writes[number - 1].fate = fate;
    }

    pub fn last_acknowledged(&self) -> usize {
        self.writes.iter().rposition(|write| write.fate == Fate::Acknowledged).map_or(0, |index| index + 1)
    }

    pub fn add_pipeline(&mut self, acknowledged: usize, sightings: Vec<Sighting>) {
        self.pipelines.push(Pipeline { acknowledged, sightings });
    }

    pub fn judge(&self) -> Result<(), String> {
        for Pipeline { acknowledged, sightings } in &self.pipelines {
            let mut latest_known = *acknowledged;
            for &sighting in sightings {
                self.judge_sighting(sighting, latest_known)
                    .map_err(|fault| format!("{fault}: {sightings:?}"))?;
                latest_known = latest_known.max(sighting.number);
            }
        }
        Ok(())
    }

    fn judge_sighting(&self, Sighting { key, number }: Sighting, latest_known: usize) -> Result<(), String> {
        match number.checked_sub(1).map(|index| &self.writes[index]) {
            Some(write) if write.key != key => {
                return Err(format!("write {number} was seen under another key"));
            }
            Some(write) if write.fate == Fate::Refused => {
                return Err(format!("write {number} was refused, and seen"));
            }
            Some(write) if write.fate == Fate::Unknown => return Ok(()),
            _ => {}
        }
        let replaces_it = |write: &Write| write.key == key && write.fate == Fate::Acknowledged;
        if self.writes.get(number..latest_known).is_some_and(|later| later.iter().any(replaces_it)) {
            return Err(format!(
                "write {number} was seen after write {latest_known}, when it had been replaced"
            ));
        }
        Ok(())
    }
}
