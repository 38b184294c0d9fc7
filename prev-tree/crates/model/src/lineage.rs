//! The rules of [`protocol::lineage`], for one box.
//!
//! The box restarts, and leaders die between any two of their steps. A map that was only proposed may reach the box's label,
//! and an election may find it later. The stopped pool is copied once and restored once, and the disk that the restore has
//! replaced may come back at any time after that.

use protocol::Lineage;
use stateright::{Checker, HasDiscoveries, Model, Property};

const BOOTS_MAX: u64 = 4;
const PROPOSALS_MAX: u8 = 4;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Map {
    version: u64,
    boot: u64,
    lineage: Lineage,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Disk {
    label: Map,
    nameplate: u64,
    /// It has been open since the copy was made.
    has_served: bool,
}

impl Disk {
    fn last_opened(&self) -> u64 {
        self.label.lineage.last_opened(self.label.boot, Some(self.nameplate)).expect("it has a nameplate")
    }

    fn is_disowned_by(&self, map: &Map) -> bool {
        map.lineage.disowns(map.boot, self.last_opened())
    }
}

/// How far the leader has got with the box.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Session {
    #[default]
    None,
    Seated {
        shown: u64,
    },
    Proposed,
    LetIn,
    Open,
}

/// What all disks together hold.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Pool {
    agreed: Map,
    /// On a minority of the labels.
    proposed: Vec<Map>,
    disk: Disk,
}

impl Pool {
    fn maps(&self) -> impl Iterator<Item = &Map> {
        self.proposed.iter().chain([&self.agreed])
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct World {
    pool: Pool,
    boot: u64,
    session: Session,
    proposals: u8,
    copy: Option<Pool>,
    replaced: Option<Disk>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Restart,
    LoseSession,
    GoOn,
    /// The last proposal reaches the box's own label.
    Label,
    /// An election finds this proposal, and its term agrees on it.
    Revive(usize),
    Copy,
    Restore,
}

struct Boots;

impl World {
    fn restart(&mut self) {
        (self.boot, self.session) = (self.boot + 1, Session::None);
    }

    fn go_on(&mut self) -> Option<Session> {
        let Pool { agreed, proposed, disk } = &mut self.pool;
        let mut next = Map { version: agreed.version + 1, ..agreed.clone() };
        Some(match self.session {
            Session::None => {
                let shown = disk.last_opened();
                disk.label = agreed.clone();
                Session::Seated { shown }
            }
            Session::Seated { shown } => {
                next.lineage.extend(agreed.boot, Some(shown), next.version);
                proposed.push(Map { boot: self.boot, ..next });
                self.proposals += 1;
                Session::Proposed
            }
            Session::Proposed => {
                *agreed = std::mem::take(proposed).pop()?;
                // A session on which the label could not be written has ended.
                if disk.label == *agreed { Session::LetIn } else { Session::None }
            }
            Session::LetIn => {
                (disk.nameplate, disk.has_served) = (agreed.version, true);
                Session::Open
            }
            // A replica becomes active.
            Session::Open => {
                (std::mem::take(&mut next.lineage) != Lineage::default()).then(|| *agreed = next)?;
                Session::Open
            }
        })
    }
}

impl Model for Boots {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Restart, LoseSession, GoOn, Label, Copy, Restore]);
        actions.extend((0..world.pool.proposed.len()).map(Revive));
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Restart => world.restart(),
            Action::LoseSession => world.session = Session::None,
            Action::GoOn => world.session = world.go_on()?,
            Action::Label if world.session == Session::Proposed => {
                world.pool.disk.label = world.pool.proposed.last()?.clone();
            }
            Action::Revive(index) if world.session == Session::None => {
                world.pool.agreed = std::mem::take(&mut world.pool.proposed).remove(index);
            }
            Action::Copy if world.copy.is_none() && world.replaced.is_none() => {
                world.pool.disk.has_served = false;
                world.copy = Some(world.pool.clone());
                world.restart();
            }
            Action::Restore => {
                world.replaced = Some(std::mem::replace(&mut world.pool, world.copy.take()?).disk);
                world.restart();
            }
            Action::Label | Action::Revive(_) | Action::Copy => return None,
        }
        (world.boot <= BOOTS_MAX && world.proposals <= PROPOSALS_MAX).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        fn abandoned(world: &World) -> Option<&Disk> {
            world.replaced.as_ref().filter(|disk| disk.has_served)
        }
        vec![
            Property::always("no right disk is disowned", |_, World { pool, .. }: &World| {
                !pool.maps().any(|map| pool.disk.is_disowned_by(map))
            }),
            Property::always("no disk counts that has served since the copy", |_, world: &World| {
                abandoned(world).is_none_or(|disk| world.pool.maps().all(|map| disk.is_disowned_by(map)))
            }),
            Property::sometimes("the box serves in both histories", |_, world: &World| {
                abandoned(world).is_some() && world.pool.disk.has_served
            }),
        ]
    }
}

#[test]
fn a_map_disowns_every_disk_of_another_history_and_no_right_one() {
    Boots.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join().assert_properties();
}
