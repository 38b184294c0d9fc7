//! What a step does with what it has heard. Every decision here is the protocol crate's.
//!
//! A step may stop for good at any point, which covers a crashed server, a lost answer and a lost race. It may
//! also wait for any time, which covers a swap that lands late. Whatever it would have done next, a new step does.

use protocol::{
    CatchUp, CaughtUp, Copying, Fenced, Heard, Need, Rank, Read, Repair, Replica, ReplicaSet, Retiring, View,
    Write,
};

use crate::config::Config;
use crate::coverage::{Branch, Coverage};
use crate::hearing::Hearing;
use crate::ledger::{StateId, Violation};
use crate::map::{DiskId, Map};
use crate::world::World;
use crate::writer::Writer;

/// What a step does to the world.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Act {
    /// It takes a state for committed: it answers a read from it, or acknowledges the write.
    Answer(StateId),
    /// It would be misled.
    Violate(Violation),
    /// It makes the first swap of a write, on this disk.
    Write(Writer, DiskId),
    Copy(DiskId, StateId),
    Raise(DiskId, StateId, View),
    Quarantine(DiskId, Option<Rank>),
    /// The disk gets back the bytes that it held before it was damaged.
    Restore(DiskId),
    /// A repair that has lost its swap on the primary overwrites this disk with its state, made from this one.
    ReplaceWithLost(DiskId, Rank, StateId),
    /// The bucket passes, which finishes the catch-up of this replica.
    Pass(Replica, CaughtUp),
    /// The bucket is level, so that this retirement may end.
    Level(Retiring),
}

/// Finds all that steps under one map can do next.
pub struct Steps<'a> {
    pub world: &'a World,
    pub map: &'a Map,
    pub config: &'a Config,
    pub coverage: &'a Coverage,
    /// Takes each act, with what the step had heard.
    pub offer: &'a mut dyn FnMut(Act, &Heard),
}

impl Steps<'_> {
    pub fn offer_all(&mut self) {
        let (world, map, config) = (self.world, self.map, self.config);
        self.copy();
        Hearing::all(world, map, None, |hearing| {
            self.read(hearing);
            self.scrub(hearing);
            self.restore(hearing);
            self.level(hearing);
            if world.ledger.writes() < config.writes {
                self.write(hearing);
            }
        });
        // The leader's map may be older or newer than that of its step.
        let mut proofs = Vec::new();
        for (shown, target) in world.maps.iter().flat_map(|shown| Replica::ALL.map(|target| (shown, target)))
        {
            proofs
                .extend(Fenced::shown_by(&shown.membership, target).filter(|proof| !proofs.contains(proof)));
        }
        for fenced in proofs {
            let catch_up = CatchUp::begin(fenced, config.own_disk, 0..1);
            // Only a catch-up tells a replica that is damaged from one that is silent.
            Hearing::all(world, map, Some(config), |hearing| self.catch_up(&catch_up, hearing));
        }
    }

    /// Any state may be in the hands of its author or of a reader, however long ago it left its primary.
    ///
    /// A swap that wins shows that the follower has not changed since it was heard, so it is heard now.
    fn copy(&mut self) {
        let (world, map) = (self.world, self.map);
        for state in world.ledger.states().filter(|&state| world.old_mender.lets_copy(state)) {
            let rank = world.ledger.rank(state);
            for follower in (map.group().following(rank.view) & map.reachable()).iter() {
                let heard = Hearing::now(world, map, follower.into()).heard;
                let copying = heard.copy(follower, rank);
                self.coverage.note(Branch::of_copy(copying));
                if copying == Copying::Swap {
                    (self.offer)(Act::Copy(map.disk(follower), state), &heard);
                }
            }
        }
    }

    fn answer(&mut self, state: StateId, heard: &Heard) {
        if !self.world.ledger.descends(self.world.ledger.committed(), state) && self.world.can_secure(state) {
            (self.offer)(Act::Answer(state), heard);
        }
    }

    fn read(&mut self, hearing: &Hearing) {
        let (heard, ledger) = (&hearing.heard, &self.world.ledger);
        for state in ledger.states().filter(|&state| heard.is_committed(ledger.rank(state))) {
            if self.world.old_mender.lets_copy(state) {
                self.answer(state, heard);
            }
        }
        if let Some(watermark) = heard.watermark() {
            self.answer(hearing.state_at(watermark), heard);
        }
        for floor in Replica::ALL.into_iter().filter_map(|replica| heard.vote(replica)) {
            heard
                .followed(floor.rank)
                .into_iter()
                .for_each(|(it, _)| self.answer(hearing.state_at(it), heard));
        }
        let read = heard.read();
        self.coverage.note(read.map_or_else(Branch::of_stuck, Branch::of_read));
        if let Ok(Read::Committed(rank)) = read {
            self.answer(hearing.state_at(rank), heard);
        }

        // No replica goes back. So of all steps that begin now, those that hear everything now hear the least.
        if hearing.is_fresh() {
            if let Ok(read) = read
                && !ledger.descends(hearing.state_at(read.rank()), ledger.committed())
            {
                (self.offer)(Act::Violate(Violation::StaleRead), heard);
            }
            if let Some((rank, _)) = heard.under_way().and_then(|floor| heard.followed(floor))
                && !ledger.descends(hearing.state_at(rank), ledger.committed())
            {
                (self.offer)(Act::Violate(Violation::StaleRead), heard);
            }
            if heard.ceiling().is_some_and(|ceiling| ceiling < ledger.rank(ledger.committed())) {
                (self.offer)(Act::Violate(Violation::LowCeiling), heard);
            }
            if let Ok(Read::Committed(rank)) = read
                && heard.lack(&nothing_against(), Some(rank)).is_none()
                && self.world.holds_state_above(rank)
            {
                (self.offer)(Act::Violate(Violation::WriteLeftOpen), heard);
            }
        }
    }

    /// Anybody may give a committed state to a replica that lags.
    fn scrub(&mut self, hearing: &Hearing) {
        let heard = &hearing.heard;
        let Some(committed) = heard.watermark().filter(|_| self.config.old_rules.is_none()) else { return };
        if self.config.has_witnesses && !heard.may_raise_to(committed) {
            return;
        }
        for lagging in (heard.holding(|vote| vote.rank < committed) & hearing.unchanged).iter() {
            let vote = heard.vote(lagging).expect("it is sound").raised_to(committed);
            (self.offer)(
                Act::Raise(self.map.disk(lagging), hearing.state_at(vote.rank), vote.promised),
                heard,
            );
        }
    }

    /// Damage that is not quarantined comes and goes as it likes here, so restoring it changes nothing. That is
    /// why it is safe. This act shows only if the rules let a quarantined replica be restored.
    fn restore(&mut self, hearing: &Hearing) {
        for replica in (hearing.heard.restorable() & hearing.unchanged).iter() {
            (self.offer)(Act::Restore(self.map.disk(replica)), &hearing.heard);
        }
    }

    fn level(&mut self, hearing: &Hearing) {
        let is_due = |it: &Retiring| self.world.level != Some(*it) && it.is_level(&hearing.heard);
        if let Some(retiring) = Retiring::shown_by(&self.map.membership).filter(is_due) {
            (self.offer)(Act::Level(retiring), &hearing.heard);
        }
    }

    fn write(&mut self, hearing: &Hearing) {
        let heard = &hearing.heard;
        if heard.latest().is_err() {
            return;
        }
        if let Some((base, rank)) = heard.top().zip(heard.at_rest()) {
            let write =
                Write { base, rank, primary: heard.group.primary(rank.view), promises: ReplicaSet::EMPTY };
            // The loop below proposes it.
            assert_eq!(heard.write(ReplicaSet::ALL, View::default()), Ok(write), "a flat write is a step's");
            assert!(!heard.must_choose_base(write) && heard.note_promisers(write).is_empty());
        }
        let lowest = heard.lowest_open_view();
        let repairs = !heard.quarantined().is_empty() && self.config.old_rules.is_none();
        // A plan that uses a replica which has changed loses a swap, so one such plan stands for all.
        for usable in subsets(heard.sound() & hearing.unchanged).chain([ReplicaSet::ALL]) {
            for at_least in [lowest, lowest.next()] {
                match heard.write(usable, at_least) {
                    Ok(write) => self.propose(hearing, write, None),
                    Err(stuck) => self.coverage.note(Branch::of_stuck(stuck)),
                }
            }
            if repairs && let Ok(repair) = Repair::begin(heard, usable) {
                self.propose(hearing, repair.write(), Some(repair));
            }
        }
    }

    fn propose(&mut self, hearing: &Hearing, write: Write, repair: Option<Repair>) {
        if write.rank.view.number > self.config.views {
            return;
        }
        if let Some(writer) = Writer::new(self.map, hearing, write, repair.clone()) {
            self.coverage.note(Branch::of_write(write));
            for disk in writer.next_swaps() {
                (self.offer)(Act::Write(writer.clone(), disk), &hearing.heard);
            }
        } else if let Some(repair) = repair
            && repair.outvoted(false, &Hearing::now(self.world, self.map, ReplicaSet::ALL).heard).is_some()
        {
            for replica in hearing.heard.quarantined().iter() {
                let act =
                    Act::ReplaceWithLost(self.map.disk(replica), write.rank, hearing.state_at(write.base));
                (self.offer)(act, &hearing.heard);
            }
        }
    }

    fn catch_up(&mut self, catch_up: &CatchUp, hearing: &Hearing) {
        let is_exposed = |it| self.map.disks[it].is_some_and(|disk| self.world.disks[disk].is_exposed());
        let unchecked = ReplicaSet::of(|replica| self.config.has_witnesses && is_exposed(replica));
        let heard = &Heard { group: hearing.heard.group.with_unchecked(unchecked), ..hearing.heard };
        let target = catch_up.target();
        let Ok(need) = catch_up.need(&self.map.membership, heard) else { return };
        self.coverage.note(Branch::of_need(&need));
        let can_restore = self.config.has_only_flips() && !heard.restorable().is_empty();
        let act = match need {
            Need::Quarantine(_) | Need::Wait if can_restore => {
                return self.coverage.note(Branch::CatchUpRestores);
            }
            Need::Quarantine(_) | Need::Wait if self.config.has_only_flips() => {
                Act::Violate(Violation::NeedlessQuarantine)
            }
            Need::Nothing(passed) => {
                let mut catch_up = catch_up.clone();
                catch_up.pass(passed);
                let proof = CaughtUp::of(catch_up.finished(), 1).expect("the partition has one bucket");
                if !self.world.would_activate(&proof) {
                    return;
                }
                Act::Pass(target, proof)
            }
            Need::Raise(vote) if hearing.unchanged.contains(target) => {
                Act::Raise(self.map.disk(target), hearing.state_at(vote.rank), vote.promised)
            }
            Need::Quarantine(replica) if hearing.unchanged.contains(replica) => {
                Act::Quarantine(self.map.disk(replica), heard.answers[replica].shown_rank())
            }
            // Any step may commit the latest state, so that needs no act of its own.
            _ => return,
        };
        (self.offer)(act, heard);
    }
}

pub fn apply(world: &mut World, act: Act, coverage: &Coverage) {
    match act {
        Act::Answer(state) => world.commit(state),
        Act::Violate(violation) => world.violate(violation),
        Act::Write(writer, disk) => go_on(world, writer, disk, coverage),
        Act::Copy(disk, state) => world.swap(disk, state, world.ledger.rank(state).view),
        Act::Raise(disk, state, promised) => world.swap(disk, state, promised),
        Act::Quarantine(disk, trace) => world.quarantine(disk, trace),
        Act::Restore(disk) => world.swap(disk, world.disks[disk].state, world.disks[disk].promised),
        Act::ReplaceWithLost(disk, rank, base) => {
            let state = world.make(rank, base);
            world.swap(disk, state, rank.view);
        }
        Act::Pass(target, proof) => world.caught_up[target] = Some(proof),
        Act::Level(proof) => world.level = Some(proof),
    }
}

/// A writer makes its next swap, and then waits.
pub fn go_on(world: &mut World, writer: Writer, disk: DiskId, coverage: &Coverage) {
    let rest = writer.swap(world, disk, coverage);
    world.writers.0.extend(rest);
}

fn subsets(set: ReplicaSet) -> impl Iterator<Item = ReplicaSet> {
    let all = (0..16).map(|bits| ReplicaSet::of(|replica| bits & 1 << replica as u8 != 0));
    all.filter(move |&subset| set.includes(subset))
}

/// No box lies here, so no note says anything, and every box passes.
fn nothing_against() -> protocol::Evidence {
    let notes = Replica::ALL.into_iter().map(|it| (it, Default::default())).collect();
    protocol::Evidence { notes, passed: ReplicaSet::ALL, out: ReplicaSet::ALL }
}
