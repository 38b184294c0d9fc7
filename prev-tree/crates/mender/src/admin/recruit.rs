//! `recover-map` with only one disk left. A mender needs two voters, so a box that runs on an empty disk becomes the second.

use layout::{BoxId, Map, MapVersion, Nameplate};
use protocol::Disk;

use crate::boxes::canvass::Canvass;
use crate::boxes::session::Session;
use crate::setback::Setback;

pub struct Recruit<'a> {
    pub box_id: BoxId,
    pub session: &'a Session,
}

impl<'a> Recruit<'a> {
    /// The operator must have `given_up` the disk that it had.
    pub fn find(canvass: &'a Canvass<Session>, given_up: &[String]) -> Option<Recruit<'a>> {
        let is_free = |(_, disk, session): &&(BoxId, Disk, Session)| {
            *disk == Disk::Empty && !session.shown().is_open() && given_up.contains(&session.address)
        };
        canvass.members.iter().find(is_free).map(|(box_id, _, session)| Recruit { box_id: *box_id, session })
    }

    /// Gives up its replicas in the new map, and vouches for its disk.
    pub fn enter(&self, map: &mut Map) {
        for (id, replica, _) in Vec::from_iter(map.replicas_on(self.box_id)) {
            map.partition_mut(id).forget(replica.into());
        }
        let version = map.version;
        let member = map.member_mut(self.box_id).expect("a voter is a member");
        member.begin_series(version);
        (member.level, member.formatted) = (0, MapVersion(version.0 - 1));
        member.region_bytes = self.session.link.greeting().region_bytes;
    }

    pub async fn format(&self, map: &Map) -> Result<(), Setback> {
        self.session.format(&self.session.plan(map)?).await?;
        self.session.write_nameplate(&Nameplate::of(map, self.box_id, (map.term, 0), None)).await?;
        self.session.write_label(self.box_id, map.term, map).await
    }
}
