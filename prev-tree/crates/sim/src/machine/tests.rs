use std::rc::Rc;

use fabric::wire::SCRATCH;
use fabric::{BootId, Flush, Greeting, Time};

use super::{Clock, ModelBox, Network, Process, World};

/// When one node gets its answers, and what its dice give, while another makes `other_reads`.
fn luck_beside(seed: u64, other_reads: usize) -> Vec<(Time, u64)> {
    let world = World::new(seed, false);
    let greeting = Greeting {
        bulk_bytes: 0,
        boot: BootId::default(),
        region_bytes: 4096,
        scratch_bytes: 4096,
        lease_slots: 1,
        on_disk: false,
    };
    let network =
        Network::new(world.clone(), vec![ModelBox::new(&world, "box".into(), greeting, None)], Vec::new());
    let read = |network: Rc<Network>, name: &'static str, count| async move {
        let host = network.host(&Process::new(name, Clock::TRUE));
        let link = host.connect("box").await.unwrap();
        let mut luck = Vec::new();
        for _ in 0..count {
            link.read(SCRATCH, 8, Flush::No).await.unwrap();
            luck.push((host.now(), host.random()));
        }
        luck
    };
    let (one, other) = (read(network.clone(), "one", 20), read(network.clone(), "other", other_reads));
    let luck = world.run(async move { futures::join!(one, other).0 });
    network.end();
    luck.unwrap()
}

#[test]
fn the_frames_of_one_node_leave_the_luck_of_another_as_it_is() {
    for seed in 0..8 {
        assert_eq!(luck_beside(seed, 3), luck_beside(seed, 4));
        assert_ne!(luck_beside(seed, 3), luck_beside(seed + 1, 3));
    }
}
