//! The stored form of one version of one hour: a header and independently readable sections.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use splitpath_record::{SourceQuality, TapCounters, TapId};

use crate::codec::{append_versioned, decode_body, decode_borrowed};
use crate::content::drop_defaults;
use crate::hour_report::HourSummary;
use crate::legacy::{LEGACY_FORMAT_VERSION, TapCounterSectionV2, compute_legacy_counter_digest, encode_empty_version};
use crate::rollup::{Rollup, build_rollups, unpack_rollup};
use crate::sparse::{SparseSection, TRAFFIC_DIMENSIONS, build_sparse_sections, read_sparse_cells, read_sparse_table};
use crate::table::PackedTable;
use crate::{
    CheckError, ClassDetail, CounterChecks, Counters, DecodeError, Dimensions, HourContent, HourReport, Interval,
    OutcomeKey, Section, SectionKind, SparseDimension, Totals, VersionHeader, Versioned, decode_versioned,
};

pub(crate) type TapNames = BTreeMap<TapId, String>;
pub(crate) type CellSection = (TapNames, PackedTable);
pub(crate) type OutcomeSection = (TapNames, Vec<(OutcomeKey, Counters)>);
type ByTapInterval<T> = BTreeMap<(Interval, TapId), T>;
/// `tap_counters`, `source_quality` and `withdrawn` of an [`HourContent`].
pub(crate) type TapCounterSection = (
    ByTapInterval<TapCounters>,
    ByTapInterval<SourceQuality>,
    ByTapInterval<TapCounters>,
);

pub(crate) type AddedCounterSection = ByTapInterval<TapCounters>;
pub(crate) type DerivedMarkSection = BTreeSet<(Interval, TapId)>;

/// A version whose sections can be read one at a time.
pub trait SectionReader {
    type Error: From<DecodeError>;

    fn get_header(&self) -> &VersionHeader;

    /// Returns the bytes of `section`, which is an element of the header's `sections`.
    fn read_section(&self, section: &Section) -> Result<Vec<u8>, Self::Error>;

    /// Reads the hourly report.
    fn read_report(&self) -> Result<HourReport, Self::Error> {
        Ok(HourReport::new(
            self.get_header(),
            decode_section(self, SectionKind::Summary)?,
        ))
    }

    /// Returns the intervals and taps with a stored mark.
    fn read_marked_intervals(&self) -> Result<BTreeSet<(Interval, TapId)>, Self::Error> {
        let (_, qualities, _) = read_tap_counters(self)?;
        let marked = qualities.into_iter().filter(|(_, quality)| quality.has_loss());
        Ok(marked.map(|(key, _)| key).collect())
    }

    fn read_counter_checks(&self) -> Result<CounterChecks, Self::Error> {
        match self.get_header().find_section(SectionKind::CounterChecks) {
            Some(_) => decode_section(self, SectionKind::CounterChecks),
            None => Ok(CounterChecks::new()),
        }
    }

    /// Returns the AS numbers that have cells for each interval.
    fn list_networks(&self) -> Result<Vec<u32>, Self::Error> {
        let dimension = SparseDimension::RemoteAs;
        Ok(read_sparse_table(self, dimension, dimension.get_finest_dimensions(), |_| None)?.listed_values)
    }

    /// Reads everything that the version was made from, apart from its interface counters and their marks.
    fn read_content(&self) -> Result<HourContent, Self::Error> {
        let summary: HourSummary = decode_section(self, SectionKind::Summary)?;
        let (tap_counters, mut source_quality, withdrawn) = read_tap_counters(self)?;
        let derived_marks = match self.get_header().find_section(SectionKind::DerivedMarks) {
            Some(_) => decode_section(self, SectionKind::DerivedMarks)?,
            None => DerivedMarkSection::new(),
        };
        let added = match self.get_header().find_section(SectionKind::AddedCounters) {
            Some(_) => decode_section(self, SectionKind::AddedCounters)?,
            None => AddedCounterSection::new(),
        };
        for key in &derived_marks {
            source_quality.entry(*key).or_default().loss_marks = 0;
        }
        let (_, outcomes): OutcomeSection = decode_section(self, SectionKind::Outcomes)?;
        let (mut tap_names, table) = read_cell_section(self, SectionKind::Cells(Dimensions::ALL))?;
        tap_names.extend(
            summary
                .batches
                .iter()
                .map(|(name, range)| (range.stream.tap, name.clone())),
        );
        let header = self.get_header();
        let (sparse, published_networks) = read_sparse_cells(self)?;
        let mut content = HourContent {
            published_networks,
            ended_intervals: None,
            hour_start_ms: header.hour_start_ms,
            totals: Totals::from_tables(table, outcomes, sparse)?,
            tap_names,
            tap_counters,
            source_quality: drop_defaults(&source_quality),
            derived_marks,
            withdrawn,
            added,
            rules_digests: header.rules_digests.clone(),
            batches: summary.batches.into_iter().map(|(_, range)| range).collect(),
            notes: header.notes.clone(),
        };
        content.remove_counter_checks(&self.read_counter_checks()?);
        Ok(content)
    }
}

fn read_smallest_section<R: SectionReader + ?Sized>(reader: &R, kind: SectionKind) -> Result<Vec<u8>, R::Error> {
    let section = reader.get_header().find_section(kind);
    reader.read_section(section.ok_or_else(|| DecodeError::Malformed(format!("the version has no {kind:?} section")))?)
}

/// Reads and decodes the smallest section of `reader` that holds `kind`. For tap counters, use [`read_tap_counters`].
pub(crate) fn decode_section<T: Versioned, R: SectionReader + ?Sized>(
    reader: &R,
    kind: SectionKind,
) -> Result<T, R::Error> {
    Ok(decode_versioned(&read_smallest_section(reader, kind)?)?)
}

/// Like [`decode_section`], without a copy of the cells.
pub(crate) fn read_cell_section<R: SectionReader + ?Sized>(
    reader: &R,
    kind: SectionKind,
) -> Result<CellSection, R::Error> {
    Ok(decode_cell_section(&read_smallest_section(reader, kind)?.into())?)
}

/// Returns a section that shares its cells with `encoded`.
pub(crate) fn decode_cell_section(encoded: &Bytes) -> Result<CellSection, DecodeError> {
    let (tap_names, fields) = decode_borrowed::<CellSection, _>(encoded)?;
    Ok((tap_names, PackedTable::from_borrowed(fields, encoded)))
}

pub(crate) fn read_tap_counters<R: SectionReader + ?Sized>(reader: &R) -> Result<TapCounterSection, R::Error> {
    let encoded = read_smallest_section(reader, SectionKind::TapCounters)?;
    let [LEGACY_FORMAT_VERSION, body @ ..] = &encoded[..] else {
        return Ok(decode_versioned(&encoded)?);
    };
    let content = decode_body::<TapCounterSectionV2>(body)?.into_content(reader.get_header().hour_start_ms);
    Ok((content.tap_counters, content.source_quality, content.withdrawn))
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
        let active_taps = content.list_checked_taps()?;
        let source_quality = content.list_defects().into_values().sum();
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
            stored_digest: None,
        };
        let mut version = Self {
            header,
            body: Vec::new(),
        };
        let tap_names: TapNames = active_taps
            .into_iter()
            .map(|tap| (tap, content.tap_names[&tap].clone()))
            .collect();
        let ended = content.ended_intervals.as_deref();
        let added = content.totals.to_counted_table(|_| true, true);
        let rollups = build_rollups(ended.map_or(&[], |ended| &ended.rollups), &{ added });
        let label_table = unpack_rollup(&rollups, Dimensions::new(false, true, ClassDetail::Label));
        version.append_section(
            SectionKind::Summary,
            &HourSummary::new(content, &tap_names, &label_table),
        );
        let tap_counters: TapCounterSection = (
            content.tap_counters.clone(),
            content.list_defects(),
            drop_defaults(&content.withdrawn),
        );
        version.append_section(SectionKind::TapCounters, &tap_counters);
        if let Some(added) = Some(drop_defaults(&content.added)).filter(|added| !added.is_empty()) {
            version.append_section(SectionKind::AddedCounters, &added);
        }
        if let Some(marks) = Some(content.list_added_marks()).filter(|marks| !marks.is_empty()) {
            version.append_section(SectionKind::DerivedMarks, &marks);
        }
        version.append_section(
            SectionKind::Outcomes,
            &(tap_names.clone(), content.totals.to_outcome_table()),
        );
        let has_sparse_cells = content.totals.sparse.run_count() > 0 || ended.is_some();
        let by_label = has_sparse_cells.then(|| unpack_rollup(&rollups, TRAFFIC_DIMENSIONS));
        let cells_offset = version.body.len();
        // The sparse sections take about as much again at most. Pages that stay unused cost nothing.
        (version.body).reserve(rollups.iter().map(|rollup| 2 * rollup.cells.table.count_bytes()).sum());
        for Rollup { dimensions, cells } in rollups.into_iter().rev() {
            version.append_section(SectionKind::Cells(dimensions), &(tap_names.clone(), cells.table));
        }
        if let Some(by_label) = by_label {
            let traffic_digest = version.header.sections.last().expect("the full table is last").digest;
            // Only the cells are sure to be equal in all versions with the same totals.
            let budget_bytes = version.body.len() - cells_offset;
            for (kind, encoded) in build_sparse_sections(content, &by_label, traffic_digest, budget_bytes) {
                let section = Section::append_to(&mut version.body, kind, &encoded);
                version.header.sections.push(section);
            }
        }
        Ok(version)
    }

    /// Like `new`, with the marks of `checks`. It adds them to `content` too.
    pub fn new_checked(
        content: &mut HourContent,
        checks: &CounterChecks,
        reason: &str,
        published_at_ms: Option<u64>,
    ) -> Result<Self, CheckError> {
        content.apply_counter_checks(checks);
        let mut version = Self::new(content, reason, published_at_ms)?;
        if !checks.is_empty() {
            version.append_section(SectionKind::CounterChecks, checks);
        }
        Ok(version)
    }

    /// Version 1 of an hour that closed without records. It depends only on the hour, so it is never stored.
    pub fn new_empty(hour_start_ms: u64) -> Self {
        Self::new_empty_with_number(hour_start_ms, 1)
    }

    /// Like `new_empty`, for an hour whose first version is not 1 because of a restore.
    pub fn new_empty_with_number(hour_start_ms: u64, version: u32) -> Self {
        let (header, body) = encode_empty_version(hour_start_ms, version);
        Self {
            header: VersionHeader::decode(&header).expect("the header was just encoded"),
            body,
        }
    }

    /// Whether this version, which was made from `content`, has the cells, outcomes, checks and tap counters of `other`.
    pub fn has_same_counters(&self, content: &HourContent, other: &VersionHeader) -> bool {
        let find_digest = |header: &VersionHeader, kind| header.find_section(kind).map(|section| section.digest);
        let is_equal = |kind| find_digest(&self.header, kind) == find_digest(other, kind);
        is_equal(SectionKind::Cells(Dimensions::ALL))
            && is_equal(SectionKind::Outcomes)
            && (self.header.iter_sparse_sections().map(|section| section.digest))
                .eq(other.iter_sparse_sections().map(|section| section.digest))
            && is_equal(SectionKind::DerivedMarks)
            && is_equal(SectionKind::AddedCounters)
            && is_equal(SectionKind::CounterChecks)
            && (is_equal(SectionKind::TapCounters)
                || compute_legacy_counter_digest(content) == find_digest(other, SectionKind::TapCounters))
    }

    /// Whether this version sums networks that [`HourContent::restore_networks`] could tell apart.
    pub fn can_restore_networks(&self) -> bool {
        let dimension = SparseDimension::RemoteAs;
        let section = decode_section(self, SectionKind::Sparse(dimension, dimension.get_finest_dimensions()));
        section.is_ok_and(|SparseSection { unlisted, .. }| unlisted.and_then(|values| values.source_digest).is_some())
    }

    fn append_section(&mut self, kind: SectionKind, value: &impl Versioned) {
        let offset = self.body.len();
        append_versioned(value, &mut self.body);
        self.header
            .sections
            .push(Section::from_suffix(&self.body, offset, kind));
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
