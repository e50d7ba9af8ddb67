//! What `status` shows about the exporters that a spool receives.

use super::intake::Intake;
use splitpath_netflow::ExportProgress;
use splitpath_record::{AlarmKind, ExporterActivity, TapDiagnostics};
use std::collections::BTreeSet;

/// A standby lacks an exporter whose latest message reached the active tap this much later.
const MISSING_EXPORTER_TIMEOUT_MS: u64 = 30_000;

/// Returns an alarm for each exporter of the `saved` progress that `intake` does not receive.
pub(super) fn list_missing_exporters(intake: &Intake, saved: &ExportProgress) -> Vec<(AlarmKind, String)> {
    let arrival_times_ms = intake.list_arrival_times_ms();
    let now_ms = intake.clock.get_time_ms();
    let missing_addresses = BTreeSet::from_iter(saved.iter_exporters().filter_map(|(exporter, saved_ms)| {
        let address = exporter.get_address()?;
        let received_ms = arrival_times_ms.get(&address).unwrap_or(&intake.started_ms);
        (saved_ms > received_ms + MISSING_EXPORTER_TIMEOUT_MS).then_some(address)
    }));
    // A router can send this copy from another address.
    let is_other_address = |&(address, received_ms): &(_, &u64)| {
        now_ms < received_ms + MISSING_EXPORTER_TIMEOUT_MS
            && saved
                .iter_exporters()
                .all(|(exporter, _)| exporter.get_address().as_ref() != Some(address))
    };
    if arrival_times_ms.iter().filter(is_other_address).count() >= missing_addresses.len() {
        return Vec::new();
    }
    Vec::from_iter(missing_addresses.into_iter().map(|address| {
        let message = format!("the standby receives nothing from exporter {address}; make it send to both hosts");
        (AlarmKind::QuietStandby, message)
    }))
}

/// Sets the time since the latest message of each exporter that `intake` has received.
pub(super) fn add_quiet_times(intake: &Intake, diagnostics: &mut TapDiagnostics) {
    let now_ms = intake.clock.get_time_ms();
    for (address, received_ms) in intake.list_arrival_times_ms() {
        let exporter = address.to_string();
        let quiet_seconds = Some(now_ms.saturating_sub(received_ms) / 1000);
        match diagnostics
            .exporters
            .iter_mut()
            .find(|activity| activity.exporter == exporter)
        {
            Some(activity) => activity.quiet_seconds = quiet_seconds,
            None => diagnostics.exporters.push(ExporterActivity {
                exporter,
                quiet_seconds,
                ..<_>::default()
            }),
        }
    }
}

/// Returns the alarm about senders that were refused within the last 15 minutes.
pub(super) fn describe_refusals(intake: &Intake) -> Option<(AlarmKind, String)> {
    const ALARM_DURATION_MS: u64 = 15 * 60_000;
    let refusals = *intake.refusals.lock();
    let refusals =
        refusals.filter(|refusals| intake.clock.get_monotonic_ms() < refusals.latest_ms + ALARM_DURATION_MS)?;
    let message = format!(
        "the tap has refused {} datagrams or connections, the latest from {}; give --allow-exporter if that is an exporter of the link, and otherwise --ignore-exporter",
        refusals.count, refusals.latest_address
    );
    Some((AlarmKind::AmbiguousInput, message))
}
