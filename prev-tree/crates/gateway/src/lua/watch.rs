//! Stops a script whose time is up.
//!
//! One instruction can take milliseconds on long strings: `<` calls `strcoll` once for each zero byte, and `+` reads a
//! string as a number. So once a run has made enough memory to hold one, the clock is read at every instruction.

use std::cell::Cell;
use std::rc::Rc;
use std::time::{Duration, Instant};

use mlua::{HookTriggers, Lua, VmState};
use rustix::time::{ClockId, clock_gettime};

/// So few that a run cannot both make a long string and use it often between two looks.
const INSTRUCTIONS_PER_LOOK: u32 = 16;
/// A run that has made no more memory than this has no long string.
pub const SMALL_RUN_BYTES: usize = 32 << 10;

#[derive(Clone, Copy)]
struct Deadline {
    /// On [`processor_time`].
    at: Duration,
    /// It cannot pass before this. The ordinary clock is much cheaper to read.
    not_before: Instant,
}

/// The deadline is present while a script runs, unless it has all the time in the world.
#[derive(Clone, Default)]
pub struct Watch(Rc<Cell<Option<Deadline>>>);

impl Watch {
    /// Lua must collect no garbage during `work`, or a long string could hide behind what it frees.
    pub fn over<T>(
        &self,
        lua: &Lua,
        time: Duration,
        work: impl FnOnce() -> mlua::Result<T>,
    ) -> mlua::Result<T> {
        let Some(not_before) = Instant::now().checked_add(time) else { return work() };
        self.look_every(lua, INSTRUCTIONS_PER_LOOK, lua.used_memory() + SMALL_RUN_BYTES)?;
        self.0.set(Some(Deadline { at: processor_time() + time, not_before }));
        let outcome = work();
        self.0.set(None);
        outcome
    }

    fn look_every(&self, lua: &Lua, instructions: u32, up_to_bytes: usize) -> mlua::Result<()> {
        let watch = self.clone();
        let triggers = HookTriggers::new().on_calls().every_nth_instruction(instructions);
        lua.set_global_hook(triggers, move |lua, _| {
            if lua.used_memory() > up_to_bytes {
                watch.look_every(lua, 1, usize::MAX)?;
            }
            watch.check().map(|()| VmState::Continue)
        })
    }

    /// Work that is done for a script outside Lua calls this between its steps.
    pub fn check(&self) -> mlua::Result<()> {
        let has_passed =
            |deadline: Deadline| Instant::now() >= deadline.not_before && processor_time() >= deadline.at;
        if self.0.get().is_some_and(has_passed) { Err(stop()) } else { Ok(()) }
    }
}

pub fn stop() -> mlua::Error {
    mlua::Error::runtime("the script has reached a limit")
}

pub fn processor_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}
