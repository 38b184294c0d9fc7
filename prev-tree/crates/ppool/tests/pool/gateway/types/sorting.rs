//! SORT with patterns, which lead to keys that it does not name.

use super::{Dice, beside_valkey, compare, connect};

/// With ALPHA, Valkey leaves the order of equal weights open. So the weights `name*` all differ, and none is missing.
const COMMANDS: &str = "RPUSH l ID;SADD s ID;ZADD z ID ID;LPOP l;SET weightID N;SET weightID ID;DEL weightID;HSET fanID age N;\
    HSET weightID age ID;SET fanID ID;SORT FROM BY weight*;SORT FROM BY fan*->age DESC;SORT_RO FROM BY name* ALPHA LIMIT D 3;\
    SORT FROM BY weight* GET # GET fan*->age GET name* GET none;SORT_RO FROM DESC GET fan*-> GET weight*;\
    SORT l BY nosort GET fan*->age LIMIT 1 2;SORT FROM BY name* ALPHA DESC GET weight* STORE to;LRANGE to 0 -1;\
    SORT l BY nosort BY weight*;SORT name1 GET weight*";

#[test]
fn random_sorts_get_the_same_replies_as_from_valkey() {
    beside_valkey(6, 100, |round, ours, theirs, dice| {
        let command = |dice: &mut Dice| {
            let template = dice.pick(COMMANDS, ';').replace("FROM", dice.pick("l,s,z", ','));
            let words = template.split(' ').map(|word| word.replace("ID", dice.pick("1,2,3,4,5,6", ',')));
            let template = Vec::from_iter(words).join(" ");
            dice.fill(&template)
        };
        let names = "MSET name1 f name2 b name3 e name4 a name5 d name6 c";
        let commands = if round == 0 { vec![names.into()] } else { dice.pipeline(command) };
        compare(ours, theirs, &commands, |reply| reply);
    });
}

#[test]
fn a_sort_that_leads_to_more_keys_than_one_step_has_stores_nothing() {
    let (_pool, mut wire) = connect();
    let ids = String::from_iter((0..=client::UPDATE_KEYS_MAX).map(|id| format!(" {id}")));
    wire.call(&format!("RPUSH ids{ids}"));
    wire.expect(
        "SORT ids BY weight* STORE sorted => -ERR ...
         EXISTS sorted => :0
         SET weight7 x => +OK
         SORT ids LIMIT 6 2 GET weight* => *2 $-1 $1 x",
    );
}
