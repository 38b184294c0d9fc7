//! A session on one box, and what its disk turns out to hold.

pub(crate) mod abandoned;
pub(crate) mod canvass;
pub(crate) mod deeds;
pub(crate) mod disowned;
pub(crate) mod examine;
pub(crate) mod forgotten;
pub(crate) mod pace;
pub(crate) mod search;
pub(crate) mod session;
