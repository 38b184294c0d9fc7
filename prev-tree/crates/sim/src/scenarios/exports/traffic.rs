//! Servers that write and read beside an export, and the judge that compares the export with their history.
//!
//! There are **accounts**, whose balances add up to zero, and **counters**. Each counter has one writer, which gives it
//! ever higher numbers. So every call on a counter bounds the time at which it can have had the number in the export.

use std::cell::RefCell;
use std::collections::BTreeMap;

use client::{Error, Expiry, Server, Update};
use fabric::Time;

use super::super::transactions::another_server;
use super::*;

pub const ACCOUNTS: usize = 12;
const COUNTERS_PER_WRITER: usize = 3;

/// What an export holds.
pub type Contents = BTreeMap<String, i64>;

pub fn number(text: &[u8]) -> i64 {
    String::from_utf8_lossy(text).parse().expect("a number")
}

/// An account that is empty has no key, so keys come and go too.
pub async fn pay(server: &Server, from: usize, to: usize) -> Result<(), Error> {
    let keys = [from, to].map(|account| format!("account{account}"));
    let change = |keys: [String; 2]| {
        move |update: &mut Update| {
            for (key, amount) in keys.iter().zip([-1, 1]) {
                match update.get(key).map_or(0, |item| number(&item.value)) + amount {
                    0 => drop(update.delete(key)),
                    balance => update.put(key, balance.to_string()),
                }
            }
        }
    };
    server.update(keys.clone(), change(keys)).await
}

/// What one call shows of a counter. One that is absent has 0.
struct Sighting {
    key: String,
    /// When the call began, the counter had no more than this.
    began: (Time, i64),
    /// When it ended, the counter had no less than this. `None` if it failed, or is still running.
    ended: Option<(Time, i64)>,
}

#[derive(Default)]
pub struct Traffic {
    counters: RefCell<Vec<String>>,
    history: RefCell<Vec<Sighting>>,
    pub failures: Cell<u32>,
    /// The longest that a call on a counter has taken.
    pub longest_call: Cell<Duration>,
}

impl Traffic {
    /// Starts a server that makes one call after another until it is killed.
    async fn start(
        self: &Rc<Self>,
        pool: &Rc<Pool>,
        call: impl AsyncFn(&Traffic, &World, &Server) -> Result<(), Error> + 'static,
    ) -> Result<Rc<Node>, String> {
        let (node, caller) = another_server(pool).await?;
        let (world, traffic) = (pool.world.clone(), self.clone());
        caller.server.node().context.host.clone().spawn(Box::pin(async move {
            loop {
                let has_failed = call(&traffic, &world, &caller.server).await.is_err();
                traffic.failures.update(|count| count + u32::from(has_failed));
                world.sleep(ms(1)).await;
            }
        }));
        Ok(node)
    }

    pub async fn start_payer(self: &Rc<Self>, pool: &Rc<Pool>) -> Result<Rc<Node>, String> {
        let transfer = async |_: &Traffic, world: &World, server: &Server| {
            let from = world.dice.below(ACCOUNTS);
            pay(server, from, (from + world.dice.within(1..=ACCOUNTS - 1)) % ACCOUNTS).await
        };
        self.start(pool, transfer).await
    }

    pub async fn start_writer(self: &Rc<Self>, pool: &Rc<Pool>) -> Result<Rc<Node>, String> {
        let first = self.counters.borrow().len();
        let own = Vec::from_iter((first..first + COUNTERS_PER_WRITER).map(|it| format!("counter{it}")));
        self.counters.borrow_mut().extend(own.clone());
        let last = Cell::new(0);
        let write = async move |traffic: &Traffic, world: &World, server: &Server| {
            last.update(|last| last + 1);
            let (key, value, began) = (own[world.dice.below(own.len())].clone(), last.get(), world.now());
            let place = traffic.history.borrow().len();
            traffic.history.borrow_mut().push(Sighting {
                key: key.clone(),
                began: (began, value - 1),
                ended: None,
            });
            let lifetime = Expiry::After(Duration::from_secs(3600));
            match world.dice.below(4) {
                0 => server.put_expiring(key, value.to_string(), lifetime).await?,
                1 => server.update([key.clone()], move |update| update.put(&key, value.to_string())).await?,
                _ => server.put(key, value.to_string()).await?,
            }
            traffic.history.borrow_mut()[place].ended = Some((world.now(), value));
            traffic.longest_call.update(|longest| longest.max(world.now() - began));
            Ok(())
        };
        self.start(pool, write).await
    }

    pub async fn start_reader(self: &Rc<Self>, pool: &Rc<Pool>) -> Result<Rc<Node>, String> {
        let read = async |traffic: &Traffic, world: &World, server: &Server| {
            let place = world.dice.below(traffic.counters.borrow().len());
            let (key, began) = (traffic.counters.borrow()[place].clone(), world.now());
            let value = server.get(&key).await?.map_or(0, |item| number(&item.value));
            let ended = Some((world.now(), value));
            traffic.history.borrow_mut().push(Sighting { key, began: (began, value), ended });
            Ok(())
        };
        self.start(pool, read).await
    }

    /// Two payers, three writers and a reader.
    pub async fn start_all(pool: &Rc<Pool>) -> Result<(Rc<Traffic>, Vec<Rc<Node>>), String> {
        let (traffic, mut nodes) = (Rc::new(Traffic::default()), Vec::new());
        for place in 0..6 {
            nodes.push(traffic.start_nth(pool, place).await?);
        }
        Ok((traffic, nodes))
    }

    /// One that does as the server in this place of [`Traffic::start_all`].
    pub async fn start_nth(self: &Rc<Self>, pool: &Rc<Pool>, place: usize) -> Result<Rc<Node>, String> {
        match place {
            0..2 => self.start_payer(pool).await,
            2..5 => self.start_writer(pool).await,
            _ => self.start_reader(pool).await,
        }
    }

    /// Fails unless the pool can have held `contents` at one instant between two times.
    pub fn judge(&self, contents: &Contents, began: Time, ended: Time) -> Result<(), String> {
        let sum: i64 = contents.iter().filter(|(key, _)| key.starts_with("account")).map(|(_, it)| it).sum();
        require(sum == 0, &format!("an export adds up to {sum}"))?;
        let (mut earliest, mut latest) = ((began, "its start"), (ended, "its end"));
        let history = self.history.borrow();
        for Sighting { key, began: (began, at_most), ended } in history.iter() {
            let exported = contents.get(key).copied().unwrap_or(0);
            if exported > *at_most {
                earliest = earliest.max((*began, key));
            }
            if let Some((ended, _)) = ended.filter(|&(_, at_least)| exported < at_least) {
                latest = latest.min((ended, key));
            }
        }
        require(
            earliest.0 <= latest.0,
            &format!("an export is from after {earliest:?} and before {latest:?}"),
        )
    }
}
