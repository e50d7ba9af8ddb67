//! The stored form of one version of one hour: a header and independently readable sections.

use std::collections::BTreeMap;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use splitpath_record::{Digest, SourceQuality, TapCounters, TapId};

use crate::content::drop_defaults;
use crate::hour_report::HourSummary;
use crate::rollup::build_rollups;
use crate::table::PackedTable;
use crate::{
    CheckError, Counters, DecodeError, Dimensions, HourContent, HourReport, Interval, OutcomeKey, Totals,
    decode_versioned, encode_versioned,
};

pub(crate) type TapNames = BTreeMap<TapId, String>;
pub(crate) type CellSection = (TapNames, PackedTable);
pub(crate) type OutcomeSection = (TapNames, Vec<(OutcomeKey, Counters)>);
type ByTapInterval<T> = BTreeMap<(Interval, TapId), T>;
/// `tap_counters`, `source_quality` and `withdrawn` of an [`HourContent`].
pub(crate) type TapCounterSection =
    (ByTapInterval<TapCounters>, ByTapInterval<SourceQuality>, ByTapInterval<TapCounters>);

/// What a section holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SectionKind {
    /// The rows, taps and batches of the hourly report.
    Summary,
    /// The taps' own counters per interval, and their source quality.
    TapCounters,
    Outcomes,
    Cells(Dimensions),
}

/// A byte range of a version's body.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Section {
    pub kind: SectionKind,
    pub offset: u64,
    pub length: u64,
    pub digest: Digest,
}

/// Identifies a version and, through the digests of its sections, all of its content.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VersionHeader {
    pub hour_start_ms: u64,
    pub version: u32,
    pub reason: String,
    /// Wall time. `None` for an hour that closed without records.
    pub published_at_ms: Option<u64>,
    /// Digest of the header of the same hour's previous version.
    pub previous_digest: Option<Digest>,
    pub rules_digests: Vec<Digest>,
    pub notes: Vec<String>,
    /// Sum over all taps.
    pub source_quality: SourceQuality,
    pub sections: Vec<Section>,
}

impl VersionHeader {
    pub fn compute_digest(&self) -> Digest {
        Digest::from_content(&encode_versioned(self))
    }

    /// Whether some bytes were scaled up from a sampled source.
    pub fn is_estimate(&self) -> bool {
        self.source_quality.estimated_bytes > 0
    }

    pub fn get_body_length(&self) -> u64 {
        self.sections.iter().map(|section| section.length).sum()
    }

    /// Whether both versions have equal cells, outcomes, tap counters and source quality.
    pub fn has_same_counters(&self, other: &Self) -> bool {
        self.iter_counter_digests().eq(other.iter_counter_digests())
    }

    /// Makes this the version that follows `previous`.
    pub fn link_after(&mut self, previous: &Self) {
        self.version = previous.version + 1;
        self.previous_digest = Some(previous.compute_digest());
    }

    fn iter_counter_digests(&self) -> impl Iterator<Item = Digest> {
        let is_primary = |section: &&Section| {
            matches!(
                section.kind,
                SectionKind::TapCounters | SectionKind::Outcomes | SectionKind::Cells(Dimensions::ALL)
            )
        };
        self.sections.iter().filter(is_primary).map(|section| section.digest)
    }

    /// The smallest section that holds what `required` describes.
    pub fn find_section(&self, required: SectionKind) -> Option<&Section> {
        let is_sufficient = |section: &&Section| match (section.kind, required) {
            (SectionKind::Cells(stored), SectionKind::Cells(required)) => stored.covers(required),
            (stored, required) => stored == required,
        };
        self.sections.iter().filter(is_sufficient).min_by_key(|section| section.length)
    }
}

/// A version whose sections can be read one at a time.
pub trait SectionReader {
    type Error: From<DecodeError>;

    fn get_header(&self) -> &VersionHeader;

    /// Returns the bytes of `section`, which is an element of the header's `sections`.
    fn read_section(&self, section: &Section) -> Result<Vec<u8>, Self::Error>;

    /// Reads the hourly report.
    fn read_report(&self) -> Result<HourReport, Self::Error> {
        Ok(HourReport::new(self.get_header(), decode_section(self, SectionKind::Summary)?))
    }

    /// Reads everything that the version was made from.
    fn read_content(&self) -> Result<HourContent, Self::Error> {
        let summary: HourSummary = decode_section(self, SectionKind::Summary)?;
        let (tap_counters, source_quality, withdrawn): TapCounterSection =
            decode_section(self, SectionKind::TapCounters)?;
        let (_, outcomes): OutcomeSection = decode_section(self, SectionKind::Outcomes)?;
        let (mut tap_names, table): CellSection = decode_section(self, SectionKind::Cells(Dimensions::ALL))?;
        tap_names.extend(summary.batches.iter().map(|(name, range)| (range.stream.tap, name.clone())));
        let header = self.get_header();
        Ok(HourContent {
            hour_start_ms: header.hour_start_ms,
            totals: Totals::from_tables(table.unpack_runs(|_| true)?, outcomes),
            tap_names,
            tap_counters,
            source_quality,
            withdrawn,
            rules_digests: header.rules_digests.clone(),
            batches: summary.batches.into_iter().map(|(_, range)| range).collect(),
            notes: header.notes.clone(),
        })
    }
}

/// Reads and decodes the smallest section of `reader` that holds `kind`.
pub(crate) fn decode_section<T: DeserializeOwned, R: SectionReader + ?Sized>(
    reader: &R,
    kind: SectionKind,
) -> Result<T, R::Error> {
    let section = reader.get_header().find_section(kind);
    let section = section.ok_or_else(|| DecodeError::Malformed(format!("the version has no {kind:?} section")))?;
    Ok(decode_versioned(&reader.read_section(section)?)?)
}

/// A complete version in memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ReportVersion {
    pub header: VersionHeader,
    pub body: Vec<u8>,
}

impl ReportVersion {
    /// Checks `content` against its tap counters and encodes it as version 1.
    pub fn new(content: &HourContent, reason: &str, published_at_ms: Option<u64>) -> Result<Self, CheckError> {
        content.check_tap_counters()?;
        let source_quality = content.source_quality.values().copied().sum();
        let header = VersionHeader {
            hour_start_ms: content.hour_start_ms,
            version: 1,
            reason: reason.to_owned(),
            published_at_ms,
            previous_digest: None,
            rules_digests: content.rules_digests.clone(),
            notes: content.notes.clone(),
            source_quality,
            sections: Vec::new(),
        };
        let mut version = Self { header, body: Vec::new() };
        let tap_names: TapNames =
            content.list_active_taps().into_iter().map(|tap| (tap, content.tap_names[&tap].clone())).collect();
        let full_table = content.totals.to_cell_table();
        version.append_section(SectionKind::Summary, &HourSummary::new(content, &tap_names, &full_table));
        let tap_counters: TapCounterSection =
            (content.tap_counters.clone(), drop_defaults(&content.source_quality), drop_defaults(&content.withdrawn));
        version.append_section(SectionKind::TapCounters, &tap_counters);
        version.append_section(SectionKind::Outcomes, &(&tap_names, content.totals.to_outcome_table()));
        for (dimensions, table) in build_rollups(full_table).into_iter().rev() {
            version.append_section(SectionKind::Cells(dimensions), &(&tap_names, table.into_packed()));
        }
        Ok(version)
    }

    /// Version 1 of an hour that closed without records. It depends only on the hour, so it is never stored.
    pub fn new_empty(hour_start_ms: u64) -> Self {
        Self::new(&HourContent::new(hour_start_ms), "closed without records", None)
            .expect("an empty hour is consistent")
    }

    fn append_section(&mut self, kind: SectionKind, value: &impl Serialize) {
        let encoded = encode_versioned(value);
        let (offset, length) = (self.body.len() as u64, encoded.len() as u64);
        self.header.sections.push(Section { kind, offset, length, digest: Digest::from_content(&encoded) });
        self.body.extend(encoded);
    }
}

impl SectionReader for ReportVersion {
    type Error = DecodeError;

    fn get_header(&self) -> &VersionHeader {
        &self.header
    }

    fn read_section(&self, section: &Section) -> Result<Vec<u8>, DecodeError> {
        Ok(self.body[section.offset as usize..][..section.length as usize].to_vec())
    }
}
