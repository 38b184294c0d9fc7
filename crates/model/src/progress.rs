//! Whether a call ends if it is left alone, and how.

use protocol::{Answer, Heard, Next, Replica, ReplicaSet, Vote};

use crate::config::Config;
use crate::ledger::Violation;
use crate::world::World;

/// Fill, hear again, advance twice, commit, and see that it is done.
const TURNS_MAX: usize = 6;

impl World {
    /// A step that has two active positions, or all three, must be able to read and write. It finds no mark, and the
    /// replica that it does without is dead, or else full. What it would commit shows a fork long before the search gets there.
    pub fn judge_lone_steps(&self, config: &Config, mut blame: impl FnMut(Violation, &Heard)) {
        let map = self.newest();
        let group = map.group();
        let mut all = Heard::new(group);
        for replica in map.reachable().iter() {
            all.answers[replica] = self.answer(map.disk(replica));
            all.calms[replica] = self.disks[map.disk(replica)].alarm.calm(group.generation());
        }
        for missed in Replica::ALL {
            let usable = all.sound().without(missed);
            let whole = ReplicaSet::of(|it| it != Replica::Incoming && usable.includes(group.at(it)));
            let must_serve = whole.len() == 3 || (whole & group.active()).len() == 2;
            let mut others = all;
            others.answers[missed] = Answer::Silent;
            for heard in [all, others] {
                match ends(heard, usable) {
                    None if must_serve => blame(Violation::Unavailable, &heard),
                    Some(vote)
                        if self.ledger.has_lost(vote) && usable.includes(self.indispensable(map, config)) =>
                    {
                        blame(Violation::Fork, &heard);
                    }
                    _ => {}
                }
            }
        }
    }
}

/// The state that a step comes to answer from and build on, if all its swaps win.
pub fn ends(mut heard: Heard, usable: ReplicaSet) -> Option<Vote> {
    for _ in 0..TURNS_MAX {
        match heard.next(usable) {
            Ok(Next::Done(rank)) => {
                heard.ceiling(usable).and(heard.base(usable)).ok()?;
                let holder = heard.holding(|vote| vote.is_decided() && vote.rank == rank).iter().next()?;
                return heard.vote(holder).copied();
            }
            Ok(Next::Commit { seal, holders }) if usable.includes(seal) => {
                for holder in holders.iter() {
                    heard.answers[holder] = Answer::Sound(heard.vote(holder).expect("it is sound").decided());
                }
            }
            Ok(Next::Swap { seal, vote, onto }) if usable.includes(seal | onto) => {
                onto.iter().for_each(|replica| heard.answers[replica] = Answer::Sound(vote));
                heard.steady = heard.steady | onto;
            }
            Ok(Next::Hear(replicas)) if usable.includes(replicas) => heard.steady = heard.steady | replicas,
            _ => return None,
        }
    }
    None
}
