//! The one reading of the mender's own wall clock that goes into a map.

use fabric::Host;

/// The time by which [floors](protocol::floor) rise, and terms [leap](protocol::Term::leap).
#[allow(
    clippy::disallowed_methods,
    reason = "clocks are compared on open boxes, and a floor comes before any is open"
)]
pub fn time_for_floors(host: &dyn Host) -> u64 {
    host.unix_ms()
}
