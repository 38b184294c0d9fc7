//! The calls on whole collections and on their nodes, which the project's own gateway and tools make.

use std::sync::Arc;

use bytes::Bytes;
use layout::Bucket;
use tree::{Node, NodeId, Source};

use crate::api::server::Server;
use crate::collections::build::Build;
use crate::collections::check;
use crate::collections::hidden::{GONE, Hidden, Shelf};
use crate::collections::pieces::Assembler;
use crate::error::Error;
use crate::intents::meet::Janitor;
use crate::into_bytes::IntoBytes;
use crate::update::collection::Collection;

impl Janitor {
    /// For each collection in the bucket, its key, and how many hidden keys it has if it is sound.
    pub async fn check_collections(&self, bucket: Bucket) -> Result<Vec<(Bytes, Result<u64, Error>)>, Error> {
        check::bucket(&self.0, bucket).await
    }
}

impl Server {
    /// Begins a collection with this header, which will take the place of whatever `key` holds.
    #[doc(hidden)]
    pub fn build_collection(&self, key: impl IntoBytes, header: &[u8], expires_at_ms: Option<u64>) -> Build {
        Build::new(&self.shared, self.curfew.clone(), key.into_bytes(), header, expires_at_ms)
    }

    /// About the bytes of the collection at `key`, from a few of its elements. 0 if the key holds none.
    #[doc(hidden)]
    pub async fn collection_bytes(&self, key: Bytes) -> Result<usize, Error> {
        self.update([key.clone()], move |update| update.collection_bytes(&key)).await?
    }

    /// For the collections of an export.
    #[doc(hidden)]
    pub fn assembler(&self) -> Assembler {
        Assembler::new(&self.shared, self.curfew.clone())
    }

    /// A node of one of some collections, which have been read at these keys. `None` if it has been freed since.
    #[doc(hidden)]
    pub async fn node_of(
        &self,
        among: &[(Bytes, Collection)],
        id: NodeId,
    ) -> Result<Option<Arc<Node>>, Error> {
        let hidden = Hidden::new(&self.shared);
        let (sites, pins) =
            (Vec::from_iter(among.iter().flat_map(|(_, it)| &it.sites).copied()), hidden.pins());
        match hidden.fetch(&sites, &[id], &pins).await {
            Err(GONE) => {}
            fetched => return fetched.map(|()| pins.node(id)),
        }
        for (key, collection) in among {
            if !hidden.still_has_nodes_of(key, collection).await? {
                return Ok(None);
            }
        }
        Err(Error::Corrupt)
    }
}
