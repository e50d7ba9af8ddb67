//! Takes into account that the cluster may have done more than a restored or forced state knows.

use super::ClusterState;
use super::processing::{ReportedLoss, get_known_watermark_ms, report_lost_records, report_unknown_batches};
use super::restores::ForgottenBatches;
use super::settings::RestoredIdentity;
use super::streams::{StreamKind, StreamStatus, Tap};
use crate::effect::Effect;
use serde::{Deserialize, Serialize};
use splitpath_record::time::{DAY_MS, HOUR_MS, INTERVAL_MS, align_down, format_time};
use splitpath_record::{LinkSettings, NodeId, SequenceSet, TapId, Timeline};
use std::collections::BTreeSet;

/// More streams than a tap opens between two backups. A recovery skips their names, which nodes may still have on disk.
const RECOVERY_EPOCH_STEP: u32 = 1 << 20;

/// A link that begins this soon after a restore may be one that the restore has lost, and that was configured again.
const LINK_RECOVERY_PERIOD_MS: u64 = 7 * DAY_MS;

/// The origin of the log from which a forced quorum continues.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RecoverySource {
    Backup {
        last_log_index: u64,
        voters: BTreeSet<NodeId>,
    },
    /// Voters that can all have missed a committed command.
    Minority,
    /// Voters that include one of every majority. They lack commands only if a disk is an old copy.
    IntersectingVoters,
}

pub(super) fn describe_restore(wall_time_ms: u64) -> String {
    format!(
        "the cluster was restored from a backup at {}, and what the taps had saved after that backup is lost",
        format_time(wall_time_ms)
    )
}

impl ClusterState {
    /// Returns the time from which a pending link whose input begins at `start_ms` may have had records that a recent
    /// restore has lost, if that is earlier. Nothing in the restored state tells such a link from a new one.
    pub fn find_lost_link_start_ms(&self, start_ms: u64) -> Option<u64> {
        let lost_times_ms = self.restores.list_lost_times_ms();
        let recent =
            lost_times_ms.filter(|time_ms| !time_ms.is_empty() && start_ms < time_ms.end + LINK_RECOVERY_PERIOD_MS);
        let lost_from_ms = match recent.map(|time_ms| time_ms.start).min()? {
            // The backup had no published hour. Until the log expires, the floor has the time of the cluster's creation.
            0 => self.processing.live.get_floor().1.wall_time_ms,
            time_ms => time_ms,
        };
        Some(align_down(lost_from_ms, INTERVAL_MS)).filter(|time_ms| (1..start_ms).contains(time_ms))
    }

    pub(super) fn record_recovery(&mut self, source: RecoverySource, wall_time_ms: u64) {
        let loss_text = match source {
            RecoverySource::Backup { last_log_index, voters } => {
                self.membership.record_restore(last_log_index, voters);
                Some(describe_restore(wall_time_ms))
            }
            RecoverySource::Minority => Some(format!(
                "a quorum was forced at {}, and what the taps had saved since its voters fell behind may be lost",
                format_time(wall_time_ms)
            )),
            RecoverySource::IntersectingVoters => None,
        };
        let is_lossless = loss_text.is_none();
        self.skip_lost_commands(wall_time_ms, loss_text, true);
        if !is_lossless {
            self.request_restore_confirmation(Vec::from_iter(self.streams.taps.keys().copied()));
        }
    }

    /// Gives the cluster a new identity, and forgets the members' addresses, at which the original may still run.
    pub(super) fn separate_from_original(&mut self, restore_id: u64, node: NodeId) {
        let previous = self.settings.restored;
        self.settings.restored = Some(RestoredIdentity {
            id: restore_id,
            previous_id: previous.map(|previous| previous.id),
            node,
            inherited_retention_ms: (self.object_store.retention_ms.unwrap_or(0))
                .max(previous.map_or(0, |previous| previous.inherited_retention_ms)),
        });
        for member in self.membership.members.values_mut().filter(|member| !member.is_up()) {
            member.address.clear();
        }
    }

    /// Makes the hours that a restore has kept partial for `taps`, until the operator confirms them. Nothing else shows
    /// whether late records were saved after the restored state. Has no effect below cluster version 5.
    pub(super) fn request_restore_confirmation(&mut self, taps: Vec<TapId>) {
        let kept_until_ms = self.restores.list_lost_times_ms().map(|time_ms| time_ms.start).max();
        let kept_ms = 0..kept_until_ms.filter(|_| self.cluster_version >= 5).unwrap_or(0);
        let mut periods = Timeline::default();
        periods.set_value(kept_ms.clone(), true);
        let has_kept_time = |tap: &&Tap| {
            !SequenceSet::from(kept_ms.clone())
                .difference(&tap.get_inactive_ms())
                .is_empty()
        };
        let registrations = taps.iter().map(|tap| &self.streams.taps[tap]).filter(has_kept_time);
        let difference = LinkSettings {
            version: self.get_next_links_version(),
            restored_periods: registrations.map(|tap| (tap.name.clone(), periods.clone())).collect(),
            ..LinkSettings::default()
        };
        if !difference.restored_periods.is_empty() {
            self.links.write_difference(&difference, &mut self.documents);
        }
    }

    pub(super) fn correct_recovery_time(&mut self, recorded_ms: u64, wall_time_ms: u64) {
        self.restores
            .move_hours_end(self.archive.published_until_ms, recorded_ms, wall_time_ms);
        // Rejects the publications that were prepared with the former marks, or the former first version of an hour.
        self.processing.sums_version += 1;
        let time_ms = recorded_ms..wall_time_ms;
        let text = format!(
            "the restore or forced quorum took place at {}, and what the taps had saved until then may be lost",
            format_time(time_ms.end)
        );
        for tap in Vec::from_iter(self.streams.taps.keys().copied()) {
            let Some(lost_from_ms) = self.restores.find_lost_from_ms(tap) else {
                continue;
            };
            let lost_ms = SequenceSet::from(time_ms.start.max(lost_from_ms).min(time_ms.end)..time_ms.end);
            for time_ms in lost_ms.difference(&self.streams.taps[&tap].get_inactive_ms()).ranges() {
                let loss = ReportedLoss {
                    taps: vec![tap],
                    time_ms: time_ms.clone(),
                    text: text.clone(),
                };
                report_lost_records(self, loss, 0);
            }
        }
    }

    /// `loss_text` is the note for the records that may be lost, if any. With `marks_unpublished_hours`, those
    /// include the records behind a tap's watermark.
    pub(super) fn skip_lost_commands(
        &mut self,
        wall_time_ms: u64,
        loss_text: Option<String>,
        marks_unpublished_hours: bool,
    ) {
        let is_lossless = loss_text.is_none();
        let next_epochs = Vec::from_iter(self.streams.taps.iter().map(|(&id, tap)| (id, tap.next_epoch)));
        self.skip_used_names(wall_time_ms, is_lossless);
        self.object_store.end_generation(self.version);
        if let Some(text) = loss_text {
            self.report_forgotten_batches(next_epochs, wall_time_ms, &text, marks_unpublished_hours);
        }
        // Nodes may hold batches by which a paused stream was continued.
        for stream in Vec::from_iter(self.streams.streams.keys().copied()) {
            self.seal_paused_stream(stream);
        }
        // A tap that is still running restarts, and sends again whatever its source still has.
        for stream in self.streams.streams.values_mut() {
            if stream.status == StreamStatus::Open && !is_lossless {
                stream.status = StreamStatus::Fenced;
            }
        }
    }

    fn skip_used_names(&mut self, wall_time_ms: u64, is_lossless: bool) {
        if Effect::SkippedNumbers.applies_at(self.cluster_version) {
            // Only a tap with `--allow-future`, or a clock that is behind, puts a published hour after the present.
            let is_ahead = self.archive.published_until_ms > wall_time_ms + HOUR_MS;
            let unpublished_from_ms = if is_ahead { u64::MAX } else { wall_time_ms };
            self.restores.add_restore(
                &self.archive,
                wall_time_ms,
                unpublished_from_ms,
                is_lossless,
                self.cluster_version,
            );
        }
        if Effect::RecordedRecoveries.applies_at(self.cluster_version) && !is_lossless {
            let versions = self
                .streams
                .taps
                .iter()
                .map(|(&id, tap)| (id, (tap.ledger.version, tap.ledger.value.get_last_withdrawal_number())));
            self.restores.set_ledger_versions(versions.collect());
        }
        let first_epoch = self.get_first_epoch();
        for tap in self.streams.taps.values_mut() {
            // Two restores of one backup differ by at least the seconds between them.
            let epoch = tap.next_epoch.saturating_add(RECOVERY_EPOCH_STEP);
            tap.next_epoch = if epoch <= first_epoch {
                first_epoch
            } else {
                epoch.saturating_add(first_epoch % RECOVERY_EPOCH_STEP)
            };
        }
    }

    /// Returns the lowest epoch that no tap can have used in a lost part of the log.
    fn get_first_epoch(&self) -> u32 {
        if Effect::RecordedRecoveries.applies_at(self.cluster_version) {
            self.restores.raise_number(0)
        } else {
            0
        }
    }

    /// `next_epochs` are those before the recovery.
    fn report_forgotten_batches(
        &mut self,
        next_epochs: Vec<(TapId, u32)>,
        wall_time_ms: u64,
        text: &str,
        marks_unpublished_hours: bool,
    ) {
        for (tap, next_epoch) in next_epochs {
            let end_ms = wall_time_ms.min(self.streams.taps[&tap].get_retirement_ms().unwrap_or(u64::MAX));
            let live = (self.streams.list_unsealed_streams(tap)).find(|(_, stream)| stream.kind == StreamKind::Live);
            let late_from_ms = live.and_then(|(_, stream)| stream.find_late_from_ms(&stream.saved_prefix));
            let unpublished_from_ms = self.streams.taps[&tap]
                .get_awaited_from_ms(self.archive.published_until_ms)
                .filter(|_| marks_unpublished_hours);
            let late_from_ms = late_from_ms.into_iter().chain(unpublished_from_ms).min();
            if Effect::RecordedRecoveries.applies_at(self.cluster_version) {
                let first_number = live.map_or((next_epoch, 0), |(id, stream)| {
                    (id.epoch, stream.saved_prefix.batch_count)
                });
                let batches = ForgottenBatches {
                    numbers: first_number..(self.streams.taps[&tap].next_epoch, 0),
                    marked_from_ms: get_known_watermark_ms(self, tap).min(late_from_ms.unwrap_or(u64::MAX)),
                };
                self.restores.set_forgotten_batches(tap, batches);
            }
            report_unknown_batches(self, tap, late_from_ms, end_ms, text);
        }
    }

    pub(super) fn extend_restore_marks(&mut self, tap: TapId, restore_number: u32, from_ms: u64) {
        let Some(batches) = self.restores.find_forgotten_batches(restore_number, tap) else {
            return;
        };
        let time_ms = from_ms.min(batches.marked_from_ms)..batches.marked_from_ms;
        batches.marked_from_ms = time_ms.start;
        let text = format!(
            "late records that tap {:?} had saved before a restore or a forced quorum may be lost",
            self.streams.taps[&tap].name
        );
        report_lost_records(
            self,
            ReportedLoss {
                taps: vec![tap],
                time_ms,
                text,
            },
            0,
        );
    }

    /// `tap` has just become active in the event times `active_ms`. A lost part of the log may have had the same
    /// change, and streams of that tap.
    pub(super) fn record_tap_activation(&mut self, tap: TapId, active_ms: std::ops::Range<u64>) {
        let first_epoch = self.get_first_epoch();
        let registration = self.streams.taps.get_mut(&tap).expect("the tap is registered");
        registration.next_epoch = registration.next_epoch.max(first_epoch);
        let name = registration.name.clone();
        if self
            .restores
            .list_lost_times_ms()
            .any(|time_ms| active_ms.start < time_ms.start)
        {
            self.request_restore_confirmation(vec![tap]);
        }
        for time_ms in Vec::from_iter(self.restores.list_lost_times_ms()) {
            let loss = ReportedLoss {
                taps: vec![tap],
                time_ms: time_ms.start.max(active_ms.start)..time_ms.end.min(active_ms.end),
                text: format!(
                    "what tap {name:?} had saved before the restore or forced quorum at {} may be lost",
                    format_time(time_ms.end)
                ),
            };
            report_lost_records(self, loss, 0);
        }
    }
}
