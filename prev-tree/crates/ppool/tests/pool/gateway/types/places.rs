//! Places in sorted sets.

use rand::Rng;

use super::{Dice, beside_valkey, compare};

/// The order of an unsorted search is not Redis's. Valkey has its own words for a member that is absent.
const COMMANDS: &str = "GEOADD Z PLACE M;GEOADD Z PLACE M PLACE M PLACE M;GEOADD Z O PLACE M;GEOPOS K M M;GEOHASH Z M M;\
    GEODIST Z M M;GEODIST Z M M UNIT;GEOSEARCH Z FROMLONLAT PLACE BYRADIUS SIZE UNIT ASC SHOW SHOW;\
    GEOSEARCH z FROMMEMBER home BYBOX SIZE SIZE UNIT DESC SHOW;GEOSEARCH K BYBOX SIZE SIZE km FROMLONLAT PLACE COUNT C;\
    GEOSEARCH z FROMMEMBER home FROMLONLAT PLACE ASC;GEORADIUS Z PLACE 1 m ANY;\
    GEOSEARCHSTORE n Z FROMLONLAT PLACE BYRADIUS SIZE UNIT SHOW;GEORADIUS Z PLACE SIZE UNIT STORE n;ZRANGE n 0 -1 WITHSCORES;\
    GEORADIUS_RO Z PLACE SIZE UNIT SHOW ASC;GEORADIUS_RO Z PLACE SIZE km STORE n;GEORADIUSBYMEMBER_RO {t}z home SIZE UNIT DESC;\
    GEORADIUSBYMEMBER z home SIZE UNIT STOREDIST lex;ZRANGE lex 0 100 BYSCORE";

fn word(dice: &mut Dice, word: &str) -> String {
    let (is_odd, scale) = (dice.random.random_ratio(1, 30), 0.1f64.powi(dice.random.random_range(0..4)));
    let mut up_to = |most: f64| dice.random.random_range(-most..most) * scale;
    let choices = match word {
        "PLACE" if is_odd => "181 0,0 86,x 0",
        "PLACE" => return format!("{} {}", up_to(180.0), up_to(70.0)),
        "SIZE" if is_odd => "0,-1,x",
        "SIZE" => return up_to(900.0).abs().to_string(),
        "UNIT" if is_odd => "what",
        "UNIT" => "m,km,KM,mi,ft",
        "SHOW" => "WITHDIST,WITHHASH,WITHCOORD,COUNT 3,ASC",
        _ => return dice.word(word),
    };
    dice.pick(choices, ',').to_owned()
}

#[test]
fn random_commands_on_places_get_the_same_replies_as_from_valkey() {
    beside_valkey(300, 100, |round, ours, theirs, dice| {
        let command = |dice: &mut Dice| {
            Vec::from_iter(dice.pick(COMMANDS, ';').split(' ').map(|it| word(dice, it))).join(" ")
        };
        let start = ["GEOADD z 1 2 home", "GEOADD {t}z -0.1 0 home", "SET s string"].map(String::from);
        compare(ours, theirs, &if round == 0 { start.into() } else { dice.pipeline(command) }, |reply| reply);
    });
}
