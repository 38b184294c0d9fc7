//! Running posts in a state, and keeping its log. [`protocol::post`] decides.

use layout::{Fingerprint, PostLog, Slip, State};
use protocol::post::{Log, Receipt, Standing};
use replica::Step;

use crate::shared::Shared;
use crate::update::{Change, Needs, Update};
use crate::write::call::{Call, Origin};
use crate::write::posts::order::Outcome;

/// A receipt that is not acknowledged stays for so many states, whatever a clock says.
const KEPT_STATES_MIN: u64 = 64;

/// The log of a batch's next state.
pub struct Logbook {
    posts: Option<Box<PostLog>>,
    /// That of the base.
    seq: u64,
    /// Some call needs that state, be it only for its log.
    pub has_changed: bool,
    /// It has a receipt for a put without a condition.
    has_put: bool,
    /// Its server has other calls in flight.
    is_busy: bool,
}

impl Logbook {
    #[inline]
    pub fn new(shared: &Shared, step: &Step, base: &State, acknowledged: &[(u64, u32)]) -> Logbook {
        let (context, seq) = (step.context(), base.rank.seq);
        let mut posts = base.posts.clone();
        if let Some(PostLog { log, .. }) = posts.as_deref_mut() {
            log.drop_acknowledged(seq, |it| acknowledged.binary_search(&(it.pen, it.number)).is_ok());
            let (now_s, kept_s) = (context.unix_s() as u8, context.timing.history_lifetime.as_secs() + 1);
            let age_s = |it: &Receipt<Slip>| now_s.wrapping_sub(it.body.second).cast_signed().unsigned_abs();
            log.forget(|it| seq > it.seq + KEPT_STATES_MIN && u64::from(age_s(it)) > kept_s.min(100));
        }
        Logbook { posts, seq, has_changed: false, has_put: false, is_busy: shared.is_busy() }
    }

    /// Runs a call that stands for a post, if that is due. Returns whether the call needs the next state.
    pub fn run(
        &mut self,
        step: &Step,
        base: &State,
        update: &mut Update,
        call: &Call,
        change: &mut Change,
    ) -> bool {
        let (posted, context) = (call.posted.as_ref().expect("it is a post"), step.context());
        posted.note_outcome(Outcome::Declined);
        call.grows.set(false);
        if posted.is_decided_in(step, base) {
            return false;
        }
        // To run it now would take a guard.
        if call.origin == Origin::Mail
            && call.needs.minds_deadlines()
            && update.has_new_deadline(call.keys[0].1)
        {
            return false;
        }
        let (receipts_max, Fingerprint(key)) = (PostLog::receipts_max(step.geometry()), call.keys[0].1);
        let is_due = posted.judge(step, self.seq, self.posts.as_deref()) == Standing::Due;
        if let Some(posts) =
            self.posts.as_mut().filter(|it| is_due && it.log.has_room(posted.post, receipts_max))
        {
            let is_overtaken = posted.may_be_given_up && posts.log.has_overtaken(posted.post, key);
            let runs = !posted.is_withdrawn()
                && !is_overtaken
                && !context.clock.now().has_passed(Some(posted.deadline_ms));
            if runs && call.note_run(update, change).is_err() {
                posted.note_outcome(Outcome::Declined);
            }
            if runs && update.has_overwritten() {
                posts.log.note_overwrite(self.seq, |key| may_touch(call, key));
            }
            // Between idle servers a race is quicker for a lone put, and for those of which only one can hold. So those let the
            // log grow old, and no sign is put up for an old log.
            let is_second_put = call.needs == Needs::Nothing && std::mem::replace(&mut self.has_put, true);
            if self.is_busy || !posted.is_put || is_second_put {
                posts.used_at_s = context.unix_s();
            }
            let outcome = posted.outcome().to_layout();
            let slip = Slip { outcome, slot: posted.sender.0, second: context.unix_s() as u8 };
            posts.log.serve(self.seq, posted.post, slip);
            posted.note_served(slip, self.seq + 1);
            if is_overtaken {
                posts.log.tell_apart(key, receipts_max);
            }
        } else if call.origin == Origin::Mail && !is_due {
            return false;
        }
        // If it cannot have a receipt yet, a state at least moves the windows on, so that others can go.
        self.has_changed = true;
        true
    }

    /// Comes after each call that is no post.
    #[inline]
    pub fn note_run(&mut self, update: &Update, call: &Call) {
        if let Some(posts) = self.posts.as_mut().filter(|_| update.has_overwritten()) {
            posts.log.note_overwrite(self.seq, |key| may_touch(call, key));
        }
    }

    /// The next state's log. It lets servers post if one `is_wished` for.
    #[inline]
    pub fn close(mut self, shared: &Shared, is_wished: bool) -> Option<Box<PostLog>> {
        if is_wished {
            let log = self.posts.take().map_or_else(|| Log::open(self.seq), |posts| posts.log);
            self.posts = Some(Box::new(PostLog { log, used_at_s: shared.context().unix_s() }));
        }
        self.posts.filter(|posts| !replica::register::is_spent(shared.context(), posts))
    }
}

/// A call that deals with intents may also move keys that it does not name.
fn may_touch(call: &Call, key: u64) -> bool {
    matches!(call.needs, Needs::Intents { .. } | Needs::AllNotes)
        || call.keys.iter().any(|(_, named)| named.0 == key)
}
