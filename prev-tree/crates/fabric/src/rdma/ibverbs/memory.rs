//! A box's memory, registered with its card.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use rdma_mummy_sys as ibv;
use rdma_mummy_sys::ibv_access_flags as Access;

use super::device::Card;
use super::handle::Handle;
use crate::card::base_address;
use crate::rdma::error::Error;
use crate::rdma::messages::{FlushBy, Window};
use crate::wire::BootId;

/// A window begins at the same place in its page as the memory does, for pages up to this size.
const PAGE_BYTES_MAX: u64 = 1 << 30;

/// What servers may do to a box.
pub(super) fn remote_access(flush_by: FlushBy) -> u32 {
    let verbs =
        Access::IBV_ACCESS_REMOTE_READ | Access::IBV_ACCESS_REMOTE_WRITE | Access::IBV_ACCESS_REMOTE_ATOMIC;
    if flush_by == FlushBy::Verb { (verbs | Access::IBV_ACCESS_FLUSH_PERSISTENT).0 } else { verbs.0 }
}

/// Memory that every queue pair of the card can reach, for as long as this lives.
pub struct Exposed {
    _registration: Handle<ibv::ibv_mr>,
    _words: Box<dyn AsRef<[AtomicU64]> + Send>,
    _card: Arc<Card>,
    window: Window,
}

impl Exposed {
    /// With [`FlushBy::Verb`] this fails unless the card has that verb, and the memory is persistent.
    pub fn new(
        card: &Arc<Card>,
        words: impl AsRef<[AtomicU64]> + Send + 'static,
        boot: BootId,
        flush_by: FlushBy,
    ) -> Result<Exposed, Error> {
        let words: Box<dyn AsRef<[AtomicU64]> + Send> = Box::new(words);
        let memory = (*words).as_ref();
        let base = base_address(boot) + memory.as_ptr().addr() as u64 % PAGE_BYTES_MAX;
        let access = remote_access(flush_by) | Access::IBV_ACCESS_LOCAL_WRITE.0;
        // SAFETY: `words` outlives the registration, and atomics may change at any time.
        let registration = unsafe {
            let start = memory.as_ptr().cast_mut().cast();
            Handle::new(
                ibv::ibv_reg_mr_iova2(card.domain.raw(), start, size_of_val(memory), base, access),
                ibv::ibv_dereg_mr,
            )
        };
        let registration = registration.map_err(Error::Register)?;
        // SAFETY: the registration is alive.
        let window = Window { base, remote_key: unsafe { (*registration.raw()).rkey } };
        Ok(Exposed { _registration: registration, _words: words, _card: card.clone(), window })
    }

    pub fn window(&self) -> Window {
        self.window
    }
}
