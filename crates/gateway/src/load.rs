//! How busy each thread of a gateway is.
//!
//! A thread that polls, and sends whatever has gathered, uses all of its core at nearly any load. So the measure is its
//! **lag**: how late it comes to a timer, and so to anything else.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// A difference of lags that means nothing. It takes about as long to wake a thread.
const NOISE_US: u32 = 60;
/// Each sample has this part in the averages.
const SAMPLES_AVERAGED: u32 = 8;
/// Pipelines are counted in parts of this many.
const PIPELINE: u32 = 256;
/// With no more pipelines at work in a whole gateway, its frames are empty whatever it does.
pub const FEW_PIPELINES: usize = 3;

/// Only its own thread writes to it.
#[derive(Default)]
#[repr(align(128))]
struct Load {
    lag_us: AtomicU32,
    pipelines: AtomicU32,
}

/// By thread.
pub struct Loads(Box<[Load]>);

impl Loads {
    pub fn new(threads: usize) -> Loads {
        Loads((0..threads).map(|_| Load::default()).collect())
    }

    pub fn threads(&self) -> usize {
        self.0.len()
    }

    /// `thread` has come to a timer so `late`, and has so many `pipelines` at work.
    pub fn sample(&self, thread: usize, late: Duration, pipelines: usize) {
        let average = |number: &AtomicU32, sample: u32| {
            number
                .store((number.load(Relaxed) * (SAMPLES_AVERAGED - 1) + sample) / SAMPLES_AVERAGED, Relaxed);
        };
        // One long wait for the processor says little.
        let believed_us = (4 * self.lag_us(thread)).min(1_000_000);
        average(&self.0[thread].lag_us, late.as_micros().min(believed_us.into()) as u32);
        average(&self.0[thread].pipelines, pipelines.min(1 << 16) as u32 * PIPELINE);
    }

    pub fn note_idle(&self, thread: usize) {
        self.0[thread].lag_us.store(0, Relaxed);
        self.0[thread].pipelines.store(0, Relaxed);
    }

    /// It is never 0, so lags can be compared by their ratio.
    pub fn lag_us(&self, thread: usize) -> u32 {
        self.0[thread].lag_us.load(Relaxed) + NOISE_US
    }

    /// Whether several of the thread's connections are usually at work at once.
    pub fn has_several_pipelines(&self, thread: usize) -> bool {
        self.0[thread].pipelines.load(Relaxed) > PIPELINE
    }

    pub fn are_light(&self) -> bool {
        let parts: usize = self.0.iter().map(|load| load.pipelines.load(Relaxed) as usize).sum();
        parts <= FEW_PIPELINES * PIPELINE as usize
    }
}
