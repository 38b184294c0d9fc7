//! A call meets the write of a server that has stopped. Commit notes would hide the want of most of these rules from a
//! history with one fault, so the scripts look at the boxes.

use protocol::Rank;

use super::*;

impl Race {
    /// In the order of the boxes.
    fn ranks(&self) -> [Option<Rank>; 3] {
        self.boxes.each_ref().map(|model| Some(header_on(&self.pool, model, self.bucket)?.state.rank))
    }

    /// The sleeper's write gets as far as one of the boxes, and `story` goes on from there.
    async fn after_write_to(
        &self,
        index: usize,
        story: impl Future<Output = Result<(), String>>,
    ) -> Result<(), String> {
        self.pool.world.sleep(ms(20)).await;
        let sleeper = self.sleeper.process.clone();
        let meanwhile = async {
            self.at_swap(&self.sleeper, index, move |pool| Race::isolate(pool, &sleeper)).await?;
            self.pool.world.sleep(ms(5)).await;
            story.await
        };
        futures::join!(meanwhile, self.add(&self.sleeper, 20)).0
    }

    fn has_one_rank_from(&self, index: usize) -> Result<(), String> {
        let ranks = self.ranks();
        let top = ranks.into_iter().max().flatten();
        require(ranks[index..].iter().all(|&it| it == top), &format!("a call has answered beside {ranks:?}"))
    }
}

#[test]
fn a_get_brings_the_second_follower_along() {
    Race::play(async |race| {
        let [reader] = race.others().await?;
        let read = async { done(get(&race.pool, &reader, 1).await).and(race.has_one_rank_from(0)) };
        race.after_write_to(1, read).await
    });
}

#[test]
fn a_write_brings_the_second_follower_along_before_its_swap() {
    Race::play(async |race| {
        let [writer] = race.others().await?;
        let watch = async {
            race.sleeps_after_proposing(&writer, 100).await?;
            let [_, first, second] = race.ranks();
            require(first == second, "a write builds on a state that the second follower lacks")
        };
        let write = async {
            let (watched, written) = futures::join!(watch, race.add(&writer, 1));
            watched.and(done(written))
        };
        race.after_write_to(1, write).await
    });
}

#[test]
fn a_get_brings_along_a_follower_that_revokes_its_lease_meanwhile() {
    Race::play(async |race| {
        let [reader] = race.others().await?;
        let revoke = race.revoker(&reader, 2);
        let read = async {
            let (revoked, found) =
                futures::join!(race.at_swap(&reader, 1, move |_| revoke()), get(&race.pool, &reader, 1));
            revoked.and(done(found)).and(race.has_one_rank_from(0))
        };
        race.after_write_to(0, read).await
    });
}

#[test]
fn a_get_brings_along_a_follower_on_which_its_lease_is_new() {
    Race::play(async |race| {
        let [reader] = race.others().await?;
        let read = async {
            race.revoker(&reader, 2)();
            done(get(&race.pool, &reader, 1).await).and(race.has_one_rank_from(0))
        };
        race.after_write_to(1, read).await
    });
}

/// The sleeper misses the first follower, and the reader the primary.
#[test]
fn a_get_that_finds_one_holder_changes_no_view() {
    let adjust = |recipe: &mut Recipe| recipe.has_witness_boxes = true;
    Race::play_on(adjust, async move |race| {
        let [reader] = race.others().await?;
        race.cut(&race.sleeper, 1);
        race.cut(&reader, 0);
        race.pool.world.sleep(ms(2000)).await;
        let read = async { done(get(&race.pool, &reader, 1).await).and(race.has_one_rank_from(0)) };
        race.after_write_to(2, read).await
    });
}

/// A reader that misses the first follower commits the sleeper's state, and the rival builds on it.
#[test]
fn a_follower_gets_the_vouchers_of_a_state_that_it_skips() {
    Race::play(async |race| {
        let (pool, [_, first, second], [reader]) = (&race.pool, &race.boxes, race.others().await?);
        race.cut(&reader, 1);
        pool.world.sleep(ms(2000)).await;
        let overtake = async {
            done(get(pool, &reader, 1).await)?;
            let skipped = header_on(pool, second, race.bucket).ok_or("no record")?.state.mark();
            done(race.add(&race.rival, 10).await)?;
            let box_id = pool.map().and_then(|map| map.find(&first.address)).ok_or("no member")?;
            let roll = layout::Scratch::of(first.greeting()).roll;
            let mut vouchers = roll.vouchers(&pool.plan.geometry, box_id, race.bucket, skipped);
            require(vouchers.any(|(address, word)| first.word(address) == word), "it has no voucher")
        };
        race.after_write_to(0, overtake).await
    });
}
