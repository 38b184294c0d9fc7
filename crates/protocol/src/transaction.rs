//! Transactions across buckets. They are a layer above agreement, and use a bucket only as a linearizable register.
//!
//! The server that runs a transaction is its **coordinator**. It makes three kinds of write, each after the last has
//! been acknowledged:
//!
//! 1. A **decision**, which says "pending", in the bucket of the first key. That key is the **anchor**.
//! 2. An **intent** beside each key that it reads or writes, if the key is still as it was read. No other call
//!    changes a key that has an intent, and neither does expiry.
//! 3. The commit, which turns the pending decision into "committed". The transaction takes effect at that instant.
//!
//! An intent is no lock. Whoever meets one reads its decision, and does as the [`Verdict`] says. Anybody may **abort**
//! a pending transaction at any time, by removing its decision. So clocks decide only when to stop waiting.
//!
//! A change that depends on the time must take effect at that time, and not at its commit. So its intents **close** their
//! keys: a reader then waits too, or aborts it. It reads the clock only when all are in. From then until the commit nobody
//! has seen or changed its keys, so nobody can tell the two instants apart.
//!
//! # Why transactions are strictly serializable
//!
//! **A decision is made once.** It is written once, as pending, and both the commit and an abort need it to be pending.
//!
//! **While it is pending, all its intents stay.** So at the commit every key is as the coordinator read it. Only a
//! coordinator that knows that no commit of its own can take effect may discard them sooner.
//!
//! **A committed decision is removed only after all its intents.** So if somebody sees an intent, and later finds no
//! decision, either the transaction was aborted or that intent is gone. Removing that very intent is right in both cases.
//!
//! **A [`Verdict`] comes only from the decision.** Whoever cannot reach that waits, for others may reach it, and act on it.
//! Only a get need not, if the intent [came after it began](Look::has_intent_since).
//!
//! # If all boxes are restored
//!
//! A restore leaves the buckets as they were at one instant, so the argument holds for them. But what a server has
//! learnt since that instant is no longer true: that an intent is in, what a decision says, that a tag has applied.
//! So a write that rests on another call is made only in that call's [`Timeline`]. Otherwise a
//! coordinator begins a new attempt, and whoever tidies up reads the decision again.
//!
//! # If the anchor's bucket is lost
//!
//! A salvage may bring it back without a decision, or with an old one. The other buckets must still end alike.
//!
//! - A tag that applies its intents keeps a **receipt** until all others have applied theirs.
//! - Before the salvage, each intent gets a **stay**: no verdict that was read before the stay counts for it. So the
//!   other buckets stand still, and their [`Traces`] show whether any of them has acted on the decision.
//! - If one has, the rest are made to do the same. If none has, any decision will do but a pending one, which could be
//!   made a second time.

use crate::doubt::Fate;
use crate::floor::Timeline;

/// What an intent does to its key if the transaction commits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Effect {
    /// Nothing. The transaction only reads the key.
    Keep,
    /// Nothing either, but it has closed the key, and may yet choose to replace it.
    Close,
    /// The key gets the value that is staged beside it. If none is, the key is deleted.
    Replace,
}

impl Effect {
    /// Whether a call must learn the intent's fate first. `changes` says that the call changes the key, or expires it.
    pub fn blocks(self, changes: bool) -> bool {
        changes || self != Effect::Keep
    }
}

/// What the anchor's bucket says of a transaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Decision {
    /// It may still commit.
    Pending,
    /// It has taken effect.
    Committed,
    /// It was aborted, or it has committed and all its intents are gone.
    Absent,
}

/// What to do about an intent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Verdict {
    /// Leave it. The value that was seen beside it was the key's value at that time, so a get may answer with that,
    /// unless the key was closed before the get began.
    Wait,
    /// Carry out its effect and remove it, if it is still there.
    Apply,
    /// Remove it, if it is still there. Nothing follows about the key, which must be read again.
    Discard,
}

/// What the other tags show of a transaction whose anchor's bucket is lost, once each of its intents has a stay.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Traces {
    /// Some tag has applied its intents.
    pub has_receipt: bool,
    /// Some tag that is known to be among its own has no intent.
    pub lacks_intent: bool,
}

/// What a get has found beside its key's value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Look<Id> {
    /// That of the step.
    pub timeline: Timeline,
    /// The transaction that has an intent there.
    pub intent: Option<Id>,
}

impl<Id: PartialEq> Look<Id> {
    /// Whether its intent was written after the get's `first` look. The value beside it was then the key's value, for no
    /// transaction commits before its intents are in. So the get may answer with that, whatever the decision says.
    pub fn has_intent_since(&self, first: &Look<Id>) -> bool {
        self.timeline == first.timeline && self.intent != first.intent
    }
}

impl Traces {
    /// The verdict on the intents that are left. Those that wait follow whatever decision the salvage keeps.
    pub fn verdict(self) -> Verdict {
        if self.has_receipt {
            Verdict::Apply
        } else if self.lacks_intent {
            Verdict::Discard
        } else {
            Verdict::Wait
        }
    }
}

impl Decision {
    /// What the coordinator's commit makes of it.
    pub fn after_commit(self) -> Decision {
        if self == Decision::Pending { Decision::Committed } else { self }
    }

    /// What anybody's abort makes of it.
    pub fn after_abort(self) -> Decision {
        if self == Decision::Pending { Decision::Absent } else { self }
    }

    /// The verdict on an intent that was seen **before** this decision was read.
    pub fn verdict(self) -> Verdict {
        match self {
            Decision::Pending => Verdict::Wait,
            Decision::Committed => Verdict::Apply,
            Decision::Absent => Verdict::Discard,
        }
    }

    /// What the coordinator knows once its commit has left this decision. `in_doubt` says that an earlier commit of
    /// the same transaction got no answer. That one may have won, and others may have tidied up since.
    pub fn fate(self, in_doubt: bool) -> Fate {
        match self {
            Decision::Committed => Fate::Applied,
            Decision::Absent if !in_doubt => Fate::Dropped,
            Decision::Absent | Decision::Pending => Fate::Unknown,
        }
    }
}
