//! Which clocks may be right, by a node's own and by the others' readings.
//!
//! A node **keeps** the pool's time on its clock since boot, which nobody sets. So no step of a wall clock, however
//! small, moves it. Only a lasting majority of at least two machines does, or the end of a probation.

use std::collections::{BTreeMap, BTreeSet};

use super::probation::{PROBATION_MS_MAX, Probation, Standing, Terms};
use super::votes::{Span, Voter, Votes, Walls, ends, machines, majority, middle};
use super::{CHECKS_REMEMBERED, Own, PoolTime};

/// This many clocks, a node's own among them, confirm it at once if it has never heard one that disagrees.
const UNANIMOUS_VOTES_MIN: usize = 3;
/// A new server that has heard nobody in this many checks takes itself to be the only node.
const CHECKS_UNTIL_ALONE: u32 = 2;
/// The time that is kept moves towards a wall clock that agrees with it by one part in this many. Quartz drifts less.
const SLEW_DIVISOR: i64 = 1000;
/// Two clocks cannot be read at one instant.
const JITTER_MS: i64 = 10;
/// So many silent voters are remembered. In a large pool each check hears others, who must be able to outvote them.
const BACKERS_MAX: usize = 8;
/// So many nodes are remembered to have kept a wrong time. One that is forgotten must be refuted again.
const REFUTED_MAX: usize = 256;

/// One node's knowledge of the time.
pub struct Timekeeper {
    id: Voter,
    tolerance_ms: i64,
    /// Until then nothing expires.
    pub is_checked: bool,
    /// The pool's time. A new node has none.
    kept_ms: Option<i64>,
    slewed_at_ms: i64,
    /// This node's wall clock, when the others last backed the kept time. Any other that disagrees may be right: the
    /// steady clock may have stood still, as in a virtual machine that was paused.
    outvoted_ms: Option<i64>,
    /// This node's wall clock at its last check.
    counted_ms: Option<i64>,
    /// How many checks in a row could not be counted, and found most clocks for the kept time.
    opposed_checks: usize,
    /// Those who last backed the kept time. Silence is no evidence, so they go on voting for it.
    backers: Vec<Voter>,
    /// Other times by which the pool's deadlines may have been set.
    doubts: Option<Span>,
    /// The wall clocks in a tie. One may be right, but the pool's deadlines were not set by it.
    rivals: Option<Span>,
    /// The latest time that the boxes remember the pool to have kept.
    remembered_ms: Option<i64>,
    /// The nodes that have kept a later time than this one, whose clocks may all have stood still.
    ahead: BTreeMap<Voter, i64>,
    /// Those whose later time was wrong. Their readings stay on the boxes, and must not hide the others'.
    refuted: BTreeSet<Voter>,
    /// A later time has just been seen, in a reading that may be far older than the next check's.
    is_alarmed: bool,
    /// The later time that this node has given up, and until when readings of it may still come.
    former: Option<(i64, i64)>,
    /// The wall clocks that lost when a tie was ended.
    overruled: Vec<i64>,
    probation: Option<Probation>,
    /// The clock on probation, once callers may be told its time.
    told_ms: Option<i64>,
    /// The host says that its wall clock is set by a time service.
    pub is_synchronised: bool,
    /// This node's wall clock when it first saw a time on the boxes. A step counts from then on.
    first_wall_ms: Option<i64>,
    /// It has heard a node on another machine.
    has_heard_strangers: bool,
    /// It has seen a recent reading of one, which it does before it can count a vote.
    has_seen_strangers: bool,
    /// The last majority that was not for the kept time, and how many checks in a row have found it.
    streak: Option<(i64, usize)>,
    calm_checks: usize,
    lonely_checks: u32,
}

impl Timekeeper {
    /// For the process `id`, which knows nothing yet.
    pub fn new(id: Voter, tolerance_ms: i64) -> Timekeeper {
        Timekeeper {
            id,
            tolerance_ms,
            is_checked: false,
            kept_ms: None,
            slewed_at_ms: 0,
            outvoted_ms: None,
            counted_ms: None,
            opposed_checks: 0,
            backers: Vec::new(),
            doubts: None,
            rivals: None,
            remembered_ms: None,
            ahead: BTreeMap::new(),
            refuted: BTreeSet::new(),
            is_alarmed: false,
            former: None,
            overruled: Vec::new(),
            probation: None,
            told_ms: None,
            is_synchronised: false,
            first_wall_ms: None,
            has_heard_strangers: false,
            has_seen_strangers: false,
            streak: None,
            calm_checks: 0,
            lonely_checks: 0,
        }
    }

    /// Whether two clocks are within the tolerance.
    pub fn agree(&self, one_ms: i64, other_ms: i64) -> bool {
        (one_ms - other_ms).abs() <= self.tolerance_ms
    }

    /// The pool's time, unless this node is too new to have one.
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

    /// The clocks by which the pool's deadlines may have been set, but for those that are `ahead`.
    fn used(&self, own: Own) -> Span {
        let also_ms = match self.kept_ms {
            Some(_) => self.doubts_wall(own).then_some(own.wall_ms),
            None => {
                self.remembered_ms.filter(|&remembered_ms| remembered_ms + self.tolerance_ms < own.wall_ms)
            }
        };
        // A new node whose clock has just been set cannot rule out the one that it began with either.
        let before_ms =
            self.on_probation().filter(|&ms| self.kept_ms.is_none() && !self.agree(ms, own.wall_ms));
        let also_ms = also_ms.into_iter().chain(before_ms).chain(before_ms.and(self.first_wall_ms));
        let used = Span::at(self.kept_ms(own).unwrap_or(own.wall_ms)).and(also_ms).and(ends(self.doubts));
        // A wall clock that is known to be wrong may still have counted a pause.
        let moved_ms = self.kept_ms.zip(self.outvoted_ms).filter(|_| self.doubts_wall(own));
        let moved_ms = moved_ms.map(|(kept_ms, outvoted_ms)| kept_ms + own.wall_ms - outvoted_ms);
        used.and(moved_ms)
    }

    /// The interval over all clocks that may be right.
    pub fn time(&self, own: Own) -> PoolTime {
        let used = self.used(own);
        let heard = used.and(ends(self.rivals));
        let ahead_ms = self.ahead.values().copied().max();
        // A reading may be old, so one that is ahead does not say by how much this node is behind. No deadline is safe to
        // serve, and a new one allows for a reading that is as old as its lead.
        let lead_ms = ahead_ms.map(|ms| ms - heard.most_ms).filter(|&lead_ms| lead_ms > self.tolerance_ms);
        let allowance_ms = lead_ms.map_or(0, |lead_ms| lead_ms.min(PROBATION_MS_MAX));
        let is_told = |clock_ms| self.told_ms.is_some_and(|told_ms| self.agree(told_ms, clock_ms));
        let may_be_behind = ahead_ms.is_some_and(|ahead_ms| !is_told(ahead_ms));
        let all = heard.and(ahead_ms.map(|ms| ms + allowance_ms));
        let is_vague = all.width_ms() > self.tolerance_ms;
        let is_bounded = (!self.is_alarmed || allowance_ms == 0) && !(is_vague && self.awaits_verdict(own));
        let unix_ms = |clock_ms: i64| (own.steady_ms + clock_ms).max(0) as u64;
        // The microseconds must start again just when the millisecond changes.
        let rest_us = if all.most_ms == own.wall_ms { own.wall_rest_us } else { own.steady_rest_us };
        PoolTime {
            earliest_ms: if self.is_checked { unix_ms(all.least_ms) } else { 0 },
            served_after_ms: if may_be_behind { u64::MAX } else { unix_ms(used.and(ahead_ms).most_ms) },
            latest_ms: unix_ms(all.most_ms),
            told_us: unix_ms(all.most_ms).saturating_mul(1000).saturating_add(rest_us.into()),
            tolerance_ms: self.tolerance_ms as u64,
            is_vague,
            is_bounded,
            is_told: !is_vague || is_told(all.most_ms),
        }
    }

    /// Whether the wall clock has stepped forward since the last check, and others are there to outvote it at the next.
    fn awaits_verdict(&self, own: Own) -> bool {
        let mut strangers = self.backers.iter().map(|id| id.machine).filter(|&it| it != self.id.machine);
        let has_judges = strangers.next().is_some_and(|first| strangers.any(|other| other != first));
        // Those that share this clock may have left the first check's readings before the step.
        let is_opposed = self.opposed_checks > 1;
        self.doubts_wall(own)
            && self.counted_ms.is_some_and(|counted_ms| own.wall_ms > counted_ms + self.tolerance_ms)
            && (has_judges || is_opposed)
    }

    /// Whether the next few checks may end a doubt, so that a call had better wait for them.
    pub fn awaits_votes(&self) -> bool {
        self.has_heard_strangers || self.kept_ms.is_none() || self.is_alarmed || self.doubts.is_none()
    }

    /// For a new node: its machine's clock, as it was before any step that is still doubted.
    fn on_probation(&self) -> Option<i64> {
        self.probation.map(|probation| probation.clock_ms).or(self.first_wall_ms)
    }

    fn is_set(&self, clock_ms: i64) -> bool {
        self.on_probation().is_some_and(|before_ms| !self.agree(before_ms, clock_ms))
    }

    /// Whether the time is in doubt, or this node's wall clock is being corrected.
    pub fn disagrees(&self, own: Own) -> bool {
        self.time(own).is_vague || self.kept_ms.is_some_and(|kept_ms| !self.agree(kept_ms, own.wall_ms))
    }

    /// Notes a node's kept time that is on a box. An old one may be this machine's, from before a reboot.
    pub fn see(&mut self, id: Voter, theirs_ms: i64, own: Own) {
        let is_recent = self.agree(theirs_ms, self.kept_ms.unwrap_or(own.wall_ms));
        self.has_seen_strangers |= is_recent && id.machine != self.id.machine;
    }

    /// Whether nothing has shown that the pool has another machine.
    pub fn is_sole_machine(&self) -> bool {
        !self.has_heard_strangers && !self.has_seen_strangers
    }

    /// Notes a kept time that is on a box. It may be old, so it shows only that the pool has got that far.
    ///
    /// Returns whether that is news, and further than this node has got: all its clocks may have stood still.
    pub fn remember(&mut self, id: Voter, theirs_ms: i64, own: Own) -> bool {
        self.first_wall_ms.get_or_insert(own.wall_ms);
        self.remembered_ms = self.remembered_ms.max(Some(theirs_ms));
        let is_beyond = theirs_ms > self.kept_ms.unwrap_or(own.wall_ms) + self.tolerance_ms;
        let is_former = self.former.is_some_and(|(former_ms, until_ms)| {
            own.steady_ms < until_ms && theirs_ms <= former_ms + self.tolerance_ms
        });
        if !is_beyond || is_former || self.refuted.contains(&id) {
            return false;
        }
        let is_news = !self.ahead.contains_key(&id) && self.kept_ms.is_some();
        self.ahead.entry(id).and_modify(|ms| *ms = theirs_ms.max(*ms)).or_insert(theirs_ms);
        if is_news {
            (self.calm_checks, self.is_alarmed) = (0, true);
        }
        is_news
    }

    /// Stops doubting the kept time for the sake of some nodes. Those that are still beyond it were wrong.
    fn dismiss(&mut self, kept_ms: i64, is_dismissed: impl Fn(&Voter) -> bool) {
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

    fn walls(&self, others: &Votes, own: Own) -> Walls {
        others.iter().map(|(&id, vote)| (id, vote.wall_ms)).chain([(self.id, own.wall_ms)]).collect()
    }

    /// A check whose votes cannot be counted, for they may be from before a pause. A clock that keeps stepping has no others.
    pub fn note_uncounted(&mut self, others: &Votes, own: Own) {
        let walls = self.walls(others, own);
        let is_backed =
            |kept_ms| self.majority(&walls, kept_ms).is_some_and(|side| self.is_for(&side, kept_ms));
        self.opposed_checks = if self.kept_ms.is_some_and(is_backed) { self.opposed_checks + 1 } else { 0 };
    }

    /// One check. `others` are the votes of the other processes.
    pub fn count(&mut self, others: &Votes, own: Own) {
        let walls = self.walls(others, own);
        self.opposed_checks = 0;
        self.has_heard_strangers |= machines(&walls) > 1;
        self.lonely_checks = self.lonely_checks.saturating_add(others.is_empty().into());
        let kept = Span::of(others.values().filter_map(|vote| vote.kept_ms));
        if let (None, Some(kept)) = (self.kept_ms, kept)
            && self.agree(kept.least_ms, kept.most_ms)
        {
            // The pool's deadlines were set by that time, right or wrong.
            self.backers.clear();
            self.keep(if self.agree(kept.most_ms, own.wall_ms) { own.wall_ms } else { kept.most_ms }, own);
        }
        (self.is_alarmed, self.counted_ms) = (false, Some(own.wall_ms));
        if self.kept_ms.is_none() {
            return self.find_first_time(&walls, kept, own);
        }
        self.review(&walls, kept, own);
        if self.time(own).is_vague {
            self.end_doubt_in_time(&walls, kept, own);
        } else {
            (self.probation, self.told_ms) = (None, None);
        }
    }

    fn keep(&mut self, kept_ms: i64, own: Own) {
        if let Some(before_ms) = self.kept_ms.filter(|&before_ms| before_ms > kept_ms + self.tolerance_ms) {
            self.former = Some((before_ms, own.steady_ms + (before_ms - kept_ms).min(PROBATION_MS_MAX)));
        }
        (self.probation, self.told_ms) = (None, None);
        self.overruled.clear();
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
            let theirs_ms = middle(&side, self.id);
            if machines(&side) > 1 {
                let is_wall_closer = (own.wall_ms - theirs_ms).abs() < (kept_ms - theirs_ms).abs();
                let wall_ms = (is_wall_closer && side.contains_key(&self.id)).then_some(own.wall_ms);
                self.keep(wall_ms.unwrap_or(kept_ms), own);
            }
            return self.calm_down(kept_ms);
        }
        let mut with_silent = walls.clone();
        let is_heard = |backer: &Voter| walls.keys().any(|id| id.machine == backer.machine);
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
                let is_kept = ends(others_keep).any(|kept_ms| self.agree(kept_ms, theirs_ms));
                // Wall clocks that have all been set forward would cut short every hold, so they serve a probation.
                let is_step_forward = theirs_ms > kept_ms && others_keep.is_some();
                // The processes of one machine share a clock, and cannot confirm it to each other.
                if self.lasts(theirs_ms) && (is_kept || machines(&side) > 1 && !is_step_forward) {
                    self.keep(theirs_ms, own);
                    self.note_backers(&side);
                }
            }
            None if self.is_overruled(walls, kept_ms) => self.calm_down(kept_ms),
            None => {
                let other_times = ends(others_keep).filter(|&theirs_ms| !self.agree(theirs_ms, kept_ms));
                self.doubts = Span::of(other_times).or(self.doubts);
                self.rivals = Span::of(walls.values().copied());
                (self.streak, self.calm_checks) = (None, 0);
            }
        }
    }

    /// Whether every clock against the kept time has lost to it before.
    fn is_overruled(&self, walls: &Walls, kept_ms: i64) -> bool {
        let is_known =
            |&wall_ms: &i64| self.overruled.iter().chain([&kept_ms]).any(|&ms| self.agree(ms, wall_ms));
        !self.overruled.is_empty() && walls.values().all(is_known)
    }

    /// Puts the likeliest clock on probation: that of most live machines, or in a tie the latest time that is kept, or
    /// else the earliest wall clock that is not behind the boxes. Every node that hears the same picks the same.
    fn end_doubt_in_time(&mut self, walls: &Walls, others_keep: Option<Span>, own: Own) {
        let floor_ms = self.remembered_ms.map_or(i64::MIN, |ms| ms - self.tolerance_ms);
        let by_majority = self.majority(walls, own.wall_ms).map(|side| self.time_of(&side, own));
        let Some(clock_ms) = by_majority
            .or(ends(others_keep).chain(self.kept_ms).max())
            .or(walls.values().copied().min_by_key(|&wall_ms| (wall_ms < floor_ms, wall_ms)))
        else {
            return;
        };
        let is_silent = |id: &Voter| !walls.keys().any(|heard| heard.machine == id.machine);
        let time = self.time(own);
        let terms = Terms {
            gap_ms: (time.latest_ms - time.earliest_ms) as i64,
            lacks_evidence: self.kept_ms.is_none()
                || self.has_heard_strangers && machines(walls) < 2
                || self.backers.iter().chain(self.ahead.keys()).any(is_silent),
            shortens_holds: self.kept_ms.is_some_and(|kept_ms| clock_ms > kept_ms + self.tolerance_ms),
        };
        if self.has_served(clock_ms, terms, own) {
            let (side, others): (Walls, Walls) = walls.iter().partition(|&(_, &ms)| self.agree(ms, clock_ms));
            self.keep(clock_ms, own);
            self.note_backers(&side);
            self.overruled.extend(others.into_values());
        }
    }

    /// Counts a check towards the probation of a clock, and returns whether that is over.
    fn has_served(&mut self, clock_ms: i64, terms: Terms, own: Own) -> bool {
        let first_ms = self.first_wall_ms.filter(|_| self.kept_ms.is_none()).unwrap_or(clock_ms);
        let probation = self.probation.get_or_insert(Probation::new(first_ms, own.steady_ms));
        if !probation.note(clock_ms, own.steady_ms, self.tolerance_ms) {
            return false;
        }
        let standing = probation.standing(terms, own.steady_ms);
        self.told_ms = (standing == Standing::Told).then_some(clock_ms);
        standing == Standing::Believed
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
            // A new node waits for a majority that will soon settle a dispute. A tie may last long.
            (self.is_checked, self.streak) = (true, None);
            return self.end_doubt_in_time(walls, others_keep, own);
        };
        let theirs_ms = self.time_of(&side, own);
        let is_unanimous = self.doubts.is_none() && walls.len() >= UNANIMOUS_VOTES_MIN;
        let is_settled = self.lasts(theirs_ms) || is_unanimous;
        self.is_checked |= is_settled || self.doubts.is_none();
        self.note_backers(&side);
        if is_settled && machines(&side) > 1 {
            self.keep(theirs_ms, own);
        } else if is_settled {
            self.doubts.take_if(|_| !self.has_heard_strangers);
            self.keep_after_probation(theirs_ms, own);
        }
    }

    /// For a new node: takes one machine's word for the time. That it is wrong cannot be told from that the pool has
    /// stood still for a while, unless its host knows.
    fn keep_after_probation(&mut self, clock_ms: i64, own: Own) {
        let all = Span::at(clock_ms).and(self.remembered_ms).and(ends(self.doubts));
        let terms = Terms {
            gap_ms: if all.width_ms() > self.tolerance_ms { all.width_ms() } else { 0 },
            lacks_evidence: false,
            shortens_holds: !self.is_synchronised && clock_ms > all.least_ms + self.tolerance_ms,
        };
        if self.has_served(clock_ms, terms, own) {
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

    fn majority(&self, walls: &Walls, preferred_ms: i64) -> Option<Walls> {
        majority(walls, preferred_ms, self.tolerance_ms)
    }

    fn is_for(&self, side: &Walls, clock_ms: i64) -> bool {
        side.values().all(|&wall_ms| self.agree(wall_ms, clock_ms))
    }

    /// Another's reading is a little old, so a node on that side takes its own.
    fn time_of(&self, side: &Walls, own: Own) -> i64 {
        let theirs_ms = middle(side, self.id);
        if self.agree(theirs_ms, own.wall_ms) { own.wall_ms } else { theirs_ms }
    }
}
