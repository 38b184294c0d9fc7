//! What keeps a gateway within its memory and its time, whatever its clients send.

pub(crate) mod backlog;
pub(crate) mod budget;
pub(crate) mod door;
pub(crate) mod gate;
pub(crate) mod guesses;
pub(crate) mod promise;
pub(crate) mod task;
