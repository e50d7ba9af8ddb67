//! Dates a restore or forced quorum only by a clock that agrees with a time that the operator has given.
//!
//! That date ends the marks of the loss, and starts the new version numbers. See
//! journal/design/operator-confirmed-recovery.md.

use anyhow::{Result, ensure};
use splitpath_record::time::{INTERVAL_MS, format_time};

/// Returns the later of `clock_ms` and `confirmed_ms`. Fails if they differ by more than one interval.
pub fn confirm_clock(clock_ms: u64, confirmed_ms: u64) -> Result<u64> {
    ensure!(
        clock_ms.abs_diff(confirmed_ms) <= INTERVAL_MS,
        "its clock shows {} minutes {} than the confirmed time {}",
        clock_ms.abs_diff(confirmed_ms) / 60_000,
        if clock_ms < confirmed_ms { "less" } else { "more" },
        format_time(confirmed_ms)
    );
    Ok(clock_ms.max(confirmed_ms))
}
