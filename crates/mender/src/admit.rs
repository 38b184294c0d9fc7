//! Letting restarted boxes back in. This is also a term's first map, which every term must make before it
//! may show a map or change who the members are.

use futures::future::join_all;
use layout::Status;
use meta::sweep::array_table;

use crate::council::Council;
use crate::{Mender, Setback};

pub async fn admit(mender: &Mender, council: &Council) -> Result<(), Setback> {
    let map = council.map();
    let mut arrivals = Vec::new();
    for (box_id, member) in map.members() {
        let Some(chair) = council.chair(box_id) else { continue };
        if !chair.open || !member.admits(chair.link.greeting().boot) {
            let plan = chair.plan(&map)?;
            let arrays = council.patiently(&chair, array_table(&chair.link, &plan)).await?;
            // Judged before it is stamped again, or an old disk would look good.
            let intact = council.has_good_stamp(box_id, &chair)
                && member.region_bytes == chair.link.greeting().region_bytes;
            tracing::info!(address = chair.address, intact, "letting a box back in");
            arrivals.push((box_id, chair, plan, arrays, intact));
        }
    }
    let map = council
        .agree(|map| {
            for (box_id, chair, _, arrays, intact) in &arrivals {
                let (member, greeting) =
                    (map.boxes[*box_id].as_mut().expect("a member"), chair.link.greeting());
                (member.boot, member.region_bytes) = (greeting.boot.0, greeting.region_bytes);
                for (partition, replicas) in (0..).zip(&mut map.partitions) {
                    for replica in replicas.iter_mut().filter(|replica| replica.box_id == *box_id) {
                        let kept = replica.status != Status::Blank
                            && arrays[replica.array as usize] == Some(partition);
                        replica.status = if *intact && kept { Status::Inactive } else { Status::Blank };
                    }
                }
            }
        })
        .await?;
    // An old image may have been copied while the box ran, so nothing on it is believed, not even its shelf.
    let formats = arrivals.iter().filter(|(_, chair, .., intact)| !intact && !chair.open);
    join_all(formats.map(|(_, chair, plan, ..)| council.patiently(chair, chair.format(plan)))).await;
    // A disk from before this term must be exposed before its map is shown.
    council.outdate_disks().await?;
    council.host.timeout(mender.config.round_every, mender.note_down(council)).await;
    council.on_each(async |_, chair| chair.show(&map).await).await;
    Ok(())
}
