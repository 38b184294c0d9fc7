//! Seats are held for a time to live, while clocks jump, creep and stop, and nodes fall silent. No seat may have two
//! winners within one hold, and none may stay held long after it.

use std::time::Duration;

use client::{Condition, Error, Expiry, Server};
use layout::{ClockReading, Scratch};

use super::*;
use crate::machine::Clock;
use crate::pool::Node;
use crate::sale::*;

pub(super) async fn connected(pool: &Pool, node: &Node) -> Result<Server, String> {
    let has_connected = async || require(node.caller().is_some(), "a server has not connected");
    pool.eventually(ms(1000), has_connected).await?;
    Ok(node.caller().expect("it has connected").server)
}

fn on_one_machine(recipe: &mut Recipe) {
    strict(recipe);
    (recipe.machine, recipe.wall_skew_ms) = (Some(1), 0);
}

/// For a server that doubts the time: it tells none, but takes a hold that is long enough by the true one.
pub(super) async fn takes_a_whole_hold(pool: &Pool, server: &Server) -> Result<(), String> {
    require(server.now() == Err(Error::ClocksDisagree), "a time that is in doubt is told")?;
    let due_ms = Clock::TRUE.unix_ms(pool.world.now() + HOLD);
    let hold = |update: &mut client::Update| {
        update.put_expiring("another", "held", Expiry::After(HOLD));
        update.get("another").and_then(|item| item.expires_at_ms())
    };
    let ends_ms = server.update(["another"], hold).await;
    require(ends_ms.is_ok_and(|ends_ms| ends_ms >= Some(due_ms)), &format!("{ends_ms:?} is before {due_ms}"))
}

/// As after a restart of all boxes, in a pool of one machine.
pub fn forget_clocks(pool: &Pool) {
    for model in &pool.network.boxes {
        model.store(Scratch::of(model.greeting()).clock(0), &[0; Scratch::CLOCKS * ClockReading::BYTES]);
    }
}

#[test]
fn one_clock_that_jumps_again_and_again_makes_no_second_winner() {
    play_on(strict, async |pool, _| {
        let jumper = [start(pool, Role::Server, 7, 0)];
        let jumps = async {
            for _ in 0..12 {
                set_clocks(&jumper, pool.world.dice.pick(&[HOUR_MS, -HOUR_MS, 450, -450, 0]));
                pool.world.sleep(pool.world.dice.any_scale(ms(800))).await;
            }
            Ok(())
        };
        sale(pool, jumps).await
    });
}

#[test]
fn one_clock_that_creeps_makes_no_second_winner() {
    play_on(strict, async |pool, _| {
        let creeper = [start(pool, Role::Server, 7, 0)];
        let creeps = async {
            creep(pool, &creeper).await;
            Ok(())
        };
        sale(pool, creeps).await
    });
}

#[test]
fn the_only_machine_neither_jumps_nor_creeps_past_a_hold() {
    play_on(on_one_machine, async |pool, caller| {
        let faults = async {
            let mut nodes = pool.nodes.borrow().clone();
            set_clocks(&nodes, HOUR_MS);
            pool.world.sleep(HOLD / 2).await;
            nodes.push(start(pool, Role::Server, 1, HOUR_MS));
            pool.world.sleep(HOLD * 2).await;
            takes_a_whole_hold(pool, &caller.server).await?;
            require(caller.server.put("plain", "x").await.is_ok(), "a put without a deadline is refused")?;
            let status = mender::admin::status(pool.operator(), &pool.addresses()).await;
            let dispute = status.map_err(|error| error.to_string())?.clock_dispute.unwrap_or_default();
            require(dispute.contains("3600 s from the time"), &format!("status says {dispute:?}"))?;
            set_clocks(&nodes, 0);
            pool.world.sleep(HOLD).await;
            creep(pool, &nodes).await;
            set_clocks(&nodes, 0);
            Ok(())
        };
        sale(pool, faults).await
    });
}

async fn sell_just_after_a_pause(pool: &Rc<Pool>, rival: Caller, set_right: bool) -> Result<(), String> {
    let node = start(pool, Role::Server, 7, 0);
    let sleeper = connected(pool, &node).await?;
    for round in 0..6 {
        let take = async |server, seat: &str| {
            if round < 4 { take(server, seat).await } else { take_across(server, seat).await }
        };
        pool.world.sleep(HOLD + pool.world.dice.up_to(ms(30))).await;
        pause_machine(pool, std::slice::from_ref(&node), set_right).await;
        let seat = format!("seat{round}");
        let mut first = take(&sleeper, &seat).await;
        if !set_right && first == Err(Error::ClocksDisagree) {
            first = take(&sleeper, &seat).await;
        }
        let second = take(&rival.server, &seat).await;
        require(
            (first, second) == (Ok(true), Ok(false)),
            &format!("two reach for a seat: {first:?}, {second:?}"),
        )?;
    }
    Ok(())
}

/// The sleeper keeps its leases, so that nothing but its clocks can tell it of the pause.
fn without_sweeps(recipe: &mut Recipe) {
    strict(recipe);
    (recipe.meta.grace_patience, recipe.client.timing.hang_up_after) = (ms(10_000), ms(10_000));
}

#[test]
fn a_hold_that_is_made_just_after_a_suspend_lasts() {
    // Now and then the pause begins amid a check of the clocks.
    play_on_seeds(24, without_sweeps, async |pool, rival| sell_just_after_a_pause(pool, rival, true).await);
}

#[test]
fn a_hold_that_is_made_just_after_all_clocks_stood_still_lasts() {
    for keeps_space in [false, true] {
        let adjust = |recipe: &mut Recipe| {
            without_sweeps(recipe);
            recipe.boxes = 6;
            // A writer that has to ask for space runs again, and then checks its clock first.
            if keeps_space {
                recipe.client.timing.release_after = ms(60_000);
            }
        };
        play_on(adjust, async |pool, rival| sell_just_after_a_pause(pool, rival, false).await);
    }
}

#[test]
fn a_key_that_expired_while_all_clocks_stood_still_is_not_served() {
    for (kind, is_at_once) in (0..3).flat_map(|kind| [(kind, true), (kind, false)]) {
        play_on_seeds(12, without_sweeps, async move |pool, _| {
            let node = start(pool, Role::Server, 7, 0);
            let sleeper = connected(pool, &node).await?;
            kill_all(pool, Role::Mender);
            assert_eq!(take(&sleeper, "seat").await, Ok(true));
            // The node itself looks at the others' clocks with every second beat, and so may as it wakes.
            if !is_at_once {
                pool.world.sleep(pool.world.dice.up_to(ms(30))).await;
            }
            pause_machine(pool, &[node], false).await;
            let is_served = match kind {
                0 => sleeper.get("seat").await.map(|item| item.is_some()),
                1 => take(&sleeper, "seat").await.map(|is_taken| !is_taken),
                _ => {
                    let partition = pool.map().ok_or("no map")?.locate(b"seat").0.partition;
                    let cursor = Bucket { partition, index: 0 }.to_word();
                    sleeper.scan(cursor, 100).await.map(|(_, keys)| !keys.is_empty())
                }
            };
            require(
                is_served != Ok(true),
                &format!("an expired key is served just after a pause, to call {kind}"),
            )
        });
    }
}

#[test]
fn a_machine_whose_clocks_stood_still_does_not_take_silence_for_consent() {
    play_on(without_sweeps, async |pool, _| {
        let sound = pool.nodes.borrow().clone();
        let nodes = [Role::Server, Role::Server].map(|role| start(pool, role, 7, 0));
        let sleeper = connected(pool, &nodes[0]).await?;
        let faults = async {
            pause_machine(pool, &nodes, false).await;
            sound.iter().for_each(|node| node.process.pause_until(pool.world.now() + HOLD));
            pool.world.sleep(HOLD / 2).await;
            takes_a_whole_hold(pool, &sleeper).await
        };
        sale(pool, faults).await
    });
}

#[test]
fn a_wrong_time_that_is_left_on_the_boxes_hides_no_pause() {
    play_on(without_sweeps, async |pool, rival| {
        let unix_ms = rival.server.latest_ms() + HOUR_MS as u64;
        let id = fabric::ClockId { machine: 9, process: 9 };
        let reading = ClockReading { id, unix_ms, kept_ms: Some(unix_ms), booted_s: 0, is_vague: false };
        for model in &pool.network.boxes {
            let places = (0..Scratch::CLOCKS).map(|place| Scratch::of(model.greeting()).clock(place));
            places.for_each(|address| model.store(address, &reading.encode()));
        }
        sell_just_after_a_pause(pool, rival, false).await
    });
}

#[test]
fn seats_are_sold_under_any_faults_of_one_machines_clocks() {
    on_seeds(25, &|seed, traced| run(draw_pool(seed, traced), under_faults));
}

#[test]
fn a_fast_machine_does_not_outvote_one_that_has_fewer_processes() {
    play_on(on_one_machine, async |pool, caller| {
        kill_all(pool, Role::Mender);
        assert_eq!(caller.server.put_expiring("hold", "x", Expiry::After(HOLD * 100)).await, Ok(()));
        let faults = async {
            let fast = [Role::Mender, Role::Meta, Role::Server].map(|role| start(pool, role, 2, HOUR_MS));
            pool.world.sleep(HOLD * 3).await;
            for server in [&caller.server, &connected(pool, &fast[2]).await?] {
                require(matches!(server.get("hold").await, Ok(Some(_))), "the hold is not served")?;
            }
            set_clocks(&fast, 0);
            Ok(())
        };
        sale(pool, faults).await
    });
}

/// A gateway answers `TIME` from this.
#[test]
fn a_right_machine_tells_no_wrong_time_beside_one_fast_machine() {
    play_on(on_one_machine, async |pool, caller| {
        let before = caller.server.latest_ms();
        let _fast = start(pool, Role::Server, 2, HOUR_MS);
        pool.world.sleep(ms(5000)).await;
        let is_right = caller.server.unix_ms().ok().is_none_or(|ms| ms.abs_diff(before + 5000) <= 2000);
        require(is_right, "the right machine tells the time of the fast one")
    });
}

/// The pool has stood still for a while, and both machines start together.
#[test]
fn a_right_machine_tells_no_wrong_time_if_it_starts_together_with_a_fast_one() {
    play_on(on_one_machine, async |pool, caller| {
        let before = caller.server.latest_ms();
        [Role::Server, Role::Meta, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
        pool.world.sleep(ms(5000)).await;
        let [right, _fast] =
            [(3, 0), (2, HOUR_MS)].map(|(machine, off)| start(pool, Role::Server, machine, off));
        pool.world.sleep(ms(5000)).await;
        let is_right = connected(pool, &right)
            .await?
            .unix_ms()
            .ok()
            .is_none_or(|ms| ms.abs_diff(before + 10_000) <= 2000);
        require(is_right, "the right machine tells the time of the fast one")
    });
}

#[test]
fn clocks_that_were_outvoted_stay_so_while_the_others_are_silent() {
    for machines in [[7, 7], [7, 8]] {
        play_on(strict, async move |pool, _| {
            let sound = pool.nodes.borrow().clone();
            let fast = machines.map(|machine| start(pool, Role::Server, machine, HOUR_MS));
            let silence = async {
                sound.iter().for_each(|node| node.process.pause_until(pool.world.now() + HOLD * 3));
                pool.world.sleep(HOLD * 2).await;
                let taken = take(&connected(pool, &fast[0]).await?, "another").await;
                pool.world.sleep(HOLD).await;
                require(taken == Ok(true), &format!("a hold ends as {taken:?}"))
            };
            sale(pool, silence).await
        });
    }
}

fn stop_all(pool: &Pool) {
    [Role::Server, Role::Meta, Role::Mender].into_iter().for_each(|role| kill_all(pool, role));
}

#[test]
fn a_pool_that_was_stopped_never_serves_what_expired_meanwhile() {
    for machine in [1, 2] {
        play_on(on_one_machine, async move |pool, caller| {
            assert_eq!(take(&caller.server, "seat").await, Ok(true));
            stop_all(pool);
            pool.world.sleep(HOLD * 3).await;
            let server = connected(pool, &start(pool, Role::Server, machine, 0)).await?;
            // The same clock needs nobody's word.
            let seat = server.get("seat").await;
            require(
                seat == Ok(None) || machine == 2 && seat == Err(Error::ClocksDisagree),
                &format!("{seat:?}"),
            )?;
            pool.world.sleep(HOLD * 4).await;
            require(server.get("seat").await == Ok(None), "the probation does not end")
        });
    }
}

#[test]
fn a_machine_that_was_right_when_the_pool_stopped_needs_no_probation() {
    play_on(on_one_machine, async |pool, _| {
        let first = pool.nodes.borrow().clone();
        let last = start(pool, Role::Server, 2, 0);
        pool.world.sleep(HOLD).await;
        first.iter().for_each(|node| pool.kill(node));
        pool.world.sleep(ms(50)).await;
        pool.kill(&last);
        pool.world.sleep(HOLD * 10).await;
        drop(start(pool, Role::Meta, 1, 0));
        let server = connected(pool, &start(pool, Role::Server, 1, 0)).await?;
        let taken = take(&server, "seat").await;
        require(server.now().is_ok(), "its time is in doubt")?;
        require(taken == Ok(true), &format!("a hold ends as {taken:?}"))
    });
}

/// A reading once had only 16 bits for when its machine booted, in halves of the tolerance.
#[test]
fn a_clock_that_was_set_by_a_power_of_two_does_not_pass_for_the_same_clock() {
    play_on(on_one_machine, async |pool, caller| {
        assert_eq!(caller.server.put_expiring("hold", "x", Expiry::After(HOLD * 100)).await, Ok(()));
        pool.world.sleep(HOLD).await;
        stop_all(pool);
        pool.world.sleep(HOLD).await;
        let server = connected(pool, &start(pool, Role::Server, 1, 100 << 16)).await?;
        pool.world.sleep(HOLD).await;
        require(server.get("hold").await != Ok(None), "a clock that was set has deleted a hold")
    });
}

/// The last reading of a fast machine is left only on a box that is not one of those which all nodes read.
#[test]
fn a_dead_machines_reading_on_a_far_box_costs_a_new_node_only_its_probation() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 12, 12);
        on_one_machine(recipe);
    };
    play_on(adjust, async |pool, caller| {
        let unix_ms = caller.server.latest_ms() + 3000;
        stop_all(pool);
        let id = fabric::ClockId { machine: 7, process: 7 };
        let reading = ClockReading { id, unix_ms, kept_ms: Some(unix_ms), booted_s: 0, is_vague: false };
        for model in &pool.network.boxes[3..] {
            model.store(Scratch::of(model.greeting()).clock(20), &reading.encode());
        }
        drop(start(pool, Role::Meta, 1, 0));
        let server = connected(pool, &start(pool, Role::Server, 1, 0)).await?;
        let take_all = async || {
            let seats = Vec::from_iter((0..30).map(|seat| format!("seat{seat}")));
            let taken = futures::future::join_all(seats.iter().map(|seat| take(&server, seat))).await;
            require(!taken.contains(&Err(Error::ClocksDisagree)), "a dead machine's reading stops all holds")
        };
        pool.eventually(ms(9000), take_all).await
    });
}

type Start = fn(&Rc<Pool>, Role, u32, i64) -> Rc<Node>;

fn start_unsynchronised(pool: &Rc<Pool>, role: Role, machine: u32, ahead_ms: i64) -> Rc<Node> {
    let node = start(pool, role, machine, ahead_ms);
    node.process.is_unsynchronised.set(true);
    node
}

/// Stops the pool, and starts it again on one machine whose clock is fast. The others come back after a while.
async fn fast_machine_keeps_a_hold(
    pool: &Rc<Pool>,
    caller: Caller,
    start: Start,
    power_fails: bool,
) -> Result<(), String> {
    assert_eq!(caller.server.put_expiring("hold", "x", Expiry::After(HOLD * 100)).await, Ok(()));
    stop_all(pool);
    pool.world.sleep(HOLD).await;
    if power_fails {
        restart(pool, &pool.network.boxes);
        [Role::Meta, Role::Mender].into_iter().for_each(|role| drop(start(pool, role, 7, HOUR_MS)));
    }
    let server = connected(pool, &start(pool, Role::Server, 7, HOUR_MS)).await?;
    pool.world.sleep(HOLD).await;
    require(server.get("hold").await != Ok(None), "a lone clock has deleted a hold")?;
    require(server.scan(0, 100).await != Ok((0, Vec::new())), "a lone clock hides a hold")?;
    let others = if power_fails { [Role::Server, Role::Server] } else { [Role::Meta, Role::Mender] };
    others.into_iter().for_each(|role| drop(pool.start(role)));
    pool.world.sleep(HOLD).await;
    require(matches!(server.get("hold").await, Ok(Some(_))), "the hold is not served")
}

#[test]
fn a_lone_server_with_a_fast_clock_deletes_nothing_that_the_boxes_doubt() {
    for start in [start as Start, start_unsynchronised] {
        play_on(strict, async move |pool, caller| {
            fast_machine_keeps_a_hold(pool, caller, start, false).await
        });
    }
}

#[test]
fn the_first_machine_back_after_a_power_loss_deletes_nothing_by_its_fast_clock() {
    for start in [start as Start, start_unsynchronised] {
        play_on(strict, async move |pool, caller| fast_machine_keeps_a_hold(pool, caller, start, true).await);
    }
}

/// A new machine with a fast clock is alone. After each of the `steps` its clock is set: to another wrong time, and at last
/// to the latest reading on the boxes, which is old. The others come back within three checks of that.
fn sell_by_a_clock_that_is_set(roles: &'static [Role], steps: Vec<Duration>) {
    play_on_seeds(3, without_sweeps, async move |pool, rival| {
        let age = ms(500);
        let back_at = pool.world.now() + age + steps.iter().sum::<Duration>() + ms(85);
        pool.nodes.borrow().iter().for_each(|node| node.process.pause_until(back_at));
        pool.world.sleep(age).await;
        let new = Vec::from_iter(roles.iter().map(|&role| start(pool, role, 7, HOUR_MS)));
        for &step in &steps {
            pool.world.sleep(step).await;
            set_clocks(&new, -HOUR_MS);
        }
        set_clocks(&new, -(age.as_millis() as i64));
        pool.world.sleep(ms(65)).await;
        let Some(caller) = new[0].caller() else { return Ok(()) };
        let first = take(&caller.server, "seat").await;
        pool.world.sleep(HOLD / 2).await;
        let winners = [first, take(&rival.server, "seat").await];
        require(winners != [Ok(true); 2], &format!("a seat has two winners, after steps at {steps:?}"))
    });
}

#[test]
fn a_clock_that_is_set_twice_amid_its_probation_makes_no_second_winner() {
    for between in [0, 60, 90, 105, 120, 135] {
        sell_by_a_clock_that_is_set(&[Role::Server], vec![ms(500), ms(between)]);
    }
}

#[test]
fn a_clock_that_is_set_before_its_probation_has_begun_makes_no_second_winner() {
    for after in [45, 60, 90, 120, 150] {
        sell_by_a_clock_that_is_set(&[Role::Server], vec![ms(after)]);
        sell_by_a_clock_that_is_set(&[Role::Server, Role::Mender], vec![ms(after)]);
    }
}

#[test]
fn the_only_machine_deletes_nothing_by_a_clock_that_is_fast_after_a_power_loss() {
    play_on(on_one_machine, async |pool, caller| {
        fast_machine_keeps_a_hold(pool, caller, start_unsynchronised, true).await
    });
}

/// A limit in docs/guarantees.md. The boxes look just as if the power had been off for an hour.
#[test]
#[should_panic(expected = "a lone clock has deleted a hold")]
fn the_only_machine_deletes_nothing_after_a_power_loss_by_a_fast_clock_that_its_host_calls_synchronised() {
    play_on(on_one_machine, async |pool, caller| fast_machine_keeps_a_hold(pool, caller, start, true).await);
}

/// The mender's first tick comes before it knows the time, and the power fails before the second is due.
#[test]
fn the_disks_of_a_new_pool_learn_the_time_at_once() {
    let adjust = |recipe: &mut Recipe| {
        strict(recipe);
        (recipe.mender.round_every, recipe.mender.quiet_round_every) = (ms(100), ms(100));
    };
    play_on(adjust, async |pool, caller| {
        pool.world.sleep(ms(300)).await;
        fast_machine_keeps_a_hold(pool, caller, start, true).await
    });
}

#[test]
fn a_lone_server_deletes_nothing_by_a_fast_clock_that_its_host_calls_unsynchronised() {
    lone_server_outlasts_its_clocks_lead(start_unsynchronised);
}

/// A limit in docs/guarantees.md. The boxes look just as if the pool had stood still for four seconds.
#[test]
#[should_panic(expected = "a lone clock has deleted a hold")]
fn a_lone_server_deletes_nothing_by_a_fast_clock_that_its_host_calls_synchronised() {
    lone_server_outlasts_its_clocks_lead(start);
}

/// docs/known-issues.md. A stored deadline does not say that it was a time to live.
#[test]
#[should_panic(expected = "a long hold has ended early")]
fn a_long_hold_outlasts_a_step_of_all_clocks() {
    let adjust = |recipe: &mut Recipe| {
        on_one_machine(recipe);
        recipe.meta.idle_sweep_every = ms(5000);
        let clock = client::ClockConfig { beat: ms(30), tolerance: ms(2000) };
        (recipe.client.timing.clock, recipe.mender.timing.clock, recipe.meta.clock) = (clock, clock, clock);
    };
    play_on_seeds(1, adjust, async |pool, caller| {
        pool.world.sleep(ms(5000)).await;
        assert_eq!(caller.server.put_expiring("hold", "x", Expiry::After(ms(1_200_000))).await, Ok(()));
        set_clocks(&pool.nodes.borrow().clone(), HOUR_MS);
        pool.world.sleep(ms(620_000)).await;
        require(caller.server.get("hold").await != Ok(None), "a long hold has ended early")
    });
}

fn lone_server_outlasts_its_clocks_lead(start: Start) {
    play_on_seeds(1, strict, async move |pool, caller| {
        assert_eq!(caller.server.put_expiring("hold", "x", Expiry::After(HOLD * 10)).await, Ok(()));
        stop_all(pool);
        pool.world.sleep(ms(50)).await;
        let server = connected(pool, &start(pool, Role::Server, 7, 4000)).await?;
        pool.world.sleep(ms(4500)).await;
        require(server.get("hold").await != Ok(None), "a lone clock has deleted a hold")?;
        pool.world.sleep(ms(2000)).await;
        require(server.get("hold").await == Ok(None), "no key expires on a host without a time service")
    });
}

#[test]
fn the_only_machine_needs_no_probation_after_a_power_loss_if_its_clock_is_the_same_or_synchronised() {
    for (machine, start) in [(1, start_unsynchronised as Start), (2, start)] {
        play_on(on_one_machine, async move |pool, caller| {
            assert_eq!(take(&caller.server, "seat").await, Ok(true));
            pool.world.sleep(HOLD / 2).await;
            stop_all(pool);
            pool.world.sleep(HOLD * 10).await;
            restart(pool, &pool.network.boxes);
            [Role::Meta, Role::Mender].into_iter().for_each(|role| drop(start(pool, role, machine, 0)));
            let server = connected(pool, &start(pool, Role::Server, machine, 0)).await?;
            require(server.now().is_ok() && server.get("seat").await == Ok(None), "the time is in doubt")
        });
    }
}

#[test]
fn holds_are_taken_throughout_a_step_and_none_ends_early() {
    let adjust = |recipe: &mut Recipe| {
        make_roomy(recipe, 3, 1);
        on_one_machine(recipe);
    };
    for (machines, stepped) in [(1, 1), (2, 1), (2, 2)] {
        for step_ms in [400, -400] {
            play_on_seeds(3, adjust, async move |pool, caller| {
                let mut nodes = pool.nodes.borrow().clone();
                let second = start(pool, Role::Server, machines, 0);
                let servers = [caller.server.clone(), connected(pool, &second).await?];
                nodes.extend((stepped == machines).then_some(second));
                pool.world.sleep(HOLD).await;
                let until = pool.world.now() + HOLD * 5;
                let hold = async |number: u32| {
                    pool.world.sleep(HOLD / 8 * number).await;
                    let (seat, began) = (format!("seat{number}"), pool.world.now());
                    let [taker, rival] = [number, number + 1].map(|it| &servers[it as usize % 2]);
                    let taken = take(taker, &seat).await;
                    require(taken == Ok(true), &format!("a hold ends as {taken:?}"))?;
                    while pool.world.now() < until + HOLD * 3 {
                        if rival.get(&seat).await == Ok(None) {
                            return require(pool.world.now() + ms(50) >= began + HOLD, "a hold ends early");
                        }
                        pool.world.sleep(ms(20)).await;
                    }
                    Err("a hold does not end".into())
                };
                let step = async {
                    pool.world.sleep(HOLD).await;
                    set_clocks(&nodes, step_ms);
                };
                futures::join!(futures::future::try_join_all((0..40).map(hold)), step).0?;
                require(servers.iter().all(|server| server.now().is_ok()), "the time is still not told")
            });
        }
    }
}

/// A limit in docs/guarantees.md. No clock that any node can read has seen the time pass.
#[test]
#[should_panic(expected = "an expired key is served after a pause")]
fn a_key_expires_while_all_nodes_stand_still_with_all_their_clocks() {
    play_on(on_one_machine, async |pool, caller| {
        assert_eq!(take(&caller.server, "seat").await, Ok(true));
        let nodes = pool.nodes.borrow().clone();
        pause_machine(pool, &nodes, false).await;
        require(
            !matches!(caller.server.get("seat").await, Ok(Some(_))),
            "an expired key is served after a pause",
        )
    });
}

/// A limit in docs/guarantees.md. The boxes look just as if it had first been held up, and then paused while no other ran.
#[test]
#[should_panic(expected = "an expired key is served after a pause")]
fn a_pause_shows_to_a_machine_that_looks_only_when_it_has_reached_the_last_readings() {
    play_on(without_sweeps, async |pool, rival| {
        let sound = pool.nodes.borrow().clone();
        let node = start(pool, Role::Server, 7, 0);
        let sleeper = connected(pool, &node).await?;
        pool.world.sleep(HOLD).await;
        node.process.pause_until(pool.world.now() + HOLD * 4);
        pause_machine(pool, &[node], false).await;
        assert_eq!(take(&rival.server, "seat").await, Ok(true));
        sound.iter().for_each(|node| node.process.pause_until(pool.world.now() + HOLD * 4));
        pool.world.sleep(HOLD * 2).await;
        require(!matches!(sleeper.get("seat").await, Ok(Some(_))), "an expired key is served after a pause")
    });
}

/// The writer is paused before its look, or between its run and its swap.
#[test]
fn a_time_to_live_counts_from_shortly_before_its_write_leaves() {
    const LIFE: Expiry = Expiry::After(Duration::from_millis(200));
    for (kind, after_run) in (0..4).flat_map(|kind| [(kind, false), (kind, true)]) {
        let adjust =
            |recipe: &mut Recipe| (recipe.wall_skew_ms, recipe.client.timing.release_after) = (0, ms(1));
        play_on(adjust, async move |pool, Caller { server, process, .. }| {
            assert_eq!(server.put("hold", "old").await, Ok(()));
            // It has given its space back, so it must take some after its run.
            pool.world.sleep(ms(100)).await;
            let paused = upon(pool, move |pool, access, place| {
                let is_due = if after_run { is_cas(access) } else { matches!(place, Place::Head { .. }) };
                let is_due = is_due && Rc::ptr_eq(access.sender, &process) && !swaps_head(access, place);
                is_due.then(|| process.pause_until(pool.world.now() + ms(300))).is_some()
            });
            let written = match kind {
                0 => server.put_expiring("hold", "new", LIFE).await,
                1 => server.put_if("hold", "new", LIFE, Condition::Present).await.map(drop),
                2 => server.expire("hold", LIFE).await.map(drop),
                _ => server.update(["hold"], |update| update.put_expiring("hold", "new", LIFE)).await,
            };
            paused.await?;
            let hold = server.get("hold").await;
            require(
                written.is_ok() && matches!(hold, Ok(Some(_))),
                &format!("{kind}, {after_run}: {written:?}, {hold:?}"),
            )
        });
    }
}

#[test]
fn a_hold_that_is_queued_when_its_clock_steps_goes_by_the_majority() {
    play_on(strict, async |pool, judge| {
        let jumper = [start(pool, Role::Server, 7, 0)];
        let server = connected(pool, &jumper[0]).await?;
        pool.world.sleep(ms(1000)).await;
        let end = pool.world.now() + ms(1000);
        let keep_holding = async |seat: String| {
            while pool.world.now() < end {
                _ = server.put_expiring(seat.clone(), "held", Expiry::After(HOLD)).await;
                let ends_ms = judge.server.get(&seat).await.ok().flatten().and_then(|it| it.expires_at_ms());
                require(ends_ms < Some(Clock::TRUE.unix_ms(end + ms(60_000))), "a hold lasts an hour")?;
                pool.world.sleep(pool.world.dice.up_to(ms(2))).await;
            }
            Ok::<_, String>(())
        };
        let step = async {
            pool.world.sleep(ms(200)).await;
            set_clocks(&jumper, HOUR_MS);
        };
        futures::join!(futures::future::try_join_all((0..8).map(|n| keep_holding(format!("seat{n}")))), step)
            .0
            .map(drop)
    });
}

#[test]
fn status_counts_the_machines_on_which_nodes_still_run() {
    play_on(on_one_machine, async |pool, _| {
        let counts = async |wanted| {
            let status = mender::admin::status(pool.operator(), &pool.addresses()).await;
            let machines = status.map_err(|error| error.to_string())?.clock_machines;
            require(machines == wanted, &format!("it counts {machines} machines for {wanted}"))
        };
        pool.eventually(ms(1000), async || counts(1).await).await?;
        let others = [20, 40].map(|machine| start(pool, Role::Server, machine, 0));
        pool.eventually(ms(1000), async || counts(3).await).await?;
        pool.kill(&others[0]);
        pool.eventually(ms(7000), async || counts(2).await).await
    });
}
