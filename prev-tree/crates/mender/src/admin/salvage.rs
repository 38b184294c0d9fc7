//! Asking the mender to salvage lost buckets, and seeing that it has.

use std::rc::Rc;

use client::internal::Janitor;
use fabric::{Flush, Host};
use layout::{Bucket, Scratch};
use replica::{Node, Retry, Step, Timing};

use super::common::{Error, PATIENCE};
use crate::membership::requests::Request;
use crate::repair::salvage::{LostBucket, Survivor, quote, survey};
use crate::repair::wreck::{can_judge, has_lost_two};

/// As many as fit the mailbox.
const BUCKETS_A_REQUEST_MAX: usize = 48;
const POSTINGS_MAX: usize = 30;

/// Salvages those of `buckets` that are lost, and tells `announce` what each is like before it asks for that.
/// Afterwards nothing can name the keys that were dropped, and the command may be interrupted.
pub async fn salvage(
    host: Rc<dyn Host>,
    addresses: &[String],
    buckets: &[Bucket],
    mut announce: impl FnMut(LostBucket),
) -> Result<(), Error> {
    let node = replica::connect(host, addresses, Timing::default(), PATIENCE).await?;
    let work = async {
        if let Some(bucket) = buckets.iter().find(|&&it| !node.map().contains(it)) {
            return Err(Error::Refused(format!("there is no bucket {bucket}; see `ppool check`")));
        }
        let mut ask_for = async |lost: &[LostBucket]| {
            for batch in lost.chunks(BUCKETS_A_REQUEST_MAX) {
                batch.iter().cloned().for_each(&mut announce);
                insist(&node, batch.iter().map(LostBucket::bucket).collect()).await?;
            }
            Ok::<_, Error>(())
        };
        let lost = still_lost(&node, buckets).await?;
        // These keep their decisions. They go first, so that their intents can be dealt with like any other.
        let (latest, mut stale): (Vec<_>, _) =
            lost.iter().cloned().partition(|it| it.survivor == Survivor::Latest);
        ask_for(&latest).await?;
        if !stale.is_empty() {
            finish_transactions(&node, &lost, &mut stale).await?;
        }
        ask_for(&stale).await
    };
    let outcome = work.await;
    node.leave().await;
    outcome
}

/// The decisions of the `stale` among the `lost` buckets may be gone, or out of date.
async fn finish_transactions(
    node: &Rc<Node>,
    lost: &[LostBucket],
    stale: &mut [LostBucket],
) -> Result<(), Error> {
    let buckets = Vec::from_iter(lost.iter().map(LostBucket::bucket));
    let remains = Vec::from_iter(stale.iter().flat_map(|it| it.commits.clone()));
    let is_lost = async |bucket| match still_lost(node, &[bucket]).await {
        Ok(lost) => !lost.is_empty(),
        // The rebuild after which it could be judged may be waiting for this very salvage.
        Err(_) => {
            let look = async |step: &Step| has_lost_two(step).await;
            Retry::mending(node, bucket, PATIENCE).run(look).await.unwrap_or(false)
        }
    };
    let outcome = Janitor::new(node.clone()).prepare_salvage(&buckets, &remains, is_lost, PATIENCE * 4).await;
    let in_doubt = outcome.map_err(|error| {
        Error::Refused(format!(
            "any other bucket may hold a part of a transaction, and one could not be dealt with ({error}); see \
             `ppool status` and `ppool check`, and try again"
        ))
    })?;
    for lost in stale {
        let keys = in_doubt.get(&lost.bucket()).into_iter().flatten();
        lost.keys_in_doubt = keys.map(|key| quote(&node.geometry, key)).collect();
    }
    Ok(())
}

/// Fails for a bucket that cannot be judged, so that a box's absence does not pass for a cure.
async fn still_lost(node: &Rc<Node>, buckets: &[Bucket]) -> Result<Vec<LostBucket>, Error> {
    let advice = "a box of a bucket is out, and may hold what is missing; bring it back or replace it";
    let mut lost = Vec::new();
    for &bucket in buckets {
        let look = async |step: &Step| Ok(if can_judge(step) { Some(survey(step).await?) } else { None });
        // A lease that is new, or has been revoked, takes a moment to be claimed and checked.
        let (host, mut judged) = (&node.context.host, None);
        let until = host.now() + PATIENCE;
        while judged.is_none() && host.now() < until {
            judged = Retry::mending(node, bucket, PATIENCE).run(look).await?;
            if judged.is_none() {
                host.sleep(PATIENCE / 100).await;
            }
        }
        lost.extend(judged.ok_or_else(|| Error::Refused(advice.into()))?);
    }
    Ok(lost)
}

async fn insist(node: &Rc<Node>, mut buckets: Vec<Bucket>) -> Result<(), Error> {
    for posting in 0..POSTINGS_MAX {
        if buckets.is_empty() {
            return Ok(());
        }
        let leases: Vec<_> = node.era().leases().cloned().collect();
        if let Some(lease) = leases.iter().cycle().nth(posting) {
            let request = Request::Salvage { buckets: buckets.iter().map(|it| it.to_word()).collect() };
            let mailbox = Scratch::of(lease.link.greeting()).request;
            lease.link.write(mailbox, &layout::seal(&request), Flush::No).await?;
            node.context.host.sleep(PATIENCE / 4).await;
            lease.link.write(mailbox, &[0; 16], Flush::No).await?;
        }
        buckets = still_lost(node, &buckets).await?.iter().map(LostBucket::bucket).collect();
    }
    let silence = || Error::Refused("no mender did it; check that one is running, and its log".into());
    buckets.is_empty().then_some(()).ok_or_else(silence)
}
