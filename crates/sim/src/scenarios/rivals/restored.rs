//! A box is restored with its memory amid a calm commit. It keeps its boot and its calm, and loses only its connections.

use super::*;

/// The sleeper's vote on box 0 is lost, and the rival's takes its place. The sleeper's other swaps land after `span`, and its
/// marks never do. A reader without box 2 then sees one vote for each, and the sleeper may have been acknowledged.
fn play_tie_after_a_restore(span: Duration) {
    let adjust = |recipe: &mut Recipe| {
        let timing = &mut recipe.client.timing;
        (timing.reconnect_every, timing.step_limit, timing.hang_up_after) = (ms(1), ms(8000), ms(8000));
        (recipe.client.timeout, recipe.lease_slots) = (ms(8000), 24);
    };
    Race::play_on(adjust, async move |race| {
        let (pool, [reader]) = (&race.pool, race.others().await?);
        let go_back = race.remember_slot().await;
        let is_mark = |verb: Verb, place| matches!((verb, place), (Verb::Write { bytes, .. }, Place::Mark { .. }) if bytes.len() > 8);
        hold_up_frames(pool, &race.sleeper.process, race.boxes.to_vec(), FOR_GOOD, is_mark);
        let sieve = hold_up_swaps(pool, &race.sleeper.process, race.boxes[1..].to_vec(), span);
        let overtake = async {
            sieve.put_author_to_sleep().await?;
            go_back();
            pool.network.reset(Duration::ZERO, |_, to| Rc::ptr_eq(to, &race.boxes[0].process()));
            pool.world.sleep(span - ms(30)).await;
            futures::join!(race.strands(&race.rival, &[0], FOR_GOOD), race.add(&race.rival, 10)).0
        };
        let write_and_read = async {
            race.add(&race.sleeper, 20).await;
            race.cut(&reader, 2);
            race.reads_and_counts_on(&reader).await
        };
        let (overtaken, read) = futures::join!(overtake, write_and_read);
        overtaken.and(read)
    });
}

#[test]
fn a_rival_on_a_new_connection_wins_no_tie_with_a_calm_commit() {
    play_tie_after_a_restore(ms(100));
}

#[test]
fn answers_from_before_and_long_after_a_restore_show_no_calm_commit() {
    play_tie_after_a_restore(ms(4000));
}
