//! The format version of each stored type, and the frozen type from which an older version is converted.

use std::collections::BTreeMap;

use splitpath_record::{TapCounters, TapId, with_schema_version};

use crate::codec::{DecodeError, Versioned, decode_body};
use crate::hour_report::HourSummary;
use crate::legacy::{HourSummaryV2, HourSumsV2, VersionHeaderV2};
use crate::sparse::SparseSection;
use crate::totals::EncodedTotals;
use crate::version::{AddedCounterSection, CellSection, DerivedMarkSection, OutcomeSection, TapCounterSection};
use crate::{CounterChecks, HourContent, Interval, SectionKind, Totals, VersionHeader};

/// Of totals, and of the sections of a report that hold the same tables.
const TOTALS_FORMAT_VERSION: u8 = 2;
/// Of the sections of sparse dimensions, and of totals that have such cells.
const SPARSE_FORMAT_VERSION: u8 = 3;
const SUMS_FORMAT_VERSION: u8 = 4;
const REPORT_FORMAT_VERSION: u8 = 4;

macro_rules! declare_formats {
    ($($stored:ty: $version:ident $(or $previous:literal unless $needs_current:expr)? $(, $old_version:literal => $frozen:ty)*;)*) => {$(
        impl Versioned for $stored {
            const FORMAT_VERSION: u8 = $version;
            $(
                const PREVIOUS_FORMAT_VERSION: Option<u8> = Some($previous);

                fn needs_current_format(&self) -> bool {
                    let needs_current: fn(&Self) -> bool = $needs_current;
                    needs_current(self)
                }
            )?

            fn decode_legacy(version: u8, _body: &[u8]) -> Result<Self, DecodeError> {
                match version {
                    $($old_version => with_schema_version(4, || decode_body::<$frozen>(_body)).map(Into::into),)*
                    _ => Err(DecodeError::UnsupportedVersion(version)),
                }
            }
        }
    )*};
}

declare_formats! {
    Totals: SPARSE_FORMAT_VERSION or 2 unless Totals::has_sparse_cells;
    EncodedTotals: SPARSE_FORMAT_VERSION or 2 unless |totals| totals.sparse.run_count() > 0;
    SparseSection: SPARSE_FORMAT_VERSION;
    CellSection: TOTALS_FORMAT_VERSION;
    OutcomeSection: TOTALS_FORMAT_VERSION;
    BTreeMap<u64, HourContent>: SUMS_FORMAT_VERSION or 3 unless |hours| {
        (hours.values()).any(|hour| {
            hour.totals.has_sparse_cells()
                || !hour.added.is_empty()
                || has_bytes_without_packets([&hour.tap_counters, &hour.withdrawn])
        })
    }, 2 => HourSumsV2;
    CounterChecks: REPORT_FORMAT_VERSION;
    DerivedMarkSection: REPORT_FORMAT_VERSION;
    AddedCounterSection: REPORT_FORMAT_VERSION;
    VersionHeader: REPORT_FORMAT_VERSION or 3 unless |header| {
        header.find_section(SectionKind::DerivedMarks).or(header.find_section(SectionKind::CounterChecks)).is_some()
            || header.find_section(SectionKind::AddedCounters).is_some()
            || header.iter_sparse_sections().next().is_some()
    }, 2 => VersionHeaderV2;
    HourSummary: REPORT_FORMAT_VERSION or 3 unless |summary| {
        (summary.taps.iter()).any(|row| (row.added_bytes, row.added_packets) != (0, 0))
    }, 2 => HourSummaryV2;
    // The conversion of version 2 needs the hour, so `read_tap_counters` does it.
    TapCounterSection: REPORT_FORMAT_VERSION or 3 unless |(counters, _, withdrawn)| {
        has_bytes_without_packets([counters, withdrawn])
    };
}

fn has_bytes_without_packets(tables: [&BTreeMap<(Interval, TapId), TapCounters>; 2]) -> bool {
    (tables.into_iter().flat_map(BTreeMap::values)).any(|counters| counters.bytes_without_packets > 0)
}
