//! A blocking socket, with or without TLS.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpStream};
use std::ops::Deref;
use std::path::Path;
use std::sync::Arc;

use tokio_rustls::rustls::pki_types::CertificateDer;
use tokio_rustls::rustls::pki_types::pem::PemObject;
use tokio_rustls::rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned, crypto};

pub enum Link {
    Plain(TcpStream),
    Tls(Box<StreamOwned<ClientConnection, TcpStream>>),
}

impl Link {
    /// Makes the handshake with a server whose certificate names `localhost`, and is signed by `authority`.
    pub fn over_tls(socket: TcpStream, authority: &Path) -> Link {
        Link::try_tls(socket, authority).unwrap()
    }

    pub fn is_signed_by(socket: TcpStream, authority: &Path) -> bool {
        Link::try_tls(socket, authority).is_ok()
    }

    fn try_tls(mut socket: TcpStream, authority: &Path) -> io::Result<Link> {
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(authority).unwrap()).unwrap();
        let config = ClientConfig::builder_with_provider(Arc::new(crypto::aws_lc_rs::default_provider()));
        let config = config.with_safe_default_protocol_versions().unwrap();
        let config = Arc::new(config.with_root_certificates(roots).with_no_client_auth());
        let mut session = ClientConnection::new(config, "localhost".try_into().unwrap()).unwrap();
        session.complete_io(&mut socket)?;
        Ok(Link::Tls(Box::new(StreamOwned::new(session, socket))))
    }

    /// Closes the sending side. Over TLS it takes leave first, as Go, Java and Node do.
    pub fn close_side(&mut self) {
        if let Link::Tls(_) = self {
            self.take_leave();
        }
        self.shutdown(Shutdown::Write).unwrap();
    }

    /// Ends the stream. Over TLS the socket stays open, as with Python's `asyncio`.
    pub fn take_leave(&mut self) {
        match self {
            Link::Plain(socket) => socket.shutdown(Shutdown::Write).unwrap(),
            Link::Tls(stream) => {
                stream.conn.send_close_notify();
                stream.flush().unwrap();
            }
        }
    }
}

impl Deref for Link {
    type Target = TcpStream;

    fn deref(&self) -> &TcpStream {
        match self {
            Link::Plain(socket) => socket,
            Link::Tls(stream) => &stream.sock,
        }
    }
}

impl Read for Link {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self {
            Link::Plain(socket) => socket.read(buffer),
            Link::Tls(stream) => stream.read(buffer),
        }
    }
}

impl Write for Link {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        match self {
            Link::Plain(socket) => socket.write(bytes),
            Link::Tls(stream) => stream.write(bytes).and_then(|count| stream.flush().map(|()| count)),
        }
    }

    /// Each write is flushed.
    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
