//! The simulated clocks, random numbers and blocking threads of a process.

use crate::machine::MachineIndex;
use crate::world::SharedWorld;
use splitpath_runtime::{Host, WorkClass};
use std::cell::Cell;
use std::time::Duration;

thread_local! {
    /// The CPU time used so far, and what the running blocking work has used beyond it.
    static CPU_TIME: Cell<(Duration, Duration)> = Cell::default();
}

pub(crate) struct SimulatedHost {
    pub world: SharedWorld,
    pub machine: MachineIndex,
}

impl Host for SimulatedHost {
    fn get_wall_time_ms(&self) -> u64 {
        let world = self.world.lock();
        (world.wall_start_ms + world.now_ms).saturating_add_signed(world.machines[self.machine].clock_offset_ms)
    }

    /// The delay of blocking work appears as CPU time between its first and second reading of this clock.
    fn get_thread_cpu_time(&self) -> Duration {
        let (used, pending) = CPU_TIME.get();
        CPU_TIME.set((used + pending, Duration::ZERO));
        used
    }

    fn generate_random(&self) -> u64 {
        self.world.lock().random.u64(..)
    }

    /// Runs `work` atomically after a random delay, so that concurrent work completes in varying order.
    fn spawn_blocking(&self, class: WorkClass, work: Box<dyn FnOnce() + Send>) {
        let mut world = self.world.lock();
        let conditions = &world.machines[self.machine];
        let fault = if class == WorkClass::Io {
            conditions.max_disk_delay_ms
        } else {
            conditions.max_compute_delay_ms
        };
        let max_delay_ms = fault.get_value(world.now_ms) + 3;
        let delay = Duration::from_millis(world.random.u64(..=max_delay_ms));
        drop(world);
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            CPU_TIME.set((Duration::ZERO, delay));
            work();
        });
    }
}
