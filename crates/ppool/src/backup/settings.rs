//! Importing the pool's own settings. Each is one key that holds many things, so to overwrite it is not always right.

use anyhow::{Context, Result, anyhow};
use client::{Server, Update};

use super::file::Entry;
use super::store::{Manner, store};
use crate::options::patiently;
use crate::say::say;

/// Returns once every gateway goes by them. If one cannot be stored, the others still are.
pub async fn import(server: &Server, settings: &[Entry]) -> Result<()> {
    let mut outcome = Ok(());
    for setting in settings {
        let stored = match setting.key == gateway::libraries_key() {
            true => add_libraries(server, setting).await,
            false => replace_users(server, setting).await,
        };
        outcome = outcome.and(stored);
    }
    gateway::outlast_leases(&*server.node().context.host).await;
    outcome
}

/// Like a key, a library takes the place of that of its name, and leaves the others alone.
async fn add_libraries(server: &Server, setting: &Entry) -> Result<()> {
    let add = || {
        let Entry { key, value, .. } = setting.clone();
        server.update([key.clone()], move |update: &mut Update| {
            let own = update.get(&key).map(|item| item.value).unwrap_or_default();
            gateway::merge_libraries(&own, &value).map(|merged| update.put(&key, merged))
        })
    };
    patiently(add).await.context("cannot store the functions; run it again")?.map_err(|reason| {
        anyhow!(
            "the keys were imported, but the functions were left out, as they do not go with the pool's own ({reason}); \
             delete the library that is in the way, and run it again"
        )
    })
}

async fn replace_users(server: &Server, setting: &Entry) -> Result<()> {
    store(server, setting, Manner::Replace).await.context("cannot store the users; run it again")?;
    say!("the pool's users are now those of the file")
}
