//! Runs a caller's update until a run counts, and starts the work that it leaves.

use std::any::Any;
use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use futures::future::try_join_all;
use layout::tag;
use tree::Miss;

use super::halt::Halt;
use super::hidden::{GONE, Hidden, Shelf};
use super::{chores, steward, tether};
use crate::call::Origin;
use crate::collection::Collection;
use crate::desk::{Desk, Setback};
use crate::error::Error;
use crate::once::Terms;
use crate::recall::Recall;
use crate::shared::Shared;
use crate::submit;
use crate::transaction::{self, Reading};
use crate::types::TAG_KEYS_MAX;
use crate::update::{LAPSED, Needs, Sequel, Update};

/// A call gives way to the jobs of other servers until so many of its runs have been void, rehearsals included.
const VOID_RUNS_BORNE: u32 = 2;

/// See [`Server::update`](crate::Server::update).
pub async fn update<T: 'static>(
    shared: &Rc<Shared>,
    keys: Vec<Bytes>,
    reading: impl Fn() -> Reading,
    until: (Time, Option<&Recall>),
    mut change: impl FnMut(&mut Update) -> T + 'static,
) -> Result<T, Error> {
    let change = move |update: &mut Update| Box::new(change(update)) as Box<dyn Any>;
    let output = run(shared, keys, &reading, until, Rc::new(RefCell::new(change))).await?;
    Ok(*output.downcast().expect("the change has returned it"))
}

/// A change with no type of its own. Otherwise all this would be compiled again for each closure.
type AnyChange = Rc<RefCell<dyn FnMut(&mut Update) -> Box<dyn Any>>>;

async fn run(
    shared: &Rc<Shared>,
    mut keys: Vec<Bytes>,
    reading: &dyn Fn() -> Reading,
    (deadline, recall): (Time, Option<&Recall>),
    change: AnyChange,
) -> Result<Box<dyn Any>, Error> {
    let hidden = Hidden { deadline: Some(deadline), ..Hidden::new(shared) };
    let (desk, mut void_runs, mut halts) = (Desk::new(&shared.stock), 0, Vec::new());
    loop {
        let (own_desk, own_change) = (desk.clone(), change.clone());
        let run = move |update: &mut Update| update.run_at(&own_desk, &mut *own_change.borrow_mut());
        let (output, sequel) = once(shared, keys, reading, (deadline, recall), run).await?;
        let Some((mut setbacks, before)) = follow_up(&hidden, sequel) else { return Ok(output) };
        drop(output);
        loop {
            // A call that only reads has its answer from the rehearsals, whatever jobs do meanwhile.
            if void_runs >= VOID_RUNS_BORNE && desk.has_begun_change.get() {
                Box::pin(press(&hidden, &desk, &mut setbacks, &mut halts)).await;
            }
            void_runs += u32::from(!setbacks.is_empty());
            if setbacks.is_empty() || !Box::pin(overcome(&hidden, &desk, setbacks)).await? {
                break;
            }
            setbacks = match before.rehearse(&mut *change.borrow_mut())? {
                (Some(answer), _) => return Ok(answer),
                (None, setbacks) => setbacks,
            };
        }
        keys = before.all_keys();
    }
}

/// One write if the keys share a bucket, and otherwise one transaction.
pub async fn once<T: 'static>(
    shared: &Rc<Shared>,
    keys: Vec<Bytes>,
    reading: impl FnOnce() -> Reading,
    (deadline, recall): (Time, Option<&Recall>),
    change: impl FnMut(&mut Update) -> T + 'static,
) -> Result<T, Error> {
    let terms = Terms { needs: Needs::Values, origin: Origin::Write, deadline, recall, hold: None };
    if (1..=TAG_KEYS_MAX).contains(&keys.len()) && keys[1..].iter().all(|key| tag(key) == tag(&keys[0])) {
        return submit::run(shared, keys, terms, change).await;
    }
    match transaction::group(keys)? {
        mut tags if tags.len() == 1 => Box::pin(submit::run(shared, tags.remove(0), terms, change)).await,
        tags => Box::pin(transaction::run(shared, tags, reading(), deadline, recall.cloned(), change)).await,
    }
}

/// See [`Server::update_slowly`](crate::Server::update_slowly).
pub async fn update_slowly<Seen, Thought, T>(
    shared: &Rc<Shared>,
    keys: Vec<Bytes>,
    reading: Reading,
    (waited, deadline, recall): (Duration, Time, Option<Recall>),
    look: impl FnOnce(&mut Update) -> Seen,
    think: impl AsyncFnOnce(Seen) -> Thought,
    change: impl FnOnce(&mut Update, Thought) -> T,
) -> Result<Option<T>, Error> {
    let hidden = Hidden { deadline: Some(deadline), ..Hidden::new(shared) };
    let (desk, tags) = (Desk::new(&shared.stock), transaction::group(keys)?);
    let look = |update: &mut Update| update.run_at(&desk, look).0;
    let change = |update: &mut Update, thought| update.run_at(&desk, |update| change(update, thought));
    let ran =
        transaction::run_slowly(shared, tags, reading, (waited, deadline, recall), look, think, change).await;
    let Some((output, sequel)) = ran? else { return Ok(None) };
    let Some((setbacks, _)) = follow_up(&hidden, sequel) else { return Ok(Some(output)) };
    overcome(&hidden, &desk, setbacks).await.map(|_| None)
}

/// Starts the chores of a run that has committed. Of a void run it returns the setbacks, and what it began with.
pub fn follow_up(hidden: &Hidden, sequel: Option<Box<Sequel>>) -> Option<(Vec<Setback>, Box<Update>)> {
    match *sequel? {
        Sequel::Void(setbacks, before) => Some((setbacks, before)),
        Sequel::Chores { due, dropped } => {
            due.iter().for_each(|key| drop(steward::summon(&hidden.shared, key)));
            dropped.into_iter().for_each(|collection| chores::demolish(hidden, collection));
            None
        }
    }
}

/// Where another server runs the jobs, its own calls come first after each. So this halts those trees, and lets the call add
/// to a longer backlog than others may.
async fn press(hidden: &Hidden, desk: &Desk, setbacks: &mut Vec<Setback>, halts: &mut Vec<Halt>) {
    let (is_foreign, was_pressed) =
        (|key: &Bytes| !hidden.shared.stewards.has_job(key), desk.is_pressed.get());
    let halted_before = halts.len();
    for setback in &*setbacks {
        match setback {
            Setback::Miss(key, collection, _)
                if collection.root.listing().is_some()
                    && is_foreign(key)
                    && !halts.iter().any(|halt| halt.key == key) =>
            {
                desk.is_pressed.set(true);
                halts.push(Halt::new(hidden, key).await);
            }
            Setback::Backlog(key) if is_foreign(key) => desk.is_pressed.set(true),
            _ => {}
        }
    }
    if desk.is_pressed.get() != was_pressed || halts.len() > halted_before {
        // They are those of a state that is out of date.
        setbacks.clear();
    } else if setbacks.iter().any(|setback| matches!(setback, Setback::Backlog(_))) {
        halts.clear();
    }
}

/// Deals with the setbacks of a run. Says whether it is worth running again on the same state: it has only lacked nodes, and
/// those were still there.
async fn overcome(hidden: &Hidden, desk: &Desk, setbacks: Vec<Setback>) -> Result<bool, Error> {
    let mut misses: Vec<(Bytes, Rc<Collection>, Vec<Miss>)> = Vec::new();
    let (mut backlogs, mut moves) = (Vec::new(), Vec::new());
    for setback in setbacks {
        match (setback, misses.last_mut()) {
            (Setback::Miss(_, collection, miss), Some(last)) if Rc::ptr_eq(&collection, &last.1) => {
                last.2.push(miss)
            }
            (Setback::Miss(key, collection, miss), _) => misses.push((key, collection, vec![miss])),
            (Setback::Backlog(key), _) => backlogs.push(await_job(hidden, key)),
            (Setback::Move { collection, from, to }, _) => moves.push(lead(hidden, collection, from, to)),
        }
    }
    let has_only_missed = backlogs.is_empty() && moves.is_empty();
    let fetch = async |(key, collection, misses): &(Bytes, Rc<Collection>, Vec<Miss>)| match hidden
        .follow(&collection.sites, &collection.root, misses, &desk.pins)
        .await
    {
        Err(GONE) if hidden.still_has_nodes_of(key, collection).await? => Err(Error::Corrupt),
        Err(GONE) => Ok(false),
        fetched => fetched.map(|()| true),
    };
    let all = futures::try_join!(
        try_join_all(misses.iter().map(fetch)),
        try_join_all(backlogs),
        try_join_all(moves)
    );
    match all {
        Ok(_) if hidden.deadline.is_some_and(|deadline| hidden.shared.host().now() >= deadline) => {
            Err(Error::Unavailable)
        }
        Ok((found, ..)) => Ok(has_only_missed && !found.contains(&false)),
        // The caller's own change has not been sent.
        Err(Error::Unknown | LAPSED) => Err(Error::Unavailable),
        Err(error) => Err(error),
    }
}

/// Waits until the backlog at `key` may have shrunk.
async fn await_job(hidden: &Hidden, key: Bytes) -> Result<(), Error> {
    let (office, host) = (steward::summon(&hidden.shared, &key), hidden.shared.host());
    office.is_awaited.set(true);
    let time_left =
        hidden.deadline.map_or(hidden.shared.timeout, |deadline| deadline.saturating_sub(host.now()));
    let has_news = host.timeout(time_left, office.progress.next()).await.is_some();
    match office.failure.get() {
        Some(lasting @ (Error::Full | Error::Corrupt | Error::Invalid(_))) => Err(lasting),
        _ if has_news => Ok(()),
        _ => Err(Error::Unavailable),
    }
}

/// Lets a collection move to another key.
async fn lead(hidden: &Hidden, collection: Rc<Collection>, from: Bytes, to: Bytes) -> Result<(), Error> {
    for &site in &collection.sites {
        tether::tie(hidden, site, collection.moves, &from, Some(&to)).await?;
        let lead = (site.id, collection.moves + 1, Bytes::copy_from_slice(&to));
        hidden.shared.stock.keep_lead(lead, hidden.timeline);
    }
    Ok(())
}
