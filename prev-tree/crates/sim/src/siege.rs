//! The storm's last act: one box stays out of order, and perhaps meta and the mender stay dead. Every key that has
//! two sound replicas elsewhere must be served all the same.

use std::rc::Rc;
use std::time::Duration;

use history::{Key, Outcome, Refusal, Request};
use layout::{Tier, intent_on};

use crate::anatomy::{MapFacts, ReplicaFacts};
use crate::demands::Demand;
use crate::faults::Saboteur;
use crate::machine::{Hang, ModelBox, Weather};
use crate::pool::{Pool, Role};
use crate::recipe::ms;
use crate::{trap, trust};

/// How long two replicas may take to serve, once all other faults are over.
const SERVICE_LIMIT: Duration = Duration::from_secs(8);

/// What is wrong with the one box.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Plight {
    Down,
    CutOff,
    DiskHangs,
    RestartsWithDiskHanging,
    /// It misses some writes, and comes back with no free space, while meta is dead and nobody stands in there.
    HasNoRoom,
}

pub async fn besiege(pool: &Rc<Pool>, saboteur: &Saboteur) -> Result<(), String> {
    let (world, dice) = (&pool.world, &pool.world.dice);
    let scene = saboteur.trap.spring(&trap::RECOVERY_BAITS, ms(100)).await;
    if !saboteur.may_take_a_box_out() {
        return Ok(());
    }
    let third = saboteur.loser().or_else(|| saboteur.maybe_a_witness()).unwrap_or(scene.model);
    let plight = draw_plight(pool, &third);
    let has_meta = plight != Plight::HasNoRoom && dice.one_in(2);
    let has_mender = !matches!(plight, Plight::Down | Plight::CutOff | Plight::DiskHangs) || dice.one_in(2);
    let siege = format!("{} {plight:?}, meta: {has_meta}, mender: {has_mender}", third.address);
    world.note(format_args!("=== a siege begins: {siege}"));
    pool.count("sieges", 1);
    for (role, stays) in [(Role::Meta, has_meta), (Role::Mender, has_mender)] {
        if !stays {
            saboteur.keep_dead(role);
        }
    }
    afflict(pool, saboteur, &third, plight).await;
    let siege_goes_on = demand_service(pool, saboteur, &third, plight, has_mender);
    let served = match plight {
        Plight::HasNoRoom => pool.anatomy(&third).unswept(world, siege_goes_on).await,
        _ => siege_goes_on.await,
    };
    served.map_err(|error| format!("two sound replicas do not serve, with {siege}: {error}"))?;
    world.note(format_args!("=== the siege ends"));
    saboteur.release(&third);
    Ok(())
}

async fn demand_service(
    pool: &Rc<Pool>,
    saboteur: &Saboteur,
    third: &ModelBox,
    plight: Plight,
    has_mender: bool,
) -> Result<(), String> {
    let (world, dice) = (&pool.world, &pool.world.dice);
    if has_mender && dice.one_in(2) {
        let other = dice.pick(&pool.network.boxes);
        saboteur.restart(&other);
    }
    world.sleep(ms(20)).await;
    pool.calling.set(false);
    pool.network.set_weather(Weather::CALM);
    saboteur.calm().await;

    let is_waived = plight == Plight::DiskHangs && !pool.recipe.demands(Demand::HungRestart);
    // A third box that answers is waited for, so a restarted one cannot get in until that has room for a promise.
    let lets_boxes_in = has_mender && !is_waived && plight != Plight::HasNoRoom;
    let is_served = async |key: Key| {
        let attempt = async || {
            let is_owed = |key| is_owed(pool, key, third, has_mender, lets_boxes_in);
            // An intent blocks its key while the bucket of its decision cannot be read.
            let may_be_blocked =
                || has_intent(pool, key, third) && !pool.recipe.mix.group_of(key).all(is_owed);
            if is_owed(key) && !may_be_blocked() { serves(pool, key, third).await } else { Ok(()) }
        };
        pool.eventually(SERVICE_LIMIT, attempt).await
    };
    let served = futures::future::try_join_all((0..pool.recipe.mix.keys as Key).map(is_served));
    trust::on_duty(pool, saboteur, Some(&third.address), served).await.map(drop)
}

fn draw_plight(pool: &Pool, third: &ModelBox) -> Plight {
    let mut plights = vec![Plight::Down, Plight::Down, Plight::CutOff, Plight::DiskHangs];
    plights.extend(pool.recipe.demands(Demand::HungRestart).then_some(Plight::RestartsWithDiskHanging));
    let has_data = !pool.network.is_witness_only(third);
    plights.extend((has_data && pool.recipe.demands(Demand::ThirdWithoutRoom)).then_some(Plight::HasNoRoom));
    pool.world.dice.pick(&plights)
}

async fn afflict(pool: &Pool, saboteur: &Saboteur, third: &Rc<ModelBox>, plight: Plight) {
    let world = &pool.world;
    let for_ever = world.now() + SERVICE_LIMIT * 10;
    match plight {
        Plight::Down => saboteur.keep_down(third),
        Plight::CutOff if third.process().is_alive() => {
            pool.network.cut(None, Some(third.process()), for_ever);
            saboteur.keep_from_booting(third);
        }
        Plight::CutOff => saboteur.keep_down(third),
        Plight::DiskHangs | Plight::RestartsWithDiskHanging => {
            third.hang.set(Hang { until: for_ever, spares_clean_bytes: world.dice.one_in(2) });
            saboteur.keep_from_booting(third);
            if plight == Plight::RestartsWithDiskHanging {
                saboteur.keep_down(third);
                third.boot(world);
            }
        }
        Plight::HasNoRoom => {
            saboteur.keep_down(third);
            world.sleep(ms(100)).await;
            pool.anatomy(third).use_up_free_space();
            third.boot(world);
        }
    }
}

/// Whether the promises hold the pool to serving `key` without the third box.
fn is_owed(pool: &Pool, key: Key, third: &ModelBox, has_mender: bool, lets_boxes_in: bool) -> bool {
    let (bucket, _) = pool.plan.geometry.locate(&pool.workload.name(key));
    if pool
        .auditor
        .homes(&pool.workload.name(key))
        .iter()
        .any(|it| pool.auditor.unprovable.borrow().contains(it))
    {
        return false;
    }
    let shown = pool.auditor.shown.borrow();
    // A mender that died as it showed a map may have left servers on the one before.
    let announced = pool.auditor.announced.borrow();
    let others = announced.iter().filter(|&(address, _)| *address != third.address && is_open(pool, address));
    let newest = shown.keys().last().copied().unwrap_or(0);
    let oldest = others.map(|(_, &version)| version).max().filter(|_| !has_mender).unwrap_or(newest);
    let mut maps = shown.range(oldest..).map(|(_, map)| map);
    // It has been active since its box last started. Nothing but a restart may take that from it.
    let is_caught_up = |replica: &ReplicaFacts, version: u64| {
        let is_it = |earlier: ReplicaFacts| {
            earlier.is_active
                && earlier.has_site_of(replica)
                && pool.auditor.running_box(&earlier).is_some_and(|model| pool.map_on(model).is_some())
        };
        shown.range(..=version).any(|(_, map)| map.replicas(bucket.partition).any(is_it))
    };
    maps.all(|map| {
        // The two ends of a move that is about to end are one replica. It is out with either, until a mender abandons the move.
        let others_are_open =
            map.member_addresses().all(|address| address == third.address || is_open(pool, address));
        let abandons_moves = lets_boxes_in || (has_mender && others_are_open);
        let is_out = |replica: &ReplicaFacts| {
            let mut ends = map.replicas(bucket.partition).filter(|it| it.position == replica.position);
            let holds_up = |end: ReplicaFacts| {
                end.is_incoming && (end.address == third.address || !is_open(pool, end.address))
            };
            let is_ending = pool.auditor.vetoes.has_consent(map, bucket.partition);
            replica.address == third.address || (is_ending && !abandons_moves && ends.any(holds_up))
        };
        let sound = map.replicas(bucket.partition).filter(|it| !it.is_incoming && !is_out(it));
        sound.filter(|it| lets_boxes_in || is_caught_up(it, map.version.0)).count() >= 2
    })
}

/// Whether a box other than the third shows an intent on `key`.
fn has_intent(pool: &Pool, key: Key, third: &ModelBox) -> bool {
    let name = pool.workload.name(key);
    let (homes, fingerprint) = (pool.auditor.homes(&name), pool.plan.geometry.fingerprint(&name));
    pool.network.boxes.iter().filter(|model| model.address != third.address).any(|model| {
        let anatomy = pool.anatomy(model);
        let slots = anatomy.slots().filter(|(bucket, _)| homes.contains(bucket));
        let mut headers = slots.filter_map(|(bucket, slot)| anatomy.header(bucket, model.word(slot)));
        headers.any(|header| intent_on(&header.state.entries, fingerprint).is_some())
    })
}

fn is_open(pool: &Pool, address: &str) -> bool {
    let mut running = pool.network.boxes.iter().filter(|model| model.process().is_alive());
    running.any(|model| model.address == address && pool.map_on(model).is_some())
}

/// Whether the boxes of a key's other replicas have room to spare for its values.
fn all_who_count_have_room(pool: &Pool, key: Key, third: &ModelBox) -> bool {
    let (bucket, _) = pool.plan.geometry.locate(&pool.workload.name(key));
    let spare_bytes = 8 * u64::from(pool.plan.geometry.segment_bytes);
    let has_room = |model: &Rc<ModelBox>| pool.anatomy(model).room_bytes(Tier::Put) >= spare_bytes;
    let is_no_obstacle = |replica: ReplicaFacts| match pool.auditor.running_box(&replica) {
        _ if replica.address == third.address => true,
        model => model.is_some_and(has_room),
    };
    pool.recipe.mix.value_bytes_max <= 100
        && pool.map().is_some_and(|map| map.replicas(bucket.partition).all(is_no_obstacle))
}

/// A get and a put, through any server. The two replicas themselves may lack room, and that is an answer.
async fn serves(pool: &Pool, key: Key, third: &ModelBox) -> Result<(), String> {
    let callers: Vec<_> = pool.with_role(Role::Server).iter().filter_map(|node| node.caller()).collect();
    let caller = callers.get(pool.world.dice.below(callers.len())).ok_or("no server can connect")?;
    let put = Request::Put { key, value: pool.workload.fresh_value(), expires_at_ms: None };
    for request in [Request::Get { key }, put] {
        match pool.workload.call(caller, request.clone()).await {
            Outcome::Done(_) => pool.count("calls served in a siege", 1),
            Outcome::NotDone(Refusal::Full) if all_who_count_have_room(pool, key, third) => {
                return Err("a put is refused for want of room on the third box alone".into());
            }
            Outcome::NotDone(Refusal::Full | Refusal::Invalid) => {}
            outcome => return Err(format!("{request:?} ends as {outcome:?}")),
        }
    }
    Ok(())
}
