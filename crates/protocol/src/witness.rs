//! Telling a disk that has gone back to an image, while the third replica is out.
//!
//! Each box that holds replicas has a rollback counter, its **notch**. The map gives it a list of other boxes, its
//! **witnesses**, and each of those keeps a **note** of that notch. The aim is that whatever has been answered is on all
//! three replicas, or the witnesses can expose a holder that lacks it. No clock and no mender takes part.
//!
//! 1. **Check.** On each new connection to a box, read the notes and then the notch ([`Check`]). The connection
//!    **passes** unless a note is higher. A box that goes back with its memory may keep a silent connection, so each step
//!    that rests on two boxes, or raises a notch, first has its [`Pass`] [confirmed](Check::confirms).
//! 2. **Use.** Only a connection that has passed counts as one of two, or changes the notch. Any counts among three.
//! 3. **Secure.** Before anything is concluded from two boxes, do this on each, once both have flushed what it rests on:
//!    raise the notch, note it, and get one more reply ([`Securing`]). That reply shows that the box had not gone back,
//!    and been checked by somebody else, before the notes were made.
//! 4. **Pages.** The noted notch must be two pages above that at which the connection passed, and a page is turned only
//!    after a notch of it has been noted. Otherwise a box could go back harmlessly, serve, and then return to the
//!    abandoned image with its higher notch.
//! 5. **A missing or damaged note is no answer.** Only the mender fills it, with a notch that it has read after it saw the gap.
//! 6. **Tick.** Each second the mender turns each box's page, and notes that on all witnesses. This mends a witness that
//!    has gone back, and exposes any older image, whether or not it lacks an answer.
//! 7. **A disk that fails** is formatted, once the other replicas have been found whole. The map then begins a new
//!    **series** for the box, in which all earlier notches and notes count as damaged. No page is turned until its list is
//!    settled. Until then that list may be dropped with its notes, and an image that was pages ahead would pass by the next.
//! 8. **A list changes** through a joint map: see [`Witnesses::join`].
//! 9. **Seats.** A note needs half of a [`List`]'s seats, and a check more than half, so the two always meet. Only a disk that
//!    [has been cleared](is_cleared) under its present boot passes by half, and a call rests on that only once the other
//!    witnesses are [out](Check::awaited).
//!
//! Every access to a notch or a note is flushed, and a note is never lowered.

use serde::{Deserialize, Serialize};

use crate::membership::Status;
use crate::voters::{BoxId, BoxSet};

/// A rollback counter. The default is the first of a series.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Notch {
    /// It is turned about once a second, so it lasts for a century.
    pub page: u32,
    /// The raises since.
    pub count: u16,
}

impl Notch {
    /// A page is full at this count.
    pub const COUNT_MAX: u16 = (1 << 12) - 1;

    /// The highest notch that a box can have reached, if no later page than this one's has been noted.
    pub fn ceiling(self) -> Notch {
        Notch { count: Notch::COUNT_MAX, ..self.turned() }
    }

    fn turned(self) -> Notch {
        Notch { page: self.page.saturating_add(1), count: 0 }
    }
}

/// Some witnesses, and their seats.
///
/// Three or five seats are used by majorities. Four or two are for a box whose witnesses are in only two racks. Each rack has
/// half of them, so that either can take a note alone. A box that has restarted then needs a seat of both to pass.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct List {
    boxes: BoxSet,
    doubled: Option<BoxId>,
}

impl From<BoxSet> for List {
    fn from(boxes: BoxSet) -> List {
        List { boxes, doubled: None }
    }
}

impl List {
    /// Gives one of the witnesses a second seat.
    pub fn doubling(self, witness: BoxId) -> List {
        assert!(self.boxes.contains(witness));
        List { doubled: Some(witness), ..self }
    }

    /// The witnesses.
    pub fn boxes(self) -> BoxSet {
        self.boxes
    }

    /// How many seats there are.
    pub fn seats(self) -> usize {
        self.seats_of(self.boxes)
    }

    /// How many of them `boxes` have.
    pub fn seats_of(self, boxes: BoxSet) -> usize {
        (self.boxes & boxes).len() + usize::from(self.doubled.is_some_and(|it| boxes.contains(it)))
    }

    /// Whether a notch is noted once `boxes` have it.
    pub fn can_note(self, boxes: BoxSet) -> bool {
        self.seats_of(boxes) * 2 >= self.seats()
    }

    /// Whether `boxes` have one of every set that [can note](List::can_note).
    pub fn can_expose(self, boxes: BoxSet) -> bool {
        self.seats_of(boxes) * 2 > self.seats()
    }
}

/// The witnesses of one box.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Witnesses {
    current: List,
    /// The same, unless the map is joint. Empty in a new series.
    former: List,
}

impl Witnesses {
    /// A list that has its notes.
    pub fn of(list: List) -> Witnesses {
        Witnesses { current: list, former: list }
    }

    /// The list of a new series, which has no notes yet. The mender takes the disk as it is, and gives it a notch. No
    /// server counts it as one of two until the list is [settled](Witnesses::settle).
    pub fn anew(list: List) -> Witnesses {
        Witnesses { current: list, former: List::default() }
    }

    /// Begins the change to another list, whose notes must have been filled. Both lists then count.
    pub fn join(self, list: List) -> Witnesses {
        assert!(self.is_settled(), "one change at a time");
        Witnesses { current: list, former: self.current }
    }

    /// Ends a change. The box must have shown the map with these lists, have been fenced, and then have been `secured`
    /// with them. So an image that knows only the old list fails by that list, and no step is left that notes only there.
    pub fn settle(self, secured: Secured) -> Witnesses {
        assert_eq!(secured.0, self);
        Witnesses::of(self.current)
    }

    /// Whether no change is under way.
    pub fn is_settled(self) -> bool {
        self.current == self.former
    }

    /// See [`Witnesses::anew`].
    pub fn is_new(self) -> bool {
        self.former.boxes.is_empty()
    }

    /// The list that stays.
    pub fn current(self) -> List {
        self.current
    }

    /// The list that goes. It is the same as the one that stays, unless a change is under way.
    pub fn former(self) -> List {
        self.former
    }

    /// Those of both lists.
    pub fn all(self) -> BoxSet {
        self.current.boxes | self.former.boxes
    }

    /// Whether a notch is noted once `boxes` have it.
    pub fn can_note(self, boxes: BoxSet) -> bool {
        self.current.can_note(boxes) && self.former.can_note(boxes)
    }

    /// Whether a server can [secure](Securing) anything on a box that has passed, with these witnesses in reach.
    pub fn can_secure(self, in_reach: BoxSet) -> bool {
        !self.is_new() && self.can_note(in_reach)
    }

    fn can_expose(self, boxes: BoxSet) -> bool {
        self.current.can_expose(boxes) && self.former.can_expose(boxes)
    }
}

/// Whether a disk lacks nothing that was answered before its box last started. It `has_passed` a check under this boot, or all
/// of its `replicas` have caught up, but for incoming ones. One that has caught up says nothing of the others.
pub fn is_cleared(has_passed: bool, replicas: impl IntoIterator<Item = Status>) -> bool {
    let mut replicas = replicas.into_iter().peekable();
    has_passed || (replicas.peek().is_some() && replicas.all(|status| status == Status::Active))
}

/// Rule 1, for a connection that has been made before any note is read.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Check {
    witnesses: Witnesses,
    is_cleared: bool,
    answered: BoxSet,
    highest: Notch,
}

/// What a [`Check`] has found.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Verdict {
    /// The disk lacks nothing that has been secured on it.
    Passed(Pass),
    /// Too few witnesses have answered. Try again.
    Unknown,
    /// The disk has gone back.
    Failed,
    /// It has no notch of this series.
    NoNotch,
}

impl Verdict {
    /// The proof, if there is one.
    pub fn pass(self) -> Option<Pass> {
        if let Verdict::Passed(pass) = self { Some(pass) } else { None }
    }
}

impl Check {
    /// A disk that [`is_cleared`] under its present boot passes by half of the seats. Otherwise the loss of one rack would stop
    /// a box that has an even number.
    pub fn begin(witnesses: Witnesses, is_cleared: bool) -> Check {
        Check { witnesses, is_cleared, answered: BoxSet::EMPTY, highest: Notch::default() }
    }

    /// Takes in a witness's note. A missing or damaged one is no answer.
    pub fn hear(&mut self, witness: BoxId, note: Option<Notch>) {
        if let Some(note) = note {
            self.answered = self.answered.with(witness);
            self.highest = self.highest.max(note);
        }
    }

    /// Whether no other note could turn a pass into a failure, unless a witness has gone back too.
    pub fn is_complete(&self) -> bool {
        self.witnesses.can_expose(self.answered)
    }

    /// Those of the witnesses that have yet to reply which a call must hear, or find out, before it rests on a pass. Half of the
    /// seats may lack a note that the others have, and a witness that is only late is no excuse for missing it.
    pub fn awaited(&self, silent: BoxSet) -> BoxSet {
        if self.is_complete() { BoxSet::EMPTY } else { silent & self.witnesses.all() }
    }

    /// Whether enough notes have been heard for a pass. See also [`Check::awaited`].
    pub fn is_enough(&self) -> bool {
        self.is_complete()
            || (self.is_cleared && !self.witnesses.is_new() && self.witnesses.can_note(self.answered))
    }

    /// Whether the `notch` of a box that nobody uses is higher than these notes allow. Then a witness has gone back without it.
    pub fn is_outrun_by(&self, notch: Notch) -> bool {
        self.is_complete() && notch > self.highest.ceiling()
    }

    /// Judges the `notch`, which must have been read after all the notes.
    pub fn conclude(self, notch: Option<Notch>) -> Verdict {
        match notch {
            None => Verdict::NoNotch,
            Some(notch) if notch < self.highest => Verdict::Failed,
            Some(notch) if self.is_enough() => Verdict::Passed(Pass::at(notch)),
            Some(_) => Verdict::Unknown,
        }
    }

    /// Whether a connection still passes, which had `seen` a notch before it read this one.
    pub fn confirms(self, notch: Option<Notch>, seen: Notch) -> bool {
        self.conclude(notch).pass().is_some_and(|pass| pass.0 >= seen)
    }

    /// For a damaged notch, on a connection that had passed before and has last `seen` that one. The result must be noted,
    /// and then its [ceiling](Notch::ceiling) replaces the notch, which may have been raised beyond all notes.
    pub fn mend(self, seen: Notch) -> Option<Notch> {
        self.is_enough().then(|| seen.max(self.highest))
    }

    /// The notch for a disk that is taken as it is in a [new series](Witnesses::anew). An earlier session may have begun
    /// that series before the box went back. So it is settled only after a check to which enough witnesses have replied.
    pub fn adopt(self, notch: Option<Notch>) -> Notch {
        notch.unwrap_or_default().max(self.highest)
    }
}

/// Proof that a connection has passed its [`Check`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Pass(Notch);

impl Pass {
    /// Also for the mender, which has just given a disk this notch.
    pub fn at(notch: Notch) -> Pass {
        Pass(notch)
    }

    /// The notch at which it passed.
    pub fn notch(self) -> Notch {
        self.0
    }
}

/// What a [`Securing`] does next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Order {
    /// Read the notch, and report what was [found](Securing::found).
    Read,
    /// CAS the notch, and report what was [found](Securing::found).
    Raise {
        /// What the CAS expects.
        from: Notch,
        /// What it leaves.
        to: Notch,
    },
    /// Raise the witnesses' notes to this, and report who has [noted](Securing::noted) it.
    Note(Notch),
    /// Nothing.
    Done(Secured),
}

impl Order {
    fn turn(self) -> Option<[Notch; 2]> {
        match self {
            Order::Raise { from, to } if to.page > from.page => Some([from, to]),
            _ => None,
        }
    }

    /// By how many raises of others this order has failed to turn the page, given the notch `seen` after it.
    pub fn missed_by(self, seen: Notch) -> u16 {
        self.turn().filter(|[from, _]| from.page == seen.page).map_or(0, |[from, _]| seen.count - from.count)
    }

    /// More CASes that may go with this order, as what each expects and leaves.
    ///
    /// Nearer nodes may raise the count within each round trip, so that a distant one never knows it. But a page that has
    /// been noted may be turned from any count. So a turn that has been [missed](Order::missed_by) by `lead` is tried from
    /// each count that the notch is likely to have reached. At most one of them can win.
    pub fn guesses(self, lead: u16) -> impl Iterator<Item = [Notch; 2]> {
        self.turn().into_iter().flat_map(move |[from, to]| {
            let last = from.count.saturating_add(lead.saturating_mul(2)).min(Notch::COUNT_MAX);
            (from.count + 1..=last).map(move |count| [Notch { count, ..from }, to])
        })
    }
}

/// Proof that every image from before a [`Securing`] began fails its check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Secured(Witnesses);

/// The notch is lower than this connection has seen it, or is damaged. The connection must be checked again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GoneBack;

/// Rules 3 and 4, on one connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Securing {
    witnesses: Witnesses,
    page_needed: u32,
    seen: Notch,
    /// `seen` is from after this began.
    is_fresh: bool,
    /// The notch has risen since this began, by whose hand does not matter.
    is_raised: bool,
    noted: Option<Notch>,
    /// The highest note that it has met on a witness.
    met: Notch,
    is_confirmed: bool,
}

impl Securing {
    /// `seen` is the highest notch that the connection has had in an answer.
    pub fn begin(pass: Pass, witnesses: Witnesses, seen: Notch) -> Securing {
        Securing {
            witnesses,
            page_needed: if witnesses.is_new() { 0 } else { pass.0.page.saturating_add(2) },
            seen: seen.max(pass.0),
            is_fresh: false,
            is_raised: false,
            noted: None,
            met: Notch::default(),
            is_confirmed: false,
        }
    }

    /// The same for rule 6.
    pub fn tick(pass: Pass, witnesses: Witnesses, seen: Notch) -> Securing {
        let securing = Securing::begin(pass, witnesses, seen);
        if witnesses.is_new() {
            return securing;
        }
        Securing { page_needed: securing.page_needed.max(securing.seen.turned().page), ..securing }
    }

    /// The highest notch that it has found or made.
    pub fn seen(&self) -> Notch {
        self.seen
    }

    fn must_turn(&self) -> bool {
        self.seen.page < self.page_needed || (!self.is_raised && self.seen.count == Notch::COUNT_MAX)
    }

    /// What to do next.
    pub fn order(&self) -> Order {
        let from = self.seen;
        if self.must_turn() {
            return match self.noted {
                _ if !self.is_fresh || self.met > from => Order::Read,
                Some(noted) if noted.page == from.page => Order::Raise { from, to: from.turned() },
                _ => Order::Note(from),
            };
        }
        if !self.is_raised {
            Order::Raise { from, to: Notch { count: from.count + 1, ..from } }
        } else if self.noted != Some(from) {
            Order::Note(from)
        } else if !self.is_confirmed {
            Order::Read
        } else {
            Order::Done(Secured(self.witnesses))
        }
    }

    /// Takes in what the read or the CAS of the last order has found.
    pub fn found(&mut self, notch: Option<Notch>) -> Result<(), GoneBack> {
        let notch = notch.filter(|&notch| notch >= self.seen.max(self.met)).ok_or(GoneBack)?;
        match self.order() {
            Order::Raise { from, to } if notch == from => (self.seen, self.is_raised) = (to, true),
            Order::Read if self.is_fresh && !self.must_turn() => self.is_confirmed = true,
            // A CAS that had only guessed may have lost to a raise from before this began.
            _ => (self.seen, self.is_raised) = (notch, self.is_fresh),
        }
        self.is_fresh = true;
        Ok(())
    }

    /// Takes in what a witness had before the last order. The box must then show as much, or it has gone back since its check.
    pub fn meet(&mut self, note: Notch) {
        self.met = self.met.max(note);
    }

    /// Takes in that `boxes` have flushed the note of the last order, or a higher one. Returns whether they are enough.
    pub fn noted(&mut self, boxes: BoxSet) -> bool {
        let is_enough = self.witnesses.can_note(boxes);
        if is_enough {
            self.noted = Some(self.seen);
        }
        is_enough
    }
}
