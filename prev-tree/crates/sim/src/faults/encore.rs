//! One fault after another, once the storm is over: a box is damaged all over, `check` comes to count no damage, and then
//! another box loses its disk. That is within the promises, so whatever the scrub and `check` overlook shows as a lost bucket.

use std::rc::Rc;

use history::{Key, Request};

use super::Saboteur;
use crate::anatomy::Organ::*;
use crate::endings::{RECOVERY_LIMIT, any_caller, counts_no_damage, is_healthy, start_patient_meta};
use crate::machine::ModelBox;
use crate::recipe::ms;

const ONE_IN: usize = 4;
const WORDS_MAX: usize = 40;

impl Saboteur {
    /// For a pool that is healthy. Returns whether a box has lost its disk.
    pub async fn play_encore(&self) -> bool {
        let (pool, dice) = (&self.pool, self.dice());
        self.review_loss();
        // `check` speaks for buckets, and not for what vouches for a whole box.
        let is_open = self.loss.borrow().is_some() || pool.auditor.has_damaged_labels();
        if !dice.one_in(ONE_IN) || is_open || pool.recipe.mishandles_sectors {
            return false;
        }
        let founders = &pool.network.boxes[..pool.recipe.boxes];
        self.leave_notes(dice.pick(founders)).await;
        let damaged = self.loser().unwrap_or_else(|| dice.pick(founders));
        for _ in 0..dice.within(1..=WORDS_MAX) {
            let organ = dice.pick(&[Head, Summary, Header, Record, CommitNote, CommitNote, CommitNote]);
            self.damage(&damaged, organ, false);
        }
        start_patient_meta(pool);
        let is_cleared = async || counts_no_damage(pool).await.and(is_healthy(pool).await);
        // A box may lack the room for a repair. The rest of the run judges that.
        if pool.eventually(RECOVERY_LIMIT, is_cleared).await.is_err() {
            return false;
        }
        self.is_cleared.set(true);
        let others = Vec::from_iter(founders.iter().filter(|it| it.address != damaged.address));
        self.replace_disk(dice.pick(&others), vec![0; pool.recipe.region_bytes as usize], false);
        pool.count("boxes lost after a check", 1);
        self.calm().await;
        true
    }

    /// Writes that do without a box leave commit notes on the others.
    async fn leave_notes(&self, late: Rc<ModelBox>) {
        let pool = &self.pool;
        let Ok(caller) = any_caller(pool) else { return };
        late.process().pause_until(pool.world.now() + ms(100));
        let put = |key| {
            let request = Request::Put { key, value: pool.workload.fresh_value(), expires_at_ms: None };
            pool.workload.call(&caller, request)
        };
        futures::future::join_all((0..pool.recipe.mix.keys as Key).map(put)).await;
        pool.world.sleep(ms(100)).await;
    }
}
