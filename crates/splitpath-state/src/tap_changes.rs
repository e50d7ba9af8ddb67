//! The periods in which reports wait for a tap: operators add, retire and restore taps.

use serde::{Deserialize, Serialize};
use splitpath_record::Timeline;
use splitpath_record::time::{MAX_TIME_MS, format_time};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TapChangeKind {
    Added,
    Retired,
    Restored,
}

/// Takes effect at the event time `time_ms`, and replaces the tap's previous change.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TapChange {
    pub kind: TapChangeKind,
    pub time_ms: u64,
}

impl TapChange {
    /// Registers a link for which no report waits, until a second addition gives its start.
    pub const PENDING: Self = Self {
        kind: TapChangeKind::Added,
        time_ms: MAX_TIME_MS,
    };
}

impl std::fmt::Display for TapChange {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let time = format_time(self.time_ms);
        match self.kind {
            _ if *self == Self::PENDING => write!(formatter, "pending until its tap feeds it"),
            TapChangeKind::Added => write!(formatter, "added from {time}"),
            TapChangeKind::Retired if self.time_ms == 0 => write!(formatter, "retired before its first watermark"),
            TapChangeKind::Retired => write!(formatter, "retired at {time}"),
            TapChangeKind::Restored => write!(formatter, "restored from {time}"),
        }
    }
}

/// Returns the event time in which reports do not wait for a tap that has `changes`.
pub(super) fn find_inactive_periods(changes: &[TapChange]) -> Timeline<bool> {
    let mut periods = Timeline::default();
    for (index, change) in changes.iter().enumerate() {
        match (change.kind, changes.get(index + 1)) {
            (TapChangeKind::Added, _) => {
                periods = Timeline::default();
                periods.set_value(0..change.time_ms, true);
            }
            (TapChangeKind::Restored, _) => periods.set_value(change.time_ms..u64::MAX, false),
            // A second retirement replaces the first.
            (TapChangeKind::Retired, Some(next)) if next.kind == TapChangeKind::Retired => {}
            (TapChangeKind::Retired, _) => periods.set_value(change.time_ms..u64::MAX, true),
        }
    }
    periods
}

/// If the last of `changes` is a restoration, repeats the later retirements that it would otherwise cancel.
pub fn repeat_scheduled_retirements(changes: &mut Vec<TapChange>) {
    let Some((&last, earlier)) = changes
        .split_last()
        .filter(|(last, _)| last.kind == TapChangeKind::Restored)
    else {
        return;
    };
    let completed_count = earlier
        .iter()
        .rposition(|change| change.kind != TapChangeKind::Retired)
        .map_or(0, |index| index + 1);
    for (period_ms, _) in find_inactive_periods(&earlier[..completed_count]).iter_periods(last.time_ms..u64::MAX) {
        if period_ms.start > last.time_ms {
            let pair = [
                (TapChangeKind::Retired, period_ms.start),
                (TapChangeKind::Restored, period_ms.end),
            ];
            changes.extend(pair.map(|(kind, time_ms)| TapChange { kind, time_ms }));
        }
    }
}
