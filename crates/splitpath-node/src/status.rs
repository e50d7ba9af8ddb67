//! The state of a whole cluster, as operators see it.

use crate::alarms::{Alarm, AlarmInput};
use crate::certificates::fetch_certificate_expiries;
use crate::zones::{ZoneStatus, get_zone_status};
use anyhow::Result;
use serde::Serialize;
use splitpath_control::{ControlClient, ControlError, DiagnosticsReport, ProcessRole, QuorumDiagnosis, VoterList};
use splitpath_engine::CorrectionStatus;
use splitpath_planning::billing::ContractedLinksQuery;
use splitpath_proof::UnprovenInput;
use splitpath_record::time::format_time;
use splitpath_record::{ExporterActivity, PartitionSet};
use splitpath_state::ClusterState;
use splitpath_storage::{ReplicationStatus, fetch_replication_status};
use std::collections::BTreeMap;

/// Times are event times in RFC 3339, and `None` until there is one.
#[derive(Debug, Serialize)]
pub struct ClusterStatus {
    pub nodes: Vec<NodeStatus>,
    pub taps: Vec<TapStatus>,
    pub processed_until: Option<String>,
    pub published_until: Option<String>,
    /// The start of the retained log. `None` while nothing has been deleted.
    pub retained_from: Option<String>,
    /// The time before which only the object store has the retained log. `None` if nodes have all of it.
    pub local_from: Option<String>,
    pub correction: Option<CorrectionStatus>,
    /// The rules of the retained log and of the future, oldest first.
    pub rules: Vec<RulePeriod>,
    /// Every closed hour is published with all records of finished taps, and no correction is pending.
    pub is_caught_up: bool,
    /// What the next report waits for.
    pub waiting_for: String,
    pub replication: ReplicationStatus,
    /// `None` if all nodes are in one zone.
    pub zones: Option<ZoneStatus>,
    /// The messages of `conditions`.
    pub alarms: Vec<String>,
    /// What needs an operator's attention, the critical conditions first.
    pub conditions: Vec<Alarm>,
    /// The number of the newest publication.
    pub publication: u64,
    pub links_version: u32,
    /// Grows with each change of a contract or bill.
    pub billing_version: u64,
    /// `splitpath nodes finish-upgrade` raises it.
    pub cluster_version: u8,
}

#[derive(Debug, Serialize)]
pub struct NodeStatus {
    pub name: String,
    pub address: String,
    pub zone: Option<String>,
    pub is_vote_only: bool,
    /// `up`, `flapping`, `draining` or `down`.
    pub state: &'static str,
    /// The node's part in Raft: `leader`, `voter` or `observer`.
    pub role: &'static str,
    pub partitions: usize,
}

#[derive(Debug, Serialize)]
pub struct RulePeriod {
    pub from: Option<String>,
    pub digest: String,
}

#[derive(Debug, Serialize)]
pub struct TapStatus {
    pub name: String,
    pub watermark: Option<String>,
    /// The wall time since the watermark last advanced, or since the last change of leader.
    pub unchanged_seconds: Option<u64>,
    /// The defects of all input that the tap has saved.
    pub source_quality: splitpath_record::SourceQuality,
    /// The operator's latest change, such as "retired at ...".
    pub last_change: Option<String>,
    /// By how much the tap's clock is ahead of the median tap's, estimated from split flows.
    pub clock_offset_ms: Option<i64>,
    pub standby_count: usize,
    /// How much the tap delays its watermark beyond `--max-delay`, because its records are steadily late.
    pub extra_delay_seconds: u64,
    /// What the tap's running or recently finished processes have received.
    pub exporters: Vec<ExporterActivity>,
    /// Why its messages do not prove some intervals complete, the most recent cause first.
    pub unproven: Vec<UnprovenInput>,
    /// A contract bills the link, and no profile lists one of its observation domains.
    pub needs_profile: bool,
}

/// The part of a [`ClusterStatus`] that needs an operator's attention.
#[derive(Debug, Serialize)]
pub struct ClusterProblems<'a> {
    pub conditions: &'a [Alarm],
    /// The causes of partial intervals that have ended, and so raise no alarm, by tap.
    pub unproven: BTreeMap<&'a str, Vec<&'a UnprovenInput>>,
    /// The nodes that own no partitions because they keep going down.
    pub flapping_nodes: Vec<&'a str>,
    /// See [`TapStatus::needs_profile`].
    pub links_without_profile: Vec<&'a str>,
}

impl ClusterStatus {
    pub fn find_problems(&self) -> ClusterProblems<'_> {
        let mut unproven = BTreeMap::<_, Vec<_>>::new();
        for tap in &self.taps {
            for input in tap.unproven.iter().filter(|input| !input.is_ongoing()) {
                unproven.entry(tap.name.as_str()).or_default().push(input);
            }
        }
        let flapping_nodes = self.nodes.iter().filter(|node| node.state == "flapping");
        ClusterProblems {
            conditions: &self.conditions,
            unproven,
            links_without_profile: (self
                .taps
                .iter()
                .filter(|tap| tap.needs_profile)
                .map(|tap| tap.name.as_str()))
            .collect(),
            flapping_nodes: flapping_nodes.map(|node| node.name.as_str()).collect(),
        }
    }
}

pub fn count_standbys(diagnostics: &[DiagnosticsReport], tap: &str) -> usize {
    diagnostics
        .iter()
        .filter(|report| report.tap == tap && matches!(report.role, ProcessRole::Standby { .. }))
        .count()
}

pub async fn fetch_cluster_status(client: &ControlClient) -> Result<ClusterStatus> {
    let (state, voters) = match tokio::try_join!(biased; client.fetch_state(), client.fetch_voters()) {
        Err(ControlError::Unavailable(cause)) => Err(ControlError::Unavailable(format!(
            "{cause}; {}",
            QuorumDiagnosis::fetch(client).await
        )))?,
        result => result?,
    };
    let mut replication = fetch_replication_status(client).await?;
    complete_replication_status(client, &state, &voters, &mut replication).await;
    let mut zones = get_zone_status(&state, &voters, &replication);
    if let Some(zones) = &mut zones {
        zones.traffic = Some(crate::zone_traffic::fetch_zone_traffic(client, &state).await);
    }
    let engine = splitpath_engine::fetch_status(client).await?;
    let diagnostics = client.fetch_diagnostics().await?;
    let input = AlarmInput {
        state: &state,
        engine: &engine,
        replication: &replication,
        diagnostics: &diagnostics,
        certificates: &fetch_certificate_expiries(client, &state).await,
        zones: zones.as_ref(),
    };
    let conditions = input.fetch_alarms(client).await?;
    let format_known_time = |time_ms: u64| (time_ms > 0).then(|| format_time(time_ms));
    let nodes = state.membership.members.iter().map(|(id, member)| NodeStatus {
        name: member.name.clone(),
        address: member.address.clone(),
        zone: Some(member.profile.zone.clone()).filter(|zone| !zone.is_empty()),
        is_vote_only: member.profile.is_vote_only,
        state: match (member.is_up(), member.is_draining) {
            (false, _) => "down",
            (true, true) => "draining",
            (true, false) if member.is_suppressed => "flapping",
            (true, false) => "up",
        },
        role: match voters.voters.contains(id) {
            _ if *id == voters.leader => "leader",
            true => "voter",
            false => "observer",
        },
        partitions: state.membership.assignment.get(id).map_or(0, PartitionSet::len),
    });
    let mut nodes: Vec<_> = nodes.collect();
    nodes.sort_by_cached_key(|node| (node.name.len(), node.name.clone()));
    // An unreadable archive has its own alarm.
    let contracted_links = match state.billing.version > 0 && engine.taps.iter().any(|tap| tap.has_undeclared_stream) {
        true => (splitpath_archive::fetch_result(client, ContractedLinksQuery(engine.published_until_ms)).await)
            .unwrap_or_default(),
        false => Default::default(),
    };
    let taps = engine.taps.into_iter().map(|tap| TapStatus {
        standby_count: count_standbys(&diagnostics, &tap.name),
        extra_delay_seconds: (diagnostics.iter())
            .filter(|report| report.tap == tap.name)
            .fold(0, |seconds, report| {
                report.diagnostics.extra_delay_ms.div_ceil(1000).max(seconds)
            }),
        exporters: (diagnostics.iter())
            .filter(|report| report.tap == tap.name && matches!(report.role, ProcessRole::Writer(_)))
            .flat_map(|report| report.diagnostics.exporters.clone())
            .collect(),
        needs_profile: tap.has_undeclared_stream && contracted_links.contains(&tap.name),
        name: tap.name,
        unproven: tap.unproven,
        source_quality: tap.source_quality,
        last_change: tap.last_change,
        clock_offset_ms: tap.clock_offset_ms,
        watermark: format_known_time(tap.watermark_ms),
        unchanged_seconds: tap.unchanged_for_ms.map(|duration_ms| duration_ms / 1000),
    });
    Ok(ClusterStatus {
        nodes,
        taps: taps.collect(),
        processed_until: format_known_time(engine.processed_until_ms),
        published_until: format_known_time(engine.published_until_ms),
        retained_from: format_known_time(engine.retained_from_ms),
        local_from: (state.processing.local_floor_ms > engine.retained_from_ms)
            .then(|| format_time(state.processing.local_floor_ms)),
        correction: engine.correction,
        rules: engine
            .rules
            .iter()
            .map(|&(from_ms, digest)| RulePeriod {
                from: format_known_time(from_ms),
                digest: digest.to_string(),
            })
            .collect(),
        publication: state.get_publication_number(),
        cluster_version: state.cluster_version,
        billing_version: state.billing.version,
        links_version: state.links.get_version(),
        is_caught_up: engine.is_caught_up,
        waiting_for: engine.waiting_for,
        alarms: conditions.iter().map(|alarm| alarm.message.clone()).collect(),
        conditions,
        replication,
        zones,
    })
}

/// Adds the copies of the archive and of the Raft log to `replication`, which has those of batches and blobs.
pub async fn complete_replication_status(
    client: &ControlClient,
    state: &ClusterState,
    voters: &VoterList,
    replication: &mut ReplicationStatus,
) {
    replication.missing_archive_copy_count = splitpath_archive::count_missing_archive_copies(client, state).await;
    let stalled = voters
        .stalled
        .iter()
        .filter_map(|node| state.membership.members.get(node));
    replication.alarms.extend(stalled.map(|member| {
        format!(
            "node {:?}: it does not store new Raft entries, so its vote does not count; check its disk",
            member.name
        )
    }));
}
