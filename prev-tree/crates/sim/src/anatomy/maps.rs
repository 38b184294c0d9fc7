//! What the search needs to know of a map. It reads the fields, and asks none of the protocol's rules.

use std::collections::BTreeSet;

use fabric::BootId;
use layout::{Array, BoxId, Label, Map, Owner, Partition, PartitionId};
use protocol::{BoxSet, Generation, Replica, Status};

/// One replica that a map has not given up.
#[derive(Clone, Copy, Debug)]
pub struct ReplicaFacts<'a> {
    /// Which of the partition's three positions it stands for.
    pub position: Replica,
    /// It is being built to take over that position.
    pub is_incoming: bool,
    pub address: &'a str,
    pub array: Array,
    /// What its box's table should say of that array.
    pub owner: Owner,
    /// The only boot of its box under which it counts.
    pub boot: BootId,
    /// It has caught up.
    pub is_active: bool,
    /// Its disk counts on an operator's word.
    pub is_trusted: bool,
    /// The generation in which it was let in, unless it has caught up.
    pub catching_up_since: Option<Generation>,
    /// No step of a generation below this can reach it.
    pub fence: Generation,
    rack: &'a str,
}

impl ReplicaFacts<'_> {
    pub fn has_site_of(&self, other: &ReplicaFacts) -> bool {
        self.address == other.address && self.array == other.array
    }
}

pub trait MapFacts {
    fn replicas(&self, partition: PartitionId) -> impl Iterator<Item = ReplicaFacts<'_>>;
    fn all_replicas(&self) -> impl Iterator<Item = ReplicaFacts<'_>>;
    /// The map's term and version. Of two maps, an election prefers the one for which this is higher.
    fn ballot(&self) -> (u64, u64);
    fn admits(&self, address: &str, boot: BootId) -> bool;
    fn member_addresses(&self) -> impl Iterator<Item = &str>;
    /// The address of a box that is still being drained.
    fn draining(&self) -> Option<&str>;
    /// The addresses of its voters and of the former ones. Most of each must hold this map before it is shown.
    fn voter_lists(&self) -> [Vec<&str>; 2];
    /// Whether `boxes` have more than half of the seats in each list of a member's witnesses.
    fn has_most_seats(&self, member: BoxId, boxes: BoxSet) -> bool;
    /// What is wrong with this map by itself.
    fn flaw(&self, may_keep_one: bool) -> Option<&'static str>;
    /// What is wrong with this map as one that comes after `before`.
    fn flaw_after(&self, before: &Map) -> Option<&'static str>;
    /// Whether every partition has three active replicas.
    fn is_complete(&self) -> bool;
}

impl MapFacts for Map {
    fn replicas(&self, id: PartitionId) -> impl Iterator<Item = ReplicaFacts<'_>> {
        let partition = self.partition(id);
        partition.replicas().filter_map(move |(replica, site)| {
            let member = self.member(site.box_id)?;
            let is_incoming = replica == Replica::Incoming;
            let membership = &partition.membership;
            let mut generations = (0..=membership.generation().0).rev().map(Generation);
            Some(ReplicaFacts {
                position: if is_incoming { partition.membership.moving()?.position } else { replica },
                is_incoming,
                address: &member.address,
                array: site.array,
                owner: site.owner(id),
                is_trusted: matches!(membership.status(replica), Status::Trusted { .. }),
                boot: BootId(member.boot),
                is_active: partition.membership.status(replica) == Status::Active,
                catching_up_since: membership.status(replica).since(),
                fence: generations.find(|&it| membership.fenced_at(it).contains(replica))?,
                rack: &member.rack,
            })
        })
    }

    fn all_replicas(&self) -> impl Iterator<Item = ReplicaFacts<'_>> {
        self.each_partition().flat_map(|(partition, _)| self.replicas(partition))
    }

    fn ballot(&self) -> (u64, u64) {
        (self.term.0, self.version.0)
    }

    fn admits(&self, address: &str, boot: BootId) -> bool {
        self.members().any(|(_, member)| member.address == address && member.boot == boot.0)
    }

    fn member_addresses(&self) -> impl Iterator<Item = &str> {
        self.members().map(|(_, member)| &*member.address)
    }

    fn draining(&self) -> Option<&str> {
        self.members().find(|(_, member)| member.draining).map(|(_, member)| &*member.address)
    }

    fn voter_lists(&self) -> [Vec<&str>; 2] {
        self.voters
            .lists()
            .map(|list| list.iter().filter_map(|it| Some(&*self.member(it)?.address)).collect())
    }

    fn has_most_seats(&self, member: BoxId, boxes: BoxSet) -> bool {
        let has_most = |list: protocol::List| list.seats_of(boxes) * 2 > list.seats();
        self.member(member)
            .is_some_and(|it| has_most(it.witnesses.current()) && has_most(it.witnesses.former()))
    }

    fn flaw(&self, may_keep_one: bool) -> Option<&'static str> {
        for partition in &self.partitions {
            let level_of = |site: layout::Site| self.member(site.box_id).map(|member| member.level);
            if partition
                .replicas()
                .filter_map(|(_, site)| level_of(site))
                .any(|it| it < partition.growth.level())
            {
                return Some("has a replica on a box that lacks slots for it");
            }
        }
        let is_sound = |(list, addresses): (BoxSet, Vec<&str>)| {
            list.len() == addresses.len() && list.len() >= 3 && list.len() % 2 == 1
        };
        if !self.voters.lists().into_iter().zip(self.voter_lists()).all(is_sound) {
            return Some("has voters that are no members, or are not an odd number");
        }
        for (id, partition) in self.each_partition() {
            let replicas: Vec<_> = self.replicas(id).collect();
            if replicas.len() < partition.replicas().count() {
                return Some("has a replica on a box that is no member");
            }
            if replicas.iter().filter(|it| !it.is_incoming).count() + usize::from(may_keep_one) < 2 {
                return Some("has given up two replicas of a partition");
            }
            let fail_together = |one: &ReplicaFacts, other: &ReplicaFacts| {
                let share_a_rack = !one.rack.is_empty() && one.rack == other.rack;
                one.address == other.address || (share_a_rack && one.position != other.position)
            };
            if (0..replicas.len())
                .any(|it| replicas[..it].iter().any(|one| fail_together(one, &replicas[it])))
            {
                return Some("has a partition that is not in three racks");
            }
        }
        let sites: Vec<_> = self.all_replicas().map(|it| (it.address, it.array)).collect();
        (sites.iter().collect::<BTreeSet<_>>().len() < sites.len())
            .then_some("gives one array to two partitions")
    }

    fn flaw_after(&self, before: &Map) -> Option<&'static str> {
        let is_next = before.version.0 + 1 == self.version.0;
        let ([current, former], [current_before, former_before]) =
            (self.voters.lists(), before.voters.lists());
        if is_next && self.voters != before.voters {
            if former != current_before || (current != former && current_before != former_before) {
                return Some("changes the voters without a joint map");
            }
            let holds = |box_id: BoxId| {
                let address = self.member(box_id).map(|member| &*member.address);
                self.all_replicas().any(|it| it.is_active && Some(it.address) == address)
            };
            if !current.minus(former).iter().all(holds) {
                return Some("gives a vote to a box that has no active replica");
            }
        }
        for (id, partition) in self.each_partition() {
            let generation_before = before.partition(id).membership.generation();
            if partition.membership.generation() < generation_before {
                return Some("goes back to an earlier generation");
            }
            if partition.floor < before.partition(id).floor {
                return Some("lowers a floor");
            }
            let is_known = |new: &ReplicaFacts| {
                before.replicas(id).any(|old| old.has_site_of(new) && old.boot == new.boot)
            };
            for newcomer in self.replicas(id).filter(|new| !is_known(new)) {
                if is_next && newcomer.is_active {
                    return Some("counts a new or restarted replica as active at once");
                }
                if partition.membership.generation() == generation_before {
                    return Some("lets a replica in without a new generation");
                }
            }
        }
        None
    }

    fn is_complete(&self) -> bool {
        self.all_replicas().filter(|replica| replica.is_active).count() == 3 * self.partitions.len()
    }
}

/// A replica is given by its box: plain if active, in brackets while it catches up, with a star if it is fenced.
pub fn describe_label(Label { promised, map, .. }: &Label) -> String {
    let describe = |partition: &Partition| {
        let membership = &partition.membership;
        let replica = |replica| {
            let Some(site) = partition.site(replica) else { return "-".to_string() };
            let star = if membership.fenced_at(membership.generation()).contains(replica) { "*" } else { "" };
            let name = format!("{}{star}", site.box_id.0);
            if membership.active().contains(replica) { name } else { format!("({name})") }
        };
        let incoming =
            membership.moving().map(|it| format!(" {:?}<{}", it.position, replica(Replica::Incoming)));
        let positions = Replica::POSITIONS.map(replica).join(" ");
        format!("g{}: {positions}{}", membership.generation().0, incoming.unwrap_or_default())
    };
    let partitions: Vec<_> = map.partitions.iter().map(describe).collect();
    let members: Vec<_> =
        map.members().map(|(box_id, member)| format!("{}={}", box_id.0, member.address)).collect();
    format!("promised {}, map {}.{} {partitions:?} of {members:?}", promised.0, map.term.0, map.version)
}
