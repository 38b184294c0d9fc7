//! Finishing an `init` that was cut short amid its labels. It cannot be begun again, for nothing with a label is ever formatted.

use fabric::Host;
use futures::future::try_join_all;
use layout::{BoxId, Map, Nameplate, Term};

use super::common::{Error, visit};
use crate::boxes::session::{Identity, Session};

/// Gives their labels to the boxes that lack nothing else, and returns whether there were any. A mender then opens them.
pub async fn finish_init(host: &(dyn Host + 'static), addresses: &[String]) -> Result<bool, Error> {
    let identify = async |address: &String| {
        let link = host.connect(address).await?;
        visit(host, &link, Identity::read(&link)).await
    };
    let found = try_join_all(addresses.iter().map(identify)).await?;
    let mut maps = found.iter().filter_map(|it| Some(&it.label.as_ref().ok()?.map));
    let Some(map) = maps.next().filter(|map| map.term == Term(1)) else { return Ok(false) };
    if maps.any(|other| other != map) || found.iter().any(|it| it.shown.is_open()) {
        return Ok(false);
    }
    let mut has_written = false;
    for (address, _) in
        addresses.iter().zip(&found).filter(|(address, it)| unlabelled(map, address, it).is_some())
    {
        // The session keeps others out.
        let session = Session::open(host, address).await?;
        if let Some(box_id) = unlabelled(map, address, &session.found) {
            session.write_label(box_id, map.term, map).await?;
            has_written = true;
        }
    }
    Ok(has_written)
}

/// The box's id, if it has no label, and still the nameplate that `init` writes once all else is durable.
fn unlabelled(map: &Map, address: &str, found: &Identity) -> Option<BoxId> {
    let is_as_left =
        |&box_id: &BoxId| found.nameplate == Some(Nameplate::of(map, box_id, (map.term, 0), None));
    map.find(address).filter(is_as_left).filter(|_| found.label.is_err())
}
