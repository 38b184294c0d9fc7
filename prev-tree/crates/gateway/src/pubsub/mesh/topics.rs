//! Channels and patterns, each with whoever listens to it.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;

use crate::pubsub::message::{Kind, Message};
use crate::resp::glob::Glob;

#[derive(Default)]
pub struct Topics<Listeners> {
    by_kind: [HashMap<Bytes, Listeners>; 3],
    globs: BTreeMap<Bytes, Glob>,
}

impl<Listeners: Default> Topics<Listeners> {
    pub fn get(&self, kind: Kind, name: &[u8]) -> Option<&Listeners> {
        self.by_kind[kind as usize].get(name)
    }

    /// A pattern that is too long matches nothing.
    pub fn get_or_insert(&mut self, kind: Kind, name: &Bytes) -> &mut Listeners {
        if kind == Kind::Pattern && !self.globs.contains_key(name) {
            self.globs.extend(Glob::new(name).map(|glob| (name.clone(), glob)));
        }
        self.by_kind[kind as usize].entry(name.clone()).or_default()
    }

    pub fn remove(&mut self, kind: Kind, name: &[u8]) {
        self.by_kind[kind as usize].remove(name);
        if kind == Kind::Pattern {
            self.globs.remove(name);
        }
    }

    pub fn of_kind(&self, kind: Kind) -> impl ExactSizeIterator<Item = (&Bytes, &Listeners)> {
        self.by_kind[kind as usize].iter()
    }

    /// Those who get `message`, each with the pattern by which they do.
    pub fn matching<'a>(
        &'a self,
        message: &'a Message,
    ) -> impl Iterator<Item = (Option<&'a Bytes>, &'a Listeners)> {
        let by_name = self.get(message.kind(), &message.channel).map(|listeners| (None, listeners));
        let globs =
            self.globs.iter().filter(|(_, glob)| !message.is_sharded && glob.matches(&message.channel));
        let by_pattern =
            globs.map(|(pattern, _)| (Some(pattern), &self.by_kind[Kind::Pattern as usize][pattern]));
        by_name.into_iter().chain(by_pattern)
    }
}
