//! Lists, sets, sorted sets, hashes and streams of any size.
//!
//! [`Client::list`], [`Client::set`], [`Client::sorted_set`], [`Client::hash`] and [`Client::stream`] each run a closure on one
//! key, as an [update](Client::update) does: atomically, and perhaps several times. An absent key is an empty collection, and a
//! collection that is left empty is deleted, unless it is a stream. A key of another type, or a limit, gives [`Invalid`](crate::Error::Invalid).
//!
//! **Pass the errors in the closure on,** with `?`. One may only mean that a part of the collection has to be fetched.
//! The library then does so, and runs the closure again, whatever that has returned. Only a panic fails the call.
//!
//! An [`Update`] has the same five calls, for a step on several keys. If one of them fails, the update changes nothing.
//!
//! ```no_run
#![doc = include_str!("../../examples/tour/waiting_room.rs")]
//! ```

use std::cell::Cell;

use layout::ValueKind;
pub use types::{
    Added, Draw, End, Error as CallError, Hash, List, Order, Page, Scored, Set, SortedSet, Stream, stream,
};
use types::{Collection, Result as Typed};

use crate::api::handle::Client;
use crate::api::server::Server;
use crate::error::Error;
use crate::into_bytes::IntoBytes;
use crate::update::desk::Start;
use crate::update::{Update, stop};

/// A call holds up its server's thread, so it may read and write only this much.
const CALL_BYTES_MAX: usize = 64 << 20;

impl Update {
    fn typed<T>(
        &mut self,
        key: &[u8],
        start: Start,
        call: impl FnOnce(Collection) -> Typed<T>,
    ) -> Result<T, Error> {
        let (spent, supersedes) = (Cell::new(0), Cell::new(false));
        let meter = |bytes| {
            spent.update(|sum| sum + bytes);
            spent.get() <= CALL_BYTES_MAX
        };
        self.change_collection(key, start, |root, nodes| {
            call(Collection::new(root, nodes, &meter).telling(&supersedes)).map_err(stop)
        })
        .inspect(|_| self.supersedes |= supersedes.get())
        .inspect_err(|&error| self.fail(error))
    }

    /// About the bytes of the collection at `key`, from a few of its elements. 0 if the key holds none.
    #[doc(hidden)]
    pub fn collection_bytes(&self, key: &[u8]) -> Result<usize, Error> {
        if self.kind(key) != Some(ValueKind::COLLECTION) {
            return Ok(0);
        }
        self.read_collection(key, |root, nodes| {
            Collection::reading(root, nodes, &|_| true).estimate_bytes().map_err(stop)
        })
        .map(|bytes| bytes as usize)
    }

    /// Reads or changes the list at `key`. See [`typed`](crate::api::typed).
    pub fn list<T>(
        &mut self,
        key: impl AsRef<[u8]>,
        call: impl FnOnce(&mut List) -> Typed<T>,
    ) -> Result<T, Error> {
        self.typed(key.as_ref(), Start::Held, |collection| call(&mut List::open(collection)?))
    }

    /// Reads or changes the set at `key`. See [`typed`](crate::api::typed).
    pub fn set<T>(
        &mut self,
        key: impl AsRef<[u8]>,
        call: impl FnOnce(&mut Set) -> Typed<T>,
    ) -> Result<T, Error> {
        self.typed(key.as_ref(), Start::Held, |collection| call(&mut Set::open(collection)?))
    }

    /// Reads or changes the sorted set at `key`. See [`typed`](crate::api::typed).
    pub fn sorted_set<T>(
        &mut self,
        key: impl AsRef<[u8]>,
        call: impl FnOnce(&mut SortedSet) -> Typed<T>,
    ) -> Result<T, Error> {
        self.typed(key.as_ref(), Start::Held, |collection| call(&mut SortedSet::open(collection)?))
    }

    /// Reads or changes the stream at `key`. See [`typed`](crate::api::typed).
    pub fn stream<T>(
        &mut self,
        key: impl AsRef<[u8]>,
        call: impl FnOnce(&mut Stream) -> Typed<T>,
    ) -> Result<T, Error> {
        self.with_clock(|update, clock| {
            update.typed(key.as_ref(), Start::Held, |collection| call(&mut Stream::open(collection, clock)?))
        })
    }

    /// Reads or changes the hash at `key`. See [`typed`](crate::api::typed).
    pub fn hash<T>(
        &mut self,
        key: impl AsRef<[u8]>,
        call: impl FnOnce(&mut Hash) -> Typed<T>,
    ) -> Result<T, Error> {
        let key = key.as_ref();
        self.lapse_fields(key).inspect_err(|&error| self.fail(error))?;
        let old = self.kind(key).filter(|&kind| kind == ValueKind::HASH).and_then(|_| self.get(key));
        let start = if old.is_some() { Start::Converting } else { Start::Held };
        let stored_ms = self.expires_at_ms(key);
        let mut key_ms = stored_ms;
        let (output, flat) = self.typed(key, start, |collection| {
            let mut hash = Hash::open(collection, old.as_ref().map_or(&[], |item| &item.value))?;
            let own_ms = hash.own_deadline(stored_ms);
            let output = call(&mut hash)?;
            key_ms = hash.key_deadline(own_ms)?;
            Ok((output, hash.into_flat()))
        })?;
        if key_ms != stored_ms {
            self.expire_at(key, key_ms);
        }
        match flat {
            Some(bytes) if bytes.is_empty() => _ = self.delete(key),
            Some(bytes) => self.put_kind(key, bytes.into(), ValueKind::HASH, self.expires_at_ms(key)),
            None => {}
        }
        Ok(output)
    }
}

macro_rules! calls {
    ($($name:ident: $type:ident),*) => {
        impl Server {$(
            #[doc = concat!("Reads or changes the [`struct@", stringify!($type), "`] at `key`, atomically.")]
            /// See [`typed`](crate::api::typed).
            pub async fn $name<T: 'static>(
                &self,
                key: impl IntoBytes,
                mut call: impl FnMut(&mut $type) -> Typed<T> + 'static,
            ) -> Result<T, Error> {
                let key = key.into_bytes();
                self.update([key.clone()], move |update| update.$name(&key, &mut call)).await?
            }
        )*}

        impl Client {$(
            #[doc = concat!("Reads or changes the [`struct@", stringify!($type), "`] at `key`, atomically.")]
            /// See [`typed`](crate::api::typed).
            pub async fn $name<T: Send + 'static>(
                &self,
                key: impl IntoBytes,
                call: impl FnMut(&mut $type) -> Typed<T> + Send + 'static,
            ) -> Result<T, Error> {
                let key = key.into_bytes();
                self.run_on(self.thread_of(&key), async move |server| server.$name(key, call).await).await
            }
        )*}
    };
}

calls!(list: List, set: Set, sorted_set: SortedSet, hash: Hash, stream: Stream);
