//! Accepts connections from peers that have proved nothing, within a fixed budget.
//!
//! When the budget is used up, a new connection displaces an old one. Refusing the new one would let a few
//! silent sockets lock everybody out. The one displaced is the oldest from the address that has the most, so
//! a flood from one machine displaces only itself.
//!
//! A crowd of real peers that is larger than the budget displaces itself too, and each one that is closed comes back.
//! So a listener that expects a crowd lends it the places of the peers that are not connected.

use std::cell::RefCell;
use std::collections::{BTreeMap, HashMap};
use std::convert::Infallible;
use std::net::{IpAddr, SocketAddr};
use std::rc::Rc;
use std::time::Duration;

use rustix::process::{Resource, getrlimit};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

/// Strangers on one listener get at most one in this many of the process's file descriptors.
const DESCRIPTOR_SHARE: u64 = 8;
const PAUSE_AFTER_ERROR: Duration = Duration::from_millis(100);

/// What all the strangers on one listener may use.
#[derive(Clone, Copy, Debug)]
pub struct StrangerBudget {
    /// How many may be connected at once.
    pub connections: usize,
    /// How long each may stay.
    pub time: Duration,
}

/// The task of each stranger, by its address and then in order of arrival.
#[derive(Default)]
struct Strangers {
    tasks: HashMap<IpAddr, BTreeMap<u64, JoinHandle<()>>>,
    count: usize,
}

impl Strangers {
    fn insert(&mut self, source: IpAddr, arrival: u64, task: JoinHandle<()>) {
        self.tasks.entry(source).or_default().insert(arrival, task);
        self.count += 1;
    }

    fn remove(&mut self, source: IpAddr, arrival: u64) -> Option<JoinHandle<()>> {
        let of_source = self.tasks.get_mut(&source)?;
        let task = of_source.remove(&arrival)?;
        if of_source.is_empty() {
            self.tasks.remove(&source);
        }
        self.count -= 1;
        Some(task)
    }

    /// Removes the one that has to go, if there are more than `limit`.
    fn remove_surplus(&mut self, limit: usize) -> Option<JoinHandle<()>> {
        if self.count <= limit {
            return None;
        }
        let candidates = self.tasks.iter().filter_map(|(&source, tasks)| {
            let oldest = *tasks.keys().next()?;
            Some((std::cmp::Reverse(tasks.len()), oldest, source))
        });
        let (_, oldest, source) = candidates.min()?;
        self.remove(source, oldest)
    }
}

/// Runs `attend` for each connection to `listener`, on this thread, and cancels it when its time is up or it
/// is displaced. To keep a connection that has proved itself, `attend` passes it on and returns.
///
/// `spare_places` are those beyond the budget, for which the caller has descriptors.
///
/// Call it inside [`block_on`](super::block_on).
pub async fn accept_strangers<Attend: Future<Output = ()> + 'static>(
    listener: TcpListener,
    budget: StrangerBudget,
    spare_places: impl Fn() -> usize,
    attend: impl Fn(TcpStream, SocketAddr) -> Attend,
) -> Infallible {
    let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
    let limit = budget.connections.min((descriptors / DESCRIPTOR_SHARE) as usize);
    let strangers = Rc::new(RefCell::new(Strangers::default()));
    let mut arrival = 0;
    loop {
        let (socket, peer) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection; check the limit on open files");
                tokio::time::sleep(PAUSE_AFTER_ERROR).await;
                continue;
            }
        };
        arrival += 1;
        let visit = tokio::time::timeout(budget.time, attend(socket, peer));
        let register = strangers.clone();
        let task = tokio::task::spawn_local(async move {
            let _ = visit.await;
            register.borrow_mut().remove(peer.ip(), arrival);
        });
        strangers.borrow_mut().insert(peer.ip(), arrival, task);

        let displaced = strangers.borrow_mut().remove_surplus(limit + spare_places());
        if let Some(task) = displaced {
            task.abort();
            // Its socket is closed before the next one is accepted.
            let _ = task.await;
        }
        // In a burst, those who are already here get to finish before more arrive and displace them.
        tokio::task::yield_now().await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::TcpSocket;

    use super::*;
    use crate::tcp::block_on;

    const BUDGET: StrangerBudget = StrangerBudget { connections: 4, time: Duration::from_secs(3600) };

    /// Starts a listener that echoes bytes, and is done with a connection once it has echoed a zero.
    async fn listen() -> SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        tokio::task::spawn_local(accept_strangers(
            listener,
            BUDGET,
            || 0,
            |mut socket, _| async move {
                while let Ok(byte) = socket.read_u8().await {
                    if socket.write_u8(byte).await.is_err() || byte == 0 {
                        break;
                    }
                }
            },
        ));
        address
    }

    async fn echoes(socket: &mut TcpStream, byte: u8) -> bool {
        socket.write_u8(byte).await.is_ok() && socket.read_u8().await.is_ok()
    }

    async fn arrive(from: [u8; 4], to: SocketAddr) -> TcpStream {
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind((from, 0).into()).unwrap();
        let mut socket = socket.connect(to).await.unwrap();
        assert!(echoes(&mut socket, 1).await, "a newcomer is always let in");
        socket
    }

    #[test]
    fn a_flood_keeps_to_the_budget_and_displaces_only_itself() {
        block_on(async {
            let address = listen().await;
            let mut bystander = arrive([127, 0, 0, 2], address).await;
            let mut flood = Vec::new();
            for _ in 0..20 {
                flood.push(arrive([127, 0, 0, 3], address).await);
            }
            assert!(echoes(&mut bystander, 1).await);
            for (index, socket) in flood.iter_mut().enumerate() {
                assert_eq!(echoes(socket, 1).await, index >= 17, "only the newest three are left");
            }
        });
    }

    #[test]
    fn connections_that_are_done_do_not_count() {
        block_on(async {
            let address = listen().await;
            let mut slow = arrive([127, 0, 0, 1], address).await;
            for _ in 0..20 {
                assert!(echoes(&mut arrive([127, 0, 0, 1], address).await, 0).await);
            }
            assert!(echoes(&mut slow, 1).await);
        });
    }
}
