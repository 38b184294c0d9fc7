//! A TCP proxy in front of each box, so that links can be cut without privileges.
//!
//! A cut holds bytes back rather than dropping them, as TCP does across a partition. When it heals they
//! arrive late, unless the links are reset first.

use std::collections::HashSet;
use std::fs;
use std::io::{Read, Write};
use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use socket2::{Socket, Type};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWriteExt, DuplexStream};
use tokio::net::tcp::{ReadHalf, WriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, sleep_until};

const BUFFER_BYTES: usize = 64 << 10;

// Gain: the run shows calls that need too many round trips. Off, as it then makes a third as many calls. Use it after a
// change to how servers take turns. journal/fault-runs-and-cores.md has such runs.
#[derive(Clone, Copy, Default, PartialEq, Eq, clap::Args)]
pub struct Slowness {
    /// Hold what goes to a box back for up to this long
    #[arg(long, default_value_t = 0)]
    delay_ms: u64,
    /// Stop each box's links for a tenth of the time, in spells of this mean length
    #[arg(long, default_value_t = 0)]
    stall_ms: u64,
}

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

#[derive(Default)]
struct Cuts {
    list: Vec<Cut>,
    /// These hold bytes back only for a while.
    lags: Vec<(Cut, Duration)>,
    /// The inodes of the sockets that the processes on the list have been seen to have.
    sockets: HashSet<(u32, u64)>,
}

/// The proxies end when this is dropped.
pub struct Network {
    cuts: watch::Sender<Cuts>,
    resets: watch::Sender<()>,
    slowness: Slowness,
}

impl Network {
    pub fn new(slowness: Slowness) -> Network {
        Network { cuts: watch::Sender::default(), resets: watch::Sender::default(), slowness }
    }

    pub fn forward(&self, box_index: usize, public: &str, private: String) -> Result<()> {
        let listener =
            std::net::TcpListener::bind(public).with_context(|| format!("cannot listen on {public}"))?;
        listener.set_nonblocking(true)?;
        let (cuts, mut resets, here) = (self.cuts.clone(), self.resets.subscribe(), listener.local_addr()?);
        inode_of(here, (Ipv4Addr::UNSPECIFIED, 0).into()).context("this kernel cannot look sockets up")?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let delay = Duration::from_millis(self.slowness.delay_ms);
        if self.slowness.stall_ms > 0 {
            runtime.spawn(keep_stalling(Duration::from_millis(self.slowness.stall_ms)));
        }
        let accept = async move {
            let listener = TcpListener::from_std(listener)?;
            loop {
                let (stream, peer) = tokio::select! {
                    accepted = listener.accept() => accepted?,
                    changed = resets.changed() => if changed.is_ok() { continue } else { return anyhow::Ok(()) },
                };
                // Or a process that is cut off would get through by connecting anew.
                note_sockets(&cuts);
                let link =
                    Link { box_index, inode: inode_of(peer, here).ok(), cuts: cuts.subscribe(), delay };
                tokio::spawn(link.carry(stream, private.clone(), resets.clone()));
            }
        };
        std::thread::spawn(move || runtime.block_on(accept));
        Ok(())
    }

    pub fn cut(&self, cut: Cut) {
        self.cuts.send_modify(|cuts| cuts.list.push(cut));
        note_sockets(&self.cuts);
    }

    pub fn slow_down(&self, links: Cut, lag: Duration) {
        self.cuts.send_modify(|cuts| cuts.lags.push((links, lag)));
        note_sockets(&self.cuts);
    }

    pub fn heal(&self) {
        self.cuts.send_replace(Cuts::default());
    }

    /// Breaks every connection, and loses what was on its way.
    pub fn reset(&self) {
        self.resets.send_replace(());
    }
}

struct Link {
    box_index: usize,
    /// Of the client's socket, unless it is closed already.
    inode: Option<u64>,
    cuts: watch::Receiver<Cuts>,
    delay: Duration,
}

impl Link {
    async fn carry(
        self,
        mut client: TcpStream,
        private: String,
        mut resets: watch::Receiver<()>,
    ) -> Result<()> {
        let mut upstream = TcpStream::connect(private).await?;
        client.set_nodelay(true)?;
        upstream.set_nodelay(true)?;
        let ((from_client, to_client), (from_box, to_box)) = (client.split(), upstream.split());
        let requests = async {
            if self.delay.is_zero() {
                return drop(self.pump(from_client, to_box, Direction::ToBox).await);
            }
            let (into_line, out_of_line) = tokio::io::duplex(BUFFER_BYTES);
            let _ = tokio::join!(
                hold_back(from_client, into_line, self.delay),
                self.pump(out_of_line, to_box, Direction::ToBox)
            );
        };
        // What a server sent before it hung up still reaches the box, even if the box's replies cannot be sent.
        let answers = async {
            let _ = self.pump(from_box, to_client, Direction::FromBox).await;
            tokio::time::sleep(Duration::from_secs(1)).await;
        };
        tokio::select! {
            _ = async { tokio::join!(requests, answers) } => {}
            _ = resets.changed() => {}
        }
        Ok(())
    }

    async fn pump(
        &self,
        mut from: impl AsyncRead + Unpin,
        mut to: WriteHalf<'_>,
        direction: Direction,
    ) -> Result<()> {
        let (mut buffer, mut cuts) = (vec![0; BUFFER_BYTES], self.cuts.clone());
        loop {
            let length = from.read(&mut buffer).await.unwrap_or(0);
            let lag = self.lag(&cuts.borrow(), direction);
            if let Some(lag) = lag {
                tokio::time::sleep(lag).await;
            }
            cuts.wait_for(|cuts| !cuts.list.iter().any(|cut| self.crosses(cut, cuts, direction))).await?;
            if length == 0 {
                return Ok(to.shutdown().await?);
            }
            to.write_all(&buffer[..length]).await?;
        }
    }

    fn lag(&self, cuts: &Cuts, direction: Direction) -> Option<Duration> {
        cuts.lags.iter().filter(|(cut, _)| self.crosses(cut, cuts, direction)).map(|&(_, lag)| lag).max()
    }

    fn crosses(&self, cut: &Cut, cuts: &Cuts, direction: Direction) -> bool {
        (cut.direction == direction || cut.direction == Direction::Both)
            && cut.box_index.is_none_or(|index| index == self.box_index)
            && cut.pid.is_none_or(|pid| self.inode.is_some_and(|it| cuts.sockets.contains(&(pid, it))))
    }
}

/// Blocks the thread again and again, as if it had lost its core.
async fn keep_stalling(mean: Duration) {
    let spell = || mean.mul_f64((1.0 - rand::random::<f64>()).recip().ln());
    loop {
        sleep_until(Instant::now() + spell() * 9).await;
        std::thread::sleep(spell());
    }
}

/// Passes each piece on after a random part of `delay`, and meanwhile takes the next. They keep their order.
async fn hold_back(mut from: ReadHalf<'_>, mut to: DuplexStream, delay: Duration) {
    let (sender, mut pieces) = mpsc::unbounded_channel();
    let take = async move {
        let mut buffer = vec![0; BUFFER_BYTES];
        while let Ok(length @ 1..) = from.read(&mut buffer).await
            && sender
                .send((Instant::now() + delay.mul_f64(rand::random()), buffer[..length].to_vec()))
                .is_ok()
        {}
    };
    let give = async move {
        while let Some((due, piece)) = pieces.recv().await {
            sleep_until(due).await;
            to.write_all(&piece).await?;
        }
        std::io::Result::Ok(())
    };
    let _ = tokio::join!(take, give);
}

fn note_sockets(cuts: &watch::Sender<Cuts>) {
    let mut pids: Vec<u32> = cuts.borrow().list.iter().filter_map(|cut| cut.pid).collect();
    pids.extend(cuts.borrow().lags.iter().filter_map(|(cut, _)| cut.pid));
    for pid in pids {
        let files = fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten();
        let sockets =
            files.flat_map(|file| fs::metadata(file.path())).filter(|it| it.file_type().is_socket());
        let sockets = Vec::from_iter(sockets.map(|socket| (pid, socket.ino())));
        cuts.send_modify(|cuts| cuts.sockets.extend(sockets));
    }
}

/// Asks the kernel for one socket, as sock_diag(7) describes. `/proc/net/tcp` lists them all, and on a busy machine
/// takes longer to read than a server waits for a new connection.
fn inode_of(local: SocketAddr, remote: SocketAddr) -> Result<u64> {
    const AF_NETLINK: i32 = 16;
    const NETLINK_SOCK_DIAG: i32 = 4;
    const SOCK_DIAG_BY_FAMILY: [u8; 2] = 20_u16.to_ne_bytes();
    const NLM_F_REQUEST: [u8; 2] = 1_u16.to_ne_bytes();
    const IPV4_AND_TCP: [u8; 2] = [2, 6];
    let (SocketAddr::V4(local), SocketAddr::V4(remote)) = (local, remote) else { bail!("not IPv4") };
    let (length, any_state, any_cookie) = (72_u32.to_ne_bytes(), [0xff; 4], [0xff; 8]);
    let header =
        [&length[..], &SOCK_DIAG_BY_FAMILY, &NLM_F_REQUEST, &[0; 8], &IPV4_AND_TCP, &[0; 2], &any_state];
    let (ports, ips) =
        ([local, remote].map(|it| it.port().to_be_bytes()), [local, remote].map(|it| it.ip().octets()));
    let socket = [&ports[0][..], &ports[1], &ips[0], &[0; 12], &ips[1], &[0; 16], &any_cookie];

    let mut kernel = Socket::new(AF_NETLINK.into(), Type::DGRAM, Some(NETLINK_SOCK_DIAG.into()))?;
    kernel.write_all(&[header.concat(), socket.concat()].concat())?;
    let mut reply = [0; 512];
    ensure!(kernel.read(&mut reply)? >= 88 && reply[4..6] == SOCK_DIAG_BY_FAMILY, "no such socket");
    Ok(u32::from_ne_bytes(reply[84..88].try_into()?).into())
}

#[cfg(test)]
mod tests {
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
        let (network, listener) =
            (Network::new(Slowness::default()), TcpListener::bind("127.0.0.1:0").unwrap());
        let public = testkit::free_address();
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
