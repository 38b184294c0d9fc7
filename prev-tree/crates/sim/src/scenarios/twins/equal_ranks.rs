//! Each follower has another twin, so their slots look as if all three boxes had one state. Then the second drops out.

use replica::{Retry, Step, register};

use super::*;

impl Race {
    /// The sleeper dies with its twin on the first follower. The rival's is acknowledged on the second.
    async fn leave_a_twin_on_each_follower(&self) -> Result<(), String> {
        let (go_back, sleeper) = (self.remember_slot().await, self.sleeper.process.clone());
        let meanwhile = async {
            self.at_swap(&self.sleeper, 1, move |pool| Race::isolate(pool, &sleeper)).await?;
            go_back();
            self.cut(&self.rival, 1);
            done(self.add(&self.rival, 10).await)
        };
        futures::join!(meanwhile, self.add(&self.sleeper, 20)).0
    }
}

#[test]
fn a_get_that_has_heard_a_twin_on_each_follower_never_answers_from_the_first() {
    Race::play(async |race| {
        let [reader] = race.others().await?;
        race.leave_a_twin_on_each_follower().await?;
        done(get(&race.pool, &reader, 1).await)?;
        race.cut(&reader, 2);
        get(&race.pool, &reader, 1).await;
        Ok(())
    });
}

#[test]
fn a_step_that_loses_the_second_follower_after_its_slot_confirms_no_other_twin() {
    Race::play(async |race| {
        let [reader] = race.others().await?;
        let (_, [_, second]) = roles(&reader, race.bucket).await;
        race.leave_a_twin_on_each_follower().await?;
        let acknowledged =
            header_on(&race.pool, &race.boxes[2], race.bucket).ok_or("no record")?.state.entries;
        let has_hung_up = Cell::new(false);
        let read = async |step: &Step| {
            let committed = register::read(step, &Default::default(), 0, &mut None).await?;
            if !has_hung_up.replace(true) {
                step.route(second)?.lease.link.close();
            }
            let (_, record) = step.record_at(committed.rank(), false).await?;
            committed.confirm(step).await.map(|()| record.header.state.entries.clone())
        };
        let found = Retry::mending(reader.server.node(), race.bucket, ms(600)).run(read).await;
        require(found.ok().is_none_or(|it| it == acknowledged), "the twin that has lost is confirmed")
    });
}

/// The rival's writes are acknowledged. The sleeper's copy then finds the second follower at its rank or past it, and gets no
/// further answer from that box.
#[test]
fn no_twin_is_acknowledged_by_the_rank_alone_of_the_second_follower() {
    for increments in [1, 2] {
        Race::play(async move |race| {
            let ([reader], sleeper) = (race.others().await?, race.sleeper.process.clone());
            let (go_back, second) = (race.remember_slot().await, race.boxes[2].process());
            let overtake = async {
                race.falls_asleep(true).await?;
                go_back();
                race.cut(&race.rival, 1);
                for _ in 0..increments {
                    done(race.add(&race.rival, 10).await)?;
                }
                let cut = move |pool: &Pool| {
                    pool.network.cut(Some(sleeper.clone()), Some(second.clone()), ms(600_000))
                };
                race.at_swap(&race.sleeper, 2, cut).await
            };
            futures::join!(overtake, race.add(&race.sleeper, 25)).0?;
            race.reads_and_counts_on(&reader).await
        });
    }
}
