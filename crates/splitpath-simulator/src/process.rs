//! A simulated process: a tokio runtime whose clock advances only when the simulation runs it.

use crate::logging::set_log_context;
use anyhow::Result;
use std::rc::Rc;
use std::time::Duration;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use tokio::time::Instant;

/// Dropping it kills the process.
pub(crate) struct SimulatedProcess {
    pub name: Rc<str>,
    pub runtime: Runtime,
    pub paused_until_ms: u64,
    /// The simulation time at the start, and the runtime's own clock at that time.
    origin: (u64, Instant),
    exit: oneshot::Receiver<Result<()>>,
}

impl SimulatedProcess {
    /// The process exits when `main` returns.
    pub fn start(name: &str, now_ms: u64, seed: u64, main: impl Future<Output = Result<()>> + Send + 'static) -> Self {
        let runtime = create_paused_runtime(seed);
        let (exit_sender, exit) = oneshot::channel();
        let origin = (now_ms, runtime.block_on(async { Instant::now() }));
        runtime.spawn(async move { drop(exit_sender.send(main.await)) });
        Self {
            name: name.into(),
            runtime,
            paused_until_ms: 0,
            origin,
            exit,
        }
    }

    /// Runs the process from `start_ms` to `end_ms` unless it is paused. Returns its result if it has exited.
    pub fn run_tick(&mut self, start_ms: u64, end_ms: u64) -> Option<Result<()>> {
        if start_ms < self.paused_until_ms {
            return None;
        }
        set_log_context(start_ms, Some(self.name.clone()));
        let [start, end] =
            [start_ms, end_ms].map(|time_ms| self.origin.1 + Duration::from_millis(time_ms - self.origin.0));
        self.runtime.block_on(async {
            let paused_duration = start.saturating_duration_since(Instant::now());
            if !paused_duration.is_zero() {
                tokio::time::advance(paused_duration).await;
            }
            tokio::time::sleep_until(end).await;
        });
        self.exit.try_recv().ok()
    }
}

/// Returns a runtime whose clock advances only while all its tasks wait.
pub(crate) fn create_paused_runtime(seed: u64) -> Runtime {
    let mut builder = Builder::new_current_thread();
    seed_scheduler(builder.enable_time().start_paused(true), seed);
    builder
        .build()
        .expect("a runtime without an I/O driver needs no resources")
}

/// Also makes a panic in any task fail the seed.
#[cfg(tokio_unstable)]
fn seed_scheduler(builder: &mut Builder, seed: u64) {
    use tokio::runtime::{RngSeed, UnhandledPanic};
    builder
        .rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()))
        .unhandled_panic(UnhandledPanic::ShutdownRuntime);
}

/// `RUSTFLAGS` overrides `.cargo/config.toml`. The workspace must still build then.
#[cfg(not(tokio_unstable))]
fn seed_scheduler(_: &mut Builder, _: u64) {
    panic!("the simulator needs `--cfg tokio_unstable` in RUSTFLAGS");
}
