//! Which boxes the new pool has. The old map decides, for `up.json` knows only those that `up` first made.

use fabric::PoolFile;
use former::Member;

use crate::up::directory::State;

pub struct Shape {
    /// That of a pool which has yet to be formatted.
    pub state: State,
    /// Of each box.
    pub racks: Vec<String>,
}

impl Shape {
    /// One box for each member that is not being drained, with its size, its rack and, if it ran on this machine, its port.
    pub fn of(old: &former::Pool, made: &State, pool: &PoolFile) -> Shape {
        let mut ports = made.ports.clone();
        ports.retain(|name, _| !name.starts_with("box"));
        let mut state = State { formatted: false, boxes: 0, ports, ..made.clone() };
        let listed = Vec::from_iter(pool.boxes.iter().map(|entry| local_port(&entry.address)));
        let mut racks = Vec::new();
        for (box_id, member) in old.members().filter(|(_, member)| !member.is_draining) {
            let Member { address, rack, .. } = member;
            let (in_map, own) = (local_port(address), made.ports.get(&format!("box{box_id}")).copied());
            // The directory may be a copy in which `up`'s own boxes have been given other ports. But ids are used again.
            let has_moved = !listed.contains(&in_map)
                && listed.contains(&own)
                && old.file(box_id).is_none_or(|file| file.ends_with(format!("box{box_id}.region")))
                && old.members().all(|(_, other)| local_port(&other.address) != own);
            let port = if has_moved { own } else { in_map };
            state.ports.extend(port.map(|port| (format!("box{}", state.boxes), port)));
            let least_bytes = if own.is_some() && port == own { made.box_size_bytes } else { 0 };
            let bytes = member.file_bytes().max(least_bytes);
            state.other_sizes_bytes.extend((bytes != made.box_size_bytes).then_some((state.boxes, bytes)));
            state.boxes += 1;
            racks.push(rack.clone());
        }
        Shape { state, racks }
    }

    pub fn bytes(&self) -> u64 {
        (0..self.state.boxes).map(|index| self.state.size_bytes(index)).sum()
    }

    pub fn enlarge_by_a_quarter(&mut self) {
        let State { box_size_bytes, other_sizes_bytes, .. } = &mut self.state;
        for bytes in other_sizes_bytes.values_mut().chain([box_size_bytes]) {
            *bytes = (*bytes / 4 * 5).next_multiple_of(1 << 20);
        }
    }
}

fn local_port(address: &str) -> Option<u16> {
    ["127.0.0.1:", "localhost:"].iter().find_map(|host| address.strip_prefix(host)?.parse().ok())
}
