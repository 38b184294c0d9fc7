//! The calls on whole collections and on their nodes, which the project's own tools make.

use bytes::Bytes;
use layout::Bucket;

use crate::collections::build::Build;
use crate::collections::check;
use crate::collections::pieces::Assembler;
use crate::error::Error;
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

    /// About the bytes of the collection at `key`, from a few of its elements. 0 if the key holds none.
    #[doc(hidden)]
    pub async fn collection_bytes(&self, key: Bytes) -> Result<usize, Error> {
        self.update([key.clone()], move |update| update.collection_bytes(&key)).await?
    }

    /// For the collections of an export.
    #[doc(hidden)]
    pub fn assembler(&self) -> Assembler {
        Assembler::new(&self.shared)
    }
}
