//! The block writers of one batch.
//!
//! Names and pairs are looked up in tables that miss the CPU cache. Records are therefore queued, and a short loop
//! loads the table slots of the whole queue, so that their misses overlap instead of following one another.

use super::names::PaddedName;
use super::pairing::hash_key;
use super::segment_writer::{PendingKey, PendingRecord};
use super::writer::{BlockWriter, WriterCaches};
use crate::{BlockInfo, Record};
use std::hint::black_box;

const QUEUE_CAPACITY: usize = 128;
/// The number of block writers whose allocations are kept between batches.
const RETAINED_WRITER_COUNT: usize = 16;

#[derive(Clone, Copy, Default)]
struct QueuedRecord {
    key: PendingKey,
    key_hash: u64,
    record: PendingRecord,
    writer_index: usize,
}

#[derive(Clone, Copy)]
struct QueuedName {
    record_index: usize,
    writer_index: usize,
    name: PaddedName,
}

pub(crate) struct WriterSet {
    /// The first `open_count` belong to the current batch.
    writers: Vec<BlockWriter>,
    open_count: usize,
    started_block_count: u64,
    caches: WriterCaches,
    records: Box<[QueuedRecord; QUEUE_CAPACITY]>,
    record_count: usize,
    names: Box<[QueuedName; QUEUE_CAPACITY]>,
    name_count: usize,
}

impl WriterSet {
    pub fn new() -> Self {
        Self {
            writers: Vec::new(),
            open_count: 0,
            started_block_count: 0,
            caches: WriterCaches::default(),
            records: Box::new([QueuedRecord::default(); _]),
            record_count: 0,
            names: Box::new([QueuedName { record_index: 0, writer_index: 0, name: PaddedName::EMPTY }; _]),
            name_count: 0,
        }
    }

    /// Starts a block of the current batch, and returns the index of its writer.
    pub fn start_block(&mut self, slice_start_ms: u64, is_late: bool) -> usize {
        if self.open_count == self.writers.len() {
            self.writers.push(BlockWriter::default());
        }
        self.started_block_count += 1;
        self.writers[self.open_count].start_block(self.started_block_count, slice_start_ms, is_late);
        self.open_count += 1;
        self.open_count - 1
    }

    /// Adds a record that starts in the writer's slice and crosses no interval boundary.
    #[inline(always)]
    pub fn push_record(&mut self, writer_index: usize, record: &Record) {
        let (writer, record_index) = (&mut self.writers[writer_index], self.record_count);
        let pending = writer.count_record(record, &mut self.caches);
        self.records[record_index] =
            QueuedRecord { key: PendingKey::new(record), key_hash: hash_key(record), record: pending, writer_index };
        if !record.server_name.is_empty() {
            let queued = &mut self.names[self.name_count];
            (queued.record_index, queued.writer_index) = (record_index, writer_index);
            queued.name.set_name(record.server_name, writer.block_id);
            self.name_count += 1;
        }
        self.record_count += 1;
        if self.record_count == QUEUE_CAPACITY {
            self.drain_queue();
        }
    }

    #[inline(never)]
    fn drain_queue(&mut self) {
        let (writers, caches) = (&mut self.writers[..], &mut self.caches);
        let records = &mut self.records[..std::mem::take(&mut self.record_count)];
        let names = &mut self.names[..std::mem::take(&mut self.name_count)];
        names.iter_mut().for_each(|queued| queued.name.compute_hash());
        let mut loaded_bits = 0;
        for queued in &*names {
            loaded_bits ^= writers[queued.writer_index].server_names.preload_name(&queued.name, &caches.names);
        }
        if caches.pairing.is_window_large() {
            for queued in &*records {
                loaded_bits ^=
                    writers[queued.writer_index].preload_entry(caches.pairing.get_candidate(queued.key_hash));
            }
        } else {
            for queued in &*records {
                loaded_bits ^= caches.pairing.get_candidate(queued.key_hash) as u8;
            }
        }
        black_box(loaded_bits);
        for queued in names {
            let name_index = writers[queued.writer_index].server_names.intern_name(&queued.name, &mut caches.names);
            records[queued.record_index].record.server_name_index = name_index + 1;
        }
        for queued in records {
            writers[queued.writer_index].add_record(&queued.key, queued.key_hash, &queued.record, caches);
        }
    }

    /// Returns the blocks in the order of `writer_indexes` and their payload, and begins the next batch.
    pub fn write_blocks(&mut self, writer_indexes: impl Iterator<Item = usize>) -> (Vec<BlockInfo>, Vec<u8>) {
        self.drain_queue();
        let writers = &mut self.writers[..std::mem::take(&mut self.open_count)];
        let mut payload =
            Vec::with_capacity(writers.iter_mut().map(|writer| writer.close_block(&mut self.caches)).sum());
        let blocks = writer_indexes.map(|writer_index| writers[writer_index].write_block(&mut payload)).collect();
        if !writers.is_empty() {
            self.caches.pairing.finish_batch();
        }
        self.writers.truncate(RETAINED_WRITER_COUNT);
        (blocks, payload)
    }
}
