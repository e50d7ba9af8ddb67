//! The conditions that need an operator's attention. Status, metrics, alert rules and the dashboard share this list.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::VariantArray)]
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
    /// A standby tap lacks an export that the active tap receives.
    QuietStandby,
    /// Reports wait for a tap whose watermark does not advance.
    StalledTap,
    NodeDown,
    /// Some retained data has fewer than two copies.
    MissingCopies,
    /// Some retained data is on no reachable node.
    UnavailableData,
    /// The cluster would not survive the loss of one of its zones.
    ZoneDependence,
    /// A disk is full, failing or damaged, or data is lost.
    Storage,
    /// An activity keeps failing, classification is shed, or a tap's clock is off.
    Processing,
    /// The certificate of a node or of a connected tap expires soon.
    ExpiringCertificate,
    /// A link's flows disagree with its interface counters.
    CounterMismatch,
    /// A tap cannot poll the interface counters of a link.
    UnreadCounters,
    /// A link's records have stopped while its live tap is running. Taps send it from cluster version 5 on.
    SilentLink,
    HighUtilization,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum AlarmSeverity {
    /// Reports are late or wrong until an operator acts.
    Critical,
    Warning,
}

impl AlarmKind {
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;

    pub fn get_severity(self) -> AlarmSeverity {
        match self {
            Self::QuietExporter
            | Self::SilentLink
            | Self::FencingTaps
            | Self::ImpossibleRecord
            | Self::StalledTap
            | Self::UnavailableData => AlarmSeverity::Critical,
            _ => AlarmSeverity::Warning,
        }
    }
}
