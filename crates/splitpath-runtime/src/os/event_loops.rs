//! The threads that run asynchronous tasks, and how long one task keeps each of them busy.

use crate::{Lane, LaneRuntimes};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::runtime::{Builder, Handle, Runtime};

/// The most threads that run [`WorkClass::Io`](crate::WorkClass::Io) for one event loop. The scheduler shares the cores
/// among threads, so hundreds of them would starve Raft and saving.
const MAX_BLOCKING_THREAD_COUNT: usize = 32;
/// Those threads are named after their event loop, with this suffix.
pub(super) const IO_THREAD_SUFFIX: &str = "-io";
const TRANSFER_THREAD_NAMES: [&str; 4] = ["transfer-1", "transfer-2", "transfer-3", "transfer-4"];
const CORES_PER_TRANSFER_THREAD: usize = 2;
/// A poll counts as recent for one to two times this duration.
const POLL_WINDOW: Duration = Duration::from_secs(60);
/// A longer poll is logged with the location that spawned its task.
const LOGGED_POLL_DURATION: Duration = Duration::from_secs(1);

static EVENT_LOOPS: Mutex<BTreeMap<&str, Arc<Mutex<PollTimes>>>> = Mutex::new(BTreeMap::new());

struct PollTimes {
    poll_start: Instant,
    window_start: Instant,
    /// Of the previous window and the current one.
    longest_polls: [Duration; 2],
}

impl PollTimes {
    fn new(now: Instant) -> Self {
        Self {
            poll_start: now,
            window_start: now,
            longest_polls: Default::default(),
        }
    }

    fn advance_window(&mut self, now: Instant) {
        while now >= self.window_start + POLL_WINDOW {
            self.window_start += POLL_WINDOW;
            self.longest_polls = [self.longest_polls[1], Duration::ZERO];
        }
    }

    fn finish_poll(&mut self, now: Instant) -> Duration {
        self.advance_window(now);
        let duration = now - self.poll_start;
        self.longest_polls[1] = self.longest_polls[1].max(duration);
        duration
    }

    fn get_longest_poll(&mut self, now: Instant) -> Duration {
        self.advance_window(now);
        self.longest_polls[0].max(self.longest_polls[1])
    }
}

/// Returns the name of each event loop of this process, and the longest time that a task has recently blocked it.
pub fn list_longest_polls() -> Vec<(&'static str, Duration)> {
    let event_loops = EVENT_LOOPS.lock();
    let polls = event_loops
        .iter()
        .map(|(name, times)| (*name, times.lock().get_longest_poll(Instant::now())));
    polls.collect()
}

/// Returns a single-threaded runtime, which [`list_longest_polls`] lists as `name`.
pub fn build_event_loop(name: &'static str) -> io::Result<Runtime> {
    let mut builder = Builder::new_current_thread();
    // tokio has these hooks only with the flag from .cargo/config.toml, which the variable RUSTFLAGS replaces.
    #[cfg(tokio_unstable)]
    {
        let times = Arc::new(Mutex::new(PollTimes::new(Instant::now())));
        EVENT_LOOPS.lock().insert(name, times.clone());
        let start_times = times.clone();
        builder.on_before_task_poll(move |_| start_times.lock().poll_start = Instant::now());
        builder.on_after_task_poll(move |task| {
            let duration = times.lock().finish_poll(Instant::now());
            if duration >= LOGGED_POLL_DURATION {
                tracing::info!(thread = name, task = %task.spawned_at(), ?duration, "a task blocked its thread");
            }
        });
    }
    builder
        .enable_all()
        .max_blocking_threads(MAX_BLOCKING_THREAD_COUNT)
        .thread_name(format!("{name}{IO_THREAD_SUFFIX}"))
        .build()
}

/// Starts the thread `name`, which runs an event loop until the process ends.
pub fn start_event_loop(name: &'static str) -> io::Result<Handle> {
    let runtime = build_event_loop(name)?;
    let handle = runtime.handle().clone();
    std::thread::Builder::new()
        .name(name.to_owned())
        .spawn(move || runtime.block_on(std::future::pending::<()>()))?;
    Ok(handle)
}

/// Starts a thread for Raft, one for saving, and some for bulk transfers if one would not keep `core_count` cores busy.
/// The handlers of the other lanes use the caller's runtime.
pub fn start_lane_threads(core_count: usize) -> io::Result<LaneRuntimes> {
    let runtimes = [
        (Lane::Consensus, start_event_loop("consensus")?),
        (Lane::Save, start_event_loop("save")?),
        (Lane::Control, Handle::current()),
        (Lane::Bulk, Handle::current()),
    ];
    let transfer_thread_count = Some(core_count / CORES_PER_TRANSFER_THREAD).filter(|&count| count > 1);
    let names = TRANSFER_THREAD_NAMES
        .into_iter()
        .take(transfer_thread_count.unwrap_or_default());
    let transfer_runtimes = names.map(start_event_loop).collect::<io::Result<_>>()?;
    Ok(LaneRuntimes::new(runtimes.into()).with_transfer_runtimes(transfer_runtimes))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_poll_is_reported_for_at_least_one_window() {
        let start = Instant::now();
        let duration = POLL_WINDOW * 9 / 10;
        let mut times = PollTimes::new(start);
        times.finish_poll(start + duration);
        assert_eq!(times.get_longest_poll(start + duration + POLL_WINDOW), duration);
        assert_eq!(times.get_longest_poll(start + 2 * POLL_WINDOW), Duration::ZERO);
    }
}
