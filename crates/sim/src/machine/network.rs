//! Connections between processes and boxes, and the [`Host`] that the real code runs on.
//!
//! A connection behaves as TCP does: frames come in order or not at all, a cut only holds them up, and
//! each end learns of a break in its own time. So frames outlive their sender, and its lease.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, VecDeque};
use std::future::poll_fn;
use std::rc::{Rc, Weak};
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use fabric::card::Request;
use fabric::wire::{self, Refusal};
use fabric::{ClockId, ConnectError, Greeting, Host, Link, LocalFuture, Port, Time};

use super::{Access, Dice, ModelBox, Observer, Process, Wire, World};

pub const CONNECT_LIMIT: Duration = Duration::from_millis(40);

/// How badly the network and the boxes behave, short of a fault. A chance of one in 0 is none.
#[derive(Clone, Copy, Debug)]
pub struct Weather {
    /// A frame takes between a quarter of this and all of it.
    pub delay: Duration,
    /// Every frame takes all of `delay`, so that verbs which are sent together arrive together.
    pub is_steady: bool,
    /// Frames that take up to `lag` longer.
    pub late_one_in: usize,
    /// Verbs before which other connections get a turn.
    pub yield_one_in: usize,
    /// Such turns that last up to `lag`.
    pub stall_one_in: usize,
    /// Reads and writes that happen in pieces.
    pub tear_one_in: usize,
    pub lag: Duration,
}

impl Weather {
    pub const CALM: Weather = Weather {
        delay: Duration::from_micros(800),
        is_steady: false,
        late_one_in: 0,
        yield_one_in: 0,
        stall_one_in: 0,
        tear_one_in: 0,
        lag: Duration::ZERO,
    };
}

/// Holds up frames from one process to another. `None` stands for any.
struct Cut {
    from: Option<Rc<Process>>,
    to: Option<Rc<Process>>,
    until: Time,
}

/// One direction of a connection. `None` in the queue ends it.
pub(super) struct Pipe {
    pub from: Rc<Process>,
    to: Rc<Process>,
    dice: Rc<Dice>,
    queue: RefCell<VecDeque<(Time, Option<Vec<u8>>)>>,
    idle_receiver: Cell<Option<Waker>>,
    armed_for: Cell<Time>,
    is_closed: Cell<bool>,
}

pub(super) struct Connection {
    pub requests: Pipe,
    replies: Pipe,
    /// For the liberties that the box takes with its verbs.
    pub dice: Rc<Dice>,
}

/// One end's hold on a connection. Dropping it closes the direction in which that end sends.
struct End {
    network: Rc<Network>,
    connection: Rc<Connection>,
    outgoing: fn(&Connection) -> &Pipe,
}

pub struct Network {
    pub world: Rc<World>,
    pub boxes: Vec<Rc<ModelBox>>,
    /// The witness-only boxes.
    pub witnesses: Vec<Rc<ModelBox>>,
    weather: Cell<Weather>,
    cuts: RefCell<Vec<Cut>>,
    stall: RefCell<Option<(Rc<Process>, Time)>>,
    /// By the name of a process, how much longer its frames take each way.
    pub distances: RefCell<BTreeMap<String, Duration>>,
    /// By the name of a process, its link, if that has a bounded rate.
    pub wires: RefCell<BTreeMap<String, Wire>>,
    connections: RefCell<Vec<Weak<Connection>>>,
    observers: RefCell<Vec<Rc<dyn Observer>>>,
    pub frames: Cell<u64>,
    pub refused_frames: Cell<u64>,
    pub reply_bytes: Cell<u64>,
    /// How often the cards have used each of their liberties.
    pub counts: RefCell<BTreeMap<&'static str, u64>>,
    delay: RefCell<Option<Delay>>,
}

/// Says until when a card keeps a request late, if it is one that a script has chosen.
type Delay = Box<dyn Fn(&Access) -> Option<Time>>;

impl Pipe {
    fn new(world: &World, from: &Rc<Process>, to: &Rc<Process>) -> Pipe {
        let (queue, idle_receiver, armed_for, is_closed) = Default::default();
        let dice = world.dice_of(&format!("frames from {} to {}", from.name, to.name));
        Pipe { from: from.clone(), to: to.clone(), dice, queue, idle_receiver, armed_for, is_closed }
    }

    pub fn is_closed(&self) -> bool {
        self.is_closed.get()
    }

    fn send(&self, network: &Network, frame: Option<Vec<u8>>) {
        let (world, dice, weather) = (&network.world, &self.dice, network.weather());
        let least = if weather.is_steady { weather.delay } else { weather.delay / 4 };
        let mut due = world.now() + least + dice.up_to(weather.delay - least);
        // A machine that loses power says no goodbye, so the other end may take long to notice.
        if dice.one_in(weather.late_one_in) || (!self.from.is_alive() && dice.one_in(2)) {
            due += dice.any_scale(weather.lag);
        }
        // A greeting is spared, for the limit on it is far shorter here than on a real network.
        if let Some(frame) = frame.as_ref().filter(|it| !it.is_empty()) {
            let distances = network.distances.borrow();
            due += [&self.from, &self.to].iter().filter_map(|it| distances.get(&it.name)).sum::<Duration>();
            let wires = network.wires.borrow();
            let (from, to) = (wires.get(&self.from.name), wires.get(&self.to.name));
            for lane in from.map(|it| &it.outward).into_iter().chain(to.map(|it| &it.inward)) {
                due += lane.carry(world.now(), frame);
            }
        }
        self.queue.borrow_mut().push_back((due, frame));
        if let Some(receiver) = self.idle_receiver.take() {
            self.armed_for.set(due);
            world.wake_at(due, receiver);
        }
    }

    /// Ends the pipe, and loses any number of the last frames in it.
    fn close(&self, network: &Network, lossy: bool) {
        let mut queue = self.queue.borrow_mut();
        if lossy {
            let kept = self.dice.below(queue.len() + 1);
            queue.truncate(kept);
        }
        drop(queue);
        self.is_closed.set(true);
        self.send(network, None);
    }

    pub fn poll_receive(&self, network: &Network, context: &mut Context) -> Poll<Option<Vec<u8>>> {
        let mut queue = self.queue.borrow_mut();
        let Some(&(arrival, _)) = queue.front() else {
            self.idle_receiver.set(Some(context.waker().clone()));
            return Poll::Pending;
        };
        let due = arrival.max(network.held_until(self));
        if due <= network.world.now() {
            return Poll::Ready(queue.pop_front().and_then(|(_, frame)| frame));
        }
        if self.armed_for.replace(due) != due {
            network.world.wake_at(due, context.waker().clone());
        }
        Poll::Pending
    }

    async fn receive(&self, network: &Network) -> Option<Vec<u8>> {
        poll_fn(|context| self.poll_receive(network, context)).await
    }
}

impl Drop for End {
    fn drop(&mut self) {
        let outgoing = (self.outgoing)(&self.connection);
        outgoing.close(&self.network, !outgoing.from.is_alive());
    }
}

impl Network {
    pub fn new(world: Rc<World>, boxes: Vec<Rc<ModelBox>>, witnesses: Vec<Rc<ModelBox>>) -> Rc<Network> {
        let (cuts, stall, connections, observers, frames, refused_frames, reply_bytes) = Default::default();
        let weather = Cell::new(Weather::CALM);
        Rc::new(Network {
            world,
            boxes,
            witnesses,
            weather,
            cuts,
            stall,
            connections,
            observers,
            frames,
            refused_frames,
            reply_bytes,
            counts: RefCell::default(),
            distances: RefCell::default(),
            wires: RefCell::default(),
            delay: RefCell::default(),
        })
    }

    pub fn all_boxes(&self) -> impl Iterator<Item = &Rc<ModelBox>> {
        self.boxes.iter().chain(&self.witnesses)
    }

    pub fn is_witness_only(&self, model: &ModelBox) -> bool {
        self.witnesses.iter().any(|it| it.address == model.address)
    }

    pub fn host(self: &Rc<Self>, process: &Rc<Process>) -> Rc<dyn Host> {
        Rc::new(Node {
            network: self.clone(),
            process: process.clone(),
            dice: self.world.dice_of(&process.name),
        })
    }

    pub fn weather(&self) -> Weather {
        self.weather.get()
    }

    pub fn set_weather(&self, weather: Weather) {
        self.weather.set(weather);
    }

    pub fn add_observer(&self, observer: Rc<dyn Observer>) {
        self.observers.borrow_mut().push(observer);
    }

    pub fn cut(&self, from: Option<Rc<Process>>, to: Option<Rc<Process>>, until: Time) {
        let mut cuts = self.cuts.borrow_mut();
        cuts.retain(|cut| cut.until > self.world.now());
        cuts.push(Cut { from, to, until });
    }

    /// The next of `sender`'s frames that a box works on stops where it is, which may be halfway.
    pub fn stall(&self, sender: Rc<Process>, until: Time) {
        self.stall.replace(Some((sender, until)));
    }

    /// Each read, CAS or flush for which `until` gives a time is late until then, if it goes to a card.
    #[cfg(test)]
    pub fn delay(&self, until: impl Fn(&Access) -> Option<Time> + 'static) {
        self.delay.replace(Some(Box::new(until)));
    }

    pub(super) fn delay_of(&self, access: &Access) -> Option<Time> {
        self.delay.borrow().as_ref()?(access)
    }

    /// When something that a box puts off now takes place.
    pub(super) fn late_until(&self, connection: &Connection) -> Time {
        let (dice, weather) = (&connection.dice, self.weather());
        let stalls = dice.one_in(weather.stall_one_in);
        self.world.now() + if stalls { dice.any_scale(weather.lag) } else { dice.up_to(weather.delay / 2) }
    }

    pub(super) fn count(&self, what: &'static str) {
        *self.counts.borrow_mut().entry(what).or_default() += 1;
    }

    pub(super) fn reply(&self, connection: &Connection, reply: Vec<u8>) {
        self.reply_bytes.update(|bytes| bytes + reply.len() as u64);
        connection.replies.send(self, Some(reply));
    }

    /// Breaks the connections that `chosen` accepts, given the node and the box. Requests on their way may
    /// still arrive, up to `lag` later.
    pub fn reset(&self, lag: Duration, chosen: impl Fn(&Rc<Process>, &Rc<Process>) -> bool) {
        let connections: Vec<_> = self.connections.borrow().iter().filter_map(Weak::upgrade).collect();
        for Connection { requests, replies, .. } in connections.iter().map(Rc::as_ref) {
            if chosen(&requests.from, &requests.to) {
                requests.queue.borrow_mut().iter_mut().for_each(|(due, _)| *due += requests.dice.up_to(lag));
                requests.close(self, true);
                replies.close(self, true);
            }
        }
    }

    fn held_until(&self, pipe: &Pipe) -> Time {
        let is = |named: &Option<Rc<Process>>, process| {
            named.as_ref().is_none_or(|named| Rc::ptr_eq(named, process))
        };
        let cuts = self.cuts.borrow();
        let across = cuts.iter().filter(|cut| is(&cut.from, &pipe.from) && is(&cut.to, &pipe.to));
        across.map(|cut| cut.until).max().unwrap_or_default()
    }

    pub(super) fn observe(&self, access: &Access) -> bool {
        self.world.absorb(access.verb.span().0);
        // An observer may add another.
        let observers = (0..).map_while(|index: usize| self.observers.borrow().get(index).cloned());
        observers.fold(false, |interrupted, observer| observer.before(access) | interrupted)
    }

    pub(super) fn observe_flush(&self, target: &ModelBox) {
        self.observers.borrow().iter().for_each(|observer| observer.flushed(target));
    }

    pub(super) fn observe_requests(&self, requests: &[Request]) {
        self.observers.borrow().iter().for_each(|observer| observer.requested(requests));
    }

    /// What a box may do between any two steps of a connection.
    pub(super) async fn dawdle(&self, connection: &Connection) {
        let (sender, dice, weather) = (&connection.requests.from, &connection.dice, self.weather());
        let stall = self.stall.borrow_mut().take_if(|(stalled, _)| Rc::ptr_eq(stalled, sender));
        if let Some((_, until)) = stall {
            self.world.sleep(until.saturating_sub(self.world.now())).await;
        } else if dice.one_in(weather.yield_one_in) {
            self.world.sleep(self.late_until(connection) - self.world.now()).await;
        }
    }

    async fn connect(self: Rc<Self>, node: Rc<Process>, address: String) -> Result<Link, ConnectError> {
        let unreachable =
            |reason: &str| ConnectError::Unreachable { address: address.clone(), reason: reason.into() };
        let target = self.all_boxes().find(|model| model.address == address);
        let Some(target) = target.filter(|model| model.process().is_alive()) else {
            let dice = self.world.dice_of(&format!("refusals of {} by {address}", node.name));
            self.world.sleep(self.weather().delay + dice.any_scale(CONNECT_LIMIT)).await;
            return Err(unreachable("connection refused"));
        };
        let (process, greeting) = (target.process(), target.greeting());
        let connection = Rc::new(Connection {
            requests: Pipe::new(&self.world, &node, &process),
            replies: Pipe::new(&self.world, &process, &node),
            dice: self.world.dice_of(&format!("verbs of {} on {address}", node.name)),
        });
        self.remember(&connection);
        let end = |outgoing| End { network: self.clone(), connection: connection.clone(), outgoing };
        let near = end(|connection| &connection.requests);
        self.world.spawn(&process, Box::pin(answer(end(|connection| &connection.replies), target.clone())));
        connection.requests.send(&self, Some(Vec::new()));
        let greeted = self.host(&node).timeout(CONNECT_LIMIT, connection.replies.receive(&self)).await;
        greeted.flatten().ok_or_else(|| unreachable("no greeting"))?;
        let (link, port) = Link::new(greeting);
        self.world.spawn(&node, Box::pin(drive(near, port, target.clone(), greeting)));
        Ok(link)
    }

    fn remember(&self, connection: &Rc<Connection>) {
        let mut connections = self.connections.borrow_mut();
        if connections.len() == connections.capacity() {
            connections.retain(|connection| connection.strong_count() > 0);
        }
        connections.push(Rc::downgrade(connection));
    }

    /// Frees everything that the run made.
    pub fn end(&self) {
        self.world.end();
        self.observers.take();
        self.delay.take();
    }
}

/// The box's end of a connection.
async fn answer(end: End, target: Rc<ModelBox>) {
    let (network, Connection { requests, replies, .. }) = (&*end.network, &*end.connection);
    let Some(hello) = requests.receive(network).await else { return };
    let served = match target.card {
        Some(card) => {
            // It is the agent that lets a node in.
            let paused_until = target.card_state.agent_paused_until.get();
            network.world.sleep(paused_until.saturating_sub(network.world.now())).await;
            replies.send(network, Some(hello));
            target.serve_as_card(network, &end.connection, card).await
        }
        None => {
            replies.send(network, Some(hello));
            serve_in_order(network, &end.connection, &target).await
        }
    };
    network.observers.borrow().iter().for_each(|observer| observer.hung_up(&requests.from, &target));
    let Err(reason) = served else { return };
    let (sender, address) = (&requests.from.name, &target.address);
    network.world.note(format_args!("{sender} is refused by {address}: {reason}"));
    if reason != Refusal::Revoked {
        network.world.fail(format!("{sender} sent {address} a bad frame: {reason}"));
    }
    network.refused_frames.update(|frames| frames + 1);
    replies.send(network, Some(wire::refusal_frame(reason).to_vec()));
}

async fn serve_in_order(
    network: &Network,
    connection: &Connection,
    target: &Rc<ModelBox>,
) -> Result<(), Refusal> {
    while let Some(frame) = connection.requests.receive(network).await {
        network.frames.update(|frames| frames + 1);
        network.reply(connection, target.serve(network, connection, &frame).await?);
    }
    Ok(())
}

/// The node's end. It runs in the node's process, so a paused node neither sends nor hears.
async fn drive(end: End, port: Port, target: Rc<ModelBox>, greeting: Greeting) {
    let (network, Connection { requests, replies, .. }) = (&*end.network, &*end.connection);
    let dice = network.world.dice_of(&format!("batches of {} for {}", requests.from.name, target.address));
    poll_fn(|context| {
        let now = requests.from.clock.reading(network.world.now());
        while let Poll::Ready(reply) = replies.poll_receive(network, context) {
            if reply.is_none_or(|reply| port.deliver(reply.into(), now).is_err()) {
                return Poll::Ready(());
            }
        }
        while let Poll::Ready(open) = port.poll_ready(context) {
            if open.is_err() {
                return Poll::Ready(());
            }
            // Where packets cost nothing, frames leave at any time, which tries more orders.
            if !network.wires.borrow().is_empty() && port.is_gathering(usize::MAX) {
                break;
            }
            if dice.one_in(2) {
                context.waker().wake_by_ref();
                break;
            }
            if let Some(frame) = port.take_frame(now) {
                if target.card.is_some() && target.greeting().boot != greeting.boot {
                    target.admit_stray(network, &requests.from, greeting, &frame);
                }
                network.observers.borrow().iter().for_each(|it| it.sent(&requests.from, &target, &frame));
                requests.send(network, Some(frame));
            }
        }
        Poll::Pending
    })
    .await;
}

struct Node {
    network: Rc<Network>,
    process: Rc<Process>,
    dice: Rc<Dice>,
}

impl Host for Node {
    fn now(&self) -> Time {
        self.network.world.read_clock(&self.process)
    }

    fn unix_us(&self) -> u64 {
        let now = self.network.world.now();
        let unix_ms = self.process.clock.unix_ms(now).saturating_add_signed(self.process.stepped_ms.get());
        unix_ms * 1000 + u64::from(now.subsec_micros() % 1000)
    }

    fn since_boot(&self) -> Time {
        self.network.world.now() - self.process.unnoticed.get()
    }

    fn is_synchronised(&self) -> bool {
        !self.process.is_unsynchronised.get()
    }

    fn clock_id(&self) -> ClockId {
        let machine = self.random() as u32;
        ClockId { machine: self.process.machine.get().unwrap_or(machine), process: self.random() as u32 }
    }

    fn random(&self) -> u64 {
        self.dice.word()
    }

    fn spawn(&self, task: LocalFuture<()>) {
        self.network.world.spawn(&self.process, task);
    }

    fn wake_at(&self, time: Time, waker: Waker) {
        self.network.world.wake_at(self.process.clock.reaches(time), waker);
    }

    fn connect(&self, address: &str) -> LocalFuture<Result<Link, ConnectError>> {
        Box::pin(self.network.clone().connect(self.process.clone(), address.into()))
    }
}
