//! The cards by which gateways know of each other.

use client::Server;
use client::internal::Roster;
use layout::Scratch;

use super::cards::behind_cards;
use super::*;

/// Its card says whether it has published.
async fn gateway(pool: &Pool) -> Result<Roster<bool>, String> {
    let server = Server::connect(pool.operator(), &pool.addresses(), pool.recipe.client.clone()).await;
    server.map(Roster::new).map_err(|error| error.to_string())
}

/// A follower that went by the old card would hand out later messages without those of this source.
#[test]
fn a_gateway_does_not_go_by_a_card_that_has_changed_with_its_last_beat() {
    play_on(behind_cards, async |pool, _| {
        let (mut follower, mut source) = (gateway(pool).await?, gateway(pool).await?);
        let rest = || pool.world.sleep(Roster::<bool>::BEAT);
        for _ in 0..5 {
            source.beat(&false).await;
            follower.beat(&false).await;
            rest().await;
        }
        require(follower.beat(&false).await == Some(vec![&false]), "they have not met")?;
        source.beat(&true).await;
        rest().await;
        let (owner, has_struck) = (pool.clone(), Cell::new(false));
        pool.network.delay(move |access| {
            let strikes = access.verb.span().1 == Scratch::CARD_BYTES && !has_struck.replace(true);
            strikes.then(|| owner.world.now() + ms(200))
        });
        let mut seen = Vec::new();
        for _ in 0..2 {
            let cards = follower.beat(&false).await.map(|it| Vec::from_iter(it.into_iter().copied()));
            seen.push(cards.filter(|_| follower.meets_all()));
            rest().await;
        }
        require(seen == [None, Some(vec![true])], &format!("it has seen {seen:?}"))
    });
}
