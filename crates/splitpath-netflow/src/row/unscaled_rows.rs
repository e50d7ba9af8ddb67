//! Marks the rows that another collector has left unscaled although their exporter samples, as nfcapd does from its
//! start until the next options record.

use crate::sampling::limit_unscaled_period;
use crate::{Defect, DefectKind, Output};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{SequenceSet, SourceQuality};
use std::collections::BTreeMap;
use std::ops::Range;

/// Beyond it, the half of the scopes that have had no row for longest are dropped.
const MAX_SCOPE_COUNT: usize = 4096;

#[derive(Clone, Default, Serialize, Deserialize)]
struct ScopeTimes {
    /// Covers the ends of the scaled rows.
    scaled_ms: Option<Range<u64>>,
    /// Covers the unscaled rows that are not marked.
    unscaled_ms: Option<Range<u64>>,
    latest_end_ms: u64,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct UnscaledRows {
    /// By `CollectedRow::sampling_scope`.
    scopes: BTreeMap<u64, ScopeTimes>,
    /// The intervals that need no further mark for each of their rows.
    #[serde(skip)]
    marked_ms: SequenceSet,
}

fn extend_range(range: &mut Option<Range<u64>>, added: Range<u64>) {
    let range = range.get_or_insert(added.clone());
    *range = range.start.min(added.start)..range.end.max(added.end);
}

fn report_mark(time_ms: Range<u64>, output: &mut dyn Output) {
    output.report_defect(&Defect {
        kind: DefectKind::Loss(&SourceQuality::new_mark()),
        cause: "unscaled rows precede scaled ones of the same interfaces, as after a restart of nfcapd, so their intervals \
                are partial; start nfcapd with -s RATE, or give --sampling-interval 1 if those rows are unsampled",
        content: &[],
        time_ms: Some(time_ms),
    });
}

impl UnscaledRows {
    /// `time_ms` includes the row's end.
    pub fn add_row(&mut self, scope: u64, is_scaled: bool, time_ms: Range<u64>, output: &mut dyn Output) {
        let end_ms = time_ms.end;
        let times = self.scopes.entry(scope).or_default();
        times.latest_end_ms = times.latest_end_ms.max(end_ms);
        if is_scaled {
            extend_range(&mut times.scaled_ms, end_ms..end_ms);
            if let Some(unscaled_ms) = times.unscaled_ms.take_if(|unscaled_ms| unscaled_ms.end <= end_ms) {
                report_mark(limit_unscaled_period(unscaled_ms), output);
            }
        } else if let Some(scaled_ms) = &times.scaled_ms
            && (scaled_ms.start.saturating_sub(HOUR_MS)..scaled_ms.end).contains(&end_ms)
        {
            // A backfill that reaches the first scaled row gets the marks that it would have got before that row.
            if end_ms <= scaled_ms.start
                && let Some(unscaled_ms) = times.unscaled_ms.take_if(|unscaled_ms| unscaled_ms.end <= end_ms)
            {
                let period_ms = limit_unscaled_period(unscaled_ms.start..scaled_ms.start);
                if period_ms.start < unscaled_ms.end {
                    report_mark(period_ms.start..unscaled_ms.end, output);
                }
            }
            let intervals_ms = SequenceSet::from(time_ms.clone()).align_ranges(INTERVAL_MS);
            if !intervals_ms.is_subset(&self.marked_ms) {
                self.marked_ms = self.marked_ms.union(&intervals_ms);
                report_mark(time_ms, output);
            }
        } else {
            extend_range(&mut times.unscaled_ms, time_ms);
        }
        if self.scopes.len() > MAX_SCOPE_COUNT {
            let mut scopes = Vec::from_iter(std::mem::take(&mut self.scopes));
            scopes.sort_by_key(|(_, times)| times.latest_end_ms);
            self.scopes.extend(scopes.drain(MAX_SCOPE_COUNT / 2..));
        }
    }
}
