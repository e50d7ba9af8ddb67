//! Computes the status on the leader.

use super::Coordinator;
use super::corrections::describe_correction;
use super::planner::has_batches_beyond;
use crate::status::{EngineStatus, GetStatus, STATUS_TIMEOUT, TapProgress};
use anyhow::{Context, Result};
use splitpath_state::ClusterState;
use splitpath_state::processing::{
    TrackState, find_hour_awaiting_withdrawal, get_closed_until_ms, list_stale_policies,
};

use splitpath_join::ClockOffset;
use splitpath_record::time::{HOUR_MS, format_time};
use std::sync::Arc;

const MAX_NAMED_TAP_COUNT: usize = 5;

impl Coordinator {
    pub(super) async fn serve_status(self: Arc<Self>, request: GetStatus) -> Result<EngineStatus> {
        let control = &self.services.control;
        if control.is_leader() {
            control.fetch_state().await?;
            return Ok(self.compute_status());
        }
        let leader = *control.subscribe_leader().borrow();
        let leader = leader
            .filter(|_| !request.is_forwarded)
            .context("the cluster has no leader")?;
        Ok(self
            .services
            .call_node(leader, &GetStatus { is_forwarded: true }, STATUS_TIMEOUT)
            .await?
            .0)
    }

    fn compute_status(&self) -> EngineStatus {
        let (state, saved) = self.get_saved_input();
        let live = &state.processing.live;
        let inventories = self.inventories.borrow();
        let offsets = self.get_clock_offsets();
        let proofs = self.proofs.summary.borrow();
        let taps = state.streams.taps.iter().map(|(tap_id, tap)| TapProgress {
            name: tap.name.clone(),
            watermark_ms: saved.watermarks_ms[tap_id],
            source_quality: inventories.get_source_quality(&state, *tap_id),
            awaited_from_ms: tap.get_awaited_from_ms(saved.watermarks_ms[tap_id]),
            clock_offset_ms: offsets
                .iter()
                .find(|offset| offset.tap == *tap_id)
                .map(|offset| offset.offset_ms),
            unproven: (proofs.links.get(tap_id)).map_or_else(Vec::new, |link| link.explanations.clone()),
            has_undeclared_stream: (proofs.links.get(tap_id)).is_some_and(|link| link.has_undeclared_stream),
            last_change: tap.changes.last().map(ToString::to_string),
            unchanged_for_ms: inventories
                .advances
                .get(tap_id)
                .map(|(_, advanced_at)| advanced_at.elapsed().as_millis() as u64),
        });
        let alarms = state.membership.list_up_members().flat_map(|(node, member)| {
            let alarms = inventories
                .reports
                .get(&node)
                .into_iter()
                .flat_map(|report| &report.alarms);
            alarms.map(|alarm| format!("{}: {alarm}", member.name))
        });
        let correction = state
            .processing
            .corrections
            .first()
            .map(|correction| describe_correction(&state, correction, &inventories, self.get_cluster_time_ms()));
        let ready_until_ms = saved.ready_until_ms.max(live.ready_until_ms);
        let taps: Vec<_> = taps.collect();
        let counter_status = self.counter_status.lock();
        EngineStatus {
            counter_findings: counter_status.list_findings(),
            ready_until_ms,
            processed_until_ms: live.summed_until_ms,
            pending_bytes: live.spans.iter().map(|span| span.size_bytes).sum(),
            published_until_ms: state.archive.published_until_ms,
            is_caught_up: state.archive.published_until_ms >= get_closed_until_ms(ready_until_ms, &state.settings.join)
                && !has_pending_changes(&state)
                && correction.is_none()
                && proofs.is_caught_up(&state)
                && counter_status.is_caught_up(&state)
                && !has_batches_beyond(&state, |stream| live.get_batch_count(stream)),
            waiting_for: describe_wait(&state, ready_until_ms, &taps),
            alarms: alarms
                .chain(offsets.iter().filter_map(|offset| describe_clock_alarm(&state, offset)))
                .chain(inventories.busy_history.list_alarms(&state.membership))
                .chain(list_warnings(&state))
                .collect(),
            retained_from_ms: state.processing.get_joinable_from_ms(),

            rules: state.processing.rules.schedule.clone().into_iter().collect(),
            correction,
            taps,
        }
    }
}

/// Whether a change of the input or the rules has not reached the published hours yet.
fn has_pending_changes(state: &ClusterState) -> bool {
    let processing = &state.processing;
    processing.get_track_state() == TrackState::Replaying
        || !processing.late_blocks.is_empty()
        || !list_stale_policies(state).is_empty()
        || processing
            .withdrawals
            .entries
            .iter()
            .any(|entry| entry.is_mask_pending || !entry.pending_ms.is_empty())
        || !processing.losses.list_unpublished().is_empty()
}

fn list_warnings(state: &ClusterState) -> impl Iterator<Item = String> {
    let live = &state.processing.live;
    let (floor_ms, _) = live.get_floor();
    let retention = (floor_ms > get_closed_until_ms(live.ready_until_ms, &state.settings.join) + state.settings.join.get_lookahead_ms()).then(|| {
format!("the disk budget or retention period holds less than the open hour: late records before {} cannot be joined", format_time(floor_ms))
});
    let mut stale_starts_ms = list_stale_policies(state).into_iter().map(|(time_ms, _)| time_ms.start);
    let shed_from_ms = stale_starts_ms.find(|&time_ms| state.processing.rules.applied.get_policy(time_ms).is_shed);
    let overload = shed_from_ms.map(|from_ms| {
        format!(
            "classification was shed from {} on; a correction restores the labels when CPU is free",
            format_time(from_ms)
        )
    });
    retention.into_iter().chain(overload).chain(state.find_size_alarm())
}

fn describe_clock_alarm(state: &ClusterState, offset: &ClockOffset) -> Option<String> {
    let tap = state
        .streams
        .taps
        .get(&offset.tap)
        .filter(|_| offset.exceeds_warning_threshold(&state.settings.join))?;
    Some(format!(
        "the clock of tap {:?} is {:+} ms from the other taps'; halves more than {} ms apart are not joined",
        tap.name, offset.offset_ms, state.settings.join.join_window_ms
    ))
}

fn describe_wait(state: &ClusterState, ready_until_ms: u64, taps: &[TapProgress]) -> String {
    let live = &state.processing.live;
    let settings = &state.settings.join;
    let closed_until_ms = get_closed_until_ms(ready_until_ms, settings);
    if taps.is_empty() {
        "a tap to be registered".to_owned()
    } else if ready_until_ms == 0 {
        format!("the first watermark of {}", describe_taps_before(taps, 1))
    } else if closed_until_ms <= state.archive.published_until_ms {
        let required_ms = closed_until_ms + HOUR_MS + settings.get_lookahead_ms();
        format!(
            "watermark {} from {}",
            format_time(required_ms),
            describe_taps_before(taps, required_ms)
        )
    } else if state
        .processing
        .find_withheld_hour()
        .is_some_and(|hour_ms| hour_ms < get_closed_until_ms(live.summed_until_ms, settings))
    {
        "late records to be joined".to_owned()
    } else if find_hour_awaiting_withdrawal(state).is_some_and(|hour_ms| hour_ms < closed_until_ms) {
        "withdrawn records to be removed".to_owned()
    } else if let Some(span) = live.spans.front().filter(|span| !span.totals.is_complete()) {
        let members = span
            .totals
            .pending
            .keys()
            .filter_map(|node| state.membership.members.get(node));
        let names: Vec<_> = members.map(|member| member.name.as_str()).collect();
        format!(
            "the totals up to {} from {}",
            format_time(span.time_ms.end),
            names.join(", ")
        )
    } else {
        format!(
            "the coordinator to plan, sum and publish the hours before {}",
            format_time(closed_until_ms)
        )
    }
}

/// Names the taps whose watermark is below `required_ms`, slowest first.
fn describe_taps_before(taps: &[TapProgress], required_ms: u64) -> String {
    let mut taps: Vec<_> = taps
        .iter()
        .filter(|tap| tap.awaited_from_ms.is_some_and(|time_ms| time_ms < required_ms))
        .collect();
    taps.sort_by_key(|tap| tap.watermark_ms);
    let describe_tap = |tap: &&TapProgress| match tap.unchanged_for_ms.filter(|_| tap.watermark_ms > 0) {
        Some(duration_ms) => {
            format!(
                "{} (at {} for {} s)",
                tap.name,
                format_time(tap.watermark_ms),
                duration_ms / 1000
            )
        }
        None => tap.name.clone(),
    };
    let mut descriptions: Vec<_> = taps.iter().take(MAX_NAMED_TAP_COUNT).map(describe_tap).collect();
    if taps.len() > MAX_NAMED_TAP_COUNT {
        descriptions.push(format!("{} more taps", taps.len() - MAX_NAMED_TAP_COUNT));
    }
    descriptions.join(", ")
}
