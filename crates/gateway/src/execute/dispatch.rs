//! Sends one command where it belongs.

use crate::commands::{Action, Request, acl, config, info, inspect, keyspace, local, pubsub};
use crate::execute;
use crate::execute::transaction::Transaction;
use crate::execute::{blocking, functions, script_command};
use crate::lua::script_cache::CacheDraft;
use crate::resp::reply::{Answer, Cause, Reply};
use crate::resp::request::is_of_skipped_watch;
use crate::resp::switches::Switches;
use crate::store::hearer::Hearer;
use crate::store::session::Session;

/// Runs one command to its end. Those that wait are boxed, so that the others need not make room for them.
pub async fn run(
    session: &mut Session,
    transaction: &mut Transaction,
    request: Result<Request, Reply>,
) -> Answer {
    let request = match request {
        Ok(request) => request,
        Err(error) if error == Reply::wrong_arity("exec") => return Err(transaction.abort(error)),
        Err(error) if error.cause() == Some(Cause::ExecDenied) => {
            *transaction = Transaction::default();
            return Err(error);
        }
        Err(error) if is_of_skipped_watch(&error) => return Err(transaction.refuse_watch(error)),
        Err(error) => return Err(transaction.spoil(error)),
    };
    let name = request.command.name;
    if !session.authenticated && !request.command.needs_no_login() {
        return Err(if name == "exec" { transaction.abort(local::NO_AUTH) } else { local::NO_AUTH });
    }
    if session.is_subscriber() {
        pubsub::check_allowed_to_subscriber(name)?;
    }
    if !session.refused_switches.is_empty()
        && !is_free_of_state(&request)
        && let Err(error) = session.refused_switches.check(request.uses_database(), transaction.switches())
    {
        return Err(if name == "watch" { transaction.refuse_watch(error) } else { transaction.spoil(error) });
    }
    let answer = match request.command.action {
        Action::Multi => transaction.begin(),
        Action::Exec => Box::pin(transaction.exec(session)).await,
        Action::Discard => transaction.discard(),
        Action::Watch => Box::pin(transaction.watch(&session.store, &request.words[1..])).await,
        Action::Reset => {
            session.reset();
            *transaction = Transaction::default();
            Ok(Reply::Status("RESET"))
        }
        _ if transaction.is_open() && name != "quit" => transaction.enqueue(session, request),
        Action::Unwatch => transaction.unwatch(),
        Action::Keyed { .. } => match request.wait() {
            Some(wait) => Box::pin(blocking::run(session, request, wait)).await,
            None => Box::pin(execute::alone(&session.store, &request.bound())).await,
        },
        Action::Functions => Box::pin(functions::run(session, &request.words)).await,
        Action::Scripts => {
            let (store, mut cache) = (&session.store, CacheDraft::default());
            script_command::run(store, &mut cache, &request.words, store.worker.now())
                .await
                .inspect(|_| cache.commit())
        }
        Action::Local(_) if name == "client" && request.words[1].eq_ignore_ascii_case(b"unblock") => {
            let (client, how) = inspect::whom_to_unblock(&request.words)?;
            Ok(Box::pin(session.shared().mesh.waiters.unblock(client, how)).await.into())
        }
        Action::Local(_) if name == "info" => {
            Box::pin(info::with_fresh_key_count(session, &request.words)).await
        }
        Action::Local(run) if config::sets_events(&request) => {
            let mut replies = [run(session, &request.words)?];
            Box::pin(config::spread(session, std::slice::from_ref(&request), &mut replies)).await;
            let [reply] = replies;
            Ok(reply)
        }
        Action::Local(_) if name == "acl" && acl::changes_users(&request.words) => {
            Box::pin(acl::change(session, &request.words)).await
        }
        Action::Local(run) => {
            if name.ends_with("unsubscribe")
                && let Some(hearer) = Hearer::of(session)
            {
                // It first hands out the messages that wait.
                let worker = &session.store.worker;
                worker.host.timeout(worker.timeout, Box::pin(hearer.until_sure())).await;
            }
            let answer = local::prepare(session, name, &request.words)
                .await
                .and_then(|()| run(session, &request.words));
            session.note_answer(&request.words, &answer);
            answer
        }
        Action::Keyspace(walk) => Box::pin(keyspace::walk(session, walk, &request.words)).await,
        Action::Publish => {
            Ok(Box::pin(pubsub::publish(&session.store, [&request.words[..]].into_iter())).await.remove(0))
        }
    };
    if std::mem::take(&mut session.has_unconfirmed_subscriptions) {
        return Box::pin(pubsub::confirm(session, name, answer)).await;
    }
    answer
}

/// Whether it may run behind a refused [switch](Switches): it sets the connection's state itself, or only frames other commands.
fn is_free_of_state(Request { command, words, .. }: &Request) -> bool {
    matches!(command.action, Action::Multi | Action::Exec | Action::Discard | Action::Unwatch)
        || command.name == "quit"
        || !Switches::of(words).is_empty()
}
