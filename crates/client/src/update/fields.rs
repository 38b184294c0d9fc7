//! The fields of a hash lapse as keys expire: before the call sees them, for good even if that fails, and with no need of room.
//!
//! This is the only place where stored fields lapse, for the library and the gateway alike. It changes the hash's header and
//! nothing else. A [sweep](crate::collections::sweep) takes the fields out of the tree later.

use std::rc::Rc;

use bytes::Bytes;
use types::{Hash, Result as Typed};

use super::collection::{Collection, Stamp};
use super::desk::Setback;
use super::{Update, stop};
use crate::error::Error;
use crate::expiry::{Expiry, expiry_at_ms};

impl Update {
    fn hash_with_deadlines(&self, key: &[u8]) -> Option<Rc<Collection>> {
        self.readable_collection(key).filter(|collection| Hash::are_deadlines_in(&collection.root))
    }

    /// Changes a copy of the hash at `key`, and says whether that differs now.
    fn change_copy<T>(
        &self,
        key: &[u8],
        copy: &mut Rc<Collection>,
        change: impl FnOnce(&mut Hash) -> Typed<T>,
    ) -> Result<(T, bool), Error> {
        self.desk().change(key, copy, |root, nodes| {
            let hash = Hash::open(types::Collection::new(root, nodes, &|_| true), &[]);
            hash.and_then(|mut hash| change(&mut hash)).map_err(stop)
        })
    }

    /// Ends the fields whose time has come, if `key` holds a hash that has deadlines. It must come before anything else looks
    /// at that. Returns whether any have ended.
    #[doc(hidden)]
    pub fn lapse_fields(&mut self, key: &[u8]) -> Result<bool, Error> {
        let Some(mut hash) = self.hash_with_deadlines(key) else { return Ok(false) };
        let (desk, now_ms) = (self.desk().clone(), self.pool_time().earliest_ms());
        let ((next_ms, has_leftovers), has_lapsed) =
            self.change_copy(key, &mut hash, |hash| Ok((hash.lapse(now_ms)?, !hash.has_ranks())))?;
        // This refuses the run if some clock has reached the next deadline.
        self.has_passed(next_ms);
        if has_leftovers {
            desk.unswept.borrow_mut().insert(Bytes::copy_from_slice(key));
        }
        if !has_lapsed {
            return Ok(false);
        }
        desk.lapsed.borrow_mut().insert(Bytes::copy_from_slice(key));
        if self.span.is_some() && !desk.stages_lapses.get() {
            desk.note(Setback::Lapse);
        }
        let (run, tier) = (self.run, self.tier);
        if hash.root.is_empty() {
            self.delete(key);
        } else {
            self.put_collection(key, hash, self.expires_at_ms(key));
        }
        if self.span.is_none() && self.run.is_ok() {
            // It is no change of the call's own, so a call that only reads may use the readers' reserve.
            (self.run, self.tier, self.has_lapsed_fields) = (run, tier, true);
        }
        Ok(true)
    }

    /// Takes some lapsed fields out of the tree at `key`, which is the call's only one. Its contents stay the same, and so does
    /// its [witness](Update::witness_of_contents). Returns whether more are left.
    pub(crate) fn remove_lapsed_fields(&mut self, key: &[u8]) -> Result<bool, Error> {
        let Some((mut hash, root)) = self.hash_with_deadlines(key).zip(self.entry(key)) else {
            return Ok(false);
        };
        let stamp = Stamp { contents: hash.version_of_contents(root.version), own: self.version };
        let (has_more, has_changed) =
            self.change_copy(key, &mut hash, |hash| hash.remove_lapsed().map(|()| !hash.has_ranks()))?;
        if has_changed {
            Rc::make_mut(&mut hash).stamp = Some(stamp);
            self.desk().keeps_contents.set(true);
            self.put_collection(key, hash, self.expires_at_ms(key));
        }
        Ok(has_more && has_changed)
    }

    /// What to store `key` with if it is given this `expiry`. A hash whose fields all have deadlines ends with the last of
    /// them, and its header then keeps the key's own.
    pub(super) fn expiry_to_store(&mut self, key: &[u8], expiry: Expiry) -> Expiry {
        let Some(mut hash) = self.hash_with_deadlines(key) else { return expiry };
        let own_ms = self.deadline_ms(expiry);
        match self.change_copy(key, &mut hash, |hash| hash.key_deadline(own_ms)) {
            Ok((stored_ms, has_changed)) => {
                if has_changed {
                    self.put_collection(key, hash, stored_ms);
                }
                expiry_at_ms(stored_ms)
            }
            Err(error) => {
                self.fail(error);
                expiry
            }
        }
    }
}
