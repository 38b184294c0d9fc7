//! Making the writes that servers have [posted](super::posts).

pub(crate) mod calls;
pub(crate) mod logbook;
pub(crate) mod mail;
pub(crate) mod round;
