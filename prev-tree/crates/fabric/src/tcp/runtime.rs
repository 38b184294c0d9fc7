//! One thread's event loop.

use std::future::Future;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use super::tasks::Runner;
use super::timer::Timers;

/// Runs `future` on a new single-threaded runtime, on which `spawn_local` works.
pub fn block_on<T>(future: impl Future<Output = T>) -> T {
    // Every server has a socket to every box, which soon exceeds the customary 1,024 descriptors.
    let limit = getrlimit(Resource::Nofile);
    let _ = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit });

    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.expect("cannot start a runtime; raise the limit on open files");
    // Tasks hold sockets, which must be dropped inside the runtime and before it.
    let _entered = runtime.enter();
    tokio::task::LocalSet::new().block_on(&runtime, async {
        Timers::start().expect("cannot create a timer; raise the limit on open files");
        let runner = tokio::task::spawn_local(Runner::new().run());
        // This block is polled whenever any task of the thread is. In the set, `future` has a waker of its own.
        let mut main = FuturesUnordered::from_iter([future]);
        tokio::select! {
            Some(output) = main.next() => output,
            Err(failure) = runner => std::panic::resume_unwind(failure.into_panic()),
        }
    })
}
