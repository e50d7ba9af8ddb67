//! What the selection of a link's records shows besides those records.

use super::evidence::LinkEvidence;
use super::mapping::{LinkOptions, NO_INTERFACES_CAUSE};
use super::missing_files::MissingFiles;
use crate::coverage::DomainTraffic;
use crate::{Collector, CoverageFindings, ExportDomain, ExportedRun, ExporterNotice, Observation};
use splitpath_record::time::{INTERVAL_MS, SLICE_MS};
use splitpath_record::{Address, DatedQuality, ROW_CAPACITY, Record, RecordRun, SourceQuality};
use std::collections::BTreeMap;
use std::ops::Range;

const RECENT_SLICE_COUNT: usize = 8;

/// How a row relates to the selected link.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum RowClass {
    #[default]
    Elsewhere,
    OnLink,
    /// Its unknown interface may be the link's.
    Unknown,
    /// It has no ingress interface field, so it may be inbound.
    WithoutIngress,
    /// It has no egress interface field, so it may be outbound.
    WithoutEgress,
}

impl RowClass {
    #[inline(always)]
    fn to_traffic(self, total_bytes: u128) -> DomainTraffic {
        DomainTraffic {
            total_bytes,
            link_bytes: total_bytes * u128::from(self == Self::OnLink),
            unknown_bytes: total_bytes * u128::from(self == Self::Unknown),
            unstated_bytes: [Self::WithoutIngress, Self::WithoutEgress]
                .map(|class| total_bytes * u128::from(self == class)),
        }
    }
}

#[derive(Debug, Default)]
pub struct LinkFindings {
    /// What became of the records that were not selected, by the (start, end) of their event times.
    qualities: BTreeMap<(u64, u64), SourceQuality>,
    /// A direct-mapped cache of slice numbers and their filtered bytes, since most records of a router can be filtered.
    filtered_bytes: [(u64, u128); RECENT_SLICE_COUNT],
    /// Why the mappings could not be applied to some records, which count as rejected.
    pub rejection_cause: Option<&'static str>,
    pub coverage: CoverageFindings,
    pub evidence: LinkEvidence,
    pub(super) missing_files: MissingFiles,
}

impl LinkFindings {
    /// Takes the state with which a file is decoded.
    pub fn set_missing_files(&mut self, collector: &Collector) {
        self.missing_files = MissingFiles::from_collector(collector);
    }

    fn open_quality(&mut self, time_ms: Range<u64>) -> &mut SourceQuality {
        self.qualities.entry((time_ms.start, time_ms.end)).or_default()
    }

    fn open_slice_quality(&mut self, slice: u64) -> &mut SourceQuality {
        self.open_quality(slice * SLICE_MS..(slice + 1) * SLICE_MS)
    }

    #[inline(always)]
    pub(super) fn add_filtered_record(&mut self, record: &Record) {
        let slice = record.start_ms / SLICE_MS;
        let index = slice as usize % RECENT_SLICE_COUNT;
        if self.filtered_bytes[index].0 != slice {
            self.replace_filtered_slice(index, slice);
        }
        self.filtered_bytes[index].1 += u128::from(record.byte_count);
    }

    fn replace_filtered_slice(&mut self, index: usize, new_slice: u64) {
        if let (slice, byte_count @ 1..) = std::mem::replace(&mut self.filtered_bytes[index], (new_slice, 0)) {
            self.open_slice_quality(slice).filtered_bytes += byte_count;
        }
    }

    #[inline(always)]
    pub(super) fn add_rejected_record(&mut self, record: &Record, cause: &'static str) {
        self.rejection_cause = Some(cause);
        let end_ms = record.end_ms.max(record.start_ms + 1).next_multiple_of(SLICE_MS);
        let quality = self.open_quality(record.start_ms / SLICE_MS * SLICE_MS..end_ms);
        quality.rejected_records += 1;
        quality.rejected_bytes += u128::from(record.byte_count);
    }

    /// See `RecordOutput::reject_on_links`. A record on no link may be corrupt as a whole, so it concerns all links,
    /// unless `is_intact` states that its template alone makes it invalid.
    #[cold]
    pub fn reject_on_links(
        &mut self,
        options: &LinkOptions,
        halves: &[Observation],
        stated_exporter: Option<Address>,
        rejection: &DatedQuality,
        is_intact: bool,
    ) -> bool {
        let stated_exporter = stated_exporter.filter(|&address| options.names_exporter(address));
        let mut mappings = Vec::new();
        for half in halves {
            let exporter = stated_exporter.or(half.exporter);
            let Ok(sides) = options.find_mappings(&Observation { exporter, ..*half }) else {
                return false;
            };
            // An unknown interface may be any link's.
            let indexes = [half.ingress_interface, half.egress_interface];
            if (0..2).any(|side| sides[side].is_none() && (indexes[side].is_none() || half.has_unknown_index(side))) {
                return false;
            }
            mappings.extend(sides.into_iter().flatten());
        }
        if mappings.iter().any(|mapping| options.is_selected(mapping)) {
            *self.open_quality(rejection.time_ms.clone()) += rejection.quality;
        }
        !mappings.is_empty() || is_intact && !options.mappings().is_empty()
    }

    #[cold]
    pub(super) fn add_mark(&mut self, time_ms: Range<u64>) {
        let slices_ms = time_ms.start / SLICE_MS * SLICE_MS..(time_ms.end + 1).next_multiple_of(SLICE_MS);
        self.open_quality(slices_ms).loss_marks = 1;
    }

    /// Rejects records that were dropped as copies, and have no originals.
    #[cold]
    pub(super) fn add_dropped_records(&mut self, time_ms: Range<u64>, record_count: u64, byte_count: u128) {
        let quality = self.open_quality(time_ms);
        quality.rejected_records += record_count;
        quality.rejected_bytes += byte_count;
    }

    /// Rejects a record of a format to which no mapping can apply.
    pub fn add_record_without_interfaces(&mut self, record: &Record) {
        self.add_rejected_record(record, NO_INTERFACES_CAUSE);
    }

    /// `classes` has that of each row, or is `None` if all are on the link.
    pub(super) fn add_traffic(&mut self, run: &ExportedRun, classes: Option<&[RowClass; ROW_CAPACITY]>) {
        let domain = run.get_domain();
        if run.stream.version == 0 {
            self.coverage.add_rows(domain);
        }
        let records = RecordRun {
            text: &[],
            ..run.records
        };
        let first_interval = run.summary.min_start_ms / INTERVAL_MS;
        let last_interval = first_interval.max((run.summary.max_end_ms - 1) / INTERVAL_MS);
        if last_interval > first_interval + 1 {
            for &row in records.rows {
                let class = classes.map_or(RowClass::OnLink, |classes| classes[row.index()]);
                let record = records.get_record(row);
                let intervals = record.start_ms / INTERVAL_MS..=record.end_ms.saturating_sub(1) / INTERVAL_MS;
                if class != RowClass::Elsewhere && *intervals.end() > intervals.start() + 1 {
                    self.coverage.add_record_span(domain, intervals);
                }
                record.cut_at_intervals(|piece| {
                    self.coverage.add_traffic(
                        domain,
                        piece.start_ms / INTERVAL_MS,
                        class.to_traffic(piece.byte_count.into()),
                    );
                });
            }
            return;
        }
        let mut traffic = RowClass::OnLink.to_traffic(run.summary.byte_count);
        if let Some(classes) = classes {
            traffic = DomainTraffic::default();
            for row in records.rows {
                traffic += classes[row.index()].to_traffic(records.columns.byte_counts[row.index()].into());
            }
        }
        // Only shares matter, so a run across one boundary counts whole on both sides of it.
        (first_interval..=last_interval).for_each(|interval| self.coverage.add_traffic(domain, interval, traffic));
    }

    /// Records that `run` has inbound and outbound records of the link, as `has_directions` says.
    pub(super) fn add_directions(&mut self, run: &ExportedRun, has_directions: [bool; 2]) {
        if has_directions != [false; 2] {
            let intervals = run.summary.min_start_ms / INTERVAL_MS..run.summary.max_end_ms / INTERVAL_MS + 1;
            self.coverage
                .add_directions(run.get_domain(), intervals, has_directions);
        }
    }

    pub fn add_notice(&mut self, options: &LinkOptions, domain: ExportDomain, notice: &ExporterNotice) {
        match *notice {
            ExporterNotice::Continuity(ref export_ms) => self.coverage.add_continuity(domain, export_ms),
            ExporterNotice::InterfaceName { index, name, export_ms } if options.is_mapped(domain, index) => {
                self.coverage.add_interface_name(domain, index, name, export_ms);
            }
            ExporterNotice::InterfaceName { index, name, export_ms } if options.has_interface(domain.exporter) => {
                self.coverage.add_unmapped_name(domain, index, name, export_ms);
            }
            ExporterNotice::InterfaceName { .. } => {}
        }
    }

    /// Keeps only `rejection_cause`.
    pub fn discard_counters(&mut self) {
        *self = Self {
            rejection_cause: self.rejection_cause,
            ..Self::default()
        };
    }

    pub fn take_qualities(&mut self) -> impl Iterator<Item = DatedQuality> + use<> {
        (0..RECENT_SLICE_COUNT).for_each(|index| self.replace_filtered_slice(index, 0));
        let qualities = std::mem::take(&mut self.qualities).into_iter();
        qualities.map(|((start_ms, end_ms), quality)| DatedQuality {
            time_ms: start_ms..end_ms,
            quality,
        })
    }
}
