//! The clock and the random numbers of the input model's processes, which all share one paused runtime.

use parking_lot::Mutex;
use splitpath_runtime::{Host, WorkClass};
use std::time::Duration;
use tokio::time::Instant;

pub(super) struct ModelHost {
    /// A wall time, and the runtime's clock at that time.
    origin: (u64, Instant),
    random: Mutex<fastrand::Rng>,
    /// The duration of each piece of blocking work.
    work_duration: Duration,
}

impl ModelHost {
    pub fn new(wall_time_ms: u64, seed: u64) -> Self {
        Self {
            origin: (wall_time_ms, Instant::now()),
            random: fastrand::Rng::with_seed(seed).into(),
            work_duration: Duration::from_millis(1),
        }
    }

    /// Returns a host with the same clock.
    pub fn with_work_duration(&self, work_duration: Duration) -> Self {
        Self {
            origin: self.origin,
            random: self.random.lock().fork().into(),
            work_duration,
        }
    }

    pub async fn sleep_until(&self, wall_time_ms: u64) {
        if wall_time_ms > self.get_wall_time_ms() {
            tokio::time::sleep_until(self.origin.1 + Duration::from_millis(wall_time_ms - self.origin.0)).await;
        }
    }
}

impl Host for ModelHost {
    fn get_wall_time_ms(&self) -> u64 {
        self.origin.0 + self.origin.1.elapsed().as_millis() as u64
    }

    fn get_thread_cpu_time(&self) -> Duration {
        Duration::ZERO
    }

    fn generate_random(&self) -> u64 {
        self.random.lock().u64(..)
    }

    fn spawn_blocking(&self, _class: WorkClass, work: Box<dyn FnOnce() + Send>) {
        let work_duration = self.work_duration;
        tokio::spawn(async move {
            tokio::time::sleep(work_duration).await;
            work();
        });
    }
}
