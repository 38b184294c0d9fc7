//! Cleaning: emptying segments at a cost that follows the segments, and not the pool. This is a trial.
//!
//! When a box is short of large holes, the mender takes its emptiest perforated segments off the free list. One scan
//! lists the buckets that reach into them. It moves those records on that box alone, and frees each batch of
//! segments by grace, without a sweep.

use std::cmp::Reverse;

use fabric::Flush;
use futures::future::join_all;
use futures::{StreamExt, stream};
use layout::{BoxId, Bucket, Hole, Plan, Segment, Tier};
use meta::sweep::{buckets_in, segment_table};
use protocol::ReplicaSet;
use replica::{Fault, Step, board};

use crate::compact::Victims;
use crate::leader::Leader;
use crate::scrub::{Depth, rewrite};
use crate::session::Session;
use crate::setback::Setback;

const BUCKETS_IN_FLIGHT_MAX: usize = 512;
const SEGMENTS_PER_GRACE: usize = 32;

pub async fn run(leader: &Leader<'_>) -> Setback {
    let keep_cleaning = async |box_id| {
        loop {
            if !clean(leader, box_id).await.unwrap_or(false) {
                leader.host().sleep(leader.config.round_every / 4).await;
            }
        }
    };
    join_all(leader.council.map().members().map(|(box_id, _)| keep_cleaning(box_id))).await;
    unreachable!("cleaning never ends")
}

/// Returns whether there was anything to do.
async fn clean(leader: &Leader<'_>, box_id: BoxId) -> Result<bool, Setback> {
    let Some(session) = leader.council.serving(box_id) else { return Ok(false) };
    let plan = session.plan(&leader.council.map())?;
    let mut taken = take_victims(&session, &plan).await?;
    if taken.is_empty() {
        return Ok(false);
    }
    taken.sort_unstable();
    let buckets = buckets_in(&session.link, &plan, &taken).await?;
    let victims = Victims::of(box_id, plan, taken.clone());
    let (link, held) = (&session.link, Segment::Held(session.pass).to_word());
    let empty = async |(batch, buckets): (&[u32], &[Vec<Bucket>])| {
        let moves = stream::iter(buckets.iter().flatten());
        let moves = moves.map(|&bucket| move_out(leader, box_id, bucket, &victims));
        let all_moved =
            moves.buffer_unordered(BUCKETS_IN_FLIGHT_MAX / 2).fold(true, async |all, it| all && it).await;
        board::grace(leader.host(), link, leader.config.patience).await?;
        for &segment in batch {
            let mut whole = [Hole { offset: 0, bytes: plan.geometry.segment_bytes }];
            let word = match all_moved {
                true => Segment::offering(&plan.geometry, segment, Tier::Put, 0, &mut whole).0,
                false => Segment::Closed { nonce: segment + 1 },
            };
            link.cas(plan.segment_word(segment), held, word.to_word(), Flush::Yes);
        }
        Ok::<_, Setback>(())
    };
    let batches = taken.chunks(SEGMENTS_PER_GRACE).zip(buckets.chunks(SEGMENTS_PER_GRACE));
    stream::iter(batches).map(empty).buffer_unordered(3).count().await;
    Ok(true)
}

async fn take_victims(session: &Session, plan: &Plan) -> Result<Vec<u32>, Setback> {
    let link = &session.link;
    let table = segment_table(link, plan).await?;
    let for_puts = (0..).zip(table.iter().map(|&word| Segment::from_word(word)));
    let for_puts = for_puts.filter(|(_, it)| matches!(it, Segment::Ready { tier: Tier::Put, .. }));
    let (roomy, mut perforated): (Vec<(u32, _)>, Vec<_>) =
        for_puts.partition(|(_, it)| it.roomy_bytes(&plan.geometry) > 0);
    if roomy.iter().map(|(_, it)| it.free_bytes()).sum::<u64>() > plan.capacity_bytes() / 12 {
        return Ok(Vec::new());
    }
    perforated.retain(|(_, it)| it.free_bytes() >= u64::from(plan.geometry.segment_bytes / 8));
    perforated.sort_by_key(|(_, it)| Reverse(it.free_bytes()));
    perforated.truncate((perforated.len() / 4).min(plan.segments as usize / 16));
    let held = Segment::Held(session.pass).to_word();
    let take = |&(segment, _): &(u32, Segment)| {
        (segment, link.cas(plan.segment_word(segment), table[segment as usize], held, Flush::Yes))
    };
    let mut taken = Vec::new();
    for (segment, answer) in perforated.iter().map(take).collect::<Vec<_>>() {
        taken.extend((answer.word().await? == table[segment as usize]).then_some(segment));
    }
    Ok(taken)
}

/// Returns whether the box's replica of `bucket` has left the victims.
async fn move_out(leader: &Leader<'_>, box_id: BoxId, bucket: Bucket, victims: &Victims) -> bool {
    let attempt = async |step: &Step| {
        let here: ReplicaSet = step.partition().on(|other| other == box_id);
        let replica = here.iter().next().ok_or(Fault::Silent)?;
        step.insist_on(here);
        step.ask(here);
        step.hear(here).await;
        step.ask_record(replica, true);
        rewrite(leader, step, replica, Depth::Light, victims).await
    };
    leader.retry(bucket).run(attempt).await.is_ok()
}
