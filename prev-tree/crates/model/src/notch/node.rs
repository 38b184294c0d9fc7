//! The verbs of servers and of the mender. Every decision here is the protocol crate's.

use protocol::witness::{Check, Order, Pass, Securing};
use protocol::{BoxId, BoxSet, Notch, Verdict, Witnesses};

use super::suites::{Config, Flaw, MENDER};
use super::world::{Map, MapId, Node, PARTITIONS, Purpose, Stage, Word, World, Writes, list};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verb {
    /// It connects, reads the map that the box shows, and then has this one.
    Connect(MapId),
    ReadNote(BoxId),
    /// It reads the notch, which ends its check.
    Conclude,
    Adopt(MapId),
    /// It flushes a new write, and begins to secure it.
    Write,
    /// It carries out an order on the box.
    Obey(Order),
    Note(BoxId, Notch),
    /// Too few witnesses take its note in time. Its connection stays.
    GiveUp,
    Tick,
    BeginFill(BoxId),
    /// The next of: read the witness's word, read the notch, and CAS that word.
    Fill,
    /// It agrees on a joint map.
    Join,
    /// It agrees on a new series for the disk as it is.
    BeginSeries,
    /// It takes the disk as it is, and gives it a notch of the new series.
    Seed,
    Show,
    /// Grace ends on the box, and it begins to secure.
    Fence,
    /// It finds the notch damaged, and checks again.
    FindDamage,
    ReplaceNotch,
    /// The replica with this write catches up beside both others, and becomes active.
    CatchUp(Writes),
}

pub fn offer_all(world: &World, config: &Config, index: usize, offer: &mut impl FnMut(Verb)) {
    let node = world.nodes[index];
    let map = world.map(node.map);
    match node.stage {
        Stage::Away if index == MENDER && world.budget.sessions > 0 => offer(Verb::Connect(world.newest())),
        // Servers that are away are alike.
        Stage::Away if index != MENDER && world.budget.leases > 0 => {
            if world.nodes[MENDER + 1..index].iter().all(|it| it.stage != Stage::Away) {
                let maps =
                    (world.disk.shown..=world.newest()).filter(|&it| !world.map(it).witnesses.is_new());
                maps.for_each(|map| offer(Verb::Connect(map)));
            }
        }
        Stage::Away => {}
        // More notes could only make it fail, and the world's own check hears them all.
        Stage::Checking { check, .. } if check.is_enough() => offer(Verb::Conclude),
        Stage::Checking { heard, .. } if map.witnesses.is_new() && map.witnesses.can_note(heard) => {
            offer(Verb::Seed)
        }
        Stage::Checking { heard, .. } => {
            map.witnesses.all().minus(heard).iter().for_each(|witness| offer(Verb::ReadNote(witness)));
        }
        Stage::Ready if index == MENDER => offer_mending(world, config, offer),
        Stage::Ready => {
            offer(Verb::Write);
            let later = node.map + 1..=world.newest();
            later.filter(|&it| world.map(it).series == map.series).for_each(|it| offer(Verb::Adopt(it)));
        }
        Stage::Mending { noted, .. } if map.witnesses.can_note(noted) || config.has(Flaw::MendsUnnoted) => {
            offer(Verb::ReplaceNotch)
        }
        Stage::Mending { known, noted } => offer_notes(world, config, map, (known, noted), offer),
        Stage::Securing { purpose, securing, noted } => match securing.order() {
            Order::Note(notch) => {
                offer_notes(world, config, map, (notch, noted), offer);
                // That one could be begun again without end.
                if purpose != Purpose::Settle {
                    offer(Verb::GiveUp);
                }
            }
            order => offer(Verb::Obey(order)),
        },
        Stage::Filling { .. } => offer(Verb::Fill),
        Stage::Shown => offer(Verb::Fence),
    }
    let is_between_jobs = matches!(node.stage, Stage::Checking { .. } | Stage::Ready);
    if index == MENDER && is_between_jobs && world.budget.series > 0 {
        offer(Verb::BeginSeries);
    }
    if index == MENDER && config.catches_up {
        let replicas = (0..PARTITIONS).map(|partition| 1 << partition);
        replicas.filter(|it| world.waiting & it != 0).for_each(|it| offer(Verb::CatchUp(it)));
    }
}

fn offer_notes(
    world: &World,
    config: &Config,
    map: Map,
    (notch, noted): (Notch, BoxSet),
    offer: &mut impl FnMut(Verb),
) {
    let may_take = |witness: &BoxId| {
        world.notes[witness.index()].in_series(map.series).is_some() || config.has(Flaw::AnybodyFills)
    };
    let witnesses = map.witnesses.all().minus(noted).iter().filter(may_take);
    witnesses.for_each(|witness| offer(Verb::Note(witness, notch)));
}

fn offer_mending(world: &World, config: &Config, offer: &mut impl FnMut(Verb)) {
    let (map, budget) = (world.map(world.newest()), world.budget);
    if world.disk.notch.0.is_none() {
        return offer(Verb::FindDamage);
    }
    if budget.ticks > 0 {
        offer(Verb::Tick);
    }
    let is_due = |&witness: &BoxId| {
        world.notes[witness.index()].in_series(map.series).is_none() || world.old_witness == Some(witness)
    };
    let witnesses = map.witnesses.all() | list(config.next_list).boxes();
    let is_early = config.has(Flaw::NotchBeforeGap);
    witnesses.iter().filter(|it| is_due(it) || is_early).for_each(|witness| offer(Verb::BeginFill(witness)));
    if !map.witnesses.is_settled() {
        offer(Verb::Show);
    } else if world.newest() == 0 && !config.next_list.is_empty() {
        offer(Verb::Join);
    }
}

pub fn apply(world: &mut World, config: &Config, index: usize, verb: Verb) {
    let mut node = world.nodes[index];
    let map = world.map(node.map);
    let notch = world.disk.notch.in_series(map.series);
    let begin = |purpose, begin: fn(Pass, Witnesses, Notch) -> Securing, node: Node| {
        let securing = begin(node.pass.expect("it is ready"), map.witnesses, node.seen);
        Stage::Securing { purpose, securing, noted: BoxSet::EMPTY }
    };
    match (verb, node.stage) {
        (Verb::Connect(map), _) => node = connect(world, config, index, map),
        (Verb::ReadNote(witness), Stage::Checking { mut check, heard }) => {
            check.hear(witness, world.notes[witness.index()].in_series(map.series));
            node.stage = Stage::Checking { check, heard: heard.with(witness) };
        }
        (Verb::Conclude, Stage::Checking { check, .. }) if node.pass.is_some() => {
            let known = check.mend(node.seen).expect("it has heard enough");
            node.stage = Stage::Mending { known, noted: BoxSet::EMPTY };
        }
        (Verb::Note(witness, notch), Stage::Mending { known, noted }) => {
            raise_note(world, config, witness, Word::new(map.series, notch));
            node.stage = Stage::Mending { known, noted: noted.with(witness) };
        }
        (Verb::ReplaceNotch, Stage::Mending { known, .. }) => node = give_notch(world, node, known.ceiling()),
        (Verb::Conclude, Stage::Checking { check, .. }) => {
            let verdict =
                check.conclude(if config.has(Flaw::NotchBeforeNotes) { Some(node.seen) } else { notch });
            world.has_refused_intact_disk |= verdict == Verdict::Failed && !world.has_gone_back;
            world.clear(index == MENDER && verdict.pass().is_some());
            let ready =
                |pass: Pass| Node { stage: Stage::Ready, pass: Some(pass), seen: pass.notch(), ..node };
            node = verdict.pass().map(ready).unwrap_or_default();
        }
        (Verb::Adopt(map), _) => node.map = map,
        (Verb::Write, _) => {
            world.budget.writes -= 1;
            let write = 1 << world.budget.writes;
            if !config.has(Flaw::SecuresBeforeWriting) {
                world.disk.writes |= write;
            }
            node.stage = begin(Purpose::Answer(write), Securing::begin, node);
        }
        (Verb::Obey(order), Stage::Securing { purpose, mut securing, noted }) => {
            if let Order::Raise { from, to } = order
                && notch == Some(from)
            {
                world.disk.notch = Word::new(map.series, to);
            }
            let outcome = securing.found(notch);
            node.stage = Stage::Securing { purpose, securing, noted };
            // The mender's connection stays, so that it can mend the notch.
            if outcome.is_err() {
                node = if index == MENDER { Node { stage: Stage::Ready, ..node } } else { Node::default() };
            }
        }
        (Verb::Note(witness, notch), Stage::Securing { purpose, mut securing, noted }) => {
            raise_note(world, config, witness, Word::new(map.series, notch));
            let noted = if securing.noted(noted.with(witness)) { BoxSet::EMPTY } else { noted.with(witness) };
            node.stage = Stage::Securing { purpose, securing, noted };
        }
        (Verb::GiveUp, _) => node.stage = Stage::Ready,
        (Verb::Tick, _) => {
            world.budget.ticks -= 1;
            node.stage = begin(Purpose::Tick, Securing::tick, node);
        }
        (Verb::BeginFill(witness), _) => node.stage = Stage::Filling { witness, found: None, notch: None },
        (Verb::Fill, _) => node.stage = fill(world, config, node),
        (Verb::Join, _) => {
            world.publish(Map { witnesses: map.witnesses.join(list(config.next_list)), ..map });
            node.map = world.newest();
        }
        (Verb::BeginSeries, _) => {
            world.budget.series -= 1;
            let witnesses = Witnesses::anew(map.witnesses.current());
            world.publish(Map { witnesses, series: world.newest() + 1 });
            node = checking(world, world.newest());
        }
        (Verb::Seed, Stage::Checking { check, .. }) => {
            // What it lacks is given up, or is restored from the other replicas.
            (world.answered, world.has_gone_back) = (0, false);
            node = give_notch(world, node, check.adopt(notch));
        }
        (Verb::Show, _) => {
            if !config.has(Flaw::MapIsNotShown) {
                world.disk.shown = node.map;
            }
            node.stage = Stage::Shown;
        }
        (Verb::Fence, _) => {
            let older = world.nodes.iter_mut().filter(|it| it.map < node.map && !config.has(Flaw::NoGrace));
            older.for_each(|it| it.is_connected = false);
            node.stage = begin(Purpose::Settle, Securing::begin, node);
        }
        (Verb::CatchUp(replica), _) => {
            world.disk.writes |= world.answered & replica;
            world.waiting &= !replica;
            world.clear(false);
        }
        (Verb::FindDamage, _) => node.stage = checking(world, node.map).stage,
        _ => unreachable!("{verb:?} was offered"),
    }
    world.nodes[index] = finish(world, config, node);
}

fn connect(world: &mut World, config: &Config, index: usize, map: MapId) -> Node {
    *(if index == MENDER { &mut world.budget.sessions } else { &mut world.budget.leases }) -= 1;
    let notch =
        world.disk.notch.in_series(world.map(map).series).filter(|_| config.has(Flaw::NotchBeforeNotes));
    Node { seen: notch.unwrap_or_default(), ..checking(world, map) }
}

fn checking(world: &World, map: MapId) -> Node {
    let check = Check::begin(world.map(map).witnesses, world.is_cleared);
    Node { stage: Stage::Checking { check, heard: BoxSet::EMPTY }, ..Node::connected(map) }
}

fn give_notch(world: &mut World, node: Node, notch: Notch) -> Node {
    world.disk.notch = Word::new(world.map(node.map).series, notch);
    Node { stage: Stage::Ready, pass: Some(Pass::at(notch)), seen: notch, ..node }
}

fn raise_note(world: &mut World, config: &Config, witness: BoxId, word: Word) {
    let note = &mut world.notes[witness.index()];
    *note = if config.has(Flaw::NoteIsOverwritten) { word } else { word.max(*note) };
}

fn fill(world: &mut World, config: &Config, node: Node) -> Stage {
    let Stage::Filling { witness, found, notch } = node.stage else { unreachable!("it was offered") };
    let (series, word) = (world.map(node.map).series, world.notes[witness.index()]);
    match (found, notch) {
        (Some(found), Some(notch)) => {
            if found == word || word.in_series(series).is_some() {
                raise_note(world, config, witness, Word::new(series, notch));
                world.old_witness.take_if(|it| *it == witness);
            }
            Stage::Ready
        }
        (None, _) if notch.is_some() || !config.has(Flaw::NotchBeforeGap) => {
            Stage::Filling { witness, found: Some(word), notch }
        }
        _ => match world.disk.notch.in_series(series) {
            None => Stage::Ready,
            notch => Stage::Filling { witness, found, notch },
        },
    }
}

/// Acts on a securing that is done.
fn finish(world: &mut World, config: &Config, mut node: Node) -> Node {
    let Stage::Securing { purpose, securing, .. } = node.stage else { return node };
    node.seen = securing.seen();
    let Order::Done(secured) = securing.order() else { return node };
    match purpose {
        Purpose::Answer(write) => {
            if config.has(Flaw::SecuresBeforeWriting) {
                world.disk.writes |= write;
            }
            world.answered |= write;
            world.answered_lately |= write;
        }
        Purpose::Tick => {}
        Purpose::Settle => {
            let map = world.map(node.map);
            world.publish(Map { witnesses: map.witnesses.settle(secured), ..map });
            node.map = world.newest();
        }
    }
    Node { stage: Stage::Ready, ..node }
}
