//! The states of one bucket: the rivals for each seq, their votes, and the one that has been taken for committed.

use std::collections::BTreeMap;

use fabric::Time;
use protocol::{Rank, ReplicaSet, Round};

use super::ballots::{Ballot, Tally};
use crate::anatomy::StateFacts;

pub type StateId = usize;

struct State {
    facts: StateFacts,
    made_at: Time,
    author: String,
    /// Its author has said in a mark that it has seen the commit.
    author_knows: bool,
    ballots: Vec<Ballot>,
}

#[derive(Default)]
pub struct Lineage {
    states: Vec<State>,
    rivals: BTreeMap<u64, Vec<StateId>>,
    /// By seq: the state that some node has treated as committed, and when that first showed.
    commits: BTreeMap<u64, (Time, StateId)>,
}

impl Lineage {
    /// Enters a state that a box had before the first swap.
    pub fn begin_with(&mut self, facts: StateFacts, now: Time) {
        let seq = facts.rank.seq;
        if !self.commits.contains_key(&seq) {
            let state = self.add(facts, "", now);
            self.commits.insert(seq, (now, state));
        }
    }

    fn add(&mut self, facts: StateFacts, author: &str, made_at: Time) -> StateId {
        self.rivals.entry(facts.rank.seq).or_default().push(self.states.len());
        let author = author.into();
        self.states.push(State { facts, made_at, author, author_knows: false, ballots: Vec::new() });
        self.states.len() - 1
    }

    fn rivals_for(&self, seq: u64) -> impl Iterator<Item = StateId> {
        self.rivals.get(&seq).into_iter().flatten().copied()
    }

    fn find(&self, seq: u64, id: u64) -> Option<StateId> {
        self.rivals_for(seq).find(|&it| self.states[it].facts.id == id)
    }

    fn rank(&self, state: StateId) -> Rank {
        self.states[state].facts.rank
    }

    /// The states from which one at `seq` may have been made.
    fn before(&self, seq: u64) -> Vec<StateId> {
        let leads_there = |&it: &StateId| self.states[it].facts.next_seq == seq;
        let near = Vec::from_iter(self.rivals_for(seq.wrapping_sub(1)).filter(leads_there));
        if near.is_empty() { (0..self.states.len()).filter(leads_there).collect() } else { near }
    }

    /// Notes that `sender` gives a box this state, in this round.
    pub fn enter(
        &mut self,
        facts: StateFacts,
        round: Round,
        sender: &str,
        tally: &Tally,
    ) -> Result<StateId, String> {
        let rank = facts.rank;
        if facts.id == 0 {
            let mut folded = self.before(rank.seq + 1);
            folded.retain(|&it| self.states[it].facts.folds_to(rank));
            return self.commit_one_of(&folded, tally).map_err(|why| format!("folds {rank}, {why}"));
        }
        let state = match self.find(rank.seq, facts.id) {
            Some(known) if self.states[known].facts == facts => known,
            Some(_) => return Err(format!("changes {rank} in a copy")),
            None if round == Round::FIRST || tally.has_blind_spot() => {
                self.descends(&facts, sender, tally).map_err(|why| format!("proposes {rank} {why}"))?;
                self.add(facts, sender, tally.now)
            }
            None => return Err(format!("proposes {rank} {round}")),
        };
        if round == Round::DECIDED {
            self.commit_one_of(&[state], tally).map_err(|why| format!("copies {rank} as decided, {why}"))?;
        } else if round != Round::FIRST && self.states[state].ballots.iter().all(|it| it.round != round) {
            self.may_advance(state, round, tally).map_err(|why| format!("puts {rank} {round}, {why}"))?;
        }
        Ok(state)
    }

    /// A new state is made from the committed one before it, takes nothing from any other, and gives the credits due.
    fn descends(&mut self, facts: &StateFacts, author: &str, tally: &Tally) -> Result<(), String> {
        let parent = self.commit_one_of(&self.before(facts.rank.seq), tally);
        let parent = &self.states[parent.map_err(|why| format!("on a state {why}"))?];
        if facts.rank.generation < parent.facts.rank.generation {
            return Err("on a state of a later generation".into());
        }
        let mut earlier = self.states.iter().rev().take(16).filter(|it| it.facts.rank.seq < facts.rank.seq);
        if let Some(other) = earlier.find(|other| facts.takes_value_from(&other.facts, &parent.facts)) {
            return Err(format!("with a value of {} that its parent lacks", other.facts.rank));
        }
        let credits = &facts.credits;
        let is_given = |seq, id| seq <= credits.since || credits.given.iter().any(|it| it.id == id);
        let knows = parent.author_knows || parent.author == author || tally.has_blind_spot();
        if credits.since < parent.facts.credits.since
            || !parent.facts.credits.given.iter().all(|it| is_given(it.seq, it.id))
            || !(knows || is_given(parent.facts.rank.seq, parent.facts.id))
        {
            return Err("without a credit that an author may ask for".into());
        }
        let is_true = |seq, id| self.commits.get(&seq).is_none_or(|it| self.states[it.1].facts.id == id);
        let are_true = credits.given.iter().all(|it| is_true(it.seq, it.id));
        are_true.then_some(()).ok_or("with a credit for a state that has lost".into())
    }

    fn may_advance(&self, state: StateId, round: Round, tally: &Tally) -> Result<(), String> {
        let (seq, own) = (self.rank(state).seq, &self.states[state].ballots);
        let all = Vec::from_iter(self.rivals_for(seq).flat_map(|it| self.states[it].ballots.clone()));
        tally.allows_round(round, own, &all)?;
        // A box that forgets a vote may undo a majority that nobody has acted on.
        let is_remembered = self.rivals_for(seq).all(|it| tally.remembers_since(self.states[it].made_at));
        for other in self.rivals_for(seq).filter(|&it| it != state && is_remembered) {
            if Tally::binds(&self.states[other].ballots, round) {
                return Err("though a rival may have been committed".into());
            } else if tally.outvotes(&self.states[other].ballots, round, &all) {
                return Err("though all three were heard, and two of them hold a rival".into());
            }
        }
        Ok(())
    }

    /// A node treats one of these states as committed. The error completes a sentence about that state.
    fn commit_one_of(&mut self, states: &[StateId], tally: &Tally) -> Result<StateId, String> {
        let winner = |state| self.commits.get(&self.rank(state).seq).map(|it| it.1);
        if let Some(&known) = states.iter().find(|&&it| winner(it) == Some(it)) {
            return Ok(known);
        }
        let rounds = states.iter().map(|&it| Ok((tally.commit_round(&self.states[it].ballots)?, it)));
        let best: Result<_, &str> = rounds.max_by_key(|it| it.ok()).ok_or("which no box has held")?;
        let (_, state) = best?;
        if winner(state).is_some() {
            return Err("whose rival is committed".into());
        }
        self.commits.insert(self.rank(state).seq, (tally.now, state));
        Ok(state)
    }

    /// Notes that `sender` marks a state, and whether the mark says that the author knows.
    pub fn mark(&mut self, state: StateId, sender: &str, knows: bool, tally: &Tally) -> Result<(), String> {
        let rank = self.rank(state);
        self.commit_one_of(&[state], tally).map_err(|why| format!("marks {rank}, {why}"))?;
        let state = &mut self.states[state];
        if knows && !state.author_knows && state.author != sender && !tally.has_blind_spot() {
            return Err(format!("speaks for the author of {rank}"));
        }
        state.author_knows |= knows;
        Ok(())
    }

    /// Notes that a caller has been told of a version. Its seq, which is the first that `is_told`, must be committed.
    /// The version does not tell the rivals apart, and a later call of the same step may have replaced it.
    pub fn tell(&mut self, is_told: impl Fn(&StateFacts) -> bool, tally: &Tally) -> Result<(), String> {
        let Some(first) = self.states.iter().find(|it| is_told(&it.facts)) else { return Ok(()) };
        let rank = first.facts.rank;
        let told = Vec::from_iter(self.rivals_for(rank.seq));
        self.commit_one_of(&told, tally).map(drop).map_err(|why| format!("a caller saw {rank}, {why}"))
    }

    /// For each committed state but the first: which of the ways that the search must reach it has come by.
    pub fn ways(&self) -> impl Iterator<Item = (&'static str, bool)> {
        let written = self.commits.iter().filter(|(_, (_, state))| !self.states[*state].ballots.is_empty());
        written.flat_map(|(&seq, &(_, state))| {
            let State { ballots, author_knows, .. } = &self.states[state];
            let firm = ReplicaSet::of(|at| ballots.iter().any(|it| it.position == at && it.round.is_firm));
            [
                ("commits: in a calm", firm.is_empty()),
                ("commits: firm on three", firm.len() == 3),
                ("commits: by a pair", firm.len() == 2),
                ("commits: after a split race", self.rivals_for(seq).count() > 1),
                ("commits: without the author", !author_knows),
            ]
        })
    }

    pub fn ballots(&mut self, state: StateId) -> &mut Vec<Ballot> {
        &mut self.states[state].ballots
    }

    /// When a child's keys were first seen to commit.
    pub fn born_at(&self) -> Option<Time> {
        self.commits.values().find(|&&(_, state)| !self.states[state].facts.is_unborn).map(|&(time, _)| time)
    }

    pub fn committed_seq(&self) -> Option<u64> {
        self.commits.keys().last().copied()
    }

    /// The last state that had been committed before `time`.
    pub fn committed_before(&self, time: Time) -> Option<&StateFacts> {
        self.commits.values().rfind(|it| it.0 < time).map(|it| &self.states[it.1].facts)
    }

    pub fn made_by(&self, time: Time) -> impl Iterator<Item = &StateFacts> {
        self.states.iter().filter(move |state| state.made_at <= time).map(|state| &state.facts)
    }

    /// Every state that may have been the last committed one between two times. `None` if none was by the first.
    pub fn current_between(&self, began: Time, ended: Time) -> Option<Vec<&StateFacts>> {
        let first = self.committed_before(began)?.rank.seq;
        let has_lost = |state| self.commits.get(&self.rank(state).seq).is_some_and(|it| it.1 != state);
        let states = self.rivals.range(first..).flat_map(|(_, rivals)| rivals).filter(|&&it| !has_lost(it));
        let states = states.map(|&it| &self.states[it]);
        Some(states.filter(|state| state.made_at <= ended).map(|state| &state.facts).collect())
    }
}
