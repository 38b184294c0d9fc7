//! Overloads a gateway with clients that give up, reconnect and never back off. It writes keys named `overload:N`.

use std::net::SocketAddr;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use std::{io, thread};

use clap::Parser;
use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

const THREADS: usize = 4;
const KEYS: usize = 100_000;
const WRITE_ONE_IN: usize = 7;
const WARM_UP: Duration = Duration::from_secs(2);
const SECONDS: usize = 4;

static DONE: AtomicUsize = AtomicUsize::new(0);
static REFUSED: AtomicUsize = AtomicUsize::new(0);
static LATE: AtomicUsize = AtomicUsize::new(0);

#[derive(Clone, Copy, Debug, Parser)]
struct Load {
    gateway: SocketAddr,
    #[arg(long)]
    clients: usize,
    /// Commands in each pipeline
    #[arg(long, default_value_t = 32)]
    depth: usize,
    /// How long a client waits for a pipeline
    #[arg(long, default_value_t = 250)]
    patience_ms: u64,
}

/// Returns how many of the commands were refused.
async fn ask(stream: &mut BufReader<TcpStream>, first: usize, depth: usize) -> io::Result<usize> {
    let command = |number: usize| match number % WRITE_ONE_IN {
        0 => format!("SET overload:{} {number:032}\r\n", number % KEYS),
        _ => format!("GET overload:{}\r\n", number % KEYS),
    };
    stream.write_all(String::from_iter((first..first + depth).map(command)).as_bytes()).await?;
    let (mut lines, mut replies, mut refused) = (stream.lines(), 0, 0);
    while replies < depth {
        let line = lines.next_line().await?.ok_or(io::ErrorKind::UnexpectedEof)?;
        replies += usize::from(!line.starts_with('$') || line == "$-1");
        refused += usize::from(line.starts_with('-'));
    }
    Ok(refused)
}

async fn keep_asking(load: Load, client: usize) {
    let (mut first, patience) = (client * KEYS / load.clients, Duration::from_millis(load.patience_ms));
    loop {
        let mut stream = BufReader::new(TcpStream::connect(load.gateway).await.expect("cannot connect"));
        while let Ok(Ok(refused)) = tokio::time::timeout(patience, ask(&mut stream, first, load.depth)).await
        {
            DONE.fetch_add(load.depth - refused, Relaxed);
            REFUSED.fetch_add(refused, Relaxed);
            first += load.depth;
        }
        LATE.fetch_add(load.depth, Relaxed);
    }
}

fn main() {
    let load = Load::parse();
    let run = move |first_client| {
        fabric::tcp::block_on(async {
            for client in (first_client..load.clients).step_by(THREADS) {
                fabric::tcp::spawn(Box::pin(keep_asking(load, client)));
            }
            std::future::pending::<()>().await;
        });
    };
    let threads = Vec::from_iter((0..THREADS).map(|number| thread::spawn(move || run(number))));
    let rates = || [&DONE, &REFUSED, &LATE].map(|count| count.swap(0, Relaxed) / SECONDS);
    thread::sleep(WARM_UP);
    rates();
    thread::sleep(Duration::from_secs(SECONDS as u64));
    let [done, refused, late] = rates();
    assert!(!threads.iter().any(thread::JoinHandle::is_finished), "some clients have failed");
    let Load { clients, depth, patience_ms, .. } = load;
    println!(
        "{clients} clients, depth {depth}, {patience_ms} ms: {done} done a second, {refused} refused, {late} late"
    );
}
