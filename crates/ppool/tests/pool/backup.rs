//! Export and import.

use std::fs;

use crate::common::*;

#[test]
fn an_export_under_load_moves_values_and_expiry_to_a_larger_pool() {
    let (source, target) = (Pool::start(&[]), Pool::start(&["--boxes", "4"]));
    let mut redis = source.redis();
    redis.write(0..3000, 0, 300);
    redis.write(3000..3001, 0, 1 << 20);
    redis.write(3001..3002, 0, 0);
    assert!(redis.call(&["SET", "hold", "x", "PXAT", "9000000000000"]).is_ok());
    let (file, load) = (source.path("backup"), Load::start(&source));
    source.run(&["export", &file]);
    load.finish();
    refuses(&mut source.command(&["export", &file]), "exists");

    let (mut bytes, damaged) = (fs::read(&file).unwrap(), source.path("damaged"));
    *bytes.iter_mut().nth_back(40).unwrap() ^= 1;
    fs::write(&damaged, bytes).unwrap();
    refuses(&mut target.command(&["import", &damaged]), "damaged");
    assert_eq!(target.check()["keys"], 0);

    target.run(&["import", &file]);
    assert_eq!(target.check()["keys"], source.check()["keys"]);
    let mut redis = target.redis();
    redis.verify(0..3000, 0, 300);
    redis.verify(3000..3001, 0, 1 << 20);
    redis.verify(3001..3002, 0, 0);
    assert_eq!(redis.call(&["PEXPIRETIME", "hold"]), Reply::Integer(9_000_000_000_000));
    assert_eq!(redis.call(&["TTL", "key:0"]), Reply::Integer(-1));
}
