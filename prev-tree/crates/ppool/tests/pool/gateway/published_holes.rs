//! Scripts that try Lua 5.1's published holes, on a gateway's threads and in its helper processes.

use testkit::{Pool, Reply};

#[test]
fn no_script_reaches_a_published_hole_of_lua() {
    let pool = Pool::start(&["--box-size", "16M"]);
    let mut redis = pool.redis();
    // Only a helper compiles so long a script.
    for padding in [0, 9000] {
        let mut eval = |source: &str| redis.call(&["EVAL", &format!("{source}{}", " ".repeat(padding)), "0"]);
        for (source, complaint) in [
            ("return load(function() end)", "nonexistent global variable 'load'"),
            ("return loadstring('')", "nonexistent global variable 'loadstring'"),
            ("return rawget(_G, 'newproxy')(true)", "nonexistent global variable 'newproxy'"),
            ("getfenv(0).planted = 1", "nonexistent global variable 'getfenv'"),
            ("getmetatable('').__index = {}", "cannot see this metatable"),
            ("rawset(string, 'planted', 1)", "readonly table"),
            ("return pcall(unpack, {1, 2, 3}, 0, 2147483647)", "too many results"),
            ("return unpack({1, 2, 3}, -2147483648, -2)", "too many results"),
            ("\x1bLua", "Error compiling"),
        ] {
            let reply = eval(source);
            assert!(reply.is_error("ERR") && format!("{reply:?}").contains(complaint), "{source}: {reply:?}");
        }
        assert_eq!(eval("return type(string.planted):upper()"), Reply::text("NIL"));
    }
}
