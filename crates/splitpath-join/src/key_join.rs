//! Turns the records of one flow key into flows, labels them and counts them.

use crate::accumulator::CellMatrix;
use crate::boundary::FlowBoundary;
use crate::flow::Flow;
use crate::flow_id::{FlowId, FlowIdentifier, FlowIdentity};
use crate::head::{FlowHead, compute_volume, find_deciding_pair, label_pair};
use crate::head_volumes::{HeadVolumes, MeasuredHeads};
use crate::key::{Fingerprint, FlowKey};
use crate::label::{Label, Labeller};
use crate::live_flows::SHORT_LIFETIME_MS;
use crate::run_builder::RunBuilder;
use crate::sparse_counter::get_counters;
use crate::summary::RecordSummary;
use splitpath_record::{JoinSettings, TapId};
use splitpath_report::SparseDimension;
use std::hint::select_unpredictable;
use std::ops::Range;

/// One thread's outputs of the join of one slice.
pub(crate) struct KeyJoin<'a> {
    pub settings: JoinSettings,
    /// One slice, or several of one interval that are treated as one.
    pub slice_ms: Range<u64>,
    /// At least a join window after the end of the slice. All records that start before it are known.
    pub lookahead_end_ms: u64,
    pub measured_heads: &'a MeasuredHeads,
    pub identifier: &'a FlowIdentifier,
    pub labeller: &'a mut Labeller,
    pub cells: &'a mut CellMatrix,
    /// For each tile of a band, the flows that outlive the slice: until the lookahead's end, for a short time, and for
    /// longer.
    pub new_runs: Vec<[RunBuilder; 3]>,
    /// The tile of the current key.
    pub tile_index: u32,
}

impl KeyJoin<'_> {
    /// A faster `join_records` for a key without live flow or lookahead that has one record.
    #[inline(always)]
    pub fn join_single(&mut self, key: FlowKey, fingerprint: Fingerprint, record: RecordSummary) {
        if record.end_ms + self.settings.join_window_ms >= self.lookahead_end_ms {
            return self.join_records(key, fingerprint, None, None, &mut [record]);
        }
        let label = if record.origin.is_bypassed {
            Label::BYPASSED
        } else {
            Label::ONE_SIDED
        };
        self.count_record(key, &record, label, None, true);
    }

    #[inline(always)]
    fn count_record(
        &mut self,
        key: FlowKey,
        record: &RecordSummary,
        label: Label,
        split_taps: Option<[TapId; 2]>,
        is_first: bool,
    ) {
        self.cells.add_record(record, label, is_first);
        let sparse = &mut self.cells.sparse;
        if let Some(taps) = split_taps {
            sparse.add_to_reverse_link(record, taps[1 - record.side()], label, is_first);
        }
        if sparse.has_networks() {
            sparse.add_to_network(key, record, label, is_first);
        }
    }

    /// Returns the result of `get_taps` if a flow with `label` must remember its taps.
    #[inline(always)]
    fn select_split_taps(&self, label: Label, get_taps: impl FnOnce() -> [TapId; 2]) -> Option<[TapId; 2]> {
        (label.is_split() & self.cells.sparse.has_flow_dimensions()).then(get_taps)
    }

    /// A faster `join_records` for the slice's unsorted `records`, if none of them can begin a flow or change a label.
    /// `has_lookahead` says whether the lookahead probably has records of the key. Returns whether it applies.
    #[inline(always)]
    pub fn try_continue(
        &mut self,
        key: FlowKey,
        identity: FlowIdentity,
        flow: &mut Flow,
        records: &[RecordSummary],
        has_lookahead: bool,
    ) -> bool {
        let is_continued = flow.pending_join.is_none() && flow.boundary.is_continued_by(records, &self.settings);
        if is_continued {
            for record in records {
                flow.boundary.add_record(record);
                self.count_record(key, record, flow.label, flow.split_taps, false);
            }
            let expiry_ms = flow.boundary.get_expiry_ms(&self.settings);
            if has_lookahead || expiry_ms >= self.lookahead_end_ms {
                // A run is dropped as soon as all of its flows have moved, whatever their expiry.
                let needed_until_ms = select_unpredictable(has_lookahead, self.slice_ms.end, expiry_ms);
                (self.select_run(self.tile_index, needed_until_ms)).push_flow(identity, flow, expiry_ms);
            }
        }
        is_continued
    }

    /// Counts those of one key's `records` that start in the slice, as one or more do. `records` also has all of the key's records before
    /// `lookahead_end_ms`. `id` is the key's id, if it is known, and `live_flow` its flow.
    #[inline(never)]
    pub fn join_records<'a, 'b: 'a>(
        &mut self,
        key: FlowKey,
        fingerprint: Fingerprint,
        id: Option<FlowId>,
        live_flow: Option<&mut Flow<'a>>,
        records: &mut [RecordSummary<'b>],
    ) {
        records.sort_unstable_by(|left, right| {
            left.start_ms
                .cmp(&right.start_ms)
                .then_with(|| left.compare_order(right))
                // The first record decides under which remote AS the flow is counted.
                .then_with(|| left.side().cmp(&right.side()))
                .then_with(|| left.remote_as.cmp(&right.remote_as))
        });
        let slice_count = records
            .iter()
            .rposition(|record| record.start_ms < self.slice_ms.end)
            .map_or(0, |index| index + 1);
        let mut start = 0;
        // A flow is never moved: a copy of its freshly written fields would wait for those stores.
        let mut new_flow = Flow {
            boundary: FlowBoundary::default(),
            label: Label::ONE_SIDED,
            split_taps: None,
            pending_join: None,
        };
        let flow = match live_flow {
            Some(flow) => {
                start = (flow.boundary).add_continuing_records(&records[..slice_count], &self.settings);
                self.count_continuation(key, flow, records, start);
                flow
            }
            None => &mut new_flow,
        };
        while start < slice_count {
            flow.boundary = FlowBoundary::new(key.is_tcp(), records[start].start_ms);
            flow.pending_join = None;
            let flow_count = (flow.boundary).add_continuing_records(&records[start..slice_count], &self.settings);
            self.start_flow(key, flow, &records[start..], flow_count);
            start += flow_count;
        }
        let next_start_ms = records.get(slice_count).map(|record| record.start_ms);
        self.store_flow(key, fingerprint, id, flow, next_start_ms);
    }

    /// Keeps `flow` unless it expires before the key's next record, which starts at `next_start_ms` or after the
    /// lookahead. `id` is that of `key`, if it is known.
    #[inline(always)]
    fn store_flow(
        &mut self,
        key: FlowKey,
        fingerprint: Fingerprint,
        id: Option<FlowId>,
        flow: &Flow,
        next_start_ms: Option<u64>,
    ) {
        let expiry_ms = flow.boundary.get_expiry_ms(&self.settings);
        if expiry_ms >= next_start_ms.unwrap_or(self.lookahead_end_ms) {
            // The next record moves the flow to a newer run, so this run need not outlive that record.
            let needed_until_ms = next_start_ms.unwrap_or(expiry_ms);
            let id = id.unwrap_or_else(|| self.identifier.compute_id(key));
            let identity = self.identifier.create_identity(key, fingerprint, id);
            self.select_run(self.tile_index, needed_until_ms)
                .push_flow(identity, flow, needed_until_ms);
        }
    }

    #[inline(always)]
    pub fn select_run(&mut self, tile_index: u32, needed_until_ms: u64) -> &mut RunBuilder {
        let lifetime_index = usize::from(needed_until_ms >= self.lookahead_end_ms)
            + usize::from(needed_until_ms >= self.slice_ms.end + SHORT_LIFETIME_MS);
        &mut self.new_runs[tile_index as usize][lifetime_index]
    }

    /// Labels and counts the new `flow`. Its boundary has its records in the slice, the first `flow_count` of `records`.
    #[inline(always)]
    fn start_flow<'a>(&mut self, key: FlowKey, flow: &mut Flow<'a>, records: &[RecordSummary<'a>], flow_count: usize) {
        let head = self.find_head(&flow.boundary, records, flow_count);
        let Some(halves) = find_deciding_pair(head) else {
            return self.start_unusual_flow(key, flow, head, records, flow_count);
        };
        let Self {
            measured_heads,
            settings,
            ..
        } = *self;
        let get_volumes = || compute_volumes(key, head, measured_heads, &settings);
        flow.label = label_pair::<true>(key, halves, get_volumes, self.labeller);
        flow.split_taps = self.select_split_taps(flow.label, || halves.map(|half| half.origin.tap));
        self.count_records(key, flow, &records[..flow_count], true);
    }

    #[inline(never)]
    fn start_unusual_flow<'a>(
        &mut self,
        key: FlowKey,
        flow: &mut Flow<'a>,
        head: &[RecordSummary<'a>],
        records: &[RecordSummary<'a>],
        flow_count: usize,
    ) {
        let evidence = &mut FlowHead::default();
        flow.label = self.label_head(
            key,
            evidence,
            head,
            compute_volumes(key, head, self.measured_heads, &self.settings),
        );
        flow.split_taps = self.select_split_taps(flow.label, || [0, 1].map(|side| find_first_tap(head, side)));
        let head_count = head.len().min(flow_count);
        let next_start_ms = records
            .get(flow_count)
            .map_or(self.lookahead_end_ms, |record| record.start_ms);
        let may_continue = head_count < flow_count || flow.boundary.get_expiry_ms(&self.settings) >= next_start_ms;
        flow.pending_join = (may_continue && !evidence.is_two_sided()).then(Box::default);
        self.count_records(key, flow, &records[..head_count], true);
        self.count_continuation(key, flow, &records[head_count..], flow_count - head_count);
    }

    /// Counts the first `flow_count` of `records`, which are the last of `flow` in the slice. Its boundary has them.
    #[inline(always)]
    fn count_continuation<'a>(
        &mut self,
        key: FlowKey,
        flow: &mut Flow<'a>,
        records: &[RecordSummary<'a>],
        flow_count: usize,
    ) {
        let mut start = 0;
        if let Some(pending_join) = &flow.pending_join
            && let Some(other) = records[..flow_count]
                .iter()
                .find(|record| !pending_join.head.has_side(record.side()))
        {
            start = records.partition_point(|record| record.start_ms < other.start_ms);
            self.count_records(key, flow, &records[..start], false);
            self.join_late(
                key,
                flow,
                self.find_head(&flow.boundary, &records[start..], flow_count - start),
            );
        }
        self.count_records(key, flow, &records[start..flow_count], false);
    }

    /// Relabels `flow`, whose second side appears at the start of `head`, and moves the counters of that hour.
    #[cold]
    fn join_late<'a>(&mut self, key: FlowKey, flow: &mut Flow<'a>, head: &[RecordSummary<'a>]) {
        let Some(mut pending_join) = flow.pending_join.take() else {
            return;
        };
        let late_side = usize::from(pending_join.head.has_side(0));
        let mut taps = [pending_join.head.get_first_tap().unwrap_or_default(); 2];
        taps[late_side] = find_first_tap(head, late_side);
        let label = self.label_head(key, &mut pending_join.head, head, [0; 2]);
        flow.split_taps = self.select_split_taps(label, || taps);
        for &(time_ms, link, counters) in pending_join.retain_hour(head[0].start_ms) {
            self.cells.add_delta(time_ms, link, flow.label, -counters);
            self.cells.add_delta(time_ms, link, label, counters);
            if flow.split_taps.is_some() {
                let value = (SparseDimension::ReverseLink, u32::from(taps[late_side]) + 1);
                self.cells.sparse.add_delta(value, (time_ms, link), label, counters);
            }
        }
        for &(time_ms, (link, network), counters) in &pending_join.counted_networks {
            let value = (SparseDimension::RemoteAs, network);
            self.cells
                .sparse
                .add_delta(value, (time_ms, link), flow.label, -counters);
            self.cells.sparse.add_delta(value, (time_ms, link), label, counters);
        }
        flow.label = label;
    }

    /// Adds `records` to `evidence`, and returns its label.
    fn label_head<'a>(
        &mut self,
        key: FlowKey,
        evidence: &mut FlowHead<'a>,
        records: &[RecordSummary<'a>],
        volumes: HeadVolumes,
    ) -> Label {
        records.iter().for_each(|record| evidence.add_record(record));
        evidence.decide_label(key, volumes, self.labeller)
    }

    /// Returns a flow's records that start within a join window of the first of `records`. Its last records in the
    /// slice are the first `flow_count`, and `boundary` has them.
    #[inline(always)]
    fn find_head<'a, 'b>(
        &self,
        boundary: &FlowBoundary,
        records: &'b [RecordSummary<'a>],
        flow_count: usize,
    ) -> &'b [RecordSummary<'a>] {
        let head_end_ms = records[0].start_ms + self.settings.join_window_ms;
        let count_in_window = |records: &[RecordSummary]| {
            records
                .iter()
                .take_while(|record| record.start_ms <= head_end_ms)
                .count()
        };
        let (own, later) = records.split_at(flow_count);
        let head_count = match later.first() {
            _ if own[flow_count - 1].start_ms > head_end_ms => count_in_window(own),
            Some(next) if next.start_ms >= self.slice_ms.end => {
                flow_count + { *boundary }.add_continuing_records(&later[..count_in_window(later)], &self.settings)
            }
            _ => flow_count,
        };
        &records[..head_count]
    }

    #[inline(always)]
    fn count_records<'a>(
        &mut self,
        key: FlowKey,
        flow: &mut Flow<'a>,
        records: &[RecordSummary<'a>],
        starts_flow: bool,
    ) {
        for (index, record) in records.iter().enumerate() {
            let is_first = starts_flow && index == 0;
            self.count_record(key, record, flow.label, flow.split_taps, is_first);
            if let Some(pending_join) = &mut flow.pending_join {
                let link = record.origin.get_link();
                let network = self.cells.sparse.find_network(key, record);
                pending_join.add_counters(record.start_ms, link, network, get_counters(record, is_first));
                pending_join.head.add_record(record);
            }
        }
    }
}

/// Returns the tap of the first record from `side` of `head`, which has one.
fn find_first_tap(head: &[RecordSummary], side: usize) -> TapId {
    let first = head.iter().find(|record| record.side() == side);
    first.expect("the head has a record from that side").origin.tap
}

/// Returns the volumes of `head`. With combined records, they are from the holders' measurements wherever there are any.
fn compute_volumes(
    key: FlowKey,
    head: &[RecordSummary],
    measured_heads: &MeasuredHeads,
    settings: &JoinSettings,
) -> HeadVolumes {
    let head_end_ms = head[0].start_ms + settings.join_window_ms;
    let has_combined = head.iter().any(|record| record.is_combined);
    let ranges = if has_combined {
        measured_heads.find_ranges(key, head_end_ms)
    } else {
        Vec::new()
    };
    let mut volumes = [0, 1].map(|side| ranges.iter().map(|(_, measured)| measured[side]).sum());
    for record in head {
        if !ranges
            .iter()
            .any(|(range, _)| (range.from_ms..range.until_ms).contains(&record.start_ms))
        {
            volumes[record.side()] += compute_volume(record, head_end_ms);
        }
    }
    volumes
}
