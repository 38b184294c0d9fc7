//! `check` on several threads, and after a stop.

use std::fs;

use crate::common::*;

fn keys_found(pool: &Pool, flags: &[&str]) -> u64 {
    let said = pool.run(&[&["check", "--json", "--threads", "3"], flags].concat());
    serde_json::from_str::<serde_json::Value>(&said).unwrap()["keys"].as_u64().unwrap()
}

#[test]
fn a_check_goes_on_from_the_partitions_that_it_has_found_sound_in_this_pool() {
    let pool = Pool::start(&[]);
    pool.redis().write(0..3000, 0, 100);
    let [progress, kept] = ["progress", "kept"].map(|name| pool.path(name));
    fs::write(&progress, "").unwrap();
    fs::hard_link(&progress, &kept).unwrap();
    assert_eq!(keys_found(&pool, &["--resume", &progress]), 3000);
    assert!(!fs::exists(&progress).unwrap());

    // As if it had been killed halfway, in the middle of a line. What it passes over shows in the count.
    let whole = fs::read(&kept).unwrap();
    fs::write(&progress, &whole[..whole.len() / 2]).unwrap();
    pool.redis().write(3000..6000, 0, 100);
    assert!((3500..5500).contains(&keys_found(&pool, &["--resume", &progress])));
    assert_eq!(keys_found(&pool, &[]), 6000);

    let other = Pool::start(&[]);
    assert_eq!(keys_found(&other, &["--resume", &kept]), 0);
    refuses(&mut pool.command(&["check", "--resume", &pool.path("pool.toml")]), "not from a check");
    pool.assert_sound();
}
