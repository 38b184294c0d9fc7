//! The configurations that are searched. Each mixes a few faults, because all of them together are too many.

use protocol::OwnDisk;

use crate::config::{BASE, Budget, Config, Flaky, Flaw, Left, NO_FAULTS, Shape, Stale};
use crate::coverage::Branch::*;

const ANY_REMAINS: &[Left] = &[Left::Nothing, Left::AnyTrace, Left::Exactly];
const TRUE_REMAINS: &[Left] = &[Left::TrueTrace, Left::Exactly];

const OLD_DISK: Budget = Budget { old_disks: 1, ..NO_FAULTS };
const MOVE: Budget = Budget { moves: 1, ..NO_FAULTS };
const VETO: Budget = Budget { vetoes: 1, passes: 1, ..MOVE };
const RETURN: Budget = Budget { returns: 1, ..NO_FAULTS };
const LAPSE: Budget = Budget { lapses: 1, ..NO_FAULTS };
const BELIEF: Budget = Budget { beliefs: 1, ..OLD_DISK };
const POWER_LOSS: Budget = Budget { power_losses: 1, ..NO_FAULTS };

/// Two rounds, and steps that decide as soon as they have heard. Steps that are left alone still go through all rounds.
const NARROW: Config = Config { rounds: 1, stale: Stale::Nothing, ..BASE };
const RIVALS: Config = Config { shape: Shape::Rivals, ..NARROW };
const ALARMED: Config = Config { has_calms: false, ..NARROW };
const ONE_WRITE: Config = Config { writes: 1, shape: Shape::Chain, ..ALARMED };
const DAMAGE: Config = Config { flaky: Flaky::AnyOne, remains: ANY_REMAINS, ..ONE_WRITE };
/// Every replica may have a flipped bit, at any time.
const FLIPS: Config = Config { flaky: Flaky::All, remains: &[Left::AllButOneBit, Left::Exactly], ..DAMAGE };
const DAMAGE_AND_BELIEF: Config = Config { own_disk: OwnDisk::Believed, ..DAMAGE };
const TWO_WRITES_DAMAGE: Config = Config { writes: 2, shape: Shape::Any, ..DAMAGE };

/// What the tests search.
pub const SMALL: &[Config] = &[
    Config {
        name: "agreement",
        rounds: 3,
        stale: Stale::Swaps,
        has_scrub: true,
        must_reach: &[
            StuckWithoutQuorum,
            StuckUndecided,
            Done,
            CalmCommit,
            FirmCommit,
            PairCommits,
            Fills,
            Advances,
            PairAdvances,
            GetFromTwo,
            FateApplied,
            FateDropped,
            FateUnknown,
        ],
        ..BASE
    },
    Config { name: "three-rivals", writes: 3, rounds: 2, ..RIVALS },
    Config { name: "repair", writes: 3, flaky: Flaky::AnyOne, must_reach: &[RepairReplaces], ..ALARMED },
    Config {
        name: "old-disk",
        budget: OLD_DISK,
        must_reach: &[StuckOnOldMap, CatchUpPasses, CatchUpRaises, CatchUpCommits, RejoinEnds],
        ..ALARMED
    },
    Config { name: "old-disk-damage", budget: OLD_DISK, must_reach: &[CatchUpQuarantines], ..DAMAGE },
    Config { name: "old-disk-damage-believed", budget: OLD_DISK, shape: Shape::Any, ..DAMAGE_AND_BELIEF },
    // Neither of the next two rests on the witnesses.
    Config { name: "superseded-disk-damage", budget: OLD_DISK, flaw: Some(Flaw::NoWitnesses), ..DAMAGE },
    Config {
        name: "two-old-disks-damage",
        budget: Budget { old_disks: 2, ..NO_FAULTS },
        remains: TRUE_REMAINS,
        flaw: Some(Flaw::NoWitnesses),
        ..DAMAGE_AND_BELIEF
    },
    Config { name: "old-disk-flips", budget: OLD_DISK, must_reach: &[CatchUpRestores], ..FLIPS },
    Config { name: "old-disk-flips-believed", budget: OLD_DISK, own_disk: OwnDisk::Believed, ..FLIPS },
    Config { name: "calm-old-disk-belief", budget: BELIEF, rounds: 0, stale: Stale::Votes, ..RIVALS },
    Config {
        name: "old-disk-belief",
        budget: BELIEF,
        shape: Shape::Any,
        must_reach: &[OldDiskBelieved],
        ..ONE_WRITE
    },
    Config { name: "calm-lapses", writes: 3, rounds: 0, budget: Budget { lapses: 2, ..NO_FAULTS }, ..NARROW },
    Config { name: "lapse", budget: LAPSE, stale: Stale::Swaps, ..RIVALS },
    Config {
        name: "lapse-calming",
        budget: Budget { calmings: 1, ..LAPSE },
        has_calms: true,
        has_scrub: true,
        must_reach: &[ZoneIsCalmed],
        ..ONE_WRITE
    },
    Config { name: "return", budget: RETURN, stale: Stale::LastVote, ..RIVALS },
    Config { name: "return-calming", budget: Budget { calmings: 1, ..RETURN }, writes: 1, ..NARROW },
    Config {
        name: "new-generation",
        budget: Budget { generations: 1, calmings: 1, ..NO_FAULTS },
        writes: 1,
        ..NARROW
    },
    Config { name: "power-loss", budget: POWER_LOSS, writes: 1, must_reach: &[RejoinEnds], ..NARROW },
    Config { name: "give-ups", budget: Budget { give_ups: 2, ..OLD_DISK }, ..ONE_WRITE },
    Config { name: "move", budget: MOVE, writes: 1, must_reach: &[MoveEnds], ..ALARMED },
    Config { name: "calm-move", budget: MOVE, rounds: 0, ..RIVALS },
    Config { name: "move-flips", budget: MOVE, ..FLIPS },
    Config { name: "move-give-up", budget: Budget { give_ups: 1, ..MOVE }, ..ONE_WRITE },
    Config { name: "births", writes: 3, has_births: true, has_scrub: true, must_reach: &[Folds], ..NARROW },
    Config {
        name: "old-disk-full-box",
        budget: OLD_DISK,
        has_full_box: true,
        own_disk: OwnDisk::Believed,
        must_reach: &[PassesBesideFullBox],
        ..RIVALS
    },
    Config { name: "move-damage", budget: MOVE, must_reach: &[CatchUpWaits], ..DAMAGE },
    Config { name: "move-new-generation", budget: Budget { generations: 1, ..MOVE }, ..ONE_WRITE },
    Config { name: "stale-votes", stale: Stale::Votes, must_reach: &[HearsAgain], ..RIVALS },
    Config {
        name: "restart-old-disk-belief",
        budget: Budget { restarts: 1, ..BELIEF },
        must_reach: &[DiskBelieved],
        ..ONE_WRITE
    },
    Config { name: "move-return", budget: Budget { returns: 1, ..MOVE }, ..ONE_WRITE },
    Config { name: "power-loss-damage", budget: POWER_LOSS, remains: &[Left::Nothing], ..DAMAGE },
    Config {
        name: "rebuild-damage",
        budget: Budget { give_ups: 1, ..MOVE },
        remains: &[Left::Nothing],
        ..DAMAGE_AND_BELIEF
    },
    Config { name: "move-old-disk", budget: Budget { old_disks: 1, ..MOVE }, ..ONE_WRITE },
    Config { name: "veto", budget: VETO, must_reach: &[PassRepeats, MoveEnds], ..ONE_WRITE },
    Config { name: "lapse-stale-votes", budget: LAPSE, stale: Stale::Votes, ..RIVALS },
    Config { name: "lapse-calming-rivals", budget: Budget { calmings: 1, ..LAPSE }, ..RIVALS },
    Config { name: "old-disk-belief-rivals", budget: BELIEF, stale: Stale::LastVote, ..RIVALS },
];

/// Searched to the end as well, in minutes each.
pub const LARGE: &[Config] = &[
    Config { name: "agreement-large", rounds: 2, stale: Stale::Votes, ..RIVALS },
    Config { name: "repair-large", writes: 3, rounds: 2, flaky: Flaky::All, stale: Stale::Swaps, ..ALARMED },
    Config { name: "lapse-large", budget: LAPSE, rounds: 2, stale: Stale::Swaps, ..RIVALS },
    Config { name: "return-large", budget: RETURN, rounds: 3, stale: Stale::LastVote, ..RIVALS },
    Config { name: "return-calming-large", budget: Budget { calmings: 1, ..RETURN }, rounds: 2, ..RIVALS },
    Config { name: "old-disk-large", budget: OLD_DISK, writes: 3, has_scrub: true, ..ALARMED },
    Config {
        name: "old-disk-damage-large",
        budget: OLD_DISK,
        own_disk: OwnDisk::Believed,
        ..TWO_WRITES_DAMAGE
    },
    Config { name: "old-disk-belief-damage", budget: BELIEF, shape: Shape::Any, ..DAMAGE_AND_BELIEF },
    Config {
        name: "restart-old-disk-damage",
        budget: Budget { restarts: 1, ..BELIEF },
        remains: TRUE_REMAINS,
        ..DAMAGE_AND_BELIEF
    },
    Config {
        name: "two-restarts-beliefs",
        budget: Budget { restarts: 2, beliefs: 2, ..NO_FAULTS },
        ..ONE_WRITE
    },
    Config { name: "power-loss-old-disk", budget: Budget { power_losses: 1, ..OLD_DISK }, ..ONE_WRITE },
    Config { name: "move-large", budget: MOVE, has_calms: false, ..RIVALS },
    Config {
        name: "move-lapse-calming",
        budget: Budget { lapses: 1, calmings: 1, ..MOVE },
        has_calms: true,
        ..ONE_WRITE
    },
    Config { name: "move-old-disk-belief", budget: Budget { moves: 1, ..BELIEF }, ..ONE_WRITE },
    Config {
        name: "move-old-disk-damage",
        budget: Budget { old_disks: 1, ..MOVE },
        remains: &[Left::TrueTrace],
        flaw: Some(Flaw::NoWitnesses),
        ..DAMAGE_AND_BELIEF
    },
    Config { name: "veto-restart", budget: Budget { restarts: 1, passes: 0, ..VETO }, ..ONE_WRITE },
    Config { name: "veto-rivals", budget: Budget { passes: 0, ..VETO }, has_calms: false, ..RIVALS },
    Config { name: "calm-move-return", budget: Budget { returns: 1, ..MOVE }, rounds: 0, ..RIVALS },
    Config {
        name: "calm-move-lapse",
        budget: Budget { lapses: 1, ..MOVE },
        rounds: 0,
        stale: Stale::Votes,
        ..RIVALS
    },
    Config {
        name: "foreign-image",
        budget: Budget { give_ups: 1, old_disks: 1, ..MOVE },
        flaw: Some(Flaw::ForeignImage),
        ..ONE_WRITE
    },
];

const MANY_FAULTS: Budget = Budget {
    restarts: 2,
    old_disks: 3,
    returns: 0,
    lapses: 0,
    calmings: 2,
    power_losses: 0,
    give_ups: 2,
    moves: 3,
    generations: 1,
    beliefs: 1,
    vetoes: 2,
    passes: 2,
};
const SOME_FAULTS: Budget = Budget { restarts: 1, old_disks: 2, give_ups: 1, moves: 2, ..NO_FAULTS };
const LONG: Config = Config {
    writes: 5,
    shape: Shape::Any,
    rounds: 4,
    has_calms: true,
    has_scrub: true,
    stale: Stale::LastVote,
    budget: MANY_FAULTS,
    ..DAMAGE
};

/// Far too large to search, so they get random walks.
pub const HUGE: &[Config] = &[
    Config {
        name: "walk-no-damage",
        flaky: Flaky::None,
        budget: Budget { power_losses: 1, ..MANY_FAULTS },
        ..LONG
    },
    Config {
        name: "walk-vetoes",
        flaky: Flaky::None,
        budget: Budget { restarts: 1, vetoes: 3, passes: 3, ..MOVE },
        ..LONG
    },
    Config { name: "walk-damage", budget: SOME_FAULTS, ..LONG },
    Config {
        name: "walk-damage-everywhere",
        flaky: Flaky::All,
        remains: &[Left::Nothing, Left::Exactly],
        ..LONG
    },
    Config {
        name: "walk-unnoticed-disk",
        flaky: Flaky::None,
        budget: Budget { beliefs: 1, old_disks: 1, ..MOVE },
        writes: 3,
        ..LONG
    },
    Config { name: "walk-believed", remains: TRUE_REMAINS, own_disk: OwnDisk::Believed, ..LONG },
    Config {
        name: "walk-lapses",
        flaky: Flaky::None,
        budget: Budget { lapses: 2, calmings: 2, ..VETO },
        ..LONG
    },
    Config {
        name: "walk-return",
        flaky: Flaky::None,
        budget: Budget { returns: 1, calmings: 2, restarts: 1, ..VETO },
        ..LONG
    },
];

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Branch, Violation, exhaust};

    fn threads() -> usize {
        std::thread::available_parallelism().map_or(1, usize::from)
    }

    #[test]
    fn the_rules_hold_at_small_bounds() {
        for config in SMALL {
            assert!(exhaust(config, threads()).report());
        }
    }

    #[test]
    fn some_configuration_must_reach_each_branch() {
        for branch in Branch::ALL {
            assert!(SMALL.iter().any(|config| config.must_reach.contains(branch)), "{branch:?}");
        }
    }

    /// Only a lost write or a stale read counts.
    fn assert_loses_a_write(flaw: Flaw, config: Config) {
        let config = Config { name: "flawed", flaw: Some(flaw), mildest: Violation::StaleRead, ..config };
        let outcome = exhaust(&config, threads());
        println!("{outcome}");
        assert!(outcome.counterexample.is_some());
    }

    #[test]
    fn a_replica_must_be_secured_before_it_is_activated() {
        assert_loses_a_write(
            Flaw::HeirIsNotSecured,
            Config { budget: Budget { returns: 1, ..MOVE }, ..ONE_WRITE },
        );
    }

    #[test]
    fn a_calm_must_not_count_once_its_box_may_have_gone_back() {
        assert_loses_a_write(Flaw::CalmIsOld, Config { budget: RETURN, stale: Stale::LastVote, ..RIVALS });
    }

    #[test]
    fn a_lapse_costs_an_answer_if_steps_also_miss_a_sound_replica() {
        assert_loses_a_write(Flaw::SecondIsMissed, Config { budget: LAPSE, ..RIVALS });
    }

    #[test]
    fn without_witnesses_an_old_disk_misleads_beside_damage_that_shows_nothing() {
        let config = Config { budget: OLD_DISK, remains: &[Left::Nothing], ..DAMAGE_AND_BELIEF };
        assert_loses_a_write(Flaw::NoWitnesses, config);
    }
}
