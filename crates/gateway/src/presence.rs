//! Shows a gateway to the others, and hands what their cards say to its mesh and its cluster.

use client::Server;
use client::internal::Roster;
use fabric::{Host, Time};

use crate::cluster::{self, Member};
use crate::pubsub::mesh::{Contact, Peer};
use crate::shared::Shared;

/// The second part is there with `--cluster`.
type Card = (Contact, Option<cluster::Card>);

/// Ends once the boxes hold a new pool.
pub async fn keep_up(shared: &Shared, host: &(dyn Host + 'static), server: &Server) {
    let mut roster = Roster::<Card>::new(server.clone());
    let mut member = shared.cluster.as_ref().map(Member::new);
    let mut was_shut_out = false;
    while !server.node().is_superseded() {
        // It takes no new connections, so the others must take its hash slots, however long its own clients keep it.
        member.take_if(|_| shared.is_stopping());
        // While only some keys are out, they may be so for all gateways. A balancer must not drop them all.
        let (began_at, partitions_out) = (host.now(), server.partitions_out_of_reach());
        let serves_some = partitions_out < server.node().geometry.partitions;
        shared.meters.ready.set((serves_some && !shared.is_stopping()).into());
        let in_cluster = member.as_mut().map(|member| member.next_card(partitions_out));
        shared.mesh.glances.begin();
        let cards = roster.beat(&(shared.mesh.contact(), in_cluster)).await;
        let others = cards.as_ref().map(|cards| cards.iter().filter_map(|card| card.1.clone()).collect());
        let peers = cards.into_iter().flatten().map(peer).collect();
        end_glance(shared, host.now(), &roster);
        if let Some(member) = &mut member {
            member.follow(others, roster.meets_all(), serves_some);
        }
        if let Some(cluster) = &shared.cluster {
            shared.mesh.follow_map(cluster.map());
        }
        shared.mesh.beat(began_at..host.now(), peers, roster.meets_all(), roster.stranger_traced_at());
        if !std::mem::replace(&mut was_shut_out, roster.is_shut_out()) && was_shut_out {
            tracing::error!(
                "the pool has as many gateways as it can, so no other sends clients or messages to this one; stop one of them"
            );
        }
        let next_beat_at = host.now() + Roster::<Card>::BEAT;
        while let Some(rest) = next_beat_at.checked_sub(host.now())
            && host.timeout(rest, shared.mesh.glances.until_wanted()).await.is_some()
        {
            shared.mesh.glances.begin();
            if host.timeout(next_beat_at.saturating_sub(host.now()), roster.glance()).await.is_none()
                || !end_glance(shared, host.now(), &roster)
            {
                host.sleep(next_beat_at.saturating_sub(host.now())).await;
                break;
            }
        }
    }
}

/// Returns whether the roster's last reading has shown enough for that.
fn end_glance(shared: &Shared, now: Time, roster: &Roster<Card>) -> bool {
    roster.has_stood_still().map(|has_stood_still| shared.mesh.end_glance(now, has_stood_still)).is_some()
}

fn peer((contact, in_cluster): &Card) -> Peer {
    let advertised = in_cluster.as_ref().filter(|_| contact.shares_port);
    Peer {
        contact: contact.clone(),
        advertised: advertised.map(|card| format!("{}:{}", card.host, card.port)),
    }
}
