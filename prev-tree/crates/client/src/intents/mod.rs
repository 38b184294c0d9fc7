//! Taking a call past what is in its way: a transaction's intents, or a key that has left its tag's bucket.

pub(crate) mod meet;
pub(crate) mod outlying;
pub(crate) mod submit;
