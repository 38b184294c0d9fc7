//! Lets a thread's large transactions have their calls made at the [homes](crate::threads::homes) of their keys.

use std::rc::{Rc, Weak};

use client::internal::{Crew, Job, Report};
use fabric::Time;
use futures::future::LocalBoxFuture;

use crate::worker::Worker;

/// The worker owns the server that has this.
pub struct OtherHomes(pub Weak<Worker>);

impl Crew for OtherHomes {
    fn home_of(&self, key: &[u8]) -> Option<usize> {
        self.0.upgrade()?.other_home_of(key, true)
    }

    fn send(&self, home: usize, deadline: Time, job: Job) -> LocalBoxFuture<'_, Option<Report>> {
        let errand = async move |home: Rc<Worker>| {
            home.server().expect("a thread takes errands once it has connected").do_job(job).await
        };
        Box::pin(async move { self.0.upgrade()?.post.send(home, deadline, errand).await.ok() })
    }
}
