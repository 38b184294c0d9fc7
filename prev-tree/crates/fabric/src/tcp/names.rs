//! From a box's name to a socket.
//!
//! A name server may take longer than an attempt to connect is given. So a look-up outlives the attempt that began it,
//! and the whole process shares its answer. An old answer does no harm, for the handshake tells which box has answered.

use std::collections::BTreeMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::TcpStream;
use tokio::sync::watch;
use tokio::time::timeout;

/// How long a process waits for its first answers.
const FIRST_ANSWERS_LIMIT: Duration = Duration::from_secs(30);
/// How long an attempt waits for a new answer, if it has an old one.
const NEW_ANSWER_LIMIT: Duration = Duration::from_millis(100);
/// All addresses of a name are dialled within this time, unless one has answered.
const DIALLING_SPAN: Duration = Duration::from_millis(400);

static NAMES: Mutex<BTreeMap<String, Name>> = Mutex::new(BTreeMap::new());
static ANSWERED: Condvar = Condvar::new();

#[derive(Default)]
struct Name {
    is_being_looked_up: bool,
    answer: watch::Sender<Answer>,
}

#[derive(Clone, Debug, Default, PartialEq)]
enum Answer {
    #[default]
    Awaited,
    Failed(String),
    /// No later failure replaces it.
    Found(Vec<SocketAddr>),
}

fn names() -> MutexGuard<'static, BTreeMap<String, Name>> {
    NAMES.lock().expect("not poisoned")
}

/// Begins a look-up, unless one is under way. The receiver has the last answer, and changes when that one ends.
fn look_up(address: &str) -> io::Result<watch::Receiver<Answer>> {
    let mut names = names();
    let name = names.entry(address.into()).or_default();
    if !name.is_being_looked_up {
        let address = address.to_owned();
        // A runtime would wait for a blocking task of its own before it ends.
        std::thread::Builder::new().spawn(move || note_answer(&address, address.to_socket_addrs()))?;
        name.is_being_looked_up = true;
    }
    Ok(name.answer.subscribe())
}

fn note_answer(address: &str, found: io::Result<impl Iterator<Item = SocketAddr>>) {
    let mut names = names();
    let name = names.get_mut(address).expect("no name is removed");
    name.is_being_looked_up = false;
    name.answer.send_modify(|answer| match found {
        Ok(found) => *answer = Answer::Found(found.collect()),
        Err(_) if matches!(answer, Answer::Found(_)) => {}
        Err(error) => *answer = Answer::Failed(error.to_string()),
    });
    ANSWERED.notify_all();
}

/// Blocks until most of `addresses` have been looked up once. A command that tries each box only once needs that.
pub fn learn(addresses: &[&str]) {
    for address in addresses.iter().filter(|it| it.parse::<SocketAddr>().is_err()) {
        // Each attempt to connect tries again, and reports the error.
        let _ = look_up(address);
    }
    let are_most_awaited = |names: &mut BTreeMap<String, Name>| {
        let asked = addresses.iter().filter_map(|&it| names.get(it));
        asked.filter(|it| *it.answer.borrow() == Answer::Awaited).count() * 2 > addresses.len()
    };
    drop(ANSWERED.wait_timeout_while(names(), FIRST_ANSWERS_LIMIT, are_most_awaited));
}

pub async fn resolve(address: &str, limit: Duration) -> io::Result<Vec<SocketAddr>> {
    if let Ok(literal) = address.parse() {
        return Ok(vec![literal]);
    }
    let mut answer = look_up(address)?;
    let limit = if matches!(*answer.borrow(), Answer::Found(_)) { NEW_ANSWER_LIMIT } else { limit };
    let _ = timeout(limit, answer.changed()).await;
    match answer.borrow().clone() {
        Answer::Found(found) => Ok(found),
        Answer::Failed(reason) => Err(io::Error::other(reason)),
        Answer::Awaited => Err(io::Error::other("the name server has not answered yet")),
    }
}

/// Connects to whichever address answers first. Each is dialled once the one before has failed, or is slow.
pub async fn dial(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let head_start = DIALLING_SPAN / addresses.len().max(1) as u32;
    let (mut untried, mut dialling) = (addresses.iter(), FuturesUnordered::new());
    let mut failure = io::Error::other("the name has no address");
    loop {
        dialling.extend(untried.next().map(TcpStream::connect));
        match timeout(head_start, dialling.next()).await {
            Ok(Some(Ok(socket))) => return Ok(socket),
            Ok(Some(Err(error))) => failure = error,
            Ok(None) => return Err(failure),
            Err(_slow) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[test]
    fn an_address_that_drops_packets_does_not_hide_the_next() {
        crate::tcp::block_on(async {
            // A listener whose backlog is full answers nobody.
            let deaf = TcpSocket::new_v4().unwrap();
            deaf.bind("127.0.0.1:0".parse().unwrap()).unwrap();
            let deaf = deaf.listen(0).unwrap();
            let _queued = TcpStream::connect(deaf.local_addr().unwrap()).await.unwrap();
            let sound = TcpListener::bind("127.0.0.1:0").await.unwrap();
            let addresses = [&deaf, &sound].map(|it| it.local_addr().unwrap());
            timeout(Duration::from_secs(60), dial(&addresses))
                .await
                .expect("it waits for the first")
                .unwrap();
        });
    }

    #[test]
    fn a_failed_look_up_leaves_the_last_answer() {
        let (address, found) = ("a box", SocketAddr::from(([127, 0, 0, 1], 1)));
        let answer = names().entry(address.into()).or_default().answer.subscribe();
        for outcome in [Ok([found].into_iter()), Err(io::Error::other("no name server"))] {
            note_answer(address, outcome);
            assert_eq!(*answer.borrow(), Answer::Found(vec![found]));
        }
    }
}
