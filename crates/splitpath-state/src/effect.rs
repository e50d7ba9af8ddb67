//! What commands do only from cluster version 3 or 4 on. Only a voter that replays an older log runs without them.

use splitpath_record::ClusterVersion;

#[derive(Clone, Copy)]
pub(crate) enum Effect {
    /// Link settings, bills and rule texts are documents, and the state keeps no history.
    Documents,
    /// Losses and withdrawals are recorded in their taps' ledgers and intervals.
    LedgerLosses,
    /// A correction of unpublished hours can restart the live track.
    LiveReplay,
    /// Time with lost batches cannot be reclassified.
    FrozenLabels,
    /// The owners share the work of a filtered stage.
    DividedStages,
    /// A recovery skips the version numbers that may have been used.
    SkippedNumbers,
    /// A sealed stream keeps no source position.
    CompactStreams,
    /// `RecordRecovery` replaces `RecordRestore`, skips stream names, and marks the lost input.
    RecordedRecoveries,
    /// A member whose name or address is taken stays known.
    DisplacedMembers,
    /// Corrections past retention record their time, and may keep more blobs.
    ExpiredCorrections,
    /// A tap's changes keep its scheduled retirements, and note the hours that did not wait for it.
    RetirementSchedules,
    /// Periods of rules outlast retention and the cancellation of a reclassification.
    RuleHistory,
    /// A checkpoint with a future date does not displace its successors.
    FutureCheckpoints,
    /// A plan can release the batches that the floor no longer needs.
    NarrowFloor,
    /// A withdrawal waits only for its own time, and its cancellation restores the ledger and the marks.
    CancellableWithdrawals,
    /// The saved prefix of a sealed stream stays with the plan.
    PlannedPrefixes,
    /// A tap that was never retired can be added again from an earlier time.
    EarlierStarts,
    /// A loss also marks the taps to which its time was moved.
    MovedLosses,
    /// Queued late blocks keep the intervals that they have records of.
    LateIntervals,
    /// Around the close of an hour, owners keep their partitions. The live track records those that move.
    Takeovers,
}

impl Effect {
    pub fn applies_at(self, cluster_version: ClusterVersion) -> bool {
        let first_version = match self {
            Self::Documents
            | Self::LedgerLosses
            | Self::LiveReplay
            | Self::FrozenLabels
            | Self::DividedStages
            | Self::SkippedNumbers
            | Self::CompactStreams => 3,
            Self::RecordedRecoveries
            | Self::DisplacedMembers
            | Self::ExpiredCorrections
            | Self::RetirementSchedules
            | Self::RuleHistory
            | Self::FutureCheckpoints
            | Self::NarrowFloor
            | Self::CancellableWithdrawals
            | Self::PlannedPrefixes => 4,
            Self::EarlierStarts | Self::MovedLosses | Self::LateIntervals | Self::Takeovers => 6,
        };
        cluster_version >= first_version
    }
}
