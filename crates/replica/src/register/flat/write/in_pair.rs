//! A flat write on the primary and one follower. The primary's [note](protocol::note) takes the place of the other.

use layout::{Header, State};
use protocol::Rank;

use super::{Copying, FlatWrite, Identity, Legacy};

impl FlatWrite<'_, '_> {
    fn lacks_second(&self) -> bool {
        self.holder != self.order[2]
    }

    /// For a write that [needs a step](FlatWrite::needs_step), and has changed no note: all that the step needs to
    /// go on at once. The write must not be used afterwards.
    pub async fn legacy_for_step(&mut self) -> Option<Legacy> {
        self.ask_base(false);
        for replica in self.sources() {
            self.hear_record(replica).await?;
        }
        let mut legacy = self.legacy();
        // A write's look at a pair ends with its checks.
        legacy.passed = self.flat.replicas();
        Some(legacy)
    }

    /// The base as the follower has it, once that record has been heard.
    fn held(&self) -> Option<Identity> {
        self.headers[self.holder as usize].as_ref().map(|header| Identity::of(&header.state))
    }

    /// Nobody builds on a state without the second follower, before the primary's note has chosen it. One that is attested
    /// has been there.
    pub(super) async fn prepare_in_pair(&mut self) -> Option<()> {
        if !self.lacks_second() || self.summary.rank() == Rank::default() {
            return Some(());
        }
        self.ask_record(self.holder, Header::GUESS_BYTES);
        self.hear_record(self.holder).await?;
        let base = self.held()?;
        let is_named = self.flat.pair.as_ref()?.notes.name(base.name());
        if is_named || self.flat.is_attested(base.mark.rank).await? {
            Some(())
        } else {
            self.flat.choose(base).await
        }
    }

    /// See [`vouch_for_base`](crate::step::voucher::vouch_for_base).
    pub(super) fn vouch_for_lone_base(&self) {
        if let Some(base) = self.held().filter(|base| self.lacks_second() && base.mark.author != 0) {
            base.vouch_on(self.flat.lease(self.holder), self.flat.geometry(), self.flat.bucket, false);
        }
    }

    /// Copies a state that is durable on its primary, and secures it. The second follower gets only what that note has chosen.
    pub(super) async fn copy_in_pair(
        &mut self,
        state: &State,
        copying: &mut Option<Copying>,
        copied: impl FnOnce(),
    ) -> Option<()> {
        if !self.lacks_second() {
            self.flat.choose(Identity::of(state)).await?;
            self.flat.check_afresh().await?;
        }
        self.hear_record(self.holder).await?;
        self.copy_to(self.holder, self.held()?, state, copying).await?;
        copied();
        self.flat.secure(Identity::of(state)).await
    }
}
