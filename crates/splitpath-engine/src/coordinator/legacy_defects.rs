//! The defects of release 0.1.0, which dated them only by their hour.

use super::sums::HourSums;
use splitpath_record::legacy::SourceQualityV1;
use splitpath_record::time::{HOUR_MS, INTERVAL_MS, align_down};
use splitpath_record::{SourceQuality, TapId};
use splitpath_report::{HourContent, Interval};
use splitpath_state::ClusterState;
use splitpath_state::processing::InputCounters;
use std::collections::BTreeMap;

type DefectKey = (Interval, TapId);

/// Returns those counters of `quality` that 0.1.0 had too.
fn select_legacy_counters(quality: SourceQuality) -> SourceQuality {
    SourceQualityV1::from_shared_counters(quality.without_retractions()).into()
}

/// Marks the intervals of the floor's hour before the floor, if `counters` have a loss of 0.1.0 in that hour. Its batch
/// has those marks, but the replay after the upgrade does not read their slices.
pub(super) fn mark_intervals_before_floor(state: &ClusterState, counters: &InputCounters, sums: &mut HourSums) {
    let (floor_ms, _) = state.processing.live.get_floor();
    for (&(time_ms, tap), &quality) in counters.quality.range(..(floor_ms.next_multiple_of(HOUR_MS), 0)) {
        let mut prefixes = state.streams.list_streams(tap).map(|(_, stream)| &stream.saved_prefix);
        if select_legacy_counters(quality).has_loss()
            && prefixes.any(|prefix| {
                prefix.totals.is_converted() && time_ms <= prefix.watermark_ms.max(prefix.totals.time_ms.end)
            })
        {
            for start_ms in (align_down(floor_ms, HOUR_MS)..floor_ms).step_by(INTERVAL_MS as usize) {
                let key = (Interval::from_time_ms(start_ms), tap);
                let marked = sums.get_hour_mut(start_ms).source_quality.entry(key).or_default();
                marked.loss_marks = marked.loss_marks.max(1);
            }
        }
    }
}

/// Moves defects to the intervals from which `removed` will be subtracted. A version of 0.1.0 has all of a tap's defects
/// in its first interval, but the log has them in those of their batches.
pub(super) fn align_defects(hour: &mut HourContent, removed: &HourContent) {
    let defects = &mut hour.source_quality;
    let entries = defects
        .iter()
        .rev()
        .filter(|(_, quality)| select_legacy_counters(**quality) != SourceQuality::default());
    let first_keys = BTreeMap::from_iter(entries.map(|(&key, _)| (key.1, key)));
    for (&key, &quality) in &removed.source_quality {
        let published = defects.get(&key).copied().unwrap_or_default();
        // Without a mark, a loss is missing because it was retracted.
        if let Some(&first_key) = first_keys
            .get(&key.1)
            .filter(|_| published.has_loss() || !quality.has_loss())
        {
            let mut missing = select_legacy_counters(quality);
            missing -= published;
            move_defects(defects, first_key, key, missing);
        }
    }
    // The losses of other batches must not keep an interval partial whose marks are withdrawn.
    for (tap, key) in first_keys {
        let Some(&withdrawn) = removed.source_quality.get(&key) else {
            continue;
        };
        let mut remaining = defects[&key];
        remaining -= withdrawn;
        let marked = defects.iter().find(|(other, quality)| {
            other.1 == tap && quality.loss_marks.cast_signed() > 0 && !removed.source_quality.contains_key(other)
        });
        if let Some((&marked_key, _)) = marked.filter(|_| remaining.loss_marks == 0) {
            move_defects(defects, key, marked_key, select_legacy_counters(remaining).to_losses());
        }
    }
}

/// Moves at most `amount`.
fn move_defects(
    defects: &mut BTreeMap<DefectKey, SourceQuality>,
    source: DefectKey,
    target: DefectKey,
    amount: SourceQuality,
) {
    let remaining = defects.entry(source).or_default();
    let mut moved = *remaining;
    *remaining -= amount;
    moved -= *remaining;
    if moved != SourceQuality::default() {
        *defects.entry(target).or_default() += moved;
    }
}
