//! Adds a correction's differences to the published hours and to the stored sums, or shows them for a dry run.

use super::changed_input::ChangedInput;
use super::differences::{DifferenceReader, HourDifferences, sum_counters};
use super::progress::get_completed_fraction;
use super::staging::{StagedHours, list_input_times};
use crate::coordinator::Coordinator;
use crate::coordinator::derived_marks::DerivedMarks;
use crate::coordinator::hour_builder::{HourInputs, INCOMPLETE_NOTE};
use crate::coordinator::losses::HourLosses;
use crate::coordinator::sums::{HourSums, SUM_WORK_CLASS, push_unique, split_last_addend};
use crate::protocol::SliceExtent;
use crate::rules::{DryRunResult, ExtendDryRun, GetDryRun};
use crate::services::Services;
use anyhow::{Context, Result};
use splitpath_archive::{HourQuery, PublicationDraft, VersionListQuery, VersionSelection};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, SLICE_MS, align_down};
use splitpath_record::{BlobRef, JoinSettings, SequenceSet};
use splitpath_report::{HourContent, HourDiff};
use splitpath_state::ClusterState;
use splitpath_state::processing::{
    BlobPurpose, CorrectedSums, Correction, CorrectionChange, CorrectionPhase, EXPIRED_NOTE, EXPIRED_REASON,
    MARKS_REASON, NEIGHBOUR_NOTE, StoredSums, SumsLocation, Withdrawal, get_closed_until_ms, is_correction_publishable,
};
use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;
use tokio::time::Instant;

/// A page of a dry run ends before the first hour after this many changed rows.
const MAX_PAGE_CHANGE_COUNT: usize = 20_000;
/// The same after this time, so that the request does not time out.
const MAX_PAGE_DURATION: Duration = Duration::from_secs(10);
const EXTENSION_TIMEOUT: Duration = Duration::from_secs(2);
const UNKNOWN_RULES_NOTE: &str = "The rule changes of this time were not kept, because its log was deleted before \
                                  `nodes finish-upgrade`. Records that arrived since may have the labels of other rules.";

/// The corrected copies of the sums and of the published hours.
struct SumsEditor<'a, 'd> {
    services: &'a Services,
    state: &'a ClusterState,
    /// `state` with the withdrawals of `correction` applied.
    corrected_state: &'a ClusterState,
    correction: &'a Correction,
    changes: &'a ChangedInput,
    marks: &'a DerivedMarks,
    draft: &'a mut PublicationDraft<'d>,
    replacements: &'a mut Vec<(SumsLocation, StoredSums)>,
}

impl Coordinator {
    /// Adds the differences of the input before `until_ms` to `staged`. With `u64::MAX`, that completes it.
    pub(super) async fn edit_sums(
        &self,
        (state, correction): (&ClusterState, &Correction),
        (changes, marks): (&ChangedInput, &DerivedMarks),
        staged: &mut StagedHours<'_>,
        until_ms: u64,
    ) -> Result<()> {
        let services = &*self.services;
        staged.draft.continue_after(state).await?;
        let mut corrected_state = ClusterState::clone(state);
        (corrected_state.processing.withdrawals.entries.iter_mut())
            .filter(|entry| entry.is_applied_by(correction))
            .for_each(|entry| entry.apply_correction(correction));
        let mut editor = SumsEditor {
            services,
            state,
            corrected_state: &corrected_state,
            correction,
            changes,
            marks,
            draft: &mut staged.draft,
            replacements: &mut staged.replacements,
        };
        let mut reader = DifferenceReader::new(services, correction, changes, get_span_start_ms(state, correction));
        if correction.is_expired() {
            let from_ms = std::mem::replace(&mut staged.until_ms, until_ms);
            return editor.add_expired_records(reader, from_ms..until_ms).await;
        }
        reader.skip_to(staged.until_ms);
        reader.differences = std::mem::take(&mut staged.differences);
        let times_ms = list_input_times(state, correction);
        for &time_ms in times_ms.range(staged.until_ms + 1..=until_ms) {
            editor.add_differences(&mut reader, time_ms).await?;
        }
        if until_ms < u64::MAX {
            (staged.until_ms, staged.differences) = (until_ms, reader.differences);
            return Ok(());
        }
        editor.correct_unpublished_hours(&reader.differences).await?;
        editor.remove_stale_notes().await
    }

    /// Leaves the work in `staged` if the correction cannot be published yet.
    pub(super) async fn publish_correction<'a>(
        &'a self,
        revision: u64,
        changes: &ChangedInput,
        staged_slot: &mut Option<StagedHours<'a>>,
    ) -> Result<()> {
        let mut staged = self.stage_hours(revision, changes, staged_slot.take()).await?;
        let _publication_guard = self.publication_lock.lock().await;
        let marks = &self.save_proofs(Default::default()).await;
        let services = &*self.services;
        let state = &self.services.control.get_state();
        let started_at = Instant::now();
        let correction = state
            .processing
            .find_correction(revision)
            .context("the correction has ended")?;
        if !is_correction_publishable(state, correction) {
            *staged_slot = Some(staged).filter(|staged| staged.until_ms > 0);
            return Ok(());
        }
        let reason = &correction.reason;
        self.edit_sums((state, correction), (changes, marks), &mut staged, u64::MAX)
            .await?;
        let summed_until_ms = state.processing.live.summed_until_ms;
        let span_from_ms = get_span_start_ms(state, correction);
        let sums = CorrectedSums {
            sums_version: changes.sums_version,
            summed_until_ms,
            replacements: staged.replacements,
            added_counters: sum_counters(&changes.added, span_from_ms..u64::MAX),
            removed_counters: sum_counters(&changes.removed, span_from_ms..u64::MAX),
            consumed: changes.consumed.clone(),
            publication: staged.draft.finish().await?,
            losses: changes.losses.clone(),
        };
        tracing::debug!(revision, elapsed = ?started_at.elapsed(), "stored the corrected sums");
        services
            .change_correction(revision, CorrectionChange::Publish(Box::new(sums)))
            .await??;
        let stage_count = correction.results.len();
        tracing::info!(reason, stage_count, elapsed = ?started_at.elapsed(), "published a correction");
        Ok(())
    }

    pub(in crate::coordinator) async fn get_dry_run(self: Arc<Self>, request: GetDryRun) -> Result<DryRunResult> {
        let GetDryRun { id, from_ms } = request;
        let services = &*self.services;
        let state = self.services.control.fetch_state().await?;
        let Some(dry_run) = state.processing.find_dry_run(id) else {
            return Ok(DryRunResult::Discarded);
        };
        if !matches!(dry_run.phase, CorrectionPhase::Publishing) {
            return Ok(DryRunResult::Running(get_completed_fraction(
                &state,
                dry_run,
                &self.inventories.borrow(),
            )));
        }
        let changes = ChangedInput::default();
        let started_at = Instant::now();
        let mut diffs = Vec::new();
        let (mut change_count, mut has_compared) = (0, false);
        let mut reader = DifferenceReader::new(services, dry_run, &changes, 0);
        let ends_ms = dry_run.results.iter().map(|result| result.end_ms);
        let mut times_ms = BTreeSet::from_iter(ends_ms.chain([dry_run.time_ms.end]));
        let skipped_ms = times_ms.extract_if(..=from_ms.unwrap_or(0), |_| true).last();
        reader.skip_to(skipped_ms.unwrap_or(0));
        while let Some(&time_ms) = times_ms.first() {
            let (differences, is_complete) = read_published_hours(&state, &mut reader, time_ms).await?;
            if is_complete {
                times_ms.pop_first();
            }
            for (&hour_start_ms, _) in differences.added.0.range(from_ms.unwrap_or(0)..) {
                let is_page_full = change_count >= MAX_PAGE_CHANGE_COUNT || started_at.elapsed() >= MAX_PAGE_DURATION;
                if std::mem::replace(&mut has_compared, true) && from_ms.is_some() && is_page_full {
                    let leader = *services.control.subscribe_leader().borrow();
                    if let Some(leader) = leader {
                        // After a failure, the leader discards the result if the next pages fail to extend it too.
                        _ = services.call_node(leader, &ExtendDryRun, EXTENSION_TIMEOUT).await;
                    }
                    return Ok(DryRunResult::Page {
                        diffs,
                        next_ms: hour_start_ms,
                    });
                }
                let query = VersionListQuery(HourQuery::for_hour(hour_start_ms, VersionSelection::Latest));
                let version = services
                    .archive
                    .run_query(query)
                    .await?
                    .last()
                    .map_or(1, |info| info.version);
                let old = read_published_hour(services, hour_start_ms).await?;
                let mut new = old.clone();
                differences.apply_to(&mut new, hour_start_ms..hour_start_ms + 1);
                let compare =
                    move || HourDiff::new((version, &old.0[&hour_start_ms]), (version + 1, &new.0[&hour_start_ms]));
                let diff = services.environment.run_blocking(SUM_WORK_CLASS, compare).await;
                if !diff.labels.is_empty() || !diff.applications.is_empty() {
                    change_count += diff.labels.len() + diff.applications.len() + diff.links.len();
                    diffs.push(diff);
                }
            }
        }
        Ok(DryRunResult::Finished(diffs))
    }
}

/// Returns the time from which the counters of `correction` belong to a span that is not summed.
fn get_span_start_ms(state: &ClusterState, correction: &Correction) -> u64 {
    match correction.is_expired() {
        true => u64::MAX,
        false => state.processing.live.summed_until_ms,
    }
}

/// Returns the reason of the version that `correction` gives an hour. It names the withdrawals of that hour or, without
/// any, the nearest ones. Late batches can have marks and counters alone.
fn describe_reason(
    state: &ClusterState,
    correction: &Correction,
    changes: &ChangedInput,
    hour_start_ms: u64,
) -> String {
    let get_distance = |entry: &&Withdrawal| {
        let time_ms = &entry.request.time_ms;
        let [first_ms, last_ms] = [time_ms.start, time_ms.end - 1].map(|time_ms| align_down(time_ms, HOUR_MS));
        hour_start_ms.abs_diff(hour_start_ms.clamp(first_ms, last_ms))
    };
    let has_late_blocks = !correction.get_late_blocks().is_empty();
    let withdrawals = state
        .processing
        .withdrawals
        .entries
        .iter()
        .filter(|entry| match correction.is_expired() {
            true => {
                entry.is_mask_pending
                    && entry.index < correction.withdrawal_count
                    && (get_distance(entry) == 0 || !has_late_blocks)
            }
            false => entry.is_applied_by(correction),
        });
    let min_distance = withdrawals.clone().map(|entry| get_distance(&entry)).min();
    let mut reasons = Vec::new();
    for withdrawal in withdrawals.filter(|entry| Some(get_distance(entry)) == min_distance) {
        push_unique(&mut reasons, &withdrawal.format_reason());
    }
    let has_records = |extent: &SliceExtent| extent.record_count > 0 || extent.reassigned.is_some();
    if has_late_blocks && !changes.added.values().any(has_records) {
        reasons.push(MARKS_REASON.to_owned());
    } else if has_late_blocks && correction.is_expired() {
        reasons.push(EXPIRED_REASON.to_owned());
    } else if reasons.is_empty() {
        return correction.reason.clone();
    }
    reasons.join(", ")
}

async fn read_published_hour(services: &Services, hour_start_ms: u64) -> Result<HourSums> {
    let content = services.archive.read_latest_content(hour_start_ms).await?;
    Ok(HourSums(
        [(
            hour_start_ms,
            content.unwrap_or_else(|| HourContent::new(hour_start_ms)),
        )]
        .into(),
    ))
}

/// Advances `reader` towards `time_ms`. Removes the published hours that no further input changes, and returns what their
/// versions take of them, and whether `reader` has reached `time_ms`.
async fn read_published_hours(
    state: &ClusterState,
    reader: &mut DifferenceReader<'_>,
    time_ms: u64,
) -> Result<(HourDifferences, bool)> {
    let unread_from_ms = reader.advance_towards(time_ms).await?;
    let until_ms = get_closed_until_ms(time_ms, &state.settings.join).min(state.archive.published_until_ms);
    let mut published = (reader.differences).take_before(until_ms.min(unread_from_ms.unwrap_or(u64::MAX)));
    published.take_before(state.processing.released.frozen_until_ms);
    published.added.apply_masks(&state.processing.withdrawals.entries);
    Ok((published, unread_from_ms.is_none()))
}

/// Returns the hours that have no part of `slices_ms`, but can have a flow that a record of those slices joins.
fn list_adjacent_hours(slices_ms: &SequenceSet, settings: &JoinSettings) -> BTreeSet<u64> {
    let list_hours = |time_ms: Range<u64>| (align_down(time_ms.start, HOUR_MS)..time_ms.end).step_by(HOUR_MS as usize);
    let widen_range = |time_ms: &Range<u64>| {
        time_ms.start.saturating_sub(settings.get_lookahead_ms())
            ..time_ms.end.next_multiple_of(INTERVAL_MS) + settings.idle_timeout_ms.max(settings.request_timeout_ms)
    };
    let ranges_ms = slices_ms.ranges().iter();
    let reached = BTreeSet::from_iter(ranges_ms.clone().map(widen_range).flat_map(list_hours));
    &reached - &ranges_ms.cloned().flat_map(list_hours).collect()
}

impl SumsEditor<'_, '_> {
    /// Each checkpoint gets the differences of the input before it, so that a replay from it gives the corrected hours.
    async fn add_differences(&mut self, reader: &mut DifferenceReader<'_>, time_ms: u64) -> Result<()> {
        let state = self.state;
        let live = &self.state.processing.live;
        let settings = &self.state.settings.join;
        let mut is_complete = false;
        while !is_complete {
            let mut published;
            (published, is_complete) = read_published_hours(state, reader, time_ms).await?;
            while let Some(&hour_start_ms) = published.added.0.keys().next() {
                self.correct_published_hour(hour_start_ms, &[], published.take_before(hour_start_ms + 1))
                    .await?;
            }
        }
        if let Some(checkpoint) = live
            .checkpoints
            .get(&time_ms)
            .filter(|_| time_ms <= live.summed_until_ms)
        {
            let location = SumsLocation::Checkpoint { time_ms };
            let hours_ms = get_closed_until_ms(time_ms, settings)..u64::MAX;
            self.correct_sums((location, &checkpoint.open_hours), &reader.differences, hours_ms)
                .await?;
        }
        Ok(())
    }

    async fn correct_unpublished_hours(&mut self, differences: &HourDifferences) -> Result<()> {
        let state = self.state;
        let live = &state.processing.live;
        let mut from_ms = state.archive.published_until_ms;
        for hours in &live.closed_hours {
            let location = SumsLocation::ClosedHours {
                until_ms: hours.until_ms,
            };
            let hours_ms = from_ms..hours.until_ms;
            self.correct_sums((location, &hours.sums), differences, hours_ms)
                .await?;
            from_ms = hours.until_ms;
        }
        self.correct_sums(
            (SumsLocation::OpenHours, &live.open_hours),
            differences,
            from_ms..u64::MAX,
        )
        .await
    }

    /// Corrects the hours in `corrected_ms`. The masks come first, because the added records were saved after them.
    async fn add_expired_records(&mut self, mut reader: DifferenceReader<'_>, corrected_ms: Range<u64>) -> Result<()> {
        let services = self.services;
        let processing = &self.state.processing;
        let published_until_ms = self.state.archive.published_until_ms;
        let added_ms = (reader.changes.record_counts.keys()).map(|&slice_ms| slice_ms..slice_ms + SLICE_MS);
        let mut changed_ms = SequenceSet::from_iter(added_ms);
        // This gives every hour its counters. The totals of later hours may follow.
        let mut unread_from_ms = reader.advance_towards(u64::MAX).await?;
        let differences = &mut reader.differences;
        let settings = &self.state.settings.join;
        let joinable_from_ms = processing.get_joinable_from_ms_at(u64::MAX) + settings.get_lookahead_ms();
        let policies = services
            .load_full_policies(self.state)
            .await
            .drop_from(joinable_from_ms);
        differences.added.set_rules(&policies, settings);
        for hour in differences
            .added
            .0
            .values_mut()
            .filter(|hour| !hour.tap_counters.is_empty())
        {
            push_unique(&mut hour.notes, &EXPIRED_NOTE.to_owned());
            if processing.rules.change_count > 0 && hour.hour_start_ms < processing.get_rules_known_from_ms() {
                push_unique(&mut hour.notes, &UNKNOWN_RULES_NOTE.to_owned());
            }
        }
        let is_due = |entry: &&Withdrawal| entry.is_mask_pending && entry.index < self.correction.withdrawal_count;
        let masks: Vec<_> = processing.withdrawals.entries.iter().filter(is_due).cloned().collect();
        let mut hours_ms: BTreeSet<_> = differences.added.0.keys().copied().collect();
        for mask in &masks {
            let mask_ms = mask.get_mask_ms();
            // Only the records of its first and last hour can reach an hour that the mask does not change.
            for time_ms in [mask_ms.start, mask_ms.end.saturating_sub(1)] {
                let content = services
                    .archive
                    .read_latest_content(align_down(time_ms, HOUR_MS))
                    .await?;
                for (interval, tap) in content.into_iter().flat_map(|hour| hour.tap_counters.into_keys()) {
                    if tap == mask.request.tap && mask_ms.contains(&interval.start_ms()) {
                        changed_ms.insert_range(interval.start_ms()..interval.start_ms() + INTERVAL_MS);
                    }
                }
            }
            hours_ms.extend(
                services
                    .archive
                    .list_stored_hours(align_down(mask_ms.start, HOUR_MS)..mask_ms.end)
                    .await?,
            );
        }
        for hour_start_ms in list_adjacent_hours(&changed_ms, settings) {
            let content = services.archive.read_latest_content(hour_start_ms).await?;
            let may_have_records =
                hour_start_ms >= published_until_ms || content.is_some_and(|hour| !hour.tap_counters.is_empty());
            if !hours_ms.contains(&hour_start_ms) && may_have_records {
                differences
                    .added
                    .get_hour_mut(hour_start_ms)
                    .notes
                    .push(NEIGHBOUR_NOTE.to_owned());
                hours_ms.insert(hour_start_ms);
            }
        }
        loop {
            let until_ms = unread_from_ms.unwrap_or(u64::MAX).min(published_until_ms);
            let mut published = reader.differences.take_before(until_ms);
            published.take_before(corrected_ms.start);
            hours_ms.extend(published.added.0.keys());
            hours_ms.retain(|hour_start_ms| corrected_ms.contains(hour_start_ms));
            for hour_start_ms in Vec::from_iter(hours_ms.extract_if(..until_ms, |_| true)) {
                self.correct_published_hour(hour_start_ms, &masks, published.take_before(hour_start_ms + 1))
                    .await?;
            }
            if unread_from_ms.is_none() {
                break;
            }
            unread_from_ms = reader.advance_towards(u64::MAX).await?;
        }
        if corrected_ms.end < u64::MAX {
            return Ok(());
        }
        let mut sums = HourSums(
            HourSums::load_blobs(services, &processing.expired.sums)
                .await?
                .0
                .split_off(&published_until_ms),
        );
        sums.apply_masks(&masks);
        self.apply_differences(&mut sums, &reader.differences, published_until_ms..u64::MAX);
        self.store_sums(SumsLocation::ExpiredRecords, &[], sums).await?;
        self.remove_stale_notes().await
    }

    async fn correct_published_hour(
        &mut self,
        hour_start_ms: u64,
        masks: &[Withdrawal],
        differences: HourDifferences,
    ) -> Result<()> {
        self.draft.reason = describe_reason(self.state, self.correction, self.changes, hour_start_ms);
        let mut sums = read_published_hour(self.services, hour_start_ms).await?;
        let list_compared_notes = |hour: &HourContent| {
            [INCOMPLETE_NOTE, NEIGHBOUR_NOTE].map(|note| hour.notes.iter().any(|other| other == note))
        };
        let [was_incomplete, was_neighbour] = list_compared_notes(&sums.0[&hour_start_ms]);
        self.restore_networks(&mut sums, hour_start_ms).await?;
        sums.apply_masks(masks);
        self.apply_differences(&mut sums, &differences, hour_start_ms..hour_start_ms + 1);
        drop(differences);
        for mut hour in sums.0.into_values() {
            let networks = hour.copy_networks();
            let [losses, remaining] = self.compare_losses(hour_start_ms);
            losses.remove_lifted(&remaining, &self.changes.kept, &mut hour);
            let counted = self.correction.get_late_blocks();
            let hour = HourInputs::read(&self.services.archive, self.corrected_state, self.marks, hour_start_ms)
                .build_hour(hour, counted);
            let [is_incomplete, is_neighbour] = list_compared_notes(&hour);
            if (was_incomplete && !is_incomplete) || (is_neighbour && !was_neighbour) {
                self.draft.add_noted_hour(hour).await?;
            } else {
                self.draft.add_hours(vec![hour]).await?;
            }
            if self.draft.has_unlisted_networks(hour_start_ms) {
                let networks = HourSums([(hour_start_ms, networks)].into());
                self.store_sums(SumsLocation::Networks { hour_start_ms }, &[], networks)
                    .await?;
            }
        }
        Ok(())
    }

    /// Gives the published hour in `sums` the cells of all its networks, if those are still stored.
    async fn restore_networks(&self, sums: &mut HourSums, hour_start_ms: u64) -> Result<()> {
        let hour = sums.get_hour_mut(hour_start_ms);
        if let Some(blobs) = self.state.processing.network_sums.get(&hour_start_ms)
            && hour.can_restore_networks()
        {
            let mut stored = HourSums::load_blobs(self.services, blobs).await?;
            let mut published = std::mem::take(hour);
            let restore = move || {
                published.restore_networks(stored.get_hour_mut(hour_start_ms));
                published
            };
            *hour = self.services.environment.run_blocking(SUM_WORK_CLASS, restore).await;
        }
        Ok(())
    }

    /// Returns the losses of an hour before and after the correction.
    fn compare_losses(&self, hour_start_ms: u64) -> [HourLosses; 2] {
        [self.state, self.corrected_state].map(|state| HourLosses::new(&self.services.archive, state, hour_start_ms))
    }

    /// Removes the notes of missing late records and lifted losses from the hours that do not change otherwise.
    async fn remove_stale_notes(&mut self) -> Result<()> {
        let lifted_ms = self.changes.lifted_ms.align_ranges(HOUR_MS).get_bounds();
        for hour_start_ms in self.draft.list_unchanged_hours(lifted_ms, |_| true) {
            let [losses, remaining] = self.compare_losses(hour_start_ms);
            if losses != remaining {
                self.correct_published_hour(hour_start_ms, &[], HourDifferences::default())
                    .await?;
            }
        }
        for late in self.correction.get_late_blocks() {
            let hours_ms = align_down(late.slices_ms.start, HOUR_MS)..late.slices_ms.end;
            for hour_start_ms in self
                .draft
                .list_unchanged_hours(hours_ms, |note| note == INCOMPLETE_NOTE)
            {
                self.correct_published_hour(hour_start_ms, &[], HourDifferences::default())
                    .await?;
            }
        }
        Ok(())
    }

    /// Replaces the `stored` sums, which have `hours_ms` with the input before `until_ms`, if they change.
    async fn correct_sums(
        &mut self,
        (location, stored): (SumsLocation, &StoredSums),
        differences: &HourDifferences,
        hours_ms: Range<u64>,
    ) -> Result<()> {
        let has_new_rules = self
            .correction
            .get_new_policies(&self.state.processing.rules.applied)
            .is_some()
            && hours_ms.start < self.correction.time_ms.end;
        if differences.added.0.range(hours_ms.clone()).next().is_none() && !has_new_rules {
            return Ok(());
        }
        let (kept_blobs, last_addend) = split_last_addend(stored);
        let mut sums = HourSums::load_blobs(self.services, last_addend).await?;
        self.apply_differences(&mut sums, differences, hours_ms);
        self.store_sums(location, kept_blobs, sums).await
    }

    async fn store_sums(
        &mut self,
        location: SumsLocation,
        kept_blobs: &[BlobRef],
        last_addend: HourSums,
    ) -> Result<()> {
        let purpose = BlobPurpose {
            revision: self.correction.revision,
            time_ms: u64::MAX,
        };
        let new_blobs = last_addend.store_blobs(self.services, purpose).await?;
        self.replacements.push((location, [kept_blobs, &new_blobs].concat()));
        Ok(())
    }

    /// Also updates the batches that `sums` cover, and the rules that labelled them.
    fn apply_differences(&self, sums: &mut HourSums, differences: &HourDifferences, hours_ms: Range<u64>) {
        let processing = &self.state.processing;
        differences.apply_to(sums, hours_ms);
        processing
            .planned_batch_counts
            .iter()
            .for_each(|(&stream, &batch_count)| sums.add_batches(stream, batch_count));
        // The control state no longer has the rules of an hour past retention.
        if !self.correction.is_expired() {
            let applied = &processing.rules.applied;
            let new_policies = self.correction.get_new_policies(applied);
            sums.set_rules(new_policies.as_ref().unwrap_or(applied), &self.state.settings.join);
        }
    }
}
