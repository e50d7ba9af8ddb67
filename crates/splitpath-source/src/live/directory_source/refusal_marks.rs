//! Keeps the intervals of refused files marked as partial, until the files are sent or dismissed.

use crate::position_encoding::{decode_position, encode_position};
use anyhow::Result;
use bytes::Bytes;
use splitpath_record::time::{DAY_MS, INTERVAL_MS};
use splitpath_record::{BatchBuilder, Ledger, SequenceSet, SourceQuality};
use std::collections::{BTreeMap, BTreeSet};

const MARKS_TAG: &[u8] = b"M\x01";
/// These bound the source position. A file has two ids.
const MAX_ID_COUNT: usize = 32;
const MAX_RANGE_COUNT: usize = 4;
/// Stands for all further files, whose marks last until no refused file is left.
const OVERFLOW_ID: u64 = u64::MAX;

/// The marked intervals of each file, by id. They are part of the position, so they change with the batch that
/// adds or lifts the marks.
#[derive(Default)]
pub(super) struct RefusalMarks {
    files: BTreeMap<u64, SequenceSet>,
    /// The number of withdrawals that `files` reflects.
    withdrawal_count: usize,
}

impl RefusalMarks {
    pub fn decode(encoded: &[u8]) -> Result<Self> {
        decode_position(MARKS_TAG, encoded).map(|(files, withdrawal_count)| Self {
            files,
            withdrawal_count,
        })
    }

    pub fn encode(&self) -> Bytes {
        if self.is_empty() {
            Bytes::new()
        } else {
            encode_position(MARKS_TAG, &(&self.files, self.withdrawal_count))
        }
    }

    pub fn is_empty(&self) -> bool {
        self.files.is_empty()
    }

    pub fn may_contain_file(&self, id: u64) -> bool {
        self.files.contains_key(&id) || self.files.contains_key(&OVERFLOW_ID)
    }

    pub fn add_file(&mut self, id: u64, time_ms: &SequenceSet, builder: &mut BatchBuilder) {
        self.change_files(builder, |files| {
            let key = if files.len() < MAX_ID_COUNT || files.contains_key(&id) {
                id
            } else {
                OVERFLOW_ID
            };
            let marked_ms = files.entry(key).or_default();
            *marked_ms = marked_ms
                .union(&time_ms.align_ranges(INTERVAL_MS))
                .limit_range_count(MAX_RANGE_COUNT);
        });
    }

    /// Repeats the marks that the new withdrawals of `ledger` have removed.
    pub fn apply_withdrawals(&mut self, ledger: &Ledger, builder: &mut BatchBuilder) {
        let withdrawn_ms = ledger.get_withdrawn_ms(self.withdrawal_count);
        self.withdrawal_count = self.withdrawal_count.max(ledger.count_withdrawals());
        add_daily_qualities(
            &self.collect_times().intersection(&withdrawn_ms),
            SourceQuality::new_mark(),
            builder,
        );
    }

    /// Lifts the marks of the files that are not among `ids`.
    pub fn retain_files(&mut self, ids: &BTreeSet<u64>, builder: &mut BatchBuilder) {
        self.change_files(builder, |files| {
            files.retain(|id, _| ids.contains(id) || *id == OVERFLOW_ID && !ids.is_empty())
        });
    }

    fn change_files(&mut self, builder: &mut BatchBuilder, change: impl FnOnce(&mut BTreeMap<u64, SequenceSet>)) {
        let previous_ms = self.collect_times();
        change(&mut self.files);
        let marked_ms = self.collect_times();
        let mark = SourceQuality::new_mark();
        add_daily_qualities(&marked_ms.difference(&previous_ms), mark, builder);
        add_daily_qualities(&previous_ms.difference(&marked_ms), mark.to_retraction(), builder);
    }

    fn collect_times(&self) -> SequenceSet {
        self.files.values().flat_map(SequenceSet::ranges).cloned().collect()
    }
}

/// A batch limits both the number of its ranges and their length.
fn add_daily_qualities(time_ms: &SequenceSet, quality: SourceQuality, builder: &mut BatchBuilder) {
    for range in time_ms.ranges() {
        for start_ms in range.clone().step_by(DAY_MS as usize) {
            builder.add_quality(start_ms..range.end.min(start_ms + DAY_MS), quality);
        }
    }
}
