//! What happens to the box and its witnesses.

use protocol::BoxId;

use super::suites::{Config, Flaw, MENDER};
use super::world::{Disk, Stage, Word, World};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    /// With a restart only if the configuration says so, since that can only make a check stricter.
    GoBack(Disk),
    PowerLoss,
    DamageNotch,
    EmptyWitness(BoxId),
    /// To its first note, which is the worst that it can do.
    WitnessGoesBack(BoxId),
}

pub fn offer_all(world: &World, config: &Config, offer: &mut impl FnMut(Fault)) {
    let budget = world.budget;
    if world.old_witness.is_none() || config.has(Flaw::WitnessIsNotMended) {
        world
            .images
            .iter()
            .filter(|&&image| image != world.disk)
            .for_each(|&image| offer(Fault::GoBack(image)));
    }
    if budget.power_losses > 0 {
        offer(Fault::PowerLoss);
    }
    if budget.damaged_notches > 0 {
        offer(Fault::DamageNotch);
    }
    for (witness, &note) in BoxId::all().zip(&world.notes).filter(|it| it.1.0.is_some()) {
        if budget.emptied_witnesses > 0 {
            offer(Fault::EmptyWitness(witness));
        }
        let is_alone = !world.has_gone_back && world.old_witness.is_none();
        if budget.witness_backs > 0 && is_alone && note != Word::new(0, config.first_notch) {
            offer(Fault::WitnessGoesBack(witness));
        }
    }
}

pub fn apply(world: &mut World, config: &Config, fault: Fault) {
    let first = Word::new(0, config.first_notch);
    world.answered_lately = 0;
    match fault {
        Fault::GoBack(image) => {
            world.budget.backs -= 1;
            (world.disk, world.has_gone_back) = (image, true);
            if config.restarts {
                world.restart();
            }
            break_connections(world, config);
        }
        Fault::PowerLoss => {
            world.budget.power_losses -= 1;
            world.restart();
            break_connections(world, config);
            BoxId::all().take(world.notes.len()).for_each(|witness| break_with(world, witness));
            match config.flaw {
                Some(Flaw::WriteIsNotFlushed) => world.disk.writes = 0,
                Some(Flaw::NotchIsNotFlushed) => world.disk.notch = first,
                Some(Flaw::NoteIsNotFlushed) => world.notes.fill(first),
                _ => {}
            }
        }
        Fault::DamageNotch => {
            world.budget.damaged_notches -= 1;
            world.disk.notch = Word::default();
        }
        Fault::EmptyWitness(witness) => {
            world.budget.emptied_witnesses -= 1;
            world.notes[witness.index()] = Word::default();
            break_with(world, witness);
        }
        Fault::WitnessGoesBack(witness) => {
            world.budget.witness_backs -= 1;
            (world.notes[witness.index()], world.old_witness) = (first, Some(witness));
            break_with(world, witness);
        }
    }
}

fn break_connections(world: &mut World, config: &Config) {
    for node in &mut world.nodes {
        let is_checking = matches!(node.stage, Stage::Checking { .. });
        node.is_connected &=
            config.has(Flaw::ConnectionSurvives) || (is_checking && config.has(Flaw::NotesBeforeConnecting));
    }
}

/// Only a fill must stay on one connection to its witness.
fn break_with(world: &mut World, witness: BoxId) {
    let mender = &mut world.nodes[MENDER];
    if matches!(mender.stage, Stage::Filling { witness: it, found: Some(_), .. } if it == witness) {
        mender.stage = Stage::Ready;
    }
}
