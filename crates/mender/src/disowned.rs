//! Keeping a disk from a future that a restore has given up from closing the pool. The map [disowns](protocol::lineage)
//! it, so its replicas do not count. But its map is the newest, and its notes are above the notches of sound disks.

use fabric::{Broken, Flush, Link};
use futures::future::join_all;
use layout::{BoxId, Label, Map, Series};
use protocol::Labelled;

use crate::session::Identity;

/// The map of a pool that is running in another history than `newest`.
///
/// Its boxes have not restarted since they were labelled, and are a majority. So they have every map that was agreed, and
/// an election that had heard only them would take the same one.
pub fn running_beside<'a>(newest: &Map, found: impl Iterator<Item = &'a Identity>) -> Option<&'a Map> {
    let apart = found.filter(|it| it.found().labelled == Labelled::ThisBoot && it.is_disowned_by(newest));
    let labels: Vec<&Label> =
        apart.flat_map(|it| &it.label).filter(|it| it.map.pool() == newest.pool()).collect();
    let map = labels.iter().map(|label| &label.map).max_by_key(|map| map.to_ballot())?;
    map.voters.is_majority(labels.iter().map(|label| label.box_id).collect()).then_some(map)
}

/// Erases each note on a disowned disk that is above the notch of its box. A missing note is no answer, so that lets no
/// disk pass which the other witnesses would not.
///
/// A box that serves is given without its identity. That was read before it was let in, and would disown it now.
pub async fn erase_false_notes(map: &Map, boxes: &[(BoxId, &Link, Option<&Identity>)]) {
    let disowned = boxes.iter().filter(|(.., found)| found.is_some_and(|it| it.is_disowned_by(map)));
    let erasures = disowned.flat_map(|&(keeper, its_link, _)| {
        let noted = boxes.iter().filter(move |it| it.0 != keeper);
        noted.filter_map(move |&(box_id, link, _)| Some(erase(map.series(box_id)?, link, (keeper, its_link))))
    });
    join_all(erasures).await;
}

async fn erase(series: Series, link: &Link, (keeper, its_link): (BoxId, &Link)) -> Result<(), Broken> {
    let word = its_link.read(series.note_address(), 8, Flush::No).word().await?;
    let Some(note) = series.note(keeper, word) else { return Ok(()) };
    let notch = series.notch(link.read(Series::NOTCH_ADDRESS, 8, Flush::No).word().await?);
    if notch.is_some_and(|notch| notch < note) {
        its_link.cas(series.note_address(), word, 0, Flush::Yes).await?;
    }
    Ok(())
}
