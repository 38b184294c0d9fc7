//! A model of the posts of one pen, on the committed states of one bucket. It runs all of [`protocol::post`].
//!
//! The board may show any post that was ever made, or none. Each state may drop its log or any receipt, as after a long
//! time, a salvage or a full log. A state that is never committed has no descendant and tells nobody anything, so faults
//! of boxes and changes of view are left to the [main model](crate). The author may stall for any time, and give up.

use protocol::post::{Log, Post, Standing, WINDOW};
use stateright::{Model, Property};

use crate::verdict::{self, GOAL, SAFE, Verdict};

const POSTS_MAX: usize = 3;
const SEQ_MAX: u64 = WINDOW + 5;

/// What a search does without.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Omission {
    Nothing,
    /// A receipt goes once its window has passed.
    Thanks,
    /// A receipt goes once it is acknowledged.
    Closing,
    /// A new log claims to be whole.
    Opening,
    /// A post is applied after its window too.
    Window,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Violation {
    AppliedTwice,
    FalselyVoid,
    FalselyServed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Posted {
    post: Post,
    times_applied: u8,
    /// What its author has ended it with. That acknowledges it.
    told: Option<Standing<u32>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct World {
    seq: u64,
    /// A receipt has the number of its post, as its outcome.
    log: Option<Log<u32>>,
    posts: Vec<Posted>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Tidying {
    Nothing,
    DropAcknowledged,
    Forget,
    DropLog,
    OpenLog,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Action {
    Post { after: u64 },
    Write { serves: Option<usize>, tidying: Tidying },
    Learn,
    GiveUp,
}

fn violation(world: &World) -> Option<Violation> {
    world.posts.iter().find_map(|it| match (it.times_applied, it.told) {
        (2.., _) => Some(Violation::AppliedTwice),
        (1, Some(Standing::Void)) => Some(Violation::FalselyVoid),
        (times, Some(Standing::Served(outcome))) if times == 0 || outcome != it.post.number => {
            Some(Violation::FalselyServed)
        }
        _ => None,
    })
}

impl Omission {
    fn write(self, world: &mut World, serves: Option<usize>, tidying: Tidying) -> Option<()> {
        let World { seq, log, posts } = world;
        let has_ended = |number: u32| posts[number as usize - 1].told.is_some();
        match (tidying, log.as_mut()) {
            (Tidying::Nothing, _) => {}
            (Tidying::DropAcknowledged, Some(log)) => {
                let seq = if self == Omission::Closing { *seq + WINDOW } else { *seq };
                log.drop_acknowledged(seq, |it| has_ended(it.number) || self == Omission::Thanks);
            }
            (Tidying::Forget, Some(log)) => log.forget(|_| true),
            (Tidying::DropLog, Some(_)) => *log = None,
            (Tidying::OpenLog, None) => {
                *log = Some(Log::open(if self == Omission::Opening { 0 } else { *seq }))
            }
            _ => return None,
        }
        if let Some(posted) = serves.map(|it| &mut posts[it]) {
            let standing = posted.post.standing(*seq, log.as_ref());
            (standing == Standing::Due || (standing == Standing::Void && self == Omission::Window))
                .then_some(())?;
            log.as_mut()?.serve(*seq, posted.post, posted.post.number);
            posted.times_applied += 1;
        }
        *seq += 1;
        (*seq <= SEQ_MAX).then_some(())
    }
}

impl Model for Omission {
    type State = World;
    type Action = Action;

    fn init_states(&self) -> Vec<World> {
        vec![World { seq: 1, log: Some(Log::open(0)), posts: Vec::new() }]
    }

    fn actions(&self, world: &World, actions: &mut Vec<Action>) {
        use Tidying::{DropAcknowledged, DropLog, Forget, Nothing, OpenLog};
        if world.posts.last().is_some_and(|it| it.told.is_none()) {
            actions.extend([Action::Learn, Action::GiveUp]);
        } else if world.posts.len() < POSTS_MAX {
            actions.extend([0, world.seq, world.seq + 1].map(|after| Action::Post { after }));
        }
        for serves in (0..world.posts.len()).map(Some).chain([None]) {
            let tidyings = [Nothing, DropAcknowledged, Forget, DropLog, OpenLog];
            actions.extend(tidyings.map(|tidying| Action::Write { serves, tidying }));
        }
    }

    fn next_state(&self, before: &World, action: Action) -> Option<World> {
        let mut world = before.clone();
        match action {
            Action::Post { after } => {
                let post = Post { pen: 1, number: world.posts.len() as u32 + 1, after };
                world.posts.push(Posted { post, times_applied: 0, told: None });
            }
            Action::Write { serves, tidying } => self.write(&mut world, serves, tidying)?,
            Action::Learn => {
                let open = world.posts.last_mut()?;
                let standing = open.post.standing(world.seq, world.log.as_ref());
                open.told = Some(Some(standing).filter(|it| !matches!(it, Standing::Early | Standing::Due))?);
            }
            Action::GiveUp => world.posts.last_mut()?.told = Some(Standing::Unknown),
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let has_both_fates = |_: &Omission, world: &World| {
            let told = Vec::from_iter(world.posts.iter().map(|it| it.told));
            told.starts_with(&[Some(Standing::Served(1)), Some(Standing::Void)])
                && world.log.as_ref().is_some_and(|log| log.since == 0 && log.receipts.is_empty())
        };
        vec![
            Property::always(SAFE, |_, world| violation(world).is_none()),
            Property::sometimes(GOAL, has_both_fates),
        ]
    }
}

fn exhaust(omission: Omission) -> Verdict<Violation> {
    verdict::exhaust(omission, ("posts", "one post is served, and the next is void"), 1, violation)
}

#[test]
fn a_post_is_applied_at_most_once_and_its_author_is_told_the_truth() {
    assert_eq!(exhaust(Omission::Nothing), Verdict::Passed);
}

#[test]
fn the_rules_for_posts_are_needed() {
    assert_eq!(exhaust(Omission::Thanks), Verdict::Broken(Violation::FalselyVoid));
    assert_eq!(exhaust(Omission::Closing), Verdict::Broken(Violation::AppliedTwice));
    assert_eq!(exhaust(Omission::Opening), Verdict::Broken(Violation::AppliedTwice));
    assert_eq!(exhaust(Omission::Window), Verdict::Broken(Violation::FalselyVoid));
}
