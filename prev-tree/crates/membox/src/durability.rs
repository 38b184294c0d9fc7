//! What makes bytes durable on each kind of platform. Nothing is assumed: a box finds it out, or is told, or does not
//! start. `docs/rdma.md` has the same table for operators.

use std::fmt;
use std::str::FromStr;

use fabric::rdma::FlushBy;

use crate::mapping::CAN_WRITE_BACK;
use crate::medium::{Domain, Medium};

/// What an operator knows of a platform, and a box cannot find out.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Vouch {
    /// A sync on this file system makes bytes durable.
    Sync,
    /// What has reached the memory controller survives a power loss.
    Adr,
    /// The same, and the card writes there directly, not into the processor's cache (which Intel calls DDIO).
    AdrNoDdio,
    /// The processor's caches survive too.
    Eadr,
}

impl FromStr for Vouch {
    type Err = &'static str;

    fn from_str(word: &str) -> Result<Vouch, Self::Err> {
        match word {
            "sync" => Ok(Vouch::Sync),
            "adr" => Ok(Vouch::Adr),
            "adr-no-ddio" => Ok(Vouch::AdrNoDdio),
            "eadr" => Ok(Vouch::Eadr),
            _ => Err("give sync, adr, adr-no-ddio or eadr"),
        }
    }
}

/// What a flush does.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Durability {
    /// Nothing, and a power loss takes all.
    Volatile,
    /// The box syncs its file.
    Sync,
    /// Nothing, because the caches are persistent.
    Caches,
    /// The box writes cache lines back.
    WriteBack,
    /// The server sends its card the verb FLUSH.
    FlushVerb,
    /// The server reads after it has written.
    ReadBack,
}

/// Why a box does not start on its medium. It follows "the region is on MEDIUM".
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Doubt {
    #[error(
        "which a power loss wipes; move it to a disk or to persistent memory, or ask for a stand-in with --volatile"
    )]
    Volatile,
    #[error(
        "so the box cannot tell that a sync makes it durable; move it to a local disk, say that it does with \
         `--vouch sync`, or ask for a stand-in with --volatile"
    )]
    UnknownSync,
    #[error(
        "whose firmware does not say what survives a power loss; say it with `--vouch adr` (the memory controller) or \
         `--vouch eadr` (the caches too), or ask for a stand-in with --volatile"
    )]
    UnknownDomain,
    #[error(
        "but what a card writes may stay in the processor's cache, and this card has no FLUSH; turn DDIO off and say \
         so with `--vouch adr-no-ddio`, do without --rdma, or ask for a stand-in with --volatile"
    )]
    NoFlushVerb,
    #[error(
        "but this build can write cache lines back only on x86-64; mount it without DAX, or use a platform with eADR"
    )]
    NoWriteBack,
    #[error(
        "which an RDMA card cannot write to; use device DAX, or tmpfs (/dev/shm) as a stand-in, or do without --rdma"
    )]
    OutOfReach,
}

/// All that the choice depends on.
#[derive(Clone, Copy, Debug)]
pub struct Platform {
    pub medium: Medium,
    pub by_rdma: bool,
    pub vouch: Option<Vouch>,
}

impl Platform {
    /// [`Durability::FlushVerb`] still depends on the card, which is asked when the region is registered.
    pub fn durability(self) -> Result<Durability, Doubt> {
        let reported = match (self.medium, self.by_rdma) {
            (Medium::Memory, _) => return Err(Doubt::Volatile),
            (Medium::Disk | Medium::OtherFileSystem | Medium::DaxFile(_), true) => {
                return Err(Doubt::OutOfReach);
            }
            (Medium::OtherFileSystem, _) if self.vouch != Some(Vouch::Sync) => {
                return Err(Doubt::UnknownSync);
            }
            (Medium::Disk | Medium::OtherFileSystem, _) => return Ok(Durability::Sync),
            (Medium::DaxFile(reported) | Medium::DaxDevice(reported), _) => reported,
        };
        let domain = match self.vouch {
            Some(Vouch::Eadr) => Domain::Caches,
            Some(Vouch::Adr | Vouch::AdrNoDdio) => Domain::MemoryController,
            Some(Vouch::Sync) | None => reported.ok_or(Doubt::UnknownDomain)?,
        };
        match (domain, self.by_rdma) {
            (Domain::Caches, _) => Ok(Durability::Caches),
            (Domain::MemoryController, false) if CAN_WRITE_BACK => Ok(Durability::WriteBack),
            (Domain::MemoryController, false) => Err(Doubt::NoWriteBack),
            (Domain::MemoryController, true) if self.vouch == Some(Vouch::AdrNoDdio) => {
                Ok(Durability::ReadBack)
            }
            (Domain::MemoryController, true) => Ok(Durability::FlushVerb),
        }
    }
}

impl Doubt {
    /// What a box does in spite of this doubt, if it was asked for a stand-in.
    pub fn stand_in(self) -> Option<Durability> {
        match self {
            Doubt::OutOfReach => None,
            // It probably works, so it is worth doing.
            Doubt::UnknownSync => Some(Durability::Sync),
            Doubt::Volatile | Doubt::UnknownDomain | Doubt::NoFlushVerb | Doubt::NoWriteBack => {
                Some(Durability::Volatile)
            }
        }
    }
}

impl Durability {
    /// What servers are told to do, over RDMA.
    pub(crate) fn flush_by(self) -> FlushBy {
        match self {
            Durability::Volatile | Durability::Caches => FlushBy::Nothing,
            Durability::FlushVerb => FlushBy::Verb,
            Durability::ReadBack => FlushBy::Reading,
            Durability::Sync | Durability::WriteBack => unreachable!("these need the box's processor"),
        }
    }
}

impl fmt::Display for Durability {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(match self {
            Durability::Volatile => "none",
            Durability::Sync => "sync",
            Durability::Caches => "persistent-caches",
            Durability::WriteBack => "write-back",
            Durability::FlushVerb => "flush-verb",
            Durability::ReadBack => "read-back",
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ADR: Option<Domain> = Some(Domain::MemoryController);
    const TCP: bool = false;
    const RDMA: bool = true;

    #[test]
    #[cfg(target_arch = "x86_64")]
    fn each_platform_is_flushed_in_its_own_way_or_refused() {
        for (medium, by_rdma, vouch, expected) in [
            (Medium::Memory, TCP, None, Err(Doubt::Volatile)),
            (Medium::Memory, RDMA, Some(Vouch::Eadr), Err(Doubt::Volatile)),
            (Medium::Disk, TCP, Some(Vouch::Eadr), Ok(Durability::Sync)),
            (Medium::Disk, RDMA, None, Err(Doubt::OutOfReach)),
            (Medium::OtherFileSystem, TCP, None, Err(Doubt::UnknownSync)),
            (Medium::OtherFileSystem, TCP, Some(Vouch::Sync), Ok(Durability::Sync)),
            (Medium::DaxFile(ADR), TCP, None, Ok(Durability::WriteBack)),
            (Medium::DaxFile(ADR), RDMA, None, Err(Doubt::OutOfReach)),
            (Medium::DaxFile(None), TCP, Some(Vouch::Sync), Err(Doubt::UnknownDomain)),
            (Medium::DaxDevice(None), RDMA, None, Err(Doubt::UnknownDomain)),
            (Medium::DaxDevice(None), TCP, Some(Vouch::Adr), Ok(Durability::WriteBack)),
            (Medium::DaxDevice(None), RDMA, Some(Vouch::Eadr), Ok(Durability::Caches)),
            (Medium::DaxDevice(ADR), RDMA, None, Ok(Durability::FlushVerb)),
            (Medium::DaxDevice(ADR), RDMA, Some(Vouch::AdrNoDdio), Ok(Durability::ReadBack)),
            (Medium::DaxDevice(Some(Domain::Caches)), RDMA, None, Ok(Durability::Caches)),
        ] {
            let platform = Platform { medium, by_rdma, vouch };
            assert_eq!(platform.durability(), expected, "{platform:?}");
        }
    }
}
