//! The client libraries whose way of sending commands again makes a difference to a gateway.

use std::time::Duration;

use bytes::Bytes;

#[derive(Clone, Copy, Default, PartialEq)]
pub enum Library {
    /// It sends a whole pipeline again after 5 s without a reply. Its asyncio client also does if the send takes that
    /// long, and names itself just as the blocking one does.
    RedisPy,
    /// It gives all replies of a pipeline one timeout, and then sends the whole again.
    GoRedis { timeout: Duration },
    /// ioredis or node-redis. Neither sends a command again that has had its reply.
    Node,
    /// Any other that has named itself. Some give the whole send one timeout, and then send again.
    Other,
    /// GLIDE and Lettuce read while they send, and count on being made to wait. So does `redis-cli --pipe`, which has no name.
    #[default]
    Patient,
}

impl Library {
    /// The one that a CLIENT command names after this one, if any.
    pub fn named_by(self, words: &[Bytes]) -> Option<Library> {
        let [_, _, attribute, name] = words else { return None };
        if matches!(self, Library::GoRedis { .. }) && attribute.eq_ignore_ascii_case(b"lib-ver") {
            let version = str::from_utf8(name).ok()?.split('.').map_while(|part| part.parse::<u32>().ok());
            // The first release that is known to wait so long.
            return version.ge([9, 24]).then_some(Library::GoRedis { timeout: Duration::from_secs(5) });
        }
        attribute.eq_ignore_ascii_case(b"lib-name").then(|| match name {
            _ if name.starts_with(b"redis-py") || name.starts_with(b"valkey-py") => Library::RedisPy,
            _ if name.starts_with(b"ioredis") || name.starts_with(b"node-redis") => Library::Node,
            _ if name.starts_with(b"go-redis") => Library::GoRedis { timeout: Duration::from_secs(3) },
            _ if name.starts_with(b"Glide") || name.starts_with(b"Lettuce") => Library::Patient,
            _ => Library::Other,
        })
    }
}
