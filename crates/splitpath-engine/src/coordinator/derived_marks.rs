//! The marks that the coordinator decides, unlike those that taps save. Each version gets them anew.
//!
//! A source of such marks commits its result together with the hours that it makes stale. This module then gives a
//! version to each of those hours in which a mark changes.

use super::Coordinator;
use anyhow::Result;
use splitpath_record::time::HOUR_MS;
use splitpath_record::{SequenceSet, TapId};
use splitpath_report::{HourContent, Interval};
use splitpath_state::processing::{LateBlocks, TrackState};
use splitpath_state::proof::ProofCommand;
use splitpath_state::{ClusterState, Command};
use std::collections::{BTreeMap, BTreeSet};

/// Bounds the size of a publication after a declaration about a long time.
const MAX_PUBLICATION_HOUR_COUNT: usize = 7 * 24;
const REASON: &str = "coverage changed";

#[derive(Debug, Default)]
pub(super) struct DerivedMarks {
    pub checkpoint_number: u64,
    /// Whole intervals.
    pub times_ms: BTreeMap<TapId, SequenceSet>,
}

impl DerivedMarks {
    /// Marks the intervals of `hour` that have records. The earlier marks of a tap stay if `is_unsettled` for it.
    pub fn update_hour(&self, hour: &mut HourContent, is_unsettled: impl Fn(TapId) -> bool) {
        let is_marked = |(interval, tap): &&(Interval, TapId)| {
            (self.times_ms.get(tap)).is_some_and(|times_ms| times_ms.contains(interval.start_ms()))
        };
        (hour.derived_marks).retain(|key| hour.tap_counters.contains_key(key) && is_unsettled(key.1));
        hour.derived_marks.extend(hour.tap_counters.keys().filter(is_marked));
    }
}

/// Returns the hours in which a correction has still to count or remove records of `tap`, beside the `counted` ones.
///
/// The proof is ahead of their versions, so it must not lift their marks.
pub(super) fn find_unsettled_hours(state: &ClusterState, tap: TapId, counted: &[LateBlocks]) -> SequenceSet {
    let processing = &state.processing;
    let moves = processing.withdrawals.list_incoming_moves(tap);
    let may_count_on_tap = |source| source == tap || moves.iter().any(|entry| entry.request.tap == source);
    let late = (processing.list_uncounted_blocks())
        .filter(|late| may_count_on_tap(late.blocks.stream.tap) && !counted.contains(late));
    let withdrawn = (processing
        .withdrawals
        .entries
        .iter()
        .filter(|entry| entry.changes_tap(tap)))
    .flat_map(|entry| {
        [
            Some(entry.pending_ms.clone()),
            entry.is_mask_pending.then(|| entry.get_mask_ms()),
        ]
    });
    let times_ms = late.map(|late| late.slices_ms.clone()).chain(withdrawn.flatten());
    SequenceSet::from_iter(times_ms).align_ranges(HOUR_MS)
}

/// Returns the stale hours of each link that can get their marks now.
fn find_updatable_hours(state: &ClusterState) -> BTreeMap<TapId, SequenceSet> {
    let published_ms = SequenceSet::from(0..state.archive.published_until_ms);
    let updatable = state.proof.stale_ms.iter().filter(|&(&tap, _)| {
        // The late records of a batch are known only once it is planned.
        state.processing.get_track_state() != TrackState::Replaying
            && (state.streams.list_streams(tap)).all(|(stream, _)| {
                state.proof.batch_counts.get(&stream).copied().unwrap_or(0)
                    <= state.processing.get_planned_batch_count(stream)
            })
    });
    updatable
        .map(|(&tap, stale_ms)| {
            (
                tap,
                stale_ms
                    .intersection(&published_ms)
                    .difference(&find_unsettled_hours(state, tap, &[])),
            )
        })
        .filter(|(_, hours_ms)| !hours_ms.is_empty())
        .collect()
}

impl Coordinator {
    pub(super) async fn publish_derived_marks(&self) {
        let mut states = self.services.control.subscribe();
        while (states.wait_for(|state| !find_updatable_hours(state).is_empty()).await).is_ok() {
            (self
                .services
                .retry_until_success("publishing marks".to_owned(), || self.update_stale_hours()))
            .await;
        }
    }

    async fn update_stale_hours(&self) -> Result<()> {
        let (_hours_guard, publication_guard) = self.lock_published_hours().await;
        let marks = self.save_proofs(BTreeMap::new()).await;
        let state = self.services.control.get_state();
        let archive = &self.services.archive;
        let mut updated_ms = find_updatable_hours(&state);
        let mut draft = archive.begin_publication(&state, REASON, 0).await?;
        let stale_ms = SequenceSet::from_iter(updated_ms.values().flat_map(|hours_ms| hours_ms.ranges()).cloned());
        let mut hours_ms = BTreeSet::from_iter(archive.list_stored_hours(stale_ms.get_bounds()).await?);
        hours_ms.retain(|&hour_ms| stale_ms.contains(hour_ms));
        for (index, hour_start_ms) in hours_ms.into_iter().enumerate() {
            if index == MAX_PUBLICATION_HOUR_COUNT || index > 0 && publication_guard.must_release() {
                (updated_ms.values_mut()).for_each(|hours_ms| *hours_ms = hours_ms.take_before(hour_start_ms));
                break;
            }
            if let Some(mut hour) = archive.read_latest_content(hour_start_ms).await? {
                let is_updated = |tap| (updated_ms.get(&tap)).is_some_and(|hours_ms| hours_ms.contains(hour_start_ms));
                let mut kept = hour.derived_marks.clone();
                kept.retain(|&(_, tap)| !is_updated(tap));
                marks.update_hour(&mut hour, |_| false);
                hour.derived_marks.retain(|&(_, tap)| is_updated(tap));
                hour.derived_marks.append(&mut kept);
                draft.add_hours(vec![hour]).await?;
            }
        }
        let command = ProofCommand::PublishMarks {
            checkpoint_number: marks.checkpoint_number,
            updated_ms,
            publication: draft.finish().await?,
        };
        Ok(self.services.control.propose(Command::Proof(command)).await?)
    }
}
