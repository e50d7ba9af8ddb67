//! The format version of each stored type, and the frozen type from which an older version is converted.

use std::collections::BTreeMap;

use splitpath_record::{TapCounters, TapId};

use crate::codec::{DecodeError, Versioned, decode_body};
use crate::hour_report::HourSummary;
use crate::legacy::{HourSummaryV2, HourSumsV2, VersionHeaderV2};
use crate::version::{CellSection, DerivedMarkSection, OutcomeSection, TapCounterSection};
use crate::{CounterChecks, HourContent, Interval, SectionKind, Totals, VersionHeader};

/// Of totals, and of the sections of a report that hold the same tables.
const TOTALS_FORMAT_VERSION: u8 = 2;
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
                    $($old_version => decode_body::<$frozen>(_body).map(Into::into),)*
                    _ => Err(DecodeError::UnsupportedVersion(version)),
                }
            }
        }
    )*};
}

declare_formats! {
    Totals: TOTALS_FORMAT_VERSION;
    CellSection: TOTALS_FORMAT_VERSION;
    OutcomeSection: TOTALS_FORMAT_VERSION;
    BTreeMap<u64, HourContent>: SUMS_FORMAT_VERSION or 3 unless |hours| {
        (hours.values()).any(|hour| has_bytes_without_packets([&hour.tap_counters, &hour.withdrawn]))
    }, 2 => HourSumsV2;
    CounterChecks: REPORT_FORMAT_VERSION;
    DerivedMarkSection: REPORT_FORMAT_VERSION;
    VersionHeader: REPORT_FORMAT_VERSION or 3 unless |header| {
        header.find_section(SectionKind::DerivedMarks).or(header.find_section(SectionKind::CounterChecks)).is_some()
    }, 2 => VersionHeaderV2;
    HourSummary: REPORT_FORMAT_VERSION or 3 unless |_| false, 2 => HourSummaryV2;
    // The conversion of version 2 needs the hour, so `read_tap_counters` does it.
    TapCounterSection: REPORT_FORMAT_VERSION or 3 unless |(counters, _, withdrawn)| {
        has_bytes_without_packets([counters, withdrawn])
    };
}

fn has_bytes_without_packets(tables: [&BTreeMap<(Interval, TapId), TapCounters>; 2]) -> bool {
    (tables.into_iter().flat_map(BTreeMap::values)).any(|counters| counters.bytes_without_packets > 0)
}
