//! Under load, connections move between a gateway's threads, and no client can tell.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::Instant;

use testkit::{Pool, Wire, free_address};

use super::spawn_gateway;
use crate::common::{PATIENCE, eventually, metric};

#[test]
fn a_connection_that_moves_keeps_its_order_its_name_and_its_transaction() {
    let (mut pool, metrics) = (Pool::start(&["--gateways", "0"]), free_address());
    let flags = ["--threads", "3", "--timeout-ms", "60000", "--metrics", &metrics];
    let address = spawn_gateway(&mut pool, &flags);
    let (started_at, have_moved) = (Instant::now(), AtomicBool::new(false));
    let keep_sending = |client: usize| {
        let mut wire = Wire::connect(&address);
        wire.expect(&format!("CLIENT SETNAME c{client:02} => +OK"));
        for round in (0..).take_while(|_| !have_moved.load(Relaxed) && started_at.elapsed() < PATIENCE) {
            let commands = format!("INCR a{client},MULTI,INCR b{client},EXEC,CLIENT GETNAME,GET a{client}");
            let count = (round + 1).to_string();
            let expected =
                format!(":{count},+OK,+QUEUED,*1 :{count},$3 c{client:02},${} {count}", count.len());
            assert_eq!(wire.pipeline(&Vec::from_iter(commands.split(','))).join(","), expected);
        }
    };
    thread::scope(|scope| {
        for client in 0..24 {
            scope.spawn(move || keep_sending(client));
        }
        eventually("connections move", || metric(&metrics, "ppool_gateway_moves_total") >= Some(3.0));
        have_moved.store(true, Relaxed);
    });
}
