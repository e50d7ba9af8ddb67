//! Looks the halves of a chunk up in the interim table.
//!
//! A look-up waits for memory, and a prefetch of a page that is not in the TLB blocks the instructions after it.
//! So each step is a short loop over the whole chunk, in which those waits overlap. See journal/decoder-speed.md.

use super::columns::FlowColumns;
use crate::continuation::{HalfLookup, InterimRules, may_be_interim, may_leave_open};
use crate::counters::CounterKind;
use crate::element::Target;
use crate::interim::{DirectedKey, InterimTable, encode_directed_key};
use crate::profile::ExporterProfile;
use crate::values::{CHUNK_ROW_COUNT, RowChunk};
use splitpath_record::{ROW_CAPACITY, Record, RecordColumns, RecordRun, RowSelection, SelectedRow};

/// Scratch space, with one element for each half that needs a look-up.
pub(super) struct HalfLookups {
    directed_keys: [DirectedKey; ROW_CAPACITY],
    lookups: [HalfLookup; ROW_CAPACITY],
}

impl Default for HalfLookups {
    fn default() -> Self {
        Self {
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
    /// Removes from each of `rows` what earlier records of its half already stated.
    pub fn convert_to_deltas(
        &mut self,
        rules: &InterimRules,
        chunk: &RowChunk,
        rows: &[SelectedRow],
        columns: &mut FlowColumns,
        table: &mut InterimTable,
        profile: &mut ExporterProfile,
    ) {
        let records = &mut columns.records;
        let mut end_reasons = [0; CHUNK_ROW_COUNT];
        chunk.read_integers(Target::EndReason, &mut end_reasons, |reason| {
            reason.min(u8::MAX.into()) as u8
        });
        let lacks_predecessors =
            table.deltas.is_empty() && !end_reasons[..chunk.row_count()].iter().copied().any(may_leave_open);
        let filter = rules.create_filter(profile, columns.has_starts && !columns.has_totals, lacks_predecessors);
        let is_tracked = filter.find_tracked_rows(records, &end_reasons, chunk.row_count());
        if !is_tracked[..chunk.row_count()].contains(&true) {
            return;
        }
        let mut selection = RowSelection::default();
        rows.iter()
            .for_each(|&row| selection.push_if(is_tracked[row.index() % CHUNK_ROW_COUNT], row));
        selection.retain_rows(|row| {
            let index = row.index() % CHUNK_ROW_COUNT;
            may_be_interim(&get_record_without_evidence(records, row), end_reasons[index])
                | (columns.counter_kinds[index] != CounterKind::Delta)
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
            rules.compute_keys(lookup, chunk.get_row(index), key, exporter_hash);
        }
        let lookups = &self.lookups[..rows.len()];
        lookups.iter().for_each(|lookup| lookup.prefetch_bucket(table));
        for (&row, lookup) in rows.iter().zip(lookups) {
            let mut record = get_record_without_evidence(records, row);
            rules.convert_to_delta(lookup, &mut record, table, profile);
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
