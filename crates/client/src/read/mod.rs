//! Reading one key. [`get`] has the rules, and the rest only saves time or bounds memory.

pub(crate) mod cache;
pub(crate) mod get;
pub(crate) mod getter;
pub(crate) mod known_heads;
pub(crate) mod large_reads;
pub(crate) mod quick_get;
pub(crate) mod reading;
pub(crate) mod same_reads;
pub(crate) mod shared_steps;
pub(crate) mod watermark;
