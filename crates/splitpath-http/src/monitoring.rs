//! Liveness, readiness and Prometheus metrics. `docs/operating/monitoring.md` lists them.

use crate::HttpState;
use crate::error::ApiError;
use anyhow::{Context, Result};
use axum::Router;
use axum::extract::State;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use futures::future::OptionFuture;
use prometheus::core::Collector;
use prometheus::{Counter, GaugeVec, Opts, Registry, TEXT_FORMAT, TextEncoder};
use splitpath_archive::{HourQuery, VersionSelection};
use splitpath_engine::EngineStatus;
use splitpath_node::Node;
use splitpath_node::alarms::AlarmInput;
use splitpath_node::certificates::fetch_certificate_expiries;
use splitpath_node::status::{complete_replication_status, count_standbys};
use splitpath_node::zones::get_zone_status;
use splitpath_record::time::HOUR_MS;
use splitpath_record::{AlarmKind, PartitionSet};
use splitpath_report::output::format_variant;
use splitpath_report::provisional::ProvisionalLink;
use splitpath_report::range::{Dimension, RangeParameters, TrafficOptions, TrafficQuery};
use splitpath_runtime::os::list_longest_polls;
use std::time::Duration;
use tokio::time::timeout;

/// A leader that has lost its quorum still answers a scrape with its own metrics.
const CLUSTER_METRICS_TIMEOUT: Duration = Duration::from_secs(4);
/// Rules can have thousands of labels. The series with the most bytes are kept.
const MAX_RATE_SERIES_COUNT: usize = 20_000;

pub(crate) fn build_routes() -> Router<HttpState> {
    Router::new()
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(check_readiness))
        .route("/metrics", get(serve_metrics))
}

/// Whether `node` is a member that has caught up and is in contact with a leader.
async fn is_ready(node: &Node) -> bool {
    let has_leader = node.control.subscribe_leader().borrow().is_some();
    has_leader
        && timeout(Duration::ZERO, node.control.wait_until_ready()).await.is_ok()
        && node.control.has_replaced_lost_voters().await
}

async fn check_readiness(State(state): State<HttpState>) -> Result<&'static str, ApiError> {
    Ok(is_ready(&state.node)
        .await
        .then_some("ok\n")
        .context("the node has not caught up, has no leader, or has yet to replace a lost voter")?)
}

async fn serve_metrics(State(state): State<HttpState>) -> Result<impl IntoResponse, ApiError> {
    let mut metrics = Metrics(Registry::new());
    metrics.add_gauge("ready", "Whether the node is ready", is_ready(&state.node).await.into());
    metrics.add_node_metrics(&state.node);
    if state.node.control.is_leader() {
        metrics.add_replication_metrics(&state.node);
        let add_remaining = async {
            let status = splitpath_engine::fetch_status(&state.client).await?;
            metrics.add_progress_metrics(&status);
            metrics.add_alarm_metrics(&state, &status).await?;
            metrics.add_report_metrics(&state.node).await
        };
        let has_minutes = state.node.control.get_state().cluster_version >= 5;
        let fetch_links = OptionFuture::from(has_minutes.then(|| splitpath_engine::fetch_link_rates(&state.client)));
        let (result, links) = tokio::join!(timeout(CLUSTER_METRICS_TIMEOUT, add_remaining), fetch_links);
        let links_result = links.map_or(Ok(()), |links| links.map(|links| metrics.add_link_metrics(&links)));
        if let Err(error) = result.map_err(Into::into).flatten().and(links_result) {
            tracing::warn!("cannot collect the cluster's metrics: {error:#}");
        }
    }
    let text = TextEncoder
        .encode_to_string(&metrics.0.gather())
        .context("cannot encode the metrics")?;
    Ok(([(CONTENT_TYPE, TEXT_FORMAT)], text))
}

fn convert_to_seconds(time_ms: u64) -> f64 {
    time_ms as f64 / 1000.0
}

/// The samples of one scrape.
struct Metrics(Registry);

impl Metrics {
    fn add_gauge(&mut self, name: &str, help: &str, value: f64) {
        self.add_family(name, help, [], [([], value)]);
    }

    fn add_counter(&mut self, name: &str, help: &str, value: f64) {
        let counter = Counter::new(format!("splitpath_{name}_total"), help).expect("the name is valid");
        counter.inc_by(value);
        self.register_metric(counter);
    }

    fn add_family<'a, const N: usize>(
        &mut self,
        name: &str,
        help: &str,
        label_names: [&'static str; N],
        samples: impl IntoIterator<Item = ([&'a str; N], f64)>,
    ) {
        let family =
            GaugeVec::new(Opts::new(format!("splitpath_{name}"), help), &label_names).expect("the names are valid");
        samples
            .into_iter()
            .for_each(|(label_values, value)| family.with_label_values(&label_values).set(value));
        self.register_metric(family);
    }

    fn register_metric(&mut self, metric: impl Collector + 'static) {
        self.0.register(Box::new(metric)).expect("each metric has its own name");
    }

    fn add_node_metrics(&mut self, node: &Node) {
        let partition_count = node
            .control
            .get_state()
            .membership
            .assignment
            .get(&node.control.node_id())
            .map_or(0, PartitionSet::len);
        self.add_gauge(
            "leader",
            "Whether the node is the Raft leader",
            node.control.is_leader().into(),
        );
        self.add_gauge(
            "owned_partitions",
            "Partitions that the node owns",
            partition_count as f64,
        );
        self.add_family(
            "longest_poll_seconds",
            "Longest time that one task has blocked the thread in the last one to two minutes",
            ["thread"],
            list_longest_polls()
                .into_iter()
                .map(|(thread, duration)| ([thread], duration.as_secs_f64())),
        );
        self.add_gauge(
            "control_state_bytes",
            "Size of the replicated control state",
            node.control.get_state().measure_size_bytes() as f64,
        );
        self.add_gauge(
            "control_state_budget_bytes",
            "Size of the control state beyond which settings cannot change",
            splitpath_runtime::get_limits().max_state_bytes as f64,
        );

        let usage = node.storage.get_disk_usage();
        let counters = node.storage.get_counters();
        let used_bytes = [
            (["log"], usage.log_bytes as f64),
            (["blobs"], usage.blob_bytes as f64),
            (
                ["reserve"],
                (usage.get_committed_bytes() - usage.get_used_bytes()) as f64,
            ),
        ];
        self.add_family(
            "disk_used_bytes",
            "Size of the stored data, and of the reserve for checkpoints",
            ["kind"],
            used_bytes,
        );
        self.add_gauge(
            "disk_capacity_bytes",
            "Space for the stored data",
            usage.capacity_bytes as f64,
        );
        self.add_counter(
            "append_seconds",
            "Time that appends waited for the disk",
            counters.append_duration.as_secs_f64(),
        );
        for (name, help, count) in [
            ("appends", "Appends of taps that the node synced", counters.append_count),
            ("appended_bytes", "Payload of those appends", counters.appended_bytes),
            (
                "cross_zone_append_bytes",
                "Payload that taps of other zones sent",
                counters.cross_zone_append_bytes,
            ),
            (
                "cross_zone_call_bytes",
                "Requests to other zones and their responses",
                node.zone_traffic.get_transferred_bytes(),
            ),
            (
                "refused_writes",
                "Writes refused for lack of space",
                counters.refused_write_count,
            ),
            (
                "disk_errors",
                "Failed disk operations and damaged files",
                counters.disk_error_count + node.archive.get_damaged_file_count(),
            ),
            (
                "repaired_bytes",
                "Data that repair copied to the node",
                counters.repaired_bytes,
            ),
            (
                "scrubbed_bytes",
                "Data that the scrub verified",
                counters.scrubbed_bytes,
            ),
            (
                "scrub_passes",
                "Completed passes of the scrub",
                counters.scrub_pass_count,
            ),
        ] {
            self.add_counter(name, help, count as f64);
        }
    }

    fn add_replication_metrics(&mut self, node: &Node) {
        let membership = &node.control.get_state().membership;
        let members = membership
            .members
            .values()
            .map(|member| ([member.name.as_str()], member.is_up().into()));
        self.add_family(
            "member_up",
            "Whether the leader considers the member up",
            ["node"],
            members,
        );
        self.add_counter(
            "moved_partitions",
            "Changes of a partition's owner",
            membership.moved_partition_count as f64,
        );
        let Some(status) = node.storage.get_replication_status() else {
            return;
        };
        for (name, help, count) in [
            (
                "under_replicated_batches",
                "Batches with fewer than two copies",
                status.under_replicated_batch_count,
            ),
            (
                "under_replicated_blobs",
                "Blobs with fewer than two copies",
                status.under_replicated_blob_count,
            ),
            (
                "unavailable_batches",
                "Batches that no reachable node has",
                status.unavailable_batch_count,
            ),
            (
                "unavailable_blobs",
                "Blobs that no reachable node has",
                status.unavailable_blob_count,
            ),
        ] {
            self.add_gauge(name, help, count as f64);
        }
        let Some(store) = &status.object_store else { return };
        let gap_duration_ms: u64 = store.gaps_ms.iter().map(|gap_ms| gap_ms.end - gap_ms.start).sum();
        for (name, help, value) in [
            (
                "object_store_uploaded_until_seconds",
                "The event time before which the store has the log",
                store.uploaded_until_ms / 1000,
            ),
            (
                "object_store_backlog_batches",
                "Saved batches that are not uploaded",
                store.backlog_batch_count,
            ),
            (
                "object_store_gap_seconds",
                "Retained event time whose log was deleted before its upload",
                gap_duration_ms / 1000,
            ),
            (
                "object_store_errors",
                "Alarms of the store, on all nodes",
                store.error_count as u64,
            ),
        ] {
            self.add_gauge(name, help, value as f64);
        }
    }

    async fn add_alarm_metrics(
        &mut self,
        HttpState { node, client, .. }: &HttpState,
        engine: &EngineStatus,
    ) -> Result<()> {
        let state = node.control.get_state();
        let diagnostics = client.fetch_diagnostics().await?;
        let standbys = engine
            .taps
            .iter()
            .map(|tap| ([tap.name.as_str()], count_standbys(&diagnostics, &tap.name) as f64));
        self.add_family(
            "tap_standbys",
            "Running standby processes of the tap",
            ["tap"],
            standbys,
        );
        // The last repair round, so that a scrape does not wait for an unresponsive node.
        let Some(mut replication) = node.storage.get_replication_status() else {
            return Ok(());
        };
        let voters = client.fetch_voters().await?;
        complete_replication_status(client, &state, &voters, &mut replication).await;
        let zones = get_zone_status(&state, &voters, &replication);
        if let Some(zones) = &zones {
            let help = "Whether the cluster survives the loss of any one zone";
            self.add_gauge("survives_zone_loss", help, zones.survives_zone_loss.into());
        }
        let certificates = fetch_certificate_expiries(client, &state).await;
        let nodes = certificates
            .nodes
            .iter()
            .map(|(name, &expiry_ms)| (["", name], convert_to_seconds(expiry_ms)));
        let taps = certificates
            .taps
            .iter()
            .map(|(name, &expiry_ms)| ([name, ""], convert_to_seconds(expiry_ms)));
        let help = "Expiry of the certificate that the node or connected tap uses";
        self.add_family(
            "certificate_expiry_timestamp_seconds",
            help,
            ["tap", "node"],
            nodes.chain(taps),
        );
        let input = AlarmInput {
            certificates: &certificates,
            state: &state,
            engine,
            replication: &replication,
            diagnostics: &diagnostics,
            zones: zones.as_ref(),
        };
        let alarms = input.fetch_alarms(client).await?;
        let kinds: Vec<_> = AlarmKind::ALL.iter().map(format_variant).collect();
        let active = alarms.iter().map(|alarm| {
            let [tap, node] = [&alarm.tap, &alarm.node].map(|name| name.as_deref().unwrap_or_default());
            ([&kinds[alarm.kind as usize], tap, node], 1.0)
        });
        let samples = kinds.iter().map(|kind| ([kind, "", ""], 0.0)).chain(active);
        self.add_family(
            "alarm",
            "Whether the status lists the condition",
            ["kind", "tap", "node"],
            samples,
        );
        Ok(())
    }

    fn add_progress_metrics(&mut self, status: &EngineStatus) {
        for (name, help, time_ms) in [
            (
                "ready_timestamp_seconds",
                "Event time that all watermarks have reached",
                status.ready_until_ms,
            ),
            (
                "processed_timestamp_seconds",
                "Event time up to which totals are committed",
                status.processed_until_ms,
            ),
            (
                "published_timestamp_seconds",
                "End of the last published hour",
                status.published_until_ms,
            ),
        ] {
            self.add_gauge(name, help, convert_to_seconds(time_ms));
        }
        self.add_gauge(
            "pending_bytes",
            "Stored input that is planned and not committed",
            status.pending_bytes as f64,
        );
        self.add_gauge(
            "correction_running",
            "Whether a correction is running",
            status.correction.is_some().into(),
        );
        self.add_gauge(
            "processing_alarms",
            "Processing alarms in the status",
            status.alarms.len() as f64,
        );

        let taps = || {
            status
                .taps
                .iter()
                .filter(|tap| tap.awaited_from_ms.is_some())
                .map(|tap| (tap.name.as_str(), tap))
        };
        let watermarks = taps().map(|(name, tap)| ([name], convert_to_seconds(tap.watermark_ms)));
        self.add_family(
            "tap_watermark_timestamp_seconds",
            "Saved watermark of the tap",
            ["tap"],
            watermarks,
        );
        let defects = taps().flat_map(|(name, tap)| {
            let counts = [
                ("rejected_record", tap.source_quality.rejected_records),
                ("sequence_gap", tap.source_quality.sequence_gaps),
                ("undecodable_set", tap.source_quality.undecodable_sets),
                ("socket_drop", tap.source_quality.socket_drops),
                ("listening_gap", tap.source_quality.listening_gaps),
                ("lost_message", tap.source_quality.lost_messages),
                ("lost_record", tap.source_quality.lost_records),
                ("impossible_record", tap.source_quality.impossible_records),
            ];
            counts.map(|(kind, count)| ([name, kind], count as f64))
        });
        self.add_family(
            "tap_input_defects",
            "Defects in all input that the tap has saved",
            ["tap", "kind"],
            defects,
        );
        let uncounted = taps().flat_map(|(name, tap)| {
            let quality = &tap.source_quality;
            [
                ("rejected", quality.rejected_bytes),
                ("lost", quality.lost_bytes),
                ("filtered", quality.filtered_bytes),
            ]
            .map(|(kind, byte_count)| ([name, kind], byte_count as f64))
        });
        self.add_family(
            "tap_uncounted_bytes",
            "Known bytes that are in no report row",
            ["tap", "kind"],
            uncounted,
        );
    }

    /// A link whose rate is unknown has no sample, rather than 0.
    fn add_link_metrics(&mut self, links: &[ProvisionalLink]) {
        let iter_rates = || {
            links
                .iter()
                .filter_map(|link| Some((link.link.as_str(), link.rate.as_ref()?)))
        };
        let byte_rates = iter_rates().flat_map(|(link, rate)| {
            [
                ("in", rate.in_bits_per_second),
                ("out", rate.out_bits_per_second),
                ("unknown", rate.unknown_bits_per_second),
            ]
            .map(|(direction, bits_per_second)| ([link, direction], bits_per_second as f64 / 8.0))
        });
        let help = "Provisional rate in the latest exported minute";
        self.add_family("link_bytes_per_second", help, ["link", "direction"], byte_rates);
        let ratios = iter_rates().filter_map(|(link, rate)| Some(([link], rate.utilization_percent? / 100.0)));
        let help = "The rate of the busier direction, divided by the capacity";
        self.add_family("link_utilization_ratio", help, ["link"], ratios);
    }

    async fn add_report_metrics(&mut self, node: &Node) -> Result<()> {
        let Some(time_ms) = node.control.get_state().archive.published_until_ms.checked_sub(1) else {
            return Ok(());
        };
        let page = node
            .archive
            .run_query(HourQuery::for_hour(time_ms, VersionSelection::Latest))
            .await?;
        let taps = || {
            page.reports
                .iter()
                .flat_map(|report| &report.taps)
                .map(|row| (row.tap.as_str(), row))
        };
        let totals = taps().map(|(name, row)| ([name], row.bytes as f64));
        self.add_family("report_bytes", "Traffic of the last published hour", ["tap"], totals);
        let outcomes = taps().flat_map(|(name, row)| {
            let byte_counts = [
                ("matched", row.outcomes.matched_bytes),
                ("split", row.outcomes.split_bytes),
                ("one_sided", row.outcomes.one_sided_bytes),
                ("bypassed", row.outcomes.bypassed_bytes),
                ("shed", row.outcomes.shed_bytes),
            ];
            byte_counts.map(|(outcome, byte_count)| ([name, outcome], byte_count as f64))
        });
        self.add_family(
            "report_outcome_bytes",
            "That traffic by join outcome",
            ["tap", "outcome"],
            outcomes,
        );

        let traffic = node.archive.aggregate_range(TrafficQuery {
            range: RangeParameters::default().with_bounds(time_ms + 1 - HOUR_MS..time_ms + 1),
            options: TrafficOptions {
                group_by: vec![Dimension::Link, Dimension::Direction, Dimension::Label],
                ..TrafficOptions::default()
            },
        });
        let rows = traffic.await?.rows;
        let directions: Vec<_> = rows
            .iter()
            .take(MAX_RATE_SERIES_COUNT)
            .map(|row| format_variant(&row.direction))
            .collect();
        let rates = rows.iter().zip(&directions).map(|(row, direction)| {
            let [link, label] = [&row.link, &row.label].map(|name| name.as_deref().unwrap_or_default());
            ([link, direction.as_str(), label], row.bits_per_second as f64 / 8.0)
        });
        self.add_family(
            "report_bytes_per_second",
            "Mean rate in the last published hour",
            ["link", "direction", "label"],
            rates,
        );
        Ok(())
    }
}
