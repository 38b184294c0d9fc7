//! Ports on loopback that no other pool on this machine will take.
//!
//! As in `ppool up`, a TCP port is claimed by binding its UDP twin. So it stays claimed while its node is dead.

use std::io;
use std::net::{TcpListener, UdpSocket};
use std::sync::Mutex;

static CLAIMS: Mutex<Vec<UdpSocket>> = Mutex::new(Vec::new());

/// A free address, which is claimed for as long as the socket lives.
pub fn claim_address() -> io::Result<(String, UdpSocket)> {
    for _ in 0..1000 {
        let address = format!("127.0.0.1:{}", rand::random_range(10_000..32_000));
        if let Ok(claim) = UdpSocket::bind(&address)
            && TcpListener::bind(&address).is_ok()
        {
            return Ok((address, claim));
        }
    }
    Err(io::Error::other("found no free port on loopback"))
}

/// A free address, which is claimed until the tests end.
pub fn free_address() -> String {
    let (address, claim) = claim_address().unwrap();
    CLAIMS.lock().unwrap().push(claim);
    address
}

/// Claims an address until the tests end, unless somebody has it already.
pub(crate) fn claim(address: &str) {
    CLAIMS.lock().unwrap().extend(UdpSocket::bind(address));
}
