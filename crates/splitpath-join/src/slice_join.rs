//! Joins one slice, a partition at a time: collects each key's entries, live flow and lookahead.

use crate::boundary::compute_side_flags;
use crate::entry::Entry;
use crate::frame::Frame;
use crate::grouping::{Candidate, Grouper};
use crate::key::{Fingerprint, FlowKey};
use crate::key_join::{KeyJoin, Origin, Summary};
use crate::live_flows::FlowRun;
use std::collections::BTreeMap;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// The entries of one partition in one frame.
struct Column<'a> {
    partition: u16,
    frame: &'a Frame,
    origins: &'a [Origin<'a>],
    first_entry_index: usize,
    fingerprints: &'a [Fingerprint],
}

impl<'a> Column<'a> {
    #[inline(always)]
    fn get_entry(&self, item_index: usize) -> Entry<'a> {
        self.frame.get_entry(self.first_entry_index + item_index)
    }

    #[inline(always)]
    fn decode_entry(&self, entry: Entry, hash_seed: u64, summaries: &mut Vec<Summary<'a>>) {
        summaries.extend(entry.records().map(|record| {
            let origin = &self.origins[record.attributes_index as usize];
            let server_name = self.frame.get_server_name(record.server_name_index as usize);
            let start_ms = self.frame.slice_start_ms + u64::from(record.start_offset_ms);
            let needs_digest = !entry.key().is_tcp() && !server_name.is_empty();
            Summary {
                start_ms,
                end_ms: start_ms + u64::from(record.duration_ms),
                byte_count: record.byte_count,
                packet_count: record.packet_count,
                is_second_side: record.side == 1,
                side_flags: origin.side_flags[usize::from(!server_name.is_empty())],
                origin,
                server_name,
                name_digest: if needs_digest { xxh3_64_with_seed(server_name, hash_seed).max(1) } else { 0 },
            }
        }));
    }
}

/// Joins the slice of `key_join`. `frames` holds that slice and its lookahead.
pub(crate) fn join_slice(
    key_join: KeyJoin,
    hash_seed: u64,
    frames: &[Frame],
    live_flows: &mut BTreeMap<u16, Vec<FlowRun>>,
) {
    let mut decode_origins = |frame| -> Vec<Origin> {
        let create_origin = |(tap, attributes)| Origin {
            tap,
            side_flags: [false, true].map(|has_server_name| compute_side_flags(&attributes, has_server_name)),
            row_offset: key_join.accumulator.find_row((tap, attributes.direction)),
            attributes,
        };
        Frame::iter_attributes(frame).map(create_origin).collect()
    };
    let origins: Vec<_> = frames.iter().map(&mut decode_origins).collect();
    let mut columns = Vec::new();
    for (frame, origins) in frames.iter().zip(&origins) {
        columns.extend(frame.partitions.iter().map(|(partition, entries)| Column {
            partition: *partition,
            frame,
            origins,
            first_entry_index: entries.start,
            fingerprints: &frame.fingerprints[entries.clone()],
        }));
    }
    columns.sort_by_key(|column| (column.partition, column.frame.slice_start_ms));
    let slice_start_ms = key_join.slice_start_ms;
    let mut join = PartitionJoin { key_join, hash_seed, summaries: Vec::new(), removed_flows: Vec::new() };
    let mut grouper = Grouper::default();
    for columns in columns.chunk_by(|left, right| left.partition == right.partition) {
        let slice_column_count = columns.partition_point(|column| column.frame.slice_start_ms == slice_start_ms);
        if slice_column_count > 0 {
            let runs = live_flows.entry(columns[0].partition).or_default();
            join.join_partition(&mut grouper, Inputs { columns, slice_column_count, runs });
            join.update_runs(runs);
        }
    }
}

/// One partition's items. A `Candidate::column_index` counts through `columns`, then through `runs`.
#[derive(Clone, Copy)]
struct Inputs<'a, 'b> {
    /// The columns of the slice, then those of the lookahead.
    columns: &'a [Column<'a>],
    slice_column_count: usize,
    runs: &'b [FlowRun],
}

impl Inputs<'_, '_> {
    #[inline(always)]
    fn get_key(&self, candidate: &Candidate) -> FlowKey<'_> {
        let (column_index, item_index) = (candidate.column_index as usize, candidate.item_index as usize);
        match self.columns.get(column_index) {
            Some(column) => column.get_entry(item_index).key(),
            None => self.runs[column_index - self.columns.len()].get_flow(item_index).0,
        }
    }

    #[inline(always)]
    fn has_slice_entry(&self, candidates: &[Candidate]) -> bool {
        candidates.iter().any(|candidate| (candidate.column_index as usize) < self.slice_column_count)
    }
}

struct PartitionJoin<'a, 'b> {
    key_join: KeyJoin<'b>,
    hash_seed: u64,
    summaries: Vec<Summary<'a>>,
    /// The run index and flow index of each live flow that the slice has continued or ended.
    removed_flows: Vec<(usize, usize)>,
}

impl<'a> PartitionJoin<'a, '_> {
    fn join_partition(&mut self, grouper: &mut Grouper, inputs: Inputs<'a, '_>) {
        let slice_start_ms = self.key_join.slice_start_ms;
        self.key_join.new_runs.iter_mut().for_each(|run| run.reset_for(slice_start_ms));
        let (slice_columns, lookahead_columns) = inputs.columns.split_at(inputs.slice_column_count);
        grouper.build_filter(slice_columns.iter().map(|column| column.fingerprints));
        let probed = lookahead_columns
            .iter()
            .map(|column| column.fingerprints)
            .chain(inputs.runs.iter().map(FlowRun::fingerprints));
        for (column_index, fingerprints) in (slice_columns.len()..).zip(probed) {
            grouper.probe_column(column_index, fingerprints);
        }
        for (column_index, column) in slice_columns.iter().enumerate() {
            grouper.split_column(column_index, column.fingerprints, |item_index| {
                let entry = column.get_entry(item_index);
                self.summaries.clear();
                column.decode_entry(entry, self.hash_seed, &mut self.summaries);
                self.key_join.join_records(entry.key(), column.fingerprints[item_index], None, &mut self.summaries);
            });
        }
        for group in grouper.group_candidates().filter(|group| inputs.has_slice_entry(group)) {
            group.sort_unstable_by(|left, right| inputs.get_key(left).cmp(&inputs.get_key(right)));
            for candidates in group.chunk_by(|left, right| inputs.get_key(left) == inputs.get_key(right)) {
                if inputs.has_slice_entry(candidates) {
                    self.join_candidates(candidates, inputs);
                }
            }
        }
    }

    /// Joins `candidates`, which are all items of one key.
    fn join_candidates(&mut self, candidates: &[Candidate], inputs: Inputs<'a, '_>) {
        self.summaries.clear();
        let mut flow = None;
        for candidate in candidates {
            let (column_index, item_index) = (candidate.column_index as usize, candidate.item_index as usize);
            if let Some(column) = inputs.columns.get(column_index) {
                column.decode_entry(column.get_entry(item_index), self.hash_seed, &mut self.summaries);
            } else {
                let run_index = column_index - inputs.columns.len();
                flow = Some(inputs.runs[run_index].get_flow(item_index).1);
                self.removed_flows.push((run_index, item_index));
            }
        }
        let key = inputs.get_key(&candidates[0]);
        self.key_join.join_records(key, candidates[0].fingerprint, flow, &mut self.summaries);
    }

    fn update_runs(&mut self, runs: &mut Vec<FlowRun>) {
        for (run_index, flow_index) in self.removed_flows.drain(..) {
            runs[run_index].remove_flow(flow_index);
        }
        runs.iter_mut().for_each(FlowRun::compact_flows);
        runs.extend(self.key_join.new_runs.iter().filter(|run| run.flow_count() > 0).cloned());
    }
}
