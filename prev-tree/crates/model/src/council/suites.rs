//! What a search may vary, and the configurations that are searched.

/// How often each thing may happen. Labels are written without a bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub elections: u8,
    pub maps: u8,
    pub reconnections: u8,
    pub restarts: u8,
    pub power_losses: u8,
    pub lost_disks: u8,
    /// Or notches.
    pub lost_labels: u8,
    /// The first takes a box to its wrong disk, and the second back to its right one.
    pub swaps: u8,
}

/// The wrong disk that a box may restart on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Wrong {
    Empty,
    /// An image from before a tick.
    OldImage,
    /// One that is exposed only by what leaders secure later.
    AnyImage,
}

/// Rules that the mender once had, in place of those of the protocol crate.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OldRule {
    /// An old or empty disk gets a label as soon as a majority has confirmed the leader.
    WrongDiskVotes,
    /// A box votes from the map that adds it.
    EveryMemberVotes,
    /// Any majority agrees on a map, secured or not.
    NothingIsSecured,
}

/// What maps may change, besides giving up a disk that is not believed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Changes {
    Nothing,
    Voters,
    VotersAndMembers,
}

/// What some run of a search must get to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    SecondTerm,
    ThirdTerm,
    Formatted,
    NewcomerVotes,
    VotersChanged,
    VoterRemoved,
}

/// The bounds of one search.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub name: &'static str,
    pub members: usize,
    /// The members, and the empty boxes that may be added.
    pub boxes: usize,
    /// So many of the first boxes share a rack. Each other one has its own.
    pub in_one_rack: usize,
    pub changes: Changes,
    pub budget: Budget,
    pub wrong: Wrong,
    pub old_rule: Option<OldRule>,
    /// The search begins where two leaders have each left a map on one label, and the first was to change the voters.
    pub has_rival_maps: bool,
    pub goal: Goal,
}

const CALM: Budget = Budget {
    elections: 2,
    maps: 3,
    reconnections: 1,
    restarts: 0,
    power_losses: 0,
    lost_disks: 0,
    lost_labels: 0,
    swaps: 0,
};
const THREE: Config = Config {
    name: "",
    members: 3,
    boxes: 3,
    in_one_rack: 0,
    changes: Changes::Nothing,
    budget: CALM,
    wrong: Wrong::Empty,
    old_rule: None,
    has_rival_maps: false,
    goal: Goal::ThirdTerm,
};
const FOUR: Config =
    Config { members: 4, boxes: 4, changes: Changes::Voters, goal: Goal::VotersChanged, ..THREE };
const FIVE: Config = Config { members: 5, boxes: 5, ..FOUR };

const EMPTY_THEN_RIGHT: Config = Config {
    name: "map-empty-then-right",
    budget: Budget { swaps: 2, ..CALM },
    goal: Goal::Formatted,
    ..THREE
};
const IMAGE_THEN_RIGHT: Config = Config {
    name: "map-image-then-right",
    budget: Budget { swaps: 2, maps: 2, ..CALM },
    wrong: Wrong::AnyImage,
    ..THREE
};
const REPLACEMENT: Config = Config {
    name: "map-replacement",
    members: 3,
    budget: Budget { elections: 1, reconnections: 0, lost_disks: 2, ..CALM },
    changes: Changes::VotersAndMembers,
    goal: Goal::NewcomerVotes,
    ..FOUR
};

/// What the tests search.
pub const SMALL: &[Config] = &[
    Config { name: "map-two-leaders", budget: Budget { restarts: 1, power_losses: 1, ..CALM }, ..THREE },
    EMPTY_THEN_RIGHT,
    Config { name: "map-old-then-right", wrong: Wrong::OldImage, ..EMPTY_THEN_RIGHT },
    Config {
        name: "map-any-image",
        budget: Budget { swaps: 1, restarts: 1, maps: 2, ..CALM },
        wrong: Wrong::AnyImage,
        ..THREE
    },
    IMAGE_THEN_RIGHT,
    Config { name: "map-lost-labels", budget: Budget { lost_labels: 2, maps: 2, ..CALM }, ..THREE },
    REPLACEMENT,
    Config { name: "map-new-voters", budget: Budget { maps: 2, reconnections: 0, ..CALM }, ..FOUR },
    Config {
        name: "map-rival-maps",
        has_rival_maps: true,
        budget: Budget { elections: 3, maps: 4, reconnections: 0, ..CALM },
        ..FOUR
    },
    Config {
        name: "map-two-in-a-rack",
        in_one_rack: 2,
        budget: Budget { maps: 2, reconnections: 0, ..CALM },
        ..FOUR
    },
    Config {
        name: "map-three-in-a-rack",
        in_one_rack: 3,
        budget: Budget { elections: 1, reconnections: 0, ..CALM },
        ..FIVE
    },
    Config {
        name: "map-voter-removed",
        budget: Budget { elections: 1, maps: 4, reconnections: 0, ..CALM },
        changes: Changes::VotersAndMembers,
        goal: Goal::VoterRemoved,
        ..FOUR
    },
];

/// Searched to the end as well, outside the tests.
pub const LARGE: &[Config] = &[
    Config {
        name: "map-new-voters-large",
        budget: Budget { elections: 3, reconnections: 0, ..CALM },
        ..FOUR
    },
    Config { name: "map-new-voters-four-maps", budget: Budget { maps: 4, reconnections: 0, ..CALM }, ..FOUR },
    Config { name: "map-new-voters-empty", budget: Budget { swaps: 2, ..CALM }, ..FOUR },
    Config {
        name: "map-new-voters-any-image",
        budget: Budget { swaps: 1, elections: 1, ..CALM },
        wrong: Wrong::AnyImage,
        ..FOUR
    },
    Config {
        name: "map-five-to-three",
        changes: Changes::VotersAndMembers,
        budget: Budget { reconnections: 0, ..CALM },
        ..FIVE
    },
    Config {
        name: "map-five-any-image",
        changes: Changes::Nothing,
        budget: Budget { elections: 1, maps: 2, swaps: 1, power_losses: 1, ..CALM },
        wrong: Wrong::AnyImage,
        goal: Goal::SecondTerm,
        ..FIVE
    },
];

#[cfg(test)]
mod tests {
    use super::*;
    use crate::council::{Verdict, Violation, exhaust};

    fn search(config: Config) -> Verdict {
        exhaust(&config, std::thread::available_parallelism().map_or(1, usize::from))
    }

    #[test]
    fn the_rules_of_the_map_hold_at_small_bounds() {
        for &config in SMALL {
            assert_eq!(search(config), Verdict::Passed);
        }
    }

    #[test]
    fn a_map_is_forgotten_if_an_empty_disk_votes() {
        let verdict = search(Config { old_rule: Some(OldRule::WrongDiskVotes), ..EMPTY_THEN_RIGHT });
        assert!(matches!(verdict, Verdict::Broken(Violation::MapForgotten | Violation::BallotGivenTwice)));
    }

    #[test]
    fn no_leader_is_elected_again_if_a_newcomer_votes_at_once() {
        let verdict = search(Config { old_rule: Some(OldRule::EveryMemberVotes), ..REPLACEMENT });
        assert_eq!(verdict, Verdict::Broken(Violation::NoElection));
    }

    #[test]
    fn an_image_from_the_last_moment_misleads_an_election_if_nothing_is_secured() {
        let verdict = search(Config { old_rule: Some(OldRule::NothingIsSecured), ..IMAGE_THEN_RIGHT });
        assert!(matches!(verdict, Verdict::Broken(Violation::MapForgotten | Violation::BallotGivenTwice)));
    }
}
