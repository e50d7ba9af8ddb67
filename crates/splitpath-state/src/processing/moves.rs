//! Moves saved records to another link. See `journal/design/moves.md`.
//!
//! No batch is edited. A move is a [`Withdrawal`] with a destination, and a swap is two of them.

use super::loss_reporting::report_loss;
use super::reported_losses::ReportedLoss;
use super::withdrawal::{Withdrawal, WithdrawalCommand, WithdrawalRequest};
use super::withdrawal_changes::withdraw_records;
use crate::effect::Effect;
use crate::{ClusterState, Rejection};
use serde::{Deserialize, Serialize};
use splitpath_record::time::{INTERVAL_MS, format_time};
use splitpath_record::{Attribution, SequenceSet, StreamId, TapId};
use std::collections::BTreeMap;

/// An operator's request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MoveRequest {
    pub source: WithdrawalRequest,
    pub destination: Attribution,
    /// The records of the destination move to the source at the same time.
    pub is_swap: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct MoveCommand {
    pub request: MoveRequest,
    /// The number of withdrawals that must have preceded it.
    pub withdrawal_index: u64,
    /// Of the source and the destination.
    pub ledger_versions: [u64; 2],
    /// For the unsealed streams of both taps, the end of the saved batches.
    pub batch_counts: BTreeMap<StreamId, u64>,
    /// The reported losses of the moved intervals, as losses of their destinations.
    pub losses: Vec<ReportedLoss>,
    /// The number of all reported losses from which those were selected.
    pub loss_count: usize,
}

impl MoveRequest {
    pub fn list_taps(&self) -> [TapId; 2] {
        [self.source.tap, self.destination.tap]
    }

    /// Returns what leaves each tap, and its destination. The order is that of `list_taps`.
    pub fn list_directions(&self) -> Vec<(WithdrawalRequest, Attribution)> {
        let opposite = (
            WithdrawalRequest {
                tap: self.destination.tap,
                ..self.source.clone()
            },
            Attribution {
                tap: self.source.tap,
                ..self.destination
            },
        );
        Vec::from_iter(
            [(self.source.clone(), self.destination)]
                .into_iter()
                .chain(self.is_swap.then_some(opposite)),
        )
    }

    /// Fails unless `state` can carry out the whole move.
    pub fn check_preconditions(&self, state: &ClusterState) -> Result<(), Rejection> {
        self.source.check_fields()?;
        self.source.check_gaps(state)?;
        let retained_from_ms = (self.list_taps().into_iter())
            .map(|tap| {
                state
                    .processing
                    .get_retained_from_ms(tap, self.source.time_ms.end)
                    .next_multiple_of(INTERVAL_MS)
            })
            .fold(0, u64::max);
        let cause = if state.cluster_version < 5 {
            "a move needs cluster version 5; run `splitpath nodes finish-upgrade` first".to_owned()
        } else if self.source.tap == self.destination.tap && (self.is_swap || !self.destination.is_reversed) {
            "the source and the destination are the same tap, which only a reversal of the direction without a swap allows".to_owned()
        } else if self.source.time_ms.start < retained_from_ms {
            format!(
                "only records from {} on can be moved, because the log before that has left retention; withdraw earlier \
                 ones with `splitpath records withdraw`, and send their files to the right tap",
                format_time(retained_from_ms)
            )
        } else {
            return Ok(());
        };
        Err(Rejection::Invalid(cause))
    }
}

impl ClusterState {
    /// Returns how many batches of the retained `stream` were saved before the move `entry` from its tap.
    pub fn count_moved_batches(&self, entry: &Withdrawal, stream: StreamId) -> u64 {
        let known = &self.streams.streams[&stream];
        let max_count = if known.has_known_end() {
            known.saved_prefix.batch_count
        } else {
            u64::MAX
        };
        entry.get_batch_count(stream).min(max_count)
    }
}

pub(super) fn move_records(state: &mut ClusterState, command: MoveCommand) -> Result<(), Rejection> {
    let MoveCommand {
        request,
        withdrawal_index,
        ledger_versions,
        batch_counts,
        losses,
        loss_count,
    } = command;
    let processing = &state.processing;
    if (processing.withdrawals.entries.iter()).any(|entry| entry.request == request.source) {
        return Ok(());
    } else if loss_count != processing.losses.archived_count + processing.losses.entries.len() {
        return Err(Rejection::Invalid(
            "a data loss was reported concurrently; repeat the command".into(),
        ));
    }
    request.check_preconditions(state)?;
    for (index, (source, destination)) in request.list_directions().into_iter().enumerate() {
        let withdrawal = WithdrawalCommand {
            request: source,
            withdrawal_index: withdrawal_index + index as u64,
            ledger_version: ledger_versions[index],
            batch_counts: batch_counts.clone(),
        };
        withdraw_records(state, withdrawal, Some(destination))?;
    }
    // These follow the withdrawals of both directions, which would otherwise remove them.
    for (index, (source, destination)) in request.list_directions().into_iter().enumerate() {
        if source.tap != destination.tap {
            let ledger = &mut state.streams.get_tap_mut(destination.tap)?.ledger;
            (ledger.get_unchanged_mut(ledger_versions[1 - index])?).add_incoming_move(source.time_ms);
        }
    }
    state.processing.losses.entries.extend(losses);
    Ok(())
}

/// Returns `loss` for each further tap to which the retained moves can have taken its records.
pub(super) fn list_moved_losses(state: &ClusterState, loss: &ReportedLoss) -> Vec<ReportedLoss> {
    if !Effect::MovedLosses.applies_at(state.cluster_version) {
        return Vec::new();
    }
    let mut times_ms = BTreeMap::from_iter(
        loss.taps
            .iter()
            .map(|&tap| (tap, SequenceSet::from(loss.time_ms.clone()))),
    );
    for entry in &state.processing.withdrawals.entries {
        if let (Some(destination), Some(lost_ms)) = (entry.destination, times_ms.get(&entry.request.tap)) {
            let moved_ms = lost_ms.intersection(&entry.request.time_ms.clone().into());
            let destination_ms = times_ms.entry(destination.tap).or_default();
            *destination_ms = destination_ms.union(&moved_ms);
        }
    }
    let destinations = times_ms.iter().filter(|(tap, _)| !loss.taps.contains(tap));
    let losses = destinations.flat_map(|(&tap, moved_ms)| {
        let name = &state.streams.taps[&tap].name;
        moved_ms.ranges().iter().map(move |time_ms| ReportedLoss {
            taps: vec![tap],
            time_ms: time_ms.clone(),
            text: format!("{}; records of that time were moved to tap {name:?}", loss.text),
        })
    });
    losses.collect()
}

/// Marks both taps in the published hours that a release of lost data has frozen before a move's correction.
pub(super) fn report_unfinished_moves(state: &mut ClusterState) {
    let frozen_until_ms = state.processing.released.frozen_until_ms;
    let losses = Vec::from_iter(state.processing.withdrawals.entries.iter().filter_map(|entry| {
        Some(ReportedLoss {
            taps: vec![entry.request.tap, entry.destination?.tap],
            time_ms: entry.pending_ms.start..entry.pending_ms.end.min(frozen_until_ms),
            text: "records of this hour could not be moved, and keep their earlier link and direction".to_owned(),
        })
    }));
    losses.into_iter().for_each(|loss| report_loss(state, loss));
}
