//! What the calls of a transaction, and of those who meet it, do to a bucket's entries.
//!
//! Only a staged value takes space for good. All else is given back when the transaction ends, so it may use the
//! reserve for deletes, and a full pool still lets keys of several tags be deleted together.

use bytes::Bytes;
use layout::{Blob, Entry, Fingerprint, Note, Role, TransactionId, Version, WriteId, intent_on};
use protocol::transaction::{Decision, Effect, Verdict};

use super::{KeyChange, MOVED, Update, assemble};
use crate::error::Error;

/// A value up to this long is written again when its intent is applied, if the step has it at hand.
const RENEWED_BYTES_MAX: usize = 8 << 10;

/// An intent, a decision or a receipt, with what its blob says.
#[derive(Clone, Debug)]
pub struct Noted {
    /// Its transaction.
    pub id: TransactionId,
    /// The key of an intent or a receipt, or the anchor of a decision. This and the note's keys may be
    /// [aliases](layout::Geometry::abbreviate).
    pub key: Bytes,
    /// A decision's names the other tags. Any other names the anchor.
    pub note: Note,
    /// See [`Entry::closes`].
    pub closes: bool,
    /// See [`Entry::as_receipt`].
    pub is_receipt: bool,
}

/// What a transaction's intents say.
#[derive(Clone)]
pub(crate) struct Wording {
    pub note: Bytes,
    pub has_aliases: bool,
}

impl Noted {
    /// Those of `entries` that are `wanted`, but each transaction once for each tag. `blobs` has their blobs.
    /// A [relic](Entry::as_relic) is left out, so that nobody tidies it up. It fails if a note does not decode.
    pub fn all(
        entries: &[Entry],
        blobs: &[(Entry, Blob)],
        wanted: impl Fn(&Entry) -> bool,
    ) -> Result<Vec<Noted>, Error> {
        let mut firsts: Vec<&Entry> =
            entries.iter().filter(|it| it.part == 0 && it.is_untidy() && wanted(it)).collect();
        firsts.sort_by_key(|first| (first.write.0, first.tag.0));
        firsts.dedup_by_key(|first| (first.write, first.tag));
        let noted = |first: &Entry| {
            let (_, blob) = blobs.iter().find(|(held, _)| held.same_blob(first))?;
            let parts = entries.iter().filter(|part| part.fingerprint == first.fingerprint);
            let note = Note::decode(&assemble(blobs, parts))?;
            Some(Noted {
                id: first.transaction()?,
                key: Bytes::copy_from_slice(&blob.key),
                note,
                closes: first.closes(),
                is_receipt: first.is_receipt(),
            })
        };
        firsts.into_iter().map(|first| noted(first).ok_or(Error::Corrupt)).collect()
    }
}

impl Update {
    fn is_named(&self, entry: &Entry) -> bool {
        self.keys.iter().any(|&(_, fingerprint)| fingerprint == entry.key_fingerprint())
    }

    fn intents_on_keys(&self) -> impl Iterator<Item = &Entry> {
        self.entries.iter().filter(|entry| entry.role == Role::Intent && self.is_named(entry))
    }

    /// The strongest effect of any intent on the call's keys.
    #[inline]
    pub(crate) fn effect_on_keys(&self) -> Option<Effect> {
        self.intents_on_keys().filter_map(Entry::effect).max()
    }

    /// Whether another transaction has an intent on one of the call's keys.
    pub(crate) fn has_rival_of(&self, id: TransactionId) -> bool {
        self.intents_on_keys().any(|intent| intent.transaction() != Some(id))
    }

    pub(crate) fn has_intent_of(&self, id: TransactionId) -> bool {
        self.intents_on_keys().any(|intent| intent.transaction() == Some(id))
    }

    /// The intents on the call's keys, one for each transaction.
    pub(crate) fn intents(&self) -> Result<Vec<Noted>, Error> {
        Noted::all(&self.entries, &self.blobs, |entry| entry.role == Role::Intent && self.is_named(entry))
    }

    /// The decisions that are anchored at the call's keys, and the receipts beside those.
    pub(crate) fn decisions(&self) -> Result<Vec<Noted>, Error> {
        Noted::all(&self.entries, &self.blobs, |entry| entry.role == Role::Decision && self.is_named(entry))
    }

    /// All intents in the bucket, and all receipts and decisions that say "committed".
    pub(crate) fn crowd(&self) -> Result<(Vec<Noted>, Vec<Noted>), Error> {
        let intents = Noted::all(&self.entries, &self.blobs, |entry| entry.role == Role::Intent);
        let is_committed = |entry: &Entry| entry.decision() == Some(Decision::Committed);
        Ok((intents?, Noted::all(&self.entries, &self.blobs, is_committed)?))
    }

    /// For a call on several tags, whose keys are in order. Runs `work` as if the call named only one of them, in turn.
    pub(crate) fn for_each_tag<T>(&mut self, mut work: impl FnMut(usize, &mut Update) -> T) -> Vec<T> {
        let all = std::mem::take(&mut self.keys);
        let mut outputs = Vec::new();
        for keys in all.chunk_by(|one, next| layout::tag(&one.0) == layout::tag(&next.0)) {
            self.keys = keys.into();
            outputs.push(work(outputs.len(), self));
        }
        self.keys = all;
        outputs
    }

    /// Whether some transaction has yet to tidy up in this bucket, or a guard is to be lifted. That will change the witness
    /// of an absent key.
    #[doc(hidden)]
    pub fn is_untidy(&self) -> bool {
        self.is_guarded || self.entries.iter().any(Entry::is_untidy)
    }

    /// The call's first key must be the transaction's anchor.
    pub(crate) fn decision(&self, id: TransactionId) -> Decision {
        let of_id = self.entries.iter().filter(|entry| is_decision_of(entry, id));
        of_id.filter_map(Entry::decision).next().unwrap_or(Decision::Absent)
    }

    /// Changes each time that a coordinator shows that it is alive.
    pub(crate) fn pulse(&self, id: TransactionId) -> Option<Version> {
        self.entries.iter().find(|entry| is_decision_of(entry, id)).map(|entry| entry.version)
    }

    /// Changes the [pulse](Update::pulse) of a pending decision. Returns whether it is pending.
    pub(crate) fn beat(&mut self, id: TransactionId) -> bool {
        let is_pending = self.decision(id) == Decision::Pending;
        if is_pending {
            let version = self.version;
            self.entries.iter_mut().filter(|it| is_decision_of(it, id)).for_each(|it| it.version = version);
            self.note_change();
        }
        is_pending
    }

    /// Writes a pending decision, anchored at the call's first key.
    pub(crate) fn begin_transaction(&mut self, id: TransactionId, note: Bytes) {
        let anchor = self.keys[0].clone();
        self.insert_in_role(Role::Decision, anchor, Entry { write: id.into(), ..Entry::default() }, note);
    }

    fn insert_in_role(
        &mut self,
        role: Role,
        (key, fingerprint): (Bytes, Fingerprint),
        entry: Entry,
        value: Bytes,
    ) {
        let entry = Entry { fingerprint, tag: self.geometry.tag_hash(&key), ..entry };
        self.insert(entry.in_role(role), Blob { key, value });
        self.note_change();
    }

    /// Sets a decision to what an abort or a commit has made of it, and carries that out in the anchor's tag.
    pub(crate) fn decide(&mut self, id: TransactionId, decision: Decision) {
        if decision == Decision::Absent {
            self.remove_decision(id);
        } else if decision != self.decision(id) {
            self.entries.iter_mut().filter(|entry| is_decision_of(entry, id)).for_each(Entry::set_committed);
            self.note_change();
        }
        self.carry_out(id, decision.verdict());
    }

    pub(crate) fn remove_decision(&mut self, id: TransactionId) {
        self.remove_where(|entry| is_decision_of(entry, id));
    }

    fn remove_where(&mut self, goes: impl Fn(&Entry) -> bool) {
        if self.entries.iter().any(&goes) {
            self.entries.retain(|entry| !goes(entry));
            self.note_change();
        }
    }

    /// Puts an intent beside each of the call's keys, in place of this transaction's earlier ones. They must have no other.
    pub(crate) fn stage(
        &mut self,
        id: TransactionId,
        wording: &Wording,
        changes: &[KeyChange],
        closes: bool,
    ) {
        if self.lacks_key() {
            return self.fail(MOVED);
        }
        self.staging = Some(id);
        // The coordinator reads the time next, so its clock must be checked as for any write that uses it.
        *self.began_lifetime.get_mut() |= closes;
        for (named, change) in self.keys.clone().into_iter().zip(changes) {
            let key = named.1;
            self.remove_where(|entry| is_staged_for(entry, key));
            if intent_on(&self.entries, key).is_none() {
                let intent = Entry { write: id.into(), ..Entry::default() };
                let name =
                    if wording.has_aliases { self.geometry.abbreviate(&named.0) } else { named.0.clone() };
                self.insert_in_role(Role::Intent, (name, key), intent, wording.note.clone());
            }
            let replaces = !matches!(change, KeyChange::Keep);
            self.entries
                .iter_mut()
                .filter(|it| is_intent_on(it, key))
                .for_each(|it| it.set_effect(replaces, closes));
            self.note_change();
            if let &KeyChange::Put { ref value, kind, expires_at_ms } = change {
                let write = self.new_write();
                let staged = Entry { write, kind, expires_at_ms, ..Entry::default() };
                self.insert_in_role(Role::Staged, named, staged, value.clone());
                self.forgo_reserves();
            }
        }
    }

    /// Tells a transaction's entries in the tag of the call's first key. Other tags may be on their way to another bucket.
    fn in_tag(&self, id: TransactionId) -> impl Fn(&Entry) -> bool + use<> {
        let tag = self.geometry.tag_hash(&self.keys[0].0);
        move |entry| entry.tag == tag && entry.transaction() == Some(id)
    }

    /// How many stays a transaction's intents in the call's tag have. `None` if there are no such intents.
    pub(crate) fn stays(&self, id: TransactionId) -> Option<u64> {
        let in_tag = self.in_tag(id);
        self.entries.iter().filter(|it| it.role == Role::Intent && in_tag(it)).map(Entry::stays).max()
    }

    pub(crate) fn add_stay(&mut self, id: TransactionId) {
        if self.stays(id).is_some() {
            let in_tag = self.in_tag(id);
            self.entries
                .iter_mut()
                .filter(|it| it.role == Role::Intent && in_tag(it))
                .for_each(Entry::add_stay);
            self.note_change();
        }
    }

    pub(crate) fn has_receipt(&self, id: TransactionId) -> bool {
        let in_tag = self.in_tag(id);
        self.entries.iter().any(|entry| entry.is_receipt() && in_tag(entry))
    }

    pub(crate) fn remove_receipt(&mut self, id: TransactionId) {
        let in_tag = self.in_tag(id);
        self.remove_where(|entry| entry.is_receipt() && in_tag(entry));
    }

    /// For the receipt of a [relic](Entry::as_relic). Nobody will ever know that all intents are gone, so it becomes one too.
    pub(crate) fn make_relic_of_receipt(&mut self, id: TransactionId) {
        let in_tag = self.in_tag(id);
        let Some(receipt) = self.entries.iter().find(|it| it.is_receipt() && in_tag(it)) else { return };
        let (relic, blob) = Entry { version: self.version, ..*receipt }.as_relic(&self.geometry);
        self.remove_receipt(id);
        if self.first_part(relic.fingerprint).is_none() {
            self.entries.push(relic);
            self.blobs.push((relic, blob));
        }
    }

    /// Like [`Update::carry_out`], but intents that are applied leave a receipt.
    pub(crate) fn carry_out_with_receipt(&mut self, id: TransactionId, verdict: Verdict) {
        let in_tag = self.in_tag(id);
        let first = self.entries.iter().find(|it| it.role == Role::Intent && in_tag(it));
        let parts =
            self.entries.iter().filter(|it| first.is_some_and(|first| first.fingerprint == it.fingerprint));
        let receipt = Vec::from_iter(parts.map(Entry::as_receipt));
        self.carry_out(id, verdict);
        if verdict == Verdict::Apply && !self.has_receipt(id) {
            self.entries.extend(receipt);
        }
    }

    /// Applies or discards a transaction's intents in the tag of the call's first key.
    pub(crate) fn carry_out(&mut self, id: TransactionId, verdict: Verdict) {
        if verdict == Verdict::Wait {
            return;
        }
        let in_tag = self.in_tag(id);
        let due = self.entries.iter().filter(|entry| in_tag(entry) && entry.part == 0);
        let intents: Vec<_> = due.filter_map(|it| Some((it.key_fingerprint(), it.effect()?))).collect();
        for (key, effect) in intents {
            let staged: Vec<Entry> =
                self.entries.iter().filter(|it| is_staged_for(it, key)).copied().collect();
            self.remove_where(|entry| is_staged_for(entry, key) || is_intent_on(entry, key));
            if (verdict, effect) == (Verdict::Apply, Effect::Replace) {
                self.remove(key);
                let applied = |part: &Entry| Entry { version: self.version, ..part.in_role(Role::Value) };
                self.entries.insert_many(0, staged.iter().map(applied).collect::<Vec<_>>());
                if let [_] = staged[..] {
                    self.renew_first();
                }
            }
        }
    }

    /// Only a new blob goes in the new record. Left where it was staged, it would cost each get another round trip.
    fn renew_first(&mut self) {
        let first = self.entries[0];
        let at_hand =
            self.blobs.iter().find(|(held, _)| held.same_blob(&first)).map(|(_, blob)| blob.clone());
        if let Some(blob) = at_hand.filter(|_| first.blob_bytes() <= RENEWED_BYTES_MAX && !self.full) {
            self.entries[0].write = self.new_write();
            self.blobs.push((self.entries[0], blob));
        }
    }

    /// Drops the staged values of the call's keys that have no intent. Only a salvage leaves such.
    pub(crate) fn drop_orphans(&mut self) {
        for (_, key) in self.keys.clone() {
            if intent_on(&self.entries, key).is_none() {
                self.remove_where(|entry| is_staged_for(entry, key));
            }
        }
    }

    pub(super) fn new_write(&mut self) -> WriteId {
        self.next_write = WriteId(self.next_write.0.wrapping_add(1));
        self.next_write
    }
}

fn is_decision_of(entry: &Entry, id: TransactionId) -> bool {
    entry.role == Role::Decision && entry.transaction() == Some(id) && !entry.is_receipt()
}

fn is_intent_on(entry: &Entry, key: Fingerprint) -> bool {
    entry.role == Role::Intent && entry.key_fingerprint() == key
}

fn is_staged_for(entry: &Entry, key: Fingerprint) -> bool {
    entry.role == Role::Staged && entry.key_fingerprint() == key
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_that_does_not_decode_is_an_error() {
        let read = |value: Bytes| {
            let intent = Entry { write: TransactionId(4).into(), ..Entry::default() }.in_role(Role::Intent);
            let blobs = [(intent, Blob { key: "seat".into(), value })];
            Noted::all(&[intent], &blobs, |_| true).map(|all| all.len())
        };
        let note = Note { began_ms: 1, patience: Default::default(), keys: vec!["anchor".into()] }.encode();
        assert_eq!(read(note.clone()), Ok(1));
        assert_eq!(read(note.slice(..note.len() - 1)), Err(Error::Corrupt));
    }
}
