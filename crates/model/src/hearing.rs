//! Everything that a step may have heard by now.
//!
//! A step hears each replica at a moment of its own, at any time since it got its map and its connections, and may then
//! wait for as long as it likes. So the model does not follow steps while they listen. It remembers what each replica
//! has held under each map, and lets a step decide on any mixture of that. This puts no bound on how many steps
//! are listening at once.

use protocol::{Alarm, Answer, Generation, Heard, PerReplica, Rank, Remains, Replica, ReplicaSet, Vote};
use smallvec::{SmallVec, smallvec};

use crate::config::{Config, Left};
use crate::map::{Map, Sighting};
use crate::slot::{Slot, Stage};
use crate::world::World;

/// What one step has heard, with what only the model knows about it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Hearing {
    pub heard: Heard,
    sightings: PerReplica<Sighting>,
    /// The replicas that the step can reach, and whose head is still the one it heard.
    pub unchanged: ReplicaSet,
}

/// Which answers a step may have got.
#[derive(Clone, Copy)]
pub enum Scope<'a> {
    /// Those of this moment.
    Fresh,
    Stale,
    /// It also finds damage. Most steps need not tell that from silence.
    Damaged(&'a Config),
}

#[derive(Clone, Copy, Default)]
struct Reply {
    answer: Answer,
    sighting: Sighting,
    unchanged: bool,
}

impl Hearing {
    /// Calls `each` with all that a step under `map` may have heard, alarms aside.
    pub fn all(world: &World, map: &Map, scope: Scope, mut each: impl FnMut(&Hearing)) {
        let replies = Replica::ALL.map(|replica| replies(world, map, replica, scope));
        let (sightings, unchanged) = Default::default();
        Hearing { heard: Heard::new(map.group()), sightings, unchanged }.extend(
            &Replica::ALL,
            &replies,
            &mut each,
        );
    }

    fn extend(&mut self, replicas: &[Replica], replies: &[Replies], each: &mut impl FnMut(&Hearing)) {
        let Some(&replica) = replicas.first() else { return each(self) };
        for reply in &replies[0] {
            self.heard.answers[replica] = reply.answer;
            self.sightings[replica] = reply.sighting;
            self.unchanged =
                if reply.unchanged { self.unchanged.with(replica) } else { self.unchanged.without(replica) };
            self.extend(&replicas[1..], &replies[1..], each);
        }
    }

    /// The same answers with calm alarms, once for each calm. A replica that has not shown that calm shows another, or
    /// an alarm whose random number happens to look like one.
    pub fn with_calms<'a>(&'a self, world: &'a World) -> impl Iterator<Item = Heard> + 'a {
        let shown = self.sightings.0.iter().fold(0, |calms, it| calms | it.calms);
        (0..world.calms.len()).filter(move |index| shown & 1 << index != 0).map(move |wanted| {
            let mut heard = self.heard;
            for replica in Replica::ALL {
                let Sighting { calms, steady, .. } = self.sightings[replica];
                let index = if calms & 1 << wanted != 0 { wanted } else { calms.trailing_zeros() as usize };
                let noise = Alarm { raised: (replica as u64 + 1) << 32, cleared: 0 };
                heard.calms[replica] = world.calms.get(index).copied().or(noise.calm(Generation(0)));
                if calms == 0 || u32::from(steady) & 1 << index != 0 {
                    heard.steady = heard.steady.with(replica);
                }
            }
            heard
        })
    }

    pub fn slot_of(&self, replica: Replica) -> Slot {
        self.sightings[replica].slot
    }

    fn find(&self, wanted: impl Fn(&Vote) -> bool) -> Option<Slot> {
        self.heard.holding(wanted).iter().next().map(|holder| self.slot_of(holder))
    }

    /// What a swap of `vote` leaves.
    pub fn slot_for(&self, vote: Vote) -> Slot {
        let heard = self.find(|it| (it.id, it.rank) == (vote.id, vote.rank));
        Slot { stage: Stage::of(vote.round), ..heard.expect("the rules name only states that were heard") }
    }

    /// A decided copy of the state that the rules call committed at `rank`.
    pub fn decided_at(&self, rank: Rank) -> Slot {
        let heard =
            self.find(|it| it.rank == rank && it.is_decided()).or_else(|| self.find(|it| it.rank == rank));
        let slot = heard.expect("the rules name only ranks that were heard");
        Slot { stage: slot.stage.max(Stage::Decided), ..slot }
    }
}

type Replies = SmallVec<[Reply; 8]>;

fn replies(world: &World, map: &Map, replica: Replica, scope: Scope) -> Replies {
    let mut replies: Replies = smallvec![Reply::default()];
    let disk = map.disks[replica];
    let mut now = disk.map(|disk| world.sighting(disk, map.membership.generation()));
    if let Some(trace) = disk.and_then(|disk| world.disks[disk].quarantined) {
        replies.push(Reply { answer: Answer::Quarantined(trace), unchanged: true, ..Reply::default() });
        now = None;
    }
    let held = &map.held[replica].0[..];
    let sightings = if held.is_empty() || matches!(scope, Scope::Fresh) { now.as_slice() } else { held };
    for &sighting in sightings {
        let unchanged = now.is_some_and(|now| now.slot == sighting.slot);
        let reply = |answer| Reply { answer, sighting, unchanged };
        let plain = sighting.slot.vote(&world.ledger);
        for vote in [plain].into_iter().chain(sighting.is_marked.then(|| plain.decided())) {
            replies.push(reply(Answer::Sound(vote)));
            if let Scope::Damaged(config) = scope
                && disk.is_some_and(|disk| world.disks[disk].flaky)
            {
                replies.extend(remains(world, vote, config).map(|remains| reply(Answer::Damaged(remains))));
            }
        }
    }
    replies
}

/// What damage may leave of a replica that holds `vote`.
pub fn remains(world: &World, vote: Vote, config: &Config) -> impl Iterator<Item = Remains> {
    config.remains.iter().flat_map(move |left| -> SmallVec<[Remains; 4]> {
        match left {
            Left::Nothing => smallvec![Remains::Nothing],
            Left::AnyTrace | Left::AllButOneBit => {
                world.ledger.states().map(|state| Remains::Trace(world.ledger.rank(state))).collect()
            }
            Left::TrueTrace => smallvec![Remains::Trace(vote.rank)],
            Left::Exactly => smallvec![Remains::Exactly(vote)],
        }
    })
}
