//! A read sometimes has to write, and only a sweep brings back the room for that. So with no meta and no mender, a
//! server sweeps for its own reads.

use std::cell::Cell;
use std::rc::Rc;

use fabric::Time;
use meta::StandIn;
use protocol::BoxSet;
use replica::Node;

/// As many as one bucket can be on.
const BOXES_AT_ONCE_MAX: usize = 4;
/// For each box, at 8 bytes each.
const MARKS_MAX: usize = 128 << 10;

#[derive(Default)]
pub struct Sweeps {
    wanted_until: Cell<Time>,
    under_way: Rc<Cell<BoxSet>>,
}

impl Sweeps {
    /// A read with this deadline may have to write.
    pub fn want_until(&self, deadline: Time) {
        self.wanted_until.update(|until| until.max(deadline));
    }

    /// For each tick.
    pub fn start(&self, node: &Node, now: Time) {
        let needy = node.context.needy.take();
        if now > self.wanted_until.get() {
            return;
        }
        for box_id in needy.minus(self.under_way.get()).iter() {
            let era = node.era();
            let (Some(lease), Some(member)) = (era.lease(box_id), era.map.member(box_id)) else { continue };
            if self.under_way.get().len() >= BOXES_AT_ONCE_MAX {
                return;
            }
            self.under_way.update(|boxes| boxes.with(box_id));
            let (lease, address) = (lease.clone(), member.address.clone());
            let (context, under_way) = (node.context.clone(), self.under_way.clone());
            node.context.host.spawn(Box::pin(async move {
                let stand_in = StandIn {
                    host: &*context.host,
                    address: &address,
                    watch: &lease.link,
                    plan: &lease.plan,
                    marks_max: MARKS_MAX,
                    patience: context.timing.hang_up_after / 4,
                    defers: true,
                };
                stand_in.run().await;
                under_way.update(|boxes| boxes.without(box_id));
            }));
        }
    }
}
