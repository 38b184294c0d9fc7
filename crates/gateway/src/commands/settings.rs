//! How commands read and change the pool's [settings](crate::setting).

use bytes::Bytes;

use crate::draft::Draft;
use crate::resp::reply::{Answer, Reply};
use crate::setting::{Contents, Setting};
use crate::store::{Access, Store};

/// Waits, as long as a call may, until the gateway's copy has every change that has been made.
pub async fn read_anew(store: &Store, setting: &Setting<impl Contents>, error: Reply) -> Result<(), Reply> {
    Box::pin(store.wait(store.worker.now(), setting.read_anew(), error)).await
}

/// `edit` returns the setting's new value, and the answer. It may run several times. Other gateways go by the old value until
/// [their leases have ended](crate::setting::outlast_leases).
pub async fn change<T: Contents>(
    store: &Store,
    edit: impl Fn(&mut T) -> Result<(Bytes, Reply), Reply> + Send + Sync + 'static,
) -> Answer {
    let change = move |draft: &mut Draft| {
        let (key, before) = (T::key(), draft.get(&T::key()).unwrap_or_default().bytes);
        let (after, reply) = edit(&mut T::parse(&before))?;
        if after.is_empty() {
            draft.delete(&key);
        } else if after != before {
            draft.put(&key, after, None);
        }
        Ok(reply)
    };
    store.update(Access::Write.into(), [T::key()].iter(), change).await?
}
