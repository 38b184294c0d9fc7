//! A get of a key that may be [outlying](crate::intents::outlying).

use bytes::Bytes;
use fabric::Time;
use futures::future::LocalBoxFuture;

use crate::api::server::Server;
use crate::error::Error;
use crate::intents::meet::Errand;
use crate::read::get::never_full;
use crate::types::Found;
use crate::update::MOVED;
use crate::write::once::check_key;

impl Server {
    /// A get that also tells from which state it answers.
    #[doc(hidden)]
    pub async fn find(&self, key: &[u8]) -> Result<Found, Error> {
        check_key(key)?;
        let deadline = self.deadline();
        self.shared.context().stats().gets += 1;
        if !self.shared.knows_of_leaving(key) {
            match self.find_named(key, deadline).await {
                Err(MOVED) => {}
                found => return found,
            }
        }
        self.find_outlying(key, deadline).await
    }

    /// Hides the future's type, so that callers in other crates do not compile it again.
    fn find_outlying<'a>(
        &'a self,
        key: &'a [u8],
        deadline: Time,
    ) -> LocalBoxFuture<'a, Result<Found, Error>> {
        Box::pin(async move {
            let (shared, errand) = (&self.shared, Errand::for_reader(&self.shared, deadline));
            loop {
                if !shared.knows_of_leaving(key) {
                    errand.look_for_overflow(&[Bytes::copy_from_slice(key)]).await.map_err(never_full)?;
                }
                let timeline = shared.node.map().timeline;
                // After a restore it may be back.
                let place = shared.large_tags.place_of(&shared.node.map(), key);
                let name = place.as_ref().map_or(key, |(name, _)| name);
                match (self.find_named(name, deadline).await, &place) {
                    (Err(MOVED), _) => {}
                    (Ok(_), Some(_)) if shared.node.map().timeline != timeline => {}
                    (Ok(found), &Some((_, lift))) => return Ok(found.outlying(lift)),
                    (found, _) => return found,
                }
            }
        })
    }
}
