//! The calls on whole collections and on their nodes, which the project's own gateway and tools make.

use std::sync::Arc;

use bytes::Bytes;
use layout::{Bucket, CutId};
use tree::{Node, NodeId, Source};

use crate::collection::Collection;
use crate::collections::build::Build;
use crate::collections::check;
use crate::collections::chores::Workshop;
use crate::collections::hidden::{GONE, Hidden, Shelf};
use crate::collections::pieces::{self, Assembler};
use crate::error::Error;
use crate::export::{ExportError, Reader};
use crate::into_bytes::IntoBytes;
use crate::meet::Janitor;
use crate::server::Server;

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
        Build::new(&self.shared, key.into_bytes(), header, expires_at_ms)
    }

    /// Hands `take` the pieces of a collection, given the value that its key had at `cut`, until that returns false.
    #[doc(hidden)]
    pub async fn pieces_at(
        &self,
        cut: CutId,
        value: &[u8],
        take: impl AsyncFnMut(Bytes) -> bool,
    ) -> Result<(), ExportError> {
        let reader = Reader { shared: &self.shared, timeout: self.timeout, cut };
        Ok(pieces::take_apart(&self.shared, &reader, value, take).await?)
    }

    /// For the collections of an export.
    #[doc(hidden)]
    pub fn assembler(&self) -> Assembler {
        Assembler::new(&self.shared)
    }

    /// Does the chores of other servers, for ever.
    #[doc(hidden)]
    pub async fn work_in(&self, workshop: Workshop) {
        workshop.run(&self.shared).await;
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
