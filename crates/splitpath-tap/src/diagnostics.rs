//! Tells the leader what `status` shows about a tap's input. Saving never waits for this.

use splitpath_control::{ControlClient, DIAGNOSTICS_INTERVAL, DiagnosticsReport, ProcessRole};
use splitpath_record::{AlarmKind, SourceQuality, TapDiagnostics};
use std::cmp::Reverse;
use std::time::Duration;
use tokio::time::{Instant, timeout};

const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const LOSS_ALARM_MINUTES: u64 = 15;
/// These keep a report within the size that the leader accepts. The exporters and interfaces with the most bytes stay.
const MAX_EXPORTER_COUNT: usize = 128;
const MAX_INTERFACE_COUNT: usize = 512;
const MAX_ALARM_COUNT: usize = 32;
const MAX_ALARM_BYTES: usize = 2048;

pub(crate) struct DiagnosticsReporter<'a> {
    client: &'a ControlClient,
    tap: &'a str,
    role: ProcessRole,
    /// The saved counters of lost input, and when they last grew.
    losses: (SourceQuality, Option<Instant>),
    reported_at: Option<Instant>,
}

impl<'a> DiagnosticsReporter<'a> {
    pub fn new(client: &'a ControlClient, tap: &'a str, role: ProcessRole, saved_quality: SourceQuality) -> Self {
        Self {
            client,
            tap,
            role,
            losses: (to_counted_losses(saved_quality), None),
            reported_at: None,
        }
    }

    pub fn is_due(&self) -> bool {
        self.reported_at
            .is_none_or(|reported_at| reported_at.elapsed() >= DIAGNOSTICS_INTERVAL)
    }

    pub fn update_losses(&mut self, saved_quality: SourceQuality) {
        if to_counted_losses(saved_quality) != self.losses.0 {
            self.losses = (to_counted_losses(saved_quality), Some(Instant::now()));
        }
    }

    /// A failure is ignored, since the next report replaces this one.
    pub async fn send_report(&mut self, mut diagnostics: TapDiagnostics, is_running: bool) {
        limit_size(&mut diagnostics);
        if self
            .losses
            .1
            .is_some_and(|lost_at| lost_at.elapsed() < Duration::from_mins(LOSS_ALARM_MINUTES))
        {
            let message = format!(
                "input was lost or rejected in the last {LOSS_ALARM_MINUTES} minutes of its run, and those intervals \
                 are marked as partial; its log and reject file have the cause"
            );
            diagnostics.alarms.push((AlarmKind::LostInput, message));
        }
        // A short run with nothing to say, such as one that only moves the watermark, keeps its predecessor's report.
        if is_running || self.reported_at.is_some() || diagnostics != TapDiagnostics::default() {
            self.reported_at = Some(Instant::now());
            let report = DiagnosticsReport {
                tap: self.tap.to_owned(),
                role: self.role,
                is_running,
                diagnostics,
            };
            _ = timeout(REPORT_TIMEOUT, self.client.report_diagnostics(&report)).await;
        }
    }
}

/// A mark without a counter has an alarm of its own, which ends when the mark is lifted.
fn to_counted_losses(quality: SourceQuality) -> SourceQuality {
    SourceQuality {
        loss_marks: 0,
        ..quality.to_losses()
    }
}

fn limit_size(TapDiagnostics { exporters, alarms, .. }: &mut TapDiagnostics) {
    exporters.sort_by_key(|exporter| Reverse(exporter.bytes));
    exporters.truncate(MAX_EXPORTER_COUNT);
    let max_interface_count = MAX_INTERFACE_COUNT / exporters.len().max(1);
    for exporter in exporters {
        exporter
            .interfaces
            .sort_by_key(|interface| Reverse(interface.in_bytes + interface.out_bytes));
        exporter.interfaces.truncate(max_interface_count);
    }
    alarms.truncate(MAX_ALARM_COUNT);
    alarms
        .iter_mut()
        .for_each(|(_, message)| message.truncate(message.floor_char_boundary(MAX_ALARM_BYTES)));
}
