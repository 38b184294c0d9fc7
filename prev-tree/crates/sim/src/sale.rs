//! Seats are held for a time to live, while clocks jump, creep and stop, and nodes fall silent. No seat may have two
//! winners within one hold, or be free during one, or stay held long after it, by the latest clock that may have been right.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use client::{Condition, Error, Expiry, Server};
use futures::channel::oneshot;
use futures::future::join_all;
use replica::PoolTime;

use crate::machine::{Clock, World};
use crate::pool::{Node, Pool, Role};
use crate::recipe::{Recipe, ms};

pub const HOUR_MS: i64 = 3_600_000;
pub const HOLD: Duration = Duration::from_millis(600);
const TOLERANCE: Duration = Duration::from_millis(200);
/// In so long a node hears the others often enough to take their time.
const HEARING: Duration = Duration::from_millis(300);
/// A doubt lasts for about a round trip at least.
const WATCH_EVERY: Duration = Duration::from_micros(100);
const SEATS: usize = 3;
const SERVERS_MAX: usize = 4;
/// The machine whose clocks are set and stopped. All other nodes have a sound one each.
const ODD_MACHINE: u32 = 7;

/// Makes the tolerance much shorter than a hold.
pub fn strict(recipe: &mut Recipe) {
    let clock = client::ClockConfig { beat: ms(15), tolerance: TOLERANCE };
    (recipe.client.timing.clock, recipe.mender.timing.clock, recipe.meta.clock) = (clock, clock, clock);
    (recipe.wall_skew_ms, recipe.metas, recipe.lease_slots) = (recipe.wall_skew_ms.min(30), 1, 16);
}

pub fn start(pool: &Rc<Pool>, role: Role, machine: u32, ahead_ms: i64) -> Rc<Node> {
    let node = pool.launch(role, &Recipe { machine: Some(machine), wall_skew_ms: 0, ..pool.recipe.clone() });
    node.process.stepped_ms.set(ahead_ms);
    node
}

pub fn set_clocks(nodes: &[Rc<Node>], ahead_ms: i64) {
    nodes.iter().for_each(|node| node.process.stepped_ms.set(ahead_ms));
}

pub async fn creep(pool: &Pool, nodes: &[Rc<Node>]) {
    let step_ms = pool.world.dice.pick(&[4, 40, 150, -4, -150]);
    for steps in 1..=400 {
        set_clocks(nodes, steps * step_ms);
        pool.world.sleep(ms(3)).await;
    }
}

/// Pauses a machine. Its clock since boot stands still, and its wall clock too unless that is `set_right` as it wakes.
pub async fn pause_machine(pool: &Pool, nodes: &[Rc<Node>], set_right: bool) {
    let length = HOLD * 2;
    nodes.iter().for_each(|node| node.process.pause_until(pool.world.now() + length));
    pool.world.sleep(length - ms(1) / 100).await;
    let lost_ms = if set_right { 0 } else { length.as_millis() as i64 };
    for node in nodes {
        node.process.unnoticed.update(|unnoticed| unnoticed + length);
        node.process.stepped_ms.update(|stepped_ms| stepped_ms - lost_ms);
    }
    pool.world.sleep(ms(1) / 100).await;
}

pub async fn take(server: &Server, seat: &str) -> Result<bool, Error> {
    let taken = server.put_if(seat.to_owned(), "held", Expiry::After(HOLD), Condition::Absent).await;
    taken.map(|version| version.is_some())
}

/// The same, in a transaction across tags.
#[cfg(test)]
pub async fn take_across(server: &Server, seat: &str) -> Result<bool, Error> {
    take_across_noting(server, seat, |_| {}).await
}

/// A transaction runs in a task of its own, so a doubt can come and go unseen by its caller. `note_start` is shown the
/// time from which the hold counts.
async fn take_across_noting(
    server: &Server,
    seat: &str,
    note_start: impl Fn(PoolTime) + 'static,
) -> Result<bool, Error> {
    let (seat, cart) = (seat.to_owned(), format!("cart of {seat}"));
    let keys = [seat.clone(), cart.clone()];
    let take = move |update: &mut client::Update| {
        let is_free = update.version(&seat).is_none();
        if is_free {
            update.put_expiring(&seat, "held", Expiry::After(HOLD));
            update.put(&cart, "seat");
            note_start(update.pool_time());
        }
        is_free
    };
    server.update(keys, take).await
}

/// What a call has learnt of a seat.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Finding {
    Won,
    MayHaveWon,
    Held,
    Free,
}

#[derive(Clone, Copy, Debug)]
struct Call {
    began: Duration,
    ended: Duration,
    finding: Finding,
    /// By how much the latest clock that its server thought possible was ahead, if the time was in doubt.
    lead: Duration,
}

impl Call {
    fn may_have_won(&self) -> bool {
        matches!(self.finding, Finding::Won | Finding::MayHaveWon)
    }
}

/// Makes room for the next seat, for a pool may have only one bucket.
fn give_back(pool: &Pool, node: &Node, server: Server, seat: String) {
    let world = pool.world.clone();
    pool.network.host(&node.process).spawn(Box::pin(async move {
        for key in [format!("cart of {seat}"), seat] {
            while server.delete(key.clone()).await.is_err() {
                world.sleep(HOLD / 10).await;
            }
        }
    }));
}

/// One call of any kind. It runs in the server's process, so that it is paused with it.
async fn reach_for(pool: &Pool, node: &Node, seat: String) -> Option<Call> {
    let server = node.caller().filter(|_| node.process.paused_until() <= pool.world.now())?.server;
    let name = seat.clone();
    let (began, kind, (tell, told)) = (pool.world.now(), pool.world.dice.below(4), oneshot::channel());
    let (world, lead) = (pool.world.clone(), Rc::new(Cell::new(ms(0))));
    let note_lead = {
        let lead = lead.clone();
        move |time: PoolTime| {
            let lead_ms = time.unix_ms().saturating_sub(Clock::TRUE.unix_ms(world.now()));
            lead.update(|lead| lead.max(Duration::from_millis(if time.is_vague() { lead_ms } else { 0 })));
        }
    };
    let host = pool.network.host(&node.process);
    pool.network.host(&node.process).spawn(Box::pin(async move {
        let call = async {
            match kind {
                0 => server.get(&seat).await.map(|item| item.is_none()),
                1 => take_across_noting(&server, &seat, note_lead.clone()).await,
                _ => take(&server, &seat).await,
            }
        };
        let mut call = std::pin::pin!(call);
        let watch = std::future::poll_fn(|context| {
            note_lead(server.pool_time());
            call.as_mut().poll(context)
        });
        // A write may run in a task of its own, and in a doubt that is over before its caller wakes.
        let keep_waking = async {
            loop {
                host.sleep(WATCH_EVERY).await;
            }
        };
        let (watch, keep_waking) = (std::pin::pin!(watch), std::pin::pin!(keep_waking));
        _ = tell.send(futures::future::select(watch, keep_waking).await.factor_first().0);
    }));
    let finding = match told.await {
        Ok(Ok(true)) if kind == 0 => Finding::Free,
        Ok(Ok(true)) => Finding::Won,
        Ok(Ok(false)) => Finding::Held,
        // A server that is killed never answers.
        Ok(Err(Error::Unknown)) | Err(_) if kind != 0 => Finding::MayHaveWon,
        _ => return None,
    };
    pool.world
        .note(format_args!("{} finds {name} {finding:?}, by call {kind} from {began:?}", node.process.name));
    Some(Call { began, ended: pool.world.now(), finding, lead: lead.get() })
}

/// Judges the calls on one seat.
fn judge(calls: &[Call]) -> Result<(), String> {
    let with = |finding| calls.iter().filter(move |call| call.finding == finding);
    let wins = Vec::from_iter(with(Finding::Won));
    let are_close = |pair: &&[&Call]| pair[1].ended + TOLERANCE < pair[0].began.min(pair[1].began) + HOLD;
    if let Some(pair) = wins.windows(2).find(are_close) {
        return Err(format!("a seat has two winners within one hold: {pair:?}"));
    }
    for free in with(Finding::Free) {
        if wins.iter().any(|win| win.ended < free.began && free.ended + TOLERANCE < win.began + HOLD) {
            return Err(format!("a seat is free within a hold: {free:?}"));
        }
    }
    for held in with(Finding::Held) {
        let explains =
            |win: &Call| win.began <= held.ended && held.began <= win.ended + win.lead + HOLD + TOLERANCE;
        if !with(Finding::Won).chain(with(Finding::MayHaveWon)).any(explains) {
            return Err(format!("a seat is held long after its time: {held:?}"));
        }
    }
    Ok(())
}

/// The calls on each of the seats that one row has offered in turn.
struct Row(Vec<Vec<Call>>);

impl Row {
    fn seat(&self) -> usize {
        self.0.len() - 1
    }

    /// A seat that was won in doubt may stay held for an hour, so the next is offered once its hold has lasted in full.
    fn is_due_to_move_on(&self, now: Duration) -> bool {
        let may_last = |call: &Call| call.may_have_won() && call.lead > TOLERANCE;
        self.0[self.seat()].iter().any(|call| may_last(call) && call.ended + HOLD < now)
    }

    fn note(&mut self, seat: usize, call: Call) {
        if seat == self.seat() {
            self.0[seat].push(call);
        } else if call.may_have_won() {
            // That seat has been given back meanwhile.
            self.0[seat].push(Call { finding: Finding::MayHaveWon, ..call });
        }
    }

    fn judge(&self, calm_at: Duration, spread: Duration) -> Result<(), String> {
        if let Some(call) = self.0.iter().flatten().find(|call| call.lead > spread + TOLERANCE) {
            return Err(format!("a server doubts the time by more than the clocks' {spread:?}: {call:?}"));
        }
        self.0.iter().try_for_each(|calls| judge(calls))?;
        let is_sold =
            self.0.iter().flatten().any(|call| call.finding == Finding::Won && call.began > calm_at);
        is_sold.then_some(()).ok_or("no seat is sold after the faults".into())
    }
}

/// Runs `faults`, and also returns how far apart the slowest and the fastest clock were that any node has had meanwhile.
async fn with_spread<T>(pool: &Pool, faults: impl Future<Output = T>) -> (T, Duration) {
    let (mut faults, mut least_ms, mut most_ms) = (std::pin::pin!(faults), 0, 0);
    let watch = std::future::poll_fn(|context| {
        let progress = faults.as_mut().poll(context);
        for node in pool.nodes.borrow().iter() {
            let (stepped_ms, lost_ms) =
                (node.process.stepped_ms.get(), node.process.unnoticed.get().as_millis());
            least_ms = least_ms.min(stepped_ms).min(-(lost_ms as i64));
            most_ms = most_ms.max(stepped_ms);
        }
        progress
    });
    (watch.await, Duration::from_millis(most_ms.abs_diff(least_ms)))
}

/// Every server keeps reaching for every seat, while `faults` runs and for some holds more. By then all must be well.
pub async fn sale(pool: &Rc<Pool>, faults: impl Future<Output = Result<(), String>>) -> Result<(), String> {
    let (world, is_over) = (&pool.world, Cell::new(false));
    let rows = [(); SEATS].map(|()| RefCell::new(Row(vec![Vec::new()])));
    let buy = async |row: usize, place: usize| {
        while !is_over.get() {
            world.sleep(ms(5) + world.dice.up_to(ms(30))).await;
            let Some(node) = pool.with_role(Role::Server).get(place).cloned() else { continue };
            let name = |seat: usize| format!("seat{}", seat * SEATS + row);
            if rows[row].borrow().is_due_to_move_on(world.now())
                && let Some(caller) = node.caller()
            {
                give_back(pool, &node, caller.server, name(rows[row].borrow().seat()));
                rows[row].borrow_mut().0.push(Vec::new());
            }
            let seat = rows[row].borrow().seat();
            if let Some(call) = reach_for(pool, &node, name(seat)).await {
                rows[row].borrow_mut().note(seat, call);
            }
        }
    };
    let buyers = join_all((0..SEATS * SERVERS_MAX).map(|buyer| buy(buyer % SEATS, buyer / SEATS)));
    let script = async {
        world.sleep(HOLD).await;
        let (outcome, spread) = with_spread(pool, faults).await;
        let calm_at = world.now();
        world.sleep(HOLD * 3).await;
        is_over.set(true);
        outcome.map(|()| (calm_at, spread))
    };
    let (calm_at, spread) = futures::join!(buyers, script).1?;
    rows.iter().try_for_each(|row| row.borrow().judge(calm_at, spread))
}

/// The pool for [`under_faults`].
pub fn draw_pool(seed: u64, traced: bool) -> Rc<Pool> {
    let world = World::new(seed, traced);
    let mut recipe = Recipe { boxes: 3, spares: 0, menders: 1, drift: false, ..Recipe::draw(&world.dice) };
    strict(&mut recipe);
    (recipe.client.timeout, recipe.lease_slots) = (HOLD, 32);
    (recipe.scratch_bytes, recipe.region_bytes) = (32 << 10, recipe.region_bytes + (128 << 10));
    Pool::new(world, recipe)
}

/// A sale under random faults of one machine's clocks.
pub async fn under_faults(pool: Rc<Pool>) -> Result<(), String> {
    pool.init().await?;
    (0..2).for_each(|_| drop(pool.start(Role::Server)));
    sale(&pool, upset_clocks(&pool)).await
}

async fn upset_clocks(pool: &Rc<Pool>) -> Result<(), String> {
    let (world, dice) = (&pool.world, &pool.world.dice);
    let sound = pool.nodes.borrow().clone();
    let roles = &[Role::Server, Role::Server, Role::Meta, Role::Mender][..dice.within(1..=4)];
    let start_all = |ahead_ms| Vec::from_iter(roles.iter().map(|&it| start(pool, it, ODD_MACHINE, ahead_ms)));
    let mut odd = start_all(dice.pick(&[0, 0, HOUR_MS, -HOUR_MS]));
    world.sleep(HOLD).await;
    // Whether it has started, or stood still, and may not have heard the others since.
    let (mut is_new, mut is_behind) = (false, false);
    for _ in 0..4 {
        let (fault, is_silent) = (dice.below(6), dice.one_in(2));
        let ahead_ms = match fault {
            0 => dice.pick(&[HOUR_MS, -HOUR_MS, 450, -450, 0]),
            _ => odd[0].process.stepped_ms.get(),
        };
        // Two of the limits in docs/guarantees.md: a new machine is alone for longer than its clock is off, and one that has
        // stood still with all its clocks is held up until they have reached the silent others' last readings.
        let is_near = fault == 1 || (TOLERANCE..HOLD * 2).contains(&ms(ahead_ms.unsigned_abs() as usize));
        if is_silent && (is_new && is_near && fault != 4 || is_behind && fault == 5) {
            world.sleep(odd[0].process.paused_until().saturating_sub(world.now()) + HEARING).await;
            (is_new, is_behind) = (false, false);
        }
        world.note(format_args!("=== fault {fault} of clocks; the others fall silent: {is_silent}"));
        match fault {
            0 => set_clocks(&odd, ahead_ms),
            1 => {}
            2 | 3 => pause_machine(pool, &odd, fault == 2).await,
            4 => {
                odd.iter().for_each(|node| pool.kill(node));
                odd = start_all(dice.pick(&[0, HOUR_MS, -HOUR_MS]));
            }
            _ => odd.iter().for_each(|node| node.process.pause_until(world.now() + HOLD)),
        }
        let silent_until = world.now() + if is_silent { dice.up_to(HOLD * 2) } else { ms(0) };
        sound.iter().for_each(|node| node.process.pause_until(silent_until));
        if fault == 1 {
            creep(pool, &odd).await;
        }
        // A pause of all a machine's clocks shows only if another node runs meanwhile, so the others wake before the next.
        let calm = dice.any_scale(HOLD * 2);
        world.sleep(silent_until.saturating_sub(world.now()) + calm).await;
        let has_heard = calm >= HEARING && odd[0].process.paused_until() + HEARING <= world.now();
        is_new = (is_new || fault == 4) && !has_heard;
        is_behind = (is_behind || fault == 3) && !has_heard;
    }
    Ok(())
}
