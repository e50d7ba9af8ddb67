//! Divides the input of a step into reads, gives each a holder, and announces them early as a prefetch.
//!
//! Without a prefetch, a whole slice would be hashed and sent between its last watermark and the report.

use super::inventories::Inventories;
use super::prefetch_pace::PrefetchPace;
use crate::EngineConfig;
use crate::catalog::{SliceCatalog, StreamInput};
use crate::closing::is_closing_slice;
use crate::copy_lists::divide_by_holder;
use splitpath_record::time::SLICE_MS;
use splitpath_record::{NodeId, SequenceSet, StreamId};
use splitpath_state::ClusterState;
use splitpath_state::processing::{Prefetch, StreamRead};
use std::cmp::Reverse;
use std::collections::BTreeMap;
use tokio::time::Instant;

/// A prefetched read has at least a chunk. In the slice that a report waits for, this much per owner is enough.
const MIN_CLOSING_BYTES_PER_OWNER: u64 = 32 << 10;

/// Everything outside the planner that its decisions depend on.
pub(super) struct PlanContext<'a> {
    pub state: &'a ClusterState,
    pub config: &'a EngineConfig,
    pub inventories: &'a Inventories,
    pub now: Instant,
}

#[derive(Default)]
pub(super) struct ReadPlanner {
    /// The bytes that each holder serves for the next step so far.
    loads: BTreeMap<NodeId, u64>,
    pub pace: PrefetchPace,
}

impl ReadPlanner {
    /// Returns the track's prefetch with one more read of each stream that has enough new input, if any has.
    pub fn extend_prefetch(&mut self, context: &PlanContext, catalog: &SliceCatalog) -> Option<Prefetch> {
        let state = context.state;
        let track = &context.state.processing.live;
        let (slice_ms, inputs) = catalog.get_first_slice_input()?;
        let time_ms = track.planned_until_ms..slice_ms + SLICE_MS;
        let (mut reads, mut unread) = subtract_prefetch(track.prefetch.as_deref(), time_ms.end, inputs);
        let mut min_bytes = context.config.chunk_bytes;
        if is_closing_slice(state, slice_ms) {
            min_bytes = min_bytes.min(MIN_CLOSING_BYTES_PER_OWNER * state.membership.assignment.len() as u64);
        } else {
            let limit_input = |input| self.pace.limit_input(slice_ms, input, context.now);
            unread = unread.into_iter().map(limit_input).collect();
        }
        unread.retain(|(_, sequences, size_bytes)| *size_bytes >= min_bytes && !sequences.is_empty());
        if unread.is_empty() {
            return None;
        }
        reads.extend(self.assign_holders(context, unread));
        Some(Prefetch { time_ms, reads })
    }

    /// Returns the reads of the next step, which ends at `end_ms`. They cover each batch of `inputs` once.
    pub fn create_reads(&mut self, context: &PlanContext, end_ms: u64, inputs: Vec<StreamInput>) -> Vec<StreamRead> {
        let (mut reads, unread) = subtract_prefetch(context.state.processing.live.prefetch.as_deref(), end_ms, inputs);
        reads.extend(self.assign_holders(context, unread));
        self.loads.clear();
        self.pace.record_step(end_ms, context.now);
        reads
    }

    /// Spreads the inputs over their holders, largest first.
    fn assign_holders(&mut self, context: &PlanContext, inputs: Vec<StreamInput>) -> Vec<StreamRead> {
        let mut inputs = Vec::from_iter(
            inputs
                .into_iter()
                .flat_map(|input| divide_input(context.inventories, input)),
        );
        // Both holders of a busy link serve half of it. Otherwise one node's network would limit the step.
        for index in 0..inputs.len() {
            let (stream, sequences, size_bytes) = inputs[index].clone();
            let bounds = sequences.get_bounds();
            if size_bytes >= 2 * context.config.chunk_bytes && sequences.len() > 1 {
                let first_half = (0..bounds.start.midpoint(bounds.end)).into();
                inputs[index] = (stream, sequences.intersection(&first_half), size_bytes / 2);
                inputs.push((stream, sequences.difference(&first_half), size_bytes / 2));
            }
        }
        inputs.sort_by_key(|(_, _, size_bytes)| Reverse(*size_bytes));
        let PlanContext { state, inventories, .. } = context;
        let reads = inputs.into_iter().map(|(stream, sequences, size_bytes)| {
            let holder = inventories.choose_holder(state, stream, &sequences, &self.loads);
            let other_zone_holder = inventories.choose_other_zone_holder(state, stream, &sequences, holder);
            std::iter::once(holder)
                .chain(other_zone_holder)
                .for_each(|node| *self.loads.entry(node).or_default() += size_bytes);
            StreamRead {
                stream,
                sequences,
                holder,
                other_zone_holder,
                moved: None,
            }
        });
        reads.collect()
    }
}

/// See [`divide_by_holder`]. The size of a part is estimated from its share of the batches.
fn divide_input(inventories: &Inventories, (stream, sequences, size_bytes): StreamInput) -> Vec<StreamInput> {
    let batch_count = u128::from(sequences.len());
    let parts = divide_by_holder(inventories.list_copies(stream), sequences).into_iter();
    let inputs = parts.map(|(_, part)| {
        let part_bytes = u128::from(size_bytes) * u128::from(part.len()) / batch_count;
        (stream, part, part_bytes as u64)
    });
    inputs.collect()
}

/// Returns the reads of `prefetch` that a step of `inputs` up to `end_ms` can repeat, and the rest of `inputs`.
/// The size of a rest is estimated from its share of the batches.
fn subtract_prefetch(
    prefetch: Option<&Prefetch>,
    end_ms: u64,
    inputs: Vec<StreamInput>,
) -> (Vec<StreamRead>, Vec<StreamInput>) {
    let mut unread: BTreeMap<StreamId, SequenceSet> = inputs
        .iter()
        .map(|(stream, sequences, _)| (*stream, sequences.clone()))
        .collect();
    let mut reads = Vec::new();
    for read in prefetch
        .iter()
        .filter(|prefetch| prefetch.time_ms.end == end_ms)
        .flat_map(|prefetch| &prefetch.reads)
    {
        if let Some(sequences) = unread
            .get_mut(&read.stream)
            .filter(|sequences| read.sequences.is_subset(sequences))
        {
            *sequences = sequences.difference(&read.sequences);
            reads.push(read.clone());
        }
    }
    let rest = inputs.into_iter().filter_map(|(stream, sequences, size_bytes)| {
        let rest = unread.remove(&stream).filter(|rest| !rest.is_empty())?;
        let rest_bytes = u128::from(size_bytes) * u128::from(rest.len()) / u128::from(sequences.len());
        Some((stream, rest, rest_bytes as u64))
    });
    (reads, rest.collect())
}

#[cfg(test)]
mod tests {
    use super::*;
    use splitpath_state::MembershipState;
    use splitpath_state::processing::PrefetchChange;
    use std::ops::Range;

    const STREAM: StreamId = StreamId { tap: 0, epoch: 0 };

    fn create_prefetch(sequences: &[Range<u64>]) -> Prefetch {
        let create_read = |range: &Range<u64>| StreamRead {
            stream: STREAM,
            sequences: range.clone().into(),
            holder: 1,
            other_zone_holder: None,
            moved: None,
        };
        Prefetch {
            time_ms: 0..SLICE_MS,
            reads: sequences.iter().map(create_read).collect(),
        }
    }

    #[test]
    fn step_repeats_only_the_prefetched_reads_within_its_input() {
        let prefetch = create_prefetch(&[0..4, 4..6, 8..12]);
        let (reads, rest) = subtract_prefetch(Some(&prefetch), SLICE_MS, vec![(STREAM, (0..10).into(), 1000)]);
        assert_eq!(reads, prefetch.reads[..2]);
        assert_eq!(rest, [(STREAM, (6..10).into(), 400)]);
    }

    #[test]
    fn prefetch_change_reproduces_an_extended_or_replaced_prefetch() {
        let prefetches = [&[0..4, 4..6][..], &[0..4, 4..6, 6..9], &[0..4, 5..6, 6..9], &[]].map(create_prefetch);
        for previous in prefetches.iter().map(Some).chain([None]) {
            for next in &prefetches {
                assert_eq!(PrefetchChange::new(previous, next.clone()).apply_to(previous), *next);
            }
        }
    }

    #[test]
    fn each_read_of_hedged_batches_names_a_node_that_has_them_all() {
        let state = ClusterState {
            membership: MembershipState::from_zone_letters("aaa"),
            ..ClusterState::default()
        };
        let inventories = Inventories::from_copies(STREAM, &[(0, 0..6), (1, 0..4), (2, 4..9)]);
        let context = PlanContext {
            state: &state,
            config: &EngineConfig::default(),
            inventories: &inventories,
            now: Instant::now(),
        };
        let reads = ReadPlanner::default().create_reads(&context, SLICE_MS, vec![(STREAM, (0..9).into(), 900)]);
        let holders = Vec::from_iter(reads.iter().map(|read| (read.holder, read.sequences.get_bounds())));
        assert_eq!(holders, [(0, 0..6), (2, 6..9)]);
    }

    #[test]
    fn step_with_another_end_ignores_the_prefetch() {
        let inputs = vec![(STREAM, (0..10).into(), 1000)];
        let prefetch = create_prefetch(&[0..4, 4..6]);
        assert_eq!(
            subtract_prefetch(Some(&prefetch), 2 * SLICE_MS, inputs.clone()),
            (Vec::new(), inputs)
        );
    }
}
