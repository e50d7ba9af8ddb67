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
    const COUNT: usize = 5;

    /// Returns the class for a link that has an interface of the exporter, but neither of those of `observation`.
    /// `is_mapped` says whether the ingress and the egress interface belong to another link.
    pub fn for_other_link(observation: &Observation, is_mapped: [bool; 2]) -> Self {
        let indexes = [
            observation.ingress_interface,
            observation.egress_interface.filter(|_| !observation.is_dropped),
        ];
        if (0..2).any(|side| indexes[side].is_some() && observation.has_unknown_index(side) && !is_mapped[side]) {
            Self::Unknown
        } else if indexes[0].is_none() {
            Self::WithoutIngress
        } else if indexes[1].is_none() && !observation.is_dropped {
            Self::WithoutEgress
        } else {
            Self::Elsewhere
        }
    }

    fn to_traffic(self, byte_count: u128) -> DomainTraffic {
        let mut class_bytes = [0; Self::COUNT];
        class_bytes[self as usize] = byte_count;
        to_traffic(class_bytes)
    }
}

/// `class_bytes` has the bytes of each `RowClass`.
#[inline(always)]
fn to_traffic(class_bytes: [u128; RowClass::COUNT]) -> DomainTraffic {
    DomainTraffic {
        total_bytes: class_bytes.iter().sum(),
        link_bytes: class_bytes[RowClass::OnLink as usize],
        unknown_bytes: class_bytes[RowClass::Unknown as usize],
        unstated_bytes: [RowClass::WithoutIngress, RowClass::WithoutEgress].map(|class| class_bytes[class as usize]),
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

    /// `classes` has that of each row, or is `None` if all are on the link. The sums do not depend on how records are
    /// grouped into runs.
    pub(super) fn add_traffic(&mut self, run: &ExportedRun, classes: Option<&[RowClass; ROW_CAPACITY]>) {
        let domain = run.get_domain();
        if run.stream.version == 0 {
            self.coverage.add_rows(domain);
        }
        let RecordRun { rows, columns, .. } = run.records;
        // A record without a duration belongs to the interval of its start.
        let last_interval = (run.summary.max_end_ms.saturating_sub(1)).max(run.summary.max_start_ms) / INTERVAL_MS;
        let boundary_ms = last_interval * INTERVAL_MS;
        if run.summary.min_start_ms >= boundary_ms {
            let mut class_bytes = [0; RowClass::COUNT];
            if let Some(classes) = classes {
                // Most rows have one of the first two classes, whose sums stay in registers.
                let mut link_bytes = 0;
                for index in rows.iter().map(|row| row.index()) {
                    let byte_count = columns.byte_counts[index];
                    link_bytes += u128::from(byte_count * u64::from(classes[index] == RowClass::OnLink));
                    if classes[index] as u8 > RowClass::OnLink as u8 {
                        class_bytes[classes[index] as usize] += u128::from(byte_count);
                    }
                }
                class_bytes[RowClass::OnLink as usize] = link_bytes;
            }
            let common_class = classes.map_or(RowClass::OnLink, |_| RowClass::Elsewhere);
            class_bytes[common_class as usize] = run.summary.byte_count - class_bytes.iter().sum::<u128>();
            return self
                .coverage
                .add_traffic(domain, last_interval, to_traffic(class_bytes));
        }
        // For the interval before `boundary_ms` and that after it.
        let (mut class_bytes, mut has_rows) = ([[0; RowClass::COUNT]; 2], [false; 2]);
        for &row in rows {
            let class = classes.map_or(RowClass::OnLink, |classes| classes[row.index()]);
            let (start_ms, end_ms) = (columns.start_ms[row.index()], columns.end_ms[row.index()]);
            if start_ms + INTERVAL_MS < boundary_ms {
                self.add_record_traffic(domain, &run.records.get_record(row), class);
                continue;
            }
            let is_in_interval = [
                start_ms < boundary_ms,
                (start_ms >= boundary_ms) | (end_ms > boundary_ms),
            ];
            for side in 0..2 {
                let byte_count = columns.byte_counts[row.index()] * u64::from(is_in_interval[side]);
                class_bytes[side][class as usize] += u128::from(byte_count);
                has_rows[side] |= is_in_interval[side];
            }
        }
        for side in (0..2).filter(|&side| has_rows[side]) {
            (self.coverage).add_traffic(domain, last_interval + side as u64 - 1, to_traffic(class_bytes[side]));
        }
    }

    #[inline(never)]
    fn add_record_traffic(&mut self, domain: ExportDomain, record: &Record, class: RowClass) {
        let intervals =
            record.start_ms / INTERVAL_MS..=record.end_ms.saturating_sub(1).max(record.start_ms) / INTERVAL_MS;
        let mut add_bytes = |interval, byte_count: u64| {
            (self.coverage).add_traffic(domain, interval, class.to_traffic(byte_count.into()))
        };
        if *intervals.end() <= intervals.start() + 1 {
            // Only shares matter, so a record across one boundary counts whole on both sides of it.
            return intervals.for_each(|interval| add_bytes(interval, record.byte_count));
        }
        record.cut_at_intervals(|piece| add_bytes(piece.start_ms / INTERVAL_MS, piece.byte_count));
        if class != RowClass::Elsewhere {
            self.coverage.add_record_span(domain, intervals);
        }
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
