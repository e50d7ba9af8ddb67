//! Turns the records of one flow key into flows, labels them and counts them.

use crate::accumulator::Accumulator;
use crate::boundary::Boundary;
use crate::clock_offset::ClockSamples;
use crate::flow::Flow;
use crate::head::{Head, compute_volume, decide_pair_label};
use crate::head_volumes::MeasuredHeads;
use crate::key::{Fingerprint, FlowKey};
use crate::label::{Label, Labeller};
use crate::live_flows::SHORT_LIFETIME_MS;
use crate::run_builder::RunBuilder;
use crate::summary::{Summary, group_by_start};
use splitpath_record::JoinSettings;
use splitpath_report::Counters;
use std::ops::Range;

/// The outputs of the join of one slice.
pub(crate) struct KeyJoin<'a> {
    pub settings: JoinSettings,
    /// One slice, or several of one interval that are treated as one.
    pub slice_ms: Range<u64>,
    /// At least a join window after the end of the slice. All records that start before it are known.
    pub lookahead_end_ms: u64,
    pub measured_heads: &'a MeasuredHeads,
    pub labeller: &'a mut Labeller,
    pub accumulator: &'a mut Accumulator,
    pub clock_samples: &'a mut ClockSamples,
    /// The flows that outlive the slice: those with a short lifetime, then the others.
    pub new_runs: [RunBuilder; 2],
}

impl KeyJoin<'_> {
    /// A faster `join_records` for a key without live flow or lookahead that has two records, in order of side.
    #[inline(always)]
    pub fn join_pair(&mut self, key: FlowKey, fingerprint: Fingerprint, first: &Summary, second: &Summary) {
        if first.side() >= second.side() || first.start_ms.abs_diff(second.start_ms) > self.settings.join_window_ms {
            std::hint::cold_path();
            return self.join_records(key, fingerprint, None, &mut [*first, *second]);
        }
        let boundary = Boundary::from_halves(key.is_tcp(), first, second);
        let label =
            decide_pair_label(key, [first, second], boundary.start_ms + self.settings.join_window_ms, self.labeller);
        let is_in_order = first.compare_order(second).is_le();
        self.accumulator.add_record(first, label, is_in_order);
        self.accumulator.add_record(second, label, !is_in_order);
        self.store_flow(key, fingerprint, &Flow { boundary, label, pending_join: None }, self.lookahead_end_ms);
    }

    /// A faster `join_records` for a key without live flow or lookahead that has one record.
    #[inline(always)]
    pub fn join_single(&mut self, key: FlowKey, fingerprint: Fingerprint, record: Summary) {
        if record.end_ms + self.settings.join_window_ms >= self.lookahead_end_ms {
            return self.join_records(key, fingerprint, None, &mut [record]);
        }
        let label = if record.origin.attributes.is_bypassed { Label::BYPASSED } else { Label::ONE_SIDED };
        self.accumulator.add_record(&record, label, true);
    }

    /// Counts those of one key's `records` that start in the slice. `records` also has all of the key's records before
    /// `lookahead_end_ms`. `flow` is the key's live flow.
    #[inline(never)]
    pub fn join_records<'a, 'b: 'a>(
        &mut self,
        key: FlowKey,
        fingerprint: Fingerprint,
        mut flow: Option<Flow<'a>>,
        records: &mut [Summary<'b>],
    ) {
        records.sort_unstable_by(Summary::compare_order);
        let mut remaining = &*records;
        let slice_end_ms = self.slice_ms.end;
        for simultaneous in group_by_start(records).take_while(|group| group[0].start_ms < slice_end_ms) {
            match &mut flow {
                Some(flow) if !flow.boundary.is_ended_by(simultaneous, &self.settings) => {
                    if flow.pending_join.is_some()
                        && simultaneous.iter().any(|record| !flow.boundary.has_side(record.side()))
                    {
                        self.join_late(key, flow, remaining);
                    }
                    self.count_records(flow, simultaneous, false);
                }
                _ => {
                    let flow = flow.insert(self.start_flow(key, remaining));
                    self.count_records(flow, simultaneous, true);
                }
            }
            remaining = &remaining[simultaneous.len()..];
        }
        if let Some(flow) = &flow {
            self.store_flow(
                key,
                fingerprint,
                flow,
                remaining.first().map_or(self.lookahead_end_ms, |record| record.start_ms),
            );
        }
    }

    /// Keeps `flow` unless it expires before `next_start_ms`, the earliest possible start of the key's next record.
    #[inline(always)]
    fn store_flow(&mut self, key: FlowKey, fingerprint: Fingerprint, flow: &Flow, next_start_ms: u64) {
        let expiry_ms = flow.boundary.get_expiry_ms(&self.settings);
        if expiry_ms >= next_start_ms {
            let is_long_lived = expiry_ms >= self.slice_ms.end + SHORT_LIFETIME_MS;
            self.new_runs[usize::from(is_long_lived)].push_flow(fingerprint, key, flow, expiry_ms);
        }
    }

    /// Returns the labelled, still empty flow that starts with the first of `records`.
    #[inline]
    fn start_flow<'a>(&mut self, key: FlowKey, records: &[Summary<'a>]) -> Flow<'a> {
        let boundary = Boundary::new(key.is_tcp(), records[0].start_ms);
        let mut head = Head::default();
        let volumes = self.read_head(key, &mut head, boundary, records);
        let label = head.decide_label(key, volumes, self.labeller);
        Flow { boundary, label, pending_join: (!head.is_two_sided()).then(Box::default) }
    }

    /// Relabels `flow`, whose second side appears at the start of `records`, and moves the counters of that hour.
    #[cold]
    fn join_late<'a>(&mut self, key: FlowKey, flow: &mut Flow<'a>, records: &[Summary<'a>]) {
        let Some(mut pending_join) = flow.pending_join.take() else { return };
        self.read_head(key, &mut pending_join.head, flow.boundary, records);
        let label = pending_join.head.decide_label(key, [0; 2], self.labeller);
        for &(time_ms, link, counters) in pending_join.retain_hour(records[0].start_ms) {
            self.accumulator.add_delta(time_ms, link, flow.label, -counters);
            self.accumulator.add_delta(time_ms, link, label, counters);
        }
        flow.label = label;
    }

    /// Adds to `head` the flow's records that start within a join window of the first of `records`. `boundary`
    /// describes the flow before them. Returns each side's volume.
    #[inline(always)]
    fn read_head<'a>(
        &self,
        key: FlowKey,
        head: &mut Head<'a>,
        mut boundary: Boundary,
        records: &[Summary<'a>],
    ) -> [u128; 2] {
        let head_end_ms = records[0].start_ms + self.settings.join_window_ms;
        let (mut volumes, mut record_count) = ([0; 2], 0);
        for (index, simultaneous) in group_by_start(records).enumerate() {
            if index > 0
                && (simultaneous[0].start_ms > head_end_ms || boundary.is_ended_by(simultaneous, &self.settings))
            {
                break;
            }
            head.add_records(simultaneous);
            record_count += simultaneous.len();
            for record in simultaneous {
                boundary.add_record(record);
                volumes[record.side()] += compute_volume(record, head_end_ms);
            }
        }
        if records[..record_count].iter().any(|record| record.is_combined) {
            for (range, measured) in self.measured_heads.find_ranges(key, head_end_ms) {
                volumes = [0, 1].map(|side| volumes[side] + measured[side]);
                for record in records[..record_count]
                    .iter()
                    .filter(|record| (range.from_ms..range.until_ms).contains(&record.start_ms))
                {
                    volumes[record.side()] = volumes[record.side()].saturating_sub(compute_volume(record, head_end_ms));
                }
            }
        }
        volumes
    }

    #[inline(always)]
    fn count_records<'a>(&mut self, flow: &mut Flow<'a>, simultaneous: &[Summary<'a>], mut is_first: bool) {
        for record in simultaneous {
            let Summary { start_ms, byte_count, packet_count, origin, .. } = *record;
            flow.boundary.add_record(record);
            self.accumulator.add_record(record, flow.label, is_first);
            if let Some(pending_join) = &mut flow.pending_join {
                let counters =
                    Counters { bytes: byte_count.into(), packets: packet_count.into(), flows: is_first.into() };
                pending_join.add_counters(start_ms, origin.get_link(), counters);
            }
            is_first = false;
        }
        if let Some(pending_join) = &mut flow.pending_join {
            pending_join.head.add_records(simultaneous);
        }
    }
}
