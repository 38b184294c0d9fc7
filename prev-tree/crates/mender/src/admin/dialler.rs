//! The connections of one command, which waits only once for a box that is silent.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::pin::pin;
use std::rc::Rc;

use fabric::{Host, Link};
use futures::future::{Either, select};

use super::common::PATIENCE;

pub struct Dialler<'a> {
    pub host: &'a (dyn Host + 'static),
    links: RefCell<Vec<(String, Rc<Link>)>>,
    silent: RefCell<BTreeSet<String>>,
}

impl<'a> Dialler<'a> {
    pub fn new(host: &'a (dyn Host + 'static)) -> Dialler<'a> {
        Dialler { host, links: RefCell::default(), silent: RefCell::default() }
    }

    /// `None` at once for a box that has been waited for in vain.
    pub async fn connect(&self, address: &str) -> Option<Rc<Link>> {
        (!self.silent.borrow().contains(address)).then_some(())?;
        let began = self.host.now();
        let Ok(link) = self.host.connect(address).await.map(Rc::new) else {
            // One that refuses costs no time, and may be starting.
            self.silent
                .borrow_mut()
                .extend((self.host.now() >= began + PATIENCE / 4).then(|| address.into()));
            return None;
        };
        self.links.borrow_mut().push((address.into(), link.clone()));
        Some(link)
    }

    /// Does `work`, and meanwhile hangs up on each box that falls silent. A slow one gets as long as it needs.
    pub async fn watching<T>(&self, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        loop {
            match select(work.as_mut(), pin!(self.host.sleep(PATIENCE / 40))).await {
                Either::Left((outcome, _)) => return outcome,
                Either::Right(_) => self.hang_up_on_the_silent(),
            }
        }
    }

    fn hang_up_on_the_silent(&self) {
        for (address, link) in self.links.borrow().iter().filter(|it| it.1.broken().is_none()) {
            let since = link.waiting_since().map(|sent_at| sent_at.max(link.last_reply().0));
            if since.is_some_and(|since| self.host.now() >= since + PATIENCE) {
                link.close();
                self.silent.borrow_mut().insert(address.clone());
            }
        }
    }
}
