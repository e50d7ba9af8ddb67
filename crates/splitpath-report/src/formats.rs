//! The format version of each stored type, and the frozen type from which an older version is converted.

use std::collections::BTreeMap;

use crate::codec::{DecodeError, Versioned, decode_body};
use crate::hour_report::HourSummary;
use crate::legacy::{HourSummaryV2, HourSumsV2, VersionHeaderV2};
use crate::version::{CellSection, OutcomeSection, TapCounterSection};
use crate::{HourContent, Totals, VersionHeader};

/// Of totals, and of the sections of a report that hold the same tables.
const TOTALS_FORMAT_VERSION: u8 = 2;
const SUMS_FORMAT_VERSION: u8 = 3;
const REPORT_FORMAT_VERSION: u8 = 3;

macro_rules! declare_formats {
    ($($stored:ty: $version:ident $(, $old_version:literal => $frozen:ty)*;)*) => {$(
        impl Versioned for $stored {
            const FORMAT_VERSION: u8 = $version;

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
    BTreeMap<u64, HourContent>: SUMS_FORMAT_VERSION, 2 => HourSumsV2;
    VersionHeader: REPORT_FORMAT_VERSION, 2 => VersionHeaderV2;
    HourSummary: REPORT_FORMAT_VERSION, 2 => HourSummaryV2;
    // The conversion of version 2 needs the hour, so `read_tap_counters` does it.
    TapCounterSection: REPORT_FORMAT_VERSION;
}
