//! What becomes of a turn's replies: they are counted, and worded for the client's [library](crate::patience::library).

use fabric::Time;
use tokio::io::{AsyncRead, AsyncWrite};

use super::Connection;
use super::feed::Feed;
use crate::cluster::CLUSTER_DOWN;
use crate::commands::{name_at, tracking};
use crate::resp::reply::{Cause, Reply};
use crate::stats::activity::{Finished, Label};
use crate::store::session::{Muting, Session};
use crate::store::{Access, Store};
use crate::users::UNREADABLE;

pub struct Turn {
    /// Its command was the only one in the pipeline.
    pub is_last: bool,
    pub may_block: bool,
    pub began_at: Time,
}

/// Counts a command that has its reply `now`.
#[inline]
pub fn record(
    session: &Session,
    label: &Label,
    writes: Option<bool>,
    reply: &Reply,
    arrived_at: Time,
    now: Time,
) {
    let Store { worker, task, .. } = &session.store;
    let (took, client) = (now - arrived_at.max(task.unblocked_at.get()), session.client());
    worker.recorder.record(
        &worker.shared.activity,
        &*worker.host,
        Finished { label, reply, client, took, now },
    );
    worker.meters.record(writes, took, reply);
}

impl<R: AsyncRead + Unpin, W: AsyncWrite + Unpin> Connection<R, W> {
    pub(super) fn answer(&mut self, replies: Vec<Reply>, turn: Turn) {
        let Store { worker, turn_wrote, .. } = &self.session.store;
        let (is_memory_ample, turn_wrote) = (worker.budget.is_ample(), turn_wrote.get());
        let had_written = self.intake.may_pipeline_have_written();
        let has_changed_nothing =
            |reply: &Reply| reply.is_unavailable() || (turn.may_block && *reply == Reply::NilArray);
        self.intake.has_written |= turn_wrote && !replies.iter().all(has_changed_nothing);
        self.intake.has_ever_written |= self.intake.has_written;
        // As far as can be told, nothing is applied twice if all of the pipeline is sent again.
        let may_be_sent_again = !had_written && !self.intake.has_written && !self.pipeline.has_write_ahead();
        let is_alone = turn.is_last
            && self.intake.backlog.is_empty()
            && self.intake.input.is_between_requests()
            && !had_written;
        let (mut has_ended, count) = (false, replies.len());
        for reply in replies {
            let done = self.pipeline.finish(reply);
            record(&self.session, &done.label, done.writes, &done.reply, done.arrived_at, self.now);
            let access = if done.writes.unwrap_or(turn_wrote) { Access::Write } else { Access::Read };
            let mut reply = self.redirector.reword(done.reply);
            if has_ended {
                continue;
            } else if reply.cause().is_some() {
                if self.must_close_at(&reply, may_be_sent_again, &turn) {
                    (has_ended, self.session.quitting) = (true, true);
                    continue;
                } else if may_be_sent_again && self.says_loading(&reply, &done.label, &turn) {
                    // It sends all again, so nothing behind this may run.
                    (has_ended, self.session.quitting, reply) = (true, true, reply.as_loading());
                } else if is_alone && access == Access::Read {
                    reply = self.reword_for_phpredis(reply);
                }
            }
            if !self.session.muting.takes_reply() || matches!(reply, Reply::Several(_)) {
                self.output.push(reply, self.session.protocol, access, is_memory_ample);
            }
        }
        if self.session.tracking.is_some() {
            tracking::note_replies(&mut self.session, count);
            Feed::of(&self.session).tell_of_stale_keys(&mut self.output);
        }
    }

    /// Whether the client is told of an `error` by the end of its connection instead.
    fn must_close_at(&self, error: &Reply, may_be_sent_again: bool, turn: &Turn) -> bool {
        // Clients send a blocking command again when its connection closes. An error would end many a worker.
        let is_blocked_at_stop = turn.may_block && *error == Reply::STOPPING && may_be_sent_again;
        // A client that takes no replies counts on its commands. And if CLIENT REPLY is refused, it expects other replies.
        let may_be_muted = self.session.muting != Muting::Nothing || self.intake.habits.changes_replies;
        let is_failure = matches!(error.cause(), Some(Cause::Unavailable | Cause::Unknown | Cause::Full));
        is_blocked_at_stop || (may_be_muted && is_failure)
    }

    fn says_loading(&self, error: &Reply, label: &Label, turn: &Turn) -> bool {
        // To have too many calls in flight is no outage, even just after one.
        if !error.is_unavailable() || *error == client::Error::Busy.into() || !self.intake.may_be_ended() {
            return false;
        } else if *error == UNREADABLE && matches!(name_at(label.command), Some("auth" | "hello")) {
            return self.intake.habits.needs_loading_at_login();
        }
        let worker = &self.session.store.worker;
        let is_in_outage = worker.keys_out_at.get().is_some_and(|at| at + 2 * worker.tick >= turn.began_at);
        is_in_outage && self.intake.habits.needs_loading_in_outage()
    }

    /// For the error of a read that is all of its pipeline.
    fn reword_for_phpredis(&mut self, error: Reply) -> Reply {
        let habits = &self.intake.habits;
        let is_refused = error.is_unavailable() || error == CLUSTER_DOWN;
        self.session.quitting |= is_refused && habits.must_reconnect_after_refusal();
        if error.is_unavailable() && habits.needs_cluster_down() { error.as_cluster_down() } else { error }
    }
}
