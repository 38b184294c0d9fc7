//! An asynchronous connection that reports its failures, for servers that are killed on purpose.

use std::io;

use tokio::io::{AsyncWriteExt, BufReader};
use tokio::net::TcpStream;

use super::frame::{Frame, Limits, Reply, write_command};

const LIMITS: Limits = Limits { bulk_bytes: 2 << 20, elements: 1023 };

pub struct Connection(BufReader<TcpStream>);

impl Connection {
    /// A wrong password is [`io::ErrorKind::PermissionDenied`].
    pub async fn open(address: &str, password: Option<&str>) -> io::Result<Connection> {
        let stream = TcpStream::connect(address).await?;
        stream.set_nodelay(true)?;
        let mut connection = Connection(BufReader::new(stream));
        if let Some(password) = password {
            connection.send(&[vec!["AUTH", password]]).await?;
            if let Reply::Error(error) = connection.reply().await? {
                return Err(io::Error::new(io::ErrorKind::PermissionDenied, error));
            }
        }
        Ok(connection)
    }

    /// Sends all the commands in one write.
    pub async fn send(&mut self, commands: &[Vec<impl AsRef<[u8]>>]) -> io::Result<()> {
        let mut bytes = Vec::new();
        commands.iter().for_each(|words| write_command(&mut bytes, words));
        self.0.write_all(&bytes).await
    }

    pub async fn reply(&mut self) -> io::Result<Reply> {
        Frame::read(&mut self.0, LIMITS).await?.try_into()
    }
}
