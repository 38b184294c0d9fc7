//! Runs a caller's update until a run counts, and starts the work that it leaves.
//!
//! Each job replaces the top of the tree, and a write must run on the latest. If it went to the back of the line after each
//! fetch, there could be another top every time that it got to the front. So it [keeps its turn](keep_turn).

use std::any::Any;
use std::cell::RefCell;
use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use fabric::Time;
use futures::future::{LocalBoxFuture, select, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Bucket, tag};
use replica::{Claim, Retry};
use tree::Miss;

use super::hidden::{GONE, Hidden, Shelf};
use super::{chores, steward, sweep, tether};
use crate::error::Error;
use crate::intents::meet::Errand;
use crate::intents::submit;
use crate::recall::Recall;
use crate::shared::Shared;
use crate::transaction::{self, Reading};
use crate::types::CALL_KEYS_MAX;
use crate::update::collection::Collection;
use crate::update::desk::{Desk, Setback};
use crate::update::{LAPSED, MOVED, Needs, Sequel, Update};
use crate::write::call::Origin;
use crate::write::once::Terms;

/// A call gives way to the server that runs the jobs until so many of its runs have been void.
const VOID_RUNS_BORNE: u32 = 2;
/// A call renews its claim for up to this long, or for twice its wait so far. That is enough for a few paths without a cache.
const FETCH_ROUND_TRIPS: u32 = 32;
const LAPSES_AT_ONCE: usize = 32;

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
    let (desk, mut began) = (Desk::new(&shared.stock), shared.host().now());
    let mut void_runs = 0;
    loop {
        let (own_desk, own_change) = (desk.clone(), change.clone());
        let run = move |update: &mut Update| update.run_at(&own_desk, &mut *own_change.borrow_mut());
        let waited = if void_runs > 0 { shared.host().now() - began } else { Duration::ZERO };
        let ran = once(shared, keys, reading, (deadline, recall), waited, run).await;
        // The call may have failed because it saw a field gone, and has undone that with its own changes.
        if matches!(ran, Err(Error::Invalid(_) | Error::Full)) && !desk.lapsed.borrow().is_empty() {
            Box::pin(store_lapses(&hidden, &desk)).await?;
        }
        let (output, sequel) = ran?;
        desk.unswept.take().into_iter().for_each(|key| sweep::summon(shared, key, remove_lapsed));
        let Some((setbacks, before)) = follow_up(&hidden, sequel) else { return Ok(output) };
        drop(output);
        keys = before.all_keys();
        void_runs += 1;
        if void_runs > VOID_RUNS_BORNE && press(&hidden, &desk, &setbacks) {
            continue;
        }
        let has_only_missed = setbacks.iter().all(|setback| matches!(setback, Setback::Miss(..)));
        // If it had to wait for a job after this, that would take away what it has fetched.
        desk.is_pressed.update(|is_pressed| is_pressed || has_only_missed);
        let bucket = shared.locate(&keys[0]).0;
        // It may be a reader, which needs no turn. But that does not come back, and its server neither races nor runs jobs.
        let writes =
            || shared.hot.has_rivals(shared.context(), bucket) || shared.stewards.is_at_work(&keys[0]);
        let needs_turn = desk.has_begun_change.get() && (void_runs > 1 || writes());
        // A transaction's claim would also hold up the intents that it has to wait for. It keeps only its age.
        let may_claim = before.parts().len() == 1 && has_only_missed;
        let turn = async {
            let _fetching = shared.begin_fetch();
            let _claim = if needs_turn && may_claim { keep_turn(shared, bucket, began).await } else { None };
            std::future::pending().await
        };
        let prepare = prepare(&hidden, &desk, setbacks, &before, &change);
        if let Some(answer) =
            Box::pin(async { select(pin!(prepare), pin!(turn)).await.factor_first().0 }).await?
        {
            return Ok(answer);
        }
        // To wait for a job is not to stand in line. All who have would come back ahead of a call that is fetching.
        if !has_only_missed {
            began = shared.host().now();
        }
    }
}

/// Deals with the setbacks of a void run, and with those of rehearsals on the state `before` it. A call that only reads has
/// its answer from those, whatever jobs do meanwhile.
async fn prepare(
    hidden: &Hidden,
    desk: &Desk,
    mut setbacks: Vec<Setback>,
    before: &Update,
    change: &AnyChange,
) -> Result<Option<Box<dyn Any>>, Error> {
    while !setbacks.is_empty() && overcome(hidden, desk, setbacks).await? {
        setbacks = match before.rehearse(&mut *change.borrow_mut())? {
            (Some(answer), _) => return Ok(Some(answer)),
            (None, setbacks) => setbacks,
        };
    }
    Ok(None)
}

/// One step of a [`sweep`].
fn remove_lapsed(shared: &Rc<Shared>, key: Bytes) -> LocalBoxFuture<'_, Result<bool, Error>> {
    let (keys, until) = (vec![key.clone()], (shared.host().now() + shared.timeout, None));
    let remove = move |update: &mut Update| update.remove_lapsed_fields(&key);
    Box::pin(async move { update(shared, keys, Reading::all, until, remove).await? })
}

/// Has each hash in which the call has seen fields lapse store that, in a write of its own.
async fn store_lapses(hidden: &Hidden, desk: &Desk) -> Result<(), Error> {
    let until = (hidden.deadline.expect("a call has a deadline"), None);
    let store = async |key: Bytes| {
        let desk = Desk::new(&hidden.shared.stock);
        desk.stages_lapses.set(true);
        loop {
            let (own_desk, named) = (desk.clone(), key.clone());
            let lapse = move |update: &mut Update| update.run_at(&own_desk, |it| it.lapse_fields(&named));
            let (lapsed, sequel) =
                once(&hidden.shared, vec![key.clone()], Reading::all, until, Duration::ZERO, lapse).await?;
            let Some((setbacks, _)) = follow_up(hidden, sequel) else { return lapsed.map(drop) };
            Box::pin(overcome(hidden, &desk, setbacks)).await?;
        }
    };
    let stored =
        stream::iter(desk.lapsed.take()).map(store).buffer_unordered(LAPSES_AT_ONCE).try_collect().await;
    // The caller's own change has not been applied.
    stored.map_err(|error| if error == Error::Unknown { Error::Unavailable } else { error })
}

/// Claims a bucket for a call that `began` then. Writers that have waited for less stand back, and so do the installs
/// of jobs. They soon pass over a claim that is not renewed, and that ends in time. So a long fetch fails nobody else.
async fn keep_turn(shared: &Shared, bucket: Bucket, began: Time) -> Option<Claim> {
    let host = shared.host();
    let longest = ((host.now() - began) * 2).max(shared.context().round_trip.get() * FETCH_ROUND_TRIPS);
    let (until, mut own) = (host.now() + longest.min(shared.timeout / 4), None);
    loop {
        let claims = Retry::new(&shared.node, bucket, began).step().ask_claims()?;
        claims.answered().await;
        let waited = host.now() - began;
        // Most of it stays on, while the call makes its way back to the bucket.
        if claims.found().is_none_or(|other| other.waited() <= waited) {
            own = Some(claims.make(waited, waited * 3 / 4));
        }
        if host.now() >= until {
            return own;
        }
        host.sleep(shared.context().round_trip.get() * 2).await;
    }
}

/// One write if the keys share a bucket, and otherwise one transaction. Its caller has `waited` before.
pub async fn once<T: 'static>(
    shared: &Rc<Shared>,
    mut keys: Vec<Bytes>,
    reading: impl Fn() -> Reading,
    until: (Time, Option<&Recall>),
    waited: Duration,
    change: impl FnMut(&mut Update) -> T + Clone + 'static,
) -> Result<T, Error> {
    let errand = Errand::new(shared, until.0);
    loop {
        // The write of one key follows that by itself.
        let (names, naming) =
            if keys.len() == 1 { (std::mem::take(&mut keys), None) } else { errand.names_of(&keys).await? };
        let mut change = change.clone();
        let change = move |update: &mut Update| update.go_by(&naming).then(|| change(update));
        match once_named(shared, names, &reading, until, waited, change).await {
            Err(MOVED) => Box::pin(errand.look_for_overflow(&keys)).await?,
            outcome => return Ok(outcome?.expect("a call fails unless its names hold")),
        }
    }
}

async fn once_named<T: 'static>(
    shared: &Rc<Shared>,
    keys: Vec<Bytes>,
    reading: impl FnOnce() -> Reading,
    (deadline, recall): (Time, Option<&Recall>),
    waited: Duration,
    change: impl FnMut(&mut Update) -> T + 'static,
) -> Result<T, Error> {
    let terms = Terms { needs: Needs::Values, origin: Origin::Write, deadline, recall, waited };
    if (1..=CALL_KEYS_MAX).contains(&keys.len()) && keys[1..].iter().all(|key| tag(key) == tag(&keys[0])) {
        return submit::run(shared, keys, terms, change).await;
    }
    match transaction::group(keys)? {
        mut tags if tags.len() == 1 => Box::pin(submit::run(shared, tags.remove(0), terms, change)).await,
        tags => {
            Box::pin(transaction::run(shared, tags, reading(), (waited, deadline), recall.cloned(), change))
                .await
        }
    }
}

/// See [`Server::update_slowly`](crate::Server::update_slowly).
pub async fn update_slowly<Seen, Thought, T>(
    shared: &Rc<Shared>,
    keys: Vec<Bytes>,
    reading: Reading,
    (waited, deadline, recall): (Duration, Time, Option<Recall>),
    look: impl Fn(&mut Update) -> Seen,
    think: impl AsyncFnOnce(Seen) -> Thought,
    change: impl FnOnce(&mut Update, Thought) -> T,
) -> Result<Option<T>, Error> {
    let hidden = Hidden { deadline: Some(deadline), ..Hidden::new(shared) };
    let errand = Errand::new(shared, deadline);
    let (names, naming) = errand.names_of(&keys).await?;
    let (desk, tags) = (Desk::new(&shared.stock), transaction::group(names)?);
    // Its keys are closed to every other write.
    desk.stages_lapses.set(true);
    let first_look = |update: &mut Update| {
        update.go_by(&naming);
        update.run_at(&desk, &look)
    };
    // A look that has lacked nodes may have seen fields that have lapsed.
    let think = async |(mut seen, mut sequel): (Seen, Option<Box<Sequel>>)| {
        while let Some(Sequel::Void(setbacks, mut before)) = sequel.map(|sequel| *sequel) {
            overcome(&hidden, &desk, setbacks).await?.then_some(()).ok_or(Error::Unavailable)?;
            (seen, sequel) = before.run_at(&desk, &look);
        }
        Ok(think(seen).await)
    };
    let change = |update: &mut Update, thought: Result<Thought, Error>| {
        update.go_by(&naming);
        thought.map(|thought| update.run_at(&desk, |update| change(update, thought)))
    };
    let terms = (waited, deadline, recall);
    let ran = transaction::run_slowly(shared, tags, reading, terms, first_look, think, change).await;
    if matches!(ran, Err(MOVED)) {
        return errand.look_for_overflow(&keys).await.map(|()| None);
    }
    let Some((output, sequel)) = ran?.transpose()? else { return Ok(None) };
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

/// Where another server runs the jobs, its own calls fill the backlog again after each. So this lets the call add to a longer
/// one than they may. Says whether that is new.
fn press(hidden: &Hidden, desk: &Desk, setbacks: &[Setback]) -> bool {
    let is_foreign =
        |it: &Setback| matches!(it, Setback::Backlog(key) if !hidden.shared.stewards.has_job(key));
    setbacks.iter().any(is_foreign) && !desk.is_pressed.replace(true)
}

/// Deals with the setbacks of a run. Says whether it is worth running again on the same state: it has only lacked nodes, and
/// those were still there.
async fn overcome(hidden: &Hidden, desk: &Desk, setbacks: Vec<Setback>) -> Result<bool, Error> {
    let mut misses: Vec<(Bytes, Rc<Collection>, Vec<Miss>)> = Vec::new();
    let (mut backlogs, mut moves, mut has_lapses) = (Vec::new(), Vec::new(), false);
    for setback in setbacks {
        match (setback, misses.last_mut()) {
            (Setback::Miss(_, collection, miss), Some(last)) if Rc::ptr_eq(&collection, &last.1) => {
                last.2.push(miss)
            }
            (Setback::Miss(key, collection, miss), _) => misses.push((key, collection, vec![miss])),
            (Setback::Backlog(key), _) => backlogs.push(await_job(hidden, key)),
            (Setback::Move { collection, from, to }, _) => moves.push(lead(hidden, collection, from, to)),
            (Setback::Lapse, _) => has_lapses = true,
        }
    }
    if has_lapses {
        desk.stages_lapses.set(true);
        Box::pin(store_lapses(hidden, desk)).await?;
    }
    let has_only_missed = backlogs.is_empty() && moves.is_empty() && !has_lapses;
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
