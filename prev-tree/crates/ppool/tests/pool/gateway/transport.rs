//! Runs a test both with TLS and without. The two end a connection by different means.

use std::path::PathBuf;

use fabric::TlsFiles;
use testkit::{Pool, Wire};

use super::{port, spawn_gateway};

#[derive(Clone, Copy)]
pub enum Transport {
    Plain,
    Tls,
}

pub struct Gateway {
    pub name: String,
    pub address: String,
    authority: Option<PathBuf>,
}

impl Transport {
    pub fn spawn_gateway(self, pool: &mut Pool, flags: &[&str]) -> Gateway {
        let (address, authority) = match self {
            Transport::Plain => (spawn_gateway(pool, flags), None),
            Transport::Tls => {
                let files = TlsFiles::generate(pool.path("clients-tls").as_ref(), &[]).unwrap();
                let [certificate, key] = [&files.certificate, &files.key].map(|path| path.to_str().unwrap());
                let flags = [flags, &["--tls-cert", certificate, "--tls-key", key]].concat();
                (spawn_gateway(pool, &flags), Some(files.authority))
            }
        };
        Gateway { name: format!("gateway-{}", port(&address)), address, authority }
    }
}

impl Gateway {
    pub fn connect(&self) -> Wire {
        Wire::connect_trusting(&self.address, self.authority.as_deref())
    }

    /// Returns what makes a connection once the gateway is frozen. A handshake of TLS cannot be made then, so that
    /// connection is made now.
    pub fn connect_when_frozen(&self) -> impl FnOnce() -> Wire {
        let early = self.authority.is_some().then(|| self.connect());
        || early.unwrap_or_else(|| self.connect())
    }
}

/// Makes two tests of each function that takes a [`Transport`].
macro_rules! with_and_without_tls {
    ($($test:ident),* $(,)?) => {$(
        mod $test {
            use crate::gateway::transport::Transport;

            #[test]
            fn plain() {
                super::$test(Transport::Plain);
            }

            #[test]
            fn tls() {
                super::$test(Transport::Tls);
            }
        }
    )*};
}
pub(super) use with_and_without_tls;
