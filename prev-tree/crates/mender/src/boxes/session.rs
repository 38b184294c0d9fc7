//! A leader's session on one box. It holds the box's mender slot, so nobody else can write there between its
//! reading of the label and its writing: a deposed leader's verbs are refused by the box itself.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use fabric::wire::{SCRATCH, lease_address};
use fabric::{BootId, Broken, Flush, Greeting, Host, Link, Time};
use futures::future::{OptionFuture, try_join_all};
use futures::{StreamExt, TryStreamExt, stream};
use layout::{Array, BoxId, Bucket, Label, LabelError, MAGIC, MENDER_SLOT, Map, MapVersion, Owner, Plan};
use layout::{ClockReading, Member, Nameplate, Series};
use layout::{Hole, NOTE_BYTES, PartitionId, SLOT_BYTES, Scratch, Segment, Shown, Slot, Term, Tier, Twin};
use protocol::{BoxSet, Found, Generation, Kin, Labelled, Replica, Verdict};
use replica::board;
use replica::notch::Passed;
use serde::de::DeserializeOwned;

use crate::boxes::search::Progress;
use crate::setback::Setback;

/// No pool gets this far. A plea has no checksum, and a damaged one must not use up the versions.
const VERSION_PLEADED_MAX: u64 = 1 << 48;
/// Opening a session takes fewer round trips than this.
pub const OPENING_ROUND_TRIPS: u32 = 16;
const WRITE_BYTES_MAX: usize = 256 << 10;
/// Few enough that the ticks, which share the link, are not late.
const WRITES_IN_FLIGHT_MAX: usize = 4;

/// What the check of a member's disk has found.
pub struct Examined {
    pub verdict: Verdict,
    /// `None` also if it has passed only on an operator's word.
    pub passed: Option<Rc<Passed>>,
}

/// What a box says of itself, and what the start of its region says.
pub struct Identity {
    pub greeting: Greeting,
    pub shown: Shown,
    /// See [`Scratch::trusted`].
    pub trusted: MapVersion,
    pub label: Result<Label, LabelError>,
    pub nameplate: Option<Nameplate>,
    /// Set once it has been compared with a map.
    pub kin: Kin,
    pub examined: Examined,
    /// See [`has_outrun_notes`](crate::boxes::disowned::has_outrun_notes).
    pub has_outrun_notes: bool,
    /// The copy of each to write first: one that was not relied on.
    pub spare_label: usize,
    pub spare_nameplate: usize,
}

/// A value from the first sound copy, and which copy is the other one. The sectors of the first may have gone back, so
/// `overrule` may make something else of the second.
async fn read_twin<T: DeserializeOwned>(
    link: &Link,
    place: Twin,
    overrule: fn(T, &T) -> Option<T>,
) -> Result<(Option<T>, usize), Broken> {
    let read = |copy: usize| board::read_sealed(link, place.addresses[copy], place.room_bytes, Flush::Yes);
    Ok(match futures::try_join!(read(0), read(1))? {
        (Some(first), second) => match second.and_then(|second| overrule(second, &first)) {
            Some(later) => (Some(later), 0),
            None => (Some(first), 1),
        },
        (None, second) => (second, 0),
    })
}

impl Identity {
    pub async fn read(link: &Link) -> Result<Identity, Broken> {
        let (shown, trusted, first_word, (label, spare_label), (nameplate, spare_nameplate)) = futures::try_join!(
            board::shown(link),
            link.read(Scratch::of(link.greeting()).trusted, 8, Flush::No).word(),
            link.read(0, 8, Flush::No).word(),
            read_twin(link, Label::place(link.greeting().region_bytes), Label::overrule),
            read_twin::<Nameplate>(link, Nameplate::PLACE, |_, _| None),
        )?;
        let label = label.ok_or(LabelError::of(first_word, nameplate.is_some()));
        let (greeting, trusted) = (link.greeting(), MapVersion(trusted));
        let examined = Examined { verdict: Verdict::NoNotch, passed: None };
        Ok(Identity {
            greeting,
            shown,
            trusted,
            label,
            nameplate,
            kin: Kin::Own,
            examined,
            has_outrun_notes: false,
            spare_label,
            spare_nameplate,
        })
    }

    /// The term that its label has promised.
    pub fn promised(&self) -> Term {
        self.label.as_ref().map_or(Term::default(), |label| label.promised)
    }

    /// Whether the box may be erased, to join the pool at an address that `map` lacks.
    pub fn can_join(&self, map: &Map, address: &str) -> bool {
        // An attempt that was cut short leaves this pool's label. Its map lacks the box, or was to add it.
        let is_newcomer = |label: &Label| {
            let is_unused = label.map.replicas_on(label.box_id).next().is_none();
            label.map.member(label.box_id).is_none_or(|member| member.address == address && is_unused)
        };
        let is_empty = match &self.label {
            _ if self.kin_of(map) == Kin::Abandoned => true,
            _ if self.kin_of(map) == Kin::Later => false,
            Ok(label) => label.map.pool() == map.pool() && is_newcomer(label),
            Err(error) => *error == LabelError::Empty && self.nameplate.is_none(),
        };
        is_empty && !self.shown.is_open()
    }

    /// What an election goes by, once the disk has been examined.
    pub fn found(&self) -> Found {
        let labelled = match &self.label {
            Ok(label) if label.boot == self.greeting.boot.0 => Labelled::ThisBoot,
            Ok(_) => Labelled::EarlierBoot,
            Err(_) => Labelled::Never,
        };
        Found { labelled, verdict: self.examined.verdict }
    }

    /// Whether an operator wants the disk believed, and no map has dealt with that yet.
    pub fn is_trusted(&self, member: &Member) -> bool {
        self.trusted == member.series
    }

    /// See [`Label::last_opened`].
    pub fn last_opened(&self) -> Option<u64> {
        self.label.as_ref().ok()?.last_opened(self.nameplate.as_ref())
    }

    /// See [`Label::is_disowned_by`].
    pub fn is_disowned_by(&self, map: &Map) -> bool {
        self.has_outrun_notes
            || self.label.as_ref().is_ok_and(|label| label.is_disowned_by(map, self.nameplate.as_ref()))
    }

    /// Whether the disk is in a series that the map does not know.
    pub fn is_ahead_of(&self, member: &Member) -> bool {
        self.nameplate.as_ref().is_some_and(|nameplate| nameplate.series > member.series)
    }
}

/// How far a box has come in this term.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// It waits to be let in.
    Arrived,
    /// The same, but its disk is old or empty, and its replicas cannot be spared yet.
    Unbelieved,
    /// It shows the map to servers.
    Serving,
    /// It is a witness-only box, and has its nameplate.
    Witnessing,
}

pub struct Session {
    pub address: String,
    pub link: Link,
    pub pass: fabric::Pass,
    /// As it was when the session began.
    pub found: Identity,
    pub standing: Cell<Standing>,
    /// It gets labels, and so may vote: see [`protocol::Disk::is_believed`].
    pub is_believed: Cell<bool>,
    /// It was intact when it was last judged, and was turned away only for a [conflict](crate::boxes::forgotten::Traces::conflict),
    /// or because it [cannot be cut](crate::plan::refound::can_cut) yet.
    pub is_deferred: Cell<bool>,
    /// Set once it has passed its check, if that was not so from the start.
    pub passed: RefCell<Option<Rc<Passed>>>,
    /// When its last [tick](crate::membership::tick) began, and which boxes could then keep notes.
    pub ticked: Cell<Option<(Time, BoxSet)>>,
    /// What [`vet`](crate::membership::vet) has found on two other replicas, and in which generation.
    pub vetted: RefCell<BTreeMap<PartitionId, Generation>>,
    /// The replica that has been found to [surpass](crate::election::surpass) its own, and in which generation.
    pub surpassed: RefCell<BTreeMap<PartitionId, (Generation, Replica)>>,
    /// The partitions that its table of arrays named when it was last judged.
    pub holds: RefCell<BTreeSet<PartitionId>>,
    /// How far it has been searched, while it waits to be let in.
    pub searched: Progress,
    shown: Cell<Shown>,
    staged: Cell<MapVersion>,
    has_shut: Cell<bool>,
}

impl Session {
    pub async fn open(host: &dyn Host, address: &str) -> Result<Session, Setback> {
        let link = host.connect(address).await?;
        let (pass, found) = Session::take(host, &link).await?;
        Ok(Session::new(address, link, pass, found))
    }

    /// The same, unless the box is silent for `patience`, or answers and takes longer than `limit` in all.
    pub async fn open_within(
        host: &(dyn Host + 'static),
        address: &str,
        patience: Duration,
        limit: Duration,
    ) -> Result<Session, Setback> {
        let open = async {
            let link = host.connect(address).await?;
            let taken = host.unless_silent(&link, patience, Session::take(host, &link)).await;
            let (pass, found) = taken.ok_or(Setback::Changed("it does not answer"))??;
            Ok(Session::new(address, link, pass, found))
        };
        host.timeout(limit, open).await.ok_or(Setback::Overdue)?
    }

    async fn take(host: &dyn Host, link: &Link) -> Result<(fabric::Pass, Identity), Setback> {
        let pass = board::seize(host, link, MENDER_SLOT).await?;
        let pass = pass.ok_or(Setback::Changed("another mender is at work"))?;
        Ok((pass, Identity::read(link).await?))
    }

    pub fn new(address: &str, link: Link, pass: fabric::Pass, found: Identity) -> Session {
        let shown = found.shown;
        let standing = Cell::new(Standing::Arrived);
        Session {
            address: address.into(),
            link,
            pass,
            found,
            standing,
            shown: shown.into(),
            is_believed: Cell::new(false),
            is_deferred: Cell::new(false),
            passed: RefCell::default(),
            ticked: Cell::default(),
            vetted: RefCell::default(),
            surpassed: RefCell::default(),
            holds: RefCell::default(),
            searched: Progress::default(),
            staged: Cell::default(),
            has_shut: Cell::new(false),
        }
    }

    pub fn boot(&self) -> BootId {
        self.link.greeting().boot
    }

    pub fn passed(&self) -> Option<Rc<Passed>> {
        self.passed.borrow().clone().or_else(|| self.found.examined.passed.clone())
    }

    /// Whether it has passed its check, in the series that `map` has.
    pub fn has_passed(&self, map: &Map, box_id: BoxId) -> bool {
        self.passed().is_some_and(|passed| Some(passed.series) == map.series(box_id))
    }

    /// Whether the box's replica of a partition has been vetted in the generation that `map` has.
    pub fn is_vetted(&self, map: &Map, id: PartitionId) -> bool {
        self.vetted.borrow().get(&id) == Some(&map.partition(id).membership.generation())
    }

    /// The replica that [surpasses](crate::election::surpass) the box's own, in the generation that `map` has.
    pub fn surpassed_by(&self, map: &Map, id: PartitionId) -> Option<Replica> {
        let (generation, replica) = *self.surpassed.borrow().get(&id)?;
        (generation == map.partition(id).membership.generation()).then_some(replica)
    }

    /// The partitions of which the disk has an array, though the map has no replica of them on this box. Such an
    /// array may be the last copy of a bucket: an empty disk's replicas are given up unvetted, and the right disk
    /// may come back after that.
    pub fn former_partitions(&self, map: &Map, box_id: BoxId) -> BTreeSet<PartitionId> {
        let placed = map.replicas_on(box_id).map(|(id, ..)| id).collect();
        &*self.holds.borrow() - &placed
    }

    /// Which map the box shows. Once it shows one, servers and meta may be using it.
    pub fn shown(&self) -> Shown {
        self.shown.get()
    }

    pub fn plan(&self, map: &Map) -> Result<Plan, Setback> {
        let plan = map.geometry.plan(self.link.greeting().region_bytes);
        plan.ok_or(Setback::Changed("a box is too small for this pool"))
    }

    pub fn scratch(&self) -> Scratch {
        Scratch::of(self.link.greeting())
    }

    /// Fails if another mender has taken the box.
    pub async fn confirm(&self) -> Result<(), Setback> {
        Ok(self.link.read(0, 8, Flush::No).await.map(drop)?)
    }

    /// Writes of one twin must not overlap in time.
    async fn write_twin(&self, place: Twin, spare: usize, sealed: &[u8]) -> Result<(), Setback> {
        assert!(sealed.len() as u64 <= place.room_bytes);
        self.link.write(place.addresses[spare], sealed, Flush::Yes).await?;
        Ok(self.link.write(place.addresses[1 - spare], sealed, Flush::Yes).await.map(drop)?)
    }

    /// Term and map are one sealed value, so no crash parts them.
    pub async fn write_label(&self, box_id: BoxId, promised: Term, map: &Map) -> Result<(), Setback> {
        let place = Label::place(self.link.greeting().region_bytes);
        let sealed = layout::seal(&Label { box_id, boot: self.boot().0, promised, map: map.clone() });
        if sealed.len() as u64 > place.room_bytes.min(self.scratch().map_room_bytes) {
            return Err(Setback::Changed("the map has outgrown a box's label"));
        }
        self.link.write(0, &MAGIC, Flush::Yes);
        self.write_twin(place, self.found.spare_label, &sealed).await
    }

    /// Rewrites a copy of the label that is damaged, from the other.
    pub async fn scrub_label(&self, box_id: BoxId, promised: Term, map: &Map) -> Result<(), Setback> {
        let place = Label::place(self.link.greeting().region_bytes);
        let sealed = layout::seal(&Label { box_id, boot: self.boot().0, promised, map: map.clone() });
        for address in place.addresses {
            if self.link.read(address, sealed.len(), Flush::No).await? != sealed {
                tracing::warn!(self.address, "rewriting a damaged label");
                self.link.write(address, &sealed, Flush::Yes).await?;
            }
        }
        Ok(())
    }

    /// Ends the session if a disk that has passed in `series` has been replaced by one from outside it. That one's notch
    /// looks merely damaged, so only its nameplate tells.
    ///
    /// The read is sent at once, so it comes before any verb that follows the call.
    pub fn require_disk_of(&self, series: Series) -> impl Future<Output = Result<(), Setback>> {
        let read = self.link.read(0, Series::NOTES.start as usize, Flush::No);
        async move {
            let bytes = read.await?;
            let from = |address: u64| &bytes[address as usize..];
            let notch = layout::words(from(Series::NOTCH_ADDRESS)).next().and_then(|word| series.notch(word));
            let is_foreign = |it: Nameplate| {
                Series { pool: it.pool, history: it.history, box_id: it.box_id, since: it.series } != series
            };
            let mut nameplates =
                Nameplate::PLACE.addresses.into_iter().filter_map(|it| layout::unseal(from(it)));
            if notch.is_none() && nameplates.any(is_foreign) {
                tracing::warn!(self.address, "another disk has been written over that of a running box");
                self.link.close();
                return Err(Setback::Changed("a box has another disk"));
            }
            Ok(())
        }
    }

    /// A witness-only box gets its first word too, for it has no label that would bring that.
    pub async fn write_nameplate(&self, nameplate: &Nameplate) -> Result<(), Setback> {
        if nameplate.series == MapVersion::default() {
            self.link.write(0, &MAGIC, Flush::Yes);
        }
        let series = self.passed().map(|passed| passed.series).filter(|it| it.since == nameplate.series);
        for copy in [self.found.spare_nameplate, 1 - self.found.spare_nameplate] {
            // Another disk may come at any moment, and the write destroys what tells it.
            let is_same = OptionFuture::from(series.map(|series| self.require_disk_of(series)));
            let write =
                self.link.write(Nameplate::PLACE.addresses[copy], &layout::seal(nameplate), Flush::Yes);
            is_same.await.transpose()?;
            write.await?;
        }
        Ok(())
    }

    /// Ends the session if an operator has trusted the disk since it began, so that the next one takes that up.
    /// Returns the version or the floor that [`Scratch::map_ahead`] has.
    pub async fn heed_pleas(&self, member: &Member) -> Result<(MapVersion, Option<u64>), Setback> {
        let word = |address| self.link.read(address, 8, Flush::No).word();
        let (trusted, ahead) =
            futures::try_join!(word(self.scratch().trusted), word(self.scratch().map_ahead))?;
        if MapVersion(trusted) == member.series && !self.found.is_trusted(member) {
            self.link.close();
            return Err(Setback::Changed("an operator trusts a box's disk"));
        }
        if ahead < VERSION_PLEADED_MAX {
            return Ok((MapVersion(ahead), None));
        }
        // It would hide every plea for a version. A node pleads until it is heard.
        self.link.cas(self.scratch().map_ahead, ahead, 0, Flush::No);
        Ok((MapVersion::default(), Some(ahead)))
    }

    /// Whether servers may hold leases on the box. One that has not restarted may be closed only because an earlier
    /// session began to [shut](Session::shut) it, and ended before it had revoked them.
    pub fn may_be_in_use(&self, member: Option<&Member>) -> bool {
        self.shown().is_open() || (!self.has_shut.get() && member.is_some_and(|it| it.admits(self.boot())))
    }

    /// Puts the box out of everybody's reach until it is shown a map again, as a restart does.
    pub async fn shut(&self) -> Result<(), Setback> {
        self.link.write(self.scratch().shown, &[0; 8], Flush::No).await?;
        board::revoke_from(&self.link, 0, Some(MENDER_SLOT)).await?;
        self.shown.take();
        self.has_shut.set(true);
        Ok(())
    }

    /// Makes the scratch space as after a start. The leases stay, and so the epoch must.
    pub async fn clear_scratch(&self) -> Result<(), Setback> {
        let (greeting, epoch) = (self.link.greeting(), self.scratch().epoch);
        for range in [lease_address(greeting.lease_slots)..epoch, epoch + 8..SCRATCH + greeting.scratch_bytes]
        {
            for start in range.clone().step_by(WRITE_BYTES_MAX) {
                let zeros = vec![0; WRITE_BYTES_MAX.min((range.end - start) as usize)];
                self.link.write(start, &zeros, Flush::No).await?;
            }
        }
        Ok(())
    }

    /// Puts a map that a majority holds beside the one that is shown.
    pub async fn stage(&self, map: &Map) -> Result<(), Setback> {
        if self.shown().version < map.version {
            self.link.write(self.scratch().map(!self.shown().copy), &layout::seal(map), Flush::No).await?;
            self.staged.set(map.version);
        }
        Ok(())
    }

    /// Shows servers the map that was staged. The first one shown opens the box.
    /// A box that it opens has forgotten the pool's time, and is reminded of `kept_ms`.
    pub async fn show(&self, kept_ms: Option<u64>) -> Result<(), Setback> {
        if self.shown().version < self.staged.get() {
            if let Some(kept_ms) = kept_ms.filter(|_| !self.shown().is_open()) {
                self.link.write(
                    self.scratch().clock(0),
                    &ClockReading::reminder(kept_ms).encode(),
                    Flush::No,
                );
            }
            let shown = Shown { version: self.staged.get(), copy: !self.shown().copy };
            self.link.write(self.scratch().shown, &shown.to_word().to_le_bytes(), Flush::No);
            self.shown.set(shown);
            board::raise_epoch(&self.link).await?;
        }
        Ok(())
    }

    async fn write_long(&self, address: u64, bytes: &[u8]) -> Result<(), Broken> {
        for (address, chunk) in (address..).step_by(WRITE_BYTES_MAX).zip(bytes.chunks(WRITE_BYTES_MAX)) {
            self.link.write(address, chunk, Flush::Yes).await?;
        }
        Ok(())
    }

    /// Forgets every array and every level, and puts the whole heap on the free list. Only `init` and
    /// [`Council::format`](crate::election::council::Council::format) may call this.
    pub async fn format(&self, plan: &Plan) -> Result<(), Setback> {
        assert!(!self.shown().is_open(), "a box that servers may be using is never formatted");
        let geometry = &plan.geometry;
        // Without a nameplate and a notch, a format that is cut short is begun again.
        self.write_twin(Nameplate::PLACE, 0, &[0; 16]).await?;
        self.write_long(Series::NOTCH_ADDRESS, &[0; 8]).await?;
        let words = (0..geometry.arrays).map(|_| layout::array_word(None)).chain([layout::level_word(0)]);
        self.write_long(plan.array_table, &Vec::from_iter(words.flat_map(u64::to_le_bytes))).await?;
        // With no array there is no note to put back.
        self.link.write(Scratch::of(self.link.greeting()).notes_refilled, &[1], Flush::No).await?;
        let reserved =
            |tier: Tier| tier.reserve_bytes(geometry, plan.segments) / u64::from(geometry.segment_bytes);
        let reserves =
            Tier::ALL.into_iter().flat_map(|tier| std::iter::repeat_n(tier, reserved(tier) as usize));
        let word = |(segment, tier)| {
            let whole = Hole { offset: 0, bytes: geometry.segment_bytes };
            Segment::offering(geometry, segment, tier, 0, &mut [whole]).0.to_word().to_le_bytes()
        };
        let table: Vec<u8> =
            (0..plan.segments).zip(reserves.chain(std::iter::repeat(Tier::Put))).flat_map(word).collect();
        Ok(self.write_long(plan.segment_table, &table).await?)
    }

    /// Fills arrays with empty buckets, and only then tells the sweep which partition each is for.
    pub async fn create_arrays(&self, plan: &Plan, arrays: &[(Array, Owner)]) -> Result<(), Setback> {
        let buckets = plan.geometry.buckets_at(meta::sweep::level(&self.link, plan).await?);
        fill_slots(
            &self.link,
            plan,
            arrays.iter().map(|&(array, owner)| (array, Some(owner.partition))),
            0..buckets,
        )
        .await?;
        let assignments = arrays.iter().map(|&(array, owner)| self.assign_array(plan, array, Some(owner)));
        try_join_all(assignments).await.map(drop)
    }

    pub async fn assign_array(&self, plan: &Plan, array: Array, owner: Option<Owner>) -> Result<(), Setback> {
        let word = layout::array_word(owner).to_le_bytes();
        Ok(self.link.write(plan.array_word(array), &word, Flush::Yes).await.map(drop)?)
    }
}

/// Makes these buckets of each array empty. Each array comes with its partition, if that is known.
pub async fn fill_slots(
    link: &Link,
    plan: &Plan,
    arrays: impl Iterator<Item = (Array, Option<PartitionId>)>,
    indexes: Range<u32>,
) -> Result<(), Broken> {
    let arrays = Vec::from_iter(arrays);
    clear_notes(link, plan, arrays.iter().map(|&(array, _)| array), indexes.clone()).await?;
    let empty = arrays.into_iter().map(|(array, partition)| {
        let slot = move |index| match partition {
            Some(partition) => Slot::initial(&plan.geometry, Bucket { partition, index }),
            None => Slot { head: Slot::initial_head(&plan.geometry, index), ..Slot::default() },
        };
        (array, slot)
    });
    write_slots(link, plan, empty, indexes).await
}

/// The commit notes of an earlier replica may name states that a restore has undone.
async fn clear_notes(
    link: &Link,
    plan: &Plan,
    arrays: impl Iterator<Item = Array>,
    indexes: Range<u32>,
) -> Result<(), Broken> {
    let per_write = (WRITE_BYTES_MAX / NOTE_BYTES) as u32;
    let runs = |array| plan.geometry.runs(indexes.clone(), per_write).map(move |run| (array, run));
    let clear = async |(array, run): (Array, Range<u32>)| {
        let zeros = vec![0; run.len() * NOTE_BYTES];
        let durable = link.write(plan.note(array, run.start), &zeros, Flush::Yes);
        // A page of scratch takes no memory until it is written.
        if let Some(address) = Scratch::of(link.greeting()).note(&plan.geometry, array, run.start)
            && link.read(address, zeros.len(), Flush::No).await? != zeros
        {
            link.write(address, &zeros, Flush::No).await?;
        }
        durable.await
    };
    stream::iter(arrays.flat_map(runs))
        .map(clear)
        .buffered(WRITES_IN_FLIGHT_MAX)
        .try_for_each(async |_| Ok(()))
        .await
}

/// Each array comes with the slot that it gets at an index.
async fn write_slots(
    link: &Link,
    plan: &Plan,
    arrays: impl Iterator<Item = (Array, impl Fn(u32) -> Slot + Copy)>,
    indexes: Range<u32>,
) -> Result<(), Broken> {
    let per_write = WRITE_BYTES_MAX / SLOT_BYTES;
    let runs = arrays
        .flat_map(|array| plan.geometry.runs(indexes.clone(), per_write as u32).map(move |run| (array, run)));
    let writes = runs.map(|((array, slot), run)| {
        let slots = Vec::from_iter(run.clone().map(|index| slot(index).to_bytes()));
        link.write(plan.slot(array, run.start), slots.as_flattened(), Flush::Yes)
    });
    stream::iter(writes).buffered(WRITES_IN_FLIGHT_MAX).try_for_each(async |_| Ok(())).await
}
