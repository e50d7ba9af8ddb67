//! Looks the halves of a chunk up in the interim table.
//!
//! A look-up waits for memory, and a prefetch of a page that is not in the TLB blocks the instructions after it.
//! So each step is a short loop over the whole chunk, in which those waits overlap. See journal/design/decoder-speed.md.

use super::columns::FlowColumns;
use super::reverse_times::has_reverse_times;
use crate::continuation::{HalfLookup, InterimRules, may_be_interim, may_leave_open};
use crate::counters::CounterKind;
use crate::element::Target;
use crate::interim::{DirectedKey, InterimTable, encode_directed_key};
use crate::link::row_group::{RowBits, has_row, visit_rows};
use crate::profile::ExporterProfile;
use crate::values::{CHUNK_ROW_COUNT, RowChunk, collect_bits};
use splitpath_record::{Direction, ROW_CAPACITY, Record, RecordColumns, RecordRun, RowSelection, SelectedRow};

/// Scratch space for one chunk.
pub(super) struct HalfLookups {
    end_reasons: [u8; CHUNK_ROW_COUNT],
    /// A bit for each row whose halves are tracked.
    tracked_bits: u64,
    /// One element for each half that needs a look-up, like `lookups`.
    directed_keys: [DirectedKey; ROW_CAPACITY],
    lookups: [HalfLookup; ROW_CAPACITY],
}

impl Default for HalfLookups {
    fn default() -> Self {
        Self {
            end_reasons: [0; _],
            tracked_bits: 0,
            directed_keys: [[0; _]; _],
            lookups: [HalfLookup::default(); _],
        }
    }
}

#[inline(always)]
fn get_record_without_evidence(columns: &RecordColumns, row: SelectedRow) -> Record<'_> {
    RecordRun {
        columns,
        rows: &[],
        text: &[],
    }
    .get_record(row)
}

impl HalfLookups {
    /// Removes from each half of `selected_bits` what earlier records of its half already stated.
    #[inline(always)]
    pub fn convert_to_deltas(
        &mut self,
        rules: &InterimRules,
        chunk: &RowChunk,
        selected_bits: RowBits,
        columns: &mut FlowColumns,
        table: &mut InterimTable,
        profile: &mut ExporterProfile,
    ) {
        self.end_reasons = chunk.read_codes(Target::EndReason, 0);
        let row_bits = chunk.get_row_bits();
        let open_bits = collect_bits(|index| may_leave_open(self.end_reasons[index])) & row_bits;
        let filter = rules.create_filter(
            table,
            profile,
            columns.has_starts && !columns.has_totals,
            open_bits != 0,
        );
        self.tracked_bits =
            filter.find_tracked_rows(&columns.records, open_bits, chunk.get_padded_row_count()) & row_bits;
        // The filter has seen only the forward times.
        if has_reverse_times(chunk) {
            self.tracked_bits = row_bits;
        }
        if self.tracked_bits != 0 {
            self.convert_tracked_rows(rules, chunk, selected_bits, columns, table, profile);
        }
    }

    #[inline(never)]
    fn convert_tracked_rows(
        &mut self,
        rules: &InterimRules,
        chunk: &RowChunk,
        selected_bits: RowBits,
        columns: &mut FlowColumns,
        table: &mut InterimTable,
        profile: &mut ExporterProfile,
    ) {
        let records = &mut columns.records;
        let end_reasons = &self.end_reasons;
        let mut selection = RowSelection::default();
        let selected_bits = selected_bits.to_le_bytes();
        visit_rows(self.tracked_bits.into(), |index| {
            for half_index in [index, CHUNK_ROW_COUNT + index]
                .into_iter()
                .filter(|&half| has_row(&selected_bits, half))
            {
                let row = SelectedRow::new(half_index, Direction::Unknown);
                let is_interim = may_be_interim(&get_record_without_evidence(records, row), end_reasons[index]);
                selection.push_if(is_interim | (columns.counter_kinds[index] != CounterKind::Delta), row);
            }
        });
        let rows = selection.as_slice();
        if rows.is_empty() {
            return;
        }
        for (&row, key) in rows.iter().zip(&mut self.directed_keys) {
            encode_directed_key(&get_record_without_evidence(records, row), key);
        }
        let exporter_hash = rules.hash_exporter();
        for ((row, key), lookup) in rows.iter().zip(&self.directed_keys).zip(&mut self.lookups) {
            let index = row.index() % CHUNK_ROW_COUNT;
            lookup.stated_start = columns.has_starts.then_some(columns.stated_starts[index]);
            lookup.end_reason = end_reasons[index];
            lookup.counter_kind = columns.counter_kinds[index];
            let values = chunk.get_row(index);
            rules.compute_keys(lookup, values, key, rules.hash_stated_exporter(values, exporter_hash));
        }
        let lookups = &self.lookups[..rows.len()];
        lookups.iter().for_each(|lookup| lookup.prefetch_bucket(table));
        for ((&row, lookup), key) in rows.iter().zip(lookups).zip(&self.directed_keys) {
            let mut record = get_record_without_evidence(records, row);
            if lookup.counter_kind != CounterKind::Delta {
                let values = chunk.get_row(row.index() % CHUNK_ROW_COUNT);
                let create_lookup = |stated_start, exporter_hash| {
                    let mut other = HalfLookup {
                        stated_start,
                        ..*lookup
                    };
                    rules.compute_keys(&mut other, values, key, exporter_hash);
                    other
                };
                let stated_hash = rules.hash_stated_exporter(values, exporter_hash);
                if stated_hash != exporter_hash {
                    // The keys of 0.3.0 and earlier lack the stated exporter.
                    create_lookup(lookup.stated_start, exporter_hash).move_total(lookup, table);
                    if let Some(first_hash) = rules.hash_first_address(values, exporter_hash) {
                        create_lookup(lookup.stated_start, first_hash).move_total(lookup, table);
                    }
                }
                let compute_key = |start| {
                    let mut other = HalfLookup {
                        stated_start: Some(start),
                        ..*lookup
                    };
                    InterimRules {
                        has_jitter: false,
                        ..*rules
                    }
                    .compute_keys(&mut other, values, key, stated_hash);
                    other.key
                };
                rules.swap_concurrent_total(lookup, table, compute_key);
                rules.separate_close_starts(lookup, &record, table, compute_key);
                if lookup.counter_kind == CounterKind::Total {
                    rules.follow_moved_start(lookup, &mut record, table, profile, |start| {
                        create_lookup(Some(start), stated_hash).key
                    });
                }
            }
            let mut lookup = *lookup;
            // The type of service can change within a flow whose start is repeated.
            if rules.type_of_service != 0 && profile.has_repeated_starts && lookup.counter_kind == CounterKind::Delta {
                let values = chunk.get_row(row.index() % CHUNK_ROW_COUNT);
                let previous = table.deltas.remove_half(lookup.key, lookup.stated_start, record.end_ms);
                let common_rules = InterimRules {
                    type_of_service: 0,
                    ..*rules
                };
                common_rules.compute_keys(
                    &mut lookup,
                    values,
                    key,
                    rules.hash_stated_exporter(values, exporter_hash),
                );
                if let Some(half) = table
                    .deltas
                    .remove_half(lookup.key, lookup.stated_start, record.end_ms)
                    .or(previous)
                {
                    table.deltas.insert_half(lookup.key, half);
                }
            }
            rules.convert_to_delta(&lookup, &mut record, table, profile);
            let Record {
                start_ms,
                byte_count,
                packet_count,
                tcp_flags,
                is_estimate,
                ..
            } = record;
            records.start_ms[row.index()] = start_ms;
            records.byte_counts[row.index()] = byte_count;
            records.packet_counts[row.index()] = packet_count;
            records.tcp_flags[row.index()] = tcp_flags;
            records.is_estimate[row.index()] = is_estimate;
        }
    }
}
