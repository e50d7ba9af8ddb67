//! How much of each run's spool is saved. The cluster keeps this, so it stays right if the spool is old or empty.

use super::spool_directory::SpoolSegmentId;
use super::unsent_input::UnsentMark;
use crate::Defects;
use crate::defects::CollectorOutput;
use crate::position_encoding::{INVALID_POSITION, decode_position, encode_position};
use crate::shared_position::{FILE_STATE_SCHEMA_VERSION, FILE_STATE_TAG};
use anyhow::{Context, Result};
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use splitpath_netflow::{
    CountedPoints, CoverageMonitor, DomainTemplates, ExportProgress, ExporterScope, FinalOptions, Handover,
};
use splitpath_record::{LinkExporters, MessageRange, Record, with_schema_version};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};
use std::sync::Arc;

/// Its content is compressed, because the sessions of one router have nearly equal states.
const POSITION_TAG: &[u8] = b"L\x06";
const VERSION_5_TAG: &[u8] = b"L\x05";
const VERSION_4_TAG: &[u8] = b"L\x04";
/// Its compressed content may continue with that of version 4, which 0.3.0 ignores.
const VERSION_3_TAG: &[u8] = b"L\x03";
/// A position of version 3 may follow, which 0.2.0 ignores.
const VERSION_2_TAG: &[u8] = b"L\x02";
/// Version 1 has only the first three fields.
const VERSION_1_TAG: &[u8] = b"L\x01";
/// The number of runs that stay listed after their segments are deleted.
const MAX_DELETED_RUN_COUNT: usize = 8;

/// The end of a frame.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) struct SpoolOffset {
    pub segment: SpoolSegmentId,
    pub offset: u64,
}

impl SpoolOffset {
    pub fn compute_digest(self) -> u64 {
        let words = [self.segment.run_id, self.segment.index.into(), self.offset];
        xxhash_rust::xxh3::xxh3_64(words.map(u64::to_le_bytes).as_flattened())
    }
}

/// A frame that was read, and whose records did not all fit in one batch.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SplitFrame {
    pub end: SpoolOffset,
    /// Identifies the message in another spool.
    pub payload_hash: u64,
    pub record_count: u64,
    /// The number of its last records that are in no batch yet.
    pub remaining_count: u64,
    /// Covers the event times of those records.
    pub time_ms: Range<u64>,
    /// The watermark that holds after them, or 0.
    pub watermark_ms: u64,
    /// The bytes of those records. They show whether another decoder has the same sampling rates and running totals.
    #[serde(with = "splitpath_record::since_v3")]
    pub remaining_bytes: Option<u128>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct SpoolPosition {
    /// The end of what was read of each run, in the order of reading.
    run_ends: Vec<SpoolOffset>,
    /// An unlisted run up to this id may have been saved. A later one has not.
    max_unlisted_run_id: u64,
    /// The frames before which the decoder's state was found to be out of date, with the time of that discovery.
    pub state_resets: BTreeMap<SpoolOffset, u64>,
    /// More than one only if a process has not yet reached that of its predecessor.
    pub split_frames: Vec<SplitFrame>,
    pub progress: ExportProgress,
    /// The frame at which this spool took over from another, until a snapshot after it is the oldest one.
    pub handover: Option<(SpoolOffset, Handover)>,
    /// For each listed run that another spool took over from, the arrival time of that spool's first input, or 0.
    pub successor_starts_ms: BTreeMap<u64, u64>,
    #[serde(with = "splitpath_record::since_v3")]
    pub coverage_monitor: CoverageMonitor,
    #[serde(with = "splitpath_record::since_v3")]
    pub counted_points: CountedPoints,
    /// Those that the other spool had at `handover`.
    #[serde(with = "splitpath_record::since_v3")]
    pub inherited_points: CountedPoints,
    /// The marks that other kinds of source have reported for input after this position.
    #[serde(with = "splitpath_record::since_v4")]
    pub unsent_marks: Vec<UnsentMark>,
    /// The choices of the files that have preceded the first run.
    #[serde(with = "splitpath_record::since_v4")]
    pub file_points: CountedPoints,
    /// The options at the end of those files.
    #[serde(with = "splitpath_record::since_v4")]
    pub file_options: FinalOptions,
    /// The frames from which the link's declarations differ from those of the decoder, until their segments are deleted.
    #[serde(with = "splitpath_record::since_v5")]
    pub exporter_changes: BTreeMap<SpoolOffset, Arc<LinkExporters>>,
    /// Only the link with the tap's name, which counts the filtered bytes, saves the sessions of its omitted senders.
    #[serde(with = "splitpath_record::since_v6")]
    pub scope: ExporterScope,
    /// The runs of this spool for which `identifies_run` is false, and which count as read.
    #[serde(skip)]
    pub skipped_run_ids: BTreeSet<u64>,
}

/// For tests: returns the position `encoded` as release 0.2.0 stored it.
pub fn convert_position_to_version_2(encoded: &[u8]) -> Bytes {
    let position = SpoolPosition::decode(encoded).expect("the position is valid");
    with_schema_version(2, || encode_position(VERSION_2_TAG, &position))
}

/// See `Source::take_last_messages`.
pub(super) fn list_last_messages(encoded: &[u8], watermark_ms: u64) -> Result<Vec<MessageRange>> {
    if encoded.starts_with(POSITION_TAG) || encoded.starts_with(VERSION_5_TAG) {
        return Ok(Vec::new());
    }
    let position = SpoolPosition::decode(encoded)?;
    Ok((position.progress).list_last_messages(&position.coverage_monitor, watermark_ms))
}

impl SpoolPosition {
    pub fn decode(encoded: &[u8]) -> Result<Self> {
        let decompress = |content| lz4_flex::block::decompress_size_prepended(content).context(INVALID_POSITION);
        if let Some(content) = encoded.strip_prefix(POSITION_TAG) {
            return postcard::from_bytes(&decompress(content)?).context(INVALID_POSITION);
        }
        if let Some(content) = encoded.strip_prefix(VERSION_5_TAG) {
            let content = decompress(content)?;
            return with_schema_version(5, || postcard::from_bytes(&content)).context(INVALID_POSITION);
        }
        let decode_version_4 = |content: &[u8]| with_schema_version(4, || postcard::from_bytes(content));
        if let Some(content) = encoded.strip_prefix(VERSION_4_TAG) {
            return decode_version_4(&decompress(content)?).context(INVALID_POSITION);
        }
        if let Some(content) = encoded.strip_prefix(VERSION_3_TAG) {
            let content = decompress(content)?;
            return match with_schema_version(3, || postcard::take_from_bytes(&content)).context(INVALID_POSITION)? {
                (position, []) => Ok(position),
                (_, rest) => decode_version_4(rest).context(INVALID_POSITION),
            };
        }
        if let Some(content) = encoded.strip_prefix(VERSION_2_TAG) {
            let (position, rest) =
                with_schema_version(2, || postcard::take_from_bytes::<Self>(content)).context(INVALID_POSITION)?;
            return if rest.is_empty() {
                let counted_points = CountedPoints::from_unlisted_end(position.progress.get_newest_export_ms());
                Ok(Self {
                    counted_points,
                    ..position
                })
            } else {
                Self::decode(rest)
            };
        }
        let (run_ends, max_unlisted_run_id, state_resets) = decode_position(VERSION_1_TAG, encoded)?;
        Ok(Self {
            run_ends,
            max_unlisted_run_id,
            state_resets,
            ..Self::default()
        })
    }

    /// Every tap of a cluster with `cluster_version` can decode the result.
    pub fn encode(&self, cluster_version: u8) -> Bytes {
        let tag = match cluster_version {
            ..5 => VERSION_4_TAG,
            5 => VERSION_5_TAG,
            _ => POSITION_TAG,
        };
        let content = with_schema_version(cluster_version.max(4), || encode_position(&[], self));
        [tag, &lz4_flex::block::compress_prepend_size(&content)].concat().into()
    }

    pub fn get_last_offset(&self) -> Option<SpoolOffset> {
        self.run_ends.last().copied()
    }

    /// Returns whether the last frame that was read is missing from the spool with `segments`.
    pub fn is_from_other_spool(&self, segments: &BTreeMap<SpoolSegmentId, u64>) -> bool {
        self.get_last_offset()
            .is_some_and(|end| segments.get(&end.segment) < Some(&end.offset))
    }

    fn find_run(&self, run_id: u64) -> Option<usize> {
        self.run_ends.iter().rposition(|end| end.segment.run_id == run_id)
    }

    /// Returns false if it is unknown how much of the run was saved.
    pub fn identifies_run(&self, run_id: u64) -> bool {
        run_id > self.max_unlisted_run_id || self.find_run(run_id).is_some()
    }

    /// Returns whether the first `offset` bytes of `segment` were read.
    pub fn covers_segment(&self, segment: SpoolSegmentId, offset: u64) -> bool {
        match self.find_run(segment.run_id) {
            Some(index) => SpoolOffset { segment, offset } <= self.run_ends[index],
            None => self.skipped_run_ids.contains(&segment.run_id),
        }
    }

    /// Returns the time before which the unread input of the spool with `segments` reached no spool that was read
    /// since.
    pub fn get_exclusive_end_ms(&self, segments: &BTreeMap<SpoolSegmentId, u64>) -> u64 {
        let last_index = segments
            .keys()
            .filter_map(|segment| self.find_run(segment.run_id))
            .max();
        let later_ends = &self.run_ends[last_index.unwrap_or(self.run_ends.len())..];
        later_ends
            .iter()
            .filter_map(|end| self.successor_starts_ms.get(&end.segment.run_id).copied())
            .min()
            .unwrap_or(0)
    }

    /// Moves past the frame that ends at `end`. Returns false if the position was already past it.
    pub fn advance_to(&mut self, end: SpoolOffset) -> bool {
        let is_new = !self.covers_segment(end.segment, end.offset);
        if is_new {
            self.run_ends
                .retain(|listed| listed.segment.run_id != end.segment.run_id);
            self.run_ends.push(end);
        }
        is_new
    }

    /// Returns the offset up to which later frames of its segment may be decoded together with the frame that ends at
    /// `end`: they are all saved or all new, and the decoder changes before none of them.
    pub fn find_last_run_offset(&self, end: SpoolOffset, is_new: bool) -> u64 {
        let later = (Bound::Excluded(end), Bound::Unbounded);
        let changes = [
            self.state_resets.range(later).next().map(|(offset, _)| *offset),
            self.exporter_changes.range(later).next().map(|(offset, _)| *offset),
            (self.handover.as_ref().map(|(offset, _)| *offset)).filter(|offset| *offset > end),
        ];
        let changes = changes
            .into_iter()
            .flatten()
            .filter(|change| change.segment == end.segment);
        let saved_ends = self
            .run_ends
            .iter()
            .filter(|saved| !is_new && saved.segment == end.segment);
        (changes.map(|change| change.offset - 1))
            .chain(saved_ends.map(|saved| saved.offset))
            .min()
            .unwrap_or(u64::MAX)
    }

    /// Bounds the position's size, given the spool's `segments`.
    pub fn remove_old_runs(&mut self, segments: &BTreeMap<SpoolSegmentId, u64>) {
        let is_deleted = |end: &SpoolOffset| segments.keys().all(|segment| segment.run_id != end.segment.run_id);
        let old_count = self.run_ends.len().saturating_sub(MAX_DELETED_RUN_COUNT);
        let removed = self.run_ends.extract_if(..old_count, |end| is_deleted(end));
        self.max_unlisted_run_id = removed.fold(self.max_unlisted_run_id, |max_id, end| max_id.max(end.segment.run_id));
        let is_listed = |run_id| self.run_ends.iter().any(|end| end.segment.run_id == run_id);
        self.state_resets.retain(|reset, _| is_listed(reset.segment.run_id));
        self.exporter_changes
            .retain(|change, _| is_listed(change.segment.run_id));
        self.successor_starts_ms.retain(|&run_id, _| is_listed(run_id));
    }
}

/// Returns as losses all that the `encoded` position still waits for, and removes that from it.
pub(crate) fn take_open_losses(encoded: &mut Bytes) -> Result<Defects> {
    let mut position = SpoolPosition::decode(encoded)?;
    let mut defects = Defects::default();
    position.progress.report_open_losses(&mut CollectorOutput {
        records: &mut |_: &Record| {},
        defects: &mut defects,
        source: &"spool",
    });
    if !defects.descriptions.is_empty() {
        // A tag ends with the cluster version for which it is written.
        *encoded = position.encode(encoded[1]);
    }
    Ok(defects)
}

pub(crate) fn decode_progress(encoded: &[u8]) -> Result<ExportProgress> {
    SpoolPosition::decode(encoded).map(|position| position.progress)
}

pub(crate) fn decode_link_state(encoded: &[u8]) -> Result<(CoverageMonitor, CountedPoints, Vec<DomainTemplates>)> {
    SpoolPosition::decode(encoded).map(|position| {
        (
            position.coverage_monitor,
            position.counted_points,
            position.progress.list_sampled_domains(),
        )
    })
}

/// Makes the live position `encoded` continue `file_state`, which is a result of `Source::take_file_state`.
pub(crate) fn apply_file_state(encoded: &[u8], file_state: &[u8]) -> Result<Bytes> {
    let (monitor, points, options) = with_schema_version(FILE_STATE_SCHEMA_VERSION, || {
        decode_position(FILE_STATE_TAG, file_state)
    })?;
    let mut position = SpoolPosition::decode(encoded)?;
    position.coverage_monitor.inherit_faults(&monitor);
    // Input that was read must give the same records when it is decoded again.
    if position.get_last_offset().is_none() {
        (position.file_points, position.file_options) = (points, options);
    }
    Ok(position.encode(POSITION_TAG[1]))
}
