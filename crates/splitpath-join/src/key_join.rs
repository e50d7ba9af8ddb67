//! Turns the records of one flow key into flows, labels them and counts them.

use crate::accumulator::CellMatrix;
use crate::boundary::FlowBoundary;
use crate::flow::Flow;
use crate::head::{FlowHead, classify_pair, compute_volume};
use crate::head_volumes::{HeadVolumes, MeasuredHeads};
use crate::key::{Fingerprint, FlowKey};
use crate::label::{Label, Labeller};
use crate::live_flows::{RunBuilder, SHORT_LIFETIME_MS};
use crate::summary::{RecordSummary, group_by_start};
use splitpath_record::JoinSettings;
use splitpath_report::Counters;
use std::ops::Range;

/// One thread's outputs of the join of one slice.
pub(crate) struct KeyJoin<'a> {
    pub settings: JoinSettings,
    /// One slice, or several of one interval that are treated as one.
    pub slice_ms: Range<u64>,
    /// At least a join window after the end of the slice. All records that start before it are known.
    pub lookahead_end_ms: u64,
    pub measured_heads: &'a MeasuredHeads,
    pub labeller: &'a mut Labeller,
    pub cells: &'a mut CellMatrix,
    /// The flows that outlive the slice: until the lookahead's end, for a short time, and for longer.
    pub new_runs: [RunBuilder; 3],
}

impl KeyJoin<'_> {
    /// A faster `join_records` for a key without live flow or lookahead that has two records, in order of side.
    /// `label` is their result of `try_label_pair`.
    #[inline(always)]
    pub fn join_pair(
        &mut self,
        key: FlowKey,
        fingerprint: Fingerprint,
        first: &RecordSummary,
        second: &RecordSummary,
        label: Option<Label>,
    ) {
        if first.side() >= second.side()
            || first.start_ms.abs_diff(second.start_ms) > self.settings.join_window_ms
            || first.is_combined | second.is_combined
        {
            std::hint::cold_path();
            return self.join_records(key, fingerprint, None, &mut [*first, *second]);
        }
        let boundary = FlowBoundary::from_halves(key.is_tcp(), first, second);
        let label = match label {
            Some(label) => label,
            None => classify_pair(
                key,
                [*first, *second],
                boundary.start_ms + self.settings.join_window_ms,
                self.labeller,
            ),
        };
        let is_in_order = first.compare_order(second).is_le();
        self.cells.add_record(first, label, is_in_order);
        self.cells.add_record(second, label, !is_in_order);
        self.store_flow(
            key,
            fingerprint,
            &Flow {
                boundary,
                label,
                pending_join: None,
            },
            None,
        );
    }

    /// A faster `join_records` for a key without live flow or lookahead that has one record.
    #[inline(always)]
    pub fn join_single(&mut self, key: FlowKey, fingerprint: Fingerprint, record: RecordSummary) {
        if record.end_ms + self.settings.join_window_ms >= self.lookahead_end_ms {
            return self.join_records(key, fingerprint, None, &mut [record]);
        }
        let label = if record.origin.attributes.is_bypassed {
            Label::BYPASSED
        } else {
            Label::ONE_SIDED
        };
        self.cells.add_record(&record, label, true);
    }

    /// A faster `join_records` for the slice's unsorted `records`, if none of them can begin a flow or change a label.
    /// `next_start_ms` is the key's first start in the lookahead. Returns whether it applies.
    #[inline(always)]
    pub fn try_continue(
        &mut self,
        key: FlowKey,
        fingerprint: Fingerprint,
        flow: &mut Flow,
        records: &[RecordSummary],
        next_start_ms: Option<u64>,
    ) -> bool {
        let is_continued = flow.pending_join.is_none() && flow.boundary.is_continued_by(records, &self.settings);
        if is_continued {
            for record in records {
                flow.boundary.add_record(record);
                self.cells.add_record(record, flow.label, false);
            }
            self.store_flow(key, fingerprint, flow, next_start_ms);
        }
        is_continued
    }

    /// Counts those of one key's `records` that start in the slice. `records` also has all of the key's records before
    /// `lookahead_end_ms`. `flow` is the key's live flow.
    #[inline(never)]
    pub fn join_records<'a, 'b: 'a>(
        &mut self,
        key: FlowKey,
        fingerprint: Fingerprint,
        mut flow: Option<Flow<'a>>,
        records: &mut [RecordSummary<'b>],
    ) {
        records.sort_unstable_by(|left, right| {
            left.start_ms
                .cmp(&right.start_ms)
                .then_with(|| left.compare_order(right))
        });
        let mut remaining = &*records;
        while let Some(simultaneous) = group_by_start(remaining).next()
            && simultaneous[0].start_ms < self.slice_ms.end
        {
            let counted_count = match &mut flow {
                Some(flow) if !flow.boundary.is_ended_by(simultaneous, &self.settings) => {
                    if flow.pending_join.is_some()
                        && simultaneous.iter().any(|record| !flow.boundary.has_side(record.side()))
                    {
                        self.join_late(key, flow, remaining);
                    }
                    simultaneous.iter().for_each(|record| flow.boundary.add_record(record));
                    self.count_records(flow, simultaneous, false);
                    simultaneous.len()
                }
                _ => self.start_flow(key, remaining, &mut flow),
            };
            remaining = &remaining[counted_count..];
        }
        if let Some(flow) = &flow {
            self.store_flow(key, fingerprint, flow, remaining.first().map(|record| record.start_ms));
        }
    }

    /// Keeps `flow` unless it expires before the key's next record, which starts at `next_start_ms` or after the
    /// lookahead.
    #[inline(always)]
    fn store_flow(&mut self, key: FlowKey, fingerprint: Fingerprint, flow: &Flow, next_start_ms: Option<u64>) {
        let expiry_ms = flow.boundary.get_expiry_ms(&self.settings);
        if expiry_ms >= next_start_ms.unwrap_or(self.lookahead_end_ms) {
            // The next record moves the flow to a newer run, so this run need not outlive that record.
            let needed_until_ms = next_start_ms.unwrap_or(expiry_ms);
            let lifetime_index = usize::from(needed_until_ms >= self.lookahead_end_ms)
                + usize::from(needed_until_ms >= self.slice_ms.end + SHORT_LIFETIME_MS);
            self.new_runs[lifetime_index].push_flow(fingerprint, key, flow, needed_until_ms);
        }
    }

    /// Sets `flow` to the one that starts with the first of `records`. Counts the records of its head that are in the
    /// slice, and returns their number.
    #[inline(always)]
    fn start_flow<'a>(&mut self, key: FlowKey, records: &[RecordSummary<'a>], flow: &mut Option<Flow<'a>>) -> usize {
        let (mut head, mut boundary) = (
            FlowHead::default(),
            FlowBoundary::new(key.is_tcp(), records[0].start_ms),
        );
        let (volumes, record_count) = self.read_head(key, &mut head, &mut boundary, records);
        let label = head.decide_label(key, volumes, self.labeller);
        let next_start_ms = records
            .get(record_count)
            .map_or(self.lookahead_end_ms, |record| record.start_ms);
        let may_join_late = !head.is_two_sided() && boundary.get_expiry_ms(&self.settings) >= next_start_ms;
        let flow = flow.insert(Flow {
            boundary,
            label,
            pending_join: may_join_late.then(Box::default),
        });
        self.count_records(flow, &records[..record_count], true);
        record_count
    }

    /// Relabels `flow`, whose second side appears at the start of `records`, and moves the counters of that hour.
    #[cold]
    fn join_late<'a>(&mut self, key: FlowKey, flow: &mut Flow<'a>, records: &[RecordSummary<'a>]) {
        let Some(mut pending_join) = flow.pending_join.take() else {
            return;
        };
        self.read_head(key, &mut pending_join.head, &mut { flow.boundary }, records);
        let label = pending_join.head.decide_label(key, [0; 2], self.labeller);
        for &(time_ms, link, counters) in pending_join.retain_hour(records[0].start_ms) {
            self.cells.add_delta(time_ms, link, flow.label, -counters);
            self.cells.add_delta(time_ms, link, label, counters);
        }
        flow.label = label;
    }

    /// Adds to `head` the flow's records that start within a join window of the first of `records`, and to `boundary`
    /// those of them that are in the slice. Returns each side's volume, and the number of the latter.
    #[inline(always)]
    fn read_head<'a>(
        &self,
        key: FlowKey,
        head: &mut FlowHead<'a>,
        boundary: &mut FlowBoundary,
        records: &[RecordSummary<'a>],
    ) -> (HeadVolumes, usize) {
        let head_end_ms = records[0].start_ms + self.settings.join_window_ms;
        let (mut volumes, mut record_count, mut has_combined, mut at_slice_end) = ([0; 2], 0, false, None);
        for simultaneous in group_by_start(records) {
            let start_ms = simultaneous[0].start_ms;
            if record_count > 0 && (start_ms > head_end_ms || boundary.is_ended_by(simultaneous, &self.settings)) {
                break;
            }
            if start_ms >= self.slice_ms.end {
                at_slice_end.get_or_insert((*boundary, record_count));
            }
            record_count += simultaneous.len();
            for record in simultaneous {
                head.add_record(record);
                boundary.add_record(record);
                volumes[record.side()] += compute_volume(record, head_end_ms);
                has_combined |= record.is_combined;
            }
        }
        if has_combined {
            volumes = self.apply_measured_volumes(key, head_end_ms, &records[..record_count]);
        }
        if let Some(at_slice_end) = at_slice_end {
            (*boundary, record_count) = at_slice_end;
        }
        (volumes, record_count)
    }

    /// Returns the volumes of the head with `records`, from the holders' measurements wherever there are any.
    #[cold]
    fn apply_measured_volumes(&self, key: FlowKey, head_end_ms: u64, records: &[RecordSummary]) -> HeadVolumes {
        let ranges = self.measured_heads.find_ranges(key, head_end_ms);
        let mut volumes = [0, 1].map(|side| ranges.iter().map(|(_, measured)| measured[side]).sum());
        for record in records {
            if !ranges
                .iter()
                .any(|(range, _)| (range.from_ms..range.until_ms).contains(&record.start_ms))
            {
                volumes[record.side()] += compute_volume(record, head_end_ms);
            }
        }
        volumes
    }

    #[inline(always)]
    fn count_records<'a>(&mut self, flow: &mut Flow<'a>, records: &[RecordSummary<'a>], starts_flow: bool) {
        for (index, record) in records.iter().enumerate() {
            let is_first = starts_flow && index == 0;
            self.cells.add_record(record, flow.label, is_first);
            if let Some(pending_join) = &mut flow.pending_join {
                let RecordSummary {
                    start_ms,
                    byte_count,
                    packet_count,
                    origin,
                    ..
                } = *record;
                let counters = Counters {
                    bytes: byte_count.into(),
                    packets: packet_count.into(),
                    flows: is_first.into(),
                };
                pending_join.add_counters(start_ms, origin.get_link(), counters);
                pending_join.head.add_record(record);
            }
        }
    }
}
