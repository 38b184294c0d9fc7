//! What the mender does to a bucket on which no call waits.

use layout::{State, Tier};
use protocol::{Answer, Heard, Rank, Read, ReplicaSet, View};

use super::false_notes;
use crate::agreement::secured::holders_if_scarce;
use crate::agreement::{commit_note, secure, twin, write};
use crate::recover;
use crate::step::note_word;
use crate::step::{Fault, Step};

/// Commits the latest state, and raises those of `replicas` that lag.
pub async fn raise(step: &Step, replicas: ReplicaSet, tier: Tier) -> Result<(), Fault> {
    let rank = match step.heard().read()? {
        Read::Committed(rank) if step.heard().may_raise_to(rank) => rank,
        read => {
            let first = Rank { view: step.group().generation().first_view(), seq: 0 };
            let rank = Box::pin(write::reach(step, read.rank().max(first))).await?.rank;
            step.hear(step.asked()).await;
            rank
        }
    };
    for replica in replicas.iter() {
        let vote = step.summary(replica).ok_or(Fault::Silent)?.vote;
        if vote.rank < rank {
            Box::pin(recover::raise(step, replica, vote.raised_to(rank), tier, u64::MAX)).await?;
        }
    }
    Ok(())
}

/// Finishes what writers have left undone, and raises replicas that lag.
pub async fn tend(step: &Step) -> Result<(), Fault> {
    step.hear(step.asked()).await;
    step.heed_notes(Default::default()).await?;
    if write::shun_primary_if_behind(step).await {
        write::advance(step, write::plan(step, Default::default())?, Tier::Settle, |_| ()).await?;
    }
    let heard = step.heard();
    let latest = heard.latest()?;
    // A view change that nobody finished would keep that follower from taking copies.
    let has_open_promise = !heard.holding(|vote| vote.promised > latest.view).is_empty();
    let lagging = heard.holding(|vote| vote.rank < latest) & heard.group.active();
    let is_lone =
        !lagging.is_empty() && !heard.may_raise_to(latest) && !commit_note::is_noted(step, latest).await;
    let (_, record) = step.record_at(latest, false).await?;
    if has_open_promise || is_lone || record.header.state.entries.iter().any(|entry| step.is_left_over(entry))
    {
        let plan = write::plan(step, Default::default())?;
        return write::advance(step, plan, Tier::Settle, |_| ()).await.map(drop);
    }
    // To commit a state again would take the last reserves of a box that lags, and keep them.
    if heard.read()? != Read::Committed(latest) && !commit_note::is_noted(step, latest).await {
        return write::reach(step, latest).await.map(drop);
    }
    twin::rule_out_second_start(step, &record.header.state).await?;
    for replica in lagging.iter() {
        let vote = step.summary(replica).filter(|it| it.rank() < latest).ok_or(Fault::Raced)?.vote;
        let raised = recover::raise(step, replica, vote.raised_to(latest), Tier::Repair, u64::MAX).await;
        if raised.is_err() {
            // Its writer may have died before it could leave a commit note.
            let _ = Box::pin(secure::secure_read(step, latest)).await;
        }
        raised?;
    }
    Ok(())
}

/// Erases the [`false_notes`], and returns whether there were any. The step must not have heard anything yet.
///
/// A note may also be the last trace of a state that its primary has forgotten, and that is still on its way to a follower.
/// So all three replicas first take a write, after which no earlier state can be committed.
/// The [holders](Heard::forgetful_holders) of a true one are quarantined instead, which closes the bucket.
pub async fn mend_notes(step: &Step) -> Result<bool, Fault> {
    if false_notes(step).await?.is_empty() {
        return Ok(false);
    }
    let forgetful = step.heard().forgetful_holders(&commit_note::seen(step));
    if !forgetful.is_empty() {
        for replica in forgetful.iter() {
            recover::quarantine(step, replica).await?;
        }
        return Err(Fault::Damaged);
    }
    write::shun_primary_if_behind(step).await;
    let plan = write::Plan::new(step, step.heard().write(step.usable(), View::default())?);
    let state = write::advance(step, plan, Tier::Settle, |_| ()).await?;
    if step.judge(|heard| holders_if_scarce(heard, state.rank)).is_some() {
        return Err(Fault::Silent);
    }
    note_word::erase(step, step.heard().false_notes(&commit_note::seen(step))).await.map(|()| true)
}

/// For a salvage or a fork: puts `state` on every replica in `heard`. Those are quarantined, or else no quorum, so nobody else
/// writes. It gets `seq`, in a rank that is above all that they showed, and above `also_shown`.
pub async fn overwrite(
    step: &Step,
    heard: &Heard,
    also_shown: Option<Rank>,
    seq: u64,
    state: State,
) -> Result<(), Fault> {
    let group = step.group();
    let shown = heard.answers.0.iter().filter_map(Answer::shown_rank).chain(also_shown);
    let in_generation = shown.map(|rank| rank.view).filter(|view| view.generation == group.generation());
    let first = in_generation.fold(heard.lowest_open_view(), View::max).next();
    let replicas = heard.sound() | heard.damaged();
    let leads = |primary| group.can_be_primary(primary) && replicas.contains(primary);
    let mut views = [first, first.next(), first.next().next()].into_iter();
    let view = views.find(|&view| leads(group.primary(view))).ok_or(Fault::Silent)?;
    let (primary, state) = (group.primary(view), State { rank: Rank { view, seq }, ..state });
    // They may name what is now given up.
    commit_note::read(step, replicas).await?;
    note_word::erase(step, replicas).await?;
    resume_overwrite(step, primary.into(), &state).await?;
    resume_overwrite(step, replicas.without(primary), &state).await
}

/// Carries on an [`overwrite`] that has not reached `replicas`.
pub async fn resume_overwrite(step: &Step, replicas: ReplicaSet, state: &State) -> Result<(), Fault> {
    for replica in replicas.iter() {
        step.replace(replica, state, state.rank.view, Tier::Repair, &[]).await?;
    }
    Ok(())
}
