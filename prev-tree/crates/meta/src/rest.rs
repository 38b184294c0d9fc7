//! When to sweep a box again. That is as late as is safe, because the later a sweep is, the more it finds.

use std::time::Duration;

use fabric::{Broken, Flush, Host, Link, Time};
use layout::{Plan, Scratch, Segment, Tier};

use crate::Config;
use crate::sweep::{self, Pace};

/// What a sweep has shown about when the next is worth making.
pub struct Swept {
    pub gained_bytes: u64,
    pub scanning: Duration,
    /// With its grace.
    pub lasted: Duration,
    /// It had too many marks to reach the last segment.
    pub partial: bool,
    /// It has seen everything and found nothing. So there is nothing to find while [`Scratch::written`] is this.
    pub quiet_at: Option<u64>,
}

/// Watches the free list until the next sweep is due, and keeps `tell` told of its bytes. Returns that sweep's pace.
pub async fn until_due(
    host: &(dyn Host + 'static),
    config: &Config,
    link: &Link,
    plan: &Plan,
    Swept { gained_bytes, scanning, lasted, partial, quiet_at }: Swept,
    mut tell: impl FnMut(u64),
) -> Result<Pace, Broken> {
    let capacity_bytes = plan.capacity_bytes();
    let swept_at = host.now();
    let mut stocked = None;
    loop {
        let segments: Vec<_> =
            sweep::segment_table(link, plan).await?.into_iter().map(Segment::from_word).collect();
        tell(segments.iter().map(|segment| segment.free_bytes()).sum());
        let left: u64 = segments.iter().map(|segment| segment.room_in(Tier::Put)).sum();
        if let (None, Some(written)) = (stocked, quiet_at) {
            stocked = Some(left);
            await_stir(host, config, link, written, swept_at + config.quiet_sweep_every).await?;
            continue;
        }
        let wanted = link.read(Scratch::of(link.greeting()).sweep_wanted, 8, Flush::No).word().await? != 0;
        let taken = stocked.get_or_insert(left).saturating_sub(left);
        let rested = host.now() - swept_at;
        let runs_out = taken as f64 * lasted.as_secs_f64() * 2.0 > left as f64 * rested.as_secs_f64();
        // On a box this full, what the last sweep gained is nearly all there is.
        let low = left < capacity_bytes / 8;
        let spent = taken > left || (runs_out && taken > left / 8) || (low && taken > gained_bytes / 4);
        let rest = match () {
            _ if (spent || wanted) && gained_bytes > capacity_bytes / 256 => Duration::ZERO,
            _ if spent || wanted => scanning,
            _ if low || partial => scanning * 4 + config.poll_every * 5,
            _ => config.idle_sweep_every.max(scanning * 50),
        };
        if rested >= rest {
            let pressed = wanted || (spent && (runs_out || low));
            return Ok(if pressed { Pace::Hurried } else { Pace::Gentle });
        }
        let calm = if taken < left / 8 && !low { 4 } else { 1 };
        host.sleep((config.poll_every + Duration::from_micros(plan.segments.into())) * calm).await;
    }
}

/// Ends when somebody has written to a quiet box or wants it swept, and at the latest at `until`.
async fn await_stir(
    host: &(dyn Host + 'static),
    config: &Config,
    link: &Link,
    written: u64,
    until: Time,
) -> Result<(), Broken> {
    let scratch = Scratch::of(link.greeting());
    let read = |address| link.read(address, 8, Flush::No).word();
    while host.now() < until
        && futures::try_join!(read(scratch.sweep_wanted), read(scratch.written))? == (0, written)
    {
        host.sleep_to_beat(config.take_over_after / 5).await;
    }
    Ok(())
}
