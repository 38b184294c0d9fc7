//! Answering from another's committed state, which a replica may lack. Its writer may have died before it had
//! [secured](crate::agreement::secured) it.

use layout::{Notice, State, Tier};
use protocol::{Heard, Lack, Rank, Replica, ReplicaSet, View};

use crate::agreement::commit;
use crate::agreement::commit_note::{self, has_note};
use crate::agreement::secured::{holders_if_scarce, secure_on};
pub use crate::agreement::secured::{is_secure, secure};
use crate::agreement::write::{advance, plan, see_view_change_through, shun_primary_if_behind};
use crate::step::cut::{self, Cuts};
use crate::step::place::Placement;
use crate::step::{Fault, Step};

/// Must come before a call answers from the committed state at `rank`. After [`Fault::Raced`] the call must run again.
#[inline]
pub async fn secure_read(step: &Step, rank: Rank) -> Result<(), Fault> {
    if step.judge(|heard| is_secure(step.era(), step.bucket, heard, rank)) {
        return Ok(());
    }
    Box::pin(secure_scarce(step, rank)).await
}

/// Gets what a step still [lacks](Step::lack) when it is about to answer.
pub(crate) async fn make_up_for_missing(step: &Step, answer: Option<Rank>) -> Result<(), Fault> {
    // A replica may have turned out to be damaged since the step heard it.
    if let Some(Lack::Notes(replicas)) = step.lack(answer) {
        step.read_notes(replicas).await?;
    }
    if let Some(Lack::Passes(replicas)) = step.lack(answer) {
        step.begin_checks(replicas)?.hear(step).await?;
    }
    match (step.lack(answer), answer) {
        (None, _) => Ok(()),
        (Some(Lack::NewState), Some(rank)) => close_view(step, rank).await,
        _ => Err(Fault::Raced),
    }
}

/// Commits a state after the one at `rank`, so that an answer [leaves no write open](protocol::evidence).
/// The call must then run again. If there is no room for that, the export fails and the call goes on.
async fn close_view(step: &Step, rank: Rank) -> Result<(), Fault> {
    let is_open = step.judge(|heard| cut::is_open_to_late_write(step.era(), step.bucket, heard, rank));
    if is_open && !cut::shun_ungraced(step).await? {
        return Ok(());
    }
    shun_primary_if_behind(step).await;
    let sound = step.judge(Heard::sound).iter();
    let hindmost = sound.min_by_key(|&replica| step.summary(replica).map(|held| held.rank()));
    match renew(step, rank, hindmost.ok_or(Fault::Silent)?).await {
        Ok(_) => Err(Fault::Raced),
        Err(fault) if fault.is_drought() => Cuts::of(step).abandon(step, Notice::NONE).await,
        Err(fault) => Err(fault),
    }
}

/// It takes room only if one replica in reach has the state, and no commit note.
async fn secure_scarce(step: &Step, rank: Rank) -> Result<(), Fault> {
    let holders = || step.judge(|heard| holders_if_scarce(heard, rank));
    let members = step.group().members();
    // The second follower gets its copy last, so the others have probably only been heard too early.
    if step.willing().includes(members) && !step.judge(|heard| heard.second_may_lack(rank)) {
        let early = members.minus(holders().unwrap_or(members));
        step.ask(early);
        step.hear(early).await;
    }
    let Some(first_holders) = holders() else { return Ok(()) };
    // A disk that has gone back unnoticed may have helped to begin a later view without it.
    if step.judge(Heard::top).is_some_and(|top| top.view > rank.view) {
        return Err(Fault::Raced);
    }
    if is_of_older_generation(step) {
        renew_if_left(step, rank).await?;
    }
    let state = commit_note::identify(step, commit_note::takers(step, rank)?, rank).await?;
    if commit_note::is_too_late_for(step, state)? {
        return Box::pin(see_view_change_through(step)).await;
    }
    if commit_note::pass_on(step, state).await? {
        step.era().secured.note(step.bucket, rank, first_holders);
        return Ok(());
    }
    if let Some((first, held)) = lone_holders_partner(step, rank) {
        commit::bring_first_along(step, first, held).await?;
    }
    match holders() {
        None => Ok(()),
        Some(holders) if step.group().positions_in(holders & step.reachable()).len() == 2 => {
            secure_on(step, state, holders).await
        }
        // The other holder is out, and could go back unnoticed.
        Some(holders) => {
            // If the primary has lost the state, only the mender can give it back.
            shun_primary_if_behind(step).await;
            let lagging: ReplicaSet = (step.usable() & step.judge(Heard::sound)).minus(holders);
            renew(step, rank, lagging.iter().next().ok_or(Fault::Silent)?).await?;
            Err(Fault::Raced)
        }
    }
}

/// The first follower and the rank that it should get, if the primary is out and only the second has come by `rank`.
fn lone_holders_partner(step: &Step, rank: Rank) -> Option<(Replica, Rank)> {
    let (group, usable) = (step.group(), step.usable());
    let holders = step.judge(|heard| holders_if_scarce(heard, rank))?;
    let held = step.summary(holders.iter().next()?)?.rank();
    let [first, second] = group.followers(held.view);
    let is_alone = holders == second.into() && !usable.contains(group.primary(held.view));
    (is_alone && usable.contains(first) && commit::would_take(step, first, held)).then_some((first, held))
}

/// Whether the step has heard only states from before its generation.
pub fn is_of_older_generation(step: &Step) -> bool {
    step.judge(Heard::top).is_some_and(|top| top.view.generation < step.group().generation())
}

/// A state of an older generation cannot be copied to a second follower that lacks it. So it is made again, unless
/// that cannot be done, or a note says that somebody has done without a box already.
pub async fn renew_if_left(step: &Step, rank: Rank) -> Result<(), Fault> {
    let [_, second] = step.group().followers(rank.view);
    let lags = (step.group().active() & step.usable()).contains(second)
        && step.summary(second).is_some_and(|held| held.rank() < rank);
    if !lags || has_note(step, rank).await {
        return Ok(());
    }
    match renew(step, rank, second).await {
        Ok(_) => Err(Fault::Raced),
        Err(fault) if step.has_met_twin.get() || matches!(fault, Fault::Raced) => Err(fault),
        Err(fault @ Fault::NoSpace { .. }) if !fault.is_drought() => Err(fault),
        Err(_) => Ok(()),
    }
}

/// Makes the state at `rank` again, so that `lagging` gets it.
async fn renew(step: &Step, rank: Rank, lagging: Replica) -> Result<State, Fault> {
    // What that replica lacks must be counted before the write begins, and would fill a reserve for good.
    let (holder, record) = step.record_at(rank, false).await?;
    step.record(lagging, false).await?;
    step.prepare(lagging, &record.header.state, holder).await?;
    let has_all = Placement::on(step, lagging).has_all_blobs(&record.header.state);
    let tier = if has_all { Tier::Settle } else { Tier::Put };
    advance(step, plan(step, View::default())?.naming_base(), tier, |_| ()).await
}
