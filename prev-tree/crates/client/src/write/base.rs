//! How much of a bucket's latest state some calls depend on.

use layout::{Entry, Fingerprint, Role, State, Summary, Version};
use protocol::Floor;
use smallvec::SmallVec;

use crate::update::{Keys, Needs};

/// What each of the calls needs, and of which keys.
pub trait Wants<'a>: Iterator<Item = (Needs, &'a Keys)> + Clone {
    /// A bucket with one key needs no reading if every call either replaces that key or leaves it alone.
    #[inline]
    fn base_from_summary(self, summary: &Summary, floor: Floor) -> Option<State> {
        if summary.read_record || summary.neighbours {
            return None;
        }
        let mut base = State { rank: summary.rank(), ..State::default() };
        let Some(subject) = summary.subject else { return Some(base) };
        let all_need = |among: &[Needs]| {
            self.clone().all(|(needs, keys)| among.contains(&needs) && keys[0].1 == subject)
        };
        if all_need(&[Needs::Nothing]) {
            return Some(base);
        }
        // The calls look only at the version. If any of them writes, this entry is replaced or deleted.
        let version = Version::first_of(floor, summary.rank().seq);
        base.entries.push(Entry { fingerprint: subject, version, ..Entry::default() });
        (summary.plain && floor.is_under(summary.rank()) && all_need(&[Needs::Nothing, Needs::Versions]))
            .then_some(base)
    }

    #[inline]
    fn reads(mut self, role: Role, key: Fingerprint) -> bool {
        self.any(|(needs, keys)| {
            needs.reads(role) && (needs == Needs::AllNotes || keys.iter().any(|&(_, named)| named == key))
        })
    }

    /// Whether some call reads the value that was written last.
    #[inline]
    fn reads_subject(self, summary: &Summary) -> bool {
        summary.subject.is_some_and(|subject| self.reads(Role::Value, subject))
    }

    /// The entries whose blobs the calls read.
    #[inline]
    fn values_in(self, base: &State) -> SmallVec<[Entry; 1]> {
        base.entries.iter().filter(|it| self.clone().reads(it.role, it.key_fingerprint())).copied().collect()
    }

    /// Whether some call must know if its key has expired.
    #[inline]
    fn meets_deadline(self, base: &State) -> bool {
        let is_asked_for = |key| {
            self.clone().any(|(needs, keys)| needs.minds_deadlines() && keys.iter().any(|it| it.1 == key))
        };
        base.entries.iter().any(|entry| entry.expires_at_ms.is_some() && is_asked_for(entry.fingerprint))
    }
}

impl<'a, T: Iterator<Item = (Needs, &'a Keys)> + Clone> Wants<'a> for T {}
