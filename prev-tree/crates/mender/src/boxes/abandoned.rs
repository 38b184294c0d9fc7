//! Disks of a [history](protocol::history) that a restore has given up.

use futures::future::join_all;
use layout::{LabelError, Map, PoolId};
use protocol::{History, Kin, Stamps};

use crate::boxes::session::{Identity, Session};

/// For an operator who has put the boxes back, and has yet to tell the pool.
pub const IF_RESTORED: &str = "If the boxes have been put back to a copy on purpose, run `ppool restore`";

impl Identity {
    /// The histories that the disk has of this pool.
    pub fn stamps(&self, pool: PoolId) -> Stamps {
        let map = self.label.as_ref().ok().map(|label| &label.map);
        Stamps {
            label: map.filter(|it| it.pool() == pool).map(|it| it.history),
            nameplate: self.nameplate.as_ref().filter(|it| it.pool == pool).map(|it| it.history),
        }
    }

    /// How the disk stands to the history of `map`.
    pub fn kin_of(&self, map: &Map) -> Kin {
        self.stamps(map.pool()).kin(map.history)
    }

    /// Forgets whatever is from an earlier history than that of `map`, so that nobody can go by it.
    pub fn forget_what_is_abandoned(&mut self, map: &Map) {
        self.kin = self.kin_of(map);
        self.nameplate.take_if(|it| it.pool == map.pool() && it.history < map.history);
        match self.kin {
            Kin::Abandoned => self.label = Err(LabelError::Empty),
            Kin::HalfStamped => self.label = Err(LabelError::Damaged),
            Kin::Own | Kin::Later => {}
        }
    }

    pub fn is_abandoned(&self) -> bool {
        self.kin == Kin::Abandoned
    }
}

/// Closes the boxes that are open on an abandoned disk. They may be too many for an election, and servers need none.
pub async fn shut_open_ones(sessions: &[Session]) {
    let is_abandoned = |session: &&Session| {
        session.found.label.as_ref().is_ok_and(|label| {
            History::latest(sessions.iter().map(|it| it.found.stamps(label.map.pool())))
                > Some(label.map.history)
        })
    };
    let open = sessions.iter().filter(|it| it.shown().is_open());
    join_all(open.filter(is_abandoned).map(Session::shut)).await;
}
