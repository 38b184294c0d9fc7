//! Which boxes the lists of witnesses take in, and which they let go.

use super::*;

/// Cuts the spare off for good at the first verb that is `due`, and adds it as a witness.
fn lose_a_new_witness(due: fn(&Access, Place, &ModelBox) -> bool) {
    play_on(bare_with_a_spare, async move |pool, caller| {
        let story = Story::new(pool, caller, Replica::POSITIONS);
        let spare = story.the(SPARE).clone();
        let lost = upon(pool, move |pool, access, place| {
            due(access, place, &spare)
                .then(|| pool.network.cut(None, Some(spare.process()), pool.world.now() + ms(600_000)))
                .is_some()
        });
        story.tell(&[Put, AddWitness(SPARE)]).await?;
        lost.await?;
        story.tell(&[Wait(8000), Down(THIRD), Wait(1000), Served]).await
    });
}

/// With it the lists would need two answers for each write, and still have only two witnesses to give them.
#[test]
fn a_witness_that_is_lost_before_it_has_notes_joins_no_list() {
    lose_a_new_witness(|access, _, _| map_written(access).is_some_and(|map| !map.witness_boxes.is_empty()));
}

#[test]
fn a_witness_that_is_lost_as_its_notes_are_first_read_joins_no_list() {
    lose_a_new_witness(|access, place, spare| {
        place == Place::Notch && access.target.address == spare.address
    });
}

fn lengths(map: &Map, dead: usize) -> Vec<usize> {
    let living = map.members().filter(|it| it.0 != id(dead));
    living.map(|(_, member)| member.witnesses.all().len()).collect()
}

/// Box 0 dies, and is given up. A second mender, which has not seen it die, must leave the lists alone.
async fn lose_a_box(pool: &Rc<Pool>) -> Result<Rc<Map>, String> {
    pool.network.boxes[0].lose_power(&pool.world);
    pool.world.sleep(ms(12_000)).await;
    kill_all(pool, Role::Mender);
    pool.catalog.keep_memos(0);
    start_dogged_mender(pool, |_| ());
    pool.world.sleep(ms(8000)).await;
    Ok(pool.map().ok_or("there is no map")?.into())
}

fn six_in_three_racks(recipe: &mut Recipe) {
    three(recipe);
    (recipe.boxes, recipe.racks, recipe.mender.rebuild_after) = (6, 3, ms(1000));
}

#[test]
fn a_dead_box_leaves_the_lists_that_can_spare_it() {
    let adjust = |recipe: &mut Recipe| {
        six_in_three_racks(recipe);
        (recipe.geometry.partitions, recipe.geometry.arrays, recipe.more_witness_boxes) = (4, 4, 1);
    };
    play_on_seeds(3, adjust, async |pool, _| {
        let listing = |map: &Map| map.members_that(|_, member| member.witnesses.all().contains(id(0))).len();
        let map = lose_a_box(pool).await?;
        require(
            listing(&map) == 0 && lengths(&map, 0) == [5; 5],
            &format!("the lists are those of {map:?}"),
        )?;
        pool.network.boxes[0].boot(&pool.world);
        let is_back = async || {
            let found = pool.map().map(|map| listing(&map));
            require(found == Some(4), &format!("of the other racks' four boxes, {found:?} list it"))
        };
        pool.eventually(ms(10_000), is_back).await
    });
}

/// The other box in the rack of `who`.
fn neighbour(story: &Story, who: Who) -> Rc<ModelBox> {
    let rack = |model: &ModelBox| story.pool.rack_of(&model.address);
    story.each(REST).find(|it| rack(it) == rack(story.the(who))).expect("a rack has two boxes").clone()
}

/// A list of three would be the lagging box, a box that is out, and one that has gone back too.
#[test]
fn a_rack_that_goes_back_after_a_death_is_not_believed() {
    for cast in casts() {
        play_on_seeds(1, six_in_three_racks, async move |pool, caller| {
            let story = Story::new(pool, caller, cast);
            neighbour(&story, LAGGING).lose_power(&pool.world);
            story.tell(&[Wait(12_000), Put, Wait(500), KillMender]).await?;
            story.tell(&[Cut(LAGGING, 3000), Reset(LAGGING), Wait(2000), Shelve(OLD)]).await?;
            let near = neighbour(&story, OLD);
            let image = image_of(&near);
            story.tell(&[Put, Lags, KillServers, GoBack]).await?;
            roll_back(pool, &near, image);
            near.boot(&pool.world);
            story.tell(&[Wait(2000), StartMender, Wait(4000), Read, Up(THIRD), Served]).await
        });
    }
}

/// A rack is given up, and returns as another fails.
fn exchange_racks(partitions: u32) {
    let adjust = |recipe: &mut Recipe| {
        six_in_three_racks(recipe);
        (recipe.geometry.partitions, recipe.geometry.arrays) = (partitions, 4);
    };
    play_on_seeds(3, adjust, async |pool, caller| {
        let story = Story::new(pool, caller, Replica::POSITIONS);
        let rack = |first| pool.network.boxes.iter().skip(first).step_by(3);
        story.tell(&[Put]).await?;
        rack(0).for_each(|it| it.lose_power(&pool.world));
        story.tell(&[Wait(12_000), Put]).await?;
        rack(1).for_each(|it| it.lose_power(&pool.world));
        rack(0).for_each(|it| it.boot(&pool.world));
        story.tell(&[Served]).await
    });
}

#[test]
fn a_rack_that_was_given_up_stands_in_for_another_when_it_returns() {
    exchange_racks(4);
}

/// docs/known-issues.md. Only four boxes can vote here, and the one that is out gives way to make the number odd.
#[test]
#[should_panic(expected = "at 0, Served")]
fn a_rack_that_has_lost_its_vote_stands_in_for_another() {
    exchange_racks(1);
}

#[test]
fn a_box_is_replaced_beside_a_dead_witness() {
    let adjust = |recipe: &mut Recipe| {
        three(recipe);
        (recipe.spares, recipe.racks, recipe.mender.rebuild_after) = (1, 0, ms(1000));
    };
    play_on_seeds(3, adjust, async |pool, caller| {
        let story = Story::new(pool, caller, Replica::POSITIONS);
        story.tell(&[Put, Down(WITNESS)]).await?;
        ask(pool, Wish::Add { address: story.the(SPARE).address.clone(), rack: String::new() }).await?;
        story.tell(&[Wait(8000), Drain(OLD), Await(|map| map.members().count() == 3), Served]).await?;
        // It has the third place in each list, and is of use again once it is back.
        let has_three = Await(|map| map.members().all(|it| it.1.witnesses.all().len() == 3));
        story.tell(&[has_three, Up(WITNESS), Wait(5000), Down(THIRD), Restart(LAGGING), Served]).await
    });
}

/// With two, a machine that is restored with its memory would pass by a witness that has no recent note.
#[test]
fn no_death_leaves_a_list_with_two_witnesses() {
    let adjust = |recipe: &mut Recipe| {
        bare(recipe);
        (recipe.boxes, recipe.racks, recipe.mender.rebuild_after) = (4, 0, ms(1000));
    };
    play_on_seeds(2, adjust, async |pool, _| {
        let found = lengths(&*lose_a_box(pool).await?, 0);
        require(found == [3; 3], &format!("the lists have {found:?} witnesses"))
    });
}

/// The newcomer would have no note, and then neither box could pass after the loss of the third.
#[test]
fn a_witness_that_is_drained_stays_until_its_successor_has_notes() {
    let adjust = |recipe: &mut Recipe| {
        three(recipe);
        recipe.spares = 1;
    };
    play_on_seeds(3, adjust, async |pool, caller| {
        let story = Story::new(pool, caller, Replica::POSITIONS);
        story.tell(&[Put, AddWitness(SPARE), Down(SPARE), Wait(2000), Drain(WITNESS), Wait(6000)]).await?;
        story.tell(&[Down(THIRD), Served, Up(SPARE | THIRD), Await(|map| map.witness_boxes.len() == 1)]).await
    });
}

fn witnesses_of_old(map: &Map) -> protocol::Witnesses {
    let old = map.partitions[0].site(Replica::A).and_then(|site| map.member(site.box_id));
    old.map(|member| member.witnesses).unwrap_or_default()
}

/// Menders die before they have settled a new series. The box goes back with its memory while that list is out, so the series is
/// settled with another. After a write, the box returns to the disk that those menders had left.
fn change_the_list_of_a_new_series(comeback: Event) {
    let adjust = |recipe: &mut Recipe| {
        three(recipe);
        (recipe.racks, recipe.more_witness_boxes, recipe.spares) = (0, 4, 1);
    };
    play_on_seeds(3, adjust, async move |pool, caller| {
        let story = Story::new(pool, caller, Replica::POSITIONS);
        story.tell(&[Put, Wait(500), KillMender, Restart(OLD)]).await?;
        trust(pool, story.the(OLD));
        for death in 0..32 {
            let (old, raises) = (story.the(OLD).clone(), Cell::new(0));
            let dies = upon(pool, move |pool, access, place| {
                raises.update(|it| {
                    it + u32::from(Rc::ptr_eq(access.target, &old) && raises_notch(access, place))
                });
                (raises.get() == 1)
                    .then(|| access.sender.pause_until(pool.world.now() + ms(60_000)))
                    .is_some()
            });
            story.tell(&[StartMender]).await?;
            dies.await?;
            story.tell(&[Wait(100), KillMender, Shelve(if death == 0 { OLD } else { 0 })]).await?;
        }
        require(
            pool.map().is_some_and(|map| witnesses_of_old(&map).is_new()),
            "the series is settled too early",
        )?;
        let is_settled = Await(|map| witnesses_of_old(map).is_settled() && is_all_active(map));
        story.tell(&[Down(WITNESS), Wake(OLD), StartMender, is_settled]).await?;
        story
            .tell(&[comeback, Await(|map| witnesses_of_old(map).all().len() == 5), is_settled, Wait(500)])
            .await?;
        story.tell(&[Cut(LAGGING, 3000), Reset(LAGGING), Wait(2000), Put, Lags]).await?;
        story.tell(&[KillServers, GoBack, Judge]).await
    });
}

#[test]
fn an_image_from_before_a_new_series_changed_its_list_is_not_believed() {
    change_the_list_of_a_new_series(Empty(WITNESS));
}

#[test]
fn the_first_witnesses_of_a_new_series_can_join_its_list_again() {
    change_the_list_of_a_new_series(Up(WITNESS));
}

/// Of the idle box's three witnesses, one has a new file and one is dead.
#[test]
fn a_replica_is_rebuilt_on_a_box_that_returns_to_too_few_notes() {
    let adjust = |recipe: &mut Recipe| {
        bare(recipe);
        (recipe.boxes, recipe.racks, recipe.more_witness_boxes) = (4, 0, 1);
        recipe.mender.rebuild_after = ms(1000);
    };
    play_on_seeds(3, adjust, async |pool, caller| {
        let (story, map) =
            (Story::new(pool, caller, Replica::POSITIONS), pool.map().ok_or("there is no map")?);
        let list = map.member(id(idle_box(&map)?)).ok_or("it is no member")?.witnesses.all();
        let victim = list.iter().next().ok_or("it has no witness")?;
        story.tell(&[Put, Down(REST), Wait(3000), Empty(WITNESS), Wait(8000)]).await?;
        pool.network.boxes[victim.index()].lose_power(&pool.world);
        story.tell(&[Up(REST)]).await?;
        let is_rebuilt =
            || pool.map().is_some_and(|map| map.replicas_on(victim).count() == 0 && is_all_active(&map));
        pool.eventually(ms(10_000), async || require(is_rebuilt(), "the replica is not rebuilt")).await?;
        story.tell(&[Served]).await
    });
}

stories! {
    /// The box that is out still lists it, and cannot pass without it once another has lost its notes.
    a_witness_that_is_drained_stays_for_an_absent_box_though_it_restarts(|recipe| {
        three(recipe);
        recipe.spares = 1;
    }):
        Put, Down(THIRD), AddWitness(SPARE), Wait(2000), Drain(WITNESS), Wait(6000),
        Down(WITNESS), Wait(2000), Up(WITNESS), Wait(2000), Empty(LAGGING), Up(THIRD), Served, Recovers;
}
