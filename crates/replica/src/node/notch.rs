//! Carrying out what [`protocol::witness`] decides, on one connection to a box and some to its witnesses.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::time::Duration;

use fabric::{Broken, Flush, Host, Link};
use futures::stream::FuturesUnordered;
use futures::{Stream, StreamExt};
use layout::{BoxId, Map, Series};
use protocol::witness::{Check, Order, Pass, Secured, Securing};
use protocol::{BoxSet, Notch, Verdict, Witnesses};

/// A witness, and a connection that may use its region.
pub type Witness<'a> = (BoxId, &'a Link);

/// How long a [`check`] waits for notes.
#[derive(Clone, Copy)]
pub struct Patience {
    pub for_enough: Duration,
    /// The rest matter only if a witness has gone back too.
    pub for_the_rest: Duration,
}

/// What a [`check`] has read.
pub struct Reading {
    pub series: Series,
    pub check: Check,
    /// The word of each witness that has answered, sound or not.
    pub notes: BTreeMap<BoxId, u64>,
    /// The box's own word, from after all those.
    pub word: u64,
}

impl Reading {
    pub fn verdict(&self) -> Verdict {
        self.check.conclude(self.series.notch(self.word))
    }
}

fn begin_check(map: &Map, box_id: BoxId, link: &Link) -> (Series, Check) {
    let (series, member) = map.series(box_id).zip(map.member(box_id)).expect("it is a member");
    (series, Check::begin(member.witnesses, member.is_cleared(link.greeting().boot)))
}

fn ask_notes(
    series: Series,
    witnesses: &[Witness],
    flush: Flush,
) -> impl Stream<Item = (BoxId, Result<u64, Broken>)> + Unpin + use<> {
    let read = |&(witness, link): &Witness| {
        let word = link.read(series.note_address(), 8, flush);
        async move { (witness, word.word().await) }
    };
    FuturesUnordered::from_iter(witnesses.iter().map(read))
}

/// Reads the notes of `witnesses`, and then the notch at `link`. `box_id` must be a member.
pub async fn check(
    host: &(dyn Host + 'static),
    map: &Map,
    (box_id, link): (BoxId, &Link),
    witnesses: &[Witness<'_>],
    patience: Patience,
) -> Result<Reading, Broken> {
    let (series, mut check) = begin_check(map, box_id, link);
    let mut reads = ask_notes(series, witnesses, Flush::Yes);
    let (mut notes, mut until) = (BTreeMap::new(), host.now() + patience.for_enough);
    while let Some(Some((witness, word))) = host.timeout(until.saturating_sub(host.now()), reads.next()).await
    {
        let Ok(word) = word else { continue };
        notes.insert(witness, word);
        check.hear(witness, series.note(witness, word));
        if check.is_enough() {
            until = until.min(host.now() + patience.for_the_rest);
        }
    }
    let word = link.read(Series::NOTCH_ADDRESS, 8, Flush::Yes).word().await?;
    Ok(Reading { series, check, notes, word })
}

/// Why nothing has been secured.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Failure {
    /// Too few witnesses have taken the note.
    Witnesses,
    /// The connection has broken, or must be checked again.
    Box,
}

/// A connection that has passed its check. All that is secured through it must use that very connection.
pub struct Passed {
    pub series: Series,
    pass: Pass,
    seen: Cell<Notch>,
    /// The word that each witness last had. It only saves a read.
    notes: RefCell<BTreeMap<BoxId, u64>>,
}

impl Passed {
    pub fn new(series: Series, pass: Pass, notes: BTreeMap<BoxId, u64>) -> Passed {
        Passed { series, pass, seen: pass.notch().into(), notes: notes.into() }
    }

    /// The highest notch that it has had in an answer.
    pub fn seen(&self) -> Notch {
        self.seen.get()
    }

    /// Whether the box still passes. `link` may be the second connection of the same lease. Once half of the seats are
    /// enough, it waits `for_the_rest`, which may have a note that these have missed. It returns the witnesses that
    /// are then still [awaited](Check::awaited).
    ///
    /// The notch travels with the notes, so it may be behind one only because others have raised both since.
    pub async fn check_again(
        &self,
        host: &(dyn Host + 'static),
        map: &Map,
        (box_id, link): (BoxId, &Link),
        witnesses: &[Witness<'_>],
        for_the_rest: Duration,
    ) -> Result<BoxSet, Failure> {
        let ((series, mut check), seen) = (begin_check(map, box_id, link), self.seen());
        let read_notch = || link.read(Series::NOTCH_ADDRESS, 8, Flush::No);
        let (early, mut notes) = (read_notch(), ask_notes(series, witnesses, Flush::No));
        let (mut until, mut silent) = (None, BoxSet::from_iter(witnesses.iter().map(|it| it.0)));
        while !check.is_complete() {
            if check.is_enough() {
                until.get_or_insert(host.now() + for_the_rest);
            }
            let next = match until {
                Some(until) => host.timeout(until.saturating_sub(host.now()), notes.next()).await.flatten(),
                None => notes.next().await,
            };
            let Some((witness, word)) = next else { break };
            silent = silent.without(witness);
            check.hear(witness, word.ok().and_then(|word| series.note(witness, word)));
            self.guess_note(witness, word.ok());
        }
        check.is_enough().then_some(()).ok_or(Failure::Witnesses)?;
        let passes = |word: Result<u64, Broken>| {
            let notch = word.ok().and_then(|it| series.notch(it));
            let has_passed = check.confirms(notch, seen);
            // The next securing begins with a CAS from this.
            self.seen.update(|seen| notch.filter(|_| has_passed).map_or(seen, |it| it.max(seen)));
            has_passed
        };
        let has_passed = passes(early.word().await) || passes(read_notch().word().await);
        has_passed.then_some(check.awaited(silent)).ok_or(Failure::Box)
    }

    /// Takes in a `word` that a witness has had, unless a CAS that is on its way will leave a higher note.
    fn guess_note(&self, witness: BoxId, word: Option<u64>) {
        let (mut notes, note) = (self.notes.borrow_mut(), |word| self.series.note(witness, word));
        let known = notes.get(&witness).copied();
        if let Some(word) = word.filter(|&word| known != Some(word) && note(word) > known.and_then(note)) {
            notes.insert(witness, word);
        }
    }

    /// Makes every image from before this call fail its check. `in_reach` are some of `witnesses`.
    pub async fn secure(
        &self,
        link: &Link,
        witnesses: Witnesses,
        in_reach: &[Witness<'_>],
    ) -> Result<Secured, Failure> {
        self.run(link, Securing::begin(self.pass, witnesses, self.seen()), in_reach).await
    }

    /// The same, and it turns the page.
    pub async fn tick(
        &self,
        link: &Link,
        witnesses: Witnesses,
        in_reach: &[Witness<'_>],
    ) -> Result<Secured, Failure> {
        self.run(link, Securing::tick(self.pass, witnesses, self.seen()), in_reach).await
    }

    async fn run(
        &self,
        link: &Link,
        mut securing: Securing,
        in_reach: &[Witness<'_>],
    ) -> Result<Secured, Failure> {
        // How far others have lately raised the count within a round trip, and so kept the page from being turned.
        let mut lead = 0;
        loop {
            let order = securing.order();
            let found = match order {
                Order::Done(secured) => return Ok(secured),
                Order::Note(notch) => {
                    let met = self.note_on(in_reach, notch, |boxes| securing.noted(boxes)).await?;
                    securing.meet(met);
                    continue;
                }
                Order::Read => link.read(Series::NOTCH_ADDRESS, 8, Flush::Yes).word().await,
                Order::Raise { from, to } => {
                    self.guess(link, order, lead);
                    self.raise(link, from, to).await
                }
            };
            securing.found(found.ok().and_then(|word| self.series.notch(word))).map_err(|_| Failure::Box)?;
            self.seen.update(|seen| seen.max(securing.seen()));
            lead = lead.max(order.missed_by(securing.seen()));
        }
    }

    /// The order's own CAS follows these. It finds what they have done, and flushes that.
    fn guess(&self, link: &Link, order: Order, lead: u16) {
        for guess in order.guesses(lead) {
            let [expected, new] = guess.map(|notch| self.series.word(self.series.box_id, notch));
            link.cas(Series::NOTCH_ADDRESS, expected, new, Flush::No);
        }
        if order.guesses(lead).next().is_some() {
            link.fence();
        }
    }

    /// For the mender: the notch that is to replace one that a `reading` on this connection has found damaged.
    pub async fn mend(
        &self,
        reading: &Reading,
        witnesses: Witnesses,
        in_reach: &[Witness<'_>],
    ) -> Option<Notch> {
        let known = reading.check.mend(self.seen())?;
        self.note_on(in_reach, known, |boxes| witnesses.can_note(boxes)).await.ok()?;
        Some(known.ceiling())
    }

    /// Returns the highest note that those who were enough now have.
    async fn note_on(
        &self,
        in_reach: &[Witness<'_>],
        notch: Notch,
        mut is_enough: impl FnMut(BoxSet) -> bool,
    ) -> Result<Notch, Failure> {
        let note = async |&witness| Some((self.note(witness, notch).await?, witness.0));
        let mut notes = FuturesUnordered::from_iter(in_reach.iter().map(note));
        let (mut done, mut highest) = (BoxSet::EMPTY, notch);
        while !is_enough(done) {
            if let Some((note, witness)) = notes.next().await.ok_or(Failure::Witnesses)? {
                (done, highest) = (done.with(witness), highest.max(note));
            }
        }
        Ok(highest)
    }

    /// Returns the word that the CAS has found. That shows `from` only if it has won.
    async fn raise(&self, link: &Link, from: Notch, to: Notch) -> Result<u64, Broken> {
        let [mut expected, new] = [from, to].map(|notch| self.series.word(self.series.box_id, notch));
        loop {
            let found = link.cas(Series::NOTCH_ADDRESS, expected, new, Flush::Yes).word().await?;
            // It may have lost only to a flipped bit.
            if std::mem::replace(&mut expected, found) == found || self.series.notch(found) != Some(from) {
                return Ok(found);
            }
        }
    }

    /// Returns what the witness now has, if that is this note or a higher one. It changes no word that is not a note of this series.
    async fn note(&self, (witness, link): Witness<'_>, notch: Notch) -> Option<Notch> {
        let (address, new) = (self.series.note_address(), self.series.word(witness, notch));
        let is_lower = |&word: &u64| self.series.note(witness, word).is_some_and(|note| note < notch);
        let mut expected = self.notes.borrow().get(&witness).copied().filter(is_lower);
        // Each lost race raises the note, so this ends.
        loop {
            let ticket = match expected {
                Some(word) => link.cas(address, word, new, Flush::Yes),
                None => link.read(address, 8, Flush::Yes),
            };
            // Nobody may wait for the answer of a slow witness, and the next guess must be right all the same.
            self.notes.borrow_mut().extend(expected.map(|_| (witness, new)));
            let found = ticket.word().await.ok()?;
            if expected == Some(found) {
                return Some(notch);
            }
            self.notes.borrow_mut().insert(witness, found);
            if !is_lower(&found) {
                return self.series.note(witness, found);
            }
            expected = Some(found);
        }
    }

    /// For the mender: brings a witness's note up to the notch of a `reading` on this connection, also if it is missing or
    /// damaged. Returns whether the witness then has a note.
    pub async fn fill(&self, (witness, link): Witness<'_>, reading: &Reading) -> bool {
        let (Some(&word), Some(notch)) = (reading.notes.get(&witness), self.series.notch(reading.word))
        else {
            return false;
        };
        self.notes.borrow_mut().insert(witness, word);
        match self.series.note(witness, word) {
            Some(note) => note >= notch || self.note((witness, link), notch).await.is_some(),
            None => {
                let new = self.series.word(witness, notch);
                self.notes.borrow_mut().insert(witness, new);
                link.cas(self.series.note_address(), word, new, Flush::Yes).word().await == Ok(word)
            }
        }
    }
}
