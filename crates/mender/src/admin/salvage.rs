//! Asking the mender to salvage lost buckets, and seeing that it has.

use std::rc::Rc;

use client::Server;
use client::bucket::Step;
use fabric::{Flush, Host};
use layout::{Bucket, Scratch};

use super::{Error, PATIENCE, Request};
use crate::salvage::{LostBucket, survey};
use crate::scrub::seat_active;

/// As many as fit the mailbox.
const BUCKETS_A_REQUEST_MAX: usize = 48;
const POSTINGS_MAX: usize = 30;

/// Salvages those of `buckets` that are lost, and tells `done` what each was like before.
pub async fn salvage(
    host: Rc<dyn Host>,
    addresses: &[String],
    buckets: &[Bucket],
    mut done: impl FnMut(LostBucket),
) -> Result<(), Error> {
    let config = client::Config { cache_bytes: 0, ..Default::default() };
    let server = Server::connect(host.clone(), addresses, config).await?;
    let work = async {
        if let Some(bucket) = buckets.iter().find(|&&it| !server.map().geometry.contains(it)) {
            return Err(Error::Refused(format!("there is no bucket {bucket}; see `ppool check`")));
        }
        for batch in buckets.chunks(BUCKETS_A_REQUEST_MAX) {
            let lost = still_lost(&server, batch).await?;
            insist(&*host, &server, lost.iter().map(LostBucket::bucket).collect()).await?;
            lost.into_iter().for_each(&mut done);
        }
        Ok(())
    };
    let outcome = work.await;
    server.close().await;
    outcome
}

/// Fails for a bucket that cannot be judged, so that a box's absence does not pass for a cure.
async fn still_lost(server: &Server, buckets: &[Bucket]) -> Result<Vec<LostBucket>, Error> {
    let mut lost = Vec::new();
    for &bucket in buckets {
        let look = async |step: &mut Step| {
            seat_active(step)?;
            let is_complete = (0..3).all(|replica| step.seat(replica).is_ok());
            Ok(if is_complete { Some(survey(step).await?) } else { None })
        };
        lost.extend(server.in_steps(bucket, look).await?.ok_or_else(|| {
            Error::Refused(
                "a box of a bucket is out, and may hold what is missing; bring it back or replace it".into(),
            )
        })?);
    }
    Ok(lost)
}

async fn insist(host: &(dyn Host + 'static), server: &Server, mut buckets: Vec<Bucket>) -> Result<(), Error> {
    for posting in 0..POSTINGS_MAX {
        let Some(first) = buckets.first() else { return Ok(()) };
        let box_id = server.map().partitions[first.partition as usize][posting % 3].box_id;
        if let Some(lease) = server.lease(box_id) {
            let request = Request::Salvage { buckets: buckets.iter().map(|it| it.to_word()).collect() };
            let mailbox = Scratch::of(lease.link.greeting()).request;
            lease.link.write(mailbox, &layout::seal(&request), Flush::No).await?;
            host.sleep(PATIENCE / 4).await;
            // Consent is for now: a mender that starts tomorrow must not find it.
            lease.link.write(mailbox, &[0; 16], Flush::No).await?;
        }
        buckets = still_lost(server, &buckets).await?.iter().map(LostBucket::bucket).collect();
    }
    let silence = || Error::Refused("no mender did it; check that one is running, and its log".into());
    buckets.is_empty().then_some(()).ok_or_else(silence)
}
