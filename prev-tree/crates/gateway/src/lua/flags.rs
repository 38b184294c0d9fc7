//! A script's first line, if that is like `#!lua flags=no-writes,allow-stale`.

use crate::resp::reply::{Reply, quoted};

/// These say where and when Redis may run a script. A gateway runs any script on any keys, and is never stale.
const IDLE_FLAGS: [&[u8]; 4] = [b"allow-oom", b"allow-stale", b"no-cluster", b"allow-cross-slot-keys"];

pub struct Flagged<'a> {
    /// The source without that line. The others keep their numbers.
    pub body: &'a [u8],
    /// `None` if there is no such line.
    pub writes: Option<bool>,
}

impl Flagged<'_> {
    pub fn parse(source: &[u8]) -> Result<Flagged<'_>, Reply> {
        if !source.starts_with(b"#!") {
            return Ok(Flagged { body: source, writes: None });
        }
        let end = source.iter().position(|&byte| byte == b'\n');
        let (line, body) = source.split_at(end.ok_or(Reply::fixed_error("ERR Invalid script shebang"))?);
        let refuse = |what: &str, word: &[u8]| Err(Reply::error(format!("ERR {what}: {}", quoted(word))));
        let mut words = line.split(u8::is_ascii_whitespace).filter(|word| !word.is_empty());
        if let Some(engine) = words.next().filter(|engine| engine != b"#!lua") {
            return refuse("Unexpected engine in script shebang", engine);
        }
        let mut writes = true;
        for option in words {
            let Some(flags) = option.strip_prefix(b"flags=") else {
                return refuse("Unknown lua shebang option", option);
            };
            for flag in flags.split(|&byte| byte == b',').filter(|_| !flags.is_empty()) {
                if flag == b"no-writes" {
                    writes = false;
                } else if !IDLE_FLAGS.contains(&flag) {
                    return refuse("Unexpected flag in script shebang", flag);
                }
            }
        }
        Ok(Flagged { body, writes: Some(writes) })
    }
}
