//! The progress from saved batches to published hours.
//!
//! The coordinator plans [`PlanStep`]s, owners commit the totals of [`Span`]s and the live flows of [`Checkpoint`]s,
//! and the coordinator sums the commits and publishes closed hours. All of this happens within the live [`Track`].
//! Whatever changes event time that is already planned goes through a [`Correction`].

mod cancellation;
mod closing;
mod commands;
mod correction;
mod correction_progress;
mod correction_start;
mod coverage;
mod eviction;
#[cfg(test)]
mod eviction_tests;
mod input;
mod late_blocks;
mod late_queue;
mod log_gaps;
mod loss;
mod loss_reporting;
mod manifest;
mod manifest_changes;
#[cfg(test)]
mod manifest_tests;
mod moves;
mod network_sums;
mod plan;
mod policies;
mod publishing;
mod reasons;
mod replay;
mod reported_losses;
mod retention;
mod rule_changes;
mod rule_sources;
mod rules;
mod state;
mod stored_data;
mod stored_history;
#[cfg(any(test, feature = "testing"))]
pub mod testing;
#[cfg(test)]
mod tests;
mod track;
mod track_changes;
mod withdrawal;
mod withdrawal_changes;

pub use cancellation::{CANCELLATION_TIMEOUT, Cancellation, CancellationStep};
pub use closing::{get_closing_timeout, is_assignment_frozen, is_closing_slice, is_report_due};
pub use commands::ProcessingCommand;
pub(crate) use commands::apply_command;
pub use correction::{
    Correction, CorrectionKind, CorrectionPhase, CorrectionStage, SharedScan, StagePlan, StageResult,
};
pub use correction_progress::{CorrectedSums, CorrectionChange, SumsLocation, is_correction_publishable};
pub use correction_start::{CorrectionScope, list_stale_policies};
pub use coverage::{Part, PartitionCommits, Patch};
pub use eviction::Eviction;
pub use input::BlockStatuses;
pub use late_blocks::LateBlocks;
pub use log_gaps::LogGap;
pub use loss::{LostData, RecoveryPlan};
pub use loss_reporting::get_known_watermark_ms;
pub(crate) use loss_reporting::{report_lost_records, report_unknown_batches};
pub use manifest::{Manifest, ManifestRef};
pub use manifest_changes::{ManifestCommand, ManifestPlan, ManifestTarget};
pub use moves::{MoveCommand, MoveRequest};
pub use plan::{
    BlockSelection, InputCounters, LogPosition, Plan, PlanStep, Prefetch, PrefetchChange, StepBoundary, StreamPosition,
    StreamRead, subtract_counters,
};
pub use policies::{LabelPolicy, PolicySchedule, RuleSchedule};
pub use publishing::{find_hour_awaiting_withdrawal, find_publishable_hours};
pub use reasons::{
    EXPIRED_NOTE, EXPIRED_REASON, MARKS_REASON, MASK_NOTE, NEIGHBOUR_NOTE, format_move_note, format_withdrawal_note,
    is_unjoined_note, select_tap_reasons,
};
pub use replay::find_replay_start_ms;
pub(crate) use replay::{REJOINED_SUMS_VERSION, replay_legacy_log};
pub use reported_losses::{ReleasedLosses, ReportedLoss, ReportedLosses, format_loss_key};
pub use rule_changes::{RuleChange, RuleChangeMode, get_next_step_policy, get_reclassifiable_from_ms};
pub use rule_sources::{NetworksChange, RuleSources, format_networks_key, format_sources_key};
pub use rules::{RULE_PERIOD_KEY_PREFIX, RulesState, format_rules_key, get_rules_at};
pub use state::{ExpiredCounts, ProcessingState, TrackState};
pub use stored_data::BlobPurpose;
pub use stored_history::FloorCause;
pub use track::{
    Checkpoint, ClosedHours, OutputKind, OwnerOutput, Revision, Span, SpanSum, StoredSums, Track, get_closed_until_ms,
};
pub use track_changes::TrackChange;
pub(crate) use track_changes::reassign_pending;
pub use withdrawal::{BlockStatus, BlockTrace, Withdrawal, WithdrawalCommand, WithdrawalRequest, Withdrawals};
