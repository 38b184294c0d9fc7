//! What a mender asks of its catalog.

use fabric::LocalFuture;

/// Why a catalog fails, and what to do about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    #[error("it cannot be read or written; see to its disk")]
    Storage = 1,
    #[error("etcd does not answer; start it, or check --etcd and its certificates")]
    Unreachable,
    #[error("etcd is out of space; compact and defragment it, then run `etcdctl alarm disarm`")]
    Full,
    #[error("etcd wants a user and the right password; give --etcd-user and --etcd-password-file")]
    Login,
    #[error("etcd denies its user permission; grant a role that may read and write the prefix ppool/")]
    Permission,
    #[error(
        "etcd has users, and then takes no certificate with a CommonName; use one without, and --etcd-user"
    )]
    CommonName,
    #[error("etcd refuses its requests")]
    Refused,
}

impl Cause {
    pub const ALL: [Cause; 7] = {
        use Cause::*;
        [Storage, Unreachable, Full, Login, Permission, CommonName, Refused]
    };
}

/// Who leads, and a memo. Safety never rests on it: the boxes fence a deposed leader.
pub trait Catalog {
    /// Returns once this mender leads.
    fn campaign(&self) -> LocalFuture<()>;
    /// False once another mender may have taken over.
    fn leads(&self) -> bool;
    /// Gives up the lead. A standby gets it before this mender's next campaign does.
    fn resign(&self) {}
    /// Ends when the catalog next fails.
    fn next_failure(&self) -> LocalFuture<Cause> {
        Box::pin(std::future::pending())
    }
    /// `None` if there is no memo, or this mender does not lead. While it leads, a failure is tried again.
    fn load(&self) -> LocalFuture<Option<Vec<u8>>>;
    /// Called several times a second. Ends when the memo has been written, or has failed to be.
    fn store(&self, memo: Vec<u8>) -> LocalFuture<()>;
}
