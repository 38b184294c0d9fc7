//! A model of one bucket in which each step does without any replica it likes, and one replica goes back.
//!
//! It runs [`Heard::lack`] and the rules for a [`Note`]. Two steps run at once. Each hears its replicas at one moment, makes
//! its swaps and changes the notes one by one, and may die between any two. The replica goes back at any time, to anything
//! that it has held, so a rank may be given twice. A [`Lie`] says how much of it does. There is one map, and no two states
//! have the same id.
//!
//! A step that does without a replica goes on if it may do so either with that replica missing, or with it given up.
//!
//! A copy that finds its follower past its state knows whether that has come by it. [`twins`](crate::twins) has a model of how.
//! Witnesses expose a box that has been secured since its image. [`notch`](crate::notch) has a model of how.

use protocol::{
    Answer, Attestation, Copies, Copying, Evidence, Floor, Generation, Group, Heard, Membership, Name, Note,
    Notes, Objection, Rank, Read, Replica, ReplicaSet, View, Vote,
};
use stateright::{Model, Property};

use crate::ledger::{Ledger, StateId, Violation};
pub use crate::verdict::Verdict;
use crate::verdict::{self, GOAL, SAFE};

const STEPS_MAX: usize = 2;

/// What a search does without.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Omission {
    Nothing,
    /// Steps go on whatever they lack.
    Heeding,
    /// A replica that lags gets no note.
    LaggardsNote,
    /// Only slots promise a view.
    NotesPromise,
    /// A note does not tell twins apart.
    Ids,
    /// The second follower gets a state without the first, though no note has chosen it.
    ChoiceOfCopy,
    /// A state is built on without the second follower, though no note has chosen it.
    ChoiceOfBase,
    /// A note that is past a state counts as having chosen it.
    Voucher,
    /// A note has no copy in scratch, and yet nobody waits for a slow replica.
    Scratch,
    /// No box is checked again.
    Passes,
    /// A box is not checked between a change of its note and what rests on that.
    LateCheck,
    /// A state is attested though a follower may lack it.
    BothFollowers,
    /// An attestation speaks for any state of its bucket.
    AttestedRank,
}

/// What goes back, and how the search takes that replica's note apart. Only there do steps meet that miss different replicas.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lie {
    /// The slot. Each note changes at once.
    Slot,
    /// The slot. A note has one copy, whose words land one by one, from the first or the last.
    SlotBesideWords { from_last: bool },
    /// The slot and the note on the medium. The two copies land one by one, from the first or the last.
    Medium { from_last: bool },
    /// The box with its memory. A tick of the mender exposes every image from before it.
    Box { has_ticked: bool },
}

#[derive(Clone, Copy, Debug)]
pub struct Search {
    pub omission: Omission,
    pub lie: Lie,
    /// How many states may be made.
    pub writes: usize,
    /// The highest view number.
    pub views: u64,
    /// Authors leave attestations, and steps heed them.
    pub attests: bool,
}

pub const SMALL: Search =
    Search { omission: Omission::Nothing, lie: Lie::Slot, writes: 2, views: 2, attests: false };
pub const ATTESTED: Search = Search { attests: true, views: 0, ..SMALL };
#[cfg(test)]
const ONE_VIEW: Search = Search { writes: 3, views: 0, ..SMALL };
pub const LARGE: [Search; 6] = [
    Search { views: 1, ..ATTESTED },
    Search { writes: 3, ..ATTESTED },
    Search { writes: 3, ..SMALL },
    Search { lie: Lie::Box { has_ticked: true }, views: 1, ..SMALL },
    Search { lie: Lie::SlotBesideWords { from_last: false }, views: 1, ..SMALL },
    Search { lie: Lie::SlotBesideWords { from_last: true }, views: 1, ..SMALL },
];

/// A state and a promise.
type Slot = (StateId, View);

/// What the faulty replica will go back to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Image {
    on: Replica,
    slot: Slot,
    /// As much of the note as goes back with the slot.
    note: Copies,
}

/// One thing that a step has yet to do. If that fails, the step ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Task {
    Promise {
        on: Replica,
        expected: Slot,
        view: View,
    },
    /// Once it has made the state, it goes on to commit it on the replicas `in_reach`.
    Propose {
        expected: Slot,
        base: StateId,
        rank: Rank,
        in_reach: [bool; 3],
    },
    PromiseInNote {
        on: Replica,
        base: StateId,
        view: View,
    },
    Choose(StateId),
    Copy(Replica, StateId),
    Check(Replica),
    Secure(Replica),
    Note(Replica, StateId),
    /// The CASes of some `words` of one copy. If they lose, the step goes on with the others, and then begins its change again.
    Land {
        on: Replica,
        is_volatile: bool,
        words: [bool; 3],
        old: Note,
        new: Note,
    },
    /// Skips the change that follows, unless one of its CASes has lost.
    Landed,
    Answer(StateId),
    /// It may come late, and replace a later one.
    Attest(Attestation),
    /// From a state that leaves out one which had been answered from when the step began.
    StaleAnswer,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    Begin(Vec<Task>),
    GoOn(usize),
    Die(usize),
    TakeImage(Replica),
    GoBack(Image),
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct World {
    slots: [Slot; 3],
    notes: [Copies; 3],
    faulty: Replica,
    /// `None` once it has gone back.
    image: Option<Image>,
    /// The faulty box, if it has been secured since its image.
    outdated: ReplicaSet,
    /// The last that has landed. To lose it only leaves a step fewer choices.
    attested: Option<Attestation>,
    steps: Vec<Vec<Task>>,
    ledger: Ledger,
    violation: Option<Violation>,
}

/// `note`, with some of its `words` taken from `other`.
fn with_words(note: Note, words: [bool; 3], other: Note) -> Note {
    let [height, choice, seq] = words.map(|is_taken| if is_taken { other } else { note });
    Note { height: height.height, choice: choice.choice, secured_seq: seq.secured_seq }
}

fn group() -> Group {
    Group::new(&Membership::new(Generation(0)), 0)
}

/// What the same answers mean under a map that has given up the replica which was not heard.
fn after_giving_up(heard: &Heard) -> Heard {
    let mut membership = Membership::new(Generation(0));
    heard.missing().iter().for_each(|replica| membership.give_up(replica));
    Heard { group: Group::new(&membership, 0), ..*heard }
}

/// All three replicas, and each two.
fn quorums() -> impl Iterator<Item = ReplicaSet> {
    Replica::ALL.into_iter().map(|missed| group().members().without(missed))
}

impl World {
    fn hear(&self, replicas: ReplicaSet) -> Heard {
        let mut heard = Heard::new(group());
        for replica in replicas.iter() {
            let (state, promised) = self.slots[replica as usize];
            heard.answers[replica] = Answer::Sound(Vote { rank: self.ledger.rank(state), promised });
        }
        heard
    }

    fn read_notes(&self, replicas: ReplicaSet) -> Notes {
        replicas.iter().map(|replica| (replica, self.notes[replica as usize])).collect()
    }

    /// The boxes that pass their check.
    fn passing(&self) -> ReplicaSet {
        group().members().minus(if self.image.is_none() { self.outdated } else { ReplicaSet::EMPTY })
    }

    /// The last in the order of the copies is believed.
    fn state_at(&self, heard: &Heard, rank: Rank) -> StateId {
        let ([first, second], holders) = (group().followers(rank.view), heard.holding(|it| it.rank == rank));
        let holder = [second, first, group().primary(rank.view)].into_iter().find(|&it| holders.contains(it));
        self.slots[holder.expect("the rank was heard") as usize].0
    }

    fn begins_view(&self, state: StateId) -> bool {
        self.ledger.base_rank(state).view != self.ledger.rank(state).view
    }

    /// As `replica::twin` judges it.
    fn is_second_start(&self, heard: &Heard, state: StateId) -> bool {
        let (base, rank) = (self.ledger.base_rank(state), self.ledger.rank(state));
        let earlier = heard.holding(|vote| vote.rank.view == rank.view && vote.rank < rank);
        self.begins_view(state) && (!earlier.is_empty() || heard.would_undo_commit(base, rank))
    }

    /// Whoever builds on a state vouches for it.
    fn has_voucher(&self, state: StateId) -> bool {
        self.ledger.states().any(|it| it != state && self.ledger.descends(it, state))
    }

    fn swap(&mut self, replica: Replica, slot: Slot) {
        self.slots[replica as usize] = slot;
    }
}

impl Search {
    fn has(&self, rule: Omission) -> bool {
        self.omission != rule
    }

    fn name(&self, world: &World, state: StateId) -> Name {
        let place = world.ledger.states().take_while(|&it| it <= state && self.has(Omission::Ids)).count();
        Name {
            rank: world.ledger.rank(state),
            id: protocol::StateId::of(place as u64),
            begins_view: world.begins_view(state),
        }
    }

    fn image(&self, world: &World, on: Replica) -> Image {
        let note = world.notes[on as usize];
        let note = match self.lie {
            Lie::Slot | Lie::SlotBesideWords { .. } => Copies::default(),
            Lie::Medium { .. } => Copies { durable: note.durable, ..Copies::default() },
            Lie::Box { .. } => note,
        };
        Image { on, slot: world.slots[on as usize], note }
    }

    /// Reads a replica's note, and returns the CASes that apply `rule` to it. `again` is the task that does so.
    fn change(
        &self,
        world: &mut World,
        (on, again): (Replica, Task),
        rule: impl Fn(Note) -> Result<Note, Objection>,
    ) -> Option<Vec<Task>> {
        let mut lands = Vec::new();
        for (is_volatile, old) in [false, true].into_iter().zip(world.notes[on as usize].each()) {
            let new = rule(old).ok()?;
            let changes = old.changes(new);
            let parts = match self.lie {
                Lie::SlotBesideWords { .. } => {
                    [0, 1, 2].map(|it| [0, 1, 2].map(|word| word == it && changes[word])).into()
                }
                _ => vec![changes],
            };
            let parts = parts.into_iter().filter(|words| words.contains(&true));
            let only = |words, note| with_words(Note::default(), words, note);
            lands.extend(parts.map(|words| Task::Land {
                on,
                is_volatile,
                words,
                old: only(words, old),
                new: only(words, new),
            }));
        }
        match self.lie {
            _ if on != world.faulty => lands.drain(..).for_each(|land| drop(self.run(world, land))),
            Lie::Slot | Lie::Box { .. } => lands.drain(..).for_each(|land| drop(self.run(world, land))),
            Lie::SlotBesideWords { from_last: true } | Lie::Medium { from_last: true } => lands.reverse(),
            _ => {}
        }
        Some(if lands.is_empty() { lands } else { [lands, vec![Task::Landed, again]].concat() })
    }

    /// Runs the first of a step's `tasks`, and returns what is then left. `None` if it fails.
    fn go_on(&self, world: &mut World, tasks: &[Task]) -> Option<Vec<Task>> {
        let (task, mut rest) = (*tasks.first()?, tasks[1..].to_vec());
        let more = self.run(world, task);
        if let (Task::Land { .. }, None) = (task, &more) {
            let mut lands = rest.iter().take_while(|it| matches!(it, Task::Land { .. } | Task::Landed));
            lands.position(|&it| it == Task::Landed).map(|place| rest.remove(place));
            return Some(rest);
        }
        let rest = [more?, rest].concat();
        Some(if rest.first() == Some(&Task::Landed) { rest[2..].to_vec() } else { rest })
    }

    /// Copies `state` to the followers that were `heard`, leaves its notes if a replica may lack it, and answers.
    fn finish(&self, world: &World, mut heard: Heard, state: StateId) -> Vec<Task> {
        let rank = world.ledger.rank(state);
        let mut tasks = Vec::new();
        for follower in group().followers(rank.view) {
            if heard.sound().contains(follower) {
                heard.answers[follower] = Answer::Sound(Vote { rank, promised: rank.view });
                tasks.push(Task::Copy(follower, state));
            } else if tasks.is_empty() && self.has(Omission::ChoiceOfCopy) {
                tasks.push(Task::Choose(state));
                tasks.extend(self.late_checks(group().primary(rank.view).into()));
            }
        }
        let answer = self.answer(world, &heard, state);
        let is_unchosen = answer.len() > 1 && !tasks.contains(&Task::Choose(state));
        tasks.extend(is_unchosen.then_some(Task::Choose(state)));
        let holders = heard.holding(|vote| vote.rank == rank);
        let holders = if self.has(Omission::BothFollowers) { holders } else { ReplicaSet::ALL };
        let earned = Attestation::earned(group(), rank, Floor::default(), holders).filter(|_| self.attests);
        [tasks, Vec::from_iter(earned.map(Task::Attest)), answer].concat()
    }

    fn answer(&self, world: &World, heard: &Heard, state: StateId) -> Vec<Task> {
        let rank = world.ledger.rank(state);
        let is_scarce = !heard.holding(|vote| vote.rank == rank).includes(group().following(rank.view));
        let takers =
            heard.note_takers(rank, ReplicaSet::ALL).filter(|_| is_scarce && state != StateId::INITIAL);
        let takers = takers.unwrap_or_default();
        let holders = takers & heard.holding(|vote| vote.rank == rank);
        let secured = holders.iter().filter(|_| matches!(self.lie, Lie::Box { .. })).map(Task::Secure);
        let noted = secured.chain(takers.iter().map(|it| Task::Note(it, state)));
        noted.chain(self.late_checks(takers)).chain([Task::Answer(state)]).collect()
    }

    /// Returns what follows from `task`, or `None` if it fails.
    fn run(&self, world: &mut World, task: Task) -> Option<Vec<Task>> {
        match task {
            Task::Promise { on, expected, view } => {
                (world.slots[on as usize] == expected).then(|| world.swap(on, (expected.0, view)))?;
            }
            Task::PromiseInNote { on, base, view } => {
                let base = self.name(world, base);
                return self.change(world, (on, task), |note| note.promising(view, base));
            }
            Task::Propose { expected, base, rank, in_reach } => {
                let primary = group().primary(rank.view);
                let state =
                    (world.slots[primary as usize] == expected).then(|| world.ledger.make(rank, base))?;
                world.swap(primary, (state, rank.view));
                let in_reach = ReplicaSet::of(|it| in_reach.get(it as usize) == Some(&true));
                return Some(self.finish(world, world.hear(in_reach), state));
            }
            Task::Choose(state) => {
                let name = self.name(world, state);
                let primary = group().primary(name.rank.view);
                let needs_voucher =
                    world.notes[primary as usize].need_voucher(name) && self.has(Omission::Voucher);
                (!needs_voucher || world.has_voucher(state)).then_some(())?;
                return self.change(world, (primary, task), |note| note.naming(name, false));
            }
            Task::Copy(follower, state) => {
                let (rank, heard) = (world.ledger.rank(state), world.hear(follower.into()));
                match heard.copy(follower, rank) {
                    Copying::Done if world.ledger.descends(world.slots[follower as usize].0, state) => {}
                    Copying::Swap if !self.is_ruled_out(world, &heard, state) => {
                        world.swap(follower, (state, rank.view))
                    }
                    _ => return None,
                }
            }
            Task::Check(on) => world.passing().contains(on).then_some(())?,
            Task::Secure(on) => {
                (world.passing().contains(on) || !self.has(Omission::Passes)).then_some(())?;
                if world.image.is_some_and(|image| image.on == on) {
                    world.outdated = on.into();
                }
            }
            Task::Note(taker, state) => {
                let name = self.name(world, state);
                return self.change(world, (taker, task), |note| note.naming(name, true));
            }
            Task::Land { on, is_volatile, words, old, new } => {
                let Copies { durable, volatile, .. } = &mut world.notes[on as usize];
                let note = if is_volatile { volatile.as_mut()? } else { durable };
                (with_words(*note, words, old) == *note).then_some(())?;
                *note = with_words(*note, words, new);
            }
            Task::Landed => unreachable!("it is taken off with the last CAS"),
            Task::Answer(state) => world.violation = world.violation.or(world.ledger.commit(state).err()),
            Task::Attest(attestation) => world.attested = Some(attestation),
            Task::StaleAnswer => world.violation = Some(Violation::StaleRead),
        }
        Some(Vec::new())
    }

    /// Spares the search many worlds. A step does at once what changes no slot and no note, but for a copy to the slot
    /// that is yet to go back. It ends at once if one of its swaps can no longer win. A note that objects may not do so later.
    fn hurry(&self, world: &mut World, mut tasks: Vec<Task>) -> Option<Vec<Task>> {
        let may_hold = |on: Replica, slot| {
            world.slots[on as usize] == slot || world.image.is_some_and(|it| (it.on, it.slot) == (on, slot))
        };
        let may_win = |task: &Task| match *task {
            Task::Promise { on, expected, .. } => may_hold(on, expected),
            Task::Propose { expected, rank, .. } => may_hold(group().primary(rank.view), expected),
            _ => true,
        };
        tasks.iter().all(may_win).then_some(())?;
        loop {
            let (task, mut after) = (*tasks.first()?, world.clone());
            let is_faulty = |on| world.image.is_some_and(|it| it.on == on);
            let may_be_needed = match task {
                Task::Copy(on, _) | Task::Check(on) | Task::Secure(on) => is_faulty(on),
                Task::Choose(state) => {
                    self.forgets_notes() && is_faulty(group().primary(world.ledger.rank(state).view))
                }
                Task::Note(on, _) | Task::PromiseInNote { on, .. } => self.forgets_notes() && is_faulty(on),
                Task::Land { .. } => true,
                _ => false,
            };
            let rest = self.go_on(&mut after, &tasks).filter(|rest| !may_be_needed && rest[..] == tasks[1..]);
            if rest.is_none() || (after.slots, after.notes) != (world.slots, world.notes) {
                return Some(tasks);
            }
            *world = after;
            tasks.remove(0);
        }
    }

    fn late_checks(&self, replicas: ReplicaSet) -> impl Iterator<Item = Task> {
        let is_due = matches!(self.lie, Lie::Box { .. }) && self.has(Omission::LateCheck);
        replicas.iter().filter(move |_| is_due).map(Task::Check)
    }

    fn forgets_notes(&self) -> bool {
        matches!(self.lie, Lie::Medium { .. } | Lie::Box { .. })
    }

    /// What a step has to show that hears `replicas` now. Only a medium's lie must cost no answer beside a slow replica.
    fn evidence(&self, world: &World, replicas: ReplicaSet) -> Evidence {
        let is_slow = matches!(self.lie, Lie::Medium { .. }) && self.has(Omission::Scratch);
        Evidence {
            notes: world.read_notes(replicas),
            passed: if self.has(Omission::Passes) { world.passing() } else { ReplicaSet::ALL },
            out: if is_slow { ReplicaSet::EMPTY } else { ReplicaSet::ALL },
        }
    }

    fn is_ruled_out(&self, world: &World, heard: &Heard, state: StateId) -> bool {
        let (notes, name) = (world.read_notes(group().members()), self.name(world, state));
        world.is_second_start(heard, state) && !(notes.vouch_for(name.rank) && notes.name(name))
    }

    /// What a step may do that hears `replicas` now.
    fn begin(&self, world: &World, replicas: ReplicaSet, actions: &mut Vec<Action>) {
        let (heard, evidence, ledger) = (world.hear(replicas), self.evidence(world, replicas), &world.ledger);
        let notes = &evidence.notes;
        let read = heard.read().expect("it is a quorum");
        let (rank, latest) = (read.rank(), world.state_at(&heard, read.rank()));
        if (self.has(Omission::Heeding)
            && [heard, after_giving_up(&heard)].iter().all(|it| it.lack(&evidence, None).is_some()))
            || self.is_ruled_out(world, &heard, latest)
        {
            return;
        }
        let holders = heard.holding(|vote| vote.rank == rank);
        let is_vouched_for = notes.vouch_for(rank) && notes.name(self.name(world, latest));
        // A server remembers what it has answered from, and then changes no note before it does so again.
        let is_outdated = latest != ledger.committed() && ledger.descends(ledger.committed(), latest);
        if is_outdated && (is_vouched_for || holders.len() >= 2) {
            actions.push(Action::Begin(vec![Task::StaleAnswer]));
        }
        let mut tasks = Vec::new();
        if is_vouched_for || holders.includes(group().following(rank.view)) {
            tasks = self.answer(world, &heard, latest);
            let is_for_laggard = |task: &Task| matches!(task, Task::Note(on, _) if !holders.contains(*on));
            tasks.retain(|task| self.has(Omission::LaggardsNote) || !is_for_laggard(task));
        } else if read != Read::ProposeAgain(rank)
            && (holders | (replicas & group().following(rank.view))).len() >= 2
        {
            tasks = self.finish(world, heard, latest);
        }
        if let Some(answer) = tasks.last_mut().filter(|_| !ledger.descends(latest, ledger.committed())) {
            *answer = Task::StaleAnswer;
        }
        actions.extend((!tasks.is_empty()).then_some(Action::Begin(tasks)));
        let is_attested = world.attested.is_some_and(|it| {
            it == Attestation::sought(rank, Floor::default()) || !self.has(Omission::AttestedRank)
        });
        if is_attested && heard.followed_in_pair(rank).is_some() {
            let is_stale = !ledger.descends(latest, ledger.committed());
            actions.push(Action::Begin(vec![if is_stale {
                Task::StaleAnswer
            } else {
                Task::Answer(latest)
            }]));
        }
        let is_settled = (read == Read::Committed(rank) && heard.straggler(rank).is_none()) || is_vouched_for;
        for usable in quorums().filter(|&it| replicas.includes(it) && ledger.writes() < self.writes) {
            let at_least = if replicas == group().members() { View::default() } else { notes.promised() };
            let Ok(write) = heard.write(usable, at_least) else { continue };
            let (view, [_, second]) = (write.rank.view, group().followers(rank.view));
            let does_without_second = read == Read::Committed(rank) && !usable.contains(second);
            if view.number > self.views || (view == rank.view && !is_settled && !does_without_second) {
                continue;
            }
            let slot = |replica: Replica| world.slots[replica as usize];
            let chooses = heard.must_choose_base(write) && self.has(Omission::ChoiceOfBase) && !is_attested;
            let mut tasks = Vec::from_iter(chooses.then_some(Task::Choose(latest)));
            let promisers = heard.note_promisers(write).iter().filter(|_| self.has(Omission::NotesPromise));
            tasks.extend(promisers.map(|on| Task::PromiseInNote { on, base: latest, view }));
            tasks.extend(write.promises.iter().map(|on| Task::Promise { on, expected: slot(on), view }));
            tasks.extend(self.late_checks(group().pair_in(heard.note_promisers(write))));
            let in_reach = Replica::POSITIONS.map(|it| usable.contains(it));
            tasks.push(Task::Propose {
                expected: slot(write.primary),
                base: latest,
                rank: write.rank,
                in_reach,
            });
            actions.push(Action::Begin(tasks));
        }
    }
}

impl Model for Search {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let slot = (StateId::INITIAL, View::default());
        let has_scratch = matches!(self.lie, Lie::Medium { .. }) && self.has(Omission::Scratch);
        let copies =
            Copies { volatile: has_scratch.then(Note::default), is_refilled: true, ..Copies::default() };
        let world = World {
            slots: [slot; 3],
            notes: [copies; 3],
            faulty: Replica::A,
            image: None,
            outdated: ReplicaSet::EMPTY,
            attested: None,
            steps: Vec::new(),
            ledger: Ledger::new(),
            violation: None,
        };
        Replica::POSITIONS
            .map(|faulty| World { faulty, image: Some(self.image(&world, faulty)), ..world.clone() })
            .into()
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        actions.extend((0..world.steps.len()).flat_map(|step| [Action::GoOn(step), Action::Die(step)]));
        if world.steps.len() < STEPS_MAX {
            quorums().for_each(|replicas| self.begin(world, replicas, actions));
        }
        if let Some(image) =
            world.image.filter(|&it| self.image(world, it.on) != it || !world.outdated.is_empty())
        {
            actions.extend([Action::TakeImage(image.on), Action::GoBack(image)]);
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Begin(tasks) => world.steps.push(tasks),
            Action::GoOn(step) => {
                let tasks = world.steps.remove(step);
                let rest = self.go_on(&mut world, &tasks);
                world.steps.extend(rest);
            }
            Action::Die(step) => drop(world.steps.remove(step)),
            Action::TakeImage(replica) => {
                (world.image, world.outdated) = (Some(self.image(&world, replica)), ReplicaSet::EMPTY);
            }
            Action::GoBack(Image { on, slot, note }) => {
                world.image = None;
                world.swap(on, slot);
                if self.lie == (Lie::Box { has_ticked: true }) {
                    world.outdated = on.into();
                }
                match self.lie {
                    Lie::Slot | Lie::SlotBesideWords { .. } => {}
                    Lie::Medium { .. } => world.notes[on as usize].durable = note.durable,
                    Lie::Box { .. } => world.notes[on as usize] = note,
                }
            }
        }
        for tasks in std::mem::take(&mut world.steps) {
            let rest = self.hurry(&mut world, tasks);
            world.steps.extend(rest);
        }
        world.steps.sort();
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let must_hear_third = |search: &Search, world: &World| {
            quorums()
                .any(|replicas| world.hear(replicas).lack(&search.evidence(world, replicas), None).is_some())
        };
        vec![
            Property::always(SAFE, |_, world: &World| world.violation.is_none()),
            Property::sometimes(GOAL, must_hear_third),
        ]
    }
}

/// Visits every world, and prints the outcome.
pub fn exhaust(search: Search, threads: usize) -> Verdict<Violation> {
    verdict::exhaust(search, ("evidence", "a step that must hear the third"), threads, |world| {
        world.violation
    })
}

#[test]
fn a_slot_that_goes_back_at_any_time_costs_no_answer_whichever_replica_each_step_misses() {
    assert_eq!(exhaust(SMALL, 2), Verdict::Passed);
    assert_eq!(exhaust(ONE_VIEW, 2), Verdict::Passed);
}

#[test]
fn the_words_of_a_note_may_land_in_either_order() {
    for from_last in [false, true] {
        assert_eq!(
            exhaust(Search { lie: Lie::SlotBesideWords { from_last }, views: 0, ..SMALL }, 2),
            Verdict::Passed
        );
    }
}

#[test]
fn a_medium_that_forgets_its_note_too_costs_no_answer_beside_a_slow_replica() {
    for from_last in [false, true] {
        let search = Search { lie: Lie::Medium { from_last }, views: 0, ..SMALL };
        assert_eq!(exhaust(search, 2), Verdict::Passed);
        assert!(matches!(exhaust(Search { omission: Omission::Scratch, ..search }, 2), Verdict::Broken(_)));
    }
}

#[test]
fn a_box_that_goes_back_with_its_memory_costs_no_answer() {
    let search = Search { lie: Lie::Box { has_ticked: true }, views: 0, ..SMALL };
    assert_eq!(exhaust(Search { views: 1, ..search }, 2), Verdict::Passed);
    for omission in [Omission::Passes, Omission::LateCheck] {
        assert!(matches!(exhaust(Search { omission, ..search }, 2), Verdict::Broken(_)), "{omission:?}");
    }
}

/// docs/known-issues.md. A choice is not secured before the second follower gets its state.
#[test]
fn a_box_that_goes_back_with_its_memory_between_two_ticks_can_cost_an_answer() {
    let search = Search { lie: Lie::Box { has_ticked: false }, views: 0, ..SMALL };
    assert_eq!(exhaust(search, 2), Verdict::Broken(Violation::StaleRead));
}

#[test]
fn a_state_that_is_attested_needs_no_note() {
    for lie in [Lie::Slot, Lie::Medium { from_last: false }, Lie::Box { has_ticked: true }] {
        assert_eq!(exhaust(Search { lie, ..ATTESTED }, 2), Verdict::Passed, "{lie:?}");
    }
    for omission in [Omission::BothFollowers, Omission::AttestedRank] {
        let verdict = exhaust(Search { omission, ..ATTESTED }, 2);
        assert!(matches!(verdict, Verdict::Broken(_)), "{omission:?}: {verdict:?}");
    }
}

#[test]
fn the_rules_for_notes_are_needed() {
    use Omission::*;
    let small =
        [Heeding, LaggardsNote, NotesPromise, Ids, ChoiceOfCopy].map(|omission| Search { omission, ..SMALL });
    for search in
        small.into_iter().chain([ChoiceOfBase, Voucher].map(|omission| Search { omission, ..ONE_VIEW }))
    {
        let verdict = exhaust(search, 2);
        assert!(matches!(verdict, Verdict::Broken(_)), "{search:?}: {verdict:?}");
    }
}
