//! Getting what a step [lacks](protocol::evidence) because it does without a replica.

use layout::Bucket;
use protocol::{Heard, Lack, Notes, Rank};

use crate::commit_note::{self, Asked};
use crate::cut;
use crate::node::Era;
use crate::step::{Fault, Step};

/// [`Heard::lack`], with the cut that a node knows of. `answer` is the committed rank that a call would answer from.
#[inline]
pub fn lack(
    era: &Era,
    bucket: Bucket,
    heard: &Heard,
    notes: impl FnOnce() -> Notes,
    answer: Option<Rank>,
) -> Option<Lack> {
    // Nearly every step hears all replicas.
    let for_missing = match heard.does_without_one() {
        false => None,
        true => heard.lack(notes(), answer.filter(|_| cut::is_announced(era, bucket))),
    };
    for_missing.or_else(|| cut::is_open_to_late_write(era, bucket, heard, answer?).then_some(Lack::NewState))
}

impl Step {
    #[inline]
    pub(crate) fn lack(&self, answer: Option<Rank>) -> Option<Lack> {
        self.judge(|heard| lack(self.era(), self.bucket, heard, || commit_note::seen(self), answer))
    }

    /// For a step that has heard a quorum. Afterwards its latest state leaves out none that a note in reach names.
    pub(crate) async fn heed_notes(&self, asked: Asked) -> Result<(), Fault> {
        // One that fails may not be needed.
        let _ = asked.hear(self).await;
        let mut has_heard_twice = false;
        loop {
            match self.lack(None) {
                None | Some(Lack::NewState) => {
                    // Either the map is old, or that word [is no note](crate::note_word::erase_false).
                    if commit_note::seen(self).promised().generation
                        > self.judge(Heard::lowest_open_view).generation
                    {
                        self.call_mender_for_notes();
                    }
                    return Ok(());
                }
                Some(Lack::Notes(replicas)) => {
                    let read = commit_note::read(self, replicas).await;
                    self.hear_arrived().await;
                    if self.lack(None).is_some() {
                        read?;
                    }
                }
                Some(Lack::Third) if !has_heard_twice => {
                    has_heard_twice = true;
                    let sound = self.judge(Heard::sound);
                    self.ask(sound);
                    self.hear(sound).await;
                }
                Some(Lack::Third) => return self.hear_missing().await,
            }
        }
    }

    fn call_mender_for_notes(&self) {
        self.judge(Heard::sound).iter().take(1).for_each(|replica| self.call_mender(replica));
    }

    async fn hear_missing(&self) -> Result<(), Fault> {
        let missing = self.judge(Heard::missing);
        self.insist_also_on(missing);
        self.ask(missing);
        self.hear(missing).await;
        let heard = self.heard();
        self.call_mender_for_notes();
        match self.lack(None) {
            None => Ok(()),
            Some(_) if heard.damaged().is_empty() && !heard.missing().is_empty() => Err(Fault::Silent),
            Some(_) => Err(Fault::Damaged),
        }
    }
}
