//! Checks that need no search. They take `n log n` however many calls overlap, and name the calls at fault.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use rustc_hash::FxHashMap;

use crate::model::{Effect, NEVER_NS, Operation, Part, Test};
use crate::{Call, Change, Item, Key, Kind, Options, Outcome, Reply, Request, Value};

/// An anomaly's kind, and the indices of the calls that show it.
pub type Finding = (Kind, Vec<usize>);

/// What the replies tell about one token of one key. Indices are those of the group's operations.
#[derive(Clone, Copy, Debug)]
pub struct Life {
    pub writer: usize,
    /// How many completed operations found this token.
    pub readers: u32,
    /// The version it was written with, if a reply tells.
    pub version: Option<u64>,
    /// Of its writer and readers, the one that returned first and the one that was called last.
    pub first: usize,
    last: usize,
}

pub type Lives = FxHashMap<(usize, u64), Life>;

/// Ties versions to values, in `operations` too, and each token to its writer and its readers.
pub fn trace(operations: &mut [Operation], slots: usize, options: &Options) -> Result<Lives, Finding> {
    let mut lives = Lives::default();
    let mut versions = FxHashMap::default();
    // An expire gives a value a second version, so there a version does not lead back to the put.
    let mut restamped = vec![false; slots];
    for (index, operation) in operations.iter().enumerate() {
        for part in &operation.parts {
            let seen = if let Test::Is(item) = part.test { Some(item) } else { None };
            let written = if let Effect::Put(item) = part.effect { Some(item) } else { None };
            restamped[part.slot] |= matches!(part.effect, Effect::SetExpiry(_));
            if let Some(Value::Token(token)) = written.map(|item| item.value) {
                let version = written.and_then(|item| item.version);
                let life = Life { writer: index, readers: 0, version, first: index, last: index };
                let earlier = lives.insert((part.slot, token), life);
                assert!(earlier.is_none(), "two calls write token {token} to one key: make tokens unique");
            }
            if seen.is_some_and(|item| item.value == Value::Garbage) {
                return Err((Kind::WrongBytes, vec![operation.call]));
            }
            if seen
                .and_then(|item| item.expires_at_ms)
                .is_some_and(|at| at < options.earliest_clock_ms(operation))
            {
                return Err((Kind::OutlivedExpiry, vec![operation.call]));
            }
            for item in seen.into_iter().chain(written) {
                let Some(version) = item.version else { continue };
                let (earlier, call) = *versions.entry((part.slot, version)).or_insert((item, operation.call));
                if earlier != item {
                    return Err((Kind::VersionRepeated, vec![call, operation.call]));
                }
            }
        }
    }
    for part in operations.iter_mut().flat_map(|operation| &mut operation.parts) {
        if let Test::At(version, value) = &mut part.test {
            *value = versions.get(&(part.slot, *version)).map(|(item, _)| item.value);
        }
    }
    for (index, operation) in operations.iter().enumerate().filter(|(_, it)| it.end_ns != NEVER_NS) {
        for part in &operation.parts {
            let Some((token, version)) = token_found(part.test) else { continue };
            let Some(life) = lives.get_mut(&(part.slot, token)) else {
                return Err((Kind::WrongBytes, vec![operation.call]));
            };
            life.readers += 1;
            if operation.end_ns < operations[life.first].end_ns {
                life.first = index;
            }
            if operation.start_ns > operations[life.last].start_ns {
                life.last = index;
            }
            if let Some(version) = version.filter(|_| !restamped[part.slot])
                && *life.version.get_or_insert(version) != version
            {
                let earlier = versions[&(part.slot, life.version.unwrap_or(version))].1;
                return Err((
                    Kind::AppliedTwice,
                    vec![operations[life.writer].call, earlier, operation.call],
                ));
            }
        }
    }
    for part in operations.iter_mut().flat_map(|operation| &mut operation.parts) {
        if let Effect::Put(item) = &mut part.effect
            && let Value::Token(token) = item.value
        {
            item.version = lives[&(part.slot, token)].version;
        }
    }
    Ok(lives)
}

/// The token that a test insists on, and the version at which.
pub fn token_found(test: Test) -> Option<(u64, Option<u64>)> {
    match test {
        Test::Is(Item { value: Value::Token(token), version, .. }) => Some((token, version)),
        Test::At(version, Some(Value::Token(token))) => Some((token, Some(version))),
        _ => None,
    }
}

/// The call that tried to write a token which `reader` found, though no operation wrote it.
pub fn refused_writer(calls: &[Call], members: &[usize], reader: &Operation, keys: &[Key]) -> Option<usize> {
    let found = |key: Key, value: Value| {
        let mut parts = reader.parts.iter().filter(|part| keys[part.slot] == key);
        parts.any(|part| token_found(part.test).is_some_and(|(token, _)| value == Value::Token(token)))
    };
    let refused = |call: &Call| matches!(call.outcome, Outcome::NotDone(_) | Outcome::Done(Reply::Declined));
    members.iter().copied().filter(|&index| refused(&calls[index])).find(|&index| {
        match &calls[index].request {
            Request::Put { key, value, .. } | Request::PutIf { key, value, .. } => found(*key, *value),
            Request::Update { changes } => changes
                .iter()
                .any(|(key, change)| matches!(change, Change::Put { value, .. } if found(*key, *value))),
            _ => false,
        }
    })
}

/// Gibbons and Korach's test. A token holds its key from the first return among its writer and readers to the
/// last call among them, so two tokens cannot each have returned before the other's last call. For gets and
/// puts of unique values this is the whole of linearizability.
pub fn stale_reads(operations: &[Operation], slots: usize, lives: &Lives) -> Result<(), Finding> {
    let evidence = |indices: &[usize]| indices.iter().map(|&index| operations[index].call).collect();
    let (end_ns, start_ns) =
        (|index: usize| operations[index].end_ns, |index: usize| operations[index].start_ns);
    let mut spans: Vec<(usize, usize, usize)> = Vec::with_capacity(lives.len());
    for (&(slot, _), life) in lives {
        if end_ns(life.first) < start_ns(life.writer) {
            return Err((Kind::NotLinearizable, evidence(&[life.first, life.writer])));
        }
        spans.push((slot, life.first, life.last));
    }
    let mut can_vanish = vec![false; slots];
    let mut last_absent = vec![None; slots];
    for (index, operation) in operations.iter().enumerate() {
        for part in &operation.parts {
            can_vanish[part.slot] |= part.effect == Effect::Delete || part.effect.expiry().is_some();
            if operation.end_ns != NEVER_NS && part.test == Test::Absent {
                last_absent[part.slot] = last_absent[part.slot].max(Some((operation.start_ns, index)));
            }
        }
    }
    spans.sort_unstable_by_key(|&(slot, first, last)| (slot, end_ns(first), first, last));
    for spans in spans.chunk_by(|one, other| one.0 == other.0) {
        let (slot, first, _) = spans[0];
        if let Some((called_ns, absent)) = last_absent[slot].filter(|_| !can_vanish[slot])
            && end_ns(first) < called_ns
        {
            return Err((Kind::FalseAbsent, evidence(&[first, absent])));
        }
        // For each prefix of the spans, the one that is called latest.
        let mut latest: Vec<(usize, usize)> = Vec::with_capacity(spans.len());
        for (position, &(_, first, last)) in spans.iter().enumerate() {
            let before = spans[..position].partition_point(|span| end_ns(span.1) < start_ns(last));
            if let Some(&(other_first, other_last)) = latest[..before].last()
                && end_ns(first) < start_ns(other_last)
            {
                return Err((Kind::StaleRead, evidence(&[other_first, first, last, other_last])));
            }
            let kept = latest.last().copied().filter(|&(_, other)| start_ns(other) >= start_ns(last));
            latest.push(kept.unwrap_or((first, last)));
        }
    }
    Ok(())
}

/// On a key that is only read and raised, no two increments start from one number, nobody sees more than had
/// been asked for by then, and nobody sees less than an earlier call.
pub fn counter(operations: &[Operation]) -> Result<(), Finding> {
    let raises = |operation: &Operation| match operation.parts[..] {
        [part] if part.effect == Effect::Keep => Some(0),
        [Part { effect: Effect::Add(by @ 1..), .. }] => Some(i128::from(by)),
        _ => None,
    };
    let mut asked = Vec::new();
    for operation in operations {
        let Some(by) = raises(operation) else { return Ok(()) };
        asked.push(asked.last().unwrap_or(&0) + by);
    }
    let mut starts = FxHashMap::default();
    let (mut open, mut highest) = (BinaryHeap::<Reverse<(u64, i128, usize)>>::new(), (0, 0));
    for operation in operations.iter().filter(|operation| operation.end_ns != NEVER_NS) {
        let number = match operation.parts[0].test {
            Test::Between(number, _) => number,
            Test::Is(Item { value: Value::Number(number), .. }) => number.into(),
            _ => continue,
        };
        let by = raises(operation).unwrap_or(0);
        let called = operations.partition_point(|other| other.start_ns <= operation.end_ns);
        if number + by > asked[..called].last().copied().unwrap_or(0) {
            return Err((Kind::AppliedTwice, vec![operation.call]));
        }
        while let Some(&Reverse((_, seen, call))) =
            open.peek().filter(|Reverse((end_ns, ..))| *end_ns < operation.start_ns)
        {
            highest = highest.max((seen, call));
            open.pop();
        }
        if (0..highest.0).contains(&number) {
            return Err((Kind::StaleRead, vec![highest.1, operation.call]));
        }
        open.push(Reverse((operation.end_ns, number + by, operation.call)));
        if by > 0
            && let Some(earlier) = starts.insert(number, operation.call)
        {
            return Err((Kind::StaleRead, vec![earlier, operation.call]));
        }
    }
    Ok(())
}
