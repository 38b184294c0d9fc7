//! Whether a gateway connection's commands take effect in their order, also across keys and as others see them.
//!
//! Linearizability cannot tell, for the commands of one pipeline all overlap. So each connection writes rising
//! tokens to keys of its own, its ladder. Whoever has seen or sent one of those writes must from then on find
//! all the earlier ones too. Only a write of unknown outcome may land out of turn.

use std::collections::{BTreeSet, HashMap, HashSet};

use history::{Call, Key, Outcome, Reply, Request, Value};

use crate::load::Family;

pub const RUNGS: u64 = 4;

pub fn ladder_key(client: u32, rung: u64) -> Key {
    Family::Ladder.key(u64::from(client) * RUNGS + rung)
}

fn owner(key: Key) -> u32 {
    (((key - Family::Ladder.key(0)) >> 8) / RUNGS) as u32
}

/// How many reads were judged, and those that were out of order. Each client's `calls` are in its own order.
pub fn check(calls: &[Call]) -> (u64, Vec<&Call>) {
    let ladder = || calls.iter().filter(|call| call.request.keys().all(|key| Family::Ladder.has(key)));
    let (mut done, mut unknown) = (BTreeSet::new(), HashSet::new());
    for call in ladder() {
        match (&call.request, &call.outcome) {
            (&Request::Put { key, value: Value::Token(token), .. }, Outcome::Done(_)) => {
                done.insert((key, token))
            }
            (&Request::Put { value: Value::Token(token), .. }, Outcome::Unknown) => unknown.insert(token),
            _ => false,
        };
    }
    // For a client and a ladder's owner, the highest token that the client has seen or sent.
    let mut known: HashMap<(u32, u32), Option<u64>> = HashMap::new();
    let (mut judged, mut wrong) = (0, Vec::new());
    for call in ladder() {
        match (&call.request, &call.outcome) {
            (&Request::Put { key, value: Value::Token(token), .. }, _) => {
                known.insert((call.client, owner(key)), Some(token));
            }
            (&Request::Get { key }, Outcome::Done(Reply::Got(item))) => {
                let found = item
                    .and_then(|item| if let Value::Token(token) = item.value { Some(token) } else { None });
                let known = known.entry((call.client, owner(key))).or_default();
                let least = known.and_then(|known| done.range((key, 0)..=(key, known)).next_back());
                let too_old =
                    found < least.map(|&(_, token)| token) && found.is_none_or(|it| !unknown.contains(&it));
                let too_new = call.client == owner(key) && found > *known;
                if too_old || too_new {
                    wrong.push(call);
                }
                judged += 1;
                *known = found.max(*known);
            }
            _ => {}
        }
    }
    (judged, wrong)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn call(client: u32, request: Request, outcome: Outcome) -> Call {
        Call { client, request, called_ns: 0, returned_ns: Some(9), deadline_ns: None, outcome }
    }

    fn put(rung: u64, token: u64) -> Call {
        let request =
            Request::Put { key: ladder_key(1, rung), value: Value::Token(token), expires_at_ms: None };
        call(1, request, Outcome::Done(Reply::Applied))
    }

    fn get(client: u32, rung: u64, token: Option<u64>) -> Call {
        let item = token.map(|token| history::Item {
            value: Value::Token(token),
            version: None,
            expires_at_ms: None,
        });
        call(client, Request::Get { key: ladder_key(1, rung) }, Outcome::Done(Reply::Got(item)))
    }

    #[test]
    fn finds_commands_that_overtook_each_other() {
        let wrong = |calls: &[Call]| check(calls).1.len();
        assert_eq!(wrong(&[get(1, 0, None), put(0, 1), get(1, 0, Some(1))]), 0);
        assert_eq!(wrong(&[put(0, 1), get(1, 0, None)]), 1);
        assert_eq!(wrong(&[get(1, 0, Some(1)), put(0, 1)]), 1);
        assert_eq!(wrong(&[put(0, 1), put(0, 2), get(1, 0, Some(1))]), 1);
        assert_eq!(wrong(&[put(0, 1), put(1, 2), get(2, 0, None), get(2, 1, Some(2))]), 0);
        assert_eq!(wrong(&[put(0, 1), put(1, 2), get(2, 1, Some(2)), get(2, 0, None)]), 1);
        assert_eq!(
            wrong(&[Call { outcome: Outcome::Unknown, ..put(0, 1) }, put(0, 2), get(1, 0, Some(1))]),
            0
        );
    }
}
