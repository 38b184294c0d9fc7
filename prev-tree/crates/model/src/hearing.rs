//! Everything that a step may have heard by now.
//!
//! A step hears each replica at a moment of its own, at any time since its map was published, and may then wait
//! for as long as it likes. So the model does not follow steps while they listen. It remembers what each replica
//! has held under each map, and lets a step decide on any mixture of that. This puts no bound on how many steps
//! are listening at once.

use protocol::{Answer, Heard, PerReplica, Rank, Remains, Replica, ReplicaSet, View, Vote};
use smallvec::{SmallVec, smallvec};

use crate::config::{Config, Left};
use crate::ledger::StateId;
use crate::map::Map;
use crate::world::World;

/// What one step has heard, with what only the model knows about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hearing {
    pub heard: Heard,
    /// The state behind each sound answer.
    states: PerReplica<StateId>,
    /// The replicas that the step can reach, and whose head is still the one it heard. Only there a swap wins.
    pub unchanged: ReplicaSet,
}

#[derive(Clone, Copy, Default)]
struct Reply {
    answer: Answer,
    state: StateId,
    unchanged: bool,
}

impl Hearing {
    /// A step under `map` asks all of `replicas` at this moment, and finds no new damage.
    pub fn now(world: &World, map: &Map, replicas: ReplicaSet) -> Hearing {
        let (states, unchanged) = Default::default();
        let mut hearing = Hearing { heard: Heard::new(map.group()), states, unchanged };
        replicas.iter().for_each(|replica| hearing.set(replica, reply_now(world, map, replica)));
        hearing
    }

    /// Calls `each` with all that a step under `map` may have heard. It finds damage only `with_damage`.
    pub fn all(world: &World, map: &Map, with_damage: Option<&Config>, mut each: impl FnMut(&Hearing)) {
        let replies = Replica::ALL.map(|replica| replies(world, map, replica, with_damage));
        Hearing::now(world, map, ReplicaSet::EMPTY).extend(&Replica::ALL, &replies, &mut each);
    }

    fn extend(&mut self, replicas: &[Replica], replies: &[Replies], each: &mut impl FnMut(&Hearing)) {
        let Some(&replica) = replicas.first() else { return each(self) };
        for &reply in &replies[0] {
            self.set(replica, reply);
            self.extend(&replicas[1..], &replies[1..], each);
        }
    }

    fn set(&mut self, replica: Replica, reply: Reply) {
        self.heard.answers[replica] = reply.answer;
        self.states[replica] = reply.state;
        self.unchanged =
            if reply.unchanged { self.unchanged.with(replica) } else { self.unchanged.without(replica) };
    }

    /// Whether all of it could have been heard at this moment.
    pub fn is_fresh(&self) -> bool {
        self.unchanged.includes(self.heard.sound())
    }

    pub fn state_of(&self, replica: Replica) -> StateId {
        self.states[replica]
    }

    pub fn state_at(&self, rank: Rank) -> StateId {
        let holder = self.heard.holding(|vote| vote.rank == rank).iter().next();
        self.states[holder.expect("the rules name only ranks that were heard")]
    }
}

type Replies = SmallVec<[Reply; 8]>;

fn reply_now(world: &World, map: &Map, replica: Replica) -> Reply {
    let reply = |disk| Reply { answer: world.answer(disk), state: world.disks[disk].state, unchanged: true };
    map.disks[replica].map_or_else(Reply::default, reply)
}

fn replies(world: &World, map: &Map, replica: Replica, with_damage: Option<&Config>) -> Replies {
    let now = reply_now(world, map, replica);
    let mut replies: Replies = smallvec![Reply::default()];
    replies.extend(now.unchanged.then_some(now));
    for (state, promise) in map.held[replica].iter() {
        let rank = world.ledger.rank(state);
        let generation = map.membership.generation();
        let promised = promise.map_or(rank.view, |number| View { generation, number });
        let answer = Answer::Sound(Vote { rank, promised });
        replies.extend((answer != now.answer).then_some(Reply { answer, state, unchanged: false }));
    }
    if let Some(config) = with_damage
        && map.disks[replica].is_some_and(|disk| world.disks[disk].flaky)
    {
        for reply in replies.clone() {
            let Answer::Sound(vote) = reply.answer else { continue };
            let damaged = |remains| Reply { answer: Answer::Damaged(remains), ..reply };
            replies.extend(remains(world, vote, config).map(damaged));
        }
    }
    replies
}

/// What damage may leave of a replica that holds `vote`.
pub fn remains(world: &World, vote: Vote, config: &Config) -> impl Iterator<Item = Remains> {
    let rank = vote.rank;
    config.remains.iter().flat_map(move |left| -> SmallVec<[Remains; 4]> {
        match left {
            Left::Nothing => smallvec![Remains::Nothing],
            Left::AnyTrace | Left::AllButOneBit => {
                world.ledger.states().map(|state| Remains::Trace(world.ledger.rank(state))).collect()
            }
            Left::Exactly if vote.promised == rank.view => smallvec![Remains::Exactly(rank)],
            Left::TrueTrace | Left::Exactly => smallvec![Remains::Trace(rank)],
        }
    })
}
