//! What the coordinator decides: which saved batches form the input of which event time.

use super::coverage::Patch;
use serde::{Deserialize, Serialize};
use splitpath_record::{Attribution, Digest, NodeId, SequenceSet, SourceQuality, StreamId, TapCounters, TapId};
use std::collections::BTreeMap;
use std::ops::{Range, SubAssign};
use std::sync::Arc;

/// How much of each stream the steps up to some event time have consumed.
pub type LogPosition = BTreeMap<StreamId, StreamPosition>;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamPosition {
    /// The plan has taken the saved batches `0..batch_count` into account.
    pub batch_count: u64,
    /// Includes every one of those batches that has records of a later event time.
    pub remaining: SequenceSet,
    /// The sum of the tap's byte counters of all blocks that the steps have read.
    pub consumed_bytes: u128,
}

/// The blocks of some batches that lie in `time_ms`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockSelection {
    pub stream: StreamId,
    pub sequences: SequenceSet,
    pub time_ms: Range<u64>,
}

/// Consecutive slices that owners fetch at once. A step never changes, so processing it is repeatable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PlanStep {
    pub time_ms: Range<u64>,
    /// The input is every block in `time_ms` of these batches, whether on time or late.
    pub reads: Vec<StreamRead>,
    /// The stored size of the input.
    pub size_bytes: u64,
    /// The rules for the flows whose heads close in this step.
    pub rules: Digest,
    /// Those flows get `unclassified-overload` instead of the result of the rules.
    pub is_shed: bool,
    pub boundary: StepBoundary,
    /// Owners apply them in order, before the input. The state machine sets them.
    pub patches: Vec<Arc<Patch>>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamRead {
    pub stream: StreamId,
    pub sequences: SequenceSet,
    /// The node that all owners ask first, so that the records are hashed once.
    pub holder: NodeId,
    /// Serves the owners in its own zone instead. The records are then hashed twice, but cross no zone.
    pub other_zone_holder: Option<NodeId>,
    /// Set if the records count otherwise than they were saved.
    #[serde(with = "splitpath_record::since_v5")]
    pub moved: Option<Attribution>,
}

impl StreamRead {
    pub fn get_attribution(&self) -> Attribution {
        self.moved.unwrap_or(self.stream.tap.into())
    }

    /// Returns the read of `sequences` from the same holders, with `attribution`.
    pub fn select_batches(&self, attribution: Attribution, sequences: SequenceSet) -> Self {
        let moved = Some(attribution).filter(|&attribution| attribution != self.stream.tap.into());
        Self {
            sequences,
            moved,
            ..*self
        }
    }
}

/// Reads that the next step will probably have. Owners fetch them early, and use only those that the step repeats.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Prefetch {
    pub time_ms: Range<u64>,
    pub reads: Vec<StreamRead>,
}

/// A prefetch as its difference from the previous one. Every node receives every plan, so plans do not repeat reads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PrefetchChange {
    /// This many reads of the previous prefetch precede those of `added`.
    kept_read_count: usize,
    added: Prefetch,
}

impl PrefetchChange {
    pub fn new(previous: Option<&Prefetch>, mut next: Prefetch) -> Self {
        let previous_reads = previous.into_iter().flat_map(|prefetch| &prefetch.reads);
        let kept_read_count = previous_reads
            .zip(&next.reads)
            .take_while(|(left, right)| left == right)
            .count();
        next.reads.drain(..kept_read_count);
        Self {
            kept_read_count,
            added: next,
        }
    }

    pub fn apply_to(self, previous: Option<&Prefetch>) -> Prefetch {
        let kept_reads = previous
            .into_iter()
            .flat_map(|prefetch| &prefetch.reads)
            .take(self.kept_read_count);
        Prefetch {
            reads: kept_reads.cloned().chain(self.added.reads).collect(),
            ..self.added
        }
    }
}

/// What owners store at the end of a step.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum StepBoundary {
    #[default]
    None,
    /// The totals of the span that this step ends.
    Commit,
    /// The totals, and then the live flows.
    Checkpoint,
}

/// The taps' own counters for some input, by (interval start, tap). They come from batch headers, not from records.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct InputCounters {
    pub traffic: BTreeMap<(u64, TapId), TapCounters>,
    pub quality: BTreeMap<(u64, TapId), SourceQuality>,
    pub withdrawn: BTreeMap<(u64, TapId), TapCounters>,
    /// What was moved to each tap. It is also in `traffic` or `withdrawn`.
    #[serde(with = "splitpath_record::since_v5")]
    pub added: BTreeMap<(u64, TapId), TapCounters>,
}

/// Subtracts `removed` from `counters`, and drops the entries that this empties.
pub fn subtract_counters<K: Ord, V: Copy + Default + PartialEq + SubAssign>(
    counters: &mut BTreeMap<K, V>,
    removed: &BTreeMap<K, V>,
) {
    for (key, &amount) in removed {
        if let Some(value) = counters.get_mut(key) {
            *value -= amount;
            if *value == V::default() {
                counters.remove(key);
            }
        }
    }
}

impl InputCounters {
    pub(super) fn subtract(&mut self, removed: &Self) {
        subtract_counters(&mut self.traffic, &removed.traffic);
        subtract_counters(&mut self.quality, &removed.quality);
    }

    pub fn count_entries(&self) -> usize {
        self.traffic.len() + self.quality.len() + self.withdrawn.len() + self.added.len()
    }

    pub fn merge(&mut self, other: &Self) {
        for (key, counters) in &other.traffic {
            *self.traffic.entry(*key).or_default() += *counters;
        }
        for (key, counters) in &other.withdrawn {
            *self.withdrawn.entry(*key).or_default() += *counters;
        }
        for (key, counters) in &other.added {
            *self.added.entry(*key).or_default() += *counters;
        }
        for (key, quality) in &other.quality {
            *self.quality.entry(*key).or_default() += *quality;
        }
    }
}

/// One extension of a track's plan.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Plan {
    /// The number of plans that the track must have had before this one.
    pub plan_index: u64,
    pub wall_time_ms: u64,
    /// The smallest saved watermark of all taps at `position`, rounded down to a slice.
    pub ready_until_ms: u64,
    pub position: Arc<LogPosition>,
    /// For each stream, the event times in which the newly considered batches have blocks that no step will read.
    pub late_slices_ms: BTreeMap<StreamId, SequenceSet>,
    /// `None` if the plan only records the position, the watermark, late input or a prefetch.
    pub step: Option<(PlanStep, InputCounters)>,
    /// Replaces the track's prefetch. A step removes it.
    pub prefetch: Option<PrefetchChange>,
    /// Adds a checkpoint after the last step of the earlier plans.
    pub adds_checkpoint: bool,
}
