//! Units that are applied in their order.

use bytes::Bytes;
use foldhash::HashMap;

use super::standings::Standing;
use super::units::Unit;

pub struct Group {
    pub units: Vec<Unit>,
    /// Each key of the units once, sorted.
    pub keys: Vec<(Bytes, Standing)>,
}

impl Group {
    pub fn new(units: Vec<Unit>, standing: impl Fn(&Bytes) -> Standing) -> Group {
        let keys = keys_of(&units).into_iter().map(|key| (standing(&key), key));
        Group { keys: keys.map(|(standing, key)| (key, standing)).collect(), units }
    }
}

/// Sorted and distinct.
pub fn keys_of(units: &[Unit]) -> Vec<Bytes> {
    let mut keys = Vec::from_iter(units.iter().flat_map(Unit::keys));
    keys.sort_unstable();
    keys.dedup();
    keys.into_iter().cloned().collect()
}

/// Parts units into as many lists as it can without two that share a key. Each list keeps its order.
pub fn unrelated(units: Vec<Unit>) -> impl Iterator<Item = Vec<Unit>> {
    // Each unit leads to an earlier one of its list, and the first to itself.
    let mut earlier = Vec::from_iter(0..units.len());
    let first = |earlier: &mut [usize], mut at: usize| {
        while earlier[at] != at {
            earlier[at] = earlier[earlier[at]];
            at = earlier[at];
        }
        at
    };
    let mut met: HashMap<&Bytes, usize> = HashMap::with_capacity_and_hasher(units.len(), Default::default());
    for (at, unit) in units.iter().enumerate() {
        for key in unit.keys() {
            let (one, other) = (first(&mut earlier, at), first(&mut earlier, *met.entry(key).or_insert(at)));
            earlier[one.max(other)] = one.min(other);
        }
    }
    let mut lists = Vec::from_iter(units.iter().map(|_| Vec::new()));
    for (at, unit) in units.into_iter().enumerate() {
        lists[first(&mut earlier, at)].push(unit);
    }
    lists.into_iter().filter(|list| !list.is_empty())
}

#[test]
fn units_that_share_a_key_stay_together_and_in_order() {
    let commands =
        ["SET a 1", "SET b 1", "SET c 1", "SET d 1", "RENAME d b", "INCR c", "RENAME b a", "INCR d"];
    let units = (0..).zip(commands).map(|(bytes, command)| {
        let write = gateway::replay::Write::new(command.split(' ').map(Bytes::from).collect());
        Unit { bytes, ..Unit::of(Vec::from_iter(write)) }
    });
    let lists = unrelated(units.collect()).map(|list| Vec::from_iter(list.iter().map(|unit| unit.bytes)));
    assert_eq!(Vec::from_iter(lists), [vec![0, 1, 3, 4, 6, 7], vec![2, 5]]);
}
