//! The proof of one link, with what has changed since its checkpoint. No I/O.

use splitpath_archive::proofs::StoredLink;
use splitpath_proof::{
    BatchContext, Conditions, Finding, LinkProof, MovedEvidence, RangeHistory, UnprovenInput, unite_marks,
};
use splitpath_record::time::DAY_MS;
use splitpath_record::{Closure, CoverageEvidence, LinkExporters, SequenceSet, TapId};
use splitpath_state::ClusterState;
use splitpath_state::processing::Withdrawal;
use std::collections::BTreeSet;
use std::sync::Arc;

/// `status` shows this many causes for each link.
const MAX_EXPLANATION_COUNT: usize = 32;
/// A round leaves this many ranges of a link's history unjoined, since each has digests that can show a repetition.
const MIN_UNJOINED_COUNT: usize = 1024;

/// The latest evaluation of a link.
#[derive(Default)]
pub(in crate::coordinator) struct LinkResult {
    pub proof: LinkProof,
    pub findings: Vec<Finding>,
    pub explanations: Vec<UnprovenInput>,
    pub has_undeclared_stream: bool,
}

#[derive(Default)]
pub(super) struct TrackedLink {
    /// What the next checkpoint stores.
    pub current: StoredLink,
    pub saved_marks_ms: SequenceSet,
    /// A link without evidence, such as one of CSV files, is neither evaluated nor stored.
    pub has_evidence: bool,
    pub has_unsaved_proof: bool,
    pub has_unsaved_withdrawal: bool,
    /// The ranges since the checkpoint.
    pub pending: RangeHistory,
    /// Those, and the stored ones of `loaded_days_ms`.
    pub history: RangeHistory,
    pub loaded_days_ms: BTreeSet<u64>,
    /// The ranges of `pending` and of `history` after `join_pending_ranges` last joined each.
    joined_counts: [usize; 2],
    pub result: Arc<LinkResult>,
    /// A version of the link settings, and its mappings that decide which records are the link's.
    pub stored_inputs: (u32, splitpath_record::LinkInputs),
    /// The declarations of `result`, and the watermark up to which it holds. `None` after a change of the proof.
    validity: Option<(LinkExporters, u64)>,
    retirement_ms: Option<u64>,
}

pub(super) fn get_conditions<'a>(state: &ClusterState, tap: TapId, exporters: &'a LinkExporters) -> Conditions<'a> {
    Conditions {
        exporters,
        watermark_ms: state.processing.live.ready_until_ms,
        ranges_from_ms: state.proof.ranges_from_ms.get(&tap).copied().unwrap_or(0),
        disabled_rules: &[],
    }
}

impl TrackedLink {
    pub fn from_stored(stored: StoredLink) -> Self {
        Self {
            saved_marks_ms: stored.marks_ms.clone(),
            current: stored,
            has_evidence: true,
            ..Self::default()
        }
    }

    fn record_change(&mut self) {
        self.has_unsaved_proof = self.has_evidence;
        self.validity = None;
    }

    /// Returns the days of `export_time_ms` whose stored ranges `history` lacks.
    pub fn list_missing_days(&self, export_time_ms: &SequenceSet) -> Vec<u64> {
        let days_ms = export_time_ms.align_ranges(DAY_MS);
        let starts_ms = days_ms
            .ranges()
            .iter()
            .flat_map(|time_ms| time_ms.clone().step_by(DAY_MS as usize));
        starts_ms
            .filter(|day_ms| !self.loaded_days_ms.contains(day_ms))
            .collect()
    }

    pub fn add_evidence(&mut self, evidence: &CoverageEvidence, context: BatchContext) {
        let mut assumptions = evidence.assumptions.iter();
        self.has_evidence |= !evidence.ranges.is_empty()
            || assumptions.any(|stated| !stated.value.is_applied_setting() || stated.value.distorts_rates());
        let added = self.current.proof.add_evidence(evidence, context, &mut self.history);
        self.pending.merge_history(added);
        self.record_change();
    }

    /// Joins the parts of the ranges once they have grown by enough to pay for it. Returns the number of pending ones.
    pub fn join_pending_ranges(&mut self) -> usize {
        let [pending_count, history_count] = &mut self.joined_counts;
        if self.pending.count_ranges() > *pending_count + *pending_count / 8 {
            self.pending.join_parts();
            *pending_count = self.pending.count_ranges();
        }
        if self.history.count_ranges() > 2 * *history_count + MIN_UNJOINED_COUNT {
            self.history.join_parts();
            *history_count = self.history.count_ranges();
        }
        self.pending.count_ranges()
    }

    pub fn withdraw_records(&mut self, withdrawal: &Withdrawal) {
        (self.current.proof).withdraw_records(withdrawal.index, withdrawal.request.time_ms.clone(), &self.history);
        self.current.withdrawal_count = withdrawal.index + 1;
        self.has_unsaved_withdrawal = self.has_evidence;
        self.record_change();
    }

    /// Notes that the link has followed the move `entry`, whose records have left it if it `is_source`.
    pub fn record_move(&mut self, entry: &Withdrawal, is_source: bool) {
        if is_source {
            (self.current.proof).remove_moved_records(entry.index, entry.request.time_ms.clone(), &self.history);
        }
        self.current.withdrawal_count = entry.index + 1;
        self.has_unsaved_withdrawal = self.has_evidence;
        self.record_change();
    }

    pub fn import_evidence(&mut self, entry: &Withdrawal, moved: MovedEvidence) {
        self.has_evidence |= !moved.is_empty();
        let added = self
            .current
            .proof
            .import_evidence(entry.index, moved, &mut self.history);
        self.pending.merge_history(added);
        self.record_move(entry, false);
    }

    /// Follows the end of each withdrawal. One leaves `state` unconfirmed only by a cancellation, because the floor
    /// passes it only after a checkpoint.
    pub fn settle_withdrawals(&mut self, state: &ClusterState) {
        for index in self.current.proof.list_unconfirmed_withdrawals() {
            match (state.processing.withdrawals.entries.iter()).find(|entry| entry.index == index) {
                Some(entry) if !entry.pending_ms.is_empty() && entry.get_mask_ms().is_empty() => continue,
                Some(_) => self.current.proof.confirm_withdrawal(index),
                None => self.current.proof.cancel_withdrawal(index),
            }
            self.has_unsaved_withdrawal = self.has_evidence;
            self.record_change();
        }
    }

    /// The retirement of a tap ends its input like `--until`.
    pub fn apply_retirement(&mut self, retirement_ms: Option<u64>) {
        if let Some(time_ms) = retirement_ms.filter(|_| self.retirement_ms != retirement_ms) {
            self.current.proof.apply_closure(Closure::Stop, time_ms);
            self.current.proof.apply_closure(Closure::Until, time_ms);
            self.record_change();
        }
        self.retirement_ms = retirement_ms;
    }

    pub fn needs_evaluation(&self, exporters: &LinkExporters, watermark_ms: u64) -> bool {
        let is_valid = |(known, until_ms): &(LinkExporters, u64)| known == exporters && watermark_ms < *until_ms;
        // A declared exporter must be proven even if it has sent nothing.
        (self.has_evidence || !exporters.profiles.is_empty()) && !self.validity.as_ref().is_some_and(is_valid)
    }

    pub fn evaluate_proof(
        &mut self,
        state: &ClusterState,
        tap: TapId,
        exporters: &LinkExporters,
        max_run_count: usize,
    ) {
        let conditions = get_conditions(state, tap, exporters);
        self.pending.join_parts();
        self.history.join_parts();
        self.has_evidence = true;
        let proof = &mut self.current.proof;
        proof.compact_state(conditions, max_run_count);
        let findings = proof.find_unproven(conditions);
        self.current.marks_ms = unite_marks(&findings);
        self.validity = Some((exporters.clone(), proof.find_next_change_ms(conditions.watermark_ms)));
        let name = &state.streams.taps[&tap].name;
        self.result = Arc::new(LinkResult {
            proof: proof.clone(),
            has_undeclared_stream: proof.has_undeclared_stream(exporters),
            explanations: proof.explain_findings(name, exporters, &findings, MAX_EXPLANATION_COUNT),
            findings,
        });
    }

    /// Keeps the saved marks until the next evaluation.
    pub fn discard_marks(&mut self) {
        self.current.marks_ms = self.saved_marks_ms.clone();
        self.validity = None;
    }

    pub fn is_unsaved(&self) -> bool {
        self.has_unsaved_proof || self.current.marks_ms != self.saved_marks_ms
    }

    /// Returns the intervals whose marks have changed since the checkpoint.
    pub fn find_changed_ms(&self) -> SequenceSet {
        let [current_ms, saved_ms] = [&self.current.marks_ms, &self.saved_marks_ms];
        current_ms.difference(saved_ms).union(&saved_ms.difference(current_ms))
    }

    pub fn finish_checkpoint(&mut self) {
        self.saved_marks_ms = self.current.marks_ms.clone();
        (self.has_unsaved_proof, self.has_unsaved_withdrawal) = (false, false);
        (self.pending, self.history, self.loaded_days_ms, self.joined_counts) = Default::default();
    }
}
