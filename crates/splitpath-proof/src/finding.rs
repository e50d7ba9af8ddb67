//! The results of the coverage function.

use serde::{Deserialize, Serialize};
use splitpath_record::{Assumption, ExportStream, SequenceSet};
use std::ops::Range;

/// Why intervals lack a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Cause {
    /// Messages are missing between two others.
    Gap,
    /// The numbering began again, so any number of messages can be missing.
    Restart,
    /// No message follows a stream's last one.
    Silence,
    /// A declared stream has two numberings at one time.
    Overlap,
    /// A declared stream has no message from its start date on.
    LateStart,
    /// Messages were withdrawn, and not sent again with the others.
    Withdrawn,
    /// Messages were saved twice.
    Duplicate,
    Assumption(Assumption),
}

/// The intervals that one cause leaves unproven for one stream.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Finding {
    pub stream: ExportStream,
    pub cause: Cause,
    /// Whole intervals. Those without records are unmeasured anyway.
    pub marks_ms: SequenceSet,
    /// The time that a remedy concerns: the last message, or the messages that need a confirmation.
    pub export_time_ms: Range<u64>,
}

/// Returns the intervals that any of `findings` marks.
pub fn unite_marks(findings: &[Finding]) -> SequenceSet {
    let times_ms = findings.iter().flat_map(|finding| finding.marks_ms.ranges());
    times_ms.cloned().collect()
}

/// A check of the coverage function. A test disables one to show that a wrong interval then has no mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::VariantArray)]
pub enum Rule {
    Gap,
    OpenEnd,
    /// A gap also marks the time of the records that its exporter had not exported yet.
    MaxAge,
    /// A gap lasts until a clock that a reboot has set back can have been corrected.
    ClockBehind,
    DeclaredOrder,
    DeclaredStart,
    Withdrawal,
    Duplicate,
    Cold,
    Assumption,
}

impl Rule {
    pub const ALL: &[Self] = <Self as strum::VariantArray>::VARIANTS;
}
