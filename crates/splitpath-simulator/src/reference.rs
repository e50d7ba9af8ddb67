//! Compares report rows with the join's reference model, applied to the batches that the taps sent.
//!
//! Unlike the ground truth, this covers earlier versions, any rule schedule, and records that arrived past retention.

use crate::scenario::strip_variant;
use crate::world::World;
use splitpath_classify::{ONE_SIDED_LABEL, OVERLOAD_LABEL, RuleSet};
use splitpath_history::{Event, find_row_excess, has_pending_records, name_version};
use splitpath_join::reference_model::compute_scheduled_totals;
use splitpath_record::time::{HOUR_MS, align_down, format_time};
use splitpath_record::{BlockInfo, Record, StreamId, TapId, decode_block};
use splitpath_report::{Counters, HourReport};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Counters by label.
type Rows = BTreeMap<String, Counters>;

struct Block {
    stream: StreamId,
    sequence: u64,
    hour: String,
    /// The hour may have been processed without this block: it is late, or its tap was retired.
    may_be_late: bool,
    is_unjoined: bool,
    /// Each record without its text, and its three evidence fields.
    records: Vec<(Record<'static>, [Vec<u8>; 3])>,
}

impl Block {
    fn list_records(&self) -> impl Iterator<Item = (TapId, Record<'_>)> {
        self.records.iter().map(|(record, [app_protocol, server_name, content_type])| {
            (self.stream.tap, Record { app_protocol, server_name, content_type, ..*record })
        })
    }
}

struct Reference<'a> {
    world: &'a World,
    blocks: Vec<Block>,
    schedule: BTreeMap<u64, Arc<RuleSet>>,
}

/// Describes each wrong row of `reports`, which are all versions, sorted by hour and version.
pub(crate) fn compare_with_reference(world: &World, reports: &[HourReport]) -> Vec<String> {
    let reference = Reference::new(world);
    let mut differences = Vec::new();
    let batch_counts = reference.count_named_batches(reports);
    let is_saved = |block: &&Block| batch_counts.get(&block.stream).is_some_and(|count| block.sequence < *count);
    let saved_blocks: Vec<_> = reference.blocks.iter().filter(is_saved).collect();
    for block in saved_blocks.iter().filter(|block| block.is_unjoined && !block.may_be_late) {
        differences.push(format!("batch {} of stream {} was on time, but is not joined", block.sequence, block.stream));
    }
    let mut final_hours = reference.compute_rows(&saved_blocks);
    for versions in reports.chunk_by(|left, right| left.hour == right.hour) {
        let (last, earlier_versions) = versions.split_last().expect("a chunk is not empty");
        differences.extend(compare_rows(last, final_hours.remove(&last.hour).unwrap_or_default(), |label| label));
        // An earlier version may have earlier rules.
        for report in earlier_versions.iter().filter(|report| !has_pending_records(report)) {
            if let Some(blocks) = reference.find_input(report, &saved_blocks) {
                let expected = reference.compute_rows(&blocks).remove(&report.hour).unwrap_or_default();
                differences.extend(compare_rows(report, expected, strip_variant));
            }
        }
    }
    differences
}

impl<'a> Reference<'a> {
    fn new(world: &'a World) -> Self {
        let retired_taps = world.history.iter().filter_map(|entry| match &entry.event {
            Event::RetirementRequested { tap } => world.processing.state.streams.find_tap(tap),
            _ => None,
        });
        let retired_taps: BTreeSet<_> = retired_taps.collect();
        let mut blocks = Vec::new();
        for (&(stream, sequence), batch) in &world.batches {
            let mut payload = batch.payload.clone();
            for &BlockInfo { slice_start_ms, is_late, length, .. } in &batch.header.blocks {
                let is_unjoined = world.processing.unjoined_blocks.iter().any(|blocks| {
                    blocks.stream == stream
                        && blocks.sequences.contains(sequence)
                        && blocks.time_ms.contains(&slice_start_ms)
                });
                blocks.push(Block {
                    stream,
                    sequence,
                    hour: format_hour(slice_start_ms),
                    may_be_late: is_late || retired_taps.contains(&stream.tap),
                    is_unjoined,
                    records: decode_records(&payload.split_to(length as usize)),
                });
            }
        }
        let parse_rules = |text: &str| Arc::new(RuleSet::parse(text).expect("the operator's rules are valid"));
        let schedule = world.processing.schedule.iter().map(|(time_ms, text)| (*time_ms, parse_rules(text))).collect();
        Self { world, blocks, schedule }
    }

    /// Returns the end of the batches of each stream that any of `reports` names.
    fn count_named_batches(&self, reports: &[HourReport]) -> BTreeMap<StreamId, u64> {
        let mut batch_counts = BTreeMap::<StreamId, u64>::new();
        for range in reports.iter().flat_map(|report| &report.batches) {
            let tap = self.world.processing.state.streams.find_tap(&range.tap).expect("a tap stays registered");
            let batch_count = batch_counts.entry(StreamId { tap, epoch: range.stream }).or_default();
            *batch_count = range.end_sequence.max(*batch_count);
        }
        batch_counts
    }

    /// Returns the blocks that `report` was computed from, or `None` if it may have had late blocks of other hours.
    fn find_input<'b>(&self, report: &HourReport, saved_blocks: &[&'b Block]) -> Option<Vec<&'b Block>> {
        let batch_counts = self.count_named_batches(std::slice::from_ref(report));
        let mut blocks = Vec::new();
        for &block in saved_blocks {
            // A stream that is not named began after the version, or expired before its hour.
            let is_named = batch_counts.get(&block.stream).map(|count| block.sequence < *count);
            if !block.may_be_late || (is_named == Some(true) && block.hour == report.hour && !block.is_unjoined) {
                blocks.push(block);
            } else if is_named.unwrap_or(block.hour != report.hour) {
                return None;
            }
        }
        Some(blocks)
    }

    /// Returns the rows of each hour.
    fn compute_rows(&self, blocks: &[&Block]) -> BTreeMap<String, Rows> {
        let list_records = |is_unjoined| {
            blocks.iter().filter(move |block| block.is_unjoined == is_unjoined).flat_map(|block| block.list_records())
        };
        let settings = &self.world.processing.state.settings.join;
        let totals = compute_scheduled_totals(&Vec::from_iter(list_records(false)), settings, &self.schedule);
        let mut hours = BTreeMap::<String, Rows>::new();
        let mut add_counters = |time_ms, label: &str, counters| {
            *hours.entry(format_hour(time_ms)).or_default().entry(label.to_owned()).or_default() += counters;
        };
        for (key, class, counters) in totals.iter_traffic() {
            add_counters(key.interval.start_ms(), &class.label, counters);
        }
        for (_, record) in list_records(true) {
            let counters = Counters { bytes: record.byte_count.into(), packets: record.packet_count.into(), flows: 0 };
            add_counters(record.start_ms, if record.is_bypassed { OVERLOAD_LABEL } else { ONE_SIDED_LABEL }, counters);
        }
        hours
    }
}

fn format_hour(time_ms: u64) -> String {
    format_time(align_down(time_ms, HOUR_MS))
}

fn decode_records(block: &[u8]) -> Vec<(Record<'static>, [Vec<u8>; 3])> {
    let mut records = Vec::new();
    let add_record = |record: &Record| {
        let evidence = [record.app_protocol, record.server_name, record.content_type].map(<[u8]>::to_vec);
        records.push((Record { app_protocol: &[], server_name: &[], content_type: &[], ..*record }, evidence));
    };
    decode_block(block, add_record).expect("a tap's blocks are valid");
    records
}

/// The rows must be equal, except that the shed bytes have moved from the rules' labels to the overload row.
fn compare_rows(report: &HourReport, expected: Rows, normalize_label: fn(&str) -> &str) -> Vec<String> {
    let expected = expected.iter().map(|(label, counters)| (label.as_str(), *counters));
    let excess = find_row_excess(report, expected, normalize_label);
    let describe_row = |(label, counters): (Option<&str>, _)| {
        let label = label.unwrap_or("total");
        format!("row {label} of {} exceeds the reference model by {counters:?}", name_version(report))
    };
    excess.into_iter().map(describe_row).collect()
}
