//! The operator who answers doubts about disks, and what really happened to those disks.
//!
//! A doubted disk waits for the third box of its keys. So the operator trusts it only while that box is really out, and
//! only if the doubt has a real cause. In any other case the pool must get on by itself.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use fabric::wire::Verb;
use fabric::{BootId, Time};
use layout::{BoxId, Map, MapVersion, Member, Scratch, StampTable};
use protocol::{Doubt, Replica, Stamps};

use crate::audit::Auditor;
use crate::machine::{Access, ModelBox, Observer, World};
use crate::pool::Pool;
use crate::recipe::ms;

/// Whether a mender could see each box go down, and whether each accusation has a cause. That is judged by the verbs and
/// the faults, with none of the mender's code.
pub struct Vigil {
    world: Rc<World>,
    auditor: Rc<Auditor>,
    /// A mender that gets no stamp to a box for so long is as good as cut off from it.
    patience: Duration,
    /// By boot id: when a mender last wrote stamps there, and whether it had done so before.
    stamped_at: RefCell<BTreeMap<u64, (Time, bool)>>,
    /// By boot id: when a mender first did.
    first_stamped_at: RefCell<BTreeMap<u64, Time>>,
    /// When a mender was dead, paused, cut off or without a session.
    blind_spells: RefCell<Vec<Range<Time>>>,
    /// When the catalog may last have lost what a mender had seen.
    forgotten_at: Cell<Option<Time>>,
    accused: RefCell<BTreeSet<String>>,
}

/// One time that a box went down.
#[derive(Clone)]
struct End {
    boot: u64,
    /// From its last stamp until it went.
    unstamped: Range<Time>,
    /// That stamp was the only one of its boot, and a mender may not have learnt that it had landed.
    is_unlearnt: bool,
}

impl Observer for Vigil {
    fn before(&self, &Access { sender, target, verb, .. }: &Access) -> bool {
        if matches!(verb, Verb::Write { address, .. } if address == StampTable::PLACE.addresses[0])
            && sender.name.starts_with("mender")
        {
            let (boot, now) = (target.greeting().boot.0, self.world.now());
            let before = self.stamped_at.borrow().get(&boot).map(|&(at, _)| at);
            self.stamped_at.borrow_mut().insert(boot, (now, before.is_some()));
            self.first_stamped_at.borrow_mut().entry(boot).or_insert(now);
            self.blind_spells
                .borrow_mut()
                .extend(before.filter(|&at| now > at + self.patience).map(|at| at..now));
        }
        if let Verb::Cas { address, expected, new, .. } = verb
            && address == Scratch::of(target.greeting()).accused
            && target.word(address) == expected
        {
            self.accused.borrow_mut().insert(target.address.clone());
            if self.is_slander(target, MapVersion(new)) {
                self.world.fail(format!("{} accuses {} for no reason", sender.name, target.address));
            }
        }
        false
    }
}

impl Vigil {
    pub fn set_up(pool: &Pool) -> Rc<Vigil> {
        let (stamped_at, first_stamped_at, blind_spells, forgotten_at, accused) = Default::default();
        let (world, patience) = (pool.world.clone(), pool.recipe.mender.patience);
        let vigil = Rc::new(Vigil {
            world,
            auditor: pool.auditor.clone(),
            patience,
            stamped_at,
            first_stamped_at,
            blind_spells,
            forgotten_at,
            accused,
        });
        pool.network.add_observer(vigil.clone());
        vigil
    }

    pub fn note_blind(&self, until: Time) {
        self.blind_spells.borrow_mut().push(self.world.now()..until);
    }

    pub fn note_forgetting(&self, until: Time) {
        self.forgotten_at.update(|at| at.max(Some(until)));
    }

    /// Whether nothing has set a box back since it was last cleared by the map of this version.
    fn is_slander(&self, model: &ModelBox, version: MapVersion) -> bool {
        let shown = self.auditor.shown.borrow();
        // A node may still have a lease on a box that has left, and hold it to the stamps of the next with its id.
        if shown.values().last().is_some_and(|map| map.find(&model.address).is_none()) {
            return false;
        }
        let members = || shown.values().filter_map(|map| map.member(map.find(&model.address)?));
        let cleared = members().map(|member| member.cleared).filter(|&it| it <= version).max();
        let since = members().find(|member| Some(member.cleared) == cleared).map(|it| BootId(it.boot));
        !self.auditor.may_have_gone_back(model, since)
    }

    fn ends(&self, model: &ModelBox) -> Vec<End> {
        let (stamped_at, mut ends) = (self.stamped_at.borrow(), Vec::<End>::new());
        for &(BootId(boot), down_at) in model.stops.borrow().iter() {
            ends.push(match (stamped_at.get(&boot), ends.last()) {
                (Some(&(at, is_second)), _) => End { boot, unstamped: at..down_at, is_unlearnt: !is_second },
                // A box that has restarted takes no write before it is stamped.
                (None, Some(end)) => End { boot, ..end.clone() },
                (None, None) => End { boot, unstamped: Time::ZERO..down_at, is_unlearnt: false },
            });
        }
        ends
    }

    /// Whether so many boxes had gone down, and not been stamped again, that a round of stamps `at` that time ended the term.
    fn lacked_a_majority(&self, pool: &Pool, at: Time) -> bool {
        let Some(map) = pool.map() else { return false };
        let is_up = |model: &ModelBox| {
            let stops = model.stops.borrow();
            let Some(last) = stops.iter().rposition(|&(_, down_at)| down_at < at) else { return true };
            let next = stops.get(last + 1).map_or(model.greeting().boot, |&(boot, _)| boot);
            next != stops[last].0 && self.first_stamped_at.borrow().get(&next.0).is_some_and(|&it| it <= at)
        };
        let up = map.members().filter(|(_, member)| is_up(model_of(pool, member)));
        !map.voters.is_majority(up.map(|(box_id, _)| box_id).collect())
    }

    /// Whether this box, or another after it, has gone down unseen since the last map that had no doubt about it.
    fn has_missed(&self, pool: &Pool, model: &ModelBox) -> bool {
        let config = &pool.recipe.mender;
        let round = config.round_every.max(config.quiet_round_every);
        let is_unseen = |End { unstamped: end, is_unlearnt, .. }: &End| {
            let noticed_by = end.end + (config.patience + round) * 2;
            let hides_it = |spell: &Range<Time>| spell.start <= noticed_by && end.start <= spell.end + round;
            *is_unlearnt
                || end.end > end.start + round * 2
                || self.blind_spells.borrow().iter().any(hides_it)
                || self.lacked_a_majority(pool, end.start)
        };
        let shown = pool.auditor.shown.borrow();
        let mut members = shown.values().rev().filter_map(|map| map.member(map.find(&model.address)?));
        let last_boot = members.find(|member| member.doubt.is_none()).map(|member| member.boot);
        let Some(own) = self.ends(model).into_iter().find(|end| Some(end.boot) == last_boot) else {
            return false;
        };
        let since = own.unstamped.start;
        let mut ends = pool.network.boxes.iter().flat_map(|model| self.ends(model));
        self.forgotten_at.get() >= Some(since)
            || ends.any(|end| end.unstamped.end >= since && is_unseen(&end))
    }
}

/// Whether a box has ever lost something that it had flushed, other than in single buckets.
fn has_lost_its_past(pool: &Pool, model: &ModelBox) -> bool {
    let auditor = &pool.auditor;
    auditor.has_had_another_disk(model)
        || auditor.damaged_labels.borrow().contains(&model.address)
        || auditor.damaged.borrow().contains(&model.address)
}

fn model_of<'a>(pool: &'a Pool, member: &Member) -> &'a ModelBox {
    pool.network.boxes.iter().find(|it| it.address == member.address).expect("a member is a box")
}

fn is_let_in(pool: &Pool, member: &Member) -> bool {
    let model = model_of(pool, member);
    member.admits(model.greeting().boot) && pool.map_on(model).is_some()
}

/// Whether one of a box's replicas cannot catch up, because another is on the `besieged` box or has lost its disk.
fn lacks_a_third(pool: &Pool, map: &Map, box_id: BoxId, besieged: Option<&str>) -> bool {
    map.replicas_on(box_id).any(|(id, replica, _)| {
        let partition = map.partition(id);
        let is_out = |position| {
            partition.site(position).and_then(|site| map.member(site.box_id)).is_none_or(|member| {
                Some(&*member.address) == besieged
                    || !is_let_in(pool, member) && has_lost_its_past(pool, model_of(pool, member))
            })
        };
        replica != Replica::Incoming
            && !partition.membership.active().contains(replica)
            && Replica::POSITIONS.into_iter().any(is_out)
    })
}

/// Runs `ppool trust-disk` wherever a pool may rightly wait for that. It ends only with a complaint.
pub async fn answer(pool: &Pool, vigil: &Vigil, besieged: Option<&str>) -> String {
    loop {
        pool.world.sleep(ms(300)).await;
        let Some(map) = pool.map() else { continue };
        let mut doubted = Vec::new();
        for (box_id, member) in map.members().filter(|(_, member)| is_let_in(pool, member)) {
            let Some(doubt) = member.doubt else { continue };
            let model = model_of(pool, member);
            // Under `--require-third` no word of an operator's stands in for a box that is only out.
            let out = besieged.filter(|_| map.mending.stamps == Stamps::Believed);
            let waits = Some(&*member.address) != besieged && lacks_a_third(pool, &map, box_id, out);
            let has_cause = match doubt {
                // A mender that has missed a box's end costs nothing while the third box is there.
                Doubt::Unwatched => !waits || vigil.has_missed(pool, model),
                // Each accusation is judged as it is made.
                Doubt::Accused => vigil.accused.borrow().contains(&model.address),
                Doubt::Copied | Doubt::Superseded => false,
            };
            if !has_cause {
                return format!("{} is doubted as {doubt:?} for no reason", member.address);
            }
            doubted.extend(waits.then_some(&*member.address));
        }
        // All at once, for each command first waits two seconds for a box that hangs.
        let trust = async |address| {
            pool.world.note(format_args!("=== the operator trusts {address}"));
            let trusted = mender::admin::trust_disk(pool.operator(), &pool.addresses(), address).await;
            pool.count("disks trusted", trusted.is_ok().into());
            pool.count("disks trusted after a storm", (trusted.is_ok() && besieged.is_none()).into());
        };
        futures::future::join_all(doubted.into_iter().map(trust)).await;
    }
}
