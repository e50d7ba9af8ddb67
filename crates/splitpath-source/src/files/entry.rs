//! What the ledger knows about one file that was sent.

use crate::input::Prefix;
use crate::tally::{RecordTally, sample_digests};
use serde::{Deserialize, Serialize};
use splitpath_record::SequenceSet;
use std::ops::Range;

/// Begins the entries in the position of a live source.
pub(super) const LIVE_POSITION_TAG: &[u8] = b"R\x01";
const MAX_RANGE_COUNT: usize = 8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum EntryKind {
    /// A whole file, whose effect on the exporter state is stored too.
    Complete,
    /// The saved part of a file, which may be all of it.
    #[default]
    Interrupted,
    /// From a release without a ledger. Only `content` identifies it.
    Legacy,
    /// Files of which only `time_ms` is known.
    Unidentified,
    /// Records from sockets or standard input.
    Live,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct FileSummary {
    pub kind: EntryKind,
    /// Includes the records that were skipped because other files had them.
    pub record_count: u64,
    pub digest_sum: u64,
    pub half_sum: u64,
    /// See [`RecordTally::get_time_unit_ms`].
    pub time_unit_ms: u64,
    pub boundary_digests: [u64; 4],
    /// Includes the start of every piece.
    pub time_ms: SequenceSet,
    /// The first few bytes, which are quick to compare, and all bytes that gave the records. They identify the file
    /// even if it now decodes differently. `None` if the records end inside a message.
    pub content: Option<[Prefix; 2]>,
    /// The number of withdrawals before the file was sent. Only later ones apply to it.
    pub withdrawal_count: usize,
    /// The `digest_sum` of each interrupted entry that this file continued, and makes obsolete.
    pub continued_sums: Vec<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct FileEntry {
    pub summary: FileSummary,
    /// Those of all records in file order, or a sample.
    #[serde(with = "digest_bytes")]
    pub digests: Vec<u64>,
}

impl FileSummary {
    pub fn from_tally(tally: &RecordTally) -> Self {
        Self {
            record_count: tally.record_count,
            digest_sum: tally.digest_sum,
            half_sum: tally.half_sum,
            time_unit_ms: tally.get_time_unit_ms(),
            boundary_digests: tally.get_boundary_digests(),
            time_ms: limit_range_count(tally.get_time_ms()),
            ..Self::default()
        }
    }

    /// Returns the part of `time_ms` that is still counted after the tap's `withdrawals_ms`.
    pub fn get_counted_ms(&self, withdrawals_ms: &[Range<u64>]) -> SequenceSet {
        self.time_ms
            .difference(&withdrawals_ms.iter().skip(self.withdrawal_count).cloned().collect())
    }
}

impl From<FileSummary> for FileEntry {
    fn from(summary: FileSummary) -> Self {
        Self {
            summary,
            digests: Vec::new(),
        }
    }
}

impl FileEntry {
    pub fn has_all_digests(&self) -> bool {
        self.digests.len() as u64 == self.summary.record_count
    }

    /// Returns a copy with at most `max_count` digests.
    pub fn to_sample(&self, max_count: usize) -> Self {
        Self {
            summary: self.summary.clone(),
            digests: sample_digests(&self.digests, max_count),
        }
    }

    /// Returns one entry with the times of `entries`, and a sample of at most `max_count` of their digests.
    pub fn merge_entries<'a>(kind: EntryKind, entries: impl Iterator<Item = &'a Self>, max_count: usize) -> Self {
        let mut merged = Self::from(FileSummary {
            kind,
            record_count: u64::MAX,
            ..FileSummary::default()
        });
        for entry in entries {
            let summary = &mut merged.summary;
            summary.time_ms = limit_range_count(summary.time_ms.union(&entry.summary.time_ms));
            summary.time_unit_ms = summary.time_unit_ms.max(entry.summary.time_unit_ms);
            summary.withdrawal_count = summary.withdrawal_count.max(entry.summary.withdrawal_count);
            summary.digest_sum = summary.digest_sum.wrapping_add(entry.summary.digest_sum);
            summary.boundary_digests = entry.summary.boundary_digests;
            merged.digests.extend(entry.list_digests());
        }
        merged.to_sample(max_count)
    }

    /// Returns each known digest, once per record if all are known.
    pub fn list_digests(&self) -> impl Iterator<Item = u64> {
        let boundaries = if self.has_all_digests() {
            &[][..]
        } else {
            &self.summary.boundary_digests
        };
        self.digests.iter().chain(boundaries).copied()
    }
}

/// Fills the shortest gaps of `set`, which bounds its size.
pub(super) fn limit_range_count(set: SequenceSet) -> SequenceSet {
    let mut gaps: Vec<_> = set.ranges().windows(2).map(|pair| pair[0].end..pair[1].start).collect();
    gaps.sort_by_key(|gap| gap.end - gap.start);
    SequenceSet::from(set.get_bounds()).difference(&gaps.into_iter().rev().take(MAX_RANGE_COUNT - 1).collect())
}

/// Stores digests as little-endian bytes. As variable-length integers they would be longer and slower.
mod digest_bytes {
    use serde::{Deserialize, Deserializer, Serializer};

    pub fn serialize<S: Serializer>(digests: &[u64], serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(Vec::from_iter(digests.iter().map(|digest| digest.to_le_bytes())).as_flattened())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<u64>, D::Error> {
        Ok(<&[u8]>::deserialize(deserializer)?
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(u64::from_le_bytes)
            .collect())
    }
}
