//! A server's settings, and what it counts.

use std::ops::AddAssign;
use std::time::Duration;

/// No setting here can make an answer wrong.
#[derive(Clone, Debug)]
pub struct Config {
    /// Every call ends within this time.
    pub timeout: Duration,
    pub cache_bytes: usize,
    /// Calls beyond this many in flight are refused at once.
    pub calls_max: usize,
    /// How often a busy server looks at its deadlines, epochs and silent boxes.
    pub tick: Duration,
    /// The least silence that makes a box suspect. The limit rises with the round trips of the other boxes.
    pub suspect_after: Duration,
    /// The silence after which a connection is given up.
    pub hang_up_after: Duration,
    pub reconnect_every: Duration,
    /// How often an unused connection asks for the epoch. Grace on a box takes up to this long.
    pub poll_every: Duration,
    /// How long one attempt at an operation may hold up grace. Keep it below meta's patience.
    pub step_limit: Duration,
    /// How long writes wait for a sweep once the shelf is empty, before they are refused. They wait up to four
    /// times as long while meta is alive and its last sweep found room for them.
    pub space_patience: Duration,
    /// Segments go back on the shelf after this long without a write.
    pub release_after: Duration,
    /// How long the trace of a view change is kept for writers in doubt.
    pub trail_lifetime: Duration,
    /// Servers combine their increments of a counter once they must back off for this many round trips.
    pub relay_from_round_trips: u32,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            timeout: Duration::from_secs(2),
            cache_bytes: 32 << 20,
            calls_max: 16 << 10,
            tick: Duration::from_millis(1),
            suspect_after: Duration::from_millis(6),
            hang_up_after: Duration::from_secs(3),
            reconnect_every: Duration::from_millis(100),
            poll_every: Duration::from_millis(250),
            step_limit: Duration::from_millis(500),
            space_patience: Duration::from_millis(1200),
            release_after: Duration::from_secs(3),
            trail_lifetime: Duration::from_secs(5),
            relay_from_round_trips: 24,
        }
    }
}

macro_rules! counters {
    ($($(#[$doc:meta])* $name:ident,)*) => {
        /// Counters since the server connected.
        #[derive(Clone, Copy, Debug, Default, serde::Serialize)]
        pub struct Stats { $($(#[$doc])* pub $name: u64,)* }

        impl AddAssign for Stats {
            fn add_assign(&mut self, other: Stats) { $(self.$name += other.$name;)* }
        }

        impl std::ops::Sub for Stats {
            type Output = Stats;
            fn sub(self, earlier: Stats) -> Stats { Stats { $($name: self.$name - earlier.$name,)* } }
        }
    };
}

counters! {
    gets,
    writes,
    /// Frames sent to boxes, each with its reply.
    exchanges,
    bytes_sent,
    bytes_received,
    /// Attempts to swap an arbiter's head.
    arbiter_swaps,
    lost_races,
    /// Puts that a concurrent put of the same key stood in for.
    absorbed,
    /// Increments that went through a combiner.
    relayed,
    view_changes,
    /// Steps whose fate had to be looked up afterwards.
    doubts,
    cache_hits,
    suspicions,
    damage_found,
    leases_lost,
}
