//! Leaving and finding [attestations](protocol::attestation).

use fabric::{Flush, Ticket};
use layout::Bucket;
use protocol::{Attestation, Rank, ReplicaSet};

use crate::node::Era;
use crate::node::lease::Lease;

/// The lease and the address of the word that attests a state at `rank`, and what that word would be.
fn place(era: &Era, bucket: Bucket, rank: Rank, attestation: Attestation) -> Option<(&Lease, u64, u64)> {
    let site = era.map.partition(bucket.partition).site(era.group(bucket).primary(rank.view))?;
    let (lease, geometry) = (era.lease(site.box_id)?, &era.map.geometry);
    let address = lease.scratch.attestation(geometry, site.array, bucket.index)?;
    Some((lease, address, geometry.attestation_word(bucket, attestation)))
}

/// For the author of the state at `rank`, whose copies have reached these `holders`. Nobody waits for it, so it takes no frame.
#[inline]
pub(crate) fn leave(era: &Era, bucket: Bucket, rank: Rank, holders: ReplicaSet) {
    let floor = era.map.partition(bucket.partition).floor;
    let Some(earned) = Attestation::earned(era.group(bucket), rank, floor, holders) else { return };
    era.secured.note(bucket, rank, ReplicaSet::ALL);
    if let Some((lease, address, word)) = place(era, bucket, rank, earned) {
        lease.link.write_with_next(address, word);
    }
}

/// A read of the word that may attest a state.
pub(crate) struct Asked {
    pub ticket: Ticket,
    rank: Rank,
    sought: u64,
}

impl Asked {
    /// It goes to the primary of `rank`. `None` if that box keeps no attestations.
    pub fn send(era: &Era, bucket: Bucket, rank: Rank) -> Option<Asked> {
        let sought = Attestation::sought(rank, era.map.partition(bucket.partition).floor);
        let (lease, address, sought) = place(era, bucket, rank, sought)?;
        Some(Asked { ticket: lease.reader().read(address, 8, Flush::No), rank, sought })
    }

    /// Takes in the `answer`. The node then knows the state to be [secure](crate::agreement::secured::is_secure), if it is attested.
    pub fn hear(&self, era: &Era, bucket: Bucket, answer: &[u8]) {
        if answer == self.sought.to_le_bytes() {
            era.secured.note(bucket, self.rank, ReplicaSet::ALL);
        }
    }
}
