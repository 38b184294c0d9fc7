//! Which boxes answer so much later than the others that servers do without them.

use std::fmt;
use std::time::Duration;

use fabric::wire::SCRATCH;
use fabric::{Flush, Host, Link};
use futures::future::join_all;
use replica::Timing;
use serde::Serialize;

use super::common::look_at;

/// The quickest of so many round trips counts, so that a stall makes no box slow.
const ROUND_TRIPS: usize = 4;

/// A box that is slow, as seen from here.
#[derive(Clone, Debug, Serialize)]
pub struct SlowBox {
    pub address: String,
    pub round_trip_us: u64,
    /// The median of all boxes.
    pub usual_round_trip_us: u64,
}

impl fmt::Display for SlowBox {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let [own_ms, usual_ms] = [self.round_trip_us, self.usual_round_trip_us].map(|us| us as f64 / 1000.0);
        write!(
            out,
            "{} is slow: it answers in {own_ms:.1} ms, and most boxes in {usual_ms:.1} ms. ",
            self.address
        )?;
        write!(
            out,
            "Calls that do without it cost more, and leave its copies behind. Look at its load and its link."
        )
    }
}

pub async fn slow_boxes(host: &(dyn Host + 'static), serving: &[&str]) -> Vec<SlowBox> {
    let quickest = async |link: &Link| {
        let mut quickest = Duration::MAX;
        for _ in 0..ROUND_TRIPS {
            link.read(SCRATCH, 0, Flush::No).await.ok()?;
            quickest = quickest.min(link.last_reply().1);
        }
        Some(quickest)
    };
    let times = join_all(serving.iter().map(|address| look_at(host, address, quickest))).await;
    let mut sorted = Vec::from_iter(times.iter().flatten().copied());
    sorted.sort_unstable();
    let Some(&usual) = sorted.get(sorted.len().saturating_sub(1) / 2) else { return Vec::new() };
    let limit = Timing::default().late_reply(usual);
    let slow = |(address, time): (&&str, Option<Duration>)| {
        let round_trip_us = time.filter(|&time| time > limit)?.as_micros() as u64;
        Some(SlowBox {
            address: address.to_string(),
            round_trip_us,
            usual_round_trip_us: usual.as_micros() as u64,
        })
    };
    serving.iter().zip(times).filter_map(slow).collect()
}
