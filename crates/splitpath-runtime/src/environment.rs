//! The handle through which one process reaches the world.

use crate::{Disk, Message, Network, ObjectStore, Rpc, RpcError};
use bytes::Bytes;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::oneshot;

/// Periodic timers expire at multiples of this wall time.
const TIMER_ALIGNMENT_MS: u64 = 500;

/// The scheduling class of blocking work, in the order of priority under overload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WorkClass {
    /// Disk access and a tap's source. A bounded number of threads, at normal priority.
    Io,
    /// A short computation that must wait neither for a join nor for a hung disk. At normal priority.
    Urgent,
    /// Join and classification. One thread per core, at reduced priority.
    Compute,
    /// Like `Compute`, for work that stays on one thread, such as scatter. It runs on few threads, which saves memory.
    SerialCompute,
    /// Computing and rendering the results of queries. Below joins in priority.
    Query,
    /// Repair, scrubbing and corrections. One thread per core, at the lowest priority.
    Background,
}

impl WorkClass {
    /// Returns the class with this priority for work that stays on one thread.
    pub fn to_serial(self) -> Self {
        if self == Self::Compute {
            Self::SerialCompute
        } else {
            self
        }
    }
}

/// The clocks, randomness and threads of a process.
pub trait Host: Send + Sync {
    /// Unix time. It can step in either direction; measure durations with `tokio::time::Instant`.
    fn get_wall_time_ms(&self) -> u64;
    /// The CPU time that the calling thread has used.
    fn get_thread_cpu_time(&self) -> Duration;
    /// Cryptographically secure, except in the simulator.
    fn generate_random(&self) -> u64;
    fn spawn_blocking(&self, class: WorkClass, work: Box<dyn FnOnce() + Send>);

    /// Changes `delay`, a multiple of 500 ms, by up to 250 ms, so that all periodic timers of a thread expire together.
    /// A wake-up with cold caches costs more than the work of most timers (journal/design/save-cost.md).
    fn align_delay(&self, delay: Duration) -> Duration {
        let phase_ms = (self.get_wall_time_ms() + TIMER_ALIGNMENT_MS / 2) % TIMER_ALIGNMENT_MS;
        (delay + Duration::from_millis(TIMER_ALIGNMENT_MS / 2)).saturating_sub(Duration::from_millis(phase_ms))
    }

    /// Starts a thread that runs the work sent to it. Returns `None` if this host has no real threads.
    fn start_thread(&self, _name: &str) -> Option<WorkSender> {
        None
    }

    /// The number of threads that run [`WorkClass::Compute`].
    fn get_compute_thread_count(&self) -> usize {
        1
    }

    /// The number of threads that run [`WorkClass::SerialCompute`]: up to four, or an eighth of many cores.
    fn get_serial_thread_count(&self) -> usize {
        let thread_count = self.get_compute_thread_count();
        thread_count.min(4).max(thread_count / 8)
    }

    /// Whether a thread of [`WorkClass::Io`] is running or waiting for a core, rather than idle or blocked.
    fn has_runnable_io_thread(&self) -> bool {
        false
    }

    /// The memory that the process may use.
    fn get_available_memory_bytes(&self) -> usize {
        usize::MAX
    }
}

impl dyn Host {
    /// Schedules `work` on a blocking thread now. It runs even if the returned future is dropped.
    pub fn run_blocking<T: Send + 'static, W: FnOnce() -> T + Send + 'static>(
        &self,
        class: WorkClass,
        work: W,
    ) -> impl Future<Output = T> + use<T, W> {
        let (sender, receiver) = oneshot::channel();
        self.spawn_blocking(class, Box::new(move || drop(sender.send(work()))));
        async move { receiver.await.expect("blocking work panicked") }
    }
}

#[derive(Clone)]
pub struct Environment {
    pub disk: Arc<dyn Disk>,
    pub network: Arc<dyn Network>,
    pub host: Arc<dyn Host>,
    pub object_store: Option<Arc<dyn ObjectStore>>,
}

impl Environment {
    /// Like `run_blocking` of the host.
    pub fn run_blocking<T: Send + 'static, W: FnOnce() -> T + Send + 'static>(
        &self,
        class: WorkClass,
        work: W,
    ) -> impl Future<Output = T> + use<T, W> {
        self.host.run_blocking(class, work)
    }

    /// Calls the node at `address`, without a body in either direction.
    pub async fn call<R: Rpc>(&self, address: &str, request: &R, timeout: Duration) -> Result<R::Response, RpcError> {
        Ok(self.call_with_body(address, request, Vec::new(), timeout).await?.0)
    }

    /// Calls the node at `address`, and returns its response and the response's body.
    pub async fn call_with_body<R: Rpc>(
        &self,
        address: &str,
        request: &R,
        body: Vec<Bytes>,
        timeout: Duration,
    ) -> Result<(R::Response, Bytes), RpcError> {
        let mut negotiated_version = 0;
        let encode_request = Box::new(|version| {
            negotiated_version = version;
            Message::encode_value(version, request, body)
        });
        let response = self.network.send_request(address, R::LANE, R::METHOD, encode_request);
        tokio::time::timeout(timeout, response)
            .await
            .map_err(|_| RpcError::Unreachable(format!("{address} did not respond within {timeout:?}")))??
            .decode_value(negotiated_version)
    }
}

/// The queue of a thread, which ends when all its senders are dropped.
pub type WorkSender = std::sync::mpsc::Sender<Box<dyn FnOnce() + Send>>;
