//! A **steward** is the task that runs one server's jobs on one key, for as long as calls ask for them.
//!
//! Each **turn** is one update of the root, which shares its swap with the commands of that moment. It installs the last job,
//! and lists the next. A listing is no lock: anybody may strike it out, which loses only that job's work. Clocks say when that
//! is worth doing, and decide nothing else.

use std::pin::pin;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{Either, select};
use layout::HashSlot;
use tree::{Job, JobId, Listing, Outcome};

use super::chores::Stored;
use super::hidden::{GONE, Hidden};
use super::{chores, tether};
use crate::collections::stewards::Office;
use crate::error::Error;
use crate::shared::Shared;
use crate::update::LAPSED;
use crate::update::collection::{Collection, SITES_MAX, Site, Sites, Sizes};

const FAILURES_MAX: u32 = 6;
/// How often a steward looks at another server's job, if a call waits for that, and if none does.
const EAGER_LOOK: Duration = Duration::from_millis(1);
const IDLE_LOOK: Duration = Duration::from_millis(10);

/// A listing that has not been renewed for this long is taken for dead.
fn patience(shared: &Shared) -> Duration {
    (shared.timeout / 4).min(Duration::from_millis(500)).max(shared.context().round_trip.get() * 32)
}

/// A job's install stands in line with other writes, for up to a timeout, and cannot renew the listing meanwhile. So it gets that
/// long too, unless calls wait for the job. Then there is no line.
pub fn seems_dead(hidden: &Hidden, listing: Listing, is_awaited: bool) -> bool {
    let in_line = if is_awaited { Duration::ZERO } else { hidden.shared.timeout };
    Duration::from_millis(hidden.now_ms().abs_diff(listing.time)) > patience(&hidden.shared) + in_line
}

/// Sees to it that a steward looks at the root at `key`.
pub fn summon(shared: &Rc<Shared>, key: &Bytes) -> Rc<Office> {
    let mut offices = shared.stewards.offices.borrow_mut();
    let office = offices.get(key).cloned().unwrap_or_else(|| {
        // The key may be a slice of a large request.
        let (key, office) = (Bytes::copy_from_slice(key), Rc::<Office>::default());
        offices.insert(key.clone(), office.clone());
        let steward =
            Steward { hidden: Hidden::new(shared), key, office: office.clone(), done: None, tied: None };
        shared.spawn_awaited(steward.run());
        office
    });
    office.is_wanted.set(true);
    office
}

/// What a steward wants of one turn.
struct Turn {
    sizes: Sizes,
    install: Option<Outcome>,
    /// A job that has failed, or seems dead.
    strike_out: Option<JobId>,
    next: JobId,
    /// The site to add if the last is not in the key's hash slot.
    site: Site,
    is_wanted: bool,
    is_awaited: bool,
}

/// What a turn has left.
struct Turned {
    has_installed: bool,
    job: Option<Job>,
    /// Somebody else's.
    listing: Option<Listing>,
    sites: Sites,
    moves: u64,
    /// Its last site has nodes, and so a tether.
    is_tied: bool,
}

impl Turn {
    fn apply(&self, old: &Collection, now_ms: u64) -> (Option<Collection>, Turned) {
        let mut new = old.clone();
        let has_installed = self.install.is_some_and(|outcome| new.root.install(&outcome));
        self.strike_out.map(|job| new.root.strike_out(job));
        let (listing, mut job) = (new.root.listing(), None);
        if self.is_wanted && listing.is_none() {
            if self.is_awaited || new.has_work(&self.sizes) {
                job = new.root.begin_job(self.next, now_ms);
            }
            let lacks_site = new.sites.last().map_or(job.is_some(), |last| last.slot != self.site.slot);
            if lacks_site && new.sites.len() < SITES_MAX {
                new.sites.push(self.site);
            }
        }
        let is_tied = new.sites.len() == 1 && new.root.top().is_some();
        let turned =
            Turned { has_installed, job, listing, sites: new.sites.clone(), moves: new.moves, is_tied };
        let has_changed = (new.root.listing(), &new.sites) != (old.root.listing(), &old.sites);
        (has_changed.then_some(new), turned)
    }
}

/// A job that waits for its install.
struct Done {
    stored: Stored,
    sites: Sites,
    moves: u64,
    /// An install has been sent whose outcome is unknown.
    is_in_doubt: bool,
}

struct Steward {
    hidden: Hidden,
    key: Bytes,
    office: Rc<Office>,
    done: Option<Done>,
    /// The site whose tether it has written.
    tied: Option<Site>,
}

impl Steward {
    async fn run(mut self) {
        let (shared, office) = (self.hidden.shared.clone(), self.office.clone());
        let (mut failures, mut watched) = (0, None);
        while (office.is_wanted.get() || self.done.is_some()) && failures < FAILURES_MAX {
            match self.turn(&mut watched).await {
                Ok(()) => failures = 0,
                Err(LAPSED) => break,
                Err(_) if shared.node.is_closed() => break,
                Err(error) => {
                    failures += 1;
                    office.failure.set(Some(error));
                    office.progress.raise();
                    office.is_wanted.set(true);
                    shared.host().sleep(IDLE_LOOK * (1 << failures)).await;
                }
            }
        }
        shared.stewards.offices.borrow_mut().remove(&self.key);
        office.progress.raise();
    }

    /// Takes a turn, and runs the job that it lists. `watched` is another server's job that an earlier turn has found.
    async fn turn(&mut self, watched: &mut Option<Listing>) -> Result<(), Error> {
        let (hidden, office) = (self.hidden.clone(), self.office.clone());
        let (stock, host) = (&hidden.shared.stock, hidden.shared.host());
        let dead = watched
            .filter(|&listing| seems_dead(&hidden, listing, office.is_awaited.get()))
            .map(|listing| listing.job);
        let turn = Turn {
            sizes: hidden.sizes(),
            install: self.done.as_ref().map(|done| done.stored.outcome),
            strike_out: dead.or(office.job.get()),
            next: JobId(stock.new_id()),
            site: Site { id: stock.new_id(), slot: HashSlot::of(&self.key) },
            is_wanted: office.is_wanted.take(),
            is_awaited: office.is_awaited.take(),
        };
        let (next, was_wanted, was_awaited) = (turn.next, turn.is_wanted, turn.is_awaited);
        // The time is read as the turn runs, which may be after a long wait in line.
        let clock = hidden.clone();
        let turned = hidden.amend(&self.key, move |old| turn.apply(old, clock.now_ms())).await.inspect_err(
            |&error| {
                if error == Error::Unknown {
                    office.job.set(Some(next));
                    self.done.iter_mut().for_each(|done| done.is_in_doubt = true);
                }
            },
        )?;
        office.job.set(turned.as_ref().and_then(|turned| turned.job.as_ref()).map(Job::id));
        office.failure.set(None);
        self.settle(turned.as_ref().is_some_and(|turned| turned.has_installed));
        let before = std::mem::replace(watched, turned.as_ref().and_then(|turned| turned.listing));
        let is_same_job = before.zip(*watched).is_some_and(|(before, now)| before.job == now.job);
        if !is_same_job {
            office.progress.raise();
        }
        let Some(turned) = turned else { return Ok(()) };
        if turned.listing.is_some() {
            // The job after the one that was found takes this server's writes with it. Until that begins, its server may die.
            if (before.is_none() || is_same_job) && was_wanted && !hidden.shared.outbox.closing.get() {
                office.is_wanted.set(true);
                office.is_awaited.update(|is_awaited| is_awaited || was_awaited);
            }
            host.sleep(if office.is_awaited.get() { EAGER_LOOK } else { IDLE_LOOK }).await;
            return Ok(());
        }
        self.work(turned).await
    }

    /// Frees what a turn has made dead.
    fn settle(&mut self, has_installed: bool) {
        let Some(Done { stored, sites, moves, is_in_doubt }) = self.done.take() else { return };
        if has_installed {
            chores::free_replaced(&self.hidden, &sites, stored.replaced, &self.key, moves);
        } else if !is_in_doubt {
            chores::free(&self.hidden, &sites[sites.len() - 1..].into(), stored.made);
        }
    }

    async fn work(&mut self, Turned { job, sites, moves, is_tied, .. }: Turned) -> Result<(), Error> {
        let hidden = &self.hidden;
        let Some(&site) = sites.last().filter(|_| job.is_some() || sites.len() > 1) else { return Ok(()) };
        if !is_tied && self.tied != Some(site) {
            tether::tie(hidden, site, moves, &self.key, None).await?;
            self.tied = Some(site);
        }
        if sites.len() > 1 {
            self.gather(site);
        }
        let Some(job) = job else { return Ok(()) };
        let id = job.id();
        let stored = match select(pin!(chores::store(hidden, &sites, &job)), pin!(self.keep_alive(id))).await
        {
            Either::Left((stored, _)) => stored,
            Either::Right(((), storing)) => storing.await,
        };
        match stored {
            // Nobody frees a node of the tree that a listed job began with, but a site may have been given up.
            Err(GONE) => {
                let lists_job =
                    |it: &Rc<Collection>| it.root.listing().is_some_and(|listing| listing.job == id);
                if hidden.collection(&self.key).await?.is_some_and(|it| lists_job(&it) && it.sites == sites) {
                    return Err(Error::Corrupt);
                }
                self.office.is_wanted.set(true);
            }
            stored => self.done = Some(Done { stored: stored?, sites, moves, is_in_doubt: false }),
        }
        Ok(())
    }

    /// Renews a job's listing until that has gone.
    async fn keep_alive(&self, job: JobId) {
        loop {
            self.hidden.shared.host().sleep(patience(&self.hidden.shared) / 3).await;
            let now_ms = self.hidden.now_ms();
            let renew = move |old: &Rc<Collection>| {
                let mut new = Collection::clone(old);
                let is_listed = new.root.renew(job, now_ms);
                (is_listed.then_some(new), is_listed)
            };
            if let Ok(None | Some(false)) = self.hidden.amend(&self.key, renew).await {
                return;
            }
        }
    }

    /// Begins to copy all nodes to `site`, unless this server is doing so. If that fails, a later write or a pruner begins again.
    fn gather(&self, site: Site) {
        let (hidden, task) = (self.hidden.clone(), (site.id, self.key.clone()));
        let mut gathering = self.hidden.shared.stewards.gathering.borrow_mut();
        if !gathering.contains(&task) {
            gathering.push(task.clone());
            self.hidden.shared.spawn_awaited(async move {
                _ = chores::gather(&hidden, &task.1, site).await;
                hidden.shared.stewards.gathering.borrow_mut().retain(|other| *other != task);
            });
        }
    }
}
