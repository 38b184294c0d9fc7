//! Serves `GET /metrics` and `GET /ready` from a thread of its own, so that a scrape never runs on a node's event loop.
//!
//! The port has no password, so every peer is a stranger. They share that one thread and a small budget.

use std::io;
use std::net::{SocketAddr, TcpListener};
use std::rc::Rc;
use std::thread;
use std::time::Duration;

use fabric::tcp::{StrangerBudget, accept_strangers};
pub use prometheus_client;
use prometheus_client::metrics::gauge::Gauge;
pub use prometheus_client::registry::Registry;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

const REQUEST_BYTES_MAX: usize = 8 << 10;
const SCRAPERS: StrangerBudget = StrangerBudget { connections: 32, time: Duration::from_secs(2) };
const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

#[derive(Debug, thiserror::Error)]
#[error("cannot serve metrics on {listen}: {cause}; choose another address with --metrics")]
pub struct Error {
    listen: SocketAddr,
    cause: io::Error,
}

/// An empty registry whose names begin with `ppool_`.
pub fn registry() -> Registry {
    Registry::with_prefix("ppool")
}

/// Parses a `--metrics` flag. A bare port means loopback.
pub fn parse_address(text: &str) -> Result<SocketAddr, String> {
    let on_loopback = text.parse::<u16>().map(|port| SocketAddr::from(([127, 0, 0, 1], port)));
    on_loopback.or_else(|_| text.parse()).map_err(|_| "give a port, or an address like 0.0.0.0:9400".into())
}

/// Serves `registry` until the process ends, and returns the address that it listens on. The node is ready while
/// `ready` is 1, and without that always.
pub fn serve(listen: SocketAddr, registry: Registry, ready: Option<Gauge>) -> Result<SocketAddr, Error> {
    let start = || {
        let listener = TcpListener::bind(listen)?;
        let address = listener.local_addr()?;
        listener.set_nonblocking(true)?;
        let run = || fabric::tcp::block_on(accept(listener, registry, ready));
        thread::Builder::new().name("metrics".into()).spawn(run)?;
        tracing::info!(%address, "serving metrics");
        Ok(address)
    };
    start().map_err(|cause| Error { listen, cause })
}

async fn accept(listener: TcpListener, registry: Registry, ready: Option<Gauge>) {
    let listener = tokio::net::TcpListener::from_std(listener).expect("a listener can be polled");
    let registry = Rc::new(registry);
    let attend = |stream, peer: SocketAddr| {
        let (registry, ready) = (registry.clone(), ready.clone());
        async move {
            if let Err(error) = answer(stream, &registry, ready).await {
                tracing::debug!(%peer, %error, "dropped a metrics request");
            }
        }
    };
    accept_strangers(listener, SCRAPERS, || 0, attend).await;
}

async fn answer(mut stream: TcpStream, registry: &Registry, ready: Option<Gauge>) -> io::Result<()> {
    let mut body = String::new();
    let (status, kind) = match &read_path(&mut stream).await?[..] {
        "/metrics" => {
            prometheus_client::encoding::text::encode(&mut body, registry).map_err(io::Error::other)?;
            ("200 OK", OPEN_METRICS)
        }
        "/ready" if ready.as_ref().is_none_or(|gauge| gauge.get() == 1) => ("200 OK", "text/plain"),
        "/ready" => ("503 Service Unavailable", "text/plain"),
        _ => {
            body.push_str("try GET /metrics or GET /ready\n");
            ("404 Not Found", "text/plain")
        }
    };
    let length = body.len();
    let reply = format!(
        "HTTP/1.1 {status}\r\ncontent-type: {kind}\r\ncontent-length: {length}\r\nconnection: close\r\n\r\n{body}"
    );
    stream.write_all(reply.as_bytes()).await
}

/// Empty unless the request is a GET.
async fn read_path(stream: &mut TcpStream) -> io::Result<String> {
    let mut buffer = [0; REQUEST_BYTES_MAX];
    let mut filled = 0;
    loop {
        match stream.read(&mut buffer[filled..]).await? {
            0 => return Err(io::Error::other("the request is cut short or too long")),
            count => filled += count,
        }
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut request = httparse::Request::new(&mut headers);
        if request.parse(&buffer[..filled]).map_err(io::Error::other)?.is_complete() {
            let path = request.path.and_then(|target| target.split('?').next());
            return Ok(path.filter(|_| request.method == Some("GET")).unwrap_or_default().into());
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpStream;

    use prometheus_client::metrics::counter::Counter;

    use super::*;

    fn ask(address: SocketAddr, request: &[u8]) -> String {
        let mut stream = TcpStream::connect(address).unwrap();
        let mut reply = String::new();
        // The endpoint resets a connection that it has had enough of.
        let _ = stream.write_all(request).and_then(|()| stream.read_to_string(&mut reply));
        reply
    }

    #[test]
    fn serves_a_scrape_after_silent_oversized_and_malformed_requests() {
        let mut registry = registry();
        let gets = Counter::<u64>::default();
        registry.register("gets", "Gets", gets.clone());
        gets.inc_by(7);
        let address = serve(parse_address("0").unwrap(), registry, None).unwrap();
        assert!(address.ip().is_loopback());

        let _silent: Vec<_> =
            (0..SCRAPERS.connections).map(|_| TcpStream::connect(address).unwrap()).collect();
        assert_eq!(ask(address, &[b'A'; 2 * REQUEST_BYTES_MAX]), "");
        assert_eq!(ask(address, b"\0\x01\r\n\r\n"), "");
        assert!(ask(address, b"GET / HTTP/1.1\r\n\r\n").starts_with("HTTP/1.1 404"));
        assert!(ask(address, b"GET /metrics HTTP/1.1\r\n\r\n").contains("ppool_gets_total 7\n"));
    }

    #[test]
    fn silent_connections_do_not_keep_a_scrape_waiting() {
        let address = serve(parse_address("0").unwrap(), registry(), None).unwrap();
        // Waiting for each of these to time out would take longer than a scraper waits.
        let _silent: Vec<_> = (0..120).map(|_| TcpStream::connect(address).unwrap()).collect();
        let mut scrape = TcpStream::connect(address).unwrap();
        scrape.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
        scrape.write_all(b"GET /metrics HTTP/1.1\r\n\r\n").unwrap();
        let mut reply = String::new();
        scrape.read_to_string(&mut reply).unwrap();
        assert!(reply.starts_with("HTTP/1.1 200"));
    }
}
