//! Keeping a disk from a future that a restore has given up from closing the pool. The map [disowns](protocol::lineage)
//! it, so its replicas do not count. But its map is the newest, and its notes are above the notches of sound disks.

use std::time::Duration;

use fabric::{Broken, Flush, Host, Link};
use futures::future::join_all;
use layout::{BoxId, Label, Map, Series};
use protocol::Labelled;
use replica::notch::{self, Patience, Witness};

use crate::boxes::session::Identity;

/// The map of a pool that has gone on in another history than `newest`.
///
/// Its boxes are a majority, so an election that had heard only them would take the same map. And they have not merely gone
/// back: each has not restarted since it was labelled, or has a floor that `newest` cannot follow.
pub fn running_beside<'a>(newest: &Map, found: impl Iterator<Item = &'a Identity>) -> Option<&'a Map> {
    let floor = newest.highest_floor();
    let has_gone_on = |it: &Identity| {
        it.found().labelled == Labelled::ThisBoot
            || it.label.as_ref().is_ok_and(|label| !floor.may_follow(label.map.highest_floor()))
    };
    let apart = found.filter(|it| has_gone_on(it) && it.is_disowned_by(newest));
    let labels: Vec<&Label> = apart
        .flat_map(|it| &it.label)
        .filter(|it| (it.map.pool(), it.map.history) == (newest.pool(), newest.history))
        .collect();
    let map = labels.iter().map(|label| &label.map).max_by_key(|map| map.to_ballot())?;
    map.voters.is_majority(labels.iter().map(|label| label.box_id).collect()).then_some(map)
}

/// Whether only its notch shows that a disk has served in such a future. `boxes` are all that are in reach.
pub async fn has_outrun_notes(
    host: &(dyn Host + 'static),
    map: &Map,
    (box_id, link): (BoxId, &Link),
    found: &Identity,
    boxes: &[Witness<'_>],
    patience: Duration,
) -> bool {
    // The notch of a box that is open may rise after the notes have been read.
    let is_suspect = !found.shown.is_open()
        && found
            .label
            .as_ref()
            .is_ok_and(|it| it.may_have_missed_a_restore(map) && !it.has_forgotten_witnesses(map));
    let Some(member) = map.member(box_id).filter(|it| is_suspect && !it.witnesses.is_new()) else {
        return false;
    };
    let listed = Vec::from_iter(boxes.iter().copied().filter(|it| member.witnesses.all().contains(it.0)));
    let patience = Patience { for_enough: patience, for_the_rest: patience };
    let check = notch::check(host, map, (box_id, link), &listed, patience);
    let Some(Ok(reading)) = host.timeout(patience.for_enough * 2, check).await else {
        // It must not be examined without this.
        link.close();
        return false;
    };
    reading.series.notch(reading.word).is_some_and(|notch| reading.check.is_outrun_by(notch))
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
