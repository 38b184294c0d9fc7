//! Making a bucket's next state: [`look`], [`plan`], [`Plan::prepare`], [`Prepared::send`], and then
//! [`commit`](crate::agreement::commit::commit). A view change is the same, with promises before the swap on the primary.

use futures::future::join_all;
use layout::{PostLog, State, Tier, ViewHistory};
use protocol::{Heard, PerReplica, Rank, Read, Replica, ReplicaSet, Stuck, View, Write};
use smallvec::SmallVec;

use crate::agreement::commit::{await_second, is_disputed, settle};
use crate::agreement::commit_note::{self, is_noted};
use crate::agreement::secured::commit_securely;
use crate::agreement::twin;
use crate::context::Context;
use crate::space::Earmark;
use crate::step::place::Placement;
use crate::step::swap::Swap;
use crate::step::voucher;
use crate::step::{Fault, Step};

/// Hears all that a write needs: a quorum, and the primary.
pub async fn look(step: &Step) -> Result<(), Fault> {
    step.hear_quorum().await?;
    // If the view is to change, every answer may count.
    let awaited = |heard: &Heard| {
        let view = heard.lowest_open_view();
        let primary = heard.group.primary(view);
        let goes_on = heard.top().is_some_and(|top| top.view == view)
            && heard.group.can_be_primary(primary)
            && step.usable().contains(primary);
        if goes_on { primary.into() } else { ReplicaSet::ALL }
    };
    while !step.asked().is_empty() && step.hear_one(step.judge(awaited)).await {}
    shun_primary_if_behind(step).await;
    Ok(())
}

/// A primary that is behind a follower even when it is heard later has lost a write. It may also have forgotten ranks
/// that it gave, so its view must end without its help. Returns whether the step's next plan will see to that.
pub async fn shun_primary_if_behind(step: &Step) -> bool {
    let usable = step.usable();
    let overtaken =
        |heard: &Heard| heard.top().filter(|_| heard.write(usable, View::default()) == Err(Stuck::Overtaken));
    let Some(top) = step.judge(overtaken) else { return false };
    let primary = step.group().primary(top.view);
    // An answer that is on its way may be older than the follower's.
    Box::pin(step.hear(primary.into())).await;
    step.ask(primary.into());
    Box::pin(step.hear(primary.into())).await;
    let is_behind = step.route(primary).is_ok() && step.summary(primary).is_some_and(|it| it.rank() < top);
    if is_behind {
        step.skip(primary.into());
        step.call_mender(primary);
    }
    is_behind
}

/// Brings the latest state to both followers, if its view goes on: no state may be made from it before.
pub async fn settle_latest(step: &Step) -> Result<(), Fault> {
    if let Read::Copy(rank) = step.judge(Heard::read)? {
        // The next swap will need it.
        step.ask_record(step.group().primary(rank.view), false);
        if !Box::pin(is_noted(step, rank)).await {
            Box::pin(settle(step, rank)).await?;
        }
    }
    if let Read::Committed(rank) = step.judge(Heard::read)? {
        await_second(step, rank).await?;
    }
    Ok(())
}

/// What the protocol has decided, with the heads that it decided on.
pub struct Plan {
    pub(crate) write: Write,
    heads: PerReplica<u64>,
    note_promisers: ReplicaSet,
    must_name_base: bool,
    author: Option<u64>,
}

/// Plans the next state, in a view that is at least `at_least`.
#[inline]
pub fn plan(step: &Step, at_least: View) -> Result<Plan, Fault> {
    let (usable, at_least) = (step.usable(), at_least.max(commit_note::seen(step).promised()));
    Ok(Plan::new(step, step.judge(|heard| heard.write(usable, at_least))?))
}

impl Plan {
    /// `write` must have been decided on what the step has heard up to this moment.
    #[inline]
    pub(crate) fn new(step: &Step, write: Write) -> Plan {
        Plan {
            write,
            heads: PerReplica(Replica::ALL.map(|replica| step.slot(replica).head)),
            note_promisers: step.judge(|heard| heard.note_promisers(write)),
            must_name_base: false,
            author: None,
        }
    }

    /// For a base whose author may be in doubt.
    pub(crate) fn naming_base(self) -> Plan {
        Plan { must_name_base: true, ..self }
    }

    /// For tests that need two authors to be alike in some way.
    pub fn by_author(self, author: u64) -> Plan {
        Plan { author: Some(author), ..self }
    }

    /// That of the next state.
    pub fn rank(&self) -> Rank {
        self.write.rank
    }

    /// The state that the next one is made from.
    pub fn base(&self) -> Rank {
        self.write.base
    }

    pub(crate) fn changes_view(&self) -> bool {
        self.write.base.view != self.write.rank.view
    }

    /// Whether a primary is being deposed. Its writers may be in doubt, so the new state names its base.
    fn deposes(&self) -> bool {
        !self.write.promises.is_empty()
    }

    /// Whether the new state names its base. The first of a view also does if another writer could begin that view
    /// from an earlier state.
    pub(crate) fn names_base(&self, step: &Step) -> bool {
        let Write { base, rank, .. } = self.write;
        let is_needed = || self.must_name_base || !step.judge(|heard| heard.is_committed(base));
        self.deposes() || (base.view != rank.view && is_needed())
    }

    /// The state that follows `base`, so far with the same keys.
    pub fn next_state(&self, step: &Step, base: State) -> State {
        assert_eq!(base.rank, self.write.base);
        let base_mark = base.mark();
        // The author is new for each attempt, so that a writer in doubt cannot take one attempt for another.
        let author = self.author.unwrap_or_else(|| step.context().host.random().max(1));
        let unborn = step.is_unborn(base.rank, base.unborn);
        let mut state = State { rank: self.write.rank, author, blind: false, unborn, unchanged: 0, ..base };
        if step.is_void(self.write.base) {
            state.entries.clear();
        }
        if is_stale(step.context(), &state.history) {
            state.history = ViewHistory::default();
        }
        state.posts.take_if(|posts| is_spent(step.context(), posts));
        if state.stamp.is_some() {
            state.stamp = step.context().clock.now().heed(state.stamp);
        }
        if self.names_base(step) {
            state.history.marks.splice(..0, [state.mark(), base_mark]);
            state.history.made_at_s = step.context().unix_s();
        }
        state
    }

    fn still_holds_for(&self, step: &Step, replica: Replica) -> Result<(), Fault> {
        let unchanged = step.slot(replica).head == self.heads[replica] && step.summary(replica).is_some();
        if unchanged { Ok(()) } else { Err(Fault::Raced) }
    }

    /// Does all that comes before the swap on the primary. So far the write has not happened.
    pub(crate) async fn prepare(self, step: &Step, mut state: State, tier: Tier) -> Result<Prepared, Fault> {
        assert_eq!(state.rank, self.write.rank);
        state.entries.retain(|entry| !step.is_left_over(entry));
        state.note_floor(step.partition().floor);
        let marks_max = ViewHistory::marks_max(step.geometry(), state.entries.len());
        state.history.marks.truncate(marks_max);
        state.fit_log(step.geometry());
        if self.write.base.view != state.rank.view {
            // Each of these is read before it is swapped. A view change that takes long loses its race.
            self.write.promises.with(self.write.primary).iter().for_each(|it| step.ask_record(it, false));
        }
        let source = step.holder(self.write.base).map_or(self.write.primary, |(holder, _)| holder);
        step.prepare(self.write.primary, &state, source).await?;
        if self.write.base.view != state.rank.view && step.summary(self.write.primary).is_some() {
            // What it held as a follower gets its vouchers.
            step.record(self.write.primary, false).await?;
        }
        if step.judge(|heard| heard.must_choose_base(self.write)) {
            Box::pin(commit_note::choose_base(step, self.write.base)).await?;
        }
        // A follower that answered late can then have its record read while the swap is under way.
        step.hear_arrived().await;
        if !step.usable().includes(step.group().members()) {
            Box::pin(self.prepare_only_follower(step, &state, source)).await?;
        }
        if step.is_short_on(ReplicaSet::ALL) {
            wait_in_order(step, &state, tier)?;
        }
        let earmarks = earmark_copies(step, &state, tier)?;
        if self.deposes() {
            Box::pin(self.get_promises(step)).await?;
        }
        Ok(Prepared { plan: self, state, tier, earmarks })
    }

    /// If one follower must take the copy, and lags, it needs room for all that it has missed.
    async fn prepare_only_follower(&self, step: &Step, state: &State, source: Replica) -> Result<(), Fault> {
        let followers = step.usable().without(self.write.primary);
        let lagging = followers & step.judge(|heard| heard.holding(|vote| vote.rank < self.write.base));
        for follower in lagging.iter().filter(|_| step.group().positions_in(followers).len() == 1) {
            step.prepare(follower, state, source).await?;
        }
        Ok(())
    }

    async fn get_promises(&self, step: &Step) -> Result<(), Fault> {
        let promise = async |follower| {
            let record = step.record(follower, false).await?;
            self.still_holds_for(step, follower)?;
            step.replace(follower, &record.header.state, self.write.rank.view, Tier::Settle, &[]).await
        };
        let (in_slots, in_notes) = futures::join!(
            join_all(self.write.promises.iter().map(promise)),
            commit_note::promise(step, self.note_promisers, self.write.rank.view, self.write.base)
        );
        in_slots.into_iter().collect::<Result<(), _>>().and(in_notes)?;
        step.context().stats().view_changes += 1;
        Ok(())
    }
}

/// In a crowd, each server would keep a segment on one box while it waits for one on another. So all take them in the
/// order of the boxes, and hold none beyond the first box that has none for them.
fn wait_in_order(step: &Step, state: &State, tier: Tier) -> Result<(), Fault> {
    let leases = step.usable().iter().filter_map(|replica| Some((replica, &step.route(replica).ok()?.lease)));
    let mut leases = Vec::from_iter(leases);
    leases.sort_by_key(|(_, lease)| lease.box_id);
    for (replica, lease) in leases {
        let placement = Placement::on(step, replica);
        let demand = placement.demand(state, tier);
        if !lease.heap.borrow().has_room(demand) && placement.stands_in_line(lease, demand) {
            // That includes a box which is late just now.
            let later =
                step.partition().replicas().map(|(_, site)| site.box_id).filter(|&it| it > lease.box_id);
            later.filter_map(|it| step.era().lease(it)).for_each(|it| it.release_until_turn());
            return Err(Fault::NoSpace { replica, lease: lease.clone(), demand });
        }
    }
    Ok(())
}

/// Sets space aside for the copies. A state that could not be copied would block every reader of its bucket.
///
/// A follower whose box has no room is skipped, if the other can take the copy. The mender raises it later.
fn earmark_copies(step: &Step, state: &State, tier: Tier) -> Result<SmallVec<[Earmark; 2]>, Fault> {
    let group = step.group();
    let primary = group.primary(state.rank.view);
    let mut earmarks = SmallVec::new();
    let usable = step.usable();
    let (mut provided, mut skipped) = (ReplicaSet::EMPTY, ReplicaSet::EMPTY);
    let (mut needed, mut dispensable) = (None, None);
    for replica in usable.iter() {
        let lease = &step.route(replica)?.lease;
        let placement = Placement::on(step, replica);
        let demand = placement.demand(state, tier);
        let no_space = || Some(Fault::NoSpace { replica, lease: lease.clone(), demand });
        match lease.earmark(demand) {
            Some(earmark) => {
                provided = provided.with(replica);
                earmarks.extend((replica != primary).then_some(earmark));
            }
            None if replica != primary && placement.may_skip(lease, demand) => {
                skipped = skipped.with(replica);
                // If one must be waited for, let it be one whose room is on its way.
                dispensable = dispensable.filter(|_| lease.is_full(demand)).or_else(no_space);
            }
            None => needed = no_space(),
        }
    }
    if let Some(fault) = needed {
        // The room on the other boxes must not be given back as idle meanwhile, or all three may never have it at once.
        let routes = provided.iter().filter_map(|replica| step.route(replica).ok());
        routes.for_each(|route| route.lease.note_use(0, 0));
        return Err(fault);
    }
    if group.positions_in(usable.minus(skipped)).without(primary).is_empty() {
        return Err(dispensable.unwrap_or(Fault::Silent));
    }
    step.skip(skipped);
    step.context().stats().copies_skipped += u64::from(!skipped.is_empty());
    Ok(earmarks)
}

/// A state that only needs its swap on the primary.
pub struct Prepared {
    plan: Plan,
    state: State,
    tier: Tier,
    earmarks: SmallVec<[Earmark; 2]>,
}

impl Prepared {
    /// Sends the swap on the primary. From then on the write may have happened. After an error it has not.
    pub(crate) fn send(self, step: &Step) -> Result<Proposal, Fault> {
        let Prepared { plan, state, tier, earmarks } = self;
        plan.still_holds_for(step, plan.write.primary)?;
        let swap = step.swap(plan.write.primary, &state, state.rank.view, tier, &[])?;
        step.context().stats().primary_swaps += 1;

        voucher::vouch_for_base(step, plan.write.base);
        // While the swap is under way, learn what the copies will need.
        for follower in (step.group().following(state.rank.view) & step.usable()).iter() {
            if step.summary(follower).is_none_or(|held| held.rank() != plan.write.base) {
                step.ask(follower.into());
            } else {
                step.ask_record(follower, false);
            }
        }
        Ok(Proposal { state, swap, earmarks })
    }
}

/// A state whose swap on the primary has been sent.
pub struct Proposal {
    pub state: State,
    pub swap: Swap,
    pub(crate) earmarks: SmallVec<[Earmark; 2]>,
}

impl Proposal {
    /// Whether the swap won. A swap that lost has published nothing. An error means that nobody knows.
    pub async fn outcome(&mut self, step: &Step) -> Result<bool, Fault> {
        let won = step.conclude(&mut self.swap).await?;
        step.context().stats().lost_races += u64::from(!won);
        Ok(won)
    }

    /// Frees the space that was set aside for the copies.
    pub fn give_up_copying(&mut self) {
        self.earmarks.clear();
    }
}

/// Makes and commits the next state, for a `change` that does no harm if it is made twice.
pub async fn advance(
    step: &Step,
    mut plan: Plan,
    tier: Tier,
    change: impl FnOnce(&mut State),
) -> Result<State, Fault> {
    if plan.write.base.view == plan.write.rank.view {
        settle_latest(step).await?;
    }
    if step.judge(Heard::top) != Some(plan.write.base) {
        return Err(Fault::Raced);
    }
    let (_, mut base) = step.record_at(plan.write.base, false).await?;
    if plan.changes_view()
        && step.summary(step.group().primary(plan.write.base.view)).is_none()
        && twin::Identity::of(&base.header.state).begins_view
        && let Some(other) = step.judge(|heard| heard.overruling_start(plan.write.base))
    {
        (plan.write.base, (_, base)) = (other, step.record_at(other, false).await?);
        plan = plan.naming_base();
    }
    twin::rule_out_second_start(step, &base.header.state).await?;
    let mut state = plan.next_state(step, base.header.state.clone());
    change(&mut state);
    let mut proposal = plan.prepare(step, state, tier).await?.send(step)?;
    if !proposal.outcome(step).await? {
        return Err(Fault::Raced);
    }
    Box::pin(commit_securely(step, &proposal.state, (|| (), || ()), || ())).await?;
    Ok(proposal.state)
}

/// Returns a committed state that is at or above `goal`, and at or above all that was committed before.
/// If there is none yet, it makes one that changes no key.
pub async fn reach(step: &Step, goal: Rank) -> Result<State, Fault> {
    look(step).await?;
    if let Read::Committed(rank) | Read::Copy(rank) = step.heard().read()?
        && rank >= goal
        && !is_disputed(step, rank)
    {
        let rank = await_second(step, settle(step, rank).await?).await?;
        let (_, record) = step.record_at(rank, false).await?;
        return Ok(record.header.state.clone());
    }
    let state = advance(step, plan(step, goal.view)?, Tier::Settle, |_| ()).await?;
    if state.rank >= goal { Ok(state) } else { Err(Fault::Raced) }
}

/// Commits a state in the view that a note has promised, unless somebody has. The call must then run again.
pub(crate) async fn see_view_change_through(step: &Step) -> Result<(), Fault> {
    advance(step, plan(step, View::default())?.naming_base(), Tier::Settle, |_| ())
        .await
        .and(Err(Fault::Raced))
}

/// Whether every server that could have posted on the strength of this log has had its time.
pub fn is_spent(context: &Context, posts: &PostLog) -> bool {
    // Two clocks may differ by the tolerance.
    let lifetime = context.timing.history_lifetime.max(context.timing.clock.tolerance);
    u64::from(context.age_s(posts.used_at_s)) > lifetime.as_secs() + 3
}

/// Whether every writer that could be in doubt about these view changes has had its time.
pub fn is_stale(context: &Context, history: &ViewHistory) -> bool {
    let age_s = || context.age_s(history.made_at_s);
    !history.marks.is_empty() && u64::from(age_s()) > context.timing.history_lifetime.as_secs() + 1
}
