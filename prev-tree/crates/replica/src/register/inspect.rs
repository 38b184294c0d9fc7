//! What the scrub and an operator's check ask about a bucket. None of it changes anything.

use protocol::{Heard, Lack, ReplicaSet};

use crate::agreement::commit_note;
use crate::agreement::hear::Slots;
use crate::step::{Fault, Step};

/// Whether a get would be refused, although every replica in the step's reach answers. Only if it `reads_values` does it
/// find those that are sound nowhere.
pub async fn is_refused(step: &Step, reads_values: bool) -> Result<bool, Fault> {
    let in_reach = step.reachable();
    // Each turn but the last leaves a replica out as damaged.
    loop {
        match step.hear_quorum().await {
            Err(_) if step.reachable() != in_reach => return Err(Fault::Silent),
            Err(Fault::Damaged) => return Ok(true),
            Err(Fault::Silent) if step.lack(None) == Some(Lack::Third) => return Ok(true),
            outcome => outcome?,
        }
        let (latest, damaged) = (step.judge(Heard::latest)?, step.judge(Heard::damaged));
        let read_values = async {
            let (holder, record) = step.record_at(latest, true).await?;
            step.fetch(holder, &record.header.state.entries, None).await
        };
        match if reads_values { read_values.await } else { Ok(()) } {
            Err(Fault::Damaged) if step.judge(Heard::damaged) != damaged => {}
            outcome => return outcome.map(|()| false),
        }
    }
}

/// Whether a note of the bucket at `offset` may say more than its slots. The step has [added](Step::add_notes) the notes.
pub fn has_odd_note(step: &Step, slots: &Slots, offset: u32) -> bool {
    slots.heard(step, offset).is_none_or(|heard| !slots.notes(step, offset, &heard).beyond(&heard).is_empty())
}

/// Hears the bucket, and returns the replicas whose notes are [false](protocol::Heard::false_notes). The step must not
/// have heard anything yet.
pub async fn false_notes(step: &Step) -> Result<ReplicaSet, Fault> {
    let in_reach = step.reachable();
    step.insist_on(in_reach);
    // They come first, so that none is newer than the slots.
    commit_note::read(step, in_reach).await?;
    step.hear_all().await;
    if step.reachable() != in_reach {
        return Err(Fault::Silent);
    }
    Ok(step.heard().false_notes(&commit_note::seen(step)))
}
