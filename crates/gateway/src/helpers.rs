//! Processes that each do one job for a gateway, and end.
//!
//! A script can keep a library function busy for years, or overflow its stack, and no thread can be stopped from
//! outside. A process can: the operating system ends a helper once it has used a second of processor time.
//!
//! A helper reads its job, may ask questions, and writes its outcome last.
//!
//! ```text
//! to it     job | an answer for each question            each of them:   length 4, little-endian | bytes
//! from it   any number of: 1 | question       0 | outcome
//! ```

use std::io::{self, Read, Write};
use std::os::unix::process::ExitStatusExt;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, mpsc};

use client::HashSlot;
use nix::sys::signal::{SigSet, Signal};
use rustix::process::{DumpableBehavior, Resource, Rlimit, set_dumpable_behavior, setrlimit};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, oneshot};

use crate::resp::reply::Reply;

/// The subcommand under which this program must call [`crate::run_helper`].
pub const HELPER_COMMAND: &str = "script-helper";
const HELPERS_AT_ONCE: usize = 2;
/// Tags share this many queues. Two that meet in one only wait longer.
const TAG_QUEUES: usize = 256;
const PROCESSOR_SECONDS_MAX: u64 = 1;

const CANNOT_START: Reply = Reply::unavailable(
    "this gateway cannot start a process for a slow script; nothing was changed, see its log",
);
const STOPPED: Reply = Reply::limit(
    "the script ran for a whole second, or overflowed its stack; nothing was changed, make it do less",
);

const KILLED: Reply =
    Reply::unavailable("the process of a slow script was killed; nothing was changed, try again");

/// What a helper has asked, and where the answer goes.
type Question = (Vec<u8>, mpsc::Sender<Vec<u8>>);

struct Order {
    job: Vec<u8>,
    questions: UnboundedSender<Question>,
    result: oneshot::Sender<Result<Vec<u8>, Reply>>,
    /// It is held until the process has ended, even if nobody waits for that any more.
    _turn: OwnedSemaphorePermit,
}

/// The right to start one helper.
pub struct Turn(OwnedSemaphorePermit);

pub struct Helpers {
    /// Each order has a turn, which bounds this queue.
    orders: mpsc::Sender<Order>,
    turns: Arc<Semaphore>,
    tag_queues: Box<[tokio::sync::Mutex<()>]>,
    search_queues: Box<[tokio::sync::Mutex<()>]>,
}

impl Helpers {
    /// For a gateway that must start no process.
    pub fn none() -> Helpers {
        Helpers {
            orders: mpsc::channel().0,
            turns: Arc::new(Semaphore::new(HELPERS_AT_ONCE)),
            tag_queues: (0..TAG_QUEUES).map(|_| Default::default()).collect(),
            search_queues: (0..TAG_QUEUES).map(|_| Default::default()).collect(),
        }
    }

    /// Starts the threads that start the processes. Those inherit the cores of the caller, who must not be pinned.
    pub fn start() -> io::Result<Helpers> {
        // If whoever started the gateway ignores SIGCHLD, the system would discard each helper's status. The handler
        // that this installs stays for good.
        fabric::tcp::block_on(async { signal(SignalKind::child()).map(drop) })?;
        let (orders, queue) = mpsc::channel::<Order>();
        let queue = Arc::new(Mutex::new(queue));
        for _ in 0..HELPERS_AT_ONCE {
            let queue = queue.clone();
            let next = move || queue.lock().ok()?.recv().ok();
            std::thread::Builder::new().name("slow-scripts".into()).spawn(move || {
                // Ctrl-C and systemd signal all of a gateway's processes, but it must still answer the scripts that run.
                // A helper has this thread's mask from its birth.
                SigSet::from_iter([Signal::SIGINT, Signal::SIGTERM])
                    .thread_block()
                    .expect("the signals are valid");
                while let Some(order) = next() {
                    let _ = order.result.send(run_process(&order.job, order.questions));
                }
            })?;
        }
        Ok(Helpers { orders, ..Helpers::none() })
    }

    /// Where the slow scripts that may write to the tag of `key` wait for each other.
    pub fn tag_queue(&self, key: &[u8]) -> &tokio::sync::Mutex<()> {
        &self.tag_queues[HashSlot::of(key).index() % TAG_QUEUES]
    }

    /// Where the scripts on the tag of `key` wait for each other that keep finding new keys.
    pub fn search_queue(&self, key: &[u8]) -> &tokio::sync::Mutex<()> {
        &self.search_queues[HashSlot::of(key).index() % TAG_QUEUES]
    }

    pub async fn turn(&self) -> Turn {
        Turn(self.turns.clone().acquire_owned().await.expect("it is never closed"))
    }

    /// Has a job done. An error from `answer` ends the helper.
    pub async fn run<Output: DeserializeOwned>(
        &self,
        Turn(_turn): Turn,
        job: impl Serialize,
        answer: impl AsyncFn(&[u8]) -> Result<Vec<u8>, Reply>,
    ) -> Result<Output, Reply> {
        let job = postcard::to_stdvec(&{ job }).map_err(|_| CANNOT_START)?;
        let ((result, outcome), (questions, mut asked)) = (oneshot::channel(), unbounded_channel());
        self.orders.send(Order { job, questions, result, _turn }).map_err(|_| CANNOT_START)?;
        while let Some((question, asker)) = asked.recv().await {
            _ = asker.send(answer(&question).await?);
        }
        postcard::from_bytes(&outcome.await.map_err(|_| CANNOT_START)??).map_err(|_| STOPPED)
    }
}

fn write_message(output: &mut impl Write, message: &[u8]) -> io::Result<()> {
    output.write_all(&(message.len() as u32).to_le_bytes())?;
    output.write_all(message)?;
    output.flush()
}

fn read_message(input: &mut impl Read) -> io::Result<Vec<u8>> {
    let mut length = [0; 4];
    input.read_exact(&mut length)?;
    let mut message = vec![0; u32::from_le_bytes(length) as usize];
    input.read_exact(&mut message).map(|()| message)
}

/// Sends the job, and passes questions on until the outcome is next. Then it closes the helper's input.
fn converse(child: &mut Child, job: &[u8], questions: UnboundedSender<Question>) -> Option<()> {
    let (mut input, output) = (child.stdin.take()?, child.stdout.as_mut()?);
    write_message(&mut input, job).ok()?;
    let mut is_question = [0];
    while output.read_exact(&mut is_question).is_ok() && is_question == [1] {
        let (asker, answer) = mpsc::channel();
        questions.send((read_message(output).ok()?, asker)).ok()?;
        write_message(&mut input, &answer.recv().ok()?).ok()?;
    }
    Some(())
}

fn run_process(job: &[u8], questions: UnboundedSender<Question>) -> Result<Vec<u8>, Reply> {
    // This is the running program even if its file has been replaced by another release.
    let mut command = Command::new("/proc/self/exe");
    // The environment may hold the password.
    command
        .arg(HELPER_COMMAND)
        .env_clear()
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::null());
    let output = command.spawn().and_then(|mut child| {
        // If the helper dies meanwhile, its status says so.
        converse(&mut child, job, questions);
        child.wait_with_output()
    });
    match output {
        Ok(output) if output.status.success() => Ok(output.stdout),
        Ok(output) => match output.status.signal().map(Signal::try_from) {
            Some(Ok(Signal::SIGXCPU | Signal::SIGSEGV | Signal::SIGABRT)) => Err(STOPPED),
            _ => {
                tracing::warn!(status = %output.status, "the process of a slow script has ended without an answer");
                Err(KILLED)
            }
        },
        Err(error) => {
            tracing::warn!(%error, "cannot start a process for a slow script");
            Err(CANNOT_START)
        }
    }
}

/// The helper's side: limits this process, reads a job, and writes what `work` makes of it.
pub fn serve<Job: DeserializeOwned, Output: Serialize>(
    work: impl FnOnce(Job) -> Output,
) -> anyhow::Result<()> {
    // The first limit sends SIGXCPU, by which the gateway tells it from a kill for any other reason.
    let seconds = Rlimit { current: Some(PROCESSOR_SECONDS_MAX), maximum: Some(PROCESSOR_SECONDS_MAX + 1) };
    setrlimit(Resource::Cpu, seconds)?;
    for resource in [Resource::Core, Resource::Nofile] {
        setrlimit(resource, Rlimit { current: Some(0), maximum: Some(0) })?;
    }
    // That signal dumps core, and a system that pipes cores to a program ignores their limit.
    set_dumpable_behavior(DumpableBehavior::NotDumpable)?;
    let outcome = work(postcard::from_bytes(&read_message(&mut io::stdin())?)?);
    let mut output = io::stdout();
    output.write_all(&postcard::to_extend(&outcome, vec![0])?)?;
    Ok(output.flush()?)
}

/// Asks the gateway, from within a helper's work. It fails once that no longer waits for the outcome.
pub fn ask(question: &[u8]) -> io::Result<Vec<u8>> {
    io::stdout().write_all(&[1])?;
    write_message(&mut io::stdout(), question)?;
    read_message(&mut io::stdin())
}
