//! A box behind an RDMA card. It runs the work requests that [`fabric::card`] makes, and does the least that a card may.
//!
//! - **Verbs pass each other.** A read, a CAS or the end of a flush may be *late*. Whatever is not fenced goes on
//!   meanwhile, also in later frames. Only reads wait for what is late.
//! - **Reads run twice.** The second answer is the one that counts, so such a read is a late one, and its flush passes it.
//! - **A batch lands in part.** Once a connection has ended, any request may be its last, and the late ones are lost.
//! - **A write may be lost** to another connection's CAS of the same word.
//! - **An agent changes the leases,** in its own time, and may be paused while the card goes on.
//! - **Keys repeat after a reboot.** What is sent to an earlier boot is let in.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::Poll;

use fabric::card::{Request, Translator, base_address};
use fabric::wire::{self, PREFIX_BYTES, Refusal, Verb};
use fabric::{Greeting, Pass, Time};

use super::network::Connection;
use super::serving::Owed;
use super::{Card, ModelBox, Network, Process};

/// A request that has been passed over.
struct Late {
    /// The number of its frame on the connection.
    frame: usize,
    pass: Option<Pass>,
    verb: Verb<'static>,
    reply_at: usize,
    /// A flush covers only the writes that came before it.
    serial: u64,
    due: Time,
}

/// The card's end of one connection.
struct QueuePair<'a> {
    network: &'a Network,
    connection: &'a Connection,
    target: &'a Rc<ModelBox>,
    card: Card,
    translator: Translator,
    /// The replies to the frames from number `answered` on, as far as they are known.
    replies: VecDeque<Vec<u8>>,
    answered: usize,
    late: VecDeque<Late>,
    for_agent: VecDeque<Late>,
}

impl ModelBox {
    pub(super) async fn serve_as_card(
        self: &Rc<Self>,
        network: &Network,
        connection: &Connection,
        card: Card,
    ) -> Result<(), Refusal> {
        let translator = Translator::new(self.greeting(), card.flushing);
        let (replies, answered, late, for_agent) = Default::default();
        QueuePair { network, connection, target: self, card, translator, replies, answered, late, for_agent }
            .serve()
            .await
    }

    /// A frame for an earlier boot meets a card whose keys are the same again. Only its addresses can keep it out.
    pub(super) fn admit_stray(&self, network: &Network, sender: &Process, old: Greeting, frame: &[u8]) {
        let Ok((_, verbs)) = wire::open_request(frame) else { return };
        network.count("card: frames for an old boot");
        let shift = base_address(old.boot).wrapping_sub(base_address(self.greeting().boot));
        let changes = verbs.flatten().filter(|verb| matches!(verb, Verb::Write { .. } | Verb::Cas { .. }));
        if changes.map(|verb| verb.span().0.wrapping_add(shift)).any(|address| address < old.region_bytes) {
            network
                .world
                .fail(format!("{} changes {} by a key of an earlier boot", sender.name, self.address));
        }
    }
}

impl QueuePair<'_> {
    /// Serves the connection until it has ended, and nothing more will come of it.
    async fn serve(mut self) -> Result<(), Refusal> {
        let (network, world) = (self.network, &self.network.world);
        let mut is_open = true;
        while is_open || self.next_due().is_some() {
            let (due, mut armed) = (self.next_due(), false);
            let arrival = poll_fn(|context| {
                if due.is_some_and(|due| due <= world.now()) {
                    return Poll::Ready(None);
                }
                if let Some(due) = due.filter(|_| !std::mem::replace(&mut armed, true)) {
                    world.wake_at(due, context.waker().clone());
                }
                if is_open {
                    self.connection.requests.poll_receive(network, context).map(Some)
                } else {
                    Poll::Pending
                }
            });
            match arrival.await {
                Some(Some(frame)) => is_open = self.begin(&frame).await?,
                Some(None) => is_open = false,
                None => self.finish_what_is_due().await?,
            }
            if is_open {
                self.answer();
            }
        }
        Ok(())
    }

    fn id(&self) -> usize {
        std::ptr::from_ref(self.connection).addr()
    }

    fn next_due(&self) -> Option<Time> {
        let paused_until = self.target.card_state.agent_paused_until.get();
        let of_agent = self.for_agent.front().map(|it| it.due.max(paused_until));
        self.late.front().map(|it| it.due).into_iter().chain(of_agent).min()
    }

    /// Runs or defers each request of a frame. False if the connection has ended amid it.
    async fn begin(&mut self, frame: &[u8]) -> Result<bool, Refusal> {
        let (network, dice) = (self.network, &self.connection.dice);
        let (pass, verbs) = wire::open_request(frame)?;
        let verbs: Vec<Verb> = verbs.collect::<Result<_, _>>()?;
        let frame = self.answered + self.replies.len();
        self.replies.push_back(vec![0; PREFIX_BYTES + verbs.iter().map(Verb::reply_bytes).sum::<usize>()]);
        network.frames.update(|frames| frames + 1);

        let mut reads = verbs.iter().filter(|verb| matches!(verb, Verb::Read { .. }));
        let requests = self.translator.requests(verbs.iter().copied());
        network.observe_requests(&requests);
        for Request { verb, fenced, reply_at } in requests {
            // The audit wants to know whether a read was meant to be flushed. Running it flushes nothing.
            let verb =
                if let Verb::Read { .. } = verb { *reads.next().expect("reads stay reads") } else { verb };
            if self.connection.requests.is_closed() && dice.one_in(4) {
                network.count("card: batches cut short");
                self.late.clear();
                return Ok(false);
            }
            while fenced && let Some(late) = self.late.pop_front() {
                network.world.sleep(late.due.saturating_sub(network.world.now())).await;
                self.finish(late).await?;
            }
            let Some(verb) = without_bytes(verb) else {
                self.note_passing();
                self.run(frame, pass, verb, reply_at, 0).await?;
                continue;
            };
            let serial = self.target.medium.borrow().serial();
            let late = |due| Late { frame, pass, verb, reply_at, serial, due };
            if verb.changes_lease(&self.target.greeting()) {
                self.for_agent.push_back(late(network.late_until(self.connection)));
            } else if let Some(due) = self.lateness_of(&verb) {
                self.late.push_back(late(due));
            } else {
                self.note_passing();
                self.run(frame, pass, verb, reply_at, serial).await?;
            }
        }
        Ok(true)
    }

    /// When a read, a CAS or a flush takes effect, if not at once.
    fn lateness_of(&self, verb: &Verb) -> Option<Time> {
        let network = self.network;
        if let Some(until) = network.delay_of(&self.connection.requests.from, self.target, verb) {
            return Some(until);
        }
        if matches!(verb, Verb::Read { .. }) && !self.late.is_empty() {
            return Some(network.world.now());
        }
        self.connection.dice.one_in(self.card.late_one_in).then(|| network.late_until(self.connection))
    }

    fn note_passing(&self) {
        if !self.late.is_empty() {
            self.network.count("card: verbs that passed");
        }
    }

    async fn finish_what_is_due(&mut self) -> Result<(), Refusal> {
        let now = self.network.world.now();
        while let Some(late) = self.late.pop_front_if(|it| it.due <= now) {
            self.finish(late).await?;
        }
        let is_awake = self.target.card_state.agent_paused_until.get() <= now;
        while let Some(late) = self.for_agent.pop_front_if(|it| is_awake && it.due <= now) {
            self.finish(late).await?;
        }
        Ok(())
    }

    async fn finish(
        &mut self,
        Late { frame, pass, verb, reply_at, serial, .. }: Late,
    ) -> Result<(), Refusal> {
        self.run(frame, pass, verb, reply_at, serial).await
    }

    async fn run(
        &mut self,
        frame: usize,
        pass: Option<Pass>,
        verb: Verb<'_>,
        reply_at: usize,
        serial: u64,
    ) -> Result<(), Refusal> {
        let (network, target) = (self.network, self.target);
        let (address, length) = verb.span();
        if self.is_undone_by_a_cas(&verb) {
            network.count("card: writes lost to a CAS");
            return target.admit(pass, &verb);
        }
        let answer = &mut self.replies[frame - self.answered][PREFIX_BYTES + reply_at..];
        target.perform(network, self.connection, pass, verb, answer, &mut Vec::new()).await?;
        match verb {
            Verb::Flush { .. } => {
                target.settle(network, &mut vec![Owed::new(address, length, serial)], |_| true).await;
            }
            Verb::Cas { .. } => {
                // No answer gets to another node, and a write back from it, in so short a time.
                let until = network.world.now() + network.weather().delay / 4;
                target.card_state.last_cas.set((address, self.id(), until));
            }
            _ => {}
        }
        Ok(())
    }

    /// A card's CAS reads a word and then writes it, even if it fails. A write in between is lost.
    fn is_undone_by_a_cas(&self, verb: &Verb) -> bool {
        let (address, connection, until) = self.target.card_state.last_cas.get();
        matches!(verb, Verb::Write { .. })
            && verb.span() == (address, 8)
            && connection != self.id()
            && self.network.world.now() < until
    }

    /// Sends the replies that are complete, in order.
    fn answer(&mut self) {
        let waiting = self.late.front().into_iter().chain(self.for_agent.front()).map(|it| it.frame).min();
        while waiting.is_none_or(|frame| self.answered < frame)
            && let Some(mut reply) = self.replies.pop_front()
        {
            self.answered += 1;
            wire::seal(&mut reply);
            self.network.reply(self.connection, reply);
        }
    }
}

/// Any verb but a write, which is never late.
fn without_bytes(verb: Verb) -> Option<Verb<'static>> {
    match verb {
        Verb::Read { address, length, flush } => Some(Verb::Read { address, length, flush }),
        Verb::Cas { address, expected, new, flush } => Some(Verb::Cas { address, expected, new, flush }),
        Verb::Flush { address, length } => Some(Verb::Flush { address, length }),
        Verb::Write { .. } | Verb::Fence => None,
    }
}
