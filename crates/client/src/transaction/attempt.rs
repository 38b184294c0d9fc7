//! The writes of one attempt at a transaction: its decision, its intents, its commit, and the tidying up.

use std::cell::{Cell, RefCell};
use std::pin::pin;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use futures::future::select;
use layout::{Note, TransactionId, Version};
use protocol::Fate;
use protocol::transaction::Decision;
use replica::Stamp;
use smallvec::SmallVec;

use super::{Coordinator, Newer, PATIENCE_FACTOR, Reading, Run, Tag, refresh};
use crate::error::Error;
use crate::intents::meet::{Errand, Place, Seniority};
use crate::recall::Recall;
use crate::types::VALUE_BYTES_MAX;
use crate::update::{
    BLOCKED, Changes, Excerpt, KeyChange, LAPSED, MOVED, Needs, PARTED, Update, Wording, short_values,
};

const NAMES_TOO_LONG: Error =
    Error::Invalid("the keys of an update across tags are too long together; split it into several");

/// After the anchor's, this many buckets get their intents at once. Each wave after that is [`WAVE_GROWTH`] times as large.
/// All transactions go in the same order, so two large ones meet while they have few intents and little to lose.
const FIRST_WAVE: usize = 4;
const WAVE_GROWTH: usize = 4;

/// One attempt. It has a decision of its own.
pub(super) struct Attempt {
    pub id: TransactionId,
    /// Whether the intents that it writes from now on close their keys.
    pub closes: Cell<bool>,
    /// What those intents leave in their buckets.
    stamp: Cell<Option<Stamp>>,
    pub wording: Wording,
    pub decision_note: Bytes,
    patience: Duration,
    /// From then on, others may have lost patience and aborted it.
    overdue_at: Time,
    /// For each tag, the changes in the intents that were sent last. `None` if it has been sent none.
    staged: RefCell<Vec<Option<Arc<[KeyChange]>>>>,
}

/// One tag's part in a write of intents.
struct Part {
    witnesses: Option<Vec<Version>>,
    changes: Arc<[KeyChange]>,
}

/// A write of intents to one bucket.
struct Staging {
    id: TransactionId,
    wording: Wording,
    closes: bool,
    stamp: Option<Stamp>,
    decision_note: Option<Bytes>,
    parts: SmallVec<[Part; 1]>,
}

impl Staging {
    /// Returns what `keep` makes of each part whose keys have changed, and the stamp that it has met.
    fn write(
        &self,
        update: &mut Update,
        keep: impl Fn(usize, &Update) -> Result<Newer, Error>,
    ) -> Result<(Vec<Newer>, Option<Stamp>), Error> {
        let Staging { id, ref wording, closes, ref parts, .. } = *self;
        if update.has_rival_of(id) {
            return Err(BLOCKED);
        }
        let newer = update.for_each_tag(|index, update| {
            let has_changed = parts[index].witnesses.as_ref().is_some_and(|it| update.witnesses() != *it);
            has_changed.then(|| keep(index, update)).transpose()
        });
        let newer = newer.into_iter().collect::<Result<Vec<_>, Error>>()?;
        update.for_each_tag(|index, update| match (&newer[index], &parts[index].changes) {
            (None, changes) => update.stage(id, wording, changes, closes),
            (Some(_), changes) => update.stage(id, wording, &vec![KeyChange::Keep; changes.len()], closes),
        });
        self.decision_note.iter().for_each(|note| update.begin_transaction(id, note.clone()));
        update.leave_stamp(self.stamp);
        Ok((Vec::from_iter(newer.into_iter().flatten()), update.stamp()))
    }
}

/// The output of the change's last run, and whether that has changes, which are then staged.
pub(super) type Prepared<T> = (Result<T, Error>, bool);

/// How an attempt has ended that got all its intents in.
pub(super) enum Ending {
    Committed,
    OnlyRead,
    Aborted,
}

impl Tag {
    fn place(&self) -> Place {
        Place { trail: Some(self.trail.clone()), ..self.keys[0].clone().into() }
    }
}

impl Attempt {
    /// Notes that a tag has been sent intents with these `changes`.
    pub fn note_sent(&self, number: usize, changes: Arc<[KeyChange]>) {
        self.staged.borrow_mut()[number] = Some(changes);
    }
}

/// Whether a write was refused for what it would have stored. That depends on what the change has read.
fn is_refusal(error: Error) -> bool {
    matches!(error, Error::Invalid(_) | Error::Full)
        && !matches!(error, PARTED | LAPSED | MOVED | Reading::REFUSED)
}

impl Coordinator {
    /// `None` if the attempt was aborted. The outer error comes from a call before the commit.
    pub(super) async fn attempt<T>(
        &self,
        mut excerpts: Vec<Excerpt>,
        run: Run<T>,
        change: &impl AsyncFn(&[Excerpt]) -> Run<T>,
    ) -> Result<Option<Result<T, Error>>, Error> {
        let attempt = self.new_attempt(Duration::ZERO)?;
        let prepared = {
            let prepare = pin!(self.unless_stalled(self.prepare(&attempt, &mut excerpts, run, change)));
            select(prepare, pin!(self.show_life(&attempt))).await.factor_first().0
        };
        drop(excerpts);
        self.end(&attempt, prepared).await
    }

    /// Never ends. Others would take a large attempt for dead while it works, or waits behind several rivals.
    async fn show_life<T>(&self, &Attempt { id, patience, .. }: &Attempt) -> T {
        let errand = Errand::new(&self.shared, self.deadline);
        while self.tags.len() > 1 + FIRST_WAVE && errand.time_left().is_ok() {
            if !self.progress.is_stuck_during(self.shared.host().sleep(patience / 3)).await {
                let beat = move |update: &mut Update| update.beat(id);
                _ = errand.call([self.tags[0].place().key], Needs::HEADER_ONLY, None, beat).await;
            }
        }
        std::future::pending().await
    }

    /// Commits what has been prepared, and has the attempt tidied up.
    pub(super) async fn end<T>(
        &self,
        attempt: &Attempt,
        prepared: Result<Prepared<T>, Error>,
    ) -> Result<Option<Result<T, Error>>, Error> {
        let ending = match prepared {
            Ok((output, true)) => Ok((output, self.commit(attempt, self.deadline).await)),
            Ok((output, false)) => self.confirm(attempt.id).await.map(|fate| (output, Ok(fate))),
            Err(error) => Err(error),
        };
        let fate = match ending {
            Ok((_, Ok(Ending::Committed))) => Fate::Applied,
            Ok((_, Err(Error::Unknown))) => Fate::Unknown,
            _ => Fate::Dropped,
        };
        self.tidy_up(attempt, fate);
        Ok(match ending? {
            (output, Ok(Ending::Committed | Ending::OnlyRead)) => Some(output),
            (_, Ok(Ending::Aborted) | Err(LAPSED)) => None,
            (_, Err(error)) => Some(Err(error)),
        })
    }

    pub(super) fn new_attempt(&self, patience_min: Duration) -> Result<Attempt, Error> {
        let (host, began_ms) = (self.shared.host(), self.began_ms);
        // It grows with each attempt, so that even a large transaction gets the time that it needs.
        let step = self.shared.context().suspect_after().max(self.shared.commit_length() * 2);
        let patience = (step + (host.now() - self.began_work)) * PATIENCE_FACTOR;
        let patience = patience.max(patience_min).min(self.deadline.saturating_sub(self.began));
        let geometry = &self.shared.node.geometry;
        let note = |tags: &[Tag], has_aliases| {
            let name =
                |tag: &Tag| if has_aliases { geometry.abbreviate(&tag.keys[0]) } else { tag.keys[0].clone() };
            Note { began_ms, patience, keys: tags.iter().map(name).collect() }.encode()
        };
        if note(&self.tags[1..], false).len() > VALUE_BYTES_MAX.min(geometry.value_bytes_max()) {
            return Err(NAMES_TOO_LONG);
        }
        // Each intent names its key and the anchor, and all must fit in the reserve for deletes.
        let keys = self.tags.iter().flat_map(|tag| &tag.keys);
        let name_bytes: usize = keys.map(|key| key.len() + self.tags[0].keys[0].len()).sum();
        let has_aliases = name_bytes > geometry.part_bytes();
        // The lowest bits tell the entries of a key apart.
        Ok(Attempt {
            id: TransactionId(host.random().max(4)),
            closes: Cell::new(false),
            stamp: Cell::new(None),
            wording: Wording { note: note(&self.tags[..1], has_aliases), has_aliases },
            decision_note: note(&self.tags[1..], has_aliases),
            patience,
            overdue_at: host.now() + patience,
            staged: vec![None; self.tags.len()].into(),
        })
    }

    /// Writes the decision and all intents.
    async fn prepare<T>(
        &self,
        attempt: &Attempt,
        excerpts: &mut [Excerpt],
        run: Run<T>,
        change: &impl AsyncFn(&[Excerpt]) -> Run<T>,
    ) -> Result<Prepared<T>, Error> {
        let (has_changes, must_close) = (run.changes.is_some(), run.must_close());
        attempt.closes.set(must_close);
        let changes = run.changes.filter(|_| !must_close).unwrap_or_else(|| self.no_changes());
        let mut groups = self.tags_by_bucket();
        let (mut newer, refusal) = self.stage_all(attempt, &mut groups, excerpts, &changes).await?;
        self.has_intents.set(true);
        if let Some(refusal) = refusal {
            if self.is_folded() {
                return Err(refusal);
            }
            // It counts only if the keys were as they were read, for a second run may not make that change. A look can
            // show that, and takes no room in a full pool.
            let look = |&number: &usize| self.read_if_changed(number, &excerpts[number], false);
            let looks = self.for_each(groups.iter().flatten(), look).await?;
            if newer.is_empty() && looks.iter().all(Option::is_none) {
                let has_decision = groups[0][0] != 0;
                return if has_decision { Ok((Err(refusal), false)) } else { Err(refusal) };
            }
            let (more, refusal) = self.stage_all(attempt, &mut groups, excerpts, &self.no_changes()).await?;
            refusal.map_or(Ok(()), Err)?;
            newer.extend(more);
        }
        let has_late_writer = self.is_folded() && self.writers.borrow().iter().any(|it| self.is_late(it));
        if !refresh(excerpts, newer) && refusal.is_none() && !must_close && !has_late_writer {
            return Ok((run.output, has_changes));
        }
        drop(run.output);
        let mut run = change(excerpts).await;
        if run.must_close() && !attempt.closes.replace(true) {
            let changes = self.no_changes();
            let close = async |number| self.stage(attempt, &[number], None, &changes).await;
            self.for_each(0..self.tags.len(), close).await?;
            run = change(excerpts).await;
        }
        self.stage_again(attempt, run).await
    }

    /// Stages the `run` on keys that have their intents, where it differs from what those have.
    pub(super) async fn stage_again<T>(&self, attempt: &Attempt, run: Run<T>) -> Result<Prepared<T>, Error> {
        if !run.writes() {
            return Ok((run.output, false));
        }
        attempt.stamp.set(run.stamp);
        let has_changes = run.changes.is_some();
        let new_changes = run.changes.unwrap_or_else(|| self.no_changes());
        let differs = |number: usize| attempt.staged.borrow()[number].as_ref() != Some(&new_changes[number]);
        let due = (0..self.tags.len()).filter(|&number| run.stamp.is_some() || differs(number));
        match self
            .for_each(due, async |number| self.stage(attempt, &[number], None, &new_changes).await)
            .await
        {
            Ok(_) => Ok((run.output, has_changes)),
            Err(error) if is_refusal(error) => Ok((Err(error), false)),
            Err(error) => Err(error),
        }
    }

    pub(super) fn no_changes(&self) -> Changes {
        self.tags.iter().map(|tag| vec![KeyChange::Keep; tag.keys.len()].into()).collect()
    }

    /// Gives `groups` their first intents, until one is refused. It leaves in `groups` those that have got none.
    pub(super) async fn stage_all(
        &self,
        attempt: &Attempt,
        groups: &mut Vec<Vec<usize>>,
        read: &[Excerpt],
        changes: &Changes,
    ) -> Result<(Vec<Newer>, Option<Error>), Error> {
        let refusal = Cell::new(None);
        let stage = async |group: &Vec<usize>| {
            if refusal.get().is_none() {
                match self.stage(attempt, group, Some(read), changes).await {
                    Err(error) if is_refusal(error) => refusal.set(Some(error)),
                    staged => return staged.map(Some),
                }
            }
            Ok(None)
        };
        // An intent that came before its decision would be taken for that of an aborted transaction.
        let mut staged = vec![stage(&groups[0]).await?];
        // Folded rivals have met at the anchor.
        let mut wave = if self.is_folded() { groups.len() } else { FIRST_WAVE };
        self.progress.has_paused();
        while staged.len() < groups.len() {
            // The rival that it has waited for may have aborted it.
            if self.progress.has_paused() && matches!(self.confirm(attempt.id).await?, Ending::Aborted) {
                return Err(Error::Unknown);
            }
            staged.extend(self.for_each(groups[staged.len()..].iter().take(wave), stage).await?);
            wave *= WAVE_GROWTH;
        }
        let mut have_none = staged.iter().map(Option::is_none);
        groups.retain(|_| have_none.next() == Some(true));
        Ok((staged.into_iter().flatten().flatten().collect(), refusal.get()))
    }

    /// The numbers of the tags in each bucket. The anchor's comes first.
    ///
    /// The witness of an absent key is its bucket's last change. So all tags of a bucket get their first intents in one
    /// write, or the transaction could not tell its own change from a key that has come and gone.
    pub(super) fn tags_by_bucket(&self) -> Vec<Vec<usize>> {
        let map = self.shared.node.map();
        let bucket_of = |(number, tag): (usize, &Tag)| (map.locate(&tag.keys[0]).0.to_word(), number);
        let mut tags = Vec::from_iter(self.tags.iter().enumerate().map(bucket_of));
        tags.sort_unstable();
        let groups = tags.chunk_by(|one, next| one.0 == next.0);
        let mut groups = Vec::from_iter(groups.map(|group| Vec::from_iter(group.iter().map(|tag| tag.1))));
        groups.sort_unstable();
        groups
    }

    /// Writes the intents of a `group` of tags that share a bucket. The first time, their keys must be as in `read`. For
    /// each tag whose keys are not, it returns how they are, and its intents keep them so.
    async fn stage(
        &self,
        attempt: &Attempt,
        group: &[usize],
        read: Option<&[Excerpt]>,
        changes: &Changes,
    ) -> Result<Vec<Newer>, Error> {
        let decision_note = (group[0] == 0 && read.is_some()).then(|| attempt.decision_note.clone());
        // Whoever has no intent yet is in nobody's way, and need not hurry anybody.
        let hurries = decision_note.is_none() || self.is_starved.get();
        let own: Option<Seniority> = hurries.then_some((self.began_ms, attempt.id));
        let needs = Needs::Intents { values: self.meter.reading.values && read.is_some(), notes: false };
        let part = |&number: &usize| Part {
            witnesses: read.map(|read| read[number].witnesses()),
            changes: changes[number].clone(),
        };
        let staging = Arc::new(Staging {
            id: attempt.id,
            wording: attempt.wording.clone(),
            closes: attempt.closes.get(),
            stamp: attempt.stamp.get(),
            decision_note,
            parts: group.iter().map(part).collect(),
        });
        let keys = Vec::from_iter(group.iter().flat_map(|&number| &self.tags[number].keys).cloned());
        if hurries && read.is_some() && group[0] == 0 {
            // The rival that is there now may have done much. One that slips in after it has little to lose.
            Box::pin(self.errand().clear(BLOCKED, &keys, None, &mut 0)).await?;
        }
        let note = |number, changes| attempt.note_sent(number, changes);
        group.iter().for_each(|&number| note(number, changes[number].clone()));
        if self.is_spread() {
            let staging = staging.clone();
            let unless_changed =
                move |update: &mut Update| staging.write(update, |_, _| Err(BLOCKED)).map(|(_, met)| met);
            if let Some(met) =
                self.call_on(group, self.errand().try_at_home(&keys, needs, unless_changed)).await?
            {
                self.note_stamp(met);
                return Ok(Vec::new());
            }
        }
        let meter = self.meter.clone();
        let kept: Rc<[_]> =
            group.iter().map(|&number| (number, self.tags[number].kept_bytes.clone())).collect();
        let write = move |update: &mut Update| {
            staging
                .write(update, |index, it| Ok((kept[index].0, Box::new(meter.excerpt(it, &kept[index].1)?))))
        };
        let trail = &self.tags[group[0]].trail;
        let call = self.errand().call_past_rivals(&keys, needs, Some(trail), own, write);
        let (newer, met) = self.call_on(group, Box::pin(call)).await?;
        self.note_stamp(met);
        newer
            .iter()
            .for_each(|&(number, _)| note(number, vec![KeyChange::Keep; changes[number].len()].into()));
        Ok(newer)
    }

    fn note_stamp(&self, met: Option<Stamp>) {
        self.stamp.update(|latest| latest.max(met));
    }

    /// A commit may be sent again, for only one can find the decision pending. The first must leave by `leaves_by`.
    pub(super) async fn commit(
        &self,
        &Attempt { id, overdue_at, .. }: &Attempt,
        leaves_by: Time,
    ) -> Result<Ending, Error> {
        // After a pause the first write may get no answer, and a commit would then be in doubt for no reason.
        if self.shared.host().now() > overdue_at {
            match self.confirm(id).await {
                Ok(Ending::OnlyRead) => {}
                Err(Error::Unknown) => return Ok(Ending::Aborted),
                other => return other,
            }
        }
        let commit = move |update: &mut Update| {
            let decision = update.decision(id).after_commit();
            update.decide(id, decision);
            decision
        };
        let writers = self.writers.borrow().clone();
        let recall = Recall::of_all(writers.iter().map(|writer| &writer.recall).chain(&self.recall));
        let first_deadline = writers.iter().map(|writer| writer.deadline).min();
        let (began, mut in_doubt) = (self.shared.host().now(), false);
        let ending = loop {
            let Place { key: anchor, trail, .. } = self.tags[0].place();
            // It is not sent too late for any member. Once it has been, it is followed up for as long as one waits.
            let mut errand =
                self.errand().with_recall(Some(&recall).filter(|_| !(in_doubt && self.is_folded())));
            errand.deadline = if in_doubt { self.deadline } else { first_deadline.unwrap_or(leaves_by) };
            match errand.call([anchor], Needs::HEADER_ONLY, trail, commit).await {
                Ok(decision) => match decision.fate(in_doubt) {
                    Fate::Applied => break Ending::Committed,
                    Fate::Dropped => break Ending::Aborted,
                    Fate::Unknown => return Err(Error::Unknown),
                },
                Err(LAPSED) if in_doubt => break self.withdraw(id).await?,
                Err(Error::Unknown) if self.errand().time_left().is_ok() => in_doubt = true,
                Err(error) => return Err(if in_doubt { Error::Unknown } else { error }),
            }
        };
        match ending {
            Ending::Committed => self.shared.note_commit(self.shared.host().now() - began),
            _ => recall.note_all_in_vain(),
        }
        Ok(ending)
    }

    /// For a commit that is in doubt, and may not be sent again, because a restore may have undone some of its intents.
    async fn withdraw(&self, id: TransactionId) -> Result<Ending, Error> {
        let abort = move |update: &mut Update| {
            let found = update.decision(id);
            update.decide(id, found.after_abort());
            found
        };
        let (errand, anchor) = (Errand::new(&self.shared, self.deadline), &self.tags[0].keys[..1]);
        match errand.repeatable(anchor, Needs::HEADER_ONLY, None, abort).await {
            Ok(Decision::Committed) => Ok(Ending::Committed),
            Ok(Decision::Pending) => Ok(Ending::Aborted),
            Ok(Decision::Absent) | Err(_) => Err(Error::Unknown),
        }
    }

    /// For a change that only reads. If its decision is still pending, its keys have been as it saw them until now.
    async fn confirm(&self, id: TransactionId) -> Result<Ending, Error> {
        let look = move |update: &mut Update| update.decision(id);
        let decision = self.errand().call([self.tags[0].place().key], Needs::HEADER_ONLY, None, look).await?;
        Ok(if decision == Decision::Pending { Ending::OnlyRead } else { Ending::Aborted })
    }

    /// Starts a task that removes all that an attempt has left. It has a timeout of its own.
    pub(super) fn tidy_up(&self, &Attempt { id, ref staged, ref decision_note, .. }: &Attempt, fate: Fate) {
        let (shared, timeline, is_spread) = (self.shared.clone(), self.timeline.get(), self.is_spread());
        let place = |(tag, changes): (&Tag, &Option<Arc<[KeyChange]>>)| {
            let staged =
                changes.as_ref().map(|it| short_values(&tag.keys, if is_spread { it } else { &[] }))?;
            Some(Place { staged, ..tag.place() })
        };
        let others = self.tags.iter().zip(&*staged.borrow()).skip(1).filter_map(place).collect();
        let anchor = (self.tags[0].place(), decision_note.clone());
        let deadline = shared.host().now() + shared.timeout;
        self.shared.spawn_awaited(async move {
            let errand = Errand::new(&shared, deadline).spread(is_spread);
            _ = errand.follow((id, timeline), fate, anchor, others).await;
        });
    }
}
