//! Load whose every instant can be told from a mix of two: transfers among wallets, each with its line in a ledger, and
//! tickets that are written one after another.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::{self, JoinHandle};

use super::*;

const WALLETS: usize = 40;
const TICKETS: usize = 8;

pub struct Sale {
    is_over: Arc<AtomicBool>,
    threads: [JoinHandle<()>; 2],
}

impl Sale {
    pub fn start(pool: &Pool) -> Sale {
        let is_over = Arc::<AtomicBool>::default();
        let each_turn = |act: fn(&mut Redis, usize)| {
            let (mut redis, is_over) = (pool.redis(), is_over.clone());
            thread::spawn(move || {
                (1..).take_while(|_| !is_over.load(Relaxed)).for_each(|turn| act(&mut redis, turn))
            })
        };
        // One that fails, or whose fate is unknown, is whole or absent too.
        let transfer = each_turn(|redis, turn| {
            let (from, to) = (turn % WALLETS, (turn * 7 + 1) % WALLETS);
            let commands = format!(
                "MULTI,DECRBY sale:wallet:{from} {turn},INCRBY sale:wallet:{to} {turn},RPUSH sale:ledger {turn:0200},\
                 INCR sale:count,EXEC"
            );
            redis.pipeline(commands.split(',').map(words));
        });
        let issue = each_turn(|redis, turn| {
            let command = format!("SET sale:ticket:{} {turn}", turn % TICKETS);
            assert!(patiently(redis, [words(&command)])[0].is_ok());
        });
        Sale { is_over, threads: [transfer, issue] }
    }

    pub fn finish(self) {
        self.is_over.store(true, Relaxed);
        self.threads.into_iter().for_each(|thread| thread.join().unwrap());
    }
}

/// How many transfers a server has. It panics unless what that shows at one instant is the sale at one instant.
#[track_caller]
pub fn transfers_in(redis: &mut Redis) -> i64 {
    let names = |name: &str, count| String::from_iter((0..count).map(|it| format!(" sale:{name}:{it}")));
    let (wallets, tickets) = (names("wallet", WALLETS), names("ticket", TICKETS));
    let commands = format!("MULTI,MGET{wallets},MGET{tickets},MGET sale:count,LLEN sale:ledger,EXEC");
    let mut replies = Vec::new();
    eventually("the sale is read", || match redis.pipeline(commands.split(',').map(words)).pop() {
        Some(Reply::Array(all)) => std::mem::replace(&mut replies, all).is_empty(),
        _ => false,
    });
    let numbers = |place: usize| {
        let number = |it| {
            if let Reply::Text(text) = it { String::from_utf8(text).unwrap().parse().ok() } else { None }
        };
        Vec::<i64>::from_iter(items(replies[place].clone()).into_iter().filter_map(number))
    };
    let (count, mut tickets) = (numbers(2).pop().unwrap_or(0), numbers(1));
    tickets.sort_unstable();
    assert!(
        tickets.windows(2).all(|pair| pair[0] + 1 == pair[1]),
        "a ticket lacks an earlier one: {tickets:?}"
    );
    assert_eq!(
        (numbers(0).iter().sum::<i64>(), &replies[3]),
        (0, &Reply::Integer(count)),
        "a transfer is torn"
    );
    count
}
