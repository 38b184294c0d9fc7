//! Checks, notes and formats that are cut short, or meet a box that hangs.

use fabric::wire::lease_address;
use layout::Scratch;

use super::*;
use crate::machine::{Hang, Medium};

stories! {
    /// docs/known-issues.md. The empty box had the only notes that could have exposed either of the others.
    #[should_panic(expected = "at 5, Served")]
    a_bare_pool_heals_after_a_power_loss_that_empties_one_disk(bare):
        Put, Wait(3000), Down(!0), Empty(THIRD), Up(!0), Served;
    /// A report and both scrubs may each begin a repair.
    a_bucket_that_is_reported_and_scrubbed_at_once_is_repaired(one_partition):
        Put, Wait(100), KillMender, Do(spoil_and_report), StartMender, Put, Recovers;
    /// The third box has no room for a copy, so only the commit note can show the state safe.
    a_write_is_read_from_one_holder_though_its_writer_died_with_the_answer(three):
        KillMender, CutFromWriter(LAGGING, 60_000), Wait(2000), Put, KillServers, HireWriter, Do(fill_lagging), Reset(OLD),
        Down(OLD), Got;
    /// The command waits so long for the third box that a grace ends its leases on the others.
    a_disk_is_trusted_while_the_third_hangs(bare):
        Put, Do(hang_third), Wait(2000), Restart(OLD), Wait(3000), Trust(OLD), Served;
}

fn hang_third(story: &Story) {
    story.the(THIRD).hang.set(Hang { until: fabric::Time::MAX, spares_clean_bytes: false });
}

fn go_back_unbroken(story: &Story) {
    let model = story.the(OLD);
    model.medium.replace(Medium::new(story.shelve(model, Vec::new()).expect("an image has been shelved")));
    wipe_note_copies(model);
    story.pool.auditor.one_lost.set(true);
}

fn spoil_and_report(story: &Story) {
    spoil_head(&story.pool, story.the(OLD), Bucket::default());
    story.pool.network.boxes.iter().for_each(|model| report_damage(model, Bucket::default()));
}

fn fill_lagging(story: &Story) {
    hog(&story.pool, &story.writer(), story.the(LAGGING), |_| false);
}

/// The mender's session ends after it has closed an old disk, and before it has revoked the leases there.
#[test]
fn no_lease_outlives_a_format() {
    play_on(three, async |pool, caller| {
        let story = Story::new(pool, caller.clone(), Replica::POSITIONS);
        story.tell(&[Put, Shelve(OLD), Wait(5000)]).await?;
        let (old, era) = (story.the(OLD).clone(), caller.server.node().era());
        let pass = era.map.find(&old.address).and_then(|box_id| era.lease(box_id)).ok_or("no lease")?.pass;
        // Neither a sweep nor the server itself ends the lease.
        kill_all(pool, Role::Meta);
        story.tell(&[KillServers, Wake(OLD)]).await?;
        upon(pool, |pool, access, _| {
            let shown = Scratch::of(access.target.greeting()).shown;
            let shuts = matches!(access.verb, Verb::Write { address, bytes, .. } if address == shown && bytes == [0; 8]);
            shuts.then(|| access.sender.pause_until(pool.world.now() + ms(60_000))).is_some()
        })
        .await?;
        let is_leased = || old.word(lease_address(pass.slot)) == pass.key;
        require(is_leased(), "the lease has ended early, so the script shows nothing")?;
        let formatted = old.clone();
        let formats = upon(pool, move |pool, access, _| {
            let strikes = Rc::ptr_eq(access.target, &formatted) && writes_nameplate(access);
            strikes.then(|| access.sender.pause_until(pool.world.now() + ms(100))).is_some()
        });
        story.tell(&[Wait(10), KillMender, StartMender]).await.and(formats.await)?;
        require(!is_leased(), "a server keeps its lease through a format")
    });
}

/// It comes into reach with each new connection, and its note never arrives.
#[test]
fn a_witness_whose_disk_hangs_fails_no_call_of_a_bare_pool() {
    play_on(bare, async |pool, caller| {
        let story = Story::new(pool, caller, Replica::POSITIONS);
        story.tell(&[Put, Do(hang_third), Wait(2000), HireWriter, Wait(2000)]).await?;
        story.tell(&[Put, Wait(20)].repeat(100)).await
    });
}

/// No connection breaks, and the get comes before anybody checks the box again.
#[test]
fn a_box_that_goes_back_under_its_connections_costs_no_answer() {
    play_on(three, async |pool, writer| {
        let (story, reader) = (Story::new(pool, writer.clone(), Replica::POSITIONS), new_server(pool).await?);
        assert_eq!(writer.server.put("seat", "old").await, Ok(()));
        story.tell(&[KillMender, Wait(100), CutFromWriter(LAGGING, 60_000), Wait(2000), Shelve(OLD)]).await?;
        assert_eq!(writer.server.put("seat", "new").await, Ok(()));
        story.tell(&[Down(THIRD), Do(go_back_unbroken)]).await?;
        let found = reader.server.get("seat").await.map(|item| item.map(|it| it.value));
        require(found != Ok(Some("old".into())), &format!("a get finds {found:?}"))
    });
}

/// The reader has never seen the notch that is lost. So it would raise the old one, and find that noted.
#[test]
fn a_write_builds_on_no_box_that_has_gone_back_under_its_connections() {
    for lost_puts in [1, 3] {
        play_on(three, async move |pool, writer| {
            let (story, other) =
                (Story::new(pool, writer.clone(), Replica::POSITIONS), new_server(pool).await?);
            let add = async |caller: &Caller| caller.server.increment("sold", 1, 0..=9).await;
            story.tell(&[KillMender, Wait(100), CutFromWriter(LAGGING, 60_000), Wait(2000)]).await?;
            require(add(&writer).await == Ok(client::Increment::Done(1)), "the first sale fails")?;
            require(other.server.put("sold", "1").await.is_ok(), "the replica that lags gets nothing")?;
            story.tell(&[Wait(20), Shelve(OLD)]).await?;
            for sold in 2..2 + lost_puts {
                require(add(&writer).await == Ok(client::Increment::Done(sold)), "a sale fails")?;
            }
            story.tell(&[Down(THIRD), Do(go_back_unbroken)]).await?;
            let sold = add(&other).await;
            require(sold != Ok(client::Increment::Done(2)), "a seat is sold twice")
        });
    }
}

/// A write has checked both boxes, and then sleeps from before the image is taken until the box has gone back to it.
fn play_sleeper(lost_puts: i64) {
    let adjust = |recipe: &mut Recipe| {
        three(recipe);
        (recipe.client.timing.step_limit, recipe.client.timing.release_after) = (ms(500), ms(60_000));
    };
    play_on(adjust, async move |pool, writer| {
        let (story, sleeper) =
            (Story::new(pool, writer.clone(), Replica::POSITIONS), new_server(pool).await?);
        let add = async |caller: &Caller| caller.server.increment("sold", 1, 0..=9).await;
        kill_all(pool, Role::Meta);
        pool.network.cut(Some(sleeper.process.clone()), Some(story.the(THIRD).process()), ms(600_000));
        story.tell(&[KillMender, Wait(100), CutFromWriter(LAGGING, 60_000), Wait(2000)]).await?;
        // Each has turned the pages that its connections need.
        for caller in [&writer, &sleeper, &writer, &sleeper] {
            require(caller.server.put("sold", "1").await.is_ok(), "a put fails")?;
        }
        pool.world.sleep(ms(20)).await;
        let process = sleeper.process.clone();
        let asleep = upon(pool, move |pool, access, place| {
            // It reads the value once both boxes have passed.
            let strikes = matches!(place, Place::Heap { .. }) && Rc::ptr_eq(access.sender, &process);
            strikes.then(|| process.pause_until(pool.world.now() + ms(100))).is_some()
        });
        let meanwhile = async {
            asleep.await?;
            story.tell(&[Wait(5), Shelve(OLD)]).await?;
            for sold in 2..2 + lost_puts {
                require(add(&writer).await == Ok(client::Increment::Done(sold)), "a sale fails")?;
            }
            story.tell(&[Down(THIRD), Do(go_back_unbroken)]).await
        };
        let (staged, sold) = futures::join!(meanwhile, add(&sleeper));
        staged.and(require(sold != Ok(client::Increment::Done(2)), "a seat is sold twice"))
    });
}

#[test]
fn a_sleeper_secures_nothing_on_a_box_that_has_gone_back() {
    play_sleeper(3);
}

/// docs/known-issues.md. The sleeper raises the notch to just where the lost write had.
#[test]
#[should_panic(expected = "a seat is sold twice")]
fn a_sleeper_hides_no_single_write_that_a_box_has_lost_with_its_memory() {
    play_sleeper(1);
}

/// A witness hangs, so the round that secures what a get has found is still open when the lease ends.
#[test]
fn a_get_ends_by_its_deadline_though_a_lease_ends_while_it_is_secured() {
    let adjust = |recipe: &mut Recipe| {
        three(recipe);
        (recipe.client.timing.step_limit, recipe.client.timing.hang_up_after) = (ms(1500), ms(1500));
    };
    play_on(adjust, async |pool, writer| {
        let (story, reader) = (Story::new(pool, writer, Replica::POSITIONS), new_server(pool).await?);
        story.tell(&[KillMender, Down(THIRD), Wait(3000), Put]).await?;
        done(put(pool, &reader, 0).await)?;
        story.tell(&[DieAt(LAGGING, swaps_head), Stall(WITNESS, 5000)]).await?;
        let began = pool.world.now();
        futures::join!(get(pool, &reader, 0), story.tell(&[Wait(50), Reset(OLD | LAGGING)])).1?;
        let took = pool.world.now() - began;
        require(took <= ms(600), &format!("a get takes {took:?}"))
    });
}

#[test]
fn commit_notes_are_durable_when_their_write_is_answered() {
    play_on(three, async |pool, writer| {
        let story = Story::new(pool, writer, Replica::POSITIONS);
        story.tell(&[KillMender, Down(THIRD), Wait(2000)]).await?;
        let map = pool.map().ok_or("there is no map")?;
        for (who, replica) in [(OLD, Replica::A), (LAGGING, Replica::B)].repeat(3) {
            story.tell(&[Put]).await?;
            let note = pool.plan.note(map.partitions[0].site(replica).ok_or("no site")?.array, 0);
            let medium = story.the(who).medium.borrow();
            require(
                medium.is_durable(note as usize..note as usize + layout::NOTE_BYTES),
                "a power loss would undo a note",
            )?;
        }
        Ok(())
    });
}

/// A look at a box then takes several seconds. No lease would last that long beside a meta that sweeps every 10 ms.
const MOVE_OPERATOR_AWAY: Event = Do(|story| {
    kill_all(&story.pool, Role::Meta);
    super::super::slow::move_away(&story.pool, "operator", ms(700));
});

stories! {
    a_disk_is_trusted_from_afar(bare):
        Put, Down(THIRD), Wait(2000), Restart(OLD), Wait(3000), MOVE_OPERATOR_AWAY, Trust(OLD), Served;
}

#[test]
fn a_map_is_recovered_from_afar() {
    play_on_seeds(2, three, async |pool, caller| {
        let story = Story::new(pool, caller, Replica::POSITIONS);
        story
            .tell(&[Put, Wait(2000), KillMender, Down(THIRD), Restart(OLD | LAGGING), MOVE_OPERATOR_AWAY])
            .await?;
        for address in layout::Label::place(pool.recipe.region_bytes).addresses {
            flip_two_bits(story.the(OLD), address + 20);
        }
        let lost = [story.the(THIRD).address.clone()];
        mender::admin::recover_map(pool.operator(), &pool.addresses(), &lost)
            .await
            .map_err(|it| it.to_string())?;
        story.tell(&[StartMender, Served]).await
    });
}
