//! Waiting for a verb, so that a script can strike at an exact point of the protocol.

use std::cell::Cell;
use std::rc::Rc;

use fabric::wire::Verb;
use layout::{Label, Map, Nameplate, Scratch};

use crate::anatomy::Place;
use crate::machine::{Access, Observer};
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

/// The next writer sleeps between its swap on the primary and its copies.
pub fn pause_next_swapper(pool: &Rc<Pool>) -> impl Future<Output = Result<(), String>> + use<> {
    upon(pool, |pool, access, place| {
        swaps_head(access, place).then(|| access.sender.pause_until(pool.world.now() + ms(1500))).is_some()
    })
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
