//! Finds the published time whose versions lack saved records, or a confirmed withdrawal or move.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use splitpath_record::time::INTERVAL_MS;
use splitpath_record::{SequenceSet, StreamId, TapId};
use splitpath_report::range::PendingTimes;
use splitpath_runtime::define_rpc;
use splitpath_state::ClusterState;

use crate::Archive;

/// The planner normally reads the batches of a finished command within milliseconds.
const PLAN_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks the leader to respond once a plan has each saved batch of a running tap that can change published time. Requires
/// cluster version 6.
#[derive(Serialize, Deserialize)]
pub struct PlanLateBatches;

define_rpc!(PlanLateBatches => (), method = 1077, lane = Bulk, access = Read);

impl Archive {
    /// Makes the control state show the late records that running taps have saved so far. Otherwise, that takes until the
    /// nodes' next reports.
    pub async fn plan_late_batches(&self, timeout: Duration) -> Result<()> {
        let state = self.control.fetch_state().await?;
        if state.cluster_version < 6 || state.streams.streams.values().all(|stream| stream.has_known_end()) {
            return Ok(());
        }
        let leader = *self.control.subscribe_leader().borrow();
        let address = leader.and_then(|leader| state.membership.get_address(leader));
        let call = (self.environment).call(address.context("the cluster has no leader")?, &PlanLateBatches, timeout);
        call.await
            .context("cannot confirm that no saved late record awaits its correction")?;
        Ok(())
    }

    /// Like [`plan_late_batches`](Self::plan_late_batches), for a result that is not stored. It waits at most `PLAN_TIMEOUT`.
    pub async fn try_plan_late_batches(&self) {
        if let Err(error) = self.plan_late_batches(PLAN_TIMEOUT).await {
            tracing::debug!("{error:#}");
        }
    }

    /// Like [`synchronize_catalog`](Self::synchronize_catalog), but first waits up to `PLAN_TIMEOUT` for a plan of the
    /// finished commands' batches. Only a plan shows which published time they change.
    pub async fn synchronize_pending_changes(&self) -> Result<Arc<ClusterState>> {
        let state = self.synchronize_catalog().await?;
        let awaited = Vec::from_iter(iter_unplanned_streams(&state).map(|(stream, count, _)| (stream, count)));
        if awaited.is_empty() {
            return Ok(state);
        }
        let mut states = self.control.subscribe();
        let plan = states.wait_for(|state| {
            (awaited.iter()).all(|&(stream, count)| state.processing.get_planned_batch_count(stream) >= count)
        });
        // After a timeout, all time of those streams is pending.
        drop(tokio::time::timeout(PLAN_TIMEOUT, plan).await);
        self.synchronize_catalog().await
    }
}

/// Returns the ended streams with published time whose last batches no plan has, with their batch count and time.
fn iter_unplanned_streams(state: &ClusterState) -> impl Iterator<Item = (StreamId, u64, Range<u64>)> {
    state.streams.streams.iter().filter_map(|(&id, stream)| {
        let prefix = &stream.saved_prefix;
        let time_ms = prefix.totals.time_ms.start..prefix.totals.time_ms.end.min(state.archive.published_until_ms);
        (stream.has_known_end()
            && !time_ms.is_empty()
            && state.processing.get_planned_batch_count(id) < prefix.batch_count)
            .then_some((id, prefix.batch_count, time_ms))
    })
}

/// Returns the intervals in `range_ms` that a correction has still to change.
pub fn find_pending_times(state: &ClusterState, range_ms: Range<u64>) -> PendingTimes {
    let processing = &state.processing;
    let entries = &processing.withdrawals.entries;
    let mut changes = Vec::<(TapId, Range<u64>)>::new();
    for late in processing.list_uncounted_blocks() {
        let tap = late.blocks.stream.tap;
        changes.extend((late.get_occupied_ms().ranges().iter()).map(|time_ms| (tap, time_ms.clone())));
    }
    changes.extend(iter_unplanned_streams(state).map(|(stream, _, time_ms)| (stream.tap, time_ms)));
    let losses = processing.losses.list_unpublished().iter();
    changes.extend(losses.flat_map(|loss| loss.taps.iter().map(|&tap| (tap, loss.time_ms.clone()))));

    let range_ms = SequenceSet::from(range_ms);
    let mut times = PendingTimes::new();
    let add_time = |times: &mut PendingTimes, tap, time_ms: SequenceSet| {
        let added_ms = time_ms.align_ranges(INTERVAL_MS).intersection(&range_ms);
        if !added_ms.is_empty() {
            let pending_ms = times.entry(tap).or_default();
            *pending_ms = pending_ms.union(&added_ms);
        }
    };
    for (tap, time_ms) in changes {
        add_time(&mut times, tap, time_ms.into());
    }
    // Oldest first, so that pending records follow each later move.
    for entry in entries {
        let source = entry.request.tap;
        add_time(&mut times, source, entry.pending_ms.clone().into());
        if entry.is_mask_pending {
            add_time(&mut times, source, entry.get_mask_ms().into());
        }
        if let (Some(destination), Some(pending_ms)) = (entry.destination, times.get(&source)) {
            let moved_ms = pending_ms.intersection(&entry.request.time_ms.clone().into());
            add_time(&mut times, destination.tap, moved_ms);
        }
    }
    times
}
