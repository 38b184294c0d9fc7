//! An exact search for a linearization, which stays short on hot keys.
//!
//! A plain search (Wing and Gong, with Lowe's memo) is exponential in the number of overlapping calls. These
//! rules cut it down, and none loses a linearization:
//! 1. A read that fits the present state is taken at once.
//! 2. A token is not replaced while calls that found it remain, for it never comes back.
//! 3. Writes whose versions are known go in the order of their versions.
//! 4. Tokens that nobody found are all alike, and of operations that are alike the first to return goes first.
//! 5. A put that nobody found can be dropped if it overlaps another put that has been placed: it goes just
//!    before that one. This is what the store calls an absorbed put.
//! 6. A move that nothing forces is not followed by one that would have had the same result without it.
//! 7. A position is not tried again with fewer calls of unknown outcome left to draw on.

use std::hash::{BuildHasher, Hash};

use rustc_hash::{FxBuildHasher, FxHashMap};
use smallvec::{SmallVec, smallvec};

use crate::direct::{Finding, Lives, token_found};
use crate::model::{Cell, Effect, NEVER_NS, Operation, Test};
use crate::record::mix;
use crate::{Kind, Options, Value};

/// For each key, its cell and the moment of its latest unconditional put (rule 5).
type State = SmallVec<[(Cell, u64); 1]>;

/// How many moves back rule 6 looks.
const UNFORCED_RUN_MAX: usize = 4;

/// Most calls of unknown outcome never happened, yet each doubles the work of undoing a wrong move. So a
/// search that gets stuck is tried with only this many. Any order found so will do, but a no counts for nothing.
const GUESSES_TRIED_FIRST: [usize; 6] = [0, 1, 2, 4, 8, 16];

#[derive(Clone, Copy)]
enum Move {
    Apply(usize),
    Absorb(usize),
    Lapse,
}

/// The operations of unknown outcome that have been placed: a place in a shared list that links backwards.
type Guesses = Option<usize>;

struct Frame {
    state: State,
    placed: usize,
    moves_tried: usize,
    /// It was reached by a move that nothing forced, and that let no read in.
    unforced: bool,
    guesses: Guesses,
}

/// The operations not yet placed, in one order. Removals are undone in reverse, as in Knuth's dancing links.
struct Chain(Vec<(usize, usize)>);

impl Chain {
    fn new(order: &[usize]) -> Chain {
        let end = order.len();
        let mut links = vec![(end, end); end + 1];
        let mut previous = end;
        for &index in order.iter().chain([&end]) {
            (links[previous].1, links[index].0) = (index, previous);
            previous = index;
        }
        Chain(links)
    }

    fn after(&self, index: Option<usize>) -> Option<usize> {
        let end = self.0.len() - 1;
        Some(self.0[index.unwrap_or(end)].1).filter(|&next| next != end)
    }

    fn remove(&mut self, index: usize) {
        let (previous, next) = self.0[index];
        (self.0[previous].1, self.0[next].0) = (next, previous);
    }

    fn restore(&mut self, index: usize) {
        let (previous, next) = self.0[index];
        (self.0[previous].1, self.0[next].0) = (index, index);
    }
}

struct Search<'a> {
    operations: &'a [Operation],
    options: &'a Options,
    /// `readers` counts those not yet placed.
    lives: Lives,
    /// The writes with the next lower versions (rule 3).
    follows: Vec<SmallVec<[usize; 2]>>,
    /// Equal for operations that are alike (rule 4).
    class: Vec<usize>,
    by_start: Chain,
    by_end: Chain,
    placed: Vec<usize>,
    is_placed: Vec<bool>,
    /// Of the placed operations that completed.
    placed_hash: u64,
}

/// Decides whether `operations`, sorted by their start, can be put in one order that explains every reply.
pub fn linearize(
    mut operations: Vec<Operation>,
    slots: usize,
    mut lives: Lives,
    options: &Options,
) -> Result<(), Finding> {
    let count = operations.len();
    let found: Vec<_> = lives.values().map(|life| (life.writer, operations[life.first].end_ns)).collect();
    for (writer, found_ns) in found.into_iter().filter(|&(_, found_ns)| found_ns != NEVER_NS) {
        // A write that somebody found was done by then, whatever its caller was told.
        let writer = &mut operations[writer];
        for part in writer.parts.iter().filter(|_| writer.end_ns == NEVER_NS) {
            if let Some((token, _)) = token_found(part.test) {
                lives.entry((part.slot, token)).and_modify(|life| life.readers += 1);
            }
        }
        writer.end_ns = writer.end_ns.min(found_ns);
    }
    let versions = lives.iter().filter_map(|(&(slot, _), life)| Some((slot, life.version?, life.writer)));
    let mut versioned: Vec<_> = versions.collect();
    for (&(slot, _), life) in lives.iter().filter(|(_, life)| life.readers == 0 && life.version.is_none()) {
        for part in operations[life.writer].parts.iter_mut().filter(|part| part.slot == slot) {
            if let Effect::Put(item) = &mut part.effect {
                item.value = Value::Garbage;
            }
        }
    }
    versioned.sort_unstable();
    let mut follows = vec![SmallVec::new(); count];
    for pair in versioned.windows(2).filter(|pair| pair[0].0 == pair[1].0) {
        follows[pair[1].2].push(pair[0].2);
    }
    let mut classes = FxHashMap::default();
    // Where keys expire, it matters when an operation was called.
    let expiry =
        operations.iter().flat_map(|operation| &operation.parts).any(|part| part.effect.expiry().is_some());
    let likeness = |index: usize| (&operations[index].parts, expiry.then_some(operations[index].start_ns));
    let class = (0..count).map(|index| *classes.entry(likeness(index)).or_insert(index)).collect();
    let mut order: Vec<usize> = (0..count).collect();
    let by_start = Chain::new(&order);
    order.sort_by_key(|&index| operations[index].end_ns);
    let (by_end, placed, is_placed) = (Chain::new(&order), Vec::with_capacity(count), vec![false; count]);
    let operations = &operations;
    let mut search = Search {
        operations,
        options,
        lives,
        follows,
        class,
        by_start,
        by_end,
        placed,
        is_placed,
        placed_hash: 0,
    };
    let unknown = operations.iter().filter(|operation| operation.end_ns == NEVER_NS).count();
    match search.run(slots, unknown, options.search_steps / 1024) {
        Err((Kind::Undecided, _)) => {}
        verdict => return verdict,
    }
    let mut short_tries = GUESSES_TRIED_FIRST.into_iter().filter(|&guesses| guesses < unknown);
    if short_tries.any(|guesses| search.run(slots, guesses, options.search_steps / 64).is_ok()) {
        return Ok(());
    }
    search.run(slots, unknown, options.search_steps)
}

impl Search<'_> {
    /// Places at most `guesses_max` operations of unknown outcome.
    fn run(&mut self, slots: usize, guesses_max: usize, steps: u64) -> Result<(), Finding> {
        let state: State = smallvec![Default::default(); slots];
        self.take_back(0);
        self.place_reads(&state);
        let mut stack =
            vec![Frame { state, placed: self.placed.len(), moves_tried: 0, unforced: false, guesses: None }];
        let mut visited: FxHashMap<_, SmallVec<[Guesses; 1]>> = FxHashMap::default();
        let mut guessed: Vec<(usize, Guesses)> = Vec::new();
        let mut furthest = (0, Vec::new());
        let mut moves = Vec::new();
        for _ in 0..steps + 50 * self.operations.len() as u64 {
            let Some(frame) = stack.last() else { return Err((Kind::NotLinearizable, furthest.1)) };
            self.take_back(frame.placed);
            let Some(due) = self.due() else { return Ok(()) };
            self.list_moves(&stack, due, &mut moves);
            if std::iter::successors(frame.guesses, |&at| guessed[at].1).count() >= guesses_max {
                moves.retain(|&(_, it, _)| !matches!(it, Move::Apply(index) if self.operations[index].end_ns == NEVER_NS));
            }
            if frame.moves_tried >= moves.len() {
                let due_ns = self.operations[due].end_ns;
                if due_ns > furthest.0 || furthest.1.is_empty() {
                    furthest = (due_ns, self.evidence(due));
                }
                stack.pop();
                continue;
            }
            let (_, chosen, state) = moves.swap_remove(frame.moves_tried);
            let top = stack.len() - 1;
            stack[top].moves_tried += 1;
            let mut guesses = stack[top].guesses;
            if let Move::Apply(index) | Move::Absorb(index) = chosen {
                self.place(index);
                if self.operations[index].end_ns == NEVER_NS {
                    guessed.push((index, guesses));
                    guesses = Some(guessed.len() - 1);
                }
            }
            let unforced = matches!(chosen, Move::Apply(index) if index != due && self.is_unforced(index));
            let unforced = !self.place_reads(&state) && unforced;
            let visits = visited.entry((self.placed_hash, fingerprint(&state))).or_default();
            let all_placed = |&earlier: &Guesses| {
                std::iter::successors(earlier, |&at| guessed[at].1).all(|at| self.is_placed[guessed[at].0])
            };
            if !visits.iter().any(all_placed) {
                visits.push(guesses);
                stack.push(Frame { state, placed: self.placed.len(), moves_tried: 0, unforced, guesses });
            }
        }
        Err((Kind::Undecided, furthest.1))
    }

    /// The completed operation that returned first among those left. Nothing called later can go before it.
    fn due(&self) -> Option<usize> {
        self.by_end.after(None).filter(|&index| self.operations[index].end_ns != NEVER_NS)
    }

    fn next_ready(&self, after: Option<usize>) -> Option<usize> {
        let due_ns = self.operations[self.due()?].end_ns;
        self.by_start.after(after).filter(|&index| self.operations[index].start_ns <= due_ns)
    }

    /// Rule 1. Returns whether it placed any.
    fn place_reads(&mut self, state: &State) -> bool {
        let (before, mut cursor) = (self.placed.len(), None);
        while let Some(index) = self.next_ready(cursor) {
            let operation = &self.operations[index];
            let now_ms = self.options.earliest_clock_ms(operation);
            let fits = operation.parts.iter().all(|part| {
                let cell = state[part.slot].0;
                part.effect == Effect::Keep && cell.step(part, now_ms) == Some(cell)
            });
            if fits { self.place(index) } else { cursor = Some(index) }
        }
        self.placed.len() > before
    }

    /// The moves from the top of `stack` with their results, the most promising first.
    fn list_moves(&self, stack: &[Frame], due: usize, moves: &mut Vec<((u8, u64), Move, State)>) {
        moves.clear();
        let state = &stack[stack.len() - 1].state;
        let due_ns = self.operations[due].end_ns;
        // A guess from an unknown outcome comes last: it can be used only once, and may be needed later.
        let rank = |next: &State, end_ns| {
            let helps = self.apply(due, next, due_ns).is_some();
            (2 + 2 * u8::from(end_ns == NEVER_NS) + u8::from(!helps), end_ns)
        };
        if let Some(slot) = self.unseen_put(due)
            && state[slot].1 > self.operations[due].start_ns
        {
            moves.push(((0, 0), Move::Absorb(due), state.clone()));
        }
        let mut ready: SmallVec<[usize; 32]> =
            std::iter::successors(self.next_ready(None), |&index| self.next_ready(Some(index))).collect();
        ready.sort_unstable_by_key(|&index| (self.class[index], self.operations[index].end_ns, index));
        ready.dedup_by_key(|index| self.class[*index]);
        for index in ready {
            let Some(next) = self.apply(index, state, due_ns) else { continue };
            let run = stack.windows(2).rev().take(UNFORCED_RUN_MAX).take_while(|pair| pair[1].unforced);
            let optional = self.operations[index].end_ns == NEVER_NS;
            let pointless = optional && next == *state
                || run.map(|pair| &pair[0].state).any(|earlier| {
                    optional && next == *earlier || self.apply(index, earlier, due_ns).as_ref() == Some(&next)
                });
            if !pointless {
                let Operation { end_ns, ref parts, .. } = self.operations[index];
                // A read gets here when it is the first to see a version. No write should pass it by.
                let reads = parts.iter().all(|part| part.effect == Effect::Keep);
                let rank = if reads || index == due { (1, u64::from(!reads)) } else { rank(&next, end_ns) };
                moves.push((rank, Move::Apply(index), next));
            }
        }
        for (slot, (cell, _)) in state.iter().enumerate() {
            let expires_at_ms = cell.item.and_then(|item| item.expires_at_ms);
            if expires_at_ms.is_some_and(|at_ms| self.options.lapse_ns(at_ms) <= due_ns)
                && self.readers(slot, cell) == 0
            {
                let mut next = state.clone();
                next[slot].0.item = None;
                moves.push((rank(&next, 0), Move::Lapse, next));
            }
        }
        moves.sort_by_key(|(rank, ..)| *rank);
    }

    /// The state after an operation, if the model and rules 2 and 3 allow it.
    fn apply(&self, index: usize, state: &State, due_ns: u64) -> Option<State> {
        self.follows[index].iter().all(|&earlier| self.is_placed[earlier]).then_some(())?;
        let operation = &self.operations[index];
        let mut next = state.clone();
        for part in &operation.parts {
            let (cell, put_ns) = &mut next[part.slot];
            let after = cell.step(part, self.options.earliest_clock_ms(operation))?;
            if matches!(part.effect, Effect::Put(_) | Effect::Delete) {
                let own = operation.end_ns != NEVER_NS && token_found(part.test).is_some();
                (self.readers(part.slot, cell) <= u32::from(own)).then_some(())?;
                if part.test == Test::Any {
                    *put_ns = due_ns + 1;
                }
            }
            *cell = after;
        }
        Some(next)
    }

    fn readers(&self, slot: usize, cell: &Cell) -> u32 {
        match cell.item.map(|item| item.value) {
            Some(Value::Token(token)) => self.lives[&(slot, token)].readers,
            _ => 0,
        }
    }

    /// The slot of an unconditional put whose value nobody found.
    fn unseen_put(&self, index: usize) -> Option<usize> {
        let [part] = self.operations[index].parts[..] else { return None };
        let unseen = matches!(part.effect, Effect::Put(item) if item.value == Value::Garbage);
        (unseen && part.test == Test::Any).then_some(part.slot)
    }

    fn is_unforced(&self, index: usize) -> bool {
        self.operations[index].end_ns == NEVER_NS || self.unseen_put(index).is_some()
    }

    fn place(&mut self, index: usize) {
        self.by_start.remove(index);
        self.by_end.remove(index);
        self.placed.push(index);
        self.mark(index, true);
    }

    fn take_back(&mut self, keep: usize) {
        for position in (keep..self.placed.len()).rev() {
            let index = self.placed[position];
            self.by_start.restore(index);
            self.by_end.restore(index);
            self.mark(index, false);
        }
        self.placed.truncate(keep);
    }

    fn mark(&mut self, index: usize, placed: bool) {
        self.is_placed[index] = placed;
        let operation = &self.operations[index];
        if operation.end_ns == NEVER_NS {
            return;
        }
        self.placed_hash ^= mix(index as u64);
        for part in &operation.parts {
            if let Some(life) =
                token_found(part.test).and_then(|(token, _)| self.lives.get_mut(&(part.slot, token)))
            {
                life.readers = if placed { life.readers - 1 } else { life.readers + 1 };
            }
        }
    }

    /// The last few calls that could be placed, and then the one that could not.
    fn evidence(&self, due: usize) -> Vec<usize> {
        let last = &self.placed[self.placed.len().saturating_sub(6)..];
        last.iter().chain([&due]).map(|&index| self.operations[index].call).collect()
    }
}

fn fingerprint<T: Hash>(cells: &[T]) -> u64 {
    cells.iter().fold(0, |hash, cell| mix(hash ^ FxBuildHasher.hash_one(cell)))
}
