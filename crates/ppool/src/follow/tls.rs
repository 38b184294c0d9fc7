//! TLS under a blocking socket.

use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::os::unix::net::UnixStream;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use socket2::Socket;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::ClientConfig;
use tokio_rustls::rustls::pki_types::ServerName;

const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
const RELAY_BYTES: usize = 64 << 10;

#[derive(Clone)]
pub struct Tls {
    pub config: Arc<ClientConfig>,
    /// That of the certificate, if it is not the host.
    pub name: Option<String>,
}

impl Tls {
    /// Makes the handshake, and returns a local socket whose bytes a thread relays. So, as without TLS, one thread can write to
    /// it while another is blocked in a read.
    pub fn over(&self, stream: TcpStream, address: &str) -> io::Result<Socket> {
        let host = address.rsplit_once(':').map_or(address, |(host, _)| host).trim_matches(['[', ']']);
        let name = ServerName::try_from(self.name.as_deref().unwrap_or(host).to_string());
        let name = name.map_err(|error| io::Error::new(ErrorKind::InvalidData, error))?;
        let ((near, far), connector) = (UnixStream::pair()?, TlsConnector::from(self.config.clone()));
        stream.set_nonblocking(true).and(far.set_nonblocking(true))?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let (sender, outcome) = mpsc::channel();
        let relay = async move {
            let shake_hands = async {
                let session = connector.connect(name, tokio::net::TcpStream::from_std(stream)?);
                let silent = |_| io::Error::new(ErrorKind::TimedOut, "it does not answer in TLS");
                let session = tokio::time::timeout(HANDSHAKE_TIME_MAX, session).await.map_err(silent)??;
                Ok((session, tokio::net::UnixStream::from_std(far)?))
            };
            match shake_hands.await {
                Err(error) => _ = sender.send(Err(error)),
                Ok((mut session, mut far)) => {
                    _ = sender.send(Ok(()));
                    let ended = tokio::io::copy_bidirectional_with_sizes(
                        &mut session,
                        &mut far,
                        RELAY_BYTES,
                        RELAY_BYTES,
                    )
                    .await;
                    // In TLS 1.3 a server says only now that it wants a certificate. The reader sees just an end.
                    if let Some(error) = ended.err().filter(|error| error.kind() == ErrorKind::InvalidData) {
                        tracing::warn!("TLS has failed: {error}");
                    }
                }
            }
        };
        std::thread::spawn(move || runtime.block_on(relay));
        outcome.recv().expect("a panic aborts").map(|()| near.into())
    }
}
