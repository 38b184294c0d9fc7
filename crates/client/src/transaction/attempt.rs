//! The writes of one attempt at a transaction: its decision, its intents, its commit, and the tidying up.

use std::rc::Rc;

use bytes::Bytes;
use layout::{Note, TransactionId, Version};
use protocol::Fate;
use protocol::transaction::Decision;

use super::{Coordinator, PATIENCE_FACTOR, Run, Tag, refresh};
use crate::error::Error;
use crate::meet::{Errand, Place, Seniority};
use crate::notices;
use crate::types::{ABSENT, VALUE_BYTES_MAX};
use crate::update::{Changes, Excerpt, KeyChange, Needs, Update};

const NAMES_TOO_LONG: Error =
    Error::Invalid("the keys of an update across tags are too long together; split it into several");

/// One attempt. It has a decision of its own.
struct Attempt {
    id: TransactionId,
    intent_note: Bytes,
    decision_note: Bytes,
}

/// What has become of a tag's intents.
enum Staging {
    /// Another transaction has an intent there.
    Blocked,
    Staged,
    /// The keys were not as they had been read. Their intents keep them as they are now.
    Changed(Box<Excerpt>),
}

/// How an attempt has ended that got all its intents in.
enum Ending {
    Committed,
    OnlyRead,
    Aborted,
}

impl Tag {
    /// Whether the keys are as they were. A key that was absent may have come and gone, if its bucket has changed. That
    /// would not harm the transaction, but a caller that compares witnesses wants to know.
    fn is_unchanged(shares_bucket: bool, before: &[Version], now: &[Version]) -> bool {
        let both_absent = |before: &Version, now: &Version| before.0 & now.0 & ABSENT != 0;
        before.iter().zip(now).all(|(before, now)| before == now || shares_bucket && both_absent(before, now))
    }

    fn place(&self) -> Place {
        (self.keys[0].clone(), Some(self.trail.clone()))
    }

    fn no_changes(&self) -> Rc<[KeyChange]> {
        vec![KeyChange::Keep; self.keys.len()].into()
    }
}

impl Coordinator {
    /// `None` if the attempt was aborted. The outer error comes from a call before the commit.
    pub(super) async fn attempt<T>(
        &self,
        Run { mut excerpts, output, changes }: Run<T>,
        change: &mut impl FnMut(&mut Update) -> T,
    ) -> Result<Option<Result<T, Error>>, Error> {
        if changes.is_some() {
            notices::await_hold(self.errand(), &self.tags[0].keys[0]).await?;
        }
        let attempt = self.new_attempt()?;
        let prepared = self.prepare(&attempt, &mut excerpts, (output, changes), change).await;
        drop(excerpts);
        let ending = match prepared {
            Ok((output, true)) => Ok((output, self.commit(attempt.id).await)),
            Ok((output, false)) => self.confirm(attempt.id).await.map(|fate| (output, Ok(fate))),
            Err(error) => Err(error),
        };
        let has_committed = matches!(ending, Ok((_, Ok(Ending::Committed))));
        self.tidy_up(attempt.id, has_committed);
        Ok(match ending? {
            (output, Ok(Ending::Committed | Ending::OnlyRead)) => Some(Ok(output)),
            (_, Ok(Ending::Aborted)) => None,
            (_, Err(error)) => Some(Err(error)),
        })
    }

    fn new_attempt(&self) -> Result<Attempt, Error> {
        let (host, began_ms) = (self.shared.host(), self.began_ms);
        // It grows with each attempt, so that even a large transaction gets the time that it needs.
        let patience =
            (self.shared.context().suspect_after() + (host.now() - self.began_work.get())) * PATIENCE_FACTOR;
        let patience = patience.min(self.deadline.saturating_sub(self.began));
        let note = |tags: &[Tag]| {
            Note { began_ms, patience, keys: tags.iter().map(|tag| tag.keys[0].clone()).collect() }.encode()
        };
        let (intent_note, decision_note) = (note(&self.tags[..1]), note(&self.tags[1..]));
        if decision_note.len() > VALUE_BYTES_MAX.min(self.shared.node.geometry.value_bytes_max()) {
            return Err(NAMES_TOO_LONG);
        }
        // The lowest bits tell the entries of a key apart.
        Ok(Attempt { id: TransactionId(host.random().max(4)), intent_note, decision_note })
    }

    /// Writes the decision and all intents. Returns the output of the change's last run, and whether that has changes.
    async fn prepare<T>(
        &self,
        attempt: &Attempt,
        excerpts: &mut [Excerpt],
        (output, changes): (T, Option<Changes>),
        change: &mut impl FnMut(&mut Update) -> T,
    ) -> Result<(T, bool), Error> {
        let has_changes = changes.is_some();
        let changes = changes.unwrap_or_else(|| self.tags.iter().map(Tag::no_changes).collect());
        let stage = |number: usize| self.stage(attempt, number, Some(&excerpts[number]), &changes[number]);
        // An intent that came before its decision would be taken for that of an aborted transaction.
        let at_anchor = stage(0).await?;
        let elsewhere = self.for_tags(1.., stage).await?;

        if !refresh(excerpts, [at_anchor].into_iter().chain(elsewhere)) {
            return Ok((output, has_changes));
        }
        drop(output);
        let (output, new_changes) = self.apply(excerpts, change)?;
        let Some(new_changes) = new_changes else { return Ok((output, false)) };
        let only_keeps = |changes: &[KeyChange]| changes.iter().all(|it| matches!(it, KeyChange::Keep));
        let stage_again = async |number: usize| {
            if !only_keeps(&changes[number]) || !only_keeps(&new_changes[number]) {
                self.stage(attempt, number, None, &new_changes[number]).await?;
            }
            Ok(())
        };
        self.for_tags(0.., stage_again).await?;
        Ok((output, true))
    }

    /// Writes a tag's intents. The first time, its keys must be as in `read`, or else it returns how they are.
    async fn stage(
        &self,
        attempt: &Attempt,
        number: usize,
        read: Option<&Excerpt>,
        changes: &Rc<[KeyChange]>,
    ) -> Result<Option<Box<Excerpt>>, Error> {
        let (tag, id) = (&self.tags[number], attempt.id);
        let decision_note = (number == 0 && read.is_some()).then(|| attempt.decision_note.clone());
        // Whoever has no intent yet is in nobody's way, and need not hurry anybody.
        let own: Option<Seniority> = decision_note.is_none().then_some((self.began_ms, id));
        let needs = Needs::Intents { values: self.meter.reading.values && read.is_some(), notes: false };
        let (note, changes, witnesses) =
            (attempt.intent_note.clone(), changes.clone(), read.map(Excerpt::witnesses));
        let (meter, kept_bytes, shares_bucket) =
            (self.meter.clone(), tag.kept_bytes.clone(), tag.shares_bucket);
        let write = move |update: &mut Update| {
            if update.has_rival_of(id) {
                return Ok(Staging::Blocked);
            }
            let has_changed =
                |before: &Vec<_>| !Tag::is_unchanged(shares_bucket, before, &update.witnesses());
            let staging = if witnesses.as_ref().is_some_and(has_changed) {
                let newer = meter.excerpt(update, &kept_bytes)?;
                update.stage(id, &note, &vec![KeyChange::Keep; changes.len()]);
                Staging::Changed(Box::new(newer))
            } else {
                update.stage(id, &note, &changes);
                Staging::Staged
            };
            decision_note.iter().for_each(|note| update.begin_transaction(id, note.clone()));
            Ok::<_, Error>(staging)
        };
        let mut times_blocked = 0;
        loop {
            match self
                .errand()
                .call(tag.keys.clone(), needs, Some(tag.trail.clone()), write.clone())
                .await??
            {
                Staging::Blocked => self.errand().clear(&tag.keys, own, &mut times_blocked).await?,
                Staging::Staged => return Ok(None),
                Staging::Changed(newer) => return Ok(Some(newer)),
            }
        }
    }

    /// A commit may be sent again, for only one can find the decision pending.
    async fn commit(&self, id: TransactionId) -> Result<Ending, Error> {
        let commit = move |update: &mut Update| {
            let decision = update.decision(id).after_commit();
            update.decide(id, decision);
            decision
        };
        notices::mark(self.errand(), &Vec::from_iter(self.tags.iter().map(|tag| &tag.keys[0]))).await?;
        let mut in_doubt = false;
        loop {
            let (anchor, trail) = self.tags[0].place();
            match self.errand().call([anchor], Needs::HEADER_ONLY, trail, commit).await {
                Ok(decision) => match decision.fate(in_doubt) {
                    Fate::Applied => return Ok(Ending::Committed),
                    Fate::Dropped => return Ok(Ending::Aborted),
                    Fate::Unknown => return Err(Error::Unknown),
                },
                Err(Error::Unknown) if self.errand().time_left().is_ok() => in_doubt = true,
                Err(error) => return Err(if in_doubt { Error::Unknown } else { error }),
            }
        }
    }

    /// For a change that only reads. If its decision is still pending, its keys have been as it saw them until now.
    async fn confirm(&self, id: TransactionId) -> Result<Ending, Error> {
        let look = move |update: &mut Update| update.decision(id);
        let decision = self.errand().call([self.tags[0].place().0], Needs::HEADER_ONLY, None, look).await?;
        Ok(if decision == Decision::Pending { Ending::OnlyRead } else { Ending::Aborted })
    }

    /// Starts a task that removes all that an attempt has left. It has a timeout of its own.
    fn tidy_up(&self, id: TransactionId, has_committed: bool) {
        let shared = self.shared.clone();
        let anchor = self.tags[0].place();
        let others = self.tags[1..].iter().map(Tag::place).collect();
        let deadline = shared.host().now() + shared.timeout;
        self.shared.spawn_awaited(async move {
            let errand = Errand::new(&shared, deadline);
            _ = match has_committed {
                true => errand.tidy_up(id, Decision::Committed, anchor, others).await,
                false => errand.conclude(id, anchor.0, others).await,
            };
        });
    }
}
