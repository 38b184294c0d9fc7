//! The store as one sequential object: what each call demands of its keys, and what it does to them.

use smallvec::{SmallVec, smallvec};

use crate::{Call, Change, Condition, Item, Key, Options, Outcome, Reply, Request, Value};

pub const NEVER_NS: u64 = u64::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Test {
    Any,
    Absent,
    Present,
    Is(Item),
    /// At this version; and holding this value, if some reply tied the two together.
    At(u64, Option<Value>),
    NotAt(u64),
    /// A number in this range. Absent is 0.
    Between(i128, i128),
    NotANumber,
    /// The reply cannot answer the request in any state.
    Impossible,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    Keep,
    /// The item's version is `None` where only a later read can tell it.
    Put(Item),
    Delete,
    Add(i64),
    SetExpiry(Option<u64>),
}

impl Effect {
    /// The expiry that it sets.
    pub fn expiry(self) -> Option<u64> {
        match self {
            Effect::Put(Item { expires_at_ms, .. }) | Effect::SetExpiry(expires_at_ms) => expires_at_ms,
            _ => None,
        }
    }
}

/// A call's business with the key in `slot` of its group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Part {
    pub slot: usize,
    pub test: Test,
    pub effect: Effect,
}

/// A call that took effect, or may have.
#[derive(Clone, Debug)]
pub struct Operation {
    /// Its index in the history.
    pub call: usize,
    pub start_ns: u64,
    /// `NEVER_NS` if its outcome is unknown.
    pub end_ns: u64,
    pub parts: SmallVec<[Part; 1]>,
}

/// One key's state.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Cell {
    pub item: Option<Item>,
    version_highest: Option<u64>,
}

impl Cell {
    /// The state after `part`, if it can happen here. A key that expired before `now_ms` must lapse first.
    pub fn step(mut self, part: &Part, now_ms: u64) -> Option<Cell> {
        let expires_at_ms = self.item.and_then(|item| item.expires_at_ms);
        let looks = part.test != Test::Any || matches!(part.effect, Effect::Add(_));
        if looks && expires_at_ms.is_some_and(|at_ms| at_ms < now_ms) || !self.passes(part.test) {
            return None;
        }
        match part.effect {
            Effect::Keep => {}
            Effect::Delete => self.item = None,
            Effect::Put(item) => {
                self.item = Some(Item { version: None, ..item });
                item.version.is_none_or(|version| self.is_at(version)).then_some(())?;
            }
            Effect::Add(by) => {
                if let Some(sum) = self.number().and_then(|number| number.checked_add(by)) {
                    self.item = Some(Item { value: Value::Number(sum), version: None, expires_at_ms });
                }
            }
            Effect::SetExpiry(expires_at_ms) => {
                self.item = self.item.map(|item| Item { version: None, expires_at_ms, ..item });
            }
        }
        Some(self)
    }

    fn passes(&mut self, test: Test) -> bool {
        match (test, self.item) {
            (Test::Any, _) | (Test::Absent | Test::NotAt(_), None) | (Test::Present, Some(_)) => true,
            (Test::Is(seen), Some(item)) => {
                seen.value == item.value
                    && seen
                        .version
                        .is_none_or(|at| seen.expires_at_ms == item.expires_at_ms && self.is_at(at))
            }
            (Test::At(version, value), Some(item)) => {
                value.is_none_or(|value| value == item.value) && self.is_at(version)
            }
            (Test::NotAt(version), Some(item)) => item.version != Some(version),
            (Test::Between(min, max), _) => self.number().is_some_and(|n| (min..=max).contains(&n.into())),
            (Test::NotANumber, _) => self.number().is_none(),
            _ => false,
        }
    }

    /// The first to see an item's version fixes it, above all the key's earlier ones.
    fn is_at(&mut self, version: u64) -> bool {
        let Some(item) = &mut self.item else { return false };
        if item.version.is_none() && Some(version) > self.version_highest {
            (item.version, self.version_highest) = (Some(version), Some(version));
        }
        item.version == Some(version)
    }

    fn number(&self) -> Option<i64> {
        match self.item.map(|item| item.value) {
            None => Some(0),
            Some(Value::Number(number)) => Some(number),
            Some(_) => None,
        }
    }
}

impl Options {
    /// No server's clock shows less than this, once `operation` has been called.
    pub(crate) fn earliest_clock_ms(&self, operation: &Operation) -> u64 {
        operation.start_ns.saturating_sub(self.server_skew_ns) / 1_000_000
    }

    /// The first moment at which some server may think that `expires_at_ms` has come.
    pub(crate) fn lapse_ns(&self, expires_at_ms: u64) -> u64 {
        expires_at_ms.saturating_mul(1_000_000).saturating_sub(self.server_skew_ns)
    }
}

/// `call` as an operation on the group with these sorted `keys`; `None` if it neither saw nor did anything.
pub fn compile(index: usize, call: &Call, keys: &[Key], options: &Options) -> Option<Operation> {
    let (reply, end_ns) = match (&call.outcome, call.returned_ns) {
        (Outcome::Done(reply), Some(at_ns)) => (Some(reply), at_ns + options.recorder_skew_ns),
        (Outcome::NotDone(_), _) => return None,
        _ if call.request.is_read() => return None,
        _ => (None, NEVER_NS),
    };
    let slot = |key| keys.binary_search(&key).expect("the group has the keys of its calls");
    let parts = if let Request::Update { changes } = &call.request {
        let part = |(position, &(key, change)): (usize, &(Key, Change))| {
            let test = match reply {
                None => Test::Any,
                Some(Reply::Read(items)) if items.len() == changes.len() => saw(items[position]),
                Some(_) => Test::Impossible,
            };
            let effect = match change {
                Change::Keep => Effect::Keep,
                Change::Put { value, expires_at_ms } => {
                    Effect::Put(Item { value, version: None, expires_at_ms })
                }
                Change::Delete => Effect::Delete,
                Change::Add(by) => Effect::Add(by),
            };
            Part { slot: slot(key), test, effect }
        };
        changes.iter().enumerate().map(part).collect()
    } else {
        let (test, effect) = meaning(&call.request, reply).unwrap_or((Test::Impossible, Effect::Keep));
        smallvec![Part { slot: slot(call.request.keys().next()?), test, effect }]
    };
    Some(Operation { call: index, start_ns: call.called_ns, end_ns, parts })
}

fn saw(item: Option<Item>) -> Test {
    item.map_or(Test::Absent, Test::Is)
}

/// Without a reply: what the call needs and does if it takes effect. `None` if the reply cannot be its answer.
fn meaning(request: &Request, reply: Option<&Reply>) -> Option<(Test, Effect)> {
    let put = |value, expires_at_ms| Effect::Put(Item { value, version: None, expires_at_ms });
    let (condition, mut effect) = match *request {
        Request::Get { .. } => {
            let Reply::Got(item) = reply? else { return None };
            return Some((saw(*item), Effect::Keep));
        }
        Request::Increment { by, min, max, .. } => return increment(by, min, max, reply),
        Request::Put { value, expires_at_ms, .. } => (None, put(value, expires_at_ms)),
        Request::PutIf { value, expires_at_ms, condition, .. } => {
            (Some(condition), put(value, expires_at_ms))
        }
        Request::Delete { condition: Condition::Absent, .. } => (Some(Condition::Absent), Effect::Keep),
        Request::Delete { condition, .. } => (Some(condition), Effect::Delete),
        Request::Expire { expires_at_ms, .. } => (Some(Condition::Present), Effect::SetExpiry(expires_at_ms)),
        Request::Update { .. } => return None,
    };
    let (holds, fails) = match condition {
        None => (Test::Any, Test::Impossible),
        Some(Condition::Absent) => (Test::Absent, Test::Present),
        Some(Condition::Present) => (Test::Present, Test::Absent),
        Some(Condition::At(version)) => (Test::At(version, None), Test::NotAt(version)),
    };
    match (reply, &mut effect) {
        (None | Some(Reply::Applied), _) => {}
        (Some(Reply::AppliedAt(version)), Effect::Put(item)) => item.version = Some(*version),
        (Some(Reply::Declined), _) => return Some((fails, Effect::Keep)),
        _ => return None,
    }
    Some((holds, effect))
}

fn increment(by: i64, min: i64, max: i64, reply: Option<&Reply>) -> Option<(Test, Effect)> {
    let fits = |sum: i128| (min.into()..=max.into()).contains(&sum);
    let before = |sum: i64| i128::from(sum) - i128::from(by);
    match reply {
        None => Some((Test::Between(before(min), before(max)), Effect::Add(by))),
        Some(&Reply::Counted(sum)) if fits(sum.into()) => {
            Some((Test::Between(before(sum), before(sum)), Effect::Add(by)))
        }
        Some(&Reply::OutOfBounds(number)) if !fits(i128::from(number) + i128::from(by)) => {
            Some((Test::Between(number.into(), number.into()), Effect::Keep))
        }
        Some(Reply::NotANumber) => Some((Test::NotANumber, Effect::Keep)),
        _ => None,
    }
}
