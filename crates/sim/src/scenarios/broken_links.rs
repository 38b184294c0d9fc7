//! Links that break for a moment, beside one damaged copy.

use super::salvage::boxes_of;
use super::*;

/// The call's first steps hear nobody, and the next may meet the damage. The other two copies are sound.
#[test]
fn a_call_that_has_waited_for_its_links_goes_around_one_damaged_copy() {
    for (damaged, writes) in (0..3).flat_map(|position| [(position, false), (position, true)]) {
        play(async move |pool, caller| {
            let (bucket, ..) = lone_key(pool, &caller).await;
            let model = boxes_of(pool, &caller, bucket).await[damaged].clone();
            let slot = slot_on(pool, &model, bucket);
            let record = pool.anatomy(&model).reach(bucket, model.word(slot)).next().ok_or("no record")?;
            pool.auditor.damaged.borrow_mut().push(model.address.clone());
            flip_two_bits(&model, record.address);
            let server = pool.with_role(Role::Server)[0].process.clone();
            pool.network.reset(ms(0), |from, _| Rc::ptr_eq(from, &server));
            pool.network.cut(Some(server), None, pool.world.now() + ms(100));
            done(pool.workload.call(&caller, if writes { INCREMENT } else { Request::Get { key: 0 } }).await)
        });
    }
}
