//! The times and ages in flags, names and messages.

use std::fmt;
use std::str::FromStr;
use std::time::Duration;

use jiff::Timestamp;

use crate::options::parse_seconds;

/// Milliseconds since 1970.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(pub u64);

impl Moment {
    fn timestamp(self) -> Timestamp {
        Timestamp::from_millisecond(self.0 as i64).unwrap_or(Timestamp::MAX)
    }

    /// Without the colons, which some file systems and tools do not take. It can be parsed too.
    pub fn in_name(self) -> String {
        self.timestamp().strftime("%Y%m%dT%H%M%S%.3fZ").to_string()
    }

    pub fn before(self, age: Duration) -> Moment {
        Moment(self.0.saturating_sub(age.as_millis() as u64))
    }
}

impl fmt::Display for Moment {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:.3}", self.timestamp())
    }
}

/// A date without its zone is refused, for a guess could be hours off.
impl FromStr for Moment {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Moment, &'static str> {
        let of_date = || u64::try_from(text.parse::<Timestamp>().ok()?.as_millisecond()).ok();
        let of_seconds = || Some(parse_seconds(text).ok()?.as_micros().div_ceil(10) as u64 / 100);
        of_seconds().or_else(of_date).map(Moment).ok_or(
            "give the seconds since 1970, or a time with its zone, like 2027-01-10T08:30:00Z or 2027-01-10T09:30+01:00",
        )
    }
}

pub fn parse_age(text: &str) -> Result<Duration, &'static str> {
    let units = [("s", 1), ("m", 60), ("h", 3600), ("d", 24 * 3600), ("", 1)];
    let in_unit = |(unit, seconds)| Some(parse_seconds(text.strip_suffix(unit)?).ok()? * seconds);
    units
        .into_iter()
        .find_map(in_unit)
        .filter(|it| !it.is_zero())
        .ok_or("give an age like 90s, 30m, 12h or 7d")
}

#[test]
fn times_and_ages() {
    let moment = Moment(1_799_570_322_123);
    assert_eq!(
        (moment.to_string(), moment.in_name()),
        ("2027-01-10T08:38:42.123Z".into(), "20270110T083842.123Z".into())
    );
    for text in [&moment.to_string(), &moment.in_name(), "1799570322.123", "2027-01-10 09:38:42.123+01:00"] {
        assert_eq!(text.parse(), Ok(moment), "{text}");
    }
    for bad in
        ["", "-1", "yesterday", "2027-01-10", "2027-01-10T08:38:42", "1799570322123", "1969-01-01T00:00Z"]
    {
        assert!(bad.parse::<Moment>().is_err(), "{bad}");
    }
    assert_eq!(["90", "90s", "1.5m"].map(parse_age), [Ok(Duration::from_secs(90)); 3]);
    assert_eq!(parse_age("7d"), Ok(Duration::from_secs(604_800)));
    assert!(["", "0", "d", "-1h", "1w"].map(parse_age).iter().all(Result::is_err));
}
