//! A tap's host with a simulated disk, on tokio's paused clock.

use crate::fixture::START_MS;
use splitpath_runtime::memory::MemoryDisk;
use splitpath_runtime::{Host, WorkClass};
use splitpath_source::live::{LiveOptions, SpoolSource, SpoolWriter};
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering};
use std::time::Duration;
use tokio::time::Instant;

#[derive(Clone)]
pub struct ManualClockHost {
    pub disk: MemoryDisk,
    seed: u64,
    started_at: Instant,
    clock_offset_ms: Arc<AtomicI64>,
}

impl ManualClockHost {
    pub fn new(seed: u64) -> Self {
        Self {
            disk: MemoryDisk::new(seed),
            seed,
            started_at: Instant::now(),
            clock_offset_ms: Arc::default(),
        }
    }

    pub fn set_clock_offset(&self, offset_ms: i64) {
        self.clock_offset_ms.store(offset_ms, Ordering::Relaxed);
    }

    /// Returns a host with the same clock and an empty disk.
    pub fn create_replacement(&self, seed: u64) -> Self {
        Self {
            started_at: self.started_at,
            ..Self::new(seed)
        }
    }

    pub fn open_spool(&self, options: &LiveOptions) -> (SpoolSource, SpoolWriter) {
        SpoolSource::open_unthreaded(options.clone(), Arc::new(self.disk.clone()), Arc::new(self.clone())).unwrap()
    }

    /// Syncs the input so far with a watermark. Returns false if the spool is full.
    pub fn sync_input(&self, writer: &mut SpoolWriter) -> bool {
        writer.append_drained_time(self.get_wall_time_ms());
        writer.sync_group().unwrap()
    }

    pub fn get_segment_bytes(&self) -> u64 {
        let files = self.disk.list_files().into_iter();
        files
            .filter(|(path, _)| path.extension().is_some_and(|name| name == "spool"))
            .map(|(_, length)| length)
            .sum()
    }
}

impl Host for ManualClockHost {
    fn get_wall_time_ms(&self) -> u64 {
        (START_MS + self.started_at.elapsed().as_millis() as u64)
            .saturating_add_signed(self.clock_offset_ms.load(Ordering::Relaxed))
    }

    fn get_thread_cpu_time(&self) -> Duration {
        Duration::ZERO
    }

    fn generate_random(&self) -> u64 {
        self.seed
    }

    fn spawn_blocking(&self, _class: WorkClass, work: Box<dyn FnOnce() + Send>) {
        work();
    }
}
