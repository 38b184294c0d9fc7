//! One end of a reliable connection between two cards.

use std::sync::Arc;
use std::{mem, ptr};

use rdma_mummy_sys as ibv;
use rdma_mummy_sys::{
    ibv_qp_attr_mask as Field, ibv_qp_create_send_ops_flags as Sends, ibv_qp_state as State,
};

use super::device::Card;
use super::handle::{Handle, check, failed_to};
use super::memory::remote_access;
use crate::rdma::error::Error;
use crate::rdma::messages::{Endpoint, FlushBy};
use crate::rdma::work::QUEUE_DEPTH;

/// A packet is sent again after 4.096 µs times two to this power: 268 ms, about as over TCP.
const RESEND_AFTER: u8 = 16;
/// Soft-RoCE takes 7, the most that there can be, to mean for ever.
const RESENDS: u8 = 6;

pub struct QueuePair {
    pub(super) pair: Handle<ibv::ibv_qp>,
    pub(super) completions: Handle<ibv::ibv_cq>,
    card: Arc<Card>,
    endpoint: Endpoint,
    pub(super) can_flush: bool,
}

impl QueuePair {
    /// A box's end, which sends nothing.
    pub fn serving(card: &Arc<Card>, flush_by: FlushBy) -> Result<QueuePair, Error> {
        QueuePair::new(card, ptr::null_mut(), 1, None, remote_access(flush_by))
    }

    /// A server's end, through which the box can reach nothing. `channel` must outlive it.
    pub(super) fn sending(
        card: &Arc<Card>,
        channel: &Handle<ibv::ibv_comp_channel>,
        flush_by: FlushBy,
    ) -> Result<QueuePair, Error> {
        let sends = Sends::IBV_QP_EX_WITH_RDMA_READ
            | Sends::IBV_QP_EX_WITH_RDMA_WRITE
            | Sends::IBV_QP_EX_WITH_ATOMIC_CMP_AND_SWP;
        let make = |sends| QueuePair::new(card, channel.raw(), QUEUE_DEPTH, Some(sends), 0);
        match flush_by {
            // If it can be made without that verb, the verb is what is lacking.
            FlushBy::Verb => make(sends | Sends::IBV_QP_EX_WITH_FLUSH)
                .or_else(|_| make(sends).and(Err(Error::NoFlushVerb))),
            FlushBy::Reading | FlushBy::Nothing => make(sends),
        }
    }

    fn new(
        card: &Arc<Card>,
        channel: *mut ibv::ibv_comp_channel,
        depth: usize,
        sends: Option<Sends>,
        access: u32,
    ) -> Result<QueuePair, Error> {
        let context = card.context.raw();
        // SAFETY: the card and the channel, if there is one, outlive the queue.
        let completions = unsafe {
            Handle::new(
                ibv::ibv_create_cq(context, depth as i32, ptr::null_mut(), channel, 0),
                ibv::ibv_destroy_cq,
            )
        };
        let completions = completions.map_err(failed_to("make a completion queue"))?;

        // SAFETY: zeros are valid for this plain struct.
        let mut wanted: ibv::ibv_qp_init_attr_ex = unsafe { mem::zeroed() };
        wanted.qp_type = ibv::ibv_qp_type::IBV_QPT_RC;
        wanted.pd = card.domain.raw();
        wanted.send_cq = completions.raw();
        wanted.recv_cq = completions.raw();
        wanted.cap.max_send_wr = depth as u32;
        wanted.cap.max_send_sge = 1;
        wanted.cap.max_recv_wr = 1;
        wanted.cap.max_recv_sge = 1;
        wanted.comp_mask = ibv::ibv_qp_init_attr_mask::IBV_QP_INIT_ATTR_PD.0;
        if let Some(sends) = sends {
            wanted.comp_mask |= ibv::ibv_qp_init_attr_mask::IBV_QP_INIT_ATTR_SEND_OPS_FLAGS.0;
            wanted.send_ops_flags = sends.0.into();
        }
        // SAFETY: all that `wanted` points to outlives the queue pair.
        let pair = unsafe { Handle::new(ibv::ibv_create_qp_ex(context, &mut wanted), ibv::ibv_destroy_qp) };
        let pair = pair.map_err(failed_to("make a queue pair"))?;

        let endpoint = Endpoint {
            gid: card.port.gid,
            lid: card.port.lid,
            // SAFETY: the queue pair is alive.
            number: unsafe { (*pair.raw()).qp_num },
            first_sequence_number: rand::random::<u32>() >> 8,
            mtu: card.port.mtu,
            reads_in_flight: card.reads_in_flight,
        };
        let can_flush = sends.is_some_and(|sends| sends.0 & Sends::IBV_QP_EX_WITH_FLUSH.0 != 0);
        let pair = QueuePair { pair, completions, card: card.clone(), endpoint, can_flush };
        let fields = Field::IBV_QP_PKEY_INDEX | Field::IBV_QP_PORT | Field::IBV_QP_ACCESS_FLAGS;
        pair.enter(State::IBV_QPS_INIT, fields, |settings| {
            settings.port_num = card.port.number;
            settings.qp_access_flags = access;
        })?;
        Ok(pair)
    }

    pub fn endpoint(&self) -> Endpoint {
        self.endpoint
    }

    pub fn connect(&self, peer: &Endpoint) -> Result<(), Error> {
        let port = &self.card.port;
        let reads_in_flight = self.endpoint.reads_in_flight.min(peer.reads_in_flight);
        let to_receive = Field::IBV_QP_AV
            | Field::IBV_QP_PATH_MTU
            | Field::IBV_QP_DEST_QPN
            | Field::IBV_QP_RQ_PSN
            | Field::IBV_QP_MAX_DEST_RD_ATOMIC
            | Field::IBV_QP_MIN_RNR_TIMER;
        self.enter(State::IBV_QPS_RTR, to_receive, |settings| {
            settings.path_mtu = port.mtu.min(peer.mtu);
            settings.dest_qp_num = peer.number;
            settings.rq_psn = peer.first_sequence_number;
            settings.max_dest_rd_atomic = reads_in_flight;
            settings.ah_attr.port_num = port.number;
            settings.ah_attr.dlid = peer.lid;
            settings.ah_attr.is_global = port.is_ethernet.into();
            settings.ah_attr.grh.dgid.raw = peer.gid;
            settings.ah_attr.grh.sgid_index = port.gid_index;
            settings.ah_attr.grh.hop_limit = 64;
        })?;
        let to_send = Field::IBV_QP_TIMEOUT
            | Field::IBV_QP_RETRY_CNT
            | Field::IBV_QP_RNR_RETRY
            | Field::IBV_QP_SQ_PSN
            | Field::IBV_QP_MAX_QP_RD_ATOMIC;
        self.enter(State::IBV_QPS_RTS, to_send, |settings| {
            settings.timeout = RESEND_AFTER;
            settings.retry_cnt = RESENDS;
            settings.sq_psn = self.endpoint.first_sequence_number;
            settings.max_rd_atomic = reads_in_flight;
        })
    }

    /// Once this returns, no verb of the peer takes effect. Unlike dropping, it keeps the queue pair's number taken,
    /// so a peer that is only frozen cannot wake up and find somebody else's queue pair there.
    pub fn disable(&self) -> Result<(), Error> {
        self.enter(State::IBV_QPS_RESET, Field(0), |_| {})
    }

    fn enter(
        &self,
        state: State::Type,
        fields: Field,
        set: impl FnOnce(&mut ibv::ibv_qp_attr),
    ) -> Result<(), Error> {
        // SAFETY: zeros are valid for this plain struct.
        let mut settings: ibv::ibv_qp_attr = unsafe { mem::zeroed() };
        settings.qp_state = state;
        set(&mut settings);
        let fields = (fields | Field::IBV_QP_STATE).0 as i32;
        // SAFETY: the queue pair is alive.
        check(unsafe { ibv::ibv_modify_qp(self.pair.raw(), &mut settings, fields) })
            .map_err(failed_to("set up a queue pair, or find a way to its peer"))
    }
}
