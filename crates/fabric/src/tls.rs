//! Optional TLS, on the links to boxes and on any other listener of the pool.

use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use serde::{Deserialize, Serialize};
use tokio_rustls::rustls;
pub use tokio_rustls::{TlsAcceptor, TlsConnector};

use crate::private_file::{read_private, write_private};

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
    /// A listener's chain. It must name the host by which others reach the listener.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

impl TlsFiles {
    /// Writes `ca.pem`, `cert.pem` and `key.pem` into `directory`: a new authority, and one certificate
    /// for loopback and `hosts`. The authority's key is not kept, so it signs nothing else.
    pub fn generate(directory: &Path, hosts: &[String]) -> Result<TlsFiles, TlsError> {
        about(directory, || {
            let mut authority = CertificateParams::default();
            authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
            authority.key_usages = vec![rcgen::KeyUsagePurpose::KeyCertSign];
            authority.distinguished_name.push(DnType::CommonName, "Passive Pool authority");
            let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;

            let loopback = ["localhost", "127.0.0.1", "::1"].map(String::from);
            let mut node = CertificateParams::new([&loopback, hosts].concat())?;
            node.distinguished_name.push(DnType::CommonName, "Passive Pool node");
            node.use_authority_key_identifier_extension = true;
            let key = KeyPair::generate()?;

            std::fs::create_dir_all(directory)?;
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

    pub fn acceptor(&self) -> Result<TlsAcceptor, TlsError> {
        let chain = about(&self.certificate, || certificates(&self.certificate))?;
        about(&self.key, || {
            let config = rustls::ServerConfig::builder_with_provider(provider())
                .with_safe_default_protocol_versions()?
                .with_no_client_auth()
                .with_single_cert(
                    chain,
                    PrivateKeyDer::from_pem_slice(read_private(&self.key)?.as_bytes())?,
                )?;
            Ok(Arc::new(config).into())
        })
    }

    pub fn connector(&self) -> Result<TlsConnector, TlsError> {
        about(&self.authority, || {
            let mut roots = rustls::RootCertStore::empty();
            certificates(&self.authority)?.into_iter().try_for_each(|root| roots.add(root))?;
            let config = rustls::ClientConfig::builder_with_provider(provider())
                .with_safe_default_protocol_versions()?
                .with_root_certificates(roots)
                .with_no_client_auth();
            Ok(Arc::new(config).into())
        })
    }
}

/// The cryptography behind every TLS link of the pool.
pub fn provider() -> Arc<rustls::crypto::CryptoProvider> {
    Arc::new(rustls::crypto::aws_lc_rs::default_provider())
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, Box<dyn Error>> {
    let found: Vec<_> = CertificateDer::pem_file_iter(path)?.collect::<Result<_, _>>()?;
    if found.is_empty() { Err("it holds no certificate".into()) } else { Ok(found) }
}

fn about<T>(path: &Path, work: impl FnOnce() -> Result<T, Box<dyn Error>>) -> Result<T, TlsError> {
    work().map_err(|error| TlsError { path: path.into(), reason: error.to_string() })
}
