//! A meta that sweeps a box which the leading mender cannot reach, as when the link between two zones is cut.
//!
//! Servers beside that mender write without the box, and no scrub brings it what it misses. So this meta does. It also
//! tells the mender that the box runs, or its replicas would be rebuilt where the servers beside it cannot reach them.

use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;

use fabric::{Flush, Link};
use futures::future::{join_all, select};
use layout::{BoxId, Scratch, Unreached};
use replica::{Signal, raise_laggards};

use crate::Shared;

/// A leader whose word has stood still for so many looks may have died.
const STILL_LOOKS_MAX: u32 = 3;

/// Runs for ever.
pub async fn run(meta: &Shared) {
    let (stranded, found) = (RefCell::new(Vec::new()), Signal::default());
    let watch = async {
        let (mut latest, mut still_looks) = (None::<Unreached>, STILL_LOOKS_MAX);
        loop {
            meta.host.sleep_to_beat(meta.config.take_over_after).await;
            let links = meta.links_in_order().unwrap_or_default();
            let said = ask(meta, &links).await;
            let has_beaten = latest.replace(said).is_some_and(|before| before.heartbeat < said.heartbeat);
            still_looks = if has_beaten { 0 } else { still_looks.saturating_add(1) };
            let is_stranded = |&box_id: &BoxId| still_looks < STILL_LOOKS_MAX && meta.sweeps(box_id);
            stranded.replace(said.boxes.iter().filter(is_stranded).collect());
            let stranded = stranded.borrow();
            let reached = links.iter().filter(|it| !said.boxes.contains(it.0));
            for ((_, link), box_id) in reached.zip(stranded.iter().cycle()) {
                let word = u64::from(box_id.0) + 1;
                link.write(Scratch::of(link.greeting()).overheard, &word.to_le_bytes(), Flush::No);
            }
            if !stranded.is_empty() {
                found.raise();
            }
        }
    };
    let work = async {
        loop {
            found.next().await;
            mend(meta, &stranded).await;
        }
    };
    select(pin!(watch), pin!(work)).await;
}

/// What the leader has last said on the boxes that answer. It names only those that have answered too.
async fn ask(meta: &Shared, links: &[(BoxId, Rc<Link>)]) -> Unreached {
    let read = async |(box_id, link): &(BoxId, Rc<Link>)| {
        let said = link.read(Scratch::of(link.greeting()).unreached, Unreached::BYTES, Flush::No);
        Some((*box_id, meta.host.timeout(meta.config.take_over_after / 2, said).await?.ok()?))
    };
    let answers = Vec::from_iter(join_all(links.iter().map(read)).await.into_iter().flatten());
    let said = Unreached::latest(answers.iter().map(|it| &it.1));
    Unreached { boxes: said.boxes & answers.iter().map(|it| it.0).collect(), ..said }
}

/// Makes one pass after another over the `stranded` boxes, until there are none. Only then has a meta any leases.
async fn mend(meta: &Shared, stranded: &RefCell<Vec<BoxId>>) -> Option<()> {
    let addresses = Vec::from_iter(meta.map.borrow().as_ref()?.members().map(|(_, it)| it.address.clone()));
    let limit = meta.config.take_over_after * 2;
    let node =
        replica::connect(meta.host.clone(), &addresses, meta.config.timing.clone(), limit).await.ok()?;
    tracing::warn!("the mender cannot reach boxes that this meta does; copying the writes that they miss");
    while !stranded.borrow().is_empty() {
        let boxes = stranded.borrow().clone();
        for box_id in boxes {
            for (partition, ..) in Vec::from_iter(node.map().replicas_on(box_id)) {
                if stranded.borrow().contains(&box_id) {
                    raise_laggards(&node, box_id, partition, limit).await;
                }
            }
        }
        meta.host.sleep(meta.config.take_over_after / 2).await;
    }
    meta.host.timeout(limit, node.leave()).await;
    node.close();
    Some(())
}
