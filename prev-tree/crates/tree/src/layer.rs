//! The changes in a root that no node has yet: entries, and the intervals that were trimmed before them.
//!
//! ```text
//! layer    run | number of cuts | for each: start, end, rank of the start, rank of the end
//! ```

use crate::codec::{MAX_COUNT, Reader, put_number, put_string};
use crate::error::{Result, ensure};
use crate::run::Run;

/// Hides all that the layers below have from `start` up to `end`.
#[derive(Clone, Debug)]
pub(crate) struct Cut {
    pub start: Vec<u8>,
    pub end: Vec<u8>,
    /// The ranks of `start` and `end` in the layers below. They stay true, as jobs change no contents.
    pub from: i64,
    pub to: i64,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Layer {
    pub run: Run,
    /// In order, and apart from each other.
    pub cuts: Vec<Cut>,
}

fn hidden_by(cuts: &[Cut]) -> i64 {
    cuts.iter().map(|cut| cut.to - cut.from).sum()
}

impl Layer {
    pub fn decode(reader: &mut Reader) -> Result<Layer> {
        let mut layer = Layer { run: Run::decode(reader)?, cuts: Vec::new() };
        for _ in 0..reader.number()? {
            let (start, end) = (reader.string()?.to_vec(), reader.string()?.to_vec());
            layer.cuts.push(Cut { start, end, from: reader.count()?, to: reader.count()? });
        }
        ensure_ordered(&layer.cuts)?;
        Ok(layer)
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        self.run.encode(out);
        put_number(out, self.cuts.len() as u64);
        for cut in &self.cuts {
            put_string(out, &cut.start);
            put_string(out, &cut.end);
            put_number(out, cut.from as u64);
            put_number(out, cut.to as u64);
        }
    }

    pub fn is_empty(&self) -> bool {
        self.run.len() == 0 && self.cuts.is_empty()
    }

    /// No less than the encoded bytes of the entries and cuts.
    pub fn size(&self) -> usize {
        self.run.size() + self.cuts.iter().map(|cut| cut.start.len() + cut.end.len() + 20).sum::<usize>()
    }

    pub fn hidden(&self) -> i64 {
        hidden_by(&self.cuts)
    }

    /// What the layer adds to the number of keys.
    pub fn gain(&self) -> i64 {
        self.run.sum() - self.hidden()
    }

    /// The cuts that end by `key`, and the cut that has it.
    fn cuts_at(&self, key: &[u8]) -> (&[Cut], Option<&Cut>) {
        let (before, rest) = self.cuts.split_at(self.cuts.partition_point(|cut| *cut.end <= *key));
        (before, rest.first().filter(|cut| *cut.start <= *key))
    }

    pub fn hides(&self, key: &[u8]) -> bool {
        self.cuts_at(key).1.is_some()
    }

    /// Whether one cut hides everything from `start` up to `end`.
    pub fn hides_all(&self, start: &[u8], end: &[u8]) -> bool {
        self.cuts_at(start).1.is_some_and(|cut| *end <= *cut.end)
    }

    /// The rank of `key` with this layer, from its rank in those below, and its index in this one's run.
    pub fn lift(&self, key: &[u8], index: usize, below: i64) -> i64 {
        let (before, within) = self.cuts_at(key);
        within.map_or(below, |cut| cut.from) - hidden_by(before) + self.run.sum_before(index)
    }

    pub fn rank(&self, key: &[u8], below: i64) -> i64 {
        self.lift(key, self.run.seek(key), below)
    }

    /// The layer's cuts and one more, which swallows those that it touches.
    pub fn cuts_with(&self, mut new: Cut) -> Result<Vec<Cut>> {
        let first = self.cuts.partition_point(|cut| cut.end < new.start);
        let after = self.cuts.partition_point(|cut| cut.start <= new.end);
        for cut in &self.cuts[first..after] {
            if cut.start < new.start {
                (new.start, new.from) = (cut.start.clone(), cut.from);
            }
            if cut.end > new.end {
                (new.end, new.to) = (cut.end.clone(), cut.to);
            }
        }
        let mut cuts = self.cuts.clone();
        cuts.splice(first..after, (new.from != new.to).then_some(new));
        ensure_ordered(&cuts)?;
        Ok(cuts)
    }
}

fn ensure_ordered(cuts: &[Cut]) -> Result<()> {
    let sound = |cut: &Cut| cut.start < cut.end && 0 <= cut.from && cut.from < cut.to && cut.to <= MAX_COUNT;
    let apart = |left: &Cut, right: &Cut| left.end < right.start && left.to <= right.from;
    ensure(cuts.iter().all(sound) && cuts.is_sorted_by(apart), "trimmed intervals are out of order")
}
