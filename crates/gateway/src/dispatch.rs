//! Sends one command where it belongs.

use crate::commands::{Action, Request, info, keyspace, local};
use crate::reply::{Answer, Reply};
use crate::request::is_of_skipped_watch;
use crate::script_cache::CacheDraft;
use crate::session::Session;
use crate::transaction::Transaction;
use crate::{execute, script_command};

/// Runs one command to its end.
pub async fn run(
    session: &mut Session,
    transaction: &mut Transaction,
    request: Result<Request, Reply>,
) -> Answer {
    let request = match request {
        Ok(request) => request,
        Err(error) if error == Reply::wrong_arity("exec") => return Err(transaction.abort(error)),
        Err(error) if is_of_skipped_watch(&error) => return Err(transaction.refuse_watch(error)),
        Err(error) => return Err(transaction.spoil(error)),
    };
    let name = request.command.name;
    if !session.authenticated && !matches!(name, "auth" | "hello" | "quit" | "reset") {
        return Err(if name == "exec" { transaction.abort(local::NO_AUTH) } else { local::NO_AUTH });
    }
    match request.command.action {
        Action::Multi => transaction.begin(),
        Action::Exec => transaction.exec(session).await,
        Action::Discard => transaction.discard(),
        Action::Watch => transaction.watch(&session.store, &request.words[1..]).await,
        Action::Reset => {
            session.reset();
            *transaction = Transaction::default();
            Ok(Reply::Status("RESET"))
        }
        _ if transaction.is_open() && name != "quit" => transaction.enqueue(request),
        Action::Unwatch => transaction.unwatch(),
        Action::Keyed { .. } => execute::alone(&session.store, &request.bound()).await,
        Action::Scripts => {
            let (store, mut cache) = (&session.store, CacheDraft::default());
            script_command::run(store, &mut cache, &request.words, store.worker.now())
                .await
                .inspect(|_| cache.commit())
        }
        Action::Local(_) if name == "info" => info::with_fresh_key_count(session, &request.words).await,
        Action::Local(run) => {
            local::check_guess(session, name, &request.words).await?;
            run(session, &request.words)
        }
        Action::Keyspace(walk) => keyspace::walk(session, walk, &request.words).await,
    }
}
