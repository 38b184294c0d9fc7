//! The client libraries whose way of sending commands again makes a difference to a gateway.

use bytes::Bytes;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Library {
    /// It sends a whole pipeline again after 5 s without a reply. Its asyncio client also does if the send takes that
    /// long, and names itself just as the blocking one does.
    RedisPy,
    /// It sends only those commands again that have no reply.
    Ioredis,
    #[default]
    Other,
}

impl Library {
    /// The one that a CLIENT command names, if any.
    pub fn named_by(words: &[Bytes]) -> Option<Library> {
        let [_, _, attribute, name] = words else { return None };
        attribute.eq_ignore_ascii_case(b"lib-name").then(|| match name {
            _ if name.starts_with(b"redis-py") => Library::RedisPy,
            _ if name.starts_with(b"ioredis") => Library::Ioredis,
            _ => Library::Other,
        })
    }
}
