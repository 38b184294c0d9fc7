//! A server has died before an export, and left a write on its primary alone. That box is late for somebody after the cut.

use layout::SLOT_BYTES;

use super::*;

/// Sixteen keys have 1. A put of 2 to the one that an export reads last lies on its primary.
struct OpenPut {
    first: String,
    last: String,
    primary: Rc<ModelBox>,
}

impl OpenPut {
    async fn leave(pool: &Rc<Pool>, caller: &Caller) -> Result<OpenPut, String> {
        kill_all(pool, Role::Mender);
        let bucket_of = |key: &String| pool.plan.geometry.locate(key.as_bytes()).0;
        let mut keys = Vec::from_iter((0..16).map(|it| format!("key{it}")));
        keys.sort_by_key(bucket_of);
        for key in &keys {
            said(caller.server.put(key.clone(), "1").await)?;
        }
        let (first, last) = (keys[0].clone(), keys[15].clone());
        let primary = box_of(pool, bucket_of(&last), roles(caller, bucket_of(&last)).await.0);
        let ((node, dying), key) = (another_server(pool).await?, last.clone());
        let asleep = pause_next_swapper(pool);
        pool.world.spawn(&node.process, Box::pin(async move { _ = dying.server.put(key, "2").await }));
        asleep.await?;
        pool.world.sleep(ms(100)).await;
        pool.kill(&node);
        Ok(OpenPut { first, last, primary })
    }

    /// The first key has 1 in that export, which shows that all later calls have come after its cut.
    async fn cut(&self, pool: &Rc<Pool>, caller: &Caller) -> Result<Export, String> {
        let export = Export::asleep(pool, ms(400)).await?;
        said(caller.server.put(self.first.clone(), "2").await).map(|()| export)
    }

    async fn read(&self, caller: &Caller) -> Result<Option<i64>, String> {
        Ok(said(caller.server.get(&self.last).await)?.map(|item| number(&item.value)))
    }
}

#[test]
fn an_export_holds_no_write_that_a_call_after_its_cut_has_missed() {
    for is_get in [true, false] {
        play_on(few_buckets, async move |pool, caller| {
            let open = OpenPut::leave(pool, &caller).await?;
            let export = open.cut(pool, &caller).await?;
            open.primary.process().pause_until(pool.world.now() + ms(60));
            let key = open.last.clone();
            let look = move |update: &mut Update| update.get(&key).map(|item| number(&item.value));
            let seen = if is_get {
                open.read(&caller).await?
            } else {
                said(caller.server.update([open.last.clone()], look).await)?
            };
            let held = export.succeeds(pool, &Traffic::default()).await?[&open.last];
            require(
                Some(held) <= seen,
                &format!("an export holds {held}, and a later call has seen {seen:?}"),
            )
        });
    }
}

/// The put does without the primary at first, loses a lease, and hears the primary in its next step.
#[test]
fn a_put_after_the_cut_is_not_absorbed_by_a_write_that_the_export_holds() {
    play_on(few_buckets, async |pool, caller| {
        let open = OpenPut::leave(pool, &caller).await?;
        let export = open.cut(pool, &caller).await?;
        open.primary.process().pause_until(pool.world.now() + ms(40));
        let (server, primary) = (caller.process.clone(), open.primary.clone());
        let held_up = upon(pool, move |pool, access, place| {
            let reads_record = matches!((access.verb, place), (Verb::Read { .. }, Place::Heap { .. }));
            let is_meant = Rc::ptr_eq(access.sender, &server) && !Rc::ptr_eq(access.target, &primary);
            let hold_up = || {
                server.pause_until(pool.world.now() + ms(60));
                pool.anatomy(access.target).revoke_servers();
            };
            (reads_record && is_meant).then(hold_up).is_some()
        });
        said(caller.server.put(open.last.clone(), "3").await).and(held_up.await)?;
        let seen = open.read(&caller).await?;
        let held = export.succeeds(pool, &Traffic::default()).await?[&open.last];
        require(
            (held, seen) != (2, Some(2)),
            "a write that the export holds has replaced a put after its cut",
        )
    });
}

/// The coordinator dies at each of its swaps. The export does without one key's primary at its first read there.
#[test]
fn an_export_is_not_torn_by_a_commit_that_lies_on_a_late_primary() {
    play_on(few_buckets, async |pool, caller| {
        kill_all(pool, Role::Mender);
        for filler in 0..40 {
            said(caller.server.put(format!("filler{filler}"), "0").await)?;
        }
        for (nth, key) in (1..=SWAPS - 5).flat_map(|nth| [(nth, 0), (nth, 1)]) {
            done(pool.workload.call(&caller, transfer(1, 0)).await)?;
            pool.world.sleep(ms(100)).await;
            let bucket = pool.plan.geometry.locate(&pool.workload.name(key)).0;
            let primary = box_of(pool, bucket, roles(&caller, bucket).await.0);
            pool.kill(&begin_and_sleep(pool, transfer(0, 1), nth, ms(1000)).await?);
            let export = Export::dawdle(pool, ms(10), ms(10)).await?;
            let (reader, slot) = (export.node.process.clone(), slot_on(pool, &primary, bucket));
            drop(upon(pool, move |pool, access, _| {
                let is_there = Rc::ptr_eq(access.sender, &reader) && Rc::ptr_eq(access.target, &primary);
                let strikes = is_there && access.verb.span() == (slot, SLOT_BYTES);
                strikes.then(|| primary.process().pause_until(pool.world.now() + ms(40))).is_some()
            }));
            let sum: i64 = export.succeeds(pool, &Traffic::default()).await?.values().sum();
            require(sum == 0, &format!("an export holds half of a transfer, and adds up to {sum}"))?;
        }
        Ok(())
    });
}

#[test]
fn an_export_beside_a_lost_box_writes_to_no_bucket() {
    play_on(few_buckets, async |pool, caller| {
        let open = OpenPut::leave(pool, &caller).await?;
        open.primary.lose_power(&pool.world);
        let swapped = upon(pool, |_, access, place| swaps_head(access, place));
        let contents = Export::begin(pool, ms(0)).await?.succeeds(pool, &Traffic::default()).await?;
        require(contents.values().eq(&[1; 16]), &format!("{contents:?}"))?;
        require(swapped.await.is_err(), "an export has swapped a head")
    });
}

#[test]
fn an_export_gives_way_to_a_get_that_has_no_room_to_end_a_view() {
    play_on(few_buckets, async |pool, caller| {
        let open = OpenPut::leave(pool, &caller).await?;
        let (_, reader) = another_server(pool).await?;
        kill_all(pool, Role::Meta);
        let export = Export::asleep(pool, ms(400)).await?;
        pool.network.boxes.iter().for_each(|model| hog(pool, &caller, model, |_| false));
        open.primary.process().pause_until(pool.world.now() + ms(300));
        let seen = open.read(&reader).await?;
        let outcome = export.end(pool, &Traffic::default()).await?;
        let is_right = seen == Some(1) && outcome == Err(ExportError::LostTrack);
        require(is_right, &format!("a get sees {seen:?}, and the export ends as {outcome:?}"))
    });
}
