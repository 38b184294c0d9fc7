//! The pool's time: the only thing by which a deadline may be judged.
//!
//! Boxes have no clocks, and nodes talk only to boxes. So each node writes its wall clock, and the time that it goes
//! by, into a small table on the first few boxes at every **beat**, and reads those tables at every second beat. A
//! reading that has changed since the last look is fresh, and is a vote. [`protocol::clock`] has what
//! follows from the votes. Expiry is a write, so clocks decide only when it happens.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use fabric::{ClockId, Flush, Host, Link, Ticket, Time};
use futures::future::join_all;
use layout::{BoxId, ClockReading, Reminder, Scratch};
use protocol::clock::{CHECKS_REMEMBERED, Own, Timekeeper, Vote, Voter, Votes};
pub use protocol::clock::{PoolTime, Stamp};

use crate::signal::Signal;

/// How many boxes carry the readings.
pub const BOARDS: usize = 3;
/// Most disputes are settled within this many beats. Until then a call waits rather than be refused.
const DISPUTE_BEATS: u32 = 3 * CHECKS_REMEMBERED as u32;
/// The processes of one machine share this many places in a table, so that they cannot crowd out the others.
const PLACES_PER_MACHINE: u32 = 8;

/// How clocks are compared. All the nodes of a pool should have the same settings.
#[derive(Clone, Copy, Debug)]
pub struct ClockConfig {
    /// How often a node writes its wall clock. Keep it below a quarter of the tolerance.
    pub beat: Duration,
    /// Clocks that are closer than this agree. A key can expire this much early or late.
    pub tolerance: Duration,
}

impl Default for ClockConfig {
    fn default() -> ClockConfig {
        ClockConfig { beat: Duration::from_millis(250), tolerance: Duration::from_secs(2) }
    }
}

fn voter(id: ClockId) -> Voter {
    Voter { machine: id.machine, process: id.process }
}

/// One box's table, and this node's clocks when it was asked for.
struct Look {
    asked_at: Own,
    table: Vec<Option<ClockReading>>,
}

/// Asks for the table of readings on one box.
pub(crate) fn ask_for_table(link: &Link) -> Ticket {
    link.read(Scratch::of(link.greeting()).clock(0), Scratch::CLOCKS * ClockReading::BYTES, Flush::No)
}

fn readings(table: &[u8]) -> impl Iterator<Item = Option<ClockReading>> {
    table.chunks(ClockReading::BYTES).map(ClockReading::decode)
}

/// The table of readings on one box.
pub async fn read_table(link: &Link) -> Option<Vec<Option<ClockReading>>> {
    Some(readings(&ask_for_table(link).await.ok()?).collect())
}

/// Where a reading goes in a box's table. Two clocks that share a place on one box are unlikely to share one on the next.
/// They may, and one would then stay unheard, so on the first board the place changes with each beat.
fn place(id: ClockId, box_id: BoxId, board: usize, beats: u64) -> usize {
    let turn = box_id.index() as u32 * 5;
    let wander = if board == 0 { (beats as u32).wrapping_mul(3) } else { 0 };
    let own_place = id.process.rotate_right(turn).rotate_right(wander) % PLACES_PER_MACHINE;
    id.machine.rotate_right(turn) as usize + own_place as usize
}

/// When this machine booted by its wall clock, cut short. Only setting that clock changes it. It counts halves of the
/// tolerance, which are seconds by default, so that a clock that has been set by more than the tolerance is another.
fn booted_s(own: Own, config: ClockConfig) -> u64 {
    (own.wall_ms / (config.tolerance.as_millis() as i64 / 2).max(1)) as u64 % (1 << ClockReading::BOOTED_BITS)
}

/// A node's wall clock, checked against those of the other nodes for as long as [`Clock::run`] runs.
pub struct Clock {
    host: Rc<dyn Host>,
    config: ClockConfig,
    id: ClockId,
    keeper: RefCell<Timekeeper>,
    vague_since: Cell<Option<Time>>,
    /// Raised when a dispute begins, so that the next check comes at once.
    doubted: Signal,
    /// How often a reading has shown that all this node's clocks may have stood still.
    alarms: Cell<u64>,
    /// Whether the log last said that this node disagrees, and that its time is vague.
    logged: Cell<(bool, bool)>,
}

impl Clock {
    pub fn new(host: Rc<dyn Host>, config: ClockConfig) -> Clock {
        let id = host.clock_id();
        let keeper = Timekeeper::new(voter(id), config.tolerance.as_millis() as i64).into();
        let (vague_since, doubted, alarms, logged) = Default::default();
        Clock { host, config, id, keeper, vague_since, doubted, alarms, logged }
    }

    pub fn now(&self) -> PoolTime {
        let now = self.keeper.borrow().time(self.own());
        if now.is_vague() != self.vague_since.get().is_some() {
            self.vague_since.set(now.is_vague().then(|| self.host.now()));
            self.doubted.raise();
        }
        now
    }

    /// Whether this node's wall clock is being corrected, or there is no majority to say whose clock is right.
    pub fn disagrees(&self) -> bool {
        self.keeper.borrow().disagrees(self.own())
    }

    /// What the disks should remember in place of `before`: a [`Reminder`], as a word.
    pub fn time_for_disks(&self, before: Option<u64>) -> Option<u64> {
        let (own, keeper) = (self.own(), self.keeper.borrow());
        let Some(kept_ms) = keeper.vouched_ms(own).filter(|_| !keeper.time(own).is_vague()) else {
            let untrue = before.and_then(|word| ClockReading::reminder(word).as_reminder());
            let untrue = untrue.filter(|it| it.is_sole_machine && !keeper.is_sole_machine());
            // Only a later one replaces it.
            let correct = |it: Reminder| Reminder { kept_ms: it.kept_ms + 1, is_sole_machine: false, ..it };
            return untrue.map(|it| correct(it).to_word()).or(before);
        };
        // The mark is that of a clock that shows the kept time, which this machine's wall clock may not.
        let right = if keeper.agree(kept_ms, own.wall_ms) { own } else { Own { wall_ms: kept_ms, ..own } };
        let reminder = Reminder {
            kept_ms: (own.steady_ms + kept_ms) as u64,
            is_sole_machine: keeper.is_sole_machine(),
            clock_mark: Reminder::mark(self.id.machine, booted_s(right, self.config)),
        };
        Some(reminder.to_word())
    }

    /// Whether the time has just become vague, and may be settled before the last quarter of a call.
    pub fn may_agree_within(&self, began: Time, deadline: Time) -> bool {
        let until = deadline - deadline.saturating_sub(began) / 4;
        let is_new = |since: Time| self.host.now() < until.min(since + self.config.beat * DISPUTE_BEATS);
        self.now().is_vague()
            && self.keeper.borrow().awaits_votes()
            && self.vague_since.get().is_some_and(is_new)
    }

    /// Waits for as long as the clocks [may agree](Clock::may_agree_within).
    pub async fn await_agreement(&self, began: Time, deadline: Time) {
        while self.may_agree_within(began, deadline) {
            self.host.sleep(self.config.beat / 16).await;
        }
    }

    /// Waits for the first check, and returns whether it came. `patience` is added to the time that checks take.
    ///
    /// A node that waits here goes on by itself if it finds no other node. A mender does not wait, so it never
    /// expires keys on its own word.
    pub async fn await_check(&self, patience: Duration) -> bool {
        let until = self.host.now() + patience + self.config.beat * 4 * CHECKS_REMEMBERED as u32;
        loop {
            self.keeper.borrow_mut().go_on_if_alone(self.own());
            let is_checked = self.keeper.borrow().is_checked;
            if is_checked || self.host.now() >= until {
                return is_checked;
            }
            self.host.sleep(self.config.beat / 64).await;
        }
    }

    /// Writes and compares readings until `links` gives `None`. It gives the node's links in the order of the map.
    pub async fn run<L: AsRef<Link>>(&self, links: impl Fn() -> Option<Vec<(BoxId, Rc<L>)>>) {
        let looks = RefCell::default();
        let mut beats = 0u64;
        while let Some(mut boards) = links() {
            let now = self.host.now();
            boards.retain(|(_, link)| {
                let link: &Link = (**link).as_ref();
                let is_stuck = link.waiting_since().is_some_and(|since| since + self.config.beat * 2 < now);
                link.broken().is_none() && !is_stuck
            });
            let others = boards.split_off(BOARDS.min(boards.len()));
            if boards.is_empty() && beats == 0 {
                self.host.sleep(self.config.beat / 64).await;
                continue;
            }
            let boards: Vec<(BoxId, &Link)> =
                boards.iter().map(|(id, link)| (*id, (**link).as_ref())).collect();
            // Reading first shows a node that shares its place in the table with this one.
            if beats.is_multiple_of(2) || self.keeper.borrow().doubts_wall(self.own()) {
                // A new node reads all tables. A later time that it first met afterwards would look like its own pause.
                let is_new = self.keeper.borrow().kept_ms(self.own()).is_none();
                let others = others.iter().filter(|_| is_new).map(|(id, link)| (*id, (**link).as_ref()));
                self.check(&Vec::from_iter(boards.iter().copied().chain(others)), &looks).await;
            }
            // A command that ends within a beat leaves no vote, so a loop of them outvotes nobody.
            if beats > 0 {
                for (board, &(box_id, link)) in boards.iter().enumerate() {
                    self.publish(place(self.id, box_id, board, beats), link);
                }
                // The other boxes take turns, so that any box can show a write that its time is long past.
                let turn = (beats + u64::from(self.id.process)).checked_rem(others.len() as u64);
                let other = turn.map(|turn| &others[turn as usize]);
                if let Some((box_id, link)) = other {
                    self.publish(place(self.id, *box_id, BOARDS, beats), (**link).as_ref());
                }
            }
            self.log_change();
            beats += 1;
            self.rest().await;
        }
    }

    /// Waits for the next beat, or until the wall clock is seen to jump.
    async fn rest(&self) {
        let doubts_wall = || self.keeper.borrow().doubts_wall(self.own());
        let had_doubt = doubts_wall();
        let jump = async {
            while had_doubt || !doubts_wall() {
                self.doubted.next().await;
            }
        };
        self.host.timeout(self.config.beat, jump).await;
    }

    #[expect(clippy::disallowed_methods, reason = "this is where the wall clock is checked")]
    fn own(&self) -> Own {
        let split = |us: u64| ((us / 1000) as i64, (us % 1000) as u16);
        let steady = || split(self.host.since_boot().as_micros() as u64);
        let (mut before_ms, _) = steady();
        // A pause between the two clocks would look like a step.
        loop {
            let ((unix_ms, wall_rest_us), (after_ms, steady_rest_us)) =
                (split(self.host.unix_us()), steady());
            if after_ms - std::mem::replace(&mut before_ms, after_ms) <= 1 {
                return Own {
                    steady_ms: after_ms,
                    wall_ms: unix_ms - after_ms,
                    steady_rest_us,
                    wall_rest_us,
                };
            }
        }
    }

    fn publish(&self, place: usize, link: &Link) {
        let own = self.own();
        let unix_ms = |clock_ms: i64| (own.steady_ms + clock_ms) as u64;
        let reading = ClockReading {
            id: self.id,
            unix_ms: unix_ms(own.wall_ms),
            kept_ms: self.keeper.borrow().vouched_ms(own).map(unix_ms),
            is_vague: self.now().is_vague(),
            booted_s: booted_s(own, self.config),
        };
        link.write(Scratch::of(link.greeting()).clock(place), &reading.encode(), Flush::No);
    }

    async fn check(&self, boards: &[(BoxId, &Link)], looks: &RefCell<BTreeMap<BoxId, Look>>) {
        let (began, alarms) = (self.own(), self.alarms.get());
        let [votes, uncounted] = [const { RefCell::new(None::<Votes>) }; 2];
        let seen = RefCell::new(Vec::new());
        let read = async |&(box_id, link): &(BoxId, &Link)| {
            let asked_at = self.own();
            let table = read_table(link).await?;
            let own = self.own();
            self.remember(table.iter().flatten().copied(), own);
            seen.borrow_mut().extend(table.iter().flatten().map(|&reading| (reading, own)));
            let before = looks.borrow_mut().insert(box_id, Look { asked_at, table: table.clone() })?;
            // After a pause, a reading that has changed may be old all the same. A step may be a pause, too.
            let keeper = self.keeper.borrow();
            let counts = keeper.agree(before.asked_at.steady_ms, own.steady_ms)
                && keeper.agree(before.asked_at.wall_ms, own.wall_ms);
            let mut votes = if counts { votes.borrow_mut() } else { uncounted.borrow_mut() };
            let votes = votes.get_or_insert_default();
            let fresh =
                table.iter().zip(&before.table).filter(|(new, old)| new != old).flat_map(|(new, _)| new);
            for reading in fresh.filter(|reading| reading.id != self.id && !reading.is_reminder()) {
                let clock_ms = |unix_ms: u64| unix_ms as i64 - own.steady_ms;
                let vote =
                    Vote { wall_ms: clock_ms(reading.unix_ms), kept_ms: reading.kept_ms.map(clock_ms) };
                if votes.get(&voter(reading.id)).is_none_or(|other| other.wall_ms < vote.wall_ms) {
                    votes.insert(voter(reading.id), vote);
                }
            }
            Some(())
        };
        self.host.timeout(self.config.beat * 2, join_all(boards.iter().map(read))).await;

        self.keeper.borrow_mut().is_synchronised = self.host.is_synchronised();
        self.note_latest(&seen.take());
        // Votes from before a pause say nothing of the time after it.
        let (own, mut keeper) = (self.own(), self.keeper.borrow_mut());
        if let Some(votes) = votes.take()
            && keeper.agree(began.wall_ms, own.wall_ms)
            && alarms == self.alarms.get()
        {
            keeper.count(&votes, own);
        } else if let Some(votes) = uncounted.take() {
            keeper.note_uncounted(&votes, own);
        }
    }

    /// Notes a table that has just been read.
    pub(crate) fn note_table(&self, table: &[u8]) {
        self.remember(readings(table).flatten(), self.own());
    }

    fn remember(&self, readings: impl Iterator<Item = ClockReading>, own: Own) {
        let mut keeper = self.keeper.borrow_mut();
        for (reading, kept_ms) in readings.filter_map(|reading| Some((reading, reading.kept_ms?))) {
            let (id, theirs_ms) = (voter(reading.id), kept_ms as i64 - own.steady_ms);
            if !reading.is_reminder() {
                keeper.see(id, theirs_ms, own);
            }
            let is_alarming = keeper.remember(id, theirs_ms, own);
            self.alarms.update(|alarms| alarms + u64::from(is_alarming));
        }
    }

    /// Notes the latest kept time among some readings, which may be old. It can spare a new node the wait for votes.
    fn note_latest(&self, seen: &[(ClockReading, Own)]) {
        let Some(&(latest, own)) = seen.iter().max_by_key(|(reading, _)| reading.kept_ms) else { return };
        let Some(latest_ms) = latest.kept_ms.map(|kept_ms| kept_ms as i64) else { return };
        let mut keeper = self.keeper.borrow_mut();
        // A fast clock cannot match a reading from the past.
        let matches = keeper.agree(latest_ms, own.steady_ms + own.wall_ms);
        // This very clock was right then, and has not been set since. Another machine may have stopped a moment later.
        let booted_s = booted_s(own, self.config);
        let is_same_clock = |(reading, _): &(ClockReading, Own)| {
            let was_right =
                |kept_ms| keeper.agree(kept_ms, latest_ms) && keeper.agree(kept_ms, reading.unix_ms as i64);
            let mut near = booted_s.saturating_sub(1)..=booted_s + 1;
            let is_own = match reading.as_reminder() {
                Some(reminder) => near.any(|it| Reminder::mark(self.id.machine, it) == reminder.clock_mark),
                None => reading.id.machine == self.id.machine && near.contains(&reading.booted_s),
            };
            is_own && reading.kept_ms.is_some_and(|kept_ms| was_right(kept_ms as i64)) && !reading.is_vague
        };
        // No other machine will come to confirm this one, and its host does.
        let is_sole = keeper.is_synchronised && latest.as_reminder().is_some_and(|it| it.is_sole_machine);
        if !latest.is_vague && (matches || is_sole || seen.iter().any(is_same_clock)) {
            keeper.trust_wall(own);
        }
    }

    fn log_change(&self) {
        let (disagrees, now) = (self.disagrees(), self.now());
        if self.logged.replace((disagrees, now.is_vague())) == (disagrees, now.is_vague()) {
            return;
        }
        let own = self.own();
        let add_ms = |unix_ms: u64| unix_ms as i64 - own.steady_ms - own.wall_ms;
        if disagrees {
            tracing::warn!(
                add_least_ms = add_ms(now.earliest_ms()),
                add_most_ms = add_ms(now.unix_ms()),
                is_in_doubt = now.is_vague(),
                "this node's clock disagrees with the pool's other nodes, and expires no key early; check NTP"
            );
        } else {
            tracing::info!("this node's clock no longer disagrees with the pool's other nodes");
        }
    }
}

#[cfg(test)]
mod tests;
