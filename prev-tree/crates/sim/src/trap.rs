//! Aims a fault at the moment right after a verb. Picking a time would hardly ever hit the rare ones.

use std::cell::Cell;
use std::future::poll_fn;
use std::rc::{Rc, Weak};
use std::task::{Poll, Waker};
use std::time::Duration;

use fabric::wire::Verb;
use layout::{Notice, Scratch};
use protocol::cut::Phase;

use crate::anatomy::{Place, has_request_at};
use crate::machine::{Access, ModelBox, Observer};
use crate::pool::{Node, Pool};

/// Where a fault strikes.
pub struct Scene {
    pub node: Option<Rc<Node>>,
    pub model: Rc<ModelBox>,
}

pub type Bait = fn(&Pool, &Access, Place) -> bool;

fn changes(access: &Access) -> bool {
    matches!(access.verb, Verb::Write { .. } | Verb::Cas { .. })
}

fn is_from(access: &Access, role: &str) -> bool {
    access.sender.name.starts_with(role)
}

pub fn server_swaps_head(_: &Pool, access: &Access, place: Place) -> bool {
    is_from(access, "server") && changes(access) && matches!(place, Place::Head { .. })
}

/// A swap that puts a new state on its first replica, and on the victim if there is one.
pub fn server_proposes(pool: &Pool, access: &Access, place: Place) -> bool {
    let (Verb::Cas { address, expected, new, .. }, Place::Head { array, index }) = (access.verb, place)
    else {
        return false;
    };
    let boxes = &pool.network.boxes;
    let is_victim = pool.recipe.victim.is_none_or(|victim| Rc::ptr_eq(&boxes[victim], access.target));
    let anatomy = pool.anatomy(access.target);
    let Some(bucket) = anatomy.bucket(array, index) else { return false };
    let is_behind = |model: &Rc<ModelBox>| {
        let other = pool.anatomy(model);
        let rank = anatomy.rank_shown(bucket, address, new);
        other.slots_of(bucket).all(|slot| other.rank_shown(bucket, slot, model.word(slot)) < rank)
    };
    is_from(access, "server")
        && is_victim
        && access.target.word(address) == expected
        && boxes.iter().all(is_behind)
}

/// A swap that puts a state in the place of a head that names none.
pub fn mender_replaces_head(pool: &Pool, access: &Access, place: Place) -> bool {
    let (Verb::Cas { expected, new, .. }, Place::Head { array, index }) = (access.verb, place) else {
        return false;
    };
    let anatomy = pool.anatomy(access.target);
    let replaces = |bucket| anatomy.state(bucket, expected).is_none() && anatomy.state(bucket, new).is_some();
    is_from(access, "mender") && anatomy.bucket(array, index).is_some_and(replaces)
}

pub fn mender_meets_head(_: &Pool, access: &Access, place: Place) -> bool {
    is_from(access, "mender") && matches!(place, Place::Head { .. })
}

pub fn mender_swaps_head(pool: &Pool, access: &Access, place: Place) -> bool {
    mender_meets_head(pool, access, place) && changes(access)
}

pub fn mender_fills_array(_: &Pool, access: &Access, place: Place) -> bool {
    is_from(access, "mender") && matches!((access.verb, place), (Verb::Write { .. }, Place::Head { .. }))
}

pub fn meta_reads_leases(_: &Pool, access: &Access, place: Place) -> bool {
    is_from(access, "meta") && !changes(access) && place == Place::LeaseKey { slot: 0 }
}

pub fn meta_offers_holes(_: &Pool, access: &Access, place: Place) -> bool {
    is_from(access, "meta") && changes(access) && matches!(place, Place::Holes { .. })
}

pub fn server_reads_head(_: &Pool, access: &Access, place: Place) -> bool {
    is_from(access, "server") && !changes(access) && matches!(place, Place::Head { .. })
}

pub fn server_reads_head_after_cut(pool: &Pool, access: &Access, place: Place) -> bool {
    let notice = Notice(access.target.word(Scratch::of(access.target.greeting()).notice));
    server_reads_head(pool, access, place) && notice.cut().is_some_and(|(_, phase)| phase == Phase::Made)
}

pub fn mender_writes_label(_: &Pool, access: &Access, place: Place) -> bool {
    is_from(access, "mender") && changes(access) && matches!(place, Place::Label)
}

pub fn mender_ticks(_: &Pool, access: &Access, place: Place) -> bool {
    is_from(access, "mender") && changes(access) && matches!(place, Place::Nameplate | Place::Notch)
}

pub fn server_secures(_: &Pool, access: &Access, place: Place) -> bool {
    is_from(access, "server") && changes(access) && place == Place::Notch
}

pub fn mender_finds_request(_: &Pool, access: &Access, _: Place) -> bool {
    is_from(access, "mender") && has_request_at(access.target, access.verb.span().0)
}

pub const RECOVERY_BAITS: [Bait; 8] = [
    |_, _, _| true,
    server_swaps_head,
    server_proposes,
    mender_swaps_head,
    mender_meets_head,
    mender_writes_label,
    mender_ticks,
    server_secures,
];

pub const BAITS: [Bait; 11] = [
    |_, _, _| true,
    |_, _, place| place == Place::Notch,
    |_, access, place| changes(access) && matches!(place, Place::Head { .. }),
    |_, access, place| changes(access) && matches!(place, Place::Head { .. } | Place::Heap { .. }),
    |_, _, place| matches!(place, Place::Head { .. }),
    |_, access, place| changes(access) && matches!(place, Place::SegmentWord { .. } | Place::Holes { .. }),
    |_, access, place| {
        changes(access) && matches!(place, Place::Label | Place::ArrayWord { .. } | Place::Level)
    },
    |_, access, place| {
        changes(access)
            && matches!(place, Place::Epoch | Place::Shown | Place::StagedMap | Place::LeaseKey { .. })
    },
    |_, access, place| {
        access.sender.name.starts_with("meta")
            && !matches!(place, Place::Epoch | Place::Shown | Place::Scratch { .. })
    },
    |_, access, _| access.sender.name.starts_with("mender") && changes(access),
    |_, access, place| access.sender.name.starts_with("mender") && matches!(place, Place::Head { .. }),
];

pub struct Trap {
    pool: Weak<Pool>,
    /// The verbs that it waits for, and how many of them it lets pass.
    bait: Cell<Option<(Bait, usize)>>,
    caught: Cell<Option<Scene>>,
    waker: Cell<Option<Waker>>,
}

impl Trap {
    pub fn set_up(pool: &Rc<Pool>) -> Rc<Trap> {
        let (bait, caught, waker) = Default::default();
        let trap = Rc::new(Trap { pool: Rc::downgrade(pool), bait, caught, waker });
        pool.network.add_observer(trap.clone());
        trap
    }

    /// Waits for a verb that one of `baits` accepts, and mostly names its sender and its box. With a single
    /// bait it takes the first such verb, and always names them. It names no witness-only box.
    pub async fn spring(&self, baits: &[Bait], limit: Duration) -> Scene {
        let pool = self.pool.upgrade().expect("a trap is sprung by its pool");
        let dice = pool.world.dice_of("faults");
        self.bait
            .set(Some((dice.pick(baits), if baits.len() == 1 { 0 } else { dice.pick(&[0, 0, 0, 1, 2, 3]) })));
        let caught = poll_fn(|context| {
            self.waker.set(Some(context.waker().clone()));
            self.caught.take().map_or(Poll::Pending, Poll::Ready)
        });
        let (node, model) =
            pool.operator().timeout(limit, caught).await.map(|scene| (scene.node, scene.model)).unzip();
        self.bait.set(None);
        let nodes = pool.nodes.borrow();
        let alive =
            node.flatten().filter(|node| node.process.is_alive() && (baits.len() == 1 || !dice.one_in(4)));
        Scene {
            node: alive.or_else(|| nodes.get(dice.below(nodes.len())).cloned()),
            model: model
                .filter(|model| !pool.network.is_witness_only(model))
                .filter(|_| baits.len() == 1 || !dice.one_in(4))
                .unwrap_or_else(|| dice.pick(&pool.network.boxes)),
        }
    }
}

impl Observer for Trap {
    fn before(&self, access: &Access) -> bool {
        let Some((bait, passes)) = self.bait.get() else { return false };
        let Some(pool) = self.pool.upgrade() else { return false };
        if !bait(&pool, access, pool.anatomy(access.target).place(access.verb.span().0)) {
            return false;
        }
        self.bait.set(passes.checked_sub(1).map(|passes| (bait, passes)));
        if passes == 0 {
            let node =
                pool.nodes.borrow().iter().find(|node| Rc::ptr_eq(&node.process, access.sender)).cloned();
            self.caught.set(Some(Scene { node, model: access.target.clone() }));
            self.waker.take().into_iter().for_each(Waker::wake);
        }
        passes == 0
    }
}
