//! Ending the calls of a write that is in doubt.

use replica::Retry;
use replica::register::{self, Fate, InDoubt};

use crate::error::Error;
use crate::shared::Shared;
use crate::write::call::Batch;

/// Ends the calls of `batch`, but for those that certainly have not happened. Those it returns, to be run again.
pub async fn resolve(shared: &Shared, mut retry: Retry, mut batch: Batch, in_doubt: InDoubt) -> Batch {
    let pause = async |retry: &mut Retry, step, fault| shared.pause(retry, step, fault).await;
    let fate = register::resolve(shared.context(), &mut retry, in_doubt, pause).await;
    for call in &batch {
        match fate {
            Ok(Fate::Applied) => call.finish(),
            Err(error) => call.fail(error),
            Ok(Fate::Unknown) if call.sent.get() => call.fail(Error::Unknown),
            // A call that changed nothing can run again, whatever became of the others.
            Ok(Fate::Unknown | Fate::Dropped) => call.note_swap_in_vain(),
        }
    }
    batch.retain(|call| call.is_open());
    batch
}
