//! The CPU time and memory that a process has used.

use anyhow::Result;
use procfs::process::Process;
use rustix::process::{Pid, getpid};
use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};
use splitpath_runtime::define_rpc;
use std::time::Duration;

/// Asks a node for its usage since its process started.
#[derive(Serialize, Deserialize)]
pub struct GetResourceUsage;

define_rpc!(GetResourceUsage => ResourceUsage, method = 590, lane = Control, access = Read);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ResourceUsage {
    /// User and system time of all threads.
    pub cpu_seconds: f64,
    pub peak_resident_bytes: u64,
}

pub fn measure_usage() -> Result<ResourceUsage> {
    Ok(ResourceUsage {
        cpu_seconds: Duration::try_from(clock_gettime(ClockId::ProcessCPUTime))?.as_secs_f64(),
        peak_resident_bytes: read_peak_resident_bytes(getpid())?,
    })
}

pub fn read_peak_resident_bytes(process_id: Pid) -> Result<u64> {
    Ok(Process::new(process_id.as_raw_pid())?.status()?.vmhwm.unwrap_or(0) << 10)
}

/// Returns the user and system time of the child processes that have ended.
pub fn read_child_cpu_seconds() -> Result<f64> {
    let statistics = Process::myself()?.stat()?;
    Ok((statistics.cutime + statistics.cstime) as f64 / procfs::ticks_per_second() as f64)
}
