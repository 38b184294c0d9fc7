//! A script as a list of events, on a pool with one bucket. The history judges every answer.

use std::cell::RefCell;
use std::collections::BTreeMap;

use mender::admin;

use super::*;
use crate::machine::{Medium, Process};

/// Some of the boxes, by their parts in a story.
pub type Who = u8;
/// It goes back to an image.
pub const OLD: Who = 1;
/// It misses a write.
pub const LAGGING: Who = 2;
/// It is out when the image comes, and alone has that write.
pub const THIRD: Who = 4;
/// The members that have no replica.
pub const REST: Who = 8;
/// The witness-only boxes.
pub const WITNESS: Who = 16;
pub const SPARE: Who = 32;

/// All spans are in milliseconds.
#[derive(Clone, Copy, Debug)]
pub enum Event {
    Wait(usize),
    /// Until the newest map is like this.
    Await(fn(&Map) -> bool),
    Do(fn(&Story)),

    /// By the writer, which is the first server unless another has been hired.
    Put,
    TryPut,
    /// A get of the writer is done.
    Got,
    Delete,
    HireWriter,
    /// By a server that knows nothing, and by all others. They may be refused.
    Read,

    Down(Who),
    /// Starts those that are down.
    Up(Who),
    Restart(Who),
    Stall(Who, usize),
    /// From everybody.
    Cut(Who, usize),
    CutFromMender(Who, usize),
    CutFromWriter(Who, usize),
    Reset(Who),

    /// Each box has a shelf for one image. This puts a copy of its disk there.
    Shelve(Who),
    ShelveBlank(Who),
    /// Starts it again on the shelved image, and shelves the disk that it had.
    Swap(Who),
    /// The same, as a machine that is restored with its memory: it keeps its boot id, and loses its connections.
    Wake(Who),
    /// Starts it again on an empty disk, and shelves the one that it had.
    Empty(Who),
    WipeSlot(Who),

    KillServers,
    KillMender,
    StartMender,
    PauseMender(usize),
    /// The mender is paused as it next changes the notch of one of these, or a note there.
    PauseMenderAt(Who, usize),
    /// The writer begins a put, and dies as the first verb of this kind lands on one of these.
    DieAt(Who, fn(&Access, Place) -> bool),
    ForgetCatalog,

    AddWitness(Who),
    /// Returns once the request is granted.
    Drain(Who),
    /// `status` must ask for that.
    Trust(Who),
    CannotTrust(Who),
    /// `status` must ask for that.
    GiveUp(Who),

    /// `LAGGING` is cut off until a second after a put, and an image of `OLD` from so long before that is shelved.
    Miss(usize),
    /// `THIRD` goes down, and `OLD` starts on its image.
    GoBack,
    /// It goes back on a put, with every server gone.
    PutAndGoBack,
    /// Reads, starts `THIRD`, and demands a healthy pool.
    Judge,

    Lags,
    Served,
    /// Neither a put nor a get of the writer is done, and the put is known not to be.
    Refused,
    Recovers,
}

pub struct Story {
    pub pool: Rc<Pool>,
    writer: RefCell<Caller>,
    cast: Vec<(Who, Rc<ModelBox>)>,
    shelf: RefCell<BTreeMap<String, Vec<u8>>>,
}

/// One test for each line: its name, its pool, and its events.
macro_rules! stories {
    ($($(#[$note:meta])* $name:ident($adjust:expr): $($event:expr),+;)+) => {$(
        $(#[$note])*
        #[test]
        fn $name() {
            tell(6, $adjust, Replica::POSITIONS, &[$($event),+]);
        }
    )+};
}
pub(super) use stories;

/// `cast` names `OLD`, `LAGGING` and `THIRD`.
pub fn tell(seeds: u64, adjust: fn(&mut Recipe), cast: [Replica; 3], events: &[Event]) {
    let events = events.to_vec();
    play_on_seeds(seeds, adjust, async move |pool, caller| {
        let told = Story::new(pool, caller, cast).tell(&events).await;
        told.map_err(|why| format!("{why}\nwith {cast:?} in {events:?}"))
    });
}

/// Each choice of `OLD`, `LAGGING` and `THIRD`.
pub fn casts() -> [[Replica; 3]; 6] {
    let [a, b, c] = Replica::POSITIONS;
    [[a, b, c], [a, c, b], [b, a, c], [b, c, a], [c, a, b], [c, b, a]]
}

pub fn raises_notch(access: &Access, place: Place) -> bool {
    is_cas(access) && place == Place::Notch && access.verb.span().0 == layout::Series::NOTCH_ADDRESS
}

impl Story {
    pub fn new(pool: &Rc<Pool>, writer: Caller, cast: [Replica; 3]) -> Story {
        let holders = cast.map(|it| box_of(pool, Bucket::default(), it));
        let part = |(index, model): (usize, &Rc<ModelBox>)| {
            let other = if index < pool.recipe.boxes { REST } else { SPARE };
            (
                holders.iter().position(|it| Rc::ptr_eq(it, model)).map_or(other, |nth| OLD << nth),
                model.clone(),
            )
        };
        let witnesses = pool.network.witnesses.iter().map(|model| (WITNESS, model.clone()));
        let cast = pool.network.boxes.iter().enumerate().map(part).chain(witnesses).collect();
        Story { pool: pool.clone(), writer: writer.into(), cast, shelf: RefCell::default() }
    }

    pub fn each(&self, who: Who) -> impl Iterator<Item = &Rc<ModelBox>> {
        self.cast.iter().filter(move |it| it.0 & who != 0).map(|it| &it.1)
    }

    pub fn the(&self, who: Who) -> &Rc<ModelBox> {
        self.each(who).next().expect("somebody plays that part")
    }

    pub fn writer(&self) -> Caller {
        self.writer.borrow().clone()
    }

    fn mender(&self) -> Rc<Process> {
        self.pool.with_role(Role::Mender)[0].process.clone()
    }

    fn cut(&self, from: Option<Rc<Process>>, who: Who, span: usize) {
        let until = self.pool.world.now() + ms(span);
        self.each(who).for_each(|model| self.pool.network.cut(from.clone(), Some(model.process()), until));
    }

    pub fn shelve(&self, model: &ModelBox, image: Vec<u8>) -> Option<Vec<u8>> {
        self.shelf.borrow_mut().insert(model.address.clone(), image)
    }

    fn exchange(&self, model: &ModelBox) -> Vec<u8> {
        self.shelve(model, image_of(model)).expect("an image has been shelved")
    }

    /// Pauses `process` as a verb of its own that is `due` lands on one of `who`.
    fn pause_at(
        &self,
        process: Rc<Process>,
        (who, span): (Who, usize),
        due: fn(&Access, Place) -> bool,
    ) -> impl Future<Output = Result<(), String>> {
        let targets = Vec::from_iter(self.each(who).cloned());
        upon(&self.pool, move |pool, access, place| {
            let is_aimed = targets.iter().any(|it| Rc::ptr_eq(it, access.target));
            let strikes = is_aimed && Rc::ptr_eq(access.sender, &process) && due(access, place);
            strikes.then(|| process.pause_until(pool.world.now() + ms(span))).is_some()
        })
    }

    /// Begins `call` on the writer, which dies as the first of its verbs that is `due` lands on one of `who`.
    pub async fn die_amid(
        &self,
        call: impl Future<Output = ()> + 'static,
        who: Who,
        due: fn(&Access, Place) -> bool,
    ) -> Result<(), String> {
        let (pool, writer) = (&self.pool, self.writer());
        let landed = self.pause_at(writer.process.clone(), (who, 60_000), due);
        pool.world.spawn(&writer.process, Box::pin(call));
        landed.await?;
        pool.world.sleep(ms(10)).await;
        pool.with_role(Role::Server).iter().filter(|it| it.id == writer.id).for_each(|it| pool.kill(it));
        Ok(())
    }

    pub async fn tell(&self, events: &[Event]) -> Result<(), String> {
        for (nth, &event) in events.iter().enumerate() {
            self.pool.world.note(format_args!("story: {event:?}"));
            Box::pin(self.play(event)).await.map_err(|why| format!("at {nth}, {event:?}: {why}"))?;
        }
        Ok(())
    }

    async fn play(&self, event: Event) -> Result<(), String> {
        let (pool, world, writer) = (&self.pool, &self.pool.world, self.writer());
        match event {
            Wait(span) => world.sleep(ms(span)).await,
            Await(wanted) => {
                let until = world.now() + ms(10_000);
                while !pool.map().is_some_and(|map| wanted(&map)) {
                    require(world.now() < until, "no such map is shown")?;
                    world.sleep(ms(1)).await;
                }
            }
            Do(action) => action(self),

            Put => done(put(pool, &writer, 0).await)?,
            TryPut => drop(put(pool, &writer, 0).await),
            Got => done(get(pool, &writer, 0).await)?,
            Delete => {
                let request = Request::Delete { key: 0, condition: history::Condition::Present };
                done(pool.workload.call(&writer, request).await)?
            }
            HireWriter => drop(self.writer.replace(new_server(pool).await?)),
            Read => {
                // It cannot connect unless some box is open.
                let _ = new_server(pool).await;
                for caller in pool.with_role(Role::Server).iter().filter_map(|it| it.caller()) {
                    get(pool, &caller, 0).await;
                }
            }

            Down(who) => self.each(who).for_each(|it| it.lose_power(world)),
            Up(who) => self.each(who).filter(|it| !it.process().is_alive()).for_each(|it| it.boot(world)),
            Restart(who) => restart(pool, self.each(who)),
            Stall(who, span) => {
                self.each(who).for_each(|it| it.process().pause_until(world.now() + ms(span)))
            }
            Cut(who, span) => self.cut(None, who, span),
            CutFromMender(who, span) => self.cut(Some(self.mender()), who, span),
            CutFromWriter(who, span) => self.cut(Some(writer.process), who, span),
            Reset(who) => {
                pool.network.reset(ms(0), |_, to| self.each(who).any(|it| Rc::ptr_eq(to, &it.process())))
            }

            Shelve(who) => self.each(who).for_each(|it| drop(self.shelve(it, image_of(it)))),
            ShelveBlank(who) => self.each(who).for_each(|it| drop(self.shelve(it, empty_disk(pool)))),
            Swap(who) => {
                for model in self.each(who) {
                    model.lose_power(world);
                    roll_back(pool, model, self.exchange(model));
                    model.boot(world);
                }
            }
            Wake(who) => {
                self.tell(&[Reset(who)]).await?;
                self.each(who).for_each(|it| drop(it.medium.replace(Medium::new(self.exchange(it)))));
                pool.auditor.one_lost.set(true);
            }
            Empty(who) => self.tell(&[ShelveBlank(who), Swap(who)]).await?,
            WipeSlot(who) => self.each(who).for_each(|it| wipe_slot(pool, it, Bucket::default())),

            KillServers => kill_all(pool, Role::Server),
            KillMender => kill_all(pool, Role::Mender),
            StartMender => drop(pool.start(Role::Mender)),
            PauseMender(span) => self.mender().pause_until(world.now() + ms(span)),
            PauseMenderAt(who, span) => {
                let changes = |access: &Access, place| is_cas(access) && place == Place::Notch;
                self.pause_at(self.mender(), (who, span), changes).await?
            }
            DieAt(who, due) => {
                let pool = pool.clone();
                self.die_amid(async move { drop(put(&pool, &writer, 0).await) }, who, due).await?
            }
            ForgetCatalog => pool.catalog.keep_memos(0),

            AddWitness(who) => {
                ask(pool, Wish::AddWitness { address: self.the(who).address.clone(), rack: String::new() })
                    .await?
            }
            Drain(who) => ask(pool, Wish::Drain { address: self.the(who).address.clone() }).await?,
            Trust(who) => {
                let address = &self.the(who).address;
                let said = admin::doubted_disks(&*pool.operator(), &pool.addresses()).await.concat();
                require(said.contains(&format!("trust-disk {address}")), &format!("status says: {said}"))?;
                admin::trust_disk(pool.operator(), &pool.addresses(), address)
                    .await
                    .map_err(|it| it.to_string())?;
            }
            GiveUp(who) => {
                let lost = Vec::from_iter(self.each(who).map(|it| it.address.clone()));
                let said = admin::doubted_disks(&*pool.operator(), &pool.addresses()).await.concat();
                require(
                    lost.iter().all(|it| said.contains(&format!("--lost {it}"))),
                    &format!("status says: {said}"),
                )?;
                admin::give_up(pool.operator(), &pool.addresses(), &lost)
                    .await
                    .map_err(|it| it.to_string())?;
            }
            CannotTrust(who) => {
                let trusted =
                    admin::trust_disk(pool.operator(), &pool.addresses(), &self.the(who).address).await;
                require(trusted.is_err(), "a disk is trusted for which no key waits")?
            }

            Miss(age) => {
                self.tell(&[Put, Wait(500), Cut(LAGGING, 3000 + age), Reset(LAGGING), Wait(2000)]).await?;
                self.tell(&[Shelve(OLD), Wait(age), Put]).await?
            }
            GoBack => self.tell(&[Down(THIRD), Swap(OLD)]).await?,
            PutAndGoBack => self.tell(&[Shelve(OLD), Put, Wait(500), KillServers, GoBack]).await?,
            Judge => self.tell(&[Wait(4000), Read, Up(THIRD), Recovers]).await?,

            Lags => {
                let rank = |who| header_on(pool, self.the(who), Bucket::default()).map(|it| it.state.rank);
                require(rank(LAGGING) < rank(THIRD), "no box lags, so the script shows nothing")?
            }
            Served => is_served(pool).await?,
            Refused => {
                for outcome in [put(pool, &writer, 0).await, get(pool, &writer, 0).await] {
                    require(matches!(outcome, Outcome::NotDone(_)), &format!("a call ended as {outcome:?}"))?;
                }
            }
            Recovers => {
                if pool.with_role(Role::Server).is_empty() {
                    new_server(pool).await?;
                }
                recovers(pool).await?
            }
        }
        Ok(())
    }
}
