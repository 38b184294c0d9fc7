//! Tests of whole pools, each node a real process. One binary, so that it is linked once.

mod common;

mod backup;
mod bad_input;
mod catalog;
mod membership;
mod outages;
mod recovery;
mod space;
mod up;
