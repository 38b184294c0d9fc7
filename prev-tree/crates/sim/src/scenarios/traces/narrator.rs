//! Tells what verbs mean to the protocol: what is read from and swapped into heads, and how each map differs.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use fabric::Time;
use fabric::wire::Verb;
use layout::{Bucket, Map, Partition};
use protocol::{Replica, Status};

use crate::anatomy::Place;
use crate::machine::{Access, Observer};
use crate::pool::{Pool, Role};
use crate::scenarios::verbs::{is_from, map_staged};

/// Part of a line of the trace.
struct Event {
    at: Time,
    /// Who does what.
    opening: String,
    /// The replica.
    subject: String,
    /// What was heard of it.
    detail: String,
}

const ACTIVATES: &str = "mender publishes a map that activates";

pub struct Narrator {
    pool: Rc<Pool>,
    map: RefCell<Map>,
    events: RefCell<Vec<Event>>,
    /// When a swap has just won on which box. The read that comes with it tells nothing new.
    won: RefCell<Vec<(Time, String)>>,
    /// Where each node's last verb on each box's region went.
    last_places: RefCell<BTreeMap<(String, String), Place>>,
}

impl Narrator {
    pub fn new(pool: &Rc<Pool>) -> Narrator {
        let map = RefCell::new(pool.map().expect("the pool is formatted"));
        Narrator {
            pool: pool.clone(),
            map,
            events: RefCell::default(),
            won: RefCell::default(),
            last_places: RefCell::default(),
        }
    }

    /// Events of one kind that follow each other make one line. So a step that hears the replicas again, because it
    /// first had to get space, does not show.
    pub fn take_lines(&self) -> Vec<String> {
        let mut events = self.events.take();
        // Replicas catch up side by side, so only the last activation has a certain place.
        let last_activation = events.iter().rfind(|event| event.opening == ACTIVATES).map(|event| event.at);
        for event in events.iter_mut().filter(|event| event.opening == ACTIVATES) {
            event.at = last_activation.unwrap_or(event.at);
        }
        events.sort_by_key(|event| (event.at, !event.detail.is_empty(), event.opening.clone()));
        let line = |events: &[Event]| {
            let latest: BTreeMap<_, _> = events.iter().map(|event| (&event.subject, &event.detail)).collect();
            let parts: Vec<_> = latest.iter().map(|(subject, detail)| format!("{subject}{detail}")).collect();
            format!("{} {}", events[0].opening, parts.join(", ")).trim_end().to_string()
        };
        events.chunk_by(|one, next| one.opening == next.opening).map(line).collect()
    }

    fn tell(&self, opening: String, subject: String, detail: String) {
        self.events.borrow_mut().push(Event { at: self.pool.world.now(), opening, subject, detail });
    }

    fn tell_of_head(&self, access: &Access, replica: Replica) {
        let who = if is_from(access, Role::Mender) { "mender" } else { &access.sender.name };
        let head = access.target.word(access.verb.span().0);
        let vote = |head| Some(self.pool.anatomy(access.target).header(Bucket::default(), head)?.vote());
        let tell = |deed: &str| self.tell(format!("{who} {deed}"), format!("{replica:?}"), String::new());
        let here = (self.pool.world.now(), access.target.address.clone());
        match access.verb {
            // A mender reads all the time.
            Verb::Read { .. } if who != "mender" && !self.won.borrow().contains(&here) => {
                let held = match vote(head) {
                    None => "damaged".into(),
                    Some(vote) if vote.promised == vote.rank.view => vote.rank.to_string(),
                    Some(vote) => format!("{} (promised {})", vote.rank, vote.promised),
                };
                self.tell(format!("{who} hears"), format!("{replica:?}"), format!(" {held}"));
            }
            Verb::Cas { expected, .. } if expected != head && who != "mender" => tell("loses its swap on"),
            Verb::Cas { expected, new, .. } if expected == head && new != head => {
                self.won.borrow_mut().push(here);
                let is_primary = |view| self.map.borrow().group(Bucket::default()).primary(view) == replica;
                match (vote(head), vote(new)) {
                    (_, None) if (layout::Slot { head: new, ..Default::default() }).is_quarantined() => {
                        tell("quarantines")
                    }
                    (_, None) => tell("damages"),
                    (None, Some(new)) => tell(&format!("puts {} in place of the damage on", new.rank)),
                    (Some(old), Some(new)) if old == new => {}
                    (Some(old), Some(new)) if old.rank == new.rank => {
                        tell(&format!("gets a promise of view {} from", new.promised));
                    }
                    (_, Some(new)) if is_primary(new.rank.view) && !self.has_been_made(new.rank) => {
                        tell(&format!("swaps {} onto the primary", new.rank));
                    }
                    (_, Some(new)) => tell(&format!("copies {} to", new.rank)),
                }
            }
            _ => {}
        }
    }

    /// Whether some box has the state already.
    fn has_been_made(&self, rank: protocol::Rank) -> bool {
        self.pool.network.boxes.iter().any(|model| {
            let anatomy = self.pool.anatomy(model);
            let mut headers =
                anatomy.slots().filter_map(|(bucket, slot)| anatomy.header(bucket, model.word(slot)));
            headers.any(|header| header.state.rank == rank)
        })
    }

    fn tell_of_map(&self, next: Map) {
        let before = self.map.replace(next.clone());
        let mut changes = changes(&before.partitions[0], &next.partitions[0]);
        for (box_id, member) in before.members() {
            match next.member(box_id) {
                None => changes.push(format!("{} leaves", member.address)),
                Some(now) if now.draining && !member.draining => {
                    changes.push(format!("{} drains", member.address))
                }
                Some(_) => {}
            }
        }
        if !changes.is_empty() {
            self.tell(
                format!("mender publishes a map: {}", changes.join("; ")),
                String::new(),
                String::new(),
            );
        }
        let [old, new] = [&before, &next].map(|map| &map.partitions[0]);
        let activated = new.membership.active().minus(old.membership.active());
        for replica in activated.iter().filter(|&replica| old.site(replica) == new.site(replica)) {
            self.tell(ACTIVATES.into(), format!("{replica:?}"), String::new());
        }
    }
}

fn changes(before: &Partition, after: &Partition) -> Vec<String> {
    let (old, new) = (&before.membership, &after.membership);
    let mut changes = Vec::new();
    if new.generation() != old.generation() {
        changes.push(format!("generation {}", new.generation().0));
    }
    for replica in Replica::ALL {
        let Some(site) = after.site(replica) else {
            let has_taken_over =
                replica == Replica::Incoming && after.replicas().any(|it| Some(it.1) == before.site(replica));
            changes.extend(
                before.site(replica).filter(|_| !has_taken_over).map(|_| format!("{replica:?} is given up")),
            );
            continue;
        };
        let host = format!("box{}", site.box_id.0);
        let is_new = before.site(replica) != Some(site);
        changes.extend(match (new.status(replica), new.moving()) {
            (Status::Active, _) if is_new => Some(format!("Incoming on {host} takes over as {replica:?}")),
            (status, _) if status == old.status(replica) => None,
            (Status::Active, _) => None,
            (_, Some(moving)) if is_new => {
                Some(format!("Incoming on {host} is to replace {:?}", moving.position))
            }
            _ => Some(format!("{replica:?} catches up")),
        });
    }
    // A replica that is let in is fenced from the start, which needs no telling.
    let fenced = new.fenced_at(new.generation()).minus(old.fenced_at(new.generation()));
    let fenced: Vec<_> = fenced.iter().map(|replica| format!("{replica:?}")).collect();
    if new.generation() == old.generation() && !fenced.is_empty() && changes.is_empty() {
        changes.push(format!("{} fenced", fenced.join(", ")));
    }
    changes
}

impl Observer for Narrator {
    fn before(&self, access: &Access) -> bool {
        let place = self.pool.anatomy(access.target).place(access.verb.span().0);
        let pair = (access.sender.name.clone(), access.target.address.clone());
        let is_in_region =
            access.verb.span().0 < fabric::wire::SCRATCH && !matches!(place, Place::Nameplate | Place::Notch);
        let last = is_in_region.then(|| self.last_places.borrow_mut().insert(pair, place)).flatten();
        // A server that connects looks for its last swap, and for that it first reads the level. It is no step.
        let testifies = matches!((last, access.verb), (Some(Place::Level), Verb::Read { .. }));
        if let (Place::Head { array, .. }, false) = (place, testifies) {
            let map = self.map.borrow().clone();
            let is_here = |site: layout::Site| {
                Some(site.box_id) == map.find(&access.target.address) && site.array == array
            };
            if let Some((replica, _)) = map.partitions[0].replicas().find(|&(_, site)| is_here(site)) {
                self.tell_of_head(access, replica);
            }
        }
        if let Some(map) = map_staged(access).filter(|map| map.version > self.map.borrow().version) {
            self.tell_of_map(map);
        }
        false
    }
}
