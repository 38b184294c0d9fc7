//! A view change: a promise on one follower, and the first state of the new view, which leaves a trail.

use layout::{State, Summary, Tier, Trail, View};

use super::quorum;
use super::step::{Fault, Step};

/// The most marks in a trail: two for each view change.
const TRAIL_MARKS_MAX: usize = 8;

impl Step {
    /// Makes `state` the first of a new view. It builds on the highest state heard, and what was heard
    /// includes a follower that has promised and the new arbiter, whose CAS will show that it has not moved.
    pub(super) async fn change_view(
        &self,
        state: &mut State,
        holder: usize,
        top: Summary,
        least: View,
    ) -> Result<(), Fault> {
        let base = self.record(holder, false).await?.header.state.mark();
        let heard = self.heard();
        if heard.iter().flatten().any(|summary| summary.rank > top.rank) {
            return Err(Fault::Raced);
        }
        let mut willing = heard;
        (0..3).filter(|&replica| !self.is_willing(replica)).for_each(|replica| willing[replica] = None);
        let least = least.max(quorum::highest_promise(&heard)).max(View(top.rank.view.0 + 1));
        state.rank.view = quorum::next_view(self.bucket, &willing, least).ok_or(Fault::Silent)?;
        self.promise(state.rank.view).await?;
        self.node.stats().view_changes += 1;
        state.trail.marks.splice(..0, [state.mark(), base]);
        state.trail.marks.truncate(TRAIL_MARKS_MAX);
        state.trail.made_at_s = (self.node.host.unix_ms() / 1000) as u32;
        Ok(())
    }

    /// Has one of the followers of `view` that were heard promise to take nothing older, or finds that one
    /// has. What was heard from it is then the last that it took from older views.
    async fn promise(&self, view: View) -> Result<(), Fault> {
        let heard = self.heard();
        let followers =
            quorum::followers(self.bucket, view).into_iter().filter_map(|it| Some((it, heard[it]?)));
        let merit = |&(follower, summary): &(usize, Summary)| (summary.promised, self.is_willing(follower));
        let (follower, summary) = followers.max_by_key(merit).ok_or(Fault::Silent)?;
        if summary.promised == view {
            return Ok(());
        }
        assert!(summary.promised < view, "a promise is never lowered");
        let record = self.record(follower, false).await?;
        let mut swap = self.swap(follower, (view, &record.header.state), Tier::Settle, |_| false)?;
        if self.conclude(&mut swap).await? { Ok(()) } else { Err(Fault::Raced) }
    }

    /// Whether every writer that could be in doubt about a trail's view changes has had its time.
    pub fn is_stale(&self, trail: &Trail) -> bool {
        let age_ms = || self.node.host.unix_ms().abs_diff(u64::from(trail.made_at_s) * 1000);
        !trail.marks.is_empty() && age_ms() > self.node.config.trail_lifetime.as_millis() as u64 + 1000
    }
}
