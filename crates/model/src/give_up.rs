//! A model of one write that is given up, and of one call that follows, on one key. It runs [`protocol::give_up`], and
//! [`Run::next`].
//!
//! The primary holds a chain of states, of which only the last may lack its commit. A change of view drops that one. The
//! older write swaps or is posted, and either may be on its way for any time. Other servers serve posts, write other keys
//! of the bucket, open and drop the log, and have it tell the key apart or cease to. Once the later call has been answered, the key must be as that has left it.

use protocol::give_up::{has_outrun, may_absorb};
use protocol::guard::{Guard, Next, Run};
use protocol::post::{Log, Post, Standing};
use protocol::{Rank, View};
use stateright::{Model, Property};

use crate::verdict::{self, GOAL, SAFE, Verdict};

const STATES_MAX: usize = 6;
const KEY: u64 = 1;
const OTHER_KEY: u64 = 2;

/// What a search does without.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Omission {
    Nothing,
    /// A delete of an absent key is a read.
    Superseding,
    /// It answers from any later state, whatever the log says.
    MindingPosts,
    /// It takes an overwrite of another key for enough, though the log tells the two apart.
    MindingCounters,
    /// A post is applied after an overwrite.
    Declining,
    /// A put is absorbed by any that was not committed when it began.
    LaterBase,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
struct LandedOverLaterCall;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Value {
    Absent,
    Older,
    Newer,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    rank: Rank,
    value: Value,
    /// A put without a condition has made it.
    blind: bool,
    log: Option<Log<()>>,
}

/// How far the write has come that is given up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Older {
    Unsent,
    Swap { base: Rank },
    Posted(Post),
}

/// The call that follows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Later {
    /// It is a delete or a put.
    leaves: Value,
    ceiling: Option<Rank>,
    /// The state that it has made.
    own: Option<Rank>,
    is_answered: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    chain: Vec<State>,
    committed: usize,
    view: View,
    older: Older,
    later: Later,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Commit,
    ChangeView,
    WriteOtherKey,
    /// Such a state overwrites nothing.
    AddToOtherKey,
    OpenOrDropLog,
    TellApartOrCease,
    PutByOther,
    SendSwap,
    SendPost,
    Land,
    /// The older write is given up, and the later call hears these replicas first.
    Begin {
        hears_primary: bool,
    },
    Run,
    BeAbsorbed,
    HearOfCommit,
}

fn violation(world: &World) -> Option<LandedOverLaterCall> {
    (world.later.is_answered && world.latest().value == Value::Older).then_some(LandedOverLaterCall)
}

impl World {
    /// The latest that is committed.
    fn latest(&self) -> &State {
        &self.chain[self.committed - 1]
    }

    fn top(&self) -> Rank {
        self.chain[self.chain.len() - 1].rank
    }

    /// Makes the next state. `change` is given the seq of the base.
    fn swap(&mut self, change: impl FnOnce(&mut State, u64) -> Option<()>) -> Option<()> {
        (self.committed == self.chain.len() && self.committed < STATES_MAX).then_some(())?;
        let (base, seq) = (self.latest().clone(), self.latest().rank.seq);
        let mut state = State { rank: Rank { view: self.view, seq: seq + 1 }, blind: false, ..base };
        change(&mut state, seq)?;
        self.chain.push(state);
        Some(())
    }

    fn overwrite(&mut self, key: u64, value: Value, blind: bool) -> Option<()> {
        self.swap(|state, seq| {
            (state.value, state.blind) = (value, blind);
            state.log.iter_mut().for_each(|log| log.note_overwrite(seq, |it| it == key));
            Some(())
        })
    }
}

impl Omission {
    fn land(self, world: &mut World) -> Option<()> {
        match world.older {
            Older::Swap { base } if base == world.top() && base.view == world.view => {
                world.overwrite(KEY, Value::Older, true)
            }
            Older::Posted(post) => world.swap(|state, seq| {
                (post.standing(seq, state.log.as_ref()) == Standing::Due).then_some(())?;
                let log = state.log.as_mut()?;
                if !log.has_overtaken(post, KEY) || self == Omission::Declining {
                    state.value = Value::Older;
                }
                log.serve(seq, post, ());
                Some(())
            }),
            _ => None,
        }
    }

    fn run(self, world: &mut World) -> Option<()> {
        let (Later { leaves, ceiling, .. }, base) = (world.later, world.latest());
        let log = base.log.as_ref().filter(|_| self != Omission::MindingPosts);
        let key = if self == Omission::MindingCounters { OTHER_KEY } else { KEY };
        let must_supersede =
            !has_outrun(base.rank, log, ceiling, [key].into_iter()) && self != Omission::Superseding;
        let has_changed = leaves == Value::Newer || base.value != leaves;
        if (Run { has_changed, must_supersede, ..Run::default() }).next(Guard::Absent) == Next::Answer {
            world.later.is_answered = true;
        } else {
            world.overwrite(KEY, leaves, leaves == Value::Newer)?;
            world.later.own = Some(world.top());
        }
        Some(())
    }

    fn act(self, world: &mut World, action: Action) -> Option<()> {
        let Later { leaves, ceiling, own, is_answered } = world.later;
        let (may_send, is_open) =
            (world.older == Older::Unsent && ceiling.is_none(), ceiling.is_some() && !is_answered);
        match action {
            Action::Commit => world.committed = world.chain.len(),
            Action::ChangeView if world.view.number == 0 => {
                world.chain.truncate(world.committed);
                world.view.number = 1;
            }
            Action::WriteOtherKey => world.overwrite(OTHER_KEY, world.latest().value, false)?,
            Action::AddToOtherKey => world.swap(|_, _| Some(()))?,
            Action::OpenOrDropLog => world.swap(|state, seq| {
                state.log = state.log.is_none().then(|| Log::open(seq));
                Some(())
            })?,
            Action::TellApartOrCease => world.swap(|state, _| {
                let log = state.log.as_mut()?;
                if log.counters.pop().is_none() {
                    log.tell_apart(KEY, usize::MAX);
                }
                Some(())
            })?,
            Action::PutByOther => world.overwrite(KEY, Value::Newer, true)?,
            Action::SendSwap if may_send => world.older = Older::Swap { base: world.latest().rank },
            // A sign may name a state that has only won its race.
            Action::SendPost if may_send => {
                world.older = Older::Posted(Post { pen: 1, number: 1, after: world.top().seq })
            }
            Action::Land => self.land(world)?,
            Action::Begin { hears_primary } if ceiling.is_none() => {
                world.later.ceiling = Some(if hears_primary { world.top() } else { world.latest().rank })
            }
            Action::Run if is_open => self.run(world)?,
            Action::BeAbsorbed if is_open && leaves == Value::Newer && world.latest().blind => {
                // Only the older write can have been given up.
                let (rank, is_sure) = (world.latest().rank, world.latest().value != Value::Older);
                let is_hasty = self == Omission::LaterBase && Some(rank) > ceiling;
                world.later.is_answered = may_absorb(rank, is_sure, ceiling) || is_hasty;
            }
            Action::HearOfCommit if is_open => {
                world.later.is_answered = world.chain[..world.committed].iter().any(|it| Some(it.rank) == own)
            }
            _ => return None,
        }
        Some(())
    }
}

impl Model for Omission {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let first = State { rank: Rank::default(), value: Value::Absent, blind: false, log: None };
        let world = |leaves| World {
            chain: vec![first.clone()],
            committed: 1,
            view: View::default(),
            older: Older::Unsent,
            later: Later { leaves, ceiling: None, own: None, is_answered: false },
        };
        [Value::Absent, Value::Newer].map(world).into()
    }

    fn actions(&self, _: &World, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([Commit, ChangeView, WriteOtherKey, AddToOtherKey, OpenOrDropLog, PutByOther]);
        actions.extend([TellApartOrCease, SendSwap, SendPost, Land, Run, BeAbsorbed, HearOfCommit]);
        actions.extend([false, true].map(|hears_primary| Begin { hears_primary }));
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        self.act(&mut world, action).map(|()| world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let needs_no_swap = |_: &Omission, World { older, later, chain, .. }: &World| {
            let was_served =
                matches!(older, Older::Posted(_)) && chain.iter().any(|it| it.value == Value::Older);
            was_served && later.is_answered && later.own.is_none()
        };
        vec![
            Property::always(SAFE, |_, world| violation(world).is_none()),
            Property::sometimes(GOAL, needs_no_swap),
        ]
    }
}

fn exhaust(omission: Omission) -> Verdict<LandedOverLaterCall> {
    verdict::exhaust(
        omission,
        ("given-up writes", "a post lands, and the later call needs no swap"),
        2,
        violation,
    )
}

#[test]
fn no_write_that_was_given_up_lands_over_a_later_call() {
    assert_eq!(exhaust(Omission::Nothing), Verdict::Passed);
}

#[test]
fn each_rule_about_given_up_writes_is_needed() {
    for omission in [
        Omission::Superseding,
        Omission::MindingPosts,
        Omission::MindingCounters,
        Omission::Declining,
        Omission::LaterBase,
    ] {
        assert_eq!(exhaust(omission), Verdict::Broken(LandedOverLaterCall), "{omission:?}");
    }
}
