//! A speed-up: the transactions of several servers take their turns at a key about in the order in which they came.
//!
//! Otherwise whoever has just won has the best start for the next race. So a transaction that has had to wait makes a
//! [claim](replica::Claim) on its buckets, which says for how long. Younger ones write no intent meanwhile. These claims are
//! apart from those of plain writes, for the rival that it waits for must be able to commit and to tidy up.

use std::time::Duration;

use fabric::Time;
use futures::future::join_all;
use replica::{Claim, ClaimWord, Claims, Retry};

use super::{Coordinator, FEW_TAGS, Tag};
use crate::error::Error;

/// Claims are read, and renewed, after up to this long.
const LOOK_ROUND_TRIPS: u32 = 4;
/// A claim that stays the same for this long has been left behind.
const CLAIM_ROUND_TRIPS: u32 = 16;
/// Whoever has waited for this long is likely to have others behind it.
const CROWD_ROUND_TRIPS: u32 = 32;
/// Whoever has been the oldest for this long waits for something else, such as a slow rival on one of its keys. It then
/// gives up its claims, so that its other keys go on.
const OLDEST_ROUND_TRIPS: u32 = 96;
/// The share of transactions that look for claims on a server which has lately met none.
const LISTEN_ONE_IN: u64 = 8;
/// Nobody stands back in this last share of their time.
const LAST_SHARE: u32 = 4;

/// What a transaction knows of the claims on one bucket.
#[derive(Default)]
struct Standing {
    /// An older claim, and when it was first seen.
    senior: Option<(ClaimWord, Time)>,
    own: Option<Claim>,
}

impl Coordinator {
    /// One update of many tags makes no claims, and heeds none. Its turn is long, and most of its rivals are on other keys.
    pub(super) fn takes_precedence(&self) -> bool {
        self.is_folded() || self.tags.len() <= FEW_TAGS
    }

    /// Never ends. Finds out whether an older transaction waits, and claims the buckets for which none does.
    pub(super) async fn keep_place<T>(&self) -> T {
        let (shared, host) = (&self.shared, self.shared.host());
        // The other keys of a large fold are each wanted by one member.
        let tags = if self.tags.len() > FEW_TAGS { &self.tags[..1] } else { &self.tags };
        let mut standings = Vec::new();
        let mut listens = shared.meets_claims.asks() || host.random().is_multiple_of(LISTEN_ONE_IN);
        let mut oldest_since = host.now();
        while self.takes_precedence() {
            let round_trip = self.round_trip();
            if self.has_intents.get() {
                standings.clear();
                oldest_since = host.now();
            } else if std::mem::take(&mut listens) || self.progress.was_held_up.get() {
                standings.resize_with(tags.len(), Standing::default);
                let found = join_all(tags.iter().map(|tag| self.read_claims(tag))).await;
                let may_claim = self.progress.was_held_up.get()
                    && host.now() < oldest_since + round_trip * OLDEST_ROUND_TRIPS;
                standings.iter_mut().zip(found).for_each(|(it, claims)| self.heed(it, claims, may_claim));
                if standings.iter().any(|it| it.senior.is_some()) {
                    oldest_since = host.now();
                }
            }
            self.has_senior.set(standings.iter().any(|it| it.senior.is_some_and(|it| self.is_fresh(it.1))));
            host.sleep(host.jitter(round_trip * LOOK_ROUND_TRIPS)).await;
        }
        std::future::pending().await
    }

    /// Comes before an attempt. Returns whether it has had to wait.
    pub(super) async fn await_seniors(&self) -> Result<bool, Error> {
        let (errand, last) = (self.errand(), self.deadline.saturating_sub(self.began) / LAST_SHARE);
        let mut has_waited = false;
        while self.has_senior.get() && errand.time_left()? > last {
            errand.pause(self.round_trip()).await;
            has_waited = true;
        }
        Ok(has_waited)
    }

    /// A new server has yet to measure one.
    fn round_trip(&self) -> Duration {
        let context = self.shared.context();
        Some(context.round_trip.get()).filter(|it| !it.is_zero()).unwrap_or(context.timing.tick)
    }

    /// `None` if their box is out or late.
    async fn read_claims(&self, tag: &Tag) -> Option<Claims> {
        let (node, context) = (&self.shared.node, self.shared.context());
        let claims =
            Retry::new(node, node.map().locate(&tag.keys[0]).0, self.deadline).step().ask_waiters()?;
        context.host.timeout(context.patience(), claims.answered()).await?;
        Some(claims)
    }

    fn is_fresh(&self, seen_at: Time) -> bool {
        let round_trip = self.round_trip();
        self.shared.host().now() <= seen_at + round_trip * CLAIM_ROUND_TRIPS
    }

    fn heed(&self, standing: &mut Standing, claims: Option<Claims>, may_claim: bool) {
        let now = self.shared.host().now();
        let waited = now - self.began + self.waited;
        let older = claims.as_ref().and_then(Claims::found).filter(|claim| claim.waited() > waited);
        let seen_at = |word| standing.senior.filter(|&(seen, _)| seen == word).map_or(now, |(_, at)| at);
        standing.senior = older.map(|word| (word, seen_at(word)));
        let has_senior = standing.senior.is_some_and(|(_, at)| self.is_fresh(at));
        if has_senior || may_claim {
            self.shared.meets_claims.note();
        }
        // If its claim simply ended, the youngest would be as likely to come next as the oldest.
        let has_rivals = older.is_none() && waited > self.round_trip() * CROWD_ROUND_TRIPS;
        let next = if has_rivals { waited * 3 / 4 } else { Duration::ZERO };
        standing.own = claims.filter(|_| may_claim && !has_senior).map(|claims| claims.make(waited, next));
    }
}
