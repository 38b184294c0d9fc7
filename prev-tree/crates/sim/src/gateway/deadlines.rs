//! Seats that are held until an absolute deadline, through real gateways, under faults.
//!
//! The deadlines are so near that many pass during their call. A gateway then answers without writing, and that
//! answer must still be right at one instant, for the state and the time together. The history's checker judges.

use bytes::Bytes;
use futures::future::join_all;
use history::{Change, Condition, Key, Outcome, Refusal, Request, Value};
use testkit::redis::{Frame, Limits, Reply, write_command};
use tokio::io::AsyncWriteExt;

use super::{Client, Clocks, Scene, run_seeds};
use crate::machine::Clock;
use crate::pool::Pool;
use crate::recipe::ms;
use crate::workload::stamp_ns;

const BUYERS: u32 = 8;
/// So often, all buyers move on to a seat that nobody has touched.
const SEAT_EVERY_MS: u64 = 4;
const HOLD_MS_MAX: usize = 12;
/// The other holds outlast most calls. They end too, or the seats would fill the tiny index.
const LONG_HOLD_MS: u64 = 100;

impl Client {
    /// The reply to the last command, unless the connection breaks.
    async fn last_reply(&mut self, commands: &[Vec<Bytes>]) -> Option<Reply> {
        let mut last = None;
        for words in commands {
            let mut bytes = Vec::new();
            write_command(&mut bytes, words);
            self.0.write_all(&bytes).await.ok()?;
            last = Frame::read(&mut self.0, Limits::NONE).await.ok()?.try_into().ok();
        }
        last
    }
}

fn draw(pool: &Pool) -> Request {
    let dice = &pool.world.dice;
    let now_ms = Clock::TRUE.unix_ms(pool.world.now());
    let key = now_ms / SEAT_EVERY_MS;
    let soon_ms = now_ms + dice.below(HOLD_MS_MAX) as u64;
    let expires_at_ms = Some(dice.pick(&[soon_ms, now_ms + LONG_HOLD_MS]));
    let value = pool.workload.fresh_value();
    match dice.below(12) {
        0..6 => Request::PutIf { key, value, expires_at_ms, condition: Condition::Absent },
        6 => Request::PutIf { key, value, expires_at_ms, condition: Condition::Present },
        7 => Request::Put { key, value, expires_at_ms },
        8 => Request::Expire { key, expires_at_ms: Some(soon_ms) },
        9 => Request::Update { changes: vec![(key, Change::Put { value, expires_at_ms })] },
        _ => Request::Get { key },
    }
}

async fn keep_buying(scene: &Scene, buyer: u32) -> Result<(), String> {
    let pool = &scene.pool;
    let history = &pool.workload.history;
    let name = |key: Key| Bytes::from(format!("seat{key}"));
    let bytes_of = |key: Key, value: Value| Bytes::from(value.encode(key, 0));
    let mut client = scene.connect();
    while scene.goes_on() {
        let request = draw(pool);
        let call = history.borrow_mut().begin(buyer, request.clone(), stamp_ns(pool.world.now()), None);
        let outcome = match client.last_reply(&caller::redis::commands(&request, name, bytes_of)).await {
            Some(reply) if reply.is_error("ERR too many keys share") => Outcome::NotDone(Refusal::Invalid),
            Some(reply) => caller::redis::outcome(&request, &reply).map_err(|error| error.to_string())?,
            None => {
                client = scene.connect();
                Outcome::Unknown
            }
        };
        pool.world.note(format_args!("buyer {buyer}: {request:?} -> {outcome:?}"));
        pool.count(if matches!(outcome, Outcome::Done(_)) { "commands done" } else { "commands failed" }, 1);
        history.borrow_mut().end(call, outcome, stamp_ns(pool.world.now()));
        pool.world.sleep(pool.world.dice.up_to(ms(6))).await;
    }
    Ok(())
}

/// Stops a gateway for about as long as a hold lasts, again and again.
async fn keep_pausing(scene: &Scene) {
    let world = &scene.pool.world;
    while scene.goes_on() {
        world.sleep(world.dice.up_to(ms(20))).await;
        let index = world.dice.below(scene.threads.borrow().len());
        scene.threads.borrow()[index].process.pause_until(world.now() + world.dice.up_to(ms(20)));
    }
}

async fn sale(scene: Scene) -> Result<(), String> {
    let buyers = join_all((0..BUYERS).map(|buyer| keep_buying(&scene, buyer)));
    let (outcomes, ()) = scene.under_faults(futures::future::join(buyers, keep_pausing(&scene))).await?;
    outcomes.into_iter().collect()
}

#[test]
fn deadlines_that_pass_during_their_call_are_linearizable() {
    run_seeds(Clocks::True, sale);
}

/// The gateways' clocks are as far apart as the checker allows. That moves an expiry, but makes no second winner.
#[test]
fn deadlines_are_linearizable_between_gateways_whose_clocks_differ() {
    run_seeds(Clocks::Skewed, sale);
}
