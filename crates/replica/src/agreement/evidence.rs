//! Getting what a step [lacks](protocol::evidence) because it does without a replica.

use std::future::poll_fn;
use std::task::Poll;
use std::time::Duration;

use futures::future::try_join_all;
use layout::Bucket;
use protocol::{BoxSet, Evidence, Heard, Lack, Notes, Rank, Replica, ReplicaSet};

use crate::agreement::commit_note::{self, Asked};
use crate::node::Era;
use crate::node::standing::Round;
use crate::step::cut;
use crate::step::note_word::read_beside_damage;
use crate::step::{Fault, Step};

/// [`Heard::lack`], with the cut that a node knows of. `answer` is the committed rank that a call would answer from.
#[inline]
pub fn lack(
    era: &Era,
    bucket: Bucket,
    heard: &Heard,
    evidence: impl FnOnce() -> Evidence,
    answer: Option<Rank>,
) -> Option<Lack> {
    // Nearly every step hears all replicas.
    let for_missing = match heard.does_without_one() {
        false => None,
        true => heard.lack(&evidence(), answer.filter(|_| cut::is_announced(era, bucket))),
    };
    for_missing.or_else(|| cut::is_open_to_late_write(era, bucket, heard, answer?).then_some(Lack::NewState))
}

/// Checks of boxes that are under way.
#[derive(Default)]
pub(crate) struct Checks(Vec<(Replica, Round)>);

impl Checks {
    pub async fn hear(self, step: &Step) -> Result<(), Fault> {
        let (pass, mut waits) = (|replica| step.passed.update(|passed| passed.with(replica)), Vec::new());
        for (replica, round) in self.0 {
            step.await_round(replica, round.clone()).await?;
            match round.awaited() {
                late if late.is_empty() => pass(replica),
                late => waits.push((replica, late)),
            }
        }
        if waits.is_empty() {
            return Ok(());
        }
        // Both boxes of a pair have the same late witness, so they share one round trip to it.
        let wait = async |(replica, late)| step.await_witnesses(replica, late).await.map(|()| pass(replica));
        try_join_all(waits.into_iter().map(wait)).await.map(drop)
    }
}

impl Step {
    #[inline]
    pub(crate) fn lack(&self, answer: Option<Rank>) -> Option<Lack> {
        self.judge(|heard| {
            lack(self.era(), self.bucket, heard, || self.evidence(commit_note::seen(self)), answer)
        })
    }

    /// What the step has to show, with these `notes`.
    pub fn evidence(&self, notes: Notes) -> Evidence {
        Evidence { notes, passed: self.passed.get(), out: self.out() }
    }

    pub(crate) fn out(&self) -> ReplicaSet {
        ReplicaSet::of(|replica| self.time_until_out(replica).is_zero())
    }

    pub(crate) fn time_until_out(&self, replica: Replica) -> Duration {
        self.connection(replica).map_or(Duration::ZERO, |lease| self.time_to_wait_for(lease))
    }

    /// Begins to check the boxes of those `replicas` that have not passed in this step. Their notches are read after
    /// all that the step has asked so far.
    pub(crate) fn begin_checks(&self, replicas: ReplicaSet) -> Result<Checks, Fault> {
        let begin = |replica| Ok((replica, self.node.next_check(&self.route(replica)?.lease)));
        replicas.minus(self.passed.get()).iter().map(begin).collect::<Result<_, _>>().map(Checks)
    }

    /// For a step that has changed notes, and is about to act on their word. It may have slept since its look, and they
    /// may be those of a box that has gone back meanwhile.
    pub(crate) async fn check_afresh(&self, replicas: ReplicaSet) -> Result<(), Fault> {
        self.passed.update(|passed| passed.minus(replicas));
        self.begin_checks(replicas)?.hear(self).await
    }

    /// Checks a replica's box once more, and waits for its `late` witnesses until they are out.
    async fn await_witnesses(&self, replica: Replica, late: BoxSet) -> Result<(), Fault> {
        self.begin_waiting();
        let silences = late.iter().filter_map(|witness| self.node.silence_of(witness));
        let wait = silences.map(|silence| self.time_to_wait_after(Some(silence))).max().unwrap_or_default();
        if wait.is_zero() {
            return Ok(());
        }
        let check = self.node.check_again(&self.route(replica)?.lease, wait);
        self.context().host.timeout(self.time_left(), check).await.flatten().map(drop).ok_or(Fault::Silent)
    }

    /// Ends well if a round on a replica's lease does.
    pub(crate) async fn await_round(&self, replica: Replica, round: Round) -> Result<(), Fault> {
        let lease = &self.route(replica)?.lease;
        let outcome = poll_fn(|task| match round.outcome() {
            // A lease that has ended nudges nobody.
            None if lease.link.broken().is_none() && self.waits_for(replica) => {
                round.subscribe(task.waker());
                Poll::Pending
            }
            outcome => Poll::Ready(outcome),
        });
        if outcome.await == Some(true) { Ok(()) } else { Err(Fault::Silent) }
    }

    /// For a step that has heard a quorum. Afterwards its latest state leaves out none that a box in reach has a trace of.
    pub(crate) async fn heed_notes(&self, (asked, checks): (Asked, Checks)) -> Result<(), Fault> {
        // One that fails may not be needed.
        let _ = asked.hear(self).await;
        read_beside_damage(self).await?;
        let (mut has_heard_twice, mut checks) = (false, Some(checks));
        loop {
            match self.lack(None) {
                None | Some(Lack::NewState) => return Ok(()),
                Some(Lack::Notes(replicas)) => {
                    // A check counts only after the notes.
                    checks = None;
                    self.passed.update(|passed| passed.minus(replicas));
                    let read = self.read_notes(replicas).await;
                    self.hear_arrived().await;
                    if self.lack(None).is_some() {
                        read?;
                    }
                }
                Some(Lack::Passes(replicas)) => {
                    let checks = checks.take().map_or_else(|| self.begin_checks(replicas), Ok)?;
                    if checks.hear(self).await.is_err() {
                        return self.hear_missing().await;
                    }
                }
                Some(Lack::Patience(slow)) => self.await_slow(slow).await?,
                Some(Lack::Third) if !has_heard_twice => {
                    has_heard_twice = true;
                    let sound = self.judge(Heard::sound);
                    self.ask(sound);
                    self.hear(sound).await;
                }
                Some(Lack::Third) => {
                    let heard = self.hear_missing().await;
                    self.judge(Heard::sound).iter().take(1).for_each(|replica| self.call_mender(replica));
                    return heard;
                }
            }
        }
    }

    /// Meets a [`Lack::Notes`].
    pub(crate) async fn read_notes(&self, replicas: ReplicaSet) -> Result<(), Fault> {
        read_beside_damage(self).await?;
        commit_note::read(self, replicas).await
    }

    /// Ends well once each of `slow` has been heard, or is out.
    async fn await_slow(&self, slow: ReplicaSet) -> Result<(), Fault> {
        let (host, tick) = (&self.context().host, self.context().timing.tick);
        self.begin_waiting();
        self.take_back(slow);
        self.insist_also_on(slow);
        self.ask(slow);
        while let Some(Lack::Patience(_)) = self.lack(None) {
            (self.asked().includes(slow) && !self.is_over()).then_some(()).ok_or(Fault::Silent)?;
            // What an answer names is read outside of the timeout, which must not cut that short.
            let tickets =
                Vec::from_iter(slow.iter().filter_map(|it| self.sights.borrow()[it].slot_asked.clone()));
            let wait = slow.iter().map(|replica| self.time_until_out(replica)).min().unwrap_or_default();
            let wait = wait.min(self.context().patience()).min(self.time_left()).max(tick);
            host.timeout(wait, futures::future::select_all(tickets)).await;
            self.hear_arrived().await;
        }
        self.stop_insisting_on(slow.minus(self.judge(Heard::sound)));
        Ok(())
    }

    async fn hear_missing(&self) -> Result<(), Fault> {
        let missing = self.judge(Heard::missing);
        self.insist_also_on(missing);
        self.ask(missing);
        self.hear(missing).await;
        let heard = self.heard();
        match self.lack(None) {
            None => Ok(()),
            Some(Lack::Third) if !heard.damaged().is_empty() || heard.missing().is_empty() => {
                Err(Fault::Damaged)
            }
            Some(_) => Err(Fault::Silent),
        }
    }
}
