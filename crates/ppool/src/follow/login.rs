//! How to be let into a Redis or a Valkey: a password, and TLS.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::pki_types::{CertificateDer, PrivateKeyDer};
use tokio_rustls::rustls::{ClientConfig, RootCertStore, crypto};

use super::source::Source;
use super::tls::Tls;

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
