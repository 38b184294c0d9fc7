//! What a mender asks of its catalog.

use fabric::LocalFuture;

/// Who leads, and a memo. Safety never rests on it: the boxes fence a deposed leader.
pub trait Catalog {
    /// Returns once this mender leads.
    fn campaign(&self) -> LocalFuture<()>;
    /// False once another mender may have taken over.
    fn leads(&self) -> bool;
    /// Lets the lead lapse, until the next campaign.
    fn resign(&self) {}
    /// `None` if there is no memo, or this mender does not lead. While it leads, a failure is tried again.
    fn load(&self) -> LocalFuture<Option<Vec<u8>>>;
    /// Called several times a second. Ends when the memo has been written, or has failed to be.
    fn store(&self, memo: Vec<u8>) -> LocalFuture<()>;
}
