//! Frozen types of format version 2 (commit a523f5e), and their conversions. Only the conversions may change.
//!
//! Published bytes are never rewritten, because digests cover them. They are converted each time that they are read.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use splitpath_record::legacy::{SourceQualityV1, TapCountersV1};
use splitpath_record::time::{HOUR_MS, INTERVAL_MS};
use splitpath_record::{Digest, SourceQuality, TapId};

use crate::codec::encode_with_version;
use crate::content::drop_defaults;
use crate::hour_report::HourSummary;
use crate::{
    BatchRange, Counters, DecodeError, Dimensions, HourContent, Interval, OutcomeBytes, Section, SectionKind, TapRow,
    Totals, VersionHeader,
};

pub(crate) const LEGACY_FORMAT_VERSION: u8 = 2;

#[derive(Serialize, Deserialize)]
enum SectionKindV2 {
    Summary,
    TapCounters,
    Outcomes,
    Cells(Dimensions),
}

#[derive(Serialize, Deserialize)]
struct SectionV2 {
    kind: SectionKindV2,
    offset: u64,
    length: u64,
    digest: Digest,
}

impl From<SectionV2> for Section {
    fn from(old: SectionV2) -> Self {
        Self {
            kind: match old.kind {
                SectionKindV2::Summary => SectionKind::Summary,
                SectionKindV2::TapCounters => SectionKind::TapCounters,
                SectionKindV2::Outcomes => SectionKind::Outcomes,
                SectionKindV2::Cells(dimensions) => SectionKind::Cells(dimensions),
            },
            offset: old.offset,
            length: old.length,
            digest: old.digest,
        }
    }
}

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct VersionHeaderV2 {
    hour_start_ms: u64,
    version: u32,
    reason: String,
    published_at_ms: Option<u64>,
    previous_digest: Option<Digest>,
    rules_digests: Vec<Digest>,
    notes: Vec<String>,
    source_quality: SourceQualityV1,
    sections: Vec<SectionV2>,
}

#[derive(Deserialize)]
struct TapRowV2 {
    tap: String,
    bytes: i128,
    packets: i128,
    row_bytes: i128,
    row_packets: i128,
    outcomes: OutcomeBytes,
    source_quality: SourceQualityV1,
}

#[derive(Deserialize)]
pub(crate) struct HourSummaryV2 {
    rows: BTreeMap<String, Counters>,
    taps: Vec<TapRowV2>,
    batches: Vec<(String, BatchRange)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct TapCounterSectionV2 {
    tap_counters: BTreeMap<(Interval, TapId), TapCountersV1>,
    source_quality: BTreeMap<TapId, SourceQualityV1>,
}

#[derive(Deserialize)]
struct HourContentV2 {
    hour_start_ms: u64,
    totals: Totals,
    tap_names: BTreeMap<TapId, String>,
    counters: TapCounterSectionV2,
    rules_digests: Vec<Digest>,
    batches: Vec<BatchRange>,
    notes: Vec<String>,
}

#[derive(Deserialize)]
pub(crate) struct HourSumsV2(BTreeMap<u64, HourContentV2>);

impl From<VersionHeaderV2> for VersionHeader {
    fn from(old: VersionHeaderV2) -> Self {
        Self {
            hour_start_ms: old.hour_start_ms,
            version: old.version,
            reason: old.reason,
            published_at_ms: old.published_at_ms,
            previous_digest: old.previous_digest,
            rules_digests: old.rules_digests,
            notes: old.notes,
            source_quality: old.source_quality.into(),
            sections: old.sections.into_iter().map(Into::into).collect(),
            stored_digest: None,
        }
    }
}

impl From<HourSummaryV2> for HourSummary {
    fn from(HourSummaryV2 { rows, taps, batches }: HourSummaryV2) -> Self {
        let convert_row = |TapRowV2 {
                               tap,
                               bytes,
                               packets,
                               row_bytes,
                               row_packets,
                               outcomes,
                               source_quality,
                           }| {
            let source_quality = source_quality.into();
            TapRow {
                tap,
                bytes,
                packets,
                row_bytes,
                row_packets,
                outcomes,
                source_quality,
                ..TapRow::default()
            }
        };
        Self {
            rows,
            taps: taps.into_iter().map(convert_row).collect(),
            batches,
        }
    }
}

impl TapCounterSectionV2 {
    /// Version 2 dates defects only by their hour. They go to its first interval, and a loss marks all its intervals.
    pub fn into_content(self, hour_start_ms: u64) -> HourContent {
        let mut content = HourContent {
            tap_counters: (self.tap_counters.into_iter())
                .map(|(key, counters)| (key, counters.into()))
                .collect(),
            ..HourContent::new(hour_start_ms)
        };
        for (tap, quality) in self.source_quality {
            let quality = SourceQuality::from(quality);
            content
                .source_quality
                .insert((Interval::from_time_ms(hour_start_ms), tap), quality);
            for offset_ms in (0..HOUR_MS)
                .step_by(INTERVAL_MS as usize)
                .filter(|_| quality.has_loss())
            {
                let interval = Interval::from_time_ms(hour_start_ms + offset_ms);
                content.source_quality.entry((interval, tap)).or_default().loss_marks = 1;
            }
        }
        content
    }
}

impl From<HourSumsV2> for BTreeMap<u64, HourContent> {
    fn from(HourSumsV2(hours): HourSumsV2) -> Self {
        let convert_hour = |HourContentV2 {
                                hour_start_ms,
                                totals,
                                tap_names,
                                counters,
                                rules_digests,
                                batches,
                                notes,
                            }| {
            let content = counters.into_content(hour_start_ms);
            (
                hour_start_ms,
                HourContent {
                    totals,
                    tap_names,
                    rules_digests,
                    batches,
                    notes,
                    ..content
                },
            )
        };
        hours.into_values().map(convert_hour).collect()
    }
}

/// Removes one header from `manifest`, which has format version 2, and returns the bytes that its digest covers.
pub fn take_legacy_header(manifest: &mut &[u8]) -> Result<Vec<u8>, DecodeError> {
    let (_, rest) = postcard::take_from_bytes::<VersionHeaderV2>(manifest)
        .map_err(|error| DecodeError::Malformed(error.to_string()))?;
    let header = [&[LEGACY_FORMAT_VERSION], &manifest[..manifest.len() - rest.len()]].concat();
    *manifest = rest;
    Ok(header)
}

/// Returns the digest of the tap counters of `content` in format version 2, unless that format lacks a field for them.
pub(crate) fn compute_legacy_counter_digest(content: &HourContent) -> Option<Digest> {
    let mut source_quality = BTreeMap::<_, SourceQualityV1>::new();
    for (&(_, tap), &quality) in &content.source_quality {
        let shared = SourceQualityV1::from_shared_counters(quality);
        if SourceQuality::from(shared)
            != (SourceQuality {
                loss_marks: 0,
                ..quality
            })
        {
            return None;
        }
        *source_quality.entry(tap).or_default() += shared;
    }
    let tap_counters = drop_defaults(&content.tap_counters);
    // Version 2 has marks only as the effect of a loss counter. An hour without records is unmeasured without them too.
    let has_mark_without_loss = (content.source_quality.iter()).any(|((_, tap), quality)| {
        quality.without_retractions().loss_marks > 0 && !SourceQuality::from(source_quality[tap]).has_loss()
    });
    if has_mark_without_loss && !tap_counters.is_empty() {
        return None;
    }
    let source_quality = drop_defaults(&source_quality);
    let encoded = encode_with_version(
        LEGACY_FORMAT_VERSION,
        &TapCounterSectionV2 {
            tap_counters: (tap_counters.into_iter())
                .map(|(key, counters)| (key, counters.into()))
                .collect(),
            source_quality,
        },
    );
    drop_defaults(&content.withdrawn)
        .is_empty()
        .then(|| Digest::from_content(&encoded))
}

/// Returns the header and body of version 1 of an hour without records. That version is never stored, but later
/// versions and statements cite its digest, so it keeps this encoding in all releases.
pub(crate) fn encode_empty_version(hour_start_ms: u64, version: u32) -> (Vec<u8>, Vec<u8>) {
    let mut sections = Vec::new();
    let mut body = Vec::new();
    for (kind, empty_collection_count) in [
        (SectionKindV2::Summary, 3),
        (SectionKindV2::TapCounters, 2),
        (SectionKindV2::Outcomes, 2),
        (SectionKindV2::Cells(Dimensions::ALL), 4),
    ] {
        let encoded = &[LEGACY_FORMAT_VERSION, 0, 0, 0, 0][..=empty_collection_count];
        sections.push(SectionV2 {
            kind,
            offset: body.len() as u64,
            length: encoded.len() as u64,
            digest: Digest::from_content(encoded),
        });
        body.extend_from_slice(encoded);
    }
    let reason = "closed without records".to_owned();
    let header = VersionHeaderV2 {
        hour_start_ms,
        version,
        reason,
        sections,
        ..VersionHeaderV2::default()
    };
    (encode_with_version(LEGACY_FORMAT_VERSION, &header), body)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ReportVersion, SectionReader};

    #[test]
    fn old_loss_marks_its_whole_hour_and_recomputing_that_hour_makes_no_new_version() {
        let gap = SourceQualityV1 {
            sequence_gaps: 1,
            ..SourceQualityV1::default()
        };
        let counters = TapCounterSectionV2 {
            tap_counters: BTreeMap::new(),
            source_quality: [(0, gap)].into(),
        };
        let mut old = ReportVersion::new_empty(HOUR_MS);
        let encoded = encode_with_version(LEGACY_FORMAT_VERSION, &counters);
        old.header.sections[1] = Section::append_to(&mut old.body, SectionKind::TapCounters, &encoded);
        let total: SourceQuality = old.read_content().unwrap().source_quality.into_values().sum();
        assert_eq!(
            total,
            SourceQuality {
                loss_marks: 12,
                ..gap.into()
            }
        );

        for (sequence_gaps, filtered_bytes, is_same) in [(1, 0, true), (2, 0, false), (1, 5, false)] {
            let quality = SourceQuality {
                sequence_gaps,
                filtered_bytes,
                loss_marks: 1,
                ..SourceQuality::default()
            };
            let content = HourContent {
                tap_names: [(0, "link01".to_owned())].into(),
                source_quality: [((Interval::from_time_ms(HOUR_MS + INTERVAL_MS), 0), quality)].into(),
                ..HourContent::new(HOUR_MS)
            };
            let recomputed = ReportVersion::new(&content, "late records", None).unwrap();
            let mut header = recomputed.header.clone();
            header.sections[1] = old.header.sections[1];
            assert_eq!(recomputed.has_same_counters(&content, &header), is_same);
        }
    }
}
