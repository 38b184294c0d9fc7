//! What a command needs its user to be permitted, and the check of that.
//!
//! A client's command is [admitted](admit) before it joins the pipeline, and checked again if the rights change before its
//! turn. So nothing that runs commands need know of users. Only a script, whose commands are not known by then,
//! takes its [`Scope`] along.

use std::sync::Arc;

use bytes::Bytes;
use client::Database;

use super::{Action, Request, databases, sort};
use crate::resp::reply::{Reply, quoted};
use crate::resp::words::option_name;
use crate::stats::activity::Client;
use crate::store::session::Session;
use crate::users::catalogue::Category;
use crate::users::{Context, Deed, Denial, Denials, Reason, Use, User, catalogue};

/// Whose script it is, and where it begins.
pub struct Scope {
    pub database: Database,
    /// It must then stay in database 0.
    pub is_in_cluster: bool,
    pub user: Option<Arc<User>>,
    /// For the denials of `user`. A helper process has none.
    pub log: Option<(Arc<Denials>, Arc<Client>)>,
}

pub static PLAIN: Scope = Scope { database: Database::FIRST, is_in_cluster: false, user: None, log: None };

/// Checks a command, and puts its keys in `database`. Those of a [plain](Session::is_plain) session need neither, unless they
/// [may leave](databases::may_leave) a cluster's only database.
pub fn admit(
    session: &Session,
    mut request: Request,
    database: Database,
    context: impl Fn() -> Context,
) -> Result<Request, Reply> {
    databases::place(&mut request, database);
    check(session, &mut request, database, context)?;
    databases::check_target(&request, session.is_in_cluster())?;
    Ok(request)
}

/// Checks a command by its user's present rights, which a script then goes by too.
pub fn check(
    session: &Session,
    request: &mut Request,
    database: Database,
    context: impl Fn() -> Context,
) -> Result<(), Reply> {
    let log = || (session.shared().users.denials.clone(), session.shared_client());
    let user = session.login.as_ref().map(|login| &login.user);
    if request.is_script() {
        let (is_in_cluster, log) = (session.is_in_cluster(), user.map(|_| log()));
        request.scope = Some(Arc::new(Scope { database, is_in_cluster, user: user.cloned(), log }));
    }
    let Some(user) = user else { return Ok(()) };
    judge(user, request, database).map_err(|refusal| {
        let error = refusal.report(user, context(), Some(&log()), "NOPERM");
        if matches!(request.command.action, Action::Exec) { error.of_exec() } else { error }
    })
}

impl Scope {
    /// The same for a command of a script, whose keys are in `database`.
    pub fn check(&self, request: &Request, database: Database) -> Result<(), Reply> {
        databases::check_target(request, self.is_in_cluster)?;
        let Some(user) = &self.user else { return Ok(()) };
        let report =
            |it: Refusal| it.report(user, Context::Script, self.log.as_ref(), "ERR ACL failure in script:");
        judge(user, request, database).map_err(report)
    }
}

enum Refusal {
    Denied(Denial),
    /// An option of SORT may lead to any key.
    SortOption(&'static str),
}

impl Refusal {
    fn report(
        self,
        user: &User,
        context: Context,
        log: Option<&(Arc<Denials>, Arc<Client>)>,
        start: &str,
    ) -> Reply {
        let denial = match self {
            Refusal::Denied(denial) => denial,
            Refusal::SortOption(option) => {
                return Reply::error(format!(
                    "ERR {option} option of SORT denied due to insufficient ACL permissions."
                ));
            }
        };
        if let Some((denials, client)) = log {
            denials.add(&denial, context, &user.name, client.summary());
        }
        // As in Redis, the error does not repeat a name that the client may not know.
        let why = match denial.reason {
            Reason::Key => "No permissions to access a key".into(),
            Reason::Channel => "No permissions to access a channel".into(),
            Reason::Database => "No permissions to access database".into(),
            Reason::Command | Reason::Password => explain(user, &denial),
        };
        Reply::error(format!("{start} {why}"))
    }
}

pub fn explain(user: &User, Denial { reason, object }: &Denial) -> String {
    let (name, object) = (quoted(&user.name), quoted(object));
    match reason {
        Reason::Key => format!("User {name} has no permissions to access the '{object}' key"),
        Reason::Channel => format!("User {name} has no permissions to access the '{object}' channel"),
        Reason::Database => format!("User {name} has no permissions to access database {object}"),
        Reason::Command | Reason::Password => {
            format!("User {name} has no permissions to run the '{object}' command")
        }
    }
}

fn judge(user: &User, request: &Request, database: Database) -> Result<(), Refusal> {
    let Some(deed) = deed_of(request, database) else { return Ok(()) };
    user.check(&deed).map_err(Refusal::Denied)?;
    let option =
        matches!(request.command.name, "sort" | "sort_ro").then(|| sort::option_with_pattern(&request.words));
    match option.flatten() {
        Some(option) if !user.all_selectors().any(|it| it.reads_any_key() && it.check(&deed).is_ok()) => {
            Err(Refusal::SortOption(option))
        }
        _ => Ok(()),
    }
}

/// `None` for the commands that anybody may send.
pub fn deed_of(request: &Request, database: Database) -> Option<Deed<'_>> {
    let Request { command, words, .. } = request;
    if command.needs_no_login() {
        return None;
    }
    let first_argument = words.get(1).map(|word| databases::name_in(word));
    let mut deed = Deed {
        command: catalogue::entry_of(command.name, first_argument),
        first_argument,
        keys: Default::default(),
        channels: match command.name {
            "publish" | "spublish" => &words[1..2],
            "subscribe" | "psubscribe" | "ssubscribe" => &words[1..],
            _ => &[],
        },
        channels_are_patterns: command.name == "psubscribe",
        databases: request.uses_database().then_some(database).into_iter().collect(),
    };
    let [first_use, later_use] = uses(request);
    for (place, key) in request.all_keys().enumerate() {
        let (database, name) = Database::of(key).expect("a client cannot name a setting");
        deed.keys.push((name, if place == 0 { first_use } else { later_use }));
        if !deed.databases.contains(&database) {
            deed.databases.push(database);
        }
    }
    match command.name {
        "select" => deed.databases.extend(databases::parse(&words[1]).ok()),
        "function" if deed.command.is_in(Category::find(b"write").expect("it is one")) => {
            deed.databases.push(database)
        }
        "flushall" => deed.databases.extend((0..Database::COUNT).filter_map(Database::new)),
        _ => {}
    }
    Some(deed)
}

/// What it does with its first key, and with each other one.
fn uses(request: &Request) -> [Use; 2] {
    let has_any =
        |options: &[Bytes], wanted: &[&[u8]]| options.iter().any(|it| wanted.contains(&&option_name(it)[..]));
    let (name, words) = (request.command.name, &request.words);
    match name {
        "exists" | "hexists" | "hlen" | "hstrlen" | "llen" | "memory" | "object" | "scard" | "sismember"
        | "strlen" | "touch" | "type" | "watch" | "xlen" | "zcard" => [Use::NEITHER; 2],
        "set" if has_any(&words[3..], &[b"get"]) => [Use::BOTH; 2],
        // Valkey asks only for reading, though a deadline ends a field.
        "hgetex" => [Use::BOTH; 2],
        "xreadgroup" => [Use::READ; 2],
        "bitfield" if !has_any(&words[2..], &[b"set", b"incrby"]) => [Use::READ; 2],
        "blmpop" | "blpop" | "brpop" | "bzmpop" | "bzpopmax" | "bzpopmin" | "bitfield" | "decr"
        | "decrby" | "eval" | "evalsha" | "fcall" | "getdel" | "getex" | "getset" | "hgetdel" | "hincrby"
        | "hincrbyfloat" | "incr" | "incrby" | "incrbyfloat" | "increx" | "lmpop" | "lpop" | "move"
        | "rpop" | "setbit" | "spop" | "zincrby" | "zmpop" | "zpopmax" | "zpopmin" => [Use::BOTH; 2],
        "blmove" | "brpoplpush" | "lmove" | "rename" | "renamenx" | "rpoplpush" | "smove" => {
            [Use::BOTH, Use::WRITE]
        }
        "copy" | "georadius" | "georadiusbymember" | "sort" => [Use::READ, Use::WRITE],
        "pfmerge" => [Use::BOTH, Use::READ],
        "restore" => [Use::WRITE; 2],
        _ if name == "bitop" || name.ends_with("store") => [Use::WRITE, Use::READ],
        _ if request.writes() == Some(true) => [Use::WRITE; 2],
        _ => [Use::READ; 2],
    }
}

impl Request {
    pub fn uses_database(&self) -> bool {
        matches!(self.command.action, Action::Keyed { .. } | Action::Watch | Action::Keyspace(_))
    }
}

#[test]
fn every_command_and_subcommand_has_its_categories() {
    let names = super::COMMANDS.iter().map(|command| command.name.to_owned());
    let subcommands = super::subcommand::ARITIES.iter();
    let subcommands =
        subcommands.flat_map(|(name, all)| all.iter().map(move |(it, _)| format!("{name}|{it}")));
    for name in names.chain(subcommands) {
        assert!(catalogue::find(name.as_bytes()).is_some(), "users/categories.txt lacks {name}");
    }
}
