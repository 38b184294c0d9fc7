//! Places on the earth, and their scores in a sorted set. Both are Redis's, so either can read the other's sets.
//!
//! Longitude and latitude each have 2^26 steps. A score has the bits of the two in turn, so the places in one square
//! of any size have neighbouring scores.

use std::ops::Range;

const BITS: u32 = 26;
const LONGITUDE_MAX: f64 = 180.0;
/// Where the usual maps of the web end.
const LATITUDE_MAX: f64 = 85.05112878;
const EARTH_RADIUS_M: f64 = 6372797.560856;

/// The step of an angle between `-max` and `max`.
fn step(degrees: f64, max: f64) -> i64 {
    ((degrees + max) / (2.0 * max) * f64::from(1 << BITS)).floor() as i64
}

fn middle(step: u64, max: f64) -> f64 {
    let edge = |step: u64| step as f64 / f64::from(1 << BITS) * (2.0 * max) - max;
    ((edge(step) + edge(step + 1)) / 2.0).min(max)
}

fn weave(east: i64, north: i64) -> u64 {
    (0..=BITS).map(|bit| ((east >> bit & 1) << 1 | north >> bit & 1) << (2 * bit)).sum::<i64>() as u64
}

#[derive(Clone, Copy, Default)]
pub struct Place {
    pub longitude: f64,
    pub latitude: f64,
}

impl Place {
    pub fn is_on_map(self) -> bool {
        self.longitude.abs() <= LONGITUDE_MAX && self.latitude.abs() <= LATITUDE_MAX
    }

    pub fn of_score(score: f64) -> Place {
        let strand = |bits: u64| (0..32).map(|bit| (bits >> (2 * bit) & 1) << bit).sum();
        let (east, north) = (strand(score as u64 >> 1), strand(score as u64));
        Place { longitude: middle(east, LONGITUDE_MAX), latitude: middle(north, LATITUDE_MAX) }
    }

    pub fn score(self) -> u64 {
        weave(step(self.longitude, LONGITUDE_MAX), step(self.latitude, LATITUDE_MAX))
    }

    /// The common geohash, whose latitudes reach the poles. Redis fills its eleventh letter with a zero.
    pub fn geohash(self) -> Vec<u8> {
        let bits = weave(step(self.longitude, LONGITUDE_MAX), step(self.latitude, 90.0));
        let letter =
            |place: u32| b"0123456789bcdefghjkmnpqrstuvwxyz"[(bits >> (2 * BITS - 5 * place)) as usize % 32];
        (1..=10).map(letter).chain(*b"0").collect()
    }

    /// In metres, by the haversine formula.
    pub fn distance(self, other: Place) -> f64 {
        let (from, to) = (self.latitude.to_radians(), other.latitude.to_radians());
        let across = ((other.longitude.to_radians() - self.longitude.to_radians()) / 2.0).sin();
        if across == 0.0 {
            return EARTH_RADIUS_M * (to - from).abs();
        }
        let along = ((to - from) / 2.0).sin();
        2.0 * EARTH_RADIUS_M
            * (along * along + from.cos() * to.cos() * across * across).sqrt().min(1.0).asin()
    }
}

/// The surroundings of a place, in metres.
#[derive(Clone, Copy)]
pub enum Area {
    Circle {
        radius: f64,
    },
    /// Its width is measured at each latitude.
    Box {
        width: f64,
        height: f64,
    },
}

impl Area {
    pub fn has(self, centre: Place, place: Place) -> bool {
        let corner = Place { longitude: centre.longitude, ..place };
        match self {
            Area::Circle { radius } => centre.distance(place) <= radius,
            Area::Box { width, height } => {
                corner.distance(centre) <= height / 2.0 && place.distance(corner) <= width / 2.0
            }
        }
    }

    /// How many degrees it reaches at most, to the east and to the north.
    fn reach(self, centre: Place) -> (f64, f64) {
        let (across, along) = match self {
            Area::Circle { radius } => (radius, radius),
            Area::Box { width, height } => (width / 2.0, height / 2.0),
        };
        let angle = |metres: f64| (metres / EARTH_RADIUS_M).min(std::f64::consts::PI);
        let north = angle(along).to_degrees();
        // A degree of longitude is shortest on the side of the pole.
        let shrinking = (centre.latitude.abs() + north).min(LATITUDE_MAX).to_radians().cos();
        (2.0 * ((angle(across) / 2.0).sin() / shrinking).min(1.0).asin().to_degrees(), north)
    }

    /// The scores of a few squares that cover it, in order.
    pub fn scores(self, centre: Place) -> Vec<Range<u64>> {
        let (east, north) = self.reach(centre);
        let ends =
            |middle: f64, reach: f64, max| [step(middle - reach, max) - 1, step(middle + reach, max) + 1];
        let across = ends(centre.longitude, east, LONGITUDE_MAX);
        let along = ends(centre.latitude, north, LATITUDE_MAX).map(|step| step.clamp(0, 1 << BITS));
        let size = (across[1] - across[0]).max(along[1] - along[0]).ilog2().min(BITS);
        let squares =
            |[first, last]: [i64; 2]| (first >> size..=last >> size).map(move |square| square << size);
        let mut columns = Vec::from_iter(squares(across).map(|step| step.rem_euclid(1 << BITS)));
        // The date line has a step on each edge of the map.
        columns.extend(columns.contains(&0).then_some(1 << BITS));
        let mut starts =
            Vec::from_iter(columns.iter().flat_map(|&x| squares(along).map(move |y| weave(x, y))));
        starts.sort_unstable();
        starts.dedup();
        starts.into_iter().map(|start| start..start + (1 << (2 * size))).collect()
    }
}

#[cfg(test)]
proptest::proptest! {
    #![proptest_config(proptest::prelude::ProptestConfig::with_cases(20_000))]

    #[test]
    fn the_squares_of_an_area_cover_a_place_on_its_edge(
        [x, y, dx, dy] in proptest::array::uniform4(-1.1..1.1),
        nearness in 0..28,
    ) {
        let at = |x: f64, y: f64| {
            Place { longitude: x.clamp(-1.0, 1.0) * LONGITUDE_MAX, latitude: y.clamp(-1.0, 1.0) * LATITUDE_MAX }
        };
        let (centre, scale) = (at(x, y), 2f64.powi(1 - nearness));
        let score = at(x + dx * scale, y + dy * scale).score();
        let place = Place::of_score(score as f64);
        let corner = Place { longitude: centre.longitude, ..place };
        let (width, height) = (2.0 * place.distance(corner), 2.0 * corner.distance(centre));
        for area in [Area::Circle { radius: centre.distance(place) }, Area::Box { width, height }] {
            let squares = area.scores(centre);
            assert!(area.has(centre, place) && squares.len() <= 12 && squares.iter().any(|it| it.contains(&score)));
        }
    }
}
