//! Several members of a hot key's [line](crate::transaction::line) in one transaction. To everybody else it is one like any other.
//!
//! It names the keys of them all, and its anchor is on the hot key's boxes, which each member needs anyway. Its change runs
//! the members one after another, each on its own keys alone, as those before it have left them. So they take effect in
//! that order, all at the commit, and nobody is answered before. Each that asks for the microsecond is told a later one.
//!
//! | what goes wrong | stays one member's trouble, because |
//! |---|---|
//! | its change fails or panics | its changes are dropped, and the error is its answer |
//! | its time is nearly up, or it is called off | the others run again without it |
//! | one of its keys does not answer, or a rival keeps that | the attempt is aborted, and it is set aside |
//! | one of its keys refuses | the attempt is aborted, and it gets a turn in less company, and in the end alone |
//!
//! An attempt that lacks an intent never commits, for that intent may yet land. The next one has another id.

use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;

use super::{Coordinator, FEW_TAGS, Run, STALLED, directory_of, sort_into_tags};
use crate::error::Error;
use crate::shared::Shared;
use crate::transaction::member::{Answer, Member, News, Reading};
use crate::update::{Directory, Excerpt, KeyChange, Layers, MOVED};

/// The thread's other work has a chance whenever members have run for this long.
const YIELD_EVERY: Duration = Duration::from_micros(500);
/// Members that may be to blame for an error go on in this many transactions.
const SPLIT_INTO: usize = 4;

/// What each member has answered. `None` if it was left out.
type Answers = Vec<Option<Answer>>;

/// Where one member's keys are among those of the transaction.
struct Seat {
    /// For each of its tags the number, and the places of its keys there.
    tags: Vec<(usize, Vec<usize>)>,
    directory: Rc<Directory>,
}

/// Takes the turn of `members`, who all need the boxes of `hot_key`, and unfolds each in the end.
pub async fn run(shared: Rc<Shared>, hot_key: Bytes, mut members: Vec<Rc<Member>>) {
    let (lines, host) = (&shared.lines, shared.host());
    let (began, timeout) = (host.now(), members.iter().map(|member| member.timeout()).max());
    // Nobody new is taken in, or there could be another to blame each time.
    while !members.is_empty() {
        let (coordinator, seats) = Coordinator::of_members(&shared, &hot_key, &members);
        let change = async |read: &[Excerpt]| coordinator.apply_members(&members, &seats, read).await;
        let outcome = pin!(coordinator.take_turn(&members, None, &change)).await;
        let is_writer = |member| coordinator.writers.borrow().iter().any(|writer| Rc::ptr_eq(writer, member));
        let answers = match outcome {
            Ok(answers) => answers,
            // What the others have seen may never have been. But they have changed nothing, and may run again.
            Err(Error::Unknown) => {
                members.iter().map(|member| is_writer(member).then_some(Err(Error::Unknown))).collect()
            }
            Err(error) => {
                members = coordinator.dismiss_some(members, error);
                continue;
            }
        };
        shared.context().stats().transactions_folded += answers.iter().flatten().count() as u64;
        members
            .drain(..)
            .zip(answers)
            .for_each(|(member, answer)| lines.unfold(&member, answer.map(News::Answer)));
    }
    lines.note_turn(&hot_key, host.now() - began, timeout.unwrap_or_default());
}

pub fn share_boxes(shared: &Shared, one: &[u8], other: &[u8]) -> bool {
    let map = shared.node.map();
    let boxes = |key| {
        BTreeSet::from_iter(map.partition(map.locate(key).0.partition).active_boxes().map(|id| id.index()))
    };
    one == other || boxes(one) == boxes(other)
}

impl Coordinator {
    fn of_members(shared: &Rc<Shared>, hot_key: &Bytes, members: &[Rc<Member>]) -> (Coordinator, Vec<Seat>) {
        let mut tags = sort_into_tags(members.iter().flat_map(|member| member.keys()).cloned().collect());
        let near = || tags.iter().position(|keys| share_boxes(shared, hot_key, &keys[0]));
        let hot = tags.iter().position(|keys| keys.contains(hot_key)).or_else(near).unwrap_or(0);
        // Among few keys all may be hot. Rivals then wait for each other least if all go in the same order.
        if tags.len() > FEW_TAGS || !share_boxes(shared, hot_key, &tags[0][0]) {
            tags[..=hot].rotate_right(1);
        }

        let payers = members.to_vec();
        let may_keep =
            move |bytes| payers.iter().rfind(|it| !it.has_ended()).is_some_and(|it| it.may_keep(bytes));
        let values = members.iter().any(|member| member.reads_values);
        let reading = Reading { values, may_keep: Box::new(may_keep), ..Reading::all() };
        let deadline = members.iter().map(|member| member.deadline).max().expect("there are members");
        let oldest = members.iter().min_by_key(|member| member.began).expect("there are members");
        let began_ms = members.iter().map(|member| member.began_ms).min().expect("there are members");
        let mut coordinator = Coordinator::new(shared, tags, reading, deadline);
        (coordinator.began, coordinator.began_ms) = (oldest.began, began_ms);
        coordinator.waited = members.iter().map(|member| member.waited).max().unwrap_or_default();

        let seats = Vec::from_iter(members.iter().map(|member| coordinator.seat_of(member)));
        coordinator.tags_of_members =
            seats.iter().map(|seat| seat.tags.iter().map(|tag| tag.0).chain([0]).collect()).collect();
        (coordinator, seats)
    }

    fn seat_of(&self, member: &Member) -> Seat {
        let locate = |keys: &Vec<Bytes>| {
            let number = self.directory[&keys[0]];
            let place = |key| self.tags[number].keys.binary_search(key).expect("the transaction names it");
            (number, keys.iter().map(place).collect())
        };
        Seat { tags: member.tags.iter().map(locate).collect(), directory: directory_of(&member.tags) }
    }

    async fn apply_members(&self, members: &[Rc<Member>], seats: &[Seat], read: &[Excerpt]) -> Run<Answers> {
        let (host, now, mut stamp) = (self.shared.host(), self.agreed_time().await, None);
        let mut layers = Vec::from_iter(read.iter().map(|excerpt| Layers::on(excerpt, host.random())));
        let (mut answers, mut writers) = (Answers::new(), Vec::new());
        let mut supersedes = false;
        let (mut rests_on_time, mut yields_at) = (false, host.now() + YIELD_EVERY);
        for (member, Seat { tags, directory }) in members.iter().zip(seats) {
            if host.now() > yields_at {
                host.yield_now().await;
                yields_at = host.now() + YIELD_EVERY;
            }
            if self.is_late(member) || !tags.iter().all(|&(number, _)| layers[number].has_version_left()) {
                answers.push(None);
                continue;
            }
            let own = Vec::from_iter(tags.iter().map(|(number, places)| layers[*number].excerpt(places)));
            let run = Run::of(&own, directory, now.after(stamp), |update| member.change(update));
            member.puts.set(run.puts());
            supersedes |= run.supersedes;
            // The last write of a key gets another version when it is applied, so nobody may be told this one.
            let leaves_a_write_last = tags.iter().enumerate().any(|(tag, (number, places))| {
                let keeps =
                    |key: usize| run.changes.as_ref().is_none_or(|it| it[tag][key] == KeyChange::Keep);
                places
                    .iter()
                    .enumerate()
                    .any(|(key, &place)| keeps(key) && layers[*number].has_changed(place))
            });
            if member.tells_versions && leaves_a_write_last {
                // One that only reads may come before all the others instead.
                let as_read = Vec::from_iter(tags.iter().map(|(number, places)| read[*number].part(places)));
                let first = (!run.writes())
                    .then(|| Run::of(&as_read, directory, now, |update| member.change(update)))
                    .filter(|first| !first.writes());
                rests_on_time |= first.as_ref().is_some_and(|first| first.rests_on_time);
                answers.push(first.map(|first| first.output));
                continue;
            }
            if let Some(changes) = &run.changes {
                tags.iter().zip(changes).for_each(|((number, places), it)| layers[*number].add(places, it));
                writers.push(member.clone());
            }
            rests_on_time |= run.rests_on_time;
            stamp = stamp.max(run.stamp);
            answers.push(Some(run.output));
        }
        let changes = (!writers.is_empty()).then(|| layers.into_iter().map(Layers::into_changes).collect());
        members
            .last()
            .inspect(|member| self.shared.lines.note_run(member, changes.is_some() || stamp.is_some()));
        self.writers.replace(writers);
        Run { output: Ok(answers), changes, stamp, rests_on_time, supersedes }.within_limit()
    }

    /// After an `error` that has changed nothing. Unfolds at least one of `members`, and returns the others.
    fn dismiss_some(&self, members: Vec<Rc<Member>>, error: Error) -> Vec<Rc<Member>> {
        let mut is_blamed = Vec::from_iter(self.members_held_up());
        if error == Error::Unavailable && members.iter().any(|member| self.is_late(member)) {
            is_blamed = members.iter().map(|member| self.is_late(member)).collect();
        }
        if error == Reading::REFUSED || !is_blamed.contains(&true) {
            is_blamed.fill(true);
        }
        // Each try in a full pool may wait for room.
        let lacks_room = matches!(error, Error::Full | Error::Reclaiming);
        let blamed = is_blamed.iter().filter(|&&is_blamed| is_blamed).count();
        let mut others = Vec::new();
        for (member, is_blamed) in members.into_iter().zip(is_blamed) {
            if !is_blamed {
                others.push(member);
            } else if error == MOVED {
                self.shared.lines.unfold(&member, Some(News::Answer(Err(MOVED))));
            } else if error == STALLED {
                // Only alone does it wait for long enough to get past rivals that keep coming.
                member.company_max.update(|most| most.div_ceil(SPLIT_INTO * SPLIT_INTO));
                self.shared.lines.unfold(&member, Some(News::SetAside));
            } else {
                member.company_max.set(if lacks_room { 1 } else { blamed.div_ceil(SPLIT_INTO) });
                self.shared.lines.unfold(&member, None);
            }
        }
        others
    }
}
