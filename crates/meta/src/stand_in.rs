//! One sweep by somebody who is not a meta. A get sometimes has to write, so gets would stop without any.

use std::time::Duration;

use fabric::{Broken, Flush, Host, Link};
use futures::FutureExt;
use layout::{META_SLOT, Plan, Scratch};
use replica::{Outlook, board};

use crate::free_list;
use crate::sweep::{self, Pace};

/// Takes meta's slot for `link`, sweeps the whole box, and leaves the slot free. `patience` is that of its grace.
pub async fn sweep_once(
    host: &(dyn Host + 'static),
    link: &Link,
    plan: &Plan,
    marks_max: usize,
    patience: Duration,
) -> Result<(), Broken> {
    let Some(pass) = board::seize(host, link, META_SLOT).await? else { return Ok(()) };
    link.write(Scratch::of(link.greeting()).sweep_wanted, &[0; 8], Flush::No);
    let mut outlook = Outlook::from_word(link.read(Outlook::ADDRESS, 8, Flush::No).word().await?);
    let mut first = 0;
    loop {
        let one_pass = async {
            let mut marks = sweep::mark(link, plan, first, marks_max, Pace::Hurried).await?;
            let end = marks.end();
            board::grace(host, link, patience).await?;
            sweep::mark_again(link, plan, &mut marks).await?;
            Ok::<_, Broken>((end, free_list::restock(link, plan, marks).await?.unused_bytes))
        };
        // Servers wait for room only while they see a heartbeat.
        let heartbeat = async {
            loop {
                outlook = Outlook { beat: outlook.beat % u16::MAX + 1, unused_bytes: plan.capacity_bytes() };
                link.write(Outlook::ADDRESS, &outlook.to_word().to_le_bytes(), Flush::No).await?;
                host.sleep(patience / 4).await;
            }
        };
        (first, outlook.unused_bytes) = futures::select_biased! {
            swept = one_pass.fuse() => swept?,
            broken = heartbeat.fuse() => return broken,
        };
        if first == plan.segments {
            break;
        }
    }
    link.write(Outlook::ADDRESS, &outlook.to_word().to_le_bytes(), Flush::No).await?;
    board::revoke(link, [pass]).await
}
