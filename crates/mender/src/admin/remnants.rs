//! Keys that have fewer than two replicas left: saying so, and the operator's word that serves them from what there is.

use std::fmt;
use std::rc::Rc;

use fabric::Host;
use layout::{BoxId, Map, Partition};
use protocol::{BoxSet, Deadlock, Replica};
use replica::board;

use super::common::{Error, PATIENCE};
use super::deadlock::{Glance, glance_at_all};
use super::request::request;
use crate::boxes::canvass::Canvass;
use crate::membership::requests::Request;

/// How often [`give_up`] looks whether the mender has got further, with a tenth of [`PATIENCE`] between.
const LOOKS_MAX: u32 = 150;

/// What to tell an operator if no disk that could be trusted would open some keys.
pub(super) fn advice(canvass: &Canvass<Glance>) -> Option<String> {
    let map = &canvass.map;
    (canvass.roll().count(map.voters) != Err(Deadlock::TooFew)).then_some(())?;
    let has_data = |box_id: BoxId| canvass.has_data(box_id);
    let closed = map.partitions.iter().filter(|it| it.on(has_data).without(Replica::Incoming).len() < 2);
    let holders = closed.flat_map(|it| it.replicas()).map(|(_, site)| site.box_id);
    let missing = BoxSet::from_iter(holders.filter(|&it| !has_data(it)));
    let missing = Vec::from_iter(missing.iter().filter_map(|it| Some(&*map.member(it)?.address)));
    (!missing.is_empty()).then(|| {
        format!(
            "Some keys have fewer than two replicas in reach, and wait for the disks of {}. If those are lost for good, \
             `ppool salvage --lost {} --accept-loss` serves the keys from what is left.",
            missing.join(", "),
            missing.join(" --lost ")
        )
    })
}

/// The partitions that lose more than their latest writes when some boxes are given up.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Emptied {
    /// They have no replica left, or only one that was still being built.
    surely: usize,
    /// What they have left may be the blank replicas of an earlier salvage.
    perhaps: usize,
}

impl Emptied {
    fn by(lost: BoxSet, map: &Map) -> Emptied {
        let left = |it: &Partition| it.on(|box_id| !lost.contains(box_id)).without(Replica::Incoming);
        let unfilled = map.partitions.iter().filter(|it| left(it).iter().all(|left| it.may_be_blank(left)));
        let (surely, perhaps): (Vec<_>, Vec<_>) = unfilled.partition(|it| left(it).is_empty());
        Emptied { surely: surely.len(), perhaps: perhaps.len() }
    }
}

/// A line for each count that is not zero.
impl fmt::Display for Emptied {
    fn fmt(&self, output: &mut fmt::Formatter) -> fmt::Result {
        let Emptied { surely, perhaps } = *self;
        if surely > 0 {
            writeln!(
                output,
                "{surely} partitions had no replica left, and their keys are lost, but for any that a rebuild had copied"
            )?;
        }
        if perhaps > 0 {
            writeln!(
                output,
                "{perhaps} partitions had only replicas left that may never have been filled, so their keys may be lost"
            )?;
        }
        Ok(())
    }
}

/// Gives up every replica on the `lost` boxes, also where fewer than two are then left. Returns once each partition has
/// two again.
pub async fn give_up(host: Rc<dyn Host>, addresses: &[String], lost: &[String]) -> Result<Emptied, Error> {
    let refuse = |reason: String| Error::Refused(format!("{reason}; see `ppool status`"));
    let canvass = glance_at_all(&*host, addresses).await.0.map_err(|why| refuse(why.into()))?;
    let find = |address: &String| match canvass.map.find(address) {
        None => Err(refuse(format!("the pool has no box with replicas at {address}"))),
        Some(box_id)
            if canvass.roll().believed().contains(box_id)
                && canvass.map.replicas_on(box_id).next().is_some() =>
        {
            Err(refuse(format!("{address} runs on a sound disk, so it is not lost")))
        }
        Some(box_id) => Ok(box_id),
    };
    let boxes: BoxSet = lost.iter().map(find).collect::<Result<_, _>>()?;
    let emptied = Emptied::by(boxes, &canvass.map);
    for address in lost {
        request(host.clone(), addresses, Request::GiveUp { address: address.clone() }).await?;
    }
    let lacking =
        |map: Map| map.partitions.iter().filter(|it| it.membership.place_for_blank().is_some()).count();
    let (mut least, mut looks) = (usize::MAX, 0);
    while looks < LOOKS_MAX {
        match lacking(board::discover(&*host, addresses, PATIENCE).await?) {
            0 => return Ok(emptied),
            fewer if fewer < least => (least, looks) = (fewer, 0),
            _ => looks += 1,
        }
        host.sleep(PATIENCE / 10).await;
    }
    Err(refuse(format!("the boxes are given up, but no box has taken {least} partitions yet. Add one")))
}
