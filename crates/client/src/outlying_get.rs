//! A get of a key that may be [outlying](crate::outlying).

use bytes::Bytes;
use fabric::Time;
use futures::future::LocalBoxFuture;
use layout::outlying_rank;

use crate::error::Error;
use crate::get::never_full;
use crate::meet::Errand;
use crate::once::check_key;
use crate::server::Server;
use crate::types::Found;
use crate::update::MOVED;

impl Server {
    /// A get that also tells from which state it answers.
    #[doc(hidden)]
    pub async fn find(&self, key: &[u8]) -> Result<Found, Error> {
        check_key(key)?;
        let deadline = self.deadline();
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
                // After a restore it may have none.
                let name = shared.large_tags.name_of(&shared.node.map(), key);
                match self.find_named(name.as_deref().unwrap_or(key), deadline).await {
                    Err(MOVED) => {}
                    Ok(_) if shared.node.map().timeline != timeline => {}
                    Ok(found) if name.is_some() => return Ok(as_outlying(found)),
                    found => return found,
                }
            }
        })
    }
}

fn as_outlying(found: Found) -> Found {
    match found {
        Found::Present(item, rank) => Found::Present(item, outlying_rank(rank)),
        Found::Absent(rank) => Found::Absent(outlying_rank(rank)),
    }
}
