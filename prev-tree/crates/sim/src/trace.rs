//! Turns verbs into the lines of a trace.

use std::rc::Rc;

use fabric::wire::Verb;
use layout::Plan;

use crate::anatomy::{Anatomy, Place, describe_label};
use crate::machine::{Access, Observer, World};

pub struct Tracer {
    pub world: Rc<World>,
    pub plan: Plan,
}

impl Observer for Tracer {
    fn before(&self, &Access { sender, target, verb, .. }: &Access) -> bool {
        let (anatomy, (address, length)) = (Anatomy { model: target, plan: &self.plan }, verb.span());
        let place = anatomy.place(address);
        let found = || anatomy.describe(address, target.word(address));
        let (action, detail) = match (verb, place) {
            // Polls and summaries would bury the rest.
            (Verb::Read { length: 0, .. } | Verb::Fence, _)
            | (Verb::Read { .. }, Place::Epoch)
            | (_, Place::Summary { .. }) => return false,
            (Verb::Read { length: 8, .. }, _) | (Verb::Read { length: 32, .. }, Place::Head { .. }) => {
                ("reads", found())
            }
            (Verb::Read { .. }, _) => ("reads", format!("{length} bytes")),
            (Verb::Flush { .. }, _) => ("flushes", format!("{length} bytes")),
            (Verb::Write { bytes, .. }, _) => match (<[u8; 8]>::try_from(bytes), layout::unseal(bytes)) {
                (Ok(word), _) => ("writes", anatomy.describe(address, u64::from_le_bytes(word))),
                (_, Some(label)) if place == Place::Label => ("writes", describe_label(&label)),
                _ => ("writes", format!("{length} bytes")),
            },
            (Verb::Cas { expected, new, .. }, _) if target.word(address) == expected => {
                ("swaps", anatomy.describe(address, new))
            }
            (Verb::Cas { .. }, _) => ("fails to swap", found()),
        };
        let place = match place {
            Place::Head { array, index } => {
                anatomy.bucket(array, index).map_or(format!("{place:?}"), |it| format!("bucket {it}"))
            }
            _ => format!("{place:?}"),
        };
        self.world.note(format_args!("{} {action} {} {place}: {detail}", sender.name, target.address));
        false
    }
}
