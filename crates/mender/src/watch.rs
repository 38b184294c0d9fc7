//! Whether a box was being stamped until it went down.
//!
//! A stamp says how old a disk is only while stamps are raised. After the last one a box may have taken writes for
//! hours, and any image from those hours has that stamp. So it is believed only if a mender saw the box go, or if all
//! that is left looks like one power loss. To forget either costs only a wait for the third box.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use fabric::{BootId, Time};
use layout::{BoxId, Map, Stamp, Term};
use protocol::BoxSet;

use crate::canvass::{self, Answer, Canvass};
use crate::config::Config;

/// Notes and the catalog follow the stamps by a round or two.
const ROUNDS_APART_MAX: u64 = 4;
/// The own stamps of boxes that lose power together are closer.
const ROUNDS_OF_A_POWER_LOSS: u64 = 2;

#[derive(Default)]
pub struct Watch {
    /// The stamp that this mender last gave each box, and when.
    given: RefCell<BTreeMap<BoxId, (Stamp, Time)>>,
    /// The stamp with which each box went down.
    last: RefCell<BTreeMap<BoxId, Stamp>>,
    /// Those of them that went while the mender still reached some other box.
    outlasted: RefCell<BTreeMap<BoxId, Stamp>>,
    /// When this mender last showed that it was running.
    awake_at: Cell<Time>,
    /// The same, between terms.
    waited_at: Cell<Time>,
    /// The boxes that it has not stamped since it stood still in this term: their last stamps, and when it went on.
    lapsed: RefCell<BTreeMap<BoxId, (Stamp, Time)>>,
    /// The stamp at which boxes last went down unseen, in what looked like a power loss. To a box that had gone before,
    /// it looks no different if only the mender stopped, and the others took writes without both.
    /// If some went unseen while others ran on, it may be the start of the term that found them gone.
    pub power_loss: Cell<Stamp>,
    /// The boot and the stamp of each box, in what has looked like a power loss since the last election that was won.
    suspected: RefCell<BTreeMap<BoxId, (BootId, Stamp)>>,
    /// When this mender last let a box back in.
    pub let_in_at: Cell<Option<Time>>,
}

/// What counts only if an election is won. Until then the silent boxes may be most, and running.
#[derive(Default)]
pub struct Presumption {
    /// The boxes that went down together.
    ends: Vec<(BoxId, Stamp)>,
    /// No end before this stamp counts any more.
    void_before: Stamp,
}

/// Whether two stamps were given at about the same time. A round gives one to each box.
pub fn are_close(one: Stamp, other: Stamp, map: &Map) -> bool {
    are_within(ROUNDS_APART_MAX, one, other, map)
}

fn are_within(rounds: u64, one: Stamp, other: Stamp, map: &Map) -> bool {
    one.term == other.term && one.round.abs_diff(other.round) <= rounds * map.boxes.len() as u64
}

impl Watch {
    pub fn note_stamp(&self, box_id: BoxId, stamp: Stamp, now: Time) {
        self.given.borrow_mut().insert(box_id, (stamp, now));
        self.lapsed.borrow_mut().retain(|&other, &mut (_, since)| other != box_id || now < since);
        self.note_running(box_id);
    }

    /// The box is gone. That counts if it has been stamped `since` then.
    pub fn note_loss(&self, box_id: BoxId, since: Time) {
        if let Some(&(stamp, _)) = self.given.borrow().get(&box_id).filter(|&&(_, at)| at >= since) {
            self.last.borrow_mut().insert(box_id, stamp);
        }
    }

    /// Others have answered since these boxes were lost.
    pub fn note_outlasted(&self, boxes: BoxSet) {
        let last = self.last.borrow();
        self.outlasted.borrow_mut().extend(last.iter().filter(|&(&box_id, _)| boxes.contains(box_id)));
    }

    /// The box has not gone down after all.
    pub fn note_running(&self, box_id: BoxId) {
        self.last.borrow_mut().remove(&box_id);
    }

    /// The box has gone on serving after its last stamp.
    pub fn note_unstamped(&self, box_id: BoxId) {
        self.given.borrow_mut().remove(&box_id);
        self.note_running(box_id);
    }

    /// A mender that has stood still for longer than `limit` cannot tell when a box went.
    pub fn note_awake(&self, now: Time, limit: Duration, term: Term) {
        if now > self.awake_at.replace(now) + limit {
            let last = self.last.borrow();
            let given = self.given.take().into_iter();
            let lapsed =
                given.filter(|(box_id, (stamp, _))| stamp.term == term && !last.contains_key(box_id));
            self.lapsed.borrow_mut().extend(lapsed.map(|(box_id, (stamp, _))| (box_id, (stamp, now))));
        }
    }

    /// Between terms. After standing still, a mender cannot tell whether a box went with its last stamp, or long after.
    pub fn note_waiting(&self, now: Time, config: &Config) {
        let limit = config.patience * 3 + config.round_every * 2;
        if now > self.waited_at.replace(now).max(self.awake_at.get()) + limit {
            self.given.take();
        }
    }

    /// Takes in what an election has found. `noted` are the stamps that the mender remembers.
    /// Returns what to [presume](Watch::presume) if it is won.
    pub fn review(&self, canvass: &Canvass<impl Answer>, mut noted: Vec<Stamp>) -> Presumption {
        let Canvass { map, members, stamps, .. } = canvass;
        let (mut last, mut suspected) = (self.last.borrow_mut(), self.suspected.borrow_mut());
        let mut running = members.iter().filter(|(.., it)| it.identity().shown.is_open()).peekable();
        if running.peek().is_some() {
            let has_run_on = |box_id: &BoxId, boot| {
                suspected.get(box_id).is_some_and(|it| it.0 == boot && it.1 <= stamps[box_id.index()])
            };
            let is_disproved =
                running.clone().any(|(box_id, _, it)| has_run_on(box_id, it.identity().greeting.boot));
            // If all boxes seemed to go at once, and one of them runs, then it was the mender that was cut off.
            let went_with = |one: Stamp| {
                let mut others = BoxId::all().zip(stamps).filter(|&(_, &other)| are_close(one, other, map));
                others.all(|(box_id, _)| last.contains_key(&box_id))
            };
            let cuts = running.clone().filter_map(|(box_id, ..)| last.get(box_id).copied());
            let cuts: Vec<Stamp> = cuts.filter(|&stamp| went_with(stamp)).collect();
            for (box_id, ..) in running {
                last.remove(box_id);
                // It has outlived its last stamp, also if this election is lost.
                self.given.borrow_mut().remove(box_id);
            }
            let went_before =
                |box_id: &BoxId, stamp: &Stamp| self.outlasted.borrow().get(box_id) == Some(stamp);
            last.retain(|box_id, stamp| {
                went_before(box_id, stamp) || !cuts.iter().any(|&it| are_close(it, *stamp, map))
            });
            // What passed for an end may have been a stall. That box may then have taken writes with one that went unseen.
            let went_unseen = |&box_id: &BoxId| {
                let answers = members.iter().any(|it| it.0 == box_id);
                let stamp = stamps[box_id.index()];
                // A standby may still know of an earlier end.
                let was_seen = last.get(&box_id).is_some_and(|&seen| are_close(seen, stamp, map));
                !answers && !was_seen && stamp > self.power_loss.get()
            };
            // If this mender stamped it to the last, then those that went with it are spared, as in a power loss.
            let void_before = |box_id: BoxId| {
                let stamp = stamps[box_id.index()];
                let was_stamped =
                    self.given.borrow().get(&box_id).is_some_and(|it| are_close(it.0, stamp, map));
                // Its answer to that stamp may have waited while the mender stood still.
                let was_watched = was_stamped && !self.lapsed.borrow().contains_key(&box_id);
                if was_watched { stamp } else { Stamp { term: canvass.term(), round: 0 } }
            };
            let unseen = map.members().map(|(box_id, _)| box_id).filter(went_unseen);
            if let Some(void_before) = unseen.map(void_before).max() {
                return Presumption { ends: Vec::new(), void_before };
            }
            if is_disproved {
                suspected.clear();
            }
            return Presumption::default();
        }
        // Every box that answers has restarted. Those that others know to have been stamped to the end went down together.
        noted.resize(stamps.len(), Stamp::default());
        for (box_id, _, answer) in members {
            let by_others = noted[box_id.index()];
            canvass::note_stamps(&mut noted, answer.identity());
            noted[box_id.index()] = by_others;
        }
        let end = stamps.iter().copied().max().unwrap_or_default();
        // A box that was let in, and is yet to be opened, has not gone down since.
        let is_waiting = |box_id| {
            let boot = members.iter().find(|it| it.0 == box_id).map(|(.., it)| it.identity().greeting.boot);
            boot.zip(map.member(box_id)).is_some_and(|(boot, member)| member.admits(boot))
        };
        let has_ended = |&(box_id, stamp): &(BoxId, Stamp)| are_close(stamp, end, map) && !is_waiting(box_id);
        let ends: Vec<_> = BoxId::all().zip(noted).filter(has_ended).collect();
        // A box that was stamped after it was seen to go has gone again.
        last.retain(|&box_id, seen| ends.iter().all(|it| it.0 != box_id || are_close(*seen, it.1, map)));
        if ends.iter().any(|(box_id, _)| !last.contains_key(box_id)) {
            for (box_id, &stamp) in BoxId::all().zip(stamps) {
                let boot = BootId(map.member(box_id).map_or(0, |member| member.boot));
                let earlier = suspected.get(&box_id).map_or(stamp, |it| it.1);
                suspected.insert(box_id, (boot, stamp.max(earlier)));
            }
        }
        Presumption { ends, ..Presumption::default() }
    }

    /// An election has been won, and boxes are about to be judged. A power loss that no box has disproved now counts.
    pub fn presume(&self, Presumption { ends, void_before }: Presumption) {
        self.last.borrow_mut().extend(ends);
        self.lapsed.take();
        let suspected = self.suspected.take().into_values().map(|(_, stamp)| stamp);
        self.power_loss.update(|earlier| suspected.fold(earlier.max(void_before), Stamp::max));
    }

    /// Whether a box went down when it had this stamp, and no others have gone down unseen since.
    pub fn saw_end(&self, box_id: BoxId, stamp: Stamp, map: &Map) -> bool {
        let power_loss = self.power_loss.get();
        let stayed = stamp >= power_loss || are_within(ROUNDS_OF_A_POWER_LOSS, stamp, power_loss, map);
        let outlived =
            |(&other, &(at, _)): (&BoxId, &(Stamp, Time))| at > stamp && map.member(other).is_some();
        stayed
            && !self.lapsed.borrow().iter().any(outlived)
            && self.last.borrow().get(&box_id).is_some_and(|&last| are_close(last, stamp, map))
    }

    /// For the catalog to keep.
    pub fn last_stamps(&self) -> BTreeMap<BoxId, Stamp> {
        self.last.borrow().clone()
    }

    /// The same.
    pub fn outlasted(&self) -> BTreeMap<BoxId, Stamp> {
        self.outlasted.borrow().clone()
    }

    pub fn recall_outlasted(&self, kept: BTreeMap<BoxId, Stamp>) {
        for (box_id, stamp) in kept {
            self.outlasted.borrow_mut().entry(box_id).and_modify(|it| *it = stamp.max(*it)).or_insert(stamp);
        }
    }

    pub fn recall(&self, kept: &BTreeMap<BoxId, Stamp>) {
        for (&box_id, &stamp) in kept {
            self.last.borrow_mut().entry(box_id).and_modify(|it| *it = stamp.max(*it)).or_insert(stamp);
        }
    }
}
