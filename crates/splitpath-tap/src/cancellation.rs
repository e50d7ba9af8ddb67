//! Pauses a live tap while an operator's client cancels one of its withdrawals.

use anyhow::{Result, ensure};
use splitpath_control::{ControlClient, DiagnosticsReport, ProcessRole};
use splitpath_record::{SequenceSet, TapId};
use splitpath_state::ClusterState;
use splitpath_state::streams::StreamKind;
use std::time::Duration;
use tokio::sync::watch;
use tokio::time::Instant;

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The time in which a new tap process, or one with a new leader, reports its diagnostics.
const FIRST_REPORT_TIMEOUT: Duration = Duration::from_secs(15);
/// Saving must not depend on a leader. This is also below the time after which a standby takes over.
const PAUSE_TIMEOUT: Duration = Duration::from_secs(10);

/// The id of a prepared cancellation, and the time of the tap's withdrawals that it undoes.
pub(crate) type PreparedCancellation = (u64, SequenceSet);

pub(crate) fn find_prepared_cancellation(state: &ClusterState, tap: TapId) -> Option<PreparedCancellation> {
    let (correction_id, _) = state.find_cancellation()?;
    let withdrawals = state
        .list_applied_withdrawals(correction_id)
        .filter(|withdrawal| withdrawal.tap == tap);
    Some((
        state.find_cancellation_id(tap)?,
        withdrawals.map(|withdrawal| withdrawal.time_ms.clone()).collect(),
    ))
}

pub(crate) struct CancellationGate {
    /// The source can read the resulting ledger before this changes.
    pub prepared: watch::Sender<Option<PreparedCancellation>>,
    /// The id of the last cancellation for which the tap has paused.
    pub acknowledged_id: watch::Sender<u64>,
}

impl CancellationGate {
    /// A source without a spool need not pause, because its lock of the ledger prevents a cancellation.
    pub fn new(prepared: Option<PreparedCancellation>, has_spool: bool) -> Self {
        Self {
            prepared: watch::Sender::new(prepared.filter(|_| has_spool)),
            acknowledged_id: watch::Sender::new(if has_spool { 0 } else { u64::MAX }),
        }
    }

    pub fn get_prepared_id(&self) -> Option<u64> {
        self.prepared.borrow().as_ref().map(|&(id, _)| id)
    }

    /// Returns the id of the prepared cancellation, unless the tap has paused for it.
    pub fn get_unacknowledged_id(&self) -> Option<u64> {
        self.get_prepared_id()
            .filter(|id| *id != *self.acknowledged_id.borrow())
    }

    /// Returns the withdrawn time of a cancellation whose pause has timed out. New records of it may count twice.
    pub fn get_undecided_ms(&self) -> SequenceSet {
        match &*self.prepared.borrow() {
            Some((id, time_ms)) if *id == *self.acknowledged_id.borrow() => time_ms.clone(),
            _ => SequenceSet::default(),
        }
    }

    /// Returns at the end of the cancellation `id`, or after [`PAUSE_TIMEOUT`]. All input that was received before its
    /// start must be saved.
    pub async fn wait_for_decision(&self, id: u64) {
        self.acknowledged_id.send_replace(id);
        let mut changes = self.prepared.subscribe();
        let decision = changes.wait_for(|prepared| prepared.as_ref().is_none_or(|prepared| prepared.0 != id));
        _ = tokio::time::timeout(PAUSE_TIMEOUT, decision).await;
    }
}

/// The processes with a spool that have reported as running, and not yet as stopped. A new leader has no reports at
/// first, so a process without one may still be running.
#[derive(Default)]
struct RunningProcesses(Vec<ProcessRole>);

impl RunningProcesses {
    fn record_reports(&mut self, reports: &[DiagnosticsReport]) {
        for report in reports {
            self.0.retain(|role| *role != report.role);
            self.0.extend(report.is_running.then_some(report.role));
        }
    }

    fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

/// Waits until the live stream of `tap` in `state`, if any, has paused for the cancellation that is prepared in `state`.
/// Returns false if the live stream or that cancellation changes. Fails if the stream's writer does not respond.
pub async fn wait_for_pause(client: &ControlClient, state: &ClusterState, tap: TapId) -> Result<bool> {
    let Some(id) = state.find_cancellation_id(tap) else {
        return Ok(true);
    };
    let find_epoch = |state: &ClusterState| {
        let mut streams = state.streams.list_unsealed_streams(tap);
        streams.find_map(|(id, stream)| (stream.kind == StreamKind::Live).then_some(id.epoch))
    };
    let epoch = find_epoch(state);
    let name = &state.streams.taps[&tap].name;
    let mut processes = RunningProcesses::default();
    let mut running_at = Instant::now();
    loop {
        let mut reports = client.fetch_diagnostics().await?;
        let current = client.fetch_state().await?;
        if (find_epoch(&current), current.find_cancellation_id(tap)) != (epoch, Some(id)) {
            return Ok(false);
        }
        // A standby will open a stream, with the input that it has received.
        reports.retain(|report| {
            let has_spool = matches!(
                report.role,
                ProcessRole::Writer(StreamKind::Live) | ProcessRole::Standby { .. }
            );
            report.tap == *name && has_spool
        });
        processes.record_reports(&reports);
        reports.retain(|report| report.is_running);
        let mut pauses = reports.iter().filter_map(|report| report.diagnostics.last_pause);
        if pauses.any(|(paused_epoch, paused_id)| Some(paused_epoch) == epoch && paused_id >= id) {
            return Ok(true);
        } else if !reports.is_empty() {
            running_at = Instant::now();
        }
        if (epoch.is_none() && processes.is_empty()) || running_at.elapsed() >= FIRST_REPORT_TIMEOUT {
            ensure!(
                epoch.is_none(),
                "live tap {name:?} is stopped or cut off, and may hold records that it has not saved yet"
            );
            return Ok(true);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITER: ProcessRole = ProcessRole::Writer(StreamKind::Live);
    const STANDBY: ProcessRole = ProcessRole::Standby { process_id: 1 };

    fn create_report(role: ProcessRole, is_running: bool) -> DiagnosticsReport {
        DiagnosticsReport {
            tap: "link01".into(),
            role,
            is_running,
            diagnostics: <_>::default(),
        }
    }

    #[test]
    fn report_of_an_exit_ends_the_wait_for_its_process() {
        let mut processes = RunningProcesses::default();
        processes.record_reports(&[create_report(WRITER, true)]);
        assert!(!processes.is_empty());
        processes.record_reports(&[create_report(WRITER, false)]);
        assert!(processes.is_empty());
    }

    #[test]
    fn process_without_a_report_at_a_new_leader_is_still_awaited() {
        let mut processes = RunningProcesses::default();
        processes.record_reports(&[create_report(WRITER, true), create_report(STANDBY, true)]);
        processes.record_reports(&[create_report(WRITER, false)]);
        assert!(!processes.is_empty());
    }
}
