//! What the ledger knows about one file that was sent.

use super::RecordList;
use crate::input::Prefix;
use serde::{Deserialize, Serialize};
use splitpath_record::{Ledger, RecordDigest, SequenceSet};

/// Of the times of an entry.
pub(super) const MAX_RANGE_COUNT: usize = 8;
/// States that an interrupted file has made and lifted no mark. Earlier releases find no entry with this id.
pub(super) const UNMARKED_ID: u64 = u64::MAX;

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
    /// Includes the records that were skipped because they were saved already.
    pub record_count: u64,
    pub id: u64,
    /// See [`RecordTally`](crate::tally::RecordTally) for these two.
    pub half_sum: u64,
    pub time_unit_ms: u64,
    /// The tally's `digests_from_ms`, the digest of the decoding options, the latest start, and 0. Release 0.2.0 wrote
    /// four record digests here, and both releases read each other's entries during an upgrade.
    pub parameters: [u64; 4],
    /// Includes the start of every piece.
    pub time_ms: SequenceSet,
    /// The first few bytes, which are quick to compare, and all bytes that gave the records. They identify the file
    /// even if it now decodes differently.
    pub content: Option<[Prefix; 2]>,
    /// The number of withdrawals before the file was sent. Only later ones apply to it.
    pub withdrawal_count: usize,
    /// The `id` of each interrupted entry that this file continued, and makes obsolete, and the `sequence_id` and
    /// boundary ids of its [`FileFindings`](splitpath_netflow::FileFindings).
    /// An interrupted entry has at most [`UNMARKED_ID`].
    pub continued_ids: Vec<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct FileEntry {
    pub summary: FileSummary,
    /// See [`FileEntry::get_digests_from_ms`].
    #[serde(with = "digest_bytes")]
    pub digests: Vec<u64>,
    /// The records of `digests`. Empty if the entry is from a page of version 1.
    #[serde(skip)]
    pub records: RecordList,
}

impl FileSummary {
    /// Returns the part of `time_ms` in which the entry may still have records after the withdrawals of `ledger`.
    pub fn get_counted_ms(&self, ledger: &Ledger) -> SequenceSet {
        self.time_ms.difference(&ledger.get_withdrawn_ms(self.withdrawal_count))
    }

    /// Returns whether all records of the entry certainly still count.
    pub fn is_intact(&self, ledger: &Ledger) -> bool {
        self.time_ms.is_disjoint(&ledger.get_changed_ms(self.withdrawal_count))
    }

    /// Returns whether `record` certainly starts or ends after all records of the entry.
    pub fn precedes_record(&self, record: &RecordDigest) -> bool {
        matches!(self.kind, EntryKind::Complete | EntryKind::Interrupted)
            && (record.end_ms > self.time_ms.get_bounds().end
                || self.get_options_digest().is_some() && record.get_start_ms() > self.parameters[2])
    }

    pub fn is_unmarked_part(&self) -> bool {
        self.kind == EntryKind::Interrupted && self.continued_ids == [UNMARKED_ID]
    }

    pub fn get_options_digest(&self) -> Option<u64> {
        let [_, options_digest, _, legacy_digest] = self.parameters;
        (self.kind != EntryKind::Legacy && legacy_digest == 0).then_some(options_digest)
    }
}

impl From<FileSummary> for FileEntry {
    fn from(summary: FileSummary) -> Self {
        Self {
            summary,
            ..Self::default()
        }
    }
}

impl FileEntry {
    /// Returns an entry for unknown records in `time_ms`, which were saved after the withdrawals of `ledger`.
    pub fn from_time(kind: EntryKind, time_ms: &SequenceSet, ledger: &Ledger) -> Self {
        Self::from(FileSummary {
            kind,
            record_count: u64::MAX,
            time_ms: time_ms.limit_range_count(MAX_RANGE_COUNT),
            withdrawal_count: ledger.count_withdrawals(),
            ..FileSummary::default()
        })
    }

    /// Returns an entry for the records of each move from another tap. Only the log can identify them.
    pub fn list_incoming_moves(ledger: &Ledger) -> impl Iterator<Item = Self> {
        ledger.incoming_moves.iter().map(|(time_ms, withdrawal_count)| {
            let mut entry = Self::from_time(EntryKind::Unidentified, &time_ms.clone().into(), ledger);
            entry.summary.withdrawal_count = *withdrawal_count;
            entry
        })
    }

    /// Returns one entry with the times in which `entries` may still have records.
    pub fn merge_entries<'a>(kind: EntryKind, entries: impl Iterator<Item = &'a Self>, ledger: &Ledger) -> Self {
        let times_ms = entries.flat_map(|entry| entry.summary.get_counted_ms(ledger).ranges().to_vec());
        Self::from_time(kind, &times_ms.collect(), ledger)
    }

    /// `digests` has those of all records that end at or after the returned time.
    pub fn get_digests_from_ms(&self) -> u64 {
        if self.digests.len() as u64 == self.summary.record_count {
            0
        } else if self.digests.is_empty() || self.summary.get_options_digest().is_none() {
            u64::MAX
        } else {
            self.summary.parameters[0]
        }
    }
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
