//! Optional TLS, on the links to boxes and on any other listener of the pool.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::client::WebPkiServerVerifier;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, ServerName, UnixTime};
use rustls::server::{ClientHello, ResolvesServerCert};
use rustls::sign::CertifiedKey;
use rustls::{DigitallySignedStruct, SignatureScheme};
use serde::{Deserialize, Serialize};
use tokio_rustls::rustls;
pub use tokio_rustls::server::TlsStream as ServerStream;
pub use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::directory::create_directory;
use crate::private_file::{read_private, write_private};
use crate::reloaded::Reloaded;

/// A certificate with this name is good for a box at any address, so a pool can grow without a new one. Which box
/// it is, the handshake proves.
const ANY_BOX: &str = "any-box.ppool.invalid";

#[derive(Debug, thiserror::Error)]
#[error("cannot use {path} for TLS: {reason}; check the PEM files that the pool file or the flags name")]
pub struct TlsError {
    path: PathBuf,
    reason: String,
}

/// PEM files. A node that only connects needs only the authority.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsFiles {
    /// Who may sign a listener's certificate.
    pub authority: PathBuf,
    /// A listener's chain. It must name the host by which others reach the listener, or `any-box.ppool.invalid`.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl TlsFiles {
    /// Writes `ca.pem`, `cert.pem` and `key.pem` into `directory`: a new authority, and one certificate
    /// for any box, for loopback and for `hosts`. The authority's key is not kept, so it signs nothing else.
    pub fn generate(directory: &Path, hosts: &[String]) -> Result<TlsFiles, TlsError> {
        about(directory, || {
            let mut authority = CertificateParams::default();
            authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            authority.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
            authority.distinguished_name.push(DnType::CommonName, "Passive Pool authority");
            let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;

            let always = [ANY_BOX, "localhost", "127.0.0.1", "::1"].map(String::from);
            let mut node = CertificateParams::new([&always, hosts].concat())?;
            node.distinguished_name.push(DnType::CommonName, "Passive Pool node");
            node.use_authority_key_identifier_extension = true;
            let key = KeyPair::generate()?;

            create_directory(directory)?;
            let write = |name: &str, text: String| {
                let path = std::path::absolute(directory.join(name))?;
                write_private(&path, &text).map(|()| path)
            };
            Ok(TlsFiles {
                authority: write("ca.pem", authority.pem())?,
                certificate: write("cert.pem", node.signed_by(&key, &authority)?.pem())?,
                key: write("key.pem", key.serialize_pem())?,
            })
        })
    }

    /// New connections get a renewed certificate within a second.
    pub fn acceptor(&self) -> Result<TlsAcceptor, TlsError> {
        let files = self.clone();
        let identity =
            Reloaded::new(vec![self.certificate.clone(), self.key.clone()], move || files.identity())?;
        about(&self.key, || {
            // Given P-384, rustls has a client that began with X25519 start again. That costs it a round trip, and
            // several times the work. Every client of TLS 1.3 must know P-256.
            let mut provider = Arc::unwrap_or_clone(provider());
            provider.kx_groups.retain(|group| group.name() != rustls::NamedGroup::secp384r1);
            let config = rustls::ServerConfig::builder_with_provider(provider.into())
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_cert_resolver(Arc::new(Identity(identity)));
            Ok(Arc::new(config).into())
        })
    }

    /// Fails unless the key is the certificate's.
    fn identity(&self) -> Result<CertifiedKey, TlsError> {
        let chain = about(&self.certificate, || certificates(&self.certificate))?;
        about(&self.key, || {
            let key = PrivateKeyDer::from_pem_slice(read_private(&self.key)?.as_bytes())?;
            Ok(CertifiedKey::from_der(chain, key, &provider())?)
        })
    }

    pub fn connector(&self) -> Result<TlsConnector, TlsError> {
        about(&self.authority, || {
            let mut roots = rustls::RootCertStore::empty();
            certificates(&self.authority)?.into_iter().try_for_each(|root| roots.add(root))?;
            let standard = WebPkiServerVerifier::builder_with_provider(roots.into(), provider()).build()?;
            let config = rustls::ClientConfig::builder_with_provider(provider())
                .with_safe_default_protocol_versions()?
                .dangerous()
                .with_custom_certificate_verifier(Arc::new(BoxVerifier(standard)))
                .with_no_client_auth();
            Ok(Arc::new(config).into())
        })
    }
}

struct Identity(Reloaded<CertifiedKey>);

impl std::fmt::Debug for Identity {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str("Identity")
    }
}

impl ResolvesServerCert for Identity {
    fn resolve(&self, _: ClientHello) -> Option<Arc<CertifiedKey>> {
        Some(self.0.current())
    }
}

/// The standard checks, with [`ANY_BOX`] as a second name that will do.
#[derive(Debug)]
struct BoxVerifier(Arc<WebPkiServerVerifier>);

impl ServerCertVerifier for BoxVerifier {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        chain: &[CertificateDer],
        host: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, rustls::Error> {
        let verify_as = |name: &ServerName| self.0.verify_server_cert(certificate, chain, name, ocsp, now);
        verify_as(&ServerName::try_from(ANY_BOX).expect("it is a name")).or_else(|_| verify_as(host))
    }

    fn verify_tls12_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls12_signature(message, certificate, signature)
    }

    fn verify_tls13_signature(
        &self,
        message: &[u8],
        certificate: &CertificateDer,
        signature: &DigitallySignedStruct,
    ) -> Result<HandshakeSignatureValid, rustls::Error> {
        self.0.verify_tls13_signature(message, certificate, signature)
    }

    fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
        self.0.supported_verify_schemes()
    }
}

/// The cryptography behind every TLS link of the pool.
pub fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

/// Fails unless rustls can show this chain of certificates, and sign for it with this key. Both are PEM files.
pub fn check_identity(chain: &Path, key: &Path) -> Result<(), Box<dyn Error + Send + Sync>> {
    let chain = CertificateDer::pem_file_iter(chain)?.collect::<Result<_, _>>()?;
    CertifiedKey::from_der(chain, PrivateKeyDer::from_pem_file(key)?, &provider())?;
    Ok(())
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Box<dyn Error>> {
    let found: Vec<_> = CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?;
    if found.is_empty() { Err("it holds no certificate".into()) } else { Ok(found) }
}

fn about<T>(path: &Path, work: impl FnOnce() -> Result<T, Box<dyn Error>>) -> Result<T, TlsError> {
    work().map_err(|error| TlsError { path: path.into(), reason: error.to_string() })
}

#[test]
fn a_client_that_begins_with_x25519_need_not_start_again() {
    use rustls::crypto::aws_lc_rs::kx_group::{SECP256R1, SECP384R1, X25519};

    let directory = tempfile::tempdir().unwrap();
    let files = TlsFiles::generate(directory.path(), &[]).unwrap();
    let mut provider = Arc::unwrap_or_clone(provider());
    provider.kx_groups = vec![X25519, SECP256R1, SECP384R1];
    let mut roots = rustls::RootCertStore::empty();
    roots.add_parsable_certificates(certificates(&files.authority).unwrap());
    let config =
        rustls::ClientConfig::builder_with_provider(provider.into()).with_safe_default_protocol_versions();
    let client =
        TlsConnector::from(Arc::new(config.unwrap().with_root_certificates(roots).with_no_client_auth()));
    let (ours, theirs) = tokio::io::duplex(1 << 16);
    let (connected, _) = crate::tcp::block_on(async {
        tokio::join!(
            client.connect("localhost".try_into().unwrap(), ours),
            files.acceptor().unwrap().accept(theirs)
        )
    });
    assert_eq!(connected.unwrap().get_ref().1.handshake_kind(), Some(rustls::HandshakeKind::Full));
}
