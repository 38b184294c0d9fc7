//! One transaction on an anchor and three other tags. The anchor's bucket is lost, and comes back with any decision that
//! a box has ever held. That may be a commit which only a primary had, and which an abort has overtaken.
//!
//! Beside the coordinator, two helpers may each act on a verdict that is as old as they like. The operator's command
//! may begin again once. No two of the other tags may ever end differently.

use protocol::transaction::{Decision, Traces, Verdict};
use stateright::{Checker, HasDiscoveries, Model, Property};

const TAGS: [usize; 3] = [0, 1, 2];
const COMMANDS_MAX: u8 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NoReceipt,
    ReceiptRemovedEarly,
    NoStay,
    PendingIsKept,
    CommitIsTrusted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Tag {
    #[default]
    Untouched,
    Intent {
        stays: u8,
    },
    Applied {
        has_receipt: bool,
    },
    Discarded,
}

/// Somebody who has a verdict. One who visits every tag tidies up, and one who stops early has only met an intent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Helper {
    verdict: Option<Verdict>,
    /// The tag on which it has found stays, and how many.
    stays_known: Option<(usize, u8)>,
    has_applied: [bool; 3],
}

/// The command walks over the tags three times: to look, to put stays, and to carry out its verdict.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Command {
    steps: usize,
    found: [bool; 3],
    traces: Traces,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    decision: Decision,
    tags: [Tag; 3],
    has_sent_commit: bool,
    has_given_up: bool,
    helpers: [Helper; 2],
    /// While the bucket is lost, `decision` is what is left of it.
    command: Option<Command>,
    commands: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Stage(usize),
    Commit,
    GiveUp,
    /// With an abort.
    ReadDecision(usize),
    CarryOut(usize, usize),
    RemoveReceipt(usize, usize),
    RemoveDecision(usize),
    Lose(Decision),
    Proceed,
    BeginAgain,
}

struct Salvage(Option<Flaw>);

impl Salvage {
    fn carry_out(&self, tag: &mut Tag, verdict: Verdict) {
        *tag = match (*tag, verdict) {
            (Tag::Intent { .. }, Verdict::Apply) => {
                Tag::Applied { has_receipt: self.0 != Some(Flaw::NoReceipt) }
            }
            (Tag::Intent { .. }, Verdict::Discard) => Tag::Discarded,
            _ => *tag,
        }
    }

    fn proceed(&self, world: &mut World) -> Option<()> {
        let command = world.command.as_mut()?;
        let (walk, number) = (command.steps / TAGS.len(), command.steps % TAGS.len());
        let (tag, traces) = (&mut world.tags[number], &mut command.traces);
        command.steps += 1;
        match walk {
            0 => {
                command.found[number] = matches!(tag, Tag::Intent { .. });
                traces.has_receipt |= *tag == Tag::Applied { has_receipt: true };
                // Only a committed decision that is left names the tags.
                let is_named = world.decision == Decision::Committed && self.0 != Some(Flaw::CommitIsTrusted);
                traces.lacks_intent |= is_named && !command.found[number];
            }
            1 | 2 if !command.found[number] => {}
            1 => match tag {
                Tag::Intent { stays } => *stays += u8::from(self.0 != Some(Flaw::NoStay)),
                Tag::Applied { has_receipt: true } => traces.has_receipt = true,
                _ => traces.lacks_intent = true,
            },
            2 => self.carry_out(tag, traces.verdict()),
            _ => {
                world.command = None;
                if self.0 != Some(Flaw::PendingIsKept) {
                    world.decision = world.decision.after_abort();
                }
            }
        }
        Some(())
    }
}

impl Model for Salvage {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World {
            decision: Decision::Pending,
            tags: Default::default(),
            has_sent_commit: false,
            has_given_up: false,
            helpers: Default::default(),
            command: None,
            commands: 0,
        }]
    }

    fn actions(&self, _: &World, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend(TAGS.map(Stage));
        actions.extend([Decision::Absent, Decision::Pending, Decision::Committed].map(Lose));
        actions.extend([Commit, GiveUp, Proceed, BeginAgain]);
        for helper in [0, 1] {
            actions.extend([ReadDecision(helper), RemoveDecision(helper)]);
            actions
                .extend(TAGS.into_iter().flat_map(|tag| [CarryOut(helper, tag), RemoveReceipt(helper, tag)]));
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        let serves = world.command.is_none();
        let has_applied_all = |helper: Helper| helper.has_applied == [true; 3];
        match action {
            Action::Stage(tag) if world.tags[tag] == Tag::Untouched => {
                world.tags[tag] = Tag::Intent { stays: 0 }
            }
            Action::Commit if serves && !world.tags.contains(&Tag::Untouched) && !world.has_given_up => {
                (world.has_sent_commit, world.decision) = (true, world.decision.after_commit());
            }
            Action::GiveUp if !world.has_sent_commit => {
                world.has_given_up = true;
                world.helpers[0] = Helper { verdict: Some(Verdict::Discard), ..Helper::default() };
            }
            Action::ReadDecision(helper) if serves => {
                world.decision = world.decision.after_abort();
                world.helpers[helper].verdict = Some(world.decision.verdict());
            }
            Action::CarryOut(helper, number) => {
                let (helper, tag) = (&mut world.helpers[helper], &mut world.tags[number]);
                let verdict = helper.verdict?;
                match *tag {
                    Tag::Intent { stays } if stays > 0 && helper.stays_known != Some((number, stays)) => {
                        (helper.stays_known, helper.verdict) = (Some((number, stays)), None);
                    }
                    _ => {
                        self.carry_out(tag, verdict);
                        helper.has_applied[number] |= verdict == Verdict::Apply;
                    }
                }
            }
            Action::RemoveReceipt(helper, tag) if matches!(world.tags[tag], Tag::Applied { .. }) => {
                let is_orphan = serves && world.decision == Decision::Absent;
                let is_early = self.0 == Some(Flaw::ReceiptRemovedEarly);
                (has_applied_all(world.helpers[helper]) || is_orphan || is_early).then_some(())?;
                world.tags[tag] = Tag::Applied { has_receipt: false };
            }
            Action::RemoveDecision(helper) if serves && has_applied_all(world.helpers[helper]) => {
                world.decision = Decision::Absent;
            }
            Action::Lose(left)
                if world.commands == 0 && (left != Decision::Committed || world.has_sent_commit) =>
            {
                (world.decision, world.command, world.commands) = (left, Some(Command::default()), 1);
            }
            Action::BeginAgain if !serves && world.commands < COMMANDS_MAX => {
                (world.command, world.commands) = (Some(Command::default()), world.commands + 1);
            }
            Action::Proceed => self.proceed(&mut world)?,
            _ => return None,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let is_whole = |_: &Salvage, world: &World| {
            let is_applied = |tag: &Tag| matches!(tag, Tag::Applied { .. });
            let is_missed = |tag: &Tag| matches!(tag, Tag::Untouched | Tag::Discarded);
            !(world.tags.iter().any(is_applied) && world.tags.iter().any(is_missed))
        };
        vec![Property::always(WHOLE, is_whole)]
    }
}

const WHOLE: &str = "the other tags end alike";

/// Visits every world, and prints the outcome. Returns what went wrong, if anything.
pub fn search(flaw: Option<Flaw>, threads: usize) -> Option<&'static str> {
    let checker = Salvage(flaw).checker().threads(threads);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    print!("{:<28} {:>11} worlds  ", "salvaged transactions", checker.unique_state_count());
    let Some(path) = checker.discovery(WHOLE) else {
        println!("passed");
        return None;
    };
    println!("FAILED: the transaction is torn\n{:?}", path.into_actions());
    Some("the transaction is torn")
}

#[test]
fn a_salvage_tears_no_transaction_elsewhere() {
    assert_eq!(search(None, 2), None);
}

#[test]
fn each_rule_of_a_salvage_is_needed() {
    use Flaw::*;
    for flaw in [NoReceipt, ReceiptRemovedEarly, NoStay, PendingIsKept, CommitIsTrusted] {
        assert!(search(Some(flaw), 2).is_some(), "{flaw:?}");
    }
}
