//! Decides whether the new records that resemble saved ones are versions of them, or resemble them by chance. No I/O.
//!
//! A saved batch has the records of one delivery, so the evidence is kept by batch. See journal/design/repeated-input.md.

use super::refusal::RefusalCause::{ChangedRecords, FurtherCopies, RunningTotals};
use super::refusal::{Conflicts, RefusalCause};
use splitpath_record::{BatchPieces, RecordDigest};
use std::collections::BTreeMap;

/// By chance, at most 1/e of the new records have the end of exactly one saved record, whatever their key's rate.
const MIN_SIMILAR_PERCENT: u64 = 40;
/// Fewer similar records are no evidence, unless one is a copy.
pub(super) const MIN_SIMILAR_COUNT: u64 = 16;

/// The saved pieces that new records resemble: their number and their intervals, by their difference and by whether their
/// key is hot.
#[derive(Default)]
struct Resemblances(BTreeMap<(RefusalCause, bool), (u64, Conflicts)>);

impl Resemblances {
    /// `is_selected` takes the difference, and whether the key is hot.
    fn count_pieces(&self, is_selected: impl Fn(RefusalCause, bool) -> bool) -> u64 {
        let selected = self
            .0
            .iter()
            .filter(|&(&(cause, is_hot), _)| is_selected(cause, is_hot));
        selected.map(|(_, (count, _))| count).sum()
    }

    /// Returns whether they are too many to be chance among `total_count` records.
    fn exceeds_chance(&self, total_count: u64) -> bool {
        let similar_count = self.count_pieces(|_, _| true);
        let copy_count =
            self.count_pieces(|cause, is_hot| cause == FurtherCopies || !is_hot && cause != ChangedRecords);
        // Equal times are all that these share, so twice as many are needed.
        let weak_count = self.count_pieces(|cause, is_hot| is_hot && cause == ChangedRecords);
        (similar_count >= MIN_SIMILAR_COUNT || copy_count > 0)
            && (similar_count - weak_count / 2) * 100 >= total_count * MIN_SIMILAR_PERCENT
    }
}

/// How the input relates to the pieces of one saved batch.
#[derive(Default)]
pub(super) struct BatchEvidence {
    total_count: u64,
    pub equal_count: u64,
    resemblances: Resemblances,
}

impl BatchEvidence {
    pub fn add_resemblance(&mut self, cause: RefusalCause, start_ms: u64, is_hot: bool) {
        let (count, conflicts) = self.resemblances.0.entry((cause, is_hot)).or_default();
        *count += 1;
        conflicts.add_time(cause, start_ms);
    }

    fn is_other_version(&self) -> bool {
        let similar = &self.resemblances;
        let unequal_count = self.total_count.saturating_sub(self.equal_count);
        let is_all_replaced = similar.count_pieces(|cause, _| cause != FurtherCopies) >= unequal_count.max(1);
        let has_identified_piece = similar.count_pieces(|_, is_hot| !is_hot) > 0;
        let is_same_delivery = self.equal_count > 0 && (has_identified_piece || is_all_replaced);
        let has_cause = |expected| similar.count_pieces(|cause, _| cause == expected) > 0;
        has_cause(RunningTotals)
            || is_same_delivery
            || similar.exceeds_chance(if has_cause(FurtherCopies) {
                self.total_count
            } else {
                unequal_count
            })
    }
}

/// What the matchers of all key ranges have found.
#[derive(Default)]
pub(super) struct MatchSummary {
    /// By the epoch and sequence number of the saved batch.
    batches: BTreeMap<(u32, u64), BatchEvidence>,
    /// The first `MIN_SIMILAR_COUNT` pieces whose key is not hot, and which a new record resembles that ends within a
    /// second of them. Each has its difference.
    pub replaced_pieces: Vec<(RecordDigest, RefusalCause)>,
    /// The saved pieces of hot keys that a new record with their times can replace. A late record often has such times,
    /// so they count only if no record of its file has new times. See journal/bugs/files/k1-small-corrections.md.
    pub patched_pieces: Conflicts,
    /// The saved pieces that the input repeats with another packet count or other evidence.
    pub changed_fields: Conflicts,
    /// The records of which it is unknown whether they are saved.
    pub undecided: Conflicts,
}

impl MatchSummary {
    pub fn get_evidence(&mut self, batch: &BatchPieces) -> &mut BatchEvidence {
        let evidence = self.batches.entry((batch.epoch, batch.sequence)).or_default();
        evidence.total_count = batch.total_count;
        evidence
    }

    pub fn remove_cause(&mut self, removed: RefusalCause) {
        for evidence in self.batches.values_mut() {
            evidence.resemblances.0.retain(|&(cause, _), _| cause != removed);
        }
    }

    /// Adds the intervals of all similar pieces to `conflicts` if the input, which has `new_count` new records, is a
    /// version of saved input. Also adds those of the undecided records.
    pub fn add_conflicts(&self, new_count: u64, conflicts: &mut Conflicts) {
        conflicts.add_conflicts(&self.undecided);
        let mut all = Resemblances::default();
        for (&key, (count, found)) in self.batches.values().flat_map(|evidence| &evidence.resemblances.0) {
            let sum = all.0.entry(key).or_default();
            sum.0 += count;
            sum.1.add_conflicts(found);
        }
        if !self.replaced_pieces.is_empty()
            || all.exceeds_chance(new_count)
            // A patch has no other new records.
            || all.count_pieces(|_, _| true) >= new_count
            || self.batches.values().any(BatchEvidence::is_other_version)
        {
            all.0.values().for_each(|(_, found)| conflicts.add_conflicts(found));
        }
    }
}
