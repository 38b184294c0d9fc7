//! A pool as wide as the design allows, with the default settings, to see what grows with servers × boxes.

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use history::{Outcome, Request};
use layout::{BoxId, Geometry, SERVER_SLOTS_START, Segment};
use replica::board;

use crate::anatomy::MapFacts;
use crate::machine::{Weather, World};
use crate::pool::{Pool, Role};
use crate::recipe::{Recipe, ms};
use crate::run::run;

const LIMIT: Duration = Duration::from_secs(30);
const PUTS_PER_SERVER: usize = 100;
/// As on a real box.
const SCRATCH_BYTES: u64 = 2 << 20;
const LEASE_SLOTS: u32 = 2048;
const SEGMENTS: u64 = 16384;

/// Lines of figures, in simulated time.
pub fn scale(servers: usize, boxes: usize) -> Result<Vec<String>, String> {
    let world = World::new(0, false);
    let drawn = Recipe::draw(&world.dice);
    let partitions = boxes as u32 * 16;
    let mut recipe = Recipe {
        boxes,
        spares: 0,
        // Small segments, but as many as a large box has.
        region_bytes: (2 << 20) + SEGMENTS * (4096 + 136),
        scratch_bytes: SCRATCH_BYTES,
        lease_slots: LEASE_SLOTS,
        geometry: Geometry {
            partitions,
            buckets_per_partition: 128,
            arrays: 96,
            segment_bytes: 4096,
            ..drawn.geometry
        },
        servers,
        metas: 2,
        menders: 1,
        client: Default::default(),
        meta: Default::default(),
        mender: Default::default(),
        drift: false,
        wall_skew_ms: 0,
        ..drawn
    };
    (recipe.mix.keys, recipe.mix.keys_per_tag, recipe.mix.value_bytes_max) =
        (servers * PUTS_PER_SERVER, 1, 64);
    let lines = Rc::new(RefCell::new(Vec::new()));
    let figures = Figures { pool: Pool::new(world, recipe), lines: lines.clone() };
    let verdict = run(figures.pool.clone(), async move |_| figures.take().await);
    verdict.failure.map_or(Ok(lines.take()), |failure| Err(format!("{}\n{failure}", lines.take().join("\n"))))
}

struct Figures {
    pool: Rc<Pool>,
    lines: Rc<RefCell<Vec<String>>>,
}

impl Figures {
    async fn take(&self) -> Result<(), String> {
        let (pool, world, network) = (&self.pool, &self.pool.world, &self.pool.network);
        network.set_weather(Weather { delay: Duration::from_micros(80), ..Weather::CALM });
        pool.init().await?;
        self.say(format!("map: {} bytes", pool.map().map_or(0, |map| layout::seal(&map).len())));

        (0..pool.recipe.servers).for_each(|_| drop(pool.start(Role::Server)));
        self.measure("all servers start at once", self.all_leased()).await?;
        self.say(format!("lease slots in use on a box: {} of {LEASE_SLOTS}", self.leases()));
        self.measure("an idle second", self.rest(ms(1000))).await?;
        self.measure("grace on one box", self.grace()).await?;

        self.measure(&format!("every server makes {PUTS_PER_SERVER} puts"), self.put_everywhere()).await?;
        self.say(format!("segments held on a box: {} of {}", self.held(), pool.plan.segments));

        network.reset(Duration::ZERO, |node, _| node.name.starts_with("server"));
        let reconnected = async {
            world.sleep(ms(1)).await;
            self.all_leased().await
        };
        self.measure("every connection breaks, and is made again", reconnected).await?;

        network.boxes[0].lose_power(world);
        network.boxes[0].boot(world);
        self.measure("a box restarts, and rejoins", self.rejoined()).await?;

        let servers = pool.with_role(Role::Server);
        servers.iter().step_by(10).for_each(|node| pool.kill(node));
        self.measure("grace after a tenth of the servers die", self.grace()).await?;
        let freed = async || {
            let (held, leases, alive) = (self.held(), self.leases(), pool.with_role(Role::Server).len());
            // The mender has a lease too.
            (held == 0 && leases <= alive + 1)
                .then_some(())
                .ok_or(format!("{held} segments and {leases} leases are held"))
        };
        self.measure("their slots, and all idle segments, are free", pool.eventually(LIMIT, freed)).await
    }

    fn say(&self, line: String) {
        self.lines.borrow_mut().push(line);
    }

    async fn measure(
        &self,
        what: &str,
        phase: impl Future<Output = Result<(), String>>,
    ) -> Result<(), String> {
        let (network, boxes) = (&self.pool.network, self.pool.recipe.boxes as u64);
        let (began, frames, bytes) = (network.world.now(), network.frames.get(), network.reply_bytes.get());
        phase.await?;
        let (frames, kib) =
            ((network.frames.get() - frames) / boxes, (network.reply_bytes.get() - bytes) / boxes / 1024);
        let took_ms = (network.world.now() - began).as_millis();
        self.say(format!("{what}: {took_ms} ms, in which each box answers {frames} frames with {kib} KiB"));
        Ok(())
    }

    async fn rest(&self, duration: Duration) -> Result<(), String> {
        self.pool.world.sleep(duration).await;
        Ok(())
    }

    async fn all_leased(&self) -> Result<(), String> {
        let leased = |server: &client::Server, box_id| {
            server.node().era().lease(box_id).is_some_and(|it| it.link.broken().is_none())
        };
        let everywhere = |server: &client::Server| {
            BoxId::all().take(self.pool.recipe.boxes).all(|box_id| leased(server, box_id))
        };
        let look = async || {
            let all = self
                .pool
                .with_role(Role::Server)
                .iter()
                .all(|node| node.caller().is_some_and(|it| everywhere(&it.server)));
            all.then_some(()).ok_or("some server lacks a lease".into())
        };
        self.pool.eventually(LIMIT, look).await
    }

    async fn rejoined(&self) -> Result<(), String> {
        let boot = self.pool.network.boxes[0].greeting().boot;
        let look = async || {
            let map = self.pool.map().filter(|map| map.admits("box0", boot));
            let active = map.is_some_and(|map| map.is_complete());
            active.then_some(()).ok_or("the box does not rejoin".into())
        };
        self.pool.eventually(LIMIT, look).await?;
        self.all_leased().await
    }

    async fn grace(&self) -> Result<(), String> {
        let host = self.pool.operator();
        let link = host.connect("box1").await.map_err(|error| error.to_string())?;
        board::grace(&*host, &link, self.pool.recipe.meta.grace_patience)
            .await
            .map_err(|error| error.to_string())
    }

    async fn put_everywhere(&self) -> Result<(), String> {
        let (workload, servers) = (&self.pool.workload, self.pool.with_role(Role::Server));
        let callers: Vec<_> = servers.iter().filter_map(|node| node.caller()).collect();
        let put = async |key| {
            let request =
                Request::Put { key: key as u64, value: workload.fresh_value(), expires_at_ms: None };
            match workload.call(&callers[key / PUTS_PER_SERVER], request).await {
                Outcome::Done(_) => Ok(()),
                outcome => Err(format!("a put ended as {outcome:?}")),
            }
        };
        futures::future::try_join_all((0..workload.mix.keys).map(put)).await.map(drop)
    }

    /// The most on any box.
    fn leases(&self) -> usize {
        let on = |model: &Rc<crate::machine::ModelBox>| {
            (SERVER_SLOTS_START..LEASE_SLOTS)
                .filter(|&slot| model.word(fabric::wire::lease_address(slot)) != 0)
                .count()
        };
        self.pool.network.boxes.iter().map(on).max().unwrap_or(0)
    }

    /// The most on any box.
    fn held(&self) -> usize {
        let on =
            |model| self.pool.anatomy(model).segments().filter(|it| matches!(it, Segment::Held(_))).count();
        self.pool.network.boxes.iter().map(Rc::as_ref).map(on).max().unwrap_or(0)
    }
}
