//! A box has been formatted and filled again, and an image from before that is written over it while it runs. No connection
//! breaks, as on a box behind an RDMA card, so only the mender can tell.

use super::*;
use crate::machine::Medium;

/// The image lands between two ticks, or just before one of a tick's two writes of the nameplate.
#[test]
fn a_disk_from_before_a_refill_is_not_given_a_new_notch() {
    for nameplates_before in 0..3 {
        play_on_seeds(3, three, async move |pool, caller| {
            let story = Story::new(pool, caller, Replica::POSITIONS);
            story.tell(&[Put, Wait(500)]).await?;
            let (model, image) = (story.the(OLD).clone(), image_of(story.the(OLD)));
            let is_refilled = |map: &Map| {
                is_all_active(map)
                    && map.members().any(|(_, it)| it.formatted.0 > 1)
                    && map.members().all(|(_, it)| it.witnesses.is_settled())
            };
            story.tell(&[Empty(OLD), Await(is_refilled), Wait(3000)]).await?;
            let member = |pool: &Pool| {
                let map = pool.map().expect("a box shows a map");
                map.find(&model.address).and_then(|it| map.member(it)).expect("it is a member").clone()
            };
            let (formatted, target, written) = (member(pool).formatted, model.clone(), Cell::new(0));
            upon(pool, move |pool, access, _| {
                let is_aimed = Rc::ptr_eq(access.target, &target);
                let is_due =
                    written.get() == 2 || (writes_nameplate(access) && written.get() == nameplates_before);
                written.update(|count| count + u32::from(is_aimed && writes_nameplate(access)));
                if is_aimed && is_due {
                    target.medium.replace(Medium::new(image.clone()));
                    pool.auditor.one_lost.set(true);
                    pool.auditor.damaged.borrow_mut().push(target.address.clone());
                }
                is_aimed && is_due
            })
            .await?;
            let is_formatted =
                async || require(member(pool).formatted > formatted, "the old disk is believed");
            pool.eventually(ms(10_000), is_formatted).await?;
            story.tell(&[Recovers]).await
        });
    }
}
