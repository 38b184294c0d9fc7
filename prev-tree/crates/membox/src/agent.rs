//! A box that is reached by RDMA. Its card serves the verbs, and this process only lets servers in and revokes them.
//! While it is stopped, those that are in carry on.
//!
//! Why no verb under an old key takes effect once a new key can be read: a queue pair is used with a pass only after
//! the agent has checked and noted that pass; nobody but the agent changes a key; and the agent disables the queue
//! pairs that it has noted *before* it stores the new key. It does all this on one thread, and waits for nothing between.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use fabric::Pass;
use fabric::rdma::{self, Answer, Card, Exposed, FlushBy, Offer, QueuePair, Request};
use fabric::tcp::{Accepted, Conversation};
use fabric::wire::{LEASE_SLOT_BYTES, Refusal};
use tokio::sync::{Notify, mpsc};

use crate::memory::Memory;
use crate::worker::Arrival;

/// A box's memory, registered with its card.
pub struct Registered {
    region: Exposed,
    scratch: Exposed,
    card: Arc<Card>,
    flush_by: FlushBy,
    memory: Arc<Memory>,
}

struct Space {
    memory: Arc<Memory>,
    is_scratch: bool,
}

impl AsRef<[AtomicU64]> for Space {
    fn as_ref(&self) -> &[AtomicU64] {
        self.memory.space(self.is_scratch)
    }
}

impl Registered {
    pub fn new(card: &Arc<Card>, memory: &Arc<Memory>, flush_by: FlushBy) -> Result<Registered, rdma::Error> {
        let space = |is_scratch| Space { memory: memory.clone(), is_scratch };
        let region = Exposed::new(card, space(false), memory.greeting.boot, flush_by)?;
        let scratch = Exposed::new(card, space(true), memory.greeting.boot, FlushBy::Nothing)?;
        Ok(Registered { region, scratch, card: card.clone(), flush_by, memory: memory.clone() })
    }
}

/// One server's queue pair.
struct Guest {
    queue_pair: Arc<QueuePair>,
    pass: Cell<Option<Pass>>,
    is_revoked: Cell<bool>,
    revoked: Notify,
}

pub struct Agent {
    /// By the numbers of their queue pairs.
    guests: RefCell<BTreeMap<u32, Rc<Guest>>>,
    registered: Registered,
}

impl Agent {
    pub fn new(registered: Registered) -> Agent {
        Agent { guests: RefCell::default(), registered }
    }

    /// Returns when the sender of `arrivals` is dropped.
    pub async fn run(self: Rc<Self>, mut arrivals: mpsc::UnboundedReceiver<Arrival>) {
        while let Some(Arrival { accepted, peer, .. }) = arrivals.recv().await {
            let queue_pair = match QueuePair::serving(&self.registered.card, self.registered.flush_by) {
                Ok(queue_pair) => Arc::new(queue_pair),
                Err(error) => {
                    tracing::warn!(%peer, %error, "cannot let a server in");
                    continue;
                }
            };
            let number = queue_pair.endpoint().number;
            let guest = Rc::new(Guest {
                queue_pair,
                pass: None.into(),
                is_revoked: false.into(),
                revoked: Notify::new(),
            });
            self.guests.borrow_mut().insert(number, guest.clone());
            let agent = self.clone();
            tokio::task::spawn_local(async move {
                let ended = agent.attend(accepted, &guest).await;
                tracing::debug!(%peer, ?ended, "a connection ended");
                // This destroys the queue pair, at the same moment as the agent forgets its pass.
                drop(guest);
                agent.guests.borrow_mut().remove(&number);
            });
        }
    }

    /// Returns when the server hangs up, and no sooner even if it is revoked: see [`QueuePair::disable`].
    async fn attend(&self, accepted: Accepted, guest: &Guest) -> io::Result<()> {
        let Registered { card, scratch, flush_by, .. } = &self.registered;
        let mut server = Conversation::new(accepted.attach()?);
        let endpoint = guest.queue_pair.endpoint();
        server
            .send(&Offer {
                card: card.name().into(),
                endpoint,
                scratch: scratch.window(),
                flush_by: *flush_by,
            })
            .await?;
        let Request::Connect(peer) = server.receive().await? else {
            return Err(io::Error::other(Refusal::Malformed));
        };
        // The kernel may take a second to find the way to the server, and revocations must not wait for that.
        let queue_pair = guest.queue_pair.clone();
        let connected = tokio::task::spawn_blocking(move || queue_pair.connect(&peer)).await?;
        connected
            .inspect_err(|error| tracing::warn!(%error, "cannot let a server in"))
            .map_err(io::Error::other)?;
        server.send(&Answer::Connected).await?;

        while !guest.is_revoked.get() {
            tokio::select! {
                biased;
                () = guest.revoked.notified() => {}
                request = server.receive() => server.send(&self.answer(guest, request?).map_err(io::Error::other)?).await?,
            }
        }
        server.send(&Answer::Revoked).await?;
        loop {
            server.receive::<Request>().await?;
        }
    }

    fn answer(&self, guest: &Guest, request: Request) -> Result<Answer, Refusal> {
        match request {
            _ if guest.is_revoked.get() => Ok(Answer::Revoked),
            Request::Connect(_) => Err(Refusal::Malformed),
            Request::Present { slot, key } if self.key(slot)?.load(SeqCst) == key => {
                guest.pass.set(Some(Pass { slot, key }));
                Ok(Answer::Admitted(self.registered.region.window()))
            }
            Request::Present { .. } => {
                guest.revoke();
                Ok(Answer::Revoked)
            }
            Request::ReplaceKey { slot, expected, new } => {
                let key = self.key(slot)?;
                let found = key.load(SeqCst);
                if found == expected && new != found {
                    let old = Some(Pass { slot, key: found });
                    self.guests
                        .borrow()
                        .values()
                        .filter(|guest| guest.pass.get() == old)
                        .for_each(|guest| guest.revoke());
                    key.store(new, SeqCst);
                }
                Ok(Answer::Found(found))
            }
        }
    }

    fn key(&self, slot: u32) -> Result<&AtomicU64, Refusal> {
        let memory = &self.registered.memory;
        let word =
            (slot < memory.greeting.lease_slots).then_some(slot as usize * LEASE_SLOT_BYTES as usize / 8);
        Ok(&memory.space(true)[word.ok_or(Refusal::OutOfRange)?])
    }
}

impl Guest {
    fn revoke(&self) {
        if let Err(error) = self.queue_pair.disable() {
            // The end of the process is the only other way to keep that server out.
            tracing::error!(%error, "cannot revoke a server");
            std::process::abort();
        }
        self.pass.set(None);
        self.is_revoked.set(true);
        self.revoked.notify_one();
    }
}
