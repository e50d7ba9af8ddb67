//! Answers a provisional query on the leader, which knows the saved prefixes. It commits nothing.

use super::Coordinator;
use super::inventories::SavedInput;
use crate::provisional::GetProvisionalTraffic;
use anyhow::{Context, Result};
use bytes::Bytes;
use futures::future::{join, join_all};
use splitpath_control::{ControlClient, DiagnosticsReport, ProcessRole};
use splitpath_record::{AlarmKind, LinkSettings, TapId};
use splitpath_report::provisional::{LinkCounters, LinkState, MinuteSeries, ProvisionalPlan, add_direction_bytes};
use splitpath_report::range::QueryError;
use splitpath_runtime::WorkClass;
use splitpath_state::streams::StreamKind;
use splitpath_state::{ClusterState, Member};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;
use tokio::time::{Instant, timeout_at};

type Response = (Result<(), QueryError>, Vec<Bytes>);

impl Coordinator {
    pub(super) async fn serve_provisional_traffic(self: Arc<Self>, request: GetProvisionalTraffic) -> Result<Response> {
        let control = &self.services.control;
        if control.is_leader() {
            return match self.clone().compute_provisional_traffic(request).await {
                Ok(body) => Ok((Ok(()), vec![body])),
                Err(error) => Ok((Err(error.downcast()?), Vec::new())),
            };
        }
        let leader = *control.subscribe_leader().borrow();
        let leader = (leader.filter(|_| !request.is_forwarded)).context("the cluster has no leader")?;
        let request = GetProvisionalTraffic {
            is_forwarded: true,
            ..request
        };
        let (result, body) = self.services.call_node(leader, &request, request.get_timeout()).await?;
        Ok((result, vec![body]))
    }

    async fn compute_provisional_traffic(self: Arc<Self>, request: GetProvisionalTraffic) -> Result<Bytes> {
        let deadline = Instant::now() + request.read_timeout;
        let archive = &self.services.archive;
        let settings = archive.get_links(&*archive.synchronize_catalog().await?);
        let diagnostics = self.fetch_diagnostics().await?;
        if self.lacks_reports() {
            self.refresh_reports().await;
        }
        let (state, saved) = self.get_saved_input();
        let plan = (request.options).create_plan(self.get_cluster_time_ms(), state.processing.live.get_floor().0)?;
        let taps = select_taps(&state, &settings, &plan)?;
        let read_labels = async {
            match plan.options.needs_labels() {
                true => timeout_at(deadline, self.read_labels(&state, plan.range.time_ms.clone())).await?,
                false => Ok(Vec::new()),
            }
        };
        let read_minutes = self.read_link_minutes(&state, &saved, &taps, plan.get_counted_ms(), deadline);
        let (mut minutes, joined) = join(read_minutes, read_labels).await;
        let mut notes = Vec::new();
        let joined = joined.unwrap_or_else(|error| {
            notes.push(format!(
                "All bytes are pending, since their labels could not be read: {error:#}."
            ));
            Vec::new()
        });
        let describe_link = |tap_id: TapId| {
            let tap = &state.streams.taps[&tap_id];
            let minutes = minutes.remove(&tap_id);
            let is_active = (tap.get_awaited_from_ms(plan.range.time_ms.start))
                .is_some_and(|from_ms| from_ms < plan.range.time_ms.end);
            let capacities = settings.capacities.get(&tap.name);
            (is_active || minutes.as_ref().is_none_or(|minutes| !minutes.is_empty())).then(|| LinkCounters {
                tap: tap_id,
                name: tap.name.clone(),
                state: find_link_state(&state, tap_id, &diagnostics, &settings, plan.now_ms),
                watermark_ms: saved.watermarks_ms[&tap_id],
                capacity_bits_per_second: capacities.and_then(|timeline| timeline.get_value(plan.now_ms).copied()),
                minutes,
            })
        };
        let links = Vec::from_iter(taps.into_iter().filter_map(describe_link));
        let encode_report = move || Ok(postcard::to_vec(&plan.build_report(&links, &joined, notes)?)?.into());
        (self.services.environment)
            .run_blocking(WorkClass::Query, encode_report)
            .await
    }

    /// Whether this leader is too new to know every saved prefix.
    fn lacks_reports(&self) -> bool {
        let state = self.services.control.get_state();
        let inventories = self.inventories.borrow();
        (state.membership.select_nodes(Member::serves_data)).any(|node| !inventories.reports.contains_key(&node))
    }

    /// Returns the report of each running live tap, by its link.
    async fn fetch_diagnostics(&self) -> Result<BTreeMap<String, DiagnosticsReport>> {
        let state = self.services.control.get_state();
        let member = state.membership.members.get(&self.services.control.node_id());
        let addresses = Vec::from_iter(member.map(|member| member.address.clone()));
        let client = ControlClient::new(self.services.environment.clone(), addresses);
        let reports = client.fetch_diagnostics().await?.into_iter();
        let running =
            reports.filter(|report| report.is_running && report.role == ProcessRole::Writer(StreamKind::Live));
        Ok(running.map(|report| (report.tap.clone(), report)).collect())
    }

    /// Has no entry for those of `taps` that have a stream which could not be read before `deadline`.
    async fn read_link_minutes(
        self: &Arc<Self>,
        state: &Arc<ClusterState>,
        saved: &SavedInput,
        taps: &BTreeSet<TapId>,
        time_ms: Range<u64>,
        deadline: Instant,
    ) -> BTreeMap<TapId, MinuteSeries> {
        (self.minute_cache.lock()).retain(|stream, _| saved.batch_counts.contains_key(stream));
        let withdrawals = &state.processing.withdrawals;
        let list_sources = |&tap| {
            let moves = withdrawals.list_incoming_moves(tap).into_iter();
            (tap, Vec::from_iter(moves.map(|entry| entry.request.tap).chain([tap])))
        };
        let sources_by_tap = BTreeMap::from_iter(taps.iter().map(list_sources));
        let sources = BTreeSet::from_iter(sources_by_tap.values().flatten());
        let streams = (saved.batch_counts.iter()).filter(|(stream, _)| sources.contains(&stream.tap));
        let reads = streams.map(|(&stream, &batch_count)| {
            let read = (self.clone()).read_stream_minutes(state.clone(), (stream, batch_count), time_ms.clone());
            async move { (stream, timeout_at(deadline, read).await) }
        });
        let mut links = BTreeMap::from_iter(taps.iter().map(|&tap| (tap, MinuteSeries::new())));
        for (stream, result) in join_all(Vec::from_iter(reads)).await {
            let Ok(Ok(minutes)) = result else {
                links.retain(|tap, _| !sources_by_tap[tap].contains(&stream.tap));
                continue;
            };
            for (tap, minute_ms, bytes) in minutes {
                if let Some(series) = links.get_mut(&tap) {
                    add_direction_bytes(series.entry(minute_ms).or_default(), bytes);
                }
            }
        }
        links
    }
}

/// A group stands for its members at the end of the range.
fn select_taps(state: &ClusterState, settings: &LinkSettings, plan: &ProvisionalPlan) -> Result<BTreeSet<TapId>> {
    let streams = &state.streams;
    let Some(name) = &plan.options.link else {
        return Ok(streams.taps.keys().copied().collect());
    };
    if let Some(group) = settings.groups.get(name) {
        let members = group.get_value(plan.range.time_ms.end - 1).into_iter().flatten();
        return Ok(members.filter_map(|member| streams.find_tap(member)).collect());
    }
    let tap =
        (streams.find_tap(name)).ok_or_else(|| QueryError(format!("{name:?} is neither a link nor a group of links")));
    Ok([tap?].into())
}

fn find_link_state(
    state: &ClusterState,
    tap: TapId,
    diagnostics: &BTreeMap<String, DiagnosticsReport>,
    settings: &LinkSettings,
    now_ms: u64,
) -> LinkState {
    let name = &state.streams.taps[&tap].name;
    let Some(report) = diagnostics.get(name) else {
        let mut kinds = state.streams.list_streams(tap).map(|(_, stream)| stream.kind);
        return match kinds.rfind(|kind| *kind != StreamKind::Supplement) {
            Some(StreamKind::Finite) => LinkState::Files,
            _ => LinkState::Stopped,
        };
    };
    let is_silent = (report.diagnostics.alarms.iter()).any(|(kind, _)| *kind == AlarmKind::SilentLink);
    match settings.outages.get(name).and_then(|outages| outages.get_value(now_ms)) {
        _ if !is_silent => LinkState::Live,
        Some(_) => LinkState::Outage,
        None => LinkState::Silent,
    }
}
