//! ACL. A change is made in the pool, and answered once every gateway goes by it.

use bytes::Bytes;

use super::subcommand::{bad_subcommand, check_subcommand};
use super::{Request, databases, find, rights, settings};
use crate::resp::reply::{Answer, Reply, integer, quoted};
use crate::resp::words::lowercase;
use crate::setting::outlast_leases;
use crate::store::session::Session;
use crate::users::catalogue::Category;
use crate::users::{DEFAULT, Roll, Selector, User};

const LOG_ENTRIES_BY_DEFAULT: usize = 10;
const HELP: [&str; 13] = [
    "ACL <subcommand> [<argument> ...]. Users are kept in the pool, and hold on every gateway. Subcommands:",
    "SETUSER <user> [<rule> ...]: make or change a user",
    "DELUSER <user> [<user> ...]: delete users, and close their connections",
    "GETUSER <user>: a user's flags, hashes of passwords, and rights",
    "LIST: every user, with the rules that make it",
    "USERS: the names of all users",
    "WHOAMI: this connection's user",
    "DRYRUN <user> <command> [<argument> ...]: whether a user may run a command",
    "CAT [<category>]: the categories, or the commands of one",
    "GENPASS [<bits>]: a random password, of 256 bits unless told",
    "LOG [<count> | RESET]: what this gateway has denied lately",
    "SAVE: nothing, for each change is durable before its reply",
    "HELP: this text",
];

pub fn changes_users(words: &[Bytes]) -> bool {
    matches!(&lowercase(&words[1])[..], b"setuser" | b"deluser")
}

pub fn reads_users(words: &[Bytes]) -> bool {
    matches!(&lowercase(&words[1])[..], b"getuser" | b"list" | b"users" | b"dryrun")
}

/// SETUSER and DELUSER.
pub async fn change(session: &Session, words: &[Bytes]) -> Answer {
    check_subcommand("acl", words)?;
    let (store, deletes) = (&session.store, words[1].eq_ignore_ascii_case(b"deluser"));
    let (operands, birth) = (words[2..].to_vec(), store.worker.host.random());
    let edit = move |roll: &mut Roll| {
        let outcome = match deletes {
            true => Reply::Integer(roll.remove(&operands)? as i64),
            false => roll.set(&operands[0], &operands[1..], birth)?.into(),
        };
        Ok((roll.encode()?, outcome))
    };
    let outcome = settings::change(store, edit).await?;
    // A login always reads the users, so nobody goes by an old copy of one that is new. A change that seems to change nothing
    // must wait, for it may repeat one whose answer was lost.
    if deletes || outcome == true.into() {
        outlast_leases(&*store.worker.host).await;
    }
    Ok(if deletes { outcome } else { Reply::OK })
}

/// The other subcommands. If it [reads the users](reads_users), they must be fresh.
pub fn acl(session: &mut Session, words: &[Bytes]) -> Answer {
    check_subcommand("acl", words)?;
    let users = &session.shared().users;
    let names = || {
        let mut names = Vec::from_iter(users.roll.current().names().cloned().chain([DEFAULT.into()]));
        names.sort_unstable();
        names.into_iter()
    };
    match (&lowercase(&words[1])[..], &words[2..]) {
        (b"whoami", []) => Ok(Reply::Bulk(session.client().user())),
        (b"users", []) => Ok(Reply::Array(names().map(Reply::Bulk).collect())),
        (b"list", []) => {
            let line = |name: Bytes| Some([b"user ", &name[..], b" ", &users.find(&name)?.rules()].concat());
            Ok(Reply::Array(names().filter_map(line).map(Reply::bulk).collect()))
        }
        (b"getuser", [name]) => Ok(users.find(name).map_or(Reply::Nil, |user| describe(&user))),
        (b"dryrun", [name, command @ ..]) => {
            let user = users
                .find(name)
                .ok_or_else(|| Reply::error(format!("ERR User '{}' not found", quoted(name))))?;
            dry_run(session, &user, command)
        }
        (b"cat", []) => Ok(Reply::Array(Category::all().map(|it| Reply::bulk(it.name())).collect())),
        (b"cat", [name]) => {
            let unknown = || Reply::error(format!("ERR Unknown category '{}'", quoted(name)));
            Ok(Reply::Array(
                Category::find(name).ok_or_else(unknown)?.members().into_iter().map(Reply::bulk).collect(),
            ))
        }
        (b"genpass", []) => new_password(256),
        (b"genpass", [bits]) => new_password(integer(bits)?),
        (b"log", []) => Ok(users.denials.newest(LOG_ENTRIES_BY_DEFAULT)),
        (b"log", [word]) if word.eq_ignore_ascii_case(b"reset") => {
            users.denials.clear();
            Ok(Reply::OK)
        }
        (b"log", [count]) => Ok(users.denials.newest(integer(count)?.try_into().unwrap_or(0))),
        (b"save", []) => Ok(Reply::OK),
        (b"load", []) => {
            Err(Reply::fixed_error("ERR users are kept in the pool, and not in a file; use ACL SETUSER"))
        }
        (b"help", []) => Ok(Reply::Array(HELP.map(Reply::Status).into())),
        _ => Err(bad_subcommand("acl", &words[1], &["cat", "genpass", "log"])),
    }
}

fn describe(user: &User) -> Reply {
    let rights = |selector: &Selector| {
        let joined = |rules: Vec<Vec<u8>>| Reply::bulk(rules.join(&b' '));
        vec![
            ("commands", joined(selector.command_rules())),
            ("keys", joined(selector.key_rules())),
            ("channels", joined(selector.channel_rules())),
            ("databases", Reply::bulk(selector.database_rule().replace("resetdbs", ""))),
        ]
    };
    let mut fields = vec![
        ("flags", Reply::Set(user.flags().map(Reply::bulk).collect())),
        ("passwords", Reply::Array(user.hashes().map(Reply::bulk).collect())),
    ];
    fields.extend(rights(&user.root));
    fields.push(("selectors", Reply::Array(user.selectors.iter().map(rights).map(Reply::Map).collect())));
    Reply::Map(fields)
}

fn dry_run(session: &Session, user: &User, words: &[Bytes]) -> Answer {
    find(&words[0]).ok_or_else(|| Reply::error(format!("ERR Command '{}' not found", quoted(&words[0]))))?;
    let mut request = Request::new(words.to_vec())?;
    databases::place(&mut request, session.database());
    let denial = rights::deed_of(&request, session.database()).and_then(|deed| user.check(&deed).err());
    Ok(denial.map_or(Reply::OK, |denial| Reply::bulk(rights::explain(user, &denial))))
}

fn new_password(bits: i64) -> Answer {
    if !(1..=4096).contains(&bits) {
        return Err(Reply::fixed_error(
            "ERR ACL GENPASS argument must be the number of bits for the output password, a positive number up to 4096",
        ));
    }
    let mut random = [0; 512];
    aws_lc_rs::rand::fill(&mut random).expect("the system has random numbers");
    Ok(Reply::bulk(hex::encode(random)[..(bits as usize).div_ceil(4)].to_owned()))
}
