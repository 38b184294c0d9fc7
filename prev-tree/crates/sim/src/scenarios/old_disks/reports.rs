//! `status` says of the keys what a server finds.

use mender::admin::{self, BoxState, Status};

use super::*;

pub async fn status_shows(pool: &Pool, wanted: impl Fn(&Status) -> bool) -> Result<(), String> {
    let look = async || {
        let status = admin::status(pool.operator(), &pool.addresses()).await.map_err(|it| it.to_string())?;
        require(wanted(&status), &format!("status says {status:?}"))
    };
    pool.eventually(ms(10_000), look).await
}

/// No mender runs, so a witness that has lost its disk gets no notes.
#[test]
fn status_counts_the_keys_that_a_witness_costs() {
    for (loss, state) in [(Down(WITNESS), BoxState::Unreachable), (Empty(WITNESS), BoxState::Blank)] {
        play_on_seeds(3, three, async move |pool, caller| {
            let story = Story::new(pool, caller, Replica::POSITIONS);
            story.tell(&[Put, KillMender, loss]).await?;
            status_shows(pool, |it| {
                (it.is_whole, it.healthy, it.partitions_fragile, it.witness_boxes[0].state)
                    == (true, false, 1, state)
            })
            .await?;
            story.tell(&[Served, Down(THIRD)]).await?;
            status_shows(pool, |it| (it.partitions_at_risk, it.partitions_down) == (0, 1)).await?;
            story.tell(&[Up(THIRD | WITNESS), StartMender]).await?;
            status_shows(pool, |it| it.healthy).await?;
            story.tell(&[KillMender, Down(THIRD), Served]).await?;
            status_shows(pool, |it| (it.partitions_at_risk, it.partitions_down) == (1, 0)).await
        });
    }
}

/// It is open, and has its boot id.
#[test]
fn status_does_not_count_a_machine_that_is_restored_with_its_memory() {
    play_on_seeds(3, three, async |pool, caller| {
        let story = Story::new(pool, caller, Replica::POSITIONS);
        story.tell(&[Put, Wait(500), Shelve(OLD), Wait(5000), KillMender, KillServers, Wake(OLD)]).await?;
        status_shows(pool, |it| !it.healthy && it.partitions_at_risk == 1).await
    });
}

#[test]
fn status_asks_for_a_witness_in_place_of_a_dead_box() {
    let adjust = |recipe: &mut Recipe| {
        three(recipe);
        (recipe.boxes, recipe.racks, recipe.spares, recipe.mender.rebuild_after) = (6, 3, 1, ms(1000));
    };
    play_on_seeds(3, adjust, async |pool, caller| {
        let (story, models) = (Story::new(pool, caller, Replica::POSITIONS), &pool.network.boxes);
        story.tell(&[Put]).await?;
        models[0].lose_power(&pool.world);
        status_shows(pool, |it| it.is_whole && it.lacks_witnesses && it.partitions_fragile == 1).await?;
        story.tell(&[AddWitness(SPARE)]).await?;
        status_shows(pool, |it| it.healthy && !it.lacks_witnesses && it.lists_to_change == 0).await?;
        [1, 4].into_iter().for_each(|index| models[index].lose_power(&pool.world));
        story.tell(&[Served]).await
    });
}

/// Two of its three witnesses have lost their disks, and so their votes.
#[test]
fn status_names_a_box_without_replicas_whose_vote_is_in_doubt() {
    let adjust = |recipe: &mut Recipe| {
        bare(recipe);
        (recipe.boxes, recipe.racks) = (5, 0);
    };
    play_on_seeds(2, adjust, async |pool, _| {
        let (map, models) = (pool.map().ok_or("there is no map")?, &pool.network.boxes);
        let idle = idle_box(&map)?;
        kill_all(pool, Role::Mender);
        for witness in map.member(id(idle)).ok_or("it is no member")?.witnesses.all().iter().take(2) {
            roll_back(pool, &models[witness.index()], empty_disk(pool));
            models[witness.index()].boot(&pool.world);
        }
        let said = admin::doubted_disks(&*pool.operator(), &pool.addresses()).await.concat();
        require(
            said.contains(&format!("trust-disk {}", models[idle].address)),
            &format!("status says: {said}"),
        )
    });
}
