//! The threads that write to the pool. Each has a server of its own.

use std::thread::{self, JoinHandle};

use anyhow::{Context, Result};
use client::Server;
use fabric::PoolFile;
use futures::future::LocalBoxFuture;
use tokio::sync::{mpsc, oneshot};

use crate::backup::calls::CALL_TIME_MAX;
use crate::options::on_own_server;

type Task = Box<dyn FnOnce(Server) -> LocalBoxFuture<'static, ()> + Send>;

pub struct Crew(Vec<(mpsc::UnboundedSender<Task>, JoinHandle<()>)>);

impl Crew {
    pub fn start(pool: &PoolFile, threads: usize) -> Crew {
        let start = |_| {
            let ((sender, mut tasks), pool) = (mpsc::unbounded_channel::<Task>(), pool.clone());
            let work = async move |server: Server| {
                while let Some(task) = tasks.recv().await {
                    task(server.with_timeout(CALL_TIME_MAX)).await;
                }
                Ok(())
            };
            (
                sender,
                thread::spawn(move || {
                    on_own_server(&pool, work).unwrap_or_else(|error| tracing::error!("{error:#}"))
                }),
            )
        };
        Crew((0..threads).map(start).collect())
    }

    pub fn threads(&self) -> usize {
        self.0.len()
    }

    /// Gives a thread some work. The result waits for its end.
    pub fn begin<T: Send + 'static, F: AsyncFnOnce(Server) -> Result<T> + Send + 'static>(
        &self,
        thread: usize,
        work: F,
    ) -> impl FnOnce() -> Result<T> + use<T, F> {
        let (sender, outcome) = oneshot::channel();
        _ = self.0[thread].0.send(Box::new(|server| Box::pin(async { _ = sender.send(work(server).await) })));
        || outcome.blocking_recv().ok().context("a thread cannot join the pool")?
    }

    pub fn run<T: Send + 'static>(
        &self,
        work: impl AsyncFnOnce(Server) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        self.begin(0, work)()
    }
}

impl Drop for Crew {
    /// The servers tidy up their last transactions, and give their space back.
    fn drop(&mut self) {
        let threads = Vec::from_iter(self.0.drain(..).map(|(_, thread)| thread));
        threads.into_iter().for_each(|thread| _ = thread.join());
    }
}
