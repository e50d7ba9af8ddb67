//! The diagnostics of tap processes. The leader keeps them in memory, and running taps repeat them for a new leader.

use super::handlers::create_redirection;
use crate::protocol::LeaderResult;
use crate::service::ControlService;
use anyhow::ensure;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitpath_record::TapDiagnostics;
use splitpath_runtime::{Authorize, Request, Router, define_rpc};
use splitpath_state::streams::StreamKind;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

pub const DIAGNOSTICS_INTERVAL: Duration = Duration::from_secs(3);
/// A process that has not reported for this long has stopped.
const REPORT_TIMEOUT: Duration = Duration::from_secs(20);
/// The report of a finished file run stays this long, so that an operator can read it.
const RETENTION: Duration = Duration::from_hours(1);
const MAX_REPORT_BYTES: usize = 256 << 10;
const MAX_REPORTS_PER_TAP: usize = 8;
/// How long a standby leader collects reports before it forwards them.
const FORWARD_DELAY: Duration = Duration::from_millis(500);
const MAX_FORWARDED_REPORT_COUNT: usize = 48;

/// Tells the processes of one tap apart. A report replaces the previous one of its role.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ProcessRole {
    Writer(StreamKind),
    Standby { process_id: u64 },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DiagnosticsReport {
    pub tap: String,
    pub role: ProcessRole,
    pub is_running: bool,
    pub diagnostics: TapDiagnostics,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ListDiagnostics;

/// The reports that a standby leader has accepted.
#[derive(Serialize, Deserialize)]
struct ForwardDiagnostics(Vec<DiagnosticsReport>);

define_rpc!(ForwardDiagnostics => LeaderResult<()>, method = 1703, lane = Control, access = Node);
define_rpc!(DiagnosticsReport => LeaderResult<()>, method = 140, lane = Control, access = Tap);
define_rpc!(ListDiagnostics => LeaderResult<Vec<DiagnosticsReport>>, method = 141, lane = Control, access = Read);

/// By tap, oldest first, with the time of arrival.
#[derive(Default)]
struct DiagnosticsTable(BTreeMap<String, Vec<(Instant, DiagnosticsReport)>>);

impl DiagnosticsTable {
    fn insert_report(&mut self, report: DiagnosticsReport) {
        let reports = self.0.entry(report.tap.clone()).or_default();
        reports.retain(|(_, known)| known.role != report.role);
        reports.push((Instant::now(), report));
        reports.drain(..reports.len().saturating_sub(MAX_REPORTS_PER_TAP));
    }

    fn list_reports(&self) -> Vec<DiagnosticsReport> {
        let reports = self
            .0
            .values()
            .flatten()
            .filter(|(received_at, _)| received_at.elapsed() < RETENTION);
        let update_report = |(received_at, report): &(Instant, DiagnosticsReport)| DiagnosticsReport {
            is_running: report.is_running && received_at.elapsed() < REPORT_TIMEOUT,
            ..report.clone()
        };
        reports
            .map(update_report)
            .filter(|report| report.is_running || matches!(report.role, ProcessRole::Writer(_)))
            .collect()
    }
}

pub(super) fn check_leadership(service: &ControlService) -> LeaderResult<()> {
    let leader = *service.leader.borrow();
    if leader == Some(service.node.id) {
        Ok(())
    } else {
        Err(create_redirection(service))
    }
}

#[derive(Default)]
struct DiagnosticsService {
    table: Mutex<DiagnosticsTable>,
    /// What this node has accepted as a standby leader.
    unforwarded: Mutex<DiagnosticsTable>,
}

impl DiagnosticsService {
    async fn accept_report(
        self: Arc<Self>,
        service: Arc<ControlService>,
        request: Request<DiagnosticsReport>,
    ) -> anyhow::Result<LeaderResult<()>> {
        let report = request.header;
        request.peer.authorize_tap(&report.tap)?;
        service.state.borrow().streams.require_tap(&report.tap)?;
        let length = postcard::to_vec(&report)?.len();
        ensure!(
            length <= MAX_REPORT_BYTES,
            "diagnostics of {length} bytes exceed the limit of {MAX_REPORT_BYTES}"
        );
        if service.find_represented_leader().is_none() {
            return Ok(self.insert_reports(&service, vec![report]));
        }
        let mut unforwarded = self.unforwarded.lock();
        if unforwarded.0.is_empty() {
            tokio::spawn(self.clone().forward_reports(service));
        }
        unforwarded.insert_report(report);
        Ok(Ok(()))
    }

    /// A failure is ignored, since the taps' next reports replace these.
    async fn forward_reports(self: Arc<Self>, service: Arc<ControlService>) {
        tokio::time::sleep(FORWARD_DELAY).await;
        let reports = Vec::from_iter(std::mem::take(&mut self.unforwarded.lock().0).into_values().flatten());
        for reports in reports.chunks(MAX_FORWARDED_REPORT_COUNT) {
            let request = ForwardDiagnostics(reports.iter().map(|(_, report)| report.clone()).collect());
            _ = service.locator.call_leader(&request, Duration::ZERO).await;
        }
    }

    fn insert_reports(&self, service: &ControlService, reports: Vec<DiagnosticsReport>) -> LeaderResult<()> {
        check_leadership(service)?;
        reports
            .into_iter()
            .for_each(|report| self.table.lock().insert_report(report));
        Ok(())
    }
}

pub fn register_handlers(service: &Arc<ControlService>, router: &Router) {
    let diagnostics = Arc::new(DiagnosticsService::default());
    let handle = diagnostics.clone();
    service.register_handler(router, move |service, request| {
        handle.clone().accept_report(service, request)
    });
    let handle = diagnostics.clone();
    service.register_handler(router, move |service, request: Request<ForwardDiagnostics>| {
        std::future::ready(Ok(handle.insert_reports(&service, request.header.0)))
    });
    service.register_handler(router, move |service, _: Request<ListDiagnostics>| {
        std::future::ready(Ok(
            check_leadership(&service).map(|()| diagnostics.table.lock().list_reports())
        ))
    });
}
