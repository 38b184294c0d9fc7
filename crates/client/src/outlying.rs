//! How calls find the keys that have [left](layout::Geometry::has_left) their tag's bucket.
//!
//! A call goes to that bucket unless the server [knows better](crate::large_tags). If the key has left, the call fails there as
//! [`MOVED`](crate::update::MOVED), having changed nothing. The server then looks which keys are staying, and calls again.
//!
//! Versions count by bucket, and the key's own may be behind that of its tag. A write then takes its version from the seq that
//! the look has seen, and its state [leaps](layout::State::leap) there.

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use protocol::Timeline;

use crate::error::Error;
use crate::meet::{Errand, calls_at_once};
use crate::once::check_key;
use crate::types::{CALL_KEYS_MAX, UPDATE_KEYS_MAX};
use crate::update::{Needs, Update};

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
        let look = move |update: &mut Update| {
            if flags {
                update.overflow();
            }
            update.staying()
        };
        self.time_left()?;
        let looks =
            stream::iter(tags.chunks(1)).map(|tag| self.repeatable(tag, Needs::HEADER_ONLY, None, look));
        let found: Vec<_> = looks.buffered(calls_at_once(self.shared)).try_collect().await?;
        self.shared.large_tags.note(found.into_iter().flatten());
        Ok(())
    }

    /// The names under which to try an update of `keys`. If any is outlying, they hold only in that timeline.
    pub async fn names_of(self, keys: &[Bytes]) -> Result<(Vec<Bytes>, Option<Timeline>), Error> {
        keys.iter().try_for_each(|key| check_key(key))?;
        let known = self.known_names_of(keys);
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
        Ok(self.known_names_of(keys))
    }

    fn known_names_of(self, keys: &[Bytes]) -> (Vec<Bytes>, Option<Timeline>) {
        let (map, mut timeline) = (self.shared.node.map(), None);
        let name = |key: &Bytes| {
            let outlying = self.shared.large_tags.name_of(&map, key);
            outlying.inspect(|_| timeline = Some(map.timeline)).unwrap_or_else(|| key.clone())
        };
        (keys.iter().map(name).collect(), timeline)
    }
}
