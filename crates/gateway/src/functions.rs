//! The pool's libraries of Lua functions. They are a [setting](crate::setting), so every gateway has them.
//!
//! A library is run as a script is. Each call runs its top level, which registers the functions, and then one of those. So a
//! function is atomic in the same way, may run again after a lost race, and takes the same slow lane.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use client::VALUE_BYTES_MAX;
use serde::{Deserialize, Serialize};

use crate::lua::IDLE_FLAGS;
use crate::lua::script_cache::Script;
use crate::resp::reply::{Reply, quoted};
use crate::resp::words::whole;
use crate::setting::Contents;

pub const UNREADABLE: Reply =
    Reply::unavailable("this gateway cannot read the pool's functions; nothing was changed, try again");
const OF_ANOTHER_RELEASE: Reply = Reply::fixed_error(
    "ERR this release cannot read the pool's functions; use FUNCTION FLUSH, and load them again",
);
/// The first byte of the setting.
const ENCODING: u8 = 1;

#[derive(Clone, Serialize, Deserialize)]
pub struct Function {
    pub name: String,
    pub description: Option<Vec<u8>>,
    pub flags: Vec<String>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Library {
    pub name: String,
    #[serde(with = "whole")]
    pub code: Bytes,
    pub functions: Vec<Function>,
    /// For the functions that only read, and for the others.
    #[serde(skip)]
    scripts: [OnceLock<Arc<Script>>; 2],
}

fn name_of(kind: &str, name: &[u8]) -> Result<String, Reply> {
    if name.is_empty() || !name.iter().all(|&byte| byte.is_ascii_alphanumeric() || byte == b'_') {
        return Err(Reply::error(format!(
            "ERR {kind} names can only contain letters, numbers, or underscores(_) and must be at least one character long"
        )));
    }
    Ok(String::from_utf8_lossy(name).into())
}

impl Library {
    /// Reads its first line. Its functions are known only once it has [run](Library::learn).
    pub fn new(code: Bytes) -> Result<Library, Reply> {
        let rest = code.strip_prefix(b"#!").ok_or(Reply::fixed_error("ERR Missing library metadata"))?;
        let end = rest.iter().position(|&byte| byte == b'\n');
        let line = &rest[..end.ok_or(Reply::fixed_error("ERR Invalid library metadata"))?];
        let mut words = line.split(u8::is_ascii_whitespace);
        let (engine, mut name) = (words.next().unwrap_or_default(), None);
        for word in words.filter(|word| !word.is_empty()) {
            let Some((_, value)) =
                word.split_at_checked(5).filter(|(key, _)| key.eq_ignore_ascii_case(b"name="))
            else {
                return Err(Reply::error(format!("ERR Invalid metadata value given: {}", quoted(word))));
            };
            if name.replace(value).is_some() {
                return Err(Reply::fixed_error(
                    "ERR Invalid metadata value, name argument was given multiple times",
                ));
            }
        }
        let name = name_of("Library", name.ok_or(Reply::fixed_error("ERR Library name was not given"))?)?;
        if !engine.eq_ignore_ascii_case(b"lua") {
            return Err(Reply::error(format!("ERR Engine '{}' not found", quoted(engine))));
        }
        Ok(Library { name, code, functions: Vec::new(), scripts: Default::default() })
    }

    /// Its code, under the first line of a script that may write, or may not.
    pub fn script(&self, writes: bool) -> Arc<Script> {
        let make = || {
            let body = &self.code[self.code.iter().position(|&byte| byte == b'\n').unwrap_or(0)..];
            let first_line: &[u8] = if writes { b"#!lua" } else { b"#!lua flags=no-writes" };
            Arc::new(Script::new(&[first_line, body].concat().into()))
        };
        self.scripts[usize::from(writes)].get_or_init(make).clone()
    }

    /// Takes what its top level has registered: for each function its name, its description and its flags.
    pub fn learn(&mut self, registered: Reply) -> Result<(), Reply> {
        let Reply::Array(registered) = registered else { return Err(registered) };
        for function in registered {
            let function = Function::of(function)?;
            if self.functions.iter().any(|known| known.name.eq_ignore_ascii_case(&function.name)) {
                return Err(Reply::fixed_error("ERR Function already exists in the library"));
            }
            self.functions.push(function);
        }
        if self.functions.is_empty() {
            Err(Reply::fixed_error("ERR No functions registered"))
        } else {
            Ok(())
        }
    }
}

impl Function {
    fn of(registered: Reply) -> Result<Function, Reply> {
        let Reply::Array(fields) = &registered else { return Err(registered) };
        let [Reply::Bulk(name), description, flags @ ..] = &fields[..] else { return Err(registered) };
        let flag = |flag: &Reply| match flag {
            Reply::Bulk(flag) if flag == "no-writes" || IDLE_FLAGS.contains(&&flag[..]) => {
                Ok(quoted(flag).into())
            }
            _ => Err(Reply::fixed_error("ERR Unknown flag given")),
        };
        Ok(Function {
            name: name_of("Function", name)?,
            description: if let Reply::Bulk(text) = description { Some(text.to_vec()) } else { None },
            flags: flags.iter().map(flag).collect::<Result<_, _>>()?,
        })
    }

    fn writes(&self) -> bool {
        !self.flags.iter().any(|flag| flag == "no-writes")
    }
}

pub struct Libraries {
    /// In the order of their names.
    all: Result<Vec<Library>, Reply>,
    /// By a function's name in lower case: the place of its library, and its own there.
    places: BTreeMap<Vec<u8>, (usize, usize)>,
}

impl Contents for Libraries {
    const NAME: &str = "functions";

    fn parse(value: &Bytes) -> Libraries {
        let all: Result<Vec<Library>, _> = match &value[..] {
            [] => Ok(Vec::new()),
            [ENCODING, rest @ ..] => postcard::from_bytes(rest).or(Err(OF_ANOTHER_RELEASE)),
            _ => Err(OF_ANOTHER_RELEASE),
        };
        let mut places = BTreeMap::new();
        for (outer, library) in all.iter().flatten().enumerate() {
            let names =
                library.functions.iter().map(|function| function.name.to_ascii_lowercase().into_bytes());
            places.extend(names.enumerate().map(|(inner, name)| (name, (outer, inner))));
        }
        Libraries { all, places }
    }
}

impl Libraries {
    pub fn all(&self) -> Result<&[Library], Reply> {
        self.all.as_deref().map_err(Reply::clone)
    }

    /// The name under which a function was registered, and the script that does so.
    pub fn find(&self, name: &[u8]) -> Result<(&str, Arc<Script>), Reply> {
        let (all, place) = (self.all()?, self.places.get(&name.to_ascii_lowercase()));
        let &(outer, inner) = place.ok_or(Reply::fixed_error("ERR Function not found"))?;
        let function = &all[outer].functions[inner];
        Ok((&function.name, all[outer].script(function.writes())))
    }

    /// The setting's value without the library `name`, and with a `new` one of that name if there is any.
    pub fn encode_with(&self, name: &[u8], new: Option<&Library>) -> Result<Bytes, Reply> {
        let all = self.all()?;
        let is_other = |library: &&Library| library.name.as_bytes() != name;
        for Function { name, .. } in new.iter().flat_map(|library| &library.functions) {
            if self
                .places
                .get(name.to_ascii_lowercase().as_bytes())
                .is_some_and(|&(outer, _)| is_other(&&all[outer]))
            {
                return Err(Reply::error(format!("ERR Function {name} already exists")));
            }
        }
        let mut kept = Vec::from_iter(all.iter().filter(is_other).chain(new));
        kept.sort_by_key(|library| &library.name);
        let value = postcard::to_extend(&kept, vec![ENCODING]).expect("it has only plain types");
        match value.len() {
            _ if kept.is_empty() => Ok(Bytes::new()),
            ..=VALUE_BYTES_MAX => Ok(value.into()),
            _ => Err(Reply::fixed_error("ERR all libraries together may take 1 MiB; delete some")),
        }
    }
}

/// The key of the setting that holds all libraries.
pub fn libraries_key() -> Bytes {
    Libraries::key()
}

/// The setting with the libraries of both values. One of the `added` takes the place of another of its name. The error says
/// why they cannot be together.
pub fn merge_libraries(own: &Bytes, added: &Bytes) -> Result<Bytes, String> {
    let merge = || {
        let added = Libraries::parse(added);
        let removals = added.all()?.iter().map(|library| (library, None));
        let additions = added.all()?.iter().map(|library| (library, Some(library)));
        removals.chain(additions).try_fold(own.clone(), |value, (library, new)| {
            Libraries::parse(&value).encode_with(library.name.as_bytes(), new)
        })
    };
    merge().map_err(|reply| match reply {
        Reply::Error(text) => text.to_string(),
        other => format!("{other:?}"),
    })
}
