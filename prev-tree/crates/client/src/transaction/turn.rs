//! One caller's update across tags, from its start to its answer: a first look, the wait in [line](crate::transaction::line), and
//! then a transaction of its own or a [folded](super::fold) one.

use std::any::Any;
use std::ops::ControlFlow;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use futures::channel::oneshot;
use futures::future::select;

use super::{Coordinator, FirstRun, Run, began_ms, fold};
use crate::error::Error;
use crate::recall::Recall;
use crate::shared::Shared;
use crate::transaction::member::{Answer, AnyChange, Member, News, Reading};
use crate::update::{Excerpt, LAPSED, Update};

/// After this many turns of one line, a break of so many round trips gives other servers a chance.
const STREAK_MAX: usize = 6;
const BREAK_ROUND_TRIPS: u32 = 12;
/// A first look that rivals hold up ends after this share of the timeout, if its keys have a line.
const LOOK_SHARE: u32 = 32;

/// Runs `change` on the keys of several `tags`. Its caller has `waited` in earlier ones. It has a task of its own, so it goes on if its caller does not wait.
pub async fn run<T: 'static>(
    shared: &Rc<Shared>,
    tags: Vec<Vec<Bytes>>,
    reading: Reading,
    (waited, deadline): (Duration, Time),
    recall: Option<Recall>,
    mut change: impl FnMut(&mut Update) -> T + 'static,
) -> Result<T, Error> {
    let change: AnyChange = Box::new(move |update| Box::new(change(update)));
    let began = (shared.host().now(), began_ms(shared, waited));
    let member = Member::new(tags, (reading, change), began, (waited, deadline), recall);
    let output = start(shared, member).await.unwrap_or(Err(Error::Unknown))?;
    Ok(*output.downcast().expect("the change has returned it"))
}

fn start(shared: &Rc<Shared>, member: Member) -> oneshot::Receiver<Answer> {
    let (sender, receiver) = oneshot::channel();
    let mut caller = Caller { shared: shared.clone(), member: Rc::new(member), was_held_up: false };
    shared.context().stats().transactions += 1;
    shared.spawn_awaited(async move {
        let answer = loop {
            let answer = caller.answer().await;
            caller.shared.lines.leave(&caller.member);
            match answer {
                Err(Reading::REFUSED) => match Box::pin(caller.coordinator().check_length()).await {
                    Ok(()) => {}
                    Err(error) => break Err(error),
                },
                answer => break answer.map_err(|error| caller.explain(error)),
            }
        };
        caller.member.end();
        _ = sender.send(answer);
    });
    receiver
}

struct Caller {
    shared: Rc<Shared>,
    member: Rc<Member>,
    /// It has at some time waited for a rival, or in vain for room.
    was_held_up: bool,
}

/// A coordinator for one member, and the run that it has made before it had the turn.
type Look = Box<(Coordinator, FirstRun<Box<dyn Any>>)>;

impl Caller {
    fn coordinator(&self) -> Coordinator {
        let (member, payer) = (&self.member, self.member.clone());
        let may_keep = Box::new(move |bytes| payer.may_keep(bytes));
        let reading = Reading { values: member.reads_values, may_keep, ..Reading::all() };
        Coordinator {
            began: member.began,
            began_ms: member.began_ms,
            waited: member.waited,
            writers: vec![member.clone()].into(),
            ..Coordinator::new(&self.shared, member.tags.clone(), reading, member.deadline)
        }
    }

    /// In a full pool a writer's time goes in waiting for room, and for rivals that do. Whichever of its calls then has too
    /// little time knows nothing of that. Each of these errors says that nothing was applied.
    fn explain(&self, error: Error) -> Error {
        let is_late = matches!(error, Error::Unavailable | Error::Reclaiming) && self.was_held_up;
        let is_full = self.shared.was_full_at.get().is_some_and(|at| at >= self.member.began);
        if is_late && is_full && self.member.puts.get() { Error::Full } else { error }
    }

    async fn answer(&mut self) -> Answer {
        let (shared, member) = (self.shared.clone(), self.member.clone());
        let (lines, host) = (&shared.lines, shared.host());
        let time_left = || member.deadline.saturating_sub(host.now());
        let mut looks_first = !(member.may_write && lines.have_writer(&member));
        loop {
            let mut look = None;
            if std::mem::take(&mut looks_first) {
                match Box::pin(self.look()).await {
                    ControlFlow::Break(answer) => return answer,
                    ControlFlow::Continue(first) => look = first,
                }
            }
            if !member.is_in_line.get() {
                let gap = shared.context().round_trip.get() * BREAK_ROUND_TRIPS / STREAK_MAX as u32;
                if lines.refuse(&member, host.now(), gap) {
                    return Err(Error::Unavailable);
                }
                lines.join(&member);
            }
            if !lines.is_first(&member) {
                (look, self.was_held_up) = (None, true);
            }
            match host.timeout(time_left(), lines.news(&member)).await {
                None if member.recall.call_off() => return Err(Error::Unavailable),
                None => return Err(if member.is_folded.get() { Error::Unknown } else { Error::Unavailable }),
                Some(News::Answer(answer)) => return answer,
                // It comes back once its keys can be read.
                Some(News::SetAside) => looks_first = true,
                Some(News::Turn) if look.is_none() && self.lead().await? => {}
                Some(News::Turn) => return Box::pin(self.go_alone(look)).await,
            }
        }
    }

    /// Breaks with the answer if that needs no turn.
    async fn look(&mut self) -> ControlFlow<Answer, Option<Look>> {
        let coordinator = self.coordinator();
        // Among writers, a place in their next transaction is quicker than more looks.
        let gives_up = async {
            let Caller { shared, member, .. } = &*self;
            shared.host().sleep(member.timeout() / LOOK_SHARE).await;
            while !(coordinator.progress.was_held_up.get() && shared.lines.have_writer(member)) {
                shared.host().sleep(shared.context().suspect_after()).await;
            }
            Err(Error::Unknown)
        };
        let change = async |read: &[Excerpt]| self.apply(&coordinator, read).await;
        let outcome = select(pin!(coordinator.in_order(coordinator.read_and_run(&change))), pin!(gives_up))
            .await
            .factor_first()
            .0;
        self.was_held_up |= coordinator.progress.was_held_up.get();
        match outcome {
            Ok(outcome) => outcome.map_continue(|run| Some(Box::new((coordinator, run)))),
            Err(Error::Unknown | LAPSED) => ControlFlow::Continue(None),
            Err(error) => ControlFlow::Break(Err(error)),
        }
    }

    async fn apply(&self, coordinator: &Coordinator, excerpts: &[Excerpt]) -> Run<Box<dyn Any>> {
        let now = coordinator.agreed_time().await;
        let run = Run::of(excerpts, &coordinator.directory, now, |update| self.member.change(update));
        self.member.puts.set(run.puts());
        self.shared.lines.note_run(&self.member, run.writes());
        run
    }

    /// Begins its turn. Returns whether it has started a folded transaction.
    async fn lead(&self) -> Result<bool, Error> {
        let Caller { shared, member, .. } = self;
        let (host, round_trip) = (shared.host(), shared.context().round_trip.get());
        let line = shared.lines.longest(member).expect("it has the turn");
        // Otherwise each turn of a long line could go to those who have no time left for it.
        if line.members > 1 && member.is_late_at(host.now() + line.crowded_turn, round_trip) {
            return Err(Error::Unavailable);
        }
        if line.turns > 0 && line.turns.is_multiple_of(STREAK_MAX) {
            let time_left = member.deadline.saturating_sub(host.now());
            host.sleep((round_trip * BREAK_ROUND_TRIPS).min(time_left / 4)).await;
        }
        let is_near = |key: &Bytes| fold::share_boxes(shared, &line.key, key);
        let Some(members) = shared.lines.fold(&line.key, host.now(), is_near) else { return Ok(false) };
        shared.spawn_awaited(fold::run(shared.clone(), line.key, members));
        Ok(true)
    }

    async fn go_alone(&mut self, look: Option<Look>) -> Answer {
        let (lines, host) = (&self.shared.lines, self.shared.host());
        let (coordinator, first_run) = look.map(|look| *look).unzip();
        let (coordinator, began) = (coordinator.unwrap_or_else(|| self.coordinator()), host.now());
        first_run.iter().for_each(|(_, run)| lines.note_run(&self.member, run.writes()));
        let change = async |read: &[Excerpt]| self.apply(&coordinator, read).await;
        let answer = coordinator.take_turn(std::slice::from_ref(&self.member), first_run, &change).await;
        lines
            .longest(&self.member)
            .inspect(|line| lines.note_turn(&line.key, host.now() - began, self.member.timeout()));
        self.was_held_up |= coordinator.progress.was_held_up.get();
        answer
    }
}
