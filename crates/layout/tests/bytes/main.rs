//! What is encoded comes back, what is damaged is noticed, and no input upsets a decoder.

extern crate ppool_layout as layout;

mod decoders;
mod excerpts;
mod flips;
mod fuzz;
mod labels;
mod places;
mod ranks;
mod remains;
mod round_trips;
mod samples;
