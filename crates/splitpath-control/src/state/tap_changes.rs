//! The periods in which reports wait for a tap: operators add, retire and restore taps.

use serde::{Deserialize, Serialize};
use splitpath_record::time::format_time;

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

impl std::fmt::Display for TapChange {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        let time = format_time(self.time_ms);
        match self.kind {
            TapChangeKind::Added => write!(formatter, "added from {time}"),
            TapChangeKind::Retired if self.time_ms == 0 => write!(formatter, "retired before its first watermark"),
            TapChangeKind::Retired => write!(formatter, "retired at {time}"),
            TapChangeKind::Restored => write!(formatter, "restored from {time}"),
        }
    }
}
