//! Real clocks, randomness and prioritized thread pools.

use super::event_loops::IO_THREAD_SUFFIX;
use super::serial_pool::SerialPool;
use crate::{Host, WorkClass, WorkSender};
use rayon_core::{ThreadPool, ThreadPoolBuilder};
use rustix::time::{ClockId, clock_gettime};
use std::sync::OnceLock;
use std::time::{Duration, UNIX_EPOCH};
use sysinfo::{Pid, Process, ProcessRefreshKind, ProcessesToUpdate, System};

const COMPUTE_NICENESS: i32 = 5;
const QUERY_NICENESS: i32 = 10;
const BACKGROUND_NICENESS: i32 = 15;
/// More than the queries that run at once, so that results are rendered even while those wait for a hung disk.
const QUERY_THREAD_COUNT: usize = 10;
/// Even with one core, a report must not wait for the check of a rules file.
const MIN_URGENT_THREAD_COUNT: usize = 8;

#[derive(Default)]
pub struct OsHost {
    /// `None`: all available cores.
    core_count: Option<usize>,
    urgent_pool: SerialPool,
    compute_pool: OnceLock<ThreadPool>,
    serial_pool: SerialPool,
    query_pool: SerialPool,
    background_pool: OnceLock<ThreadPool>,
}

impl OsHost {
    /// Returns a host that has `core_count` cores, instead of all available ones.
    pub fn with_core_count(core_count: usize) -> Self {
        Self {
            core_count: Some(core_count),
            ..Self::default()
        }
    }

    fn build_pool(name: &'static str, niceness: i32, thread_count: usize) -> ThreadPool {
        ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .thread_name(move |_| name.to_owned())
            .start_handler(move |_| lower_priority(niceness))
            .build()
            .expect("cannot start a thread pool")
    }
}

/// On Linux, niceness is an attribute of the calling thread.
fn lower_priority(niceness: i32) {
    if let Err(error) = rustix::process::nice(niceness) {
        tracing::warn!(%error, niceness, "cannot lower the thread priority");
    }
}

impl Host for OsHost {
    fn get_wall_time_ms(&self) -> u64 {
        UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
    }

    fn get_thread_cpu_time(&self) -> Duration {
        clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
    }

    fn generate_random(&self) -> u64 {
        getrandom::u64().expect("the operating system has no random source")
    }

    fn spawn_blocking(&self, class: WorkClass, work: Box<dyn FnOnce() + Send>) {
        let (pool, name, niceness) = match class {
            WorkClass::Io => return drop(tokio::task::spawn_blocking(work)),
            WorkClass::SerialCompute => {
                return self
                    .serial_pool
                    .spawn_work("serial-compute", work, self.get_serial_thread_count(), || {
                        lower_priority(COMPUTE_NICENESS)
                    });
            }
            WorkClass::Urgent => {
                let thread_count = self.get_compute_thread_count().max(MIN_URGENT_THREAD_COUNT);
                return self.urgent_pool.spawn_work("urgent", work, thread_count, || ());
            }
            WorkClass::Compute => (&self.compute_pool, "compute", COMPUTE_NICENESS),
            // Each job of a work-stealing pool would wake most of its threads.
            WorkClass::Query => {
                return (self.query_pool)
                    .spawn_work("query", work, QUERY_THREAD_COUNT, || lower_priority(QUERY_NICENESS));
            }
            WorkClass::Background => (&self.background_pool, "background", BACKGROUND_NICENESS),
        };
        pool.get_or_init(|| Self::build_pool(name, niceness, self.get_compute_thread_count()))
            .spawn(work);
    }

    fn start_thread(&self, name: &str) -> Option<WorkSender> {
        let (sender, receiver): (WorkSender, _) = std::sync::mpsc::channel();
        let thread = std::thread::Builder::new().name(name.to_owned());
        thread
            .spawn(move || receiver.into_iter().for_each(|work| work()))
            .ok()?;
        Some(sender)
    }

    fn get_compute_thread_count(&self) -> usize {
        self.core_count
            .unwrap_or_else(|| std::thread::available_parallelism().map_or(1, usize::from))
    }

    fn has_runnable_io_thread(&self) -> bool {
        // See proc_pid_stat(5): the state follows the thread's name, which is in parentheses.
        let runnable_pattern = format!("{IO_THREAD_SUFFIX}) R ");
        let threads = std::fs::read_dir("/proc/self/task").into_iter().flatten().flatten();
        threads
            .filter_map(|thread| std::fs::read_to_string(thread.path().join("stat")).ok())
            .any(|status| status.contains(&runnable_pattern))
    }

    /// Returns the machine's memory, or the limit of the process's control group if that is lower.
    fn get_available_memory_bytes(&self) -> usize {
        let Ok(mut system) = System::new() else {
            return usize::MAX;
        };
        let pid = Pid::from_u32(std::process::id());
        system.refresh_memory();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, ProcessRefreshKind::nothing());
        let group_limits = system.process(pid).and_then(Process::cgroup_limits);
        let size_bytes = group_limits.map_or(system.total_memory(), |limits| limits.total_memory);
        // The size is 0 if /proc is hidden from the process.
        if size_bytes == 0 {
            usize::MAX
        } else {
            size_bytes as usize
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::os::build_event_loop;
    use std::sync::mpsc::{TryRecvError, channel};

    #[test]
    fn computing_io_thread_is_runnable_and_blocked_one_is_not() {
        let host = OsHost::default();
        let wait_for_state = |expected| {
            let mut samples = std::iter::repeat_with(|| host.has_runnable_io_thread()).take(10_000_000);
            assert!(samples.any(|is_runnable| is_runnable == expected));
        };
        let runtime = build_event_loop("test").unwrap();
        let (sender, receiver) = channel::<()>();
        runtime.spawn_blocking(move || {
            while receiver.try_recv() == Err(TryRecvError::Empty) {}
            receiver.recv()
        });
        wait_for_state(true);
        sender.send(()).unwrap();
        wait_for_state(false);
    }
}
