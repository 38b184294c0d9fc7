//! FUNCTION, and how FCALL finds its [library](crate::functions).

use std::sync::Arc;

use bytes::Bytes;

use crate::commands::scripts::Binding;
use crate::commands::{Request, bad_subcommand, check_subcommand, settings};
use crate::functions::{Function, Libraries, Library, UNREADABLE};
use crate::lua::LISTING;
use crate::resp::glob::Glob;
use crate::resp::reply::{Answer, Reply, quoted};
use crate::resp::words::{is_flush_mode, lowercase};
use crate::setting::outlast_leases;
use crate::store::Store;
use crate::store::session::Session;

/// The libraries as they are for the commands that a session has received.
pub async fn current(session: &mut Session) -> Result<Arc<Libraries>, Reply> {
    let (store, setting) = (&session.store, &session.store.worker.shared.functions);
    session.functions.get_or_insert_with(|| setting.hold());
    if !setting.is_fresh(&*store.worker.host) {
        settings::read_anew(store, setting, UNREADABLE).await?;
    }
    Ok(setting.current())
}

/// Settles which code each FCALL runs, even if that has been settled before.
pub fn bind<'a>(libraries: &Result<Arc<Libraries>, Reply>, requests: impl Iterator<Item = &'a mut Request>) {
    for request in requests.filter(|request| request.is_function()) {
        request.binding = Some(match libraries.as_ref().map(|libraries| libraries.find(&request.words[1])) {
            Ok(Ok((name, script))) => {
                if request.words[1] != name {
                    request.words[1] = name.to_owned().into();
                }
                Binding::Script(script)
            }
            Ok(Err(error)) => Binding::Failed(error.into()),
            Err(error) => Binding::Refused(error.clone().into()),
        });
    }
}

pub async fn run(session: &mut Session, words: &[Bytes]) -> Answer {
    check_subcommand("function", words)?;
    // Cluster clients send a change to every gateway, and the first has made it for all.
    let (store, may_be_done) = (&session.store, session.shared().cluster.is_some());
    let reply = match (&lowercase(&words[1])[..], &words[2..]) {
        (b"list", options) => return list(&*current(session).await?, options),
        (b"kill", []) => return Err(Reply::fixed_error("NOTBUSY No scripts in execution right now.")),
        (b"load", [options @ .., code]) => {
            if let Some(option) = options.iter().find(|option| !option.eq_ignore_ascii_case(b"replace")) {
                return Err(Reply::error(format!("ERR Unknown option given: {}", quoted(option))));
            }
            load(store, code, !options.is_empty(), may_be_done).await?
        }
        (b"delete", [name]) => {
            let name = name.clone();
            let delete = move |libraries: &mut Libraries| {
                if !may_be_done && libraries.all()?.iter().all(|library| library.name != name) {
                    return Err(Reply::fixed_error("ERR Library not found"));
                }
                Ok((libraries.encode_with(&name, None)?, Reply::OK))
            };
            settings::change(store, delete).await?
        }
        (b"flush", options) if is_flush_mode(options) => {
            settings::change(store, |_: &mut Libraries| Ok((Bytes::new(), Reply::OK))).await?
        }
        (b"flush", [_]) => {
            return Err(Reply::fixed_error("ERR FUNCTION FLUSH only supports SYNC|ASYNC option"));
        }
        _ => return Err(bad_subcommand("function", &words[1], &["flush"])),
    };
    outlast_leases(&*store.worker.host).await;
    Ok(reply)
}

async fn load(store: &Store, code: &Bytes, replaces: bool, may_be_done: bool) -> Answer {
    let mut library = Library::new(code.clone())?;
    let mut listing = Request::new(vec!["FCALL_RO".into(), LISTING.into(), "0".into()])?;
    listing.binding = Some(Binding::Script(library.script(false)));
    library.learn(super::script(store, &listing, None).await?)?;
    let add = move |libraries: &mut Libraries| {
        let is_in_the_way =
            |old: &Library| old.name == library.name && !(may_be_done && old.code == library.code);
        if !replaces && libraries.all()?.iter().any(is_in_the_way) {
            return Err(Reply::error(format!("ERR Library '{}' already exists", library.name)));
        }
        Ok((
            libraries.encode_with(library.name.as_bytes(), Some(&library))?,
            Reply::bulk(library.name.clone()),
        ))
    };
    settings::change(store, add).await
}

fn list(libraries: &Libraries, options: &[Bytes]) -> Answer {
    let (mut options, mut has_code, mut pattern) = (options.iter(), false, None);
    while let Some(option) = options.next() {
        match &lowercase(option)[..] {
            b"withcode" if !has_code => has_code = true,
            b"libraryname" if pattern.is_none() => {
                let missing = Reply::fixed_error("ERR library name argument was not given");
                pattern = Some(Glob::new(&options.next().ok_or(missing)?.to_ascii_lowercase())?);
            }
            _ => return Err(Reply::error(format!("ERR Unknown argument {}", quoted(option)))),
        }
    }
    let is_wanted = |library: &&Library| {
        pattern.as_ref().is_none_or(|pattern| pattern.matches(library.name.to_ascii_lowercase().as_bytes()))
    };
    let describe = |library: &Library| {
        let fields = [
            ("library_name", Reply::bulk(library.name.clone())),
            ("engine", Reply::bulk("LUA")),
            ("functions", Reply::Array(library.functions.iter().map(describe_function).collect())),
        ];
        let code = has_code.then(|| ("library_code", Reply::Bulk(library.code.clone())));
        Reply::Map(fields.into_iter().chain(code).collect())
    };
    Ok(Reply::Array(libraries.all()?.iter().filter(is_wanted).map(describe).collect()))
}

fn describe_function(Function { name, description, flags }: &Function) -> Reply {
    Reply::Map(vec![
        ("name", Reply::bulk(name.clone())),
        ("description", description.clone().map_or(Reply::Nil, Reply::bulk)),
        ("flags", Reply::Set(flags.iter().cloned().map(Reply::Line).collect())),
    ])
}
