//! The commands of processing, and their dispatch.

use super::cancellation::{self, CancellationStep};
use super::correction_progress::{self, CorrectionChange};
use super::correction_start::{self, CorrectionScope};
use super::loss::{self, LostData};
use super::manifest_changes::{self, ManifestCommand};
use super::moves::{self, MoveCommand};
use super::reported_losses::ReportedLoss;
use super::rule_changes::{self, RuleChange};
use super::track::Revision;
use super::track_changes::{TrackChange, change_track};
use super::withdrawal::WithdrawalCommand;
use super::{loss_reporting, withdrawal_changes};
use crate::archive::ArchiveCommand;
use crate::effect::Effect;
use crate::recovery::describe_restore;
use crate::{ClusterState, Rejection};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ProcessingCommand {
    /// Changes the live track. Rejected if its revision is another.
    Track {
        revision: Revision,
        change: TrackChange,
    },
    StartCorrection(CorrectionScope),
    Correction {
        revision: Revision,
        change: CorrectionChange,
    },
    CancelCorrection {
        id: Revision,
    },
    ChangeRules(RuleChange),
    DiscardDryRun {
        id: u64,
    },
    Withdraw(WithdrawalCommand),
    /// Repeats the work whose stored results are lost.
    RecomputeLostData(LostData),
    /// Continues from the checkpoint at `start_ms` without data that cannot be recomputed.
    ReleaseLostData {
        lost: LostData,
        start_ms: u64,
        notes: Vec<ReportedLoss>,
    },
    /// What `Command::RecordRecovery` is below cluster version 4. From then on it has no effect.
    RecordRestore {
        wall_time_ms: u64,
    },
    /// Adds the first `entry_count` reported losses to the hours that were published without them.
    PublishLosses {
        entry_count: usize,
        publication: ArchiveCommand,
    },
    CancelCorrectionInSteps {
        correction_id: Revision,
        step: CancellationStep,
    },
    /// Ends the correction `id` without any effect, if it is preemptible.
    DiscardCorrection {
        id: Revision,
    },
    /// Reports those of the losses that the state does not list yet.
    ReportLosses(Vec<ReportedLoss>),
    Manifest(ManifestCommand),
    ChangeNetworks(super::NetworksChange),
    Move(Box<MoveCommand>),
    /// Sets `log_retention_ms` to `retention_ms`, if it has `previous_ms`.
    SetLogRetention {
        previous_ms: u64,
        retention_ms: u64,
    },
}

impl ProcessingCommand {
    pub(crate) fn needs_version_3(&self) -> bool {
        matches!(
            self,
            Self::Track {
                change: TrackChange::Restart,
                ..
            } | Self::Correction {
                change: CorrectionChange::Replay,
                ..
            }
        )
    }
}

pub(crate) fn apply_command(state: &mut ClusterState, command: ProcessingCommand) -> Result<(), Rejection> {
    match command {
        ProcessingCommand::Track { revision, change } => change_track(state, revision, change)?,
        ProcessingCommand::StartCorrection(scope) => correction_start::start_correction(state, scope)?,
        ProcessingCommand::Correction { revision, change } => {
            correction_progress::change_correction(state, revision, change)?
        }
        ProcessingCommand::CancelCorrection { id } => correction_start::cancel_correction(state, id)?,
        ProcessingCommand::CancelCorrectionInSteps { correction_id, step } => {
            cancellation::apply_step(state, correction_id, step)?
        }
        ProcessingCommand::ChangeRules(change) => rule_changes::change_rules(state, change)?,
        ProcessingCommand::ChangeNetworks(change) => rule_changes::change_networks(state, change)?,
        ProcessingCommand::DiscardDryRun { id } => {
            state
                .processing
                .drop_corrections(|correction| correction.get_dry_run_id() == Some(id));
            rule_changes::drop_unused_rules(state);
        }
        ProcessingCommand::DiscardCorrection { id } => {
            let processing = &mut state.processing;
            if (processing.corrections.iter()).any(|running| running.id == id && processing.is_preemptible(running)) {
                processing.drop_corrections(|running| running.id == id);
            }
        }
        ProcessingCommand::Manifest(command) => manifest_changes::apply_command(state, command)?,
        ProcessingCommand::Withdraw(command) => withdrawal_changes::withdraw_records(state, command, None)?,
        ProcessingCommand::Move(command) => moves::move_records(state, *command)?,
        ProcessingCommand::SetLogRetention {
            previous_ms,
            retention_ms,
        } => {
            if state.processing.log_retention_ms == previous_ms {
                state.processing.log_retention_ms = retention_ms;
            }
        }
        ProcessingCommand::RecomputeLostData(lost) => {
            loss::recompute_lost_data(state, &lost, super::FloorCause::Repair)?
        }
        ProcessingCommand::ReleaseLostData { lost, start_ms, notes } => {
            loss::release_lost_data(state, &lost, start_ms, notes)?
        }
        ProcessingCommand::RecordRestore { .. } if Effect::RecordedRecoveries.applies_at(state.cluster_version) => {}
        ProcessingCommand::RecordRestore { wall_time_ms } => {
            state.skip_lost_commands(wall_time_ms, Some(describe_restore(wall_time_ms)), false)
        }
        ProcessingCommand::ReportLosses(losses) => {
            (losses.into_iter()).for_each(|loss| loss_reporting::report_loss(state, loss))
        }
        ProcessingCommand::PublishLosses {
            entry_count,
            publication,
        } => loss_reporting::publish_notes(state, entry_count, publication)?,
    }
    Ok(())
}
