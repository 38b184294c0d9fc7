//! A write was never acknowledged, but another call has answered from it. An image must not undo it then.

use client::{Condition, Expiry, Server};

use super::*;

const SEAT: &str = "seat";

/// The calls that can tell of a write.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Look {
    Get,
    Condition,
    Transaction,
    Scan,
}

impl Look {
    /// Whether the seat is taken.
    async fn through(self, server: &Server) -> Result<bool, client::Error> {
        match self {
            Look::Get => Ok(server.get(SEAT).await?.is_some()),
            Look::Condition => {
                let takes = server.put_if(SEAT, "late", Expiry::Never, Condition::Absent).await?;
                Ok(takes.is_none())
            }
            Look::Transaction => {
                server
                    .update([SEAT, "{another tag}"], |update| update.version(SEAT.as_bytes()).is_some())
                    .await
            }
            Look::Scan => Ok(server.scan(0, 10).await?.1.iter().any(|it| it == SEAT)),
        }
    }
}

#[derive(Clone, Copy, Debug)]
struct Plot {
    cast: [Replica; 3],
    /// The writer dies as such a verb lands on the follower that it reaches.
    stop: fn(&Access, Place) -> bool,
    is_delete: bool,
    /// What happens before the reader looks.
    meanwhile: &'static [Event],
    /// Another writer has begun a view change, and has died after its promise on the lagging box.
    is_promised: bool,
    look: Look,
    /// The reader finds one holder, and no room for a second copy.
    may_be_refused: bool,
}

/// The casts in which the primary is one of the two holders.
fn plots() -> impl Iterator<Item = Plot> {
    casts().into_iter().filter(|cast| cast[1] != Replica::A).map(|cast| Plot {
        cast,
        stop: swaps_head,
        is_delete: false,
        meanwhile: &[],
        is_promised: false,
        look: Look::Get,
        may_be_refused: false,
    })
}

/// Both servers die, one holder comes back on an image from before the write, and the other is out.
fn is_never_undone(plot: Plot) {
    play_on_seeds(2, three, async move |pool, caller| {
        let (story, writer) = (Story::new(pool, caller.clone(), plot.cast), caller.server);
        let reader = new_server(pool).await?;
        let played = async {
            story.tell(&[KillMender, CutFromWriter(LAGGING, 60_000), Wait(2000)]).await?;
            writer
                .put(if plot.is_delete { SEAT } else { "other" }, "early")
                .await
                .map_err(|it| it.to_string())?;
            story.tell(&[Wait(20), Shelve(OLD)]).await?;
            let write = async move {
                _ = if plot.is_delete {
                    writer.delete(SEAT).await.map(drop)
                } else {
                    writer.put(SEAT, "only read").await
                };
            };
            story.die_amid(write, if plot.cast[0] == Replica::A { THIRD } else { OLD }, plot.stop).await?;
            story.tell(plot.meanwhile).await?;
            if plot.is_promised {
                tamper(&reader, Bucket::default(), plot.cast[1], |header| header.promised.number += 2).await;
            }
            let seen = match plot.look.through(&reader.server).await {
                Err(_) if plot.may_be_refused => return Ok(()),
                seen => seen.map_err(|it| format!("the reader is refused: {it}"))?,
            };
            require(seen != plot.is_delete, "the write was not read")?;
            story.tell(&[KillServers, GoBack, StartMender, Wait(4000)]).await?;
            let server = new_server(pool).await?.server;
            require(Look::Get.through(&server).await != Ok(!seen), "the image has undone what was read")?;
            story.tell(&[Up(THIRD)]).await?;
            let look = async || Look::Get.through(&server).await.map_err(|it| it.to_string());
            require(pool.eventually(ms(10_000), look).await? == seen, "what was read is lost")
        };
        played.await.map_err(|why| format!("{why}, in {plot:?}"))
    });
}

#[test]
fn what_any_call_has_seen_is_never_undone() {
    for look in [Look::Get, Look::Condition, Look::Transaction, Look::Scan] {
        plots().for_each(|plot| is_never_undone(Plot { look, ..plot }));
    }
}

#[test]
fn a_delete_that_was_seen_is_never_undone() {
    for look in [Look::Get, Look::Transaction, Look::Scan] {
        plots().for_each(|plot| is_never_undone(Plot { look, is_delete: true, ..plot }));
    }
}

#[test]
fn what_was_read_while_any_box_was_out_is_never_undone() {
    let outages: [&[Event]; 3] =
        [&[Reset(OLD), Down(OLD)], &[Reset(THIRD), Down(THIRD)], &[Cut(LAGGING, 2000)]];
    for (meanwhile, stop) in
        outages.into_iter().flat_map(|it| [swaps_head, raises_notch].map(|stop| (it, stop)))
    {
        plots().for_each(|plot| is_never_undone(Plot { meanwhile, stop, ..plot }));
    }
}

#[test]
fn what_was_read_amid_a_view_change_is_never_undone() {
    let outages: [&[Event]; 2] = [&[Reset(OLD), Down(OLD)], &[Reset(THIRD), Down(THIRD)]];
    for meanwhile in outages {
        plots().for_each(|plot| is_never_undone(Plot { meanwhile, is_promised: true, ..plot }));
    }
}

const FILL: Event = Do(|story| {
    let reader = story.pool.with_role(Role::Server)[0].caller().expect("it has connected");
    hog(&story.pool, &reader, story.the(LAGGING), |_| false);
});

/// docs/known-issues.md. The writer died before its commit note, and the primary is down.
#[test]
#[should_panic(expected = "the reader is refused")]
fn a_get_is_served_by_one_follower_alone_if_the_other_is_full() {
    let plot = plots().next().expect("the first has the primary go back");
    is_never_undone(Plot { meanwhile: &[FILL, Reset(OLD), Down(OLD)], ..plot });
}

#[test]
fn what_was_read_beside_a_full_box_is_never_undone() {
    let outages: [&[Event]; 3] =
        [&[FILL], &[FILL, Reset(OLD), Down(OLD)], &[FILL, Reset(THIRD), Down(THIRD)]];
    for meanwhile in outages {
        plots().for_each(|plot| {
            is_never_undone(Plot { meanwhile, may_be_refused: meanwhile.len() > 1, ..plot })
        });
    }
}

/// The rival is held up after its look, and then finds a later write, which stands in for its own.
#[test]
fn the_write_that_stood_in_for_a_put_is_never_undone() {
    play_on(three, async |pool, caller| {
        let (story, rival) = (Story::new(pool, caller, Replica::POSITIONS), new_server(pool).await?);
        story.tell(&[KillMender, Miss(0)]).await?;
        done(get(pool, &rival, 0).await)?;
        story.tell(&[Wait(150)]).await?;
        let looks = upon(pool, |pool, access, place| {
            let strikes = matches!(place, Place::Head { .. }) && is_from(access, Role::Server);
            strikes.then(|| access.sender.pause_until(pool.world.now() + ms(60))).is_some()
        });
        let overtake = async {
            looks.await?;
            story.tell(&[Wait(5)]).await?;
            // A put stands in only from a later base. This one leaves the key as it is, also on the old disk.
            done(put(pool, &story.writer(), 1).await)?;
            story.tell(&[Shelve(OLD), DieAt(THIRD, swaps_head)]).await
        };
        let (absorbed, overtaken) = futures::join!(put(pool, &rival, 0), overtake);
        overtaken.and(done(absorbed))?;
        require(rival.server.stats().absorbed == 1, "the put was not absorbed")?;
        story.tell(&[KillServers, Lags, GoBack, Restart(LAGGING), StartMender, Judge]).await
    });
}

/// The primary loses power as the commit note is about to reach it, or holds a later write that nobody has copied.
#[test]
fn a_write_is_never_undone_if_its_primary_goes_down_amid_it_or_the_next() {
    let cast = [Replica::B, Replica::C, Replica::A];
    tell(6, three, cast, &[Miss(0), DieAt(THIRD, swaps_head), GoBack, Judge]);
    play_on(three, async move |pool, caller| {
        let story = Story::new(pool, caller, cast);
        story.tell(&[Miss(0), Wait(20), Shelve(OLD)]).await?;
        let primary = story.the(THIRD).clone();
        let cut = upon(pool, move |pool, access, place| {
            let is_note = place == Place::CommitNote && is_from(access, Role::Server);
            (is_note && Rc::ptr_eq(access.target, &primary))
                .then(|| primary.lose_power(&pool.world))
                .is_some()
        });
        story.tell(&[TryPut]).await.and(cut.await)?;
        story.tell(&[KillServers, GoBack, Judge]).await
    });
}
