//! Waiting for a verb, so that a script can strike at an exact point of the protocol.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use fabric::Time;
use fabric::wire::{Verb, open_request};
use futures::StreamExt;
use layout::{Fingerprint, Label, Map, Nameplate, Scratch};

use crate::anatomy::Place;
use crate::machine::{Access, ModelBox, Observer, Process};
use crate::pool::{Pool, Role};
use crate::recipe::ms;

struct Tripwire<F> {
    pool: Rc<Pool>,
    strike: F,
    tripped: Cell<bool>,
}

impl<F: Fn(&Rc<Pool>, &Access, Place) -> bool> Observer for Tripwire<F> {
    fn before(&self, access: &Access) -> bool {
        let place = self.pool.anatomy(access.target).place(access.verb.span().0);
        let strikes = !self.tripped.get() && (self.strike)(&self.pool, access, place);
        self.tripped.update(|tripped| tripped || strikes);
        strikes
    }
}

/// Shows `strike` each verb just before it takes effect, until it returns true. The future waits for that.
pub fn upon<F: Fn(&Rc<Pool>, &Access, Place) -> bool + 'static>(
    pool: &Rc<Pool>,
    strike: F,
) -> impl Future<Output = Result<(), String>> + use<F> {
    let wire = Rc::new(Tripwire { pool: pool.clone(), strike, tripped: Cell::new(false) });
    pool.network.add_observer(wire.clone());
    async move {
        let tripped = async || wire.tripped.get().then_some(()).ok_or("the awaited verb never came".into());
        wire.pool.eventually(ms(3000), tripped).await
    }
}

pub struct Sieve {
    pool: Rc<Pool>,
    author: Rc<Process>,
    missed: Vec<Rc<ModelBox>>,
    span: Duration,
    is_due: fn(Verb, Place) -> bool,
    until: Cell<Option<Time>>,
}

impl Sieve {
    /// Waits until it holds something up, and then lets the author sleep for as long.
    pub async fn put_author_to_sleep(&self) -> Result<(), String> {
        for _ in 0..3000 {
            let until = self.until.get();
            // The author's other frames leave meanwhile.
            self.pool.world.sleep(ms(1)).await;
            if let Some(until) = until {
                self.author.pause_until(until);
                return Ok(());
            }
        }
        Err("the awaited verb was never sent".into())
    }
}

impl Observer for Sieve {
    fn before(&self, _: &Access) -> bool {
        false
    }

    fn sent(&self, sender: &Process, target: &ModelBox, frame: &[u8]) {
        let is_due = |verb: Verb| (self.is_due)(verb, self.pool.anatomy(target).place(verb.span().0));
        let has_come = || open_request(frame).is_ok_and(|(_, verbs)| verbs.flatten().any(is_due));
        if self.until.get().is_none() && std::ptr::eq(sender, &*self.author) && has_come() {
            let until = self.pool.world.now() + self.span;
            self.until.set(Some(until));
            for model in &self.missed {
                self.pool.network.cut(Some(self.author.clone()), Some(model.process()), until);
            }
        }
    }
}

/// Holds up all that `author` sends to the `missed` boxes for `span`, from its next frame with a verb that `is_due` on.
pub fn hold_up_frames(
    pool: &Rc<Pool>,
    author: &Rc<Process>,
    missed: Vec<Rc<ModelBox>>,
    span: Duration,
    is_due: fn(Verb, Place) -> bool,
) -> Rc<Sieve> {
    let sieve = Rc::new(Sieve {
        pool: pool.clone(),
        author: author.clone(),
        missed,
        span,
        is_due,
        until: Cell::new(None),
    });
    pool.network.add_observer(sieve.clone());
    sieve
}

/// The same from its next swap of a head on.
pub fn hold_up_swaps(
    pool: &Rc<Pool>,
    author: &Rc<Process>,
    missed: Vec<Rc<ModelBox>>,
    span: Duration,
) -> Rc<Sieve> {
    let is_swap = |verb: Verb, place| matches!((verb, place), (Verb::Cas { .. }, Place::Head { .. }));
    hold_up_frames(pool, author, missed, span, is_swap)
}

/// A span that outlasts any script.
pub const FOR_GOOD: Duration = Duration::from_secs(600);

/// The next write of `author` lands on the `reached` boxes alone, and the future waits for that. For `span` its other
/// swaps are on their way, and its author hears nothing.
pub fn strand(
    pool: &Rc<Pool>,
    author: &Rc<Process>,
    reached: &[Rc<ModelBox>],
    span: Duration,
) -> impl Future<Output = Result<(), String>> + use<> {
    let is_missed = |model: &&Rc<ModelBox>| !reached.iter().any(|it| Rc::ptr_eq(it, model));
    let missed = pool.network.boxes.iter().filter(is_missed).cloned().collect();
    let sieve = hold_up_swaps(pool, author, missed, span);
    let awaited = RefCell::new(reached.to_vec());
    let (tell, mut landed) = futures::channel::mpsc::unbounded();
    drop(upon(pool, move |pool, access, place| {
        let is_meant = Rc::ptr_eq(access.sender, &sieve.author) && swaps_head(access, place);
        let Some(until) = sieve.until.get().filter(|_| is_meant) else { return false };
        awaited.borrow_mut().retain(|model| !Rc::ptr_eq(model, access.target));
        let is_last = awaited.borrow().is_empty();
        if is_last && span == FOR_GOOD {
            // Its call must still end.
            pool.network.cut(Some(sieve.author.clone()), None, until);
        } else if is_last {
            sieve.author.pause_until(until);
        }
        is_last.then(|| tell.unbounded_send(())).is_some()
    }));
    let pool = pool.clone();
    // A short span would be over before `upon` had looked again.
    async move {
        pool.operator().timeout(ms(3000), landed.next()).await.ok_or("the awaited swaps never came")?;
        pool.world.sleep(ms(1)).await;
        Ok(())
    }
}

/// Pauses a process, and holds up what it has sent. Amid a write, that is the swaps which have not landed yet.
pub fn stop_short(pool: &Pool, process: &Rc<Process>, span: Duration) {
    process.pause_until(pool.world.now() + span);
    pool.network.cut(Some(process.clone()), None, pool.world.now() + span);
}

pub fn is_from(access: &Access, role: Role) -> bool {
    access.sender.name.starts_with(&format!("{role:?}").to_lowercase())
}

pub fn is_cas(access: &Access) -> bool {
    matches!(access.verb, Verb::Cas { .. })
}

pub fn swaps_head(access: &Access, place: Place) -> bool {
    is_cas(access) && matches!(place, Place::Head { .. })
}

pub fn writes_mark(pool: &Pool, access: &Access) -> bool {
    let follows_head = |address: u64| {
        matches!(pool.anatomy(access.target).place(address.saturating_sub(8)), Place::Head { .. })
    };
    matches!(access.whole, Verb::Write { address, .. } if follows_head(address))
}

pub fn quarantines(pool: &Pool, access: &Access, place: Place) -> bool {
    swaps_head(access, place)
        && matches!(access.verb, Verb::Cas { new, .. } if pool.anatomy(access.target).is_quarantined(new))
}

/// The swap that ends a repair.
pub fn ends_quarantine(pool: &Pool, access: &Access, place: Place) -> bool {
    let Verb::Cas { expected, new, .. } = access.verb else { return false };
    let anatomy = pool.anatomy(access.target);
    swaps_head(access, place) && anatomy.is_quarantined(expected) && !anatomy.is_quarantined(new)
}

fn scratch(access: &Access) -> Scratch {
    Scratch::of(access.target.greeting())
}

/// A combiner, or else the server that has posted it, takes the stub of an increment.
pub fn claims_stub(access: &Access, counter: Fingerprint) -> bool {
    let lane = scratch(access).lane(counter);
    let posts = lane.post(0)..lane.post(access.target.greeting().lease_slots);
    matches!(access.verb, Verb::Cas { address, expected, new: 0, .. }
        if posts.contains(&address) && access.target.word(address) == expected)
}

/// Both grace and the showing of a map do this.
pub fn raises_epoch(access: &Access) -> bool {
    is_cas(access) && access.verb.span().0 == scratch(access).epoch
}

fn bytes_written<'a>(access: &Access<'a>, addresses: &[u64]) -> Option<&'a [u8]> {
    match access.verb {
        Verb::Write { address, bytes, .. } if addresses.contains(&address) => Some(bytes),
        _ => None,
    }
}

pub fn shows_map(access: &Access) -> bool {
    bytes_written(access, &[scratch(access).shown]).is_some()
}

pub fn writes_nameplate(access: &Access) -> bool {
    bytes_written(access, &Nameplate::PLACE.addresses).is_some()
}

/// The map in the label that a verb writes.
pub fn map_written(access: &Access) -> Option<Map> {
    let bytes = bytes_written(access, &Label::place(access.target.greeting().region_bytes).addresses)?;
    layout::unseal::<Label>(bytes).map(|label| label.map)
}

/// The map that a verb puts where servers can fetch it.
pub fn map_staged(access: &Access) -> Option<Map> {
    layout::unseal(bytes_written(access, &[false, true].map(|copy| scratch(access).map(copy)))?)
}
