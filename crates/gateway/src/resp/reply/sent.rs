//! A reply in a form that can be packed: for a helper process, or for a backlog. It is printed as the original would be.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Cause, Reply};

#[derive(Serialize, Deserialize)]
pub enum SentReply {
    Status(String),
    Error(String),
    Refused(Cause, String),
    Integer(i64),
    Bulk(#[serde(with = "crate::resp::words::whole")] Bytes),
    Text(String),
    Nil,
    NilArray,
    Array(Vec<SentReply>),
    Pairs(Vec<SentReply>),
    Set(Vec<SentReply>),
    Couples(Vec<SentReply>),
    Sections(Vec<SentReply>),
    Marked(u8, #[serde(with = "crate::resp::words::whole")] Bytes),
    Push(Vec<SentReply>),
    Several(Vec<SentReply>),
    Deferred,
}

fn convert<From: Into<To>, To>(items: Vec<From>) -> Vec<To> {
    items.into_iter().map(Into::into).collect()
}

#[deny(clippy::wildcard_enum_match_arm, clippy::match_wildcard_for_single_variants)]
impl From<Reply> for SentReply {
    fn from(reply: Reply) -> SentReply {
        match reply {
            Reply::Status(text) => SentReply::Status(text.into()),
            Reply::Line(text) => SentReply::Status(text),
            Reply::Error(text) => SentReply::Error(text.into()),
            Reply::Refused(cause, text) => SentReply::Refused(cause, text.into()),
            Reply::Integer(number) => SentReply::Integer(number),
            Reply::Bulk(bytes) => SentReply::Bulk(bytes),
            Reply::Text(text) => SentReply::Text(text),
            Reply::Nil => SentReply::Nil,
            Reply::NilArray => SentReply::NilArray,
            Reply::Array(items) => SentReply::Array(convert(items)),
            Reply::Map(pairs) => {
                let items = pairs.into_iter().flat_map(|(name, item)| [Reply::bulk(name), item]);
                SentReply::Pairs(items.map(Into::into).collect())
            }
            Reply::Pairs(items) => SentReply::Pairs(convert(items)),
            Reply::Set(items) => SentReply::Set(convert(items)),
            Reply::Couples(items) => SentReply::Couples(convert(items)),
            Reply::Sections(items) => SentReply::Sections(convert(items)),
            Reply::Listing(listing) => listing.whole().into(),
            Reply::Marked(marker, text) => SentReply::Marked(marker, text),
            Reply::Push(items) => SentReply::Push(convert(items)),
            Reply::Several(replies) => SentReply::Several(convert(replies)),
            Reply::Deferred => SentReply::Deferred,
        }
    }
}

impl From<SentReply> for Reply {
    fn from(reply: SentReply) -> Reply {
        match reply {
            SentReply::Status(text) => Reply::Line(text),
            SentReply::Error(text) => Reply::error(text),
            SentReply::Refused(cause, text) => Reply::Refused(cause, text.into()),
            SentReply::Integer(number) => Reply::Integer(number),
            SentReply::Bulk(bytes) => Reply::Bulk(bytes),
            SentReply::Text(text) => Reply::Text(text),
            SentReply::Nil => Reply::Nil,
            SentReply::NilArray => Reply::NilArray,
            SentReply::Array(items) => Reply::Array(convert(items)),
            SentReply::Pairs(items) => Reply::Pairs(convert(items)),
            SentReply::Set(items) => Reply::Set(convert(items)),
            SentReply::Couples(items) => Reply::Couples(convert(items)),
            SentReply::Sections(items) => Reply::Sections(convert(items)),
            SentReply::Marked(marker, text) => Reply::Marked(marker, text),
            SentReply::Push(items) => Reply::Push(convert(items)),
            SentReply::Several(replies) => Reply::Several(convert(replies)),
            SentReply::Deferred => Reply::Deferred,
        }
    }
}

#[test]
fn every_kind_of_reply_is_printed_the_same_after_it_has_been_packed() {
    use std::sync::Arc;

    use super::{Form, Listing, Protocol};

    let two = || vec![Reply::bulk("name"), Reply::Integer(1)];
    let replies = [
        Reply::OK,
        Reply::Line("fine".into()),
        Reply::SYNTAX,
        Reply::STOPPING,
        Reply::unavailable("says a script"),
        Reply::Text("text".into()),
        Reply::Nil,
        Reply::NilArray,
        Reply::Array(two()),
        Reply::Map(vec![("len", Reply::Integer(2))]),
        Reply::Pairs(two()),
        Reply::Set(two()),
        Reply::Couples(two()),
        Reply::Sections(two()),
        Listing::reply(Form::Pairs, 1, 100, Arc::new(move |_| Ok(two()))),
        Reply::Marked(b',', "1.5".into()),
        Reply::Push(two()),
        Reply::Several(two()),
    ];
    for reply in replies {
        let packed = postcard::to_stdvec(&SentReply::from(reply.clone())).unwrap();
        let opened = Reply::from(postcard::from_bytes::<SentReply>(&packed).unwrap());
        assert_eq!(opened.cause(), reply.cause());
        for protocol in [Protocol::Resp2, Protocol::Resp3] {
            let (mut before, mut after) = (Vec::new(), Vec::new());
            reply.encode(protocol, &mut before);
            opened.encode(protocol, &mut after);
            assert_eq!(before, after, "{reply:?}");
        }
    }
}
