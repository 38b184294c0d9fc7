//! Runs the files in `traces/` on the real code, and compares what happens with what they say. `traces/README.md`
//! tells how to read them. `UPDATE_GOLDENFILES=1` rewrites them.

mod narrator;

use std::error::Error;

use client::{Condition, Expiry, Increment, Server};
use futures::channel::oneshot;

use self::narrator::Narrator;
use super::*;
use crate::machine::{Process, Weather};

const KEY: &str = "key";
/// How long a server that is told to pause sleeps. Every command but `resume` and `mend` takes far less.
const PAUSE: std::time::Duration = ms(1000);

#[derive(Clone, goldenscript::Command)]
enum Command {
    /// Gives the key a value.
    Put {
        server: String,
        value: String,
    },
    /// Gives the key a value if it has none.
    PutIfAbsent {
        server: String,
        value: String,
    },
    Get(String),
    /// Adds 1. With `pause_after=read` or `pause_after=swap`, the server then sleeps until `resume`.
    Increment {
        server: String,
        #[arg(key)]
        pause_after: Option<String>,
        /// From its swap on, the server hears nothing from the primary's box.
        #[arg(key, optional)]
        lose_answer: bool,
    },
    Resume,
    /// Cuts the power of boxes.
    Stop(Vec<String>),
    Start(Vec<String>),
    /// Gives a box that has stopped an empty disk.
    Wipe(String),
    /// Flips a bit of the bucket's head on a box.
    Damage(String),
    /// Asks the next mender to empty a box.
    Drain(String),
    /// Runs a mender until it has nothing left to do.
    Mend,
}

/// Four boxes, of which three have the pool's only bucket.
struct Stage {
    pool: Rc<Pool>,
    narrator: Rc<Narrator>,
    servers: Vec<(Rc<Process>, Server)>,
    /// The answer of the call that has been paused.
    paused: Cell<Option<oneshot::Receiver<String>>>,
}

fn recipe(world: &World) -> Recipe {
    let mut recipe =
        Recipe { boxes: 4, spares: 0, metas: 0, menders: 0, drift: false, ..Recipe::draw(&world.dice) };
    recipe.wall_skew_ms = 0;
    recipe.lease_slots = 32;
    recipe.geometry =
        layout::Geometry { partitions: 1, buckets_per_partition: 1, arrays: 2, ..recipe.geometry };
    recipe.client = client::Config { timeout: PAUSE * 2, cache_bytes: 0, ..Default::default() };
    recipe.client.timing.step_limit = PAUSE * 2;
    recipe.client.timing.release_after = ms(3_600_000);
    recipe.mender = mender::Config { rebuild_after: ms(500), levels_max: 0, ..Default::default() };
    recipe
}

/// The light scrub and a server's report would each begin a repair too, and the dice would decide how many writes that
/// makes. So reports are lost, and the light scrub never wins its word.
fn leave_repairs_to_the_deep_scrub(pool: &Rc<Pool>) {
    const LIGHT_SCRUB: usize = 1;
    let verbs = Cell::new(0u64);
    drop(upon(pool, move |pool, access, _| {
        let (model, greeting) = (access.target, access.target.greeting());
        if pool.network.boxes.iter().any(|it| Rc::ptr_eq(it, model)) {
            verbs.update(|count| count + 1);
            let word = layout::WorkBoard::of(greeting, &pool.plan.geometry).patrol(LIGHT_SCRUB);
            model.store(word, &verbs.get().to_le_bytes());
            model.store(layout::Scratch::of(greeting).damage, &[0; layout::Scratch::DAMAGE_WORDS * 8]);
        }
        false
    }));
}

impl Stage {
    async fn new(pool: Rc<Pool>) -> Result<Stage, String> {
        pool.network.add_observer(pool.auditor.clone());
        pool.init().await?;
        pool.network.set_weather(Weather { is_steady: true, ..Weather::CALM });
        let nodes = [pool.start(Role::Server), pool.start(Role::Server)];
        // Only a mender opens the boxes.
        let mender = pool.start(Role::Mender);
        pool.world.sleep(ms(2000)).await;
        pool.kill(&mender);
        let callers = nodes.map(|node| node.caller().expect("the server has connected"));
        let servers = callers.map(|caller| (caller.process, caller.server)).to_vec();
        let narrator = Rc::new(Narrator::new(&pool));
        pool.network.add_observer(narrator.clone());
        Ok(Stage { pool, narrator, servers, paused: Cell::default() })
    }

    fn server(&self, name: &str) -> &(Rc<Process>, Server) {
        self.servers.iter().find(|(process, _)| process.name == name).expect("server0 or server1")
    }

    fn model(&self, name: &str) -> &Rc<ModelBox> {
        self.pool.network.boxes.iter().find(|model| model.address == name).expect("box0 to box3")
    }

    /// Returns the answer that a client gets, if there is one.
    async fn perform(&self, command: Command) -> Option<String> {
        let (pool, world) = (&self.pool, &self.pool.world);
        match command {
            Command::Put { server, value } => {
                let outcome = self.server(&server).1.put(KEY, value).await;
                return Some(answer(&server, outcome.map(|()| "done")));
            }
            Command::PutIfAbsent { server, value } => {
                let outcome =
                    self.server(&server).1.put_if(KEY, value, Expiry::Never, Condition::Absent).await;
                return Some(answer(
                    &server,
                    outcome.map(|version| version.map_or("the key exists", |_| "done")),
                ));
            }
            Command::Get(server) => {
                let text = |item: client::Item| String::from_utf8_lossy(&item.value).into_owned();
                let outcome = self.server(&server).1.get(KEY).await;
                return Some(answer(&server, outcome.map(|item| item.map_or("no such key".into(), text))));
            }
            Command::Increment { server, pause_after, lose_answer } => {
                return self.increment(server, pause_after, lose_answer).await;
            }
            Command::Resume => return self.paused.take().expect("a call has been paused").await.ok(),
            Command::Stop(names) => names.iter().for_each(|name| self.model(name).lose_power(world)),
            Command::Start(names) => names.iter().for_each(|name| self.model(name).boot(world)),
            Command::Wipe(name) => roll_back(pool, self.model(&name), empty_disk(pool)),
            Command::Damage(name) => spoil_head(pool, self.model(&name), Bucket::default()),
            Command::Drain(address) => {
                leave_request(self.model(&address), &Wish::Drain { address: address.clone() })
            }
            Command::Mend => {
                leave_repairs_to_the_deep_scrub(pool);
                let mender = pool.start(Role::Mender);
                world.sleep(ms(10_000)).await;
                pool.kill(&mender);
            }
        }
        None
    }

    async fn increment(
        &self,
        name: String,
        pause_after: Option<String>,
        lose_answer: bool,
    ) -> Option<String> {
        let (process, server) = self.server(&name).clone();
        let pauses = pause_after.is_some();
        let sender = process.clone();
        drop(upon(&self.pool, move |pool, access, place| {
            let is_due = is_cas(access) || pause_after.as_deref() == Some("read");
            let strikes = is_due && Rc::ptr_eq(access.sender, &sender) && matches!(place, Place::Head { .. });
            if strikes && pauses {
                sender.pause_until(pool.world.now() + PAUSE);
            }
            if strikes && lose_answer {
                pool.network.cut(
                    Some(access.target.process()),
                    Some(sender.clone()),
                    pool.world.now() + PAUSE * 2,
                );
            }
            strikes
        }));
        let (answers, answered) = oneshot::channel();
        let call = async move {
            let sum =
                |increment| if let Increment::Done(sum) = increment { sum } else { panic!("{increment:?}") };
            let _ = answers.send(answer(&name, server.increment(KEY, 1, 0..=100).await.map(sum)));
        };
        self.pool.world.spawn(&process, Box::pin(call));
        if pauses {
            self.paused.set(Some(answered));
            return None;
        }
        answered.await.ok()
    }
}

fn answer(server: &str, outcome: Result<impl ToString, client::Error>) -> String {
    format!("{server} answers: {}", outcome.map_or_else(|error| error.to_string(), |it| it.to_string()))
}

struct Runner(Rc<Stage>);

impl Runner {
    fn new(seed: u64) -> Runner {
        let world = World::new(seed, false);
        let pool = Pool::new(world.clone(), recipe(&world));
        Runner(Rc::new(world.run(Stage::new(pool)).flatten().expect("the pool starts")))
    }
}

impl goldenscript::Runner for Runner {
    type Command = Command;

    fn run(&mut self, command: &Command, _: &goldenscript::Context) -> Result<String, Box<dyn Error>> {
        let (stage, command) = (self.0.clone(), command.clone());
        let perform = async move {
            let answer = stage.perform(command).await;
            // Long enough for every server to notice a box that has stopped.
            stage.pool.world.sleep(ms(100)).await;
            stage.narrator.take_lines().into_iter().chain(answer).collect::<Vec<_>>().join("\n")
        };
        Ok(self.0.pool.world.run(perform)?)
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        self.0.pool.end();
    }
}

#[test]
fn each_trace_shows_what_the_code_does() {
    let files = std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/traces")).unwrap();
    let paths =
        files.map(|file| file.unwrap().path()).filter(|path| path.extension() == Some("txt".as_ref()));
    for path in paths {
        goldenscript::run(&mut Runner::new(0), &path).unwrap();
        // A trace that depended on the dice would change with unrelated code.
        let expected = std::fs::read_to_string(&path).unwrap();
        for seed in 1..setting("SEEDS").unwrap_or(10) {
            let found = goldenscript::generate(&mut Runner::new(seed), &expected).unwrap();
            assert!(found == expected, "on seed {seed}, {} turns out as:\n{found}", path.display());
        }
    }
}
