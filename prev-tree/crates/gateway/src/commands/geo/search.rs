//! GEOSEARCH, GEOSEARCHSTORE and the older GEORADIUS family.

use bytes::Bytes;
use types::{Order, SortedSet};

use super::globe::{Area, Place};
use super::{coordinates, length, metres_in, place, places, real};
use crate::commands::{collections, sorted_sets};
use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply, integer, quoted};
use crate::resp::words::option_name;

/// A search that may end early reads at least so many members at a time.
const PAGE_MEMBERS_MIN: u64 = 256;

/// What a command has between its name and its options.
#[derive(Clone, Copy, PartialEq)]
pub enum Operands {
    /// A key, a longitude, a latitude, a radius and its unit.
    AroundPlace,
    /// A key, a member, a radius and its unit.
    AroundMember,
    Key,
    TargetAndKey,
}

#[derive(Default)]
struct Search<'a> {
    centre: Option<Place>,
    /// With the metres in its unit.
    area: Option<(Area, f64)>,
    order: Option<Order>,
    count: Option<usize>,
    takes_any: bool,
    target: Option<&'a Bytes>,
    stores_distances: bool,
    shows_distance: bool,
    shows_score: bool,
    shows_place: bool,
}

struct Found {
    member: Vec<u8>,
    score: f64,
    distance: f64,
}

fn circle(radius: &[u8], unit: &[u8]) -> Result<(Area, f64), Reply> {
    match real(radius, "ERR need numeric radius")? {
        ..0.0 => Err(Reply::fixed_error("ERR radius cannot be negative")),
        radius => metres_in(unit).map(|unit| (Area::Circle { radius: radius * unit }, unit)),
    }
}

fn rectangle(width: &[u8], height: &[u8], unit: &[u8]) -> Result<(Area, f64), Reply> {
    match (real(width, "ERR need numeric width")?, real(height, "ERR need numeric height")?) {
        (..0.0, _) | (_, ..0.0) => Err(Reply::fixed_error("ERR height or width cannot be negative")),
        (width, height) => {
            metres_in(unit).map(|unit| (Area::Box { width: width * unit, height: height * unit }, unit))
        }
    }
}

/// Any place will do for a key that is absent.
fn place_of(draft: &mut Draft, key: &[u8], member: &Bytes) -> Result<Place, Reply> {
    let place = places(draft, key, std::slice::from_ref(member))?[0];
    let place = place.or((!draft.contains(key)).then(Place::default));
    place.ok_or(Reply::fixed_error("ERR could not decode requested zset member"))
}

/// The key after the last STORE or STOREDIST among `options`.
pub fn target(options: &[Bytes]) -> Option<&Bytes> {
    let (mut rest, mut target) = (options.iter(), None);
    while let Some(option) = rest.next() {
        if matches!(&option_name(option)[..], b"store" | b"storedist") {
            target = rest.next();
        }
    }
    target
}

impl<'a> Search<'a> {
    fn parse(
        draft: &mut Draft,
        key: &[u8],
        words: &'a [Bytes],
        operands: Operands,
        stores: bool,
    ) -> Result<Search<'a>, Reply> {
        let (mut search, is_new) =
            (Search::default(), matches!(operands, Operands::Key | Operands::TargetAndKey));
        let (mut rest, mut is_from_member) = (&words[2..], None);
        match operands {
            Operands::AroundPlace => (search.centre, rest) = (Some(place(&rest[0], &rest[1])?), &rest[2..]),
            Operands::AroundMember => {
                (search.centre, rest) = (Some(place_of(draft, key, &rest[0])?), &rest[1..])
            }
            Operands::TargetAndKey => (search.target, rest) = (Some(&words[1]), &rest[1..]),
            Operands::Key => {}
        }
        if !is_new {
            (search.area, rest) = (Some(circle(&rest[0], &rest[1])?), &rest[2..]);
        }
        while let Some(name) = rest.split_off_first() {
            match (&option_name(name)[..], rest) {
                (b"withdist", _) => search.shows_distance = true,
                (b"withhash", _) => search.shows_score = true,
                (b"withcoord", _) => search.shows_place = true,
                (b"any", _) => search.takes_any = true,
                (b"asc", _) => search.order = Some(Order::Ascending),
                (b"desc", _) => search.order = Some(Order::Descending),
                (b"count", [count, later @ ..]) => match integer(count)? {
                    ..=0 => return Err(Reply::fixed_error("ERR COUNT must be > 0")),
                    count => (search.count, rest) = (Some(count as usize), later),
                },
                (b"storedist", _) if stores && is_new => search.stores_distances = true,
                (name @ (b"store" | b"storedist"), [target, later @ ..]) if stores && !is_new => {
                    (search.target, search.stores_distances, rest) =
                        (Some(target), name == b"storedist", later);
                }
                _ if !is_new => return Err(Reply::SYNTAX),
                (b"frommember", [member, later @ ..]) if is_from_member != Some(false) => {
                    (search.centre, is_from_member, rest) =
                        (Some(place_of(draft, key, member)?), Some(true), later);
                }
                (b"fromlonlat", [x, y, later @ ..]) if is_from_member != Some(true) => {
                    (search.centre, is_from_member, rest) = (Some(place(x, y)?), Some(false), later);
                }
                (b"byradius", [radius, unit, later @ ..])
                    if !matches!(search.area, Some((Area::Box { .. }, _))) =>
                {
                    (search.area, rest) = (Some(circle(radius, unit)?), later);
                }
                (b"bybox", [x, y, unit, later @ ..])
                    if !matches!(search.area, Some((Area::Circle { .. }, _))) =>
                {
                    (search.area, rest) = (Some(rectangle(x, y, unit)?), later);
                }
                _ => return Err(Reply::SYNTAX),
            }
        }
        if search.target.is_some() && search.shows_more() {
            let what = if is_new { "GEOSEARCHSTORE" } else { "STORE option in GEORADIUS" };
            return Err(Reply::error(format!(
                "ERR {what} is not compatible with WITHDIST, WITHHASH and WITHCOORD options"
            )));
        }
        Ok(search)
    }

    fn shows_more(&self) -> bool {
        self.shows_distance || self.shows_score || self.shows_place
    }

    fn run(&self, draft: &mut Draft, key: &[u8], command: &[u8]) -> Result<Vec<Found>, Reply> {
        let lacks = |what| {
            Reply::error(format!("ERR exactly one of {what} can be specified for {}", quoted(command)))
        };
        let centre = self.centre.ok_or_else(|| lacks("FROMMEMBER or FROMLONLAT"))?;
        let (area, unit) = self.area.ok_or_else(|| lacks("BYRADIUS and BYBOX"))?;
        let enough = match self.takes_any {
            true => self.count.ok_or(Reply::fixed_error("ERR the ANY argument requires COUNT argument"))?,
            false => usize::MAX,
        };
        let mut found = Vec::new();
        sorted_sets::read(draft, key, |set| {
            for scores in area.scores(centre) {
                let mut ranks = set.ranks_by_score(scores.start as f64..scores.end as f64)?;
                while !ranks.is_empty() && found.len() < enough {
                    let page = Order::Ascending.narrow(ranks.clone(), 0, PAGE_MEMBERS_MIN.max(enough as u64));
                    ranks.start = page.end;
                    found.extend(set.range(page, Order::Ascending)?.into_iter().filter_map(
                        |(member, score)| {
                            let place =
                                Some(Place::of_score(score)).filter(|&place| area.has(centre, place))?;
                            Some(Found { member, score, distance: centre.distance(place) / unit })
                        },
                    ));
                }
            }
            Ok(())
        })?;
        found.truncate(enough);
        match self.order.or(self.count.filter(|_| !self.takes_any).map(|_| Order::Ascending)) {
            Some(Order::Ascending) => found.sort_by(|left, right| left.distance.total_cmp(&right.distance)),
            Some(Order::Descending) => found.sort_by(|left, right| right.distance.total_cmp(&left.distance)),
            None => {}
        }
        found.truncate(self.count.unwrap_or(usize::MAX));
        Ok(found)
    }

    fn row(&self, Found { member, score, distance }: Found) -> Reply {
        if !self.shows_more() {
            return Reply::bulk(member);
        }
        let mut row = vec![Reply::bulk(member)];
        row.extend(self.shows_distance.then(|| length(distance)));
        row.extend(self.shows_score.then_some(Reply::Integer(score as i64)));
        row.extend(self.shows_place.then(|| coordinates(Place::of_score(score))));
        Reply::Array(row)
    }
}

pub fn search(draft: &mut Draft, words: &[Bytes], operands: Operands, stores: bool) -> Answer {
    let key = &words[if operands == Operands::TargetAndKey { 2 } else { 1 }];
    sorted_sets::read(draft, key, |_| Ok(()))?;
    let search = Search::parse(draft, key, words, operands, stores)?;
    let found = search.run(draft, key, &words[0])?.into_iter();
    let Some(target) = search.target else {
        return Ok(Reply::Array(found.map(|it| search.row(it)).collect()));
    };
    let scored = Vec::from_iter(
        found.map(|it| (it.member, if search.stores_distances { it.distance } else { it.score })),
    );
    collections::store(draft, target, scored.len(), |new| SortedSet::open(new)?.add(&scored))
}
