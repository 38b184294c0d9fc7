//! The family tree of one bucket's states.

use std::collections::BTreeMap;

use fabric::Time;
use layout::Rank;

use crate::anatomy::StateFacts;

pub type StateId = usize;

struct State {
    facts: StateFacts,
    /// `None` if no box was seen to hold it.
    parent: Option<StateId>,
    made_at: Time,
    /// The first replica that held it durably while it voted.
    first_position: Option<usize>,
}

#[derive(Default)]
pub struct Lineage {
    states: Vec<State>,
    by_rank: BTreeMap<Rank, Vec<StateId>>,
    /// The states that were seen to commit, in order.
    commits: Vec<(Time, StateId)>,
}

impl Lineage {
    pub fn find(&self, facts: &StateFacts) -> Option<StateId> {
        self.by_rank.get(&facts.rank)?.iter().copied().rfind(|&it| self.states[it].facts.is_same_as(facts))
    }

    pub fn has_rank(&self, rank: Rank) -> bool {
        self.by_rank.contains_key(&rank)
    }

    /// Notes that a replica has swapped `replaced` for `facts`.
    pub fn enter(&mut self, facts: StateFacts, replaced: Option<StateFacts>, now: Time) -> StateId {
        let replaced = replaced.filter(|it| facts.may_follow(it)).map(|it| self.enter(it, None, now));
        if let Some(known) = self.find(&facts) {
            return known;
        }
        let parent = replaced.or_else(|| self.states.iter().rposition(|it| facts.may_follow(&it.facts)));
        self.by_rank.entry(facts.rank).or_default().push(self.states.len());
        self.states.push(State { facts, parent, made_at: now, first_position: None });
        self.states.len() - 1
    }

    fn committed(&self) -> Option<StateId> {
        self.commits.last().map(|&(_, state)| state)
    }

    pub fn committed_rank(&self) -> Option<Rank> {
        self.committed().map(|state| self.rank(state))
    }

    fn rank(&self, state: StateId) -> Rank {
        self.states[state].facts.rank
    }

    /// The state itself, its parent, and so on.
    fn ancestors(&self, state: StateId) -> impl Iterator<Item = StateId> {
        std::iter::successors(Some(state), |&state| self.states[state].parent)
    }

    fn descends(&self, state: StateId, ancestor: StateId) -> bool {
        self.ancestors(state).find(|&it| self.rank(it) <= self.rank(ancestor)) == Some(ancestor)
    }

    /// Whether a state ranks with the last committed one or above it, and yet does not descend from it.
    pub fn would_undo_commit(&self, state: StateId) -> bool {
        self.committed()
            .is_some_and(|last| self.rank(state) >= self.rank(last) && !self.descends(state, last))
    }

    /// Notes that a replica that votes holds `state` durably. Returns whether that is a new commit.
    pub fn note_durable(&mut self, state: StateId, position: usize, now: Time) -> Result<bool, String> {
        let first_position = *self.states[state].first_position.get_or_insert(position);
        if first_position == position || self.committed().is_some_and(|last| self.descends(last, state)) {
            return Ok(false);
        }
        if let Some(last) = self.committed().filter(|&last| !self.descends(state, last)) {
            return Err(format!("{:?} commits beside the committed {:?}", self.rank(state), self.rank(last)));
        }
        self.commits.push((now, state));
        Ok(true)
    }

    pub fn made_by(&self, time: Time) -> impl Iterator<Item = &StateFacts> {
        self.states.iter().filter(move |state| state.made_at <= time).map(|state| &state.facts)
    }

    /// Every state that may have been the last committed one between two times. `None` if none was by the first.
    pub fn current_between(&self, began: Time, ended: Time) -> Option<Vec<&StateFacts>> {
        let &(_, first) = self.commits.iter().rfind(|&&(time, _)| time < began)?;
        let last = self.committed()?;
        let certain = self.ancestors(last).take_while(|&state| self.rank(state) >= self.rank(first));
        let undecided = (0..self.states.len()).filter(|&state| self.rank(state) > self.rank(last));
        let states = certain.chain(undecided).map(|state| &self.states[state]);
        Some(states.filter(|state| state.made_at <= ended).map(|state| &state.facts).collect())
    }
}
