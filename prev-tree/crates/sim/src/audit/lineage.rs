//! The family tree of one bucket's states.

use std::collections::{BTreeMap, BTreeSet};

use fabric::Time;
use protocol::{Rank, ReplicaSet};

use crate::anatomy::{ReplicaFacts, StateFacts};

pub type StateId = usize;

struct State {
    facts: StateFacts,
    /// The state that it was made from. The first state of a generation does not say, so there may be several.
    parents: Vec<StateId>,
    made_at: Time,
    /// The boxes that have held it.
    holders: BTreeSet<String>,
    /// Those that have held it durably, while the map named their replica.
    durable_on: BTreeSet<String>,
    /// The positions at which it has been durable.
    positions: ReplicaSet,
}

#[derive(Default)]
pub struct Lineage {
    states: Vec<State>,
    by_rank: BTreeMap<Rank, StateId>,
    /// The states that were seen to commit, in order.
    commits: Vec<(Time, StateId)>,
    /// The states that one of their two holders has lost unnoticed. A node may still take them for committed.
    shaken: BTreeSet<StateId>,
}

impl Lineage {
    pub fn find(&self, facts: &StateFacts) -> Option<StateId> {
        self.by_rank.get(&facts.rank).copied().filter(|&it| self.states[it].facts.is_same_as(facts))
    }

    /// Notes that a box holds `facts`. Returns `None` if another state has had its rank.
    pub fn enter(&mut self, facts: StateFacts, holder: &str, now: Time) -> Option<StateId> {
        let state = if self.by_rank.contains_key(&facts.rank) {
            self.find(&facts)?
        } else {
            self.add(facts, now, false)
        };
        self.states[state].holders.insert(holder.into());
        Some(state)
    }

    /// A box that has forgotten the first state of a view may take another, whose parent is the one that it names.
    pub fn allow_second_start(&mut self, facts: &StateFacts, now: Time) {
        if facts.names_its_base() && !self.by_rank.contains_key(&facts.rank) {
            self.add(facts.clone(), now, true);
        }
    }

    fn add(&mut self, facts: StateFacts, made_at: Time, may_start_again: bool) -> StateId {
        let may_be_parent = |&state: &StateId| facts.may_follow(&self.states[state].facts);
        let mut lower = self.by_rank.range(..facts.rank).map(|(_, &state)| state).rev().peekable();
        let is_first_of_view =
            may_start_again || lower.peek().is_none_or(|&state| self.rank(state).view < facts.rank.view);
        let parents =
            lower.take(if is_first_of_view { usize::MAX } else { 1 }).filter(may_be_parent).collect();
        self.by_rank.insert(facts.rank, self.states.len());
        let (holders, durable_on) = Default::default();
        self.states.push(State {
            facts,
            parents,
            made_at,
            holders,
            durable_on,
            positions: ReplicaSet::EMPTY,
        });
        self.states.len() - 1
    }

    pub fn holders(&self, state: StateId) -> &BTreeSet<String> {
        &self.states[state].holders
    }

    fn committed(&self) -> Option<StateId> {
        self.commits.last().map(|&(_, state)| state)
    }

    fn is_committed(&self, state: StateId) -> bool {
        self.committed().is_some_and(|last| self.descends(last, state))
    }

    /// When a child's keys were first seen to commit.
    pub fn born_at(&self) -> Option<Time> {
        self.commits.iter().find(|&&(_, state)| !self.states[state].facts.is_unborn).map(|&(time, _)| time)
    }

    pub fn committed_rank(&self) -> Option<Rank> {
        self.committed().map(|state| self.rank(state))
    }

    pub fn top_rank(&self) -> Option<Rank> {
        self.by_rank.keys().last().copied()
    }

    fn rank(&self, state: StateId) -> Rank {
        self.states[state].facts.rank
    }

    /// The state itself, its parents, and so on, down to the rank `lowest`.
    fn ancestors(&self, state: StateId, lowest: Rank) -> BTreeSet<StateId> {
        let mut found = BTreeSet::new();
        let mut open = vec![state];
        while let Some(state) = open.pop() {
            if self.rank(state) >= lowest && found.insert(state) {
                open.extend(&self.states[state].parents);
            }
        }
        found
    }

    fn descends(&self, state: StateId, ancestor: StateId) -> bool {
        self.ancestors(state, self.rank(ancestor)).contains(&ancestor)
    }

    /// Whether a state ranks with the last committed one or above it, and yet does not descend from it.
    pub fn would_undo_commit(&self, state: StateId) -> bool {
        self.committed()
            .is_some_and(|last| self.rank(state) >= self.rank(last) && !self.descends(state, last))
    }

    /// Notes that `holder`, one of `replicas`, has `state` durably. Returns whether that is a new commit.
    pub fn note_durable(
        &mut self,
        state: StateId,
        holder: &ReplicaFacts,
        replicas: &[ReplicaFacts],
        now: Time,
    ) -> Result<bool, String> {
        // A new replica is empty from the start. A promise there is no copy of the bucket's first state.
        if self.rank(state) == Rank::default() && holder.is_incoming {
            return Ok(false);
        }
        let State { durable_on, positions, .. } = &mut self.states[state];
        durable_on.insert(holder.address.into());
        // A position that is being moved holds only what both its replicas do, and one that is lost holds nothing.
        let at_position = || replicas.iter().filter(|it| it.position == holder.position);
        let is_whole = at_position().all(|it| durable_on.contains(it.address))
            && at_position().any(|it| !it.is_incoming);
        if is_whole {
            *positions = positions.with(holder.position);
        }
        if !is_whole || positions.len() < 2 || self.is_committed(state) {
            return Ok(false);
        }
        if let Some(last) = self.committed().filter(|&last| !self.descends(state, last)) {
            return Err(format!("{} commits beside the committed {}", self.rank(state), self.rank(last)));
        }
        self.commits.push((now, state));
        Ok(true)
    }

    /// `holder` has gone back to the rank `held`, and its witnesses cannot tell. So no later state had been secured there,
    /// and unless all three have had it, that copy counts for nothing. But what a caller has `seen` stays committed.
    pub fn go_back(&mut self, holder: &ReplicaFacts, held: Option<Rank>, seen: Option<u64>) {
        for (id, State { facts, durable_on, positions, .. }) in self.states.iter_mut().enumerate() {
            let is_unseen = Some(facts.rank) > held && Some(facts.rank.seq) > seen;
            if is_unseen && positions.len() < 3 && durable_on.remove(holder.address) {
                self.shaken.extend((positions.len() == 2).then_some(id));
                *positions = positions.without(holder.position);
            }
        }
        while self.committed().is_some_and(|last| self.states[last].positions.len() < 2) {
            self.commits.pop();
        }
    }

    pub fn was_committed(&self, state: StateId) -> bool {
        self.is_committed(state) || self.shaken.contains(&state)
    }

    pub fn made_by(&self, time: Time) -> impl Iterator<Item = &StateFacts> {
        self.states.iter().filter(move |state| state.made_at <= time).map(|state| &state.facts)
    }

    /// Every state that may have been the last committed one between two times. `None` if none was by the first.
    pub fn current_between(&self, began: Time, ended: Time) -> Option<Vec<&StateFacts>> {
        let &(_, first) = self.commits.iter().rfind(|&&(time, _)| time < began)?;
        let last = self.committed()?;
        let certain = self.ancestors(last, self.rank(first)).into_iter();
        let undecided = (0..self.states.len()).filter(|&state| self.rank(state) > self.rank(last));
        let states = certain.chain(undecided).map(|state| &self.states[state]);
        Some(states.filter(|state| state.made_at <= ended).map(|state| &state.facts).collect())
    }
}
