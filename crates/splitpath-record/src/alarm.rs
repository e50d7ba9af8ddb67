//! The conditions that need an operator's attention. Status, metrics, alert rules and the dashboard share this list.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum AlarmKind {
    /// A live exporter, or a watched directory, has delivered nothing for a while.
    QuietExporter,
    LostInput,
    RefusedFile,
    /// Several processes keep taking one tap's stream from each other.
    FencingTaps,
    /// Records are so long that they flatten the 5-minute rates.
    LongRecords,
    /// The input fits several conventions, and an option must settle which one applies.
    AmbiguousInput,
    ImpossibleRecord,
    AboveCapacity,
    /// An activity keeps failing, or has failed permanently.
    FailingActivity,
    /// A standby tap lacks an export that the active tap receives.
    QuietStandby,
}
