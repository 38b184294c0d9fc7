//! What a gateway sends to a helper process, what the helper does with it, and what it sends back.

use std::cell::RefCell;
use std::collections::HashMap;
use std::sync::Arc;

use bytes::Bytes;
use client::ValueKind;
use client::internal::{Desk, PoolTime, Stock};
use serde::{Deserialize, Serialize};
use tree::{Node, NodeId, Source};

use crate::commands::{self, Request, scripts};
use crate::draft::{Changes, Draft, Lacking, Snapshot, Value};
use crate::events::Events;
use crate::helpers;
use crate::message::{Audience, Message};
use crate::reply::Reply;
use crate::script_cache;

/// How much the commands of one job may read, copy and write in all.
const WORK_BYTES_MAX: usize = 256 << 20;
/// The gateway must decode this much without a pause, and hold it.
const OUTCOME_BYTES_MAX: usize = 16 << 20;

const TOO_MUCH_MEMORY: &str =
    "ERR the script needs more than 64 MiB, or returns more than 16; nothing was changed, make it do less";
const BEYOND_SHARE: Reply = Reply::fixed_error(
    "ERR a slow script may take or return only a sixteenth of --memory-mib; nothing was changed, make it do less",
);

#[derive(Serialize, Deserialize)]
pub struct Job {
    /// The sources that the commands name by their digests.
    scripts: Vec<Word>,
    commands: Vec<Vec<Word>>,
    keys: Vec<Word>,
    values: Vec<Option<SentValue>>,
    time: PoolTime,
    /// The most that the gateway can spare for the job, and again for its outcome.
    share_bytes: usize,
    events: Events,
}

#[derive(Serialize, Deserialize)]
pub enum Outcome {
    Done { replies: Vec<SentReply>, changes: Vec<(usize, Option<SentValue>)>, messages: Vec<Message> },
    Lacking(Vec<Word>),
    Failed(SentReply),
}

#[derive(Serialize, Deserialize)]
pub struct SentValue(Word, u8, Option<u64>);

#[derive(Serialize, Deserialize)]
pub enum SentReply {
    Status(String),
    Error(String),
    Integer(i64),
    Bulk(Word),
    Nil,
    NilArray,
    Array(Vec<SentReply>),
    Pairs(Vec<SentReply>),
    Set(Vec<SentReply>),
    Couples(Vec<SentReply>),
    Sections(Vec<SentReply>),
    Marked(u8, Word),
}

#[derive(Serialize, Deserialize)]
pub struct Word(#[serde(with = "crate::words::whole")] Bytes);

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

impl Job {
    pub fn new(
        requests: &[Request],
        keys: &[Bytes],
        snapshot: &Snapshot,
        share_bytes: usize,
        events: Events,
    ) -> Result<Job, Reply> {
        let send = |words: &[Bytes]| words.iter().cloned().map(Word).collect();
        let by_digest = requests.iter().filter(|request| request.command.name.starts_with("evalsha"));
        let names: std::collections::BTreeSet<_> = by_digest.map(|request| &request.words[1]).collect();
        let job = Job {
            scripts: names.iter().filter_map(|name| Some(Word(script_cache::find(name)?.source))).collect(),
            commands: requests.iter().map(|request| send(&request.words)).collect(),
            keys: send(keys),
            values: snapshot.values.iter().map(|value| value.clone().map(Into::into)).collect(),
            time: snapshot.time,
            share_bytes,
            events,
        };
        let values = job.values.iter().flatten().map(|value| &value.0);
        let words = job.commands.iter().flatten().chain(&job.scripts).chain(&job.keys).chain(values);
        let job_bytes: usize = words.map(|word| word.0.len()).sum();
        if job_bytes <= share_bytes { Ok(job) } else { Err(BEYOND_SHARE) }
    }

    fn run(self) -> Result<Outcome, Reply> {
        scripts::widen_limits();
        self.scripts.iter().for_each(|source| script_cache::remember(&script_cache::Script::new(&source.0)));
        let receive = |words: Vec<Word>| Vec::from_iter(words.into_iter().map(|word| word.0));
        let requests = self.commands.into_iter().map(|words| Request::new(receive(words)));
        let requests = requests.collect::<Result<Vec<_>, _>>()?;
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
        let too_much = Reply::fixed_error(TOO_MUCH_MEMORY);
        let ran = Draft::run_on_snapshot(snapshot, &receive(self.keys), WORK_BYTES_MAX, apply);
        // Whatever else has gone wrong may be the fault of a guess.
        if let Some(Lacking(keys)) = lacking {
            return Ok(Outcome::Lacking(keys.into_iter().map(Word).collect()));
        }
        let (replies, Changes { values: changes, messages }) =
            ran.map_err(|void| void.reply(too_much.clone()))?;
        let replies =
            replies.map_err(|error| if error == Reply::Deferred { too_much.clone() } else { error })?;
        let changed_bytes =
            changes.iter().filter_map(|(_, value)| value.as_ref()).map(|value| value.bytes.len());
        let changed_bytes = changed_bytes.chain(messages.iter().map(Message::footprint_bytes));
        let outcome_bytes: usize = changed_bytes.chain(replies.iter().map(Reply::footprint_bytes)).sum();
        if outcome_bytes > OUTCOME_BYTES_MAX {
            return Err(too_much);
        } else if outcome_bytes > self.share_bytes {
            return Err(BEYOND_SHARE);
        }
        let changes = changes.into_iter().map(|(index, value)| (index, value.map(Into::into))).collect();
        Ok(Outcome::Done { replies: convert(replies), changes, messages })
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
            Outcome::Done { replies, changes, messages } => {
                let changes = changes.into_iter().map(|(index, value)| (index, value.map(Into::into)));
                Ok(Ok((convert(replies), Changes { values: changes.collect(), messages })))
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

impl From<Reply> for SentReply {
    fn from(reply: Reply) -> SentReply {
        match reply {
            Reply::Status(text) => SentReply::Status(text.into()),
            Reply::Line(text) => SentReply::Status(text),
            Reply::Error(text) => SentReply::Error(text.into()),
            Reply::Integer(number) => SentReply::Integer(number),
            Reply::Bulk(bytes) => SentReply::Bulk(Word(bytes)),
            Reply::Array(items) => SentReply::Array(convert(items)),
            Reply::Pairs(items) => SentReply::Pairs(convert(items)),
            Reply::Set(items) => SentReply::Set(convert(items)),
            Reply::Couples(items) => SentReply::Couples(convert(items)),
            Reply::Sections(items) => SentReply::Sections(convert(items)),
            Reply::Listing(listing) => listing.whole().into(),
            Reply::NilArray => SentReply::NilArray,
            Reply::Marked(marker, text) => SentReply::Marked(marker, Word(text)),
            // No command on keys answers with any other kind.
            _ => SentReply::Nil,
        }
    }
}

impl From<SentReply> for Reply {
    fn from(reply: SentReply) -> Reply {
        match reply {
            SentReply::Status(text) => Reply::Line(text),
            SentReply::Error(text) => Reply::error(text),
            SentReply::Integer(number) => Reply::Integer(number),
            SentReply::Bulk(Word(bytes)) => Reply::Bulk(bytes),
            SentReply::Nil => Reply::Nil,
            SentReply::NilArray => Reply::NilArray,
            SentReply::Couples(items) => Reply::Couples(convert(items)),
            SentReply::Sections(items) => Reply::Sections(convert(items)),
            SentReply::Set(items) => Reply::Set(convert(items)),
            SentReply::Marked(marker, Word(text)) => Reply::Marked(marker, text),
            SentReply::Array(items) => Reply::Array(convert(items)),
            SentReply::Pairs(items) => Reply::Pairs(convert(items)),
        }
    }
}
