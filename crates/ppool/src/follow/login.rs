//! How to be let into a Redis or a Valkey: a password, and TLS.

use std::io::{self, ErrorKind};
use std::net::TcpStream;
use std::os::unix::net::UnixStream;
use std::path::PathBuf;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use socket2::Socket;
use tokio_rustls::TlsConnector;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use super::source::Source;

const HANDSHAKE_TIME_MAX: Duration = Duration::from_secs(10);
const RELAY_BYTES: usize = 64 << 10;

#[derive(clap::Args)]
pub struct Login {
    /// A file with that server's password. It can also come from PPOOL_SOURCE_PASSWORD for `follow`, and else from
    /// PPOOL_TARGET_PASSWORD
    #[arg(long, value_name = "FILE")]
    password_file: Option<PathBuf>,
    /// The user whose password that is, if not `default`
    #[arg(long)]
    user: Option<String>,
    /// Speak TLS, and trust the authorities in this PEM file, such as /etc/ssl/certs/ca-certificates.crt
    #[arg(long, value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// The name that the server's certificate must have [default: the host that is dialled]
    #[arg(long, value_name = "NAME", requires = "tls_ca")]
    tls_name: Option<String>,
    /// A certificate to show a server that asks for one
    #[arg(long, value_name = "FILE", requires_all = ["tls_ca", "tls_key"])]
    tls_cert: Option<PathBuf>,
    /// Its private key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
}

#[derive(Clone)]
pub struct Tls {
    config: Arc<ClientConfig>,
    name: Option<String>,
}

fn certificates(path: &PathBuf) -> Result<Vec<CertificateDer<'static>>> {
    let read = CertificateDer::pem_file_iter(path).and_then(Iterator::collect::<Result<Vec<_>, _>>);
    let all = read.with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(!all.is_empty(), "{} has no certificate in PEM", path.display());
    Ok(all)
}

impl Login {
    /// `variable` may hold the password.
    pub fn to(&self, address: &str, variable: &str) -> Result<Source> {
        let read = |path: &PathBuf| {
            let text =
                std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()));
            text.map(|text| fabric::password_in(&text).to_string())
        };
        let password = self.password_file.as_ref().map(read).transpose()?;
        let password = password.or_else(|| std::env::var(variable).ok());
        ensure!(self.user.is_none() || password.is_some(), "--user needs a password; use --password-file");
        let tls = self.tls_ca.as_ref().map(|authorities| self.tls(authorities)).transpose()?;
        Ok(Source { address: address.into(), user: self.user.clone(), password, tls, shard: None })
    }

    fn tls(&self, authorities: &PathBuf) -> Result<Tls> {
        let mut roots = RootCertStore::empty();
        let (added, _) = roots.add_parsable_certificates(certificates(authorities)?);
        ensure!(added > 0, "{} has no certificate that can be used", authorities.display());
        let config = ClientConfig::builder_with_provider(crypto::aws_lc_rs::default_provider().into());
        let config = config.with_safe_default_protocol_versions()?.with_root_certificates(roots);
        let config = match self.tls_cert.as_ref().zip(self.tls_key.as_ref()) {
            None => config.with_no_client_auth(),
            Some((chain, key)) => {
                let key = PrivateKeyDer::from_pem_file(key)
                    .with_context(|| format!("cannot read {}", key.display()))?;
                config
                    .with_client_auth_cert(certificates(chain)?, key)
                    .context("cannot use --tls-cert with --tls-key")?
            }
        };
        Ok(Tls { config: config.into(), name: self.tls_name.clone() })
    }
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
