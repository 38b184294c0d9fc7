//! The gateway, as Redis clients meet it.

mod bits;
mod blocking;
mod clients;
mod cluster;
mod commands;
mod databases;
mod deadlines;
pub mod differential;
mod endings;
mod epochs;
mod events;
mod functions;
mod given_up;
mod guesses;
mod helper_processes;
mod hostile;
mod long_replies;
mod memory;
mod operators;
mod order;
mod pipelines;
mod published_holes;
mod pubsub;
mod scripts;
mod security;
mod shortage;
mod small_answers;
mod stops;
mod strangers;
mod time;
mod tracking;
mod transactions;
mod transport;
mod types;
mod users;
mod whole_or_nothing;

use testkit::redis::encode;
use testkit::{Pool, Wire, free_address, installed};

/// For tests of neither speed nor faults: the calls of its gateways outlast any delay of a busy machine.
#[track_caller]
pub fn start_patient(flags: &[&str]) -> Pool {
    Pool::start(&[&["--gateway-timeout-ms", "60000"], flags].concat())
}

/// Starts one more gateway, and returns its address.
pub fn spawn_gateway(pool: &mut Pool, flags: &[&str]) -> String {
    let address = free_address();
    let mut command = pool.command(&[&["gateway", "--listen", &address], flags].concat());
    pool.spawn_server(&format!("gateway-{}", port(&address)), &mut command, &address);
    address
}

pub fn port(address: &str) -> &str {
    address.rsplit(':').next().unwrap()
}

fn allow_many_files() {
    let limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    let raised = rustix::process::Rlimit { current: limit.maximum, ..limit };
    rustix::process::setrlimit(rustix::process::Resource::Nofile, raised).unwrap();
}
