//! A script, with an argument. It runs as on a thread that serves, so it must end soon, and harm no later script.
#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    // Plain text, and not a pair, so that a script from anywhere can be a seed. What follows a zero is `ARGV[1]`.
    let mut parts = input.splitn(2, |&byte| byte == 0);
    gateway::run_garbage_script(parts.next().unwrap_or_default(), parts.next().unwrap_or_default());
});
