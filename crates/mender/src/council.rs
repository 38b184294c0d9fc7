//! Agreement on the map: Paxos, with the boxes' labels as acceptors.
//!
//! A leader first raises the term on a majority of labels and takes the newest map among them; a map counts
//! once a majority holds it. The twist is that an acceptor may come back with an old disk and not know. So
//! a restarted box's label does not count until a leader has rewritten it, and a leader does that only
//! after winning without it. When too few labels are left for that, **stamps** decide: several times a
//! second each box gets a higher one, which is then noted on all the others. A disk that is behind what the
//! others noted has been rolled back.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use client::lease::board;
use fabric::{BootId, Host};
use futures::future::{join_all, try_join_all};
use layout::{BOXES_MAX, BoxId, Label, LabelError, Map, Stamp, Term};

use crate::chair::Chair;
use crate::{Mender, Setback};

pub struct Council {
    pub host: Rc<dyn Host>,
    pub term: Term,
    patience: Duration,
    map: RefCell<Rc<Map>>,
    chairs: RefCell<Vec<Option<Rc<Chair>>>>,
    /// Boots that answer at a member's address with a disk that is not that member's.
    pub strangers: Vec<BootId>,
    /// The highest stamp that each box is known to have flushed.
    pub stamps: RefCell<Vec<Stamp>>,
    round: Cell<u32>,
}

/// Of the pool that most labels belong to. Another pool's terms say nothing of this one's.
fn newest(chairs: &[Chair]) -> Option<&Map> {
    let maps = || chairs.iter().flat_map(|chair| &chair.label).map(|label| &label.map);
    let pool = maps().max_by_key(|map| maps().filter(|other| other.geometry == map.geometry).count())?;
    maps().filter(|map| map.geometry == pool.geometry).max_by_key(|map| (map.term, map.version))
}

/// Takes the chair on every box that answers, following the maps that it finds there.
async fn gather(mender: &Mender) -> Vec<Chair> {
    let mut wanted: BTreeSet<String> =
        mender.seeds.iter().chain(&mender.memo.borrow().addresses).cloned().collect();
    let (mut tried, mut chairs) = (BTreeSet::new(), Vec::new());
    while !wanted.is_subset(&tried) {
        let take = |address| mender.host.timeout(mender.config.patience, Chair::take(&*mender.host, address));
        chairs.extend(
            join_all(wanted.difference(&tried).map(|address| take(address)))
                .await
                .into_iter()
                .flatten()
                .flatten(),
        );
        tried.extend(wanted.iter().cloned());
        wanted.extend(
            newest(&chairs).iter().flat_map(|map| map.members()).map(|(_, member)| member.address.clone()),
        );
    }
    for chair in &chairs {
        let (boot, mut booted) = (chair.link.greeting().boot, mender.booted.borrow_mut());
        if booted.get(&chair.address).is_none_or(|&(known, _)| known != boot) {
            booted.insert(chair.address.clone(), (boot, mender.host.now()));
        }
    }
    chairs
}

impl Council {
    pub async fn elect(mender: &Mender) -> Result<Council, Setback> {
        let found = gather(mender).await;
        let why = if found.iter().any(|chair| matches!(chair.label, Err(LabelError::Format(_)))) {
            "they are in another release's format; run that release, or export with it and import into a new pool"
        } else {
            "no formatted box answers; start the boxes, or run `ppool init` for a new pool"
        };
        let map = newest(&found).ok_or(Setback::NoMajority(why))?.clone();
        let memo = Some(mender.memo.borrow().clone()).filter(|memo| memo.pool == map.geometry.seed);
        let mut stamps = memo.map_or_else(Vec::new, |memo| memo.stamps);
        stamps.resize(BOXES_MAX, Stamp::default());
        let (mut chairs, mut strangers, mut promised) = (vec![None; BOXES_MAX], Vec::new(), Term::default());
        for mut chair in found {
            let Some(box_id) = map.find(&chair.address) else { continue };
            // An image from when this box had another place in the map, or was about to get one, is as good
            // as empty. Another box's image names that box in its place.
            let renumbered = |label: &Label| {
                label.box_id != box_id
                    && label.map.member(label.box_id).is_none_or(|member| member.address == chair.address)
                    && label.map.geometry == map.geometry
            };
            if chair.label.as_ref().is_ok_and(renumbered) {
                chair.label = Err(LabelError::Damaged);
            }
            let belongs = match &chair.label {
                Ok(label) => label.box_id == box_id && label.map.geometry == map.geometry,
                Err(error) => !matches!(error, LabelError::Format(_)),
            };
            if !belongs || chair.plan(&map).is_err() {
                let advice = "its region is another box's, too small, or in another release's format; \
                              restart it on the right file";
                tracing::error!(address = chair.address, "leaving a box out: {advice}");
                strangers.push(chair.link.greeting().boot);
                continue;
            }
            stamps
                .iter_mut()
                .zip(&chair.stamps)
                .for_each(|(highest, noted)| *highest = (*highest).max(*noted));
            promised = promised.max(chair.label.as_ref().map_or(Term::default(), |label| label.promised));
            chairs[box_id] = Some(Rc::new(chair));
        }
        let term = Term(stamps.iter().map(|stamp| stamp.term).fold(promised, Term::max).0 + 1);
        let council = Council {
            host: mender.host.clone(),
            term,
            patience: mender.config.patience,
            map: RefCell::new(Rc::new(map)),
            chairs: RefCell::new(chairs),
            strangers,
            stamps: RefCell::new(stamps),
            round: Cell::new(0),
        };
        council.raise_term(mender).await?;
        Ok(council)
    }

    /// Asks only the newest map's own members. A box that the map removed has no chair, and with one box
    /// changed at a time, a majority of the members meets every majority of the former ones.
    async fn raise_term(&self, mender: &Mender) -> Result<(), Setback> {
        let map = self.map().successor(self.term);
        let fresh = |box_id| self.chair(box_id).is_some_and(|chair| chair.is_fresh());
        let by_stamps = !map.is_quorum(fresh);
        if by_stamps && !map.members().all(|(box_id, _)| self.chair(box_id).is_some()) {
            // The missing box may be the only one that can tell that a disk is old.
            let chairs = self.chairs();
            let restarted = chairs.iter().filter(|chair| !chair.is_fresh()).map(|chair| &chair.address);
            if !mender.has_waited(mender.config.wait_for_third, restarted) {
                return Err(Setback::NoMajority("waiting a moment for the other boxes"));
            }
        }
        let stamped = |box_id| self.chair(box_id).is_some_and(|chair| self.has_good_stamp(box_id, &chair));
        let counts = |box_id| fresh(box_id) || (by_stamps && stamped(box_id));
        if !map.is_quorum(counts) {
            return Err(Setback::NoMajority("too many boxes are away, or have an old or empty disk"));
        }
        // This makes a restarted box's label count, so it must not keep a map that a rollback has left there.
        let newest = self.map();
        self.on_each(async |box_id, chair| {
            if counts(box_id) { chair.write_label(box_id, self.term, &newest).await } else { Ok(()) }
        })
        .await;
        let promised = |box_id| counts(box_id) && self.chair(box_id).is_some();
        if map.is_quorum(promised) { Ok(()) } else { Err(Setback::NoMajority("another mender is at work")) }
    }

    /// Whether a box's disk, as it was when its chair was taken, is as new as anybody knows it to have been.
    pub fn has_good_stamp(&self, box_id: BoxId, chair: &Chair) -> bool {
        let own = chair.stamps[box_id];
        chair.label.is_ok() && own > Stamp::default() && own >= self.stamps.borrow()[box_id]
    }

    pub fn map(&self) -> Rc<Map> {
        self.map.borrow().clone()
    }

    pub fn chair(&self, box_id: BoxId) -> Option<Rc<Chair>> {
        self.chairs.borrow()[box_id].clone().filter(|chair| chair.link.broken().is_none())
    }

    pub fn chair_of(&self, box_id: BoxId) -> Result<Rc<Chair>, Setback> {
        self.chair(box_id).ok_or(Setback::Changed("a box has gone"))
    }

    pub fn chairs(&self) -> Vec<Rc<Chair>> {
        (0..BOXES_MAX).filter_map(|box_id| self.chair(box_id)).collect()
    }

    pub fn seat(&self, box_id: BoxId, chair: Option<Chair>) {
        self.chairs.borrow_mut()[box_id] = chair.map(Rc::new);
    }

    /// A box that fails `action`, or takes too long over it, loses its chair.
    pub async fn patiently<T, E>(
        &self,
        chair: &Chair,
        action: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Setback> {
        let result = self.host.timeout(self.patience * 2, action).await.and_then(Result::ok);
        result.ok_or(Setback::Changed("a box has gone")).inspect_err(|_| chair.link.close())
    }

    /// Does something on every box at once, [patiently](Council::patiently).
    pub async fn on_each(&self, action: impl AsyncFn(BoxId, &Chair) -> Result<(), Setback>) {
        let on =
            async |(box_id, chair): (BoxId, Rc<Chair>)| self.patiently(&chair, action(box_id, &chair)).await;
        join_all((0..BOXES_MAX).filter_map(|box_id| Some((box_id, self.chair(box_id)?))).map(on)).await;
    }

    fn require_quorum(&self, map: &Map) -> Result<(), Setback> {
        let held = map.is_quorum(|box_id| self.chair(box_id).is_some());
        if held {
            Ok(())
        } else {
            Err(Setback::NoMajority("boxes have gone, or another mender has taken over"))
        }
    }

    /// Puts the next map on a majority. It adds or removes at most one box. After an error the reign is over.
    pub async fn agree(&self, change: impl FnOnce(&mut Map)) -> Result<Rc<Map>, Setback> {
        let mut map = self.map().successor(self.term);
        change(&mut map);
        self.on_each(async |box_id, chair| chair.write_label(box_id, self.term, &map).await).await;
        self.require_quorum(&map)
            .inspect_err(|_| self.chairs().iter().for_each(|chair| chair.link.close()))?;
        self.map.replace(Rc::new(map));
        Ok(self.map())
    }

    /// Agrees on the next map, and only then shows it to the servers.
    pub async fn publish(&self, change: impl FnOnce(&mut Map)) -> Result<(), Setback> {
        let map = self.agree(change).await?;
        self.on_each(async |_, chair| chair.show(&map).await).await;
        Ok(())
    }

    /// A stamp is noted elsewhere only once its own box has flushed it, so a good disk is never behind.
    pub async fn stamp(&self) -> Result<(), Setback> {
        self.round.set(self.round.get() + 1);
        if self.round.get() >= Stamp::ROUNDS {
            return Err(Setback::Changed("the term has used up its stamps"));
        }
        let stamp = Stamp { term: self.term, round: self.round.get() };
        self.on_each(async |box_id, chair| {
            let mut stamps = self.stamps.borrow().clone();
            stamps[box_id] = stamp;
            chair.write_stamps(&stamps).await?;
            self.stamps.borrow_mut()[box_id] = stamp;
            Ok(())
        })
        .await;
        self.require_quorum(&self.map())
    }

    /// Afterwards a disk from before has an old stamp: the second round notes the first on the other boxes.
    /// Needed whenever a replica may have been made to forget, because such a disk may hold a state whose rank will
    /// be given again, which levelling cannot tell from the true one.
    pub async fn outdate_disks(&self) -> Result<(), Setback> {
        self.stamp().await?;
        self.stamp().await
    }

    /// Afterwards, no step that began under an earlier map can reach these boxes.
    pub async fn grace(&self, boxes: impl IntoIterator<Item = BoxId>) -> Result<(), Setback> {
        let grace = async |box_id| -> Result<(), Setback> {
            Ok(board::grace(&*self.host, &self.chair_of(box_id)?.link, self.patience).await?)
        };
        try_join_all(boxes.into_iter().collect::<BTreeSet<_>>().into_iter().map(grace)).await.map(drop)
    }
}
