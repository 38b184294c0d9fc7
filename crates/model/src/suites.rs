//! The configurations that are searched. Each mixes a few faults, because all of them together are too many.

use protocol::OwnDisk;

use crate::config::{BASE, Budget, Config, Flaky, Left, NO_FAULTS, Stale};
use crate::coverage::Branch::*;

const ANY_REMAINS: &[Left] = &[Left::Nothing, Left::AnyTrace, Left::Exactly];
const TRUE_REMAINS: &[Left] = &[Left::TrueTrace, Left::Exactly];

const OLD_DISK: Budget = Budget { old_disks: 1, ..NO_FAULTS };
const MOVE: Budget = Budget { moves: 1, ..NO_FAULTS };
const RETIREMENT: Budget = Budget { retirements: 1, ..NO_FAULTS };
const VETO: Budget = Budget { vetoes: 1, passes: 1, ..MOVE };

/// Two primaries in each generation, and steps that decide as soon as they have heard.
const NARROW: Config = Config { views: 1, stale: Stale::Nothing, ..BASE };
const ONE_WRITE: Config = Config { writes: 1, writers: 1, ..NARROW };
const DAMAGE: Config = Config { flaky: Flaky::AnyOne, remains: ANY_REMAINS, ..NARROW };
/// Every replica may have a flipped bit, at any time.
const FLIPS: Config = Config { flaky: Flaky::All, remains: &[Left::AllButOneBit, Left::Exactly], ..NARROW };
const DAMAGE_AND_BELIEF: Config = Config { remains: TRUE_REMAINS, own_disk: OwnDisk::Believed, ..DAMAGE };
const DAMAGE_AND_WITNESSES: Config = Config { own_disk: OwnDisk::Believed, has_witnesses: true, ..DAMAGE };

/// What the tests search, quickest first.
pub const SMALL: &[Config] = &[
    Config {
        name: "agreement",
        writes: 4,
        views: 3,
        must_reach: &[
            StuckWithoutQuorum,
            StuckOvertaken,
            ReadCommitted,
            ReadCopies,
            ReadProposesAgain,
            WriteContinuesView,
            ViewChangeWithOnePromise,
            CopyDone,
            CopySwaps,
            CopyRefused,
            FateApplied,
            FateDropped,
            FateUnknown,
        ],
        ..BASE
    },
    Config {
        name: "repair",
        writes: 3,
        stale: Stale::StatesAndPromises,
        flaky: Flaky::AnyOne,
        must_reach: &[RepairReplaces],
        ..BASE
    },
    Config {
        name: "new-generation",
        budget: Budget { generations: 1, ..NO_FAULTS },
        must_reach: &[StuckOnOldMap, ViewChangeOnFences],
        ..BASE
    },
    Config {
        name: "old-disk",
        budget: OLD_DISK,
        must_reach: &[ViewChangeWithMorePromises, CatchUpPasses, CatchUpRaises, CatchUpCommits, RejoinEnds],
        ..BASE
    },
    Config {
        name: "power-loss",
        budget: Budget { power_losses: 1, ..NO_FAULTS },
        must_reach: &[RejoinEnds],
        ..NARROW
    },
    Config {
        name: "old-disk-damage",
        budget: OLD_DISK,
        views: 2,
        must_reach: &[CatchUpQuarantines],
        ..DAMAGE
    },
    Config {
        name: "old-disk-damage-believed",
        budget: OLD_DISK,
        views: 2,
        stale: Stale::States,
        ..DAMAGE_AND_BELIEF
    },
    Config { name: "old-disk-flips", budget: OLD_DISK, must_reach: &[CatchUpRestores], ..FLIPS },
    Config { name: "old-disk-flips-believed", budget: OLD_DISK, own_disk: OwnDisk::Believed, ..FLIPS },
    Config { name: "move-flips", writes: 1, budget: MOVE, ..FLIPS },
    Config { name: "power-loss-damage", budget: Budget { power_losses: 1, ..NO_FAULTS }, ..DAMAGE },
    Config {
        name: "two-old-disks-damage",
        budget: Budget { old_disks: 2, ..NO_FAULTS },
        ..DAMAGE_AND_BELIEF
    },
    Config {
        name: "restart-old-disk-belief",
        writes: 1,
        budget: Budget { restarts: 1, beliefs: 1, ..OLD_DISK },
        must_reach: &[DiskBelieved],
        ..NARROW
    },
    Config {
        name: "unnoticed-disk-belief",
        budget: Budget { beliefs: 1, ..OLD_DISK },
        must_reach: &[OldDiskBelieved],
        has_witnesses: true,
        ..NARROW
    },
    Config { name: "unnoticed-disk-damage", budget: OLD_DISK, views: 2, ..DAMAGE_AND_WITNESSES },
    Config { name: "move", budget: MOVE, views: 2, must_reach: &[MoveEnds], ..NARROW },
    Config { name: "veto", budget: VETO, must_reach: &[PassRepeats, MoveEnds], ..ONE_WRITE },
    Config { name: "veto-restart", budget: Budget { restarts: 1, passes: 0, ..VETO }, views: 0, ..ONE_WRITE },
    Config { name: "retirement", budget: RETIREMENT, must_reach: &[RetirementEnds], ..BASE },
    Config { name: "retirement-veto", budget: Budget { vetoes: 1, passes: 1, ..RETIREMENT }, ..ONE_WRITE },
    Config { name: "retirement-give-up", budget: Budget { give_ups: 1, ..RETIREMENT }, ..NARROW },
    Config { name: "retirement-old-disk", budget: Budget { old_disks: 1, ..RETIREMENT }, ..ONE_WRITE },
    Config { name: "retirement-damage", budget: RETIREMENT, ..DAMAGE },
    Config { name: "move-give-up", budget: Budget { give_ups: 1, ..MOVE }, ..NARROW },
    Config { name: "move-damage", writes: 1, budget: MOVE, must_reach: &[CatchUpWaits], ..DAMAGE },
    Config { name: "rebuild-damage", writes: 1, budget: Budget { give_ups: 2, ..MOVE }, ..DAMAGE_AND_BELIEF },
    Config { name: "move-old-disk", writes: 1, budget: Budget { old_disks: 1, ..MOVE }, ..NARROW },
    Config { name: "move-new-generation", writes: 1, budget: Budget { generations: 1, ..MOVE }, ..NARROW },
    Config {
        name: "move-old-disk-damage-believed",
        writes: 1,
        budget: Budget { old_disks: 1, ..MOVE },
        ..DAMAGE_AND_BELIEF
    },
];

/// Searched to the end as well, in minutes each.
pub const LARGE: &[Config] = &[
    Config { name: "agreement-large", writes: 5, views: 5, writers: 3, ..BASE },
    Config { name: "repair-large", writes: 4, views: 4, writers: 3, flaky: Flaky::All, ..BASE },
    Config {
        name: "stale-promises",
        budget: OLD_DISK,
        flaky: Flaky::AnyOne,
        stale: Stale::StatesAndPromises,
        ..BASE
    },
    Config { name: "old-disk-large", writes: 4, budget: OLD_DISK, ..BASE },
    Config { name: "old-disk-damage-large", writes: 3, views: 2, budget: OLD_DISK, ..DAMAGE },
    Config { name: "two-old-disks-damage-large", budget: Budget { old_disks: 2, ..NO_FAULTS }, ..DAMAGE },
    Config { name: "power-loss-old-disk", budget: Budget { power_losses: 1, ..OLD_DISK }, ..NARROW },
    Config {
        name: "two-restarts-beliefs",
        budget: Budget { restarts: 2, beliefs: 2, ..NO_FAULTS },
        ..NARROW
    },
    Config {
        name: "restart-old-disk-damage",
        budget: Budget { restarts: 1, beliefs: 1, ..OLD_DISK },
        ..DAMAGE_AND_BELIEF
    },
    Config {
        name: "power-loss-old-disk-damage",
        writes: 1,
        budget: Budget { power_losses: 1, ..OLD_DISK },
        ..DAMAGE_AND_BELIEF
    },
    Config {
        name: "unnoticed-disk-belief-damage",
        budget: Budget { beliefs: 1, ..OLD_DISK },
        ..DAMAGE_AND_WITNESSES
    },
    Config {
        name: "unnoticed-disk-belief-stale",
        writes: 1,
        budget: Budget { beliefs: 1, ..OLD_DISK },
        stale: Stale::States,
        ..DAMAGE_AND_WITNESSES
    },
    Config {
        name: "unnoticed-disk-move",
        budget: Budget { beliefs: 1, old_disks: 1, ..MOVE },
        has_witnesses: true,
        ..ONE_WRITE
    },
    Config {
        name: "unnoticed-disk-restart",
        budget: Budget { restarts: 1, beliefs: 2, ..OLD_DISK },
        has_witnesses: true,
        ..ONE_WRITE
    },
    Config { name: "move-large", budget: MOVE, ..BASE },
    Config { name: "move-damage-large", budget: MOVE, ..DAMAGE },
    Config { name: "move-old-disk-large", budget: Budget { old_disks: 1, ..MOVE }, ..NARROW },
    Config {
        name: "move-new-generation-large",
        writers: 1,
        budget: Budget { generations: 1, ..MOVE },
        ..NARROW
    },
    Config { name: "veto-views", writes: 1, budget: VETO, views: 2, ..NARROW },
    Config { name: "veto-two-writes", budget: VETO, writes: 2, ..ONE_WRITE },
    Config { name: "two-moves", writes: 1, budget: Budget { moves: 2, give_ups: 1, ..NO_FAULTS }, ..NARROW },
];

const MANY_FAULTS: Budget = Budget {
    restarts: 2,
    old_disks: 3,
    power_losses: 0,
    give_ups: 2,
    moves: 3,
    retirements: 1,
    generations: 1,
    beliefs: 1,
    vetoes: 2,
    passes: 2,
};
const SOME_FAULTS: Budget = Budget { restarts: 1, old_disks: 2, give_ups: 1, moves: 2, ..NO_FAULTS };
const LONG: Config =
    Config { writes: 8, views: 4, writers: 3, stale: Stale::States, budget: MANY_FAULTS, ..DAMAGE };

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
        has_witnesses: true,
        writes: 3,
        ..LONG
    },
    Config {
        name: "walk-unnoticed-disk-restarts",
        flaky: Flaky::None,
        budget: Budget { restarts: 2, beliefs: 2, old_disks: 1, ..MOVE },
        has_witnesses: true,
        writes: 3,
        ..LONG
    },
    Config {
        name: "walk-unnoticed-disk-damage",
        writes: 3,
        budget: Budget { beliefs: 1, ..OLD_DISK },
        stale: Stale::States,
        ..DAMAGE_AND_WITNESSES
    },
    Config { name: "walk-believed", remains: TRUE_REMAINS, own_disk: OwnDisk::Believed, ..LONG },
];

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::OldRules;
    use crate::{Branch, Violation, exhaust, walk};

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

    /// Only a lost write or a stale read counts, because the old rules gave ranks twice on purpose.
    fn loses_a_write(config: Config) -> bool {
        let outcome = exhaust(&Config { mildest: Violation::StaleRead, ..config }, threads());
        println!("{outcome}");
        outcome.counterexample.is_some()
    }

    /// The same faults must do no harm without the one old rule.
    fn assert_is_to_blame(rules: OldRules, budget: Budget) {
        let config = Config { name: "old rules", budget, ..DAMAGE_AND_BELIEF };
        assert!(loses_a_write(Config { old_rules: Some(rules), ..config }));
        assert!(!loses_a_write(Config { old_rules: Some(OldRules::Patched), ..config }));
    }

    #[test]
    fn the_old_repair_loses_a_write_when_it_is_tried_again() {
        assert_is_to_blame(OldRules::RepairIsRetried, NO_FAULTS);
    }

    #[test]
    fn the_old_catch_up_loses_a_write_when_it_replaces_damage_on_an_active_replica() {
        assert_is_to_blame(OldRules::CatchUpReplacesDamage, Budget { restarts: 2, ..OLD_DISK });
    }

    #[test]
    fn the_old_catch_up_loses_a_write_when_it_overrules_what_damage_has_left() {
        assert_is_to_blame(OldRules::DamageIsSkipped, OLD_DISK);
    }

    #[test]
    fn without_witnesses_an_old_disk_misleads_beside_damage_that_shows_nothing() {
        let remains = &[Left::Nothing];
        assert!(loses_a_write(Config { name: "no remains", budget: OLD_DISK, remains, ..DAMAGE_AND_BELIEF }));
    }

    /// It takes nine million worlds to find this breadth first. One thread walks the same way each time.
    #[test]
    fn an_old_disk_must_not_bring_back_an_earlier_replica() {
        let budget = Budget { give_ups: 1, old_disks: 1, moves: 2, ..NO_FAULTS };
        let config = Config { name: "foreign images", budget, foreign_images: true, ..NARROW };
        let outcome = walk(&Config { mildest: Violation::StaleRead, ..config }, 1, 0, 20_000_000);
        println!("{outcome}");
        assert!(outcome.counterexample.is_some());
    }
}
