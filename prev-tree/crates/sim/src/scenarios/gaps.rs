//! Slow updates of several servers follow each other on one key. Plain calls must get through in between.

use client::Update;

use super::answers::{add_slowly, be_patient};
use super::transactions::another_server;
use super::*;
use crate::machine::Weather;

/// See docs/known-issues.md.
#[test]
fn few_plain_updates_are_refused_between_the_slow_ones_of_two_servers() {
    let adjust = |recipe: &mut Recipe| {
        be_patient(recipe);
        recipe.client.timeout = ms(2000);
    };
    play_on_seeds(3, adjust, async move |pool, _| {
        let (mut nodes, mut servers) = (Vec::new(), Vec::new());
        for _ in 0..2 {
            let (node, caller) = another_server(pool).await?;
            nodes.push(node);
            servers.push(caller.server);
        }
        pool.network.set_weather(Weather { delay: ms(10), ..Weather::CALM });
        let end = pool.world.now() + ms(40_000);
        let [slow_done, done, refused] = [(); 3].map(|()| Cell::new(0));
        let keep_adding_slowly = async |server: &client::Server| {
            while pool.world.now() < end {
                let (began, mut outcome) = (pool.world.now(), Ok(None));
                while let (Ok(None), waited) = (outcome, pool.world.now() - began) {
                    let time_left = ms(2000).saturating_sub(waited);
                    outcome = add_slowly(server.with_timeout(time_left), ms(300), waited).await;
                }
                slow_done.update(|count| count + usize::from(outcome.is_ok()));
            }
        };
        let keep_writing = async |server: &client::Server| {
            while pool.world.now() < end {
                let outcome = server.update(["count"], |update: &mut Update| update.put("count", "0")).await;
                (if outcome.is_ok() { &done } else { &refused }).update(|count| count + 1);
            }
        };
        let both = |server| futures::future::join(keep_adding_slowly(server), keep_writing(server));
        futures::future::join_all(servers.iter().map(both)).await;
        let [slow_done, done, refused] = [slow_done, done, refused].map(Cell::into_inner);
        require(slow_done >= 20, &format!("only {slow_done} slow updates took effect"))?;
        require(refused <= 18, &format!("{refused} plain updates were refused, and {done} done"))
    });
}
