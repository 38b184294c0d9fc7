//! A node that outlives a restore of all boxes has a map from a future that is gone. It takes only a map above that one, so
//! it pleads for such a map on a restored box.

use std::rc::Rc;

use fabric::{Broken, Link};
use futures::future::join_all;
use layout::Map;

use crate::board;
use crate::node::Node;

/// For a box that `node` cannot use under its own map, though it shows `shown`.
pub async fn plead(node: &Node, link: &Link, shown: &Map) -> Result<(), Broken> {
    let own = node.map();
    let plea = match shown.floor_to_pass(&own) {
        _ if shown.pool() != own.pool() => {
            let here = shown.members().find(|(_, member)| member.admits(link.greeting().boot));
            node.estranged.borrow_mut().extend(here.and_then(|(_, member)| own.find(&member.address)));
            return Ok(());
        }
        _ if shown.history < own.history => {
            tracing::warn!("a box is open on a disk that a restore has given up, and is not used");
            return Ok(());
        }
        _ if shown.version <= own.version => own.version.0,
        Some(floor) => floor,
        None => return Ok(()),
    };
    tracing::warn!("the pool has been put back to an earlier copy; waiting for the mender's next map");
    board::ask_for_map_above(link, plea).await
}

impl Node {
    /// Whether its pool is gone: most members now belong to another, and no box serves this one.
    pub fn is_superseded(&self) -> bool {
        let (era, estranged) = (self.era(), self.estranged.borrow());
        let gone = era.map.members().filter(|(box_id, _)| estranged.contains(box_id)).count();
        2 * gone > era.map.members().count() && era.leases().next().is_none()
    }
}

/// The boxes of the copy may all have left the pool since. So a node that has no lease asks those of its seeds that its
/// map does not name.
pub fn ask_seeds(node: &Rc<Node>) {
    if node.era().leases().next().is_some() {
        return;
    }
    let former =
        Vec::from_iter(node.seeds.borrow().iter().filter(|it| node.map().find_any(it).is_none()).cloned());
    if former.is_empty() || node.asking_seeds.replace(true) {
        return;
    }
    let (host, node) = (&node.context.host, node.clone());
    host.spawn(Box::pin(async move {
        let (host, limit) = (&*node.context.host, node.context.timing.hang_up_after);
        let ask = async |address: &String| {
            let (link, shown) = board::map_served_at(host, address).await?;
            if node.adopt(shown.clone()) { None } else { plead(&node, &link, &shown).await.ok() }
        };
        join_all(former.iter().map(|address| host.timeout(limit, ask(address)))).await;
        host.sleep(limit / 3).await;
        node.asking_seeds.set(false);
    }));
}
