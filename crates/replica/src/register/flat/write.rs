//! A write on a bucket that is [at rest](protocol::Heard::at_rest). It sends the verbs that a step would, in the same order.

mod in_pair;

use std::rc::Rc;

use fabric::{Flush, Link, Ticket};
use layout::{Entry, Head, Header, Parsed, PostLog, Slot, State, Summary, Tier, ViewHistory};
use protocol::post::Log;
use protocol::{Rank, Replica, ReplicaSet};
use smallvec::SmallVec;

use super::Flat;
use super::sequel::{Copying, Sequel};
use crate::agreement::attest;
use crate::agreement::twin::{Identity, Inquiry};
use crate::agreement::write::{Proposal, is_stale};
use crate::node::heap::Demand;
use crate::node::lease::Lease;
use crate::node::slowness::Delay;
use crate::space::Earmark;
use crate::step::Blobs;
use crate::step::claim::{Claims, meeting_places};
use crate::step::cut;
use crate::step::inherit::Legacy;
use crate::step::place::{Staging, room_for_swap};
use crate::step::swap::Swap;

/// It reads no more than this of a record, or of a value.
const READ_BYTES_MAX: usize = 8 << 10;

/// The base of a write, and what has been read of it.
pub struct FlatWrite<'f, 'a> {
    flat: &'f mut Flat<'a>,
    /// `None` if the base has a successor already, so that it can only be answered from.
    next: Option<Rank>,
    /// It has only two replicas, and no later look would let it race: the base's view is over or has lost its primary, or the third
    /// is being rebuilt.
    pub needs_step: bool,
    /// The primary and its followers, in the order of the swaps.
    order: [Replica; 3],
    holder: Replica,
    summary: Summary,
    asked: [Option<Ticket>; 3],
    headers: [Option<Header>; 3],
    /// The values that have been fetched, and later those that are to be written.
    pub blobs: Blobs,
    /// The next state is to have an empty log of posts.
    pub opens_log: bool,
    /// See [`State::unchanged`]. It is for the next state.
    pub unchanged: u32,
    /// See [`State::allow_for_giving_up`].
    pub may_be_given_up: bool,
}

/// How the race for a rank has ended.
pub enum Raced {
    /// All three replicas have the state, or it is secured on two, so calls may be answered from it.
    Committed,
    /// Nothing has been sent, for a box has turned late or has no room at hand, or the bucket is not at rest.
    Unsent,
    /// The write has not happened, and never will.
    Lost,
    /// The write may have happened, and a step must see it through.
    Unfinished(Box<Sequel>),
}

impl<'a> Flat<'a> {
    /// Whether nothing is known to be going on that only a step would mind.
    #[inline]
    pub fn may_write(&self) -> bool {
        !self.era.map.partition(self.bucket.partition).growth.is_splitting()
            && !self.leases().any(|lease| lease.is_short())
            && !cut::is_announced(self.era, self.bucket)
    }

    /// What a write has to go on: the state that both followers hold, if a get that began with the call could answer from it.
    /// The call gets its [`ceiling`](crate::register::ceiling) here, unless it has one or has not looked.
    #[inline]
    pub fn write(&mut self, ceiling: &mut Option<Rank>) -> Option<FlatWrite<'_, 'a>> {
        let (heard, summaries) = self.heard()?;
        *ceiling = ceiling.or(heard.ceiling().filter(|_| self.has_looked));
        let floor = ceiling.or(heard.top())?;
        let ((base, holder), next) = match &self.pair {
            None => (heard.followed(floor)?, heard.at_rest()),
            Some(pair) => (heard.followed_in_pair(floor)?, heard.at_rest_in_pair(pair.notes.promised())),
        };
        let needs_step =
            self.pair.is_some() && (heard.under_way_in_pair().is_none() || self.group.is_moving());
        self.rest_on(&heard, base, holder);
        let ([first, second], primary) = (self.group.followers(base.view), self.group.primary(base.view));
        let (order, summary) = ([primary, first, second], summaries[holder as usize]);
        let (asked, headers, blobs) = Default::default();
        Some(FlatWrite {
            flat: self,
            next,
            needs_step,
            order,
            holder,
            summary,
            asked,
            headers,
            blobs,
            opens_log: false,
            unchanged: 0,
            may_be_given_up: false,
        })
    }

    /// See [`Step::ask_claims`](crate::Step::ask_claims).
    pub fn ask_claims(&self) -> Claims {
        Claims::ask(self.meeting_leases(), self.bucket)
    }

    /// See [`Step::meeting_leases`](crate::Step::meeting_leases).
    pub fn meeting_leases(&self) -> impl Iterator<Item = &'a Rc<Lease>> {
        meeting_places(self.group, self.replicas()).map(|replica| self.lease(replica))
    }

    /// What a step can go on from.
    pub fn legacy(&self) -> Option<Legacy> {
        self.legacy_with(Default::default(), Blobs::new())
    }

    fn legacy_with(&self, headers: [Option<Header>; 3], blobs: Blobs) -> Option<Legacy> {
        let legacy = Legacy::of(self.era, self.geometry(), self.bucket, self.slots?, headers, blobs);
        Some(if let Some(pair) = &self.pair { legacy.only_with(&pair.words) } else { legacy })
    }
}

impl<'a> FlatWrite<'_, 'a> {
    #[inline]
    pub fn flat(&self) -> &Flat<'a> {
        self.flat
    }

    /// That of the base.
    #[inline]
    pub fn summary(&self) -> &Summary {
        &self.summary
    }

    /// Whether the next state can be made from the base.
    #[inline]
    pub fn is_at_rest(&self) -> bool {
        self.next.is_some()
    }

    /// The rank of the next state, if so.
    #[inline]
    pub fn next_rank(&self) -> Option<Rank> {
        self.next
    }

    /// Those whose records are needed before the race: the holder's, and the primary's for its swap. A step needs both of
    /// a pair.
    #[inline]
    fn sources(&self) -> impl Iterator<Item = Replica> + use<> {
        let swapped = self.flat.first_from(self.order[0]);
        [self.holder(), swapped].into_iter().take(if self.is_at_rest() || self.needs_step { 2 } else { 1 })
    }

    /// The replica whose record is believed.
    #[inline]
    pub fn holder(&self) -> Replica {
        self.holder
    }

    #[inline]
    fn ask_record(&mut self, replica: Replica, bytes_max: usize) {
        let index = replica as usize;
        if self.asked[index].is_none()
            && let Some(extent) = self.flat.extent(replica)
        {
            let bytes_max = if self.summary.read_record { usize::MAX } else { bytes_max };
            let length = bytes_max.min(extent.bytes as usize);
            self.asked[index] =
                Some(self.flat.lease(replica).reader().read(extent.address, length, Flush::No));
        }
    }

    /// Takes in the header of a record that has been asked for.
    async fn hear_record(&mut self, replica: Replica) -> Option<()> {
        let index = replica as usize;
        while self.headers[index].is_none() {
            let Some(ticket) = &self.asked[index] else {
                Head::is_folded(self.flat.slots?[index].head).then_some(())?;
                self.headers[index] = Some(Header::folded(self.summary.rank()));
                break;
            };
            let bytes = self.flat.answer(replica, ticket).await?;
            match self.flat.parse(replica, bytes) {
                Parsed::Sound(header) => self.headers[index] = Some(header),
                Parsed::Longer(length) if length <= self.flat.extent(replica)?.bytes as usize => {
                    // The others are as long.
                    let unheard =
                        Replica::POSITIONS.map(|it| self.headers[it as usize].is_none().then_some(it));
                    for replica in unheard.into_iter().flatten() {
                        if self.asked[replica as usize].take().is_some() {
                            self.ask_record(replica, length);
                        }
                    }
                }
                _ => return None,
            }
        }
        Some(())
    }

    /// Whether the records that have been read are all of one state, and so of no [twins](crate::agreement::twin).
    #[inline]
    fn are_alike(&self) -> bool {
        let mut marks = self.headers.iter().flatten().map(|it| (it.state.mark(), it.state.entries.len()));
        marks.next().is_none_or(|first| marks.all(|mark| mark == first))
    }

    /// Asks for the base's records. With `subject`, the value that was written last comes along.
    #[inline]
    pub fn ask_base(&mut self, subject: bool) {
        if subject && self.flat.extent(self.holder()).is_some_and(|it| it.bytes as usize <= READ_BYTES_MAX) {
            self.ask_record(self.holder(), READ_BYTES_MAX);
        }
        self.sources().for_each(|replica| self.ask_record(replica, Header::GUESS_BYTES));
    }

    /// Looks at the bucket, if its slots were only [recalled](Flat::recall). That takes no time beside the records.
    /// Returns whether the base is still the latest. If not, the write must not be used any more.
    pub async fn is_current(&mut self) -> Option<bool> {
        let heads = self.flat.heads();
        if !self.flat.has_looked {
            self.flat.look(Link::read).await?;
        }
        Some(self.flat.heads() == heads)
    }

    /// The base, unless it has something that the next state would have to carry on or to leave out.
    pub async fn base(&mut self, takes_intents: bool) -> Option<&State> {
        for replica in self.sources() {
            self.hear_record(replica).await?;
        }
        let base = &self.headers[self.holder() as usize].as_ref()?.state;
        let level = self.flat.era.map.partition(self.flat.bucket.partition).growth.level();
        let is_at_home =
            |entry: &Entry| self.flat.geometry().index_of(level, entry) == self.flat.bucket.index;
        (self.are_alike()
            && base.has_only_values(takes_intents)
            && (level == 0 || base.entries.iter().all(is_at_home)))
        .then_some(base)
    }

    /// Reads and checks the blobs of some of the base's `entries`, if they are small.
    pub async fn fetch(&mut self, entries: &[Entry]) -> Option<()> {
        let (holder, bytes) = (self.holder(), entries.iter().map(Entry::blob_bytes).sum::<usize>());
        (bytes <= READ_BYTES_MAX && !entries.iter().any(Entry::is_in_pieces)).then_some(())?;
        let (record, address) = (self.asked[holder as usize].as_ref()?, self.flat.extent(holder)?.address);
        let record_bytes = record.peek()?.ok()?.len();
        let ask = |entry: &Entry| match entry.address.checked_sub(address).map(|start| start as usize) {
            Some(start) if start + entry.blob_bytes() <= record_bytes => (record.clone(), start),
            _ => (self.flat.lease(holder).reader().read(entry.address, entry.blob_bytes(), Flush::No), 0),
        };
        for (entry, (ticket, start)) in
            entries.iter().zip(entries.iter().map(ask).collect::<SmallVec<[_; 1]>>())
        {
            self.flat.answer(holder, &ticket).await?;
            let blob =
                entry.open(self.flat.geometry(), ticket.share(start..start + entry.blob_bytes()), None)?;
            self.blobs.push((*entry, blob));
        }
        Some(())
    }

    /// Must come before a call answers from the base.
    #[inline]
    pub async fn confirm(&mut self) -> Option<()> {
        self.flat.confirm().await
    }

    /// Must come before the [race](FlatWrite::race). So far the write has not happened.
    #[inline]
    pub async fn prepare(&mut self) -> Option<()> {
        if self.flat.pair.is_some() { Box::pin(self.prepare_in_pair()).await } else { Some(()) }
    }

    /// Swaps a state with these `entries` onto the primary, and copies it. The swap is sent in the first poll, and from then
    /// on the write may have happened. See [`Summary::blind`].
    ///
    /// In a pair `may_be_built_on` runs after the copy, for to secure the state then takes longer than all that came before.
    pub async fn race(
        &mut self,
        entries: SmallVec<[Entry; 2]>,
        blind: bool,
        may_be_built_on: impl FnOnce(),
    ) -> Raced {
        let (context, [primary, first, second]) = (&self.flat.node.context, self.order);
        // To give up on a swap costs far more than to give up on a look.
        self.flat.limit = Delay::Suspect;
        let are_prompt = self.flat.leases().all(|lease| lease.is_prompt());
        // Only a step carries a log of posts on.
        let has_log = self.headers[self.holder as usize].as_ref().is_some_and(|it| it.state.posts.is_some());
        let Some(rank) = self.next.filter(|_| are_prompt && !has_log) else { return Raced::Unsent };
        let author = context.host.random().max(1);
        let history = self.history(entries.len());
        let mut state =
            State { rank, author, blind, unchanged: self.unchanged, entries, history, ..State::default() };
        if self.opens_log {
            state.posts = Some(Box::new(PostLog {
                log: Log::open(self.summary.rank().seq),
                used_at_s: context.unix_s(),
            }));
        }
        if self.may_be_given_up {
            state.allow_for_giving_up();
        }
        state.note_floor(self.flat.era.map.partition(self.flat.bucket.partition).floor);
        let Some(earmarks) = self.earmark(&state) else { return Raced::Unsent };
        let Some(mut swap) = self.swap(primary, &state) else { return Raced::Unsent };
        context.stats().primary_swaps += 1;
        // What the copies replace gets its vouchers.
        if self.flat.pair.is_some() {
            self.vouch_for_lone_base();
            self.ask_record(self.holder, Header::GUESS_BYTES);
        } else {
            [first, second].into_iter().for_each(|follower| self.ask_record(follower, Header::GUESS_BYTES));
        }
        let won = self.conclude(primary, &mut swap).await;
        if won == Some(false) {
            context.stats().lost_races += 1;
            return Raced::Lost;
        }
        let mut copying = None;
        if won.is_some() && self.copy(&state, &mut copying, may_be_built_on).await.is_some() {
            return Raced::Committed;
        }
        let (era, proposal) = (self.flat.era.clone(), Proposal { state, swap, earmarks });
        Raced::Unfinished(Box::new(Sequel {
            era,
            legacy: self.legacy(),
            proposal,
            has_won: won.is_some(),
            copying,
        }))
    }

    /// What the next state carries on of the base's view history. A base that has one is never made from its summary.
    #[inline]
    fn history(&self, entries: usize) -> ViewHistory {
        let base = self.headers[self.holder as usize].as_ref().map(|header| &header.state.history);
        let Some(history) = base.filter(|it| !it.marks.is_empty() && !is_stale(&self.flat.node.context, it))
        else {
            return ViewHistory::default();
        };
        let mut history = history.clone();
        history.marks.truncate(ViewHistory::marks_max(self.flat.geometry(), entries));
        history
    }

    /// Sets space aside for the copies. A state that could not be copied would block every reader of its bucket.
    fn earmark(&self, state: &State) -> Option<SmallVec<[Earmark; 2]>> {
        let is_fresh = |entry: &&Entry| self.blobs.iter().any(|(held, _)| held.same_blob(entry));
        let demand =
            Demand { bytes: room_for_swap(state, state.entries.iter().filter(is_fresh)), tier: Tier::Put };
        let earmark = |replica: Replica| Some(self.flat.sites[replica as usize]?.lease.earmark(demand));
        let [primary, first, second] = self.order.map(earmark);
        primary.flatten().and([first, second].into_iter().flatten().collect())
    }

    /// Copies a state that is durable on its primary to the followers, in [order](crate::agreement::twin). If that fails, `copying` has the
    /// copy that has not ended well.
    async fn copy(
        &mut self,
        state: &State,
        copying: &mut Option<Copying>,
        copied: impl FnOnce(),
    ) -> Option<()> {
        if self.flat.pair.is_some() {
            return Box::pin(self.copy_in_pair(state, copying, copied)).await;
        }
        let [_, first, second] = self.order;
        self.hear_record(second).await?;
        self.hear_record(first).await?;
        let [one, other] = [first, second].map(|it| self.headers[it as usize].as_ref().map(|it| &it.state));
        let base = Identity::of(one.zip(other).filter(|(one, other)| one.mark() == other.mark())?.0);
        for follower in [first, second] {
            self.copy_to(follower, base, state, copying).await?;
        }
        attest::leave(self.flat.era, self.flat.bucket, state.rank, ReplicaSet::from(first).with(second));
        Some(())
    }

    /// Replaces `base` on one follower.
    #[inline]
    async fn copy_to(
        &mut self,
        follower: Replica,
        base: Identity,
        state: &State,
        copying: &mut Option<Copying>,
    ) -> Option<()> {
        let (geometry, bucket, lease) = (self.flat.geometry(), self.flat.bucket, self.flat.lease(follower));
        lease.is_prompt().then_some(())?;
        let inquiry = Inquiry::sign_on(lease, geometry, bucket, follower, state.mark(), false);
        if base.mark.author != 0 {
            base.vouch_on(lease, geometry, bucket, false);
        }
        let Copying { swap, inquiry } =
            copying.insert(Copying { swap: self.swap(follower, state)?, inquiry });
        self.flat.answer(follower, &swap.slot).await?;
        let is_uncontested = inquiry.as_ref().is_none_or(|it| it.has_found_twin() == Some(false));
        (is_uncontested && swap.won() == Some(true) && !swap.is_torn()).then_some(())?;
        self.conclude(follower, swap).await?;
        *copying = None;
        Some(())
    }

    /// `None` if nothing has been sent.
    fn swap(&self, replica: Replica, state: &State) -> Option<Swap> {
        let (site, old) = (self.flat.site(replica), self.flat.slots?[replica as usize]);
        let staging =
            Staging { lease: site.lease, geometry: self.flat.geometry(), bucket: self.flat.bucket, old };
        let own = self.headers[replica as usize].as_ref().map_or(&[][..], |it| &it.state.entries);
        let kept = |entry: &Entry| own.iter().find(|own| own.same_blob(entry)).copied();
        let mut header = Header { promised: state.rank.view, state: state.clone() };
        let head = staging.stage(&mut header, Tier::Put, kept, &self.blobs).ok()?;
        Some(Swap::send(replica, staging, site.address, head, header))
    }

    /// Whether a swap has won, if its answer comes and can be believed. The write then sees the new record.
    async fn conclude(&mut self, replica: Replica, swap: &mut Swap) -> Option<bool> {
        let slot = Slot::from_bytes(self.flat.answer(replica, &swap.slot).await?);
        let won = swap.won()?;
        if won {
            self.flat.slots.as_mut()?[replica as usize] = Slot { head: swap.head, ..slot };
            self.headers[replica as usize] = Some(std::mem::take(&mut swap.header));
        }
        Some(won)
    }

    /// What a step can go on from. The write must not be used afterwards.
    pub fn legacy(&mut self) -> Legacy {
        let (headers, blobs) = (std::mem::take(&mut self.headers), std::mem::take(&mut self.blobs));
        self.flat.legacy_with(headers, blobs).expect("a write begins with its slots")
    }
}
