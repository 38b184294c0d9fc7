//! What a [get](crate::get) needs of the boxes.

use bytes::Bytes;
use fabric::{Ticket, Time};
use layout::{Bucket, Entry, Fingerprint, State, Summary};
use protocol::Replica;
use replica::{Era, Fault};

use crate::shared::Shared;

/// One call.
pub struct Get<'a> {
    pub shared: &'a Shared,
    pub key: &'a [u8],
    pub fingerprint: Fingerprint,
    pub deadline: Time,
    /// The value may be a slice of the reply that brought it.
    pub shares_reply: bool,
}

/// How one attempt reads its bucket.
pub trait Reader {
    /// The era that it stays in, and the key's bucket under that map.
    fn place(&self) -> (&Era, Bucket);

    /// A replica with a committed state at or above the call's ceiling, that state, and the ceiling.
    async fn latest(&mut self) -> Result<(Replica, Summary, u64), Fault>;

    /// Reads the holder's record, `whole` or only its header, and lets `look` see the state.
    async fn record<T>(
        &mut self,
        holder: Replica,
        whole: bool,
        look: impl FnOnce(&State) -> T,
    ) -> Result<T, Fault>;

    /// The checked value that `parts` of that record stand for.
    async fn value(&mut self, holder: Replica, parts: &[Entry], may_share: bool) -> Result<Bytes, Fault>;

    /// Begins a [check of the clock](crate::clock_checks).
    fn ask_clock(&self, replica: Replica) -> Option<(Replica, Ticket)>;

    async fn check_clock(&self, asked: Option<(Replica, Ticket)>) -> Result<(), Fault>;
}
