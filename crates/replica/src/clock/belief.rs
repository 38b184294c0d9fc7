//! What a node concludes from its own clocks and from the others' readings. There is no I/O here.
//!
//! A node **keeps** the pool's time on its clock since boot, which nobody sets. So no step of a wall clock, however
//! small, moves it. Only a lasting majority of at least two machines does. Every clock in this file is given as its
//! distance from that steady clock, in milliseconds, and so stands still while it runs true.

use std::collections::{BTreeMap, BTreeSet};

use fabric::ClockId;

use super::PoolTime;

/// A node follows a new majority, its first too, only once this many checks in a row have found it, and forgets a tie
/// as slowly. One check can miss voters, or count the last reading of a node that has died.
pub const CHECKS_REMEMBERED: usize = 4;
/// This many clocks, a node's own among them, confirm it at once if it has never heard one that disagrees.
const UNANIMOUS_VOTES_MIN: usize = 3;
/// A new server that has heard nobody in this many checks takes itself to be the only node.
const CHECKS_UNTIL_ALONE: u32 = 2;
/// A new node that no other machine confirms doubts its clock for as long as that is off, and at most this long.
const PROBATION_MS_MAX: i64 = 600_000;
/// The time that is kept moves towards a wall clock that agrees with it by one part in this many. Quartz drifts less.
const SLEW_DIVISOR: i64 = 1000;
/// Two clocks cannot be read at one instant.
const JITTER_MS: i64 = 10;
/// So many silent voters are remembered. In a large pool each check hears others, who must be able to outvote them.
const BACKERS_MAX: usize = 8;
/// So many nodes are remembered to have kept a wrong time. One that is forgotten must be refuted again.
const REFUTED_MAX: usize = 256;

/// A live process's clocks.
#[derive(Clone, Copy, Debug)]
pub struct Vote {
    pub wall_ms: i64,
    pub kept_ms: Option<i64>,
}

pub type Votes = BTreeMap<ClockId, Vote>;
type Walls = BTreeMap<ClockId, i64>;

/// This node's clocks at one instant.
#[derive(Clone, Copy, Debug)]
pub struct Own {
    pub steady_ms: i64,
    pub wall_ms: i64,
}

/// The earliest and the latest of some clocks.
#[derive(Clone, Copy, Debug)]
struct Span {
    least_ms: i64,
    most_ms: i64,
}

impl Span {
    fn of(clocks: impl IntoIterator<Item = i64>) -> Option<Span> {
        clocks.into_iter().fold(None, |span, ms| Some(span.unwrap_or(Span::at(ms)).and([ms])))
    }

    fn at(ms: i64) -> Span {
        Span { least_ms: ms, most_ms: ms }
    }

    fn and(self, clocks: impl IntoIterator<Item = i64>) -> Span {
        let widen = |span: Span, ms| Span { least_ms: span.least_ms.min(ms), most_ms: span.most_ms.max(ms) };
        clocks.into_iter().fold(self, widen)
    }
}

fn ends(span: Option<Span>) -> impl Iterator<Item = i64> {
    span.into_iter().flat_map(|span| [span.least_ms, span.most_ms])
}

pub struct Belief {
    id: ClockId,
    tolerance_ms: i64,
    /// Until then nothing expires.
    pub is_checked: bool,
    /// The pool's time. A new node has none.
    kept_ms: Option<i64>,
    slewed_at_ms: i64,
    /// This node's wall clock, when the others last backed the kept time. Any other that disagrees may be right: the
    /// steady clock may have stood still, as in a virtual machine that was paused.
    outvoted_ms: Option<i64>,
    /// Those who last backed the kept time. Silence is no evidence, so they go on voting for it.
    backers: Vec<ClockId>,
    /// Other times by which the pool's deadlines may have been set.
    doubts: Option<Span>,
    /// The wall clocks in a tie. One may be right, but the pool's deadlines were not set by it.
    rivals: Option<Span>,
    /// The latest time that the boxes remember the pool to have kept.
    remembered_ms: Option<i64>,
    /// The nodes that have kept a later time than this one, whose clocks may all have stood still.
    ahead: BTreeMap<ClockId, i64>,
    /// Those whose later time was wrong. Their readings stay on the boxes, and must not hide the others'.
    refuted: BTreeSet<ClockId>,
    /// For a new node: the clock that is on probation, and since when it has heard none that disagrees with it.
    unopposed: Option<(i64, i64)>,
    /// This node's wall clock when it first saw a time on the boxes. A step counts from then on.
    first_wall_ms: Option<i64>,
    /// What that clock was last set to, and how many checks in a row have found it there.
    set_to: Option<(i64, usize)>,
    /// It has heard a node on another machine.
    pub has_heard_strangers: bool,
    /// The last majority that was not for the kept time, and how many checks in a row have found it.
    streak: Option<(i64, usize)>,
    calm_checks: usize,
    lonely_checks: u32,
}

fn machines<'a>(ids: impl IntoIterator<Item = &'a ClockId>) -> usize {
    BTreeSet::from_iter(ids.into_iter().map(|id| id.machine)).len()
}

impl Belief {
    pub fn new(id: ClockId, tolerance_ms: i64) -> Belief {
        Belief {
            id,
            tolerance_ms,
            is_checked: false,
            kept_ms: None,
            slewed_at_ms: 0,
            outvoted_ms: None,
            backers: Vec::new(),
            doubts: None,
            rivals: None,
            remembered_ms: None,
            ahead: BTreeMap::new(),
            refuted: BTreeSet::new(),
            unopposed: None,
            first_wall_ms: None,
            set_to: None,
            has_heard_strangers: false,
            streak: None,
            calm_checks: 0,
            lonely_checks: 0,
        }
    }

    pub fn agree(&self, one_ms: i64, other_ms: i64) -> bool {
        (one_ms - other_ms).abs() <= self.tolerance_ms
    }

    pub fn kept_ms(&self, own: Own) -> Option<i64> {
        self.kept_ms
            .map(|kept_ms| if (kept_ms - own.wall_ms).abs() <= JITTER_MS { own.wall_ms } else { kept_ms })
    }

    /// The time for others to go by. A node that may be behind has none.
    pub fn vouched_ms(&self, own: Own) -> Option<i64> {
        self.kept_ms(own).filter(|_| self.ahead.is_empty())
    }

    /// Whether the wall clock has left the kept time, and the others have not yet said which of the two is right.
    pub fn doubts_wall(&self, own: Own) -> bool {
        let explains = |clock_ms| self.agree(clock_ms, own.wall_ms);
        self.kept_ms.is_some_and(|kept_ms| !explains(kept_ms)) && !self.outvoted_ms.is_some_and(explains)
    }

    pub fn time(&self, own: Own) -> PoolTime {
        let also_ms = match self.kept_ms {
            Some(_) => self.doubts_wall(own).then_some(own.wall_ms),
            None => self.remembered_ms.filter(|&remembered_ms| !self.agree(remembered_ms, own.wall_ms)),
        };
        let on_probation = self.on_probation().filter(|_| self.kept_ms.is_none());
        let also_ms = also_ms.into_iter().chain(on_probation.filter(|&ms| !self.agree(ms, own.wall_ms)));
        let used = Span::at(self.kept_ms(own).unwrap_or(own.wall_ms)).and(also_ms).and(ends(self.doubts));
        // A wall clock that is known to be wrong may still have counted a pause.
        let moved_ms = self.kept_ms.zip(self.outvoted_ms).filter(|_| self.doubts_wall(own));
        let moved_ms = moved_ms.map(|(kept_ms, outvoted_ms)| kept_ms + own.wall_ms - outvoted_ms);
        let used = used.and(moved_ms).and(self.ahead.values().copied());
        let all = used.and(ends(self.rivals));
        let is_vague = !self.agree(all.least_ms, all.most_ms);
        let unix_ms = |clock_ms: i64| (own.steady_ms + clock_ms).max(0) as u64;
        PoolTime {
            earliest_ms: if self.is_checked { unix_ms(all.least_ms) } else { 0 },
            // A reading may be old, so one that is ahead does not say by how much this node is behind.
            served_after_ms: if self.ahead.is_empty() { unix_ms(used.most_ms) } else { u64::MAX },
            told_ms: unix_ms(if is_vague {
                own.wall_ms.clamp(used.most_ms, all.most_ms)
            } else {
                all.most_ms
            }),
            latest_ms: unix_ms(all.most_ms),
            is_vague,
        }
    }

    /// For a new node: its machine's clock, as it was before any step that is still doubted.
    fn on_probation(&self) -> Option<i64> {
        self.unopposed.map(|(clock_ms, _)| clock_ms).or(self.first_wall_ms)
    }

    fn is_set(&self, clock_ms: i64) -> bool {
        self.on_probation().is_some_and(|before_ms| !self.agree(before_ms, clock_ms))
    }

    pub fn disagrees(&self, own: Own) -> bool {
        self.time(own).is_vague || self.kept_ms.is_some_and(|kept_ms| !self.agree(kept_ms, own.wall_ms))
    }

    /// Notes a kept time that is on a box. It may be old, so it shows only that the pool has got that far.
    ///
    /// Returns whether that is news, and further than this node has got: all its clocks may have stood still.
    pub fn remember(&mut self, id: ClockId, theirs_ms: i64, own: Own) -> bool {
        self.first_wall_ms.get_or_insert(own.wall_ms);
        self.remembered_ms = self.remembered_ms.max(Some(theirs_ms));
        let is_beyond = theirs_ms > self.kept_ms.unwrap_or(own.wall_ms) + self.tolerance_ms;
        if !is_beyond || self.refuted.contains(&id) {
            return false;
        }
        let is_news = !self.ahead.contains_key(&id) && self.kept_ms.is_some();
        self.ahead.entry(id).and_modify(|ms| *ms = theirs_ms.max(*ms)).or_insert(theirs_ms);
        if is_news {
            self.calm_checks = 0;
        }
        is_news
    }

    /// Stops doubting the kept time for the sake of some nodes. Those that are still beyond it were wrong.
    fn dismiss(&mut self, kept_ms: i64, is_dismissed: impl Fn(&ClockId) -> bool) {
        let dismissed = self.ahead.extract_if(.., |id, _| is_dismissed(id));
        self.refuted.extend(dismissed.filter(|&(_, ms)| ms > kept_ms + self.tolerance_ms).map(|(id, _)| id));
        while self.refuted.len() > REFUTED_MAX {
            self.refuted.pop_first();
        }
    }

    /// For a new node whose wall clock has been shown to be the pool's time.
    pub fn trust_wall(&mut self, own: Own) {
        if !self.is_checked && self.doubts.is_none() && !self.is_set(own.wall_ms) {
            self.keep(own.wall_ms, own);
        }
    }

    /// Lets a new node that has listened, and heard nobody, go on by itself.
    pub fn go_on_if_alone(&mut self, own: Own) {
        if !self.is_checked && self.lonely_checks >= CHECKS_UNTIL_ALONE {
            self.is_checked = true;
            self.keep_after_probation(own.wall_ms, own);
        }
    }

    /// One check. `others` are the votes of the other processes.
    pub fn count(&mut self, others: &Votes, own: Own) {
        let mut walls: Walls = others.iter().map(|(&id, vote)| (id, vote.wall_ms)).collect();
        walls.insert(self.id, own.wall_ms);
        self.has_heard_strangers |= machines(walls.keys()) > 1;
        self.lonely_checks = self.lonely_checks.saturating_add(others.is_empty().into());
        let kept = Span::of(others.values().filter_map(|vote| vote.kept_ms));
        if let (None, Some(kept)) = (self.kept_ms, kept)
            && self.agree(kept.least_ms, kept.most_ms)
        {
            // The pool's deadlines were set by that time, right or wrong.
            self.backers.clear();
            self.keep(if self.agree(kept.most_ms, own.wall_ms) { own.wall_ms } else { kept.most_ms }, own);
        }
        match self.kept_ms {
            Some(_) => self.review(&walls, kept, own),
            None => self.find_first_time(&walls, kept, own),
        }
    }

    fn keep(&mut self, kept_ms: i64, own: Own) {
        (self.is_checked, self.kept_ms, self.slewed_at_ms) = (true, Some(kept_ms), own.steady_ms);
        (self.outvoted_ms, self.doubts, self.rivals, self.streak) = (Some(own.wall_ms), None, None, None);
        self.dismiss(kept_ms, |_| true);
    }

    fn note_backers(&mut self, side: &Walls) {
        self.backers = side.keys().copied().filter(|&id| id != self.id).take(BACKERS_MAX).collect();
    }

    /// Judges the kept time. `others_keep` are the times that the voters keep.
    fn review(&mut self, walls: &Walls, others_keep: Option<Span>, own: Own) {
        let kept_ms = self.slew(own);
        let live = self.majority(walls, kept_ms).filter(|_| walls.len() > 1);
        if let Some(side) = live.filter(|side| self.is_for(side, kept_ms)) {
            self.note_backers(&side);
            self.outvoted_ms = Some(own.wall_ms);
            let theirs_ms = self.middle(&side);
            if machines(side.keys()) > 1 {
                let is_wall_closer = (own.wall_ms - theirs_ms).abs() < (kept_ms - theirs_ms).abs();
                let wall_ms = (is_wall_closer && side.contains_key(&self.id)).then_some(own.wall_ms);
                self.keep(wall_ms.unwrap_or(kept_ms), own);
            }
            return self.calm_down(kept_ms);
        }
        let mut with_silent = walls.clone();
        let is_heard = |backer: &ClockId| walls.keys().any(|id| id.machine == backer.machine);
        let silent = self.backers.iter().filter(|backer| !(self.has_heard_strangers && is_heard(backer)));
        silent.for_each(|&backer| _ = with_silent.entry(backer).or_insert(kept_ms));
        let may_be_late =
            self.agree(own.wall_ms, kept_ms) && walls.values().all(|&ms| ms <= kept_ms + self.tolerance_ms);
        match self.majority(&with_silent, kept_ms) {
            Some(side) if self.is_for(&side, kept_ms) => self.calm_down(kept_ms),
            // A reading that was held up on its way looks like a slow clock, but only once.
            _ if may_be_late && self.calm_checks >= CHECKS_REMEMBERED => self.calm_checks = 0,
            Some(side) => {
                let theirs_ms = self.time_of(&side, own);
                (self.doubts, self.calm_checks) = (Some(Span::at(theirs_ms)), 0);
                // The processes of one machine share a clock, and cannot confirm it to each other.
                if self.lasts(theirs_ms) && machines(side.keys()) > 1 {
                    self.keep(theirs_ms, own);
                    self.note_backers(&side);
                }
            }
            None => {
                let other_times = ends(others_keep).filter(|&theirs_ms| !self.agree(theirs_ms, kept_ms));
                self.doubts = Span::of(other_times).or(self.doubts);
                self.rivals = Span::of(walls.values().copied());
                (self.streak, self.calm_checks) = (None, 0);
            }
        }
    }

    /// Follows a wall clock that agrees, slowly. Returns the kept time.
    fn slew(&mut self, own: Own) -> i64 {
        let kept_ms = self.kept_ms.expect("it keeps a time");
        let allowed_ms = (own.steady_ms - self.slewed_at_ms).max(0) / SLEW_DIVISOR;
        self.slewed_at_ms += allowed_ms * SLEW_DIVISOR;
        let gap_ms = if self.agree(kept_ms, own.wall_ms) { own.wall_ms - kept_ms } else { 0 };
        *self.kept_ms.insert(kept_ms + gap_ms.clamp(-allowed_ms, allowed_ms))
    }

    /// For a check that has found nothing against the kept time.
    fn calm_down(&mut self, kept_ms: i64) {
        (self.streak, self.calm_checks) = (None, self.calm_checks.saturating_add(1));
        if self.calm_checks >= CHECKS_REMEMBERED {
            (self.doubts, self.rivals) = (None, None);
            // Only a second machine can show that this one has not stood still while another ran.
            let machine = self.id.machine;
            self.dismiss(kept_ms, |id| id.machine == machine);
        }
    }

    /// A check by a node that has no time to keep yet. It covers every clock that it has heard.
    fn find_first_time(&mut self, walls: &Walls, others_keep: Option<Span>, own: Own) {
        let heard = walls.values().copied().chain(ends(others_keep));
        let dissent = Span::of(heard.filter(|&theirs_ms| !self.agree(theirs_ms, own.wall_ms)));
        self.doubts = Span::of(ends(self.doubts).chain(ends(dissent)));
        if walls.len() < 2 {
            // A mender never gets here by itself, so it expires no key on its own word.
            if self.is_checked {
                self.keep_after_probation(own.wall_ms, own);
            }
            return;
        }
        let Some(side) = self.majority(walls, own.wall_ms) else {
            // A new node waits for a majority that will soon settle a dispute. A tie may last for ever.
            (self.is_checked, self.streak, self.unopposed) = (true, None, None);
            return;
        };
        let theirs_ms = self.time_of(&side, own);
        let is_unanimous = self.doubts.is_none() && walls.len() >= UNANIMOUS_VOTES_MIN;
        let is_settled = self.lasts(theirs_ms) || is_unanimous;
        self.is_checked |= is_settled || self.doubts.is_none();
        self.note_backers(&side);
        if is_settled && machines(side.keys()) > 1 {
            self.keep(theirs_ms, own);
        } else if is_settled {
            self.doubts.take_if(|_| !self.has_heard_strangers);
            self.keep_after_probation(theirs_ms, own);
        }
    }

    /// Takes one machine's word for the time. That it is wrong cannot be told from that the pool has stood still for a
    /// while, so no wait would be long enough. This one lets the other machines come back, or an operator look.
    fn keep_after_probation(&mut self, clock_ms: i64, own: Own) {
        let all = Span::at(clock_ms).and(self.remembered_ms).and(ends(self.doubts));
        // A clock that has been set has served none of its probation. It may match an old reading by chance, so others who
        // are just coming back get a few checks to be heard.
        let before = self.set_to.take().filter(|&(before_ms, _)| self.agree(before_ms, clock_ms));
        if self.is_set(clock_ms) {
            let (set_to_ms, checks) = before.unwrap_or((clock_ms, 0));
            if checks + 1 < CHECKS_REMEMBERED {
                self.set_to = Some((set_to_ms, checks + 1));
                return;
            }
            self.unopposed = None;
        }
        let waited_ms = own.steady_ms - self.unopposed.get_or_insert((clock_ms, own.steady_ms)).1;
        let gap_ms = all.most_ms - all.least_ms;
        if gap_ms <= self.tolerance_ms || waited_ms >= gap_ms.min(PROBATION_MS_MAX) {
            self.keep(clock_ms, own);
        }
    }

    /// Notes a majority, and returns whether enough checks in a row have found it.
    fn lasts(&mut self, theirs_ms: i64) -> bool {
        let before = self.streak.filter(|&(before_ms, _)| self.agree(before_ms, theirs_ms));
        let checks = before.map_or(1, |(_, checks)| checks.saturating_add(1));
        self.streak = Some((theirs_ms, checks));
        checks >= CHECKS_REMEMBERED
    }

    /// The votes for a clock that more machines agree with than disagree, `preferred_ms` if that will do. Processes
    /// count only where all are on one machine.
    fn majority(&self, walls: &Walls, preferred_ms: i64) -> Option<Walls> {
        let is_one_machine = machines(walls.keys()) < 2;
        let weight = |side: &Walls| if is_one_machine { side.len() } else { machines(side.keys()) };
        std::iter::once(preferred_ms).chain(walls.values().copied()).find_map(|candidate_ms| {
            let (side, others): (Walls, Walls) =
                walls.iter().partition(|&(_, &wall_ms)| self.agree(wall_ms, candidate_ms));
            (weight(&side) > weight(&others)).then_some(side)
        })
    }

    fn is_for(&self, side: &Walls, clock_ms: i64) -> bool {
        side.values().all(|&wall_ms| self.agree(wall_ms, clock_ms))
    }

    /// The median of the other machines on a side, or failing those, of the other processes.
    fn middle(&self, side: &Walls) -> i64 {
        let strangers = side.iter().filter(|(id, _)| id.machine != self.id.machine);
        let by_machine = BTreeMap::from_iter(strangers.map(|(id, &wall_ms)| (id.machine, wall_ms)));
        let mut walls = Vec::from_iter(by_machine.into_values());
        if walls.is_empty() {
            let others = side.iter().filter(|&(&id, _)| id != self.id || side.len() == 1);
            walls.extend(others.map(|(_, &wall_ms)| wall_ms));
        }
        walls.sort_unstable();
        walls[walls.len() / 2]
    }

    /// Another's reading is a little old, so a node on that side takes its own.
    fn time_of(&self, side: &Walls, own: Own) -> i64 {
        let theirs_ms = self.middle(side);
        if self.agree(theirs_ms, own.wall_ms) { own.wall_ms } else { theirs_ms }
    }
}
