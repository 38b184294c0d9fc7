//! Finding boxes that are back, and letting them in.
//!
//! A box that only lost its connection just serves again. One that has restarted, or that an operator trusts, gets a new generation for each of
//! its partitions, and its replicas must catch up. One whose disk is old or empty is formatted, but only once every
//! replica on it can be spared. Until then nothing on it is touched, it has no vote, and the map still names its
//! replicas, so the right disk can yet come back. The same goes for arrays on it that the map no longer names.

use std::rc::Rc;

use fabric::Flush;
use futures::future::join_all;
use layout::{BoxId, Map, Mending, Partition, PartitionId, Site};
use meta::sweep::array_table;
use protocol::{BoxSet, Disk};

use crate::boxes::deeds::{self, Heir};
use crate::boxes::forgotten::{self, Traces};
use crate::boxes::session::{OPENING_ROUND_TRIPS, Session, Standing};
use crate::catalog::Catalog;
use crate::config::Config;
use crate::election::absence::Attempt;
use crate::election::council::Council;
use crate::election::leader::Leader;
use crate::election::memory::Memory;
use crate::jobs::Jobs;
use crate::membership::vet::{self, Stake};
use crate::plan::refound;
use crate::rejoin::slow;
use crate::setback::Setback;

/// Tries each member that has no session, again and again.
pub async fn seek_absent(leader: &Leader<'_>) -> Setback {
    let mut attempts = Jobs::new();
    loop {
        let map = leader.council.map();
        for (box_id, address) in map.addresses() {
            let is_active = |(id, replica, _)| map.partition(id).membership.active().contains(replica);
            let is_in =
                |it: Rc<Session>| matches!(it.standing.get(), Standing::Serving | Standing::Witnessing);
            if leader.council.session(box_id).is_some_and(is_in) && map.replicas_on(box_id).all(is_active) {
                leader.memory.note_recovery(address);
            } else if leader.council.session(box_id).is_some() {
                // A box that has just been added may have the address of one that was absent.
                leader.memory.note_presence(address, leader.host().now());
            } else if !attempts.has(box_id) && leader.catalog.leads() {
                // A leader that has been deposed must leave its successor's sessions alone.
                attempts.start(box_id, seek(leader, box_id, address.clone()));
            }
        }
        attempts.run_until(leader.next_round()).await;
    }
}

async fn seek(leader: &Leader<'_>, box_id: BoxId, address: String) {
    let host = leader.host();
    let patience = leader.config.patience;
    let attempt = Attempt::begin(host, patience);
    // A box that is far slower than the others would delay every map.
    let limit = if slow::is_needed(leader, box_id) {
        patience * OPENING_ROUND_TRIPS
    } else {
        leader.council.allowance()
    };
    let reconnect = async {
        let session = Session::open_within(host, &address, patience, limit).await?;
        leader.memory.note_answer(&address, session.boot(), host.now());
        leader.council.reconnect(box_id, session).await
    };
    match reconnect.await {
        Ok(()) => {
            leader.memory.note_presence(&address, host.now());
            leader.changed.raise();
        }
        Err(setback) => {
            if !leader.memory.has_been_absent(&address, Default::default(), Default::default()) {
                tracing::warn!(address, %setback, "a box is out");
            }
            leader.memory.note_absence(&address, attempt, host.now());
        }
    }
    host.sleep(leader.config.round_every).await;
}

/// Makes a term's first map, which every term must do before it may show a map or change the voters.
pub async fn begin_term(
    council: &Council,
    config: &Config,
    memory: &Memory,
    catalog: &dyn Catalog,
) -> Result<(), Setback> {
    admit(council, memory, Some(Mending { range_buckets: config.range_buckets, ..council.map().mending }))
        .await?;
    council.host.timeout(config.round_every, catalog.store(memory.note_down(&council.map()))).await;
    council.show().await;
    Ok(())
}

pub async fn run(leader: &Leader<'_>) -> Setback {
    let admit_and_show = async || {
        if admit(&leader.council, leader.memory, None).await? {
            leader.show().await;
        }
        Ok(())
    };
    leader.each_round(admit_and_show).await
}

/// A box that has restarted.
struct Arrival {
    box_id: BoxId,
    session: Rc<Session>,
    /// As far as anybody can tell, its disk is the one that it had.
    is_intact: bool,
    /// It has no nameplate and no arrays. Any other disk may hold replicas that a damaged table does not name.
    is_blank: bool,
    /// The level of the index that its disk has.
    level: u8,
    /// The partitions whose arrays it lacks.
    lacking: Vec<PartitionId>,
    heirs: Vec<Heir>,
    traces: Traces,
}

enum Judgement {
    Made(Arrival),
    /// The search for what `recover-map` has forgotten needs another turn.
    Pending {
        /// The box's address, if it has heirs.
        with_heirs: Option<String>,
    },
}

/// The map in which a box's heirs have their positions. `None` if it has none.
fn follow(heirs: &[Heir], map: &Map) -> Option<Map> {
    let mut followed = (!heirs.is_empty()).then(|| map.clone())?;
    heirs.iter().for_each(|heir| heir.follow(&mut followed));
    Some(followed)
}

impl Arrival {
    /// Nothing on its disk is looked at.
    fn blank(box_id: BoxId, session: Rc<Session>) -> Arrival {
        let (level, lacking, heirs) = Default::default();
        let traces = Traces::none(box_id);
        Arrival { box_id, session, is_intact: false, is_blank: true, level, lacking, heirs, traces }
    }

    async fn judge(
        council: &Council,
        map: &Map,
        box_id: BoxId,
        session: Rc<Session>,
    ) -> Result<Judgement, Setback> {
        if session.may_be_in_use(map.member(box_id)) {
            council.patiently(&session, session.shut()).await?;
        }
        if session.found.is_abandoned() {
            return Ok(Judgement::Made(Arrival::blank(box_id, session)));
        }
        let word = session.link.read(session.plan(map)?.level_word(), 8, Flush::Yes).word();
        let table = council.patiently(&session, array_table(&session.link, &session.plan(map)?)).await?;
        let named = table.iter().flatten().map(|owner| owner.partition);
        session.holds.replace(named.filter(|id| id.0 < map.geometry.partitions).collect());
        let heirs = council
            .patiently(&session, deeds::heirs(&session.link, &session.plan(map)?, map, box_id))
            .await?;
        let followed = follow(&heirs, map);
        let map = followed.as_ref().unwrap_or(map);
        let has = |(id, _, site): (_, _, Site)| table[site.array.0 as usize] == Some(site.owner(id));
        let lacking = Vec::from_iter(map.replicas_on(box_id).filter(|&it| !has(it)).map(|it| it.0));
        let is_trusted = map.member(box_id).is_some_and(|member| session.found.is_trusted(member));
        let is_intact = (session.standing.get() == Standing::Arrived || session.is_deferred.get())
            && Disk::judge(session.found.found()).is_believed()
            && map.member(box_id).is_some_and(|it| it.region_bytes == session.link.greeting().region_bytes)
            && (lacking.is_empty() || is_trusted);
        let level = layout::level_in(council.patiently(&session, word).await?);
        let is_blank = session.found.nameplate.is_none() && table.iter().all(Option::is_none);
        let traces = forgotten::search_for_a_turn(&*council.host, council.patience, map, box_id, &session);
        let Some(traces) = traces.await? else {
            return Ok(Judgement::Pending {
                with_heirs: (!heirs.is_empty()).then(|| session.address.clone()),
            });
        };
        let is_intact = is_intact && (!traces.has_lost_level || is_trusted);
        Ok(Judgement::Made(Arrival { box_id, session, is_intact, is_blank, level, lacking, heirs, traces }))
    }

    fn is_trusted(&self, map: &Map) -> bool {
        self.is_intact && map.member(self.box_id).is_some_and(|member| self.session.found.is_trusted(member))
    }

    /// Changes the map to let the box in, and returns true, unless that would give up too much. It then joins those that
    /// have `entered` this map.
    fn enter(&self, council: &Council, map: &mut Map, entered: &mut BoxSet) -> bool {
        let present = |partition: &Partition| partition.on(|box_id| council.serving(box_id).is_some());
        let mut stakes = vet::stakes(map, self.box_id, &self.session).into_iter();
        let is_spare = stakes.all(|stake @ Stake { id, replica }| {
            let needs_no_vetting = self.is_blank && replica.is_some();
            stake.can_spare(map, present(map.partition(id)))
                && (needs_no_vetting || self.session.is_vetted(map, id))
        });
        let is_in = |box_id| entered.contains(box_id) || council.serving(box_id).is_some();
        let may_have_last_copy = self.is_trusted(map)
            && !refound::can_cut(map, self.box_id, self.level, &self.lacking, is_in, |id| {
                self.session.surpassed_by(map, id)
            });
        // That ends once the other box has been given the slots.
        let has_conflict = self.is_intact && self.traces.conflict(map).is_some();
        self.session.is_deferred.set(has_conflict || may_have_last_copy);
        if !self.is_intact && !is_spare {
            return false;
        }
        if self.session.is_deferred.get() {
            return false;
        }
        if self.is_trusted(map) {
            let is_believed = |box_id| council.session(box_id).is_some_and(|it| it.is_believed.get());
            refound::cut_to_fit(map, self.box_id, self.level, &self.lacking, is_believed);
        }
        let replicas: Vec<_> = map.replicas_on(self.box_id).map(|(id, replica, _)| (id, replica)).collect();
        if self.is_intact && map.member(self.box_id).is_some_and(|member| self.level < member.level) {
            // It has records where the map has slots, so it is old whatever its witnesses say.
            return false;
        }
        let Some(Some(member)) = map.boxes.get_mut(self.box_id.index()) else { return false };
        let found = &self.session.found;
        let is_trusted = found.is_trusted(member);
        member.is_superseded =
            self.is_intact && !is_trusted && (member.is_superseded || self.traces.is_illegible);
        if !self.is_intact || is_trusted || found.is_ahead_of(member) {
            member.begin_series(map.version);
        }
        if !self.is_intact {
            (member.level, member.formatted) = (0, map.version);
        }
        member.region_bytes = self.session.link.greeting().region_bytes;
        map.let_in(self.box_id, self.session.boot(), found.last_opened().filter(|_| self.is_intact));
        if self.is_intact {
            self.traces.apply(map);
        }
        for (id, replica) in replicas {
            let membership = &mut map.partition_mut(id).membership;
            if self.is_intact {
                membership.restart(replica)
            } else {
                membership.give_up(replica)
            }
            if self.is_intact && is_trusted {
                map.partition_mut(id).membership.vouch_for(replica);
                map.partition_mut(id).trust(replica);
            }
        }
        *entered = entered.with(self.box_id);
        true
    }
}

/// Lets in the boxes that have a session and do not serve yet. Returns whether there were any.
/// A term's first map is made in any case, and has its leader's `settings`.
async fn admit(council: &Council, memory: &Memory, settings: Option<Mending>) -> Result<bool, Setback> {
    let needs_map = settings.is_some();
    let map = council.map();
    let mut any = false;
    let mut judgements = Vec::new();
    for (box_id, session) in council.sessions() {
        let Some(member) = map.member(box_id).filter(|_| session.standing.get() != Standing::Serving) else {
            continue;
        };
        let is_as_it_was = session.is_believed.get()
            && !session.found.is_trusted(member)
            && !session.found.is_ahead_of(member);
        if session.shown().is_open() && member.admits(session.boot()) && is_as_it_was {
            session.standing.set(Standing::Serving);
            any = true;
        } else {
            judgements.push(Arrival::judge(council, &map, box_id, session));
        }
    }
    let mut arrivals = Vec::new();
    for judgement in join_all(judgements).await.into_iter().flatten() {
        match judgement {
            Judgement::Made(arrival) => {
                memory.with_heirs.borrow_mut().remove(&arrival.session.address);
                arrivals.push(arrival);
            }
            Judgement::Pending { with_heirs } => memory.with_heirs.borrow_mut().extend(with_heirs),
        }
    }
    // A replica that was left behind must not get in before its heir, whose box may be between two sessions.
    let is_awaited = |address: &String| {
        let is_in = |box_id| council.serving(box_id).is_some();
        map.find(address).is_some_and(|box_id| !is_in(box_id))
            && !memory.has_been_absent(address, Default::default(), Default::default())
    };
    let awaits_heirs = memory.with_heirs.borrow().iter().any(is_awaited);
    arrivals.retain(|_| !awaits_heirs);
    if arrivals.is_empty() && !needs_map {
        return Ok(any);
    }
    let enter = |next: &mut Map| {
        // The intact ones go first, because a replica that has restarted does not make another one spare.
        // A trusted one must fit the doublings that the others show.
        arrivals.sort_by_key(|arrival| (!arrival.is_intact, arrival.is_trusted(next)));
        // Before them go all heirs, or the replicas that those have replaced might end the search.
        let intact = arrivals.iter().filter(|arrival| arrival.is_intact);
        let mut heirs = Vec::from_iter(intact.flat_map(|arrival| &arrival.heirs));
        heirs.sort_by_key(|heir| heir.deed.generation);
        heirs.iter().for_each(|heir| heir.follow(next));
        let mut entered = BoxSet::default();
        for Arrival { session, .. } in
            arrivals.extract_if(.., |arrival| !arrival.enter(council, next, &mut entered))
        {
            if session.standing.replace(Standing::Unbelieved) == Standing::Unbelieved {
                continue;
            }
            if session.is_deferred.get() {
                tracing::warn!(
                    session.address,
                    "a box waits until the others have room for its larger index, or serve the keys that it has no slots for"
                );
            } else {
                let advice = "it is formatted once all that it holds has been found on the other boxes";
                tracing::warn!(session.address, "a box has an old or empty disk; {advice}");
            }
        }
        next.mending = settings.unwrap_or(next.mending);
        needs_map || !arrivals.is_empty()
    };
    council.agree(enter).await?;
    let open = async |Arrival { box_id, session, is_intact, .. }: &Arrival| {
        tracing::info!(session.address, is_intact, "letting a box back in");
        // An old image may have been copied while the box ran, so nothing on it is believed, not even its free list.
        let is_formatted = *is_intact || council.format(session).await.is_ok();
        let is_ready =
            is_formatted && council.write_nameplate(*box_id, session, &council.map()).await.is_ok();
        if is_ready && (session.is_believed.get() || council.believe_anew(*box_id, session).await.is_ok()) {
            session.standing.set(Standing::Serving);
        }
    };
    join_all(arrivals.iter().map(open)).await;
    Ok(any || !arrivals.is_empty())
}
