//! Bounds the size of a link's proof. It can make a mark permanent, and never removes one.

use crate::coverage::{Conditions, Evaluation};
use crate::matching::Succession;
use crate::run::Run;
use crate::withdrawal::MAX_MISSING_RUN_COUNT;
use crate::{Cause, LinkProof};
use splitpath_record::SequenceSet;
use std::collections::BTreeSet;

/// Each run has one end and one start.
pub const MAX_RUN_COUNT: usize = 2048;
const MAX_WITHDRAWAL_COUNT: usize = 64;
const MAX_WITHDRAWN_RANGE_COUNT: usize = 256;

impl LinkProof {
    /// Drops what has no effect, and reduces the runs to `max_run_count`. Their oldest gaps become permanent marks.
    pub fn compact_state(&mut self, conditions: Conditions, max_run_count: usize) {
        if self.runs.len() > max_run_count {
            self.reduce_runs(conditions, max_run_count - max_run_count / 8);
        }
        self.reduce_withdrawals();
        self.doubts.compact_sets();
    }

    pub fn count_runs(&self) -> usize {
        self.runs.len()
    }

    fn reduce_runs(&mut self, conditions: Conditions, target_count: usize) {
        let evaluation = Evaluation::new(self, conditions);
        let matching = &evaluation.matching;
        let mut pairs = matching.pairs.clone();
        pairs.retain(|&(end, start, succession)| end < start && succession != Succession::Overlap);
        pairs.sort_by_key(|&(_, start, succession)| (succession != Succession::Join, start));
        pairs.truncate(matching.runs.len().saturating_sub(target_count));
        pairs.sort_by_key(|&(_, start, _)| start);
        let mut marks = Vec::new();
        let mut runs = Vec::from_iter(matching.runs.iter().cloned().map(Some));
        for &pair @ (end, start, succession) in &pairs {
            marks.push((matching.runs[end].stream, evaluation.find_pair_marks(pair)));
            if let Some((mut run, next)) = runs[end].take().zip(runs[start].take()) {
                run.has_gaps |= succession == Succession::Gap;
                run.stream = next.stream;
                run.append_run(next);
                runs[start] = Some(run);
            }
        }
        // Only thousands of streams, or of numberings at one time, leave further runs. Those with records go last.
        let mut excess = Vec::from_iter((0..runs.len()).filter(|&index| runs[index].is_some()));
        excess.sort_by_key(|&index| {
            (
                matching.runs[index].record_time_ms.is_some(),
                matching.runs[index].last_ms,
            )
        });
        let excess = BTreeSet::from_iter(excess[..excess.len().saturating_sub(target_count)].iter().copied());
        let link_last_ms = evaluation.find_link_last_ms();
        for &pair @ (end, ..) in
            (matching.pairs.iter()).filter(|(end, start, _)| excess.contains(end) || excess.contains(start))
        {
            marks.push((matching.runs[end].stream, evaluation.find_pair_marks(pair)));
        }
        for index in excess {
            if let Some(run) = runs[index].take().filter(|_| !matching.has_successor[index]) {
                let known_ms = SequenceSet::from(0..link_last_ms.next_multiple_of(splitpath_record::time::INTERVAL_MS));
                marks.push((
                    run.stream,
                    evaluation.find_open_marks(index, link_last_ms).intersection(&known_ms),
                ));
            }
        }
        self.runs = runs.into_iter().flatten().collect();
        for (stream, marks_ms) in marks {
            self.doubts.add_marks(stream, Cause::Gap, &marks_ms);
        }
    }

    fn reduce_withdrawals(&mut self) {
        let gaps = self.doubts.0.iter().filter(|(key, _)| key.1 == Cause::Gap);
        let permanent_ms = SequenceSet::from_iter(gaps.flat_map(|(_, doubt)| doubt.record_time_ms.ranges()).cloned());
        let mut replaced_ms = SequenceSet::default();
        let mut kept = Vec::new();
        for mut withdrawal in std::mem::take(&mut self.withdrawals).into_iter().rev() {
            let time_ms = SequenceSet::from(withdrawal.time_ms.clone()).difference(&replaced_ms);
            let mut missing = std::mem::take(&mut withdrawal.missing);
            missing.retain(|run| !withdrawal.find_marks(run).is_disjoint(&time_ms));
            missing.sort_by_key(|run| run.first_ms);
            let is_excess = kept.len() >= MAX_WITHDRAWAL_COUNT && withdrawal.removed.is_none();
            let kept_count = if is_excess {
                0
            } else {
                missing.len().min(MAX_MISSING_RUN_COUNT)
            };
            withdrawal.missing = missing.split_off(missing.len() - kept_count);
            for run in missing {
                (self.doubts).add_marks(
                    run.stream,
                    Cause::Withdrawn,
                    &withdrawal.find_marks(&run).intersection(&time_ms),
                );
            }
            withdrawal.later.sort_by_key(|run: &Run| run.first_ms);
            (withdrawal.later).drain(..withdrawal.later.len().saturating_sub(MAX_MISSING_RUN_COUNT));
            if withdrawal.removed.is_none() {
                replaced_ms.insert_range(withdrawal.time_ms.clone());
            }
            // One that hides the missing messages of an earlier one stays as long as that one.
            let has_effect = !withdrawal.missing.is_empty() || !permanent_ms.is_disjoint(&time_ms);
            kept.push((withdrawal.removed.is_some() || has_effect && !is_excess, withdrawal));
        }
        let mut earlier_ms = SequenceSet::default();
        for (is_needed, withdrawal) in kept.into_iter().rev() {
            if is_needed || !earlier_ms.is_disjoint(&withdrawal.time_ms.clone().into()) {
                earlier_ms.insert_range(withdrawal.time_ms.clone());
                self.withdrawals.push(withdrawal);
            }
        }
        if self.withdrawn_ms.ranges().len() > MAX_WITHDRAWN_RANGE_COUNT {
            self.withdrawn_ms = self.withdrawn_ms.limit_range_count(MAX_WITHDRAWN_RANGE_COUNT);
        }
    }
}
