//! The engine's progress, as operators see it.

use serde::{Deserialize, Serialize};
use splitpath_control::ControlClient;
use splitpath_record::Digest;
use splitpath_runtime::{RpcError, define_rpc};
use std::time::Duration;

pub(crate) const STATUS_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Asks any node for the status. A node that is not the leader forwards the request.
#[derive(Default, Serialize, Deserialize)]
pub struct GetStatus {
    pub(crate) is_forwarded: bool,
}

define_rpc!(GetStatus => EngineStatus, method = 303, lane = Control, access = Read);

/// All times are event times, and 0 until there is one.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EngineStatus {
    pub taps: Vec<TapProgress>,
    /// Every tap's saved watermark has reached this time.
    pub ready_until_ms: u64,
    /// Owners have committed the totals of the input before this time.
    pub processed_until_ms: u64,
    /// The stored size of the input that is planned and not yet committed.
    pub pending_bytes: u64,
    pub published_until_ms: u64,
    /// Late records from this time on can be joined, and hours can be reclassified.
    pub retained_from_ms: u64,

    /// The start of each period of rules, and the digest of their text.
    pub rules: Vec<(u64, Digest)>,
    pub correction: Option<CorrectionStatus>,
    /// Every closed hour is published with all batches of sealed streams, and no correction is pending.
    pub is_caught_up: bool,
    /// What the next report waits for.
    pub waiting_for: String,
    /// Activities that keep failing, each with its node and latest error.
    pub alarms: Vec<String>,
    /// Failed polls of interface counters, and mismatches in the unpublished hours.
    #[serde(with = "splitpath_record::since_v5")]
    pub counter_findings: Vec<splitpath_report::ImplausibleTraffic>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct TapProgress {
    pub name: String,
    pub watermark_ms: u64,
    /// The wall time for which the current leader has seen this watermark. `None` if it has seen no batch.
    pub unchanged_for_ms: Option<u64>,
    /// The defects of all input that the tap has saved.
    pub source_quality: splitpath_record::SourceQuality,
    /// Reports wait for the tap from this time on. `None` once it has reached its retirement.
    pub awaited_from_ms: Option<u64>,
    /// The operator's latest change, such as "retired at ...".
    pub last_change: Option<String>,
    /// By how much the tap's clock is ahead of the median tap's. `None` until it has seen enough split flows.
    pub clock_offset_ms: Option<i64>,
    /// Why its messages do not prove some intervals complete.
    #[serde(with = "splitpath_record::since_v5")]
    pub unproven: Vec<splitpath_proof::UnprovenInput>,
    /// An observation domain with records of the link is not declared.
    #[serde(with = "splitpath_record::since_v5")]
    pub has_undeclared_stream: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CorrectionStatus {
    pub reason: String,
    /// From 0 to 1.
    pub completed_fraction: f64,
    pub processed_until_ms: u64,
    pub target_ms: u64,
    /// The wall time that it will probably still take. `None` until there is progress.
    pub estimated_remaining_ms: Option<u64>,
    pub is_cancellable: bool,
}

/// Returns a status that reflects every command committed before this call.
pub async fn fetch_status(client: &ControlClient) -> Result<EngineStatus, RpcError> {
    let started_at = tokio::time::Instant::now();
    loop {
        match client.call_any(&GetStatus::default(), STATUS_TIMEOUT).await {
            // The nodes may still forward the request to a leader that has stopped.
            Err(RpcError::Failed(_)) if started_at.elapsed() < STATUS_TIMEOUT => tokio::time::sleep(RETRY_DELAY).await,
            result => return result,
        }
    }
}
