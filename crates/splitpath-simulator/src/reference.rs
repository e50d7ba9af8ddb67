//! Compares report rows with the join's reference model, applied to the batches that the taps sent.
//!
//! Unlike the ground truth, this covers earlier versions, any rule schedule, and records that arrived past retention.

use crate::input::{OwnedRecord, decode_records};
use crate::scenario::Scenario;
use crate::scenario::strip_variant;
use crate::world::World;
use splitpath_classify::RuleSet;
use splitpath_history::{Event, find_row_excess, has_pending_records, name_version};
use splitpath_join::reference_model::compute_scheduled_totals;
use splitpath_record::time::{HOUR_MS, align_down, format_time};
use splitpath_record::{Attribution, Direction};
use splitpath_record::{BlockInfo, Record, StreamId, TapId};
use splitpath_report::Totals;
use splitpath_report::{Counters, HourReport};
use splitpath_state::processing::BlockSelection;
use splitpath_state::processing::Withdrawals;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

/// Counters by label.
type Rows = BTreeMap<String, Counters>;

struct ReferenceBlock {
    stream: StreamId,
    sequence: u64,
    slice_ms: u64,
    hour: String,
    /// The hour may have been processed without this block: it is late, or its tap was retired.
    may_be_late: bool,
    /// For a block past retention, the index of the blocks with which it was joined.
    unjoined_group: Option<usize>,
    records: Vec<OwnedRecord>,
}

impl ReferenceBlock {
    /// Returns the block's tap, and whether its direction is reversed, or `None` if `withdrawals` remove it.
    fn apply_withdrawals(&self, withdrawals: &Withdrawals) -> Option<Attribution> {
        let mut attribution = Attribution::from(self.stream.tap);
        let mut is_moved = false;
        // The two entries of a swap apply at once.
        for entries in withdrawals
            .entries
            .chunk_by(|left, right| left.request.id == right.request.id)
        {
            let entry = entries.iter().find(|entry| {
                entry.request.tap == attribution.tap
                    && entry.request.time_ms.contains(&self.slice_ms)
                    && (is_moved || self.sequence < entry.get_batch_count(self.stream))
            });
            match entry.map(|entry| (entry.destination, entry.floor_ms)) {
                Some((Some(Attribution { tap, is_reversed }), _)) => {
                    attribution = Attribution {
                        tap,
                        is_reversed: is_reversed != attribution.is_reversed,
                    };
                    is_moved = true;
                }
                // A block that was joined before its log expired keeps its effect on the labels of other links.
                Some((None, floor_ms)) if self.unjoined_group.is_none() && self.slice_ms < floor_ms => break,
                Some((None, _)) => return None,
                None => {}
            }
        }
        Some(attribution)
    }

    fn list_records(&self, attribution: Attribution) -> impl Iterator<Item = (TapId, Record<'_>)> {
        self.records.iter().map(move |record| {
            let record = record.as_record();
            (
                attribution.tap,
                Record {
                    direction: attribution.convert_direction(record.direction),
                    ..record
                },
            )
        })
    }
}

struct Reference<'a> {
    world: &'a World,
    blocks: Vec<ReferenceBlock>,
    schedule: BTreeMap<u64, Arc<RuleSet>>,
    /// For the blocks past retention.
    accepted_schedule: BTreeMap<u64, Arc<RuleSet>>,
}

/// Describes each wrong row of `reports`, which are all versions, sorted by hour and version.
pub(crate) fn compare_with_reference(world: &World, reports: &[HourReport]) -> Vec<String> {
    let reference = Reference::new(world);
    let mut differences = Vec::new();
    let saved_blocks = reference.list_saved_blocks(reports);
    let is_masked = |block: &ReferenceBlock| {
        world
            .processing
            .withdrawals
            .list_for_tap(block.stream.tap)
            .any(|entry| entry.get_mask_ms().contains(&block.slice_ms))
    };
    let unjoined_blocks = saved_blocks.iter().filter(|block| block.unjoined_group.is_some());
    for block in unjoined_blocks.filter(|block| !block.may_be_late && !is_masked(block)) {
        differences.push(format!(
            "batch {} of stream {} was on time, but is not joined",
            block.sequence, block.stream
        ));
    }
    let mut final_hours = reference.compute_rows(&saved_blocks);
    for versions in reports.chunk_by(|left, right| left.hour == right.hour) {
        let (last, earlier_versions) = versions.split_last().expect("a chunk is not empty");
        let expected = final_hours.remove(&last.hour).unwrap_or_default();
        differences.extend(compare_rows(last, expected, |label| label));
        // An earlier version may have earlier rules. It does not name the withdrawals of other hours that it reflects.
        let is_comparable =
            |report: &&HourReport| !has_pending_records(report) && world.processing.withdrawals.entries.is_empty();
        for report in earlier_versions.iter().filter(is_comparable) {
            if let Some(blocks) = reference.find_input(report, &saved_blocks) {
                let expected = reference.compute_rows(&blocks).remove(&report.hour).unwrap_or_default();
                differences.extend(compare_rows(report, expected, strip_variant));
            }
        }
    }
    differences
}

/// Describes each interval in which a link's statement has other bytes for a direction than the reference model.
pub(crate) fn compare_links_with_reference(world: &World, scenario: &Scenario, reports: &[HourReport]) -> Vec<String> {
    let reference = Reference::new(world);
    let mut excess_bytes = BTreeMap::<_, i128>::new();
    for (key, _, counters) in reference
        .compute_totals(&reference.list_saved_blocks(reports))
        .iter_traffic()
    {
        let name = &world.processing.state.streams.taps[&key.tap].name;
        *excess_bytes
            .entry((format_time(key.interval.start_ms()), name, key.direction))
            .or_default() -= counters.bytes;
    }
    let mut times = BTreeSet::new();
    for (tap, samples) in scenario.taps.iter().zip(&world.samples) {
        for sample in samples {
            times.insert((&sample.time, &tap.name));
            for (direction, byte_count) in [
                (Direction::In, sample.in_bytes),
                (Direction::Out, sample.out_bytes),
                (Direction::Unknown, sample.unknown_direction_bytes),
            ] {
                *excess_bytes
                    .entry((sample.time.clone(), &tap.name, direction))
                    .or_default() += byte_count;
            }
        }
    }
    excess_bytes.retain(|(time, name, _), byte_count| *byte_count != 0 && times.contains(&(time, *name)));
    let describe_cell =
        |(cell, byte_count)| format!("the sample {cell:?} exceeds the reference model by {byte_count} bytes");
    excess_bytes.into_iter().map(describe_cell).collect()
}

impl<'a> Reference<'a> {
    /// Returns the blocks of the batches that any of `reports` names.
    fn list_saved_blocks(&self, reports: &[HourReport]) -> Vec<&ReferenceBlock> {
        let batch_counts = self.count_named_batches(reports);
        let is_saved =
            |block: &&ReferenceBlock| (batch_counts.get(&block.stream)).is_some_and(|count| block.sequence < *count);
        self.blocks.iter().filter(is_saved).collect()
    }

    fn new(world: &'a World) -> Self {
        let retired_taps = world.history.iter().filter_map(|entry| match &entry.event {
            Event::RetirementRequested { tap } => world.processing.state.streams.find_tap(tap),
            _ => None,
        });
        let retired_taps: BTreeSet<_> = retired_taps.collect();
        let mut blocks = Vec::new();
        for (&(stream, sequence), batch) in &world.batches {
            let mut payload = batch.payload.clone();
            for &BlockInfo {
                slice_start_ms,
                is_late,
                length,
                ..
            } in &batch.header.blocks
            {
                let has_block = |blocks: &BlockSelection| {
                    blocks.stream == stream
                        && blocks.sequences.contains(sequence)
                        && blocks.time_ms.contains(&slice_start_ms)
                };
                let unjoined_group = world
                    .processing
                    .unjoined_blocks
                    .iter()
                    .rposition(|group| group.blocks.iter().any(has_block));
                blocks.push(ReferenceBlock {
                    stream,
                    sequence,
                    slice_ms: slice_start_ms,
                    hour: format_hour(slice_start_ms),
                    may_be_late: is_late || retired_taps.contains(&stream.tap),
                    unjoined_group,
                    records: decode_records(&payload.split_to(length as usize)),
                });
            }
        }
        let parse_rules = |text: &str| Arc::new(RuleSet::parse(text).expect("the operator's rules are valid"));
        let [schedule, accepted_schedule] =
            [&world.processing.schedule, &world.processing.accepted_schedule].map(|texts| {
                texts
                    .iter()
                    .map(|(time_ms, text)| (*time_ms, parse_rules(text)))
                    .collect()
            });
        Self {
            world,
            blocks,
            schedule,
            accepted_schedule,
        }
    }

    /// Returns the end of the batches of each stream that any of `reports` names.
    fn count_named_batches(&self, reports: &[HourReport]) -> BTreeMap<StreamId, u64> {
        let mut batch_counts = BTreeMap::<StreamId, u64>::new();
        for range in reports.iter().flat_map(|report| &report.batches) {
            let tap = self
                .world
                .processing
                .state
                .streams
                .find_tap(&range.tap)
                .expect("a tap stays registered");
            let batch_count = batch_counts
                .entry(StreamId {
                    tap,
                    epoch: range.stream,
                })
                .or_default();
            *batch_count = range.end_sequence.max(*batch_count);
        }
        batch_counts
    }

    /// Returns the blocks that `report` was computed from, or `None` if it may have had late blocks of other hours.
    fn find_input<'b>(
        &self,
        report: &HourReport,
        saved_blocks: &[&'b ReferenceBlock],
    ) -> Option<Vec<&'b ReferenceBlock>> {
        let batch_counts = self.count_named_batches(std::slice::from_ref(report));
        let mut blocks = Vec::new();
        for &block in saved_blocks {
            // A stream that is not named began after the version, or expired before its hour.
            let is_named = batch_counts.get(&block.stream).map(|count| block.sequence < *count);
            if !block.may_be_late
                || (is_named == Some(true) && block.hour == report.hour && block.unjoined_group.is_none())
            {
                blocks.push(block);
            } else if is_named.unwrap_or(block.hour != report.hour) {
                return None;
            }
        }
        Some(blocks)
    }

    /// Returns the rows of each hour.
    fn compute_rows(&self, blocks: &[&ReferenceBlock]) -> BTreeMap<String, Rows> {
        let mut hours = BTreeMap::<String, Rows>::new();
        for (key, class, counters) in self.compute_totals(blocks).iter_traffic() {
            let rows = hours.entry(format_hour(key.interval.start_ms())).or_default();
            *rows.entry(class.label.clone()).or_default() += counters;
        }
        hours
    }

    fn compute_totals(&self, blocks: &[&ReferenceBlock]) -> Totals {
        let processing = &self.world.processing;
        let mut sum = Totals::default();
        let groups = processing
            .unjoined_blocks
            .iter()
            .enumerate()
            .map(|(index, group)| (Some(index), &group.withdrawals));
        for (group, earlier_withdrawals) in groups.chain([(None, &processing.withdrawals)]) {
            let records: Vec<_> = (blocks.iter().filter(|block| block.unjoined_group == group))
                .filter_map(|block| Some(block.list_records(block.apply_withdrawals(earlier_withdrawals)?)))
                .flatten()
                .collect();
            let schedule = group.map_or(&self.schedule, |_| &self.accepted_schedule);
            let mut totals = compute_scheduled_totals(&records, &processing.state.settings.join, schedule);
            for mask in &processing.withdrawals.entries[group.map_or(0, |_| earlier_withdrawals.entries.len())..] {
                totals.remove_cells(|(interval, tap)| {
                    *tap == mask.request.tap && mask.get_mask_ms().contains(&interval.start_ms())
                });
            }
            sum.merge(&totals);
        }
        sum
    }
}

fn format_hour(time_ms: u64) -> String {
    format_time(align_down(time_ms, HOUR_MS))
}

/// The rows must be equal, except that the shed bytes have moved from the rules' labels to the overload row.
fn compare_rows(report: &HourReport, expected: Rows, normalize_label: fn(&str) -> &str) -> Vec<String> {
    let expected = expected.iter().map(|(label, counters)| (label.as_str(), *counters));
    let excess = find_row_excess(report, expected, normalize_label);
    let describe_row = |(label, counters): (Option<&str>, _)| {
        let label = label.unwrap_or("total");
        format!(
            "row {label} of {} exceeds the reference model by {counters:?}",
            name_version(report)
        )
    };
    excess.into_iter().map(describe_row).collect()
}
