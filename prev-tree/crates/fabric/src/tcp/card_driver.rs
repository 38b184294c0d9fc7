//! Connects a link's [`Port`] to an [RDMA](crate::rdma) card, and to the agent of the box.
//!
//! One frame is on the way at a time, and the next gathers meanwhile. Its verbs leave in **batches**. A batch ends at a
//! fence, or when the queue or the buffer is full, and the next leaves once it has completed. A card could do that
//! waiting itself, a little faster. But Soft-RoCE can hang at a fence, and only the driver can check answers.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex};
use std::task::Poll;

use super::connection::Connection;
use super::conversation::Conversation;
use super::cores::expect_more;
use super::driver::DEFERRALS;
use super::handshake::Failure;
use super::timer::{is_polling, now};
use crate::link::{Broken, Port};
use crate::rdma::plan::{self, Action};
use crate::rdma::{self, Answer, Card, FlushBy, Offer, Operation, Request, Sender, Window, Work};
use crate::wire::{self, Greeting, PREFIX_BYTES, Pass, Refusal, SCRATCH};

/// No packet of a long answer is smaller, but for the last.
const PACKET_BYTES_MIN: usize = 256;

/// The cards that this process has opened, by the names that boxes gave for their own.
static CARDS: Mutex<BTreeMap<String, Arc<Card>>> = Mutex::new(BTreeMap::new());

pub(super) struct CardDriver {
    /// It is dropped first. So the agent learns of the end, and frees its queue pair, only when ours is gone.
    sender: Sender,
    agent: Conversation,
    greeting: Greeting,
    flush_by: FlushBy,
    scratch: Window,
    /// The pass that the agent knows of, and what it gave for it.
    region: Option<(Pass, Window)>,
    batch: Vec<Work>,
    /// The parts of the buffer that make up the batch's share of the reply.
    answers: Vec<Range<usize>>,
    /// Put where answers will land. When packets are lost, Soft-RoCE can report success and leave an answer out.
    unanswered: [u8; 8],
}

fn card_for(card_of_box: &str) -> Result<Arc<Card>, rdma::Error> {
    let mut cards = CARDS.lock().expect("not poisoned");
    if let Some(card) = cards.get(card_of_box) {
        return Ok(card.clone());
    }
    let card = match std::env::var(rdma::CARD_VARIABLE) {
        Ok(spelled) => Card::open(&spelled)?,
        Err(_) => {
            let names = Card::names()?;
            Card::open(names.iter().find(|&name| name == card_of_box).unwrap_or(&names[0]))?
        }
    };
    Ok(cards.entry(card_of_box.into()).or_insert(card).clone())
}

fn lost(error: io::Error) -> Broken {
    tracing::debug!(%error, "a link by RDMA ended");
    Broken::Closed
}

/// Why the link ends, if the agent says something else than was expected.
fn ending(heard: io::Result<Answer>) -> Broken {
    match heard {
        Ok(Answer::Revoked) => Refusal::Revoked.into(),
        Ok(_) => Refusal::Malformed.into(),
        Err(error) => lost(error),
    }
}

impl CardDriver {
    /// Gets a queue pair from the agent at the other end of `connection`.
    pub async fn join(connection: Connection, greeting: Greeting) -> Result<CardDriver, Failure> {
        let mut agent = Conversation::new(connection);
        let Offer { card, endpoint, scratch, flush_by } = agent.receive().await?;
        let connect = move || {
            let sender = Sender::new(&card_for(&card)?, flush_by)?;
            sender.queue_pair().connect(&endpoint).map(|()| sender)
        };
        // The kernel may take a second to find the way to the box, and this thread has other boxes to talk to.
        let sender = tokio::task::spawn_blocking(connect).await.map_err(io::Error::other)?;
        let sender =
            sender.map_err(|error| Failure::Rejected(format!("it is reached by RDMA, but {error}")))?;
        agent.send(&Request::Connect(sender.queue_pair().endpoint())).await?;
        let Answer::Connected = agent.receive().await? else {
            return Err(io::Error::other(Refusal::Malformed).into());
        };
        Ok(CardDriver {
            sender,
            agent,
            greeting,
            flush_by,
            scratch,
            region: None,
            batch: Vec::new(),
            answers: Vec::new(),
            unanswered: rand::random(),
        })
    }

    /// Runs until either side ends.
    pub async fn drive(mut self, port: Port) {
        let closed = poll_fn(|context| match port.poll_ready(context) {
            Poll::Ready(Err(reason)) => Poll::Ready(reason),
            _ => Poll::Pending,
        });
        let reason = tokio::select! {
            biased;
            reason = closed => reason,
            Err(reason) = self.run(&port) => reason,
        };
        port.fail(reason);
    }

    async fn run(&mut self, port: &Port) -> Result<Infallible, Broken> {
        loop {
            tokio::select! {
                biased;
                ready = poll_fn(|context| port.poll_ready(context)) => ready?,
                heard = self.agent.receive() => return Err(ending(heard)),
            }
            for _ in 0..DEFERRALS {
                defer().await;
            }
            let Some(frame) = port.take_frame(now()) else { continue };
            let reply = self.exchange(port, &frame).await?;
            port.deliver(reply.into(), now())?;
        }
    }

    /// Does what a box does with a frame over TCP, and returns the same reply.
    async fn exchange(&mut self, port: &Port, frame: &[u8]) -> Result<Vec<u8>, Broken> {
        let (pass, verbs) = wire::open_request(frame)?;
        let actions = plan::plan(verbs, pass.is_some(), self.greeting, self.flush_by)?;
        if let Some(pass) = pass.filter(|&pass| self.region.is_none_or(|(known, _)| known != pass)) {
            match self.ask(Request::Present { slot: pass.slot, key: pass.key }).await {
                Ok(Answer::Admitted(window)) => self.region = Some((pass, window)),
                heard => return Err(ending(heard)),
            }
        }

        let mut reply = vec![0; PREFIX_BYTES];
        for action in actions {
            let (operation, address, bytes) = match action {
                Action::Read { address, length, .. } => (Operation::Read, address, length),
                Action::Write { address, bytes } => (Operation::Write, address, bytes.len()),
                Action::Cas { address, expected, new } => (Operation::Cas { expected, new }, address, 8),
                Action::Flush { address, length } => (Operation::Flush { length }, address, 0),
                Action::Fence => {
                    self.finish_batch(port, &mut reply).await?;
                    continue;
                }
                Action::ReplaceKey { slot, expected, new } => {
                    match self.ask(Request::ReplaceKey { slot, expected, new }).await {
                        Ok(Answer::Found(key)) => reply.extend(key.to_le_bytes()),
                        heard => return Err(ending(heard)),
                    }
                    continue;
                }
            };
            if self.batch.len() == rdma::QUEUE_DEPTH || self.free_from() + bytes > rdma::BUFFER_BYTES {
                self.finish_batch(port, &mut reply).await?;
            }
            let buffer = self.add(operation, address, bytes);
            match action {
                Action::Read { wanted, .. } => {
                    self.answers.push(buffer.start + wanted.start..buffer.start + wanted.end)
                }
                Action::Cas { .. } => self.answers.push(buffer),
                Action::Write { bytes, .. } => self.sender.buffer()[buffer].copy_from_slice(bytes),
                _ => {}
            }
        }
        self.finish_batch(port, &mut reply).await?;
        wire::seal(&mut reply);
        Ok(reply)
    }

    async fn ask(&mut self, request: Request) -> io::Result<Answer> {
        assert!(self.batch.is_empty(), "the agent is asked only after a fence");
        self.agent.send(&request).await?;
        self.agent.receive().await
    }

    fn free_from(&self) -> usize {
        self.batch.last().map_or(0, |work| work.buffer.end.next_multiple_of(8))
    }

    /// Adds a verb to the batch, and returns its part of the buffer.
    fn add(&mut self, operation: Operation, address: u64, bytes: usize) -> Range<usize> {
        let window = match self.region {
            _ if address >= SCRATCH => self.scratch,
            Some((_, region)) => region,
            None => unreachable!("the plan refuses a frame that has no pass"),
        };
        let buffer = self.free_from()..self.free_from() + bytes;
        let remote_address = window.base + address % SCRATCH;
        self.batch.push(Work {
            operation,
            remote_address,
            remote_key: window.remote_key,
            buffer: buffer.clone(),
        });
        buffer
    }

    /// Sends the batch, waits for it, and appends its answers to `reply`.
    async fn finish_batch(&mut self, port: &Port, reply: &mut Vec<u8>) -> Result<(), Broken> {
        if self.batch.is_empty() {
            return Ok(());
        }
        let buffer = self.sender.buffer();
        packet_starts(&self.batch).for_each(|start| buffer[start..][..8].copy_from_slice(&self.unanswered));
        self.sender.post(&self.batch).map_err(lost)?;
        let atomics = self.batch.iter().filter(|work| matches!(work.operation, Operation::Cas { .. }));
        port.count_batch(self.batch.len(), atomics.count());
        tokio::select! {
            biased;
            completed = completion(&mut self.sender) => completed.map_err(lost)?,
            // A disabled queue pair only falls silent, which our card would take seconds to report.
            heard = self.agent.receive() => return Err(ending(heard)),
        }
        expect_more();
        let buffer = self.sender.buffer();
        if packet_starts(&self.batch).any(|start| buffer[start..].starts_with(&self.unanswered)) {
            tracing::warn!("the RDMA card reported success for a verb whose answer never came");
            return Err(Broken::Closed);
        }
        self.answers.drain(..).for_each(|answer| reply.extend_from_slice(&buffer[answer]));
        self.batch.clear();
        Ok(())
    }
}

/// The places in the buffer at which a packet of an answer may begin.
fn packet_starts(batch: &[Work]) -> impl Iterator<Item = usize> {
    let answered =
        batch.iter().filter(|work| matches!(work.operation, Operation::Read | Operation::Cas { .. }));
    answered.flat_map(|work| work.buffer.clone().step_by(PACKET_BYTES_MIN))
}

/// A thread that busy-polls its sockets does the same with its card, and so takes no interrupt.
async fn completion(sender: &mut Sender) -> io::Result<()> {
    while is_polling() && !sender.has_completed()? {
        tokio::task::yield_now().await;
    }
    sender.completed().await
}

/// Goes to the back of the run queue.
async fn defer() {
    let mut has_waited = false;
    poll_fn(|context| {
        if std::mem::replace(&mut has_waited, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}
