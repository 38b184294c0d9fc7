//! A TCP proxy in front of each box, so that links can be cut without privileges.
//!
//! A cut holds bytes back rather than dropping them, as TCP does across a partition. When it heals they
//! arrive late, unless the links are reset first.

use std::collections::{HashMap, HashSet};
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    ToBox,
    FromBox,
    Both,
}

#[derive(Clone, Copy, Debug)]
pub struct Cut {
    /// `None` for every box.
    pub box_index: Option<usize>,
    /// `None` for every process.
    pub pid: Option<u32>,
    pub direction: Direction,
}

/// A connection's ports: the client's, then the proxy's.
type Ports = (u16, u16);

#[derive(Default)]
struct Cuts {
    list: Vec<Cut>,
    /// The connections that the processes on the list have been seen to have.
    connections: HashSet<(u32, Ports)>,
    look_ups: u64,
}

/// The proxies end when this is dropped.
pub struct Network {
    cuts: Arc<watch::Sender<Cuts>>,
    resets: watch::Sender<()>,
}

impl Network {
    pub fn new() -> Network {
        let cuts = Arc::<watch::Sender<Cuts>>::default();
        let weak = Arc::downgrade(&cuts);
        // A look-up can take long, so all new connections share one, and established ones never wait for it.
        std::thread::spawn(move || {
            while let Some(cuts) = weak.upgrade() {
                look_up_connections(&cuts);
                std::thread::sleep(Duration::from_millis(20));
            }
        });
        Network { cuts, resets: watch::Sender::default() }
    }

    pub fn forward(&self, box_index: usize, public: &str, private: String) -> Result<()> {
        let listener =
            std::net::TcpListener::bind(public).with_context(|| format!("cannot listen on {public}"))?;
        listener.set_nonblocking(true)?;
        let (cuts, mut resets, port) =
            (self.cuts.subscribe(), self.resets.subscribe(), listener.local_addr()?.port());
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let accept = async move {
            let listener = TcpListener::from_std(listener)?;
            loop {
                let (stream, peer) = tokio::select! {
                    accepted = listener.accept() => accepted?,
                    changed = resets.changed() => if changed.is_ok() { continue } else { return anyhow::Ok(()) },
                };
                let link = Link { box_index, ports: (peer.port(), port), cuts: cuts.clone() };
                tokio::spawn(link.carry(stream, private.clone(), resets.clone()));
            }
        };
        std::thread::spawn(move || runtime.block_on(accept));
        Ok(())
    }

    pub fn cut(&self, cut: Cut) {
        self.cuts.send_modify(|cuts| cuts.list.push(cut));
        look_up_connections(&self.cuts);
    }

    pub fn heal(&self) {
        self.cuts.send_modify(|cuts| *cuts = Cuts { look_ups: cuts.look_ups, ..Cuts::default() });
    }

    /// Breaks every connection, and loses what was on its way.
    pub fn reset(&self) {
        self.resets.send_replace(());
    }
}

struct Link {
    box_index: usize,
    ports: Ports,
    cuts: watch::Receiver<Cuts>,
}

impl Link {
    async fn carry(
        self,
        mut client: TcpStream,
        private: String,
        mut resets: watch::Receiver<()>,
    ) -> Result<()> {
        // Or a process that is cut off would get through by connecting anew. The next look-up may have begun.
        let due = self.cuts.borrow().look_ups + 2;
        let is_known = |cuts: &Cuts| cuts.look_ups >= due || cuts.list.iter().all(|cut| cut.pid.is_none());
        self.cuts.clone().wait_for(is_known).await?;
        let mut upstream = TcpStream::connect(private).await?;
        client.set_nodelay(true)?;
        upstream.set_nodelay(true)?;
        let ((from_client, to_client), (from_box, to_box)) = (client.split(), upstream.split());
        // What a server sent before it hung up still reaches the box, even if the box's replies cannot be sent.
        let answers = async {
            let _ = self.pump(from_box, to_client, Direction::FromBox).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        };
        tokio::select! {
            _ = async { tokio::join!(self.pump(from_client, to_box, Direction::ToBox), answers) } => {}
            _ = resets.changed() => {}
        }
        Ok(())
    }

    async fn pump(&self, mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, direction: Direction) -> Result<()> {
        let (mut buffer, mut cuts) = (vec![0; 64 << 10], self.cuts.clone());
        loop {
            let length = from.read(&mut buffer).await.unwrap_or(0);
            cuts.wait_for(|cuts| !self.is_held(cuts, direction)).await?;
            if length == 0 {
                return Ok(to.shutdown().await?);
            }
            to.write_all(&buffer[..length]).await?;
        }
    }

    fn is_held(&self, cuts: &Cuts, direction: Direction) -> bool {
        cuts.list.iter().any(|cut| {
            (cut.direction == direction || cut.direction == Direction::Both)
                && cut.box_index.is_none_or(|index| index == self.box_index)
                && cut.pid.is_none_or(|pid| cuts.connections.contains(&(pid, self.ports)))
        })
    }
}

fn look_up_connections(cuts: &watch::Sender<Cuts>) {
    let pids: Vec<u32> = cuts.borrow().list.iter().filter_map(|cut| cut.pid).collect();
    if pids.is_empty() {
        return;
    }
    let mut owners = HashMap::new();
    for &pid in &pids {
        let files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        owners.extend(files.filter_map(|file| Some((fs::read_link(file.path()).ok()?, pid))));
    }
    let connection = |line: &str| {
        let fields: Vec<&str> = line.split_whitespace().collect();
        let port = |field: usize| u16::from_str_radix(fields.get(field)?.rsplit(':').next()?, 16).ok();
        let owner = owners.get(Path::new(&format!("socket:[{}]", fields.get(9)?)))?;
        Some((*owner, (port(1)?, port(2)?)))
    };
    let table = fs::read_to_string("/proc/net/tcp").unwrap_or_default();
    let found: Vec<_> = table.lines().filter_map(connection).collect();
    cuts.send_modify(|cuts| {
        cuts.connections.extend(found);
        cuts.look_ups += 1;
    });
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::{TcpListener, TcpStream};

    use super::*;

    fn arrives(from: &mut TcpStream, to: &mut TcpStream, within: Duration) -> bool {
        from.write_all(b"x").unwrap();
        to.set_read_timeout(Some(within)).unwrap();
        to.read_exact(&mut [0]).is_ok()
    }

    #[test]
    fn a_cut_holds_one_direction_of_one_process_until_it_heals() {
        let (long, short) = (Duration::from_secs(30), Duration::from_millis(200));
        let (network, listener) = (Network::new(), TcpListener::bind("127.0.0.1:0").unwrap());
        let (public, _claim) = testkit::claim_address().unwrap();
        network.forward(0, &public, listener.local_addr().unwrap().to_string()).unwrap();
        let mut client = TcpStream::connect(&public).unwrap();
        let mut the_box = listener.accept().unwrap().0;

        network.cut(Cut { box_index: None, pid: Some(u32::MAX), direction: Direction::Both });
        network.cut(Cut { box_index: Some(0), pid: Some(std::process::id()), direction: Direction::ToBox });
        assert!(arrives(&mut the_box, &mut client, long));
        assert!(!arrives(&mut client, &mut the_box, short));
        let mut another = TcpStream::connect(&public).unwrap();
        another.write_all(b"x").unwrap();
        assert!(!arrives(&mut another, &mut listener.accept().unwrap().0, short));
        network.heal();
        the_box.set_read_timeout(Some(long)).unwrap();
        the_box.read_exact(&mut [0]).unwrap();
        network.reset();
        assert_eq!(the_box.read(&mut [0]).unwrap(), 0);
    }
}
