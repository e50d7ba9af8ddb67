//! Cancels the correction of withdrawals in two phases, so that no replacement counts beside the withdrawn records.
//!
//! While a cancellation is prepared, its correction waits. Each live tap of the withdrawals saves what it has received,
//! and then pauses. The operator's client checks the log for replacements, and commits or aborts the cancellation.

use super::correction_start::cancel_correction;
use super::track::Revision;
use super::withdrawal::WithdrawalRequest;
use crate::{ClusterState, Conflict, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::TapId;
use std::sync::Arc;
use std::time::Duration;

/// The leader aborts a cancellation that is not renewed for this long. A standby waits longer for a paused tap.
pub const CANCELLATION_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cancellation {
    /// The version of the state in which it was prepared.
    pub id: u64,
    renewal_count: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum CancellationStep {
    /// Prepares the cancellation, or renews the prepared one.
    Prepare,
    Abort {
        id: u64,
    },
    /// `epoch_sum` is the result of [`ClusterState::sum_withdrawn_epochs`] for which the client has checked the taps.
    Commit {
        id: u64,
        epoch_sum: u64,
    },
}

impl ClusterState {
    /// Returns the withdrawals that the correction `correction_id` applies.
    pub fn list_applied_withdrawals(&self, correction_id: Revision) -> impl Iterator<Item = &WithdrawalRequest> {
        let correction = self
            .processing
            .corrections
            .iter()
            .find(|correction| correction.id == correction_id);
        (self.processing.withdrawals.entries.iter())
            .filter(move |entry| correction.is_some_and(|correction| entry.is_applied_by(correction)))
            .map(|entry| &entry.request)
    }

    /// Returns a value that grows whenever a tap of those withdrawals opens a stream.
    pub fn sum_withdrawn_epochs(&self, correction_id: Revision) -> u64 {
        let withdrawals = self.list_applied_withdrawals(correction_id);
        withdrawals
            .map(|withdrawal| u64::from(self.streams.taps[&withdrawal.tap].next_epoch))
            .sum()
    }

    /// Returns the prepared cancellation, and the id of its correction.
    pub fn find_cancellation(&self) -> Option<(Revision, Cancellation)> {
        (self.processing.corrections.iter()).find_map(|correction| Some((correction.id, correction.cancellation?)))
    }

    /// Returns the id of the cancellation for which a live `tap` must pause.
    pub fn find_cancellation_id(&self, tap: TapId) -> Option<u64> {
        let (correction_id, cancellation) = self.find_cancellation()?;
        (self
            .list_applied_withdrawals(correction_id)
            .any(|withdrawal| withdrawal.tap == tap))
        .then_some(cancellation.id)
    }
}

pub(super) fn apply_step(
    state: &mut ClusterState,
    correction_id: Revision,
    step: CancellationStep,
) -> Result<(), Rejection> {
    let prepared = state
        .find_cancellation()
        .filter(|&(id, _)| id == correction_id)
        .map(|(_, prepared)| prepared);
    let next = match step {
        CancellationStep::Prepare => {
            cancel_correction(&mut state.clone(), correction_id)?;
            if prepared.is_none() {
                for tap in Vec::from_iter(
                    state
                        .list_applied_withdrawals(correction_id)
                        .map(|withdrawal| withdrawal.tap),
                ) {
                    // An empty withdrawal wakes a live tap that waits for a change of its ledger.
                    Arc::make_mut(&mut state.streams.get_tap_mut(tap)?.ledger.value).add_withdrawal(0..0, u64::MAX);
                }
            }
            Some(Cancellation {
                id: prepared.map_or(state.version, |prepared| prepared.id),
                renewal_count: prepared.map_or(0, |prepared| prepared.renewal_count + 1),
            })
        }
        CancellationStep::Abort { id } => prepared.filter(|prepared| prepared.id != id),
        CancellationStep::Commit { id, epoch_sum } => {
            if prepared.is_none_or(|prepared| prepared.id != id)
                || epoch_sum != state.sum_withdrawn_epochs(correction_id)
            {
                return Err(Conflict::Correction.into());
            }
            return cancel_correction(state, correction_id);
        }
    };
    if let Some(correction) =
        (state.processing.corrections.iter_mut()).find(|correction| correction.id == correction_id)
    {
        Arc::make_mut(correction).cancellation = next;
    }
    Ok(())
}
