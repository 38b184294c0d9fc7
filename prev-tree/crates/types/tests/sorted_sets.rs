//! Sorted sets beside a sorted list, with members on both sides of the length from which they are values.

use std::collections::HashMap;
use std::ops::Bound;

use ppool_types::{Collection, Draw, ELEMENT_BYTES_MAX, Error, Order, Result, Scored, SortedSet};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tree::{CollectionId, JobId, Root, Shape};

/// Most have their first 512 bytes in common with many others.
fn member(dice: &mut SmallRng) -> Vec<u8> {
    let start = vec![[0, 7, 255][dice.random_range(0..3)]; [0, 510, 511, 512, 3000][dice.random_range(0..5)]];
    let end = (0..dice.random_range(0..4)).map(|_| [0, 1, 255][dice.random_range(0..3)]);
    start.into_iter().chain(end).collect()
}

fn sort(model: &mut [Scored]) {
    model.sort_by(|left, right| left.1.total_cmp(&right.1).then(left.0.cmp(&right.0)));
}

fn change(set: &mut SortedSet, model: &mut Vec<Scored>, dice: &mut SmallRng, scores: u8) -> Result<()> {
    let count = [1, 1, 5, 40][dice.random_range(0..4)];
    let given = Vec::from_iter((0..count).map(|_| (member(dice), f64::from(dice.random_range(0..scores)))));
    let (len, start) = (model.len(), dice.random_range(0..=model.len()));
    match dice.random_range(0..40) {
        0 => {
            let end = dice.random_range(start..=len);
            assert_eq!(set.remove_range(start as u64..end as u64)?, model.drain(start..end).count() as u64);
        }
        1 => assert_eq!(set.remove_range(2..u64::MAX)?, model.drain(len.min(2)..).count() as u64),
        2..5 => assert!(set.pop(3, Order::Ascending)?.into_iter().eq(model.drain(..len.min(3)))),
        5..8 => {
            assert!(set.pop(3, Order::Descending)?.into_iter().eq(model.drain(len.saturating_sub(3)..).rev()))
        }
        8..14 => {
            let members = Vec::from_iter(given.into_iter().map(|(member, _)| member));
            model.retain(|(held, _)| !members.contains(held));
            assert_eq!(set.remove(&members)?, (len - model.len()) as u64);
        }
        _ => {
            let added = set.add(&given)?;
            for (member, score) in given {
                model.retain(|(held, _)| *held != member);
                model.push((member, score));
            }
            sort(model);
            assert_eq!(added.new, (model.len() - len) as u64);
        }
    }
    Ok(())
}

fn compare(set: &SortedSet, model: &[Scored], dice: &mut SmallRng, scores: u8) -> Result<()> {
    assert!(set.range(0..u64::MAX, Order::Ascending)? == model);
    let some = member(dice);
    let rank = model.iter().position(|(held, _)| *held == some);
    assert_eq!(set.rank(&some)?, rank.map(|rank| (rank as u64, model[rank].1)));
    assert_eq!(set.scores(&[&some])?, [rank.map(|rank| model[rank].1)]);
    if scores == 1 {
        let count =
            |holds: &dyn Fn(&Vec<u8>) -> bool| model.iter().filter(|(held, _)| holds(held)).count() as u64;
        let ranks = set.ranks_by_member(Bound::Included(&some), Bound::Included(&some))?;
        assert_eq!(ranks, count(&|held| *held < some)..count(&|held| *held <= some));
    }
    let (mut scanned, mut cursor) = (Vec::new(), None);
    while cursor != Some(0) {
        let page = set.scan(cursor.unwrap_or(0), 30)?;
        scanned.extend(page.items);
        cursor = Some(page.next);
    }
    let mut drawn = set.sample(Draw { count: 1000, repeats: false, seed: dice.random() })?;
    sort(&mut scanned);
    sort(&mut drawn);
    assert!(scanned == model && drawn == model);
    Ok(())
}

#[test]
fn long_members_are_ranked_by_their_scores_and_then_by_all_their_bytes() -> Result<()> {
    for scores in [1, 3] {
        let (mut dice, mut root) = (SmallRng::seed_from_u64(scores.into()), Root::new(CollectionId(1)));
        let (mut nodes, mut model, mut longest) = (HashMap::new(), Vec::new(), 0);
        for round in 0..1000 {
            let mut set = SortedSet::open(Collection::new(&mut root, &nodes, &|_| true))?;
            change(&mut set, &mut model, &mut dice, scores)?;
            compare(&set, &model, &mut dice, scores)?;
            longest = longest.max(model.len());
            if let Some(job) = dice.random_bool(0.3).then(|| root.begin_job(JobId(round), 0)).flatten() {
                let plan = job.plan(&nodes, &Shape::default())?;
                nodes.extend(plan.nodes);
                nodes.retain(|id, _| !plan.replaced.contains(id));
                assert!(root.install(&plan.outcome));
            }
        }
        assert!(longest > 128, "no scan has had a second page");
    }
    Ok(())
}

#[test]
fn a_member_may_be_as_long_as_a_lists_element() -> Result<()> {
    let (mut root, nodes) = (Root::new(CollectionId(1)), HashMap::new());
    let job = |number: u8, bytes: usize| [vec![b'j'; bytes - 1], vec![number]].concat();
    let mut set = SortedSet::open(Collection::new(&mut root, &nodes, &|_| true))?;
    assert!(matches!(set.add(&[(job(0, ELEMENT_BYTES_MAX + 1), 1.0)]), Err(Error::Limit(_))));
    for number in [3, 0, 6, 2, 5, 1, 4] {
        set.add(&[(job(number, ELEMENT_BYTES_MAX), 1.0)])?;
    }
    assert_eq!(set.increment(job(0, ELEMENT_BYTES_MAX), 1.0)?, 2.0);
    // The two that stay are too much to put back.
    assert_eq!(set.remove_range(0..5)?, 5);
    assert!(
        set.pop(2, Order::Ascending)? == [(job(6, ELEMENT_BYTES_MAX), 1.0), (job(0, ELEMENT_BYTES_MAX), 2.0)]
    );
    Ok(())
}
