//! The records that are converted but not yet emitted, and their look-ups in the interim table.
//!
//! A look-up waits for memory, and a prefetch of a page that is not in the TLB blocks the instructions after it.
//! So each step is a short loop over the whole run, in which those waits overlap. See journal/decoder-speed.md.

use crate::Observation;
use crate::continuation::{HalfLookup, InterimRules};
use crate::counters::CounterKind;
use crate::element::Target;
use crate::interim::{DirectedKey, InterimTable, encode_directed_key};
use crate::profile::ExporterProfile;
use crate::sampling::Sampling;
use crate::values::{FieldValue, SetLayout};
use splitpath_record::Record;
use std::cell::Cell;

/// A run of this many records stays in the L1 cache.
const RUN_CAPACITY: usize = 64;

/// What a record was converted from.
#[derive(Clone, Copy)]
pub(crate) struct RecordOrigin {
    /// See `Values`.
    pub first_span_index: u32,
    pub is_reverse: bool,
    pub sampling: Sampling,
    pub lookup: HalfLookup,
    directed_key: DirectedKey,
}

impl<'a> SetLayout<'a> {
    /// If the template has `target`, calls `read_field` with that field of each of `origins`, and its output.
    #[inline(always)]
    pub fn read_column<T>(
        self,
        target: Target,
        origins: &[RecordOrigin],
        outputs: &mut [T],
        mut read_field: impl FnMut(FieldValue<'a>, &mut T),
    ) {
        let location = self.template.locations[target as usize];
        if location.length == 0 {
            return;
        }
        for (origin, output) in origins.iter().zip(outputs) {
            let values = self.get_values(origin.first_span_index as usize);
            let selected = if location.is_repeated {
                values.select_location(target)
            } else {
                None
            };
            read_field(
                selected.map_or(values.get_field(&location), |selected| values.get_field(selected)),
                output,
            );
        }
    }
}

struct RecordOriginTable {
    /// One for each record.
    origins: [RecordOrigin; RUN_CAPACITY],
    /// The first `lookup_count` are the indexes of the records that need a look-up.
    lookup_indexes: [u8; RUN_CAPACITY],
    lookup_count: usize,
}

impl RecordOriginTable {
    #[inline(always)]
    fn for_each_lookup(&mut self, mut visit_lookup: impl FnMut(usize, &mut RecordOrigin)) {
        for &index in &self.lookup_indexes[..self.lookup_count] {
            visit_lookup(index.into(), &mut self.origins[usize::from(index) % RUN_CAPACITY]);
        }
    }
}

pub(crate) struct RecordRun<'a> {
    pub records: Vec<Record<'a>>,
    pub observations: Vec<Observation>,
    table: Box<RecordOriginTable>,
}

thread_local! {
    /// Keeps the allocations between sets.
    static EMPTY_RUN: Cell<Option<RecordRun<'static>>> = const { Cell::new(None) };
}

impl<'a> RecordRun<'a> {
    #[inline]
    pub fn new() -> Self {
        EMPTY_RUN.take().unwrap_or_else(|| {
            let (sampling, lookup) = (Sampling::NONE, HalfLookup::default());
            let origin = RecordOrigin {
                first_span_index: 0,
                is_reverse: false,
                sampling,
                lookup,
                directed_key: [0; _],
            };
            let table = Box::new(RecordOriginTable {
                origins: [origin; _],
                lookup_indexes: [0; _],
                lookup_count: 0,
            });
            RecordRun {
                records: Vec::new(),
                observations: Vec::new(),
                table,
            }
        })
    }

    /// Leaves the allocations of this empty run to the next one.
    #[inline]
    pub fn recycle_buffers(self) {
        // Collecting in place changes the lifetime.
        let records = self.records.into_iter().map(|_| Record::default()).collect();
        EMPTY_RUN.set(Some(RecordRun {
            records,
            observations: self.observations,
            table: self.table,
        }));
    }

    #[inline]
    pub fn clear(&mut self) {
        self.records.clear();
        self.observations.clear();
        self.table.lookup_count = 0;
    }

    /// Returns whether there is no space for two more halves.
    #[inline(always)]
    pub fn is_full(&self) -> bool {
        self.records.len() + 2 > RUN_CAPACITY
    }

    /// Returns the origin of the record that is pushed next.
    #[inline(always)]
    pub fn get_next_origin(&mut self) -> &mut RecordOrigin {
        &mut self.table.origins[self.records.len() % RUN_CAPACITY]
    }

    /// Adds a record that has the exporter's counters.
    #[inline(always)]
    pub fn push_record(&mut self, mut record: Record<'a>) {
        let (table, index) = (&mut *self.table, self.records.len());
        let RecordOrigin { sampling, lookup, .. } = &table.origins[index % RUN_CAPACITY];
        if lookup.counter_kind == CounterKind::Delta {
            scale_counters(&mut record, *sampling);
        }
        table.lookup_indexes[table.lookup_count % RUN_CAPACITY] = index as u8;
        table.lookup_count += usize::from(lookup.is_needed(&record));
        // Unlike `push`, this builds the record in the vector and not on the stack.
        self.records.extend(std::iter::once_with(|| record));
    }

    #[inline(always)]
    pub fn split_columns(&mut self) -> (&[RecordOrigin], &mut [Record<'a>], &mut Vec<Observation>) {
        (
            &self.table.origins[..self.records.len()],
            &mut self.records,
            &mut self.observations,
        )
    }

    #[inline(never)]
    pub fn prefetch_buckets(&mut self, rules: &InterimRules, set: &SetLayout, table: &InterimTable) {
        let records = &self.records[..];
        self.table
            .for_each_lookup(|index, origin| encode_directed_key(&records[index], &mut origin.directed_key));
        self.table.for_each_lookup(|_, origin| {
            rules.compute_keys(
                &mut origin.lookup,
                set.get_values(origin.first_span_index as usize),
                &origin.directed_key,
            );
        });
        self.table
            .for_each_lookup(|_, origin| origin.lookup.prefetch_bucket(table));
    }

    #[inline(never)]
    pub fn apply_lookups(&mut self, rules: &InterimRules, table: &mut InterimTable, profile: &mut ExporterProfile) {
        let mut removed_count = 0;
        self.table
            .for_each_lookup(|index, RecordOrigin { lookup, sampling, .. }| {
                let record = &mut self.records[index - removed_count];
                rules.convert_to_delta(lookup, record, table, profile);
                if lookup.counter_kind == CounterKind::Delta {
                    return;
                }
                scale_counters(record, *sampling);
                // A teardown can follow the last packet by an hour, and would then count as another flow.
                if lookup.counter_kind == CounterKind::Teardown && record.byte_count | record.packet_count == 0 {
                    self.records.remove(index - removed_count);
                    self.observations.remove(index - removed_count);
                    removed_count += 1;
                }
            });
    }
}

#[inline(always)]
fn scale_counters(record: &mut Record, sampling: Sampling) {
    record.byte_count = sampling.scale_count(record.byte_count) as u64;
    record.packet_count = sampling.scale_count(record.packet_count) as u64;
}
