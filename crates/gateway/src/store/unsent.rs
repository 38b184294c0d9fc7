//! The messages of an update, from its draft until its outcome is known.

use std::sync::{Mutex, MutexGuard};

use crate::draft::{Draft, News};
use crate::pubsub::mesh::{Mesh, Warnings, are_acknowledged};
use crate::pubsub::message::Message;
use crate::resp::reply::Reply;

/// The update may run on another thread.
#[derive(Default)]
pub struct Unsent(Mutex<Contents>);

#[derive(Default)]
struct Contents {
    /// Those of its last run that had any.
    messages: Vec<Message>,
    warnings: Warnings,
}

impl Unsent {
    /// For an update that has no time for a third run.
    pub fn of_slow_update() -> Unsent {
        let unsent = Unsent::default();
        unsent.contents().warnings.wants_blankets = true;
        unsent
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("a panic ends the process")
    }

    /// Waits for the gateways whose warnings its last run lacked.
    pub async fn until_warned(&self) {
        let lacking = std::mem::take(&mut self.contents().warnings.lacking);
        are_acknowledged(lacking).await;
    }

    /// The update has committed these `news`, and will not run again.
    pub fn finish(&self, news: &News) {
        if !news.messages.is_empty() {
            self.contents().warnings = Warnings::default();
        }
    }

    /// Adds what is to be [announced](super::Store::announce) after the commit. Undoes the changes if that could not be done now.
    pub fn with_news<T>(&self, output: T, draft: &mut Draft, mesh: &Mesh) -> Option<(T, News)> {
        let news = draft.take_news();
        if !news.messages.is_empty() {
            let Contents { messages, warnings } = &mut *self.contents();
            if !mesh.may_commit(&news.messages, news.has_changed_keys, warnings) {
                draft.discard_changes();
                return None;
            }
            messages.clone_from(&news.messages);
        }
        Some((output, news))
    }

    /// The update has ended with `error`.
    pub fn fail(&self, error: &Reply, mesh: &Mesh) {
        if error.is_unknown() {
            mesh.withhold(&self.contents().messages);
        }
    }
}
