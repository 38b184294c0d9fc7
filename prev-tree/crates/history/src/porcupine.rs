//! A second opinion from `porcupine-rs`: the same model, but none of our search or its short cuts.

use std::time::Duration;

use porcupine_rs::{CheckResult, Model};

use crate::Options;
use crate::model::{Cell, NEVER_NS, Operation};

#[derive(Clone, Debug)]
enum Step {
    Call {
        operation: Operation,
        now_ms: u64,
    },
    /// Expiry, as a delete that may come at any time after its moment.
    Lapse {
        slot: usize,
        expires_at_ms: u64,
    },
}

#[derive(Clone)]
struct Store;

impl Model for Store {
    /// Cells beyond the end are untouched.
    type State = Vec<Cell>;
    type Op = Step;
    type Metadata = ();

    fn init() -> Vec<Cell> {
        Vec::new()
    }

    fn step(state: &Vec<Cell>, step: &Step) -> (bool, Vec<Cell>) {
        let mut next = state.clone();
        match step {
            Step::Lapse { slot, expires_at_ms } => {
                if let Some(cell) = next.get_mut(*slot) {
                    cell.item.take_if(|item| item.expires_at_ms == Some(*expires_at_ms));
                }
            }
            Step::Call { operation, now_ms } => {
                for part in &operation.parts {
                    next.resize(next.len().max(part.slot + 1), Cell::default());
                    match next[part.slot].step(part, *now_ms) {
                        Some(cell) => next[part.slot] = cell,
                        // A call of unknown outcome may have found its condition false.
                        None => return (operation.end_ns == NEVER_NS, state.clone()),
                    }
                }
            }
        }
        (true, next)
    }
}

fn steps(operations: &[Operation], options: &Options) -> Vec<porcupine_rs::Operation<Store>> {
    let time = |at_ns: u64| i64::try_from(at_ns).unwrap_or(i64::MAX);
    let mut steps = Vec::new();
    let mut add = |start_ns, end_ns, op| {
        let (call_time, return_time) = (time(start_ns), time(end_ns));
        steps.push(porcupine_rs::Operation { client_id: None, call_time, return_time, op, metadata: None });
    };
    for operation in operations {
        let now_ms = options.earliest_clock_ms(operation);
        add(operation.start_ns, operation.end_ns, Step::Call { operation: operation.clone(), now_ms });
        for part in &operation.parts {
            if let Some(at_ms) = part.effect.expiry() {
                let start_ns = options.lapse_ns(at_ms).max(operation.start_ns);
                add(start_ns, NEVER_NS, Step::Lapse { slot: part.slot, expires_at_ms: at_ms });
            }
        }
    }
    steps
}

/// `None` if more steps overlap than `options` allows it.
pub fn judge(operations: &[Operation], options: &Options) -> Option<CheckResult> {
    const OPERATIONS_MAX: usize = 2000;
    const PATIENCE: Duration = Duration::from_secs(60);
    if options.porcupine_overlap_max == 0 || operations.len() > OPERATIONS_MAX {
        return None;
    }
    let steps = steps(operations, options);
    let mut edges: Vec<_> =
        steps.iter().flat_map(|it| [(it.call_time, false), (it.return_time, true)]).collect();
    edges.sort_unstable();
    let mut open = 0;
    for (_, returns) in edges {
        open = if returns { open - 1 } else { open + 1 };
        if open > options.porcupine_overlap_max {
            return None;
        }
    }
    Some(porcupine_rs::check_operations_timeout::<Store>(&steps, PATIENCE))
}
