//! The leader's side of the agreement on the map. [`protocol::election`] has the rules, and this only drives them.

use std::cell::{Cell, RefCell};

use std::rc::Rc;
use std::time::Duration;

use fabric::wire::Refusal;
use fabric::{Broken, Host};
use futures::StreamExt;
use futures::future::join_all;
use futures::lock::Mutex;
use futures::stream::FuturesUnordered;
use layout::{BOXES_MAX, BoxId, Map, MapVersion, Nameplate, TRUST_MAPS_LEAP, Term};
use protocol::election::is_firm;
use protocol::witness::Secured;
use protocol::{BoxSet, Deadlock, Disk, Kin, Welcome};
use replica::notch::Witness;

use crate::boxes::abandoned::{self, IF_RESTORED};
use crate::boxes::canvass::{self, Canvass, STRANGER};
use crate::boxes::disowned::{erase_false_notes, has_outrun_notes};
use crate::boxes::examine::examine;
use crate::boxes::pace::{Paces, median};
use crate::boxes::session::{OPENING_ROUND_TRIPS, Session, Standing};
use crate::config::Config;
use crate::election::absence::Attempt;
use crate::election::memory::Memory;
use crate::election::missed::Missed;
use crate::setback::Setback;
use crate::wall::time_for_floors;

const BOX_GONE: Setback = Setback::Changed("a box has gone");
const TERM_OVER: Setback = Setback::NoMajority("the term is over");

pub struct Council {
    pub host: Rc<dyn Host>,
    pub term: Term,
    pub patience: Duration,
    pub paces: Paces,
    round_every: Duration,
    missed: Missed,
    map: RefCell<Rc<Map>>,
    /// The last map that was sent to any label. It is ahead of `map` while a majority is being sought.
    proposed: RefCell<Rc<Map>>,
    /// The term has lost its majority. Boxes that come back must not revive it: its last map may be on some labels.
    is_over: Cell<bool>,
    sessions: RefCell<Vec<Option<Rc<Session>>>>,
    /// See [`Nameplate::heartbeat`].
    heartbeat: Cell<u64>,
    /// See [`Nameplate::kept_ms`]. It is the latest on the disks, until this mender's clock has been checked.
    pub kept_ms: Cell<Option<u64>>,
    /// Held by whoever writes labels, or shows a map.
    labelling: Mutex<()>,
}

pub fn links_of(sessions: &[(BoxId, Rc<Session>)]) -> Vec<Witness<'_>> {
    sessions.iter().map(|(box_id, session)| (*box_id, &session.link)).collect()
}

/// Whether an election waits for boxes that answer slowly. Such a box would delay every map of the term, so it is left
/// out unless the election before has failed without it.
#[derive(Default)]
pub struct Latecomers {
    are_awaited: bool,
    were_met: Cell<bool>,
}

impl Latecomers {
    /// For the election after one that has failed.
    pub fn after_failure(&self) -> Latecomers {
        Latecomers { are_awaited: self.were_met.get(), ..Latecomers::default() }
    }
}

/// Opens a session on every box that answers, and keeps those that are all still held at the end.
async fn open_sessions(
    host: &(dyn Host + 'static),
    patience: Duration,
    memory: &Memory,
    latecomers: &Latecomers,
) -> Vec<Session> {
    let limit = if latecomers.are_awaited { patience * OPENING_ROUND_TRIPS } else { patience };
    let open = async |address: &str| {
        let attempt = Attempt::begin(host, patience);
        let session = Session::open_within(host, address, patience, limit).await;
        latecomers.were_met.update(|were| were || matches!(session, Err(Setback::Overdue)));
        let session = session.ok();
        match &session {
            Some(session) => memory.note_answer(address, session.boot(), host.now()),
            None => memory.note_absence(address, attempt, host.now()),
        }
        session
    };
    let confirm =
        async |session: Session| host.timeout(patience, session.confirm()).await?.ok().map(|()| session);
    let sessions = canvass::gather(memory.addresses(), open).await;
    join_all(sessions.into_iter().map(confirm)).await.into_iter().flatten().collect()
}

/// The labels that count in an election, if they are enough.
fn count(canvass: &Canvass<Session>) -> Result<BoxSet, Setback> {
    let Canvass { map, members, .. } = canvass;
    canvass.roll().count(map.voters).map_err(|deadlock| {
        let is_behind = |(_, disk, it): &(_, Disk, Session)| *disk == Disk::Old || it.found.is_abandoned();
        let advice = match deadlock {
            Deadlock::TooFew if members.iter().any(is_behind) => {
                &format!("{IF_RESTORED}. Otherwise see `ppool status`")
            }
            Deadlock::TooFew | Deadlock::Unchecked => "`ppool status` says what to do",
        };
        Setback::NoElection(format!("{}. {advice}", canvass.flaws().join("; ")))
    })
}

impl Council {
    pub async fn elect(
        host: &Rc<dyn Host>,
        config: &Config,
        memory: &Memory,
        latecomers: &Latecomers,
    ) -> Result<Council, Setback> {
        let attempt = Attempt::begin(&**host, config.patience);
        let sessions = open_sessions(&**host, config.patience, memory, latecomers).await;
        host.timeout(config.patience, abandoned::shut_open_ones(&sessions)).await;
        let canvass = Canvass::of(&**host, sessions, config.patience).await.map_err(|why| match why {
            canvass::NO_LABEL_OF_THE_HISTORY => Setback::Outdated(why.into()),
            _ => Setback::NoMajority(why),
        })?;
        for address in &canvass.strangers {
            tracing::error!(address, "leaving a box out: {STRANGER}");
            memory.note_absence(address, attempt, host.now());
        }
        canvass.members.iter().for_each(|(.., session)| memory.note_presence(&session.address, host.now()));
        let (missed, counted) = (Missed::by(&canvass, memory)?, count(&canvass)?);
        let term = canvass.term();
        let term = if missed != Missed::Nothing {
            term.leap(TRUST_MAPS_LEAP, time_for_floors(&**host))
        } else {
            term
        };
        let kept_ms =
            canvass.members.iter().filter_map(|(.., it)| it.found.nameplate.as_ref()?.kept_ms).max();
        let mut sessions = vec![None; BOXES_MAX];
        for (box_id, disk, session) in canvass.members {
            session.is_believed.set(disk.is_believed());
            sessions[box_id.index()] = Some(Rc::new(session));
        }
        for (box_id, session) in canvass.witness_only {
            memory.note_presence(&session.address, host.now());
            sessions[box_id.index()] = Some(Rc::new(session));
        }
        let map = Rc::new(canvass.map);
        let council = Council {
            host: host.clone(),
            term,
            patience: config.patience,
            paces: Paces::default(),
            round_every: config.round_every,
            missed,
            map: RefCell::new(map.clone()),
            proposed: RefCell::new(map.clone()),
            is_over: Cell::new(false),
            sessions: RefCell::new(sessions),
            heartbeat: Cell::new(0),
            kept_ms: Cell::new(kept_ms),
            labelling: Mutex::new(()),
        };
        // This makes a restarted box's label fresh, so it must not keep a map that a rollback has left there.
        let promise = async |box_id, session: &Session| {
            if counted.contains(box_id) { council.write_label(box_id, session, &map).await } else { Ok(()) }
        };
        let promised = council.on_each(promise).await & counted;
        council.require_firm_majority(&map, promised).await?;
        if matches!(missed, Missed::Maps { .. }) {
            // The leap gets a map of its own, for a box is searched only under a map that is in doubt.
            council.agree(|_| true).await?;
        }
        Ok(council)
    }

    /// Gives a box that has answered again its vote on the map, if its disk is believed. This is all that a
    /// reconnection costs.
    pub async fn reconnect(&self, box_id: BoxId, mut session: Session) -> Result<(), Setback> {
        let map = self.map();
        if session.found.kin_of(&map) == Kin::Later {
            self.resign();
            return Err(Setback::NoMajority("a restore has given this map up"));
        }
        if map.find_any(&session.address) != Some(box_id) || !canvass::belongs(&mut session, box_id, &map) {
            return Err(Setback::Changed(STRANGER));
        }
        let address = session.address.clone();
        let has_place =
            |now: &Map| now.find_any(&address) == Some(box_id) && now.series(box_id) == map.series(box_id);
        let Some(member) = map.member(box_id) else {
            return self.seat(box_id, session, has_place).await.map(drop);
        };
        let seated = self.sessions();
        let own = (box_id, &session.link);
        session.found.has_outrun_notes =
            has_outrun_notes(&*self.host, &map, own, &session.found, &links_of(&seated), self.patience).await;
        let boxes = seated.iter().map(|(id, it)| (*id, &**it)).chain([(box_id, &session)]);
        let boxes =
            Vec::from_iter(boxes.map(|(id, it)| {
                (id, &it.link, (it.standing.get() != Standing::Serving).then_some(&it.found))
            }));
        self.host.timeout(self.patience, erase_false_notes(&map, &boxes)).await;
        let witnesses = self.sessions_among(member.witnesses.all());
        let (witnesses, patience) = (links_of(&witnesses), self.patience);
        let examined =
            examine(&*self.host, &map, (box_id, &session.link), &session.found, &witnesses, patience);
        session.found.examined = self.patiently(&session, examined).await?;
        let disk = Disk::judge(session.found.found());
        match disk.welcome(session.found.promised(), self.term) {
            Welcome::AtOnce => {}
            Welcome::AfterConfirming => self.confirm().await?,
            Welcome::Resign => {
                self.resign();
                return Err(Setback::NoMajority("another mender has taken over"));
            }
        }
        session.is_believed.set(disk.is_believed());
        self.seat(box_id, session, has_place).await.map(drop)
    }

    /// Takes a box in. If its disk is believed it gets a label, and from then on counts in majorities.
    pub async fn seat(
        &self,
        box_id: BoxId,
        session: Session,
        has_place: impl Fn(&Map) -> bool,
    ) -> Result<Rc<Session>, Setback> {
        // A box whose disk hangs still answers. It is found out here, where it keeps nobody else waiting.
        // Its last session may have been counted for a map that is still being agreed, so it gets that one.
        let mut written = self.proposed.borrow().clone();
        self.label(box_id, &session, &written).await?;
        let _turn = self.labelling.lock().await;
        if self.is_over.get() {
            return Err(TERM_OVER);
        }
        if !has_place(&self.map()) {
            return Err(Setback::Changed("the box's place in the map has changed"));
        }
        if written.version != self.map().version {
            written = self.map();
            self.label(box_id, &session, &written).await?;
        }
        let session = Rc::new(session);
        self.sessions.borrow_mut()[box_id.index()] = Some(session.clone());
        Ok(session)
    }

    async fn label(&self, box_id: BoxId, session: &Session, map: &Map) -> Result<(), Setback> {
        if !session.is_believed.get() {
            return Ok(());
        }
        self.patiently(session, self.write_label(box_id, session, map)).await
    }

    async fn write_label(&self, box_id: BoxId, session: &Session, map: &Map) -> Result<(), Setback> {
        self.paces.time(&*self.host, box_id, session.write_label(box_id, self.term, map)).await
    }

    /// Gives a label and a vote to a box that the agreed map has let in without its replicas.
    pub async fn believe_anew(&self, box_id: BoxId, session: &Session) -> Result<(), Setback> {
        let _turn = self.labelling.lock().await;
        if self.is_over.get() {
            return Err(TERM_OVER);
        }
        self.patiently(session, self.write_label(box_id, session, &self.map())).await?;
        session.is_believed.set(true);
        Ok(())
    }

    pub fn unseat(&self, box_id: BoxId) {
        self.sessions.borrow_mut()[box_id.index()] = None;
    }

    /// Whether somebody else has taken one of its sessions.
    pub fn has_been_deposed(&self) -> bool {
        let is_taken = |it: &Rc<Session>| it.link.broken() == Some(Broken::Refused(Refusal::Revoked));
        self.sessions.borrow().iter().flatten().any(is_taken)
    }

    /// Ends every session, and with them the term.
    fn resign(&self) {
        self.is_over.set(true);
        self.sessions().iter().for_each(|(_, session)| session.link.close());
    }

    pub fn map(&self) -> Rc<Map> {
        self.map.borrow().clone()
    }

    pub fn session(&self, box_id: BoxId) -> Option<Rc<Session>> {
        self.sessions.borrow()[box_id.index()].clone().filter(|session| session.link.broken().is_none())
    }

    /// The session of a box that has been let in.
    pub fn serving(&self, box_id: BoxId) -> Option<Rc<Session>> {
        self.session(box_id).filter(|session| session.standing.get() == Standing::Serving)
    }

    pub fn sessions(&self) -> Vec<(BoxId, Rc<Session>)> {
        BoxId::all().filter_map(|box_id| Some((box_id, self.session(box_id)?))).collect()
    }

    pub fn sessions_among(&self, wanted: BoxSet) -> Vec<(BoxId, Rc<Session>)> {
        wanted.iter().filter_map(|box_id| Some((box_id, self.session(box_id)?))).collect()
    }

    /// How long a box may take to open a session, if it is no slower or farther away than most.
    pub fn allowance(&self) -> Duration {
        let round_trip = median(self.sessions().iter().map(|(_, session)| session.link.last_reply().1));
        self.patience.max(round_trip.min(self.patience) * OPENING_ROUND_TRIPS)
    }

    /// A box that fails `action`, or falls silent amid it, loses its session.
    pub async fn patiently<T, E>(
        &self,
        session: &Session,
        action: impl Future<Output = Result<T, E>>,
    ) -> Result<T, Setback> {
        let result =
            self.host.unless_silent(&session.link, self.patience * 2, action).await.and_then(Result::ok);
        result.ok_or(BOX_GONE).inspect_err(|_| session.link.close())
    }

    /// Does something on every believed box at once, [patiently](Council::patiently). Returns those on which it was done.
    ///
    /// Every map waits for this. So a box that takes far longer than a majority did loses its session too.
    async fn on_each(&self, action: impl AsyncFn(BoxId, &Session) -> Result<(), Setback>) -> BoxSet {
        let on = async |(box_id, session): &(BoxId, Rc<Session>)| {
            self.patiently(session, action(*box_id, session)).await.map(|()| *box_id)
        };
        let (voters, began) = (self.proposed.borrow().voters, self.host.now());
        let mut believed = self.sessions();
        believed.retain(|(_, session)| session.is_believed.get());
        let (mut acting, mut done) = (FuturesUnordered::from_iter(believed.iter().map(on)), BoxSet::EMPTY);
        while !voters.is_majority(done)
            && let Some(acted) = acting.next().await
        {
            done = done | acted.into_iter().collect();
        }
        let took = self.host.now() - began;
        let the_rest = async {
            while let Some(acted) = acting.next().await {
                done = done | acted.into_iter().collect();
            }
        };
        self.host.timeout((self.patience * 2).saturating_sub(took).max(took), the_rest).await;
        believed.iter().filter(|it| !done.contains(it.0)).for_each(|(_, session)| session.link.close());
        done
    }

    /// Without a majority the term is over.
    fn require_majority(&self, map: &Map, done: BoxSet) -> Result<(), Setback> {
        if map.voters.is_majority(done) {
            return Ok(());
        }
        self.resign();
        Err(Setback::NoMajority("boxes have gone, or another mender has taken over"))
    }

    /// The same for labels that have just been written. It first secures each, so that an image from before the map also
    /// fails for whatever that map rests on, such as a fence.
    async fn require_firm_majority(&self, next: &Map, done: BoxSet) -> Result<(), Setback> {
        self.require_majority(next, done)?;
        let map = self.map();
        let secure = async |box_id| {
            let (session, member) = self.session(box_id).zip(map.member(box_id))?;
            if !member.is_vouched_for() && !session.found.is_trusted(member) {
                self.secure(box_id, &session, &map).await?;
            }
            Some(box_id)
        };
        let mut securing = FuturesUnordered::from_iter(done.iter().map(secure));
        let mut sure = BoxSet::EMPTY;
        while !is_firm(next.voters, done, sure) {
            let Some(secured) = securing.next().await else {
                self.resign();
                return Err(Setback::NoMajority("a box of a bare majority has too few witnesses in reach"));
            };
            sure = secured.map_or(sure, |box_id| sure.with(box_id));
        }
        self.host.timeout(self.round_every, securing.count()).await;
        Ok(())
    }

    /// Makes every image of a box from before this call fail its check, by the witnesses that `map` gives it.
    pub async fn secure(&self, box_id: BoxId, session: &Session, map: &Map) -> Option<Secured> {
        let passed = session.passed().filter(|_| session.has_passed(map, box_id))?;
        let witnesses = map.member(box_id)?.witnesses;
        let sessions = self.sessions_among(witnesses.all());
        // It races with servers, so answers alone do not show that it gets on.
        let limit = self.allowance() * 4;
        self.host.timeout(limit, passed.secure(&session.link, witnesses, &links_of(&sessions))).await?.ok()
    }

    /// Shows that no later term had begun when this was called.
    pub async fn confirm(&self) -> Result<(), Setback> {
        let _turn = self.labelling.lock().await;
        let done = self.on_each(async |_, session| session.confirm().await).await;
        self.require_majority(&self.map(), done)
    }

    /// Ends the sessions of the boxes whose disks an operator has just trusted. Returns the versions and floors of the maps
    /// that nodes have from before a restore.
    pub async fn heed_pleas(&self) -> Vec<(MapVersion, Option<u64>)> {
        let map = self.map();
        let heed = async |(box_id, session): (BoxId, Rc<Session>)| {
            self.patiently(&session, session.heed_pleas(map.member(box_id)?)).await.ok()
        };
        join_all(self.sessions().into_iter().map(heed)).await.into_iter().flatten().collect()
    }

    /// Erases a box. A majority first confirms that the map is the latest, and that map must have no replica there.
    /// Any later leader would first have to end the session.
    pub async fn format(&self, session: &Session) -> Result<(), Setback> {
        self.confirm().await?;
        let map = self.map();
        let is_spare =
            map.find(&session.address).is_none_or(|box_id| map.replicas_on(box_id).next().is_none());
        assert!(is_spare, "a box that has a replica is never formatted");
        let plan = session.plan(&map)?;
        self.patiently(session, session.format(&plan)).await
    }

    /// Puts the next map on a majority, and shows it to nobody yet.
    /// If `change` returns false, there is no next map. After an error the term is over.
    pub async fn agree(&self, change: impl FnOnce(&mut Map) -> bool) -> Result<(), Setback> {
        let _turn = self.labelling.lock().await;
        if self.is_over.get() {
            return Err(TERM_OVER);
        }
        let mut map = self.map().successor(self.term);
        if self.map().term != self.term {
            self.missed.leap(&mut map, time_for_floors(&*self.host));
        }
        if change(&mut map) {
            map.clear_disks(map.members_that(|box_id, member| {
                self.session(box_id).is_some_and(|it| member.admits(it.boot()) && it.has_passed(&map, box_id))
            }));
            map.raise_floors_after(&self.map(), time_for_floors(&*self.host));
            map.keep_lineages_after(&self.map());
            let map = Rc::new(map);
            assert!(map.voters.all().iter().all(|voter| map.member(voter).is_some()), "a voter is a member");
            self.proposed.replace(map.clone());
            // Only the sessions of this moment count. A box that reconnects meanwhile gets the map, and no vote on it.
            let done =
                self.on_each(async |box_id, session| self.write_label(box_id, session, &map).await).await;
            self.require_firm_majority(&map, done).await?;
            self.map.replace(map);
        }
        Ok(())
    }

    /// Shows the map on every box that serves, and returns it. It is first staged on all of them, so that a server
    /// which meets a generation that it does not know can get the map there, even if this mender dies now.
    pub async fn show(&self) -> Rc<Map> {
        let _turn = self.labelling.lock().await;
        let map = self.map();
        let serves = |session: &Session| session.standing.get() == Standing::Serving;
        self.on_each(async |_, session| if serves(session) { session.stage(&map).await } else { Ok(()) })
            .await;
        self.on_each(async |_, session| session.show(self.kept_ms.get()).await).await;
        map
    }

    pub async fn scrub_labels(&self) {
        let _turn = self.labelling.lock().await;
        let map = self.map();
        self.on_each(async |box_id, session| session.scrub_label(box_id, self.term, &map).await).await;
    }

    /// Ends the sessions of boxes that have fallen silent or far behind, and the term if too few are left.
    pub async fn poll(&self) -> Result<(), Setback> {
        let map = self.map();
        let poll = async |(box_id, session): (BoxId, Rc<Session>)| {
            let has_answered =
                matches!(self.host.timeout(self.patience * 2, session.confirm()).await, Some(Ok(())));
            if !has_answered {
                session.link.close();
            }
            (has_answered && session.is_believed.get()).then_some(box_id)
        };
        let done = join_all(self.sessions().into_iter().map(poll)).await.into_iter().flatten().collect();
        // A change of voters may have overtaken this round.
        if map.version == self.map().version { self.require_majority(&map, done) } else { Ok(()) }
    }

    /// Writes on one box must not overlap. It also finds out a box whose disk hangs.
    pub async fn write_nameplate(&self, box_id: BoxId, session: &Session, map: &Map) -> Result<(), Setback> {
        self.heartbeat.update(|beat| beat + 1);
        let nameplate = Nameplate::of(map, box_id, (self.term, self.heartbeat.get()), self.kept_ms.get());
        self.paces
            .time(&*self.host, box_id, self.patiently(session, session.write_nameplate(&nameplate)))
            .await
    }
}
