//! Keeps a command's writes from landing once another has taken its place, however long it was paused.
//!
//! The newcomer first says so in a key, and then [revokes](revoke_others) all leases. The first command reads that key after it
//! has got its leases, and writes only under those. So it either sees the key, or the boxes refuse its write.

use anyhow::{Context, Result};
use client::Server;
use futures::future::try_join_all;
use layout::{BoxId, Member, SERVER_SLOTS_START};
use replica::{Lease, board};

use crate::options::patiently;

/// The leases that one server had at some time.
#[derive(Clone, Copy, PartialEq)]
pub struct Leases(u64);

impl Leases {
    pub fn of(server: &Server) -> Leases {
        Leases(server.node().era().claims)
    }

    /// For a change to ask whether its step has no later lease.
    pub fn check(self, server: &Server) -> impl Fn() -> bool + use<> {
        let node = server.node().clone();
        move || node.era().claims == self.0
    }
}

/// It needs every box that has a replica, for a write that reaches only its primary may yet be committed.
pub async fn revoke_others(server: &Server) -> Result<()> {
    let revoke = async |lease: &Lease| {
        let holders = board::holders(&lease.link).await.ok()?.split_off(SERVER_SLOTS_START as usize);
        let others = holders.iter().map(|it| it.pass).filter(|&pass| pass.key != 0 && pass != lease.pass);
        board::revoke(&lease.link, others).await.ok()
    };
    on_every_box(server, revoke).await
}

/// Fails where [`revoke_others`] would.
pub async fn require_every_box(server: &Server) -> Result<()> {
    on_every_box(server, async |lease| board::shown(&lease.link).await.ok().map(drop)).await
}

async fn on_every_box(server: &Server, action: impl AsyncFn(&Lease) -> Option<()>) -> Result<()> {
    let attempt = async |box_id| {
        let lease = server.node().era().lease(box_id)?.clone();
        action(&lease).await
    };
    let insist = async |(box_id, member): (BoxId, &Member)| {
        let done = patiently(|| async { attempt(box_id).await.ok_or(client::Error::Unavailable) }).await;
        done.ok().with_context(|| format!("the box at {} is out; start it, or drain it", member.address))
    };
    let map = server.node().map();
    try_join_all(map.members().filter(|it| map.replicas_on(it.0).next().is_some()).map(insist)).await?;
    Ok(())
}
