//! The kinds of nodes and of faults that a recipe chooses from.

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Server,
    Meta,
    Mender,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Crash,
    Pause,
    /// Frames between a node and a box, or all boxes, are held up one way or both.
    Cut,
    /// A connection breaks, and its last requests may arrive much later.
    Reset,
    /// A box stops in the middle of one frame, and goes on serving the other connections.
    Stall,
    /// Somebody clears a slot of the lease table, which anybody may.
    Revoke,
    PauseBox,
    /// The card goes on, but nobody is let in or revoked.
    PauseAgent,
    PowerLoss,
    /// Power loss on every box, and now and then on every node too.
    Blackout,
    EmptyDisk,
    OldDisk,
    /// A word is damaged on the box that has lost something already, if there is one.
    Damage,
    /// A word is damaged on any box. That is more than the pool promises to survive, but it must still never lie.
    DamageAnywhere,
    /// Every meta or every mender dies.
    Outage,
    ForgetCatalog,
    TwoLeaders,
    AddBox,
    DrainBox,
    /// Damage that takes one replica out of a bucket's vote. The box's image is taken first.
    DamageHead,
    /// A pause that outlasts a few calls of the others.
    LongPause,
    /// A segment's word is damaged, by preference while a server holds it.
    DamageSegment,
    /// A label, a nameplate, a notch or a note is damaged, on any box.
    DamageLabel,
    /// A box is rolled back to one of the last two images.
    RecentDisk,
    /// A box loses power, and is back at once.
    Restart,
    /// So are all boxes but one.
    RestartOthers,
    /// A box greets and reads, but no flush ends.
    HangDisk,
    /// Power loss on every box of one rack.
    LoseRack,
    /// The mender loses its lease on one box.
    Unseat,
    RevokeServers,
    /// The leader sleeps while another takes over, and wakes in the belief that it still leads.
    Depose,
    /// A sector of the victim goes back to what it held in one of the images.
    OldSector,
    /// A sector of the victim gets the bytes of another.
    MisdirectedSector,
    /// The victim acknowledges a write or a CAS, which goes elsewhere or nowhere.
    LostWrite,
}

impl Fault {
    /// Whether it may strike a witness-only box.
    pub fn reaches_witnesses(self) -> bool {
        use Fault::*;
        matches!(self, Cut | Reset | Revoke | PauseBox | PauseAgent | PowerLoss | Restart | HangDisk)
            || matches!(self, Unseat | RevokeServers | EmptyDisk)
    }

    pub const BASIC: [Fault; 18] = {
        use Fault::*;
        [
            Crash,
            Pause,
            Cut,
            Reset,
            Stall,
            Revoke,
            PauseBox,
            PowerLoss,
            Blackout,
            EmptyDisk,
            OldDisk,
            Damage,
            DamageAnywhere,
            Outage,
            ForgetCatalog,
            TwoLeaders,
            AddBox,
            DrainBox,
        ]
    };

    /// These aim at recovery.
    pub const POINTED: [Fault; 11] = {
        use Fault::*;
        [
            DamageHead,
            DamageSegment,
            DamageLabel,
            RecentDisk,
            Restart,
            RestartOthers,
            HangDisk,
            LoseRack,
            Unseat,
            RevokeServers,
            Depose,
        ]
    };
}
