//! A meta or a mender that takes the place of one that has died.

use fabric::{Flush, Pass};

use super::transactions::another_server;
use super::*;
use crate::machine::{Clock, Observer, Process};

/// It must wait a second for the slot, and a second for the dead server. A write has two.
#[test]
fn a_new_meta_waits_for_the_old_one_and_for_dead_servers_at_once() {
    let adjust = |recipe: &mut Recipe| {
        (recipe.meta.take_over_after, recipe.meta.grace_patience) = (ms(1000), ms(1000))
    };
    play_on(adjust, async |pool, _| {
        another_server(pool).await?;
        [Role::Meta, Role::Mender, Role::Server].into_iter().for_each(|role| kill_all(pool, role));
        pool.world.sleep(ms(100)).await;
        let model = &pool.network.boxes[0];
        let sweeps = || model.word(layout::Scratch::of(model.greeting()).sweeps);
        let before = sweeps();
        pool.start(Role::Meta);
        pool.eventually(ms(1500), async || require(sweeps() > before, "no sweep has ended")).await
    });
}

/// Each has a catalog of its own. The leader dies at any point between two of the other's looks at its heartbeat.
#[test]
fn a_deposed_mender_takes_over_soon_after_its_rival_has_stopped_ticking() {
    for quarters in 0..4 {
        let adjust = |recipe: &mut Recipe| recipe.mender.patience = ms(1000);
        play_on_seeds(2, adjust, async move |pool, _| {
            let config = &pool.recipe.mender;
            let silence = config.patience * 2 + config.quiet_round_every + config.tick_every();
            pool.catalog.depose(fabric::Time::MAX);
            pool.start(Role::Mender);
            pool.world.sleep(ms(10_000) + silence * quarters / 4).await;
            pool.kill(&leading_mender(pool).ok_or("none leads")?);
            pool.world.sleep(silence * 3 / 2).await;
            require(leading_mender(pool).is_some(), "the other has not taken over")
        });
    }
}

/// Shows the audit a CAS of a meta that has not taken the box. It closes a segment that a server holds, and is sent under
/// the lease that `choose` makes of that server's.
fn verdict_on_a_foreign_meta(choose: fn(Pass) -> Pass) -> Option<String> {
    let run = on_a_pool(&|_| (), async move |pool, caller| {
        done(put(pool, &caller, 0).await)?;
        let (target, era) = (&pool.network.boxes[0], caller.server.node().era());
        let pass = era.lease(id(0)).ok_or("the server has no lease")?.pass;
        let (address, expected) = (pool.plan.segment_word(0), Segment::Held(pass).to_word());
        let (new, before) = (Segment::Closed { nonce: 1 }.to_word(), target.word(address));
        let verb = Verb::Cas { address, expected, new, flush: Flush::Yes };
        let sender = &Process::new("meta-foreign", Clock::TRUE);
        target.store(address, &expected.to_le_bytes());
        pool.auditor.before(&Access { sender, target, pass: Some(choose(pass)), verb, whole: verb });
        target.store(address, &before.to_le_bytes());
        pool.world.sleep(ms(1)).await;
        Ok(())
    });
    run(0, false).failure
}

#[test]
fn the_audit_lets_a_foreign_meta_give_back_only_the_room_of_its_own_lease() {
    assert_eq!(verdict_on_a_foreign_meta(|pass| pass), None);
    let others: [fn(Pass) -> Pass; 2] =
        [|pass| Pass { slot: pass.slot + 1, ..pass }, |pass| Pass { slot: layout::META_SLOT, ..pass }];
    for choose in others {
        let failure = verdict_on_a_foreign_meta(choose).unwrap_or_default();
        assert!(failure.contains("sweeps a box that another meta has taken"), "{failure}");
    }
}
