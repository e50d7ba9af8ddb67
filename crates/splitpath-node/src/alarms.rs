//! The one list of conditions behind `status`, the dashboard, the `alarm` metric and the alert rules.

use crate::certificates::{CertificateExpiries, EXPIRY_WARNING_MS};
use crate::zones::ZoneStatus;
use anyhow::Result;
use futures::future::OptionFuture;
use serde::Serialize;
use splitpath_archive::{fetch_implausible_traffic, fetch_repair_alarms};
use splitpath_control::{ControlClient, DiagnosticsReport, ProcessRole};
use splitpath_engine::{EngineStatus, fetch_link_rates};
use splitpath_record::time::format_time;
use splitpath_record::{AlarmKind, AlarmSeverity};
use splitpath_report::output::format_rate;
use splitpath_report::provisional::{HIGH_UTILIZATION_PERCENT, LinkState, ProvisionalLink};
use splitpath_state::ClusterState;
use splitpath_storage::ReplicationStatus;

/// Longer than the 5 minutes between rotated files.
const STALL_TIMEOUT_MS: u64 = 6 * 60_000;
/// An exporter that is quiet for a whole interval leaves it unmeasured.
const QUIET_TIMEOUT_SECONDS: u64 = 300;

/// A condition that needs an operator's attention.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Alarm {
    pub kind: AlarmKind,
    pub severity: AlarmSeverity,
    pub tap: Option<String>,
    pub node: Option<String>,
    /// Names the subject, the cause and the remedy.
    pub message: String,
}

impl Alarm {
    fn new(kind: AlarmKind, message: String) -> Self {
        Self {
            kind,
            severity: kind.get_severity(),
            tap: None,
            node: None,
            message,
        }
    }

    fn for_tap(kind: AlarmKind, tap: &str, cause: &str) -> Self {
        Self {
            tap: Some(tap.to_owned()),
            ..Self::new(kind, format!("tap {tap:?}: {cause}"))
        }
    }
}

/// What the alarms are derived from.
pub struct AlarmInput<'a> {
    pub state: &'a ClusterState,
    pub engine: &'a EngineStatus,
    pub replication: &'a ReplicationStatus,
    pub diagnostics: &'a [DiagnosticsReport],
    pub certificates: &'a CertificateExpiries,
    pub zones: Option<&'a ZoneStatus>,
}

impl AlarmInput<'_> {
    /// Adds the archive's conditions to those of this input, and returns all, the critical ones first.
    pub async fn fetch_alarms(&self, client: &ControlClient) -> Result<Vec<Alarm>> {
        // Capacities and declared outages are link settings. A link whose rate is unknown raises no alarm.
        let has_settings = self.state.cluster_version >= 5 && self.state.links.get_version() > 0;
        let fetch_links = OptionFuture::from(has_settings.then(|| fetch_link_rates(client)));
        let (clock, repair_alarms, findings, links) = tokio::join!(biased; client.fetch_clock(), fetch_repair_alarms(client, self.state), fetch_implausible_traffic(client), fetch_links);
        let links = links.and_then(Result::ok).unwrap_or_default();
        // A lone node, as after a restore, has no cluster clock.
        let now_ms = clock.map_or_else(
            |_| client.environment().host.get_wall_time_ms(),
            |clock| clock.get_time_ms(),
        );
        let storage_messages = self.replication.alarms.iter().cloned().chain(repair_alarms);
        // An unreadable archive raises the repair alarm, and must not hide the other conditions.
        let implausible = (findings.into_iter().flatten()).chain(self.engine.counter_findings.iter().cloned());
        let mut alarms: Vec<_> = (self.iter_replication_alarms())
            .chain(storage_messages.map(|message| Alarm::new(AlarmKind::Storage, message)))
            .chain(
                self.engine
                    .alarms
                    .iter()
                    .map(|message| Alarm::new(AlarmKind::Processing, message.clone())),
            )
            .chain(self.iter_stalled_taps())
            .chain(self.iter_unproven_input())
            .chain(self.iter_expiring_certificates(now_ms))
            .chain(self.iter_fencing_taps(now_ms))
            .chain(self.diagnostics.iter().flat_map(iter_input_alarms))
            .chain(links.iter().filter_map(find_utilization_alarm))
            .chain(implausible.map(|traffic| Alarm {
                tap: Some(traffic.link),
                ..Alarm::new(traffic.kind, traffic.message)
            }))
            .collect();
        for link in links.iter().filter(|link| link.state == LinkState::Outage) {
            alarms.retain(|alarm| alarm.kind != AlarmKind::SilentLink || alarm.tap.as_ref() != Some(&link.link));
        }
        // An active tap and its standby report the same conditions of their exporters.
        let mut messages = std::collections::BTreeSet::new();
        alarms.retain(|alarm| messages.insert(alarm.message.clone()));
        alarms.sort_by_key(|alarm| alarm.severity);
        Ok(alarms)
    }

    fn iter_replication_alarms(&self) -> impl Iterator<Item = Alarm> {
        let replication = self.replication;
        let members = self.state.membership.members.values();
        let down_nodes = members
            .filter(|member| !member.is_up() || replication.unreachable_nodes.contains(&member.name))
            .map(|member| {
                let location = match member.address.as_str() {
                    "" => String::new(),
                    address => format!(" at {address}"),
                };
                let message = format!(
                    "node {:?}{location} is down; restart it, or remove it with `splitpath nodes remove`",
                    member.name
                );
                Alarm {
                    node: Some(member.name.clone()),
                    ..Alarm::new(AlarmKind::NodeDown, message)
                }
            });
        let missing_copies = (!replication.is_fully_replicated()).then(|| {
            let message =
                format!("copies are missing: {replication}. If the counts do not fall, add a node or disk space");
            Alarm::new(AlarmKind::MissingCopies, message)
        });
        let unavailable = (replication.unavailable_batch_count + replication.unavailable_blob_count > 0).then(|| {
            Alarm::new(
                AlarmKind::UnavailableData,
                "some data is on no reachable node; bring back a node that has it".to_owned(),
            )
        });
        let zones = self.zones.filter(|zones| !zones.survives_zone_loss);
        down_nodes
            .chain(missing_copies)
            .chain(unavailable)
            .chain(zones.map(|zones| Alarm::new(AlarmKind::ZoneDependence, zones.to_string())))
    }

    fn iter_stalled_taps(&self) -> impl Iterator<Item = Alarm> {
        let newest_watermark_ms = self.engine.taps.iter().map(|tap| tap.watermark_ms).max().unwrap_or(0);
        self.engine.taps.iter().filter_map(move |tap| {
            let awaited_from_ms = tap.awaited_from_ms?;
            let cause = if tap.watermark_ms == 0 {
                (awaited_from_ms < newest_watermark_ms).then(|| "it has sent nothing".to_owned())?
            } else {
                let duration_ms = tap
                    .unchanged_for_ms
                    .filter(|&duration_ms| duration_ms >= STALL_TIMEOUT_MS && awaited_from_ms <= newest_watermark_ms)?;
                format!(
                    "its watermark has been at {} for {} min",
                    format_time(tap.watermark_ms),
                    duration_ms / 60_000
                )
            };
            let cause = format!("{cause}, and reports wait for it; start it, or use `splitpath taps retire`");
            Some(Alarm::for_tap(AlarmKind::StalledTap, &tap.name, &cause))
        })
    }

    fn iter_unproven_input(&self) -> impl Iterator<Item = Alarm> {
        self.engine.taps.iter().flat_map(|tap| {
            let ongoing = tap.unproven.iter().filter(|input| input.is_ongoing());
            ongoing.map(|input| {
                let kind = if input.is_silence() {
                    AlarmKind::QuietExporter
                } else {
                    AlarmKind::AmbiguousInput
                };
                Alarm::for_tap(kind, &tap.name, &input.to_string())
            })
        })
    }

    fn iter_expiring_certificates(&self, now_ms: u64) -> impl Iterator<Item = Alarm> {
        let kind = AlarmKind::ExpiringCertificate;
        let describe_expiry = move |expiry_ms: u64| {
            let hint = "replace its file with one from `splitpath credential issue`";
            (expiry_ms < now_ms + EXPIRY_WARNING_MS)
                .then(|| format!("its certificate expires at {}; {hint}", format_time(expiry_ms)))
        };
        let nodes = self.certificates.nodes.iter().filter_map(move |(name, &expiry_ms)| {
            Some(Alarm {
                node: Some(name.clone()),
                ..Alarm::new(kind, format!("node {name:?}: {}", describe_expiry(expiry_ms)?))
            })
        });
        let taps = self.certificates.taps.iter();
        nodes.chain(
            taps.filter_map(move |(name, &expiry_ms)| Some(Alarm::for_tap(kind, name, &describe_expiry(expiry_ms)?))),
        )
    }

    fn iter_fencing_taps(&self, now_ms: u64) -> impl Iterator<Item = Alarm> {
        let cause = "several processes keep replacing each other, and can lose input; stop all but one, or start them with --standby";
        let taps = self
            .state
            .streams
            .taps
            .values()
            .filter(move |tap| tap.count_recent_fences(now_ms) >= 2);
        taps.map(|tap| Alarm::for_tap(AlarmKind::FencingTaps, &tap.name, cause))
    }
}

fn find_utilization_alarm(link: &ProvisionalLink) -> Option<Alarm> {
    let rate = link.rate.as_ref()?;
    let percent = (rate.utilization_percent).filter(|&percent| percent >= HIGH_UTILIZATION_PERCENT)?;
    let cause = format!(
        "the link used {percent:.0}% of its capacity of {} in the minute from {}; move traffic, or correct the capacity \
         with `splitpath links set-capacity`",
        format_rate(link.capacity_bits_per_second?.into()),
        rate.time
    );
    Some(Alarm::for_tap(AlarmKind::HighUtilization, &link.link, &cause))
}

fn iter_input_alarms(report: &DiagnosticsReport) -> impl Iterator<Item = Alarm> {
    let is_active = report.is_running && matches!(report.role, ProcessRole::Writer(_));
    let quiet_exporters = report.diagnostics.exporters.iter().filter_map(|exporter| {
        let minutes = exporter
            .quiet_seconds
            .filter(|&seconds| seconds >= QUIET_TIMEOUT_SECONDS)?
            / 60;
        let cause = format!(
            "exporter {:?} has sent nothing for {minutes} min; check it and the network path",
            exporter.exporter
        );
        Some((AlarmKind::QuietExporter, cause))
    });
    (report.diagnostics.alarms.iter().cloned().chain(quiet_exporters))
        .filter(move |(kind, _)| is_active || !matches!(kind, AlarmKind::QuietExporter | AlarmKind::SilentLink))
        .map(|(kind, cause)| Alarm::for_tap(kind, &report.tap, &cause))
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_record::{ExporterActivity, TapDiagnostics};
    use splitpath_state::streams::StreamKind;

    #[test]
    fn only_a_running_tap_has_quiet_exporters() {
        let create_exporter = |seconds: u64| ExporterActivity {
            exporter: format!("quiet-{seconds}"),
            quiet_seconds: Some(seconds),
            ..Default::default()
        };
        let diagnostics = TapDiagnostics {
            exporters: [299, 300].map(create_exporter).into(),
            ..Default::default()
        };
        let report = DiagnosticsReport {
            tap: "east".into(),
            role: ProcessRole::Writer(StreamKind::Live),
            is_running: true,
            diagnostics,
        };
        let alarms: Vec<_> = iter_input_alarms(&report)
            .map(|alarm| (alarm.kind, alarm.message.contains("quiet-300")))
            .collect();
        assert_eq!(alarms, [(AlarmKind::QuietExporter, true)]);
        assert_eq!(
            iter_input_alarms(&DiagnosticsReport {
                is_running: false,
                ..report
            })
            .count(),
            0
        );
    }
}
