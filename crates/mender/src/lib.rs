//! The mender: a compute-side worker that is never on the path of a get or a put.
//!
//! One mender leads, in a succession of **reigns**. A reign begins with an election on the boxes' labels
//! (`council`), lets in the boxes that have restarted (`admit`), and then stamps them, brings replicas
//! level and moves them (`work`, `level`, `conveyor`, `placement`), and scrubs (`scrub`, `compact`). It ends whenever a
//! box connects anew, so that no job has to ask whether a box restarted under it.

pub mod admin;
mod admit;
pub mod catalog;
mod chair;
mod compact;
mod conveyor;
mod council;
mod level;
mod placement;
mod relocate;
mod repair;
mod requests;
mod salvage;
mod scrub;
mod work;

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::rc::Rc;
use std::time::Duration;

use client::Server;
use fabric::{BootId, Broken, Host, LocalFuture, Time};
use futures::stream::{FuturesUnordered, StreamExt};
use layout::{BoxId, Bucket, Member, Stamp, Status};

use crate::chair::Chair;
use crate::council::Council;

/// Who leads, and a memo. Safety never rests on it: the boxes fence a deposed leader.
pub trait Catalog {
    /// Returns once this mender leads.
    fn campaign(&self) -> LocalFuture<()>;
    /// False once another mender may have taken over.
    fn leads(&self) -> bool;
    /// Lets the lead lapse, until the next campaign.
    fn resign(&self) {}
    /// `None` if there is no memo, or it cannot be read.
    fn load(&self) -> LocalFuture<Option<Vec<u8>>>;
    /// Best effort, several times a second.
    fn store(&self, memo: Vec<u8>) -> LocalFuture<()>;
}

#[derive(Clone, Debug)]
pub struct Config {
    /// How long a box may be away before its replicas are rebuilt on the others.
    pub rebuild_after: Duration,
    /// How long two restarted replicas wait for the third before they serve. `None` is for ever.
    pub wait_for_third: Option<Duration>,
    pub scrub_bytes_per_s: u64,
    /// The rest between two passes of the scrub.
    pub scrub_rest: Duration,
    /// How often boxes are stamped, absent ones sought, and the map reconsidered.
    pub round_every: Duration,
    /// How long a box may take to answer, and a server to acknowledge an epoch.
    pub patience: Duration,
    /// For the mender's own compute server.
    pub client: client::Config,
}

impl Default for Config {
    fn default() -> Config {
        Config {
            rebuild_after: Duration::from_secs(60),
            wait_for_third: Some(Duration::from_secs(3)),
            scrub_bytes_per_s: 32 << 20,
            scrub_rest: Duration::from_secs(1),
            round_every: Duration::from_millis(100),
            patience: Duration::from_secs(1),
            client: client::Config {
                cache_bytes: 0,
                // Grace waits for the idlest server.
                poll_every: Duration::from_millis(25),
                timeout: Duration::from_secs(5),
                ..Default::default()
            },
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct Report {
    pub leading: bool,
    pub term: u32,
    /// With two replicas serving, and with fewer.
    pub partitions_at_risk: u64,
    pub partitions_down: u64,
    pub replicas_joined: u64,
    pub repaired: u64,
    pub expired: u64,
    pub compacted_bytes: u64,
    /// Passes that have read every value.
    pub scrub_passes: u64,
}

/// Why a job, or a reign, ended early. Both are simply begun again.
#[derive(Debug, thiserror::Error)]
enum Setback {
    #[error("no majority of the boxes' labels: {0}")]
    NoMajority(&'static str),
    #[error("{0}")]
    Changed(&'static str),
    #[error(transparent)]
    Box(#[from] Broken),
    #[error(transparent)]
    Pool(#[from] client::Error),
    #[error(transparent)]
    Connect(#[from] client::ConnectError),
}

/// What the catalog remembers beyond the labels.
#[derive(Clone, Default, serde::Serialize, serde::Deserialize)]
struct Memo {
    pool: u64,
    addresses: Vec<String>,
    stamps: Vec<Stamp>,
}

pub struct Mender {
    host: Rc<dyn Host>,
    catalog: Rc<dyn Catalog>,
    config: Config,
    seeds: Vec<String>,
    memo: RefCell<Memo>,
    report: RefCell<Report>,
    /// When each box's current boot was first seen, and since when each absent box has been absent.
    booted: RefCell<BTreeMap<String, (BootId, Time)>>,
    absent: RefCell<BTreeMap<String, Time>>,
    /// Where the light and the deep scrub go on.
    cursors: [Cell<Bucket>; 2],
}

/// One term of leadership, over the boxes that answered when it began.
struct Reign<'a> {
    mender: &'a Mender,
    council: Council,
    server: Server,
    /// Buckets that have a damaged head or header on some replica.
    damaged: RefCell<BTreeSet<Bucket>>,
    /// When a replica last did not fit on each box.
    overflowed: RefCell<BTreeMap<BoxId, Time>>,
    /// Two tries of one box would take its chair from each other.
    probing: futures::lock::Mutex<()>,
}

impl Mender {
    pub fn new(host: Rc<dyn Host>, addresses: &[String], catalog: Rc<dyn Catalog>, config: Config) -> Mender {
        let (memo, report, booted, absent, cursors) = Default::default();
        Mender { host, catalog, config, seeds: addresses.to_vec(), memo, report, booted, absent, cursors }
    }

    pub fn report(&self) -> Report {
        self.report.borrow().clone()
    }

    /// Runs for ever.
    pub async fn run(&self) {
        let mut server = None;
        loop {
            self.catalog.campaign().await;
            if let Some(mut memo) = self.catalog.load().await.and_then(|memo| layout::unseal::<Memo>(&memo)) {
                // The catalog may have come back older than this mender's own memory.
                let own = self.memo.take();
                let known = own.stamps.into_iter().filter(|_| own.pool == memo.pool);
                memo.stamps.iter_mut().zip(known).for_each(|(stamp, known)| *stamp = known.max(*stamp));
                self.memo.replace(memo);
            }
            let mut said = String::new();
            while self.catalog.leads() {
                let Err(setback) = self.reign(&mut server).await;
                self.report.borrow_mut().leading = false;
                if std::mem::replace(&mut said, setback.to_string()) != said {
                    tracing::info!(%setback, "holding a new election");
                }
                if matches!(setback, Setback::NoMajority(_)) {
                    self.stand_aside().await;
                }
                self.host.sleep(self.host.jitter(self.config.round_every)).await;
            }
            if let Some(server) = server.take() {
                server.close().await;
            }
        }
    }

    /// A leader that reaches its catalog but not its boxes would keep every standby out. It resigns, and stays
    /// out until it reaches most boxes again, or for a while: its list of them may be old.
    async fn stand_aside(&self) {
        let (host, patience, known) =
            (&self.host, self.config.patience, self.memo.borrow().addresses.clone());
        let (addresses, until) =
            (if known.is_empty() { &self.seeds } else { &known }, host.now() + patience * 10);
        while host.now() < until {
            let links: FuturesUnordered<_> = addresses.iter().map(|address| host.connect(address)).collect();
            let mut majority =
                links.filter(|link| std::future::ready(link.is_ok())).skip(addresses.len() / 2);
            if host.timeout(patience, majority.next()).await.flatten().is_some() {
                return;
            }
            self.catalog.resign();
            host.sleep(self.config.round_every).await;
        }
    }

    async fn reign(&self, server: &mut Option<Server>) -> Result<std::convert::Infallible, Setback> {
        let council = Council::elect(self).await?;
        admit::admit(self, &council).await?;
        tracing::info!(term = council.term.0, map = council.map().version, "leading");
        // A server is bound to one pool, and the boxes may have been emptied and formatted anew.
        server.take_if(|server| server.map().geometry != council.map().geometry);
        let server = match server {
            Some(server) => server.clone(),
            None => {
                let addresses: Vec<_> = council.chairs().iter().map(|chair| chair.address.clone()).collect();
                server
                    .insert(Server::connect(self.host.clone(), &addresses, self.config.client.clone()).await?)
                    .clone()
            }
        };
        let reign = Reign {
            mender: self,
            council,
            server,
            damaged: RefCell::default(),
            overflowed: RefCell::default(),
            probing: Default::default(),
        };
        let duties: [Pin<Box<dyn Future<Output = Setback>>>; 6] = [
            Box::pin(reign.keep_stamping()),
            Box::pin(reign.keep_memo()),
            Box::pin(reign.seek_absent()),
            Box::pin(reign.work()),
            Box::pin(reign.scrub(scrub::Depth::Light)),
            Box::pin(reign.scrub(scrub::Depth::Deep)),
        ];
        Err(futures::future::select_all(duties).await.0)
    }

    /// Keeps the stamps in memory at once, and in the catalog in due course.
    fn note_down(&self, council: &Council) -> LocalFuture<()> {
        let map = council.map();
        let addresses = map.members().map(|(_, member)| member.address.clone()).collect();
        self.memo.replace(Memo {
            pool: map.geometry.seed,
            addresses,
            stamps: council.stamps.borrow().clone(),
        });
        self.catalog.store(layout::seal(&*self.memo.borrow()))
    }

    /// Whether the boxes at these addresses have been back for so long that others are not waited for.
    fn has_waited<'a>(
        &self,
        limit: Option<Duration>,
        addresses: impl IntoIterator<Item = &'a String>,
    ) -> bool {
        let booted = self.booted.borrow();
        let latest = addresses.into_iter().filter_map(|address| booted.get(address)).map(|&(_, at)| at).max();
        limit.is_some_and(|limit| self.host.now() - latest.unwrap_or_default() >= limit)
    }
}

impl Reign<'_> {
    async fn keep_stamping(&self) -> Setback {
        let mender = self.mender;
        while mender.catalog.leads() {
            if let Err(setback) = self.council.stamp().await {
                return setback;
            }
            let map = self.council.map();
            let serving = |partition: &layout::Partition| {
                partition
                    .iter()
                    .filter(|it| it.status == Status::Active && self.council.chair(it.box_id).is_some())
                    .count()
            };
            let count = |wanted: fn(usize) -> bool| {
                map.partitions.iter().filter(|it| wanted(serving(it))).count() as u64
            };
            let (partitions_at_risk, partitions_down) =
                (count(|serving| serving == 2), count(|serving| serving < 2));
            let term = self.council.term.0;
            mender.report.replace(Report {
                leading: true,
                term,
                partitions_at_risk,
                partitions_down,
                ..mender.report()
            });
            mender.host.sleep(mender.config.round_every).await;
        }
        Setback::Changed("the catalog names another leader")
    }

    async fn keep_memo(&self) -> Setback {
        loop {
            self.mender.note_down(&self.council).await;
            self.mender.host.sleep(self.mender.config.round_every).await;
        }
    }

    /// Ends the reign when a box that has no chair answers.
    async fn seek_absent(&self) -> Setback {
        let (mender, council) = (self.mender, &self.council);
        loop {
            let map = council.map();
            let absent: Vec<_> =
                map.members().filter(|&(box_id, _)| council.chair(box_id).is_none()).collect();
            mender.absent.replace_with(|known| {
                let since = |address| known.get(address).copied().unwrap_or(mender.host.now());
                absent.iter().map(|(_, member)| (member.address.clone(), since(&member.address))).collect()
            });
            if let Err(setback) = self.confirm_absent(absent.iter().map(|&(box_id, _)| box_id)).await {
                return setback;
            }
            mender.host.sleep(mender.config.round_every).await;
        }
    }

    /// Fails if one of these boxes answers. A chair is also lost to a broken connection, or to a rival.
    async fn confirm_absent(&self, boxes: impl Iterator<Item = BoxId>) -> Result<(), Setback> {
        let map = self.council.map();
        let members = boxes.collect::<BTreeSet<_>>().into_iter().filter_map(|box_id| map.member(box_id));
        let answers = futures::future::join_all(members.map(|member| self.is_back(member))).await;
        if answers.contains(&true) { Err(Setback::Changed("a box is back")) } else { Ok(()) }
    }

    async fn is_back(&self, member: &Member) -> bool {
        let (host, patience) = (&*self.mender.host, self.mender.config.patience);
        let Some(Ok(link)) = host.timeout(patience, host.connect(&member.address)).await else {
            return false;
        };
        let boot = link.greeting().boot;
        if self.council.strangers.contains(&boot) {
            return false;
        }
        // A box whose disk hangs still greets, and would end every reign before any job is done.
        let flush = async {
            let chair = Chair::take(host, &member.address).await?;
            if chair.link.greeting().boot == boot { chair.write_stamps(&chair.stamps).await } else { Ok(()) }
        };
        // A leader that has been deposed must leave its successor's chairs alone.
        !self.mender.catalog.leads() || !member.admits(boot) || {
            let _turn = self.probing.lock().await;
            host.timeout(patience, flush).await.is_some()
        }
    }
}
