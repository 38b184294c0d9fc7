//! The gateway, as Redis clients meet it.

mod clients;
mod cluster;
mod commands;
mod deadlines;
mod differential;
mod hostile;
mod memory;
mod operators;
mod order;
mod scripts;
mod security;
mod strangers;

use std::net::TcpStream;

use testkit::redis::encode;
use testkit::{Pool, Wire, eventually, free_address, installed};

/// Starts one more gateway, and returns its address.
fn spawn_gateway(pool: &mut Pool, flags: &[&str]) -> String {
    let address = free_address();
    let mut command = pool.command(&[&["gateway", "--listen", &address], flags].concat());
    pool.spawn(&format!("gateway-{}", port(&address)), &mut command);
    eventually("the gateway listens", || TcpStream::connect(&address).is_ok());
    address
}

fn port(address: &str) -> &str {
    address.rsplit(':').next().unwrap()
}
