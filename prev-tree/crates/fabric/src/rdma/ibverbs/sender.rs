//! A server's queue pair, with the memory that its verbs use. It has one batch of verbs on the way at a time.

use std::ffi::CStr;
use std::os::fd::{BorrowedFd, RawFd};
use std::ptr::NonNull;
use std::sync::Arc;
use std::{io, mem, ptr};

use rdma_mummy_sys as ibv;
use rustix::mm::{self, MapFlags, ProtFlags};
use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use super::device::Card;
use super::handle::{Handle, check, failed_to};
use super::queue_pair::QueuePair;
use crate::rdma::error::Error;
use crate::rdma::messages::FlushBy;
use crate::rdma::work::{BUFFER_BYTES, Operation, QUEUE_DEPTH, Work};

pub struct Sender {
    queue_pair: QueuePair,
    registration: Handle<ibv::ibv_mr>,
    buffer: Buffer,
    /// The channel's descriptor, which becomes readable at a completion that was asked for.
    events: AsyncFd<RawFd>,
    channel: Handle<ibv::ibv_comp_channel>,
    _card: Arc<Card>,
    /// The card may be using the buffer. After a failure this stays true.
    is_busy: bool,
}

/// Pages of its own, so that no other memory of the process is pinned with it.
struct Buffer(NonNull<[u8; BUFFER_BYTES]>);

// SAFETY: the pages belong to no thread.
unsafe impl Send for Buffer {}

impl Buffer {
    fn new() -> io::Result<Buffer> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: the kernel chooses an address that is not in use.
        let start = unsafe { mm::mmap_anonymous(ptr::null_mut(), BUFFER_BYTES, access, MapFlags::PRIVATE)? };
        Ok(Buffer(NonNull::new(start.cast()).expect("a mapping is not at 0")))
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        // SAFETY: the mapping is ours, and is no longer borrowed or registered.
        let _ = unsafe { mm::munmap(self.0.as_ptr().cast(), BUFFER_BYTES) };
    }
}

impl Sender {
    /// Call it inside [`block_on`](crate::tcp::block_on).
    pub fn new(card: &Arc<Card>, flush_by: FlushBy) -> Result<Sender, Error> {
        let listen = || {
            // SAFETY: the card outlives the channel, and the channel its descriptor's place in the event loop.
            unsafe {
                let channel = Handle::new(
                    ibv::ibv_create_comp_channel(card.context.raw()),
                    ibv::ibv_destroy_comp_channel,
                )?;
                let descriptor = (*channel.raw()).fd;
                rustix::io::ioctl_fionbio(BorrowedFd::borrow_raw(descriptor), true)?;
                #[allow(deprecated, reason = "its successor differs only in being marked unsafe")]
                let events = AsyncFd::with_interest(descriptor, Interest::READABLE)?;
                Ok((channel, events))
            }
        };
        let (channel, events) = listen().map_err(failed_to("make a completion channel"))?;
        let buffer = Buffer::new().map_err(Error::Register)?;
        let access = ibv::ibv_access_flags::IBV_ACCESS_LOCAL_WRITE.0 as i32;
        // SAFETY: the buffer outlives the registration.
        let registration = unsafe {
            Handle::new(
                ibv::ibv_reg_mr(card.domain.raw(), buffer.0.as_ptr().cast(), BUFFER_BYTES, access),
                ibv::ibv_dereg_mr,
            )
        };
        let registration = registration.map_err(Error::Register)?;
        let queue_pair = QueuePair::sending(card, &channel, flush_by)?;
        Ok(Sender { queue_pair, registration, buffer, events, channel, _card: card.clone(), is_busy: false })
    }

    pub fn queue_pair(&self) -> &QueuePair {
        &self.queue_pair
    }

    /// Only while no batch is on the way.
    pub fn buffer(&mut self) -> &mut [u8] {
        assert!(!self.is_busy);
        // SAFETY: the card has nothing to do with it just now, and `post` ends this borrow.
        unsafe { self.buffer.0.as_mut() }
    }

    /// Sends a batch. Its verbs complete in order, so only the last one reports, or any that fails.
    pub fn post(&mut self, batch: &[Work]) -> io::Result<()> {
        assert!(!self.is_busy && (1..=QUEUE_DEPTH).contains(&batch.len()));
        self.is_busy = true;
        // SAFETY: the queue pair was made for these calls, and the one for FLUSH is checked. The card checks that each
        // range is in the registered buffer.
        unsafe {
            let pair = ibv::ibv_qp_to_qp_ex(self.queue_pair.pair.raw());
            let local_key = (*self.registration.raw()).lkey;
            ibv::ibv_wr_start(pair);
            for (index, Work { operation, remote_address, remote_key, buffer }) in batch.iter().enumerate() {
                let is_last = index + 1 == batch.len();
                (*pair).wr_flags = if is_last { ibv::ibv_send_flags::IBV_SEND_SIGNALED.0 } else { 0 };
                match *operation {
                    Operation::Read => ibv::ibv_wr_rdma_read(pair, *remote_key, *remote_address),
                    Operation::Write => ibv::ibv_wr_rdma_write(pair, *remote_key, *remote_address),
                    Operation::Cas { expected, new } => {
                        ibv::ibv_wr_atomic_cmp_swp(pair, *remote_key, *remote_address, expected, new)
                    }
                    Operation::Flush { length } => {
                        assert!(self.queue_pair.can_flush);
                        let flush = (*pair).wr_flush.expect("the queue pair was made with it");
                        let (kind, extent) = (ibv::IBV_FLUSH_PERSISTENT as u8, ibv::IBV_FLUSH_RANGE as u8);
                        flush(pair, *remote_key, *remote_address, length, kind, extent);
                        continue;
                    }
                }
                let local_address = self.buffer.0.addr().get() + buffer.start;
                ibv::ibv_wr_set_sge(pair, local_key, local_address as u64, buffer.len() as u32);
            }
            check(ibv::ibv_wr_complete(pair))
        }
    }

    /// Looks once, with no system call.
    pub fn has_completed(&mut self) -> io::Result<bool> {
        // SAFETY: zeros are valid for this plain struct.
        let mut completion: ibv::ibv_wc = unsafe { mem::zeroed() };
        // The newer way to poll gives false completions with Soft-RoCE and rdma-core 44.
        // SAFETY: the queue is alive, and there is room for one completion.
        match unsafe { ibv::ibv_poll_cq(self.queue_pair.completions.raw(), 1, &mut completion) } {
            0 => {}
            1 if completion.status == ibv::ibv_wc_status::IBV_WC_SUCCESS => self.is_busy = false,
            1 => {
                // SAFETY: every status has a constant text.
                let reason = unsafe { CStr::from_ptr(ibv::ibv_wc_status_str(completion.status)) };
                return Err(io::Error::other(reason.to_string_lossy()));
            }
            _ => return Err(io::Error::other("the completion queue failed")),
        }
        Ok(!self.is_busy)
    }

    /// Sleeps until the batch has completed.
    pub async fn completed(&mut self) -> io::Result<()> {
        while !self.has_completed()? {
            // SAFETY: the queue is alive.
            check(unsafe { ibv::ibv_req_notify_cq(self.queue_pair.completions.raw(), 0) })?;
            // A completion that came before the request raises no event.
            if self.has_completed()? {
                break;
            }
            self.events.readable().await?.clear_ready();
            let (mut queue, mut unused) = (ptr::null_mut(), ptr::null_mut());
            // SAFETY: the channel is alive and does not block. Each event names the one queue that it has.
            unsafe {
                while ibv::ibv_get_cq_event(self.channel.raw(), &mut queue, &mut unused) == 0 {
                    ibv::ibv_ack_cq_events(queue, 1);
                }
            }
        }
        Ok(())
    }
}
