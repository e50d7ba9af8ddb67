//! Divides past event time into steps, with the input that a correction removes and adds kept apart.

use crate::catalog::SliceCatalog;
use crate::services::Services;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use splitpath_record::time::HOUR_MS;
use splitpath_record::{NodeId, SequenceSet, StreamId};
use splitpath_state::ClusterState;
use splitpath_state::processing::{
    BlockSelection, BlockStatuses, Correction, LabelPolicy, PolicySchedule, StreamPosition, StreamRead,
    get_closed_until_ms,
};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

/// A step ends where an hour closes once it has `step_bytes` divided by this. Sparse hours would take too many steps.
const MIN_HOURLY_STEP_DIVISOR: u64 = 64;

/// Event time in which the policies and the statuses of a batch's blocks are constant.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CorrectionStep {
    pub time_ms: Range<u64>,
    /// Without and with the correction.
    pub policies: [LabelPolicy; 2],
    pub unchanged: Vec<StreamRead>,
    /// What the correction removes, and what it adds.
    pub changed: [Vec<StreamRead>; 2],
    /// The share of the divided input up to the end of this step.
    pub completed_fraction: f64,
    /// The stored size of each stream's blocks.
    #[serde(skip)]
    pub sizes_bytes: BTreeMap<StreamId, u64>,
}

/// The log as one stage sees it.
#[derive(Clone, Copy)]
pub(crate) struct StageLog<'a> {
    pub services: &'a Services,
    pub state: &'a ClusterState,
    pub correction: &'a Correction,
    pub batch_counts: &'a BTreeMap<StreamId, u64>,
    pub holders: &'a BTreeMap<StreamId, NodeId>,
}

impl StageLog<'_> {
    fn get_holder(&self, stream: StreamId) -> NodeId {
        self.holders.get(&stream).copied().unwrap_or_default()
    }

    /// Returns the policies without and with the correction.
    async fn load_policies(&self) -> [PolicySchedule; 2] {
        let rules = &self.state.processing.rules;
        if self.correction.is_expired() {
            let policies = self.services.load_full_policies(self.state).await;
            return [policies.clone(), policies];
        }
        [
            rules.applied.clone(),
            self.correction
                .get_new_policies(&rules.applied)
                .unwrap_or_else(|| rules.applied.clone()),
        ]
    }

    /// Returns the batches of `stream` that can have blocks, or with `is_changes_only` changed ones, from `start_ms` on.
    fn select_batches(&self, stream: StreamId, start_ms: u64, is_changes_only: bool) -> SequenceSet {
        let processing = &self.state.processing;
        if is_changes_only || self.correction.is_expired() {
            let changed = processing
                .list_changed_blocks(self.correction)
                .into_iter()
                .filter(|blocks| blocks.stream == stream);
            return changed.flat_map(|blocks| blocks.sequences.ranges().to_vec()).collect();
        }
        processing
            .live
            .find_restart_checkpoint(start_ms)
            .1
            .get_needed_sequences(stream)
    }
}

pub(crate) struct StepDivider<'a> {
    log: StageLog<'a>,
    catalog: SliceCatalog,
    policies: [PolicySchedule; 2],
    remaining_ms: Range<u64>,
    total_bytes: u64,
}

impl<'a> StepDivider<'a> {
    pub async fn load(log: StageLog<'a>, time_ms: Range<u64>, is_changes_only: bool) -> Self {
        let position = log.batch_counts.iter().map(|(&stream, &batch_count)| {
            let remaining = log
                .select_batches(stream, time_ms.start, is_changes_only)
                .take_before(batch_count);
            (
                stream,
                StreamPosition {
                    batch_count,
                    remaining,
                    consumed_bytes: 0,
                },
            )
        });
        let catalog = SliceCatalog::new(time_ms.start, position.collect());
        let selections = catalog.get_position().iter().map(|(&stream, position)| BlockSelection {
            stream,
            sequences: position.remaining.clone(),
            time_ms: time_ms.clone(),
        });
        let selections = selections.collect();
        let mut divider = Self {
            log,
            catalog,
            policies: log.load_policies().await,
            remaining_ms: time_ms,
            total_bytes: 0,
        };
        divider.load_indexes(selections).await;
        Self {
            total_bytes: divider.catalog.count_bytes(),
            ..divider
        }
    }

    async fn load_indexes(&mut self, mut selections: Vec<BlockSelection>) {
        let log = self.log;
        let bucketed_from_ms = self.catalog.get_bucketed_from_ms();
        selections.retain_mut(|selection| {
            selection.time_ms.end = selection.time_ms.end.min(self.remaining_ms.end);
            !selection.time_ms.is_empty()
        });
        let indexes = selections.into_iter().map(|selection| async move {
            let stream = selection.stream;
            (
                stream,
                log.services
                    .fetch_slice_index(selection, log.get_holder(stream), bucketed_from_ms)
                    .await,
            )
        });
        for (stream, index) in join_all(indexes).await {
            self.catalog.add_remaining_batches(stream, index);
        }
    }

    /// Returns a step with about `step_bytes` of input, unless the time is used up.
    pub async fn plan_next_step(&mut self, step_bytes: u64) -> Option<CorrectionStep> {
        let Range { start, end } = Some(self.remaining_ms.clone()).filter(|time_ms| !time_ms.is_empty())?;
        while let Some(selections) = self.catalog.take_first_bucket(end) {
            self.load_indexes(selections).await;
        }
        let processing = &self.log.state.processing;
        let policy_ends_ms = self.policies.iter().map(|schedule| schedule.get_period_end_ms(start));
        let limit_ms = policy_ends_ms.fold(end.min(processing.get_status_end_ms(start)), u64::min);
        // The totals of a step are in memory, and a few records can have cells in many hours.
        let settings = &self.log.state.settings.join;
        let get_close_ms = |slice_ms| get_closed_until_ms(slice_ms, settings) + HOUR_MS + settings.get_lookahead_ms();
        let min_bytes = self.log.services.config.step_bytes / MIN_HOURLY_STEP_DIVISOR;
        let limit_ms = limit_ms.min(
            self.catalog
                .find_slice_at_size(min_bytes)
                .map_or(u64::MAX, get_close_ms),
        );
        let content = self.catalog.take_step(limit_ms, step_bytes);
        self.remaining_ms.start = content.end_ms;
        let mut step = CorrectionStep {
            time_ms: start..content.end_ms,
            policies: self.policies.each_ref().map(|schedule| schedule.get_policy(start)),
            completed_fraction: 1.0 - self.catalog.count_bytes() as f64 / self.total_bytes.max(1) as f64,
            ..CorrectionStep::default()
        };
        for (stream, sequences, size_bytes) in content.streams {
            let [old, new] =
                BlockStatuses::new(processing, Some(self.log.correction), stream, sequences).select_joined(start);
            let read = StreamRead {
                stream,
                sequences: SequenceSet::default(),
                holder: self.log.get_holder(stream),
                other_zone_holder: None,
                moved: None,
            };
            for &attribution in BTreeSet::from_iter(old.keys().chain(new.keys())) {
                let [old, new] = [&old, &new].map(|joined| joined.get(&attribution).cloned().unwrap_or_default());
                let sets = [old.difference(&new), new.difference(&old), old.intersection(&new)];
                for (reads, sequences) in step.changed.iter_mut().chain([&mut step.unchanged]).zip(sets) {
                    reads.extend((!sequences.is_empty()).then(|| read.select_batches(attribution, sequences)));
                }
            }
            step.sizes_bytes.insert(stream, size_bytes);
        }
        Some(step)
    }
}
