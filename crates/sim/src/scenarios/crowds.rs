//! As many gateways and servers as a pool can have, and more.

use client::Server;
use client::internal::Roster;
use fabric::wire::lease_address;
use futures::future::join_all;
use layout::{Lane, SERVER_SLOTS_START};

use super::answers::said;
use super::transactions::another_server;
use super::*;

fn as_a_real_box(recipe: &mut Recipe) {
    make_roomy(recipe, 3, 1);
    (recipe.lease_slots, recipe.scratch_bytes, recipe.card) = (4096, 16 << 20, None);
}

/// Gives the free slots below `end` to servers that have acknowledged every epoch.
fn take_leases(pool: &Pool, end: u32) {
    for model in &pool.network.boxes {
        let free = (SERVER_SLOTS_START..end).map(lease_address).filter(|&address| model.word(address) == 0);
        free.for_each(|address| model.store(address, &[0xff; 16]));
    }
}

#[test]
fn a_thousand_gateways_know_each_other_and_those_beyond_the_limit_know_that() {
    play_on_seeds(1, as_a_real_box, async |pool, Caller { server, .. }| {
        let mut gateways = Vec::from_iter((0..1027u32).map(|card| (card, Roster::new(server.clone()))));
        // For each, the sum of the cards that it knows, with its own.
        let beat = async |gateways: &mut Vec<(u32, Roster<u32>)>, beats| {
            let mut sums = Vec::new();
            for _ in 0..beats {
                pool.world.sleep(Roster::<u32>::BEAT).await;
                let beat = async |(card, roster): &mut (u32, Roster<u32>)| {
                    Some(roster.beat(card).await?.into_iter().sum::<u32>() + *card)
                };
                sums = join_all(gateways.iter_mut().map(beat)).await;
            }
            sums
        };
        // About ten beats to share the places out, and eleven until one without a place is sure of that.
        beat(&mut gateways, 26).await;
        let shut_out = gateways.iter().filter(|(_, roster)| roster.is_shut_out()).count();
        require(shut_out == 3, &format!("{shut_out} are shut out"))?;

        let mut leaving = 0..3;
        gateways.retain(|(_, roster)| roster.is_shut_out() || leaving.next().is_none());
        gateways[7].0 = 1_000_000;
        let all = Some(gateways.iter().map(|&(card, _)| card).sum());
        require(beat(&mut gateways, 12).await.iter().all(|&sum| sum == all), "one has a wrong list")?;

        let before = server.stats();
        beat(&mut gateways, 1).await;
        require(
            (server.stats() - before).bytes_received < 1024 * (25 << 10),
            "a beat reads more than the pulses",
        )
    });
}

#[test]
fn servers_whose_leases_have_no_post_count_on_beside_those_that_combine() {
    play_on_seeds(2, as_a_real_box, async |pool, caller| {
        let mut servers = vec![caller.server];
        for index in 0..8 {
            if index == 4 {
                take_leases(pool, Lane::POSTS_MAX);
            }
            servers.push(another_server(pool).await?.1.server);
        }
        let count = async |server: &Server| {
            let server = server.with_timeout(ms(10_000));
            for _ in 0..60 {
                said(server.increment("stock", 1, 0..=i64::MAX).await)?;
            }
            Ok::<_, String>(())
        };
        join_all(servers.iter().map(count)).await.into_iter().collect::<Result<(), _>>()?;
        require(
            servers[5..].iter().all(|it| it.stats().combined == 0),
            "a server has posted outside its lane",
        )?;
        require(
            said(servers[0].get("stock").await)?.is_some_and(|it| it.value == "540"),
            "the count is wrong",
        )
    });
}

#[test]
fn a_server_beyond_the_last_lease_is_told_so() {
    play(async |pool, _| {
        take_leases(pool, pool.recipe.lease_slots);
        let refusal =
            Server::connect(pool.operator(), &pool.addresses(), pool.recipe.client.clone()).await.err();
        pool.network.boxes.iter().for_each(|model| pool.anatomy(model).revoke_servers());
        require(refusal.is_some_and(|it| it.to_string().contains("none is free")), "it is not told why")
    });
}
