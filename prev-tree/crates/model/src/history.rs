//! The rules of [`protocol::history`], for three boxes.
//!
//! The pool is copied once and restored up to twice. Any run of the command may be cut short after any write, and may do
//! without one box. Each disk that a box has had may come back at any time, and a mender leads whenever the disks in reach
//! let it. Clocks are right, and there is no catalog.

use protocol::{History, Kin, Restore, Stamps};
use stateright::{Checker, HasDiscoveries, Model, Property};

const BOXES: usize = 3;
const RESTORES_MAX: u8 = 2;
const RUNS_MAX: u64 = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Disk {
    stamps: Stamps,
    /// How many restores there had been when it was put in.
    restore: u8,
}

/// A run of the command.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Run {
    history: History,
    lost: Option<usize>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    disks: [Disk; BOXES],
    /// The one that each box had before.
    spares: [Option<Disk>; BOXES],
    restores: u8,
    runs: u64,
    running: Option<Run>,
    /// The box that the last run has done without, and the restore that it was for.
    begun: Option<(Option<usize>, u8)>,
    /// The last run that has labelled a disk, the restore that it was for, and whether it has ended.
    told: Option<(Run, u8, bool)>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// All boxes but this one get the copy.
    PutBack(Option<usize>),
    Begin(Option<usize>),
    /// The command's next write to this box.
    Write(usize),
    End,
    Kill,
    SwapDisk(usize),
}

struct Restores;

const COPIED: Stamps = Stamps { label: Some(History::FIRST), nameplate: Some(History::FIRST) };

fn all_but(lost: Option<usize>) -> impl Iterator<Item = usize> + Clone {
    (0..BOXES).filter(move |&index| Some(index) != lost)
}

impl World {
    fn stamps(&self, lost: Option<usize>) -> impl Iterator<Item = Stamps> + Clone {
        all_but(lost).map(|index| self.disks[index].stamps)
    }

    /// The history in which a mender leads, if this box is `out`.
    fn led(&self, out: Option<usize>) -> Option<History> {
        let history = History::latest(self.stamps(out))?;
        (self.stamps(out).filter(|it| it.kin(history) == Kin::Own).count() * 2 > BOXES).then_some(history)
    }

    fn begin(&mut self, lost: Option<usize>) -> Option<()> {
        // The operator gives up the boxes that were not put back.
        all_but(lost).all(|index| self.disks[index].restore == self.restores).then_some(())?;
        self.begun = Some((lost, self.restores));
        match Restore::next(self.stamps(lost))? {
            Restore::Refuse => return None,
            Restore::Finish(history) => {
                let index =
                    all_but(lost).find(|&it| self.disks[it].stamps.kin(history) == Kin::HalfStamped)?;
                self.disks[index].stamps.label = Some(history);
            }
            Restore::Begin(_) => {
                self.runs += 1;
                self.running = Some(Run { history: History::after(self.stamps(lost), self.runs, 0), lost });
            }
        }
        Some(())
    }

    fn write(&mut self, run: Run, index: usize) -> Option<()> {
        let stamp = Some(run.history);
        let are_all_named = self.stamps(run.lost).all(|it| it.nameplate == stamp);
        let stamps = &mut self.disks.get_mut(index).filter(|_| Some(index) != run.lost)?.stamps;
        if are_all_named {
            (stamps.label, self.told) = (stamp, Some((run, self.restores, false)));
        } else {
            stamps.nameplate = stamp;
        }
        Some(())
    }

    /// The last run that has labelled a disk, while no other restore or run has begun, and all its boxes have their disks.
    fn latest_run(&self) -> Option<Run> {
        let (run, restore, _) = self.told?;
        let has_its_disk = |index: usize| self.disks[index].restore == restore;
        let is_latest = restore == self.restores && History::latest(self.stamps(None)) == Some(run.history);
        (is_latest && all_but(run.lost).all(has_its_disk)).then_some(run)
    }
}

impl Model for Restores {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let disks = [Disk { stamps: COPIED, restore: 0 }; BOXES];
        vec![World {
            disks,
            spares: [None; BOXES],
            restores: 0,
            runs: 0,
            running: None,
            begun: None,
            told: None,
        }]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Action>) {
        let one_or_none = || (0..BOXES).map(Some).chain([None]);
        actions.extend(one_or_none().flat_map(|lost| [Action::PutBack(lost), Action::Begin(lost)]));
        actions.extend((0..BOXES).flat_map(|index| [Action::Write(index), Action::SwapDisk(index)]));
        actions.extend([Action::End, Action::Kill]);
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match (action, world.running) {
            (Action::PutBack(lost), None) => {
                world.restores += 1;
                for index in all_but(lost) {
                    world.spares[index] = Some(world.disks[index]);
                    world.disks[index] = Disk { stamps: COPIED, restore: world.restores };
                }
            }
            (Action::Begin(lost), None) => world.begin(lost)?,
            (Action::Write(index), Some(run)) => world.write(run, index)?,
            (Action::End, Some(run)) => {
                world.stamps(run.lost).all(|it| it.label == Some(run.history)).then_some(())?;
                (world.running, world.told) = (None, Some((run, world.restores, true)));
            }
            (Action::Kill, Some(_)) => world.running = None,
            (Action::SwapDisk(index), None) => {
                std::mem::swap(&mut world.disks[index], world.spares[index].as_mut()?)
            }
            _ => return None,
        }
        (world.restores <= RESTORES_MAX && world.runs <= RUNS_MAX).then_some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always("no abandoned disk counts beside one that was stamped", |_, world: &World| {
                let Some((run, restore, true)) = world.told else { return true };
                (0..BOXES).map(Some).chain([None]).all(|out| {
                    let has_trace = world.stamps(out).any(|it| it.nameplate == Some(run.history));
                    let counts =
                        |disk: Disk| world.led(out).is_some_and(|it| disk.stamps.kin(it) != Kin::Abandoned);
                    let mut disks = all_but(out).map(|index| world.disks[index]);
                    !has_trace || !disks.any(|disk| disk.restore < restore && counts(disk))
                })
            }),
            Property::always("a run abandons no disk that it keeps, however it ends", |_, world: &World| {
                let is_kept =
                    |run: Run| world.stamps(run.lost).all(|it| it.kin(run.history) != Kin::Abandoned);
                world.latest_run().is_none_or(is_kept)
            }),
            Property::always("the last command can be run again", |_, world: &World| {
                let Some((lost, restore)) = world.begun else { return true };
                let has_its_disks = all_but(lost).all(|index| world.disks[index].restore == restore);
                !has_its_disks || Restore::next(world.stamps(lost)) != Some(Restore::Refuse)
            }),
            Property::sometimes("a mender leads beside a disk of the first restore", |_, world: &World| {
                let is_of_first = |disk: &Disk| disk.restore == 1 && disk.stamps != COPIED;
                world.told.is_some_and(|it| it.1 == 2)
                    && world.led(None).is_some()
                    && world.disks.iter().any(is_of_first)
            }),
        ]
    }
}

#[test]
fn a_restore_abandons_every_other_disk_and_none_of_the_copy() {
    Restores.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join().assert_properties();
}
