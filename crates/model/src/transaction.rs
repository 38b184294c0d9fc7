//! A small model of the rules of [`protocol::transaction`], on two keys in two buckets.
//!
//! The model of one bucket shows that a bucket is linearizable, so here each read or write of one is a single action.
//! Two coordinators run beside somebody who tidies up, and in some company: a plain writer and a reader of snapshots,
//! or somebody who meets intents, or a clock and gets, or a get that cannot reach the decisions.
//! Any of them may stop for good at any point. A coordinator's write may get no answer, and land later.
//!
//! What each key ought to hold changes at each commit and at each plain write, and every answer is compared with that.
//! The rules about order are in the code that drives the protocol, so each has a [`Flaw`] here that leaves it out.
//!
//! Receipts and stays matter only if a bucket is lost, and take more keys. [`salvage`] has those.

pub mod salvage;

use protocol::transaction::{Decision, Effect, Look, Verdict};
use protocol::{Fate, Timeline};
use stateright::{Checker, HasDiscoveries, Model, Property};

const KEYS: [usize; 2] = [0, 1];
/// Transaction 0 is anchored at key 0, and transaction 1 at key 1.
const TRANSACTIONS: [usize; 2] = [0, 1];

/// Who wrote a key last. Nobody writes twice, so this is also a version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Value {
    #[default]
    Initial,
    Plain,
    Of(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    IntentBeforeDecision,
    IntentWithoutCheck,
    NoIntentForReads,
    DecisionRemovedFirst,
    DiscardsAnyIntent,
    SnapshotLooksOnce,
    GivesUpInDoubt,
    AppliesInDoubt,
    TimeReadBeforeIntents,
    GetPassesClosedKey,
    OverrulesDecisionOutOfReach,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Key {
    value: Value,
    intent: Option<(usize, Effect)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Coordinator {
    writes: [bool; 2],
    read: [Option<Value>; 2],
    has_intent: [bool; 2],
    /// A commit has got no answer. If `is_on_its_way`, it has not landed yet.
    in_doubt: bool,
    is_on_its_way: bool,
    told: Option<Fate>,
    has_committed: bool,
    /// It will send no commit, and may discard its intents.
    has_given_up: bool,
    /// Its change depends on the time, so its intents close their keys.
    closes: bool,
    /// Whether the hour had struck when it read the clock.
    was_late: Option<bool>,
}

/// Somebody who has met the intent of a transaction on a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Meeting {
    key: usize,
    transaction: usize,
    /// The value beside the intent was what the key ought to hold.
    saw_truth: bool,
    verdict: Option<Verdict>,
}

/// A get that cannot reach the decisions.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct FarGet {
    key: usize,
    /// The transaction whose intent it met at its first look.
    first_met: Option<usize>,
    /// What its key has ought to hold since then.
    truths: Vec<Value>,
}

/// Who else is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Company {
    Meetings,
    PlainCalls,
    LostAnswers,
    Clock,
    FarGet,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    company: Company,
    keys: [Key; 2],
    decisions: [Decision; 2],
    coordinators: [Coordinator; 2],
    meeting: Option<Meeting>,
    far_get: Option<FarGet>,
    /// A transaction that somebody is tidying up, how it has ended, and whether its other key has been dealt with.
    tidying: Option<(usize, Decision, bool)>,
    /// What a snapshot has read, and whether those values have ever been the truth together since.
    snapshot: (Vec<Value>, bool),
    has_plain_write: bool,
    /// The hour has struck.
    is_late: bool,
    /// What a get has found since then.
    seen_late: [Option<Value>; 2],
    truth: [Value; 2],
    violation: Option<&'static str>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Read(usize),
    /// Also after its coordinator has given up, as a write that got no answer may.
    Stage(usize, usize),
    Commit(usize),
    CommitWithoutAnswer(usize),
    LateCommit(usize),
    Abort(usize),
    Meet(usize),
    ReadDecision,
    CarryOut,
    BeginTidying(usize),
    Tidy,
    Put(usize),
    Snapshot,
    GiveUp(usize, usize),
    Strike,
    ReadClock,
    Get(usize),
    LookFromAfar(usize),
}

struct Transactions(Option<Flaw>);

impl World {
    fn require(&mut self, holds: bool, violation: &'static str) {
        self.violation = self.violation.or((!holds).then_some(violation));
    }

    /// The key's value, unless an intent is in the way.
    fn look(&mut self, key: usize, changes: bool) -> Option<Value> {
        let Key { value, intent } = self.keys[key];
        intent.is_none_or(|(_, effect)| !effect.blocks(changes)).then_some(())?;
        self.require(value == self.truth[key], "a call sees a stale value");
        Some(value)
    }

    fn carry_out(&mut self, key: usize, transaction: usize, verdict: Verdict) {
        let key = &mut self.keys[key];
        if let Some((_, effect)) = key.intent.take_if(|it| it.0 == transaction && verdict != Verdict::Wait)
            && (verdict, effect) == (Verdict::Apply, Effect::Replace)
        {
            key.value = Value::Of(transaction);
        }
    }

    /// One write in the anchor's bucket.
    fn decide(&mut self, transaction: usize, rule: fn(Decision) -> Decision) -> Decision {
        let before = self.decisions[transaction];
        let decision = rule(before);
        self.decisions[transaction] = decision;
        self.carry_out(transaction, transaction, decision.verdict());
        if decision == Decision::Committed && before != decision {
            let Coordinator { writes, read, has_committed, was_late, .. } = self.coordinators[transaction];
            let was_missed = KEYS.into_iter().any(|key| writes[key] && self.seen_late[key].is_some());
            self.require(was_late != Some(false) || !was_missed, "a transaction commits in the past");
            self.require(!has_committed, "a transaction commits twice");
            self.require(read == self.truth.map(Some), "a transaction commits on values that have changed");
            KEYS.into_iter()
                .filter(|&key| writes[key])
                .for_each(|key| self.truth[key] = Value::Of(transaction));
            self.coordinators[transaction].has_committed = true;
        }
        decision
    }

    fn stage(&mut self, transaction: usize, key: usize, flaw: Option<Flaw>) -> Option<()> {
        let coordinator = self.coordinators[transaction];
        let is_anchor = key == transaction;
        let may_begin =
            is_anchor || coordinator.has_intent[transaction] || flaw == Some(Flaw::IntentBeforeDecision);
        let is_due =
            may_begin && !coordinator.has_intent[key] && coordinator.read.iter().all(Option::is_some);
        (is_due && self.keys[key].intent.is_none()).then_some(())?;
        let coordinator = &mut self.coordinators[transaction];
        if flaw != Some(Flaw::IntentWithoutCheck) {
            // The change runs again on what is there now.
            coordinator.read[key] = Some(self.keys[key].value);
        }
        coordinator.has_intent[key] = true;
        let keep = if coordinator.closes { Effect::Close } else { Effect::Keep };
        let effect = if coordinator.writes[key] { Effect::Replace } else { keep };
        if effect == Effect::Replace || flaw != Some(Flaw::NoIntentForReads) {
            self.keys[key].intent = Some((transaction, effect));
        }
        if is_anchor {
            self.decisions[transaction] = Decision::Pending;
        }
        Some(())
    }

    /// A get after the hour. It passes a pending intent, unless that has closed the key.
    fn get(&mut self, key: usize, flaw: Option<Flaw>) -> Option<()> {
        let Key { value, intent } = self.keys[key];
        let passes = |(transaction, _): (usize, Effect)| {
            let is_open = !self.coordinators[transaction].closes || flaw == Some(Flaw::GetPassesClosedKey);
            is_open && self.decisions[transaction].verdict() == Verdict::Wait
        };
        (self.is_late && intent.is_none_or(passes)).then(|| self.seen_late[key] = Some(value))
    }

    /// One look of a [`FarGet`], which answers if it may.
    fn look_from_afar(&mut self, key: usize, flaw: Option<Flaw>) -> Option<()> {
        let (Key { value, intent }, truth) = (self.keys[key], self.truth[key]);
        let met = intent.map(|(transaction, _)| transaction);
        let get = self.far_get.get_or_insert(FarGet { key, first_met: met, truths: vec![truth] }).clone();
        (get.key == key).then_some(())?;
        let look = |intent| Look { timeline: Timeline::default(), intent };
        if met.is_none() || look(met).has_intent_since(&look(get.first_met)) {
            self.require(get.truths.contains(&value), "a get answers with a value from before it began");
            self.far_get = None;
        } else if flaw == Some(Flaw::OverrulesDecisionOutOfReach) {
            self.carry_out(key, met?, Verdict::Discard);
        }
        Some(())
    }

    /// Reads each key, and then each again.
    fn snapshot(&mut self, flaw: Option<Flaw>) -> Option<()> {
        let count = self.snapshot.0.len();
        let wanted = if flaw == Some(Flaw::SnapshotLooksOnce) { 2 } else { 4 };
        let value = self.look(count % 2, false).filter(|_| count < wanted)?;
        (count < 2 || self.snapshot.0[count - 2] == value).then_some(())?;
        self.snapshot.0.push(value);
        let was_true = self.snapshot.1 || self.snapshot.0.get(..2) == Some(&self.truth);
        self.snapshot.1 = was_true;
        self.require(was_true || count + 1 < wanted, "a snapshot shows what never was");
        Some(())
    }

    /// Whether the mender's walks would leave nothing, and every key as it ought to be, if all others stopped now.
    fn can_be_tidied(&self) -> bool {
        let mut world = self.clone();
        for transaction in TRANSACTIONS {
            let verdict = world.decide(transaction, Decision::after_abort).verdict();
            world.carry_out(1 - transaction, transaction, verdict);
        }
        world.keys == world.truth.map(|value| Key { value, intent: None })
    }
}

impl Model for Transactions {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        let choices = [[true, true], [true, false], [false, true]];
        let world = |company, writes: [[bool; 2]; 2]| World {
            company,
            keys: Default::default(),
            decisions: [Decision::Absent; 2],
            coordinators: TRANSACTIONS.map(|one| Coordinator {
                writes: writes[one],
                closes: one == 0 && company == Company::Clock,
                ..Default::default()
            }),
            meeting: None,
            far_get: None,
            tidying: None,
            snapshot: Default::default(),
            has_plain_write: false,
            is_late: false,
            seen_late: [None; 2],
            truth: Default::default(),
            violation: None,
        };
        let companies =
            [Company::Meetings, Company::PlainCalls, Company::LostAnswers, Company::Clock, Company::FarGet];
        let pairs = choices.into_iter().flat_map(|one| choices.map(|other| [one, other]));
        pairs.flat_map(|writes| companies.map(|company| world(company, writes))).collect()
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use Action::*;
        for one in TRANSACTIONS {
            actions.extend(KEYS.map(|key| Stage(one, key)));
            actions.extend([Read(one), Commit(one), BeginTidying(one)]);
        }
        actions.push(Tidy);
        match world.company {
            Company::Meetings => {
                actions.extend([Meet(0), Meet(1), ReadDecision, CarryOut, Abort(0), Abort(1), GiveUp(0, 1)])
            }
            Company::PlainCalls => actions.extend([Put(0), Put(1), Snapshot]),
            Company::LostAnswers => actions.extend([
                CommitWithoutAnswer(0),
                LateCommit(0),
                Put(1),
                Abort(0),
                GiveUp(0, 0),
                GiveUp(0, 1),
            ]),
            Company::Clock => actions.extend([Strike, ReadClock, Get(0), Get(1), Abort(0)]),
            Company::FarGet => actions.extend([LookFromAfar(0), LookFromAfar(1), Put(1)]),
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        let may_commit = |one: usize| {
            let coordinator = before.coordinators[one];
            let has_run = !coordinator.closes || coordinator.was_late.is_some();
            coordinator.has_intent == [true; 2]
                && has_run
                && coordinator.told.is_none()
                && !coordinator.has_given_up
        };
        match action {
            // Both at once, for the intents come only later.
            Action::Read(one) if world.coordinators[one].read == [None; 2] => {
                world.coordinators[one].read = [Some(world.look(0, false)?), Some(world.look(1, false)?)];
            }
            Action::Stage(one, key) => world.stage(one, key, self.0)?,
            Action::Commit(one) if may_commit(one) => {
                let decision = world.decide(one, Decision::after_commit);
                world.coordinators[one].told = Some(decision.fate(world.coordinators[one].in_doubt));
            }
            Action::CommitWithoutAnswer(one) if may_commit(one) && !world.coordinators[one].in_doubt => {
                (world.coordinators[one].in_doubt, world.coordinators[one].is_on_its_way) = (true, true);
            }
            Action::LateCommit(one) if std::mem::take(&mut world.coordinators[one].is_on_its_way) => {
                world.decide(one, Decision::after_commit);
            }
            Action::Abort(one) => _ = world.decide(one, Decision::after_abort),
            Action::Meet(key) => {
                let Key { value, intent } = world.keys[key];
                let saw_truth = value == world.truth[key];
                world.meeting = Some(Meeting { key, transaction: intent?.0, saw_truth, verdict: None });
            }
            Action::ReadDecision => {
                let meeting = world.meeting?;
                let verdict = world.decisions[meeting.transaction].verdict();
                world.require(
                    verdict != Verdict::Wait || meeting.saw_truth,
                    "a get reads past a committed intent",
                );
                world.meeting = Some(Meeting { verdict: Some(verdict), saw_truth: true, ..meeting });
            }
            Action::CarryOut => {
                let Meeting { key, mut transaction, verdict, .. } = world.meeting.take()?;
                if self.0 == Some(Flaw::DiscardsAnyIntent) && verdict == Some(Verdict::Discard) {
                    transaction = world.keys[key].intent?.0;
                }
                world.carry_out(key, transaction, verdict?);
            }
            Action::BeginTidying(one) if world.coordinators[one].has_intent[one] => {
                let decision = world.decide(one, Decision::after_abort);
                world.tidying = Some((one, decision, self.0 == Some(Flaw::DecisionRemovedFirst)));
            }
            Action::Tidy => match world.tidying.take()? {
                (one, decision, false) => {
                    world.carry_out(1 - one, one, decision.verdict());
                    world.tidying = Some((one, decision, true)).filter(|_| decision == Decision::Committed);
                }
                (one, _, true) => world.decisions[one] = Decision::Absent,
            },
            Action::Put(key) if !std::mem::replace(&mut world.has_plain_write, true) => {
                world.look(key, true)?;
                (world.keys[key].value, world.truth[key]) = (Value::Plain, Value::Plain);
            }
            Action::Snapshot => world.snapshot(self.0)?,
            Action::GiveUp(one, key)
                if self.0 == Some(Flaw::AppliesInDoubt) && world.coordinators[one].in_doubt =>
            {
                world.carry_out(key, one, Verdict::Apply);
            }
            Action::GiveUp(one, key) => {
                let Coordinator { in_doubt, told, .. } = world.coordinators[one];
                (told.is_none() && (!in_doubt || self.0 == Some(Flaw::GivesUpInDoubt))).then_some(())?;
                world.coordinators[one].has_given_up = true;
                world.carry_out(key, one, Verdict::Discard);
            }
            Action::Strike => world.is_late = true,
            Action::ReadClock => {
                let coordinator = &mut world.coordinators[0];
                let is_due =
                    coordinator.has_intent == [true; 2] || self.0 == Some(Flaw::TimeReadBeforeIntents);
                is_due.then(|| coordinator.was_late.get_or_insert(world.is_late))?;
            }
            Action::Get(key) => world.get(key, self.0)?,
            Action::LookFromAfar(key) => world.look_from_afar(key, self.0)?,
            _ => return None,
        }
        if let Some(FarGet { key, truths, .. }) = &mut world.far_get {
            truths.push(world.truth[*key]);
            truths.dedup();
        }
        for Coordinator { told, has_committed, .. } in world.coordinators {
            let lie = if has_committed { Fate::Dropped } else { Fate::Applied };
            world.require(told != Some(lie), "a caller is told the wrong outcome");
        }
        world.require(world.can_be_tidied(), "tidying up would leave something, or lose a write");
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let both_commit = |_: &Transactions, world: &World| {
            world.coordinators.iter().all(|it| it.told == Some(Fate::Applied))
                && world.decisions == [Decision::Absent; 2]
        };
        vec![
            Property::always(SAFE, |_, world: &World| world.violation.is_none()),
            Property::sometimes(LIVE, both_commit),
        ]
    }
}

const SAFE: &str = "transactions are strictly serializable";
const LIVE: &str = "both transactions commit, and are tidied up";

/// Visits every world, and prints the outcome. Returns what went wrong, if anything.
pub fn search(flaw: Option<Flaw>, threads: usize) -> Option<&'static str> {
    let checker = Transactions(flaw).checker().threads(threads);
    let checker = checker.finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    print!("{:<28} {:>11} worlds  ", "transactions", checker.unique_state_count());
    let Some(path) = checker.discovery(SAFE) else {
        let failure = checker.discovery(LIVE).is_none().then_some("they never both commit");
        println!("{}", failure.map_or("passed".into(), |failure| format!("FAILED: {failure}")));
        return failure;
    };
    let violation = path.last_state().violation;
    println!("FAILED: {violation:?}\n{:?}", path.into_actions());
    violation
}

#[test]
fn transactions_are_strictly_serializable() {
    assert_eq!(search(None, 2), None);
}

#[test]
fn each_rule_about_order_is_needed() {
    use Flaw::*;
    let flaws = [
        IntentBeforeDecision,
        IntentWithoutCheck,
        NoIntentForReads,
        DecisionRemovedFirst,
        DiscardsAnyIntent,
        SnapshotLooksOnce,
        GivesUpInDoubt,
        AppliesInDoubt,
        TimeReadBeforeIntents,
        GetPassesClosedKey,
        OverrulesDecisionOutOfReach,
    ];
    for flaw in flaws {
        assert!(search(Some(flaw), 2).is_some_and(|failure| !failure.contains("never both")), "{flaw:?}");
    }
}
