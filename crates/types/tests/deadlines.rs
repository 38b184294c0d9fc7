//! Fields that expire, beside a plain map, with far more lapsing at once than one call removes.

use std::collections::{BTreeMap, BTreeSet};

use ppool_types::{Collection, Draw, Hash, Result};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tree::{CollectionId, Root};

type Model = BTreeMap<Vec<u8>, Option<u64>>;

fn change(
    hash: &mut Hash,
    model: &mut Model,
    fields: &[Vec<u8>],
    choice: u8,
    deadline_ms: u64,
) -> Result<()> {
    let distinct = BTreeSet::from_iter(fields);
    let new = distinct.iter().filter(|&&field| !model.contains_key(field)).count() as u64;
    let pairs = Vec::from_iter(fields.iter().map(|field| [field, field]));
    match choice {
        0 => {
            assert_eq!(hash.set(&pairs)?, new);
            model.extend(fields.iter().map(|field| (field.clone(), None)));
        }
        1 | 2 => {
            assert_eq!(hash.set_keeping_deadlines(&pairs)?, new);
            fields.iter().for_each(|field| _ = model.entry(field.clone()).or_default());
        }
        3 => {
            assert_eq!(hash.remove(fields)?, distinct.len() as u64 - new);
            model.retain(|field, _| !distinct.contains(field));
        }
        _ => {
            let deadline_ms = (choice > 4).then_some(deadline_ms);
            hash.set_deadline(fields, deadline_ms)?;
            model
                .iter_mut()
                .filter(|(field, _)| distinct.contains(field))
                .for_each(|(_, ms)| *ms = deadline_ms);
        }
    }
    Ok(())
}

#[test]
fn no_call_sees_a_field_that_has_lapsed() -> Result<()> {
    let (mut dice, mut root, mut flat) = (SmallRng::seed_from_u64(1), Root::new(CollectionId(1)), Vec::new());
    let (mut model, mut now_ms, mut rounds_with_leftovers) = (Model::new(), 1, 0);
    for seed in 0..600 {
        now_ms += dice.random_range(0..2);
        let count = [1, 10, 1500, 20_000][dice.random_range(0..4)];
        let fields = Vec::from_iter((0..count).map(|_| dice.random_range(0..1500).to_string().into_bytes()));
        let mut hash = Hash::open(Collection::in_memory(&mut root), &flat)?;
        let next_ms = hash.lapse(now_ms)?;
        if seed % 2 == 0 {
            hash.remove_lapsed()?;
        }
        model.retain(|_, deadline_ms| deadline_ms.is_none_or(|ms| ms > now_ms));
        assert!(model.values().flatten().all(|&ms| next_ms.is_some_and(|next_ms| next_ms <= ms)));
        change(&mut hash, &mut model, &fields, dice.random_range(0..8), now_ms + dice.random_range(1..4))?;

        // A copy without the leftovers has ranks, unless there are more than one call removes.
        rounds_with_leftovers += u32::from(!hash.with_ranks(|copy| Ok(Hash::open(copy, &[])?.has_ranks()))?);
        assert_eq!(hash.count()?, model.len() as u64);
        assert!(BTreeSet::from_iter(&hash.fields()?).into_iter().eq(model.keys()));
        assert_eq!(hash.scan(0, 5000)?.items.len(), model.len());
        let some = &fields[..count.min(100)];
        assert!(hash.deadlines(some)?.into_iter().eq(some.iter().map(|it| model.get(it).copied())));
        let drawn = hash.sample(Draw { count: 9, repeats: false, seed }, true)?;
        assert!(drawn.len() == model.len().min(9) && drawn.iter().all(|it| model.contains_key(&it.1)));
        let last_ms =
            model.values().copied().collect::<Option<Vec<_>>>().and_then(|all| all.into_iter().max());
        assert_eq!((hash.key_deadline(None)?, hash.own_deadline(last_ms)), (last_ms, None));
        let changed = hash.into_flat();
        flat = if root.is_empty() { changed.unwrap_or(flat) } else { Vec::new() };
    }
    assert!(rounds_with_leftovers > 20, "{rounds_with_leftovers}");
    Ok(())
}

#[test]
fn a_few_fields_among_many_that_have_lapsed_are_listed_for_little() -> Result<()> {
    const FIELDS: usize = 50_000;
    for living in [1, 7, 2000] {
        let deadline_ms = |number: usize| match (number % (FIELDS / living), number % 2) {
            (0, 0) => None,
            (0, _) => Some(20),
            _ => Some(10),
        };
        let fields =
            Vec::from_iter((0..FIELDS).map(|it| ([it.to_string(), it.to_string()], deadline_ms(it))));
        let mut root = Root::new(CollectionId(1));
        let mut hash = Hash::open(Collection::in_memory(&mut root), &[])?;
        hash.fill(&fields)?;
        hash.lapse(10)?;

        let (nodes, spent) = (std::collections::HashMap::new(), std::cell::Cell::new(0));
        let meter = |bytes| {
            spent.update(|sum| sum + bytes);
            spent.get() < living * (100 << 10)
        };
        let listed = Hash::open(Collection::reading(&root, &nodes, &meter), &[])?.pairs()?;
        let alive = fields.iter().filter(|(_, deadline_ms)| *deadline_ms != Some(10));
        let expected = BTreeSet::from_iter(
            alive.map(|([field, value], _)| (field.clone().into(), value.clone().into())),
        );
        assert_eq!((listed.len(), BTreeSet::from_iter(listed)), (expected.len(), expected));
    }
    Ok(())
}

/// A hash whose fields are numbers, and their own values. All but the first `living` have lapsed.
fn with_leftovers(living: usize, lapsed: usize) -> Result<Root> {
    let deadline_ms = |number| if number < living { (number % 2 == 0).then_some(20) } else { Some(10) };
    let fields = (0..living + lapsed).map(|it| ([it.to_string(), it.to_string()], deadline_ms(it)));
    let mut root = Root::new(CollectionId(1));
    let mut hash = Hash::open(Collection::in_memory(&mut root), &[])?;
    hash.fill(&Vec::from_iter(fields))?;
    hash.lapse(10)?;
    Ok(root)
}

#[test]
fn a_draw_costs_little_while_lapsed_fields_are_stored() -> Result<()> {
    const DRAWS: u64 = 100;
    for (living, lapsed) in [(20_000, 200), (20_000, 300), (10_000, 10_000), (3, 200), (1, 20_000)] {
        let root = with_leftovers(living, lapsed)?;
        let (nodes, spent) = (std::collections::HashMap::new(), std::cell::Cell::new(0));
        let meter = |bytes| {
            spent.update(|sum| sum + bytes);
            true
        };
        let hash = Hash::open(Collection::reading(&root, &nodes, &meter), &[])?;
        for seed in 0..DRAWS {
            assert_eq!(hash.sample(Draw { count: 1, repeats: true, seed }, true)?.len(), 1);
        }
        let each = spent.get() / DRAWS as usize;
        assert!(each < 32 << 10, "{each} bytes a draw, with {living} living and {lapsed} lapsed");
    }
    Ok(())
}

#[test]
fn each_living_field_is_drawn_as_often_as_any_other() -> Result<()> {
    const LIVING: usize = 40;
    const TIMES: usize = 400;
    for (lapsed, count) in [(3, 1), (40, 1), (40, 8), (300, 2), (300, 40), (3, 400), (300, 400)] {
        let mut root = with_leftovers(LIVING, lapsed)?;
        let hash = Hash::open(Collection::in_memory(&mut root), &[])?;
        for repeats in [false, true] {
            let (expected, mut times) = (if repeats { count } else { count.min(LIVING) }, [0; LIVING]);
            for seed in 0..(LIVING * TIMES / expected) as u64 {
                let drawn = hash.sample(Draw { count: count as u64, repeats, seed }, true)?;
                assert_eq!(drawn.len(), expected);
                assert!(repeats || BTreeSet::from_iter(&drawn).len() == expected);
                for (field, value) in drawn {
                    assert_eq!(field, value);
                    times[String::from_utf8(field).unwrap().parse::<usize>().unwrap()] += 1;
                }
            }
            assert!(times.iter().all(|&it| TIMES.abs_diff(it) < TIMES / 4), "{lapsed}, {count}: {times:?}");
        }
    }
    Ok(())
}
