//! The puts and gets around one fork, and what must hold of them. Each key has one writer, whose puts are numbered.
//!
//! A put that began before the fork may be lost. But once it has been acknowledged, and then missed, it stays lost.
//! One that the copy has caught halfway counts there as unknown.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;

use client::{Error, Server, Version};
use fabric::Time;

use crate::machine::World;

#[derive(Debug)]
struct Put {
    began: Time,
    ended: Time,
    outcome: Result<(), Error>,
}

#[derive(Debug)]
struct Get {
    began: Time,
    ended: Time,
    /// The number of a put.
    found: Option<usize>,
    version: Option<Version>,
}

#[derive(Default)]
struct Calls {
    puts: Vec<Put>,
    gets: Vec<Get>,
}

pub struct Record {
    world: Rc<World>,
    keys: RefCell<BTreeMap<usize, Calls>>,
    copied_at: Cell<Time>,
    forked_at: Cell<Time>,
}

impl Record {
    pub fn new(world: Rc<World>) -> Record {
        Record { world, keys: RefCell::default(), copied_at: Time::MAX.into(), forked_at: Time::MAX.into() }
    }

    pub fn note_copy(&self) {
        self.copied_at.set(self.world.now());
    }

    pub fn note_fork(&self) {
        self.forked_at.set(self.world.now());
    }

    pub fn has_forked(&self) -> bool {
        self.forked_at.get() <= self.world.now()
    }

    pub async fn put(&self, server: &Server, key: usize) {
        let (began, number) = (self.world.now(), self.keys.borrow_mut().entry(key).or_default().puts.len());
        let outcome = server.put(format!("key {key}"), number.to_string()).await;
        self.world.note(format_args!("put {number} of key {key}: {outcome:?}"));
        self.keys.borrow_mut().entry(key).or_default().puts.push(Put {
            began,
            ended: self.world.now(),
            outcome,
        });
    }

    pub async fn get(&self, server: &Server, key: usize) -> Result<(), Error> {
        let began = self.world.now();
        let item = server.get(format!("key {key}")).await?;
        let number =
            |value: &[u8]| String::from_utf8_lossy(value).parse::<usize>().expect("only numbers are put");
        let (found, version) = item.map(|it| (number(&it.value), it.version)).unzip();
        self.world.note(format_args!("get of key {key}: {found:?}"));
        let get = Get { began, ended: self.world.now(), found, version };
        self.keys.borrow_mut().entry(key).or_default().gets.push(get);
        Ok(())
    }

    pub fn writes_across_fork(&self) -> u64 {
        let spans = |put: &&Put| (put.began..put.ended).contains(&self.forked_at.get());
        self.keys.borrow().values().flat_map(|calls| &calls.puts).filter(spans).count() as u64
    }

    /// No put may be in flight.
    pub fn judge(&self) -> Result<(), String> {
        let judge = |(key, calls): (_, &Calls)| {
            calls
                .judge(self.copied_at.get(), self.forked_at.get())
                .map_err(|why| format!("key {key}, forked at {:?}: {why}", self.forked_at.get()))
        };
        self.keys.borrow().iter().try_for_each(judge)
    }
}

impl Calls {
    fn judge(&self, copied_at: Time, forked_at: Time) -> Result<(), String> {
        let mut by_version = BTreeMap::new();
        for get in &self.gets {
            if *by_version.entry(get.version).or_insert(get.found) != get.found {
                return Err(format!("two puts have the version of {get:?}"));
            }
        }
        let since_fork = || self.gets.iter().filter(|get| get.began > forked_at);
        for get in since_fork() {
            let put = get.found.map(|number| &self.puts[number]);
            if put.is_some_and(|put| !matches!(put.outcome, Ok(()) | Err(Error::Unknown))) {
                return Err(format!("{get:?} has found a put that was refused"));
            }
            // One whose outcome is unknown may take effect at any time.
            if put.is_some_and(|put| put.outcome.is_err()) {
                continue;
            }
            let is_due = |put: &Put| put.began > forked_at && put.outcome.is_ok() && put.ended < get.began;
            if get.found < self.puts.iter().rposition(is_due) {
                return Err(format!("{get:?} misses a put from after the fork"));
            }
            let is_from_before =
                put.is_some_and(|put| put.ended < forked_at && !(put.began..=put.ended).contains(&copied_at));
            let contradicts = |earlier: &&Get| {
                earlier.ended < get.began
                    && (earlier.found > get.found || (is_from_before && earlier.found < get.found))
            };
            if let Some(earlier) = since_fork().find(contradicts) {
                return Err(format!("{get:?} takes back {earlier:?}"));
            }
        }
        Ok(())
    }
}
