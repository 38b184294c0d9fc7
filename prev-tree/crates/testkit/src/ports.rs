//! Ports on loopback that nothing else on this machine will take.
//!
//! A port that is picked and then released is anybody's until its node has started. So the kernel picks ours for a
//! socket that stays bound, and never listens. While that lives, the kernel gives the port to nobody who asks for a free
//! one, and to no outgoing connection. A server that names the port can still listen on it, because servers set
//! `SO_REUSEADDR`. So a connection that is accepted there has reached that server.

use std::io;
use std::net::{Ipv4Addr, SocketAddr, UdpSocket};
use std::sync::Mutex;

use socket2::{Domain, Socket, Type};

/// Each keeps a port until this program ends.
static KEPT: Mutex<Vec<Socket>> = Mutex::new(Vec::new());

/// An address on `host` for a server that is yet to start. It stays reserved while that server is dead.
pub fn reserve_address(host: Ipv4Addr) -> io::Result<String> {
    let socket = Socket::new(Domain::IPV4, Type::STREAM, None)?;
    socket.bind(&SocketAddr::from((host, 0)).into())?;
    // Not before the bind, or the kernel might pick a port that another such socket has.
    socket.set_reuse_address(true)?;
    let address = socket.local_addr()?.as_socket().expect("it is an IP socket");
    KEPT.lock().unwrap().push(socket);
    Ok(address.to_string())
}

/// [`reserve_address`] on 127.0.0.1.
pub fn free_address() -> String {
    reserve_address(Ipv4Addr::LOCALHOST).unwrap()
}

/// Keeps other pools off a port that an `up` chose, after that has ended. `up` skips a port whose UDP twin is bound.
pub(crate) fn keep_from_other_pools(address: &str) {
    KEPT.lock().unwrap().extend(UdpSocket::bind(address).map(Socket::from));
}

#[test]
fn a_reserved_port_accepts_nothing_until_its_server_listens_and_is_never_given_out() {
    use std::net::{TcpListener, TcpStream};

    let address = free_address();
    assert!(TcpStream::connect(&address).is_err());
    // Each try is random, so with a released port this many would hit it several times.
    for _ in 0..50_000 {
        let other = TcpListener::bind("127.0.0.1:0").unwrap();
        assert_ne!(other.local_addr().unwrap().to_string(), address);
    }
    let _server = TcpListener::bind(&address).unwrap();
    assert!(TcpStream::connect(&address).is_ok());
}
