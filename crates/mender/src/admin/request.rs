//! Asking the leading mender to change who the pool's boxes are.

use std::rc::Rc;

use fabric::{Flush, Host};
use futures::future::join_all;
use layout::{Map, Scratch, WitnessBox};
use replica::board;

use super::common::{Error, PATIENCE, find_map, holds_data, look_at, newest_map, visit};
use crate::boxes::session::Identity;
use crate::membership::requests::Request;

/// Leaves a request for the leading mender, and returns once the map shows it.
pub async fn request(host: Rc<dyn Host>, addresses: &[String], request: Request) -> Result<(), Error> {
    let asked = find_map(&*host, addresses).await?;
    // A box that the mender cannot reach shows an older map, which may be as the request wants it by chance.
    let is_granted = |map: &Map| map.version >= asked.version && request.is_granted(&asked, map);
    let mut map = asked.clone();
    let sealed = layout::seal(&request);
    if let Some(objection) = request.objection(&map) {
        return Err(Error::Refused(objection));
    }
    if is_granted(&map) && !reaches_most_voters(&*host, &map).await {
        return Err(Error::Refused(
            "too few boxes answer to tell whether the pool is so already; see `ppool status`".into(),
        ));
    }
    if let Request::Add { address, .. }
    | Request::AddWitness { address, .. }
    | Request::Replace { address, .. } = &request
        && map.find_any(address).is_none()
    {
        let link = host.connect(address).await?;
        let found = visit(&*host, &link, Identity::read(&link)).await?;
        if !found.can_join(&map, address) {
            // The request of an interrupted command may have been granted just now.
            return is_granted(&newest_map(&*host, map).await)
                .then_some(())
                .ok_or_else(|| holds_data(address));
        }
        let fits = match request {
            Request::AddWitness { .. } => found.greeting.region_bytes >= WitnessBox::REGION_BYTES_MIN,
            _ => map.geometry.plan(found.greeting.region_bytes).is_some(),
        };
        if !fits || sealed.len() > Scratch::REQUEST_BYTES {
            return Err(Error::Refused(format!(
                "the box at {address} is too small for this pool; make it as large as the others"
            )));
        }
    }
    let members: Vec<String> = map.members().map(|(_, member)| member.address.clone()).collect();
    // One box at a time, so that no copy of the request is left to be granted much later.
    for address in members.iter().cycle().take(members.len() + 30) {
        let post = async {
            let link = host.connect(address).await.ok()?;
            link.write(Scratch::of(link.greeting()).request, &sealed, Flush::No).await.ok()?;
            for _ in 0..20 {
                host.sleep(PATIENCE / 40).await;
                if let Some(shown) = board::fetch_map(&link).await.ok()?.filter(is_granted) {
                    return Some(shown);
                }
            }
            link.write(Scratch::of(link.greeting()).request, &[0; 16], Flush::No).await.ok().and(None)
        };
        if !is_granted(&map) {
            map = host.timeout(PATIENCE, post).await.flatten().unwrap_or(map);
        }
    }
    let silence =
        || Error::Refused("no mender took the request; check that one is running, and its log".into());
    is_granted(&map).then_some(()).ok_or_else(silence)
}

/// Without those, the boxes that a command reaches may all have an old map.
async fn reaches_most_voters(host: &(dyn Host + 'static), map: &Map) -> bool {
    let voters = map.members().filter(|(box_id, _)| map.voters.all().contains(*box_id));
    let looks = voters.map(async |(box_id, member)| {
        look_at(host, &member.address, async |link| board::shown(link).await.ok()).await.map(|_| box_id)
    });
    map.voters.is_majority(join_all(looks).await.into_iter().flatten().collect())
}
