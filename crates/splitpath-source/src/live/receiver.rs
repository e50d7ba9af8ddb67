//! What the threads that read sockets and standard input share.

use super::intake::{Intake, MAX_SEGMENT_BYTES, Refusals};
use super::spawn_thread;
use anyhow::Result;
use ipnet::IpNet;
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use std::ffi::OsString;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};
use std::time::Duration;

/// The bytes of input that a kernel buffer must hold for each millisecond that its receiver pauses: one link's peak
/// with a margin of 4, since the kernel counts its own overhead.
const BUFFER_BYTES_PER_PAUSE_MS: usize = 64 << 10;
/// A crash of the process loses the input of this time, which is still in the kernel's buffer.
pub(super) const MAX_RECEIVE_PAUSE: Duration = Duration::from_millis(20);
/// The limit for a busy socket that outlives the process.
pub(super) const MAX_LONG_PAUSE: Duration = Duration::from_millis(80);
/// How long an idle receiver takes to notice a stop.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_millis(250);
/// How long receivers go on reading queued input after a stop.
const STOP_TIMEOUT_MS: u64 = 2000;

/// An empty `allowed_exporters` admits loopback addresses only.
pub fn is_exporter_allowed(allowed_exporters: &[IpNet], address: IpAddr) -> bool {
    allowed_exporters.iter().any(|prefix| prefix.contains(&address))
        || allowed_exporters.is_empty() && address.is_loopback()
}

/// Returns the longest pause of a receiver whose kernel buffer has `buffer_bytes`, up to `limit`.
pub(super) fn compute_max_pause(buffer_bytes: usize, limit: Duration) -> Duration {
    Duration::from_millis((buffer_bytes / BUFFER_BYTES_PER_PAUSE_MS) as u64).min(limit)
}

/// The receivers of one spool.
pub(super) struct ReceiverSet {
    pub intake: Arc<Intake>,
    pub allowed_exporters: Vec<IpNet>,
    pub ignored_exporters: Vec<IpNet>,
    /// See `LiveInputs::guard_arguments`.
    pub guard_arguments: Vec<OsString>,
    pub allows_long_pauses: bool,
    /// For each running receiver, the time before which it has appended all of its input.
    pub drained_times_ms: Mutex<Vec<Weak<AtomicU64>>>,
}

impl ReceiverSet {
    pub fn spawn_receiver<T: Send + 'static>(
        self: &Arc<Self>,
        input: T,
        receive_input: fn(&Receiver, T) -> Result<()>,
    ) {
        let receiver = Receiver {
            intake: self.intake.clone(),
            set: self.clone(),
            drained_ms: Arc::default(),
        };
        self.drained_times_ms.lock().push(Arc::downgrade(&receiver.drained_ms));
        spawn_thread("receiver", move || {
            if let Err(error) = receive_input(&receiver, input) {
                receiver.intake.record_failure(&error);
            }
            drop(receiver.drained_ms);
            // The writer checks for running receivers under this lock.
            let _buffer = receiver.intake.buffer.lock();
            receiver.intake.buffer_changed.notify_all();
        });
    }

    /// Whether the operator has declared that `sender`, unless it is allowed, has no records of this tap's links.
    pub fn is_ignored(&self, sender: SocketAddr) -> bool {
        (self.ignored_exporters.iter()).any(|prefix| prefix.contains(&sender.ip().to_canonical()))
    }

    /// Returns whether `sender` is allowed, and otherwise counts the refusal unless it is ignored.
    pub fn admit_sender(&self, sender: SocketAddr) -> bool {
        let address = sender.ip().to_canonical();
        let is_allowed = is_exporter_allowed(&self.allowed_exporters, address);
        if !is_allowed && !self.is_ignored(sender) {
            let mut refusals = self.intake.refusals.lock();
            let count = refusals.map_or(0, |refusals| refusals.count) + 1;
            *refusals = Some(Refusals {
                count,
                latest_address: address,
                latest_ms: self.intake.clock.get_monotonic_ms(),
            });
        }
        is_allowed
    }

    /// Returns the time before which all input is appended, or `None` if all receivers have ended.
    pub fn get_drained_ms(&self) -> Option<u64> {
        let mut times_ms = self.drained_times_ms.lock();
        times_ms.retain(|time_ms| time_ms.strong_count() > 0);
        times_ms
            .iter()
            .map(|time_ms| time_ms.upgrade().map_or(0, |time_ms| time_ms.load(Ordering::Acquire)))
            .min()
    }
}

/// One thread that reads one input.
pub(super) struct Receiver {
    pub intake: Arc<Intake>,
    pub set: Arc<ReceiverSet>,
    drained_ms: Arc<AtomicU64>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Readiness {
    Readable,
    Idle,
    Stopped,
}

impl Receiver {
    /// Waits for space in the buffer, then briefly for `input`. The caller must have appended all that it has read.
    pub fn wait_for_input(&self, input: impl AsFd) -> Result<Readiness> {
        let is_readable = |timeout: Duration| -> Result<bool> {
            let timeout = timeout.try_into()?;
            Ok(rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&input, PollFlags::IN)], Some(&timeout)))? > 0)
        };
        self.intake.wait_for_buffer_space();
        let now_ms = self.intake.clock.get_time_ms();
        let stopped_ms = self.intake.stopped_ms.get();
        let is_buffer_full = || self.intake.buffer.lock().get_size_bytes() as u64 >= MAX_SEGMENT_BYTES;
        if stopped_ms
            .is_none_or(|time_ms| self.intake.clock.get_monotonic_ms() < time_ms + STOP_TIMEOUT_MS && !is_buffer_full())
            && is_readable(Duration::ZERO)?
        {
            return Ok(Readiness::Readable);
        }
        if stopped_ms.is_some() {
            return Ok(Readiness::Stopped);
        }
        self.drained_ms.store(now_ms, Ordering::Release);
        Ok(if is_readable(IDLE_TIMEOUT)? {
            Readiness::Readable
        } else {
            Readiness::Idle
        })
    }

    /// Like `wait_for_input` for a non-blocking input that had data at its last read, and is not polled.
    pub fn continue_input(&self, input: impl AsFd) -> Result<Readiness> {
        self.intake.wait_for_buffer_space();
        match self.intake.is_stopping() {
            true => self.wait_for_input(input),
            false => Ok(Readiness::Readable),
        }
    }

    /// Records that all input before `drained_ms` is appended. Then pauses, so that one wake-up serves many messages.
    pub fn pause_after_drain(&self, drained_ms: u64, pause: Duration) {
        self.drained_ms.store(drained_ms, Ordering::Release);
        if !self.intake.is_stopping() {
            std::thread::sleep(pause);
        }
    }
}
