//! The diagnostics of tap processes. The leader keeps them in memory, and running taps repeat them for a new leader.

use super::handlers::create_redirection;
use crate::protocol::LeaderResult;
use crate::service::ControlService;
use crate::state::streams::StreamKind;
use anyhow::ensure;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use splitpath_record::TapDiagnostics;
use splitpath_runtime::{Request, Router, define_rpc};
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

#[derive(Serialize, Deserialize)]
pub struct ListDiagnostics;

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

fn check_leadership(service: &ControlService) -> LeaderResult<()> {
    let leader = *service.leader.borrow();
    if leader == Some(service.node.id) {
        Ok(())
    } else {
        Err(create_redirection(service))
    }
}

pub fn register_handlers(service: &Arc<ControlService>, router: &Router) {
    let table = Arc::new(Mutex::new(DiagnosticsTable::default()));
    let written_table = table.clone();
    service.register_handler(
        router,
        move |service,
              Request::<DiagnosticsReport> {
                  peer, header: report, ..
              }| {
            let table = written_table.clone();
            async move {
                peer.authorize_tap(&report.tap)?;
                service.state.borrow().streams.require_tap(&report.tap)?;
                let length = postcard::to_vec(&report)?.len();
                ensure!(
                    length <= MAX_REPORT_BYTES,
                    "diagnostics of {length} bytes exceed the limit of {MAX_REPORT_BYTES}"
                );
                Ok(check_leadership(&service).map(|()| table.lock().insert_report(report)))
            }
        },
    );
    service.register_handler(router, move |service, _: Request<ListDiagnostics>| {
        std::future::ready(Ok(check_leadership(&service).map(|()| table.lock().list_reports())))
    });
}
