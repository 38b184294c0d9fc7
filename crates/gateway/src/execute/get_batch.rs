//! Runs neighbouring GETs of one connection at once, so that they still take effect in their order.
//!
//! All are sent together. A get that finds a value which was committed before that instant takes effect then. The first
//! that may have found a newer one takes effect after those, and is the last of its batch. The rest run again.
//!
//! Two things show that a value is that old. Its home had cached it before it last wrote to this thread. Or an earlier run
//! of the same get has found it, and left that as its [watermark](super::read_batch). So cached keys take one run, and
//! others two, of which the second finds them cached.

use std::future::poll_fn;
use std::task::Poll;

use futures::FutureExt;
use smallvec::SmallVec;

use crate::execute::read_batch::Read;
use crate::resp::reply::Reply;
use crate::store::Store;

#[derive(Default)]
pub struct Outcome {
    /// To some of the first gets. There is none if the first needs another way.
    pub replies: Vec<Reply>,
    /// It ended early at a key that keeps changing.
    pub has_met_change: bool,
}

pub async fn run(store: &Store, reads: &[Read<'_>]) -> Outcome {
    let gets = match store.begin_gets().await {
        Ok(gets) => gets,
        Err(error) => return Outcome { replies: vec![error], ..Outcome::default() },
    };
    let mut asked: SmallVec<[_; 4]> = reads.iter().map(|read| gets.ask(&read.request.words[1])).collect();
    let mut outcome = Outcome { replies: Vec::with_capacity(reads.len()), ..Outcome::default() };
    let (mut bytes_left, mut is_in_order) = (store.turn_reply_bytes_max(), true);
    for (place, (read, receipt)) in reads.iter().zip(&mut asked).enumerate() {
        // The thread's other connections wait for the memory of one that is evicted.
        let answer = poll_fn(|task| {
            if store.account.is_evicted() { Poll::Ready(None) } else { receipt.poll_unpin(task).map(Some) }
        });
        let Some(answer) = answer.await else { break };
        if !is_in_order {
            let Ok(Some(seen)) = answer else { break };
            read.watermark.set(Some(seen.sight().into()));
            continue;
        }
        let reply = match store.take(answer) {
            Ok(None) => break,
            // A get that failed saw nothing, so it fits in anywhere.
            Err(error) => error,
            Ok(Some(seen)) => {
                let watermark = read.watermark.get();
                is_in_order = seen.is_old || watermark.is_some_and(|it| it.covers(seen.sight()));
                outcome.has_met_change = !is_in_order && watermark.is_some() && place + 1 < reads.len();
                seen.found.item().into()
            }
        };
        bytes_left = bytes_left.saturating_sub(reply.footprint_bytes());
        outcome.replies.push(reply);
        if bytes_left == 0 {
            break;
        }
    }
    outcome
}
