//! Disks that go back to an image, and the [witnesses](protocol::witness) that expose them.

mod images;
mod interruptions;
mod lists;
mod lost_notes;
mod outages;
mod refills;
mod reports;
mod small_pools;
mod storms;
mod story;
mod survivors;
mod trusted;
mod unanswered;
mod uneven_racks;
mod waits;
mod witnesses;

use self::story::Event::*;
pub(super) use self::story::raises_notch;
use self::story::*;
use super::*;

/// Three boxes with one bucket. Ticks are so rare that an image and a write fit between two, and so are patrols, which
/// would copy that write.
fn three(recipe: &mut Recipe) {
    one_partition(recipe);
    recipe.mender.wait_for_third = ms(50);
    (recipe.mender.round_every, recipe.mender.quiet_round_every) = (ms(200), ms(200));
    (recipe.mender.scrub_rest, recipe.mender.quiet_rest) = (ms(8000), ms(8000));
    recipe.mender.patience = ms(400);
}

fn four(recipe: &mut Recipe) {
    three(recipe);
    recipe.boxes = 4;
}

fn five(recipe: &mut Recipe) {
    three(recipe);
    recipe.boxes = 5;
}

fn bare(recipe: &mut Recipe) {
    three(recipe);
    recipe.has_witness_boxes = false;
}

fn bare_with_a_spare(recipe: &mut Recipe) {
    bare(recipe);
    recipe.spares = 1;
}

async fn new_server(pool: &Rc<Pool>) -> Result<Caller, String> {
    let server = pool.start(Role::Server);
    pool.eventually(ms(5000), async || server.caller().ok_or("a server cannot connect".into())).await
}

async fn is_served(pool: &Rc<Pool>) -> Result<(), String> {
    let caller = new_server(pool).await?;
    pool.eventually(ms(5000), async || done(get(pool, &caller, 0).await)).await?;
    pool.eventually(ms(5000), async || done(put(pool, &caller, 0).await)).await
}

/// No disk has been formatted, or has needed anybody's word.
pub(super) fn has_no_doubt(pool: &Pool) -> Result<(), String> {
    let shown = pool.auditor.shown.borrow();
    let doubted = shown.values().flat_map(Map::members).find(|(_, it)| it.series > layout::MapVersion(1));
    doubted.map_or(Ok(()), |it| Err(format!("a right disk is blamed: {it:?}")))
}

/// The name of a key in that partition.
pub(super) fn name_in(map: &Map, partition: layout::PartitionId) -> String {
    let mut names = (0..).map(|number| format!("key{number}"));
    names.find(|it| map.locate(it.as_bytes()).0.partition == partition).expect("names never end")
}
