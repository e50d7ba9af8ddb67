//! The hourly report as readers see it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use splitpath_record::{SourceQuality, TapId};
use utoipa::ToSchema;

use crate::table::CellTable;
use crate::{BatchRange, Counters, FlowOutcome, HourContent, VersionHeader, VersionInfo};

/// One version of one hour.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HourReport {
    /// Start of the hour, RFC 3339 in UTC.
    pub hour: String,
    pub version: u32,
    pub total_bytes: i128,
    pub total_packets: i128,
    pub total_flows: i128,
    /// Sorted by label.
    pub rows: Vec<LabelRow>,
    /// Sorted by tap name.
    pub taps: Vec<TapRow>,
    /// Whether some bytes were scaled up from a sampled source.
    pub is_estimate: bool,
    pub notes: Vec<String>,
    /// Why this version was published.
    pub reason: String,
    pub published_at: Option<String>,
    pub digest: String,
    /// Digest of the hour's previous version.
    pub previous_digest: Option<String>,
    /// Digests of the rule sets that were in force, oldest first.
    pub rules_digests: Vec<String>,
    pub batches: Vec<CoveredBatches>,
}

/// The traffic of one label.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LabelRow {
    pub label: String,
    pub bytes: i128,
    pub packets: i128,
    pub flows: i128,
}

/// One tap's own counters, beside what the rows hold for that tap.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TapRow {
    pub tap: String,
    /// Counted by the tap.
    pub bytes: i128,
    /// Counted by the tap.
    pub packets: i128,
    /// The tap's part of the rows.
    pub row_bytes: i128,
    /// The tap's part of the rows.
    pub row_packets: i128,
    pub outcomes: OutcomeBytes,
    pub source_quality: SourceQuality,
    /// Withdrawn, or moved to another tap. Not part of `bytes`.
    pub withdrawn_bytes: i128,
    pub withdrawn_packets: i128,
    /// Moved to the tap by an operator. Part of `bytes`, or of `withdrawn_bytes` if they have left again.
    #[serde(with = "splitpath_record::since_v5", default)]
    pub added_bytes: i128,
    #[serde(with = "splitpath_record::since_v5", default)]
    pub added_packets: i128,
}

/// Bytes by what the join did with their flows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OutcomeBytes {
    /// Both halves were seen.
    pub matched_bytes: i128,
    /// The part of `matched_bytes` whose halves were seen by different taps.
    pub split_bytes: i128,
    pub one_sided_bytes: i128,
    /// The source was overloaded and skipped inspection.
    pub bypassed_bytes: i128,
    /// The gateway was overloaded and skipped classification.
    pub shed_bytes: i128,
}

impl OutcomeBytes {
    pub fn add_bytes(&mut self, outcome: FlowOutcome, bytes: i128) {
        *match outcome {
            FlowOutcome::Matched => &mut self.matched_bytes,
            FlowOutcome::Split => &mut self.split_bytes,
            FlowOutcome::OneSided => &mut self.one_sided_bytes,
            FlowOutcome::Bypassed => &mut self.bypassed_bytes,
            FlowOutcome::Shed => &mut self.shed_bytes,
        } += bytes;
    }
}

impl std::ops::AddAssign for OutcomeBytes {
    fn add_assign(&mut self, other: Self) {
        self.matched_bytes += other.matched_bytes;
        self.split_bytes += other.split_bytes;
        self.one_sided_bytes += other.one_sided_bytes;
        self.bypassed_bytes += other.bypassed_bytes;
        self.shed_bytes += other.shed_bytes;
    }
}

/// The batches of one stream that a version covers.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CoveredBatches {
    pub tap: String,
    /// Each start of a tap opens a stream with a higher number.
    pub stream: u32,
    pub start_sequence: u64,
    /// Exclusive.
    pub end_sequence: u64,
}

/// The stored part of an [`HourReport`] that is not in the version's header.
#[derive(Serialize, Deserialize)]
pub(crate) struct HourSummary {
    pub rows: BTreeMap<String, Counters>,
    pub taps: Vec<TapRow>,
    /// With the name of each stream's tap.
    pub batches: Vec<(String, BatchRange)>,
}

impl HourSummary {
    pub fn new(content: &HourContent, active_taps: &BTreeMap<TapId, String>, table: &CellTable) -> Self {
        let mut taps: BTreeMap<_, TapRow> = BTreeMap::new();
        let mut class_sums = vec![Counters::default(); table.classes.len()];
        for (key, counters) in &table.cells {
            class_sums[key.class.index()] += *counters;
            let row = taps.entry(key.tap).or_default();
            row.row_bytes += counters.bytes;
            row.row_packets += counters.packets;
        }
        for ((_, tap), counters) in &content.tap_counters {
            let row = taps.entry(*tap).or_default();
            row.bytes += counters.bytes.cast_signed();
            row.packets += counters.packets.cast_signed();
        }
        for ((_, tap), counters) in &content.withdrawn {
            let row = taps.entry(*tap).or_default();
            row.withdrawn_bytes += counters.bytes.cast_signed();
            row.withdrawn_packets += counters.packets.cast_signed();
        }
        for ((_, tap), counters) in &content.added {
            let row = taps.entry(*tap).or_default();
            row.added_bytes += counters.bytes.cast_signed();
            row.added_packets += counters.packets.cast_signed();
        }
        for ((_, tap), quality) in &content.list_defects() {
            taps.entry(*tap).or_default().source_quality += *quality;
        }
        for (key, counters) in content.totals.iter_outcomes() {
            taps.entry(key.tap)
                .or_default()
                .outcomes
                .add_bytes(key.outcome, counters.bytes);
        }
        let mut rows: BTreeMap<String, Counters> = BTreeMap::new();
        for (class, counters) in table.classes.iter().zip(class_sums) {
            *rows.entry(class.label.clone()).or_default() += counters;
        }
        let complete_row = |(tap, name): (_, &String)| TapRow {
            tap: name.clone(),
            ..taps.remove(tap).unwrap_or_default()
        };
        let mut taps: Vec<_> = active_taps.iter().map(complete_row).collect();
        taps.sort_by(|left, right| left.tap.cmp(&right.tap));
        let batches = content
            .batches
            .iter()
            .map(|range| (content.tap_names[&range.stream.tap].clone(), range.clone()));
        Self {
            rows,
            taps,
            batches: batches.collect(),
        }
    }
}

impl HourReport {
    pub(crate) fn new(header: &VersionHeader, summary: HourSummary) -> Self {
        let total: Counters = summary.rows.values().copied().sum();
        let create_row = |(label, Counters { bytes, packets, flows })| LabelRow {
            label,
            bytes,
            packets,
            flows,
        };
        let describe_batches = |(tap, range): (String, BatchRange)| CoveredBatches {
            tap,
            stream: range.stream.epoch,
            start_sequence: range.sequences.start,
            end_sequence: range.sequences.end,
        };
        let VersionInfo {
            hour,
            version,
            reason,
            published_at,
            digest,
            previous_digest,
            rules_digests,
            notes,
            ..
        } = VersionInfo::new(header, 0);
        Self {
            hour,
            version,
            total_bytes: total.bytes,
            total_packets: total.packets,
            total_flows: total.flows,
            rows: summary.rows.into_iter().map(create_row).collect(),
            taps: summary.taps,
            is_estimate: header.is_estimate(),
            notes,
            reason,
            published_at,
            digest,
            previous_digest,
            rules_digests,
            batches: summary.batches.into_iter().map(describe_batches).collect(),
        }
    }
}
