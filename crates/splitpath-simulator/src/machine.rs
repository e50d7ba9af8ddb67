//! The conditions of one simulated machine.

pub(crate) type MachineIndex = usize;

/// A value that is in force until a time, and has its default afterwards.
#[derive(Clone, Copy, Default)]
pub(crate) struct Temporary<T> {
    pub value: T,
    pub until_ms: u64,
}

impl<T: Copy + Default> Temporary<T> {
    pub fn get_value(&self, now_ms: u64) -> T {
        if now_ms < self.until_ms {
            self.value
        } else {
            T::default()
        }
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
