//! How calls find the keys that have [left](layout::Geometry::has_left) their tag's bucket.
//!
//! A call goes to that bucket unless the server [knows better](crate::update::large_tags). If the key has left, the call fails there as
//! [`MOVED`](crate::update::MOVED), having changed nothing. The server then **looks** which keys are staying, and calls again.
//! The first look that misses a key records its [lift](layout::Lift).

use std::rc::Rc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};

use crate::error::Error;
use crate::intents::meet::{Errand, calls_at_once};
use crate::types::{CALL_KEYS_MAX, UPDATE_KEYS_MAX};
use crate::update::large_tags::Naming;
use crate::update::{Needs, Update};
use crate::write::once::check_key;

impl Errand<'_> {
    /// Learns which keys have left, of the tags of `names`.
    pub async fn look_for_overflow(self, names: &[Bytes]) -> Result<(), Error> {
        self.visit_tags(names.iter(), false).await
    }

    /// If it `flags` them, they have overflowed afterwards.
    async fn visit_tags(self, names: impl Iterator<Item = &Bytes>, flags: bool) -> Result<(), Error> {
        let geometry = &self.shared.node.geometry;
        let keys = names.map(|name| geometry.key_of(name.clone())).filter(|key| geometry.may_leave(key));
        let mut tags = Vec::from_iter(keys.map(|key| geometry.overflow_flag(&key)));
        tags.sort_unstable();
        tags.dedup();
        self.time_left()?;
        let (needs, look) =
            (Needs::Intents { values: true, notes: false }, move |it: &mut Update| it.look_at_tag(flags));
        let looks = stream::iter(tags.chunks(1)).map(|flag| self.repeatable(flag, needs, None, look));
        let found: Vec<_> = looks.buffered(calls_at_once(self.shared)).try_collect().await?;
        self.shared.large_tags.note(found.into_iter().flatten());
        Ok(())
    }

    /// The names under which to try an update of `keys`.
    pub async fn names_of(self, keys: &[Bytes]) -> Result<(Vec<Bytes>, Option<Rc<Naming>>), Error> {
        keys.iter().try_for_each(|key| check_key(key))?;
        let known_names = || {
            let mut names = keys.to_vec();
            let naming = self.shared.large_tags.rename(&self.shared.node.map(), &mut names);
            (names, naming)
        };
        let known = known_names();
        if keys.len() <= CALL_KEYS_MAX {
            return Ok(known);
        }
        // No bucket takes so many in one call, whether or not they exist.
        let mut names = Vec::from_iter(known.0.iter().map(|name| (layout::tag(name), name)));
        names.sort_unstable();
        names.dedup();
        let crowds = names.chunk_by(|one, next| one.0 == next.0).filter(|tag| tag.len() > CALL_KEYS_MAX);
        if names.len() <= UPDATE_KEYS_MAX {
            Box::pin(self.visit_tags(crowds.flatten().map(|&(_, name)| name), true)).await?;
        }
        Ok(known_names())
    }
}
