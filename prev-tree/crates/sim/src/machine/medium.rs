//! A region that remembers what is not yet durable.

use std::ops::Range;

use super::Dice;

/// What one word held before a write that no flush has covered.
struct Undo {
    serial: u64,
    word: usize,
    before: [u8; 8],
}

pub struct Medium {
    bytes: Vec<u8>,
    unflushed: Vec<Undo>,
    serial: u64,
}

fn words(span: Range<usize>) -> Range<usize> {
    if span.is_empty() { 0..0 } else { span.start / 8..span.end.div_ceil(8) }
}

impl Medium {
    pub fn new(bytes: Vec<u8>) -> Medium {
        Medium { bytes, unflushed: Vec::new(), serial: 0 }
    }

    /// What a read sees.
    pub fn visible(&self) -> &[u8] {
        &self.bytes
    }

    pub fn word(&self, address: u64) -> u64 {
        u64::from_le_bytes(self.bytes.as_chunks().0[address as usize / 8])
    }

    /// The other values that a power loss could leave in this word.
    pub fn earlier_words(&self, address: u64) -> impl Iterator<Item = u64> {
        let undos = self.unflushed.iter().filter(move |undo| undo.word == address as usize / 8);
        undos.map(|undo| u64::from_le_bytes(undo.before))
    }

    pub fn is_durable(&self, span: Range<usize>) -> bool {
        let words = words(span);
        !self.unflushed.iter().any(|undo| words.contains(&undo.word))
    }

    pub fn write(&mut self, start: usize, bytes: &[u8]) {
        self.serial += 1;
        let (span, serial, before) = (start..start + bytes.len(), self.serial, self.bytes.as_chunks().0);
        self.unflushed.extend(words(span.clone()).map(|word| Undo { serial, word, before: before[word] }));
        self.bytes[span].copy_from_slice(bytes);
    }

    /// Counts the writes so far.
    pub fn serial(&self) -> u64 {
        self.serial
    }

    /// Makes `span` durable as it was after write `serial`. A flush owes nothing to later writes.
    pub fn flush(&mut self, span: Range<usize>, serial: u64) {
        let words = words(span);
        self.unflushed.retain(|undo| undo.serial > serial || !words.contains(&undo.word));
    }

    /// Leaves in each word any value that it has held since it was last flushed.
    pub fn lose_power(&mut self, dice: &Dice) {
        let undo_one_in = dice.pick(&[1, 1, 2, 2, 8, 0]);
        for undo in self.unflushed.drain(..).rev().filter(|_| dice.one_in(undo_one_in)) {
            self.bytes.as_chunks_mut().0[undo.word] = undo.before;
        }
    }

    /// A copy of what is certainly durable.
    pub fn image(&self) -> Vec<u8> {
        self.durable(0..self.bytes.len())
    }

    /// The same for a span of whole words.
    pub fn durable(&self, span: Range<usize>) -> Vec<u8> {
        let mut bytes = self.bytes[span.clone()].to_vec();
        let words = words(span);
        for undo in self.unflushed.iter().rev().filter(|undo| words.contains(&undo.word)) {
            bytes.as_chunks_mut().0[undo.word - words.start] = undo.before;
        }
        bytes
    }

    pub fn flip(&mut self, address: u64, bit: usize) {
        self.bytes[address as usize] ^= 1 << bit;
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn power_loss_keeps_what_was_flushed_and_any_mix_of_the_rest() {
        let outcomes = (0..400).map(|seed| {
            let mut medium = Medium::new(vec![0; 16]);
            medium.write(0, &[1; 16]);
            let serial = medium.serial();
            medium.write(0, &[2; 16]);
            medium.flush(0..8, serial);
            medium.lose_power(&Dice::new(seed));
            (medium.visible()[0], medium.visible()[8])
        });
        let expected = [(1, 0), (1, 1), (1, 2), (2, 0), (2, 1), (2, 2)];
        assert_eq!(outcomes.collect::<BTreeSet<_>>(), expected.into());
    }
}
