//! Replies that are made while they are sent, or that come from a helper process, have what any other reply would.

use testkit::Reply;

use super::scripts::SLOWLY;
use super::start_patient;

const COUNT: usize = 2000;

/// They are in the order of their bytes. Some are too long for one node of a tree.
fn elements() -> Vec<String> {
    Vec::from_iter(
        (0..COUNT).map(|place| format!("{place:05}{}", "x".repeat(if place % 250 == 7 { 3000 } else { 40 }))),
    )
}

fn words(command: &[&str]) -> Vec<Vec<u8>> {
    Vec::from_iter(command.iter().map(|word| word.as_bytes().to_vec()))
}

/// How often each element is somewhere in `reply`, which must have no error in it.
fn count_in(reply: &Reply, counts: &mut [usize], elements: &[String]) {
    match reply {
        Reply::Array(items) => items.iter().for_each(|item| count_in(item, counts, elements)),
        Reply::Error(error) => panic!("an error stands in place of data: {error}"),
        Reply::Text(bytes) => {
            if let Ok(place) = elements.binary_search_by(|element| element.as_bytes().cmp(bytes)) {
                counts[place] += 1;
            }
        }
        _ => {}
    }
}

#[test]
fn a_long_reply_has_each_element_however_long_that_is() {
    let pool = start_patient(&[]);
    let (mut redis, elements) = (pool.redis(), elements());
    let fill = |(place, element): (usize, &String)| {
        let number = (place + 1).to_string();
        [
            words(&["ZADD", "{t}sorted", &number, element]),
            words(&["ZADD", "{t}level", "0", element]),
            words(&["RPUSH", "{t}list", element]),
            words(&["SADD", "{t}set", element]),
            words(&["HSET", "{t}fields", element, &number]),
            words(&["HSET", "{t}values", &number, element]),
            words(&["XADD", "{t}stream", &number, "field", element]),
        ]
    };
    let replies = redis.pipeline(elements.iter().enumerate().flat_map(fill));
    assert!(!replies.iter().any(|reply| matches!(reply, Reply::Error(_))));

    let shows_each_once = |reply: &Reply| {
        let mut counts = [0; COUNT];
        count_in(reply, &mut counts, &elements);
        counts == [1; COUNT]
    };
    for command in [
        "ZRANGE {t}sorted 0 -1",
        "ZREVRANGE {t}sorted 0 -1 WITHSCORES",
        "ZRANGEBYSCORE {t}sorted -inf +inf",
        "ZRANGEBYLEX {t}level - +",
        "LRANGE {t}list 0 -1",
        "SMEMBERS {t}set",
        "HKEYS {t}fields",
        "HGETALL {t}fields",
        "HVALS {t}values",
        "XREVRANGE {t}stream + -",
        "XREAD STREAMS {t}stream 0",
    ] {
        let command = Vec::from_iter(command.split(' '));
        assert!(shows_each_once(&redis.call(&command)), "{command:?}");
        let by_script = [&["EVAL", "return redis.call(unpack(ARGV))", "0"], &command[..]].concat();
        assert!(shows_each_once(&redis.call(&by_script)), "{by_script:?}");
    }

    let take_what_is_due = [
        &["MULTI"][..],
        &["ZRANGEBYSCORE", "{t}sorted", "-inf", "+inf"],
        &["ZREMRANGEBYSCORE", "{t}sorted", "-inf", "+inf"],
        &["EXEC"],
    ];
    assert!(shows_each_once(&redis.pipeline(take_what_is_due.map(words))[3]));
    assert_eq!(redis.call(&["EXISTS", "{t}sorted"]), Reply::Integer(0));
}

#[test]
fn a_map_is_the_same_beside_a_slow_script() {
    let pool = start_patient(&[]);
    let mut redis = pool.redis();
    assert!(redis.call(&["MSET", "one", "ohmytext", "other", "mynewtext"]).is_ok());
    let command = ["LCS", "one", "other", "IDX"];
    let alone = redis.call(&command);
    let slow_script = ["EVAL", &format!("{SLOWLY} return 1"), "0"];
    let replies = redis.pipeline([&["MULTI"][..], &command, &slow_script, &["EXEC"]].map(words));
    assert_eq!(replies[3], Reply::Array(vec![alone, Reply::Integer(1)]));
}
