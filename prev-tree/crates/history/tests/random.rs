//! Random histories from a store written here, apart from the checker's model.

use std::collections::HashMap;

use ppool_history::*;
use rand::prelude::*;

const MS: u64 = 1_000_000;

#[derive(Default)]
struct Store {
    items: HashMap<Key, Item>,
    version: u64,
}

impl Store {
    fn put(&mut self, key: Key, value: Value, expires_at_ms: Option<u64>) -> Reply {
        self.version += 1;
        self.items.insert(key, Item { value, version: Some(self.version), expires_at_ms });
        Reply::AppliedAt(self.version)
    }

    fn add(&mut self, key: Key, by: i64, min: i64, max: i64) -> Reply {
        let item = self.items.get(&key).copied();
        let Value::Number(number) = item.map_or(Value::Number(0), |item| item.value) else {
            return Reply::NotANumber;
        };
        if !(min..=max).contains(&(number + by)) {
            return Reply::OutOfBounds(number);
        }
        self.put(key, Value::Number(number + by), item.and_then(|item| item.expires_at_ms));
        Reply::Counted(number + by)
    }

    fn run(&mut self, request: &Request, now_ms: u64) -> Reply {
        self.items.retain(|_, item| item.expires_at_ms.is_none_or(|at_ms| at_ms > now_ms));
        let before: Vec<_> = request.keys().map(|key| self.items.get(&key).copied()).collect();
        let holds = |condition| match condition {
            Condition::Absent => before[0].is_none(),
            Condition::Present => before[0].is_some(),
            Condition::At(version) => before[0].is_some_and(|item| item.version == Some(version)),
        };
        match *request {
            Request::Get { .. } => return Reply::Got(before[0]),
            Request::Increment { key, by, min, max } => return self.add(key, by, min, max),
            Request::PutIf { key, value, expires_at_ms, condition } if holds(condition) => {
                return self.put(key, value, expires_at_ms);
            }
            Request::Put { key, value, expires_at_ms } => drop(self.put(key, value, expires_at_ms)),
            Request::Delete { key, condition } if holds(condition) => drop(self.items.remove(&key)),
            Request::Expire { key, expires_at_ms } if before[0].is_some() => {
                self.put(key, self.items[&key].value, expires_at_ms);
            }
            Request::Update { ref changes } => {
                for &(key, change) in changes {
                    match change {
                        Change::Keep => {}
                        Change::Put { value, expires_at_ms } => drop(self.put(key, value, expires_at_ms)),
                        Change::Delete => drop(self.items.remove(&key)),
                        Change::Add(by) => drop(self.add(key, by, i64::MIN, i64::MAX)),
                    }
                }
                return Reply::Read(before);
            }
            _ => return Reply::Declined,
        }
        Reply::Applied
    }
}

struct Shape {
    calls: u64,
    /// About how many calls overlap.
    overlap: u64,
    unknown_share: f64,
    /// The requests to draw from, by the letters in `generate`.
    menu: &'static str,
}

/// A right history: call `n` takes effect at millisecond `1000 + n`, if at all.
fn generate(random: &mut StdRng, shape: &Shape) -> History {
    let (mut store, mut history, mut known) = (Store::default(), History::default(), 0);
    for now_ms in 1000..1000 + shape.calls {
        let (key, value) = (u64::from(shape.menu.contains('u') && random.random()), Value::Token(now_ms));
        let expires = shape.menu.contains('e') && random.random_bool(0.3);
        let expires_at_ms = expires.then(|| now_ms + random.random_range(0..6));
        let put_if = |condition| Request::PutIf { key, value, expires_at_ms, condition };
        let changes = [Change::Keep, Change::Put { value, expires_at_ms }, Change::Delete, Change::Add(1)];
        let letter = shape.menu.chars().choose(random).unwrap();
        let request = match letter {
            'g' | 'G' => Request::Get { key },
            'p' => Request::Put { key, value, expires_at_ms },
            'a' => put_if(Condition::Absent),
            'r' => put_if(Condition::Present),
            'v' => put_if(Condition::At(known)),
            'd' => Request::Delete { key, condition: Condition::Present },
            'x' => Request::Delete { key, condition: Condition::At(known) },
            'i' => Request::Increment { key, by: 1, min: 0, max: i64::MAX },
            'b' => Request::Increment { key, by: random.random_range(-2..3), min: 0, max: 2 },
            'e' => Request::Expire { key, expires_at_ms },
            _ => Request::Update {
                changes: (0..2).map(|key| (key, *changes.choose(random).unwrap())).collect(),
            },
        };
        let unknown = random.random_bool(shape.unknown_share);
        let mut outcome = Outcome::Unknown;
        if !unknown {
            let mut reply = store.run(&request, now_ms);
            match &mut reply {
                Reply::Got(Some(item)) if letter == 'G' => (item.version, item.expires_at_ms) = (None, None),
                Reply::Got(Some(item)) => known = item.version.unwrap(),
                _ => {}
            }
            outcome = Outcome::Done(reply);
        } else if random.random() {
            store.run(&request, now_ms);
        }
        let mut slack_ns = || random.random_range(0..shape.overlap) * MS;
        let index = history.begin(0, request, now_ms * MS - slack_ns(), None);
        history.end(index, outcome, now_ms * MS + slack_ns());
    }
    history
}

/// Moves a call in time, or changes how it ended. The result may still be right.
fn spoil(random: &mut StdRng, history: &mut History) {
    let other = history.calls.choose(random).unwrap().clone();
    let call = history.calls.choose_mut(random).unwrap();
    match random.random_range(0..4) {
        0 => call.outcome = Outcome::NotDone(Refusal::Unavailable),
        1 if call.request == other.request => call.outcome = other.outcome,
        _ => (call.called_ns, call.returned_ns) = (other.called_ns, other.returned_ns),
    }
}

fn show(history: &History) -> Anomaly {
    Anomaly { kind: Kind::CheckersDisagree, keys: Vec::new(), calls: history.calls.clone() }
}

const MENUS: [&str; 8] = ["gp", "Gppd", "gpv", "gGpardxv", "gid", "gbe", "gGpade", "gpdubi"];

#[test]
fn agrees_with_porcupine_on_right_and_spoiled_histories() {
    let ours = Options { done_min: 0, ..Options::default() };
    let theirs = Options { porcupine_overlap_max: 64, ..ours.clone() };
    let mut verdicts = [0; 2];
    for seed in 0..12_000 {
        let random = &mut StdRng::seed_from_u64(seed);
        let menu = MENUS[seed as usize % MENUS.len()];
        let mut history =
            generate(random, &Shape { calls: 12, overlap: 2 + seed % 3, unknown_share: 0.2, menu });
        assert!(check(&history, &ours).is_ok(), "seed {seed}: {}", show(&history));
        (0..1 + seed % 5).for_each(|_| spoil(random, &mut history));
        let accepted = check(&history, &ours).is_ok();
        assert_eq!(Some(accepted), porcupine_accepts(&history, &theirs), "seed {seed}: {}", show(&history));
        verdicts[usize::from(accepted)] += 1;
    }
    assert!(verdicts.iter().all(|&count| count > 2000), "one verdict is too rare to be tested: {verdicts:?}");
}

fn assert_accepted(seeds: u64, shape: &Shape) {
    for seed in 0..seeds {
        let report = check(&generate(&mut StdRng::seed_from_u64(seed), shape), &Options::default());
        assert!(report.is_ok(), "{}, seed {seed}: {}", shape.menu, report.anomalies[0]);
    }
}

#[test]
fn decides_every_kind_of_call_mixed_on_one_key() {
    for menu in MENUS {
        assert_accepted(200, &Shape { calls: 150, overlap: 6, unknown_share: 0.1, menu });
    }
}

#[test]
fn decides_keys_on_which_300_calls_overlap() {
    for menu in ["gp", "Gp", "gppp", "gGpv", "gi", "ga"] {
        assert_accepted(2, &Shape { calls: 10_000, overlap: 300, unknown_share: 0.02, menu });
    }
}

#[test]
fn finds_one_stale_read_among_300_overlapping_calls() {
    let shape = Shape { calls: 10_000, overlap: 300, unknown_share: 0.02, menu: "gp" };
    let mut history = generate(&mut StdRng::seed_from_u64(1), &shape);
    let old = history.calls[5000..].iter().find(|call| matches!(call.outcome, Outcome::Done(Reply::Got(_))));
    history.calls.push(Call { called_ns: 7000 * MS, returned_ns: Some(7001 * MS), ..old.unwrap().clone() });
    assert_eq!(check(&history, &Options::default()).anomalies[0].kind, Kind::StaleRead);
}

#[test]
fn a_history_survives_json() {
    let shape = Shape { calls: 200, overlap: 3, unknown_share: 0.1, menu: "gpardxvbeu" };
    let history = generate(&mut StdRng::seed_from_u64(1), &shape);
    assert_eq!(serde_json::from_str::<History>(&serde_json::to_string(&history).unwrap()).unwrap(), history);
}
