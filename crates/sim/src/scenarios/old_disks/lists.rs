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

#[test]
fn a_dead_box_leaves_the_lists_until_it_is_back() {
    let adjust = |recipe: &mut Recipe| {
        three(recipe);
        (recipe.boxes, recipe.racks, recipe.mender.rebuild_after) = (6, 3, ms(1000));
        (recipe.geometry.partitions, recipe.geometry.arrays) = (4, 4);
    };
    play_on_seeds(3, adjust, async |pool, _| {
        let map = lose_a_box(pool).await?;
        let listing = map.members_that(|_, member| member.witnesses.all().contains(id(0)));
        require(
            listing.is_empty() && lengths(&map, 0) == [3; 5],
            &format!("the lists are those of {map:?}"),
        )?;
        pool.network.boxes[0].boot(&pool.world);
        let is_back = async || {
            let found = pool.map().map(|map| lengths(&map, 0));
            require(found == Some(vec![5; 5]), &format!("the lists have {found:?} witnesses"))
        };
        pool.eventually(ms(10_000), is_back).await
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
