//! The messages of an update, from its draft until its outcome is known.

use std::sync::{Mutex, MutexGuard};

use crate::draft::{Draft, News};
use crate::pubsub::mesh::Mesh;
use crate::pubsub::message::Message;
use crate::resp::reply::Reply;

/// Those of its last run that had any. It may run on another thread.
#[derive(Default)]
pub struct Unsent(Mutex<Vec<Message>>);

impl Unsent {
    fn messages(&self) -> MutexGuard<'_, Vec<Message>> {
        self.0.lock().expect("a panic ends the process")
    }

    /// Adds what is to be [announced](super::Store::announce) after the commit. Undoes the changes if that could not be done now.
    pub fn with_news<T>(&self, output: T, draft: &mut Draft, mesh: &Mesh) -> Option<(T, News)> {
        let news = draft.take_news();
        if !news.messages.is_empty() {
            if !mesh.may_commit(&news.messages, news.has_changed_keys) {
                draft.discard_changes();
                return None;
            }
            self.messages().clone_from(&news.messages);
        }
        Some((output, news))
    }

    /// The update has ended with `error`.
    pub fn fail(&self, error: &Reply, mesh: &Mesh) {
        if error.is_unknown() {
            mesh.withhold(&self.messages());
        }
    }
}
