//! The client libraries whose way of sending commands again makes a difference to a gateway.

use bytes::Bytes;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Library {
    /// It sends a whole pipeline again after 5 s without a reply. Its asyncio client also does if the send takes that
    /// long, and names itself just as the blocking one does.
    RedisPy,
    /// It gives all replies of a pipeline 3 or 5 s together, and then sends the whole again.
    GoRedis,
    /// ioredis or node-redis. Neither sends a command again that has had its reply.
    Node,
    /// Any other that has named itself. Some give the whole send one timeout, and then send again.
    Other,
    /// As `redis-cli --pipe` is, which counts on being made to wait.
    #[default]
    Nameless,
}

impl Library {
    /// The one that a CLIENT command names, if any.
    pub fn named_by(words: &[Bytes]) -> Option<Library> {
        let [_, _, attribute, name] = words else { return None };
        attribute.eq_ignore_ascii_case(b"lib-name").then(|| match name {
            _ if name.starts_with(b"redis-py") || name.starts_with(b"valkey-py") => Library::RedisPy,
            _ if name.starts_with(b"ioredis") || name.starts_with(b"node-redis") => Library::Node,
            _ if name.starts_with(b"go-redis") => Library::GoRedis,
            _ => Library::Other,
        })
    }
}
