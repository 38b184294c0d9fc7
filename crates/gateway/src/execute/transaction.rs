//! WATCH, MULTI and EXEC. A transaction is one update, so it applies whole or not at all, and
//! no lock is held while the client thinks.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use client::{Database, ValueKind, Version};
use fabric::Time;
use futures::{StreamExt, TryStreamExt, stream};

use crate::commands::scripts::Binding;
use crate::commands::{
    Action, Request, check_subcommand, check_supported, config, databases, local, needs_of, rights,
};
use crate::draft::Draft;
use crate::execute::{Group, group_by_tag};
use crate::execute::{functions, script_command, slow_lane};
use crate::limits::backlog::Refused;
use crate::lua::script_cache::{CacheDraft, keep_source};
use crate::resp::reply::{Answer, Reply};
use crate::resp::request::fits;
use crate::resp::switches::Switches;
use crate::resp::words::{footprint_bytes, parse_integer};
use crate::store::session::Session;
use crate::store::{Access, Footprint, Store, distinct};
use crate::users::Context;

/// They all run without a pause, on a thread that other clients share.
const COMMANDS_MAX: usize = 16_384;
const WATCHES_MAX: usize = 256;
/// WATCH reads this many tags at a time.
const TAGS_AT_ONCE: usize = 8;
/// The pauses between these tries come to 14 ms.
const WITNESS_TRIES_MAX: u32 = 9;
const WITNESS_PAUSE: Duration = Duration::from_micros(100);

/// What WATCH has seen of a key.
struct Witness {
    version: Version,
    /// Only its root tells a job's write from a command's, so EXEC must read that.
    is_collection: bool,
}

impl Footprint for Witness {
    fn footprint_bytes(&self) -> usize {
        size_of::<Witness>()
    }
}

#[derive(Default)]
pub struct Transaction {
    watches: Watches,
    /// Present between MULTI and EXEC.
    queue: Option<Queue>,
}

#[derive(Default)]
struct Watches {
    witnesses: BTreeMap<Bytes, Witness>,
    /// [`Shared::pools_left`](crate::shared::Shared::pools_left) before the first was read.
    pools_left: Option<usize>,
    held_bytes: usize,
    /// What EXEC answers because a WATCH failed. A pipelining client has sent EXEC before it learns of that.
    verdict: Option<Reply>,
}

#[derive(Default)]
struct Queue {
    requests: Vec<Request>,
    words: usize,
    held_bytes: usize,
    spoiled: bool,
    /// Redis would have refused one of its commands too.
    is_faulty: bool,
    /// So it would, be it for a command that neither knows, or for the rights of its user.
    fails_in_redis: bool,
    /// Those of all its commands, even if it has dropped them.
    switches: Switches,
    sets_events: bool,
    /// Present once it has a command that [switches](crate::commands::Command::switches): the database of the next one.
    switched_to: Option<Database>,
}

impl Queue {
    fn spoil(&mut self, error: &Reply) {
        self.spoiled = true;
        self.is_faulty |= error.is_wrong_arity();
        self.fails_in_redis |= self.is_faulty;
        self.empty();
    }

    /// Drops the commands of a transaction that will not run. If it would in Redis, their scripts stay known.
    fn empty(&mut self) {
        let requests = std::mem::take(&mut self.requests);
        requests.iter().filter(|_| !self.is_faulty).for_each(|request| keep_source(&request.words));
        (self.words, self.held_bytes) = (0, 0);
    }
}

impl Transaction {
    pub fn is_open(&self) -> bool {
        self.queue.is_some()
    }

    pub fn queued(&self) -> &[Request] {
        self.queue.as_ref().map_or(&[], |queue| &queue.requests)
    }

    pub fn switched_to(&self) -> Option<Database> {
        self.queue.as_ref()?.switched_to
    }

    pub fn switches(&self) -> Switches {
        self.queue.as_ref().map(|queue| queue.switches).unwrap_or_default()
    }

    pub fn held_bytes(&self) -> usize {
        self.watches.held_bytes + self.queue.as_ref().map_or(0, |queue| queue.held_bytes)
    }

    pub fn begin(&mut self) -> Answer {
        if self.is_open() {
            return Err(Reply::fixed_error("ERR MULTI calls can not be nested"));
        }
        self.queue = Some(Queue::default());
        Ok(Reply::OK)
    }

    pub fn discard(&mut self) -> Answer {
        self.queue.take().ok_or(Reply::fixed_error("ERR DISCARD without MULTI"))?;
        self.unwatch()
    }

    /// Makes an open transaction's EXEC fail, because one of its commands was refused with `error`.
    pub fn spoil(&mut self, error: Reply) -> Reply {
        if let Some(queue) = &mut self.queue {
            queue.fails_in_redis |= error.cause().is_none();
            queue.spoil(&error);
        }
        error
    }

    /// Makes the next EXEC fail, because a WATCH was refused with `error`.
    pub fn refuse_watch(&mut self, error: Reply) -> Reply {
        self.watches.verdict = Some(Reply::NilArray);
        self.spoil(error)
    }

    /// An EXEC that is itself refused with `error` still ends the transaction and its watches, as in Redis.
    pub fn abort(&mut self, error: Reply) -> Reply {
        *self = Transaction::default();
        error.of_exec()
    }

    /// Does to the transaction what `refused` commands would have done, except to let it succeed. Returns what they
    /// would have switched, behind the `earlier` refusals.
    pub fn pass_over(&mut self, refused: &Refused, earlier: Switches) -> Switches {
        let (mut queued, mut may_be_void) =
            (Switches::default(), refused.may_discard || refused.multi_at.is_some());
        if refused.ends_transaction {
            if let Some(queue) = std::mem::take(self).queue {
                queued = queue.switches;
                may_be_void |= queue.fails_in_redis;
            }
        } else if let Some(queue) = &mut self.queue {
            queue.switches = queue.switches.then(refused.net_switches);
            may_be_void = true;
        }
        // A SELECT in a transaction that Redis would drop, or yet might, undoes no other.
        let switches = if may_be_void {
            earlier.or(queued).or(refused.switches)
        } else {
            earlier.then(queued).then(refused.net_switches)
        };
        if refused.watches {
            self.watches.verdict = Some(Reply::NilArray);
        }
        switches
    }

    /// Drops the watches, and the commands of an open transaction. The next EXEC is then refused.
    pub fn give_memory_back(&mut self) {
        if self.held_bytes() > 0 {
            self.queue.iter_mut().for_each(Queue::empty);
            self.watches = Watches { verdict: Some(Reply::NO_MEMORY), ..Watches::default() };
        }
    }

    pub fn enqueue(&mut self, session: &Session, request: Request) -> Answer {
        let queue = self.queue.as_mut().expect("a transaction is open");
        if request.command.switches {
            let database = queue.switched_to.get_or_insert(session.database());
            let to_select = || databases::to_select(&request.words[1], session.is_in_cluster());
            match (request.command.name == "select").then(to_select) {
                Some(Ok(selected)) => *database = selected,
                // The commands behind it were meant for another database.
                Some(Err(error)) if parse_integer(&request.words[1]) > Some(0) => {
                    queue.spoil(&error);
                    return Err(error);
                }
                _ => {}
            }
            queue.switches = queue.switches.then(Switches::of(&request.words));
        }
        queue.held_bytes += footprint_bytes(&request.words);
        queue.words += request.words.len();
        queue.sets_events |= config::sets_events(&request);
        let checked = if let Action::Keyspace(_) = request.command.action {
            Err(Reply::fixed_error("ERR Command not allowed inside a transaction"))
        } else if queue.requests.len() == COMMANDS_MAX || !fits(queue.held_bytes, queue.words) {
            Err(Reply::limit("a transaction holds at most 16384 commands and 16 MiB"))
        } else if queue.sets_events && request.writes() == Some(true) {
            Err(config::WRITE_BEHIND_EVENTS)
        } else {
            check_subcommand(request.command.name, &request.words).and_then(|()| check_supported(&request))
        };
        queue.requests.push(request);
        checked.map(|()| Reply::Status("QUEUED")).inspect_err(|error| queue.spoil(error))
    }

    pub fn unwatch(&mut self) -> Answer {
        self.watches = Watches::default();
        Ok(Reply::OK)
    }

    pub async fn watch(&mut self, store: &Store, keys: &[Bytes]) -> Answer {
        if self.is_open() {
            return Err(Reply::fixed_error("ERR WATCH inside MULTI is not allowed"));
        }
        let watches = &mut self.watches;
        watches.pools_left.get_or_insert(store.worker.shared.pools_left.load(Relaxed));
        let keys = distinct(keys.iter().filter(|&key| !watches.witnesses.contains_key(key)));
        if watches.witnesses.len() + keys.len() > WATCHES_MAX {
            // Refusing at EXEC, and not here, leaves nothing behind on a pooled connection.
            watches.verdict = Some(Reply::limit("at most 256 keys can be watched"));
        } else {
            let read_tag = async |group: Group| {
                let keys = Vec::from_iter(group.into_iter().map(|position| keys[position].clone()));
                let witnesses = read_witnesses(store, &keys).await?;
                Ok(Vec::from_iter(keys.into_iter().zip(witnesses)))
            };
            let reads = stream::iter(group_by_tag(keys.iter())).map(read_tag).buffered(TAGS_AT_ONCE);
            let witnesses: Result<_, Reply> = reads.try_concat().await;
            let witnesses = witnesses.inspect_err(|_| watches.verdict = Some(Reply::NilArray))?;
            watches.held_bytes += footprint_bytes(&keys) + keys.len() * size_of::<Witness>();
            watches.witnesses.extend(witnesses);
        }
        Ok(Reply::OK)
    }

    pub async fn exec(&mut self, session: &mut Session) -> Answer {
        let queue = self.queue.take().ok_or(Reply::fixed_error("ERR EXEC without MULTI"))?;
        let watches = std::mem::take(&mut self.watches);
        let (switches, fails_in_redis, has_verdict) =
            (queue.switches, queue.fails_in_redis, watches.verdict.is_some());
        let answer = run(session, queue, watches).await;
        let has_lost_race = !has_verdict && matches!(answer, Err(Reply::NilArray));
        if answer.is_err() && !fails_in_redis && !has_lost_race {
            // Redis might have answered nil too, and then its SELECT would have undone no other.
            let is_nil = matches!(answer, Err(Reply::NilArray));
            session.note_refused(if is_nil { session.refused_switches.or(switches) } else { switches });
        }
        answer
    }
}

async fn run(session: &mut Session, mut queue: Queue, watches: Watches) -> Answer {
    let Watches { witnesses, pools_left, verdict, .. } = watches;
    let abort = Reply::fixed_error("EXECABORT Transaction discarded because of previous errors.");
    if let Some(verdict) = queue.spoiled.then_some(abort).or(verdict) {
        queue.empty();
        return Err(verdict);
    }
    if session.login.is_some() {
        check_again(session, &mut queue.requests)?;
    }
    let mut verdicts =
        prepare_others(session, &queue.requests).await.inspect_err(|_| queue.empty())?.into_iter();
    if queue.requests.iter().any(Request::is_function) {
        functions::bind(&Box::pin(functions::current(session)).await, queue.requests.iter_mut());
    }
    let (store, mut requests, mut cache) = (&session.store, queue.requests, CacheDraft::default());
    let began_at = store.worker.now();
    let bound = bind_scripts(store, &mut requests, &mut cache, began_at).await;
    let requests: Arc<[Request]> = requests.into();
    let outcome = async {
        let on_scripts = bound?;
        let waited_since = (!on_scripts.is_empty()).then_some(began_at);
        Ok((
            on_scripts.into_iter(),
            update(store, &requests, witnesses, pools_left, waited_since).await?.into_iter(),
        ))
    };
    let outcome = outcome.await;
    match &outcome {
        Ok(_) => cache.commit(),
        Err(Reply::NilArray) => {}
        Err(_) => keep_scripts(&requests, cache),
    }
    let (mut replies_on_scripts, mut replies_on_keys) = outcome?;
    let mut replies = Vec::with_capacity(requests.len());
    // The replies that an eviction takes back at once.
    let mut large_places = Vec::new();
    for request in requests.iter() {
        let reply = match request.command.action {
            _ if request.runs_on_draft() => replies_on_keys.next().expect("each has a reply"),
            Action::Scripts => replies_on_scripts.next().expect("each has a reply"),
            Action::Functions => Reply::of(Box::pin(functions::run(session, &request.words)).await),
            // It neither sees nor changes keys, so nobody can tell that it runs afterwards.
            Action::Local(run) => {
                session.store.yield_if_due().await;
                let answer =
                    verdicts.next().expect("each has one").and_then(|()| run(session, &request.words));
                session.note_answer(&request.words, &answer);
                let reply = Reply::of(answer);
                if reply.is_small() {
                    reply
                } else if session.store.charge(reply.footprint_bytes()).is_ok() {
                    large_places.push(replies.len());
                    reply
                } else {
                    large_places.drain(..).for_each(|place| replies[place] = Reply::DROPPED);
                    Reply::DROPPED
                }
            }
            // Only UNWATCH is left, and EXEC has done its work.
            _ => Reply::OK,
        };
        replies.push(reply);
    }
    config::spread(session, &requests, &mut replies).await;
    Ok(Reply::Array(replies))
}

/// The commands that name no keys run after the commit. So what they need of the pool is read here, before it.
/// Returns what [`local::prepare`] has said of each local one.
async fn prepare_others(
    session: &mut Session,
    requests: &[Request],
) -> Result<Vec<Result<(), Reply>>, Reply> {
    let mut verdicts = Vec::new();
    for Request { command, words, .. } in requests {
        match command.action {
            Action::Local(_) => match local::prepare(session, command.name, words).await {
                Err(error) if error.cause().is_some() => return Err(error),
                verdict => verdicts.push(verdict),
            },
            Action::Functions if words[1].eq_ignore_ascii_case(b"list") => {
                _ = Box::pin(functions::current(session)).await?
            }
            _ => {}
        }
    }
    Ok(verdicts)
}

/// The user's rights may have changed since the commands were queued. Redis would go on past one that is denied by now, and so
/// apply half of a transfer.
fn check_again(session: &Session, requests: &mut [Request]) -> Result<(), Reply> {
    let mut database = session.database();
    for request in requests {
        rights::check(session, request, database, || Context::Transaction).map_err(Reply::of_exec)?;
        if request.command.name == "select" {
            database = databases::parse(&request.words[1]).unwrap_or(database);
        }
    }
    Ok(())
}

/// The witness of an absent key changes with its bucket, and EXEC would take that for somebody's write. So this reads
/// again while the bucket is changing for other reasons: an expired key is deleted, or a transaction is tidied up.
async fn read_witnesses(store: &Store, keys: &[Bytes]) -> Result<Vec<Witness>, Reply> {
    for tries in 1.. {
        let named = keys.to_vec();
        let look = move |draft: &mut Draft| {
            let witness = |key: &Bytes| Witness {
                version: draft.witness(key),
                is_collection: draft.kind(key) == Some(ValueKind::COLLECTION),
            };
            let witnesses = Vec::from_iter(named.iter().map(witness));
            let is_steady = named.iter().all(|key| draft.contains(key)) || draft.is_bucket_at_rest();
            // In a tag that has overflowed, a hash whose fields have just lapsed gets its version only afterwards.
            let is_final = (is_steady && !draft.has_lapsed_fields()) || tries == WITNESS_TRIES_MAX;
            if is_final { witnesses } else { Vec::new() }
        };
        let witnesses = store.update(Access::Read.into(), keys.iter(), look).await?;
        if !witnesses.is_empty() {
            return Ok(witnesses);
        }
        store.worker.host.sleep(WITNESS_PAUSE * (tries - 1).pow(2)).await;
    }
    unreachable!("the last try is final")
}

/// Binds each script and runs each SCRIPT, in their order. Returns the replies of the latter, or the first that fails
/// the transaction. It goes on past that, for [`keep_scripts`].
async fn bind_scripts(
    store: &Store,
    requests: &mut [Request],
    cache: &mut CacheDraft,
    began_at: Time,
) -> Result<Vec<Reply>, Reply> {
    let mut replies = Vec::new();
    for request in requests {
        if let Action::Scripts = request.command.action {
            replies.push(script_command::run(store, cache, &request.words, began_at).await);
        } else if request.is_script() {
            request.bind(cache);
        } else {
            continue;
        }
        store.yield_if_due().await;
    }
    replies.into_iter().collect()
}

/// After a transaction has failed that Redis would have run. That would have its scripts now, and a client that counts on
/// this sends only their digests from here on. Only a script that the transaction has found unknown stays so.
fn keep_scripts(requests: &[Request], mut cache: CacheDraft) {
    let refused = requests.iter().filter(|request| matches!(request.binding, Some(Binding::Refused(_))));
    refused.for_each(|request| cache.forget(&request.words[1]));
    cache.commit_without_flush();
}

/// Runs the commands on keys in one update, unless a watched key has changed.
async fn update(
    store: &Store,
    requests: &Arc<[Request]>,
    witnesses: BTreeMap<Bytes, Witness>,
    pools_left: Option<usize>,
    waited_since: Option<Time>,
) -> Result<Vec<Reply>, Reply> {
    let keys = distinct(requests.iter().flat_map(Request::keys).chain(witnesses.keys()));
    let mut needs = needs_of(requests);
    needs.values |= witnesses.values().any(|witness| witness.is_collection);
    let (witnesses, shared) = (Arc::new(witnesses), store.worker.shared.clone());
    let is_untouched = move |draft: &mut Draft| {
        let untouched = pools_left.is_none_or(|before| shared.pools_left.load(Relaxed) == before)
            && witnesses.iter().all(|(key, before)| draft.witness(key) == before.version);
        if untouched { Ok(()) } else { Err(Reply::NilArray) }
    };
    slow_lane::run(store, requests, &keys, needs, waited_since, is_untouched).await
}

/// Its EXEC will report that database, and so undo the refusal of any other.
#[test]
fn a_select_that_is_refused_in_an_open_transaction_takes_the_place_of_a_queued_one() {
    let [first, second] = ["0", "1"].map(|number| ["SELECT".into(), Bytes::from(number)]);
    let queue = Queue { switches: Switches::of(&first), ..Queue::default() };
    let mut transaction = Transaction { queue: Some(queue), ..Transaction::default() };
    let mut refused = Refused::default();
    refused.add(Ok(&second));
    assert_eq!(transaction.pass_over(&refused, Switches::default()), Switches::of(&second));
    assert_eq!(transaction.switches(), Switches::of(&second));
}
