//! What a search may vary, and the configurations that are searched.

use protocol::Notch;

/// The mender's index among the nodes.
pub const MENDER: usize = 0;

/// How often each thing may happen. Notes are filled without a bound.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Budget {
    pub writes: u8,
    /// New connections of servers.
    pub leases: u8,
    /// Those of the mender.
    pub sessions: u8,
    pub ticks: u8,
    pub series: u8,
    pub backs: u8,
    pub power_losses: u8,
    pub damaged_notches: u8,
    pub emptied_witnesses: u8,
    pub witness_backs: u8,
}

/// A mistake of the code that carries out the rules, or a fault that they do not withstand.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Flaw {
    NotesBeforeConnecting,
    NotchBeforeNotes,
    SecuresBeforeWriting,
    WriteIsNotFlushed,
    NotchIsNotFlushed,
    NoteIsNotFlushed,
    NoteIsOverwritten,
    /// A securing writes its note over a missing one.
    AnybodyFills,
    /// A fill reads the notch before the witness's word.
    NotchBeforeGap,
    WitnessIsNotMended,
    MapIsNotShown,
    NoGrace,
    /// A damaged notch is replaced before the page below has been noted.
    MendsUnnoted,
    /// The box goes back without breaking its connections.
    ConnectionSurvives,
}

/// What some run of a search must get to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Goal {
    /// The disk lacks an answered write.
    Exposed,
    AnswerOnOldDisk,
    /// Or in a new series.
    AnswerByNewList,
}

/// The bounds of one search.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub name: &'static str,
    pub servers: usize,
    /// The nodes that passed long before the search begins, and so need turn no page.
    pub connected: &'static [usize],
    pub first_notch: Notch,
    /// A witness that is named twice in a row has two seats.
    pub list: &'static [u8],
    /// The list that the mender changes to, if any.
    pub next_list: &'static [u8],
    /// Whether the box restarts when it goes back.
    pub restarts: bool,
    /// Whether its replicas may then catch up, one at a time.
    pub catches_up: bool,
    pub budget: Budget,
    pub flaw: Option<Flaw>,
    pub goal: Goal,
}

impl Config {
    pub fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }
}

const ONE_BACK: Budget = Budget {
    writes: 2,
    leases: 1,
    sessions: 0,
    ticks: 0,
    series: 0,
    backs: 1,
    power_losses: 0,
    damaged_notches: 0,
    emptied_witnesses: 0,
    witness_backs: 0,
};
const TWO_BACKS: Budget = Budget { backs: 2, ..ONE_BACK };
const ONE_WRITE: Budget = Budget { writes: 1, ..ONE_BACK };

const BASE: Config = Config {
    name: "",
    servers: 2,
    connected: &[1],
    first_notch: Notch { page: 2, count: 0 },
    list: &[0, 1, 2],
    next_list: &[],
    restarts: false,
    catches_up: false,
    budget: ONE_BACK,
    flaw: None,
    goal: Goal::AnswerOnOldDisk,
};
const WITH_MENDER: Config = Config { servers: 1, connected: &[MENDER, 1], ..BASE };

const NEW_LEASES: Config =
    Config { name: "notch-new-leases", connected: &[], budget: Budget { leases: 2, ..TWO_BACKS }, ..BASE };
const OLD_LEASES: Config =
    Config { name: "notch-old-leases", connected: &[1, 2], budget: Budget { writes: 3, ..ONE_BACK }, ..BASE };
const POWER_LOSS: Config =
    Config { name: "notch-power-loss", budget: Budget { power_losses: 1, ..ONE_BACK }, ..BASE };
const EMPTIED: Config = Config {
    name: "notch-emptied-witness",
    servers: 2,
    connected: &[MENDER, 1, 2],
    budget: Budget { emptied_witnesses: 1, leases: 0, sessions: 1, ..ONE_BACK },
    goal: Goal::Exposed,
    ..BASE
};
const OLD_WITNESS: Config =
    Config { name: "notch-old-witness", budget: Budget { witness_backs: 1, ..ONE_BACK }, ..WITH_MENDER };
const NEW_LIST: Config = Config {
    name: "notch-new-list",
    next_list: &[1, 2, 3],
    budget: ONE_WRITE,
    goal: Goal::AnswerByNewList,
    ..WITH_MENDER
};
const NEW_SERIES: Config = Config {
    name: "notch-new-series",
    connected: &[MENDER],
    budget: Budget { series: 1, sessions: 1, backs: 2, ..ONE_WRITE },
    goal: Goal::AnswerByNewList,
    ..WITH_MENDER
};
const LIST_OF_TWO: Config = Config {
    name: "notch-list-of-two",
    list: &[0, 1],
    restarts: true,
    budget: Budget { sessions: 1, emptied_witnesses: 1, ..TWO_BACKS },
    ..BASE
};
const DOUBLE_SEAT: Config = Config { name: "notch-double-seat", list: &[0, 1, 2, 2], ..LIST_OF_TWO };
const CATCHING_UP: Config =
    Config { name: "notch-catching-up", catches_up: true, budget: ONE_BACK, ..DOUBLE_SEAT };
const FOUR_SEATS: Config = Config {
    name: "notch-four-seats",
    list: &[0, 1, 2, 3],
    budget: ONE_WRITE,
    goal: Goal::Exposed,
    ..CATCHING_UP
};
const TO_DOUBLE_SEAT: Config = Config {
    name: "notch-to-a-double-seat",
    list: &[0, 1],
    next_list: &[0, 1, 2, 2],
    restarts: true,
    catches_up: true,
    ..NEW_LIST
};
const DAMAGE: Config = Config {
    name: "notch-damage",
    budget: Budget { damaged_notches: 1, ticks: 1, writes: 1, ..TWO_BACKS },
    ..WITH_MENDER
};

/// What the tests search.
pub const SMALL: &[Config] = &[
    OLD_LEASES,
    NEW_LEASES,
    Config {
        name: "notch-full-page",
        first_notch: Notch { page: 2, count: Notch::COUNT_MAX - 1 },
        budget: TWO_BACKS,
        ..BASE
    },
    Config { name: "notch-ticks", budget: Budget { ticks: 2, backs: 2, ..ONE_WRITE }, ..WITH_MENDER },
    POWER_LOSS,
    EMPTIED,
    OLD_WITNESS,
    NEW_LIST,
    NEW_SERIES,
    Config {
        name: "notch-series-twice",
        budget: Budget { backs: 1, ticks: 1, ..NEW_SERIES.budget },
        ..NEW_SERIES
    },
    LIST_OF_TWO,
    CATCHING_UP,
    FOUR_SEATS,
    TO_DOUBLE_SEAT,
    // Only the seats change.
    Config { name: "notch-from-a-double-seat", list: &[0, 1, 2, 2], next_list: &[0, 1, 2], ..TO_DOUBLE_SEAT },
    DAMAGE,
];

/// Searched to the end as well, outside the tests.
pub const LARGE: &[Config] = &[
    Config {
        name: "notch-three-backs",
        budget: Budget { backs: 3, leases: 2, writes: 3, ..ONE_BACK },
        ..BASE
    },
    Config { name: "notch-three-servers", servers: 3, budget: Budget { leases: 2, ..TWO_BACKS }, ..BASE },
    DOUBLE_SEAT,
    Config { name: "notch-four-seats-large", budget: Budget { sessions: 1, ..ONE_BACK }, ..FOUR_SEATS },
    Config {
        name: "notch-double-seat-moves",
        list: &[0, 1, 2, 2],
        next_list: &[0, 0, 2, 3],
        ..TO_DOUBLE_SEAT
    },
    Config { name: "notch-list-of-five", list: &[0, 1, 2, 3, 4], budget: TWO_BACKS, ..BASE },
    Config {
        name: "notch-emptied-twice",
        budget: Budget { emptied_witnesses: 2, sessions: 1, ..TWO_BACKS },
        ..WITH_MENDER
    },
    Config {
        name: "notch-old-witness-ticks",
        budget: Budget { witness_backs: 1, ticks: 1, power_losses: 1, sessions: 1, ..TWO_BACKS },
        ..WITH_MENDER
    },
    Config {
        name: "notch-new-list-large",
        budget: Budget { sessions: 1, backs: 2, ..ONE_WRITE },
        ..NEW_LIST
    },
    Config { name: "notch-two-to-three", list: &[0, 1], next_list: &[0, 1, 2], restarts: true, ..NEW_LIST },
    Config {
        name: "notch-new-series-large",
        connected: &[MENDER, 1],
        budget: Budget { writes: 2, ..NEW_SERIES.budget },
        ..NEW_SERIES
    },
    Config { name: "notch-damage-large", budget: Budget { writes: 2, ..DAMAGE.budget }, ..DAMAGE },
];

#[cfg(test)]
mod tests {
    use super::*;
    use crate::notch::{Verdict, Violation, exhaust};

    fn search(config: Config) -> Verdict {
        exhaust(&config, std::thread::available_parallelism().map_or(1, usize::from))
    }

    #[test]
    fn the_rules_of_the_notch_hold_at_small_bounds() {
        for &config in SMALL {
            assert_eq!(search(config), Verdict::Passed);
        }
    }

    #[test]
    fn each_flaw_breaks_a_promise() {
        use {Flaw::*, Violation::*};
        for (flaw, config, violation) in [
            (NotesBeforeConnecting, NEW_LEASES, WriteLost),
            (NotchBeforeNotes, POWER_LOSS, IntactDiskFails),
            (SecuresBeforeWriting, OLD_LEASES, WriteLost),
            (WriteIsNotFlushed, POWER_LOSS, WriteLost),
            (NotchIsNotFlushed, POWER_LOSS, IntactDiskFails),
            (NoteIsNotFlushed, POWER_LOSS, WriteLost),
            (NoteIsOverwritten, OLD_LEASES, WriteLost),
            (AnybodyFills, EMPTIED, WriteLost),
            (NotchBeforeGap, EMPTIED, WriteLost),
            (WitnessIsNotMended, OLD_WITNESS, WriteLost),
            (MapIsNotShown, NEW_LIST, WriteLost),
            (NoGrace, NEW_LIST, WriteLost),
            (MendsUnnoted, DAMAGE, WriteLost),
            (ConnectionSurvives, OLD_LEASES, WriteLost),
        ] {
            let verdict = search(Config { flaw: Some(flaw), ..config });
            assert_eq!(verdict, Verdict::Broken(violation), "{flaw:?}");
        }
    }

    /// The limit that the guarantees state.
    #[test]
    fn an_even_list_misses_a_box_that_goes_back_without_a_restart() {
        for config in [LIST_OF_TWO, DOUBLE_SEAT] {
            assert_eq!(search(Config { restarts: false, ..config }), Verdict::Broken(Violation::WriteLost));
        }
    }
}
