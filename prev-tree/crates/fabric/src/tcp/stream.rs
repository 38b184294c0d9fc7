//! A byte stream, whatever carries it.

use tokio::io::{AsyncRead, AsyncWrite};

/// A socket, with or without TLS.
pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send> Stream for T {}
