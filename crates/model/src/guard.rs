//! A small model of guards, on one bucket, with a clock that strikes once. It runs the rules of [`protocol::guard`].
//!
//! The model of one bucket shows that committed states form one chain. So here the primary holds that chain, of which some
//! first part is committed, and a view change drops the rest. Whoever hears only the followers sees only that part.
//! A put that reads the time and one other call run in every order, beside any number of quick gets, plain puts and liftings.
//! Either may stop for good. A swap may be on its way for any time.
//!
//! Each call must take effect at one instant, and what it is told of the time must be true then. So nothing that is known to
//! have happened before the hour may come after something that is known to have happened after it.

use protocol::give_up::may_absorb;
use protocol::guard::{Guard, Next, Run};
use protocol::{Rank, View};
use stateright::{Checker, HasDiscoveries, Model, Property};

const CALLERS: usize = 2;
const STATES_MAX: usize = 5;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    WriteWithoutGuard,
    WriterReadsClockBeforeCommit,
    ReaderReadsClockBeforeCommit,
    GetPassesOldGuard,
    ReadInTimePassesGuard,
    AbsorbedByEarlierTime,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Kind {
    Get,
    ReadInTime,
    /// A put that reads the time.
    PutInTime,
    /// A put that only waits to be absorbed.
    Absorbed,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// Its view and its place in the chain.
    rank: (u8, usize),
    guarded: bool,
    is_put: bool,
    /// If a put that reads the time has made it: whether the hour had struck when that read the clock.
    put_late: Option<bool>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Caller {
    kind: Kind,
    /// Whether the hour had struck when it began, and the highest rank that it heard first.
    began: Option<(bool, (u8, usize))>,
    heard: Option<State>,
    /// Whether the hour had struck when it read the clock, after it had heard that state.
    told_late: Option<bool>,
    is_done: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    chain: Vec<State>,
    committed: usize,
    view: u8,
    callers: [Caller; CALLERS],
    is_late: bool,
    /// The most puts that are known to have taken effect before the hour.
    puts_before: usize,
    /// The fewest puts that are known to have been all there were at some instant after the hour.
    puts_after: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Strike,
    Copy,
    ChangeView,
    Lift,
    PlainPut,
    QuickGet,
    HearAll(usize),
    HearFollowers(usize),
    ReadClock(usize),
    SetGuard(usize),
    Put(usize),
    Answer(usize),
}

struct Guards(Option<Flaw>);

fn rank((view, place): (u8, usize)) -> Rank {
    Rank { view: View { number: view.into(), ..View::default() }, seq: place as u64 }
}

impl Caller {
    /// What it does about the state that it has heard.
    fn next(self) -> Option<Next> {
        let (state, ceiling) = (self.heard?, self.began.map(|(_, ceiling)| rank(ceiling)));
        let puts = self.kind == Kind::PutInTime;
        let told_time = puts || self.kind == Kind::ReadInTime;
        let run = Run { has_changed: puts, rests_on_time: puts, told_time, ..Run::default() };
        Some(run.next(Guard::of(state.guarded, rank(state.rank), [ceiling].into_iter())))
    }
}

impl World {
    fn is_committed(&self, state: State) -> bool {
        self.chain[..self.committed].contains(&state)
    }

    /// How many puts there are up to this place.
    fn puts(&self, place: usize) -> usize {
        self.chain[..=place].iter().filter(|state| state.is_put).count()
    }

    /// Some call has found that many puts, at a time that it knows.
    fn witness(&mut self, puts: usize, is_late: bool) {
        if is_late {
            self.puts_after = self.puts_after.min(puts);
        } else {
            self.puts_before = self.puts_before.max(puts);
        }
    }

    fn hear(&mut self, one: usize, state: State) {
        let caller = &mut self.callers[one];
        if caller.kind != Kind::PutInTime {
            caller.began.get_or_insert((self.is_late, state.rank));
        }
        (caller.heard, caller.told_late) = (Some(state), None);
    }

    fn swap(&mut self, one: usize, guarded: bool, put_late: Option<bool>) -> Option<()> {
        let base = self.callers[one].heard.take()?;
        self.callers[one].told_late = None;
        (self.chain.last() == Some(&base)).then_some(())?;
        self.push(State { guarded, is_put: put_late.is_some(), put_late, ..base })
    }

    fn push(&mut self, state: State) -> Option<()> {
        let rank = (self.view, self.chain.len());
        (self.chain.len() < STATES_MAX).then(|| self.chain.push(State { rank, ..state }))
    }

    fn answer(&mut self, one: usize, flaw: Option<Flaw>) -> Option<()> {
        let Caller { kind, began, heard, told_late, .. } = self.callers[one];
        let ((began_late, ceiling), state) =
            (began.unwrap_or_default(), heard.filter(|&state| self.is_committed(state))?);
        let (puts, next) = (self.puts(state.rank.1), self.callers[one].next()?);
        match kind {
            Kind::Get if next == Next::Answer || flaw == Some(Flaw::GetPassesOldGuard) => {
                began_late.then(|| self.witness(puts, true));
            }
            // It has looked again, at the followers at least.
            Kind::ReadInTime if self.chain[self.committed - 1] == state => {
                (next == Next::Confirm || flaw == Some(Flaw::ReadInTimePassesGuard)).then_some(())?;
                self.witness(puts, told_late?);
            }
            Kind::Absorbed if state.put_late.is_some() && state.rank > ceiling => {
                (may_absorb(rank(state.rank), false, Some(rank(ceiling)))
                    || flaw == Some(Flaw::AbsorbedByEarlierTime))
                .then_some(())?;
                began_late.then(|| self.witness(puts - 1, true));
            }
            _ => return None,
        }
        self.callers[one].is_done = true;
        Some(())
    }

    fn act(&mut self, action: Action, flaw: Option<Flaw>) -> Option<()> {
        match action {
            Action::Strike => self.is_late = true,
            Action::Copy => {
                let state = *self.chain.get(self.committed)?;
                self.committed += 1;
                if state.is_put {
                    let is_late = state.put_late.unwrap_or(self.is_late);
                    self.witness(self.puts(state.rank.1) - usize::from(is_late), is_late);
                }
            }
            // The first state of the new view is as its base was.
            Action::ChangeView if self.view == 0 && self.committed < STATES_MAX => {
                self.chain.truncate(self.committed);
                self.view = 1;
                let base = self.chain[self.committed - 1];
                self.chain.push(State { rank: (1, self.committed), is_put: false, put_late: None, ..base });
            }
            Action::HearAll(one) => self.hear(one, *self.chain.last()?),
            Action::HearFollowers(one) => self.hear(one, self.chain[self.committed - 1]),
            Action::ReadClock(one) => {
                let hasty = match self.callers[one].kind {
                    Kind::PutInTime => Flaw::WriterReadsClockBeforeCommit,
                    Kind::ReadInTime => Flaw::ReaderReadsClockBeforeCommit,
                    Kind::Get | Kind::Absorbed => return None,
                };
                (self.is_committed(self.callers[one].heard?) || flaw == Some(hasty)).then_some(())?;
                self.callers[one].told_late.get_or_insert(self.is_late);
            }
            Action::SetGuard(one) if self.callers[one].kind == Kind::PutInTime => {
                self.swap(one, true, None)?
            }
            Action::Lift if self.chain.last()?.guarded => self.push(State::default())?,
            Action::PlainPut => self.push(State { is_put: true, ..State::default() })?,
            Action::QuickGet if self.is_late && !self.chain[self.committed - 1].guarded => {
                self.witness(self.puts(self.committed - 1), true);
            }
            // It leaves its guard, as on a hot bucket. Anybody may lift that.
            Action::Put(one) if self.callers[one].kind == Kind::PutInTime => {
                (self.callers[one].next()? == Next::Write || flaw == Some(Flaw::WriteWithoutGuard))
                    .then_some(())?;
                self.swap(one, true, Some(self.callers[one].told_late?))?;
                self.callers[one].is_done = true;
            }
            Action::Answer(one) => self.answer(one, flaw)?,
            _ => return None,
        }
        Some(())
    }
}

impl Model for Guards {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        use Kind::*;
        let world = |kinds: [Kind; CALLERS]| World {
            chain: vec![State::default()],
            committed: 1,
            view: 0,
            callers: kinds.map(|kind| Caller {
                kind,
                began: None,
                heard: None,
                told_late: None,
                is_done: false,
            }),
            is_late: false,
            puts_before: 0,
            puts_after: usize::MAX,
        };
        [Get, ReadInTime, PutInTime, Absorbed].map(|other| world([PutInTime, other])).into()
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Strike, Copy, ChangeView, Lift, PlainPut, QuickGet]);
        for one in (0..CALLERS).filter(|&one| !world.callers[one].is_done) {
            actions.extend([HearAll, HearFollowers, ReadClock, SetGuard, Put, Answer].map(|act| act(one)));
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        world.act(action, self.0)?;
        for caller in world.callers.iter_mut().filter(|caller| caller.is_done) {
            (caller.began, caller.heard, caller.told_late) = (None, None, None);
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(SAFE, |_, world: &World| world.puts_before <= world.puts_after),
            Property::sometimes(LIVE, |_, world: &World| {
                world.callers.iter().all(|caller| caller.is_done) && world.puts_before == world.puts_after
            }),
        ]
    }
}

const SAFE: &str = "nothing takes effect in the past";
const LIVE: &str = "all calls end, on both sides of the hour";

/// Visits every world, and prints the outcome. Returns the property that has failed, if any.
pub fn search(flaw: Option<Flaw>, threads: usize) -> Option<&'static str> {
    let checker = Guards(flaw).checker().threads(threads);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    print!("{:<28} {:>11} worlds  ", "guards", checker.unique_state_count());
    if let Some(path) = checker.discovery(SAFE) {
        println!("FAILED: {SAFE}\n{:?}", path.into_actions());
        return Some(SAFE);
    }
    let failure = checker.discovery(LIVE).is_none().then_some(LIVE);
    println!("{}", failure.map_or("passed".into(), |failure| format!("FAILED: {failure}")));
    failure
}

#[test]
fn nothing_takes_effect_in_the_past() {
    assert_eq!(search(None, 2), None);
}

#[test]
fn each_rule_about_guards_is_needed() {
    use Flaw::*;
    let flaws = [
        WriteWithoutGuard,
        WriterReadsClockBeforeCommit,
        ReaderReadsClockBeforeCommit,
        GetPassesOldGuard,
        ReadInTimePassesGuard,
        AbsorbedByEarlierTime,
    ];
    for flaw in flaws {
        assert_eq!(search(Some(flaw), 2), Some(SAFE), "{flaw:?}");
    }
}
