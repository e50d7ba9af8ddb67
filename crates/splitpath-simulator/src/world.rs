//! The state that all simulated processes share: time, randomness, machine conditions, packets and the history.

use crate::network::Packet;
use parking_lot::Mutex;
use splitpath_history::{Event, TimedEvent};
use std::collections::BTreeMap;
use std::sync::Arc;
use xxhash_rust::xxh3::Xxh3;

pub(crate) type SharedWorld = Arc<Mutex<World>>;
pub(crate) type MachineIndex = usize;

/// A value that is in force until a time, and has its default afterwards.
#[derive(Clone, Copy, Default)]
pub(crate) struct Temporary<T> {
    pub value: T,
    pub until_ms: u64,
}

impl<T: Copy + Default> Temporary<T> {
    pub fn get_value(&self, now_ms: u64) -> T {
        if now_ms < self.until_ms { self.value } else { T::default() }
    }
}

#[derive(Clone, Default)]
pub(crate) struct MachineConditions {
    pub clock_offset_ms: i64,
    pub max_disk_delay_ms: Temporary<u64>,
    pub max_compute_delay_ms: Temporary<u64>,
    pub max_network_delay_ms: Temporary<u64>,
    /// The probability that a packet is lost, and that a request is delivered twice.
    pub packet_fault_probability: Temporary<f64>,
    /// The machine neither sends packets nor refuses connections.
    pub is_powered_off: Temporary<bool>,
}

pub(crate) struct World {
    /// The time since the start of the simulation.
    pub now_ms: u64,
    pub wall_start_ms: u64,
    pub random: fastrand::Rng,
    pub machines: Vec<MachineConditions>,
    /// The time until which each (source, destination) pair delivers nothing.
    pub blocked_until_ms: BTreeMap<(MachineIndex, MachineIndex), u64>,
    /// By delivery time and order of sending.
    pub packets: BTreeMap<(u64, u64), Packet>,
    pub packet_count: u64,
    /// Covers every packet, so that two runs that differ anywhere differ here.
    pub packet_hasher: Xxh3,
    pub history: Vec<TimedEvent>,
    /// The hash of each version of the control state that any node has had.
    pub state_hashes: BTreeMap<u64, u64>,
    /// What `status` last said that the next report waits for, with its alarms.
    pub last_status: String,
    /// Failures that are not visible in the history.
    pub failures: Vec<String>,
}

impl World {
    pub fn new(random: fastrand::Rng, machine_count: usize, wall_start_ms: u64) -> Self {
        Self {
            now_ms: 0,
            wall_start_ms,
            random,
            machines: vec![MachineConditions::default(); machine_count],
            blocked_until_ms: BTreeMap::new(),
            packets: BTreeMap::new(),
            packet_count: 0,
            packet_hasher: Xxh3::new(),
            history: Vec::new(),
            state_hashes: BTreeMap::new(),
            last_status: String::new(),
            failures: Vec::new(),
        }
    }

    pub fn record_event(&mut self, event: Event) {
        tracing::trace!("{event:?}");
        self.history.push(TimedEvent { time_ms: self.now_ms, event });
    }

    /// Checks the safety of the replicated state machine: a version has the same content on every node, forever.
    pub fn record_state_hash(&mut self, version: u64, hash: u64) {
        if self.state_hashes.insert(version, hash).is_some_and(|previous| previous != hash) {
            self.failures.push(format!("version {version} of the control state has two contents"));
        }
    }
}
