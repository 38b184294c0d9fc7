//! What a gateway sends to a helper process, what the helper does with it, and what it sends back.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use client::internal::{Desk, PoolTime, Stamp, Stock};
use client::{Database, ValueKind};
use indexmap::IndexMap;
use serde::{Deserialize, Serialize};
use tree::{Node, NodeId, Source};

use crate::commands::rights::Scope;
use crate::commands::scripts::{self, Binding};
use crate::commands::{self, COMMANDS, Request};
use crate::draft::{Changes, Draft, Lacking, Snapshot, Value};
use crate::helpers;
use crate::lua::script_cache::{Digest, Script};
use crate::pubsub::events::Events;
use crate::pubsub::message::{Audience, Message};
use crate::resp::reply::{Reply, SentReply};
use crate::users::User;

/// How much the commands of one job may read, copy and write in all.
const WORK_BYTES_MAX: usize = 256 << 20;
/// The gateway must decode this much without a pause, and hold it.
const OUTCOME_BYTES_MAX: usize = 16 << 20;

const TOO_MUCH_MEMORY: Reply = Reply::limit(
    "the script needs more than 64 MiB, or returns more than 16; nothing was changed, make it do less",
);
const BEYOND_SHARE: Reply = Reply::limit(
    "a slow script may take or return only a sixteenth of --memory-mib; nothing was changed, make it do less",
);

#[derive(Serialize, Deserialize)]
pub enum Job {
    Run(Commands),
    /// A source. The only reply is its error, if it has one.
    Compile(Word),
}

#[derive(Serialize, Deserialize)]
pub struct Commands {
    /// Each source that the requests are bound to, once.
    sources: Vec<Word>,
    /// Each user of a script, once, as [a line](User::to_line).
    users: Vec<Word>,
    requests: Vec<SentRequest>,
    keys: Vec<Word>,
    values: Vec<Option<SentValue>>,
    time: PoolTime,
    /// The most that the gateway can spare for the job, and again for its outcome.
    share_bytes: usize,
    events: Events,
}

#[derive(Serialize, Deserialize)]
struct SentRequest {
    /// In [`COMMANDS`].
    place: u8,
    words: Vec<Word>,
    /// A script goes by its place among the job's sources.
    binding: Option<Binding<usize, SentReply>>,
    /// The database of a script, whether it runs in a cluster, and its user by its place among the job's.
    scope: Option<(Database, bool, Option<usize>)>,
}

#[derive(Serialize, Deserialize)]
pub enum Outcome {
    Done {
        replies: Vec<SentReply>,
        changes: Vec<(usize, Option<SentValue>)>,
        messages: Vec<Message>,
        stamp: Option<Stamp>,
    },
    Lacking(Vec<Word>),
    Failed(SentReply),
}

#[derive(Serialize, Deserialize)]
pub struct SentValue(Word, u8, Option<u64>);

#[derive(Serialize, Deserialize)]
pub struct Word(#[serde(with = "crate::resp::words::whole")] Bytes);

/// What a helper asks its gateway.
#[derive(Serialize, Deserialize)]
pub enum Question {
    Node(Vec<u8>),
    /// It is answered in eight bytes.
    Audience(Message),
}

impl Question {
    fn ask(&self) -> Option<Vec<u8>> {
        helpers::ask(&postcard::to_stdvec(self).ok()?).ok()
    }
}

struct AskedAudience;

impl Audience for AskedAudience {
    fn count(&self, message: &Message) -> u64 {
        let answer = Question::Audience(Message { payload: Bytes::new(), ..message.clone() }).ask();
        answer
            .and_then(|bytes| bytes.try_into().ok())
            .map_or_else(|| std::process::exit(1), u64::from_le_bytes)
    }
}

/// The nodes of a job's collections. The helper asks its gateway for each one, once, and so its commands never miss.
#[derive(Default)]
struct AskedNodes(RefCell<HashMap<NodeId, Arc<Node>>>);

impl Source for AskedNodes {
    fn node(&self, id: NodeId) -> Option<Arc<Node>> {
        let ask = || match Question::Node(id.to_bytes().into()).ask().map(|bytes| Node::decode(&bytes)) {
            Some(Ok(node)) => Arc::new(node),
            _ => std::process::exit(1),
        };
        Some(self.0.borrow_mut().entry(id).or_insert_with(ask).clone())
    }
}

fn send(words: &[Bytes]) -> Vec<Word> {
    words.iter().cloned().map(Word).collect()
}

fn receive(words: Vec<Word>) -> Vec<Bytes> {
    words.into_iter().map(|word| word.0).collect()
}

impl SentRequest {
    fn new(
        request: &Request,
        sources: &mut IndexMap<Digest, Word>,
        users: &mut Vec<Arc<User>>,
    ) -> SentRequest {
        let mut words = send(&request.words);
        let binding = request.binding.clone().map(|binding| {
            // It may be the source once more.
            if !request.is_function() {
                words[1] = Word(Bytes::new());
            }
            let place =
                |script: Arc<Script>| sources.insert_full(script.digest, Word(script.source.clone())).0;
            binding.map(place, |error| (*error).into())
        });
        let mut place_of = |user: &Arc<User>| {
            users.iter().position(|known| Arc::ptr_eq(known, user)).unwrap_or_else(|| {
                users.push(user.clone());
                users.len() - 1
            })
        };
        let scope = request
            .scope
            .as_ref()
            .map(|scope| (scope.database, scope.is_in_cluster, scope.user.as_ref().map(&mut place_of)));
        SentRequest { place: request.place(), words, binding, scope }
    }

    fn open(self, scripts: &[Arc<Script>], users: &[Arc<User>]) -> Request {
        let binding =
            self.binding.map(|it| it.map(|place| scripts[place].clone(), |error| Box::new(error.into())));
        let scope = |(database, is_in_cluster, user): (_, _, Option<usize>)| {
            Arc::new(Scope {
                database,
                is_in_cluster,
                user: user.map(|place| users[place].clone()),
                log: None,
            })
        };
        let (command, words) = (&COMMANDS[usize::from(self.place)], receive(self.words));
        Request { command, words, binding, scope: self.scope.map(scope), trail: None }
    }
}

impl Job {
    pub fn to_run(
        requests: &[Request],
        keys: &[Bytes],
        snapshot: &Snapshot,
        share_bytes: usize,
        events: Events,
    ) -> Result<Job, Reply> {
        let (mut sources, mut users) = (IndexMap::new(), Vec::new());
        let requests = requests.iter().filter(|request| request.runs_on_draft());
        let job = Commands {
            requests: requests.map(|request| SentRequest::new(request, &mut sources, &mut users)).collect(),
            users: users.iter().map(|user| user.to_line().map(Word)).collect::<Result<_, _>>()?,
            sources: sources.into_values().collect(),
            keys: send(keys),
            values: snapshot.values.iter().map(|value| value.clone().map(Into::into)).collect(),
            time: snapshot.time,
            share_bytes,
            events,
        };
        let values = job.values.iter().flatten().map(|value| &value.0);
        let words = job.requests.iter().flat_map(|request| &request.words);
        let words = words.chain(&job.sources).chain(&job.keys).chain(values);
        let job_bytes: usize = words.map(|word| word.0.len()).sum();
        if job_bytes <= share_bytes { Ok(Job::Run(job)) } else { Err(BEYOND_SHARE) }
    }

    pub fn to_compile(script: &Script) -> Job {
        Job::Compile(Word(script.source.clone()))
    }

    fn run(self) -> Result<Outcome, Reply> {
        scripts::widen_limits();
        match self {
            Job::Run(commands) => commands.run(),
            Job::Compile(Word(source)) => match scripts::check_syntax(&Script::new(&source)).err() {
                Some(Reply::Deferred) => Err(TOO_MUCH_MEMORY),
                error => Ok(Outcome::Done {
                    replies: convert(Vec::from_iter(error)),
                    changes: Vec::new(),
                    messages: Vec::new(),
                    stamp: None,
                }),
            },
        }
    }
}

impl Commands {
    fn run(self) -> Result<Outcome, Reply> {
        let scripts = Vec::from_iter(self.sources.iter().map(|source| Arc::new(Script::new(&source.0))));
        let read =
            |line: &Word| Arc::new(User::from_line(&line.0).expect("a user is read as it was written"));
        let users = Vec::from_iter(self.users.iter().map(read));
        let requests =
            Vec::from_iter(self.requests.into_iter().map(|request| request.open(&scripts, &users)));
        let values = self.values.into_iter().map(|value| value.map(Into::into)).collect();
        let snapshot = Snapshot { values, time: self.time };

        let mut lacking = None;
        let apply = |draft: &mut Draft| {
            draft.audience = Some(Arc::new(AskedAudience));
            draft.events = self.events;
            draft.sit_at(Desk::new(&Stock::new(AskedNodes::default(), rand::random)));
            draft.guessing(|draft| commands::apply_all(&requests, draft)).unwrap_or_else(|keys| {
                lacking = Some(keys);
                Err(Reply::Deferred)
            })
        };
        let ran = Draft::run_on_snapshot(snapshot, &receive(self.keys), WORK_BYTES_MAX, apply);
        // Whatever else has gone wrong may be the fault of a guess.
        if let Some(Lacking(keys)) = lacking {
            return Ok(Outcome::Lacking(keys.into_iter().map(Word).collect()));
        }
        let (replies, Changes { values: changes, messages, stamp }) =
            ran.map_err(|void| void.reply(TOO_MUCH_MEMORY))?;
        let replies =
            replies.map_err(|error| if error == Reply::Deferred { TOO_MUCH_MEMORY } else { error })?;
        let changed_bytes =
            changes.iter().filter_map(|(_, value)| value.as_ref()).map(|value| value.bytes.len());
        let changed_bytes = changed_bytes.chain(messages.iter().map(Message::footprint_bytes));
        let outcome_bytes: usize = changed_bytes.chain(replies.iter().map(Reply::footprint_bytes)).sum();
        if outcome_bytes > OUTCOME_BYTES_MAX {
            return Err(TOO_MUCH_MEMORY);
        } else if outcome_bytes > self.share_bytes {
            return Err(BEYOND_SHARE);
        }
        let changes = changes.into_iter().map(|(index, value)| (index, value.map(Into::into))).collect();
        Ok(Outcome::Done { replies: convert(replies), changes, messages, stamp })
    }
}

/// The whole life of a helper process.
pub fn run_helper() -> anyhow::Result<()> {
    helpers::serve(|job: Job| job.run().unwrap_or_else(|error| Outcome::Failed(error.into())))
}

/// The replies and the changes of a job that has had all its keys.
pub type Ran = Result<(Vec<Reply>, Changes), Lacking>;

impl Outcome {
    pub fn open(self) -> Result<Ran, Reply> {
        match self {
            Outcome::Failed(error) => Err(error.into()),
            Outcome::Lacking(keys) => Ok(Err(Lacking(keys.into_iter().map(|key| key.0).collect()))),
            Outcome::Done { replies, changes, messages, stamp } => {
                let changes = changes.into_iter().map(|(index, value)| (index, value.map(Into::into)));
                Ok(Ok((convert(replies), Changes { values: changes.collect(), messages, stamp })))
            }
        }
    }
}

fn convert<From: Into<To>, To>(items: Vec<From>) -> Vec<To> {
    items.into_iter().map(Into::into).collect()
}

impl From<Value> for SentValue {
    fn from(value: Value) -> SentValue {
        SentValue(Word(value.bytes), value.kind.0, value.expires_at_ms)
    }
}

impl From<SentValue> for Value {
    fn from(SentValue(Word(bytes), kind, expires_at_ms): SentValue) -> Value {
        Value { bytes, kind: ValueKind(kind), expires_at_ms }
    }
}
