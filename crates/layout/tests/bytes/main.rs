//! What is encoded comes back, what is damaged is noticed, and no input upsets a decoder.

extern crate ppool_layout as layout;

mod decoders;
mod flips;
mod fuzz;
mod round_trips;
mod samples;
