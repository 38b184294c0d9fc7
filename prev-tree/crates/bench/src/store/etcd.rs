//! etcd over gRPC, with linearizable reads. The few messages are declared here, so no build needs `protoc`.

use anyhow::{Context, Result};
use bytes::Bytes;
use prost::Message;
use tonic::client::Grpc;
use tonic::transport::Channel;

use super::{Failure, Found, Purchase, Receipt, Store, TIMEOUT};

const INCREMENT_TRIES_MAX: usize = 100;
const COMPARE_MOD_REVISION: i32 = 2;

/// A `RangeRequest` or a `DeleteRangeRequest`, for one key.
#[derive(Message)]
struct Key {
    #[prost(bytes = "bytes", tag = 1)]
    key: Bytes,
}

#[derive(Message)]
struct RangeRequest {
    #[prost(bytes = "bytes", tag = 1)]
    key: Bytes,
    #[prost(bytes = "bytes", tag = 2)]
    range_end: Bytes,
    #[prost(int64, tag = 3)]
    limit: i64,
}

#[derive(Message)]
struct RangeResponse {
    #[prost(message, repeated, tag = 2)]
    kvs: Vec<KeyValue>,
}

#[derive(Message)]
struct KeyValue {
    #[prost(uint64, tag = 3)]
    mod_revision: u64,
    #[prost(bytes = "bytes", tag = 5)]
    value: Bytes,
}

#[derive(Message)]
struct PutRequest {
    #[prost(bytes = "bytes", tag = 1)]
    key: Bytes,
    #[prost(bytes = "bytes", tag = 2)]
    value: Bytes,
    #[prost(int64, tag = 3)]
    lease: i64,
}

#[derive(Message)]
struct TxnRequest {
    #[prost(message, required, tag = 1)]
    compare: Compare,
    #[prost(message, required, tag = 2)]
    success: RequestOp,
}

/// For equality, which is the default.
#[derive(Message)]
struct Compare {
    #[prost(int32, tag = 2)]
    target: i32,
    #[prost(bytes = "bytes", tag = 3)]
    key: Bytes,
    #[prost(uint64, optional, tag = 6)]
    mod_revision: Option<u64>,
}

#[derive(Message)]
struct RequestOp {
    #[prost(message, required, tag = 2)]
    put: PutRequest,
}

#[derive(Message)]
struct TxnResponse {
    #[prost(bool, tag = 2)]
    succeeded: bool,
}

#[derive(Message)]
struct LeaseGrantRequest {
    #[prost(uint64, tag = 1)]
    ttl_s: u64,
}

#[derive(Message)]
struct LeaseGrantResponse {
    #[prost(int64, tag = 2)]
    id: i64,
}

pub struct Etcd(Grpc<Channel>);

impl Etcd {
    pub async fn connect(address: &str) -> Result<Etcd> {
        let url = format!("http://{}", address.trim_start_matches("http://"));
        let endpoint = Channel::from_shared(url)?.connect_timeout(TIMEOUT).timeout(TIMEOUT);
        let channel = endpoint.connect().await.with_context(|| format!("cannot reach etcd at {address}"))?;
        Ok(Etcd(Grpc::new(channel)))
    }

    pub async fn has_keys(&self) -> Result<bool> {
        let unbounded = Bytes::from_static(b"\0");
        let first = RangeRequest { key: unbounded.clone(), range_end: unbounded, limit: 1 };
        let range = self.call::<RangeResponse>("/etcdserverpb.KV/Range", first).await;
        Ok(!range
            .ok()
            .context("cannot tell whether etcd has keys; try again, or add --among-keys")?
            .kvs
            .is_empty())
    }

    async fn call<R: Message + Default + 'static>(
        &self,
        method: &'static str,
        request: impl Message + 'static,
    ) -> Result<R, Failure> {
        let mut grpc = self.0.clone();
        grpc.ready().await.map_err(|_| Failure::Unavailable)?;
        let method = method.try_into().expect("a valid path");
        let response = grpc.unary(tonic::Request::new(request), method, tonic_prost::ProstCodec::default());
        Ok(response.await.map_err(|_| Failure::Unknown)?.into_inner())
    }

    /// A key expires with its lease, so an expiring put costs two calls.
    async fn request(&self, key: Bytes, value: Bytes, ttl_ms: Option<u64>) -> Result<PutRequest, Failure> {
        let Some(ttl_ms) = ttl_ms else { return Ok(PutRequest { key, value, lease: 0 }) };
        let request = LeaseGrantRequest { ttl_s: ttl_ms.div_ceil(1000) };
        let granted: LeaseGrantResponse = self.call("/etcdserverpb.Lease/LeaseGrant", request).await?;
        Ok(PutRequest { key, value, lease: granted.id })
    }
}

impl Store for Etcd {
    const EXPIRES_ON_TIME: bool = false;

    async fn get(&self, key: &[u8]) -> Result<Option<Found>, Failure> {
        let request = Key { key: Bytes::copy_from_slice(key) };
        let mut range: RangeResponse = self.call("/etcdserverpb.KV/Range", request).await?;
        Ok(range.kvs.pop().map(|entry| Found { value: entry.value, version: Some(entry.mod_revision) }))
    }

    async fn put(&self, key: Bytes, value: Bytes, ttl_ms: Option<u64>) -> Result<(), Failure> {
        self.call("/etcdserverpb.KV/Put", self.request(key, value, ttl_ms).await?).await
    }

    async fn put_if(
        &self,
        key: Bytes,
        value: Bytes,
        ttl_ms: Option<u64>,
        seen: Option<&Found>,
    ) -> Result<bool, Failure> {
        // An absent key has revision 0.
        let mod_revision = seen.map_or(Some(0), |seen| seen.version);
        let compare = Compare { target: COMPARE_MOD_REVISION, key: key.clone(), mod_revision };
        let success = RequestOp { put: self.request(key, value, ttl_ms).await? };
        let response: TxnResponse =
            self.call("/etcdserverpb.KV/Txn", TxnRequest { compare, success }).await?;
        Ok(response.succeeded)
    }

    async fn delete(&self, key: Bytes) -> Result<(), Failure> {
        self.call("/etcdserverpb.KV/DeleteRange", Key { key }).await
    }

    async fn increment(&self, key: Bytes) -> Result<Option<u64>, Failure> {
        for _ in 0..INCREMENT_TRIES_MAX {
            let seen = self.get(&key).await?;
            let Some(count) = seen.as_ref().map_or(Some(0), Found::number) else { return Ok(None) };
            if self.put_if(key.clone(), (count + 1).to_string().into(), None, seen.as_ref()).await? {
                return Ok(Some(count + 1));
            }
        }
        Err(Failure::Busy)
    }

    async fn purchase(&self, _: Purchase) -> Result<Option<Receipt>, Failure> {
        unreachable!("the arguments were checked")
    }
}
